//! The interface of a remote page service.

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::{Deadline, Lsn, PageId, Result};

/// The order in which queued requests are served, highest priority first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// A commit is waiting.
    Commit,
    /// A read is waiting.
    Demand,
    /// Nothing is waiting.
    Prefetch,
}

/// A request for the image of `page` at `request_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageRequest {
    /// The requested page.
    pub page: PageId,
    /// The reply must include no change above this LSN.
    pub request_lsn: Lsn,
    /// The service waits until it has applied this LSN. At most `request_lsn`.
    pub not_modified_since: Lsn,
    /// The request's priority under overload.
    pub priority: Priority,
    /// When the service may drop the request.
    pub deadline: Deadline,
}

/// A page image that is exact at every LSN in `page_lsn..=through_lsn` (invariant 6).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageImage {
    /// The page that the image belongs to.
    pub page: PageId,
    /// The LSN of the page's last change at or below `through_lsn`, or 0.
    pub page_lsn: Lsn,
    /// The lower of the service's applied LSN and `request_lsn`. At least `not_modified_since`.
    pub through_lsn: Lsn,
    /// The whole page.
    pub bytes: Bytes,
}

/// A store of versioned pages that follows the log, possibly far behind.
///
/// An implementation verifies the checksum, database and request id of each reply. Dropping a
/// future cancels its request and affects no other.
pub trait PageService: Send + Sync + 'static {
    /// Waits until `not_modified_since` is applied, then returns the page as of the lower of the
    /// applied LSN and `request_lsn`. Resolves no later than the deadline.
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>>;

    /// Returns the highest LSN that a reachable copy of `page` was last known to have applied, or
    /// `None` if that is unknown. It never blocks. A wrong value costs time, not correctness.
    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn>;

    /// Returns an LSN that the reachable copies of every page have durably applied, or `None` if
    /// that is unknown. It never blocks. A wrong value costs time, not correctness.
    fn get_durable_lsn(&self) -> Option<Lsn>;
}
