//! The report's `stalls` key: the seconds whose p99 is far above that of the median second.

use serde::Serialize;

use super::Second;
use super::growth::PERIOD_COUNT;
use crate::check::Tally;

/// A second is a stall if its p99 is over this many times that of the median second.
pub(super) const STALL_FACTOR: f64 = 2.0;

#[derive(Debug, Serialize)]
pub struct Stalls {
    pub queries: StallSummary,
    pub commits: StallSummary,
}

#[derive(Debug, Serialize)]
pub struct StallSummary {
    /// The p99 of the median second.
    pub median_p99_ms: f64,
    /// The same for each of the periods of `growth`.
    pub period_p99_ms: Vec<f64>,
    /// In time order.
    pub seconds: Vec<StalledSecond>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct StalledSecond {
    pub second: u64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// The generator's. If it is high too, the whole machine probably stalled.
    pub lateness_p99_ms: f64,
}

/// Finds the stalls among the `measured` seconds.
pub fn find_stalls(measured: &[Second]) -> Stalls {
    Stalls {
        queries: summarize_seconds(measured, |second| &second.queries),
        commits: summarize_seconds(measured, |second| &second.commits),
    }
}

fn summarize_seconds(measured: &[Second], get_tally: fn(&Second) -> &Tally<2>) -> StallSummary {
    let compute_median_ms = |seconds: &[Second]| {
        let tallies = seconds.iter().map(get_tally).filter(|tally| tally.scheduled > 0);
        let mut values_ms =
            Vec::from_iter(tallies.map(|tally| tally.latency.compute_quantile_ms(0.99)));
        values_ms.sort_by(f64::total_cmp);
        values_ms.get(values_ms.len() / 2).copied().unwrap_or(0.0)
    };
    let median_p99_ms = compute_median_ms(measured);
    let describe_second = |second: &Second| StalledSecond {
        second: second.second,
        p99_ms: get_tally(second).latency.compute_quantile_ms(0.99),
        max_ms: get_tally(second).latency.compute_quantile_ms(1.0),
        lateness_p99_ms: second.lateness_p99_ms,
    };
    let periods = measured.chunks(measured.len().div_ceil(PERIOD_COUNT).max(1));
    StallSummary {
        median_p99_ms,
        period_p99_ms: periods.map(compute_median_ms).collect(),
        seconds: (measured.iter().map(describe_second))
            .filter(|second| second.p99_ms > STALL_FACTOR * median_p99_ms)
            .collect(),
    }
}
