//! Each function returns the misses of one policy on a trace.

use std::collections::{BTreeSet, VecDeque};

use hashlink::LinkedHashSet;
use porthold_core::PageId;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::eviction::Tuner;
use crate::eviction::shadow::ShadowCache;
use crate::hash::hash_for_sample;

type Simulation = fn(&[u64], usize) -> usize;
/// Least recently inserted first. Inserting a member moves it to the back.
type Queue = LinkedHashSet<u64, FxBuildHasher>;

pub const POLICIES: [(&str, Simulation); 8] = [
    ("Porthold", |trace, capacity| simulate_porthold(trace, capacity, None)),
    ("Weight 0", |trace, capacity| simulate_porthold(trace, capacity, Some(0))),
    ("Weight 1", |trace, capacity| simulate_porthold(trace, capacity, Some(1))),
    ("Weight 2", |trace, capacity| simulate_porthold(trace, capacity, Some(2))),
    ("S3-FIFO", simulate_s3_fifo),
    ("SIEVE", simulate_sieve),
    ("W-TinyLFU", simulate_tiny_lfu),
    ("Belady", simulate_belady),
];

fn count_misses(trace: &[u64], mut is_hit: impl FnMut(u64) -> bool) -> usize {
    trace.iter().filter(|&&page| !is_hit(page)).count()
}

/// Counts a read of `page`, up to `limit`. Returns whether it is resident.
fn count_read(usages: &mut FxHashMap<u64, u8>, page: u64, limit: u8) -> bool {
    usages.get_mut(&page).map(|usage| *usage = limit.min(*usage + 1)).is_some()
}

pub fn simulate_lru(trace: &[u64], capacity: usize) -> usize {
    let mut queue = Queue::default();
    count_misses(trace, |page| {
        let is_hit = !queue.insert(page);
        if queue.len() > capacity {
            queue.pop_front();
        }
        is_hit
    })
}

/// Without a `fixed_weight` the tuner picks it, as in the cache.
fn simulate_porthold(trace: &[u64], capacity: usize, fixed_weight: Option<usize>) -> usize {
    let (mut cache, mut tuner) = (ShadowCache::new(capacity, 0), Tuner::new(capacity));
    count_misses(trace, |page| {
        if (hash_for_sample(PageId(page)) as usize).is_multiple_of(tuner.get_sample_interval()) {
            tuner.record_read(PageId(page));
        }
        cache.policy.weight = fixed_weight.unwrap_or(tuner.get_weight());
        cache.read_page(PageId(page))
    })
}

/// A small queue of 10%, a main CLOCK with two bits, and an exact ghost queue.
fn simulate_s3_fifo(trace: &[u64], capacity: usize) -> usize {
    let (mut small, mut main, mut ghosts) = (VecDeque::new(), VecDeque::new(), Queue::default());
    let mut usages = FxHashMap::default();
    count_misses(trace, |page| {
        if count_read(&mut usages, page, 3) {
            return true;
        }
        while usages.len() >= capacity {
            let is_small = small.len() >= capacity / 10;
            let victim =
                if is_small { &mut small } else { &mut main }.pop_front().expect("it is not empty");
            let usage = usages[&victim];
            if usage > u8::from(is_small) {
                usages.insert(victim, if is_small { 0 } else { usage - 1 });
                main.push_back(victim);
                continue;
            }
            usages.remove(&victim);
            if is_small && ghosts.insert(victim) && ghosts.len() > capacity * 9 / 10 {
                ghosts.pop_front();
            }
        }
        if ghosts.remove(&page) { &mut main } else { &mut small }.push_back(page);
        usages.insert(page, 0);
        false
    })
}

/// `passed` holds the pages behind the hand, and `pending` those ahead of it.
fn simulate_sieve(trace: &[u64], capacity: usize) -> usize {
    let (mut passed, mut pending, mut usages) =
        (VecDeque::new(), VecDeque::new(), FxHashMap::default());
    count_misses(trace, |page| {
        if count_read(&mut usages, page, 1) {
            return true;
        }
        while usages.len() >= capacity {
            let victim = pending.pop_front().expect("the hand wraps before it runs out");
            if usages.remove(&victim) == Some(1) {
                usages.insert(victim, 0);
                passed.push_back(victim);
            }
            if pending.is_empty() {
                std::mem::swap(&mut passed, &mut pending);
            }
        }
        pending.push_back(page);
        usages.insert(page, 0);
        false
    })
}

/// A fixed window of 1% before a segmented LRU. Exact four-bit counts stand in for the sketch.
fn simulate_tiny_lfu(trace: &[u64], capacity: usize) -> usize {
    let [mut window, mut probation, mut protected] = [(); 3].map(|()| Queue::default());
    let (window_limit, mut read_count) = (capacity / 100, 0);
    let mut counts = FxHashMap::<u64, u8>::default();
    count_misses(trace, |page| {
        counts.entry(page).or_default();
        count_read(&mut counts, page, 15);
        read_count += 1;
        if read_count % (10 * capacity) == 0 {
            counts.values_mut().for_each(|count| *count /= 2);
            counts.retain(|_, count| *count > 0);
        }
        if probation.remove(&page) || protected.contains(&page) {
            protected.insert(page);
            if protected.len() > (capacity - window_limit) * 4 / 5 {
                probation.extend(protected.pop_front());
            }
            return true;
        }
        let is_hit = !window.insert(page);
        if window.len() > window_limit {
            let candidate = window.pop_front().expect("it is not empty");
            if probation.len() + protected.len() < capacity - window_limit {
                probation.insert(candidate);
            } else if probation
                .front()
                .is_some_and(|victim| counts.get(&candidate) > counts.get(victim))
            {
                probation.pop_front();
                probation.insert(candidate);
            }
        }
        is_hit
    })
}

/// Evicts the page whose next read is furthest away. A resident page is known by that read's index.
fn simulate_belady(trace: &[u64], capacity: usize) -> usize {
    let mut later_reads = FxHashMap::default();
    let mut next_reads: Vec<_> = trace
        .iter()
        .enumerate()
        .rev()
        .map(|(index, page)| later_reads.insert(page, index))
        .collect();
    next_reads.reverse();
    let (mut resident, mut miss_count) = (BTreeSet::new(), 0);
    for (index, next_read) in next_reads.into_iter().enumerate() {
        miss_count += usize::from(!resident.remove(&index));
        resident.extend(next_read);
        if resident.len() > capacity {
            resident.pop_last();
        }
    }
    miss_count
}
