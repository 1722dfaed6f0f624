//! Finds and removes the resident pages of discarded ranges. See `journal/design/large-discards.md`.
//!
//! The frames are hashed, so they have no order to search. A short range is probed page by page. For
//! a long one, one pass without the lock lists the resident pages, and later ranges share that list
//! while the pool logs the pages that it links. So a cache without long discards keeps no order.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, btree_set};
use std::ops::RangeInclusive;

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
/// The probes, or the work of as many, between two yields. They take about 0.5 ms.
const PROBES_PER_YIELD: usize = 4096;
/// The frames of which a pass makes one run.
const RUN_FRAMES: u32 = 16_384;

/// Lets the runtime's other tasks run during the discards of one call.
pub(crate) struct YieldCounter {
    may_yield: bool,
    probe_count: usize,
}

impl YieldCounter {
    /// Unless `may_yield`, every future that uses it is ready at once.
    pub(crate) fn new(may_yield: bool) -> Self {
        Self { may_yield, probe_count: 0 }
    }

    async fn count_probes(&mut self, probe_count: usize) {
        self.probe_count += probe_count;
        if self.may_yield && self.probe_count >= PROBES_PER_YIELD {
            self.probe_count = 0;
            tokio::task::yield_now().await;
        }
    }
}

pub(crate) struct Discarder {
    /// The pages that may be probed before a pass is cheaper.
    probe_budget: u64,
    /// With the pool's link log, a superset of the resident pages.
    index: Option<PageIndex>,
    /// The rest of an index that is out of date. It is freed a part at a time.
    obsolete_pages: btree_set::IntoIter<PageId>,
}

impl Discarder {
    pub(crate) fn new() -> Self {
        Self { probe_budget: u64::MAX, index: None, obsolete_pages: Default::default() }
    }

    /// Accounts for `change_count` replayed changes. Returns the index if it is out of date, for the
    /// caller to pass to [`Self::free_index`] without the lock.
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

    /// Starts freeing `index`, or continues with an earlier one.
    pub(crate) fn free_index(&mut self, index: Option<PageIndex>) {
        if let Some(index) = index {
            self.obsolete_pages = index.sorted.into_iter();
        }
        self.obsolete_pages.nth(PROBES_PER_YIELD);
    }

    /// Removes the pages of `range`. The history must already hold the discard, so that no older
    /// image of them is installed between two holds of the lock (invariant 5).
    pub(crate) async fn remove_range(
        &mut self,
        cache: &CacheInner,
        range: PageRange,
        yields: &mut YieldCounter,
    ) {
        let Some(range_numbers) = to_inclusive(range) else { return };
        if let Some(remaining_budget) = self.probe_budget.checked_sub(range.count) {
            self.probe_budget = remaining_budget;
            return remove_pages(cache, range_numbers.map(PageId), yields).await;
        }
        let (linked_pages, frame_count) = {
            let pool = &mut cache.state.lock().pool;
            (pool.drain_link_log(), pool.allocated_count())
        };
        let range = PageId(*range_numbers.start())..=PageId(*range_numbers.end());
        // A cancellation drops the index, which is incomplete meanwhile.
        let index = match (self.index.take(), linked_pages) {
            (Some(mut index), Some(mut linked_pages)) => {
                index.merge_runs(yields).await;
                while let Some(page) = linked_pages.pop_front() {
                    index.sorted.insert(page);
                    yields.count_probes(1).await;
                }
                let extract_page = || index.sorted.extract_if(range.clone(), |_| true).next();
                remove_pages(cache, std::iter::from_fn(extract_page), yields).await;
                index
            }
            (old_index, _) => {
                self.free_index(old_index);
                run_pass(cache, frame_count, range, yields).await
            }
        };
        self.index = Some(index);
    }
}

/// Removes the pages of `range` from the frames below `frame_count`, and returns the other pages. A frame
/// that changes meanwhile is in the link log, which has just begun.
async fn run_pass(
    cache: &CacheInner,
    frame_count: u32,
    range: RangeInclusive<PageId>,
    yields: &mut YieldCounter,
) -> PageIndex {
    let mut runs = Vec::new();
    for start in (0..frame_count).step_by(RUN_FRAMES as usize) {
        let frames = start..frame_count.min(start + RUN_FRAMES);
        let probe_count = frames.len() / FRAMES_PER_PROBE as usize;
        let mut run = Vec::from_iter(cache.context.frames.list_pages(frames).map(|(_, page)| page));
        let pages = Vec::from_iter(run.extract_if(.., |page| range.contains(page)));
        runs.push(run);
        yields.count_probes(probe_count).await;
        remove_pages(cache, pages.into_iter(), yields).await;
    }
    cache.state.lock().pool.discard_visit_count += u64::from(frame_count);
    PageIndex { runs, sorted: BTreeSet::new() }
}

async fn remove_pages(
    cache: &CacheInner,
    mut pages: impl Iterator<Item = PageId>,
    yields: &mut YieldCounter,
) {
    loop {
        let chunk = Vec::from_iter(pages.by_ref().take(CHUNK_PAGES));
        if chunk.is_empty() {
            return;
        }
        remove_chunk(cache, &chunk);
        yields.count_probes(chunk.len()).await;
    }
}

fn remove_chunk(cache: &CacheInner, pages: &[PageId]) {
    cache.context.frames.prefetch_headers(pages.iter().copied());
    let mut state = cache.state.lock();
    pages.iter().for_each(|&page| state.pool.discard_page(page));
    if pages.len() == CHUNK_PAGES {
        MutexGuard::unlock_fair(state);
    }
}

/// A set of pages that is sorted only when a second range is taken from it.
pub(crate) struct PageIndex {
    /// The pages of a pass, unsorted.
    runs: Vec<Vec<PageId>>,
    sorted: BTreeSet<PageId>,
}

impl PageIndex {
    /// Moves the runs to `sorted`. Insertion in ascending order misses no CPU cache.
    async fn merge_runs(&mut self, yields: &mut YieldCounter) {
        let mut runs = Vec::new();
        let mut heads = BinaryHeap::new();
        for mut run in std::mem::take(&mut self.runs) {
            run.sort_unstable();
            yields.count_probes(run.len() / FRAMES_PER_PROBE as usize).await;
            let mut pages = run.into_iter();
            heads.extend(pages.next().map(|page| Reverse((page, runs.len()))));
            runs.push(pages);
        }
        while let Some(Reverse((page, run_index))) = heads.pop() {
            self.sorted.insert(page);
            heads.extend(runs[run_index].next().map(|page| Reverse((page, run_index))));
            yields.count_probes(1).await;
        }
    }
}
