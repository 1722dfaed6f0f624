//! Where everything is in the file: a superblock, the journal, and segments of equal size.
//!
//! A segment has an image area, whose slots are each written once, and a record area, which each spill
//! rewrites.

use std::ops::Range;

use porthold_core::{Error, Result};

use crate::config::SsdConfig;
use crate::format::SLOT_HEADER_BYTES;

/// The alignment of writes.
pub(crate) const BLOCK_BYTES: usize = 4096;
/// The alignment of a slot's records in a record area, whose offsets are `u16`.
pub(crate) const RECORD_UNIT_BYTES: usize = 8;
pub(crate) const MAX_SEGMENT_SLOT_COUNT: usize = 256;

const MIN_SIZE_BYTES: u64 = 128 << 10;
const MIN_JOURNAL_BYTES: u64 = 64 << 10;
const MIN_SEGMENT_COUNT: u64 = 16;
const MAX_SLOT_COUNT: u64 = 1 << 30;
const MAX_RECORD_AREA_BYTES: usize = 124 * BLOCK_BYTES;

/// The position of an image among all slots of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SlotId(pub u32);

impl SlotId {
    pub fn get_index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    pub page_size: usize,
    pub journal_bytes: u64,
    pub segment_count: usize,
    /// A power of two.
    pub segment_slot_count: usize,
    image_area_bytes: usize,
    pub record_area_bytes: usize,
}

impl Layout {
    pub const JOURNAL_OFFSET: u64 = BLOCK_BYTES as u64;

    pub fn new(config: &SsdConfig) -> Result<Self> {
        let &SsdConfig { size_bytes, page_size, .. } = config;
        let journal_bytes = (size_bytes / 32).max(MIN_JOURNAL_BYTES) & !(BLOCK_BYTES as u64 - 1);
        let available_bytes = size_bytes.saturating_sub(Self::JOURNAL_OFFSET + journal_bytes);
        let slot_bytes = page_size + SLOT_HEADER_BYTES;
        let max_slot_count = available_bytes / MIN_SEGMENT_COUNT / slot_bytes as u64;
        let segment_slot_count =
            1 << max_slot_count.clamp(1, MAX_SEGMENT_SLOT_COUNT as u64).ilog2();
        let image_area_bytes = (segment_slot_count * slot_bytes).next_multiple_of(BLOCK_BYTES);
        let record_area_bytes = (segment_slot_count * page_size * 3 / 16)
            .next_multiple_of(BLOCK_BYTES)
            .min(MAX_RECORD_AREA_BYTES);
        let segment_count = available_bytes / (image_area_bytes + record_area_bytes) as u64;
        if size_bytes < MIN_SIZE_BYTES || segment_count < 2 {
            return Err(Error::Invalid(format!(
                "ssd_cache_size={size_bytes} is too small for pages of page_size={page_size}"
            )));
        }
        if segment_count * segment_slot_count as u64 > MAX_SLOT_COUNT {
            return Err(Error::Invalid(format!(
                "ssd_cache_size={size_bytes} exceeds the limit of {MAX_SLOT_COUNT} pages"
            )));
        }
        Ok(Self {
            page_size,
            journal_bytes,
            segment_count: segment_count as usize,
            segment_slot_count,
            image_area_bytes,
            record_area_bytes,
        })
    }

    pub fn count_file_bytes(&self) -> u64 {
        self.locate_image_area(self.segment_count)
    }

    pub fn count_slots(&self) -> usize {
        self.segment_count * self.segment_slot_count
    }

    pub fn count_slot_bytes(&self) -> usize {
        self.page_size + SLOT_HEADER_BYTES
    }

    /// Returns the most record bytes that one slot keeps. A page with more is cheaper to fetch again.
    pub fn get_max_slot_record_bytes(&self) -> usize {
        (self.page_size / 2).clamp(512, 32 << 10)
    }

    /// Returns the segment of `slot`, and its position in that segment.
    pub fn split_slot(&self, slot: SlotId) -> (usize, usize) {
        let index = slot.get_index();
        (index >> self.segment_slot_count.trailing_zeros(), index & (self.segment_slot_count - 1))
    }

    pub fn join_slot(&self, segment_index: usize, position: usize) -> SlotId {
        SlotId((segment_index * self.segment_slot_count + position) as u32)
    }

    /// Returns the indexes of a segment's slots.
    pub fn list_slots(&self, segment_index: usize) -> Range<usize> {
        segment_index * self.segment_slot_count..(segment_index + 1) * self.segment_slot_count
    }

    pub fn locate_image_area(&self, segment_index: usize) -> u64 {
        let segment_bytes = (self.image_area_bytes + self.record_area_bytes) as u64;
        Self::JOURNAL_OFFSET + self.journal_bytes + segment_index as u64 * segment_bytes
    }

    pub fn locate_record_area(&self, segment_index: usize) -> u64 {
        self.locate_image_area(segment_index) + self.image_area_bytes as u64
    }

    /// Returns the file offset and length of each part of `length` bytes of the journal from `offset`,
    /// which wraps around. `length` is at most `journal_bytes`.
    pub fn locate_journal_bytes(&self, offset: u64, length: usize) -> Vec<(u64, usize)> {
        let start = offset % self.journal_bytes;
        let first_length = (length as u64).min(self.journal_bytes - start) as usize;
        let mut parts = vec![(Self::JOURNAL_OFFSET + start, first_length)];
        if first_length < length {
            parts.push((Self::JOURNAL_OFFSET, length - first_length));
        }
        parts
    }
}
