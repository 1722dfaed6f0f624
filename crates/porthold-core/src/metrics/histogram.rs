//! The distribution of a duration.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The inclusive upper bounds of every histogram's buckets. One more bucket has no bound.
pub const BUCKET_BOUNDS_US: [u64; 28] = [
    10, 20, 50, 100, 200, 300, 500, 700, 1_000, 2_000, 3_000, 5_000, 7_000, 10_000, 20_000, 30_000,
    50_000, 70_000, 100_000, 200_000, 300_000, 500_000, 700_000, 1_000_000, 2_000_000, 5_000_000,
    10_000_000, 30_000_000,
];
const BUCKET_COUNT: usize = BUCKET_BOUNDS_US.len() + 1;

/// Counts durations, on cache lines of its own. A hot path has one for each thread.
#[derive(Debug, Default)]
#[repr(align(128))]
pub struct Histogram {
    sum_us: AtomicU64,
    bucket_counts: [AtomicU64; BUCKET_COUNT],
}

/// Returns the index of the bucket of `duration`, and `duration` in microseconds, rounded up.
#[inline]
fn locate_bucket(duration: Duration) -> (usize, u64) {
    let duration_us = (duration.as_secs().saturating_mul(1_000_000))
        .saturating_add(duration.subsec_nanos().div_ceil(1_000).into());
    (BUCKET_BOUNDS_US.partition_point(|&bound_us| bound_us < duration_us), duration_us)
}

impl Histogram {
    /// Creates an empty histogram.
    pub const fn new() -> Self {
        Self { sum_us: AtomicU64::new(0), bucket_counts: [const { AtomicU64::new(0) }; _] }
    }

    /// Counts one event that took `duration`.
    #[inline]
    pub fn record_duration(&self, duration: Duration) {
        let (index, duration_us) = locate_bucket(duration);
        self.bucket_counts[index].fetch_add(1, Relaxed);
        self.sum_us.fetch_add(duration_us, Relaxed);
    }

    /// Counts `event_count` events that each took `duration`, without an atomic read-modify-write.
    /// Concurrent writers lose counts.
    #[inline]
    pub fn record_exclusive(&self, duration: Duration, event_count: u64) {
        let (index, duration_us) = locate_bucket(duration);
        let (count, sum_us) = (&self.bucket_counts[index], &self.sum_us);
        count.store(count.load(Relaxed) + event_count, Relaxed);
        let added_us = duration_us.wrapping_mul(event_count);
        sum_us.store(sum_us.load(Relaxed).wrapping_add(added_us), Relaxed);
    }

    /// Returns the counts so far.
    pub fn take_snapshot(&self) -> HistogramSnapshot {
        HistogramSnapshot {
            sum_us: self.sum_us.load(Relaxed),
            bucket_counts: self.bucket_counts.each_ref().map(|count| count.load(Relaxed)),
        }
    }
}

/// The counts of a [`Histogram`] at one time, or their increase over an interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistogramSnapshot {
    /// The sum of the durations.
    pub sum_us: u64,
    /// The events in each bucket of [`BUCKET_BOUNDS_US`], not cumulative.
    pub bucket_counts: [u64; BUCKET_COUNT],
}

impl HistogramSnapshot {
    /// Returns the number of events.
    pub fn count_events(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }

    /// Adds the events of `other`.
    pub fn add_events(&mut self, other: &Self) {
        self.sum_us = self.sum_us.wrapping_add(other.sum_us);
        for (count, other_count) in self.bucket_counts.iter_mut().zip(other.bucket_counts) {
            *count += other_count;
        }
    }

    /// Returns the events since `earlier`, a snapshot of the same histogram.
    pub fn compute_increase(&self, earlier: &Self) -> Self {
        Self {
            sum_us: self.sum_us.wrapping_sub(earlier.sum_us),
            bucket_counts: std::array::from_fn(|index| {
                self.bucket_counts[index].saturating_sub(earlier.bucket_counts[index])
            }),
        }
    }

    /// Returns the mean, or `None` without events.
    pub fn compute_mean(&self) -> Option<Duration> {
        self.sum_us.checked_div(self.count_events()).map(Duration::from_micros)
    }

    /// Interpolates `quantile` as Prometheus's `histogram_quantile` does. Returns `None` without events.
    pub fn estimate_quantile(&self, quantile: f64) -> Option<Duration> {
        let mut rank = quantile * self.count_events() as f64;
        let mut lower_us = 0;
        for (upper_us, count) in BUCKET_BOUNDS_US.into_iter().zip(self.bucket_counts) {
            if count > 0 && rank <= count as f64 {
                let offset_us = (upper_us - lower_us) as f64 * rank / count as f64;
                return Some(Duration::from_micros(lower_us + offset_us.round() as u64));
            }
            (rank, lower_us) = (rank - count as f64, upper_us);
        }
        (self.count_events() > 0).then_some(Duration::from_micros(lower_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimates_the_quantiles_of_an_interval() {
        let histogram = Histogram::default();
        assert_eq!(histogram.take_snapshot().estimate_quantile(0.5), None);
        histogram.record_duration(Duration::MAX);
        let earlier = histogram.take_snapshot();
        assert_eq!(earlier.estimate_quantile(0.5), Some(Duration::from_secs(30)));
        // A bound belongs to the bucket below it.
        histogram.record_exclusive(Duration::from_millis(2), 98);
        histogram.record_exclusive(Duration::from_nanos(50_000_001), 2);
        let increase = histogram.take_snapshot().compute_increase(&earlier);
        assert_eq!(increase.count_events(), 100);
        assert_eq!(increase.compute_mean(), Some(Duration::from_micros(2_960)));
        assert_eq!(increase.estimate_quantile(0.49), Some(Duration::from_micros(1_500)));
        assert_eq!(increase.estimate_quantile(0.99), Some(Duration::from_millis(60)));
    }
}
