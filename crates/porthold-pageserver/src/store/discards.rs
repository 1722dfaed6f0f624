//! Discarded ranges, indexed so that neither a range's length nor their number affects a lookup.

use std::collections::BTreeMap;

use porthold_core::{Lsn, PageId, PageRange};
use rustc_hash::FxHashMap;

/// The `2^level` pages whose number, shifted right by `level`, is `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct AlignedRange {
    /// Below 64.
    pub level: u8,
    pub index: u64,
}

/// A sparse segment tree: each discard is stored as at most two aligned ranges of each level.
#[derive(Debug, Default)]
pub(super) struct Discards {
    /// The LSNs at which each range was discarded, ascending.
    lsns: FxHashMap<AlignedRange, Vec<Lsn>>,
    /// Has bit `level` set if any range has that level.
    level_mask: u64,
}

impl Discards {
    /// Adds a discard that is no older than any other, and returns the aligned ranges it took.
    pub fn insert(&mut self, range: PageRange, lsn: Lsn) -> usize {
        let (mut first, end) = (range.first.0, range.first.0.saturating_add(range.count));
        let mut range_count = 0;
        while first < end {
            let level = first.trailing_zeros().min((end - first).ilog2());
            self.insert_aligned(AlignedRange { level: level as u8, index: first >> level }, lsn);
            first += 1 << level;
            range_count += 1;
        }
        range_count
    }

    /// Adds a discard of `range` that is no older than its others.
    fn insert_aligned(&mut self, range: AlignedRange, lsn: Lsn) {
        self.level_mask |= 1 << range.level;
        self.lsns.entry(range).or_default().push(lsn);
    }

    /// Returns every discard, those of one range in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (AlignedRange, Lsn)> {
        self.lsns.iter().flat_map(|(range, lsns)| lsns.iter().map(|lsn| (*range, *lsn)))
    }

    /// Returns the LSN of the last discard of `page` at or below `lsn`.
    pub fn find_last(&self, page: PageId, lsn: Lsn) -> Option<Lsn> {
        let (mut levels, mut last_lsn) = (self.level_mask, None);
        while levels != 0 {
            let level = levels.trailing_zeros() as u8;
            levels &= levels - 1;
            if let Some(lsns) = self.lsns.get(&AlignedRange { level, index: page.0 >> level }) {
                let visible = &lsns[..lsns.partition_point(|discard_lsn| *discard_lsn <= lsn)];
                last_lsn = last_lsn.max(visible.last().copied());
            }
        }
        last_lsn
    }
}

/// The immutable form of [`Discards`], which takes 16 bytes for each aligned range.
#[derive(Debug, Default)]
pub(super) struct SortedDiscards {
    /// For each level, the index and the LSN of each discard, ascending.
    levels: BTreeMap<u8, Vec<(u64, Lsn)>>,
}

impl SortedDiscards {
    pub fn iter(&self) -> impl Iterator<Item = (AlignedRange, Lsn)> {
        self.levels.iter().flat_map(|(&level, discards)| {
            discards.iter().map(move |&(index, lsn)| (AlignedRange { level, index }, lsn))
        })
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.levels.values().map(|discards| size_of_val(&discards[..])).sum()
    }

    /// Returns the LSN of the last discard of `page` at or below `lsn`.
    pub fn find_last(&self, page: PageId, lsn: Lsn) -> Option<Lsn> {
        self.find_last_covering(AlignedRange { level: 0, index: page.0 }, lsn)
    }

    /// Returns the discards that a read at or above `horizon` can still observe.
    pub fn collect(mut self, horizon: Lsn) -> Self {
        let mut kept = Self::default();
        while let Some((level, mut discards)) = self.levels.pop_first() {
            discards.dedup_by(|newer, older| {
                let is_superseded = newer.0 == older.0 && newer.1 <= horizon;
                if is_superseded {
                    *older = *newer;
                }
                is_superseded
            });
            discards.retain(|&(index, lsn)| {
                lsn >= horizon
                    || Some(lsn) >= self.find_last_covering(AlignedRange { level, index }, horizon)
            });
            discards.shrink_to_fit();
            if !discards.is_empty() {
                kept.levels.insert(level, discards);
            }
        }
        kept
    }

    fn find_last_covering(&self, inner: AlignedRange, lsn: Lsn) -> Option<Lsn> {
        let last_lsns = self.levels.range(inner.level..).filter_map(|(level, discards)| {
            let index = inner.index >> (level - inner.level);
            let visible = &discards[..discards.partition_point(|discard| *discard <= (index, lsn))];
            visible.last().filter(|last| last.0 == index).map(|last| last.1)
        });
        last_lsns.max()
    }
}

impl FromIterator<(AlignedRange, Lsn)> for SortedDiscards {
    fn from_iter<T: IntoIterator<Item = (AlignedRange, Lsn)>>(discards: T) -> Self {
        let mut levels = BTreeMap::<_, Vec<_>>::new();
        for (range, lsn) in discards {
            levels.entry(range.level).or_default().push((range.index, lsn));
        }
        for discards in levels.values_mut() {
            discards.sort_unstable();
            discards.shrink_to_fit();
        }
        Self { levels }
    }
}
