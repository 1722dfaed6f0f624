//! Finds and removes the resident pages of discarded ranges. See `journal/design/large-discards.md`.
//!
//! The frames are hashed, so they have no order to search. A short range is probed page by page. For
//! a long one, one pass without the lock lists the resident pages, and later ranges share that list
//! while the pool logs the pages that it links. So a cache without long discards keeps no order.

use std::collections::BTreeSet;

use parking_lot::MutexGuard;
use porthold_core::{PageId, PageRange};

use crate::history::to_inclusive;
use crate::inner::CacheInner;
use crate::pool::FramePool;

/// Pages looked up for each hold of the lock.
const CHUNK_PAGES: usize = 256;
/// Bounds the average number of probes for each replayed change.
const PROBES_PER_CHANGE: u64 = 32;
/// A pass visits this many frames in the time of one probe.
const FRAMES_PER_PROBE: u64 = 8;

pub(crate) struct Discarder {
    /// The pages that may be probed before a pass is cheaper.
    probe_budget: u64,
    /// With the pool's link log, a superset of the resident pages.
    index: Option<PageIndex>,
}

impl Discarder {
    pub(crate) fn new() -> Self {
        Self { probe_budget: u64::MAX, index: None }
    }

    /// Accounts for `change_count` replayed changes. Returns the index if it is out of date, for the
    /// caller to drop without the lock.
    pub(crate) fn count_changes(
        &mut self,
        pool: &FramePool,
        change_count: usize,
    ) -> Option<PageIndex> {
        let limit = (u64::from(pool.allocated_count()) / FRAMES_PER_PROBE).max(PROBES_PER_CHANGE);
        let added_budget = PROBES_PER_CHANGE * change_count as u64;
        self.probe_budget = self.probe_budget.saturating_add(added_budget).min(limit);
        self.index.take_if(|_| !pool.is_logging_links())
    }

    /// Removes the pages of `range`. The history must already hold the discard, so that no older
    /// image of them is installed between two holds of the lock (invariant 5).
    pub(crate) fn remove_range(&mut self, cache: &CacheInner, range: PageRange) {
        if let Some(remaining_budget) = self.probe_budget.checked_sub(range.count) {
            self.probe_budget = remaining_budget;
            let pages = (0..range.count).map_while(|index| range.first.0.checked_add(index));
            return remove_pages(cache, pages.map(PageId));
        }
        let (linked_pages, frame_count) = {
            let pool = &mut cache.state.lock().pool;
            (pool.drain_link_log(), pool.allocated_count())
        };
        let pages = match (&mut self.index, linked_pages) {
            (Some(index), Some(linked_pages)) => index.extract_range(linked_pages, range),
            _ => {
                // A frame that changes during the pass is in the link log, which has just begun.
                let mut unsorted: Vec<_> =
                    cache.context.frames.list_pages(frame_count).map(|(_, page)| page).collect();
                let pages = unsorted.extract_if(.., |&mut page| range.contains(page)).collect();
                self.index = Some(PageIndex { unsorted, sorted: BTreeSet::new() });
                cache.state.lock().pool.discard_visit_count += u64::from(frame_count);
                pages
            }
        };
        remove_pages(cache, pages.into_iter());
    }
}

fn remove_pages(cache: &CacheInner, pages: impl Iterator<Item = PageId> + Clone) {
    let mut pages = pages.peekable();
    while pages.peek().is_some() {
        cache.context.frames.prefetch_headers(pages.clone().take(CHUNK_PAGES));
        let mut state = cache.state.lock();
        pages.by_ref().take(CHUNK_PAGES).for_each(|page| state.pool.discard_page(page));
        if pages.peek().is_some() {
            MutexGuard::unlock_fair(state);
        }
    }
}

/// A set of pages that is sorted only when a second range is taken from it.
pub(crate) struct PageIndex {
    unsorted: Vec<PageId>,
    sorted: BTreeSet<PageId>,
}

impl PageIndex {
    /// Adds `new_pages`, and then removes and returns the pages of `range`.
    fn extract_range(&mut self, new_pages: Vec<PageId>, range: PageRange) -> Vec<PageId> {
        if !self.unsorted.is_empty() {
            self.sorted = std::mem::take(&mut self.unsorted).into_iter().collect();
        }
        self.sorted.extend(new_pages);
        let Some(pages) = to_inclusive(range) else { return Vec::new() };
        self.sorted.extract_if(PageId(*pages.start())..=PageId(*pages.end()), |_| true).collect()
    }
}
