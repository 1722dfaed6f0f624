//! The page sets of the log before a start or a skip, kept compressed, as they arrived.
//!
//! Keeping a set takes the cache's lock once, where inserting into the window index is a random
//! memory access for each page. See `journal/design/page-sets.md`.

use porthold_core::{Lsn, PageId, PageSet};

/// Beyond this many sets, one that is small is not worth a probe in each lookup.
const MAX_SMALL_SET_COUNT: usize = 8;
/// A set is small below this fraction of the budget.
const SMALL_SET_DIVISOR: usize = 64;

/// The changed pages of an interval that ends at `through_lsn`.
struct KeptSet {
    through_lsn: Lsn,
    pages: PageSet,
    /// Every page above it counts as changed.
    last_known_page: PageId,
}

/// Page sets in bounded memory.
pub(super) struct PageSetList {
    /// Newest first.
    sets: Vec<KeptSet>,
    memory_bytes: usize,
    free_bytes: usize,
}

impl PageSetList {
    pub(super) fn new(memory_bytes: usize) -> Self {
        Self { sets: Vec::new(), memory_bytes, free_bytes: memory_bytes }
    }

    /// Adds a set that is older than all others. Returns it if it exceeds the budget or is too small
    /// to be worth a probe.
    pub(super) fn try_push(&mut self, through_lsn: Lsn, set: PageSet) -> Result<(), PageSet> {
        let bytes = set.count_memory_bytes();
        let is_small = bytes < self.memory_bytes / SMALL_SET_DIVISOR;
        if set.is_empty()
            || bytes > self.free_bytes
            || (is_small && self.sets.len() >= MAX_SMALL_SET_COUNT)
        {
            return Err(set);
        }
        self.push_set(KeptSet { through_lsn, pages: set, last_known_page: PageId(u64::MAX) });
        Ok(())
    }

    pub(super) fn get_free_bytes(&self) -> usize {
        self.free_bytes
    }

    /// Adds the lowest `pages` of a set that is older than all others, and counts every higher page as
    /// changed. They are at least one, and take at most [`Self::get_free_bytes`].
    pub(super) fn push_lowest_pages(&mut self, through_lsn: Lsn, pages: PageSet) {
        let last_known_page = pages.get_last_page().expect("the caller has checked");
        self.push_set(KeptSet { through_lsn, pages, last_known_page });
    }

    fn push_set(&mut self, set: KeptSet) {
        self.free_bytes -= set.pages.count_memory_bytes();
        self.sets.push(set);
    }

    /// Frees the sets that end at or below `floor`, which the caller's bounds now cover.
    pub(super) fn drop_through(&mut self, floor: Lsn) {
        while let Some(set) = self.sets.pop_if(|set| set.through_lsn <= floor) {
            self.free_bytes += set.pages.count_memory_bytes();
        }
    }

    /// Returns the end of the newest set that may hold `page`, or `floor` if that is higher.
    pub(super) fn get_bound(&self, page: PageId, floor: Lsn) -> Lsn {
        (self.sets.iter())
            .take_while(|set| set.through_lsn > floor)
            .find(|set| page > set.last_known_page || set.pages.contains(page))
            .map_or(floor, |set| set.through_lsn)
    }
}

#[cfg(test)]
#[path = "page_sets_tests.rs"]
mod tests;
