//! Background work after a start or a skip. Reads are served throughout. Until this work makes it
//! unnecessary, their misses ask the log for a page's records.

use std::sync::{Arc, Weak};
use std::time::Duration;

use porthold_core::{CompactChangedPages, Deadline, Error, Lsn, PageId, PageSet};
use rangemap::RangeInclusiveSet;
use tokio::time::sleep;

use crate::history::to_inclusive;
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::pool::FramePool;
use crate::state::CacheState;

/// Pages or frames examined for each hold of the lock.
const CHUNK_LENGTH: usize = 2048;
/// Frames linked or removed for each hold. A thread that waits for the lock then seldom has to park.
const LINK_CHUNK_FRAMES: usize = 512;
/// Bounds the time for which a pass over the frames runs between two yields.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(1);
/// Bounds the memory of the discarded ranges that one pass over the frames serves, to about 32 MiB.
const MAX_DISCARDED_RANGES: usize = 1 << 20;
/// A request has this long, and as long again for each `BYTES_PER_TIMEOUT` of its interval, whose
/// pages may come as one set from a log that every other compute is asking too.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const BYTES_PER_TIMEOUT: u64 = 64 << 20;
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// For how long after a skip an unknown position of the page service is polled often, and how often.
const POSITION_TIMEOUT: Duration = Duration::from_millis(500);
const POSITION_POLL_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The work for one skip. Each step returns `None` once the cache is dropped or has skipped again.
pub(crate) struct CatchUp {
    cache: Weak<CacheInner>,
    skip_count: u64,
}

impl CatchUp {
    pub(crate) fn spawn(cache: &Arc<CacheInner>, skip_count: u64) {
        let catch_up = Self { cache: Arc::downgrade(cache), skip_count };
        cache.context.runtime.spawn(async move {
            let revalidate_frames = async {
                catch_up.update_inherited_pages()?;
                catch_up.revalidate_frames().await?;
                catch_up.update_inherited_pages()
            };
            futures::join!(catch_up.load_lag_window(), revalidate_frames)
        });
    }

    /// Tells the detector of dense extents how warm the cache started.
    fn update_inherited_pages(&self) -> Option<()> {
        let cache = self.cache.upgrade()?;
        let frame_count = cache.state.lock().pool.count_inherited_frames();
        cache.detectors.lock().extents.inherited_pages = frame_count.into();
        Some(())
    }

    async fn run_step<T>(&self, step: impl FnOnce(&mut CacheState) -> T) -> Option<T> {
        tokio::task::yield_now().await;
        self.run_locked(step)
    }

    fn run_locked<T>(&self, step: impl FnOnce(&mut CacheState) -> T) -> Option<T> {
        let cache = self.cache.upgrade()?;
        let mut state = cache.state.lock();
        if state.skip_count != self.skip_count {
            return None;
        }
        let result = step(&mut state);
        parking_lot::MutexGuard::unlock_fair(state);
        Some(result)
    }

    /// Runs `step` on each chunk of `pages`, which is decoded outside the lock.
    async fn visit_pages(
        &self,
        pages: &PageSet,
        step: impl Fn(&mut CacheState, &[PageId]),
    ) -> Option<()> {
        let mut pages = pages.iter().peekable();
        while pages.peek().is_some() {
            let chunk = Vec::from_iter(pages.by_ref().take(CHUNK_LENGTH));
            self.run_step(|state| step(state, &chunk)).await?;
        }
        Some(())
    }

    /// Makes one attempt to read the newest page set of `(after_lsn, through_lsn]`.
    async fn read_page_set(&self, after_lsn: Lsn, through_lsn: Lsn) -> Option<PageSetReply> {
        let Some(log) = self.cache.upgrade()?.context.services.log.clone() else {
            return Some(PageSetReply::Unavailable);
        };
        let log_bytes =
            self.cache.upgrade()?.context.gaps.lock().count_log_bytes(after_lsn, through_lsn);
        let factor = 1.0 + (log_bytes / BYTES_PER_TIMEOUT) as f64;
        let deadline = Deadline::now() + REQUEST_TIMEOUT.mul_f64(factor).min(MAX_REQUEST_TIMEOUT);
        let result = log.read_compact_changed_pages(after_lsn, through_lsn, deadline).await;
        let result = self.cache.upgrade()?.context.divergence.check_result(result);
        Some(match result {
            Ok(set) if set.through_lsn == through_lsn && set.after_lsn < through_lsn => {
                self.cache.upgrade()?.context.metrics.add(Counter::PageSets, 1);
                PageSetReply::Loaded(set)
            }
            Err(Error::TooOld { .. } | Error::Unsupported(_)) => PageSetReply::Unavailable,
            _ => {
                sleep(RETRY_DELAY).await;
                self.run_step(|_| PageSetReply::Retry).await?
            }
        })
    }

    /// Makes current every stale frame whose page has not changed since it was last current.
    async fn revalidate_frames(&self) -> Option<()> {
        self.run_pass(|pool, _| pool.link_inherited_frames(LINK_CHUNK_FRAMES).then_some(0)).await?;
        // Every stale frame is now linked, so replay flags those that change above this LSN.
        let step = |state: &mut CacheState| (state.pool.get_stale_lsn(), state.replayed_lsn);
        let (Some(stale_lsn), mut through_lsn) = self.run_step(step).await? else {
            return Some(());
        };
        let mut discarded = RangeInclusiveSet::new();
        while through_lsn > stale_lsn {
            let set = match self.read_page_set(stale_lsn, through_lsn).await? {
                PageSetReply::Loaded(set) => set,
                PageSetReply::Retry => continue,
                PageSetReply::Unavailable => {
                    self.run_pass(|pool, start| pool.remove_stale_frames(start, LINK_CHUNK_FRAMES))
                        .await?;
                    return self.run_step(|state| state.pool.abandon_stale_frames()).await;
                }
            };
            self.visit_pages(&set.pages, |state, pages| state.pool.flag_changed_pages(pages))
                .await?;
            for ranges in set.discards.chunks(CHUNK_LENGTH) {
                discarded.extend(ranges.iter().copied().filter_map(to_inclusive));
                if discarded.len() >= MAX_DISCARDED_RANGES {
                    self.discard_stale_frames(std::mem::take(&mut discarded)).await?;
                }
                tokio::task::yield_now().await;
            }
            through_lsn = set.after_lsn;
        }
        if !discarded.is_empty() {
            self.discard_stale_frames(discarded).await?;
        }
        self.run_pass(|pool, start| pool.revalidate_frames(start, CHUNK_LENGTH)).await
    }

    async fn discard_stale_frames(&self, discarded: RangeInclusiveSet<u64>) -> Option<()> {
        self.run_pass(|pool, start| pool.discard_stale_frames(&discarded, start, LINK_CHUNK_FRAMES))
            .await
    }

    /// Runs `visit` from frame 0, and then from each frame that it returns.
    ///
    /// Reads miss until the passes end, which keeps the worker busy and its yields long. So after each yield
    /// the pass runs for half as long as that took.
    async fn run_pass(&self, visit: impl Fn(&mut FramePool, u32) -> Option<u32>) -> Option<()> {
        let (mut next_frame, mut batch_end) = (Some(0), Deadline::now());
        while let Some(start) = next_frame {
            let now = Deadline::now();
            if now >= batch_end {
                tokio::task::yield_now().await;
                batch_end = Deadline::now() + (now.elapsed() / 2).min(MAX_BATCH_DURATION);
            }
            next_frame = self.run_locked(|state| visit(&mut state.pool, start))?;
        }
        Some(())
    }

    /// Adds the `pages` of the interval that ends at the history's start. Returns `None` too if the history
    /// has no memory for any of them.
    async fn record_pages(&self, pages: PageSet) -> Option<()> {
        let Err(pages) = self.run_step(|state| state.history.try_keep_page_set(pages)).await?
        else {
            return Some(());
        };
        let find_bytes = |state: &mut CacheState| state.history.find_truncation_bytes(pages.len());
        let Some(max_bytes) = self.run_step(find_bytes).await? else {
            let record = |state: &mut CacheState, pages: &[PageId]| {
                state.history.record_page_set(pages, &[]);
            };
            return self.visit_pages(&pages, record).await;
        };
        let lowest_pages = pages.copy_lowest_pages(max_bytes);
        tracing::warn!(
            page_count = pages.len(),
            kept_page_count = lowest_pages.len(),
            "a page set exceeds its share of log_memory, so misses on its highest pages read the log"
        );
        if lowest_pages.is_empty() {
            return None;
        }
        self.run_step(|state| state.history.keep_lowest_pages(lowest_pages)).await
    }

    /// Extends the last-written index backwards to the page service's position.
    ///
    /// An unknown position is not zero, which would load the whole log. While any shard's is unknown,
    /// the index is extended to the positions that misses find on the other shards.
    async fn load_lag_window(&self) -> Option<()> {
        let start = Deadline::now();
        let mut page_count = 0;
        // What misses found before this skip may be long out of date.
        let take_lowest_lsn = |state: &mut CacheState| state.loads.lowest_applied_lsn.take();
        take_lowest_lsn(&mut self.cache.upgrade()?.state.lock());
        let mut applied_lsn = None;
        loop {
            let through_lsn = self.run_step(|state| state.history.get_extendable_lsn()).await??;
            let durable_lsn = self.cache.upgrade()?.context.services.pages.get_durable_lsn();
            let lowest_lsn = take_lowest_lsn(&mut self.cache.upgrade()?.state.lock());
            applied_lsn = applied_lsn.into_iter().chain(lowest_lsn).min();
            let after_lsn = match durable_lsn.or(applied_lsn) {
                Some(lsn) if lsn < through_lsn => lsn,
                _ if durable_lsn.is_some() || through_lsn == Lsn(0) => break,
                _ => {
                    let is_starting = start.elapsed() < POSITION_TIMEOUT;
                    sleep(if is_starting { POSITION_POLL_INTERVAL } else { RETRY_DELAY }).await;
                    continue;
                }
            };
            let set = match self.read_page_set(after_lsn, through_lsn).await? {
                PageSetReply::Loaded(set) => set,
                PageSetReply::Retry => continue,
                PageSetReply::Unavailable => return None,
            };
            page_count += set.pages.len();
            self.record_pages(set.pages).await?;
            for discards in set.discards.chunks(CHUNK_LENGTH) {
                self.run_step(|state| state.history.record_page_set(&[], discards)).await?;
            }
            self.run_step(|state| state.history.extend_backwards(set.after_lsn..through_lsn))
                .await?;
        }
        if page_count > 0 {
            tracing::info!(page_count, elapsed = ?start.elapsed(), "loaded the lag window's page sets");
        }
        Some(())
    }
}

enum PageSetReply {
    Loaded(CompactChangedPages),
    Retry,
    /// The log has no page sets, or has truncated the interval.
    Unavailable,
}
