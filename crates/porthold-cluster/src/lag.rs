//! The `lag` fault with a distance.

use std::time::Duration;

use bytesize::ByteSize;
use porthold_config::NodeConfig;
use porthold_core::Lsn;
use porthold_protocol::AdminCommand;
use tokio::time::{Instant, sleep};

use crate::retry::POLL_INTERVAL;
use crate::{Cluster, Error, Fault, FaultAction, Filler, FillerProgress, ProcessState, Result};

/// A replica that makes no progress for this long has a fault of its own, such as stopped replay.
const REPLAY_STALL_TIMEOUT: Duration = Duration::from_secs(5);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);

impl Cluster {
    /// Stops ingest on the page nodes that match `patterns`, or on all, until other clients' commits
    /// have put them `bytes` behind, and then holds them there. It returns at once.
    ///
    /// # Errors
    ///
    /// As [`Self::apply_fault`] for `lag` with `bytes`.
    pub async fn hold_lag(&self, patterns: &[String], bytes: u64) -> Result<()> {
        let fault = Fault {
            action: FaultAction::Lag,
            nodes: patterns.to_vec(),
            is_cold: false,
            is_forced: false,
            bytes: Some(ByteSize(bytes)),
        };
        let nodes = fault.select_nodes(&self.config)?;
        self.broadcast_command(&nodes, AdminCommand::HoldLag { bytes }).await
    }

    /// Stops ingest on `nodes`, writes filler until each is `bytes` behind, and holds them there.
    pub(crate) async fn build_lag(
        &self,
        nodes: &[NodeConfig],
        bytes: u64,
        filler: &mut Filler,
        on_progress: impl FnMut(FillerProgress<'_>),
    ) -> Result<()> {
        let cause = "the filler that lag with bytes writes";
        self.refuse_sqlite(cause).await?;
        self.config.require_disposable(cause)?;
        let primary = self.wait_for_primary(Instant::now() + FAILOVER_TIMEOUT).await?;
        let result = async {
            self.broadcast_command(nodes, AdminCommand::StopIngest).await?;
            let reports = self.query_nodes(nodes).await;
            let applied_lsn = (reports.iter().filter_map(|report| report.lsn).max())
                .ok_or_else(|| Error::Unavailable("no page node reported its LSN".into()))?;
            let start_lsn =
                self.get_node_status(&primary).await.lsn.unwrap_or_default().max(applied_lsn);
            let target_lsn = Lsn(applied_lsn.0.saturating_add(bytes));
            filler.write_until(self, start_lsn, target_lsn, on_progress).await
        }
        .await;
        // After a failure, ingest resumes.
        let hold = AdminCommand::HoldLag { bytes: if result.is_ok() { bytes } else { 0 } };
        let hold_result = self.broadcast_command(nodes, hold).await;
        self.wait_for_replay(result?).await;
        hold_result
    }

    /// Waits until every running compute has reached `lsn`, or none of the rest advances.
    async fn wait_for_replay(&self, lsn: Lsn) {
        let computes = self.list_computes();
        let (mut previous_lsns, mut deadline) = (Vec::new(), Instant::now() + REPLAY_STALL_TIMEOUT);
        while Instant::now() < deadline {
            let lsns: Vec<_> = (self.query_nodes(&computes).await.into_iter())
                .filter(|report| report.state == ProcessState::Running)
                .filter_map(|report| report.lsn.filter(|&visible_lsn| visible_lsn < lsn))
                .collect();
            if lsns.is_empty() {
                return;
            } else if lsns != previous_lsns {
                (previous_lsns, deadline) = (lsns, Instant::now() + REPLAY_STALL_TIMEOUT);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
