//! The report's `cpu`, `fetch_delay`, `network` and `machine` keys.

use std::collections::BTreeMap;

use porthold_config::Role;
use serde::Serialize;

use super::compute_ratio;
use super::summary::get_counter;
use crate::metrics::{Counters, Metrics};
use crate::run::Observations;

/// The highest rates of any node of one role, each taken by itself.
#[derive(Debug, Serialize)]
pub struct Network {
    pub bytes_in_per_second: f64,
    pub bytes_out_per_second: f64,
    pub packets_in_per_second: f64,
    pub packets_out_per_second: f64,
}

#[derive(Debug, Serialize)]
pub struct Machine {
    /// Of the machine that writes the report. Missing if the kernel does not name it.
    pub cpu_model: Option<String>,
    /// The cores that the host withheld on average, on the node's machine where that is most.
    pub steal_cores: f64,
}

/// All the CPU time of a process after the warm-up, divided by the number of verified queries.
#[derive(Debug, Serialize)]
pub struct Cpu {
    /// It includes replay.
    pub replica_us_per_query: f64,
    /// The coordinator's and the reader processes'. It includes the commits, and generating and recording the load.
    pub client_us_per_query: f64,
    /// Divided by the fetches instead. It includes ingest and merges.
    pub page_us_per_fetch: f64,
}

/// The injected delay of fetches or peer reads as it was delivered: the lowest p1 and p50 and the highest p99 of
/// any page node.
#[derive(Debug, Serialize)]
pub struct FetchDelay {
    pub p1_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

pub fn summarize_cpu(observations: &Observations, query_count: u64) -> Cpu {
    let Observations { metrics, share_count, .. } = observations;
    let compute_us = |seconds: f64| compute_ratio(seconds * 1e6, query_count as f64);
    let replica_seconds = get_counter(&metrics.roles, Role::Replica, "cpu_seconds_total");
    let get_page_counter = |name| get_counter(&metrics.roles, Role::Page, name);
    let reader_seconds = observations.readers.map_or(0.0, |readers| readers.usage.cpu_seconds);
    Cpu {
        page_us_per_fetch: compute_ratio(
            get_page_counter("cpu_seconds_total") * 1e6,
            get_page_counter("fetches_served_total"),
        ),
        replica_us_per_query: compute_us(replica_seconds),
        client_us_per_query: compute_us(
            metrics.measured_cpu_seconds * *share_count as f64 + reader_seconds,
        ),
    }
}

pub fn summarize_delay(metrics: &Metrics, prefix: &str) -> Option<FetchDelay> {
    let list_delays_ms = |quantile: &str| {
        let name = format!("{prefix}_injected_delay_{quantile}_seconds");
        let values = metrics.nodes.values().filter_map(move |node| node.gauges.get(&name));
        values.map(|seconds| seconds * 1e3).filter(|&delay_ms| delay_ms > 0.0)
    };
    Some(FetchDelay {
        p1_ms: list_delays_ms("p1").reduce(f64::min)?,
        p50_ms: list_delays_ms("p50").reduce(f64::min)?,
        p99_ms: list_delays_ms("p99").reduce(f64::max)?,
    })
}

fn find_max_rate<'a>(nodes: impl Iterator<Item = &'a Counters>, name: &str, seconds: f64) -> f64 {
    let increases = nodes.filter_map(|counters| counters.get(name).copied());
    compute_ratio(increases.fold(0.0, f64::max), seconds)
}

/// Returns the rates of each role over `measured_s`.
pub fn summarize_network(metrics: &Metrics, measured_s: f64) -> BTreeMap<String, Network> {
    let summarize_role = |role: &String| {
        let nodes = || metrics.nodes.values().filter_map(|node| node.role_counters.get(role));
        let find_rate = |name| find_max_rate(nodes(), name, measured_s);
        let network = Network {
            bytes_in_per_second: find_rate("network_bytes_received_total"),
            bytes_out_per_second: find_rate("network_bytes_sent_total"),
            packets_in_per_second: find_rate("network_packets_received_total"),
            packets_out_per_second: find_rate("network_packets_sent_total"),
        };
        (role.clone(), network)
    };
    metrics.roles.keys().map(summarize_role).collect()
}

pub fn summarize_machine(metrics: &Metrics, measured_s: f64) -> Machine {
    let text = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let model = text.lines().find_map(|line| line.strip_prefix("model name")?.split_once(':'));
    let nodes = metrics.nodes.values().map(|node| &node.counters);
    Machine {
        cpu_model: model.map(|(_, model)| model.trim().into()),
        steal_cores: find_max_rate(nodes, "machine_steal_seconds_total", measured_s),
    }
}
