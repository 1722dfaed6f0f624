//! A counter that load threads increment without sharing a cache line.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;

const SHARD_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(super) struct ShardedCounter([CachePadded<AtomicU64>; SHARD_COUNT]);

impl ShardedCounter {
    pub fn increment(&self) {
        self.add_count(1);
    }

    pub fn add_count(&self, count: u64) {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static SHARD_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed) % SHARD_COUNT);
        SHARD_INDEX.with(|&index| self.0[index].fetch_add(count, Relaxed));
    }

    pub fn sum_shards(&self) -> u64 {
        self.0.iter().map(|shard| shard.load(Relaxed)).sum()
    }
}
