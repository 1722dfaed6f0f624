//! What a caller needs to keep a cache warm: its hot pages, and whether it has room for more.

use std::time::Duration;

use porthold_core::PageId;

use crate::Cache;
use crate::eviction::Placement;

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
    /// The most pages that it can hold.
    pub capacity_pages: usize,
    /// The pages that it holds.
    pub resident_pages: usize,
    /// Whether it started with the pages of an earlier process.
    pub is_restored: bool,
    /// The moving average of the latency of successful fetches.
    pub fetch_latency: Duration,
    /// Whether the page service recently refused the fetch of a read or a commit.
    pub is_overloaded: bool,
}

impl Cache {
    /// Lists the resident pages. Blocks for a scan of the frames.
    pub fn list_hot_pages(&self) -> HotSet {
        let mut pages = Vec::with_capacity(self.get_status().resident_pages);
        self.sweep_frames(0, |pool, frames| pages.extend(pool.list_pages(frames)));
        // The sort is stable: in a cache that filled from cold, hotter pages have lower frames.
        pages.sort_by_key(|&(frequency, _)| std::cmp::Reverse(frequency));
        HotSet {
            reused_count: pages
                .partition_point(|&(frequency, _)| frequency >= Placement::Hot as u8),
            pages: pages.into_iter().map(|(_, page)| page).collect(),
        }
    }

    /// Returns the current status.
    pub fn get_status(&self) -> CacheStatus {
        let (fetch_latency, is_overloaded) = self.0.admission.get_load();
        let pool = &self.0.state.lock().pool;
        CacheStatus {
            capacity_pages: pool.frame_limit() as usize,
            resident_pages: pool.resident_count() as usize,
            is_restored: pool.is_restored(),
            fetch_latency,
            is_overloaded,
        }
    }
}
