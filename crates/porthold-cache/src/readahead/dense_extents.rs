//! Detects extents in which random misses are dense, such as those of one level of an index.
//!
//! A cold cache would need minutes to collect such pages one miss at a time, and until then each miss
//! precedes another in its query. Later the eviction policy keeps them by their frequency, so the pages
//! requested here have a fixed total. See `journal/design/dense-extents.md`.

use std::ops::RangeInclusive;

use porthold_core::PageId;

use crate::hash::hash_to_index;

const EXTENT_PAGES: u64 = 512;
const GROUP_PAGES: u64 = EXTENT_PAGES / u64::BITS as u64;
const SLOT_COUNT: usize = 4096;
/// An extent is dense once separate reads have missed in this many of its groups within one window.
const DENSE_GROUP_COUNT: u32 = 8;
/// A window lasts for this share of the cache's capacity in loaded pages, up to a limit.
const WINDOWS_PER_TURNOVER: u64 = 16;
const MAX_WINDOW_PAGES: u64 = 4096;
/// After misses in this many groups, a loaded extent's evicted pages are loaded again.
const RELOAD_GROUP_COUNT: u32 = 2;
/// All requests together are at most this, and three quarters of the cache's capacity.
const MAX_REQUESTED_PAGES: u64 = 65_536;
/// The least that a request counts toward that total, which thus bounds the lookups too.
const MIN_REQUEST_COST: u64 = 16;

#[derive(Clone, Copy, Default)]
struct Extent {
    index: u64,
    /// One bit for each group, so that a few adjacent hot pages do not count as many misses.
    missed_groups: u64,
    /// False while the misses ascend, as those of a scan with gaps do.
    is_unordered: bool,
    /// The first page of the latest miss.
    missed_page: u64,
    /// The value of `loaded_pages` at which the window ends.
    window_end: u64,
    was_loaded: bool,
}

/// The extents with recent misses, direct-mapped.
pub(crate) struct ExtentDetector {
    extents: Vec<Extent>,
    /// The clock: the pages missed or requested so far.
    loaded_pages: u64,
    requested_pages: u64,
    /// The pages kept from an earlier process. They count toward the total, since such a cache is not cold.
    pub(crate) inherited_pages: u64,
}

impl ExtentDetector {
    pub(crate) fn new() -> Self {
        Self {
            extents: vec![Extent::default(); SLOT_COUNT],
            loaded_pages: 0,
            requested_pages: 0,
            inherited_pages: 0,
        }
    }

    /// Records one read that missed `pages` and is not part of a scan. If its extent is dense, returns
    /// the extent's other pages that are not resident, unless the page service `is_overloaded`.
    /// `refresh_page` returns whether a page is resident and marks it as read, so that the extent's
    /// pages are next evicted together. `is_kept_elsewhere` returns whether a copy source keeps a page,
    /// which is then loaded there.
    pub(crate) fn observe_miss(
        &mut self,
        pages: RangeInclusive<u64>,
        capacity_pages: u64,
        is_overloaded: impl FnOnce() -> bool,
        mut refresh_page: impl FnMut(PageId) -> bool,
        is_kept_elsewhere: impl Fn(PageId) -> bool,
    ) -> Vec<PageId> {
        let used_pages = self.requested_pages + self.inherited_pages;
        if used_pages + EXTENT_PAGES > MAX_REQUESTED_PAGES.min(capacity_pages / 4 * 3) {
            return Vec::new();
        }
        let missed_page = *pages.start();
        let index = missed_page / EXTENT_PAGES;
        self.loaded_pages += pages.end() - missed_page + 1;
        let extent = &mut self.extents[hash_to_index(PageId(index), SLOT_COUNT)];
        let is_replaceable = !extent.was_loaded && extent.missed_groups.count_ones() == 1;
        if self.loaded_pages >= extent.window_end || (extent.index != index && is_replaceable) {
            let window_pages = MAX_WINDOW_PAGES.min(capacity_pages / WINDOWS_PER_TURNOVER);
            let window_end = self.loaded_pages + window_pages;
            *extent = Extent { index, window_end, ..Extent::default() };
        } else if extent.index != index {
            return Vec::new();
        } else if extent.was_loaded && is_kept_elsewhere(PageId(missed_page)) {
            // The page was never requested, so its miss shows no eviction.
            return Vec::new();
        }
        extent.missed_groups |= 1 << (missed_page % EXTENT_PAGES / GROUP_PAGES);
        extent.is_unordered |= missed_page < extent.missed_page;
        extent.missed_page = missed_page;
        let min_group_count =
            if extent.was_loaded { RELOAD_GROUP_COUNT } else { DENSE_GROUP_COUNT };
        let is_dense = extent.is_unordered && extent.missed_groups.count_ones() >= min_group_count;
        if !is_dense || is_overloaded() {
            return Vec::new();
        }
        let requested: Vec<_> = (0..EXTENT_PAGES)
            .map(|offset| PageId(index * EXTENT_PAGES + offset))
            .filter(|&page| {
                !pages.contains(&page.0) && !refresh_page(page) && !is_kept_elsewhere(page)
            })
            .collect();
        self.requested_pages += MIN_REQUEST_COST.max(requested.len() as u64);
        self.loaded_pages += requested.len() as u64;
        // Its unread pages are evicted after one turnover.
        let window_end = self.loaded_pages + 2 * capacity_pages;
        *extent = Extent { missed_groups: 0, window_end, was_loaded: true, ..*extent };
        requested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_of_pages_that_are_kept_elsewhere_do_not_rescan_a_loaded_extent() {
        let (mut detector, mut lookup_count) = (ExtentDetector::new(), 0);
        for page in (0..256).map(|index| index * 211 % EXTENT_PAGES) {
            let refresh_page = |_| {
                lookup_count += 1;
                false
            };
            detector.observe_miss(page..=page, 1 << 20, || false, refresh_page, |_| true);
        }
        assert_eq!(lookup_count, EXTENT_PAGES - 1);
    }
}
