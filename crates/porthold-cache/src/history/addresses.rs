//! Where a history keeps what it knows of a page, so that a miss can prefetch that before it takes the
//! cache's lock.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{PageId, prefetch_line};

use super::tail::HeadAddresses;
use super::window::BucketAddresses;
use super::{History, LastWrittenIndex};

/// The addresses are only prefetched, so a wrong one costs time, not correctness.
pub(crate) struct HistoryAddresses {
    heads: HeadAddresses,
    buckets: Option<BucketAddresses>,
    /// Whether a recent lookup has read a bucket. None does while the page service keeps up.
    are_buckets_used: AtomicBool,
}

impl HistoryAddresses {
    /// `history` must already be in the memory that it keeps.
    pub(crate) fn new(history: &History) -> Self {
        let buckets = match &history.index {
            LastWrittenIndex::Window(window) => Some(window.get_addresses()),
            LastWrittenIndex::GlobalFloor(_) => None,
        };
        Self { heads: history.tail.get_addresses(), buckets, are_buckets_used: false.into() }
    }

    /// Starts loading what planning a load of `page` reads, or installing its image.
    #[inline]
    pub(crate) fn prefetch_page(&self, page: PageId) {
        prefetch_line(self.heads.locate_head(page));
        if let Some(buckets) = self.buckets
            && self.are_buckets_used.load(Relaxed)
        {
            buckets.prefetch_bucket(page);
        }
    }

    /// Records what the lookups of `history` read now.
    #[inline]
    pub(crate) fn update_usage(&self, history: &History) {
        let is_used =
            matches!(&history.index, LastWrittenIndex::Window(window) if window.has_entries());
        // A store would take the cache line from every reader.
        if self.are_buckets_used.load(Relaxed) != is_used {
            self.are_buckets_used.store(is_used, Relaxed);
        }
    }
}
