//! Warm restart from shared memory. Dropping a cache leaves the file as a kill would.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use porthold_cache::{CacheConfig, SharedMemoryConfig};
use porthold_core::{DatabaseId, Lineage, Lsn, PAGE_SIZE, PageId};
use porthold_memory::{MemoryLog, MemoryPages};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, create_config, create_lineage, create_options, wait_until_idle};

pub const PAGE_COUNT: u64 = 40;

pub struct Services {
    directory: tempfile::TempDir,
    pub log: MemoryLog,
    pub pages: MemoryPages,
    pub lineage: Lineage,
    capacity_pages: u64,
}

impl Services {
    /// Leaves a file with `PAGE_COUNT` pages, each changed after it was cached.
    pub async fn create_warm() -> Self {
        let log = MemoryLog::default();
        let services = Self {
            directory: tempfile::tempdir().unwrap(),
            pages: MemoryPages::new(&log, Some(1)),
            log,
            lineage: create_lineage(&[(Lsn(0), 1)]),
            capacity_pages: 64,
        };
        let fixture = services.start(1);
        assert_eq!(count_fetches_to_read_all(&fixture).await, PAGE_COUNT);
        (0..PAGE_COUNT).for_each(|page| _ = fixture.write_value(page, page));
        // Pushes those writes out of the page sets that the next start reads.
        (1000..1200).for_each(|page| _ = fixture.write_value(page, 0));
        services
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join("cache")
    }

    pub fn create_config(&self, database: u128) -> CacheConfig {
        let path = self.get_path();
        let shared_memory = Some(SharedMemoryConfig { path, database: DatabaseId(database) });
        CacheConfig { shared_memory, readahead: false, ..create_config(self.capacity_pages) }
    }

    pub fn start(&self, database: u128) -> Fixture {
        let fixture = Fixture::attach(self.create_config(database), &self.log, &self.pages);
        fixture.writer.lock().set_lineage(self.lineage.clone());
        fixture
    }
}

/// Checks every page against the model.
pub async fn count_fetches_to_read_all(fixture: &Fixture) -> u64 {
    wait_until_idle().await;
    let (snapshot, initial_count) = (fixture.cache.snapshot(), fixture.get_fetch_count());
    for page in (0..PAGE_COUNT).map(PageId) {
        let mut bytes = vec![0; PAGE_SIZE];
        let page_lsn = snapshot.read(page, 0, &mut bytes, create_options()).await.unwrap();
        let expected = fixture.pages.compute_image(page, snapshot.lsn());
        assert!(page_lsn == expected.page_lsn && bytes == expected.bytes, "page {page}");
    }
    fixture.get_fetch_count() - initial_count
}

#[tokio::test(start_paused = true)]
async fn pages_survive_repeated_restarts_without_a_fetch() {
    let services = Services::create_warm().await;
    services.pages.set_applied_limit(Lsn(0));
    for round in 0..3 {
        services.log.commit_writes(&[(round, 9, b"during downtime")]);
        assert_eq!(count_fetches_to_read_all(&services.start(1)).await, 0);
    }
    services.log.commit_discard(5, 2);
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, 2);
}

#[tokio::test(start_paused = true)]
async fn discarded_pages_keep_their_memory_and_no_later_process_uses_them() {
    for start_count in 0..3 {
        let services = Services::create_warm().await;
        let config = services.create_config(1).shared_memory.unwrap();
        let count_blocks = || config.path.metadata().unwrap().blocks();
        let block_count = count_blocks();
        config.discard_pages(PAGE_SIZE).unwrap();
        // Each process ends before it has overwritten more than one of the old frames.
        for _ in 0..start_count {
            let fixture = services.start(1);
            let (snapshot, page) = (fixture.cache.snapshot(), PageId(PAGE_COUNT));
            snapshot.read(page, 0, &mut [0], create_options()).await.unwrap();
        }
        let fixture = services.start(1);
        assert!(count_blocks() >= block_count);
        assert_eq!(count_fetches_to_read_all(&fixture).await, PAGE_COUNT);
        assert!(config.discard_pages(PAGE_SIZE).is_err(), "the file is in use");
        drop(fixture);
        assert_eq!(count_fetches_to_read_all(&services.start(1)).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn file_of_another_database_gives_misses() {
    let services = Services::create_warm().await;
    assert_eq!(count_fetches_to_read_all(&services.start(2)).await, PAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn file_ahead_of_the_log_gives_misses() {
    let mut services = Services::create_warm().await;
    services.log = MemoryLog::default();
    services.pages = MemoryPages::new(&services.log, None);
    services.log.commit_writes(&[(1, 0, b"another history")]);
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, PAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn downtime_past_log_retention_gives_misses() {
    let services = Services::create_warm().await;
    services.log.commit_writes(&[(1, 0, b"truncated")]);
    services.log.truncate(services.log.commit_writes(&[(2, 0, b"truncated")]));
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, PAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn second_cache_on_a_file_in_use_runs_in_private_memory() {
    let services = Services::create_warm().await;
    let first = services.start(1);
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, PAGE_COUNT);
    assert_eq!(count_fetches_to_read_all(&first).await, 0);
}

/// Flips one bit in each of `count` random bytes in the first `length` of each written extent.
fn corrupt_file(path: &Path, random: &mut SmallRng, count: usize, length: u64) {
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    let mut extents = Vec::new();
    let mut offset = 0;
    while let Ok(start) = rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(offset)) {
        offset = rustix::fs::seek(&file, rustix::fs::SeekFrom::Hole(start)).unwrap();
        extents.push(start..offset.min(start + length));
    }
    for _ in 0..count {
        let extent = extents[random.random_range(0..extents.len())].clone();
        let (offset, mut byte) = (random.random_range(extent), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn corruption_gives_misses_and_never_wrong_bytes() {
    let mut fetch_count = 0;
    for seed in 0..60 {
        let services = Services::create_warm().await;
        let length = [64, 64 * PAGE_COUNT, PAGE_SIZE as u64 * PAGE_COUNT][seed as usize % 3];
        corrupt_file(
            &services.get_path(),
            &mut SmallRng::seed_from_u64(seed),
            1 + seed as usize,
            length,
        );
        let fixture = services.start(1);
        wait_until_idle().await;
        (0..PAGE_COUNT / 2).for_each(|page| _ = fixture.write_value(page, seed));
        fetch_count += count_fetches_to_read_all(&fixture).await;
    }
    assert!(fetch_count > 0, "the corruption never reached a frame");
}

#[tokio::test(start_paused = true)]
async fn survivor_below_the_start_of_the_log_does_not_prevent_roll_forward() {
    let services = Services::create_warm().await;
    services.log.commit_writes(&[(0, 9, b"during downtime")]);
    let fixture = services.start(1);
    wait_until_idle().await;
    let applied_lsn = fixture.write_value(1, 1);
    services.log.truncate(applied_lsn);
    services.pages.set_applied_limit(applied_lsn);
    let page_lsn = fixture.write_value(0, 77);
    // Pushes that write out of the log tail.
    let lsn = (0..100_000).map(|value| fixture.write_value(1, value)).max().unwrap();
    assert_eq!(fixture.read_value(0, lsn).await, Ok((77, page_lsn)));
}

#[tokio::test(start_paused = true)]
async fn pages_that_cannot_be_revalidated_free_their_frames() {
    let services = Services::create_warm().await;
    services.log.commit_writes(&[(1, 0, b"later")]);
    services.log.truncate(services.log.end_lsn());
    let fixture = services.start(1);
    wait_until_idle().await;
    let status = fixture.cache.get_status();
    assert_eq!((status.is_restored, status.resident_pages), (false, 0));
}

#[tokio::test(start_paused = true)]
async fn pages_loaded_after_shrinking_and_growing_survive_a_restart() {
    let services = Services::create_warm().await;
    let fixture = services.start(1);
    assert_eq!(count_fetches_to_read_all(&fixture).await, 0);
    for page_count in [3, 13, 64] {
        fixture.cache.resize(page_count * PAGE_SIZE as u64).unwrap();
        count_fetches_to_read_all(&fixture).await;
    }
    assert_eq!(count_fetches_to_read_all(&fixture).await, 0);
    fixture.write_value(1, 1);
    drop(fixture);
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn restart_links_a_bounded_number_of_frames_between_two_yields() {
    const LARGE_PAGE_COUNT: u64 = 3000;
    let mut services = Services::create_warm().await;
    services.capacity_pages = 4000;
    let fixture = services.start(1);
    fixture.cache.load_pages((0..LARGE_PAGE_COUNT).map(PageId), 64).await;
    fixture.write_value(0, 1);
    drop(fixture);
    wait_until_idle().await;
    let fixture = services.start(1);
    let mut resident_pages = 0;
    while fixture.cache.get_status().is_revalidating {
        tokio::task::yield_now().await;
        let linked_count = fixture.cache.get_status().resident_pages - resident_pages;
        // The two tasks may swap their order, which puts two holds between two samples.
        assert!(linked_count <= 1024, "linked_count={linked_count}");
        resident_pages += linked_count;
    }
    assert_eq!(resident_pages as u64, LARGE_PAGE_COUNT);
}

/// As after an upgrade from a release that made more frames of the same `capacity_bytes`.
#[tokio::test(start_paused = true)]
async fn restart_with_fewer_frames_keeps_those_that_fit() {
    let mut services = Services::create_warm().await;
    services.capacity_pages = 32;
    let fixture = services.start(1);
    wait_until_idle().await;
    let status = fixture.cache.get_status();
    assert_eq!((status.resident_pages, status.capacity_pages), (30, 30));
    fixture.cache.resize(64 * PAGE_SIZE as u64).unwrap();
    assert_eq!(count_fetches_to_read_all(&fixture).await, PAGE_COUNT - 30);
    assert_eq!(fixture.get_metric("cache_corrupt_frames_total"), 0);
}
