use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

use super::*;

#[test]
fn bound_is_never_too_low() {
    for seed in 0..200 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut index = WindowIndex::new(*[0, 512, 4096].choose(random).unwrap());
        let page_count = *[50, 300, 5000, u64::MAX].choose(random).unwrap();
        let max_gap = *[1, 1000, 1 << 50].choose(random).unwrap();
        let window = max_gap * random.random_range(1..400);
        let mut model = FxHashMap::<PageId, Lsn>::default();
        let mut end = 1;
        for _ in 0..3000 {
            end += random.random_range(0..=max_gap) >> random.random_range(0..8);
            let lsn =
                Lsn(if random.random_ratio(1, 10) { random.random_range(1..=end) } else { end });
            let page = PageId(random.random_range(0..page_count));
            index.insert_batch([(page, lsn)].into_iter());
            index.raise_floor(Lsn(end.saturating_sub(window)));
            let last_lsn = model.entry(page).or_default();
            *last_lsn = lsn.max(*last_lsn);
            if random.random_ratio(1, 100) {
                assert!(
                    model.iter().all(|(&page, &lsn)| index.get_bound(page) >= lsn),
                    "seed {seed}"
                );
            }
        }
    }
}

/// Returns the share of unchanged pages with a bound above the floor, after three windows of
/// uniform changes. The density is that of 2 GiB of log over 390 million pages.
fn measure_needless_share(memory_bytes: usize) -> f64 {
    let (page_count, window_changes) = (390_000_000 / 256, 24_000_000 / 256);
    let random = &mut SmallRng::seed_from_u64(1);
    let mut index = WindowIndex::new(memory_bytes / 256);
    let mut last_lsns = vec![Lsn(0); page_count];
    for change in 1..=3 * window_changes {
        let (page, lsn) = (random.random_range(0..page_count), Lsn(change * 90));
        index.raise_floor(Lsn(change.saturating_sub(window_changes) * 90));
        index.insert_batch([(PageId(page as u64), lsn)].into_iter());
        last_lsns[page] = lsn;
    }
    let unchanged = (0..page_count).filter(|&page| last_lsns[page] <= index.floor);
    let needless =
        unchanged.clone().filter(|&page| index.get_bound(PageId(page as u64)) > index.floor);
    needless.count() as f64 / unchanged.count() as f64
}

#[test]
fn is_nearly_exact_within_its_budget_and_degrades_gradually() {
    let shares = [64 << 20, 32 << 20].map(measure_needless_share);
    assert!(shares[0] < 0.001 && shares[1] < 0.4, "{shares:?}");
}
