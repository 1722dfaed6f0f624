//! What the cache's threads and the tier's tasks share.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_cache::PageCopy;
use porthold_core::{PageRequest, Result, Sink};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::config::SsdConfig;
use crate::inbox::Inbox;
use crate::layout::Layout;
use crate::metrics::Counters;
use crate::store::{PageIndex, Store};

const MAX_READ_COUNT: usize = 1024;
/// A fetch from the page service takes less.
pub(crate) const SLOW_READ_DURATION: Duration = Duration::from_millis(10);

pub(crate) struct ReadRequest {
    pub request: PageRequest,
    pub sink: Arc<dyn Sink<Option<PageCopy>>>,
    pub tag: u64,
    pub started_at: Instant,
}

/// Limits the reads in progress. The limit halves for each slow read and grows by one for each other, and no
/// read starts while none finishes. So a slow or stuck disk delays few misses, and the others go straight to
/// the next source.
pub(crate) struct ReadWindow {
    read_count: AtomicUsize,
    limit: AtomicUsize,
    created_at: Instant,
    /// The microseconds from `created_at` until a read last finished, or started while there was no other.
    progress_us: AtomicU64,
}

impl ReadWindow {
    fn new(now: Instant) -> Self {
        let limit = MAX_READ_COUNT.into();
        Self { read_count: 0.into(), limit, created_at: now, progress_us: 0.into() }
    }

    fn get_limit(&self, now: Instant) -> usize {
        let progress_at = self.created_at + Duration::from_micros(self.progress_us.load(Relaxed));
        if now > progress_at + SLOW_READ_DURATION { 1 } else { self.limit.load(Relaxed) }
    }

    fn record_progress(&self, now: Instant) {
        self.progress_us.store((now - self.created_at).as_micros() as u64, Relaxed);
    }

    pub fn has_room(&self, now: Instant) -> bool {
        self.read_count.load(Acquire) < self.get_limit(now)
    }

    pub fn try_start_read(&self, now: Instant) -> bool {
        if self.read_count.load(Relaxed) == 0 {
            self.record_progress(now);
        }
        let add_read = |count| (count < self.get_limit(now)).then_some(count + 1);
        self.read_count.fetch_update(Release, Acquire, add_read).is_ok()
    }

    pub fn finish_read(&self, is_slow: bool, now: Instant) {
        self.record_progress(now);
        let limit = self.limit.load(Relaxed);
        let new_limit = if is_slow { limit / 2 } else { limit + 1 }.clamp(1, MAX_READ_COUNT);
        if new_limit != limit {
            self.limit.store(new_limit, Relaxed);
        }
        self.read_count.fetch_sub(1, Relaxed);
    }
}

/// Lock order: the cache's lock, then `inbox`. No other lock is taken while `store` or `inbox` is held.
pub(crate) struct Shared {
    pub config: SsdConfig,
    pub layout: Layout,
    /// Only the tier's tasks change it, and they run on one thread.
    pub store: Mutex<Store>,
    pub index: Arc<PageIndex>,
    pub counters: Arc<Counters>,
    inbox: Mutex<Inbox>,
    /// A copy of [`Inbox::is_current`].
    is_current: AtomicBool,
    pub has_events: Notify,
    pub read_window: ReadWindow,
    /// Copies of the store's gauges, so that reading them never waits for it.
    pub page_count: AtomicUsize,
    pub record_memory_bytes: AtomicUsize,
}

impl Shared {
    pub fn new(config: SsdConfig, seed: u64) -> Result<Self> {
        config.validate()?;
        let layout = Layout::new(&config)?;
        let store = Store::new(&config, layout, seed, Instant::now());
        Ok(Self {
            layout,
            index: store.get_index().clone(),
            counters: store.get_counters().clone(),
            store: Mutex::new(store),
            inbox: Mutex::new(Inbox::new(config.max_queued_bytes)),
            is_current: AtomicBool::new(false),
            has_events: Notify::new(),
            read_window: ReadWindow::new(Instant::now()),
            page_count: AtomicUsize::new(0),
            record_memory_bytes: AtomicUsize::new(0),
            config,
        })
    }

    /// Returns whether the store may be read.
    pub fn is_current(&self) -> bool {
        self.is_current.load(Acquire)
    }

    pub fn update_inbox<T>(&self, update: impl FnOnce(&mut Inbox) -> T) -> T {
        let mut inbox = self.inbox.lock();
        let result = update(&mut inbox);
        if inbox.is_current() != self.is_current.load(Relaxed) {
            self.is_current.store(inbox.is_current(), Release);
        }
        result
    }
}
