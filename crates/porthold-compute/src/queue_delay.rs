//! Predicts how long a new record would wait for the log, so that a commit that cannot meet its
//! deadline is refused before it is appended (invariant 14). See `journal/commit-admission.md`.

use std::time::Duration;

use tokio::time::Instant;

/// A commit queues for at most half of the shortest recent timeout, within these bounds. One with a
/// long timeout would otherwise build a queue in which every commit with a short one fails.
const QUEUE_DELAY_BOUNDS: (Duration, Duration) =
    (Duration::from_millis(500), Duration::from_secs(5));
/// How long a timeout counts as recent.
const TIMEOUT_MEMORY: Duration = Duration::from_secs(60);
/// The time constant of the estimate of the log's rate.
const RATE_WINDOW: Duration = Duration::from_millis(250);

/// The rate at which the log acknowledges bytes while it has any to acknowledge.
#[derive(Default)]
pub(crate) struct DrainRate {
    /// Both decay with `RATE_WINDOW`.
    bytes: f64,
    busy_seconds: f64,
    acknowledged_at: Option<Instant>,
    /// The shortest time that a batch has taken, which no refusal can shorten.
    min_latency: Option<Duration>,
    /// The shortest recent timeout, and when it was seen.
    min_timeout: Option<(Duration, Instant)>,
}

impl DrainRate {
    pub fn record_acknowledgement(&mut self, bytes: u64, queued_at: Instant, now: Instant) {
        let busy_since =
            self.acknowledged_at.replace(now).map_or(queued_at, |at| at.max(queued_at));
        let decay = (-(now - busy_since).div_duration_f64(RATE_WINDOW)).exp();
        self.bytes = self.bytes * decay + bytes as f64;
        self.busy_seconds = self.busy_seconds * decay + (now - busy_since).as_secs_f64();
        self.min_latency = Some(self.min_latency.unwrap_or(Duration::MAX).min(now - queued_at));
    }

    pub fn record_timeout(&mut self, timeout: Duration, now: Instant) {
        if self.min_timeout.is_none_or(|(min, at)| timeout <= min || now - at > TIMEOUT_MEMORY) {
            self.min_timeout = Some((timeout, now));
        }
    }

    /// Returns whether a record behind `queued_bytes`, the oldest of which has waited for
    /// `oldest_age`, is expected to be durable in half of `time_left`.
    pub fn can_drain(&self, queued_bytes: u64, oldest_age: Duration, time_left: Duration) -> bool {
        let min_timeout = self.min_timeout.map_or(time_left, |(timeout, _)| timeout);
        let max_delay = (min_timeout / 2).clamp(QUEUE_DELAY_BOUNDS.0, QUEUE_DELAY_BOUNDS.1);
        let budget = (time_left / 2).min(self.min_latency.unwrap_or_default() + max_delay);
        // A lightly loaded log shows only a lower bound on its rate, so that counts for nothing
        // until there is a queue.
        oldest_age <= budget / 2
            || queued_bytes as f64 * self.busy_seconds <= budget.as_secs_f64() * self.bytes
    }
}
