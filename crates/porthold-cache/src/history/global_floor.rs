//! The baseline last-written map: an LRU map whose evictions raise one global floor.

use hashlink::LruCache;
use porthold_core::{Lsn, PageId};
use rustc_hash::FxBuildHasher;

pub(super) struct GlobalFloorMap {
    entries: LruCache<PageId, Lsn, FxBuildHasher>,
    floor: Lsn,
}

impl GlobalFloorMap {
    pub(super) fn new(entry_count: usize) -> Self {
        Self { entries: LruCache::with_hasher(entry_count.max(1), FxBuildHasher), floor: Lsn(0) }
    }

    pub(super) fn insert(&mut self, page: PageId, lsn: Lsn) {
        if self.entries.len() == self.entries.capacity()
            && !self.entries.contains_key(&page)
            && let Some((_, evicted_lsn)) = self.entries.remove_lru()
        {
            self.floor = self.floor.max(evicted_lsn);
        }
        self.entries.insert(page, lsn);
    }

    /// Returns an LSN at or above the last inserted change to `page`.
    pub(super) fn get_bound(&self, page: PageId) -> Lsn {
        self.entries.peek(&page).copied().unwrap_or(self.floor)
    }
}
