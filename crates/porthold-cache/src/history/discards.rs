//! The last discard of each page, stored as ranges.

use porthold_core::{Lsn, PageId, PageRange};
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

/// Returns the page numbers of `range`, unless it is empty.
pub(crate) fn to_inclusive(range: PageRange) -> Option<std::ops::RangeInclusive<u64>> {
    Some(range.first.0..=range.first.0.saturating_add(range.count.checked_sub(1)?))
}

/// The approximate memory of one range in a B-tree.
const BYTES_PER_RANGE: usize = 64;

/// Two generations of ranges. When the newer one is full, the older one is dropped whole. Each
/// insertion merges the ranges that it visits, so its amortized cost is logarithmic.
pub(super) struct DiscardMap {
    newer: Generation,
    older: Generation,
    /// The union of the older ranges, while they all come from [`Self::insert_oldest`].
    covered: Option<RangeInclusiveSet<u64>>,
    /// The number of ranges above which a generation is full.
    range_limit: usize,
    /// At or above the LSN of every range that was dropped.
    floor: Lsn,
}

#[derive(Default)]
struct Generation {
    ranges: RangeInclusiveMap<u64, Lsn>,
    highest_lsn: Lsn,
}

impl DiscardMap {
    pub(super) fn new(memory_bytes: usize) -> Self {
        Self {
            newer: Generation::default(),
            older: Generation::default(),
            covered: Some(RangeInclusiveSet::new()),
            range_limit: (memory_bytes / BYTES_PER_RANGE / 2).max(1),
            floor: Lsn(0),
        }
    }

    /// Records a discard that is no older than any other.
    pub(super) fn insert_newest(&mut self, range: PageRange, lsn: Lsn) {
        let Some(pages) = to_inclusive(range) else { return };
        if self.newer.ranges.len() >= self.range_limit {
            self.floor = self.floor.max(self.older.highest_lsn);
            self.older = std::mem::take(&mut self.newer);
            self.covered = None;
        }
        self.newer.ranges.insert(pages, lsn);
        self.newer.highest_lsn = lsn;
    }

    /// Records a discard that is no newer than any other.
    pub(super) fn insert_oldest(&mut self, range: PageRange, lsn: Lsn) {
        let Some(pages) = to_inclusive(range) else { return };
        match &mut self.covered {
            Some(covered) if self.older.ranges.len() + covered.len() < self.range_limit => {
                self.older.ranges.extend(covered.gaps(&pages).map(|gap| (gap, lsn)));
                self.older.highest_lsn = self.older.highest_lsn.max(lsn);
                covered.insert(pages);
            }
            _ => self.floor = self.floor.max(lsn),
        }
    }

    /// Returns an LSN at or above the last discard of `page`.
    pub(super) fn get_bound(&self, page: PageId) -> Lsn {
        let lsn = self.newer.ranges.get(&page.0).or_else(|| self.older.ranges.get(&page.0));
        lsn.copied().unwrap_or_default().max(self.floor)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn bounds_are_exact_within_the_limit_and_never_too_low() {
        for seed in 0..200 {
            let random = &mut SmallRng::seed_from_u64(seed);
            let range_limit = [3, 10, 400][seed as usize % 3];
            let mut map = DiscardMap::new(range_limit * BYTES_PER_RANGE);
            let (mut expected, mut oldest_lsn, mut newest_lsn) = ([Lsn(0); 64], 100, 100);
            for _ in 0..40 {
                let (first, count) = (random.random_range(0..52), random.random_range(0..12));
                let (range, step) =
                    (PageRange { first: PageId(first), count }, random.random_range(0..2));
                let lsn = if random.random() {
                    newest_lsn += step;
                    map.insert_newest(range, Lsn(newest_lsn));
                    Lsn(newest_lsn)
                } else {
                    oldest_lsn -= step;
                    map.insert_oldest(range, Lsn(oldest_lsn));
                    Lsn(oldest_lsn)
                };
                for (page, expected) in (0..).map(PageId).zip(&mut expected) {
                    if range.contains(page) {
                        *expected = lsn.max(*expected);
                    }
                    assert_eq!(map.get_bound(page), map.floor.max(*expected), "seed {seed}");
                }
                assert!(map.newer.ranges.len() + map.older.ranges.len() <= range_limit + 2);
                assert!(range_limit < 400 || map.floor == Lsn(0));
            }
        }
    }

    /// An older discard visits the ranges of `covered`, not those of a generation.
    #[test]
    fn older_discard_merges_the_ranges_that_it_visits() {
        let mut map = DiscardMap::new(1 << 20);
        for index in 0..1000 {
            map.insert_oldest(PageRange { first: PageId(2 * index), count: 1 }, Lsn(2));
        }
        map.insert_oldest(PageRange { first: PageId(0), count: 2000 }, Lsn(1));
        assert_eq!((map.older.ranges.len(), map.covered.unwrap().len()), (2000, 1));
    }
}
