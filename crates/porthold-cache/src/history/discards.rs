//! The last discard of each page, stored as ranges.

use porthold_core::{Lsn, PageId, PageRange};
use rangemap::RangeInclusiveMap;

/// The approximate memory of one range in the B-tree.
const BYTES_PER_RANGE: usize = 64;

pub(super) struct DiscardMap {
    ranges: RangeInclusiveMap<u64, Lsn>,
    range_limit: usize,
    /// At or above the LSN of every range that was dropped.
    floor: Lsn,
}

impl DiscardMap {
    pub(super) fn new(memory_bytes: usize) -> Self {
        let range_limit = (memory_bytes / BYTES_PER_RANGE).max(1);
        Self { ranges: RangeInclusiveMap::new(), range_limit, floor: Lsn(0) }
    }

    /// Records a discard, keeping the LSN of any newer one that it overlaps.
    pub(super) fn insert(&mut self, range: PageRange, lsn: Lsn) {
        let Some(last_index) = range.count.checked_sub(1) else { return };
        let pages = range.first.0..=range.first.0.saturating_add(last_index);
        let overlaps = self.ranges.overlapping(&pages).map(|(pages, &lsn)| (pages.clone(), lsn));
        let newer_ranges: Vec<_> = overlaps.filter(|overlap| overlap.1 > lsn).collect();
        self.ranges.insert(pages, lsn);
        self.ranges.extend(newer_ranges);
        if self.ranges.len() > self.range_limit {
            let mut lsns: Vec<Lsn> = self.ranges.iter().map(|(_, &lsn)| lsn).collect();
            let median = *lsns.select_nth_unstable(self.range_limit / 2).1;
            self.floor = self.floor.max(median);
            let ranges = std::mem::take(&mut self.ranges);
            self.ranges = ranges.into_iter().filter(|&(_, lsn)| lsn > median).collect();
        }
    }

    /// Returns an LSN at or above the last discard of `page`.
    pub(super) fn get_bound(&self, page: PageId) -> Lsn {
        self.ranges.get(&page.0).copied().unwrap_or_default().max(self.floor)
    }
}
