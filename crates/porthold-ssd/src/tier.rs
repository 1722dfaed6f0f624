//! The tier as a cache sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_cache::{CacheEvent, CacheObserver, CopySource, ImageOrigin, LoadedPage, PageCopy};
use porthold_core::metrics::Registry;
use porthold_core::{
    Deadline, Error, LogService, PageId, PageRequest, Priority, Result, Sink, Source, unpin_thread,
};
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::config::SsdConfig;
use crate::disk::Disk;
use crate::file::DirectFile;
use crate::inbox::Inbox;
use crate::metrics::Counter;
use crate::shared::{ReadRequest, Shared};
use crate::store::Candidate;
use crate::tasks::TierTasks;

/// The name of the tier among the cache's copy sources.
pub const SSD_SOURCE_NAME: &str = "ssd";

const READ_TIMEOUT: Duration = Duration::from_millis(25);

/// The tier of one cache. Add it to that cache both as a copy source and as an observer. Its tasks end when
/// it is dropped.
pub struct SsdTier {
    shared: Arc<Shared>,
    other_sources: Vec<Arc<dyn CopySource>>,
    /// Bounded by the read window.
    reads: mpsc::UnboundedSender<ReadRequest>,
    flushes: mpsc::Sender<oneshot::Sender<()>>,
    stop_token: CancellationToken,
}

impl Drop for SsdTier {
    fn drop(&mut self) {
        self.stop_token.cancel();
    }
}

impl SsdTier {
    /// Starts a tier in the file of `config`, on a thread of its own, and returns at once. It reads `log` on the
    /// current Tokio runtime. While the file cannot be used, or another tier has it, every read is a miss.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `config` is out of range, and [`Error::Unavailable`] if no thread can start.
    pub fn open(config: SsdConfig, log: Arc<dyn LogService>) -> Result<Self> {
        let (tier, tasks) = Self::create(config, log, OsRng.unwrap_err().random())?;
        let stop_token = tier.stop_token.clone();
        let path = tier.shared.config.path.clone();
        let file_bytes = tier.shared.layout.count_file_bytes();
        let run_thread = move || {
            unpin_thread();
            let run =
                async { tasks.run(DirectFile::wait_until_open(&path, file_bytes).await).await };
            let mut builder = tokio::runtime::Builder::new_current_thread();
            match porthold_core::build_runtime(builder.enable_all().thread_name("ssd-write")) {
                Ok(runtime) => _ = runtime.block_on(stop_token.run_until_cancelled(run)),
                Err(error) => tracing::warn!(%error, "the SSD tier cannot start"),
            }
        };
        porthold_core::spawn_thread("ssd", run_thread).map_err(|error| {
            Error::Unavailable(format!("cannot start the thread of the SSD tier: {error}"))
        })?;
        Ok(tier)
    }

    /// Starts a tier on `disk` instead of a file, on the current Tokio runtime, which must have one thread. No two tiers on one
    /// disk may ever have the same `seed`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `config` is out of range.
    pub fn start(
        disk: Arc<dyn Disk>,
        config: SsdConfig,
        log: Arc<dyn LogService>,
        seed: u64,
    ) -> Result<Self> {
        let (tier, tasks) = Self::create(config, log, seed)?;
        let stop_token = tier.stop_token.clone();
        tokio::spawn(stop_token.run_until_cancelled_owned(tasks.run(disk)));
        Ok(tier)
    }

    fn create(config: SsdConfig, log: Arc<dyn LogService>, seed: u64) -> Result<(Self, TierTasks)> {
        let shared = Arc::new(Shared::new(config, seed)?);
        let (reads, read_receiver) = mpsc::unbounded_channel();
        let (flushes, flush_receiver) = mpsc::channel(1);
        let tasks = TierTasks {
            shared: shared.clone(),
            log,
            log_runtime: Handle::current(),
            reads: read_receiver,
            flushes: flush_receiver,
        };
        let stop_token = CancellationToken::new();
        Ok((Self { shared, other_sources: Vec::new(), reads, flushes, stop_token }, tasks))
    }

    /// Makes the tier leave out the pages that one of `sources` [keeps](CopySource::keeps_page).
    #[must_use]
    pub fn with_other_sources(mut self, sources: Vec<Arc<dyn CopySource>>) -> Self {
        self.other_sources = sources;
        self
    }

    /// [Flushes](Self::flush) the tier, and releases its file. Later reads are misses.
    pub async fn close(&self, deadline: Deadline) {
        self.flush(deadline).await;
        self.stop_token.cancel();
    }

    /// Waits until the pages so far would survive a power loss, or until `deadline`. Without it, those of the
    /// last seconds may be lost.
    pub async fn flush(&self, deadline: Deadline) {
        if !self.shared.is_current() {
            return;
        }
        let (sender, receiver) = oneshot::channel();
        let flush = async {
            self.flushes.send(sender).await.ok()?;
            receiver.await.ok()
        };
        _ = timeout_at(deadline, flush).await;
    }

    /// Adds the tier's measurements.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        let shared = &*self.shared;
        shared.counters.collect_metrics(registry);
        registry.add_gauge(
            "ssd_serving",
            "1 while the SSD tier is open and has caught up.",
            shared.is_current(),
        );
        registry.add_gauge("ssd_pages", "Pages in the SSD tier.", shared.page_count.load(Relaxed));
        registry.add_gauge(
            "ssd_capacity_pages",
            "Pages that fit in the SSD tier.",
            shared.layout.count_slots(),
        );
        registry.add_gauge(
            "ssd_max_memory_bytes",
            "The bound of the SSD tier's index, records and buffers.",
            shared.config.count_memory_bytes(&shared.layout),
        );
        registry.add_gauge(
            "ssd_record_memory_bytes",
            "Memory of the SSD tier's records.",
            shared.record_memory_bytes.load(Relaxed),
        );
    }

    fn offer_page(&self, loaded: LoadedPage<'_>) {
        let LoadedPage { image, origin, priority, is_scan, .. } = loaded;
        // A commit reads the few bytes that it changes, and no query may ever read its page.
        if priority == Priority::Commit || image.page == PageId(u64::MAX) {
            return;
        }
        if origin != ImageOrigin::CopySource(SSD_SOURCE_NAME)
            && self.other_sources.iter().any(|source| source.keeps_page(image.page))
        {
            return;
        }
        let candidate = Candidate { image: image.clone(), is_scan };
        if !self.shared.update_inbox(|inbox| inbox.push_candidate(candidate)) {
            self.shared.counters.increment(Counter::RejectedPages);
        }
    }
}

impl CacheObserver for SsdTier {
    fn handle_event(&self, event: CacheEvent<'_>) {
        let shared = &*self.shared;
        match event {
            CacheEvent::Applied(changes) => {
                let has_removals = shared.update_inbox(|inbox| {
                    inbox.push_changes(changes);
                    inbox.has_removals()
                });
                // Other changes wait for their publication.
                if !has_removals {
                    return;
                }
            }
            CacheEvent::Published(lsn) => shared.update_inbox(|inbox| inbox.publish_lsn(lsn)),
            CacheEvent::Loaded(loaded) => self.offer_page(loaded),
            CacheEvent::Skipped { lsn, is_history_replaced } => {
                shared.update_inbox(|inbox| inbox.skip_to(lsn, is_history_replaced));
            }
            CacheEvent::LineageChanged(lineage) => {
                shared.update_inbox(|it| it.set_lineage(lineage))
            }
            CacheEvent::Cleared => shared.update_inbox(Inbox::request_clear),
            _ => return,
        }
        shared.has_events.notify_one();
    }
}

impl Source<PageRequest, Option<PageCopy>> for SsdTier {
    fn start_request(&self, request: PageRequest, sink: Arc<dyn Sink<Option<PageCopy>>>, tag: u64) {
        let read = ReadRequest { request, sink, tag, started_at: Instant::now() };
        let unsent_read = if self.shared.read_window.try_start_read(read.started_at) {
            self.reads.send(read).err().map(|error| error.0)
        } else {
            Some(read)
        };
        if let Some(ReadRequest { sink, .. }) = unsent_read {
            sink.complete_requests(&mut [(tag, Ok(None))].into_iter());
        }
    }
}

impl CopySource for SsdTier {
    fn get_name(&self) -> &'static str {
        SSD_SOURCE_NAME
    }

    fn get_timeout(&self) -> Duration {
        READ_TIMEOUT
    }

    fn may_contain(&self, page: PageId) -> bool {
        let shared = &*self.shared;
        shared.is_current()
            && shared.index.find_slot(page).is_some()
            && shared.read_window.has_room(Instant::now())
    }
}

impl std::fmt::Debug for SsdTier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("SsdTier")
            .field("config", &self.shared.config)
            .finish_non_exhaustive()
    }
}
