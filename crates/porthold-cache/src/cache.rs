//! The readers' handle to a cache.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use porthold_core::metrics::Registry;
use porthold_core::{Deadline, DivergenceLatch, Lsn, PageId, Result};

use crate::config::check_memory_size;
use crate::eviction::{EvictionPolicy, Placement};
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::pool::{Capacity, FramePool, SWEEP_CHUNK_FRAMES};
use crate::read::load_concurrently;
use crate::snapshot::Snapshot;
use crate::source::CacheEvent;
use futures::{StreamExt, stream};

/// An attached reader may report any number of hits, which must not overflow the counter.
const MAX_REPORTED_HITS: u64 = 1 << 40;

/// The readers' handle to a page cache. Clones share the cache. No method changes what a read returns.
#[derive(Clone)]
pub struct Cache(pub(crate) Arc<CacheInner>);

impl Cache {
    /// Returns the size of a page.
    pub fn page_size(&self) -> usize {
        self.0.context.frames.page_size()
    }

    /// Returns the newest published LSN.
    #[inline]
    pub fn visible_lsn(&self) -> Lsn {
        self.0.context.get_visible_lsn()
    }

    /// Returns the lowest readable LSN.
    #[inline]
    pub fn horizon(&self) -> Lsn {
        self.0.context.get_horizon()
    }

    /// Returns the latch that records an [`Error::Diverged`](porthold_core::Error::Diverged) from [`CacheServices::log`](crate::CacheServices::log). Once it has
    /// one, the cache belongs to a history that the log has left, and must be dropped (invariant 12).
    pub fn get_divergence_latch(&self) -> &Arc<DivergenceLatch> {
        &self.0.context.divergence
    }

    /// Waits until `lsn` is published. Cancel safe.
    ///
    /// # Errors
    ///
    /// [`Error::Timeout`](porthold_core::Error::Timeout) at the deadline, and [`Error::Diverged`](porthold_core::Error::Diverged) instead of any result once the
    /// cache has [diverged](Self::get_divergence_latch).
    pub async fn wait_for_lsn(&self, lsn: Lsn, deadline: Deadline) -> Result<()> {
        if self.visible_lsn() >= lsn || self.0.context.divergence.get_error().is_some() {
            return self.0.context.divergence.check_result(Ok(()));
        }
        let wait = async {
            loop {
                let publication = self.0.publication.notified();
                if self.visible_lsn() >= lsn {
                    return;
                }
                publication.await;
            }
        };
        let outcome = tokio::time::timeout_at(deadline, wait).await;
        self.0
            .context
            .divergence
            .check_result(outcome.map_err(|_| self.0.context.describe_replay_timeout(lsn)))
    }

    /// Returns a snapshot at the newest published LSN.
    #[inline]
    pub fn snapshot(&self) -> Snapshot<'_> {
        Snapshot { cache: &self.0, lsn: self.visible_lsn() }
    }

    /// Returns a snapshot at exactly `lsn`.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`](porthold_core::Error::TooOld) below the horizon or inside a gap of the [lineage](crate::CacheWriter::set_lineage),
    /// and [`Error::Timeout`](porthold_core::Error::Timeout) if `lsn` is not yet published.
    #[inline]
    pub fn snapshot_at(&self, lsn: Lsn) -> Result<Snapshot<'_>> {
        if lsn > self.visible_lsn() {
            return Err(self.0.context.describe_replay_timeout(lsn));
        }
        if lsn.0 <= self.0.context.frames.control.gaps_end_lsn.get() {
            self.0.context.gaps.lock().check_readable(lsn)?;
        }
        self.0.context.check_horizon(lsn)?;
        Ok(Snapshot { cache: &self.0, lsn })
    }

    /// Loads `pages` in the background, at the lowest priority. It is a hint: pages are skipped
    /// under overload.
    pub fn prefetch(&self, pages: impl IntoIterator<Item = PageId>) {
        self.0.enqueue_prefetches(pages, Placement::Ordinary);
    }

    /// Loads `pages`, such as another cache's [`Self::list_hot_pages`], in order and at the lowest
    /// priority, with at most `concurrency` fetches in flight. Stops when the cache is full, so it
    /// displaces nothing. Cancel safe.
    pub async fn prewarm(&self, pages: impl IntoIterator<Item = PageId>, concurrency: usize) {
        let has_free_frame = |_: &PageId| self.0.state.lock().pool.has_free_frame();
        let pages = stream::iter(pages.into_iter().take_while(has_free_frame));
        let pages = pages.map(|page| (self.0.clone(), page, Placement::HotWithoutEviction));
        load_concurrently(pages, concurrency.max(1)).await;
    }

    /// Loads `pages` as [`Self::prewarm`] does, but evicts other pages if the cache is full.
    pub async fn load_pages(&self, pages: impl IntoIterator<Item = PageId>, concurrency: usize) {
        let pages = stream::iter(pages).map(|page| (self.0.clone(), page, Placement::Hot));
        load_concurrently(pages, concurrency.max(1)).await;
    }

    /// Drops every cached page. Reads in progress and guards are unaffected. It blocks for a large cache.
    pub fn clear(&self) {
        let mut state = self.0.state.lock();
        state.pool.abandon_stale_frames();
        self.0.context.notify_observers(CacheEvent::Cleared);
        drop(state);
        let mut start = 0;
        self.run_steps(|pool| {
            let end = (start + SWEEP_CHUNK_FRAMES).min(pool.allocated_count());
            pool.remove_pages(start..end);
            start = end;
            end < pool.allocated_count()
        });
    }

    /// Changes the capacity. Blocks until the excess memory is freed, or the hash table has grown.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`](porthold_core::Error::Invalid) if `capacity_bytes` exceeds the machine's memory, now or when the
    /// process opened its first cache.
    pub fn resize(&self, capacity_bytes: u64) -> Result<()> {
        check_memory_size("cache_size", capacity_bytes)?;
        let _resize_guard = self.0.resize_lock.lock();
        let capacity = Capacity::new(capacity_bytes, self.page_size());
        // The first touch of a huge page takes milliseconds, so it must precede the lock.
        self.0.context.frames.commit_buckets(capacity.count_buckets());
        let preallocates = self.0.context.config.preallocate;
        let mut ghosts = EvictionPolicy::create_ghosts(capacity.frame_count as usize, preallocates);
        if preallocates {
            ghosts.fill(0);
        }
        let mut state = self.0.state.lock();
        let mut resize = state.pool.begin_resize(capacity)?;
        let old_ghosts = state.pool.policy.replace_ghosts(ghosts);
        drop(state);
        drop(old_ghosts);
        self.run_steps(|pool| pool.advance_resize(&mut resize));
        Ok(())
    }

    /// Runs `step` under the lock until it returns false. After each hold it sleeps for as long, since
    /// a fair unlock alone admits just one miss or one batch of changes between two steps.
    pub(crate) fn run_steps(&self, mut step: impl FnMut(&mut FramePool) -> bool) {
        loop {
            let mut state = self.0.state.lock();
            let start = Instant::now();
            let has_more = step(&mut state.pool);
            drop(state);
            if !has_more {
                return;
            }
            std::thread::sleep(start.elapsed());
        }
    }

    /// Adds the cache's counters and gauges to `registry`.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        if let Some(hints) = self.0.context.frames.find_used_hints() {
            let hit_count = hints.reads.hit_count.swap(0, Relaxed).min(MAX_REPORTED_HITS);
            self.0.context.metrics.add(Counter::Reads, hit_count as usize);
        }
        self.0.context.metrics.collect_metrics(registry);
        self.0.context.copy_sources.collect_metrics(registry);
        self.0.state.lock().loads.collect_metrics(registry);
        // The registry allocates, so the values are read first.
        let state = self.0.state.lock();
        let pool = &state.pool;
        let (resident_count, frame_limit) = (pool.resident_count(), pool.frame_limit());
        let (eviction_count, corrupt_count) = (pool.eviction_count(), pool.corrupt_count());
        let (uncommitted_bytes, visit_count) =
            (pool.count_uncommitted_bytes(), pool.discard_visit_count);
        let frequency_weight = pool.get_frequency_weight() as u64;
        drop(state);
        registry.add_gauge("cache_resident_pages", "Pages in the cache.", resident_count);
        registry.add_gauge("cache_capacity_pages", "Pages that the cache can hold.", frame_limit);
        registry.add_gauge(
            "cache_uncommitted_bytes",
            "Cache memory that the kernel has yet to allocate.",
            uncommitted_bytes,
        );
        registry.add_counter("cache_evictions_total", "Pages evicted.", eviction_count);
        registry.add_counter(
            "cache_corrupt_frames_total",
            "Cached pages that failed their checksum.",
            corrupt_count,
        );
        registry.add_counter(
            "cache_discard_visits_total",
            "Entries visited to apply discards.",
            visit_count,
        );
        registry.add_gauge(
            "cache_frequency_weight",
            "The eviction policy's weight of frequency against recency.",
            frequency_weight,
        );
    }
}

impl std::fmt::Debug for Cache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
