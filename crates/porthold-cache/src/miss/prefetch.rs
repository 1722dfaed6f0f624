//! Background loads of pages that no read waits for: prefetch, readahead and prewarm.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Error, PageId, Priority, Result};
use slab::Slab;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::admission::admit_read;
use super::completion::send_requests;
use super::inbox::{Inbox, Outcome, Waiter};
use super::load::Load;
use super::table::RequestList;
use crate::eviction::Placement;
use crate::metrics::Counter;
use crate::{Cache, ReadOptions, ReadSource};

const MAX_QUEUE_LENGTH: usize = 1 << 16;
const MAX_CONCURRENT_PREFETCHES: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PREWARM_ATTEMPTS: u32 = 6;

#[derive(Default)]
pub(crate) struct Prefetcher {
    queue: Mutex<PrefetchQueue>,
    has_pages: Notify,
}

#[derive(Default)]
struct PrefetchQueue {
    pages: VecDeque<(PageId, Placement)>,
    has_task: bool,
}

impl Prefetcher {
    /// Queues the `pages` that fit, for one task that runs while any are queued or loading.
    pub(crate) fn enqueue(
        &self,
        cache: &Cache,
        pages: impl IntoIterator<Item = PageId>,
        placement: Placement,
    ) {
        let mut queue = self.queue.lock();
        let free_length = MAX_QUEUE_LENGTH - queue.pages.len();
        queue.pages.extend(pages.into_iter().take(free_length).map(|page| (page, placement)));
        let has_task = std::mem::replace(&mut queue.has_task, true);
        drop(queue);
        if has_task {
            self.has_pages.notify_one();
        } else {
            cache.0.runtime.spawn(run_prefetches(cache.clone()));
        }
    }

    /// Returns the next page. Without one, a task that `is_idle` must end.
    fn take_page(&self, is_idle: bool) -> Option<(PageId, Placement)> {
        let mut queue = self.queue.lock();
        queue.has_task = !(is_idle && queue.pages.is_empty());
        queue.pages.pop_front()
    }
}

async fn run_prefetches(cache: Cache) {
    let (prefetcher, mut loads) = (&cache.0.prefetcher, BackgroundLoads::new(&cache));
    loop {
        // A failed prefetch costs a later miss and nothing else.
        loads.failures.clear();
        if loads.pending.len() == MAX_CONCURRENT_PREFETCHES {
            loads.wait_for_outcome().await;
        } else if let Some((page, placement)) = prefetcher.take_page(loads.pending.is_empty()) {
            loads.start_load(Attempt { page, failure_count: 0 }, placement).await;
        } else if loads.pending.is_empty() {
            return;
        } else {
            tokio::select! {
                biased;
                () = prefetcher.has_pages.notified() => {}
                () = loads.wait_for_outcome() => {}
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Attempt {
    page: PageId,
    failure_count: u32,
}

/// The loads that one task has started.
struct BackgroundLoads<'a> {
    cache: &'a Cache,
    inbox: Arc<Inbox>,
    pending: Slab<Attempt>,
    failures: Vec<(Attempt, Error)>,
}

impl<'a> BackgroundLoads<'a> {
    fn new(cache: &'a Cache) -> Self {
        Self { cache, inbox: Arc::default(), pending: Slab::new(), failures: Vec::new() }
    }

    async fn start_load(&mut self, attempt: Attempt, placement: Placement) {
        tokio::task::coop::consume_budget().await;
        // Caching the page now would evict another from a cache that is still growing.
        while self.cache.0.state.lock().pool.is_memory_pending() {
            sleep(Duration::from_millis(2)).await;
        }
        let mut requests = RequestList::new();
        if let Err(error) = self.register_load(attempt, placement, &mut requests) {
            self.failures.push((attempt, error));
        }
        send_requests(self.cache, &mut requests);
    }

    /// Does nothing if the page is resident, is being loaded or would have to wait.
    fn register_load(
        &mut self,
        attempt @ Attempt { page, .. }: Attempt,
        placement: Placement,
        requests: &mut RequestList,
    ) -> Result<()> {
        let (shared, snapshot, now) = (&*self.cache.0, self.cache.snapshot(), Instant::now());
        let options = ReadOptions { deadline: now + TIMEOUT, priority: Priority::Prefetch };
        let state = &mut *shared.state.lock();
        if state.pool.find_current_frame(page).is_some() || state.loads.is_loading(page) {
            return Ok(());
        }
        admit_read(snapshot, state, [page].into_iter(), options, now)?;
        let load = Load::new(shared, state, page, snapshot.lsn, options);
        if load.plan.applied_lsn.is_some() && load.predict_source() == ReadSource::Wait {
            return Ok(());
        }
        let (inbox, miss_index) = (self.inbox.clone(), self.pending.vacant_key());
        let waiter = Waiter { inbox, miss_index, lsn: snapshot.lsn, range: 0..0 };
        state.loads.start_load(shared, (load, placement), waiter, now, requests)?;
        self.pending.insert(attempt);
        let counter = match placement {
            Placement::Ordinary => Counter::PrefetchLoads,
            Placement::Scan => Counter::ReadaheadLoads,
            Placement::Hot => Counter::PrewarmLoads,
        };
        shared.metrics.add(counter, 1);
        Ok(())
    }

    /// Waits until at least one load has ended. Cancel safe.
    async fn wait_for_outcome(&mut self) {
        let initial_count = self.pending.len();
        poll_fn(|context| {
            let mut pending_count = initial_count;
            self.inbox.drain_outcomes(context.waker(), &mut pending_count, 1, |index, outcome| {
                let attempt = self.pending.remove(index);
                if let Outcome::Failed(error) = outcome {
                    self.failures.push((attempt, *error));
                }
            });
            if pending_count < initial_count { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Waits for the pending loads and for a backoff. Returns the failed attempts to repeat.
    async fn wait_for_retries(&mut self) -> Vec<Attempt> {
        while !self.pending.is_empty() {
            self.wait_for_outcome().await;
        }
        let (mut retries, mut backoff_ms) = (Vec::new(), 0);
        for (Attempt { page, failure_count }, error) in self.failures.drain(..) {
            if let Some(delay_ms) = get_retry_delay_ms(&error)
                && failure_count + 1 < MAX_PREWARM_ATTEMPTS
            {
                backoff_ms = backoff_ms.max(delay_ms << failure_count);
                retries.push(Attempt { page, failure_count: failure_count + 1 });
            }
        }
        if backoff_ms > 0 {
            sleep(Duration::from_millis(backoff_ms.into())).await;
        }
        retries
    }
}

fn get_retry_delay_ms(error: &Error) -> Option<u32> {
    match *error {
        Error::Overloaded { retry_after_ms } => Some(retry_after_ms.clamp(5, 100)),
        Error::Unavailable(_) => Some(100),
        _ => None,
    }
}

impl Cache {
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
        let (mut pages, mut loads) = (pages.into_iter().fuse(), BackgroundLoads::new(self));
        let mut retries = VecDeque::new();
        loop {
            loads.failures.retain(|(_, error)| get_retry_delay_ms(error).is_some());
            if !loads.failures.is_empty() {
                retries.extend(loads.wait_for_retries().await);
            } else if loads.pending.len() < concurrency.max(1)
                && let Some(attempt) = (retries.pop_front())
                    .or_else(|| Some(Attempt { page: pages.next()?, failure_count: 0 }))
            {
                loads.start_load(attempt, Placement::Hot).await;
            } else if loads.pending.is_empty() {
                return;
            } else {
                loads.wait_for_outcome().await;
            }
        }
    }
}
