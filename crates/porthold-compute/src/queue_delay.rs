//! Predicts how long a new record would wait for the log, so that a commit that cannot meet its
//! deadline is refused before it is appended (invariant 14). See `journal/commit-admission.md`.

use std::time::Duration;

use tokio::time::Instant;

/// The most that a commit queues, whatever its deadline. One with a long timeout would otherwise
/// build a queue in which every commit with the default timeout fails.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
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

    /// Returns whether a record behind `queued_bytes`, the oldest of which has waited for
    /// `oldest_age`, is expected to be durable in half of `time_left`.
    pub fn can_drain(&self, queued_bytes: u64, oldest_age: Duration, time_left: Duration) -> bool {
        let budget = (time_left / 2).min(self.min_latency.unwrap_or_default() + MAX_QUEUE_DELAY);
        // A lightly loaded log shows only a lower bound on its rate, so that counts for nothing
        // until there is a queue.
        oldest_age <= budget / 2
            || queued_bytes as f64 * self.busy_seconds <= budget.as_secs_f64() * self.bytes
    }
}
