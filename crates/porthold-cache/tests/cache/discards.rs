//! Discards cost about their number, and at most one pass over the frames.

use porthold_cache::CacheConfig;
use porthold_core::{Change, Lsn, PageId, PageRange};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, create_config, wait_until_idle};

const RESIDENT_COUNT: u64 = 3000;
const DISCARD_COUNT: u64 = 1000;
const PAGE_STRIDE: u64 = 1_000_000;
/// One pass, the initial probe budget, and for each discard 32 probes and the removal of two pages.
const VISIT_LIMIT: u64 = RESIDENT_COUNT + RESIDENT_COUNT / 8 + (32 + 2) * DISCARD_COUNT;

/// Caches `RESIDENT_COUNT` pages that are `PAGE_STRIDE` apart.
async fn create_full_fixture() -> Fixture {
    let config = CacheConfig { log_memory_bytes: 8 << 20, ..create_config(4096) };
    let fixture = Fixture::new(config);
    for index in 0..RESIDENT_COUNT {
        fixture.read_value(index * PAGE_STRIDE, Lsn(0)).await.unwrap();
    }
    fixture
}

/// Each range holds one resident page.
fn list_ranges(count: u64) -> Vec<PageRange> {
    let create_range = |index| PageRange { first: PageId(2 * index * PAGE_STRIDE), count };
    (0..DISCARD_COUNT).map(create_range).collect()
}

#[track_caller]
fn assert_discarded_cheaply(fixture: &Fixture) {
    for index in 0..RESIDENT_COUNT {
        let is_hit = fixture.cache.snapshot().try_read_page(PageId(index * PAGE_STRIDE)).is_some();
        assert_eq!(is_hit, index % 2 == 1 || index >= 2 * DISCARD_COUNT, "index={index}");
    }
    let visit_count = fixture.get_metric("cache_discard_visits_total");
    assert!((DISCARD_COUNT..=VISIT_LIMIT).contains(&visit_count), "visit_count={visit_count}");
}

#[tokio::test(start_paused = true)]
async fn discards_of_one_commit_share_one_pass() {
    for count in [1, RESIDENT_COUNT / 10, PAGE_STRIDE] {
        let fixture = create_full_fixture().await;
        fixture.log.commit_changes(&list_ranges(count), &[]);
        fixture.replay();
        assert_discarded_cheaply(&fixture);
    }
}

#[tokio::test(start_paused = true)]
async fn discards_published_one_at_a_time_between_misses_share_one_pass() {
    for count in [1, RESIDENT_COUNT / 10, PAGE_STRIDE] {
        let fixture = create_full_fixture().await;
        for (index, range) in list_ranges(count).into_iter().enumerate() {
            if index % 2 == 0 {
                let lsn = fixture.cache.visible_lsn();
                fixture.read_value(range.first.0 + count - 1, lsn).await.unwrap();
            }
            fixture.log.commit_changes(&[range], &[]);
            fixture.replay();
        }
        assert_eq!(fixture.get_metric("cache_resident_pages"), RESIDENT_COUNT - DISCARD_COUNT);
        assert_discarded_cheaply(&fixture);
    }
}

#[tokio::test(start_paused = true)]
async fn skipped_discards_share_one_pass() {
    let fixture = create_full_fixture().await;
    for range in list_ranges(PAGE_STRIDE) {
        fixture.log.commit_changes(&[range], &[]);
    }
    fixture.writer.lock().skip_to(fixture.log.end_lsn());
    wait_until_idle().await;
    assert_discarded_cheaply(&fixture);
}

/// Evictions, copies on write and survivors all change the resident pages under the index.
#[tokio::test(start_paused = true)]
async fn long_discards_are_exact_while_the_resident_pages_change() {
    for seed in 0..20 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let fixture = Fixture::new(create_config(48));
        let mut guards = Vec::new();
        for step in 1..600 {
            let page = random.random_range(0..64) * 100;
            match random.random_range(0..100) {
                0..8 => {
                    fixture.log.commit_discard(page, random.random_range(1..1000));
                    fixture.replay();
                }
                8..40 => _ = fixture.write_value(page, step),
                40..44 => {
                    guards = Vec::from_iter(fixture.cache.snapshot().try_read_page(PageId(page)))
                }
                44 => fixture.writer.lock().skip_to(fixture.log.commit_discard(page, 500)),
                45..55 => tokio::task::yield_now().await,
                _ => {
                    let lsn = fixture.cache.visible_lsn();
                    let image = fixture.pages.compute_image(PageId(page), lsn);
                    let expected = u64::from_le_bytes(*image.bytes.first_chunk().unwrap());
                    let actual = fixture.read_value(page, lsn).await;
                    assert_eq!(actual, Ok((expected, image.page_lsn)), "seed {seed}");
                }
            }
        }
        drop(guards);
    }
}

/// Caches pages 0 to `page_count`.
async fn create_large_fixture(page_count: u64) -> Fixture {
    let fixture = Fixture::new(create_config(page_count + page_count / 4));
    fixture.cache.load_pages((0..page_count).map(PageId), 64).await;
    assert_eq!(fixture.get_metric("cache_resident_pages"), page_count);
    fixture
}

#[tokio::test(start_paused = true)]
async fn long_discards_remove_a_bounded_number_of_pages_between_two_yields() {
    const PAGE_COUNT: u64 = 20_000;
    let Fixture { cache, writer, .. } = create_large_fixture(PAGE_COUNT).await;
    let mut writer = writer.into_inner();
    // The first makes a pass, and the second sorts its result.
    for (lsn, first) in [(Lsn(1), PAGE_COUNT / 2), (Lsn(2), 0)] {
        let range = PageRange { first: PageId(first), count: 1 << 40 };
        let changes = [Change::Discard { lsn, range }];
        let mut apply = std::pin::pin!(writer.apply_with_yields(&changes));
        let mut is_pending = true;
        while is_pending {
            let resident_pages = cache.get_status().resident_pages;
            is_pending = futures::poll!(&mut apply).is_pending();
            assert!(resident_pages - cache.get_status().resident_pages <= 4096 + 256);
        }
        assert_eq!(cache.get_status().resident_pages as u64, first);
    }
}

#[tokio::test(start_paused = true)]
async fn skip_completes_a_cancelled_discard() {
    const PAGE_COUNT: u64 = 10_000;
    let Fixture { cache, writer, log, .. } = create_large_fixture(PAGE_COUNT).await;
    let mut writer = writer.into_inner();
    let range = PageRange { first: PageId(100), count: 1 << 40 };
    let lsn = log.commit_changes(&[range], &[]);
    let changes = [Change::Discard { lsn, range }];
    assert!(futures::poll!(std::pin::pin!(writer.apply_with_yields(&changes))).is_pending());
    writer.skip_to(lsn);
    wait_until_idle().await;
    for page in 0..PAGE_COUNT {
        assert_eq!(cache.is_hit(PageId(page), lsn), page < 100, "page={page}");
    }
}
