//! Discarded ranges, indexed so that neither a range's length nor their number affects a lookup.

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
    pub fn insert_aligned(&mut self, range: AlignedRange, lsn: Lsn) {
        self.level_mask |= 1 << range.level;
        self.lsns.entry(range).or_default().push(lsn);
    }

    /// Adds the discards of a later interval of the log.
    pub fn append(&mut self, newer: &Self) {
        for (range, lsn) in newer.iter() {
            self.insert_aligned(range, lsn);
        }
    }

    /// Returns every discard, those of one range in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (AlignedRange, Lsn)> {
        self.lsns.iter().flat_map(|(range, lsns)| lsns.iter().map(|lsn| (*range, *lsn)))
    }

    /// Returns the LSN of the last discard of `page` at or below `lsn`.
    pub fn find_last(&self, page: PageId, lsn: Lsn) -> Option<Lsn> {
        self.find_last_covering(AlignedRange { level: 0, index: page.0 }, lsn)
    }

    /// Returns the discards that a read at or above `horizon` can still observe.
    pub fn collect(&self, horizon: Lsn) -> Self {
        let mut kept = Self::default();
        for (range, lsn) in self.iter() {
            if Some(lsn) >= self.find_last_covering(range, horizon) {
                kept.insert_aligned(range, lsn);
            }
        }
        kept
    }

    fn find_last_covering(&self, inner: AlignedRange, lsn: Lsn) -> Option<Lsn> {
        let mut levels = self.level_mask >> inner.level << inner.level;
        let mut last_lsn = None;
        while levels != 0 {
            let level = levels.trailing_zeros() as u8;
            levels &= levels - 1;
            let outer = AlignedRange { level, index: inner.index >> (level - inner.level) };
            if let Some(lsns) = self.lsns.get(&outer) {
                let visible = &lsns[..lsns.partition_point(|discard_lsn| *discard_lsn <= lsn)];
                last_lsn = last_lsn.max(visible.last().copied());
            }
        }
        last_lsn
    }
}
