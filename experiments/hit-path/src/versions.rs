//! Reads of a page that takes 60,000 writes a second, at snapshots up to 5 s old.

use std::time::Instant;

use porthold_core::{Lsn, PageId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::porthold::{COMMIT_BYTES, CacheHandles, apply_commits};
use crate::replay::draw_commits;
use crate::{FIRST_WRITTEN_SLICE, SLICE_BYTES, map_rank_to_page};

const COMMIT_COUNT: u64 = 5 * 60_000;

pub fn report_old_reads(handles: &CacheHandles, page_count: u64) {
    let cache = &handles.cache;
    let random = &mut SmallRng::seed_from_u64(2);
    let (hot_page, start_lsn) = (map_rank_to_page(0), cache.visible_lsn().0);
    let mut commits = draw_commits(random, page_count, COMMIT_COUNT as usize);
    commits.iter_mut().for_each(|pages| pages[0] = hot_page);
    commits.chunks(256).for_each(|batch| apply_commits(handles, batch));
    let mut latencies: Vec<_> = (0..2000)
        .map(|_| {
            let lsn = Lsn(start_lsn + random.random_range(1..=COMMIT_COUNT) * COMMIT_BYTES);
            let (snapshot, mut bytes) = (cache.snapshot_at(lsn).expect("it is published"), [0; 8]);
            let start = Instant::now();
            let page_lsn =
                snapshot.try_read(PageId(hot_page), FIRST_WRITTEN_SLICE * SLICE_BYTES, &mut bytes);
            let latency = start.elapsed();
            assert_eq!((page_lsn, u64::from_le_bytes(bytes)), (Some(lsn), lsn.0));
            latency
        })
        .collect();
    latencies.sort();
    println!("  hot page up to 5 s back: p50 {:.1?}, p99 {:.1?}", latencies[1000], latencies[1980]);
}
