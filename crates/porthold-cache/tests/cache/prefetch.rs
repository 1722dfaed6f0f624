//! Readahead, prefetch and prewarm. Times are on the paused clock, so they are exact.

use std::time::Duration;

use porthold_cache::{CacheConfig, HotSet};
use porthold_core::{Deadline, Lsn, PageId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, create_config, wait_until_idle};
use crate::restart::Services;

async fn read_pages(fixture: &Fixture, pages: impl IntoIterator<Item = u64>) -> Duration {
    let start = Deadline::now();
    for page in pages {
        fixture.read_value(page, Lsn(0)).await.unwrap();
    }
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn scan_is_read_ahead_without_evicting_the_hot_set() {
    let fixture = Fixture::new(create_config(4096));
    let hot_pages = (0..2000).map(|index| index * 3 + 1_000_000).chain([500, 501, 7000]);
    read_pages(&fixture, hot_pages.clone().chain(hot_pages.clone())).await;
    fixture.pages.gates().replies.set_delay(Duration::from_millis(3));
    let initial_count = fixture.get_fetch_count();
    let elapsed = read_pages(&fixture, 0..10_000).await;
    assert!(elapsed < Duration::from_secs(30) / 50, "{elapsed:?}");
    assert!(fixture.get_fetch_count() - initial_count < 10_300);
    assert_eq!(read_pages(&fixture, hot_pages).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn scan_that_reads_each_page_twice_is_read_ahead() {
    let mut durations = Vec::new();
    for read_count in [1, 2] {
        let fixture = Fixture::new(create_config(4096));
        fixture.pages.gates().replies.set_delay(Duration::from_millis(3));
        let pages = (0..2000).flat_map(|page| std::iter::repeat_n(page, read_count));
        durations.push(read_pages(&fixture, pages).await);
    }
    // Without readahead, the scan takes 6 s.
    assert!(durations[0] < Duration::from_millis(200), "{durations:?}");
    assert_eq!(durations[1], durations[0]);
}

#[tokio::test(start_paused = true)]
async fn random_reads_cause_few_extra_fetches() {
    for page_count in [1500, 5000, 1 << 30] {
        let mut fetch_counts = Vec::new();
        for readahead in [false, true] {
            let fixture = Fixture::new(CacheConfig { readahead, ..create_config(512) });
            let mut random = SmallRng::seed_from_u64(1);
            read_pages(&fixture, (0..10_000).map(|_| random.random_range(0..page_count))).await;
            wait_until_idle().await;
            fetch_counts.push(fixture.get_fetch_count());
        }
        assert!(fetch_counts[1] * 100 < fetch_counts[0] * 102, "{page_count}: {fetch_counts:?}");
    }
}

/// Runs `query_count` queries that read one of `leaf_count` adjacent pages, and then five scattered
/// pages. Returns how many missed the first.
async fn count_leaf_misses(fixture: &Fixture, leaf_count: u64, query_count: usize) -> usize {
    // The cache uses no frame that its threads have yet to commit, and they run in real time.
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while fixture.get_metric("cache_uncommitted_bytes") > 0 {
        assert!(std::time::Instant::now() < deadline, "cache_uncommitted_bytes is not 0");
        std::thread::sleep(Duration::from_millis(1));
    }
    let (mut random, mut miss_count) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..query_count {
        let initial_count = fixture.get_metric("cache_misses_total");
        read_pages(fixture, [random.random_range(0..leaf_count)]).await;
        miss_count += usize::from(fixture.get_metric("cache_misses_total") > initial_count);
        read_pages(fixture, (0..5).map(|_| random.random_range(1 << 20..1 << 30))).await;
        wait_until_idle().await;
    }
    miss_count
}

#[tokio::test(start_paused = true)]
async fn dense_extents_are_loaded_and_reloaded_after_eviction() {
    let mut miss_counts = Vec::new();
    for readahead in [false, true] {
        let fixture = Fixture::new(CacheConfig { readahead, ..create_config(8192) });
        miss_counts.push(count_leaf_misses(&fixture, 2048, 2000).await);
        assert!(fixture.get_metric("cache_evictions_total") > 2048);
    }
    assert!(miss_counts[0] > 1000 && miss_counts[1] < 100, "{miss_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn dense_extents_add_at_most_three_quarters_of_the_capacity() {
    let fixture = Fixture::new(create_config(4096));
    count_leaf_misses(&fixture, 4096, 3000).await;
    let load_count = fixture.get_metric("cache_prefetch_loads_total");
    assert!((2048..=3072).contains(&load_count), "{load_count}");
}

#[tokio::test(start_paused = true)]
async fn a_restart_loads_dense_extents_again_only_if_it_loses_the_pages() {
    let services = Services::create_warm().await;
    let count_prefetches = async || {
        let shared_memory = services.create_config(2).shared_memory;
        let config = CacheConfig { shared_memory, ..create_config(4096) };
        let fixture = Fixture::attach(config, &services.log, &services.pages);
        fixture.writer.lock().set_lineage(services.lineage.clone());
        count_leaf_misses(&fixture, 4096, 1500).await;
        fixture.get_metric("cache_prefetch_loads_total")
    };
    assert!(count_prefetches().await >= 2048);
    assert_eq!(count_prefetches().await, 0);
    services.log.commit_writes(&[(1, 0, b"truncated")]);
    services.log.truncate(services.log.commit_writes(&[(2, 0, b"truncated")]));
    assert!(count_prefetches().await >= 2048);
}

#[tokio::test(start_paused = true)]
async fn scattered_or_repeated_misses_load_no_extent() {
    let fixture = Fixture::new(create_config(4096));
    count_leaf_misses(&fixture, 1 << 20, 1000).await;
    fixture.pages.gates().replies.set_delay(Duration::from_millis(3));
    futures::future::join_all((0..100).map(|_| read_pages(&fixture, [7]))).await;
    wait_until_idle().await;
    assert_eq!(fixture.get_metric("cache_shared_misses_total"), 99);
    assert_eq!(fixture.get_metric("cache_prefetch_loads_total"), 0);
}

#[tokio::test(start_paused = true)]
async fn prefetched_pages_are_hits() {
    let fixture = Fixture::new(create_config(64));
    fixture.cache.prefetch([3, 9, 3].map(PageId));
    wait_until_idle().await;
    assert_eq!(fixture.cache.snapshot().try_read(PageId(9), 0, &mut [0; 8]), Some(Lsn(0)));
    assert_eq!(fixture.get_fetch_count(), 2);
}

#[tokio::test(start_paused = true)]
async fn prewarm_loads_the_hottest_pages_until_the_cache_is_full() {
    let source = Fixture::new(create_config(64));
    // A read counts only if a miss has advanced the eviction clock since the page's last read.
    // The order by frequency is the reverse of the order by recency.
    let repeats = [1000, 390, 1010, 390, 380, 1020, 390, 1030, 380, 1040, 370];
    read_pages(&source, (0..40).map(|index| index * 10).chain(repeats)).await;
    let HotSet { pages: hot_pages, reused_count } = source.cache.list_hot_pages();
    assert_eq!(hot_pages[..reused_count], [390, 380, 370].map(PageId));
    assert_eq!(hot_pages.len(), 45);

    let target = Fixture::new(create_config(4));
    target.cache.prewarm(hot_pages, 1).await;
    assert_eq!(target.cache.list_hot_pages().pages, [390, 380, 370].map(PageId));
    assert_eq!(target.get_fetch_count(), 3);
}

#[tokio::test(start_paused = true)]
async fn skewed_reads_switch_to_frequency_and_estimate_other_sizes() {
    let mut miss_counts = Vec::new();
    let mut estimates = Vec::new();
    for page_count in [4096, 8192] {
        let fixture = Fixture::new(create_config(page_count));
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..100 {
            read_pages(&fixture, (0..1000).map(|_| 1e6_f64.powf(random.random()) as u64 * 3)).await;
            wait_until_idle().await;
        }
        assert!(fixture.get_metric("cache_frequency_weight") > 0);
        miss_counts.push(fixture.get_metric("cache_misses_total"));
        estimates.push(fixture.get_metric("cache_estimated_misses_total{size_factor=\"2\"}"));
    }
    assert!(
        estimates[0].abs_diff(miss_counts[1]) < miss_counts[1] / 10,
        "{estimates:?} {miss_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn concurrent_loads_of_a_prewarm_evict_nothing() {
    let fixture = Fixture::new(create_config(64));
    fixture.pages.gates().replies.set_delay(std::time::Duration::from_millis(1));
    fixture.cache.prewarm((0..200).map(|index| PageId(index * 10)), 200).await;
    let status = fixture.cache.get_status();
    assert_eq!(status.resident_pages, status.capacity_pages);
    assert_eq!(fixture.get_metric("cache_evictions_total"), 0);
}
