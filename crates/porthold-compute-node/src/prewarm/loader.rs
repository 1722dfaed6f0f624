//! Loads a list of pages in rounds that a [`Pacer`] sizes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use porthold_cache::{Cache, CacheStatus};
use porthold_core::PageId;
use tokio::time::{Instant, sleep};

use super::add_jitter;
use super::pacer::{Pacer, PeerWindow, Round};

#[derive(Clone, Copy)]
pub(crate) struct LoadOptions {
    /// Otherwise loading stops when the cache is full.
    pub(crate) may_evict: bool,
    /// Whether other replicas have the pages, so that the page service's congestion is no reason to wait.
    pub(crate) is_from_peers: bool,
}

/// The counters of the lists that one task loads.
#[derive(Default)]
pub(crate) struct PacedLoader {
    pub(crate) loaded_lists: AtomicU64,
    pub(crate) backoffs: AtomicU64,
    /// A gauge: the pages of the current list that are still to be loaded.
    pub(crate) pending_pages: AtomicU64,
}

impl PacedLoader {
    /// Loads `pages` in order. Cancel safe, except that `pending_pages` keeps its last value.
    pub(crate) async fn load_pages(
        &self,
        cache: &Cache,
        mut pages: &[PageId],
        options: LoadOptions,
    ) {
        let LoadOptions { may_evict, is_from_peers } = options;
        let mut peer_window = PeerWindow::default();
        let mut pacer = Pacer::new();
        loop {
            self.pending_pages.store(pages.len() as u64, Relaxed);
            let round_size = pacer.round_pages().min(pages.len());
            let round_pages = pages[..round_size].iter().copied();
            pages = &pages[round_size..];
            let max_concurrency = if is_from_peers { peer_window.get_size() } else { usize::MAX };
            let start = Instant::now();
            if may_evict {
                cache.load_pages(round_pages, round_size.min(max_concurrency)).await;
            } else {
                cache.prewarm(round_pages, round_size.min(max_concurrency)).await;
            }
            let CacheStatus {
                capacity_pages, resident_pages, fetch_latency, is_overloaded, ..
            } = cache.get_status();
            if pages.is_empty() || (!may_evict && resident_pages >= capacity_pages) {
                break;
            }
            let elapsed = start.elapsed();
            if is_from_peers {
                peer_window.record_round(round_size, elapsed);
                pacer.grow_round(elapsed);
            } else if pacer.record_round(Round { elapsed, fetch_latency, is_overloaded }) {
                self.backoffs.fetch_add(1, Relaxed);
            }
            sleep(add_jitter(pacer.delay())).await;
        }
        self.pending_pages.store(0, Relaxed);
        self.loaded_lists.fetch_add(1, Relaxed);
    }
}
