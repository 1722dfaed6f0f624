//! A cache on in-memory services, whose replay the test drives.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_cache::{
    Cache, CacheConfig, CacheServices, CacheWriter, LastWrittenKind, ReadOptions,
};
use porthold_core::metrics::Registry;
use porthold_core::{Change, Deadline, LogService, Lsn, PAGE_SIZE, PageId, PatchRedo, Result};
use porthold_memory::{MemoryLog, MemoryPages};
use tokio::task::JoinHandle;

/// The page under test.
pub const P: u64 = 7;
/// A second page.
pub const Q: u64 = 9;
/// Unwritten pages are not zeros, so that a missed discard shows.
pub const FILL_SEED: Option<u64> = Some(1);

pub fn make_deadline() -> Deadline {
    Deadline::now() + Duration::from_secs(1)
}

/// Returns once every task is blocked: only then does Tokio's paused clock advance.
pub async fn wait_until_idle() {
    tokio::time::sleep(Duration::from_millis(1)).await;
}

/// Returns every mode of the cache, with a tiny and with an ample history.
pub fn list_configs() -> Vec<CacheConfig> {
    let mut configs = Vec::new();
    for (entry_count, log_memory_bytes) in [(1, 0), (2, 1000), (1024, 1 << 20)] {
        for last_written in [LastWrittenKind::Window, LastWrittenKind::GlobalFloor { entry_count }]
        {
            configs.extend([false, true].map(|roll_forward| CacheConfig {
                capacity_bytes: 64 * PAGE_SIZE as u64,
                log_memory_bytes,
                last_written,
                roll_forward,
                ..CacheConfig::default()
            }));
        }
    }
    configs
}

/// Runs `scenario` on a new fixture for each of [`list_configs`].
pub async fn run_in_every_mode(scenario: impl AsyncFn(Fixture)) {
    for config in list_configs() {
        println!("{config:?}");
        scenario(Fixture::new(config)).await;
    }
}

/// A page's `page_lsn` and image.
pub type Version = (Lsn, Vec<u8>);

#[derive(Clone)]
pub struct Fixture {
    pub log: MemoryLog,
    pub pages: MemoryPages,
    pub cache: Cache,
    pub writer: Arc<Mutex<CacheWriter>>,
    pub config: CacheConfig,
}

impl Fixture {
    pub fn new(config: CacheConfig) -> Self {
        let log = MemoryLog::default();
        Self::connect(config, &log, &MemoryPages::new(&log, FILL_SEED))
    }

    /// Starts a cold cache at the end of `log`.
    pub fn connect(config: CacheConfig, log: &MemoryLog, pages: &MemoryPages) -> Self {
        let (log, pages) = (log.connect(), pages.connect());
        let services = CacheServices {
            pages: Arc::new(pages.clone()),
            log: Some(Arc::new(log.clone())),
            redo: Arc::new(PatchRedo),
        };
        let (cache, mut writer) = Cache::new(config.clone(), log.end_lsn(), services).unwrap();
        writer.set_lineage(log.get_lineage());
        Self { log, pages, cache, writer: Arc::new(Mutex::new(writer)), config }
    }

    /// Applies and publishes the rest of the log, and returns its end.
    pub fn replay(&self) -> Lsn {
        let apply = |changes: &[Change<'_>]| self.writer.lock().apply(changes).unwrap();
        let end_lsn = self.log.replay_commits(self.cache.visible_lsn(), apply);
        self.writer.lock().publish(end_lsn);
        end_lsn
    }

    /// Commits and replays a write at the start of `page`.
    pub fn write(&self, page: u64, bytes: &[u8]) -> Lsn {
        self.log.commit_writes(&[(page, 0, bytes)]);
        self.replay()
    }

    /// Changes enough other pages to overflow a tiny map and a tiny tail.
    pub fn overflow_history(&self) -> Lsn {
        for page in 1000..1040 {
            self.write(page, &[1; 64]);
        }
        self.cache.visible_lsn()
    }

    pub async fn read(&self, page: u64, lsn: Lsn) -> Result<Version> {
        let mut image = vec![0; PAGE_SIZE];
        let (snapshot, options) = (self.cache.snapshot_at(lsn)?, ReadOptions::new(make_deadline()));
        Ok((snapshot.read(PageId(page), 0, &mut image, options).await?, image))
    }

    pub fn spawn_read(&self, page: u64, lsn: Lsn) -> JoinHandle<Result<Version>> {
        let fixture = self.clone();
        tokio::spawn(async move { fixture.read(page, lsn).await })
    }

    #[track_caller]
    pub fn assert_exact(&self, page: u64, lsn: Lsn, actual: Result<Version>) {
        let (page_lsn, image) = actual.unwrap();
        let expected = self.pages.compute_image(PageId(page), lsn);
        assert_eq!(page_lsn, expected.page_lsn, "page_lsn of page={page} at lsn={lsn}");
        assert!(image == expected.bytes, "wrong bytes in page={page} at lsn={lsn}");
    }

    /// Reads `page` at each of `lsns`, in order, and asserts that each answer is exact.
    pub async fn assert_reads(&self, page: u64, lsns: &[Lsn]) {
        for &lsn in lsns {
            self.assert_exact(page, lsn, self.read(page, lsn).await);
        }
    }

    pub fn get_fetch_count(&self) -> u64 {
        self.pages.gates().requests.get_count()
    }

    pub fn get_metric(&self, name: &str) -> f64 {
        let mut metrics = Registry::new();
        self.cache.collect_metrics(&mut metrics);
        metrics[name]
    }
}
