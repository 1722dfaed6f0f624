//! Chooses the frame whose last read, plus a bonus for its frequency, is the oldest.
//!
//! Time is counted in ticks, each a fixed share of the capacity in insertions. A hit writes its
//! frame at most once a tick, and never if nothing misses. Frames are filed by frequency and tick,
//! and refiled only when they come up for eviction.
//!
//! A **copy** is a page that a copy source keeps too, so that a miss of it is cheap. Copies age faster than
//! other pages. The two kinds thus share the frames by demand, with no fixed partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use porthold_core::PageId;

use super::queue::BlockQueue;
use crate::frames::{FREQUENCY_COUNT, FrameId, Usage};
use crate::hash::{hash_page, hash_to_index};
use crate::memory::{PrefaultedArray, prefetch_line};

/// Ticks for each capacity's worth of insertions.
const TICKS_PER_TURNOVER: usize = 64;
/// A page is not evicted in its first ticks while there is an older one.
const MIN_AGE_TICKS: i64 = 4;
/// The bonus in ticks, by weight and frequency. Weight 0 is LRU, except that scans go first.
const BONUS_TICKS: [[i64; FREQUENCY_COUNT]; 3] =
    [[SCAN_BONUS, 0, 0, 0, 0], [SCAN_BONUS, 0, 48, 64, 96], [SCAN_BONUS, 0, 192, 384, 768]];
/// Lower than any age can make up for.
const SCAN_BONUS: i64 = -(1 << 56);
pub(super) const WEIGHT_COUNT: usize = BONUS_TICKS.len();
/// How many times faster a copy ages. See `journal/design/peer-reads.md`.
const COPY_AGE_FACTOR: i64 = 128;
/// Multiplies every bonus while the cache has copies, whose misses make the ticks pass faster.
const COPY_BONUS_FACTOR: i64 = 16;
/// A class is a frequency, plus this for a copy.
const FIRST_COPY_CLASS: usize = FREQUENCY_COUNT;
const CLASS_COUNT: usize = 2 * FREQUENCY_COUNT;
/// Bounds the frames refiled for one eviction, and so the time under the cache's lock.
const MAX_REFILE_COUNT: usize = 512;
/// Likewise bounds the obsolete entries that one eviction drops.
const MAX_SKIP_COUNT: usize = 512;
/// The entries that each removal visits while a quarter of the frames have an obsolete one.
const COMPACTION_STEPS: usize = 16;
const GHOST_FREQUENCY_MASK: u32 = 7;

/// Returns whether a page is a copy. Its result may change while the page is resident.
pub(crate) type CopyFilter = Arc<dyn Fn(PageId) -> bool + Send + Sync>;

/// How a loaded page enters the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Placement {
    /// As part of a sequential scan.
    Scan,
    /// As read once.
    Ordinary,
    /// As known to be in repeated use.
    Hot,
    /// As `Hot`, but only into a free frame. Reserving that frame turns it into `Hot`.
    HotWithoutEviction,
}

/// What the policy reads in a frame. Readers change the usage concurrently.
pub(crate) trait FrameUsage {
    fn get_page(&self, frame: FrameId) -> PageId;
    fn get_usage(&self, frame: FrameId) -> Usage;
}

/// It is obsolete once its frame has been removed again.
#[derive(Clone, Copy)]
struct Entry {
    frame: FrameId,
    removal_count: u32,
}

/// The queue that is being cleared of obsolete entries.
#[derive(Clone, Copy, Default)]
struct Cursor {
    class: usize,
    tick: i64,
    remaining_count: usize,
}

#[derive(Default)]
pub(crate) struct EvictionPolicy {
    /// By class, then by tick. No queue is empty.
    queues: [BTreeMap<i64, BlockQueue<Entry>>; CLASS_COUNT],
    /// By frame, how many times it has been removed.
    removal_counts: PrefaultedArray<u32>,
    /// Above the index of every frame that has been tracked.
    frame_count: usize,
    obsolete_count: usize,
    cursor: Cursor,
    /// The fingerprint and frequency of recently evicted pages, direct-mapped.
    ghosts: PrefaultedArray<u32>,
    tick: i64,
    tick_length: usize,
    insertions_in_tick: usize,
    pub(crate) weight: usize,
    /// Whether the tables are committed before their use, in huge pages. Each miss accesses them at random.
    preallocates: bool,
    pub(crate) copy_filter: Option<CopyFilter>,
}

impl EvictionPolicy {
    /// Reserves address space for `max_frame_count` frames. Call [`Self::set_capacity`] next.
    pub(crate) fn new(max_frame_count: usize, preallocates: bool) -> Self {
        let removal_counts = PrefaultedArray::new(max_frame_count);
        if preallocates {
            removal_counts.request_huge_pages();
        }
        Self { removal_counts, preallocates, ..Self::default() }
    }

    pub(crate) fn set_capacity(&mut self, frame_count: usize) {
        self.replace_ghosts(Self::create_ghosts(frame_count, self.preallocates));
    }

    /// Returns a table for [`Self::replace_ghosts`].
    pub(crate) fn create_ghosts(frame_count: usize, preallocates: bool) -> PrefaultedArray<u32> {
        let mut ghosts = PrefaultedArray::new(2 * frame_count + 1);
        if preallocates {
            ghosts.commit_huge_pages();
        }
        ghosts
    }

    /// Sets the capacity to that of `ghosts`. Returns the previous table, which takes long to drop.
    pub(crate) fn replace_ghosts(&mut self, ghosts: PrefaultedArray<u32>) -> PrefaultedArray<u32> {
        let frame_count = ghosts.len() / 2;
        self.tick_length = frame_count / TICKS_PER_TURNOVER;
        if self.preallocates {
            self.removal_counts.commit_ahead(frame_count * size_of::<u32>());
        }
        std::mem::replace(&mut self.ghosts, ghosts)
    }

    /// Returns the tick that reads record.
    pub(crate) fn get_tick(&self) -> u16 {
        self.tick as u16
    }

    pub(super) fn is_copy(&self, page: PageId) -> bool {
        self.copy_filter.as_ref().is_some_and(|filter| filter(page))
    }

    pub(crate) fn locate_ghost(&self, page: PageId) -> *const u8 {
        std::ptr::from_ref(&self.ghosts[hash_to_index(page, self.ghosts.len())]).cast()
    }

    fn get_ghost(&mut self, page: PageId) -> (&mut u32, u32) {
        let index = hash_to_index(page, self.ghosts.len());
        (&mut self.ghosts[index], !(hash_page(page) as u32) << GHOST_FREQUENCY_MASK.count_ones())
    }

    /// Tracks a frame that now holds `page`, and returns its initial usage.
    pub(crate) fn insert(&mut self, frame: FrameId, page: PageId, placement: Placement) -> Usage {
        self.insertions_in_tick += 1;
        if self.insertions_in_tick >= self.tick_length {
            self.tick += 1;
            self.insertions_in_tick = 0;
        }
        let mut usage = Usage { frequency: placement as u8, tick: self.get_tick() };
        let (ghost, fingerprint) = self.get_ghost(page);
        if *ghost & !GHOST_FREQUENCY_MASK == fingerprint {
            let frequency = (std::mem::take(ghost) & GHOST_FREQUENCY_MASK) as u8;
            usage = Usage { frequency, ..usage }.add_read(usage.tick);
        }
        self.file_frame(frame, self.locate_queue(usage, self.is_copy(page)));
        usage
    }

    /// Tracks a frame that has the given `usage`. A copy is recognized when it comes up for eviction.
    pub(crate) fn track(&mut self, frame: FrameId, usage: Usage) {
        self.file_frame(frame, self.locate_queue(usage, false));
    }

    /// Files a tracked frame that holds `page` again, as read at most once, and returns its new usage.
    pub(crate) fn demote(&mut self, frame: FrameId, page: PageId, usage: Usage) -> Usage {
        let usage = Usage { frequency: usage.frequency.min(Placement::Ordinary as u8), ..usage };
        self.remove(frame);
        self.file_frame(frame, self.locate_queue(usage, self.is_copy(page)));
        usage
    }

    fn file_frame(&mut self, frame: FrameId, (class, tick): (usize, i64)) {
        let index = frame.0 as usize;
        self.frame_count = self.frame_count.max(index + 1);
        self.queues[class]
            .entry(tick)
            .or_default()
            .push_back(Entry { frame, removal_count: self.removal_counts[index] });
    }

    fn locate_queue(&self, usage: Usage, is_copy: bool) -> (usize, i64) {
        let age = self.get_tick().wrapping_sub(usage.tick);
        let frequency = usize::from(usage.frequency).min(FREQUENCY_COUNT - 1);
        (frequency + if is_copy { FIRST_COPY_CLASS } else { 0 }, self.tick - i64::from(age))
    }

    /// Stops tracking a frame.
    pub(crate) fn remove(&mut self, frame: FrameId) {
        let removal_count = &mut self.removal_counts[frame.0 as usize];
        *removal_count = removal_count.wrapping_add(1);
        self.obsolete_count += 1;
        if self.obsolete_count > self.frame_count / 4 {
            (0..COMPACTION_STEPS).for_each(|_| self.compact_entry());
        }
    }

    /// Drops the next entry if it is obsolete, and otherwise moves it to the back of its queue. Once
    /// each entry of a queue has been visited, the queue is in its original order.
    fn compact_entry(&mut self) {
        let Cursor { class, tick, remaining_count } = self.cursor;
        let queues = &mut self.queues[class];
        let Some(queue) = queues.get_mut(&tick).filter(|_| remaining_count > 0) else {
            self.cursor = match queues.range(tick + 1..).next() {
                Some((&tick, queue)) => Cursor { class, tick, remaining_count: queue.len() },
                None => {
                    let class = (class + 1) % CLASS_COUNT;
                    Cursor { class, tick: i64::MIN, remaining_count: 0 }
                }
            };
            return;
        };
        self.cursor.remaining_count -= 1;
        let entry = queue.pop_front().expect("no queue is empty");
        if self.removal_counts[entry.frame.0 as usize] == entry.removal_count {
            queue.push_back(entry);
        } else {
            self.obsolete_count -= 1;
            if queue.is_empty() {
                queues.remove(&tick);
            }
        }
    }

    /// Returns the class and tick of the queue to evict from.
    fn choose_queue(&self, is_out_of_time: bool) -> Option<(usize, i64)> {
        // After a long run of pages that were read again, the newest page is the least proven.
        if is_out_of_time {
            for class in [FIRST_COPY_CLASS, 0].map(|first| first + Placement::Ordinary as usize) {
                if let Some((&tick, _)) = self.queues[class].last_key_value() {
                    return Some((class, tick));
                }
            }
        }
        let has_copies = self.queues[FIRST_COPY_CLASS..].iter().any(|queues| !queues.is_empty());
        let bonus_factor = if has_copies { COPY_BONUS_FACTOR } else { 1 };
        // A loop, because `min_by_key` copies its accumulator in a way that stalls store forwarding.
        let mut best_rank = (true, i64::MAX);
        let mut choice = None;
        for (class, queues) in self.queues.iter().enumerate() {
            let Some((&tick, _)) = queues.first_key_value() else { continue };
            let age = self.tick - tick;
            let age_factor = if class >= FIRST_COPY_CLASS { COPY_AGE_FACTOR } else { 1 };
            let bonus = BONUS_TICKS[self.weight][class % FREQUENCY_COUNT] * bonus_factor;
            let rank = (age < MIN_AGE_TICKS, bonus - age * age_factor);
            if rank < best_rank {
                best_rank = rank;
                choice = Some((class, tick));
            }
        }
        choice
    }

    /// Returns the frames that [`Self::evict`] is likely to examine next, and starts loading their
    /// removal counts.
    pub(crate) fn predict_victims(&self) -> impl Iterator<Item = FrameId> {
        let queue = self.choose_queue(false).map(|(class, tick)| &self.queues[class][&tick]);
        let frames = queue.into_iter().flat_map(BlockQueue::iter).map(|entry| entry.frame);
        frames.inspect(|&frame| self.prefetch_removal_count(frame))
    }

    pub(crate) fn prefetch_removal_count(&self, frame: FrameId) {
        prefetch_line(self.removal_counts.as_ptr().wrapping_add(frame.0 as usize));
    }

    /// Chooses a frame to evict and stops tracking it. Returns `None` if none is tracked, or if it has
    /// found only obsolete entries, as may happen after many removals.
    pub(crate) fn evict(&mut self, frames: &impl FrameUsage) -> Option<FrameId> {
        let (mut refile_count, mut skip_count) = (0, 0);
        while skip_count < MAX_SKIP_COUNT {
            let is_out_of_time = refile_count >= MAX_REFILE_COUNT;
            let (class, tick) = self.choose_queue(is_out_of_time)?;
            let queue = self.queues[class].get_mut(&tick)?;
            let entry = if is_out_of_time { queue.pop_back() } else { queue.pop_front() }?;
            if queue.is_empty() {
                self.queues[class].remove(&tick);
            }
            if self.removal_counts[entry.frame.0 as usize] != entry.removal_count {
                self.obsolete_count -= 1;
                skip_count += 1;
                continue;
            }
            let page = frames.get_page(entry.frame);
            let location = self.locate_queue(frames.get_usage(entry.frame), self.is_copy(page));
            if !is_out_of_time && location != (class, tick) {
                self.file_frame(entry.frame, location);
                refile_count += 1;
                continue;
            }
            let (ghost, fingerprint) = self.get_ghost(page);
            *ghost = fingerprint | (class % FREQUENCY_COUNT).min(2) as u32;
            return Some(entry.frame);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_COUNT: u32 = 4096;

    fn list_entries(policy: &EvictionPolicy) -> impl Iterator<Item = &Entry> {
        policy.queues.iter().flat_map(BTreeMap::values).flat_map(BlockQueue::iter)
    }

    #[test]
    fn eviction_drops_a_bounded_number_of_obsolete_entries() {
        let mut policy = EvictionPolicy::new(FRAME_COUNT as usize, false);
        policy.set_capacity(FRAME_COUNT as usize);
        let insert_page = |index| {
            let page = PageId(u64::from(index));
            (page, policy.insert(FrameId(index), page, Placement::Ordinary))
        };
        let frames = Vec::from_iter((0..FRAME_COUNT).map(insert_page));
        (0..FRAME_COUNT / 4).for_each(|index| policy.remove(FrameId(index)));
        assert!(policy.evict(&frames).is_none());
        assert_eq!(policy.obsolete_count, FRAME_COUNT as usize / 4 - MAX_SKIP_COUNT);
    }

    #[test]
    fn removal_drops_a_bounded_number_of_entries_and_keeps_their_total_bounded() {
        let mut policy = EvictionPolicy::new(FRAME_COUNT as usize, false);
        policy.set_capacity(FRAME_COUNT as usize);
        for index in 0..FRAME_COUNT {
            policy.insert(FrameId(index), PageId(index.into()), Placement::Ordinary);
        }
        for index in 0..8 * FRAME_COUNT {
            let (frame, previous_count) = (FrameId(index * index % 997), policy.obsolete_count);
            policy.remove(frame);
            assert!(policy.obsolete_count + COMPACTION_STEPS > previous_count);
            assert!(policy.obsolete_count < FRAME_COUNT as usize / 2);
            policy.insert(frame, PageId(frame.0.into()), Placement::Hot);
        }
        assert_eq!(list_entries(&policy).count(), FRAME_COUNT as usize + policy.obsolete_count);
        let is_live =
            |entry: &&Entry| policy.removal_counts[entry.frame.0 as usize] == entry.removal_count;
        assert_eq!(list_entries(&policy).filter(is_live).count(), FRAME_COUNT as usize);
    }
}
