//! Tells from a writer's streams whether it is active, silent or gone.
//!
//! A writer is gone only if it said so, or if its own connection to the leader ended and it did not
//! reconnect. Both are recorded in the Raft state. See journal/design/sqlite-primary-role.md.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use porthold_core::Result;
use porthold_net::KEEPALIVE_TIMEOUT;
use tokio::time::Instant;

use crate::consensus::View;

/// A writer is inactive after this much silence. It also has this long to reconnect, or to find a new leader.
const WRITER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriterState {
    Active,
    /// It has had no time to reach this leader, and counts as active.
    Assumed,
    /// It sends nothing but has not closed: it is stalled, cut off, or its machine is lost.
    Silent,
    /// It has closed, or its process has ended.
    Absent,
}

/// The streams of the newest writer that has connected to this node.
#[derive(Debug, Default)]
pub(super) struct WriterPresence(Mutex<Streams>);

#[derive(Debug, Default)]
struct Streams {
    /// The Raft term and the epoch.
    key: (u64, u64),
    /// The number of streams so far, which is also the number of the newest.
    stream_count: u64,
    /// By number. A writer tries several routes at once, and keeps whichever answers first.
    open: BTreeMap<u64, Activity>,
    /// When a forwarded stream that has since ended was last heard.
    forwarded_at: Option<Instant>,
    /// When the writer's side ended the last stream that it used, unless it was heard afterwards.
    lost_at: Option<Instant>,
    /// Whether the writer has said that it closes.
    is_closed: bool,
    /// The last state of the previous epoch's writer, if that had a stream in the same term.
    previous_state: Option<WriterState>,
}

#[derive(Debug)]
struct Activity {
    /// Whether the stream is handling a packet, and so is not reading heartbeats.
    is_busy: bool,
    heard_at: Instant,
    /// When the stream was first read after a gap in which keepalive may have closed it.
    resumed_at: Option<Instant>,
}

impl Activity {
    fn is_heard_within(&self, duration: Duration) -> bool {
        self.is_busy || self.heard_at.elapsed() < duration
    }

    /// Returns whether keepalive could be what ends the stream now. After a stall of this node, the
    /// heartbeats that it reads are as old as the stall.
    fn may_have_timed_out(&self) -> bool {
        self.heard_at.elapsed() >= KEEPALIVE_TIMEOUT
            || self.resumed_at.is_some_and(|instant| instant.elapsed() < KEEPALIVE_TIMEOUT)
    }
}

fn is_recent(instant: Instant) -> bool {
    instant.elapsed() < WRITER_TIMEOUT
}

impl Streams {
    fn get_state(&self) -> WriterState {
        if self.is_closed {
            WriterState::Absent
        } else if self.open.values().any(|stream| stream.is_heard_within(WRITER_TIMEOUT))
            || self.forwarded_at.is_some_and(is_recent)
        {
            WriterState::Active
        } else if self.lost_at.is_none_or(is_recent) {
            WriterState::Silent
        } else {
            WriterState::Absent
        }
    }
}

/// One open stream.
pub(super) struct StreamGuard<'a> {
    presence: &'a WriterPresence,
    key: (u64, u64),
    number: u64,
    is_forwarded: bool,
    report_loss: &'a (dyn Fn() + Sync),
}

impl WriterPresence {
    pub fn get_writer_state(&self, view: &View) -> Result<WriterState> {
        let (leadership, streams) = (view.get_leadership()?, self.0.lock());
        // The epoch of an import or a restore has no application that could return.
        let is_restore = || view.get_writer().is_some_and(|writer| writer.get_gap().is_some());
        // A node that restarts together with the log takes its role again before any other does.
        let claim = view.get_writer().and_then(|writer| writer.claim.as_ref());
        let is_node = claim.is_some_and(|claim| claim.address.is_some());
        Ok(if streams.key == (leadership.term, view.get_epoch()) {
            streams.get_state()
        } else if (view.get_epoch() > view.get_closed_epoch() || is_node)
            && leadership.changed_at.elapsed() < WRITER_TIMEOUT
        {
            WriterState::Assumed
        } else if view.is_writer_open() && !is_restore() {
            WriterState::Silent
        } else {
            WriterState::Absent
        })
    }

    /// Returns whether the writer of `view` has had a stream to this node, in any term.
    pub fn has_writer_connected(&self, view: &View) -> bool {
        self.0.lock().key.1 == view.get_epoch()
    }

    /// `key` is the Raft term and the epoch. `report_loss` runs if the stream's end suggests that the
    /// writer's process has ended.
    pub fn add_stream<'a>(
        &'a self,
        key: (u64, u64),
        is_forwarded: bool,
        report_loss: &'a (dyn Fn() + Sync),
    ) -> StreamGuard<'a> {
        let mut streams = self.0.lock();
        if key > streams.key {
            let previous_state = (streams.key == (key.0, key.1 - 1)).then(|| streams.get_state());
            *streams = Streams { key, previous_state, ..Streams::default() };
        }
        streams.stream_count += 1;
        let number = streams.stream_count;
        drop(streams);
        let guard = StreamGuard { presence: self, key, number, is_forwarded, report_loss };
        guard.record_activity(false);
        guard
    }
}

impl StreamGuard<'_> {
    /// Returns `None` once a newer writer or term has a stream.
    fn lock_streams(&self) -> Option<MutexGuard<'_, Streams>> {
        Some(self.presence.0.lock()).filter(|streams| streams.key == self.key)
    }

    pub fn get_writer_state(&self) -> WriterState {
        self.lock_streams().map_or(WriterState::Absent, |streams| streams.get_state())
    }

    /// Returns whether the previous epoch's writer may have a lease. One that was absent because
    /// its connection had ended may have returned since.
    pub fn was_previous_writer_open(&self, view: &View) -> bool {
        match self.lock_streams().and_then(|streams| streams.previous_state) {
            Some(state) => state != WriterState::Absent,
            None if view.get_closed_epoch() == self.key.1 - 1 => false,
            // A new leader reports any other writer as active for `WRITER_TIMEOUT`, and a lease is shorter.
            None => (view.leadership)
                .is_none_or(|leadership| leadership.started_at.elapsed() < 2 * WRITER_TIMEOUT),
        }
    }

    pub fn record_activity(&self, is_busy: bool) {
        if let Some(mut streams) = self.lock_streams() {
            let now = Instant::now();
            let resumed_at = streams.open.get(&self.number).and_then(|previous| {
                (now - previous.heard_at >= KEEPALIVE_TIMEOUT)
                    .then_some(now)
                    .or(previous.resumed_at)
            });
            streams.open.insert(self.number, Activity { is_busy, heard_at: now, resumed_at });
            streams.lost_at = None;
        }
    }

    pub fn record_close(&self) {
        if let Some(mut streams) = self.lock_streams() {
            streams.is_closed = true;
        }
    }
}

impl Drop for StreamGuard<'_> {
    fn drop(&mut self) {
        let Some(mut streams) = self.lock_streams() else { return };
        let Some(stream) = streams.open.remove(&self.number) else { return };
        let is_last_used = (streams.open.iter())
            .all(|(&number, other)| number < self.number && !other.is_heard_within(WRITER_TIMEOUT));
        if self.is_forwarded {
            streams.forwarded_at = streams.forwarded_at.max(Some(stream.heard_at));
        } else if is_last_used && !stream.may_have_timed_out() {
            streams.lost_at = Some(Instant::now());
            (self.report_loss)();
        }
    }
}

#[cfg(test)]
mod tests {
    use porthold_protocol::wire::log_state::Writer;
    use porthold_protocol::wire::{LogState, LogWriterClaim};
    use tokio::time::advance;

    use super::*;
    use crate::consensus::Leadership;

    fn add_direct_stream(presence: &WriterPresence) -> StreamGuard<'_> {
        presence.add_stream((1, 1), false, &|| ())
    }

    #[tokio::test(start_paused = true)]
    async fn writer_is_present_whichever_of_two_routes_it_closes() {
        for closed_index in [0, 1] {
            let presence = WriterPresence::default();
            let mut streams = vec![add_direct_stream(&presence), add_direct_stream(&presence)];
            streams.remove(closed_index);
            assert_eq!(presence.0.lock().get_state(), WriterState::Active);
            advance(WRITER_TIMEOUT).await;
            assert_eq!(presence.0.lock().get_state(), WriterState::Silent);
            streams.clear();
            assert_eq!(presence.0.lock().get_state(), WriterState::Silent);
            advance(WRITER_TIMEOUT).await;
            assert_eq!(presence.0.lock().get_state(), WriterState::Absent);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn end_of_a_stream_after_a_stall_of_the_leader_decides_nothing() {
        for (later_seconds, expected) in [(0, WriterState::Silent), (5, WriterState::Absent)] {
            let presence = WriterPresence::default();
            let stream = add_direct_stream(&presence);
            advance(KEEPALIVE_TIMEOUT).await;
            // These heartbeats were in the socket's buffer.
            stream.record_activity(false);
            stream.record_activity(false);
            for _ in 0..later_seconds {
                advance(Duration::from_secs(1)).await;
                stream.record_activity(false);
            }
            drop(stream);
            advance(WRITER_TIMEOUT).await;
            assert_eq!(presence.0.lock().get_state(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn next_writer_learns_whether_an_absent_writer_has_returned() {
        for has_returned in [false, true] {
            let presence = WriterPresence::default();
            drop(add_direct_stream(&presence));
            advance(WRITER_TIMEOUT).await;
            assert_eq!(presence.0.lock().get_state(), WriterState::Absent);
            let _stream = has_returned.then(|| add_direct_stream(&presence));
            let next = presence.add_stream((1, 2), false, &|| ());
            assert_eq!(next.was_previous_writer_open(&View::default()), has_returned);
        }
    }

    #[test]
    fn new_leader_gives_a_closed_node_time_to_take_its_role_again() {
        for (address, expected) in
            [(None, WriterState::Absent), (Some("replica:6379".into()), WriterState::Assumed)]
        {
            let claim = Some(LogWriterClaim { epoch: 1, address, ..LogWriterClaim::default() });
            let writer = Some(Writer { claim, ..Writer::default() });
            let (mut view, now) = (View::default(), std::time::Instant::now());
            view.committed.state =
                Some(LogState { writer, closed_epoch: 1, ..LogState::default() });
            view.leadership = Some(Leadership { term: 2, started_at: now, changed_at: now });
            assert_eq!(WriterPresence::default().get_writer_state(&view), Ok(expected));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stream_that_timed_out_decides_nothing() {
        let presence = WriterPresence::default();
        let (first, second) = (add_direct_stream(&presence), add_direct_stream(&presence));
        advance(KEEPALIVE_TIMEOUT).await;
        drop(first);
        advance(WRITER_TIMEOUT).await;
        assert_eq!(presence.0.lock().get_state(), WriterState::Silent);
        drop(add_direct_stream(&presence));
        advance(WRITER_TIMEOUT).await;
        assert_eq!(presence.0.lock().get_state(), WriterState::Absent);
        drop(second);
        assert_eq!(presence.0.lock().get_state(), WriterState::Absent);
    }
}
