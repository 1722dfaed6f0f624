//! Slows appends while a log node's own link cannot feed its subscribers (invariant 14).
//!
//! A node cannot tell from a subscription whose link is full. So two signals must agree: at least two
//! of its subscribers starve, and its Raft heartbeats, which share only the node's link with them,
//! wait in a queue. See `journal/design/log-flow-control.md`.

mod link;
mod subscribers;

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_protocol::wire::RaftMessage;
use raft::eraftpb::MessageType;
use tokio::time::{Instant, sleep_until};

use self::link::{LinkDelay, RateLimit};
pub(crate) use self::subscribers::Subscriber;
use self::subscribers::Subscribers;

/// A waiting append checks this often whether the limit has risen. Appends may also catch up by
/// this much, since timers are late.
const PACING_INTERVAL: Duration = Duration::from_millis(20);
/// An append that takes this long at the limit waits until the limit is higher, which it is soon after
/// the link is idle. An error in the limit would otherwise add seconds to the backlog.
const MIN_LARGE_APPEND_TIME: Duration = Duration::from_secs(1);
/// No append waits longer, however large it is.
const MAX_APPEND_DELAY: Duration = Duration::from_secs(8);

pub(crate) struct FlowControl {
    /// The zero of `heartbeat_micros`.
    started_at: Instant,
    pub subscribers: Subscribers,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Of the last heartbeat from each node, by Raft id.
    heartbeat_micros: BTreeMap<u64, u64>,
    /// To each node that has answered this one's heartbeats.
    delays: BTreeMap<u64, LinkDelay>,
    limits: BTreeMap<Link, RateLimit>,
    /// When the last append was due.
    admitted_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Link {
    Leader,
    Follower(u64),
}

impl Link {
    /// Returns the delays that a queue on this link raises. On the leader's, that is all of them.
    fn list_delays(self, delays: &BTreeMap<u64, LinkDelay>) -> impl Iterator<Item = &LinkDelay> {
        let is_raised = move |id| self == Self::Leader || self == Self::Follower(id);
        delays.iter().filter(move |(id, _)| is_raised(**id)).map(|(_, delay)| delay)
    }
}

impl State {
    /// Also removes the limits that have ended, so that a later queue does not bring them back.
    fn compute_max_rate(&mut self, now: Instant) -> Option<f64> {
        let mut rates = Vec::new();
        self.limits.retain(|link, limit| {
            let queue_times = link.list_delays(&self.delays).map(|it| it.find_last_queue(now));
            let rate = queue_times.min().and_then(|queued_at| limit.compute_rate(queued_at, now));
            rates.extend(rate);
            rate.is_some()
        });
        rates.into_iter().min_by(f64::total_cmp)
    }

    /// Returns when an append of `length` bytes is due under the present limit, if there is one.
    fn compute_due_time(&mut self, length: usize, now: Instant) -> Option<Instant> {
        let transfer_time = Duration::from_secs_f64(length as f64 / self.compute_max_rate(now)?);
        if transfer_time >= MIN_LARGE_APPEND_TIME {
            return Some(now + PACING_INTERVAL);
        }
        Some(self.admitted_at? + transfer_time)
    }
}

impl Default for FlowControl {
    fn default() -> Self {
        let subscribers = Subscribers::default();
        Self { started_at: Instant::now(), subscribers, state: Mutex::default() }
    }
}

impl FlowControl {
    /// Sets this module's fields of a message that is about to be sent.
    pub fn annotate_message(&self, message: &mut RaftMessage) {
        if message.kind == MessageType::MsgHeartbeat as i32 {
            message.heartbeat_micros = self.started_at.elapsed().as_micros() as u64;
        } else if message.kind == MessageType::MsgHeartbeatResponse as i32 {
            message.max_bytes_per_second = self.subscribers.compute_max_rate();
            let state = self.state.lock();
            message.heartbeat_micros =
                state.heartbeat_micros.get(&message.to).copied().unwrap_or(0);
        }
    }

    /// Takes this module's fields of a message from a peer.
    pub fn record_message(&self, message: &RaftMessage) {
        if message.kind == MessageType::MsgHeartbeat as i32 {
            self.state.lock().heartbeat_micros.insert(message.from, message.heartbeat_micros);
        } else if message.kind == MessageType::MsgHeartbeatResponse as i32
            && let Some(round_trip) = (self.started_at.elapsed())
                .checked_sub(Duration::from_micros(message.heartbeat_micros))
        {
            self.record_response(message.from, round_trip, message.max_bytes_per_second);
        }
    }

    fn record_response(&self, peer_id: u64, round_trip: Duration, peer_rate: Option<f64>) {
        let own_rate = self.subscribers.compute_max_rate();
        let now = Instant::now();
        let mut state = self.state.lock();
        state.compute_max_rate(now);
        let delay = state.delays.entry(peer_id).or_insert(LinkDelay::new(round_trip, now));
        delay.record_round_trip(round_trip, now, peer_rate.or(own_rate).is_some());
        for (link, rate) in [(Link::Follower(peer_id), peer_rate), (Link::Leader, own_rate)] {
            if let Some(rate) = rate
                && link.list_delays(&state.delays).all(|delay| delay.has_queue(now))
            {
                state.limits.insert(link, RateLimit::new(rate, now));
            }
        }
    }

    /// Returns the limit on the log's bytes a second, if this node has one as the leader.
    pub fn compute_max_rate(&self) -> Option<f64> {
        self.state.lock().compute_max_rate(Instant::now())
    }

    /// Waits until the limit allows an append of `length` bytes. The wait follows the append's own
    /// length, so a small one never waits for a large one's. Cancel safe.
    pub async fn wait_for_capacity(&self, length: usize) {
        let deadline = Instant::now() + MAX_APPEND_DELAY;
        while let Some(due_at) = self.try_admit(length, deadline) {
            sleep_until(due_at.min(Instant::now() + PACING_INTERVAL)).await;
        }
    }

    /// Admits the append, or else returns when it is due.
    fn try_admit(&self, length: usize, deadline: Instant) -> Option<Instant> {
        let now = Instant::now();
        let mut state = self.state.lock();
        let due_at = state.compute_due_time(length, now).unwrap_or(now).min(deadline);
        if due_at > now {
            return Some(due_at);
        }
        state.admitted_at = Some(due_at.max(now - PACING_INTERVAL));
        None
    }
}

#[cfg(test)]
mod tests;
