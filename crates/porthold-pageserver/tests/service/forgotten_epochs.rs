//! Copies that return after a restore, once the log has forgotten their epoch.

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use porthold_core::{
    CommitId, CommitIdBatch, CommitIdSearch, Deadline, Epoch, Lineage, LogBatch, LogIndex,
    LogService, LogStatus, LogWriter, Lsn, Result, WriterIdentity,
};
use porthold_memory::MemoryLog;
use porthold_protocol::NodeState;

use crate::fixture::{Service, wait_until};

/// A log whose lineage has only its last epoch, and every gap.
struct LastEpochLog(MemoryLog);

impl LogIndex for LastEpochLog {}

impl LogService for LastEpochLog {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        self.0.read_status(deadline)
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        self.0.subscribe(start_lsn)
    }

    fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        self.0.open_writer(previous_epoch, identity, deadline)
    }

    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        self.0.read_commit_ids(after_lsn, through_lsn, deadline)
    }

    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        self.0.find_commit_id(id, through_lsn, deadline)
    }

    fn get_lineage(&self) -> Lineage {
        self.0.get_lineage().keep_last(1)
    }
}

/// Stops copy 0 after two commits, restores the log, and truncates it past that copy's runs. Returns
/// the state in which the copy settles.
///
/// The restore keeps the first `restored_count` commits, and confirms the first `confirmed_count`.
async fn restart_copy_after_restore(confirmed_count: usize, restored_count: usize) -> NodeState {
    let mut service = Service::start(|_| ()).await;
    let first_lsn = service.write_pages(1);
    service.stop_node(1).await;
    let lsns = [first_lsn, service.write_pages(1)];
    service.stop_node(0).await;
    let (confirmed_lsn, restored_lsn) = (lsns[confirmed_count - 1], lsns[restored_count - 1]);
    service.log = service.log.restore_unconfirmed(confirmed_lsn, restored_lsn, lsns[1]);
    let lsn = service.write_pages(1);
    service.start_node(1).await;
    wait_until(|| service.get_metric(1, "durable_lsn") == lsn.0).await;
    service.log.truncate(lsn);
    service.start_node_with_connection(0, LastEpochLog(service.log.connect())).await;
    wait_until(|| service.get_node(0).get_status().state != NodeState::Loading).await;
    service.get_node(0).get_status().state
}

#[tokio::test]
async fn a_copy_with_confirmed_records_of_a_forgotten_epoch_rebuilds() {
    assert_eq!(restart_copy_after_restore(2, 2).await, NodeState::Running);
}

#[tokio::test]
async fn a_copy_with_lost_records_of_a_forgotten_epoch_fails() {
    assert_eq!(restart_copy_after_restore(1, 1).await, NodeState::Failed);
}

#[tokio::test]
async fn a_copy_with_unconfirmed_records_of_a_forgotten_epoch_rebuilds() {
    let state = restart_copy_after_restore(1, 2).await;
    assert!(state == NodeState::Running, "the intact copy has state={state:?}");
}
