//! Promise P5: evicting or wiping a cache changes speed only.

use porthold_cache::CacheConfig;
use porthold_core::{Lsn, PAGE_SIZE};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::fixture::{Fixture, list_configs};

const PAGE_COUNT: u64 = 24;

#[tokio::test(start_paused = true)]
async fn small_large_and_wiped_caches_return_identical_bytes() {
    for (seed, config) in list_configs().into_iter().enumerate() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed as u64);
        let resize = |page_count: u64| CacheConfig {
            capacity_bytes: page_count * PAGE_SIZE as u64,
            ..config.clone()
        };
        let large = Fixture::new(resize(1024));
        let small = Fixture::connect(resize(4), &large.log, &large.pages);
        let wiped = Fixture::connect(resize(1024), &large.log, &large.pages);
        let mut lsns = vec![Lsn(0)];

        for _ in 0..3000 {
            let page = random.random_range(0..PAGE_COUNT);
            if random.random_bool(0.3) {
                let bytes = random.random::<[u8; 24]>();
                lsns.push(match random.random_bool(0.03) {
                    true => large.log.commit_discard(page, 3),
                    false => large.log.commit_writes(&[(page, random.random_range(0..40), &bytes)]),
                });
                for fixture in [&large, &small, &wiped] {
                    fixture.replay();
                }
                continue;
            }
            if random.random_bool(0.1) {
                wiped.cache.clear();
            }
            let max_age = if random.random_bool(0.1) { lsns.len() } else { lsns.len().min(4) };
            let lsn = lsns[lsns.len() - 1 - random.random_range(0..max_age)];
            let expected = large.read(page, lsn).await;
            assert!(small.read(page, lsn).await == expected, "small: page={page} lsn={lsn}");
            assert!(wiped.read(page, lsn).await == expected, "wiped: page={page} lsn={lsn}");
            large.assert_exact(page, lsn, expected);
        }

        // The three really took different paths.
        assert!(small.get_fetch_count() > 2 * large.get_fetch_count());
        assert!(wiped.get_fetch_count() > 2 * large.get_fetch_count());
    }
}
