//! How long a restarted replica takes to regain its hit ratio.

use serde::Serialize;

/// The share of its earlier hit ratio at which a replica counts as warm.
const WARM_SHARE: f64 = 0.95;
/// The samples before the restart that give the earlier hit ratio.
const STEADY_SAMPLE_COUNT: usize = 3;

/// A replica's activity in the second that ended at `real_us`.
#[derive(Clone, Copy, Debug)]
pub struct CacheSample {
    pub real_us: u64,
    pub read_count: f64,
    pub miss_count: f64,
    pub fetch_count: f64,
}

/// The time from a restart to the end of the first warm second, which is an upper bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Recovery {
    pub elapsed_ms: u64,
    /// The fetches in that time, those of prewarm included.
    pub fetch_count: u64,
    /// The fetches that the same reads would have made before the restart.
    pub steady_fetch_count: u64,
}

/// Returns `None` if there are no reads before `restart_us`, or no warm sample after it.
pub fn measure_recovery(samples: &[CacheSample], restart_us: u64) -> Option<Recovery> {
    let (before, after) =
        samples.split_at(samples.partition_point(|sample| sample.real_us <= restart_us));
    let steady = &before[before.len().saturating_sub(STEADY_SAMPLE_COUNT)..];
    let sum_counts = |samples: &[CacheSample]| {
        samples.iter().fold([0.0; 3], |[reads, misses, fetches], sample| {
            [reads + sample.read_count, misses + sample.miss_count, fetches + sample.fetch_count]
        })
    };
    let [steady_reads, steady_misses, steady_fetches] = sum_counts(steady);
    // Without reads a ratio is NaN, and the comparison is false.
    let min_hit_ratio = WARM_SHARE * (1.0 - steady_misses / steady_reads);
    let index = (after.iter())
        .position(|sample| 1.0 - sample.miss_count / sample.read_count >= min_hit_ratio)?;
    let [reads, _, fetches] = sum_counts(&after[..=index]);
    Some(Recovery {
        elapsed_ms: (after[index].real_us - restart_us) / 1000,
        fetch_count: fetches as u64,
        steady_fetch_count: (reads * steady_fetches / steady_reads) as u64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_at_the_first_second_with_95_percent_of_the_earlier_hit_ratio() {
        let counts = [(100.0, 20.0), (0.0, 0.0), (100.0, 60.0), (100.0, 25.0), (100.0, 23.0)];
        let samples =
            Vec::from_iter((1..).zip(counts).map(|(second, (read_count, miss_count))| {
                let real_us = second * 1_000_000;
                CacheSample { real_us, read_count, miss_count, fetch_count: miss_count }
            }));
        let expected = Recovery { elapsed_ms: 3500, fetch_count: 108, steady_fetch_count: 60 };
        assert_eq!(measure_recovery(&samples, 1_500_000), Some(expected));
        assert_eq!(measure_recovery(&samples[..4], 1_500_000), None);
        assert_eq!(measure_recovery(&samples, 0), None);
    }
}
