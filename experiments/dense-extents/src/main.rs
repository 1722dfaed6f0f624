//! The eviction policy with and without the detector of dense extents. See `journal/design/dense-extents.md`.

#[path = "../../../crates/porthold-cache/src/eviction/policy.rs"]
#[allow(dead_code)]
mod policy;
#[path = "../../../crates/porthold-cache/src/eviction/queue.rs"]
mod queue;
#[path = "../../../crates/porthold-cache/src/eviction/shadow.rs"]
mod shadow;
#[path = "../../../crates/porthold-cache/src/eviction/tuner.rs"]
#[allow(dead_code)]
mod tuner;
#[path = "../../../crates/porthold-cache/src/frames/usage.rs"]
mod usage;
mod frames {
    pub(crate) use crate::usage::{FREQUENCY_COUNT, Usage};

    #[derive(Clone, Copy)]
    pub struct FrameId(pub u32);
}
mod memory {
    pub use porthold_cache::PrefaultedArray;

    pub fn prefetch_line<T>(_: *const T) {}
}
mod cache;
#[path = "../../../crates/porthold-cache/src/readahead/dense_extents.rs"]
mod extents;
#[path = "../../../crates/porthold-cache/src/hash.rs"]
mod hash;

use std::ops::RangeInclusive;

use cache::SimulatedCache;
use extents::ExtentDetector;
use porthold_core::PageId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

/// The numbers of the queries in each reported period.
const PERIODS: [RangeInclusive<u32>; 3] = [7_501..=15_000, 15_001..=45_000, 200_001..=1_500_000];

type Query = Vec<RangeInclusive<u64>>;

fn draw_rank(random: &mut SmallRng, count: u64, skew: f64) -> u64 {
    random.sample(Zipf::new(count as f64, skew).expect("the parameters are valid")) as u64
}

fn draw_payments_query(random: &mut SmallRng, account_count: u64, skew: f64) -> Query {
    let account = draw_rank(random, account_count, skew) * 2_654_435_761 % account_count;
    let first_page = 1_000_000 + 24 * account;
    let index_pages = [0, 1 + account / 1_000_000, 1000 + account / 1000];
    index_pages.into_iter().map(|page| page..=page).chain([first_page..=first_page + 4]).collect()
}

/// Returns the share of queries with two dependent misses, and the misses and fetches of a query.
fn simulate(
    capacity: u64,
    is_enabled: bool,
    draw_query: impl Fn(&mut SmallRng) -> Query,
) -> String {
    let (mut cache, mut detector) = (SimulatedCache::new(capacity as usize), ExtentDetector::new());
    let (mut random, mut totals) = (SmallRng::seed_from_u64(1), [[0.0; 3]; PERIODS.len()]);
    for number in 1..=*PERIODS[2].end() {
        let (mut step_count, mut miss_count, mut prefetch_count) = (0, 0, 0);
        for pages in draw_query(&mut random) {
            let count = pages.clone().filter(|&page| !cache.read_page(PageId(page))).count();
            (step_count, miss_count) = (step_count + count.min(1), miss_count + count);
            if count > 0 && is_enabled {
                let refresh_page = |page| cache.refresh_page(page);
                for page in
                    detector.observe_miss(pages, capacity, || false, refresh_page, |_| false)
                {
                    cache.insert_page(page);
                    prefetch_count += 1;
                }
            }
        }
        if let Some(index) = PERIODS.iter().position(|period| period.contains(&number)) {
            let counts =
                [100 * usize::from(step_count > 1), miss_count, miss_count + prefetch_count];
            for (total, count) in totals[index].iter_mut().zip(counts) {
                *total += count as f64 / PERIODS[index].clone().count() as f64;
            }
        }
    }
    totals
        .map(|[share, misses, fetches]| format!("{share:.1}%, {misses:.3}, {fetches:.3}"))
        .join(" | ")
}

fn print_rows(name: &str, capacity: u64, draw_query: impl Fn(&mut SmallRng) -> Query) {
    for is_enabled in [false, true] {
        let row = simulate(capacity, is_enabled, &draw_query);
        println!("| {name} | {capacity} | {is_enabled} | {row} |");
    }
}

fn main() {
    println!("| Workload | Frames | Detector | Queries {PERIODS:?} |");
    for (capacity, account_count, skew) in [
        (15_360, 16_000_000, 1.1),
        (30_720, 16_000_000, 1.1),
        (61_440, 16_000_000, 1.1),
        (491_520, 16_000_000, 1.1),
        (61_440, 16_000_000, 0.99),
        (61_440, 16_000_000, 1.25),
        (61_440, 4_000_000, 1.1),
        (61_440, 64_000_000, 1.1),
    ] {
        print_rows(&format!("payments, {account_count} accounts, {skew}"), capacity, |random| {
            draw_payments_query(random, account_count, skew)
        });
    }
    let read_page = |page| vec![page..=page];
    for factor in [2, 8, 16, 24, 32, 64] {
        print_rows(&format!("uniform, {factor} times the cache"), 61_440, |random| {
            read_page(random.random_range(0..factor * 61_440))
        });
    }
    for (name, stride) in [("sorted", 1), ("scattered", 2_654_435_761)] {
        print_rows(&format!("Zipf 0.8, {name}"), 61_440, |random| {
            read_page(draw_rank(random, 2_000_000, 0.8) * stride % 2_000_000)
        });
    }
    print_rows("one page in 16 of a range, and scattered pages", 61_440, |random| {
        let count = if random.random() { 8_000 } else { 1 << 30 };
        read_page(16 * random.random_range(0..count))
    });
}
