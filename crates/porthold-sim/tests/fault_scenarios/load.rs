//! Lag, scans and prewarming must not multiply fetches or delay reads.

use std::time::Duration;

use futures::future::join_all;
use porthold_cache::{CacheConfig, LastWrittenKind};
use porthold_core::{Error, PAGE_SIZE, PageId, Priority};

use crate::fixture::{Fixture, P, Q, list_configs, wait_until_idle};

fn create_config(frame_count: u64) -> CacheConfig {
    CacheConfig {
        capacity_bytes: frame_count * PAGE_SIZE as u64,
        log_memory_bytes: 64 << 10,
        ..CacheConfig::default()
    }
}

/// Writes `P`, stops the page service, and then changes more pages than the tail holds.
fn create_lagging_fixture(config: CacheConfig) -> Fixture {
    let fixture = Fixture::new(config);
    fixture.write(P, b"untouched");
    // A page set covers a whole segment of the log, so the write must be in an earlier one.
    fixture.pages.set_applied_limit(fixture.write(Q, &[1; PAGE_SIZE]));
    for page in 1000..4000 {
        fixture.write(page, &[1; 64]);
    }
    fixture
}

#[tokio::test(start_paused = true)]
async fn untouched_page_takes_one_ordinary_fetch_under_lag() {
    for roll_forward in [false, true] {
        let config = CacheConfig { roll_forward, ..create_config(64) };
        let running = create_lagging_fixture(config.clone());
        let restarted = Fixture::connect(config, &running.log, &running.pages);
        // The restarted cache loads the page sets of the lag window.
        wait_until_idle().await;

        for fixture in [running, restarted] {
            fixture.assert_reads(P, &[fixture.log.end_lsn()]).await;
            assert_eq!(fixture.get_fetch_count(), 1);
            assert_eq!(fixture.log.gates().page_changes.requests.get_count(), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn page_changed_in_the_page_services_segment_is_read_under_lag_after_a_cold_start() {
    let running = Fixture::new(create_config(64));
    running.pages.set_applied_limit(running.write(P, b"untouched"));
    for page in 1000..4000 {
        running.write(page, &[1; 64]);
    }
    let restarted = Fixture::connect(create_config(64), &running.log, &running.pages);
    wait_until_idle().await;

    // The segment's page set cannot show that the page service has this write, so the log is asked.
    for (fixture, log_request_count) in [(running, 0), (restarted, 1)] {
        fixture.assert_reads(P, &[fixture.log.end_lsn()]).await;
        assert_eq!(fixture.get_fetch_count(), 1);
        assert_eq!(fixture.log.gates().page_changes.requests.get_count(), log_request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn untouched_page_times_out_under_lag_with_only_a_global_floor() {
    let last_written = LastWrittenKind::GlobalFloor { entry_count: 1024 };
    let config = CacheConfig { roll_forward: false, last_written, ..create_config(64) };
    let fixture = create_lagging_fixture(config);

    let error = fixture.read(P, fixture.log.end_lsn()).await.map(drop).unwrap_err();

    assert!(matches!(error, Error::Timeout { .. }), "{error}");
}

#[tokio::test(start_paused = true)]
async fn scan_takes_about_one_fetch_a_page_while_another_range_is_written() {
    const SCANNED_COUNT: u64 = 1000;
    // This tail wraps many times during the scan, but outlasts one fetch.
    const WRAPPING_BYTES: u64 = 4 << 10;
    let wrapping_configs = (list_configs().into_iter())
        .map(|config| CacheConfig { log_memory_bytes: WRAPPING_BYTES, ..config });
    for config in wrapping_configs.chain(list_configs()) {
        // An image that is in flight for longer than the tail reaches cannot be proved current, and
        // is fetched once more.
        let max_percent = if config.log_memory_bytes < WRAPPING_BYTES { 210 } else { 110 };
        let fixture = Fixture::new(CacheConfig { capacity_bytes: 4 << 20, ..config });
        fixture.pages.gates().replies.set_delay(Duration::from_millis(2));

        for page in 0..SCANNED_COUNT {
            let lsn = fixture.write(50_000 + page, b"written");
            fixture.assert_reads(page, &[lsn]).await;
        }

        let (fetch_count, config) = (fixture.get_fetch_count(), &fixture.config);
        assert!(
            fetch_count <= SCANNED_COUNT * max_percent / 100,
            "{fetch_count} fetches with {config:?}"
        );
        assert!(fixture.get_metric("cache_readahead_loads_total") > 0.0);
    }
}

#[tokio::test(start_paused = true)]
async fn demand_reads_overtake_the_prewarming_of_many_caches() {
    const READER_COUNT: u64 = 512;
    const CONCURRENCY: usize = 32;
    let first = Fixture::new(create_config(1024));
    let lsn = first.write(P, b"value");

    let run_replica = async |_| {
        let fixture = Fixture::connect(first.config.clone(), &first.log, &first.pages);
        let requests = &fixture.pages.gates().requests;
        // The page service has no capacity for background work.
        requests.hold_if(|request| request.priority == Priority::Prefetch);
        let cache = fixture.cache.clone();
        cache.prefetch((1 << 20..1 << 21).map(PageId));
        let prewarm = tokio::spawn(async move {
            cache.prewarm((1 << 21..1 << 22).map(PageId), CONCURRENCY).await;
        });
        wait_until_idle().await;

        let pages = (0..READER_COUNT).map(|index| index * 100);
        let reads: Vec<_> = pages.map(|page| (page, fixture.spawn_read(page, lsn))).collect();
        wait_until_idle().await;

        for (page, read) in reads {
            assert!(read.is_finished(), "the read of page={page} waits behind background loads");
            fixture.assert_exact(page, lsn, read.await.unwrap());
        }
        let background_count = fixture.get_metric("cache_loads_in_progress") as usize;
        assert!((1..=512).contains(&background_count), "{background_count} background fetches");
        prewarm.abort();
    };
    join_all((0..8).map(run_replica)).await;
}
