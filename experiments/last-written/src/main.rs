//! Needless waits against memory, for each last-written structure.
//!
//! The page service stays a fixed distance behind a stream of changes for two windows. Then misses
//! are drawn among the pages that have not changed since its LSN. A miss waits needlessly if its
//! bound is above that LSN. Prints CSV for `plot.py`.

// The structures that ship, with the part of their crate that they need.
#[path = "../../../crates/porthold-cache/src/history/global_floor.rs"]
mod global_floor;
#[path = "../../../crates/porthold-cache/src/history/window.rs"]
#[allow(dead_code, reason = "there is no log tail here")]
mod window;
mod memory {
    pub use porthold_cache::PrefaultedArray;

    /// The timings of this experiment are therefore without prefetching.
    pub fn prefetch_line<T>(_address: *const T) {}
}

mod structures;

use std::time::Instant;

use porthold_core::{Lsn, PageId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

const PAGE_COUNT: u64 = 390_000_000;
const ACCOUNT_COUNT: u64 = 16_000_000;
const CHANGE_BYTES: u64 = 90;
const WINDOW_BYTES: u64 = 2 << 30;
const MISS_COUNT: usize = 1_000_000;

fn locate_account(account: u64) -> u64 {
    1_000_000 + 24 * account
}

fn generate_changes(workload: &str, random: &mut SmallRng) -> Vec<u32> {
    let zipf = Zipf::new(ACCOUNT_COUNT as f64, 1.1).expect("the parameters are valid");
    let draw_commit = |index: u64| {
        if workload == "uniform" {
            return [(); 4].map(|()| random.random_range(0..PAGE_COUNT));
        }
        let payer = locate_account(random.random_range(0..ACCOUNT_COUNT));
        let payee = locate_account(random.sample(zipf) as u64 * 2_654_435_761 % ACCOUNT_COUNT);
        [payer, payee, payee + random.random_range(1..5), 385_000_000 + index / 128]
    };
    (0..2 * WINDOW_BYTES / CHANGE_BYTES / 4).flat_map(draw_commit).map(|page| page as u32).collect()
}

fn main() {
    println!("workload,structure,mebibytes,needless_percent,insert_ns,lookup_ns");
    for workload in ["uniform", "payments"] {
        let random = &mut SmallRng::seed_from_u64(1);
        let changes = generate_changes(workload, random);
        let end_lsn = changes.len() as u64 * CHANGE_BYTES;
        // The lag is a little short of the window, so that the service is inside a segment.
        let lag_bytes = WINDOW_BYTES - (20 << 20);
        let service_lsn = Lsn(end_lsn - lag_bytes);
        let changed: roaring::RoaringBitmap = {
            let mut pages = changes[(service_lsn.0 / CHANGE_BYTES) as usize..].to_vec();
            pages.sort_unstable();
            pages.into_iter().collect()
        };
        let draw_miss =
            || locate_account(random.random_range(0..ACCOUNT_COUNT)) + random.random_range(0..5);
        let misses: Vec<u64> = std::iter::repeat_with(draw_miss)
            .filter(|&page| !changed.contains(page as u32))
            .take(MISS_COUNT)
            .collect();

        for (name, mut structure) in structures::list_structures() {
            let start = Instant::now();
            for (chunk_index, pages) in (0..).zip(changes.chunks(32)) {
                let lsn = (chunk_index * 32 + pages.len() as u64) * CHANGE_BYTES;
                structure.insert_pages(pages, Lsn(lsn), Lsn(lsn.saturating_sub(lag_bytes)));
            }
            let insert_ns = start.elapsed().as_nanos() / changes.len() as u128;
            let start = Instant::now();
            let needless_count = misses
                .iter()
                .filter(|&&page| structure.get_bound(PageId(page)) > service_lsn)
                .count();
            let lookup_ns = start.elapsed().as_nanos() / MISS_COUNT as u128;
            assert!(
                changed
                    .iter()
                    .step_by(101)
                    .all(|page| structure.get_bound(PageId(page.into())) > service_lsn),
                "{name} gave a bound that is too low"
            );
            let mebibytes = structure.get_memory_bytes() as f64 / f64::from(1 << 20);
            let percent = 100.0 * needless_count as f64 / MISS_COUNT as f64;
            println!("{workload},{name},{mebibytes:.0},{percent:.3},{insert_ns},{lookup_ns}");
        }
    }
}
