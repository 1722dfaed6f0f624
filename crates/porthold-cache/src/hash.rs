//! Hashing of page numbers.

use porthold_core::PageId;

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
