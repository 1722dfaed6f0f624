//! What the cache knows of recent changes to pages, resident or not. Runs under the cache's lock.
//!
//! Each change is at or below `start_lsn`, or is bounded by `discards`, or is a page record that is
//! in `tail` or bounded by `index` or `page_sets`. While the page service keeps up, records leave
//! the tail after it has applied them, and the window index stays empty.

mod addresses;
mod discards;
mod global_floor;
mod page_sets;
mod tail;
mod window;

use std::mem::replace;
use std::ops::Range;

use porthold_core::{Change, Lsn, PageId, PageRange, PageSet};
use smallvec::SmallVec;

pub(crate) use self::addresses::HistoryAddresses;
use self::discards::DiscardMap;
pub(crate) use self::discards::to_inclusive;
use self::global_floor::GlobalFloorMap;
use self::page_sets::PageSetList;
use self::tail::{LogTail, TailEntry};
use self::window::WindowIndex;
use crate::config::LastWrittenKind;
use crate::memory::prefetch_line;
use crate::pool::FramePool;

/// Bounds the tail entries that one lookup visits, however hot the page.
const MAX_TAIL_STEPS: usize = 4096;
/// Bounds the records that one lookup lists, which its caller copies or applies under the cache's lock.
const MAX_LISTED_BYTES: usize = 1 << 20;
/// A lookup that exceeds that bound lists only this many of the newest records.
const KEPT_RECORD_COUNT: usize = 4;
/// A set with more pages than `log_memory` divided by this is not inserted in the window index. That
/// would take seconds of the cache's lock, and raise the bounds of all other pages.
const MEMORY_BYTES_PER_RECORDED_PAGE: usize = 64;

/// Page records with their LSNs, oldest first.
pub(crate) type TailRecords<'a> = SmallVec<[(Lsn, &'a [u8]); 4]>;

enum LastWrittenIndex {
    /// Holds the records that left the tail.
    Window(WindowIndex),
    /// Holds every record.
    GlobalFloor(GlobalFloorMap),
}

pub(crate) struct History {
    tail: LogTail,
    /// At or above every page record that is not in the tail.
    evicted_lsn: Lsn,
    index: LastWrittenIndex,
    /// Changes from before replay began. A set is dropped once the window index's floor covers it.
    page_sets: PageSetList,
    discards: DiscardMap,
    /// Nothing is known of the changes at or below this LSN.
    start_lsn: Lsn,
    memory_bytes: usize,
}

fn create_page_sets_and_discards(memory_bytes: usize) -> (PageSetList, DiscardMap) {
    // The rest of the last quarter is left for a page set in transit.
    (PageSetList::new(memory_bytes / 32 * 7), DiscardMap::new((memory_bytes / 16).min(4 << 20)))
}

impl History {
    /// Creates the history of a replay that begins at LSN 0.
    pub(crate) fn new(kind: LastWrittenKind, memory_bytes: usize) -> Self {
        let tail_bytes = memory_bytes / 2;
        let index_bytes = memory_bytes / 4;
        let index = match kind {
            LastWrittenKind::Window => LastWrittenIndex::Window(WindowIndex::new(index_bytes)),
            LastWrittenKind::GlobalFloor { entry_count } => {
                LastWrittenIndex::GlobalFloor(GlobalFloorMap::new(entry_count))
            }
        };
        let (page_sets, discards) = create_page_sets_and_discards(memory_bytes);
        let tail = LogTail::new(tail_bytes);
        let start_lsn = Lsn(0);
        Self { tail, evicted_lsn: start_lsn, index, page_sets, discards, start_lsn, memory_bytes }
    }

    /// Moves the tail and the index of an unused history to the shared memory of `pool`, if it has any.
    pub(crate) fn use_shared_memory(&mut self, pool: &FramePool) {
        let LastWrittenIndex::Window(window) = &mut self.index else { return };
        let buffer = &mut self.tail.buffer;
        let buckets = window.get_array();
        let tables = pool.map_tables(&[buffer.count_bytes(), buckets.count_bytes()]);
        if let Ok([buffer_table, bucket_table]) = <[_; 2]>::try_from(tables) {
            buffer.move_to_table(buffer_table);
            buckets.move_to_table(bucket_table);
        }
    }

    /// Starts committing the table that every miss and every replayed change reads.
    pub(crate) fn preallocate(&mut self) {
        self.tail.preallocate();
    }

    /// Continues at `start_lsn`, which is at or above every recorded change, in the same memory. The
    /// index keeps its entries, which can only raise a bound. Returns what to free outside the lock.
    pub(crate) fn skip_to(&mut self, start_lsn: Lsn) -> impl Sized + use<> {
        self.tail.clear();
        self.evicted_lsn = start_lsn;
        self.start_lsn = start_lsn;
        let (page_sets, discards) = create_page_sets_and_discards(self.memory_bytes);
        (replace(&mut self.page_sets, page_sets), replace(&mut self.discards, discards))
    }

    /// Records replayed `changes`. `durable_lsn` is what the page service has durably applied.
    pub(crate) fn record_changes(&mut self, changes: &[Change<'_>], durable_lsn: Option<Lsn>) {
        let heads = self.tail.get_addresses();
        for page in changes.iter().filter_map(Change::page) {
            prefetch_line(heads.locate_head(page));
        }
        let mut evicted = SmallVec::<[(PageId, Lsn); 64]>::new();
        for &change in changes {
            match change {
                Change::Discard { lsn, range } => self.discards.insert_newest(range, lsn),
                Change::Page { lsn, page, record } => {
                    if let LastWrittenIndex::GlobalFloor(map) = &mut self.index {
                        map.insert(page, lsn);
                    }
                    self.tail.push(TailEntry { page, lsn, record }, |page, lsn| {
                        evicted.push((page, lsn))
                    });
                }
            }
        }
        self.evicted_lsn =
            evicted.iter().fold(self.evicted_lsn, |highest, entry| highest.max(entry.1));
        if let LastWrittenIndex::Window(window) = &mut self.index {
            let floor = durable_lsn.unwrap_or_default().min(self.evicted_lsn);
            window.commit_ahead(self.tail.count_written_bytes());
            window.raise_floor(floor);
            self.page_sets.drop_through(floor);
            window.insert_batch(evicted.iter().copied());
        }
    }

    /// Returns the LSN from which page sets can extend the history backwards, if the index uses them.
    pub(crate) fn get_extendable_lsn(&self) -> Option<Lsn> {
        matches!(self.index, LastWrittenIndex::Window(_)).then_some(self.start_lsn)
    }

    /// Keeps the pages of an interval that ends at `start_lsn`. If they are returned, the caller
    /// passes them to [`Self::record_page_set`] or [`Self::keep_lowest_pages`] instead.
    pub(crate) fn try_keep_page_set(&mut self, set: PageSet) -> Result<(), PageSet> {
        self.page_sets.try_push(self.start_lsn, set)
    }

    /// Returns how much of a set with `page_count` pages, which was not kept, can be kept truncated. It is
    /// `None` for a set that is small enough for [`Self::record_page_set`].
    pub(crate) fn find_truncation_bytes(&self, page_count: usize) -> Option<usize> {
        let is_large = page_count > self.memory_bytes / MEMORY_BYTES_PER_RECORDED_PAGE;
        is_large.then(|| self.page_sets.get_free_bytes())
    }

    /// Keeps the lowest `pages` of the set of an interval that ends at `start_lsn`: at least one, within
    /// [`Self::find_truncation_bytes`].
    pub(crate) fn keep_lowest_pages(&mut self, pages: PageSet) {
        self.page_sets.push_lowest_pages(self.start_lsn, pages);
    }

    /// Records part of the page set of an interval that ends at `start_lsn`.
    pub(crate) fn record_page_set(&mut self, pages: &[PageId], discards: &[PageRange]) {
        let LastWrittenIndex::Window(window) = &mut self.index else {
            unreachable!("only the window index is extendable")
        };
        for chunk in pages.chunks(16) {
            window.insert_batch(chunk.iter().map(|&page| (page, self.start_lsn)));
        }
        discards.iter().for_each(|&range| self.discards.insert_oldest(range, self.start_lsn));
    }

    /// Extends the history over `interval`, whose whole page set has been recorded.
    pub(crate) fn extend_backwards(&mut self, interval: Range<Lsn>) {
        assert_eq!(interval.end, self.start_lsn, "intervals must join (invariant 6)");
        self.start_lsn = interval.start;
    }

    /// Returns whether the tail provably holds every change to `page` above `after_lsn`.
    pub(crate) fn is_tail_complete(&self, page: PageId, after_lsn: Lsn) -> bool {
        // The first test avoids a lookup in the index.
        self.evicted_lsn.max(self.get_untracked_bound(page)) <= after_lsn
            || self.get_tail_floor(page) <= after_lsn
    }

    /// Returns an LSN above which the tail holds every change to `page`.
    pub(crate) fn get_tail_floor(&self, page: PageId) -> Lsn {
        self.get_index_bound(page).min(self.evicted_lsn).max(self.get_untracked_bound(page))
    }

    fn get_index_bound(&self, page: PageId) -> Lsn {
        match &self.index {
            LastWrittenIndex::Window(window) => {
                self.page_sets.get_bound(page, window.get_bound(page))
            }
            LastWrittenIndex::GlobalFloor(map) => map.get_bound(page),
        }
    }

    fn get_untracked_bound(&self, page: PageId) -> Lsn {
        self.discards.get_bound(page).max(self.start_lsn)
    }

    /// Returns a bound at or below `lsn`, and every change to `page` above it and at or below `lsn`.
    /// The bound may be too high, never too low (invariant 4).
    ///
    /// Only records above `base_lsn` are listed: an older one becomes the bound.
    #[inline(always)]
    pub(crate) fn split_changes(
        &self,
        page: PageId,
        base_lsn: Lsn,
        lsn: Lsn,
    ) -> (Lsn, TailRecords<'_>) {
        let floor = match &self.index {
            LastWrittenIndex::Window(_) => self.get_tail_floor(page),
            LastWrittenIndex::GlobalFloor(map) => {
                map.get_bound(page).max(self.get_untracked_bound(page))
            }
        };
        if floor >= lsn || !self.tail.may_contain(page) {
            return (floor.min(lsn), TailRecords::new());
        }
        let (bound, records) = self.walk_tail(page, floor, base_lsn, lsn);
        (bound.min(lsn), records)
    }

    /// Returns the last record of `page` at exactly `lsn`, if the tail has it.
    pub(crate) fn find_record(&self, page: PageId, lsn: Lsn) -> Option<&[u8]> {
        if lsn <= self.evicted_lsn {
            return None;
        }
        let entries = self.tail.walk_bucket(page);
        let mut entries = entries.take(MAX_TAIL_STEPS).take_while(|entry| entry.lsn >= lsn);
        Some(entries.find(|entry| (entry.page, entry.lsn) == (page, lsn))?.record)
    }

    /// Returns every replayed change to `page` above `after_lsn`, or `None` if that cannot be proved.
    #[inline(always)]
    pub(crate) fn list_records_after(
        &self,
        page: PageId,
        after_lsn: Lsn,
    ) -> Option<TailRecords<'_>> {
        if !self.is_tail_complete(page, after_lsn) {
            return None;
        }
        if !self.tail.may_contain(page) {
            return Some(TailRecords::new());
        }
        let (bound, records) = self.walk_tail(page, after_lsn, after_lsn, Lsn(u64::MAX));
        (bound == after_lsn).then_some(records)
    }

    /// Lists the records of `page` at or below `lsn`, back to `floor`, the first one at or below
    /// `base_lsn`, or a limit. Returns the LSN above which the list is complete.
    fn walk_tail(
        &self,
        page: PageId,
        mut floor: Lsn,
        base_lsn: Lsn,
        lsn: Lsn,
    ) -> (Lsn, TailRecords<'_>) {
        let mut records = TailRecords::new();
        let mut listed_bytes = 0;
        for (step, entry) in self.tail.walk_bucket(page).enumerate() {
            let is_match = entry.page == page && entry.lsn <= lsn;
            if entry.lsn <= floor || step == MAX_TAIL_STEPS || (is_match && entry.lsn <= base_lsn) {
                floor = floor.max(entry.lsn);
                break;
            } else if is_match && listed_bytes >= MAX_LISTED_BYTES {
                // The log must fold the older records in any case, so it takes most of these too.
                floor = records.get(KEPT_RECORD_COUNT).map_or(entry.lsn, |(lsn, _)| *lsn);
                records.truncate(KEPT_RECORD_COUNT);
                break;
            } else if is_match {
                records.push((entry.lsn, entry.record));
                listed_bytes += entry.record.len();
            }
        }
        records.reverse();
        (floor, records)
    }
}
