//! Rebuilds the store from the journal of an earlier process.
//!
//! A page that replay drops by itself, as for lack of memory, gets an entry in the open block. Otherwise the
//! next process would find it again, without the records that this one did not keep.

use porthold_core::{Error, PageId, Result};

use super::Store;
use crate::journal::{Block, BlockAddress, Entry, SegmentIds, SlotTable};
use crate::layout::{RECORD_UNIT_BYTES, SlotId};

/// Keeps the sequence numbers far from overflow.
const MAX_SEQUENCE: u64 = 1 << 62;

impl Store {
    /// Applies the block at `address`. After an error, the caller clears the store.
    pub fn replay_block(&mut self, address: BlockAddress, block: &Block<'_>) -> Result<()> {
        let mut rest = block.entries;
        while !rest.is_empty() {
            let remaining_bytes = rest.len();
            let entry = Entry::split_first(&mut rest, self.layout.segment_slot_count);
            if entry.and_then(|entry| self.replay_entry(address, entry)).is_none() {
                return Err(Error::Corrupt(format!(
                    "the journal block at offset={} has an invalid entry {remaining_bytes} bytes \
                     before its end",
                    address.offset
                )));
            }
        }
        self.position = block.position;
        self.budget.set_spent_bytes(block.spent_bytes);
        Ok(())
    }

    /// Returns `None` if `entry` is invalid.
    fn replay_entry(&mut self, address: BlockAddress, entry: Entry<'_>) -> Option<()> {
        match entry {
            Entry::Segment { segment_index, ids, slots } => {
                self.replay_segment(segment_index, ids, slots)?;
                self.segments[segment_index].listed_at = address;
            }
            Entry::Insert { slot, page } => {
                if self.is_listed(slot)? {
                    self.set_page(slot, Some(page));
                }
            }
            Entry::Record { slot, lsn, record } => {
                if self.is_listed(slot)? && self.index.get_page(slot).is_some() {
                    self.keep_record(slot, lsn, record);
                }
            }
            Entry::Remove { slot } => {
                if self.is_listed(slot)? {
                    self.unlink_slot(slot);
                }
            }
            Entry::Resume { start_offset } => self.forget_segments_before(start_offset),
        }
        Some(())
    }

    /// Makes the segments that were last listed before `start_offset` unused.
    fn forget_segments_before(&mut self, start_offset: u64) {
        for segment_index in 0..self.segments.len() {
            let segment = &self.segments[segment_index];
            if segment.ids.sequence == 0 || segment.listed_at.offset >= start_offset {
                continue;
            }
            for index in self.layout.list_slots(segment_index) {
                self.unlink_slot(SlotId(index as u32));
            }
            self.take_records(segment_index);
            self.segments[segment_index].ids = SegmentIds::default();
        }
    }

    /// Returns whether the segment of `slot` has been listed, or `None` if there is no such slot.
    fn is_listed(&self, slot: SlotId) -> Option<bool> {
        Some(self.segments.get(self.layout.split_slot(slot).0)?.ids.sequence != 0)
    }

    fn replay_segment(
        &mut self,
        segment_index: usize,
        ids: SegmentIds,
        slots: SlotTable<'_>,
    ) -> Option<()> {
        let max_end = self.layout.record_area_bytes / RECORD_UNIT_BYTES;
        let record_ends = slots.list_rows().map(|(_, record_end)| usize::from(record_end));
        if segment_index >= self.segments.len()
            || ids.sequence > MAX_SEQUENCE
            || !record_ends.chain([max_end]).is_sorted()
            || ids.sequence == 0 && slots.list_rows().any(|(page, _)| page.is_some())
        {
            return None;
        }
        self.take_records(segment_index);
        self.segments[segment_index].ids = ids;
        self.last_sequence = self.last_sequence.max(ids.sequence);
        for page in slots.list_rows().filter_map(|(page, _)| page) {
            self.index.prefetch_bucket(page);
        }
        for (position, (page, record_end)) in slots.list_rows().enumerate() {
            let slot = self.layout.join_slot(segment_index, position);
            self.record_ends[slot.get_index()] = record_end;
            self.set_page(slot, page);
        }
        Some(())
    }

    fn set_page(&mut self, slot: SlotId, page: Option<PageId>) {
        if self.index.get_page(slot) == page {
            return;
        }
        self.unlink_slot(slot);
        if let Some(page) = page {
            self.remove_page(page);
            self.link_slot(slot, page);
        }
    }
}
