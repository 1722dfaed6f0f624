//! The increase of a node's metrics between two frames.

use std::time::Duration;

use porthold_cluster::NodeReport;
use porthold_core::metrics::HistogramSnapshot;

use crate::commands::output::format_optional;

pub(super) const APPENDS: &str = "append_seconds";
pub(super) const LOG_SYNCS: &str = "log_sync_seconds";
pub(super) const WORKER_DELAYS: &str = "worker_delay_seconds";
pub(super) const FETCH_WAITS: &str = "wait_seconds{source=\"page_service\"}";

/// One node's activity between two frames.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub report: &'a NodeReport,
    /// The same process's report in the previous frame. Counters start again at 0 in a new one.
    earlier: Option<&'a NodeReport>,
    elapsed: Duration,
}

impl<'a> Row<'a> {
    pub fn new(report: &'a NodeReport, previous: &'a [NodeReport], elapsed: Duration) -> Self {
        let earlier =
            previous.iter().find(|other| other.name == report.name && other.pid == report.pid);
        Self { report, earlier, elapsed }
    }

    pub fn compute_rate(&self, name: &str) -> Option<f64> {
        let increase = self.report.metrics.get(name)? - self.earlier?.metrics.get(name)?;
        Some(increase / self.elapsed.as_secs_f64())
    }

    /// Formats the rate of the first of `names` that the node has.
    pub fn format_rate(&self, names: &[&str]) -> String {
        format_optional(names.iter().find_map(|name| self.compute_rate(name)).map(f64::round))
    }

    /// Returns the increase of the miss counter `name` for each read.
    pub fn compute_miss_ratio(&self, name: &str) -> Option<f64> {
        let read_rate = self.compute_rate("cache_reads_total").filter(|&rate| rate > 0.0)?;
        Some((self.compute_rate(name)? / read_rate).min(1.0))
    }

    /// Returns the gauge `name`, which is in seconds.
    pub fn get_duration(&self, name: &str) -> Option<Duration> {
        Duration::try_from_secs_f64(*self.report.metrics.get(name)?).ok()
    }

    /// Returns the events of the histogram `name` between the frames.
    pub fn compute_events(&self, name: &str) -> Option<HistogramSnapshot> {
        Some(
            self.report.histograms.get(name)?.compute_increase(self.earlier?.histograms.get(name)?),
        )
    }

    pub fn compute_mean(&self, name: &str) -> Option<Duration> {
        self.compute_events(name)?.compute_mean()
    }
}

/// Returns the counter of the misses of a cache that is `size_factor` times as large.
pub(super) fn format_estimate_name(size_factor: &str) -> String {
    format!("cache_estimated_misses_total{{size_factor=\"{size_factor}\"}}")
}

pub(super) fn format_duration(duration: Duration) -> String {
    match duration.as_secs_f64() {
        seconds @ 1.0.. => format!("{seconds:.1}s"),
        seconds @ 0.001.. => format!("{:.1}ms", seconds * 1e3),
        seconds => format!("{:.0}us", seconds * 1e6),
    }
}
