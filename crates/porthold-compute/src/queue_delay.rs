//! Estimates how long a new record would wait for the log, so that a commit that cannot meet its
//! deadline is refused before it fetches a page (invariant 14). See `journal/design/admission.md`.

use std::time::Duration;

use porthold_core::Deadline;
use tokio::time::Instant;

/// A commit queues for at most half of the shortest recent timeout, within these bounds. One with a
/// long timeout would otherwise build a queue in which every commit with a short one fails.
const WAIT_BOUNDS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(5));
/// How long a timeout counts as recent.
const TIMEOUT_MEMORY: Duration = Duration::from_secs(60);
/// The time constant of the mean wait.
const MEAN_WINDOW: Duration = Duration::from_secs(1);
/// While a subscriber lags, a mean wait of this share of the bound shows that the log is the cause.
const CONGESTED_SHARE: f64 = 1.0 / 6.0;
/// The bound is then this share of the mean wait, so the commit rate falls until that is over.
const YIELDING_SHARE: f64 = 0.6;

/// The wait for the log, as of the last evaluation of commits.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogWait {
    /// `None` if the queue is empty.
    oldest_queued_at: Option<Instant>,
    expected_wait: Duration,
    /// Of recent records, beyond the shortest latency.
    mean_wait: Duration,
    max_wait: Duration,
}

impl LogWait {
    /// Returns whether a new record is expected to be durable in half of the time to `deadline`. Its
    /// own size does not count, so that a large commit cannot starve.
    pub fn can_meet(&self, deadline: Deadline) -> bool {
        self.oldest_queued_at.is_none_or(|queued_at| {
            let now = Instant::now();
            let budget = ((deadline - now) / 2).min(self.max_wait);
            // A lightly loaded log shows only a lower bound on its rate, so the estimate counts
            // for nothing until the oldest record, or the recent ones, have used most of the budget.
            // A single stall gets as much with a short timeout as with one of 1 s.
            let stall = (self.max_wait.min(WAIT_BOUNDS.0) * 3 / 4).min(deadline - now);
            let grace = (budget * 3 / 4).max(stall).saturating_sub(self.mean_wait).max(budget / 4);
            self.expected_wait <= budget || now - queued_at <= grace
        })
    }
}

/// Measures how long records wait for the log.
#[derive(Default)]
pub(crate) struct WaitEstimator {
    /// These two decay with `MEAN_WINDOW`.
    waited_byte_seconds: f64,
    bytes: f64,
    /// The last acknowledged batch's wait, over the bytes that the log took in that time.
    seconds_per_byte: f64,
    acknowledged_at: Option<Instant>,
    /// The shortest time that a batch has taken, which no refusal can shorten.
    min_latency: Option<Duration>,
    /// The shortest recent timeout, and when it was seen.
    min_timeout: Option<(Duration, Instant)>,
}

impl WaitEstimator {
    /// Records a batch of `bytes` that was queued behind `preceding_bytes`.
    pub fn record_acknowledgement(&mut self, bytes: u64, preceding_bytes: u64, queued_at: Instant) {
        let now = Instant::now();
        let elapsed = now - self.acknowledged_at.replace(now).unwrap_or(now);
        let decay = (-elapsed.div_duration_f64(MEAN_WINDOW)).exp();
        self.waited_byte_seconds =
            self.waited_byte_seconds * decay + bytes as f64 * (now - queued_at).as_secs_f64();
        self.bytes = self.bytes * decay + bytes as f64;
        self.seconds_per_byte = (now - queued_at).as_secs_f64() / (preceding_bytes + bytes) as f64;
        self.min_latency = Some(self.min_latency.unwrap_or(Duration::MAX).min(now - queued_at));
    }

    pub fn record_timeout(&mut self, timeout: Duration, now: Instant) {
        if self.min_timeout.is_none_or(|(min, at)| timeout <= min || now - at > TIMEOUT_MEMORY) {
            self.min_timeout = Some((timeout, now));
        }
    }

    pub fn estimate_wait(
        &self,
        queued_bytes: usize,
        oldest_queued_at: Option<Instant>,
        is_subscriber_behind: bool,
    ) -> LogWait {
        let min_latency = self.min_latency.unwrap_or_default();
        let min_timeout = self.min_timeout.map_or(Duration::MAX, |(timeout, _)| timeout);
        let mut bound = (min_timeout / 2).clamp(WAIT_BOUNDS.0, WAIT_BOUNDS.1);
        let mean_wait = Duration::from_secs_f64(self.waited_byte_seconds / self.bytes.max(1.0))
            .saturating_sub(min_latency);
        if is_subscriber_behind && mean_wait > bound.mul_f64(CONGESTED_SHARE) {
            bound = mean_wait.mul_f64(YIELDING_SHARE);
        }
        let expected_wait = Duration::from_secs_f64(queued_bytes as f64 * self.seconds_per_byte);
        LogWait { oldest_queued_at, expected_wait, mean_wait, max_wait: min_latency + bound }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_300_ms_refuses_no_commit_with_a_longer_timeout() {
        let mut estimator = WaitEstimator::default();
        let queued_at = Instant::now();
        tokio::time::advance(Duration::from_millis(2)).await;
        estimator.record_acknowledgement(100, 0, queued_at);
        let wait = estimator.estimate_wait(1 << 20, Some(Instant::now()), false);
        let can_meet =
            |timeout_ms| wait.can_meet(Deadline::now() + Duration::from_millis(timeout_ms));
        tokio::time::advance(Duration::from_millis(300)).await;
        assert_eq!([250, 310, 500, 1000].map(can_meet), [false, true, true, true]);
        tokio::time::advance(Duration::from_millis(100)).await;
        assert_eq!([250, 310, 500, 1000].map(can_meet), [false; 4]);
    }
}
