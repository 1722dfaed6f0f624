//! The handle to a running compute, and its life cycle.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use porthold_cache::{Cache, CacheBuilder, CacheServices, CacheWriter};
use porthold_core::{
    Deadline, Error, LogFeed, LogIndex, LogService, LogStatus, Lsn, PageService, PatchRedo, Result,
};
use porthold_ssd::SsdTier;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout_at;

use crate::ComputeConfig;
use crate::driver::{StopGuard, run_driver};
use crate::election::RoleRequest;
use crate::log_monitor::run_log_monitor;
use crate::metrics::Timings;
use crate::shared::Shared;
use crate::uptime::UptimeClock;

/// A primary or a replica. Clones share it, and dropping the last one stops it as a crash would.
#[derive(Clone)]
pub struct Compute {
    pub(crate) shared: Arc<Shared>,
    pub(crate) tasks: Arc<Tasks>,
}

/// The background tasks, which run until this is dropped.
pub(crate) struct Tasks {
    shared: Arc<Shared>,
    handles: [AbortHandle; 2],
    pub role_requests: mpsc::Sender<RoleRequest>,
}

impl Tasks {
    fn stop(&self) {
        self.handles.iter().for_each(AbortHandle::abort);
        self.shared.stop();
    }
}

impl Drop for Tasks {
    fn drop(&mut self) {
        self.stop();
    }
}

/// A compute's report about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ComputeStatus {
    /// Whether it serves requests: it has reached the log's end and settled its start role.
    pub is_ready: bool,
    /// Whether it accepts commits. A deposed primary says so until it next hears from the log.
    pub is_primary: bool,
    /// The newest LSN that it serves.
    pub visible_lsn: Lsn,
    /// The last status received from the log, or the default before the first.
    pub log: LogStatus,
}

impl Compute {
    /// Starts a compute on the current Tokio runtime and returns at once. Requests fail with
    /// `Unavailable` until it is [ready](Self::wait_until_ready).
    ///
    /// # Errors
    ///
    /// `Invalid` if a value of `config` is out of range.
    pub fn start(
        config: ComputeConfig,
        log: Arc<dyn LogService>,
        pages: Arc<dyn PageService>,
    ) -> Result<Self> {
        Self::start_with_feed(config, log.clone(), log, pages)
    }

    /// As [`Self::start`], for a compute that takes the records and the status of `log` from `feed`.
    ///
    /// # Errors
    ///
    /// As [`Self::start`].
    pub fn start_with_feed(
        config: ComputeConfig,
        log: Arc<dyn LogService>,
        feed: impl LogFeed,
        pages: Arc<dyn PageService>,
    ) -> Result<Self> {
        let (shared, cache_writer) = create_shared(config, log, feed, pages)?;
        let (role_requests, requests) = mpsc::channel(1);
        // The driver goes first, so that it usually joins the monitor's first round.
        let handles = [
            spawn_task(&shared, run_driver(StopGuard(shared.clone()), cache_writer, requests)),
            spawn_task(&shared, run_log_monitor(shared.clone())),
        ];
        Ok(Self {
            tasks: Arc::new(Tasks { shared: shared.clone(), handles, role_requests }),
            shared,
        })
    }

    /// Waits until the compute has reached the log's end and settled its start role.
    ///
    /// # Errors
    ///
    /// `Unavailable`, with the reason, if it is not ready by the deadline. `Unauthorized` or
    /// `Invalid` at once if the log refuses this compute.
    pub async fn wait_until_ready(&self, deadline: Deadline) -> Result<()> {
        tokio::select! {
            biased;
            // `check_ready` reports a timeout.
            _ = timeout_at(deadline, self.shared.ready.wait()) => {}
            Err(error @ (Error::Unauthorized(_) | Error::Invalid(_) | Error::Diverged(_))) =
                self.shared.confirm_status(deadline, |_| ()) => return Err(error),
        }
        self.shared.check_ready()
    }

    /// [Resigns](Self::resign), and then stops every clone.
    pub async fn shut_down(&self, deadline: Deadline) {
        if self.shared.is_primary.load(Ordering::Relaxed) {
            self.resign(deadline).await;
        }
        self.tasks.stop();
        self.shared.driver_exit.wait().await;
        if let Some(ssd) = &self.shared.ssd {
            ssd.close(deadline).await;
        }
    }

    /// Stops or resumes a replica's replay, for fault injection. A promotion resumes it.
    pub fn set_replay_paused(&self, is_paused: bool) {
        self.shared.is_replay_paused.store(is_paused, Ordering::Relaxed);
        self.shared.driver_wakeup.notify_one();
    }

    /// Returns the cache, to prefetch, clear or resize it. The compute keeps its writer.
    #[inline]
    pub fn cache(&self) -> &Cache {
        &self.shared.cache
    }

    /// Returns whether the compute has stopped for good: after [`Self::shut_down`], or because its
    /// log was replaced by another history. Start a new one, on new handles to the services.
    pub fn is_stopped(&self) -> bool {
        self.shared.is_stopped()
    }

    /// Returns the configuration that the compute was started with.
    pub fn config(&self) -> &ComputeConfig {
        &self.shared.config
    }

    /// Returns the current status without a request to the log.
    pub fn get_status(&self) -> ComputeStatus {
        ComputeStatus {
            is_ready: self.shared.check_ready().is_ok(),
            is_primary: self.shared.is_primary.load(Ordering::Relaxed),
            visible_lsn: self.shared.cache.visible_lsn(),
            log: self.shared.monitor.get_last_status(),
        }
    }
}

/// Runs `task` until it is aborted or the compute stops by itself.
fn spawn_task(
    shared: &Arc<Shared>,
    task: impl Future<Output = ()> + Send + 'static,
) -> AbortHandle {
    let shared = shared.clone();
    let run = async move {
        tokio::select! {
            biased;
            () = task => {}
            _ = shared.divergence.wait_for_error() => {}
        }
    };
    tokio::spawn(run).abort_handle()
}

/// Creates a compute's state, with no task running, and the writer of its cache.
pub(crate) fn create_shared(
    config: ComputeConfig,
    log: Arc<dyn LogService>,
    feed: impl LogFeed,
    pages: Arc<dyn PageService>,
) -> Result<(Arc<Shared>, CacheWriter)> {
    config.validate()?;
    let log_index = config.use_log_index.then(|| log.clone() as Arc<dyn LogIndex>);
    let services = CacheServices { pages, log: log_index, redo: Arc::new(PatchRedo) };
    let mut builder = CacheBuilder::new(config.cache.clone(), services);
    if config.is_attachable {
        builder = builder.allow_readers();
    }
    let mut ssd = None;
    if let Some(ssd_config) = &config.ssd {
        let mut ssd_config = ssd_config.clone();
        ssd_config.folds_patches = true;
        let tier = SsdTier::open(ssd_config, log.clone())?;
        let tier = Arc::new(tier.with_other_sources(config.copy_sources.clone()));
        builder = builder.add_copy_source(tier.clone()).add_observer(tier.clone());
        ssd = Some(tier);
    }
    for source in &config.copy_sources {
        builder = builder.add_copy_source(source.clone());
    }
    for observer in &config.cache_observers {
        builder = builder.add_observer(observer.clone());
    }
    let (cache, cache_writer) = builder.build(Lsn(0))?;
    let divergence = cache.get_divergence_latch().clone();
    let shared = Arc::new(Shared {
        cache,
        ssd,
        is_candidate: config.is_candidate.into(),
        elector_wakeup: Default::default(),
        config,
        log,
        feed: Box::new(feed),
        monitor: Default::default(),
        latest_groups: Default::default(),
        uptime: UptimeClock::start(),
        lease: Default::default(),
        gaps: Default::default(),
        gaps_end_lsn: Default::default(),
        ready: Default::default(),
        driver_exit: Default::default(),
        is_stop_requested: Default::default(),
        divergence,
        log_wait: Default::default(),
        id_search_lsn: Default::default(),
        forgotten_ids: Default::default(),
        is_primary: Default::default(),
        was_promoted: Default::default(),
        is_promoting: Default::default(),
        is_replay_paused: Default::default(),
        is_takeover_deferred: Default::default(),
        sequencer: Default::default(),
        is_lock_busy: Default::default(),
        inbox: Default::default(),
        driver_wakeup: Default::default(),
        counters: Default::default(),
        timings: Timings::new(),
    });
    Ok((shared, cache_writer))
}
