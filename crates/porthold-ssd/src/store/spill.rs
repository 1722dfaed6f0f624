//! Moves records from memory to their segment's record area, and keeps every segment listed in the part of
//! the journal that the ring has not overwritten.
//!
//! A spill reads the area, merges the records in memory into it by slot, and writes it back. So a read needs
//! one chunk, however often its page was spilled. The first record of a chunk may fold several changes.

use std::ops::Range;

use bytes::Bytes;
use porthold_core::{Lsn, Patch, PatchView};
use rand::Rng;

use super::{DiskWrite, Extent, Store};
use crate::budget::WritePurpose;
use crate::format::{decode_chunk, encode_chunk, encode_record, measure_chunk, split_record};
use crate::journal::{BlockAddress, SegmentIds};
use crate::layout::{BLOCK_BYTES, RECORD_UNIT_BYTES};
use crate::metrics::Counter;

/// The segments that one call visits, which bounds how long it delays reads.
const MAX_VISIT_COUNT: usize = 1024;
/// Listing a page takes 10 of these.
const JOURNAL_BYTES_PER_PAGE: u64 = 48;
const MIN_JOURNAL_BYTES: u64 = 32 << 20;

/// A pass over the segments, which repeats for ever.
#[derive(Default)]
pub(super) struct Sweep {
    next_index: usize,
    /// The oldest reachable listing of the segments visited in this pass.
    oldest_listing: Option<BlockAddress>,
    /// The same for the last complete pass, or the open block at its end.
    journal_start: Option<BlockAddress>,
}

pub(crate) struct SpillPlan {
    pub old_area: Extent,
    segment_index: usize,
    ids: SegmentIds,
}

/// Replaces the encoded `records` with one that has their effect, unless one of them is not a patch.
fn fold_records(records: &mut Vec<u8>, patch: &mut Patch) {
    patch.clear();
    let mut last_lsn: Option<Lsn> = None;
    let mut rest = &records[..];
    while !rest.is_empty() {
        let Some((lsn, record)) = split_record(&mut rest) else { return };
        let Ok(view) = PatchView::parse(record) else { return };
        patch.fold(view);
        last_lsn = Some(lsn);
    }
    if let Some(lsn) = last_lsn {
        records.clear();
        encode_record(lsn, patch.view().as_bytes(), records);
    }
}

impl Store {
    /// Returns whether records should leave memory.
    pub fn is_short_of_memory(&self) -> bool {
        self.record_memory_bytes > self.max_record_memory_bytes / 4 * 3
    }

    /// Returns whether a caller that can choose its pace should wait for the disk before it adds records.
    pub fn is_backlogged(&self) -> bool {
        self.record_memory_bytes > self.max_record_memory_bytes / 8 * 7
            || self.journal.is_backlogged()
    }

    pub fn has_spills(&self) -> bool {
        !self.spills.is_empty()
    }

    /// Returns the block from which a later process finds the most segments, unless nothing was stored.
    pub fn get_journal_start(&self) -> Option<BlockAddress> {
        self.sweep.journal_start
    }

    /// Continues the sweep, and returns a spill if it finds one. The caller then passes the old area to
    /// [`Self::merge_records`], and calls [`Self::finish_spill`].
    pub fn plan_spill(&mut self) -> Option<SpillPlan> {
        for _ in 0..MAX_VISIT_COUNT.min(self.segments.len()) {
            let segment_index = self.sweep.next_index;
            let plan = self.visit_segment(segment_index);
            self.advance_sweep();
            if plan.is_some() {
                return plan;
            }
        }
        None
    }

    /// Visits every segment without spilling, so that the journal's start is up to date.
    pub fn update_journal_start(&mut self) {
        self.sweep = Sweep { journal_start: self.sweep.journal_start, ..Sweep::default() };
        for _ in 0..self.segments.len() {
            self.advance_sweep();
        }
    }

    fn advance_sweep(&mut self) {
        let sweep = &mut self.sweep;
        let segment = &self.segments[sweep.next_index];
        // An open segment may get pages with no new listing.
        let may_have_pages = segment.page_count > 0
            || segment.ids.sequence != 0 && segment.ids.sequence == self.last_sequence;
        if may_have_pages
            && self.journal.is_reachable(segment.listed_at)
            && sweep.oldest_listing.is_none_or(|it| segment.listed_at.offset < it.offset)
        {
            sweep.oldest_listing = Some(segment.listed_at);
        }
        if sweep.next_index == 0 && sweep.oldest_listing.is_none() {
            // Segments that are listed behind the sweep are listed here or later.
            sweep.oldest_listing = Some(self.journal.get_address());
        }
        sweep.next_index += 1;
        if sweep.next_index == self.segments.len() {
            let has_journal = self.journal.get_address().offset > 0;
            let journal_start = sweep.oldest_listing.filter(|_| has_journal);
            *sweep = Sweep { journal_start, ..Sweep::default() };
        }
    }

    /// Returns how much of the journal a restart may have to replay. A lower bound costs more spills.
    fn get_max_journal_bytes(&self) -> u64 {
        if self.is_catching_up {
            return u64::MAX;
        }
        MIN_JOURNAL_BYTES.max(JOURNAL_BYTES_PER_PAGE * self.page_count as u64)
    }

    fn visit_segment(&mut self, segment_index: usize) -> Option<SpillPlan> {
        let segment = &self.segments[segment_index];
        if segment.ids.sequence == 0 || self.spills.contains_key(&segment_index) {
            return None;
        }
        let can_write =
            self.budget.allows_write(WritePurpose::Spill, self.layout.record_area_bytes);
        let is_expiring = can_write
            && segment.page_count > 0
            && self.journal.is_expiring(segment.listed_at, self.get_max_journal_bytes());
        let memory_bytes = segment.records.count_memory_bytes();
        // The sweep reaches most segments when they have twice the mean, and leaves the quiet ones.
        let mean_bytes =
            self.record_memory_bytes / self.segments.len().min(self.last_sequence as usize);
        // The copy of a full area must not count, or a few more records would rewrite it.
        let is_large = segment.records.count_buffer_bytes() > self.layout.record_area_bytes
            || self.is_short_of_memory() && memory_bytes >= mean_bytes.max(1);
        if !(is_expiring || is_large) {
            return None;
        }
        if !can_write || segment.page_count == 0 || segment.records.is_empty() {
            self.drop_changed_pages(segment_index);
            self.list_segment(segment_index);
            return None;
        }
        let last_slot = self.layout.join_slot(segment_index, self.layout.segment_slot_count - 1);
        let old_area =
            self.locate_spilled_bytes(segment_index, 0..self.locate_chunk(last_slot).end);
        let plan = SpillPlan { old_area, segment_index, ids: segment.ids };
        self.spills.insert(segment_index, None);
        Some(plan)
    }

    /// Returns where `range` of a segment's record area can be read.
    pub(super) fn locate_spilled_bytes(&self, segment_index: usize, range: Range<usize>) -> Extent {
        if range.is_empty() {
            return Extent::Buffered(Bytes::new());
        }
        let unwritten_area = self.spills.get(&segment_index).and_then(Option::as_ref);
        match unwritten_area.or(self.segments[segment_index].records.spilled_area.as_ref()) {
            Some(area) => Extent::Buffered(area.slice(range)),
            None => Extent::Stored {
                offset: self.layout.locate_record_area(segment_index) + range.start as u64,
                length: range.len(),
            },
        }
    }

    /// Frees a segment's records in memory with no write, by removing their pages.
    fn drop_changed_pages(&mut self, segment_index: usize) {
        for (position, _) in self.take_records(segment_index).list_records() {
            self.remove_overflowed_slot(self.layout.join_slot(segment_index, position));
        }
    }

    /// Builds the new record area, which reads use from now on. `old_area` is empty if it could not be read.
    pub fn merge_records(&mut self, plan: &SpillPlan, old_area: &[u8]) -> Option<DiskWrite> {
        let segment_index = plan.segment_index;
        if self.segments[segment_index].ids != plan.ids {
            return None;
        }
        let records = self.take_records(segment_index);
        let mut slots = self.list_spilled_records(plan, old_area);
        for (position, record) in records.list_records() {
            if let Some(slot_records) = slots[position].as_mut() {
                slot_records.extend_from_slice(record);
            }
        }
        if self.folds_patches {
            let mut patch = Patch::default();
            for slot_records in slots.iter_mut().flatten() {
                fold_records(slot_records, &mut patch);
            }
        }
        let area_bytes = self.remove_longest_slots(segment_index, &mut slots);

        let record_id = self.random.random();
        let mut area = Vec::with_capacity(area_bytes);
        for (position, records) in slots.iter().enumerate() {
            encode_chunk(record_id, position, records.as_deref().unwrap_or_default(), &mut area);
            let slot = self.layout.join_slot(segment_index, position);
            self.record_ends[slot.get_index()] = (area.len() / RECORD_UNIT_BYTES) as u16;
        }
        self.segments[segment_index].ids.record_id = record_id;
        self.list_segment(segment_index);
        if area.is_empty() {
            return None;
        }
        self.budget.charge_write(area.len().next_multiple_of(BLOCK_BYTES));
        self.counters.increment(Counter::Spills);
        let area = Bytes::from(area);
        self.spills.insert(segment_index, Some(area.clone()));
        if self.record_memory_bytes + area.len() <= self.max_record_memory_bytes / 2 {
            self.record_memory_bytes += area.len();
            self.segments[segment_index].records.spilled_area = Some(area.clone());
        }
        Some(DiskWrite { offset: self.layout.locate_record_area(segment_index), parts: vec![area] })
    }

    /// Returns the encoded records of each slot that has a page. It removes those whose chunk is damaged.
    fn list_spilled_records(&mut self, plan: &SpillPlan, old_area: &[u8]) -> Vec<Option<Vec<u8>>> {
        let mut slots = vec![None; self.layout.segment_slot_count];
        for (position, slot_records) in slots.iter_mut().enumerate() {
            let slot = self.layout.join_slot(plan.segment_index, position);
            if self.index.get_page(slot).is_none() {
                continue;
            }
            let range = self.locate_chunk(slot);
            if range.is_empty() {
                *slot_records = Some(Vec::new());
                continue;
            }
            match old_area.get(range).and_then(|it| decode_chunk(it, plan.ids.record_id, position))
            {
                Some(records) => *slot_records = Some(records.to_vec()),
                None => {
                    self.counters.increment(Counter::FailedReads);
                    self.remove_slot(slot);
                }
            }
        }
        slots
    }

    /// Removes pages until each chunk and the whole area are within their limits. Returns the area's length.
    fn remove_longest_slots(
        &mut self,
        segment_index: usize,
        slots: &mut [Option<Vec<u8>>],
    ) -> usize {
        let count_bytes = |records: &Option<Vec<u8>>| records.as_ref().map_or(0, Vec::len);
        let mut lengths: Vec<(usize, usize)> = slots.iter().map(count_bytes).zip(0..).collect();
        lengths.sort_unstable();
        let mut area_bytes = 0;
        for (record_bytes, position) in lengths {
            let chunk_bytes = measure_chunk(record_bytes);
            if record_bytes <= self.layout.get_max_slot_record_bytes()
                && area_bytes + chunk_bytes <= self.layout.record_area_bytes
            {
                area_bytes += chunk_bytes;
            } else {
                slots[position] = None;
                self.remove_overflowed_slot(self.layout.join_slot(segment_index, position));
            }
        }
        area_bytes
    }

    /// Ends a spill, whether or not its write succeeded. Reads detect an area that was not written.
    pub fn finish_spill(&mut self, plan: SpillPlan) {
        self.spills.remove(&plan.segment_index);
    }
}
