//! A process with a tier and almost no memory, whose replay the test drives.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use porthold_cache::{CacheBuilder, CacheConfig, CacheServices, CacheWriter, ReadOptions};
use porthold_core::metrics::Registry;
use porthold_core::{
    DatabaseId, Deadline, LogService, Lsn, PAGE_SIZE, PageId, PatchRedo, Priority, WriterIdentity,
};
use porthold_memory::{MemoryLog, MemoryPages};
use porthold_ssd::{MemoryDisk, SsdConfig, SsdTier};

/// What outlives a process.
pub struct Machine {
    pub log: MemoryLog,
    pub pages: MemoryPages,
    pub disk: MemoryDisk,
    pub config: SsdConfig,
    process_count: AtomicU64,
}

pub struct Process {
    pub writer: CacheWriter,
    pub tier: Arc<SsdTier>,
    log: MemoryLog,
    pages: MemoryPages,
}

pub fn open_epoch(log: &MemoryLog) {
    log.open_epoch(log.get_status().epoch, WriterIdentity::default()).unwrap();
}

/// Lets the tier write and sync everything. The clock is paused.
pub async fn wait_until_idle() {
    tokio::time::sleep(Duration::from_secs(5)).await;
}

impl Machine {
    pub fn new(size_bytes: u64) -> Self {
        let log = MemoryLog::default();
        open_epoch(&log);
        Self {
            pages: MemoryPages::new(&log, Some(1)),
            log,
            disk: MemoryDisk::new(0),
            config: SsdConfig::new("unused".into(), DatabaseId(1), size_bytes),
            process_count: AtomicU64::new(0),
        }
    }

    /// Replaces the log with another history, which continues it from `lsn`.
    pub fn restore_log(&mut self, lsn: Lsn) {
        self.log = self.log.restore(lsn);
        open_epoch(&self.log);
        self.pages = MemoryPages::new(&self.log, Some(1));
    }

    /// Commits a write of 64 bytes to each of `pages`. The offsets vary, so that a lost record shows.
    pub fn change_pages(&self, pages: impl IntoIterator<Item = u64>) -> Lsn {
        for page in pages {
            let lsn = self.log.end_lsn().0;
            let value =
                (lsn ^ self.log.get_lineage().get_last_epoch().unwrap().id.0 << 40).to_le_bytes();
            self.log.commit_writes(&[(page, lsn as usize % (PAGE_SIZE - 64), &value.repeat(8))]);
        }
        self.log.end_lsn()
    }

    pub fn start_process(&self) -> Process {
        let seed = self.process_count.fetch_add(1, Ordering::Relaxed);
        let log = Arc::new(self.log.clone());
        self.start_with_tier(
            SsdTier::start(Arc::new(self.disk.clone()), self.config.clone(), log, seed).unwrap(),
        )
    }

    pub fn start_with_tier(&self, tier: SsdTier) -> Process {
        let tier = Arc::new(tier);
        let config = CacheConfig {
            capacity_bytes: 0,
            log_memory_bytes: 64 << 10,
            readahead: false,
            ..CacheConfig::default()
        };
        let services = CacheServices {
            pages: Arc::new(self.pages.clone()),
            log: Some(Arc::new(self.log.clone())),
            redo: Arc::new(PatchRedo),
        };
        let builder = CacheBuilder::new(config, services).add_copy_source(tier.clone());
        let (_, mut writer) = builder.add_observer(tier.clone()).build(Lsn(0)).unwrap();
        writer.set_lineage(self.log.get_lineage());
        writer.skip_to(self.log.end_lsn());
        Process { writer, tier, log: self.log.clone(), pages: self.pages.clone() }
    }

    /// Starts a process, and waits until its tier has caught up.
    pub async fn start_idle_process(&self) -> Process {
        let process = self.start_process();
        wait_until_idle().await;
        process
    }

    /// Starts a process whose tier has `pages` on the disk.
    pub async fn start_warm_process(&self, pages: Range<u64>) -> Process {
        let process = self.start_idle_process().await;
        process.count_fetches(pages).await;
        wait_until_idle().await;
        process
    }
}

impl Process {
    /// Applies and publishes the rest of the log.
    pub fn replay_log(&mut self) {
        self.writer.set_lineage(self.log.get_lineage());
        let start_lsn = self.writer.cache().visible_lsn();
        let end_lsn =
            self.log.replay_commits(start_lsn, |changes| self.writer.apply(changes).unwrap());
        self.writer.publish(end_lsn);
    }

    /// Reads `page` at `lsn`, and checks its bytes and its `page_lsn`.
    pub async fn check_page(&self, page: u64, lsn: Lsn, priority: Priority) {
        let options = ReadOptions { deadline: Deadline::now() + Duration::from_secs(60), priority };
        let mut bytes = vec![0; PAGE_SIZE];
        let snapshot = self.writer.cache().snapshot_at(lsn).unwrap();
        let page_lsn = snapshot.read(PageId(page), 0, &mut bytes, options).await.unwrap();
        let expected = self.pages.compute_image(PageId(page), lsn);
        assert_eq!(page_lsn, expected.page_lsn, "page={page} lsn={lsn}");
        assert!(bytes == expected.bytes, "page={page} has wrong bytes at lsn={lsn}");
    }

    /// Checks each of `pages` at the visible LSN, and returns how many the page service supplied.
    pub async fn count_fetches(&self, pages: impl IntoIterator<Item = u64>) -> u64 {
        self.count_fetches_with(pages, self.writer.cache().visible_lsn(), Priority::Demand).await
    }

    pub async fn count_fetches_with(
        &self,
        pages: impl IntoIterator<Item = u64>,
        lsn: Lsn,
        priority: Priority,
    ) -> u64 {
        let old_count = self.pages.gates().requests.get_count();
        for page in pages {
            self.check_page(page, lsn, priority).await;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        self.pages.gates().requests.get_count() - old_count
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        let mut metrics = Registry::new();
        self.tier.collect_metrics(&mut metrics);
        metrics[name] as u64
    }
}
