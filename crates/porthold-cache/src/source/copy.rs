//! The interface of an optional source of pages, such as a peer or a local disk.

use std::time::Duration;

use porthold_core::{PageChanges, PageId, PageImage, PageRequest, Source};

/// A version of a page that a [`CopySource`] has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageCopy {
    /// The whole page.
    pub image: PageImage,
    /// Every change to the page in an interval that starts at or below `image.through_lsn`.
    pub later_changes: Option<PageChanges>,
}

/// An optional source of copies, which a miss asks before the page service.
///
/// It can only save time (invariant 19). A reply that is `None`, an error, late, too old or invalid sends
/// the miss to the next source, and so does a record that cannot be applied.
///
/// # Replies
///
/// A source never waits for an LSN. It replies with its newest copy that ends at or below the request's
/// `request_lsn`, and the cache adds the later records from its log tail. A copy that ends below
/// `not_modified_since` is of no use. The request's `deadline` is when the cache stops waiting.
///
/// The cache checks a copy's page, length and intervals. It cannot check the rest, so the source must:
///
/// - Verify the bytes against a checksum.
/// - Prove that the copy belongs to the cache's history (invariant 12).
/// - End its intervals only at LSNs whose changes it has in full, such as published ones.
///
/// The cache calls `start_request` without its lock, and never calls `estimate_wait`.
pub trait CopySource: Source<PageRequest, Option<PageCopy>> {
    /// Returns the label of this source in metrics and explanations, of `a-z`, `0-9` and `_`.
    fn get_name(&self) -> &'static str;

    /// Returns the longest that a miss waits for a reply. It is read once. A source may fail sooner, and a
    /// miss never waits for over a quarter of its remaining time, or three quarters while the page service has a queue.
    fn get_timeout(&self) -> Duration;

    /// Returns whether `page` is worth a request. It never blocks, and is called without the cache's
    /// lock. A wrong value costs time, not correctness.
    fn may_contain(&self, page: PageId) -> bool;

    /// Returns whether this source keeps `page` for as long as it is in use. The cache then evicts its own
    /// copy much sooner than other pages, and does not load it with a dense extent. It is called under the cache's lock, so it must not block or call
    /// the cache. A wrong value costs time, not correctness.
    fn keeps_page(&self, _page: PageId) -> bool {
        false
    }
}

impl std::fmt::Debug for dyn CopySource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("CopySource").field(&self.get_name()).finish()
    }
}
