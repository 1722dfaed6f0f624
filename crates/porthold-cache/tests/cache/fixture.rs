//! A cache wired to in-memory services, with replay driven by the test.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use porthold_cache::{Cache, CacheConfig, CacheServices, CacheWriter, ReadOptions};
use porthold_core::metrics::Registry;
use porthold_core::{
    Change, Deadline, EpochId, EpochStart, Lineage, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest,
    PageService, PatchRedo, Result,
};
use porthold_memory::{MemoryLog, MemoryPages};

pub struct Fixture {
    pub log: MemoryLog,
    pub pages: MemoryPages,
    pub cache: Cache,
    pub writer: Mutex<CacheWriter>,
}

/// A page service with only the required methods, which the cache gives a window and retries.
struct FuturePages(MemoryPages);

impl PageService for FuturePages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.0.get_page(request)
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.0.get_applied_lsn(page)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        self.0.get_durable_lsn()
    }
}

pub fn create_options() -> ReadOptions {
    ReadOptions::new(Deadline::now() + Duration::from_secs(1))
}

pub fn create_config(page_count: u64) -> CacheConfig {
    CacheConfig {
        capacity_bytes: page_count * PAGE_SIZE as u64,
        log_memory_bytes: 1 << 20,
        ..CacheConfig::default()
    }
}

/// Returns the lineage of `epochs`, each an `after_lsn` and an id.
pub fn create_lineage(epochs: &[(Lsn, u64)]) -> Lineage {
    epochs.iter().map(|&(after_lsn, id)| EpochStart { after_lsn, id: EpochId(id) }).collect()
}

/// Lets background tasks finish. The clock is paused, so this returns only once they are all idle.
pub async fn wait_until_idle() {
    tokio::time::sleep(Duration::from_secs(1)).await;
}

impl Fixture {
    pub fn new(config: CacheConfig) -> Self {
        let log = MemoryLog::default();
        Self::attach(config, &log, &MemoryPages::new(&log, None))
    }

    /// As [`Self::new`], with fetches going through the adapter's window, queue and retry budget.
    pub fn with_adapter(config: CacheConfig) -> Self {
        let log = MemoryLog::default();
        let pages = MemoryPages::new(&log, None);
        Self::with_service(config, &log, &pages, Arc::new(FuturePages(pages.clone())), Lsn(0))
    }

    /// Starts a cache at the end of `log`.
    pub fn attach(config: CacheConfig, log: &MemoryLog, pages: &MemoryPages) -> Self {
        Self::attach_at(config, log, pages, log.end_lsn())
    }

    pub fn attach_at(
        config: CacheConfig,
        log: &MemoryLog,
        pages: &MemoryPages,
        start_lsn: Lsn,
    ) -> Self {
        Self::with_service(config, log, pages, Arc::new(pages.clone()), start_lsn)
    }

    /// Starts a cache that reads `pages` through `service`.
    pub fn with_service(
        config: CacheConfig,
        log: &MemoryLog,
        pages: &MemoryPages,
        service: Arc<dyn PageService>,
        start_lsn: Lsn,
    ) -> Self {
        let services = CacheServices {
            pages: service,
            log: Some(Arc::new(log.clone())),
            redo: Arc::new(PatchRedo),
        };
        let (cache, writer) = Cache::new(config, start_lsn, services).unwrap();
        Self { log: log.clone(), pages: pages.clone(), cache, writer: Mutex::new(writer) }
    }

    /// Replays and publishes the rest of the log.
    pub fn replay(&self) -> Lsn {
        let apply = |changes: &[Change<'_>]| self.writer.lock().apply(changes).unwrap();
        let end_lsn = self.log.replay_commits(self.cache.visible_lsn(), apply);
        self.writer.lock().publish(end_lsn);
        end_lsn
    }

    /// Commits and replays a write of `value` to the start of `page`.
    pub fn write_value(&self, page: u64, value: u64) -> Lsn {
        self.log.commit_writes(&[(page, 0, &value.to_le_bytes())]);
        self.replay()
    }

    /// Returns the value at the start of `page` and its `page_lsn`.
    pub async fn read_value(&self, page: u64, lsn: Lsn) -> Result<(u64, Lsn)> {
        let mut bytes = [0; 8];
        let snapshot = self.cache.snapshot_at(lsn)?;
        let page_lsn = snapshot.read(PageId(page), 0, &mut bytes, create_options()).await?;
        Ok((u64::from_le_bytes(bytes), page_lsn))
    }

    pub fn get_log_read_count(&self) -> u64 {
        self.log.gates().page_changes.requests.get_count()
    }

    pub fn get_fetch_count(&self) -> u64 {
        self.pages.gates().requests.get_count()
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        let mut metrics = Registry::new();
        self.cache.collect_metrics(&mut metrics);
        metrics[name] as u64
    }
}
