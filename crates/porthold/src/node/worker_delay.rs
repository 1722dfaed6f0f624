//! Measures how late each worker thread runs a task that is due.
//!
//! It shows every kind of starvation: other processes, a cgroup's quota, a pause, or the node's own load.

use std::time::Duration;

use porthold_core::metrics::{Histogram, Registry};
use porthold_net::Workers;
use tokio::time::{Instant, sleep_until};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

static DELAYS: Histogram = Histogram::new();

/// Probes each of `workers` until the process exits.
pub fn start_worker_probes(workers: &Workers) {
    for runtime in workers.list_runtimes() {
        runtime.spawn(async {
            loop {
                let due_at = Instant::now() + PROBE_INTERVAL;
                sleep_until(due_at).await;
                DELAYS.record_duration(due_at.elapsed());
            }
        });
    }
}

pub fn collect_worker_metrics(registry: &mut Registry) {
    let help = "How late the worker threads ran a periodic task. The timer itself adds about 1 ms.";
    registry.add_histogram("worker_delay_seconds", help, [&DELAYS]);
}
