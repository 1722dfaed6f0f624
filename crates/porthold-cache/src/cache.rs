//! The cache handle and its shared state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use porthold_core::{
    Deadline, DivergenceLatch, Error, LogIndex, Lsn, LsnGaps, PageService, Redo, Result,
};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::config::check_memory_size;
use crate::dense_extents::ExtentDetector;
use crate::frames::FrameTable;
use crate::guarded_redo::GuardedRedo;
use crate::history::History;
use crate::metrics::Metrics;
use crate::miss::{FragmentPolicy, LoadTable, Prefetcher, ScanDetector};
use crate::pool::FramePool;
use crate::sampling::{ReadSample, spawn_tuner};
use crate::source::Sources;
use crate::sync::Mutex;
use crate::{CacheConfig, CacheWriter, Snapshot};

/// Frames visited for each hold of the lock by an operation on the whole cache.
const SWEEP_CHUNK_FRAMES: u32 = 1024;
const HORIZON_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a cache talks to.
#[derive(Clone)]
pub struct CacheServices {
    /// Serves misses.
    pub pages: Arc<dyn PageService>,
    /// The log's page index, if it has one.
    pub log: Option<Arc<dyn LogIndex>>,
    /// Applies page records.
    pub redo: Arc<dyn Redo>,
}

/// The readers' handle to a page cache. Clones share the cache. No method changes what a read returns.
#[derive(Clone)]
pub struct Cache(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub(crate) frames: Arc<FrameTable>,
    /// Whether replay sets `horizon`, which then alone decides whether an LSN is too old.
    pub(crate) has_horizon: AtomicBool,
    pub(crate) gaps: Mutex<LsnGaps>,
    pub(crate) sample: ReadSample,
    pub(crate) publication: CachePadded<Notify>,
    pub(crate) state: CachePadded<Mutex<State>>,
    pub(crate) sources: Sources,
    pub(crate) prefetcher: Prefetcher,
    pub(crate) detectors: CachePadded<Mutex<(ScanDetector, ExtentDetector)>>,
    pub(crate) config: CacheConfig,
    /// Cleared when the log turns out to have no per-page reads.
    pub(crate) has_page_reads: AtomicBool,
    pub(crate) divergence: Arc<DivergenceLatch>,
    pub(crate) metrics: Metrics,
    pub(crate) services: CacheServices,
    pub(crate) runtime: Handle,
    /// Held for a whole resize. Taken before `state`.
    resize_lock: Mutex<()>,
}

impl Shared {
    /// Returns whether a miss may ask the log for a page's records.
    pub(crate) fn can_read_log(&self) -> bool {
        self.config.roll_forward && self.has_page_reads.load(Relaxed)
    }
}

/// Everything that replay, misses and eviction change.
// Threads that spin on the lock would otherwise take its first fields from the holder.
#[repr(align(128))]
pub(crate) struct State {
    pub(crate) pool: FramePool,
    pub(crate) history: History,
    pub(crate) loads: LoadTable,
    pub(crate) fragments: FragmentPolicy,
    /// The LSN of the last change that replay applied, or of the last skip if that is higher.
    pub(crate) replayed_lsn: Lsn,
    /// Identifies the catch-up work that belongs to the latest skip.
    pub(crate) skip_count: u64,
}

impl Cache {
    /// Creates a cache whose visible LSN is the durable `start_lsn`, and its only writer. Replay
    /// continues from there. If the log's end is not known yet, pass 0 and call
    /// [`CacheWriter::skip_to`] before anything else.
    ///
    /// With [`CacheConfig::shared_memory`], call [`CacheWriter::set_lineage`] next, before any read
    /// or publication. Otherwise the pages of an earlier process are dropped.
    ///
    /// Must be called inside a Tokio runtime, which supplies the clock and runs background tasks.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a setting is out of range.
    pub fn new(
        config: CacheConfig,
        start_lsn: Lsn,
        services: CacheServices,
    ) -> Result<(Self, CacheWriter)> {
        config.validate()?;
        let pool = FramePool::new(&config)?;
        let shared = Arc::new_cyclic(|weak_shared| {
            let mut history = History::new(config.last_written, config.log_memory_bytes as usize);
            history.use_shared_memory(&pool);
            Shared {
                frames: pool.table().clone(),
                has_horizon: AtomicBool::new(false),
                gaps: Mutex::default(),
                sample: ReadSample::new(),
                publication: CachePadded::default(),
                state: CachePadded::new(Mutex::new(State {
                    pool,
                    history,
                    loads: LoadTable::new(services.pages.count_shards()),
                    fragments: FragmentPolicy::new(config.whole_fetches_per_second),
                    replayed_lsn: Lsn(0),
                    skip_count: 0,
                })),
                sources: Sources::new(&config, &services, weak_shared),
                prefetcher: Prefetcher::new(weak_shared.clone()),
                detectors: CachePadded::new(Mutex::new((
                    ScanDetector::new(),
                    ExtentDetector::new(),
                ))),
                has_page_reads: AtomicBool::new(services.log.is_some()),
                divergence: Arc::default(),
                metrics: Metrics::new(),
                services: CacheServices { redo: Arc::new(GuardedRedo(services.redo)), ..services },
                runtime: Handle::current(),
                resize_lock: Mutex::default(),
                config,
            }
        });
        if shared.config.preallocate {
            shared.state.lock().history.preallocate();
        }
        let cache = Self(shared);
        spawn_tuner(&cache.0);
        let mut writer = CacheWriter::new(cache.clone());
        writer.skip_to(start_lsn);
        Ok((cache, writer))
    }

    /// Returns the size of a page.
    pub fn page_size(&self) -> usize {
        self.0.frames.page_size()
    }

    /// Returns the newest published LSN.
    #[inline]
    pub fn visible_lsn(&self) -> Lsn {
        Lsn(self.0.frames.control.visible_lsn.load(Acquire))
    }

    /// Returns the lowest readable LSN.
    #[inline]
    pub fn horizon(&self) -> Lsn {
        Lsn(self.0.frames.control.horizon.get())
    }

    /// Returns the latch that records an [`Error::Diverged`] from [`CacheServices::log`]. Once it has
    /// one, the cache belongs to a history that the log has left, and must be dropped (invariant 12).
    pub fn get_divergence_latch(&self) -> &Arc<DivergenceLatch> {
        &self.0.divergence
    }

    /// Waits until `lsn` is published. Cancel safe.
    ///
    /// # Errors
    ///
    /// [`Error::Timeout`] at the deadline, and [`Error::Diverged`] instead of any result once the
    /// cache has [diverged](Self::get_divergence_latch).
    pub async fn wait_for_lsn(&self, lsn: Lsn, deadline: Deadline) -> Result<()> {
        if self.visible_lsn() >= lsn || self.0.divergence.get_error().is_some() {
            return self.0.divergence.check_result(Ok(()));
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
        self.0.divergence.check_result(outcome.map_err(|_| self.describe_replay_timeout(lsn)))
    }

    /// Returns the error of a miss at `lsn`, below the page service's `service_horizon`. It is `TooOld`
    /// only once replay has that horizon, so that a hit would fail too (invariant 10).
    pub(crate) async fn wait_for_horizon(
        self,
        lsn: Lsn,
        service_horizon: Lsn,
        deadline: Deadline,
    ) -> Error {
        while lsn >= self.horizon() {
            if Deadline::now() >= deadline {
                let need_lsn = service_horizon.max(Lsn(self.visible_lsn().0 + 1));
                return self.describe_replay_timeout(need_lsn);
            }
            tokio::time::sleep_until(deadline.min(Deadline::now() + HORIZON_POLL_INTERVAL)).await;
        }
        Error::TooOld { lsn, horizon: self.horizon() }
    }

    fn describe_replay_timeout(&self, need_lsn: Lsn) -> Error {
        Error::Timeout { waiting_on: "replay".into(), need_lsn, have_lsn: self.visible_lsn() }
    }

    /// Returns a snapshot at the newest published LSN.
    #[inline]
    pub fn snapshot(&self) -> Snapshot<'_> {
        Snapshot { cache: self, lsn: self.visible_lsn() }
    }

    /// Returns a snapshot at exactly `lsn`.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] below the horizon or inside a gap of the [lineage](CacheWriter::set_lineage),
    /// and [`Error::Timeout`] if `lsn` is not yet published.
    #[inline]
    pub fn snapshot_at(&self, lsn: Lsn) -> Result<Snapshot<'_>> {
        if lsn > self.visible_lsn() {
            return Err(self.describe_replay_timeout(lsn));
        }
        if lsn.0 <= self.0.frames.control.gaps_end_lsn.get() {
            self.0.gaps.lock().check_readable(lsn)?;
        }
        let snapshot = Snapshot { cache: self, lsn };
        snapshot.check_horizon()?;
        Ok(snapshot)
    }

    /// Drops every cached page. Reads in progress and guards are unaffected.
    pub fn clear(&self) {
        self.0.state.lock().pool.abandon_stale_frames();
        self.sweep_frames(0, FramePool::remove_pages);
    }

    /// Changes the capacity. When it shrinks, blocks until the excess memory is freed.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `capacity_bytes` exceeds the machine's memory, now or when the
    /// process opened its first cache.
    pub fn resize(&self, capacity_bytes: u64) -> Result<()> {
        check_memory_size("cache_size", capacity_bytes)?;
        let _resize_guard = self.0.resize_lock.lock();
        let frame_limit = {
            let pool = &mut self.0.state.lock().pool;
            pool.set_capacity(capacity_bytes)?;
            pool.frame_limit()
        };
        self.sweep_frames(frame_limit, FramePool::release_frames);
        let mut state = self.0.state.lock();
        let mut end = state.pool.retract_committed_frames();
        while end > frame_limit {
            end = (end - 1) / SWEEP_CHUNK_FRAMES * SWEEP_CHUNK_FRAMES;
            state.pool.release_unused_frames(end);
            parking_lot::MutexGuard::bump(&mut state);
        }
        Ok(())
    }

    /// Calls `visit` on the allocated frames from `start`, releasing the lock between chunks.
    fn sweep_frames(
        &self,
        mut start: u32,
        mut visit: impl FnMut(&mut FramePool, std::ops::Range<u32>),
    ) {
        loop {
            let mut state = self.0.state.lock();
            let end =
                (start + 1).next_multiple_of(SWEEP_CHUNK_FRAMES).min(state.pool.allocated_count());
            if start >= end {
                return;
            }
            visit(&mut state.pool, start..end);
            parking_lot::MutexGuard::unlock_fair(state);
            start = end;
        }
    }

    /// Adds the cache's counters and gauges to `output`, by Prometheus name.
    pub fn collect_metrics(&self, output: &mut BTreeMap<String, f64>) {
        self.0.metrics.collect(output);
        self.0.state.lock().loads.collect_metrics(output);
        let gauges = {
            let pool = &self.0.state.lock().pool;
            [
                ("cache_resident_pages", pool.resident_count()),
                ("cache_capacity_pages", pool.frame_limit().into()),
                ("cache_uncommitted_bytes", pool.count_uncommitted_bytes() as u64),
                ("cache_evictions_total", pool.eviction_count()),
                ("cache_corrupt_frames_total", pool.corrupt_count()),
                ("cache_discard_visits_total", pool.discard_visit_count),
                ("cache_frequency_weight", pool.get_frequency_weight() as u64),
            ]
        };
        output.extend(gauges.map(|(name, value)| (name.into(), value as f64)));
    }
}

impl std::fmt::Debug for Cache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Cache").field("visible_lsn", &self.visible_lsn()).finish()
    }
}
