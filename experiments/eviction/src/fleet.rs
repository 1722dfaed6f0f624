//! Fetches and peer reads of a fleet whose replicas ask each page's owner, with and without the faster
//! ageing of copies.

use std::sync::Arc;

use porthold_core::PageId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rayon::prelude::*;

use crate::eviction::shadow::ShadowCache;
use crate::eviction::{CopyFilter, Tuner};
use crate::hash::{hash_for_sample, hash_to_index};

const CAPACITY: u64 = 16_384;
const READ_COUNT: u64 = 12_000_000;
const FIRST_REPORT_PAGE: u64 = 1 << 40;

/// Returns the page of the read with an index.
type Workload = fn(&mut StdRng, u64) -> u64;

/// Draws from `cache_count` caches' worth of pages, of which one is replaced every `drift_interval` reads.
fn draw_drifting(random: &mut StdRng, index: u64, cache_count: u64, drift_interval: u64) -> u64 {
    index / drift_interval + random.random_range(0..cache_count * CAPACITY)
}

fn draw_zipf(random: &mut StdRng, page_count: u64, exponent: f64) -> u64 {
    random.sample(Zipf::new(page_count as f64, exponent).unwrap()) as u64
}

/// Replaces `share` of the reads of `page` with pages that are read once.
fn add_reports(random: &mut StdRng, index: u64, share: f64, page: u64) -> u64 {
    if random.random_bool(share) { FIRST_REPORT_PAGE + index } else { page }
}

const WORKLOADS: [(&str, Workload); 10] = [
    ("7.2 caches, drift", |random, index| index / 340 + random.random_range(0..CAPACITY * 36 / 5)),
    ("Six caches, slow drift", |random, index| draw_drifting(random, index, 6, 1000)),
    ("Six caches, fast drift", |random, index| draw_drifting(random, index, 6, 50)),
    ("Six caches, 20% reports", |random, index| {
        let page = draw_drifting(random, index, 6, 1000);
        add_reports(random, index, 0.2, page)
    }),
    ("Six caches, 60% reports", |random, index| {
        let page = draw_drifting(random, index, 6, 1000);
        add_reports(random, index, 0.6, page)
    }),
    ("Zipf 0.7 over six caches, 20% reports", |random, index| {
        let page = index / 1000 + draw_zipf(random, 6 * CAPACITY, 0.7);
        add_reports(random, index, 0.2, page)
    }),
    ("Zipf 1.1 over five caches", |random, _| draw_zipf(random, 5 * CAPACITY, 1.1)),
    ("Zipf 1.1 over 150 caches", |random, _| draw_zipf(random, 150 * CAPACITY, 1.1)),
    ("Half a cache, fast drift", |random, index| index / 50 + random.random_range(0..CAPACITY / 2)),
    ("Half a cache, 20% reports", |random, index| {
        let page = random.random_range(0..CAPACITY / 2);
        add_reports(random, index, 0.2, page)
    }),
];

struct Replica {
    cache: ShadowCache,
    tuner: Tuner,
}

impl Replica {
    fn new(copy_filter: Option<CopyFilter>) -> Self {
        let mut cache = ShadowCache::new(CAPACITY as usize, 0);
        cache.policy.copy_filter = copy_filter.clone();
        Self { cache, tuner: Tuner::new(CAPACITY as usize).with_copy_filter(copy_filter) }
    }

    fn read_page(&mut self, page: PageId) -> bool {
        if (hash_for_sample(page) as usize).is_multiple_of(self.tuner.get_sample_interval()) {
            self.tuner.record_read(page);
        }
        self.cache.policy.weight = self.tuner.get_weight();
        self.cache.read_page(page)
    }
}

/// Returns the fetches and the peer reads for each read of the second half that is not a report's.
fn simulate_fleet(workload: Workload, replica_count: usize, ages_copies: bool) -> [f64; 2] {
    let find_owner = move |page: PageId| hash_to_index(PageId(!page.0), replica_count);
    let mut replicas = Vec::from_iter((0..replica_count).map(|index| {
        Replica::new(ages_copies.then(|| Arc::new(move |page| find_owner(page) != index) as _))
    }));
    let mut random = StdRng::seed_from_u64(1);
    let [mut read_count, mut fetch_count, mut peer_read_count] = [0.0; 3];
    for index in 0..READ_COUNT {
        let page = PageId(workload(&mut random, index));
        let replica_index = random.random_range(0..replica_count);
        let mut is_hit = replicas[replica_index].read_page(page);
        let is_peer_read = !is_hit && find_owner(page) != replica_index;
        if is_peer_read {
            is_hit = replicas[find_owner(page)].read_page(page);
        }
        if index >= READ_COUNT / 2 && page.0 < FIRST_REPORT_PAGE {
            read_count += 1.0;
            fetch_count += f64::from(!is_hit);
            peer_read_count += f64::from(is_peer_read);
        }
    }
    [fetch_count / read_count, peer_read_count / read_count]
}

pub fn print_table() {
    println!("| Workload | Replicas | One policy: fetches, peer reads | Copies age faster |");
    println!("|---|---|---|---|");
    let rows: Vec<String> = (WORKLOADS.par_iter())
        .flat_map(|&(name, workload)| {
            [8, 12].into_par_iter().map(move |replica_count| {
                let cells = [false, true].map(|ages_copies| {
                    let [fetches, peer_reads] =
                        simulate_fleet(workload, replica_count, ages_copies);
                    format!("{:.2}%, {:.1}%", 100.0 * fetches, 100.0 * peer_reads)
                });
                format!("| {name} | {replica_count} | {} |", cells.join(" | "))
            })
        })
        .collect();
    println!("{}", rows.join("\n"));
}
