//! The report's `growth` key: each node's memory, disk and open files over time, beside the sizing
//! rules of `docs/reference/resources.md`.

use std::collections::BTreeMap;

use porthold_config::{ClusterConfig, NodeConfig, Role};
use serde::Serialize;

use super::compute_ratio;
use crate::metrics::{Metrics, NodeMetrics, Resource};

/// The measured time is divided into at most this many equal periods.
pub(super) const PERIOD_COUNT: usize = 6;
const COMPUTE_OVERHEAD_BYTES: f64 = (128 << 20) as f64;
const COMMIT_ID_BYTES: f64 = 210e6;
const LOG_DISK_OVERHEAD_BYTES: f64 = 400e6;
const LOG_MEMORY_OVERHEAD_BYTES: f64 = 500e6;
/// The index's 24 bytes for a change, over the 79 bytes of log of a change of 64 bytes.
const LOG_INDEX_SHARE: f64 = 24.0 / 79.0;
/// The index of the dated ids has 3.2 bytes for each entry of 40.
const LOG_ID_INDEX_SHARE: f64 = 0.08;
const MAX_LOG_INDEX_BYTES: f64 = (560 << 20) as f64;
const PAGE_MEMORY_OVERHEAD_BYTES: f64 = 400e6;
const PAGE_INDEX_SHARE: f64 = 0.04;

/// One node's use of one resource.
#[derive(Debug, PartialEq, Serialize)]
pub struct Growth {
    /// The highest sample of each period, or `None` if the node did not answer in it.
    pub maxima: Vec<Option<u64>>,
    /// What the sizing rule allows for this run's write rate, lag and data.
    pub limit: Option<u64>,
}

impl Growth {
    pub fn is_over_limit(&self) -> bool {
        self.limit.is_some() && self.maxima.iter().any(|maximum| *maximum > self.limit)
    }
}

/// Returns the growth of each node after the warm-up, by name.
pub fn summarize_growth(
    metrics: &Metrics,
    config: &ClusterConfig,
) -> BTreeMap<String, BTreeMap<Resource, Growth>> {
    let seconds = Vec::from_iter(metrics.seconds.range(metrics.warmup_us / 1_000_000..));
    let mut log_ends =
        seconds.iter().filter_map(|(time, second)| Some((**time, second.log_end_lsn?)));
    let first_end = log_ends.next().unwrap_or_default();
    let last_end = log_ends.next_back().unwrap_or(first_end);
    let lags = metrics.seconds.values().filter_map(|second| second.page_lag_bytes);
    let sizing = Sizing {
        config,
        log_bytes_per_second: compute_ratio(
            last_end.1.saturating_sub(first_end.1) as f64,
            (last_end.0 - first_end.0) as f64,
        ),
        lag_bytes: lags.max().unwrap_or(0) as f64,
    };
    let periods = seconds.chunks(seconds.len().div_ceil(PERIOD_COUNT).max(1));
    let summarize_node = |node: &NodeConfig| {
        let node_metrics = metrics.nodes.get(&node.name)?;
        let summarize_resource = |resource| {
            let maxima = periods.clone().map(|period| {
                let usages = period.iter().filter_map(|(_, second)| second.usage.get(&node.name));
                usages.filter_map(|usage| usage.get(&resource).copied()).max()
            });
            let limit =
                sizing.compute_limit(node, node_metrics, resource).map(|limit| limit as u64);
            (resource, Growth { maxima: maxima.collect(), limit })
        };
        Some((node.name.clone(), Resource::ALL.map(summarize_resource).into()))
    };
    config.nodes.iter().filter_map(summarize_node).collect()
}

struct Sizing<'a> {
    config: &'a ClusterConfig,
    log_bytes_per_second: f64,
    /// The page service's highest lag.
    lag_bytes: f64,
}

impl Sizing<'_> {
    fn compute_limit(
        &self,
        node: &NodeConfig,
        metrics: &NodeMetrics,
        resource: Resource,
    ) -> Option<f64> {
        let (settings, rate) = (&self.config.settings, self.log_bytes_per_second);
        let log_bytes = rate * settings.log_retention.as_secs_f64() + self.lag_bytes;
        let history_seconds = (settings.retention + 2 * settings.max_staleness).as_secs_f64();
        let history_bytes = rate * history_seconds / f64::from(self.config.shard_count);
        let get_gauge = |name| metrics.gauges.get(name).copied().unwrap_or(0.0);
        let page_disk_bytes = 3.0 * (get_gauge("data_bytes") + history_bytes);
        match (node.role, resource) {
            (Role::Primary | Role::Replica, Resource::Memory) => {
                let has_ids = node.role == Role::Primary || node.candidate;
                let id_bytes = if has_ids { COMMIT_ID_BYTES } else { 0.0 };
                let configured_bytes = (settings.cache_size.0 + settings.log_memory.0) as f64;
                let ssd_bytes = get_gauge("ssd_max_memory_bytes");
                Some(configured_bytes + COMPUTE_OVERHEAD_BYTES + id_bytes + ssd_bytes)
            }
            (Role::Log, Resource::Memory) => Some(
                LOG_MEMORY_OVERHEAD_BYTES
                    + MAX_LOG_INDEX_BYTES.min(LOG_INDEX_SHARE * log_bytes)
                    + get_gauge("log_result_cache_bytes")
                    + LOG_ID_INDEX_SHARE * get_gauge("log_dated_id_bytes"),
            ),
            (Role::Log, Resource::Disk) => {
                let id_bytes = get_gauge("log_undated_id_bytes") + get_gauge("log_dated_id_bytes");
                Some(2.0 * log_bytes + LOG_DISK_OVERHEAD_BYTES + id_bytes)
            }
            (Role::Page, Resource::Memory) => {
                Some(PAGE_MEMORY_OVERHEAD_BYTES + PAGE_INDEX_SHARE * page_disk_bytes)
            }
            (Role::Page, Resource::Disk) => Some(page_disk_bytes),
            (_, Resource::Disk | Resource::OpenFiles) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::SecondMetrics;
    use crate::scenario::Scenario;

    #[test]
    fn a_log_that_is_never_truncated_exceeds_its_sizing_rule() {
        let scenario = Scenario::parse("workload.generator = 'payments'", "test".as_ref(), &[]);
        let config = scenario.unwrap().preview_config().unwrap();
        let mut metrics = Metrics { warmup_us: 60_000_000, ..Metrics::default() };
        let rate = 10_000_000;
        for second in 0..660 {
            let sizes = [("log-0", rate * second.min(120)), ("log-1", rate * second)];
            metrics.nodes.extend(sizes.map(|(name, _)| (name.into(), NodeMetrics::default())));
            let usage = sizes.map(|(name, size)| (name.into(), [(Resource::Disk, size)].into()));
            let log_end_lsn = Some(rate * second);
            let sample = SecondMetrics { log_end_lsn, usage: usage.into(), ..Default::default() };
            metrics.seconds.insert(second, sample);
        }
        let growth = summarize_growth(&metrics, &config);
        let [level, growing] = ["log-0", "log-1"].map(|name| &growth[name][&Resource::Disk]);
        let maxima = [159, 259, 359, 459, 559, 659].map(|second| Some(rate * second)).into();
        assert_eq!(*growing, Growth { maxima, limit: Some(2_800_000_000) });
        assert!(growing.is_over_limit() && !level.is_over_limit());
    }
}
