//! Tells every log node what the page nodes hold durably, so that each can truncate its log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use porthold_core::Lsn;
use porthold_net::TrafficClass;
use porthold_protocol::wire::{LogDurableReport, decode_status};
use tokio::sync::SetOnce;

use super::nodes::Nodes;

/// Reports are repeated even if unchanged, because a restarted log node has forgotten them.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Reports {
    /// Of each page node, by name.
    pub durable_lsns: Mutex<BTreeMap<String, Lsn>>,
    pub is_serving: AtomicBool,
    /// Set with the first of `durable_lsns`.
    pub started: SetOnce<()>,
}

/// Sends the latest reports to node `index` periodically, on a new connection after a failure.
/// That node passes them on to the nodes that failed.
pub(super) async fn send_reports(nodes: Arc<Nodes>, index: usize) {
    let Nodes { reports, readers, .. } = &*nodes;
    reports.started.wait().await;
    let has_failed = |id: &u64| readers.lock_endpoints().count_failures(*id as usize - 1) > 0;
    while let Ok(mut stub) = nodes.connect(TrafficClass::Standard, index) {
        let mut is_healthy = true;
        while is_healthy {
            let latest = reports.durable_lsns.lock().clone();
            for (node, Lsn(durable_lsn)) in latest {
                let report = LogDurableReport {
                    database: nodes.database.clone(),
                    node,
                    durable_lsn,
                    is_serving: reports.is_serving.load(Ordering::Relaxed),
                    observation: Some(nodes.observation.encode()),
                    unreachable_ids: (1..=nodes.get_count() as u64).filter(has_failed).collect(),
                };
                let attempt = stub.report_durable_lsn(report).map_err(decode_status);
                is_healthy &= readers.run_attempt(index, attempt).await.is_ok();
            }
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }
}
