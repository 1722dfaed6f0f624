//! A compute's handle to its log. Every result passes through its cache's [`DivergenceLatch`], so
//! `Diverged` stops the compute even if the caller retries or ignores errors (invariant 12).

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use porthold_core::{
    CommitId, CommitIdBatch, CommitIdSearch, Deadline, DivergenceLatch, Epoch, Lineage, LogBatch,
    LogFeed, LogService, LogStatus, LogWriter, Lsn, Result, WriterIdentity,
};

/// The calls that a compute makes, whose results are checked by `latch`.
pub(crate) struct LatchedLog {
    inner: Arc<dyn LogService>,
    feed: Box<dyn LogFeed>,
    latch: Arc<DivergenceLatch>,
}

impl LatchedLog {
    pub fn new(
        inner: Arc<dyn LogService>,
        feed: impl LogFeed,
        latch: Arc<DivergenceLatch>,
    ) -> Self {
        Self { inner, feed: Box::new(feed), latch }
    }

    fn check_call<'a, R: 'a>(&'a self, call: BoxFuture<'a, Result<R>>) -> BoxFuture<'a, Result<R>> {
        call.map(|result| self.latch.check_result(result)).boxed()
    }

    fn check_stream<R: 'static>(
        &self,
        stream: BoxStream<'static, Result<R>>,
    ) -> BoxStream<'static, Result<R>> {
        let latch = self.latch.clone();
        stream.map(move |result| latch.check_result(result)).boxed()
    }

    pub fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        self.check_call(self.feed.read_status(deadline))
    }

    pub fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        self.check_stream(self.feed.subscribe(start_lsn))
    }

    pub fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        let call = self.check_call(self.inner.open_writer(previous_epoch, identity, deadline));
        Box::pin(async {
            Ok(Box::new(LatchedWriter { inner: call.await?, latch: self.latch.clone() }) as _)
        })
    }

    pub fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        self.check_stream(self.inner.read_commit_ids(after_lsn, through_lsn, deadline))
    }

    pub fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        self.check_call(self.inner.find_commit_id(id, through_lsn, deadline))
    }

    pub fn get_lineage(&self) -> Lineage {
        self.inner.get_lineage()
    }

    pub fn find_expired_lsn(&self, retention: Duration) -> Lsn {
        self.inner.find_expired_lsn(retention)
    }
}

struct LatchedWriter {
    inner: Box<dyn LogWriter>,
    latch: Arc<DivergenceLatch>,
}

impl LogWriter for LatchedWriter {
    fn epoch(&self) -> Epoch {
        self.inner.epoch()
    }

    fn start_lsn(&self) -> Lsn {
        self.inner.start_lsn()
    }

    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>> {
        let latch = self.latch.clone();
        self.inner.append(batch).map(move |result| latch.check_result(result)).boxed()
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        self.inner.close()
    }

    fn is_overloaded(&self) -> bool {
        self.inner.is_overloaded()
    }

    fn get_unix_seconds(&self) -> Option<u64> {
        self.inner.get_unix_seconds()
    }

    fn get_archive_start_lsn(&self) -> Lsn {
        self.inner.get_archive_start_lsn()
    }

    fn is_subscriber_behind(&self) -> bool {
        self.inner.is_subscriber_behind()
    }

    fn is_id_budget_full(&self) -> bool {
        self.inner.is_id_budget_full()
    }
}
