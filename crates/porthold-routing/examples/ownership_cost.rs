//! Prints the time that the owner function and a client's whole choice take, by the fleet's size.

use std::hint::black_box;

use porthold_core::PageId;
use porthold_routing::ownership::{AffinityRouter, EXTENT_PAGE_COUNT, Ownership};
use tokio::time::Instant;

const BATCH_COUNT: u64 = 200;
const CALLS_PER_BATCH: u64 = 5_000;

/// Returns the nanoseconds of a call in the fastest batch, which other processes have disturbed least.
fn measure_call_ns(mut call: impl FnMut(PageId) -> Option<usize>) -> u128 {
    let mut min_ns = u128::MAX;
    for batch_index in 0..BATCH_COUNT {
        let start = Instant::now();
        for extent in batch_index * CALLS_PER_BATCH..(batch_index + 1) * CALLS_PER_BATCH {
            black_box(call(PageId(extent * EXTENT_PAGE_COUNT)));
        }
        min_ns = min_ns.min(start.elapsed().as_nanos());
    }
    min_ns / u128::from(CALLS_PER_BATCH)
}

fn main() {
    for replica_count in [8, 40, 200] {
        let names = Vec::from_iter((0..replica_count).map(|index| format!("replica-{index}")));
        let ownership = Ownership::new(&names);
        let mut router = AffinityRouter::new(0);
        for name in &names {
            router.add_replica(name);
        }
        let now = Instant::now();
        let owner_ns = measure_call_ns(|page| ownership.find_owner(page, |_| black_box(true)));
        let choice_ns =
            measure_call_ns(|page| router.choose_replica(page, None, now, |_| black_box(true)));
        println!(
            "{replica_count} replicas: find_owner {owner_ns} ns, choose_replica {choice_ns} ns"
        );
    }
}
