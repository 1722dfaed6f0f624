//! Tells every log node what the page nodes hold durably, so that each can truncate its log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use porthold_core::Lsn;
use porthold_protocol::wire::{LogDurableReport, decode_status};
use porthold_routing::Failover;

use super::nodes::{Nodes, create_failover};

/// Reports are repeated even if unchanged, because a restarted log node has forgotten them.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// The durable LSN of each page node, by name.
pub(super) type Reports = Arc<Mutex<BTreeMap<String, Lsn>>>;

/// Runs for the life of a client.
pub(super) async fn send_reports(nodes: Arc<Nodes>, reports: Reports) {
    let failover = create_failover(&nodes.cluster);
    join_all(
        (0..nodes.get_count()).map(|index| report_to_node(&nodes, &failover, index, &reports)),
    )
    .await;
}

/// Sends the latest reports to node `index` periodically, on a new connection after a failure.
/// That node passes them on to the nodes that failed.
async fn report_to_node(nodes: &Nodes, failover: &Failover, index: usize, reports: &Reports) {
    let has_failed = |other: &usize| failover.lock_endpoints().get_failure(*other).is_some();
    while let Ok(mut stub) = nodes.connect(index) {
        let mut is_healthy = true;
        while is_healthy {
            let latest = reports.lock().clone();
            for (node, Lsn(durable_lsn)) in latest {
                let report = LogDurableReport {
                    database: nodes.database.clone(),
                    node,
                    durable_lsn,
                    is_serving: nodes.is_serving.load(Ordering::Relaxed),
                    observation: Some(nodes.observation.encode()),
                    unreachable_ids: (0..nodes.get_count())
                        .filter(has_failed)
                        .map(|other| other as u64 + 1)
                        .collect(),
                };
                let attempt = stub.report_durable_lsn(report).map_err(decode_status);
                is_healthy &= failover.run_attempt(index, attempt).await.is_ok();
            }
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }
}
