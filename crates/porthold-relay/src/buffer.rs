//! The newest records of a relay's own subscription, which its children read.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use porthold_core::{Error, LogBatch, Lsn, Result, count_skipped_lsns};
use porthold_protocol::relay::MAX_CHUNK_BYTES;
use tokio::sync::Notify;

/// About 1.5 s of the log at 30,000 commits a second. A child that is further behind reads the log.
const CAPACITY_BYTES: usize = 16 << 20;
/// The same for a relay without children. A new child starts at the log's end, and a shorter buffer reuses its
/// memory sooner.
const CHILDLESS_CAPACITY_BYTES: usize = 3 << 20;
/// Bounds the overhead of small batches.
const MAX_BATCH_COUNT: usize = 4096;

/// It is closed while the compute has no subscription, as on a primary.
#[derive(Default)]
pub(crate) struct RecordBuffer {
    records: Mutex<Option<Records>>,
    /// Unlike a `watch` channel, it wakes tasks in a fixed order, which the simulation requires.
    changed: Notify,
}

/// Adjacent batches that end at `end_lsn`.
#[derive(Default)]
struct Records {
    batches: VecDeque<LogBatch>,
    end_lsn: Lsn,
    /// The length of `batches`, which a gap makes less than that of their interval.
    size_bytes: usize,
}

impl RecordBuffer {
    /// Empties the buffer, which then continues from `start_lsn` or is closed.
    pub fn reset(&self, start_lsn: Option<Lsn>) {
        *self.records.lock() = start_lsn.map(|end_lsn| Records { end_lsn, ..Records::default() });
        self.changed.notify_waiters();
    }

    /// Adds `batch`, in place of all others if it does not continue them.
    pub fn append_batch(&self, batch: LogBatch, has_children: bool) {
        let capacity_bytes = if has_children { CAPACITY_BYTES } else { CHILDLESS_CAPACITY_BYTES };
        let mut guard = self.records.lock();
        let previous = guard.take().filter(|records| records.end_lsn == batch.start_lsn);
        let Records { mut batches, mut size_bytes, .. } = previous.unwrap_or_default();
        let end_lsn = batch.end_lsn();
        size_bytes += batch.bytes.len();
        batches.push_back(batch);
        // A batch above the capacity stays until that many bytes follow it.
        while batches.len() > MAX_BATCH_COUNT
            || size_bytes - batches[0].bytes.len() >= capacity_bytes
        {
            size_bytes -= batches.pop_front().map_or(0, |batch| batch.bytes.len());
        }
        *guard = Some(Records { batches, end_lsn, size_bytes });
        drop(guard);
        self.changed.notify_waiters();
    }

    /// Calls `read`, unless records after `lsn` were dropped or the buffer is closed.
    fn access_records<T>(&self, lsn: Lsn, read: impl FnOnce(&Records) -> T) -> Result<T> {
        let guard = self.records.lock();
        let describe_closed = || Error::Unavailable("the relay does not follow the log".into());
        let records = guard.as_ref().ok_or_else(describe_closed)?;
        let horizon = records.batches.front().map_or(records.end_lsn, |batch| batch.start_lsn);
        if lsn < horizon { Err(Error::TooOld { lsn, horizon }) } else { Ok(read(records)) }
    }

    /// Returns the end of the records, if a child can continue from `start_lsn`.
    pub fn get_end_lsn(&self, start_lsn: Lsn) -> Result<Lsn> {
        self.access_records(start_lsn, |records| records.end_lsn)
    }

    /// Waits for a record after `lsn`. Cancel safe.
    pub async fn wait_for_records(&self, lsn: Lsn) -> Result<()> {
        loop {
            // Created before the check, so that a change after the check is not missed.
            let changed = self.changed.notified();
            if self.get_end_lsn(lsn)? > lsn {
                return Ok(());
            }
            changed.await;
        }
    }

    /// Returns whole records from `start_lsn`: one batch of any length, or several that fit a message.
    pub fn read_batch(&self, start_lsn: Lsn) -> Result<LogBatch> {
        let limit_lsn = Lsn(start_lsn.0.saturating_add(MAX_CHUNK_BYTES as u64));
        let parts: Vec<Bytes> =
            self.access_records(start_lsn, |Records { batches, .. }| {
                // A batch with a gap is never joined to another.
                let mut has_gap = false;
                (batches.range(batches.partition_point(|batch| batch.end_lsn() <= start_lsn)..))
                    .take_while(|batch| {
                        has_gap |= count_skipped_lsns(&batch.bytes) > 0;
                        batch.start_lsn <= start_lsn || (!has_gap && batch.end_lsn() <= limit_lsn)
                    })
                    .map(|batch| {
                        let offset = start_lsn.0.saturating_sub(batch.start_lsn.0);
                        // Only a child that saw commits which a restore has lost is inside a gap.
                        if offset > 0 && count_skipped_lsns(&batch.bytes) > 0 {
                            return Err(Error::TooOld { lsn: start_lsn, horizon: batch.end_lsn() });
                        }
                        Ok(batch.bytes.slice(offset as usize..))
                    })
                    .collect::<Result<_>>()
            })??;
        let bytes = if let [part] = &*parts { part.clone() } else { parts.concat().into() };
        Ok(LogBatch { start_lsn, bytes })
    }
}

#[cfg(test)]
mod tests {
    use porthold_core::{Epoch, encode_epoch_after_gap};

    use super::*;

    #[test]
    fn refuses_a_child_inside_a_gap() {
        let (buffer, mut bytes) = (RecordBuffer::default(), Vec::new());
        encode_epoch_after_gap(&mut bytes, Epoch(2), 1000);
        let batch = LogBatch { start_lsn: Lsn(100), bytes: bytes.into() };
        buffer.append_batch(batch.clone(), true);
        assert_eq!(buffer.read_batch(Lsn(100)).unwrap().bytes, batch.bytes);
        for lsn in [101, 700, 1100].map(Lsn) {
            let expected = Error::TooOld { lsn, horizon: batch.end_lsn() };
            assert_eq!(buffer.read_batch(lsn).err(), Some(expected));
        }
    }
}
