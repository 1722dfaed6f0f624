//! How long a restarted replica takes to regain its hit ratio.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::scenario::{Scenario, ScheduledFault};

/// The share of its earlier hit ratio at which a replica counts as warm.
const WARM_SHARE: f64 = 0.95;
/// The samples before the restart that give the earlier hit ratio.
const STEADY_SAMPLE_COUNT: usize = 3;
/// A hit ratio is taken over at least this many reads, which keeps its standard error below 1%.
const MIN_READ_COUNT: f64 = 8000.0;
/// The hit ratio must also hold on average for this long afterwards.
const HOLD_DURATION_US: u64 = 1_500_000;
/// How long after a restart the nodes are sampled ten times a second.
const FINE_SAMPLING_DURATION: Duration = Duration::from_secs(5);
/// With more replicas, frequent samples would be a load of their own.
const MAX_FINE_SAMPLING_REPLICAS: u16 = 8;

/// A replica's activity between the previous sample and `real_us`.
#[derive(Clone, Copy, Debug)]
pub struct CacheSample {
    pub real_us: u64,
    pub read_count: f64,
    pub miss_count: f64,
    pub fetch_count: f64,
}

/// The time from a restart to the end of the first warm interval, which is an upper bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Recovery {
    pub elapsed_ms: u64,
    /// The fetches in that time, those of prewarm included.
    pub fetch_count: u64,
    /// The fetches that the same reads would have made before the restart.
    pub steady_fetch_count: u64,
}

/// Returns the time between samples of the nodes at the scenario time `now_us`.
pub fn choose_sample_period_us(scenario: &Scenario, now_us: u64) -> u64 {
    let is_recent_start = |fault: &ScheduledFault| {
        fault.action.starts_nodes()
            && (fault.at..fault.at + FINE_SAMPLING_DURATION)
                .contains(&Duration::from_micros(now_us))
    };
    let is_small =
        scenario.cluster.replicas.is_none_or(|count| count <= MAX_FINE_SAMPLING_REPLICAS);
    if is_small && scenario.faults.iter().any(is_recent_start) { 100_000 } else { 1_000_000 }
}

/// `restart_us` lasts from the fault until the old process is gone. Returns `None` if there are no
/// reads before it, or no warm sample after it.
pub fn measure_recovery(samples: &[CacheSample], restart_us: Range<u64>) -> Option<Recovery> {
    let (before, after) =
        samples.split_at(samples.partition_point(|sample| sample.real_us <= restart_us.end));
    let steady = &before[before.len().saturating_sub(STEADY_SAMPLE_COUNT)..];
    let sum_counts = |samples: &[CacheSample]| {
        samples.iter().fold([0.0; 3], |[reads, misses, fetches], sample| {
            [reads + sample.read_count, misses + sample.miss_count, fetches + sample.fetch_count]
        })
    };
    let [steady_reads, steady_misses, steady_fetches] = sum_counts(steady);
    // Without reads a ratio is NaN, and the comparison is false.
    let min_hit_ratio = WARM_SHARE * (1.0 - steady_misses / steady_reads);
    let is_warm = |[reads, misses, _]: [f64; 3]| 1.0 - misses / reads >= min_hit_ratio;
    let index = (0..after.len()).find(|&last| {
        let mut windows = (0..=last).rev().map(|first| sum_counts(&after[first..=last]));
        let window = windows.find(|[reads, ..]| *reads >= MIN_READ_COUNT);
        let hold_end_us = after[last].real_us + HOLD_DURATION_US;
        let held = &after[last..after.partition_point(|sample| sample.real_us <= hold_end_us)];
        window.is_some_and(is_warm) && is_warm(sum_counts(held))
    })?;
    let [reads, _, fetches] = sum_counts(&after[..=index]);
    Some(Recovery {
        elapsed_ms: (after[index].real_us - restart_us.start) / 1000,
        fetch_count: fetches as u64,
        steady_fetch_count: (reads * steady_fetches / steady_reads) as u64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns one sample a second from `counts`, in thousands of reads and misses.
    fn create_samples(counts: &[(f64, f64)]) -> Vec<CacheSample> {
        Vec::from_iter((1..).zip(counts).map(|(second, (reads, misses))| {
            let (real_us, read_count, miss_count) = (second * 1_000_000, reads * 1e3, misses * 1e3);
            CacheSample { real_us, read_count, miss_count, fetch_count: miss_count }
        }))
    }

    #[test]
    fn a_sample_with_few_reads_is_combined_with_those_before_it() {
        let counts = [(100.0, 20.0), (4.0, 3.0), (4.0, 0.0), (4.0, 0.5)];
        let recovery = measure_recovery(&create_samples(&counts), 999_000..1_001_000);
        assert_eq!(recovery.map(|recovery| recovery.elapsed_ms), Some(3001));
    }

    #[test]
    fn a_warm_sample_does_not_count_if_cold_ones_follow() {
        let counts = [(100.0, 20.0), (100.0, 20.0), (100.0, 50.0), (100.0, 20.0)];
        let recovery = measure_recovery(&create_samples(&counts), 1_000_000..1_000_000);
        assert_eq!(recovery.map(|recovery| recovery.elapsed_ms), Some(3000));
    }

    #[test]
    fn ends_at_the_first_second_with_95_percent_of_the_earlier_hit_ratio() {
        let counts = [(100.0, 20.0), (0.0, 0.0), (100.0, 60.0), (100.0, 25.0), (100.0, 23.0)];
        let samples = create_samples(&counts);
        let expected =
            Recovery { elapsed_ms: 3500, fetch_count: 108_000, steady_fetch_count: 60_000 };
        assert_eq!(measure_recovery(&samples, 1_500_000..1_500_000), Some(expected));
        assert_eq!(measure_recovery(&samples[..4], 1_500_000..1_500_000), None);
        assert_eq!(measure_recovery(&samples, 0..0), None);
    }
}
