//! When a link sends `PING`, and what the latency of the reply says about the link.
//!
//! A heartbeat costs the link about half as much as a small commit. So a client with few commits sends
//! one only when a commit is late, or when the node has sent nothing.

use tokio::time::{Duration, Instant};

pub(super) const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// For a node that owes reads, is not ready, or has had `BUSY_REQUEST_COUNT` requests for each
/// connection since the last heartbeat.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
const BUSY_REQUEST_COUNT: usize = 16;
/// A commit is late once it has been unanswered for this long.
pub(super) const LATE_COMMIT_AGE: Duration = Duration::from_millis(200);
/// The interval during a backoff, while commits are acknowledged, and after an unanswered heartbeat.
const MAX_INTERVAL: Duration = Duration::from_secs(5);
/// A latency of up to this many times the base has no queueing delay.
const BASE_JITTER_FACTOR: f64 = 1.25;
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(25);
/// After this many queued heartbeats in a row, each with at most that many unanswered requests, the
/// delay is not this client's to remove. It becomes the base, as after a change of the route.
const BASE_CHANGE_COUNT: u32 = 16;
const MAX_LIGHT_ATTEMPT_COUNT: usize = 32;

/// How soon the client must know the state of a link, from the least to the most urgent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// Each write of commits carries a heartbeat, and the link may have no room for others.
    Backoff,
    Idle,
    LateCommit,
    Busy,
}

pub(super) struct Heartbeat {
    /// The connections that have not answered the last heartbeat.
    unanswered_count: usize,
    pub sent_at: Instant,
    /// When the last answered heartbeat was sent, and its latency.
    pub answered_sent_at: Instant,
    pub latency: Duration,
    /// The requests sent since the last heartbeat.
    pub request_count: usize,
    /// When the node last acknowledged a commit, which proves as much as a heartbeat.
    pub acknowledged_at: Instant,
    /// The lowest latency since the base last changed.
    base_latency: Option<Duration>,
    /// Counts toward `BASE_CHANGE_COUNT`.
    queued_count: u32,
}

impl Heartbeat {
    pub fn new(now: Instant) -> Self {
        Self {
            unanswered_count: 0,
            sent_at: now,
            answered_sent_at: now,
            latency: Duration::ZERO,
            request_count: 0,
            acknowledged_at: now,
            base_latency: None,
            queued_count: 0,
        }
    }

    /// Continues on a new connection, with the latencies of the earlier ones.
    pub fn restart(&mut self, now: Instant) {
        self.record_send(0, now);
    }

    pub fn is_unanswered(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Returns when the next heartbeat is due.
    pub fn get_due_time(&self, urgency: Urgency, connection_count: usize) -> Instant {
        let is_busy = self.request_count >= BUSY_REQUEST_COUNT * connection_count;
        let latest_time = self.sent_at + MAX_INTERVAL;
        if self.base_latency.is_none() && !self.is_unanswered() {
            // The base should be measured before this client's own load.
            self.sent_at
        } else if self.is_unanswered() || urgency == Urgency::Backoff {
            latest_time
        } else if urgency == Urgency::Busy || is_busy {
            self.sent_at + BUSY_INTERVAL
        } else if urgency == Urgency::LateCommit {
            self.sent_at + LATE_COMMIT_AGE
        } else {
            latest_time.min(self.sent_at.max(self.acknowledged_at) + IDLE_INTERVAL)
        }
    }

    pub fn record_send(&mut self, connection_count: usize, now: Instant) {
        self.unanswered_count = connection_count;
        self.sent_at = now;
        self.request_count = 0;
    }

    /// Records one connection's reply, and returns whether it was the last to answer. The node owes
    /// `attempt_count` other replies.
    pub fn record_reply(&mut self, attempt_count: usize, now: Instant) -> bool {
        let is_last = self.unanswered_count == 1;
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
        if !is_last {
            return false;
        }
        self.answered_sent_at = self.sent_at;
        self.latency = now - self.sent_at;
        self.update_base(attempt_count);
        true
    }

    fn update_base(&mut self, attempt_count: usize) {
        self.base_latency = Some(self.latency.min(self.base_latency.unwrap_or(Duration::MAX)));
        if !self.has_answer_queued() || attempt_count > MAX_LIGHT_ATTEMPT_COUNT {
            self.queued_count = 0;
            return;
        }
        self.queued_count += 1;
        if self.queued_count == BASE_CHANGE_COUNT {
            self.base_latency = Some(self.latency);
            self.queued_count = 0;
        }
    }

    /// Returns how long the last heartbeat has waited in queues, so far if it is unanswered.
    pub fn measure_queue_delay(&self, now: Instant) -> Duration {
        let latency = if self.is_unanswered() { now - self.sent_at } else { self.latency };
        self.subtract_base(latency)
    }

    /// Returns whether [`Self::measure_queue_delay`] is more than noise.
    pub fn has_queued(&self, now: Instant) -> bool {
        self.measure_queue_delay(now) > MIN_QUEUE_DELAY
    }

    /// As [`Self::has_queued`], for the last heartbeat that was answered.
    pub fn has_answer_queued(&self) -> bool {
        self.subtract_base(self.latency) > MIN_QUEUE_DELAY
    }

    fn subtract_base(&self, latency: Duration) -> Duration {
        latency.saturating_sub(self.base_latency.unwrap_or_default().mul_f64(BASE_JITTER_FACTOR))
    }
}
