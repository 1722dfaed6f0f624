//! The newest records of a relay's own subscription, which its children read.

use std::collections::VecDeque;

use bytes::Bytes;
use porthold_core::{Error, LogBatch, Lsn, Result};
use porthold_protocol::relay::MAX_CHUNK_BYTES;

/// About 1.5 s of the log at 30,000 commits a second. A child that is further behind reads the log.
const CAPACITY_BYTES: u64 = 16 << 20;
/// Bounds the overhead of small batches.
const MAX_BATCH_COUNT: usize = 4096;

/// Adjacent batches that end at `end_lsn`.
#[derive(Debug)]
pub(crate) struct RecordBuffer {
    batches: VecDeque<LogBatch>,
    pub end_lsn: Lsn,
}

impl RecordBuffer {
    pub fn new(start_lsn: Lsn) -> Self {
        Self { batches: VecDeque::new(), end_lsn: start_lsn }
    }

    pub fn append_batch(&mut self, batch: LogBatch) {
        assert_eq!(batch.start_lsn, self.end_lsn, "a subscription has no gaps");
        self.end_lsn = batch.end_lsn();
        self.batches.push_back(batch);
        // A batch above the capacity stays until that many bytes follow it.
        while self.batches.len() > MAX_BATCH_COUNT
            || self.end_lsn.0 - self.batches[0].end_lsn().0 >= CAPACITY_BYTES
        {
            self.batches.pop_front();
        }
    }

    /// Fails with [`Error::TooOld`] if the records after `lsn` are not all here or still to come.
    pub fn check_start(&self, lsn: Lsn) -> Result<()> {
        let horizon = self.batches.front().map_or(self.end_lsn, |batch| batch.start_lsn);
        if lsn < horizon { Err(Error::TooOld { lsn, horizon }) } else { Ok(()) }
    }

    /// Returns whole records from `start_lsn`: one part of any length, or several that fit a message.
    pub fn read_records(&self, start_lsn: Lsn) -> Result<Vec<Bytes>> {
        self.check_start(start_lsn)?;
        let first_index = self.batches.partition_point(|batch| batch.end_lsn() <= start_lsn);
        let limit_lsn = Lsn(start_lsn.0.saturating_add(MAX_CHUNK_BYTES as u64));
        Ok((self.batches.range(first_index..))
            .take_while(|batch| batch.start_lsn <= start_lsn || batch.end_lsn() <= limit_lsn)
            .map(|batch| {
                batch.bytes.slice(start_lsn.0.saturating_sub(batch.start_lsn.0) as usize..)
            })
            .collect())
    }
}
