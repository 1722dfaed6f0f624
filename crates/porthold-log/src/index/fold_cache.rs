//! The results of per-page reads, which later reads of the same page reuse and extend.
//!
//! Cold computes miss the same pages, so most reads repeat an earlier one. An entry describes
//! committed records, which never change while the process lives, so it is never invalidated. See
//! `journal/design/log-read-cache.md`.

use bytes::Bytes;
use porthold_core::{Lsn, PageId, Patch};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// Charged for each entry: its slot, that of an evicted key, unused capacity and the buffer's header.
const ENTRY_OVERHEAD_BYTES: u64 = 224;
/// Sizes the history of evicted keys.
const TYPICAL_ENTRY_BYTES: u64 = 512;

/// The LSN of a page's last change, then the fold of its changes. It is also the reply's encoding.
#[derive(Clone, Debug)]
pub(super) struct FoldedChanges(pub Bytes);

impl FoldedChanges {
    pub fn new(last_change_lsn: Lsn, patch: &Patch) -> Self {
        Self([&last_change_lsn.0.to_le_bytes(), patch.view().as_bytes()].concat().into())
    }

    pub fn get_last_change_lsn(&self) -> Lsn {
        Lsn(u64::from_le_bytes(*self.0.first_chunk().expect("`new` encoded it")))
    }

    pub fn get_patch(&self) -> Bytes {
        self.0.slice(size_of::<Lsn>()..)
    }
}

/// The fold of every change to a page in `(after_lsn, through_lsn]`, and perhaps of the changes
/// just before. The interval has at least one.
#[derive(Clone, Debug)]
pub(super) struct CachedFold {
    pub after_lsn: Lsn,
    pub through_lsn: Lsn,
    pub changes: FoldedChanges,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<PageId, CachedFold> for EntryWeighter {
    fn weight(&self, _: &PageId, fold: &CachedFold) -> u64 {
        ENTRY_OVERHEAD_BYTES + fold.changes.0.len() as u64
    }
}

/// At most one fold for each page.
pub(super) struct FoldCache(Cache<PageId, CachedFold, EntryWeighter>);

impl FoldCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let entry_count = (capacity_bytes / TYPICAL_ENTRY_BYTES) as usize;
        Self(Cache::with_weighter(entry_count, capacity_bytes, EntryWeighter))
    }

    /// Returns a fold of `page` whose last change is in `(after_lsn, through_lsn]`.
    ///
    /// Patches are idempotent, so its changes at or below `after_lsn` only make the reply longer.
    /// They may span as much log as the interval itself.
    pub fn find_fold(&self, page: PageId, after_lsn: Lsn, through_lsn: Lsn) -> Option<CachedFold> {
        self.0.get(&page).filter(|fold| {
            let last_change_lsn = fold.changes.get_last_change_lsn();
            after_lsn < last_change_lsn
                && last_change_lsn <= through_lsn
                && after_lsn.0.saturating_sub(fold.after_lsn.0) <= through_lsn.0 - after_lsn.0
        })
    }

    pub fn insert_fold(&self, page: PageId, fold: CachedFold) {
        self.0.insert(page, fold);
    }

    pub fn count_memory_bytes(&self) -> u64 {
        self.0.weight()
    }
}
