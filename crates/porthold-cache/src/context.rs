//! The parts of a cache that need no lock.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use porthold_core::{Deadline, DivergenceLatch, Error, Lsn, LsnGaps, Result};
use tokio::runtime::Handle;

use crate::config::CacheConfig;
use crate::frames::FrameTable;
use crate::guarded_redo::GuardedRedo;
use crate::metrics::Metrics;
use crate::pool::{FramePool, ReaderFiles};
use crate::source::{CacheEvent, CacheObserver, CacheServices, CopySourceList, ServiceSources};
use crate::sync::Mutex;

const HORIZON_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct CacheContext {
    pub(crate) frames: Arc<FrameTable>,
    pub(crate) reader_files: Option<Arc<ReaderFiles>>,
    pub(crate) divergence: Arc<DivergenceLatch>,
    pub(crate) metrics: Metrics,
    pub(crate) config: CacheConfig,
    pub(crate) services: CacheServices,
    pub(crate) sources: ServiceSources,
    pub(crate) copy_sources: CopySourceList,
    observers: Vec<Arc<dyn CacheObserver>>,
    pub(crate) runtime: Handle,
    pub(crate) gaps: Mutex<LsnGaps>,
    /// Whether replay sets the horizon, which then alone decides whether an LSN is too old.
    pub(crate) has_horizon: AtomicBool,
    /// Cleared when the log turns out to have no per-page reads.
    pub(crate) has_page_reads: AtomicBool,
}

impl CacheContext {
    /// Must be called inside the cache's runtime.
    pub(crate) fn new(
        config: CacheConfig,
        pool: &FramePool,
        services: CacheServices,
        copy_sources: CopySourceList,
        observers: Vec<Arc<dyn CacheObserver>>,
    ) -> Self {
        Self {
            frames: pool.table().clone(),
            reader_files: pool.reader_files.clone(),
            divergence: Arc::default(),
            metrics: Metrics::new(
                copy_sources.list_indexes().map(|index| copy_sources.get(index).name),
            ),
            sources: ServiceSources::new(&config, &services),
            copy_sources,
            observers,
            runtime: Handle::current(),
            gaps: Mutex::default(),
            has_horizon: AtomicBool::new(false),
            has_page_reads: AtomicBool::new(services.log.is_some()),
            services: CacheServices { redo: Arc::new(GuardedRedo(services.redo)), ..services },
            config,
        }
    }

    #[inline]
    pub(crate) fn get_visible_lsn(&self) -> Lsn {
        Lsn(self.frames.control.visible_lsn.load(Acquire))
    }

    #[inline]
    pub(crate) fn get_horizon(&self) -> Lsn {
        Lsn(self.frames.control.horizon.get())
    }

    pub(crate) fn has_observers(&self) -> bool {
        !self.observers.is_empty()
    }

    /// The caller holds the cache's lock, which orders the events.
    pub(crate) fn notify_observers(&self, event: CacheEvent<'_>) {
        for observer in &self.observers {
            observer.handle_event(event);
        }
    }

    /// Returns whether a miss may ask the log for a page's records.
    pub(crate) fn can_read_log(&self) -> bool {
        self.config.roll_forward && self.has_page_reads.load(Relaxed)
    }

    /// Fails below the horizon, and at every LSN once the log has left this cache's history.
    #[inline]
    pub(crate) fn check_horizon(&self, lsn: Lsn) -> Result<()> {
        if let Some(error) = self.divergence.get_error() {
            return Err(error.clone());
        }
        let horizon = self.get_horizon();
        if lsn < horizon { Err(Error::TooOld { lsn, horizon }) } else { Ok(()) }
    }

    /// Returns the error of a miss at `lsn`, below the page service's `service_horizon`. It is `TooOld`
    /// only once replay has that horizon, so that a hit would fail too (invariant 10).
    pub(crate) async fn wait_for_horizon(
        &self,
        lsn: Lsn,
        service_horizon: Lsn,
        deadline: Deadline,
    ) -> Error {
        while lsn >= self.get_horizon() {
            if Deadline::now() >= deadline {
                let need_lsn = service_horizon.max(Lsn(self.get_visible_lsn().0 + 1));
                return self.describe_replay_timeout(need_lsn);
            }
            tokio::time::sleep_until(deadline.min(Deadline::now() + HORIZON_POLL_INTERVAL)).await;
        }
        Error::TooOld { lsn, horizon: self.get_horizon() }
    }

    pub(crate) fn describe_replay_timeout(&self, need_lsn: Lsn) -> Error {
        Error::Timeout { waiting_on: "replay".into(), need_lsn, have_lsn: self.get_visible_lsn() }
    }
}
