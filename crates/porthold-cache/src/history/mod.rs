//! What the cache knows of recent changes to pages, resident or not. Runs under the cache's lock.

mod discards;
mod global_floor;
mod tail;

use porthold_core::{Change, Lsn, PageId};
use smallvec::SmallVec;

use self::discards::DiscardMap;
use self::global_floor::GlobalFloorMap;
use self::tail::{LogTail, TailEntry};
use crate::{CacheConfig, LastWrittenKind};

/// Bounds the tail entries visited to bring a fetched image up to date.
const MAX_INSTALL_STEPS: usize = 8192;

/// Page records with their LSNs, oldest first.
pub(crate) type TailRecords<'a> = SmallVec<[(Lsn, &'a [u8]); 4]>;

pub(crate) struct History {
    tail: LogTail,
    /// At or above every page record that was replayed and is not in the tail.
    evicted_lsn: Lsn,
    index: GlobalFloorMap,
    discards: DiscardMap,
    /// Changes at or below this LSN may never have been replayed.
    start_lsn: Lsn,
}

impl History {
    pub(crate) fn new(config: &CacheConfig, start_lsn: Lsn) -> Self {
        let memory_bytes = config.log_memory_bytes as usize;
        let LastWrittenKind::GlobalFloor { entry_count } = config.last_written;
        Self {
            tail: LogTail::new(memory_bytes / 2),
            evicted_lsn: Lsn(0),
            index: GlobalFloorMap::new(entry_count),
            discards: DiscardMap::new((memory_bytes / 16).min(4 << 20)),
            start_lsn,
        }
    }

    pub(crate) fn prefetch(&self, page: PageId) {
        self.tail.prefetch_head(page);
    }

    pub(crate) fn record_change(&mut self, change: Change<'_>) {
        match change {
            Change::Discard { lsn, range } => self.discards.insert(range, lsn),
            Change::Page { lsn, page, record } => {
                self.index.insert(page, lsn);
                self.tail.push(TailEntry { page, lsn, record }, |_, lsn| {
                    self.evicted_lsn = self.evicted_lsn.max(lsn);
                });
            }
        }
    }

    /// Records that the changes up to `lsn` were not replayed.
    pub(crate) fn skip_to(&mut self, lsn: Lsn) {
        self.start_lsn = lsn;
    }

    /// Returns an LSN at or above the last change to `page`: too high, never too low (invariant 4).
    pub(crate) fn get_bound(&self, page: PageId) -> Lsn {
        self.index.get_bound(page).max(self.discards.get_bound(page)).max(self.start_lsn)
    }

    /// Returns every replayed change to `page` above `after_lsn`, or `None` if that cannot be proved.
    pub(crate) fn list_records_after(
        &self,
        page: PageId,
        after_lsn: Lsn,
    ) -> Option<TailRecords<'_>> {
        if self.start_lsn.max(self.discards.get_bound(page)) > after_lsn
            || (self.evicted_lsn > after_lsn && self.index.get_bound(page) > after_lsn)
        {
            return None;
        }
        let mut records = TailRecords::new();
        let entries = self.tail.walk_bucket(page).take_while(|entry| entry.lsn > after_lsn);
        for (step, entry) in entries.enumerate() {
            if step == MAX_INSTALL_STEPS {
                return None;
            } else if entry.page == page {
                records.push((entry.lsn, entry.record));
            }
        }
        records.reverse();
        Some(records)
    }
}
