//! The rows of a stored run: changes to single pages, and aligned parts of discarded ranges.

use porthold_core::{Lsn, PageId, PageRange};

use super::block::Key;
use super::file::FileRange;
use super::tree::Row;
use crate::index::step::Span;

/// The `level` of a change to one page.
pub(super) const CHANGE_LEVEL: u64 = 0;
/// A discard of `level` covers `2^(level - 1)` pages, from a multiple of that.
pub(super) const DISCARD_LEVELS: std::ops::RangeInclusive<u64> = 1..=64;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Entry {
    pub level: u64,
    /// For a discard, the result of [`align_page`].
    pub page: u64,
    pub lsn: Lsn,
    /// If the patch is a fold, it has the page's changes above `lsn - folded_bytes`. Otherwise 0.
    pub folded_bytes: u64,
    /// A fold's range of the index file. Any other patch's offset is its position in the log.
    pub patch: FileRange,
    pub span: Span,
}

impl Entry {
    pub fn get_key(&self) -> Key {
        [self.level, self.page, self.lsn.0]
    }

    pub fn encode(&self) -> Row {
        let FileRange { offset, length, checksum } = self.patch;
        let span = self.span.to_bits().into();
        [
            self.level,
            self.page,
            self.lsn.0,
            self.folded_bytes,
            offset,
            length,
            checksum.into(),
            span,
        ]
    }

    pub fn decode([level, page, lsn, folded_bytes, offset, length, checksum, span]: Row) -> Self {
        let patch = FileRange { offset, length, checksum: checksum as u32 };
        Self { level, page, lsn: Lsn(lsn), folded_bytes, patch, span: Span::from_bits(span as u32) }
    }
}

/// Returns the number of the aligned range of discard `level` that holds `page`.
pub(super) fn align_page(PageId(page): PageId, level: u64) -> u64 {
    page >> (level - 1)
}

/// Returns the entries of `level`, at most two, among the fewest that together cover `range`.
///
/// So a page's last discard is found with one search on each level, however the ranges overlap.
pub(super) fn split_discard(range: PageRange, lsn: Lsn, level: u64) -> impl Iterator<Item = Entry> {
    let page_count = 1u128 << (level - 1);
    let end_page = (u128::from(range.first.0) + u128::from(range.count)).min(1 << 64);
    let first = u128::from(range.first.0).div_ceil(page_count);
    let end = end_page / page_count;
    // A pair that starts at an even number is covered on a higher level.
    let unpaired = [(first, first % 2 == 1), (end.saturating_sub(1), end % 2 == 1)];
    (unpaired.into_iter())
        .filter(move |(_, is_unpaired)| first < end && *is_unpaired)
        .map(move |(number, _)| Entry { level, page: number as u64, lsn, ..Entry::default() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_a_discard_cover_each_of_its_pages_once() {
        let numbers = Vec::from_iter((0..20).chain([1 << 40, 1 << 63]).flat_map(|it| [it, !it]));
        for (&first, &count) in itertools::iproduct!(&numbers, &numbers) {
            let range = PageRange { first: PageId(first), count };
            let parts = DISCARD_LEVELS.flat_map(|level| split_discard(range, Lsn(1), level));
            let parts = Vec::from_iter(parts);
            for page in numbers.iter().copied().map(PageId) {
                let matches = parts.iter().filter(|it| it.page == align_page(page, it.level));
                let expected_count = usize::from(range.contains(page));
                assert_eq!(matches.count(), expected_count, "range={range:?} page={page}");
            }
        }
    }
}
