//! Background loads of pages that no read waits for: prefetch, readahead and prewarm.
//! Each is a read of no bytes at the lowest priority.

use std::future::poll_fn;
use std::sync::Weak;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use porthold_core::{Error, Lsn, PageId, Priority, Result};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::load::Load;
use super::read::Miss;
use super::sharing::JoinPolicy;
use crate::cache::Shared;
use crate::eviction::Placement;
use crate::metrics::Counter;
use crate::{Cache, PendingRead, ReadOptions, ReadSource, Slice};

const MAX_QUEUE_LENGTH: usize = 1 << 16;
const MAX_CONCURRENT_PREFETCHES: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PREWARM_ATTEMPTS: u32 = 6;

/// The queue of prefetch and readahead.
pub(crate) struct Prefetcher(mpsc::Sender<(PageId, Placement)>);

impl Prefetcher {
    /// Starts the task that loads the queued pages. It ends with the cache.
    pub(crate) fn new(shared: Weak<Shared>) -> Self {
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUE_LENGTH);
        let add_cache = move |(page, placement)| Some((Cache(shared.upgrade()?), page, placement));
        let pages = stream::poll_fn(move |context| {
            receiver.poll_recv(context).map(|queued| queued.and_then(&add_cache))
        });
        tokio::spawn(load_concurrently(pages, MAX_CONCURRENT_PREFETCHES));
        Self(sender)
    }

    /// Queues the `pages` that fit.
    pub(crate) fn enqueue(&self, pages: impl IntoIterator<Item = PageId>, placement: Placement) {
        pages.into_iter().try_for_each(|page| self.0.try_send((page, placement))).ok();
    }
}

async fn load_concurrently(pages: impl Stream<Item = (Cache, PageId, Placement)>, limit: usize) {
    let loads = pages.then(|(cache, page, placement)| async move {
        tokio::task::coop::consume_budget().await;
        // Caching the page now would evict another from a cache that is still growing.
        while cache.0.state.lock().pool.is_memory_pending() {
            sleep(Duration::from_millis(2)).await;
        }
        (cache, page, placement)
    });
    loads.for_each_concurrent(limit, load_with_retries).await;
}

async fn load_with_retries((cache, page, placement): (Cache, PageId, Placement)) {
    for failure_count in 0.. {
        let delay_ms = match load_page(&cache, page, placement).await {
            // A failed prefetch costs a later miss and nothing else.
            _ if matches!(placement, Placement::Ordinary | Placement::Scan)
                || failure_count + 1 == MAX_PREWARM_ATTEMPTS =>
            {
                return;
            }
            Err(Error::Overloaded { retry_after_ms }) => retry_after_ms.clamp(5, 100),
            Err(Error::Unavailable(_)) => 100,
            _ => return,
        };
        sleep(Duration::from_millis(u64::from(delay_ms) << failure_count)).await;
    }
}

/// Does nothing if `page` is resident, is being loaded or would have to wait.
async fn load_page(cache: &Cache, page: PageId, placement: Placement) -> Result<()> {
    let (shared, snapshot) = (&*cache.0, cache.snapshot());
    let options = ReadOptions { deadline: Instant::now() + TIMEOUT, priority: Priority::Prefetch };
    {
        let state = &mut *shared.state.lock();
        if state.pool.find_current_frame(page).is_some() || state.loads.find_load(page).is_some() {
            return Ok(());
        }
        let load = Load::new(shared, state, page, snapshot.lsn, options);
        if load.plan.applied_lsn.is_some() && load.predict_source() == ReadSource::Wait {
            return Ok(());
        }
    }
    let (mut miss, page_lsns) =
        (Miss::new(Slice { page, offset: 0, length: 0 }, 0, 0), &mut [Lsn(0)]);
    // As a later attempt, it does not count as a miss.
    miss.policy = JoinPolicy::NotWeaker;
    let mut read =
        PendingRead::start(snapshot, vec![miss], placement, options, (&mut [], page_lsns))?;
    let counter = match placement {
        Placement::Ordinary => Counter::PrefetchLoads,
        Placement::Scan => Counter::ReadaheadLoads,
        Placement::Hot | Placement::HotWithoutEviction => Counter::PrewarmLoads,
    };
    shared.metrics.add(counter, 1);
    poll_fn(|context| read.poll_result(context, &mut [], page_lsns)).await
}

impl Cache {
    /// Loads `pages` in the background, at the lowest priority. It is a hint: pages are skipped
    /// under overload.
    pub fn prefetch(&self, pages: impl IntoIterator<Item = PageId>) {
        self.0.prefetcher.enqueue(pages, Placement::Ordinary);
    }

    /// Loads `pages`, such as another cache's [`Self::list_hot_pages`], in order and at the lowest
    /// priority, with at most `concurrency` fetches in flight. Stops when the cache is full, so it
    /// displaces nothing. Cancel safe.
    pub async fn prewarm(&self, pages: impl IntoIterator<Item = PageId>, concurrency: usize) {
        let has_free_frame = |_: &PageId| self.0.state.lock().pool.has_free_frame();
        let pages = stream::iter(pages.into_iter().take_while(has_free_frame));
        let pages = pages.map(|page| (self.clone(), page, Placement::HotWithoutEviction));
        load_concurrently(pages, concurrency.max(1)).await;
    }

    /// Loads `pages` as [`Self::prewarm`] does, but evicts other pages if the cache is full.
    pub async fn load_pages(&self, pages: impl IntoIterator<Item = PageId>, concurrency: usize) {
        let pages = stream::iter(pages).map(|page| (self.clone(), page, Placement::Hot));
        load_concurrently(pages, concurrency.max(1)).await;
    }
}
