//! An injected limit on the reads that a node serves in a second.

use std::time::Duration;

use porthold_core::Priority;
use tokio::time::Instant;

/// Unused capacity is kept for this long. It covers late wakeups of the workers.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Prefetches are served only while all requests together use less than this share of the rate.
/// A node near its limit answers every request more slowly. See `journal/design/prewarm.md`.
const PREFETCH_UTILIZATION: f64 = 0.8;

pub(super) struct Capacity {
    rate: f64,
    max_tokens: f64,
    tokens: f64,
    /// Refilled at `PREFETCH_UTILIZATION` of the rate, and spent by requests of every priority.
    prefetch_tokens: f64,
    refilled_at: Instant,
}

impl Capacity {
    pub fn new(rate: f64) -> Self {
        let max_tokens = (rate * BURST_DURATION.as_secs_f64()).max(4.0);
        let (tokens, prefetch_tokens) = (max_tokens, max_tokens / 2.0);
        Self { rate, max_tokens, tokens, prefetch_tokens, refilled_at: Instant::now() }
    }

    /// Takes the capacity for one read, if there is any. Prefetch leaves half of each burst, so that
    /// it never makes a demand read queue.
    pub fn try_take(&mut self, priority: Priority, now: Instant) -> bool {
        let is_prefetch = priority == Priority::Prefetch;
        let refill = (now - self.refilled_at).as_secs_f64() * self.rate;
        self.refilled_at = self.refilled_at.max(now);
        self.tokens = (self.tokens + refill).min(self.max_tokens);
        self.prefetch_tokens =
            (self.prefetch_tokens + refill * PREFETCH_UTILIZATION).min(self.max_tokens / 2.0);
        let is_available = match is_prefetch {
            true => self.tokens >= self.max_tokens / 2.0 + 1.0 && self.prefetch_tokens >= 1.0,
            false => self.tokens >= 1.0,
        };
        if is_available {
            self.tokens -= 1.0;
            self.prefetch_tokens = (self.prefetch_tokens - 1.0).max(-self.max_tokens);
        }
        is_available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_prefetch_the_spare_capacity_below_its_utilization_limit() {
        let (mut capacity, start) = (Capacity::new(10_000.0), Instant::now());
        let mut counts = [0; 2];
        for step in 0..1000 {
            for (index, priority, count) in [(0, Priority::Prefetch, 30), (1, Priority::Demand, 4)]
            {
                let now = start + Duration::from_millis(step);
                counts[index] += (0..count).filter(|_| capacity.try_take(priority, now)).count();
            }
        }
        assert!((3900..4400).contains(&counts[0]) && counts[1] == 4000, "{counts:?}");
    }

    #[test]
    fn limits_commits_and_demand_reads_to_the_rate_and_one_burst() {
        for priority in [Priority::Commit, Priority::Demand] {
            let (mut capacity, start) = (Capacity::new(10_000.0), Instant::now());
            let mut count_taken = |step| {
                let take =
                    |_: &i32| capacity.try_take(priority, start + Duration::from_millis(step));
                (0..450).filter(take).count()
            };
            assert_eq!(count_taken(0), 200);
            let taken_count: usize = (1..=1000).map(count_taken).sum();
            assert!((9999..=10_000).contains(&taken_count), "taken_count={taken_count}");
        }
    }
}
