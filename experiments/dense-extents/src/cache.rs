//! A cache of page numbers with the product's eviction policy and tuner.

use porthold_core::PageId;
use rustc_hash::FxHashMap;

use crate::frames::{FrameId, Usage};
use crate::hash::hash_for_sample;
use crate::policy::{EvictionPolicy, Placement};
use crate::tuner::Tuner;

pub struct SimulatedCache {
    policy: EvictionPolicy,
    tuner: Tuner,
    table: FxHashMap<PageId, usize>,
    frames: Vec<(PageId, Usage)>,
}

impl SimulatedCache {
    pub fn new(capacity: usize) -> Self {
        let mut policy = EvictionPolicy::new(capacity, false);
        policy.set_capacity(capacity);
        let frames = vec![Default::default(); capacity];
        Self { policy, tuner: Tuner::new(capacity), table: FxHashMap::default(), frames }
    }

    /// Returns whether `page` is resident, and marks it as read.
    pub fn refresh_page(&mut self, page: PageId) -> bool {
        let Some(&index) = self.table.get(&page) else { return false };
        let (usage, tick) = (&mut self.frames[index].1, self.policy.get_tick());
        if usage.tick != tick {
            *usage = usage.add_read(tick);
        }
        true
    }

    /// Returns whether the read is a hit.
    pub fn read_page(&mut self, page: PageId) -> bool {
        if (hash_for_sample(page) as usize).is_multiple_of(self.tuner.get_sample_interval()) {
            self.tuner.record_read(page);
            self.policy.weight = self.tuner.get_weight();
        }
        let is_hit = self.refresh_page(page);
        if !is_hit {
            self.insert_page(page);
        }
        is_hit
    }

    pub fn insert_page(&mut self, page: PageId) {
        let mut index = self.table.len();
        if index == self.frames.len() {
            index = self.policy.evict(&self.frames).expect("a full cache has a victim").0 as usize;
            self.table.remove(&self.frames[index].0);
        }
        self.frames[index] =
            (page, self.policy.insert(FrameId(index as u32), page, Placement::Ordinary));
        self.table.insert(page, index);
    }
}
