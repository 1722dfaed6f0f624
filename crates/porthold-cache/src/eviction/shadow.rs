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
        let mut policy = EvictionPolicy::default();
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
