//! The report's `network` and `machine` keys.

use std::collections::BTreeMap;

use serde::Serialize;

use super::compute_ratio;
use crate::metrics::{Counters, Metrics};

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
