//! The Raft log in memory: the term, LSN and file position of every entry, and the newest payloads.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{
    EpochId, EpochStart, Error, Lineage, Lsn, Record, Result, Retention, count_skipped_lsns,
};
use porthold_protocol::log_codec::{decode_epochs, encode_epochs};
use porthold_protocol::wire::log_summary::TermEnd;
use porthold_protocol::wire::{LogCheckpoint, LogGap, LogState};
use prost::Message;
use raft::eraftpb::Entry;

use super::frame::{Frame, FrameView, Position, measure_frame};
use super::read::SegmentFile;
use super::rows::{Row, Rows};

/// Charged for each payload in memory, which keeps part of a network buffer allocated.
const PAYLOAD_OVERHEAD_BYTES: u64 = 512;

/// The epochs kept from before both the log's start and the horizon. An earlier position cannot
/// prove its history.
const KEPT_OLD_EPOCHS: usize = 1024;

/// Where an entry's payload can be read.
pub(super) enum Source {
    Memory(Bytes),
    Disk { file: Arc<File>, frame: Range<Position> },
}

pub(crate) struct EntryTable {
    /// The state after the last truncated entry.
    checkpoint: LogCheckpoint,
    /// The state after the last entry known to be committed, without its epochs.
    committed: LogCheckpoint,
    /// The epochs of `committed`.
    lineage: Lineage,
    /// The entries after `checkpoint`.
    rows: Rows,
    /// The effects of the few entries that have any.
    effects: BTreeMap<u64, Bytes>,
    /// The length of the gap before the record of each entry that has one.
    gap_lengths: BTreeMap<u64, u64>,
    /// The epoch id of each entry that starts a restore.
    restore_ids: BTreeMap<u64, u64>,
    /// The payloads of the last entries: at least those not yet written.
    payloads: VecDeque<Bytes>,
    payload_bytes: u64,
    segments: BTreeMap<u32, Arc<SegmentFile>>,
    /// Where the next frame goes, unless it starts a segment.
    cursor: Position,
    /// Every frame that ends at or before this position is durable.
    synced: Position,
}

impl EntryTable {
    pub fn new(checkpoint: LogCheckpoint, cursor: Position) -> Self {
        let mut committed = checkpoint.clone();
        committed.state.iter_mut().for_each(|state| state.epochs = Bytes::new());
        Self {
            lineage: decode_epochs(checkpoint.get_epochs()),
            committed,
            checkpoint,
            rows: Rows::default(),
            effects: BTreeMap::new(),
            gap_lengths: BTreeMap::new(),
            restore_ids: BTreeMap::new(),
            payloads: VecDeque::new(),
            payload_bytes: 0,
            segments: BTreeMap::new(),
            cursor,
            synced: cursor,
        }
    }

    pub fn get_checkpoint(&self) -> &LogCheckpoint {
        &self.checkpoint
    }

    pub fn get_committed(&self) -> &LogCheckpoint {
        &self.committed
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Returns the epoch id of the last restore, which may not be committed, or 0.
    pub fn find_last_restore_id(&self) -> u64 {
        let uncommitted = self.restore_ids.range(self.committed.index + 1..).next_back();
        uncommitted.map_or(self.committed.get_restore_id().0, |(_, id)| *id)
    }

    /// Returns every gap, committed or not, oldest first.
    pub fn list_gaps(&self) -> impl Iterator<Item = LogGap> {
        let uncommitted =
            self.restore_ids.range(self.committed.index + 1..).filter_map(|(index, _)| {
                LogState::decode(&self.effects[index][..]).ok()?.writer?.get_gap()
            });
        self.committed.get_gaps().iter().cloned().chain(uncommitted)
    }

    /// Returns the last retention record, which may not be committed.
    pub fn find_last_retention(&self) -> Option<Retention> {
        let uncommitted = (self.effects.range(self.committed.index + 1..).rev())
            .filter_map(|(_, effects)| LogState::decode(&effects[..]).ok());
        let mut states = uncommitted.chain(self.committed.state.clone());
        let state = states.find(|state| !state.retention_record.is_empty())?;
        match Record::decode(&state.retention_record) {
            Ok((Record::Retention(retention), _)) => Some(retention),
            _ => None,
        }
    }

    pub fn get_cursor(&self) -> Position {
        self.cursor
    }

    pub fn get_synced(&self) -> Position {
        self.synced
    }

    /// Returns the end of the entries that are both committed and durable on this disk.
    pub fn find_synced_commit_lsn(&self) -> u64 {
        let synced_count = self.rows.partition_point(|row| row.frame_end <= self.synced);
        self.get_end_lsn(self.committed.index.min(self.checkpoint.index + synced_count as u64))
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    /// Returns the number of segments once every entry is written.
    pub fn count_planned_segments(&self) -> usize {
        let last_segment = self.cursor.get_segment();
        let first_segment = self.segments.keys().next().copied().unwrap_or(last_segment);
        last_segment.saturating_sub(first_segment) as usize + 1
    }

    /// Returns about how much the segments take once every entry is written.
    pub fn estimate_disk_bytes(&self, segment_bytes: u32) -> u64 {
        (self.count_planned_segments() as u64 - 1) * u64::from(segment_bytes)
            + self.cursor.get_offset()
    }

    pub fn get_last_index(&self) -> u64 {
        self.checkpoint.index + self.rows.len() as u64
    }

    /// Returns the term of entry `index`, which may be the checkpoint's.
    pub fn find_term(&self, index: u64) -> Option<u64> {
        if index == self.checkpoint.index {
            return Some(self.checkpoint.term);
        }
        Some(self.rows.get(index.checked_sub(self.checkpoint.index + 1)? as usize)?.term)
    }

    /// Returns the LSN after entry `index`, which is the checkpoint's or a later one.
    pub fn get_end_lsn(&self, index: u64) -> u64 {
        if index == self.checkpoint.index {
            self.checkpoint.end_lsn
        } else {
            self.get_row(index).end_lsn
        }
    }

    /// Returns the end of the last committed entry that holds only commits, if it is among the
    /// last few. Every other kind of record gives its entry effects.
    pub fn find_recent_commit_lsn(&self) -> Option<Lsn> {
        let mut indexes = (self.checkpoint.index + 1..=self.committed.index).rev().take(64);
        let index = indexes.find(|&index| {
            self.get_end_lsn(index) > self.get_end_lsn(index - 1)
                && !self.effects.contains_key(&index)
        })?;
        Some(Lsn(self.get_end_lsn(index)))
    }

    /// Returns the last entry of each term, ascending, starting with the checkpoint's term.
    pub fn list_term_ends(&self) -> Vec<TermEnd> {
        let mut ends = Vec::new();
        let mut next_term = Some(self.checkpoint.term);
        while let Some(term) = next_term {
            let row_count = self.rows.partition_point(|row| row.term <= term);
            ends.push(TermEnd { term, last_index: self.checkpoint.index + row_count as u64 });
            next_term = self.rows.get(row_count).map(|row| row.term);
        }
        ends
    }

    /// Returns the committed entry that holds the byte at `offset`, or `None` if there is none yet.
    pub fn find_committed_index(&self, offset: Lsn) -> Result<Option<u64>> {
        if offset.0 < self.checkpoint.end_lsn {
            return Err(Error::TooOld { lsn: offset, horizon: Lsn(self.checkpoint.end_lsn) });
        }
        Ok((offset.0 < self.committed.end_lsn).then(|| self.find_last_index_through(offset.0) + 1))
    }

    /// Returns the end of the longest prefix of `indexes` within `max_bytes`, or of its first entry.
    /// An entry with a gap is always alone.
    pub fn limit_range(&self, mut indexes: Range<u64>, max_bytes: u64) -> u64 {
        if let Some((&index, _)) = self.gap_lengths.range(indexes.clone()).next() {
            indexes.end = index.max(indexes.start + 1);
        }
        let limit = self.get_end_lsn(indexes.start - 1).saturating_add(max_bytes);
        if self.get_end_lsn(indexes.end - 1) <= limit {
            return indexes.end;
        }
        self.find_last_index_through(limit).max(indexes.start) + 1
    }

    /// Returns the payload bytes of consecutive `entries`, or 0 unless they are all retained.
    pub fn measure_payloads(&self, entries: &[Entry]) -> u64 {
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return 0 };
        if first.index <= self.checkpoint.index || last.index > self.get_last_index() {
            return 0;
        }
        self.count_payload_bytes(first.index..last.index + 1)
    }

    /// Returns the payload bytes of the retained entries at `indexes`.
    pub fn count_payload_bytes(&self, indexes: Range<u64>) -> u64 {
        let span = self.get_end_lsn(indexes.end - 1) - self.get_end_lsn(indexes.start - 1);
        span - self.gap_lengths.range(indexes).map(|(_, length)| length).sum::<u64>()
    }

    /// Returns entry `index` without its payload.
    pub fn describe_entry(&self, index: u64) -> Entry {
        let context = self.effects.get(&index).cloned().unwrap_or_default();
        Entry { index, term: self.get_row(index).term, context, ..Entry::default() }
    }

    pub(super) fn locate_payload(&self, index: u64) -> Source {
        let distance = (self.get_last_index() - index) as usize;
        if let Some(payload) = self.payloads.iter().nth_back(distance) {
            return Source::Memory(payload.clone());
        }
        let row = self.get_row(index);
        let prefix_bytes = measure_frame(self.effects.get(&index).map_or(&[], |bytes| bytes), &[]);
        let start = row.frame_end.0 - self.count_payload_bytes(index..index + 1) - prefix_bytes;
        let file = self.segments[&row.frame_end.get_segment()].file.clone();
        Source::Disk { file, frame: Position(start)..row.frame_end }
    }

    /// Returns the end of the frame of entry `index`, which is also the end of its payload.
    pub(super) fn get_frame_end(&self, index: u64) -> Position {
        self.get_row(index).frame_end
    }

    /// Returns the LSN above which the payloads are in memory.
    pub(super) fn get_tail_start_lsn(&self) -> u64 {
        self.get_end_lsn(self.get_last_index() - self.payloads.len() as u64)
    }

    /// Returns the file of a retained entry that is not in memory.
    pub(super) fn get_segment_file(&self, segment: u32) -> Arc<SegmentFile> {
        self.segments[&segment].clone()
    }

    /// Adds `entry`, replacing the entries from its index on, and returns the frame to write.
    pub fn append(&mut self, entry: Entry, segment_bytes: u32) -> Frame {
        let frame_bytes = measure_frame(&entry.context, &entry.data);
        let segment = self.cursor.get_segment();
        if self.cursor.get_offset() + frame_bytes > segment_bytes.into()
            && self.cursor > Position::first_in(segment)
        {
            self.cursor = Position::first_in(segment + 1);
        }
        let (position, index, term) = (self.cursor, entry.index, entry.term);
        let previous_term = self.find_term(index - 1).expect("the entry follows a retained one");
        let (effects, payload) = (&entry.context[..], &entry.data[..]);
        self.push_row(&FrameView { index, term, previous_term, effects, payload }, position);
        self.payload_bytes += payload.len() as u64 + PAYLOAD_OVERHEAD_BYTES;
        self.payloads.push_back(entry.data.clone());
        Frame { position, previous_term, entry }
    }

    /// Adds the entry of `frame` without its payload, replacing the entries from its index on.
    pub(super) fn push_row(&mut self, frame: &FrameView<'_>, position: Position) {
        assert!(frame.index > self.committed.index, "entry {} is committed", frame.index);
        while self.get_last_index() >= frame.index {
            self.effects.remove(&self.get_last_index());
            self.gap_lengths.remove(&self.get_last_index());
            self.restore_ids.remove(&self.get_last_index());
            self.rows.pop_back();
            if let Some(payload) = self.payloads.pop_back() {
                self.payload_bytes -= payload.len() as u64 + PAYLOAD_OVERHEAD_BYTES;
            }
        }
        if !frame.effects.is_empty() {
            self.effects.insert(frame.index, Bytes::copy_from_slice(frame.effects));
            if let Ok(LogState { writer: Some(writer), .. }) = LogState::decode(frame.effects)
                && let Some(gap) = writer.get_gap()
            {
                self.restore_ids.insert(frame.index, gap.epoch_id);
            }
        }
        let gap_length = count_skipped_lsns(frame.payload);
        if gap_length > 0 {
            self.gap_lengths.insert(frame.index, gap_length);
        }
        let end_lsn = self.get_end_lsn(frame.index - 1) + gap_length + frame.payload.len() as u64;
        self.cursor = Position(position.0 + measure_frame(frame.effects, frame.payload));
        self.rows.push_back(Row { term: frame.term, end_lsn, frame_end: self.cursor });
    }

    pub(super) fn add_segment(&mut self, segment: u32, file: SegmentFile) {
        self.segments.insert(segment, Arc::new(file));
    }

    /// Records that the frames before `position` are durable. Returns the payloads that no longer
    /// fit in `tail_bytes`, to be freed outside the lock.
    pub(super) fn mark_synced(&mut self, position: Position, tail_bytes: u64) -> Vec<Bytes> {
        self.synced = position;
        let mut evicted = Vec::new();
        while let Some(payload) = self.payloads.front()
            && let remaining = self.payload_bytes - payload.len() as u64 - PAYLOAD_OVERHEAD_BYTES
            && remaining >= tail_bytes
            && self.get_row(self.get_last_index() + 1 - self.payloads.len() as u64).frame_end
                <= position
        {
            self.payload_bytes = remaining;
            evicted.extend(self.payloads.pop_front());
        }
        evicted
    }

    /// Removes the oldest payload if it alone exceeds `tail_bytes`, and is committed, durable and
    /// unused. An idle log would otherwise keep it. Returns it, to be freed outside the lock.
    pub fn evict_large_payload(&mut self, tail_bytes: u64) -> Option<Bytes> {
        let payload = self.payloads.front()?;
        if payload.len() as u64 <= tail_bytes
            || !payload.is_unique()
            || self.find_synced_commit_lsn() <= self.get_tail_start_lsn()
        {
            return None;
        }
        self.payload_bytes -= payload.len() as u64 + PAYLOAD_OVERHEAD_BYTES;
        self.payloads.pop_front()
    }

    /// Records that the entries through `index` are committed.
    pub fn commit_through(&mut self, index: u64) {
        if index > self.committed.index {
            let committed = std::mem::take(&mut self.committed);
            let mut epochs = Vec::new();
            self.committed = self.advance_checkpoint(committed, index, |epoch| epochs.push(epoch));
            if !epochs.is_empty() {
                let lineage = self.lineage.with_lineage(&Lineage::from_iter(epochs));
                self.lineage =
                    drop_unreadable_epochs(&lineage, &self.committed, self.checkpoint.end_lsn);
            }
        }
    }

    /// Returns the newest checkpoint at or below `lsn` and `applied_index`, and the position of the
    /// frames after it. Returns `None` if that frees no segment. Applied entries are committed, and
    /// durable on this node.
    pub fn plan_truncation(
        &self,
        lsn: u64,
        applied_index: u64,
    ) -> Option<(LogCheckpoint, Position)> {
        let index = self.find_last_index_through(lsn).min(applied_index);
        let start = (index > self.checkpoint.index).then(|| self.get_row(index).frame_end)?;
        (start.get_segment() > *self.segments.first_key_value()?.0).then(|| {
            let mut checkpoint = self.advance_checkpoint(self.checkpoint.clone(), index, drop);
            let lineage = self.lineage.keep_through(Lsn(checkpoint.end_lsn));
            let lineage = drop_unreadable_epochs(&lineage, &checkpoint, checkpoint.end_lsn);
            checkpoint.state.get_or_insert_default().epochs = encode_epochs(&lineage);
            (checkpoint, start)
        })
    }

    /// Applies a result of [`Self::plan_truncation`], unless a snapshot has overtaken it. Returns
    /// the files that are no longer needed, to be closed outside the lock.
    pub fn truncate(&mut self, checkpoint: LogCheckpoint, start: Position) -> impl Sized + use<> {
        if checkpoint.index > self.checkpoint.index {
            self.rows.remove_front((checkpoint.index - self.checkpoint.index) as usize);
            let excess_count = self.payloads.len().saturating_sub(self.rows.len());
            for payload in self.payloads.drain(..excess_count) {
                self.payload_bytes -= payload.len() as u64 + PAYLOAD_OVERHEAD_BYTES;
            }
            self.effects = self.effects.split_off(&(checkpoint.index + 1));
            self.gap_lengths = self.gap_lengths.split_off(&(checkpoint.index + 1));
            self.restore_ids = self.restore_ids.split_off(&(checkpoint.index + 1));
            self.checkpoint = checkpoint;
        }
        self.release_segments_before(start)
    }

    /// Returns the files before `start`, which hold no retained entry, to be closed outside the lock.
    pub(super) fn release_segments_before(&mut self, start: Position) -> impl Sized + use<> {
        let retained = self.segments.split_off(&start.get_segment());
        std::mem::replace(&mut self.segments, retained)
    }

    /// Replaces every entry with `checkpoint`, and returns the position of the frames after it.
    pub fn install_checkpoint(&mut self, checkpoint: LogCheckpoint) -> Position {
        assert!(checkpoint.index >= self.committed.index, "a snapshot may not lose commits");
        let segments = std::mem::take(&mut self.segments);
        *self = Self { segments, synced: self.synced, ..Self::new(checkpoint, self.cursor) };
        self.cursor
    }

    fn get_row(&self, index: u64) -> Row {
        self.rows.get((index - self.checkpoint.index - 1) as usize).expect("the entry is retained")
    }

    /// Returns the last entry that ends at or below `lsn`, or else the checkpoint's index.
    fn find_last_index_through(&self, lsn: u64) -> u64 {
        self.checkpoint.index + self.rows.partition_point(|row| row.end_lsn <= lsn) as u64
    }

    /// Applies the entries through `index`, and passes their epochs to `add_epoch`.
    fn advance_checkpoint(
        &self,
        mut checkpoint: LogCheckpoint,
        index: u64,
        mut add_epoch: impl FnMut(EpochStart),
    ) -> LogCheckpoint {
        for (_, effects) in self.effects.range(checkpoint.index + 1..=index) {
            let effects = LogState::decode(&effects[..]).expect("effects are checked on entry");
            let state = checkpoint.state.get_or_insert_default();
            if let Some(writer) = effects.writer {
                state.gaps.extend(writer.get_gap());
                let restore_id = EpochId(state.gaps.last().map_or(0, |gap| gap.epoch_id));
                // The epochs of version 1 have no id.
                if let Some(claim) = writer.claim.as_ref().filter(|claim| claim.epoch_id != 0) {
                    let id = EpochId(claim.epoch_id).with_restore(restore_id);
                    add_epoch(EpochStart { after_lsn: Lsn(writer.previous_end_lsn), id });
                }
                state.writer = Some(writer);
            }
            state.is_writer_open = effects.is_writer_open.or(state.is_writer_open);
            state.closed_epoch = effects.closed_epoch.max(state.closed_epoch);
            if !effects.retention_record.is_empty() {
                state.retention_record = effects.retention_record;
            }
        }
        let Row { term, end_lsn, .. } = self.get_row(index);
        LogCheckpoint { index, term, end_lsn, state: checkpoint.state }
    }
}

/// Returns `lineage` without most epochs below both `start_lsn` and the horizon of `checkpoint`.
fn drop_unreadable_epochs(
    lineage: &Lineage,
    checkpoint: &LogCheckpoint,
    start_lsn: u64,
) -> Lineage {
    let record = checkpoint.state.as_ref().map(|state| Record::decode(&state.retention_record));
    let horizon = match record {
        Some(Ok((Record::Retention(retention), _))) => retention.horizon,
        _ => Lsn(0),
    };
    let readable_count = lineage.keep_from(horizon.min(Lsn(start_lsn))).count_epochs();
    lineage.keep_last(readable_count + KEPT_OLD_EPOCHS)
}

#[cfg(test)]
mod tests {
    use porthold_core::{Epoch, encode_epoch, encode_retention};
    use porthold_protocol::wire::LogWriterClaim;
    use porthold_protocol::wire::log_state::Writer;

    use super::*;

    /// Opens `epoch_count` epochs, truncates them all, and returns the checkpoint's encoded length.
    /// The horizon follows the log's end up to `pinned_lsn`.
    fn measure_checkpoint(epoch_count: u64, gap: Option<LogGap>, pinned_lsn: u64) -> usize {
        let mut table = EntryTable::new(LogCheckpoint::default(), Position::first_in(1));
        table.add_segment(1, SegmentFile::new(Arc::new(tempfile::tempfile().unwrap())));
        for epoch in 1..=epoch_count {
            let (previous_end_lsn, gap) = (table.get_end_lsn(epoch - 1), gap.clone());
            let (mut data, horizon) = (Vec::new(), Lsn(previous_end_lsn.min(pinned_lsn)));
            let epoch_bytes = encode_epoch(&mut data, Epoch(epoch));
            encode_retention(&mut data, &Retention { horizon, pins: Vec::new() });
            let claim = Some(LogWriterClaim { epoch, epoch_id: epoch, gap, ..Default::default() });
            let writer = Some(Writer { claim, previous_end_lsn, epoch_lsn: 0 });
            let retention_record = data[epoch_bytes..].to_vec().into();
            let effects = LogState { writer, retention_record, ..LogState::default() };
            let (data, context) = (data.into(), effects.encode_to_vec().into());
            table.append(Entry { index: epoch, term: 1, data, context, ..Entry::default() }, 4096);
        }
        table.commit_through(epoch_count);
        table.plan_truncation(u64::MAX, epoch_count).unwrap().0.encoded_len()
    }

    fn check_checkpoint_bounded(gap: Option<LogGap>, pinned_lsn: u64) {
        let lengths =
            [2000, 20_000].map(|count| measure_checkpoint(count, gap.clone(), pinned_lsn));
        assert!(lengths[1] < 2 * lengths[0], "the checkpoint keeps growing: lengths={lengths:?}");
    }

    #[test]
    fn checkpoint_is_bounded_despite_many_epochs() {
        check_checkpoint_bounded(None, u64::MAX);
    }

    /// A known issue: see `journal/bugs/log-service/checkpoint-lists-are-unbounded.md`.
    #[test]
    #[should_panic(expected = "the checkpoint keeps growing")]
    fn checkpoint_is_bounded_despite_many_gaps() {
        check_checkpoint_bounded(Some(LogGap::default()), u64::MAX);
    }

    /// A known issue: see `journal/bugs/log-service/checkpoint-lists-are-unbounded.md`.
    #[test]
    #[should_panic(expected = "the checkpoint keeps growing")]
    fn checkpoint_is_bounded_despite_a_pin() {
        check_checkpoint_bounded(None, 0);
    }

    #[test]
    fn evicts_a_large_last_payload_only_if_it_is_committed_durable_and_unused() {
        for mask in 0..8 {
            let [is_committed, is_durable, is_unused] = [1, 2, 4].map(|bit| mask & bit != 0);
            let mut table = EntryTable::new(LogCheckpoint::default(), Position::first_in(1));
            let entry = Entry { index: 1, term: 1, data: vec![7; 101].into(), ..Entry::default() };
            let _frame = Some(table.append(entry, u32::MAX)).filter(|_| !is_unused);
            table.commit_through(is_committed.into());
            if is_durable {
                assert!(table.mark_synced(table.get_cursor(), 100).is_empty());
            }
            assert_eq!(table.evict_large_payload(101), None);
            assert_eq!(table.evict_large_payload(100).is_some(), mask == 7, "mask={mask}");
        }
    }
}
