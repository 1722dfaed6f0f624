//! What the leader knows of one node's link: whether it has a queue, and the rate that it allows.

use std::time::Duration;

use tokio::time::Instant;

/// A link has a queue if every round trip for `QUEUE_INTERVAL` has exceeded the base by this much.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(10);
const QUEUE_INTERVAL: Duration = Duration::from_millis(200);
/// A full link loses packets, so silence counts as a queue too, for this long.
const MAX_SILENCE: Duration = Duration::from_secs(1);
/// While no subscriber starves, the base rises by this fraction of the time, to follow a longer route.
const BASE_RISE_DIVISOR: u32 = 1000;
/// A limit doubles in this time since subscribers last starved, and ends after `MAX_DOUBLINGS`.
const SLOW_DOUBLING_TIME: Duration = Duration::from_secs(8);
/// It also doubles in this time since the link last had a queue. The next queue undoes that.
const FAST_DOUBLING_TIME: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: f64 = 4.0;
const MIN_BYTES_PER_SECOND: f64 = 4096.0;

/// The round trips of the heartbeats to one follower.
#[derive(Clone, Copy)]
pub(super) struct LinkDelay {
    /// The round trip without a queue.
    base: Duration,
    answered_at: Instant,
    /// When a round trip was last near `base`.
    undelayed_at: Instant,
    /// When the link last had a queue, as of `answered_at`.
    queued_at: Instant,
}

impl LinkDelay {
    pub fn new(round_trip: Duration, now: Instant) -> Self {
        Self { base: round_trip, answered_at: now, undelayed_at: now, queued_at: now }
    }

    pub fn record_round_trip(&mut self, round_trip: Duration, now: Instant, is_starving: bool) {
        self.queued_at = self.find_last_queue(now);
        if !is_starving {
            self.base += (now - self.answered_at) / BASE_RISE_DIVISOR;
        }
        self.base = self.base.min(round_trip);
        self.answered_at = now;
        if round_trip < self.base + MIN_QUEUE_DELAY {
            self.undelayed_at = now;
        }
    }

    pub fn has_queue(&self, now: Instant) -> bool {
        now - self.undelayed_at >= QUEUE_INTERVAL
    }

    /// Returns when the link last had a queue.
    pub fn find_last_queue(&self, now: Instant) -> Instant {
        if self.has_queue(now) { now.min(self.answered_at + MAX_SILENCE) } else { self.queued_at }
    }
}

/// The log's rate that one node's subscribers could follow when they last starved.
#[derive(Clone, Copy)]
pub(super) struct RateLimit {
    bytes_per_second: f64,
    measured_at: Instant,
}

impl RateLimit {
    pub fn new(bytes_per_second: f64, measured_at: Instant) -> Self {
        Self { bytes_per_second: bytes_per_second.max(MIN_BYTES_PER_SECOND), measured_at }
    }

    /// Returns the bytes a second, or `None` if the limit has ended. The link last had a queue at
    /// `queued_at`.
    pub fn compute_rate(&self, queued_at: Instant, now: Instant) -> Option<f64> {
        let doublings = (now - self.measured_at).div_duration_f64(SLOW_DOUBLING_TIME)
            + (now - queued_at).div_duration_f64(FAST_DOUBLING_TIME);
        if doublings >= MAX_DOUBLINGS {
            return None;
        }
        Some(self.bytes_per_second * doublings.exp2())
    }
}
