//! Background loads of pages that nothing waits for.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{PageId, Priority};
use tokio::time::Instant;

use crate::{Cache, ReadOptions};

const MAX_QUEUE_LENGTH: usize = 1 << 16;
const MAX_WORKER_COUNT: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Prefetcher(Mutex<PrefetchQueue>);

#[derive(Default)]
struct PrefetchQueue {
    pages: VecDeque<PageId>,
    worker_count: usize,
}

impl Prefetcher {
    /// Queues the `pages` that fit, and starts workers for them.
    pub(crate) fn enqueue(&self, cache: &Cache, pages: impl IntoIterator<Item = PageId>) {
        let mut queue = self.0.lock();
        let free_length = MAX_QUEUE_LENGTH - queue.pages.len();
        queue.pages.extend(pages.into_iter().take(free_length));
        let new_worker_count = queue.pages.len().min(MAX_WORKER_COUNT - queue.worker_count);
        queue.worker_count += new_worker_count;
        drop(queue);
        for _ in 0..new_worker_count {
            cache.0.runtime.spawn(run_worker(cache.clone()));
        }
    }

    /// Returns the next page, or retires the calling worker.
    fn take_page(&self) -> Option<PageId> {
        let mut queue = self.0.lock();
        let page = queue.pages.pop_front();
        queue.worker_count -= usize::from(page.is_none());
        page
    }
}

async fn run_worker(cache: Cache) {
    while let Some(page) = cache.0.prefetcher.take_page() {
        let options =
            ReadOptions { deadline: Instant::now() + TIMEOUT, priority: Priority::Prefetch };
        // A failed prefetch costs a later miss and nothing else.
        let _ = cache.snapshot().read_missing(page, 0, &mut [], options).await;
        tokio::task::coop::consume_budget().await;
    }
}
