//! The tagged `LATEST` reads of one turn share one wait for the log's end, and then run as `MIN` reads.

use futures::FutureExt;
use porthold_compute::Position;
use porthold_core::{Deadline, Lsn, Result};

use super::memory::COMMAND_OVERHEAD_BYTES;
use super::{Completion, Outcome, Session};
use crate::read::{ReadData, ReadProgress, ReadRequest};

/// A tagged `LATEST` read that has reserved `reply_bytes`.
pub(super) struct LatestRead {
    pub tag: Option<u64>,
    pub request: ReadRequest,
    pub started_at: Deadline,
    pub reply_bytes: usize,
}

impl Session<'_> {
    pub(super) fn add_latest_read(&mut self, read: LatestRead) {
        self.memory.running_bytes += read.reply_bytes + COMMAND_OVERHEAD_BYTES;
        self.latest_reads.push(read);
    }

    /// Starts the wait, which no later read joins (invariant 9). It ends at the earliest deadline.
    pub(super) fn confirm_latest_reads(&mut self) {
        let deadlines = self.latest_reads.iter().map(|read| read.started_at + read.request.timeout);
        let Some(deadline) = deadlines.min() else { return };
        let reads = std::mem::take(&mut self.latest_reads);
        let bytes = reads.iter().map(|read| read.reply_bytes + COMMAND_OVERHEAD_BYTES).sum();
        let compute = &self.port.compute;
        let confirmation = async move {
            let snapshot = compute.snapshot(Position::Latest, deadline).await;
            let outcome = Outcome::LatestReads(reads, snapshot.map(|snapshot| snapshot.lsn()));
            Completion {
                result: Ok(outcome),
                bytes,
                tag: None,
                start: None,
                waits: Vec::new(),
                is_loading_read: false,
            }
        };
        self.tagged.push(confirmation.boxed());
    }

    /// Runs `reads` at `end_lsn` or later. After an error, each waits alone until its own deadline.
    pub(super) fn run_latest_reads(
        &mut self,
        reads: Vec<LatestRead>,
        end_lsn: Result<Lsn>,
        output: &mut Vec<u8>,
    ) {
        let mut data = ReadData::default();
        for LatestRead { tag, mut request, started_at, reply_bytes } in reads {
            if let Ok(lsn) = end_lsn {
                request.position = Position::Min(lsn);
            }
            self.tag = tag;
            match request.start(&self.port.compute, &mut data, Some(started_at)) {
                Ok(ReadProgress::Finished) => {
                    self.count_immediate_read(&request, started_at);
                    self.put_read(tag, &request, &data, output);
                }
                Ok(ReadProgress::Loading(read)) => {
                    let data = request.copy_data(&data);
                    self.push_loading_read(request, data, read, started_at);
                }
                Ok(ReadProgress::NotStarted) => {
                    self.push_unstarted_read(request, reply_bytes, started_at);
                }
                Err(error) => self.put_error(tag, &error, output),
            }
        }
        self.tag = None;
    }
}
