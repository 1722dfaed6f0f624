//! Hashing of page numbers.

use std::hash::{BuildHasher, Hasher};

use porthold_core::PageId;
use rustc_hash::FxBuildHasher;

/// Spreads page numbers over the high bits of a word (Fibonacci hashing).
#[inline]
pub(crate) fn hash_page(page: PageId) -> u64 {
    page.0.wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

/// Maps `page` to an index below `length`.
#[inline]
pub(crate) fn hash_to_index(page: PageId, length: usize) -> usize {
    ((u128::from(hash_page(page)) * length as u128) >> 64) as usize
}

/// Returns a hash whose low bits select a sample of the pages, whatever their stride.
#[inline]
pub(crate) fn hash_for_sample(page: PageId) -> u64 {
    // The complement keeps page 0, which is usually the hottest, out of every sample.
    !hash_page(page) >> 28
}

/// Gives adjacent page numbers adjacent buckets of a `HashMap`, so that a read of a range of pages
/// takes few cache lines from the other cores.
#[derive(Default)]
pub(crate) struct RangeHasher(u64);

impl Hasher for RangeHasher {
    fn write(&mut self, _bytes: &[u8]) {
        unreachable!("the key is a PageId");
    }

    fn write_u64(&mut self, page: u64) {
        // The map takes the bucket from the low bits, and a tag from the high ones.
        self.0 = FxBuildHasher.hash_one(page / 8) ^ (page % 8) ^ (page << 61);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
