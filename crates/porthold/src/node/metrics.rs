//! The process's own metrics.

use std::sync::OnceLock;

use porthold_core::metrics::Registry;
use rustix::time::{ClockId, clock_gettime};

use super::file_usage::collect_file_metrics;
use super::worker_delay::collect_worker_metrics;

/// Returns the CPU time that the host has withheld from this machine since it booted.
fn read_steal_seconds() -> Option<f64> {
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    // The first line is `cpu user nice system idle iowait irq softirq steal ...`, see proc_stat(5).
    let tick_count: f64 = text.split_whitespace().nth(8)?.parse().ok()?;
    Some(tick_count / rustix::param::clock_ticks_per_second() as f64)
}

/// Adds memory, file, CPU and network use to `registry`.
pub fn collect_process_metrics(registry: &mut Registry) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    for (field, name, help) in [
        ("VmRSS:", "resident_bytes", "Resident memory."),
        ("VmHWM:", "peak_resident_bytes", "The highest resident memory so far."),
    ] {
        let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
        if let Some(Ok(kibibytes)) = value.map(|value| value.trim().parse::<f64>()) {
            registry.add_gauge(name, help, kibibytes * 1024.0);
        }
    }
    collect_file_metrics(registry);
    collect_worker_metrics(registry);
    let traffic = porthold_net::measure_traffic();
    for (name, help, value) in [
        ("network_bytes_received_total", "TCP payload received.", traffic.received_bytes),
        ("network_bytes_sent_total", "TCP payload sent.", traffic.sent_bytes),
        ("network_packets_received_total", "TCP segments received.", traffic.received_packets),
        ("network_packets_sent_total", "TCP segments sent.", traffic.sent_packets),
    ] {
        registry.add_counter(name, help, value);
    }
    // It counts from the first sample, since a counter must restart from 0 with its process.
    static FIRST_STEAL_SECONDS: OnceLock<f64> = OnceLock::new();
    if let Some(seconds) = read_steal_seconds() {
        let increase = seconds - FIRST_STEAL_SECONDS.get_or_init(|| seconds);
        registry.add_counter(
            "machine_steal_seconds_total",
            "CPU time that the host withheld from the machine.",
            increase.max(0.0),
        );
    }
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    let cpu_seconds = cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9;
    registry.add_counter("cpu_seconds_total", "CPU time of the process.", cpu_seconds);
}
