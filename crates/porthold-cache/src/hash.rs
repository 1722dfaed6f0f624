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
