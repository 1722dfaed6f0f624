//! Group commit: records that are sequenced but not yet durable.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{Deadline, LogBatch, Lsn, PageId};
use smallvec::SmallVec;
use tokio::sync::{SetOnce, oneshot};
use tokio::time::{Instant, timeout_at};

use crate::ComputeConfig;
use crate::inbox::Reply;
use crate::queue_delay::{LogWait, WaitEstimator};
use crate::waiting_commits::Backlog;

/// A batch stops accepting records at this size. One record may exceed it.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// A batch of this size is sent however many appends are unacknowledged. Each hop stores a whole
/// batch before it forwards it, so large ones leave every link but one idle.
/// See `journal/design/append-pipelining.md`.
const STREAMED_BATCH_BYTES: u64 = 16 << 10;
/// The durable records that are kept for a holder of the write lock whose replica has yet to replay them.
pub const MAX_RETAINED_BYTES: usize = 1 << 20;

/// Consecutive records that share one append.
pub(crate) struct Batch {
    queued_at: Instant,
    /// The bytes in flight at `queued_at`.
    preceding_bytes: u64,
    end_lsn: Lsn,
    record_count: usize,
    /// The encoded records, until they are sent.
    pub bytes: Vec<u8>,
    /// The same records, once they are sent.
    sent_bytes: Bytes,
    /// The pages that the records patch.
    pub pages: Vec<PageId>,
    pub has_discards: bool,
    replies: Vec<(Lsn, oneshot::Sender<Reply>)>,
    is_durable: Arc<SetOnce<bool>>,
}

impl Batch {
    /// Wakes the waiters. The batch must be durable and published.
    pub fn report_durable(mut self) {
        for (lsn, sender) in self.replies.drain(..) {
            // The caller may have timed out.
            let _ = sender.send(Reply::Durable(lsn));
        }
        self.is_durable.set(true).expect("a batch is reported once");
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        // Fails, as intended, after `report_durable`.
        let _ = self.is_durable.set(false);
    }
}

/// Why a [`Durability`] was not confirmed. The record may still be in the log.
pub(crate) enum Unconfirmed {
    Timeout,
    WriterClosed,
}

/// The acknowledgement of one writer's records through `lsn`.
///
/// The visible LSN is no substitute: after a failover it passes `lsn` with other records.
#[derive(Clone, Debug, Default)]
pub(crate) struct Durability {
    pub lsn: Lsn,
    /// `None` if `lsn` was durable already.
    is_durable: Option<Arc<SetOnce<bool>>>,
}

impl Durability {
    /// Returns true once `lsn` is durable and visible, or false once the writer has closed.
    pub async fn wait_for_outcome(&self) -> bool {
        match &self.is_durable {
            Some(is_durable) => *is_durable.wait().await,
            None => true,
        }
    }

    /// Waits until `lsn` is durable and visible. Cancel safe.
    pub async fn wait(&self, deadline: Deadline) -> Result<(), Unconfirmed> {
        let Some(is_durable) = &self.is_durable else { return Ok(()) };
        match timeout_at(deadline, is_durable.wait()).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(Unconfirmed::WriterClosed),
            Err(_) => Err(Unconfirmed::Timeout),
        }
    }
}

/// The batches in `(durable_lsn, end_lsn]`, oldest first.
pub(crate) struct AppendQueue {
    batches: VecDeque<Batch>,
    /// The records of the last durable batches, and their total length.
    retained_records: VecDeque<Bytes>,
    retained_bytes: usize,
    /// The first `sent_count` batches were handed to the log.
    sent_count: usize,
    max_sent_count: usize,
    max_bytes: usize,
    pub estimator: WaitEstimator,
    sent_lsn: Lsn,
    /// The size of the last batch sent, which predicts the next one's.
    last_batch_bytes: usize,
    /// The end of the acknowledged and published records.
    pub durable_lsn: Lsn,
    /// The end of the sequenced records.
    pub end_lsn: Lsn,
}

impl AppendQueue {
    pub fn new(start_lsn: Lsn, config: &ComputeConfig) -> Self {
        Self {
            batches: VecDeque::new(),
            retained_records: VecDeque::new(),
            retained_bytes: 0,
            sent_count: 0,
            max_sent_count: config.max_appends_in_flight,
            max_bytes: config.max_bytes_in_flight,
            estimator: WaitEstimator::default(),
            sent_lsn: start_lsn,
            last_batch_bytes: 0,
            durable_lsn: start_lsn,
            end_lsn: start_lsn,
        }
    }

    pub fn get_bytes_in_flight(&self) -> usize {
        (self.end_lsn.0 - self.durable_lsn.0) as usize
    }

    pub fn is_full(&self) -> bool {
        self.get_bytes_in_flight() >= self.max_bytes
    }

    pub fn estimate_wait(&self, backlog: Option<Backlog>, is_subscriber_behind: bool) -> LogWait {
        let oldest_queued_at = self.batches.front().map(|batch| batch.queued_at);
        self.estimator.estimate_wait(
            self.get_bytes_in_flight(),
            oldest_queued_at,
            backlog,
            is_subscriber_behind,
        )
    }

    /// Returns whether the number of unacknowledged appends allows another.
    pub fn has_free_append(&self) -> bool {
        self.sent_count < self.max_sent_count
    }

    pub fn can_send_batch(&self) -> bool {
        self.has_unsent_batch()
            && (self.has_free_append() || self.end_lsn.0 - self.sent_lsn.0 >= STREAMED_BATCH_BYTES)
    }

    fn has_unsent_batch(&self) -> bool {
        self.sent_count < self.batches.len()
    }

    /// Adds the record that `encode` appends to the batch, whose length it returns.
    pub fn push_record(&mut self, encode: impl FnOnce(&mut Batch) -> usize) -> Durability {
        if !self.has_unsent_batch()
            || self.batches.back().is_some_and(|batch| batch.bytes.len() >= MAX_BATCH_BYTES)
        {
            self.open_batch();
        }
        let batch = self.batches.back_mut().expect("an open batch exists");
        self.end_lsn.0 += encode(batch) as u64;
        batch.end_lsn = self.end_lsn;
        batch.record_count += 1;
        Durability { lsn: self.end_lsn, is_durable: Some(batch.is_durable.clone()) }
    }

    /// Adds `record`, and has `describe` add its pages to the batch. A large one is not copied.
    pub fn push_encoded_record(
        &mut self,
        record: Vec<u8>,
        describe: impl FnOnce(&mut Batch),
    ) -> Durability {
        let (length, is_large) = (record.len(), record.len() >= MAX_BATCH_BYTES);
        if is_large {
            self.open_batch();
        }
        self.push_record(|batch| {
            describe(batch);
            if is_large {
                batch.bytes = record;
            } else {
                batch.bytes.extend_from_slice(&record);
            }
            length
        })
    }

    fn open_batch(&mut self) {
        self.batches.push_back(Batch {
            queued_at: Instant::now(),
            preceding_bytes: self.get_bytes_in_flight() as u64,
            end_lsn: self.end_lsn,
            record_count: 0,
            bytes: Vec::with_capacity(2 * self.last_batch_bytes),
            sent_bytes: Bytes::new(),
            pages: Vec::with_capacity(self.last_batch_bytes.min(1 << 16) / 16),
            has_discards: false,
            replies: Vec::new(),
            is_durable: Arc::default(),
        });
    }

    /// Has `sender` answered once the last record, which ends at `lsn`, is durable.
    pub fn add_reply(&mut self, lsn: Lsn, sender: oneshot::Sender<Reply>) {
        self.batches.back_mut().expect("a record was pushed").replies.push((lsn, sender));
    }

    /// Returns the durability of `lsn`, which is at most `end_lsn`.
    pub fn watch_lsn(&self, lsn: Lsn) -> Durability {
        let is_durable = (lsn > self.durable_lsn).then(|| {
            let index = self.batches.partition_point(|batch| batch.end_lsn < lsn);
            self.batches[index].is_durable.clone()
        });
        Durability { lsn, is_durable }
    }

    /// Closes the oldest unsent batch and returns its records, if another append is allowed.
    pub fn take_unsent_batch(&mut self) -> Option<LogBatch> {
        if !self.can_send_batch() {
            return None;
        }
        let batch = &mut self.batches[self.sent_count];
        self.sent_count += 1;
        self.last_batch_bytes = batch.bytes.len().min(MAX_BATCH_BYTES / 2);
        let start_lsn = std::mem::replace(&mut self.sent_lsn, batch.end_lsn);
        batch.sent_bytes = std::mem::take(&mut batch.bytes).into();
        Some(LogBatch { start_lsn, bytes: batch.sent_bytes.clone() })
    }

    /// Keeps the records of `batch` for a while. Once called, it must follow every
    /// [`Self::pop_durable_batch`].
    pub fn retain_records(&mut self, batch: &Batch) {
        self.retained_bytes += batch.sent_bytes.len();
        self.retained_records.push_back(batch.sent_bytes.clone());
        while self.retained_bytes > MAX_RETAINED_BYTES {
            let oldest = self.retained_records.pop_front().expect("some bytes are retained");
            self.retained_bytes -= oldest.len();
        }
    }

    /// Returns the lowest `start_lsn` of [`Self::copy_records`].
    pub fn get_retained_lsn(&self) -> Lsn {
        Lsn(self.durable_lsn.0 - self.retained_bytes as u64)
    }

    /// Appends the log's bytes from `start_lsn` to `end_lsn` to `output`.
    pub fn copy_records(&self, start_lsn: Lsn, output: &mut Vec<u8>) {
        let pending = self.batches.iter().flat_map(|it| [&it.sent_bytes[..], &it.bytes[..]]);
        let chunks = self.retained_records.iter().map(|records| &records[..]).chain(pending);
        // Starting from the end visits only the chunks that are needed.
        let mut missing_bytes = (self.end_lsn.0 - start_lsn.0) as usize;
        output.reserve(missing_bytes);
        let mut parts = SmallVec::<[&[u8]; 16]>::new();
        for chunk in chunks.rev() {
            let length = chunk.len().min(missing_bytes);
            parts.push(&chunk[chunk.len() - length..]);
            missing_bytes -= length;
            if missing_bytes == 0 {
                break;
            }
        }
        assert!(missing_bytes == 0, "start_lsn={start_lsn} is below the retained records");
        parts.iter().rev().for_each(|part| output.extend_from_slice(part));
    }

    /// Removes the oldest batch, which must be durable and published.
    pub fn pop_durable_batch(&mut self) -> Batch {
        self.sent_count = self.sent_count.checked_sub(1).expect("the batch was sent");
        let batch = self.batches.pop_front().expect("a sent batch is queued");
        let bytes = batch.end_lsn.0 - self.durable_lsn.0;
        self.estimator.record_acknowledgement(
            bytes,
            batch.record_count,
            batch.preceding_bytes,
            batch.queued_at,
        );
        self.durable_lsn = batch.end_lsn;
        batch
    }
}
