//! Follows the log: keeps the records of the pages in the index.

use porthold_core::{Change, LogPosition, Lsn, PageId};

use super::Store;
use super::admission::Candidate;
use crate::format::RECORD_HEADER_BYTES;
use crate::journal::Entry;
use crate::layout::{MAX_SEGMENT_SLOT_COUNT, SlotId};

/// The lookups whose cache misses overlap.
const CHUNK_LENGTH: usize = 64;

impl Store {
    /// Considers `candidates`, and moves to `position`. `changes` are in order, end at or below it, and
    /// include every change above the current position. The candidates are exact at or below it. The caller
    /// has removed the pages of the discards, from the candidates too.
    pub fn advance_position(
        &mut self,
        candidates: Vec<Candidate>,
        changes: &[Change<'_>],
        position: LogPosition,
    ) {
        for candidate in candidates {
            // An older image may lack a change that has already passed.
            if candidate.image.through_lsn >= self.position.lsn {
                self.consider_image(&candidate);
            }
        }
        let known_count = changes.partition_point(|change| change.lsn() <= self.position.lsn);
        if self.page_count > 0 {
            for chunk in changes[known_count..].chunks(CHUNK_LENGTH) {
                self.apply_chunk(chunk);
            }
        }
        self.position = position;
        self.seal_full_block();
    }

    pub fn seal_full_block(&mut self) {
        if self.journal.is_block_full() {
            self.seal_block(false);
        }
    }

    /// Each pass starts the loads that the next one needs.
    fn apply_chunk(&mut self, changes: &[Change<'_>]) {
        for page in changes.iter().filter_map(Change::page) {
            self.index.prefetch_bucket(page);
        }
        for page in changes.iter().filter_map(Change::page) {
            self.index.prefetch_slot(page);
        }
        let mut slots = [None; CHUNK_LENGTH];
        for (slot, change) in slots.iter_mut().zip(changes) {
            *slot = change.page().and_then(|page| self.index.find_slot(page));
        }
        for &slot in slots.iter().flatten() {
            self.segments[self.layout.split_slot(slot).0].records.prefetch_end();
        }
        for (&change, slot) in changes.iter().zip(slots) {
            // An earlier change of the chunk may have removed the page.
            if let Change::Page { lsn, record, .. } = change
                && let Some(slot) = slot
                && self.index.get_page(slot).is_some()
                && self.keep_record(slot, lsn, record)
            {
                self.journal.append_entry(Entry::Record { slot, lsn, record });
            }
        }
    }

    pub(super) fn remove_page(&mut self, page: PageId) {
        if let Some(slot) = self.index.find_slot(page) {
            self.remove_slot(slot);
        }
    }

    pub fn remove_pages(&mut self, pages: &[PageId]) {
        for chunk in pages.chunks(CHUNK_LENGTH) {
            chunk.iter().for_each(|&page| self.index.prefetch_bucket(page));
            chunk.iter().for_each(|&page| self.remove_page(page));
        }
    }

    /// Removes the pages of a segment that satisfy `predicate`, and returns their number.
    pub fn remove_pages_if(
        &mut self,
        segment_index: usize,
        predicate: impl Fn(PageId) -> bool,
    ) -> usize {
        let old_count = self.segments[segment_index].page_count;
        if old_count == 0 {
            return 0;
        }
        for slot in self.layout.list_slots(segment_index).map(|index| SlotId(index as u32)) {
            if self.index.get_page(slot).is_some_and(&predicate) {
                self.remove_slot(slot);
            }
        }
        old_count - self.segments[segment_index].page_count
    }

    /// Adds a record of the page in `slot` to memory, or else removes that page and returns false.
    pub(super) fn keep_record(&mut self, slot: SlotId, lsn: Lsn, record: &[u8]) -> bool {
        let (segment_index, position) = self.layout.split_slot(slot);
        let is_short =
            RECORD_HEADER_BYTES + record.len() <= self.layout.get_max_slot_record_bytes();
        if !(is_short && self.make_room(slot, record)) {
            self.remove_overflowed_slot(slot);
            return false;
        }
        self.segments[segment_index].records.push_record(position, lsn, record);
        true
    }

    /// Returns whether the segment of `slot` has room for `record`, and `slot` still has its page.
    fn make_room(&mut self, slot: SlotId, record: &[u8]) -> bool {
        let (segment_index, _) = self.layout.split_slot(slot);
        if self.segments[segment_index].records.has_room(record) {
            return true;
        }
        self.compact_records(segment_index);
        if self.index.get_page(slot).is_none() {
            return false;
        }
        let records = &mut self.segments[segment_index].records;
        let old_bytes = records.count_memory_bytes();
        let free_bytes = self.max_record_memory_bytes.saturating_sub(self.record_memory_bytes);
        let is_reserved = records.try_reserve(record, free_bytes);
        self.record_memory_bytes += records.count_memory_bytes() - old_bytes;
        is_reserved
    }

    /// Removes the pages that change too often to be worth their records, which are usually in the cache's
    /// memory, and frees the records of removed pages. Buffers grow geometrically, so its cost is amortized.
    fn compact_records(&mut self, segment_index: usize) {
        let max_bytes = self.layout.get_max_slot_record_bytes();
        let records = &self.segments[segment_index].records;
        if records.count_record_bytes() <= max_bytes {
            return;
        }
        let mut byte_counts = [0; MAX_SEGMENT_SLOT_COUNT];
        for (position, record) in records.list_records() {
            byte_counts[position] += record.len();
        }
        let mut is_dead = [false; MAX_SEGMENT_SLOT_COUNT];
        for (position, &byte_count) in byte_counts.iter().enumerate().filter(|(_, it)| **it > 0) {
            let slot = self.layout.join_slot(segment_index, position);
            if byte_count > max_bytes {
                self.remove_overflowed_slot(slot);
            }
            is_dead[position] = self.index.get_page(slot).is_none();
        }
        if is_dead.contains(&true) {
            self.segments[segment_index].records.retain_records(|position| !is_dead[position]);
        }
    }
}
