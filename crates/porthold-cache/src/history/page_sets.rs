//! The page sets of the log before a start or a skip, each kept as a sorted array.
//!
//! Building an array is one sequential pass outside the cache's lock, where inserting into the window
//! index is a random memory access for each page. See `journal/mass-restart.md`.

use porthold_core::{Lsn, PageId};
use smallvec::SmallVec;

use crate::frames::prefetch_line;

/// A group holds one to two times this many pages on average, unless they are sparse: a cache line.
const GROUP_LENGTH: u64 = 16;
/// A small set may have this many groups, which keeps it exact below 537 million pages.
const MIN_GROUP_LIMIT: u64 = 8192;
/// A set takes at least this fraction of the budget, which bounds the sets that a lookup probes.
const MAX_SET_COUNT: usize = 128;

/// A superset of the pages changed in an interval. It is exact unless `shift` exceeds 16.
pub(crate) struct PageSet {
    /// A page is in group `page >> shift`.
    shift: u32,
    /// Where each group starts in `keys`, and where the last one ends.
    group_starts: Box<[u32]>,
    keys: Box<[u16]>,
}

/// Returns the 16 bits of `page` below those of its group, or the lowest 16.
fn extract_key(page: PageId, shift: u32) -> u16 {
    (page.0 >> shift.saturating_sub(u16::BITS)) as u16
}

impl PageSet {
    /// Returns `None` if `pages` is empty or does not ascend.
    pub(crate) fn new(pages: &[PageId]) -> Option<Self> {
        let last_page = pages.last().filter(|_| pages.is_sorted())?.0;
        let page_count = u32::try_from(pages.len()).ok()?;
        let fit_groups = |group_limit: u64| (last_page / group_limit).max(1).ilog2() + 1;
        let shift = fit_groups((u64::from(page_count) / GROUP_LENGTH).max(2))
            .min(u16::BITS)
            .max(fit_groups(u64::from(page_count).max(MIN_GROUP_LIMIT)));
        let mut group_starts = vec![0; (last_page >> shift) as usize + 2];
        for (end, page) in (1..).zip(pages) {
            group_starts[(page.0 >> shift) as usize + 1] = end;
        }
        // An empty group ends where the one before it does.
        for index in 1..group_starts.len() {
            group_starts[index] = group_starts[index].max(group_starts[index - 1]);
        }
        let keys = pages.iter().map(|&page| extract_key(page, shift)).collect();
        Some(Self { shift, group_starts: group_starts.into(), keys })
    }

    fn get_group(&self, page: PageId) -> &[u16] {
        match self.group_starts.get((page.0 >> self.shift) as usize..) {
            Some(&[start, end, ..]) => &self.keys[start as usize..end as usize],
            _ => &[],
        }
    }

    fn count_memory_bytes(&self) -> usize {
        size_of_val(&*self.group_starts) + size_of_val(&*self.keys)
    }
}

/// Page sets in bounded memory.
pub(super) struct PageSetList {
    /// Each set with the end of its interval, newest first.
    sets: Vec<(Lsn, PageSet)>,
    memory_bytes: usize,
    free_bytes: usize,
}

impl PageSetList {
    pub(super) fn new(memory_bytes: usize) -> Self {
        Self { sets: Vec::new(), memory_bytes, free_bytes: memory_bytes }
    }

    /// Adds a set that is older than all others, unless it exceeds the budget or is too small to be
    /// worth a probe. Returns whether it was added.
    pub(super) fn try_push(&mut self, through_lsn: Lsn, set: PageSet) -> bool {
        let bytes = set.count_memory_bytes();
        let is_accepted = (self.memory_bytes / MAX_SET_COUNT..=self.free_bytes).contains(&bytes);
        if is_accepted {
            self.free_bytes -= bytes;
            self.sets.push((through_lsn, set));
        }
        is_accepted
    }

    /// Frees the sets that end at or below `floor`, which the caller's bounds now cover.
    pub(super) fn drop_through(&mut self, floor: Lsn) {
        while let Some((_, set)) = self.sets.pop_if(|(through_lsn, _)| *through_lsn <= floor) {
            self.free_bytes += set.count_memory_bytes();
        }
    }

    /// Returns the end of the newest set that holds `page`, or `floor` if that is higher.
    pub(super) fn get_bound(&self, page: PageId, floor: Lsn) -> Lsn {
        let sets = &self.sets[..self.sets.partition_point(|(lsn, _)| *lsn > floor)];
        // Locating every group first lets the processor overlap their cache misses.
        let groups: SmallVec<[_; MAX_SET_COUNT]> = (sets.iter())
            .map(|(_, set)| set.get_group(page))
            .inspect(|group| prefetch_line(group.as_ptr()))
            .collect();
        (sets.iter().zip(groups))
            .find(|((_, set), group)| group.contains(&extract_key(page, set.shift)))
            .map_or(floor, |((through_lsn, _), _)| *through_lsn)
    }
}

#[cfg(test)]
#[path = "page_sets_tests.rs"]
mod tests;
