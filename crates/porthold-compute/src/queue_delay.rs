//! Estimates how long a new record would wait for the log, so that a commit that cannot meet its
//! deadline is refused before it fetches a page (invariant 14). See `journal/design/admission.md`.

use std::time::Duration;

use porthold_core::Deadline;
use tokio::time::Instant;

use crate::waiting_commits::Backlog;

/// A commit that cannot wait in the inbox queues for the log for at most half of the shortest recent
/// timeout, within these bounds. A longer queue would fail every commit with a short timeout.
const WAIT_BOUNDS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(5));
/// How long a timeout counts as recent.
const TIMEOUT_MEMORY: Duration = Duration::from_secs(60);
/// The time constant of the mean wait.
const MEAN_WINDOW: Duration = Duration::from_secs(1);
/// While a subscriber lags, a mean wait of this share of the bound shows that the log is the cause.
const CONGESTED_SHARE: f64 = 1.0 / 6.0;
/// The bound is then this share of the mean wait, so the commit rate falls until that is over.
const YIELDING_SHARE: f64 = 0.6;
/// Commits with a long timeout may always have this much in flight.
pub(crate) const MIN_BULK_WINDOW_BYTES: usize = 16 << 10;

/// Returns whether a commit with `timeout` left waits in the inbox, to keep the log's queue short.
pub(crate) fn is_timeout_long(timeout: Duration) -> bool {
    timeout > 2 * WAIT_BOUNDS.0
}

/// The wait for the log, as of the last evaluation of commits.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogWait {
    /// `None` if the queue is empty.
    oldest_queued_at: Option<Instant>,
    expected_wait: Duration,
    /// Of recent records, beyond the shortest latency.
    mean_wait: Duration,
    max_wait: Duration,
    /// When the oldest waiting commit was queued, and the time that the log needs for all of them.
    backlog: Option<(Instant, Duration)>,
}

impl LogWait {
    /// Returns the wait of a commit that only its own timeout limits.
    pub fn remove_bound(self) -> Self {
        Self { max_wait: Duration::MAX, ..self }
    }

    /// As [`Self::can_meet`], for a commit that may wait in the inbox.
    pub fn can_meet_from_inbox(mut self, deadline: Deadline) -> bool {
        if self.oldest_queued_at.is_some() && is_timeout_long(deadline - Instant::now()) {
            self = self.remove_bound();
            if let Some((queued_at, wait)) = self.backlog {
                self.oldest_queued_at = self.oldest_queued_at.min(Some(queued_at));
                self.expected_wait += wait;
            }
        }
        self.can_meet(deadline)
    }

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
    /// The time of the last batch that had no queue before it, or of a later one that took less.
    unloaded_latency: Duration,
    /// Whether the last batch was one record that alone took longer than the bulk window allows.
    has_exceeded_window: bool,
    /// The shortest recent timeout, and when it was seen.
    min_timeout: Option<(Duration, Instant)>,
}

impl WaitEstimator {
    /// Records a batch of `bytes` that was queued behind `preceding_bytes`.
    pub fn record_acknowledgement(
        &mut self,
        bytes: u64,
        record_count: usize,
        preceding_bytes: u64,
        queued_at: Instant,
    ) {
        let now = Instant::now();
        let elapsed = now - self.acknowledged_at.replace(now).unwrap_or(now);
        let decay = (-elapsed.div_duration_f64(MEAN_WINDOW)).exp();
        self.waited_byte_seconds =
            self.waited_byte_seconds * decay + bytes as f64 * (now - queued_at).as_secs_f64();
        self.bytes = self.bytes * decay + bytes as f64;
        self.seconds_per_byte = (now - queued_at).as_secs_f64() / (preceding_bytes + bytes) as f64;
        self.min_latency = Some(self.min_latency.unwrap_or(Duration::MAX).min(now - queued_at));
        self.update_unloaded_latency(now - queued_at, bytes, record_count, preceding_bytes);
    }

    fn update_unloaded_latency(
        &mut self,
        latency: Duration,
        bytes: u64,
        record_count: usize,
        preceding_bytes: u64,
    ) {
        let is_first = preceding_bytes < MIN_BULK_WINDOW_BYTES as u64;
        let is_small = bytes <= 2 * MIN_BULK_WINDOW_BYTES as u64;
        // A large record's latency includes its transfer, so it counts only if the window has twice
        // been too small for one.
        let exceeds_window =
            is_first && record_count == 1 && latency > self.unloaded_latency + WAIT_BOUNDS.0 / 2;
        let is_repeated = std::mem::replace(&mut self.has_exceeded_window, exceeds_window);
        if (is_first && is_small)
            || (exceeds_window && is_repeated)
            || latency < self.unloaded_latency
        {
            self.unloaded_latency = latency;
        }
    }

    /// Returns the bytes in flight that make a record queue for half as long as a short timeout allows.
    pub fn compute_bulk_window(&self, is_subscriber_behind: bool) -> usize {
        let bound = self.lower_bound(WAIT_BOUNDS.0, is_subscriber_behind);
        let bytes = (self.unloaded_latency + bound / 2).as_secs_f64() / self.seconds_per_byte;
        MIN_BULK_WINDOW_BYTES.max(bytes as usize)
    }

    fn get_mean_wait(&self) -> Duration {
        Duration::from_secs_f64(self.waited_byte_seconds / self.bytes.max(1.0))
            .saturating_sub(self.min_latency.unwrap_or_default())
    }

    /// Returns `bound`, or less while the log cannot feed its subscribers.
    fn lower_bound(&self, bound: Duration, is_subscriber_behind: bool) -> Duration {
        if is_subscriber_behind && self.get_mean_wait() > bound.mul_f64(CONGESTED_SHARE) {
            return self.get_mean_wait().mul_f64(YIELDING_SHARE);
        }
        bound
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
        backlog: Option<Backlog>,
        is_subscriber_behind: bool,
    ) -> LogWait {
        let min_latency = self.min_latency.unwrap_or_default();
        let min_timeout = self.min_timeout.map_or(Duration::MAX, |(timeout, _)| timeout);
        let bound = (min_timeout / 2).clamp(WAIT_BOUNDS.0, WAIT_BOUNDS.1);
        let estimate_time = |bytes| Duration::from_secs_f64(bytes as f64 * self.seconds_per_byte);
        LogWait {
            oldest_queued_at,
            expected_wait: estimate_time(queued_bytes),
            mean_wait: self.get_mean_wait(),
            max_wait: min_latency + self.lower_bound(bound, is_subscriber_behind),
            backlog: backlog.map(|it| (it.oldest_queued_at, estimate_time(it.record_bytes))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_records_raise_the_unloaded_latency_only_if_the_window_holds_none() {
        let mut estimator = WaitEstimator::default();
        for (latency_ms, expected_ms) in [(100, 0), (400, 0), (100, 0), (600, 0), (600, 600)] {
            let queued_at = Instant::now();
            tokio::time::advance(Duration::from_millis(latency_ms)).await;
            estimator.record_acknowledgement(1 << 20, 1, 0, queued_at);
            assert_eq!(estimator.unloaded_latency.as_millis(), expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_300_ms_refuses_no_commit_with_a_longer_timeout() {
        let mut estimator = WaitEstimator::default();
        let queued_at = Instant::now();
        tokio::time::advance(Duration::from_millis(2)).await;
        estimator.record_acknowledgement(100, 1, 0, queued_at);
        let wait = estimator.estimate_wait(1 << 20, Some(Instant::now()), None, false);
        let can_meet =
            |timeout_ms| wait.can_meet(Deadline::now() + Duration::from_millis(timeout_ms));
        tokio::time::advance(Duration::from_millis(300)).await;
        assert_eq!([250, 310, 500, 1000].map(can_meet), [false, true, true, true]);
        tokio::time::advance(Duration::from_millis(100)).await;
        assert_eq!([250, 310, 500, 1000].map(can_meet), [false; 4]);
    }
}
