//! Fills segments with images, hands them to the disk, and evicts whole segments.

use bytes::Bytes;
use porthold_core::PageImage;
use rand::Rng;

use super::{DiskWrite, Store};
use crate::format::encode_slot;
use crate::journal::{Entry, SegmentIds};
use crate::layout::{BLOCK_BYTES, SlotId};
use crate::metrics::Counter;

/// With this many waiting for the disk, no page is admitted.
const MAX_STAGED_SEGMENT_COUNT: usize = 8;
/// A write of this many pages is efficient, and holds up the reads behind it only briefly.
const WRITE_SLOT_COUNT: usize = 64;
/// The segments that an eviction compares.
const SAMPLE_COUNT: usize = 64;

/// A segment whose images are in memory. Reads use those that are not yet written.
pub(super) struct StagedSegment {
    segment_index: usize,
    slots: Vec<Bytes>,
    written_count: usize,
}

/// Identifies a write from [`Store::plan_image_write`].
#[derive(Clone, Copy)]
pub(crate) struct ImageWriteId {
    image_id: u64,
    end_position: usize,
}

impl Store {
    pub(super) fn find_staged_slot(&self, slot: SlotId) -> Option<&Bytes> {
        let (segment_index, position) = self.layout.split_slot(slot);
        let staged = self.find_staged_segment(segment_index)?;
        staged.slots.get(position).filter(|_| position >= staged.written_count)
    }

    fn find_staged_segment(&self, segment_index: usize) -> Option<&StagedSegment> {
        self.staged_segments.iter().find(|staged| staged.segment_index == segment_index)
    }

    /// Gives the next free slot to `image`, in place of its page's older one. Returns false if there is none.
    pub(super) fn stage_image(&mut self, image: &PageImage) -> bool {
        let has_free_slot = (self.staged_segments.back())
            .is_some_and(|staged| staged.slots.len() < self.layout.segment_slot_count);
        if !has_free_slot && !self.open_segment() {
            return false;
        }
        self.remove_page(image.page);
        let staged = self.staged_segments.back_mut().expect("a segment is open");
        let slot = self.layout.join_slot(staged.segment_index, staged.slots.len());
        staged.slots.push(encode_slot(self.segments[staged.segment_index].ids.image_id, image));
        self.budget.charge_write(self.layout.count_slot_bytes());
        self.link_slot(slot, image.page);
        self.journal.append_entry(Entry::Insert { slot, page: image.page });
        true
    }

    fn open_segment(&mut self) -> bool {
        if self.staged_segments.len() == MAX_STAGED_SEGMENT_COUNT {
            return false;
        }
        let Some(segment_index) = self.find_unused_segment().or_else(|| self.choose_victim())
        else {
            return false;
        };
        self.counters.add(Counter::EvictedPages, self.segments[segment_index].page_count as u64);
        self.last_sequence += 1;
        let image_id = self.random.random();
        let ids = SegmentIds { image_id, record_id: 0, sequence: self.last_sequence };
        self.reset_segment(segment_index, ids);
        let slots = Vec::with_capacity(self.layout.segment_slot_count);
        self.staged_segments.push_back(StagedSegment { segment_index, slots, written_count: 0 });
        true
    }

    /// Drops the pages and records of a segment, and gives it `ids`.
    fn reset_segment(&mut self, segment_index: usize, ids: SegmentIds) {
        for index in self.layout.list_slots(segment_index) {
            self.unlink_slot(SlotId(index as u32));
            self.record_ends[index] = 0;
        }
        self.take_records(segment_index);
        self.segments[segment_index].ids = ids;
        self.list_segment(segment_index);
    }

    fn find_unused_segment(&mut self) -> Option<usize> {
        while self.segments.get(self.first_unused_index)?.ids.sequence != 0 {
            self.first_unused_index += 1;
        }
        Some(self.first_unused_index)
    }

    /// Returns the emptiest segment of a sample if it is mostly garbage, and otherwise the oldest.
    fn choose_victim(&mut self) -> Option<usize> {
        let segment_count = self.segments.len();
        let mut sample = rand::seq::index::sample(
            &mut self.random,
            segment_count,
            SAMPLE_COUNT.min(segment_count),
        )
        .into_vec();
        sample.retain(|&index| {
            self.find_staged_segment(index).is_none() && !self.spills.contains_key(&index)
        });
        let emptiest = *sample.iter().min_by_key(|&&index| self.segments[index].page_count)?;
        if 4 * self.segments[emptiest].page_count < self.layout.segment_slot_count {
            self.admission.evicted_sequence = None;
            return Some(emptiest);
        }
        let oldest = *sample.iter().min_by_key(|&&index| self.segments[index].ids.sequence)?;
        self.admission.evicted_sequence = Some(self.segments[oldest].ids.sequence);
        Some(oldest)
    }

    pub fn has_unwritten_images(&self) -> bool {
        self.staged_segments.iter().any(|staged| staged.written_count < staged.slots.len())
    }

    /// Returns the next write of images, which is a small one only if `allows_partial`. The caller finishes
    /// it before it plans another.
    pub fn plan_image_write(&mut self, allows_partial: bool) -> Option<(ImageWriteId, DiskWrite)> {
        let staged = self.staged_segments.front()?;
        let end_position = staged.slots.len().min(staged.written_count + WRITE_SLOT_COUNT);
        let is_whole = end_position == staged.written_count + WRITE_SLOT_COUNT
            || end_position == self.layout.segment_slot_count;
        if end_position == staged.written_count || !(is_whole || allows_partial) {
            return None;
        }
        // The block that the previous write ended in is written again.
        let slot_bytes = self.layout.count_slot_bytes();
        let start = staged.written_count * slot_bytes / BLOCK_BYTES * BLOCK_BYTES;
        let mut parts = staged.slots[start / slot_bytes..end_position].to_vec();
        parts[0] = parts[0].slice(start % slot_bytes..);
        let new_bytes = (end_position - staged.written_count) * slot_bytes;
        let end = (end_position * slot_bytes).next_multiple_of(BLOCK_BYTES);
        self.budget.charge_write(end - start - new_bytes);
        let image_id = self.segments[staged.segment_index].ids.image_id;
        let offset = self.layout.locate_image_area(staged.segment_index) + start as u64;
        Some((ImageWriteId { image_id, end_position }, DiskWrite { offset, parts }))
    }

    /// After a failure, the segment's pages are dropped, so that no read is wasted on them.
    pub fn finish_image_write(&mut self, id: ImageWriteId, is_written: bool) {
        let Some(staged) = self.staged_segments.front_mut() else { return };
        let segment_index = staged.segment_index;
        if self.segments[segment_index].ids.image_id != id.image_id {
            return;
        }
        staged.written_count = id.end_position;
        if !is_written || id.end_position == self.layout.segment_slot_count {
            self.staged_segments.pop_front();
        }
        if !is_written {
            self.reset_segment(segment_index, SegmentIds::default());
            self.first_unused_index = self.first_unused_index.min(segment_index);
        }
    }
}
