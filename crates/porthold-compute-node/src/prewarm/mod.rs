//! Prewarm: a cold compute loads a list of hot pages, and a failover candidate the primary's.
//!
//! A list is only a hint. Its pages take the ordinary miss path, so no list can cause a wrong read,
//! and every failure here is logged and skipped.

pub(crate) mod list;
mod loader;
mod pacer;
mod sources;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_compute::{CacheStatus, Compute, HotSet};
use porthold_config::{ClusterConfig, Role};
use porthold_core::metrics::Registry;
use porthold_core::{Error, PageId, Result};
use porthold_net::{Transport, run_blocking};
use porthold_protocol::HotListRequest;
use porthold_server::{HOT_LIST_FILE_NAME, NodeContext};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use self::list::{encode_list, write_list};
pub(crate) use self::loader::{LoadOptions, PacedLoader};
use crate::peers::membership::{MemberState, Membership};

const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// Listing a large cache takes a core for a second, which must not be a busy worker's.
pub(crate) const BACKGROUND_NICENESS: i32 = 19;
/// How often a failover candidate asks the primary for its list.
const CANDIDATE_INTERVAL: Duration = Duration::from_secs(10);
/// A start is delayed by up to this for each other replica, which may be starting too.
const START_JITTER_PER_REPLICA: Duration = Duration::from_millis(50);
const MAX_START_JITTER: Duration = Duration::from_secs(5);
/// A cache that is less than half full counts as cold for this long after its start.
const COLD_DURATION: Duration = Duration::from_secs(10);
/// Peers that ask within this time share one scan of the frames.
const LISTING_LIFETIME: Duration = Duration::from_secs(2);
/// Reuse is detected only as the cache fills, so this share of the capacity always counts as reused.
const MIN_REUSED_DIVISOR: usize = 32;

porthold_core::define_counters! {
    /// Hot lists that were damaged.
    InvalidLists => "prewarm_invalid_lists_total",
    /// Hot lists saved.
    SavedLists => "prewarm_saved_lists_total",
}

/// Saves, serves and loads the hot lists of one compute.
pub(crate) struct Prewarmer {
    compute: Compute,
    cluster: Arc<ClusterConfig>,
    name: String,
    membership: Arc<Membership>,
    transport: Transport,
    path: PathBuf,
    start: Instant,
    /// Whether the prewarm at start-up has ended. Until then the saved list is the better one.
    is_loaded: AtomicBool,
    /// The last scan of the frames and its time. Held during a scan.
    listing: Mutex<Option<(Instant, Arc<HotSet>)>>,
    /// Held while the file is written.
    file_lock: Arc<Mutex<()>>,
    loader: PacedLoader,
    counters: Counters,
}

impl Prewarmer {
    pub(crate) fn new(
        context: &NodeContext,
        compute: Compute,
        membership: Arc<Membership>,
    ) -> Self {
        Self {
            compute,
            cluster: context.cluster.clone(),
            name: context.node.name.clone(),
            membership,
            transport: context.transport.clone(),
            path: context.data_directory.join(HOT_LIST_FILE_NAME),
            start: Instant::now(),
            is_loaded: false.into(),
            listing: Mutex::default(),
            file_lock: Arc::default(),
            loader: PacedLoader::default(),
            counters: Counters::default(),
        }
    }

    /// Runs until it is cancelled. Cancel safe.
    pub(crate) async fn run(self: Arc<Self>) {
        while !self.compute.get_status().is_ready
            || self.compute.cache().get_status().is_revalidating
        {
            sleep(READY_POLL_INTERVAL).await;
        }
        if !self.compute.cache().get_status().is_restored {
            self.warm_cold_cache().await;
        }
        self.is_loaded.store(true, Relaxed);
        let save_periodically = async {
            loop {
                sleep(add_jitter(SAVE_INTERVAL)).await;
                self.save_list(BACKGROUND_NICENESS).await;
            }
        };
        tokio::join!(save_periodically, self.follow_primary());
    }

    async fn warm_cold_cache(&self) {
        let other_count = self.cluster.list_nodes(Role::Replica).count().saturating_sub(1);
        let max_delay = (START_JITTER_PER_REPLICA * other_count as u32).min(MAX_START_JITTER);
        sleep(max_delay.mul_f64(rand::random())).await;
        // The pages that other replicas hand over come first, and the owners are known by then.
        while self.is_warming() {
            sleep(READY_POLL_INTERVAL).await;
        }
        if let Some(pages) = self.find_list().await {
            self.load_pages(&pages, false).await;
            tracing::info!(page_count = pages.len(), elapsed = ?self.start.elapsed(), "prewarmed");
        }
    }

    /// Returns whether this compute is a replica that has not yet taken over its pages.
    fn is_warming(&self) -> bool {
        let state = self.membership.get_local_state();
        let is_replica = !self.compute.get_status().is_primary;
        self.cluster.settings.peer_reads
            && is_replica
            && matches!(state, MemberState::Absent | MemberState::Warming)
    }

    /// Keeps the pages that the primary reuses in up to half of a candidate's cache.
    async fn follow_primary(&self) {
        loop {
            sleep(add_jitter(CANDIDATE_INTERVAL)).await;
            let limit = self.compute.cache().get_status().capacity_pages / 2;
            let request = HotListRequest { limit, is_reused_only: true };
            if self.compute.is_candidate()
                && let Some(primary) = self.find_primary()
                && let Some(pages) = self.fetch_list(&primary, request).await
            {
                self.load_pages(&pages, true).await;
            }
        }
    }

    /// Loads `pages` in order. Unless `may_evict`, it stops when the cache is full.
    async fn load_pages(&self, pages: &[PageId], may_evict: bool) {
        let options = LoadOptions { may_evict, is_from_peers: false };
        self.loader.load_pages(self.compute.cache(), pages, options).await;
    }

    /// Writes the hot list to the data directory, unless that would replace a better one.
    /// `niceness` lowers the priority of the thread that does it.
    pub(crate) async fn save_list(&self, niceness: i32) {
        let cache = self.compute.cache().clone();
        if !self.is_loaded.load(Relaxed) || cache.get_status().resident_pages == 0 {
            return;
        }
        let (path, database) = (self.path.clone(), self.cluster.database);
        let file_guard = self.file_lock.clone().lock_owned().await;
        let save = move || {
            let _file_guard = file_guard;
            write_list(&path, &encode_list(database, &cache.list_hot_pages().pages))
                .map_err(|error| Error::Unavailable(format!("{}: {error}", path.display())))
        };
        match run_with_niceness(niceness, save).await.flatten() {
            Ok(()) => self.counters.increment(Counter::SavedLists),
            Err(error) => tracing::warn!(%error, "cannot save the hot list"),
        }
    }

    /// Returns the encoded list for a peer, or [`Error::Unavailable`] while this cache is cold.
    pub(crate) async fn export_list(&self, request: HotListRequest) -> Result<Vec<u8>> {
        let cache = self.compute.cache().clone();
        let CacheStatus { capacity_pages, resident_pages, .. } = cache.get_status();
        let is_settled = self.is_loaded.load(Relaxed) && self.start.elapsed() >= COLD_DURATION;
        if !is_settled && resident_pages < capacity_pages / 2 {
            return Err(Error::Unavailable(format!(
                "the cache is cold: resident_pages={resident_pages} capacity_pages={capacity_pages}"
            )));
        }
        let mut listing = self.listing.lock().await;
        let hot_set = match &*listing {
            Some((time, hot_set)) if time.elapsed() < LISTING_LIFETIME => hot_set.clone(),
            _ => {
                let hot_set = Arc::new(run_blocking(move || Ok(cache.list_hot_pages())).await?);
                listing.insert((Instant::now(), hot_set)).1.clone()
            }
        };
        drop(listing);
        let mut page_count = request.limit.min(hot_set.pages.len());
        if request.is_reused_only {
            page_count =
                page_count.min(hot_set.reused_count.max(capacity_pages / MIN_REUSED_DIVISOR));
        }
        let database = self.cluster.database;
        run_blocking(move || Ok(encode_list(database, &hot_set.pages[..page_count]))).await
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        self.counters.collect_metrics(registry);
        let loader = &self.loader;
        registry.add_counter(
            "prewarm_loaded_lists_total",
            "Hot lists loaded.",
            &loader.loaded_lists,
        );
        registry.add_counter(
            "prewarm_backoffs_total",
            "Times that prewarm slowed down.",
            &loader.backoffs,
        );
        registry.add_gauge(
            "prewarm_pending_pages",
            "Pages still to prewarm.",
            &loader.pending_pages,
        );
    }
}

/// Draws a delay within 25% of `mean`, so that computes that started together do not stay in step.
pub(crate) fn add_jitter(mean: Duration) -> Duration {
    mean.mul_f64(rand::random_range(0.75..1.25))
}

/// Runs `work` on a new thread whose priority is lowered by `niceness`. Fails if no thread can start.
pub(crate) async fn run_with_niceness<T: Send + 'static>(
    niceness: i32,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let run_work = move || {
        // On Linux it applies to this thread alone, and cannot be undone.
        let _ = rustix::process::nice(niceness);
        work()
    };
    run_blocking(|| {
        let thread = std::thread::Builder::new()
            .spawn(run_work)
            .map_err(|error| Error::Unavailable(format!("cannot start a thread: {error}")))?;
        Ok(thread.join().expect("the work panicked"))
    })
    .await
}
