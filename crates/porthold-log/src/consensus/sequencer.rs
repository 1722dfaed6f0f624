//! Decides what the leader appends (invariant 8).

use bytes::Bytes;
use porthold_core::{
    Epoch, LogBatch, Lsn, Retention, WriterIdentity, encode_epoch_after_gap, encode_retention,
};
use porthold_protocol::wire::log_state::Writer;
use porthold_protocol::wire::{LogState, LogWriterClaim};
use prost::Message;
use raft::eraftpb::Entry;

use super::View;

/// The epoch and the end of the leader's log, uncommitted entries included.
#[derive(Debug)]
pub(super) struct Sequencer {
    epoch: u64,
    end_lsn: u64,
    is_writer_open: bool,
    closed_epoch: u64,
}

fn create_entry(data: Bytes, effects: &LogState) -> Entry {
    Entry { data, context: effects.encode_to_vec().into(), ..Entry::default() }
}

impl Sequencer {
    /// Starts from `view`, which must include the leader's whole log.
    pub fn new(view: &View) -> Self {
        Self {
            epoch: view.get_epoch(),
            end_lsn: view.committed.end_lsn,
            is_writer_open: view.is_writer_open(),
            closed_epoch: view.get_closed_epoch(),
        }
    }

    /// Returns the entry that opens the epoch of `claim`, unless that is not the next one.
    pub fn open_epoch(&mut self, claim: LogWriterClaim) -> Option<Entry> {
        if claim.epoch != self.epoch + 1
            || claim.expected_end_lsn.is_some_and(|lsn| lsn != self.end_lsn)
        {
            return None;
        }
        (self.epoch, self.is_writer_open) = (claim.epoch, true);
        let starts_import = claim.name == WriterIdentity::IMPORT_START_NAME;
        let mut writer =
            Writer { claim: Some(claim), previous_end_lsn: self.end_lsn, epoch_lsn: 0 };
        let skipped_count = writer.get_gap().map_or(0, |gap| gap.through_lsn - gap.after_lsn);
        let mut record = Vec::new();
        let length = encode_epoch_after_gap(&mut record, Epoch(self.epoch), skipped_count);
        self.end_lsn += skipped_count + length as u64;
        let mut retention_record = Vec::new();
        if starts_import {
            // In the same entry, so that no interruption leaves an empty database that serves.
            let mut retention = Retention::default();
            self.end_lsn += encode_retention(&mut Vec::new(), &retention) as u64;
            retention.horizon = Lsn(self.end_lsn + 1);
            encode_retention(&mut retention_record, &retention);
            record.extend(&retention_record);
        }
        writer.epoch_lsn = self.end_lsn;
        Some(create_entry(
            record.into(),
            &LogState {
                writer: Some(writer),
                is_writer_open: Some(true),
                retention_record: retention_record.into(),
                ..LogState::default()
            },
        ))
    }

    /// Returns an entry with no record, if `epoch` is current and `is_open` is a change.
    pub fn set_writer_open(&mut self, epoch: u64, is_open: bool) -> Option<Entry> {
        if epoch != self.epoch || epoch == self.closed_epoch || is_open == self.is_writer_open {
            return None;
        }
        self.is_writer_open = is_open;
        let effects = LogState { is_writer_open: Some(is_open), ..LogState::default() };
        Some(create_entry(Bytes::new(), &effects))
    }

    /// Returns the entry that closes the writer of `epoch` for good, once, if `epoch` is current.
    pub fn close_writer(&mut self, epoch: u64) -> Option<Entry> {
        if epoch != self.epoch || epoch == self.closed_epoch {
            return None;
        }
        (self.is_writer_open, self.closed_epoch) = (false, epoch);
        let effects =
            LogState { is_writer_open: Some(false), closed_epoch: epoch, ..LogState::default() };
        Some(create_entry(Bytes::new(), &effects))
    }

    /// Returns the entry for the part of `batch` that extends the log, if `epoch` is current.
    ///
    /// An epoch has one writer, so any part below the end repeats what the log already has.
    pub fn append(
        &mut self,
        epoch: u64,
        batch: LogBatch,
        retention_record: Bytes,
    ) -> Option<Entry> {
        if epoch != self.epoch || !(batch.start_lsn.0..batch.end_lsn().0).contains(&self.end_lsn) {
            return None;
        }
        let data = batch.bytes.slice((self.end_lsn - batch.start_lsn.0) as usize..);
        self.end_lsn = batch.end_lsn().0;
        Some(create_entry(data, &LogState { retention_record, ..LogState::default() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(epoch: u64) -> LogWriterClaim {
        LogWriterClaim { epoch, ..LogWriterClaim::default() }
    }

    fn append(
        sequencer: &mut Sequencer,
        epoch: u64,
        start: u64,
        text: &'static str,
    ) -> Option<Bytes> {
        let batch = LogBatch { start_lsn: Lsn(start), bytes: text.into() };
        sequencer.append(epoch, batch, Bytes::new()).map(|entry| entry.data)
    }

    #[test]
    fn refuses_a_claim_whose_expected_end_has_moved() {
        let mut sequencer = Sequencer::new(&View::default());
        let create_claim = |lsn| LogWriterClaim { expected_end_lsn: Some(lsn), ..claim(2) };
        sequencer.open_epoch(claim(1)).unwrap();
        append(&mut sequencer, 1, 17, "abc").unwrap();
        assert!(sequencer.open_epoch(create_claim(17)).is_none());
        append(&mut sequencer, 1, 20, "d").unwrap();
        assert!(sequencer.open_epoch(create_claim(21)).is_some());
    }

    #[test]
    fn accepts_only_new_bytes_at_the_end_in_the_current_epoch() {
        let mut sequencer = Sequencer::new(&View::default());
        assert!(sequencer.open_epoch(claim(2)).is_none());
        assert_eq!(sequencer.open_epoch(claim(1)).unwrap().data.len(), 17);
        assert!(sequencer.open_epoch(claim(1)).is_none());
        assert_eq!(append(&mut sequencer, 1, 18, "gap"), None);
        assert_eq!(append(&mut sequencer, 1, 17, "abc").unwrap(), "abc");
        assert_eq!(append(&mut sequencer, 1, 17, "abc"), None);
        assert_eq!(append(&mut sequencer, 1, 17, "abcde").unwrap(), "de");
        assert!(sequencer.open_epoch(claim(2)).is_some());
        assert_eq!(append(&mut sequencer, 1, 39, "fenced"), None);
        assert_eq!(append(&mut sequencer, 2, 39, "new").unwrap(), "new");
    }
}
