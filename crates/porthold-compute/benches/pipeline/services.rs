//! Services that cost almost nothing, so that the benchmark measures the compute.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use porthold_core::*;
use tokio::sync::watch;

/// A log that keeps every batch as it was appended and acknowledges it after a fixed delay.
#[derive(Clone)]
pub struct BatchLog {
    pub batches: watch::Sender<Vec<LogBatch>>,
    pub delay: Duration,
    pub id_count: u64,
}

impl BatchLog {
    pub fn new(delay: Duration) -> Self {
        Self { batches: watch::Sender::default(), delay, id_count: 0 }
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.batches.borrow().last().map_or(Lsn(0), LogBatch::end_lsn)
    }

    pub fn push_batch(&self, batch: LogBatch) {
        self.batches.send_modify(|batches| batches.push(batch));
    }
}

impl LogIndex for BatchLog {}

impl LogService for BatchLog {
    fn read_status(&self, _: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        let status = LogStatus { end_lsn: self.get_end_lsn(), ..LogStatus::default() };
        tokio::time::sleep(self.delay).map(|()| Ok(status)).boxed()
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        let index = self.batches.borrow().partition_point(|batch| batch.start_lsn < start_lsn);
        stream::unfold((self.batches.subscribe(), index), |(mut batches, index)| async move {
            let batch =
                batches.wait_for(|batches| batches.len() > index).await.ok()?[index].clone();
            Some((Ok(batch), (batches, index + 1)))
        })
        .boxed()
    }

    fn open_writer(
        &self,
        _: Epoch,
        _: WriterIdentity,
        _: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        let mut bytes = Vec::new();
        encode_epoch(&mut bytes, Epoch(1));
        self.push_batch(LogBatch { start_lsn: self.get_end_lsn(), bytes: bytes.into() });
        let writer = BatchWriter { log: self.clone(), start_lsn: self.get_end_lsn() };
        future::ok(Box::new(writer) as _).boxed()
    }

    fn find_commit_id(
        &self,
        _: CommitId,
        _: Lsn,
        _: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        Box::pin(futures::future::ok(CommitIdSearch { entry: None, through_lsn: Lsn(u64::MAX) }))
    }

    /// Returns `id_count` made-up ids at the LSNs from 1.
    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        _: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        let id_count = self.id_count;
        let starts = (after_lsn.0..through_lsn.0).step_by(1 << 15);
        stream::iter(starts.map(move |start| {
            let end = (start + (1 << 15)).min(through_lsn.0);
            let create_entry = |lsn: u64| {
                let id = u128::from(lsn.wrapping_mul(0x9E37_79B9_7F4A_7C15).swap_bytes());
                CommitIdEntry {
                    outcome: porthold_core::Outcome::new(CommitId(id.to_le_bytes()), 0),
                    lsn: Lsn(lsn),
                }
            };
            let entries = (start + 1..=end.min(id_count)).map(create_entry).collect();
            Ok(CommitIdBatch {
                after_lsn: Lsn(start),
                through_lsn: Lsn(end),
                entries,
                ..CommitIdBatch::default()
            })
        }))
        .boxed()
    }
}

struct BatchWriter {
    log: BatchLog,
    start_lsn: Lsn,
}

impl LogWriter for BatchWriter {
    fn epoch(&self) -> Epoch {
        Epoch(1)
    }

    fn start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>> {
        self.log.push_batch(batch);
        tokio::time::sleep(self.log.delay).map(Ok).boxed()
    }
}

/// Returns zeros, which is right only before a page's first change. The benchmark loads every page
/// that it reads beforehand, and fails if there is a fetch afterwards.
pub struct ZeroPages;

impl ZeroPages {
    pub fn create() -> Arc<dyn PageService> {
        Arc::new(Self)
    }
}

impl PageService for ZeroPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        let PageRequest { page, request_lsn: through_lsn, .. } = request;
        assert!(through_lsn < Lsn(100), "page={page} was fetched after the commits began");
        let bytes = Bytes::from_static(&[0; PAGE_SIZE]);
        future::ok(PageImage { page, page_lsn: Lsn(0), through_lsn, bytes }).boxed()
    }

    fn get_applied_lsn(&self, _: PageId) -> Option<Lsn> {
        None
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        None
    }
}
