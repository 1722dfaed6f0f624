//! Background loads of pages that no read waits for: prefetch, readahead and prewarm.
//! Each is a read of no bytes at the lowest priority.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use porthold_core::{Error, Lsn, PageId, Priority, Result};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::attempt::Miss;
use super::pending::PendingRead;
use crate::eviction::Placement;
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::miss::JoinPolicy;
use crate::read_options::{ReadOptions, Slice};
use crate::read_source::ReadSource;

const MAX_QUEUE_LENGTH: usize = 1 << 16;
const MAX_CONCURRENT_PREFETCHES: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PREWARM_ATTEMPTS: u32 = 6;

/// A page to load into a cache, and how it enters.
type Prefetch = (Arc<CacheInner>, PageId, Placement);

/// Starts the task that loads the pages sent to the returned queue. It ends with `cache`.
pub(crate) fn spawn_prefetcher(cache: Weak<CacheInner>) -> mpsc::Sender<(PageId, Placement)> {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUE_LENGTH);
    let add_cache = move |(page, placement)| Some((cache.upgrade()?, page, placement));
    let pages = stream::poll_fn(move |context| {
        receiver.poll_recv(context).map(|queued| queued.and_then(&add_cache))
    });
    tokio::spawn(load_concurrently(pages, MAX_CONCURRENT_PREFETCHES));
    sender
}

pub(crate) async fn load_concurrently(pages: impl Stream<Item = Prefetch>, limit: usize) {
    let loads = pages.then(|(cache, page, placement)| async move {
        tokio::task::coop::consume_budget().await;
        // Caching the page now would evict another from a cache that is still growing.
        while cache.state.lock().pool.is_memory_pending() {
            sleep(Duration::from_millis(2)).await;
        }
        (cache, page, placement)
    });
    loads.for_each_concurrent(limit, load_with_retries).await;
}

async fn load_with_retries((cache, page, placement): Prefetch) {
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
async fn load_page(cache: &Arc<CacheInner>, page: PageId, placement: Placement) -> Result<()> {
    let context = &cache.context;
    let lsn = context.get_visible_lsn();
    let options = ReadOptions { deadline: Instant::now() + TIMEOUT, priority: Priority::Prefetch };
    {
        let state = &mut *cache.state.lock();
        if state.pool.find_current_frame(page).is_some() || state.loads.find_load(page).is_some() {
            return Ok(());
        }
        let load = state.plan_load(context, page, lsn, options);
        if load.plan.applied_lsn.is_some() && load.predict_source() == ReadSource::Wait {
            return Ok(());
        }
    }
    let page_lsns = &mut [Lsn(0)];
    let mut miss = Miss::new(Slice { page, offset: 0, length: 0 }, 0, 0);
    // As a later attempt, it does not count as a miss.
    miss.policy = JoinPolicy::NotWeaker;
    miss.candidates = context.copy_sources.find_candidates(page, None);
    let mut read =
        PendingRead::start(cache, lsn, vec![miss], placement, options, &mut [], page_lsns)?;
    let counter = match placement {
        Placement::Ordinary => Counter::PrefetchLoads,
        Placement::Scan => Counter::ReadaheadLoads,
        Placement::Hot | Placement::HotWithoutEviction => Counter::PrewarmLoads,
    };
    context.metrics.add(counter, 1);
    poll_fn(|context| read.poll_result(context, &mut [], page_lsns)).await
}
