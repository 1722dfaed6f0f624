//! The log tail: the most recent page records, in a ring, chained by a hash of the page.

use bytemuck::{Pod, Zeroable};
use porthold_core::{Lsn, PageId, prefetch_line_for_write};

use crate::hash::{hash_for_sample, hash_to_index};
use crate::memory::PrefaultedArray;

/// Ring bytes for each hash bucket: about one typical entry.
const BYTES_PER_BUCKET: usize = 128;
/// How far ahead of its end the ring is loaded. A lap has evicted it from every CPU cache.
const PREFETCH_DISTANCE: usize = 2048;
const HEADER_BYTES: usize = size_of::<EntryHeader>();

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct EntryHeader {
    /// The position of the bucket's previous entry.
    previous_position: u64,
    page: u64,
    lsn: u64,
    length: u32,
}

/// The newest entry of a bucket.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Head {
    position: u64,
    /// A Bloom filter of the pages of the bucket's entries, which saves most lookups a walk.
    filter: u64,
}

/// The memory of a tail's heads, to prefetch.
#[derive(Clone, Copy)]
pub(super) struct HeadAddresses {
    start: usize,
    count: usize,
}

impl HeadAddresses {
    #[inline]
    pub(super) fn locate_head(self, page: PageId) -> *const u8 {
        std::ptr::without_provenance(
            self.start + hash_to_index(page, self.count) * size_of::<Head>(),
        )
    }
}

fn compute_filter_bits(page: PageId) -> u64 {
    let hash = hash_for_sample(page);
    1 << (hash % 64) | 1 << (hash / 64 % 64)
}

/// One page record in the tail.
#[derive(Clone, Copy)]
pub(super) struct TailEntry<'a> {
    pub(super) page: PageId,
    pub(super) lsn: Lsn,
    pub(super) record: &'a [u8],
}

/// Entries occupy the positions `start_position..end_position`. An entry starts at its position
/// modulo `ring_bytes`, and may run on into the slack after the ring instead of wrapping.
pub(super) struct LogTail {
    pub(super) buffer: PrefaultedArray<u8>,
    ring_bytes: u64,
    max_entry_bytes: usize,
    heads: PrefaultedArray<Head>,
    start_position: u64,
    end_position: u64,
}

impl LogTail {
    pub(super) fn new(memory_bytes: usize) -> Self {
        let bucket_count = (memory_bytes / (BYTES_PER_BUCKET + size_of::<Head>())).max(1);
        let buffer_bytes = memory_bytes.saturating_sub(bucket_count * size_of::<Head>());
        let max_entry_bytes = (buffer_bytes / 4).min(2 << 20);
        Self {
            buffer: PrefaultedArray::new(buffer_bytes),
            ring_bytes: (buffer_bytes - max_entry_bytes) as u64,
            max_entry_bytes,
            heads: PrefaultedArray::new(bucket_count),
            // Position 0 ends a chain.
            start_position: 1,
            end_position: 1,
        }
    }

    pub(super) fn preallocate(&mut self) {
        self.heads.commit_huge_pages();
    }

    /// Drops every entry, and keeps the memory.
    pub(super) fn clear(&mut self) {
        self.start_position = self.end_position;
    }

    /// Returns the length of all entries that were ever appended.
    pub(super) fn count_written_bytes(&self) -> usize {
        self.end_position as usize - 1
    }

    pub(super) fn get_addresses(&self) -> HeadAddresses {
        HeadAddresses { start: self.heads.as_ptr().addr(), count: self.heads.len() }
    }

    fn read_entry(&self, position: u64) -> (TailEntry<'_>, u64) {
        let bytes = &self.buffer[(position % self.ring_bytes) as usize..];
        let header: EntryHeader = bytemuck::pod_read_unaligned(&bytes[..HEADER_BYTES]);
        let record = &bytes[HEADER_BYTES..][..header.length as usize];
        (
            TailEntry { page: PageId(header.page), lsn: Lsn(header.lsn), record },
            header.previous_position,
        )
    }

    /// Appends `entry`. Calls `on_evict` for each entry that leaves the tail, oldest first, and for
    /// `entry` itself if it is too large.
    pub(super) fn push(&mut self, entry: TailEntry<'_>, mut on_evict: impl FnMut(PageId, Lsn)) {
        let entry_bytes = HEADER_BYTES + entry.record.len();
        if entry_bytes > self.max_entry_bytes {
            return on_evict(entry.page, entry.lsn);
        }
        while self.end_position + entry_bytes as u64 - self.start_position > self.ring_bytes {
            let (oldest, _) = self.read_entry(self.start_position);
            on_evict(oldest.page, oldest.lsn);
            self.start_position += (HEADER_BYTES + oldest.record.len()) as u64;
        }
        self.buffer.commit_ahead(self.end_position as usize + entry_bytes);
        self.heads.count_random_write();
        let bucket = hash_to_index(entry.page, self.heads.len());
        let head = &mut self.heads[bucket];
        let kept_bits = if head.position < self.start_position { 0 } else { head.filter };
        head.filter = kept_bits | compute_filter_bits(entry.page);
        let header = EntryHeader {
            previous_position: std::mem::replace(&mut head.position, self.end_position),
            page: entry.page.0,
            lsn: entry.lsn.0,
            length: entry.record.len() as u32,
        };
        let output =
            &mut self.buffer[(self.end_position % self.ring_bytes) as usize..][..entry_bytes];
        for offset in [PREFETCH_DISTANCE, PREFETCH_DISTANCE + 64] {
            prefetch_line_for_write(output.as_ptr().wrapping_add(offset));
        }
        output[..HEADER_BYTES].copy_from_slice(bytemuck::bytes_of(&header));
        output[HEADER_BYTES..].copy_from_slice(entry.record);
        self.end_position += entry_bytes as u64;
    }

    /// Returns false only if the tail has no entry of `page`.
    #[inline]
    pub(super) fn may_contain(&self, page: PageId) -> bool {
        self.find_first_position(page) >= self.start_position
    }

    /// Returns the position of the newest entry in the bucket of `page`, or 0 if its filter lacks `page`.
    #[inline]
    fn find_first_position(&self, page: PageId) -> u64 {
        let head = self.heads[hash_to_index(page, self.heads.len())];
        if compute_filter_bits(page) & !head.filter == 0 { head.position } else { 0 }
    }

    /// Returns the entries that share a bucket with `page`, newest first. It includes other pages,
    /// and may be empty if `page` has no entry.
    pub(super) fn walk_bucket(&self, page: PageId) -> impl Iterator<Item = TailEntry<'_>> {
        let mut position = self.find_first_position(page);
        std::iter::from_fn(move || {
            (position >= self.start_position).then(|| {
                let entry;
                (entry, position) = self.read_entry(position);
                entry
            })
        })
    }
}
