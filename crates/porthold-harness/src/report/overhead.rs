//! The report's `overhead` key: what queries of dependent misses take beyond the injected delay.

use porthold_config::DelayRange;
use serde::Serialize;

/// Up to this many uniform delays, the top 1% of their sum lies in the last piece of its distribution.
const MAX_MISS_COUNT: u32 = 4;
/// How far the mean number of misses in a query may be from a whole number.
const MISS_COUNT_TOLERANCE: f64 = 0.01;

/// Means and latencies of the measured queries.
#[derive(Clone, Copy)]
pub struct QueryProfile {
    pub step_count: f64,
    /// The steps that had to wait.
    pub deferred_step_count: f64,
    pub miss_count: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// A percentile of the queries' latency, less that of the sum of their delays, for each round trip.
#[derive(Debug, Serialize)]
pub struct Overhead {
    /// The steps and the misses of a query.
    pub round_trip_count: f64,
    pub p50_us: f64,
    pub p99_us: f64,
}

/// Returns `None` unless the means fit queries that each miss one page in the same number of steps.
/// A delay is taken as uniform around `delivered_p50_ms`, and as wide as `injected`.
pub fn compute_overhead(
    queries: QueryProfile,
    injected: DelayRange,
    delivered_p50_ms: f64,
) -> Option<Overhead> {
    let miss_count = (1..=MAX_MISS_COUNT).find(|&count| {
        let means = [queries.miss_count, queries.deferred_step_count];
        means.iter().all(|mean| (mean - f64::from(count)).abs() < MISS_COUNT_TOLERANCE)
    })?;
    let (count, factorial) = (f64::from(miss_count), f64::from((1..=miss_count).product::<u32>()));
    let width_ms = injected.1.saturating_sub(injected.0).as_secs_f64() * 1e3;
    let delay_p50_ms = count * delivered_p50_ms;
    // The Irwin-Hall distribution.
    let delay_p99_ms =
        delay_p50_ms + width_ms * (count / 2.0 - (0.01 * factorial).powf(1.0 / count));
    let round_trip_count = queries.step_count + count;
    (!injected.1.is_zero()).then_some(Overhead {
        round_trip_count,
        p50_us: (queries.p50_ms - delay_p50_ms) * 1e3 / round_trip_count,
        p99_us: (queries.p99_ms - delay_p99_ms) * 1e3 / round_trip_count,
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const INJECTED: DelayRange = DelayRange(Duration::from_millis(1), Duration::from_millis(5));

    /// Draws queries of a hit and `miss_count` misses. Each delay is delivered 0.1 ms late, and each
    /// round trip takes 0.08 ms.
    fn draw_queries(miss_count: u32) -> QueryProfile {
        let (mut random, count) = (SmallRng::seed_from_u64(1), f64::from(miss_count));
        let mut latencies = Vec::from_iter((0..200_000).map(|_| {
            let delays = (0..miss_count).map(|_| random.random_range(1.1..5.1));
            delays.sum::<f64>() + 0.08 * (2.0 * count + 1.0)
        }));
        latencies.sort_by(f64::total_cmp);
        QueryProfile {
            step_count: count + 1.0,
            deferred_step_count: count,
            miss_count: count,
            p50_ms: latencies[100_000],
            p99_ms: latencies[198_000],
        }
    }

    #[test]
    fn finds_the_overhead_of_sampled_queries() {
        for miss_count in 1..=MAX_MISS_COUNT {
            let overhead = compute_overhead(draw_queries(miss_count), INJECTED, 3.1).unwrap();
            let errors = [overhead.p50_us, overhead.p99_us].map(|us| (us - 80.0).abs());
            assert!(errors.iter().all(|&error| error < 8.0), "{overhead:?}");
        }
    }

    #[test]
    fn omits_parallel_misses_mixed_queries_and_an_unknown_delay() {
        let queries = draw_queries(2);
        let parallel = QueryProfile { deferred_step_count: 1.0, ..queries };
        let mixed = QueryProfile { deferred_step_count: 1.9, miss_count: 1.9, ..queries };
        assert!(compute_overhead(parallel, INJECTED, 3.1).is_none());
        assert!(compute_overhead(mixed, INJECTED, 3.1).is_none());
        assert!(compute_overhead(queries, DelayRange::default(), 3.1).is_none());
    }
}
