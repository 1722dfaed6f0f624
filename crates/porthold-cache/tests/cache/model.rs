//! Seeded random operations, checked against the plain model of the in-memory page service.

use porthold_cache::{CacheConfig, LastWrittenKind, Slice};
use porthold_core::{Lsn, PAGE_SIZE, PageId};
use porthold_memory::LogOptions;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::fixture::{Fixture, create_config, create_options};

const PAGE_COUNT: u64 = 24;

fn draw_page(random: &mut SmallRng) -> u64 {
    random.random_range(0..PAGE_COUNT).min(random.random_range(0..PAGE_COUNT))
}

fn draw_slice(random: &mut SmallRng) -> Slice {
    let length = *[1, 8, 100, PAGE_SIZE].choose(random).unwrap();
    let offset = random.random_range(0..=(PAGE_SIZE - length).min(200));
    Slice { page: PageId(draw_page(random)), offset, length }
}

fn draw_config(random: &mut SmallRng) -> CacheConfig {
    CacheConfig {
        log_memory_bytes: *[0, 1024, 16 << 10, 1 << 20].choose(random).unwrap(),
        last_written: match random.random_range(0..100) {
            entry_count @ 0..30 => LastWrittenKind::GlobalFloor { entry_count },
            _ => LastWrittenKind::Window,
        },
        roll_forward: random.random_ratio(3, 4),
        ..create_config(*[0, 3, 16, 200].choose(random).unwrap())
    }
}

async fn check_read(fixture: &Fixture, random: &mut SmallRng, seed: u64) {
    let age = *[0, 100, 100_000].choose(random).unwrap();
    let lsn = Lsn(fixture.cache.visible_lsn().0.saturating_sub(random.random_range(0..=age)));
    let snapshot = fixture.cache.snapshot_at(lsn).unwrap();
    let slices: Vec<Slice> = (0..random.random_range(1..5)).map(|_| draw_slice(random)).collect();
    let mut output = vec![0; slices.iter().map(|slice| slice.length).sum()];
    let mut page_lsns = vec![Lsn(0); slices.len()];
    if !snapshot.try_read_batch(&slices, &mut output, &mut page_lsns) {
        snapshot.read_batch(&slices, &mut output, &mut page_lsns, create_options()).await.unwrap();
    }
    let mut rest = &output[..];
    for (slice, page_lsn) in slices.iter().zip(page_lsns) {
        let expected = fixture.pages.compute_image(slice.page, lsn);
        let bytes = rest.split_off(..slice.length).unwrap();
        assert_eq!(page_lsn, expected.page_lsn, "seed {seed}, {slice:?} at {lsn}");
        assert!(
            bytes == &expected.bytes[slice.offset..][..slice.length],
            "seed {seed}, {slice:?} at {lsn}"
        );
    }
}

async fn run_operations(seed: u64) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let config = draw_config(random);
    let may_lag = config.roll_forward;
    let fixture = Fixture::new(config);
    fixture
        .log
        .set_options(LogOptions { folds_page_changes: random.random(), ..LogOptions::default() });
    let mut guards = Vec::new();
    for _ in 0..400 {
        match random.random_range(0..100) {
            0..40 => {
                let slices = [draw_slice(random), draw_slice(random)];
                let bytes = [random.random(); PAGE_SIZE];
                let writes =
                    slices.map(|slice| (slice.page.0, slice.offset, &bytes[..slice.length]));
                fixture.log.commit_writes(&writes);
            }
            40..42 => _ = fixture.log.commit_discard(draw_page(random), random.random_range(1..9)),
            42..60 => _ = fixture.replay(),
            60 => fixture.writer.lock().skip_to(fixture.log.end_lsn()),
            61 => fixture.cache.clear(),
            62 => fixture.cache.resize(draw_config(random).capacity_bytes).unwrap(),
            63 => fixture.cache.prefetch((0..PAGE_COUNT).map(PageId)),
            64..68 => {
                let (snapshot, page) = (fixture.cache.snapshot(), PageId(draw_page(random)));
                if let Ok(guard) = snapshot.read_page(page, create_options()).await {
                    guards.push((guard, fixture.pages.compute_image(page, snapshot.lsn())));
                }
            }
            68..71 => _ = guards.pop(),
            71 if may_lag => fixture.pages.set_applied_limit(fixture.log.end_lsn()),
            72 => fixture.pages.set_reports_progress(random.random()),
            73..77 => tokio::task::yield_now().await,
            _ => check_read(&fixture, random, seed).await,
        }
        for (guard, expected) in &guards {
            assert!(
                guard[..] == expected.bytes && guard.page_lsn() == expected.page_lsn,
                "seed {seed}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn random_operations_match_the_model() {
    for seed in 0..300 {
        run_operations(seed).await;
    }
}
