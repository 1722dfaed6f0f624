//! Background loads of pages that nothing waits for: prefetch, readahead and prewarm.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use porthold_core::{Error, PageId, Priority, Result};
use tokio::time::Instant;

use super::flight::{Load, SharedLoad};
use super::load::LoadPlan;
use crate::eviction::Placement;
use crate::metrics::Counter;
use crate::{Cache, ReadOptions};

const MAX_QUEUE_LENGTH: usize = 1 << 16;
const MAX_WORKER_COUNT: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PREWARM_ATTEMPTS: u32 = 6;

#[derive(Default)]
pub(crate) struct Prefetcher(Mutex<PrefetchQueue>);

#[derive(Default)]
struct PrefetchQueue {
    pages: VecDeque<(PageId, Placement)>,
    worker_count: usize,
}

impl Prefetcher {
    /// Queues the `pages` that fit, and starts workers for them.
    pub(crate) fn enqueue(
        &self,
        cache: &Cache,
        pages: impl IntoIterator<Item = PageId>,
        placement: Placement,
    ) {
        let mut queue = self.0.lock();
        let free_length = MAX_QUEUE_LENGTH - queue.pages.len();
        queue.pages.extend(pages.into_iter().take(free_length).map(|page| (page, placement)));
        let new_worker_count = queue.pages.len().min(MAX_WORKER_COUNT - queue.worker_count);
        queue.worker_count += new_worker_count;
        drop(queue);
        for _ in 0..new_worker_count {
            cache.0.runtime.spawn(run_worker(cache.clone()));
        }
    }

    /// Returns the next page, or retires the calling worker.
    fn take_page(&self) -> Option<(PageId, Placement)> {
        let mut queue = self.0.lock();
        let page = queue.pages.pop_front();
        queue.worker_count -= usize::from(page.is_none());
        page
    }
}

async fn run_worker(cache: Cache) {
    while let Some((page, placement)) = cache.0.prefetcher.take_page() {
        // A failed prefetch costs a later miss and nothing else.
        let _ = cache.load_in_background(page, placement).await;
    }
}

impl Cache {
    /// Starts a load of `page`, unless it is resident, is being loaded or would have to wait.
    fn start_background_load(
        &self,
        page: PageId,
        placement: Placement,
        options: ReadOptions,
    ) -> Option<SharedLoad> {
        let (lsn, now) = (self.visible_lsn(), Instant::now());
        let state = &mut *self.0.state.lock();
        if state.pool.find_current_frame(page).is_some() || state.flights.contains(page) {
            return None;
        }
        let plan = LoadPlan::new(&self.0, state, page, lsn, options);
        (!plan.is_waiting())
            .then(|| Load::register(state, plan, placement, now).into_future(self, state, None))
    }

    async fn load_in_background(&self, page: PageId, placement: Placement) -> Result<()> {
        tokio::task::coop::consume_budget().await;
        // Caching the page now would evict another from a cache that is still growing.
        while self.0.state.lock().pool.is_memory_pending() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        let options =
            ReadOptions { deadline: Instant::now() + TIMEOUT, priority: Priority::Prefetch };
        let Some(load) = self.start_background_load(page, placement, options) else {
            return Ok(());
        };
        let counter = match placement {
            Placement::Ordinary => Counter::PrefetchLoads,
            Placement::Scan => Counter::ReadaheadLoads,
            Placement::Hot => Counter::PrewarmLoads,
        };
        self.0.metrics.add(counter, 1);
        load.await.map(drop)
    }

    /// Loads `pages` in the background, at the lowest priority. It is a hint: pages are skipped
    /// under overload.
    pub fn prefetch(&self, pages: impl IntoIterator<Item = PageId>) {
        self.0.prefetcher.enqueue(self, pages, Placement::Ordinary);
    }

    /// Loads `pages`, such as another cache's [`Self::list_hot_pages`], in order and at the lowest
    /// priority, with at most `concurrency` fetches in flight. Stops when the cache is full, so it
    /// displaces nothing. Cancel safe.
    pub async fn prewarm(&self, pages: impl IntoIterator<Item = PageId>, concurrency: usize) {
        let has_free_frame = |_: &PageId| self.0.state.lock().pool.has_free_frame();
        self.load_pages(pages.into_iter().take_while(has_free_frame), concurrency).await;
    }

    /// Loads `pages` as [`Self::prewarm`] does, but evicts other pages if the cache is full.
    pub async fn load_pages(&self, pages: impl IntoIterator<Item = PageId>, concurrency: usize) {
        let load_page = |page| async move {
            for attempt in 0..MAX_PREWARM_ATTEMPTS {
                let delay_ms = match self.load_in_background(page, Placement::Hot).await {
                    Err(Error::Overloaded { retry_after_ms }) => retry_after_ms.clamp(5, 100),
                    Err(Error::Unavailable(_)) => 100,
                    _ => return,
                };
                tokio::time::sleep(Duration::from_millis(u64::from(delay_ms) << attempt)).await;
            }
        };
        stream::iter(pages).for_each_concurrent(concurrency.max(1), load_page).await;
    }
}
