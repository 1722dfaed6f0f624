//! A cache whose shared memory file is unusable serves misses, never leftover bytes.

use std::path::Path;

use porthold_cache::{CacheConfig, SharedMemoryConfig};
use porthold_core::{DatabaseId, PAGE_SIZE};

use crate::fixture::{Fixture, P, wait_until_idle};

pub fn create_config(path: &Path) -> CacheConfig {
    CacheConfig {
        capacity_bytes: 16 * PAGE_SIZE as u64,
        log_memory_bytes: 1 << 16,
        shared_memory: Some(SharedMemoryConfig { path: path.into(), database: DatabaseId(1) }),
        ..CacheConfig::default()
    }
}

#[tokio::test(start_paused = true)]
async fn process_that_cannot_use_the_file_neither_reads_nor_revalidates_it() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(&directory.path().join("cache"));
    let owner = Fixture::new(config.clone());
    owner.assert_reads(P, &[owner.write(P, b"old")]).await;
    let (log, pages) = (owner.log.clone(), owner.pages.clone());

    // The first cannot lock the file, and the second cannot create it.
    for config in [config.clone(), create_config(&directory.path().join("missing/cache"))] {
        let fixture = Fixture::connect(config, &log, &pages);
        fixture.assert_reads(P, &[log.end_lsn()]).await;
        fixture.assert_reads(P, &[fixture.write(P, b"new")]).await;
        assert_eq!(fixture.get_fetch_count(), 1);
    }
    drop(owner);
    wait_until_idle().await;

    let restarted = Fixture::connect(config, &log, &pages);
    wait_until_idle().await;
    restarted.assert_reads(P, &[log.end_lsn()]).await;
    assert_eq!(restarted.get_metric("cache_surviving_loads_total"), 1.0);
}
