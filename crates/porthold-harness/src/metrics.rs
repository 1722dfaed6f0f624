//! The nodes' own counters, sampled at least once a second and accumulated across restarts.

use std::collections::BTreeMap;

use porthold_cluster::{Cluster, NodeReport};
use porthold_config::Role;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::clock::Clock;
use crate::recovery::CacheSample;

pub type Counters = BTreeMap<String, f64>;

/// How many samples of a new process keep its byte counters.
const START_SAMPLE_COUNT: usize = 80;

#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeMetrics {
    pub max_rss_bytes: u64,
    /// Increases after the warm-up. `cpu_seconds_total` is one of them.
    pub counters: Counters,
    /// The same, by the role that the node had at the time.
    #[serde(skip)]
    pub role_counters: BTreeMap<String, Counters>,
    /// The last value of each metric that is not a counter.
    pub gauges: Counters,
    /// The real time and the byte counters of each process's first samples.
    #[serde(skip)]
    pub start_samples: Vec<(u64, Counters)>,
    #[serde(skip)]
    pub cache_samples: Vec<CacheSample>,
    #[serde(skip)]
    process: Process,
}

#[derive(Clone, Debug, Default)]
struct Process {
    pid: Option<u32>,
    counters: Counters,
    sample_count: usize,
}

/// A gauge that is kept for every node and second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Memory,
    Disk,
    OpenFiles,
}

impl Resource {
    pub const ALL: [Self; 3] = [Self::Memory, Self::Disk, Self::OpenFiles];

    fn get_metric_name(self) -> &'static str {
        match self {
            Self::Memory => "resident_bytes",
            Self::Disk => "data_directory_bytes",
            Self::OpenFiles => "open_files",
        }
    }

    /// Returns a title that names the unit in which the resource is shown, and that unit's size.
    pub fn get_display_unit(self) -> (&'static str, u64) {
        match self {
            Self::Memory => ("memory, MiB", 1 << 20),
            Self::Disk => ("disk, MiB", 1 << 20),
            Self::OpenFiles => ("open files", 1),
        }
    }
}

/// The nodes' activity in one second of the scenario.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SecondMetrics {
    /// How far the most advanced page node was behind the log's end.
    pub page_lag_bytes: Option<u64>,
    pub log_end_lsn: Option<u64>,
    /// The last sample, by node.
    pub usage: BTreeMap<String, BTreeMap<Resource, u64>>,
    /// The counters that increased, by role.
    pub counters: BTreeMap<String, Counters>,
}

/// Activity while the scenario's clock is stopped is left out.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    pub nodes: BTreeMap<String, NodeMetrics>,
    /// Increases after the warm-up, by the role that a node had at the time.
    pub roles: BTreeMap<String, Counters>,
    pub seconds: BTreeMap<u64, SecondMetrics>,
    pub replica_max_rss_bytes: u64,
    /// This process's CPU time after the warm-up, and its total at the last sample.
    pub measured_cpu_seconds: f64,
    pub sampled_cpu_seconds: f64,
    pub warmup_us: u64,
    /// The scenario time of the last sample.
    pub sampled_us: u64,
}

impl Metrics {
    /// Attributes the activity since the last sample to the scenario time up to `scenario_us`, or
    /// discards it if the scenario's clock has not advanced.
    pub async fn sample_nodes(&mut self, cluster: &Cluster, clock: &Clock, scenario_us: u64) {
        let real_us = clock.get_real_us();
        self.add_reports(cluster.get_status().await, real_us, scenario_us);
    }

    fn add_reports(&mut self, mut reports: Vec<NodeReport>, real_us: u64, scenario_us: u64) {
        let start_us = self.sampled_us;
        self.sampled_us = scenario_us.max(start_us);
        let mut second =
            (scenario_us > start_us).then(|| self.seconds.entry(start_us / 1_000_000).or_default());
        let is_measured = second.is_some() && start_us >= self.warmup_us;
        let cpu_seconds = measure_cpu_seconds();
        if is_measured {
            self.measured_cpu_seconds += cpu_seconds - self.sampled_cpu_seconds;
        }
        self.sampled_cpu_seconds = cpu_seconds;
        reports.retain(|report| report.lsn.is_some());
        let find_max_lsn = |role| {
            reports
                .iter()
                .filter(|report| report.role == role)
                .filter_map(|report| report.lsn)
                .max()
        };
        if let Some(second) = &mut second {
            second.log_end_lsn = find_max_lsn(Role::Log).map(|lsn| lsn.0);
            let lsns = find_max_lsn(Role::Log).zip(find_max_lsn(Role::Page));
            second.page_lag_bytes = lsns.map(|(log, page)| log.0.saturating_sub(page.0));
        }
        for NodeReport { name, role, pid, metrics, .. } in reports {
            if let Some(second) = &mut second {
                let usage = Resource::ALL.into_iter().filter_map(|resource| {
                    Some((resource, *metrics.get(resource.get_metric_name())? as u64))
                });
                second.usage.insert(name.clone(), usage.collect());
            }
            let node = self.nodes.entry(name).or_default();
            if node.process.pid != pid {
                node.process = Process { pid, ..Process::default() };
            }
            let rss_bytes = metrics.get("peak_resident_bytes").copied().unwrap_or(0.0) as u64;
            node.max_rss_bytes = node.max_rss_bytes.max(rss_bytes);
            if role == Role::Replica {
                self.replica_max_rss_bytes = self.replica_max_rss_bytes.max(rss_bytes);
            }
            let (counters, gauges): (Counters, _) = metrics
                .into_iter()
                .partition(|(name, _)| name.ends_with("_total") || name.contains("_total{"));
            let compute_increase = |name: &str| {
                let [value, previous] = [&counters, &node.process.counters]
                    .map(|values| values.get(name).copied().unwrap_or(0.0));
                if value >= previous { value - previous } else { value }
            };
            if role == Role::Replica {
                node.cache_samples.push(CacheSample {
                    real_us,
                    read_count: compute_increase("cache_reads_total"),
                    miss_count: compute_increase("cache_misses_total"),
                    fetch_count: compute_increase("cache_fetches_total"),
                });
            }
            for name in counters.keys() {
                let increase = compute_increase(name);
                let add_increase =
                    |sums: &mut Counters| *sums.entry(name.clone()).or_default() += increase;
                if is_measured {
                    add_increase(&mut node.counters);
                    add_increase(node.role_counters.entry(role.to_string()).or_default());
                    add_increase(self.roles.entry(role.to_string()).or_default());
                }
                if let Some(second) = second.as_mut().filter(|_| increase > 0.0) {
                    add_increase(second.counters.entry(role.to_string()).or_default());
                }
            }
            node.process.sample_count += 1;
            if node.process.sample_count <= START_SAMPLE_COUNT && role.is_compute() {
                let mut byte_counters = counters.clone();
                byte_counters.retain(|name, _| name.ends_with("_bytes_total"));
                node.start_samples.push((real_us, byte_counters));
            }
            (node.process.counters, node.gauges) = (counters, gauges);
        }
    }
}

/// Returns the CPU time of this process.
pub fn measure_cpu_seconds() -> f64 {
    read_clock_seconds(ClockId::ProcessCPUTime)
}

pub fn read_clock_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[cfg(test)]
mod tests {
    use porthold_cluster::ProcessState;
    use porthold_core::Lsn;

    use super::*;

    #[test]
    fn counters_skip_the_warmup_and_a_stopped_clock_and_survive_a_restart() {
        let mut metrics = Metrics { warmup_us: 1_000_000, ..Metrics::default() };
        let samples = [(0, 1, 5.0), (1, 1, 50.0), (2, 1, 53.0), (2, 1, 900.0), (3, 2, 1000.0)];
        for (second, pid, read_count) in samples {
            let report = NodeReport {
                name: "replica-0".into(),
                role: Role::Replica,
                address: String::new(),
                admin_address: String::new(),
                pid: Some(pid),
                state: ProcessState::Running,
                lsn: Some(Lsn(1)),
                error: None,
                warning: None,
                build: None,
                metrics: [("cache_reads_total".into(), read_count)].into(),
                histograms: BTreeMap::new(),
            };
            metrics.add_reports(vec![report], 0, second * 1_000_000);
        }
        assert_eq!(metrics.roles["replica"]["cache_reads_total"], 1003.0);
    }
}
