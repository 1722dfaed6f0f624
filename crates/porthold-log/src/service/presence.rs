//! Tells from a writer's streams whether it is active, silent or gone.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::Result;
use porthold_net::KEEPALIVE_TIMEOUT;
use tokio::time::Instant;

use crate::consensus::View;

/// A writer is inactive after this much silence. It also has this long to find a new leader.
const WRITER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WriterState {
    Active,
    /// It sends nothing but has not closed its stream: it is stalled, cut off, or its machine is lost.
    Silent,
    /// It has closed its stream, or has not connected to this leader.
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
    /// Whether the writer, and not a keepalive timeout, has closed the last stream that it used.
    is_closed: bool,
}

#[derive(Debug)]
struct Activity {
    /// Whether the stream is handling a packet, and so is not reading heartbeats.
    is_busy: bool,
    heard_at: Instant,
}

impl Activity {
    fn is_heard_within(&self, duration: Duration) -> bool {
        self.is_busy || self.heard_at.elapsed() < duration
    }
}

impl Streams {
    fn get_state(&self) -> WriterState {
        if self.open.values().any(|stream| stream.is_heard_within(WRITER_TIMEOUT)) {
            WriterState::Active
        } else if self.is_closed {
            WriterState::Absent
        } else {
            WriterState::Silent
        }
    }
}

/// One open stream.
pub(super) struct StreamGuard<'a> {
    presence: &'a WriterPresence,
    key: (u64, u64),
    number: u64,
}

impl WriterPresence {
    pub fn get_writer_state(&self, view: &View) -> Result<WriterState> {
        let (leadership, streams) = (view.get_leadership()?, self.0.lock());
        if streams.key != (leadership.term, view.get_epoch()) {
            let may_connect =
                view.get_epoch() > 0 && leadership.changed_at.elapsed() < WRITER_TIMEOUT;
            return Ok(if may_connect { WriterState::Active } else { WriterState::Absent });
        }
        Ok(streams.get_state())
    }

    pub fn add_stream(&self, term: u64, epoch: u64) -> StreamGuard<'_> {
        let (key, mut streams) = ((term, epoch), self.0.lock());
        if key > streams.key {
            *streams = Streams { key, ..Streams::default() };
        }
        streams.stream_count += 1;
        let guard = StreamGuard { presence: self, key, number: streams.stream_count };
        drop(streams);
        guard.record_activity(false);
        guard
    }
}

impl StreamGuard<'_> {
    pub fn record_activity(&self, is_busy: bool) {
        let mut streams = self.presence.0.lock();
        if streams.key == self.key {
            streams.open.insert(self.number, Activity { is_busy, heard_at: Instant::now() });
            streams.is_closed = false;
        }
    }
}

impl Drop for StreamGuard<'_> {
    fn drop(&mut self) {
        let mut streams = self.presence.0.lock();
        if streams.key == self.key
            && let Some(stream) = streams.open.remove(&self.number)
            && stream.is_heard_within(KEEPALIVE_TIMEOUT)
        {
            streams.is_closed = streams.open.iter().all(|(&number, other)| {
                number < self.number && !other.is_heard_within(WRITER_TIMEOUT)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn writer_is_present_whichever_of_two_routes_it_closes() {
        for closed_index in [0, 1] {
            let presence = WriterPresence::default();
            let mut streams = vec![presence.add_stream(1, 1), presence.add_stream(1, 1)];
            streams.remove(closed_index);
            assert_eq!(presence.0.lock().get_state(), WriterState::Active);
            advance(WRITER_TIMEOUT).await;
            assert_eq!(presence.0.lock().get_state(), WriterState::Silent);
            streams.clear();
            assert_eq!(presence.0.lock().get_state(), WriterState::Absent);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stream_that_timed_out_decides_nothing() {
        let presence = WriterPresence::default();
        let (first, second) = (presence.add_stream(1, 1), presence.add_stream(1, 1));
        advance(KEEPALIVE_TIMEOUT).await;
        drop(first);
        assert_eq!(presence.0.lock().get_state(), WriterState::Silent);
        drop(presence.add_stream(1, 1));
        assert_eq!(presence.0.lock().get_state(), WriterState::Absent);
        drop(second);
        assert_eq!(presence.0.lock().get_state(), WriterState::Absent);
    }
}
