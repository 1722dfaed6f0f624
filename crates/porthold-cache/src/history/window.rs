//! The last-written index over the page service's lag window.
//!
//! A fixed hash table of 256-byte buckets. A page number splits into a bucket and an 11-bit tag, so
//! the table is exact for page numbers below 2,047 times the bucket count, and a filter above that.
//! An entry is 16 bits: the tag, and its LSN as a 5-bit step from the bucket's previous entry.
//! Entries that the page service has applied are dropped for free when their bucket is rewritten.
//!
//! Over budget it degrades in steps, bucket by bucket: LSNs get coarser, and then the bucket becomes
//! two bitmaps with one LSN each. Every step only raises bounds (invariant 4).

use bytemuck::{Pod, Zeroable};
use porthold_core::{Lsn, PageId};
use smallvec::SmallVec;

use crate::memory::{PrefaultedArray, prefetch_line};

const SLOT_COUNT: usize = 122;
/// A rewrite leaves some slots free, so that the next insertions need none.
const MAX_REWRITTEN_LENGTH: usize = SLOT_COUNT - 2;
const STEP_BITS: u32 = 5;
const MAX_STEP: u64 = (1 << STEP_BITS) - 1;
/// The tag of an entry that only advances the LSN.
const PADDING_TAG: u16 = (1 << (16 - STEP_BITS)) - 1;
/// A rewrite picks the finest LSN unit whose mean step is at most this.
const MAX_MEAN_STEP: u64 = 6;
/// The `length` of a bucket that holds a `BitmapBucket`.
const BITMAP_LENGTH: u8 = u8::MAX;
const BITMAP_BYTES: usize = 119;

/// Entries in LSN order. LSNs are rounded up to units of `1 << shift`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Bucket {
    /// The unit of the first entry, whose step is zero.
    first_unit: u64,
    entries: [u16; SLOT_COUNT],
    /// The sum of the steps.
    span: u16,
    shift: u8,
    length: u8,
}

/// An overfull bucket: the older and the newer pages, each set with one bound.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct BitmapBucket {
    bounds: [u64; 2],
    bitmaps: [[u8; BITMAP_BYTES]; 2],
    unused: u8,
    length: u8,
}

type Entries = SmallVec<[(u64, u16); SLOT_COUNT + 6]>;

fn encode_entry(tag: u16, step: u64) -> u16 {
    tag << STEP_BITS | step as u16
}

fn get_step(entry: u16) -> u16 {
    entry & MAX_STEP as u16
}

impl Bucket {
    /// Returns the LSN bound and tag of each entry, newest first.
    fn decode(&self) -> impl Iterator<Item = (u64, u16)> {
        let mut unit = self.first_unit + u64::from(self.span);
        self.entries[..self.length.into()].iter().rev().map(move |&entry| {
            let bound = unit.saturating_mul(1 << self.shift);
            unit -= u64::from(get_step(entry));
            (bound, entry >> STEP_BITS)
        })
    }

    fn get_bound(&self, tag: u16) -> u64 {
        if self.length == BITMAP_LENGTH {
            return bytemuck::cast_ref::<_, BitmapBucket>(self).get_bound(tag);
        }
        // Most pages have no entry. This test is vectorized, and decoding is not.
        let matches = self.entries.iter().map(|&entry| u16::from(entry >> STEP_BITS == tag));
        if matches.fold(0, |any, is_match| any | is_match) == 0 {
            return 0;
        }
        self.decode().find(|entry| entry.1 == tag).map_or(0, |entry| entry.0)
    }

    /// Adds an entry at either end, if that needs no rewrite.
    fn try_push(&mut self, tag: u16, lsn: u64) -> bool {
        let length = usize::from(self.length);
        let unit = lsn.div_ceil(1 << self.shift);
        let last_unit = self.first_unit + u64::from(self.span);
        let step;
        if length == 0 {
            self.first_unit = unit;
            step = 0;
            self.entries[0] = encode_entry(tag, 0);
        } else if unit == last_unit && self.entries[length - 1] >> STEP_BITS == tag {
            return true;
        } else if length == SLOT_COUNT {
            return false;
        } else if unit >= last_unit && unit - last_unit <= MAX_STEP {
            step = unit - last_unit;
            self.entries[length] = encode_entry(tag, step);
        } else if unit <= self.first_unit && self.first_unit - unit <= MAX_STEP {
            step = self.first_unit - unit;
            self.entries[0] |= step as u16;
            self.entries.copy_within(..length, 1);
            self.entries[0] = encode_entry(tag, 0);
            self.first_unit = unit;
        } else {
            return false;
        }
        self.span += step as u16;
        self.length += 1;
        true
    }

    /// Encodes ascending `entries` in units of `1 << shift`, if they fit.
    fn encode(entries: &[(u64, u16)], shift: u8) -> Option<Self> {
        let mut bucket = Self { shift, ..Self::zeroed() };
        for &(lsn, tag) in entries {
            while !bucket.try_push(tag, lsn) {
                let unit = bucket.first_unit + u64::from(bucket.span) + MAX_STEP;
                bucket.try_push(PADDING_TAG, unit << shift).then_some(())?;
            }
        }
        (usize::from(bucket.length) <= MAX_REWRITTEN_LENGTH).then_some(bucket)
    }

    /// Adds an entry. Entries at or below `floor` may be dropped.
    fn insert(&mut self, tag: u16, lsn: u64, floor: u64) {
        if self.length == BITMAP_LENGTH {
            let bitmaps = bytemuck::cast_mut::<_, BitmapBucket>(self);
            if bitmaps.bounds.iter().any(|&bound| bound > floor) {
                return bitmaps.insert(tag, lsn, floor);
            }
            *self = Self::zeroed();
        }
        if !self.try_push(tag, lsn) {
            self.rewrite(tag, lsn, floor);
        }
    }

    fn rewrite(&mut self, tag: u16, lsn: u64, floor: u64) {
        let newest = (lsn.max(self.get_bound(tag)), tag);
        let mut seen_tags = [0u64; (PADDING_TAG as usize + 1) / 64];
        let mut is_first = |tag: u16| {
            let word = &mut seen_tags[usize::from(tag / 64)];
            let mask = 1 << (tag % 64);
            std::mem::replace(word, *word | mask) & mask == 0
        };
        is_first(tag);
        is_first(PADDING_TAG);
        let live_entries = self.decode().take_while(|entry| entry.0 > floor);
        let mut entries: Entries = live_entries.filter(|entry| is_first(entry.1)).collect();
        entries.reverse();
        entries.insert(entries.partition_point(|entry| entry.0 <= newest.0), newest);

        *self = if entries.len() > MAX_REWRITTEN_LENGTH {
            bytemuck::cast(BitmapBucket::encode(&entries))
        } else {
            let lsn_span = entries[entries.len() - 1].0 - entries[0].0;
            let unit_bytes = lsn_span.div_ceil(MAX_STEP.max(MAX_MEAN_STEP * entries.len() as u64));
            (unit_bytes.next_power_of_two().ilog2() as u8..64)
                .find_map(|shift| Self::encode(&entries, shift))
                .expect("a coarse enough unit needs no padding")
        };
    }
}

impl BitmapBucket {
    fn locate_bit(tag: u16) -> (usize, u8) {
        (usize::from(tag / 8) % BITMAP_BYTES, 1 << (tag % 8))
    }

    fn encode(entries: &[(u64, u16)]) -> Self {
        let mut bucket = Self { length: BITMAP_LENGTH, ..Self::zeroed() };
        for (index, &(lsn, tag)) in entries.iter().enumerate() {
            bucket.set_bit(2 * index / entries.len(), tag, lsn);
        }
        bucket
    }

    fn set_bit(&mut self, half: usize, tag: u16, lsn: u64) {
        let (index, mask) = Self::locate_bit(tag);
        self.bitmaps[half][index] |= mask;
        self.bounds[half] = self.bounds[half].max(lsn);
    }

    fn get_bound(&self, tag: u16) -> u64 {
        let (index, mask) = Self::locate_bit(tag);
        let halves = self.bitmaps.iter().zip(self.bounds);
        halves
            .map(|(bitmap, bound)| if bitmap[index] & mask == 0 { 0 } else { bound })
            .fold(0, u64::max)
    }

    fn insert(&mut self, tag: u16, lsn: u64, floor: u64) {
        if self.bounds[0] <= floor {
            self.bitmaps = [self.bitmaps[1], [0; BITMAP_BYTES]];
            self.bounds = [self.bounds[1], 0];
        }
        self.set_bit(usize::from(lsn > self.bounds[0]), tag, lsn);
    }
}

/// Returns the bucket and the tag of `page`. Consecutive pages map to consecutive buckets, so a sorted
/// page set loads sequentially.
fn locate_page(page: PageId, bucket_bits: u32) -> (usize, u16) {
    let high_bits = page.0 >> bucket_bits;
    let rotation = high_bits.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    let index = page.0.wrapping_add(rotation) & ((1 << bucket_bits) - 1);
    (index as usize, (high_bits % u64::from(PADDING_TAG)) as u16)
}

/// The memory of an index's buckets, to prefetch.
#[derive(Clone, Copy)]
pub(super) struct BucketAddresses {
    start: usize,
    bucket_bits: u32,
}

impl BucketAddresses {
    #[inline]
    pub(super) fn prefetch_bucket(self, page: PageId) {
        let (index, _) = locate_page(page, self.bucket_bits);
        let address = self.start + index * size_of::<Bucket>();
        for offset in (0..size_of::<Bucket>()).step_by(64) {
            prefetch_line(std::ptr::without_provenance::<u8>(address + offset));
        }
    }
}

/// Bounds the last inserted change of every page, in fixed memory.
pub(crate) struct WindowIndex {
    buckets: PrefaultedArray<Bucket>,
    bucket_bits: u32,
    /// Changes at or below this LSN are not tracked page by page.
    floor: Lsn,
    /// The highest LSN inserted. Unless it is above `floor`, a lookup touches no bucket.
    newest_lsn: Lsn,
}

impl WindowIndex {
    pub(crate) fn new(memory_bytes: usize) -> Self {
        let bucket_bits = (memory_bytes / size_of::<Bucket>()).max(1).ilog2();
        let buckets = PrefaultedArray::new(1 << bucket_bits);
        Self { buckets, bucket_bits, floor: Lsn(0), newest_lsn: Lsn(0) }
    }

    pub(crate) fn get_array(&mut self) -> &mut PrefaultedArray<impl Pod + use<>> {
        &mut self.buckets
    }

    /// Commits as much memory as the log tail, which is about twice as large, has used beyond half of the
    /// index's size. So a start commits none, and all of it is committed before a record leaves the tail.
    pub(crate) fn commit_ahead(&mut self, tail_bytes: usize) {
        self.buckets.commit_ahead(tail_bytes.saturating_sub(self.buckets.count_bytes() / 2));
    }

    pub(super) fn get_addresses(&self) -> BucketAddresses {
        BucketAddresses { start: self.buckets.as_ptr().addr(), bucket_bits: self.bucket_bits }
    }

    /// Returns whether a lookup reads a bucket.
    pub(super) fn has_entries(&self) -> bool {
        self.newest_lsn > self.floor
    }

    /// Allows the changes at or below `lsn` to be dropped. Every bound is then at least `lsn`.
    pub(crate) fn raise_floor(&mut self, lsn: Lsn) {
        self.floor = self.floor.max(lsn);
    }

    /// Inserts `changes`, with their memory accesses overlapped.
    pub(crate) fn insert_batch(&mut self, changes: impl Iterator<Item = (PageId, Lsn)> + Clone) {
        let floor = self.floor;
        let changes = changes.filter(|&(_, lsn)| lsn > floor);
        let addresses = self.get_addresses();
        changes.clone().for_each(|(page, _)| addresses.prefetch_bucket(page));
        for (page, lsn) in changes {
            let (index, tag) = locate_page(page, self.bucket_bits);
            self.buckets.count_random_write();
            self.buckets[index].insert(tag, lsn.0, floor.0);
            self.newest_lsn = self.newest_lsn.max(lsn);
        }
    }

    /// Returns an LSN at or above the last inserted change to `page`.
    pub(crate) fn get_bound(&self, page: PageId) -> Lsn {
        if !self.has_entries() {
            return self.floor;
        }
        let (index, tag) = locate_page(page, self.bucket_bits);
        Lsn(self.buckets[index].get_bound(tag)).max(self.floor)
    }
}

#[cfg(test)]
#[path = "window_tests.rs"]
mod tests;
