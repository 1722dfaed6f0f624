//! The process's own metrics, and the Prometheus text format.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::OnceLock;

use porthold_client::admin::ProcessStatus;
use porthold_config::Role;
use porthold_protocol::NodeState;
use rustix::time::{ClockId, clock_gettime};

use super::file_usage::collect_file_metrics;

/// Returns the CPU time that the host has withheld from this machine since it booted.
fn read_steal_seconds() -> Option<f64> {
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    // The first line is `cpu user nice system idle iowait irq softirq steal ...`, see proc_stat(5).
    let tick_count: f64 = text.split_whitespace().nth(8)?.parse().ok()?;
    Some(tick_count / rustix::param::clock_ticks_per_second() as f64)
}

/// Adds memory, file, CPU and network use to `metrics`.
pub fn collect_process_metrics(metrics: &mut BTreeMap<String, f64>) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    for (field, name) in [("VmRSS:", "resident_bytes"), ("VmHWM:", "peak_resident_bytes")] {
        let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
        if let Some(Ok(kibibytes)) = value.map(|value| value.trim().parse::<f64>()) {
            metrics.insert(name.into(), kibibytes * 1024.0);
        }
    }
    collect_file_metrics(metrics);
    let traffic = porthold_net::measure_traffic();
    metrics.extend([
        ("network_bytes_received_total".into(), traffic.received_bytes as f64),
        ("network_bytes_sent_total".into(), traffic.sent_bytes as f64),
        ("network_packets_received_total".into(), traffic.received_packets as f64),
        ("network_packets_sent_total".into(), traffic.sent_packets as f64),
    ]);
    // It counts from the first sample, since a counter must restart from 0 with its process.
    static FIRST_STEAL_SECONDS: OnceLock<f64> = OnceLock::new();
    if let Some(seconds) = read_steal_seconds() {
        let increase = seconds - FIRST_STEAL_SECONDS.get_or_init(|| seconds);
        metrics.insert("machine_steal_seconds_total".into(), increase.max(0.0));
    }
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    metrics
        .insert("cpu_seconds_total".into(), cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
}

/// Returns `status` in the Prometheus text format, with each name prefixed by `porthold_`.
pub fn format_prometheus(name: &str, status: ProcessStatus) -> String {
    let ProcessStatus { build, isolation, node, .. } = status;
    let (version, mut metrics) = (build.version, node.metrics);
    metrics.extend([
        (format!("node_info{{node=\"{name}\",role=\"{}\",version=\"{version}\"}}", node.role), 1.0),
        ("lsn".into(), node.lsn.0 as f64),
        ("is_isolated".into(), isolation.is_some().into()),
        ("is_failed".into(), (node.state == NodeState::Failed).into()),
        ("is_primary".into(), (node.role == Role::Primary).into()),
    ]);
    let (mut text, mut previous_family) = (String::new(), "");
    for (series, value) in &metrics {
        let family = series.split_once('{').map_or(series.as_str(), |(family, _)| family);
        if std::mem::replace(&mut previous_family, family) != family {
            let kind = if family.ends_with("_total") { "counter" } else { "gauge" };
            let _ = writeln!(text, "# TYPE porthold_{family} {kind}");
        }
        let _ = writeln!(text, "porthold_{series} {value}");
    }
    text
}
