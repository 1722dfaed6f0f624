//! Serves per-page reads from the index, through the read server that page nodes use too.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::{Error, Result};
use porthold_protocol::page_reads::{Progress, ReadReply, ReadRequest};
use porthold_server::{ReadAttempt, ReadHandler, ReadServer};

use crate::shared::Shared;

/// A read on the connection's task may index this much log first, which takes about 50 us.
const MAX_INLINE_INDEX_BYTES: u64 = 64 << 10;
/// How often progress is published while the log is idle and the index is catching up.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

struct Handler(Arc<Shared>);

pub(crate) fn create_page_read_server(shared: &Arc<Shared>) -> ReadServer {
    let injection = &shared.cluster.injection;
    let node_count = shared.peers.len() as f64 + 1.0;
    ReadServer::new(
        &shared.name,
        shared.cluster.get_identity(),
        Arc::new(Handler(shared.clone())),
        injection.log_read_delay.unwrap_or(injection.fetch_delay),
        injection.log_read_rate_limit.map(|limit| limit as f64 / node_count),
    )
}

/// Tells `server` which LSNs this node can answer for, until the node stops.
pub(crate) async fn publish_page_read_progress(shared: &Shared, server: &ReadServer) -> Result<()> {
    let mut commits = shared.committed_lsn.subscribe();
    loop {
        let committed_lsn = *commits.borrow_and_update();
        let applied_lsn = committed_lsn.min(shared.index.get_reachable_lsn());
        server.set_progress(Some(Progress { applied_lsn, durable_lsn: applied_lsn }));
        tokio::time::timeout(PROGRESS_INTERVAL, commits.changed()).await.ok();
    }
}

impl Handler {
    fn check_request(&self, request: &ReadRequest) -> Result<()> {
        if !self.0.cluster.settings.log_page_reads {
            return Err(Error::Unsupported("per-page log reads"));
        } else if request.low_lsn > request.high_lsn {
            let ReadRequest { low_lsn, high_lsn, .. } = request;
            return Err(Error::Invalid(format!(
                "after_lsn={low_lsn} is above through_lsn={high_lsn}"
            )));
        }
        Ok(())
    }

    /// Replies with nothing, or with the LSN of the last change and the fold of every change.
    fn fold_changes(&self, request: &ReadRequest, may_block: bool) -> Result<ReadReply> {
        let ReadRequest { page, low_lsn, high_lsn, .. } = *request;
        let plan = self.0.index.plan_changes(page, low_lsn, high_lsn, may_block)?;
        let storage = self.0.get_storage()?;
        let epoch_id = storage.table.read().get_lineage().find_epoch_id(high_lsn)?;
        let bytes = self.0.check_integrity(plan.fold(storage, may_block))?;
        Ok(ReadReply { low_lsn, high_lsn, epoch_id, bytes })
    }
}

impl ReadHandler for Handler {
    fn start_read(&self, request: &ReadRequest) -> Result<ReadAttempt> {
        if let Some(outcome) = self.try_read(request) {
            return outcome.map(ReadAttempt::Finished);
        }
        let handler = Self(self.0.clone());
        let request = *request;
        let read = move || handler.read(&request).map(ReadAttempt::Finished);
        Ok(ReadAttempt::Deferred(Box::pin(porthold_net::run_blocking(read))))
    }
}

impl Handler {
    fn read(&self, request: &ReadRequest) -> Result<ReadReply> {
        self.check_request(request)?;
        let shared = &self.0;
        shared.check_integrity(shared.index.extend_for_read(
            shared,
            shared.get_storage()?,
            request.high_lsn,
        ))?;
        self.fold_changes(request, true)
    }

    fn try_read(&self, request: &ReadRequest) -> Option<Result<ReadReply>> {
        let (shared, storage) = (&self.0, self.0.get_storage().ok()?);
        self.check_request(request).ok()?;
        if request.high_lsn > shared.index.get_end_lsn() {
            shared.index.try_extend(storage, MAX_INLINE_INDEX_BYTES);
        }
        // Every error is left to `read`.
        self.fold_changes(request, false).ok().map(Ok)
    }
}
