//! Maps pages to slots and back, in 13 bytes a slot.
//!
//! Only the store changes it. Other threads look pages up without a lock, and may get a wrong answer.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use porthold_core::{PageId, prefetch_line};
use xxhash_rust::xxh3::xxh3_64;

use crate::layout::SlotId;

const EMPTY_BUCKET: u32 = 0;

pub(crate) struct PageIndex {
    /// By slot: the page id plus 1, or 0.
    pages: Box<[AtomicU64]>,
    /// A hash table with linear probing, at most 80% full. A bucket has the slot plus 1 in the bits of
    /// `slot_mask`, and bits of the page's hash in the others.
    buckets: Box<[AtomicU32]>,
    slot_mask: u32,
}

pub(crate) fn hash_page(page: PageId) -> u64 {
    xxh3_64(&page.0.to_le_bytes())
}

impl PageIndex {
    /// The memory is committed as it is used.
    pub fn new(slot_count: usize) -> Self {
        Self {
            pages: bytemuck::zeroed_slice_box(slot_count),
            buckets: bytemuck::zeroed_slice_box(slot_count + slot_count / 4 + 1),
            slot_mask: (slot_count as u32 + 1).next_power_of_two() - 1,
        }
    }

    fn locate_home(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.buckets.len() as u128) >> 64) as usize
    }

    /// Returns the buckets from `start`, around the table.
    fn list_buckets(&self, start: usize) -> impl Iterator<Item = usize> + use<> {
        (start..self.buckets.len()).chain(0..start)
    }

    fn decode_slot(&self, bucket: u32) -> SlotId {
        SlotId((bucket & self.slot_mask) - 1)
    }

    pub fn get_page(&self, slot: SlotId) -> Option<PageId> {
        self.pages[slot.get_index()].load(Relaxed).checked_sub(1).map(PageId)
    }

    /// Starts loading the first cache line that a lookup of `page` reads.
    pub fn prefetch_bucket(&self, page: PageId) {
        prefetch_line(&self.buckets[self.locate_home(hash_page(page))]);
    }

    /// Starts loading the page id that a lookup of `page` compares first.
    pub fn prefetch_slot(&self, page: PageId) {
        if let Some((_, slot)) = self.list_matches(page).next() {
            prefetch_line(&self.pages[slot.get_index()]);
        }
    }

    pub fn find_slot(&self, page: PageId) -> Option<SlotId> {
        self.find_bucket(page).map(|(_, slot)| slot)
    }

    fn find_bucket(&self, page: PageId) -> Option<(usize, SlotId)> {
        self.list_matches(page).find(|&(_, slot)| self.get_page(slot) == Some(page))
    }

    /// Returns the index and the slot of each bucket in the run of `page` that has its hash bits.
    #[inline]
    fn list_matches(&self, page: PageId) -> impl Iterator<Item = (usize, SlotId)> {
        let hash = hash_page(page);
        (self.list_buckets(self.locate_home(hash)))
            .map(|index| (index, self.buckets[index].load(Relaxed)))
            .take_while(|&(_, bucket)| bucket != EMPTY_BUCKET)
            .filter(move |&(_, bucket)| (bucket ^ hash as u32) & !self.slot_mask == 0)
            .map(|(index, bucket)| (index, self.decode_slot(bucket)))
    }

    /// Neither `slot` nor `page` may be in the index, and `page` is below `u64::MAX`.
    pub fn insert_page(&self, slot: SlotId, page: PageId) {
        let hash = hash_page(page);
        let index = (self.list_buckets(self.locate_home(hash)))
            .find(|&index| self.buckets[index].load(Relaxed) == EMPTY_BUCKET)
            .expect("there are more buckets than slots");
        self.pages[slot.get_index()].store(page.0 + 1, Relaxed);
        self.buckets[index].store(hash as u32 & !self.slot_mask | (slot.0 + 1), Relaxed);
    }

    /// Returns whether `slot` had a page.
    pub fn remove_slot(&self, slot: SlotId) -> bool {
        let Some(page) = self.get_page(slot) else { return false };
        let (mut hole, _) = self.find_bucket(page).expect("a slot's page has a bucket");
        let measure_distance = |from: usize, to: usize| {
            if from <= to { to - from } else { to + self.buckets.len() - from }
        };
        // Moves back each later entry of the run that a lookup would otherwise miss.
        for index in self.list_buckets(hole).skip(1) {
            let bucket = self.buckets[index].load(Relaxed);
            if bucket == EMPTY_BUCKET {
                break;
            }
            let page = self.get_page(self.decode_slot(bucket)).expect("a bucket's slot has a page");
            let home = self.locate_home(hash_page(page));
            if measure_distance(home, index) >= measure_distance(hole, index) {
                self.buckets[hole].store(bucket, Relaxed);
                hole = index;
            }
        }
        self.buckets[hole].store(EMPTY_BUCKET, Relaxed);
        self.pages[slot.get_index()].store(0, Relaxed);
        true
    }

    pub fn clear(&self) {
        // Testing first leaves unused memory uncommitted.
        for bucket in self.buckets.iter().filter(|bucket| bucket.load(Relaxed) != EMPTY_BUCKET) {
            bucket.store(EMPTY_BUCKET, Relaxed);
        }
        for page in self.pages.iter().filter(|page| page.load(Relaxed) != 0) {
            page.store(0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_an_array_at_every_load() {
        let mut random = SmallRng::seed_from_u64(1);
        for slot_count in [1, 2, 3, 4, 7, 8, 64] {
            let index = PageIndex::new(slot_count);
            let mut expected = vec![None; slot_count];
            let page_count = 3 * slot_count as u64;
            for _ in 0..2000 {
                let slot = SlotId(random.random_range(0..slot_count as u32));
                assert_eq!(index.remove_slot(slot), expected[slot.get_index()].take().is_some());
                let page = PageId(random.random_range(0..page_count));
                if !expected.contains(&Some(page)) {
                    index.insert_page(slot, page);
                    expected[slot.get_index()] = Some(page);
                }
                for page in (0..page_count).map(PageId) {
                    let expected_slot = expected.iter().position(|&other| other == Some(page));
                    assert_eq!(index.find_slot(page).map(SlotId::get_index), expected_slot);
                }
            }
        }
    }
}
