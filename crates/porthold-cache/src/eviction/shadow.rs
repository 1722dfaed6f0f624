//! A simulated cache that holds only page numbers.

use porthold_core::PageId;
use rustc_hash::FxHashMap;

use super::policy::{EvictionPolicy, FrameUsage, Placement};
use crate::frames::{FrameId, Usage};

impl FrameUsage for Vec<(PageId, Usage)> {
    fn get_page(&self, frame: FrameId) -> PageId {
        self[frame.0 as usize].0
    }

    fn get_usage(&self, frame: FrameId) -> Usage {
        self[frame.0 as usize].1
    }
}

pub(crate) struct ShadowCache {
    pub(crate) policy: EvictionPolicy,
    table: FxHashMap<PageId, FrameId>,
    frames: Vec<(PageId, Usage)>,
    capacity: usize,
}

impl ShadowCache {
    pub(crate) fn new(capacity: usize, weight: usize) -> Self {
        let mut policy = EvictionPolicy::new(capacity.max(1), false);
        policy.set_capacity(capacity);
        policy.weight = weight;
        Self { policy, table: FxHashMap::default(), frames: Vec::new(), capacity: capacity.max(1) }
    }

    /// Returns whether the read is a hit.
    pub(crate) fn read_page(&mut self, page: PageId) -> bool {
        if let Some(frame) = self.table.get(&page) {
            let usage = &mut self.frames[frame.0 as usize].1;
            let tick = self.policy.get_tick();
            if usage.tick != tick {
                *usage = usage.add_read(tick);
            }
            return true;
        }
        let frame = if self.frames.len() < self.capacity {
            self.frames.push(Default::default());
            FrameId(self.frames.len() as u32 - 1)
        } else {
            let victim = self.policy.evict(&self.frames).expect("a full cache has a victim");
            self.table.remove(&self.frames.get_page(victim));
            victim
        };
        self.frames[frame.0 as usize] =
            (page, self.policy.insert(frame, page, Placement::Ordinary));
        self.table.insert(page, frame);
        false
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// As on one of eight replicas, whose own pages take 90% of its cache and are slowly replaced.
    #[test]
    fn copies_do_not_displace_owned_pages_that_nearly_fill_the_cache() {
        const CAPACITY: usize = 4096;
        const OWNED_COUNT: u64 = CAPACITY as u64 * 9 / 10;
        const FIRST_COPY: u64 = 1 << 40;
        const DRIFT_INTERVAL: u64 = 400;
        const READ_COUNT: u64 = 200_000;
        let mut cache = ShadowCache::new(CAPACITY, 0);
        cache.policy.copy_filter = Some(Arc::new(|page| page.0 >= FIRST_COPY));
        let mut random = StdRng::seed_from_u64(1);
        let mut miss_count = 0;
        for index in 0..2 * READ_COUNT {
            cache.read_page(PageId(FIRST_COPY + random.random_range(0..7 * OWNED_COUNT)));
            let page = PageId(index / DRIFT_INTERVAL + random.random_range(0..OWNED_COUNT));
            let is_hit = cache.read_page(page);
            miss_count += u64::from(!is_hit && index >= READ_COUNT);
        }
        let new_page_count = READ_COUNT / DRIFT_INTERVAL;
        assert!(miss_count < new_page_count * 3 / 2, "miss_count={miss_count}");
    }
}
