//! The records of one segment's pages that are still in memory.

use bytes::Bytes;
use porthold_core::{Lsn, prefetch_line_for_write};

use crate::format::{RECORD_HEADER_BYTES, encode_record};

const MIN_CAPACITY_BYTES: usize = 256;
const POSITION_BITS: u32 = 8;
/// Keeps an offset within the rest of a `u32`, with room for the longest record.
const MAX_CAPACITY_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct RecordBuffer {
    /// The encoded records, oldest first.
    bytes: Vec<u8>,
    /// For each record: its end in `bytes`, above the position of its slot. A read scans these.
    ends: Vec<u32>,
    /// A copy of the record area, kept while memory is plentiful. It saves each read of a page a second one.
    pub spilled_area: Option<Bytes>,
}

impl RecordBuffer {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn count_memory_bytes(&self) -> usize {
        let area_bytes = self.spilled_area.as_ref().map_or(0, Bytes::len);
        area_bytes + self.count_buffer_bytes()
    }

    /// Returns the memory of the records that are not yet spilled.
    pub fn count_buffer_bytes(&self) -> usize {
        self.bytes.capacity() + self.ends.capacity() * size_of::<u32>()
    }

    pub fn count_record_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Starts loading the cache lines that the next record is written to.
    pub fn prefetch_end(&self) {
        let end = self.bytes.as_ptr_range().end;
        prefetch_line_for_write(end);
        prefetch_line_for_write(end.wrapping_add(64));
        prefetch_line_for_write(self.ends.as_ptr_range().end);
    }

    pub fn has_room(&self, record: &[u8]) -> bool {
        self.ends.len() < self.ends.capacity()
            && self.bytes.len() + RECORD_HEADER_BYTES + record.len() <= self.bytes.capacity()
    }

    /// Makes room for `record` and a quarter more, unless that adds over `max_added_bytes` of memory.
    pub fn try_reserve(&mut self, record: &[u8], max_added_bytes: usize) -> bool {
        let length = self.bytes.len() + RECORD_HEADER_BYTES + record.len();
        let byte_capacity = (length + length / 4).max(MIN_CAPACITY_BYTES);
        let end_capacity = (self.ends.len() + 1) * byte_capacity / length;
        let added_bytes = byte_capacity.saturating_sub(self.bytes.capacity())
            + end_capacity.saturating_sub(self.ends.capacity()) * size_of::<u32>();
        if added_bytes > max_added_bytes || byte_capacity > MAX_CAPACITY_BYTES {
            return false;
        }
        self.bytes.reserve_exact(byte_capacity - self.bytes.len());
        self.ends.reserve_exact(end_capacity - self.ends.len());
        true
    }

    /// The caller has made room.
    pub fn push_record(&mut self, position: usize, lsn: Lsn, record: &[u8]) {
        encode_record(lsn, record, &mut self.bytes);
        self.ends.push((self.bytes.len() as u32) << POSITION_BITS | position as u32);
    }

    /// Returns each encoded record with the position of its slot, oldest first.
    pub fn list_records(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let mut start = 0;
        self.ends.iter().map(move |&entry| {
            let end = (entry >> POSITION_BITS) as usize;
            let record = &self.bytes[start..end];
            start = end;
            (usize::from(entry as u8), record)
        })
    }

    /// Returns the encoded records of the slot at `position`, oldest first.
    pub fn list_slot_records(&self, position: usize) -> impl Iterator<Item = &[u8]> {
        let get_end = |index: usize| (self.ends[index] >> POSITION_BITS) as usize;
        (self.ends.iter().enumerate())
            .filter(move |&(_, &entry)| entry as u8 == position as u8)
            .map(move |(index, _)| {
                &self.bytes[index.checked_sub(1).map_or(0, get_end)..get_end(index)]
            })
    }

    /// Keeps the records of the positions for which `is_live` is true. The memory stays allocated.
    pub fn retain_records(&mut self, is_live: impl Fn(usize) -> bool) {
        let mut start = 0;
        let mut kept_length = 0;
        self.ends.retain_mut(|entry| {
            let range = start..(*entry >> POSITION_BITS) as usize;
            let position = *entry as u8;
            start = range.end;
            if !is_live(position.into()) {
                return false;
            }
            self.bytes.copy_within(range.clone(), kept_length);
            kept_length += range.len();
            *entry = (kept_length as u32) << POSITION_BITS | u32::from(position);
            true
        });
        self.bytes.truncate(kept_length);
    }
}
