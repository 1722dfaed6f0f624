//! What a caller needs to keep a cache warm: its hot pages, and whether it has room for more.

use std::time::Duration;

use porthold_core::PageId;

use crate::cache::Cache;
use crate::eviction::Placement;
use crate::frames::FREQUENCY_COUNT;
use crate::pool::SWEEP_CHUNK_FRAMES;
use crate::state::CacheState;

/// The resident pages of a cache.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HotSet {
    /// The pages, most used first.
    pub pages: Vec<PageId>,
    /// How many of the first `pages` are known to be in repeated use.
    pub reused_count: usize,
}

/// A cache's occupancy, and the load on its miss path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheStatus {
    /// The pages that it holds when full. It may hold up to 15 more between two evictions.
    pub capacity_pages: usize,
    /// The pages that it holds.
    pub resident_pages: usize,
    /// Whether it started with the pages of an earlier process.
    pub is_restored: bool,
    /// Whether it is still checking pages from before a restart or a skip, and may drop them all.
    pub is_revalidating: bool,
    /// The moving average of the latency of successful fetches that did not queue.
    pub fetch_latency: Duration,
    /// Whether recent fetches have queued on the network or at the page service.
    pub is_overloaded: bool,
}

impl Cache {
    /// Lists the resident pages. Blocks for a scan of the frames, which holds no lock.
    pub fn list_hot_pages(&self) -> HotSet {
        let frame_count = self.0.state.lock().pool.allocated_count();
        // Each group keeps frame order: in a cache that filled from cold, hotter pages come first.
        let mut groups: [Vec<PageId>; FREQUENCY_COUNT] = Default::default();
        for (frequency, page) in self.0.context.frames.list_pages(0..frame_count) {
            groups[usize::from(frequency).min(FREQUENCY_COUNT - 1)].push(page);
        }
        let reused_count = groups[Placement::Hot as usize..].iter().map(Vec::len).sum();
        groups.reverse();
        HotSet { reused_count, pages: groups.concat() }
    }

    /// Returns whether a read of the newest version of `page` would probably hit. It takes no lock, and
    /// does not count as a use.
    pub fn is_resident(&self, page: PageId) -> bool {
        self.0.context.frames.is_hit(page)
    }

    /// Makes `pages` count as read at most once, and as copies if a [`CopySource`](crate::CopySource)
    /// now keeps them. Call it for pages that another cache has taken over. It blocks for a long list.
    pub fn demote_pages(&self, pages: &[PageId]) {
        let mut chunks = pages.chunks(SWEEP_CHUNK_FRAMES as usize);
        self.run_steps(|pool| {
            let chunk = chunks.next().unwrap_or_default();
            pool.table().prefetch_headers(chunk.iter().copied());
            chunk.iter().for_each(|&page| pool.demote_page(page));
            chunks.len() > 0
        });
    }

    /// Returns the current status.
    pub fn get_status(&self) -> CacheStatus {
        let CacheState { pool, loads, .. } = &*self.0.state.lock();
        CacheStatus {
            capacity_pages: pool.count_usable_frames() as usize,
            resident_pages: pool.resident_count() as usize,
            is_restored: pool.has_inherited_frames(),
            is_revalidating: pool.is_revalidating(),
            fetch_latency: loads.congestion.get_fetch_latency(),
            is_overloaded: loads.congestion.are_fetches_late(Duration::ZERO),
        }
    }
}
