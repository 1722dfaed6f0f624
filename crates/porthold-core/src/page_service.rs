//! The interface of a remote page service.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, TryFutureExt};

use crate::{Deadline, Error, Lsn, PageId, Result};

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

impl PageRequest {
    /// Checks that `image` has `length` bytes and an interval that answers this request (invariant 6).
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`], which names the request and the reply.
    pub fn validate_image(&self, image: &PageImage, length: usize) -> Result<()> {
        let &Self { page, request_lsn, not_modified_since, .. } = self;
        if image.page == page
            && image.bytes.len() == length
            && (not_modified_since.max(image.page_lsn)..=request_lsn).contains(&image.through_lsn)
        {
            return Ok(());
        }
        Err(Error::Corrupt(format!(
            "reply page={} page_lsn={} through_lsn={} length={} does not answer page={page} \
             request_lsn={request_lsn} not_modified_since={not_modified_since} length={length}",
            image.page,
            image.page_lsn,
            image.through_lsn,
            image.bytes.len(),
        )))
    }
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
    /// The whole page, or from [`PageService::get_fragment`] the requested bytes.
    pub bytes: Bytes,
}

/// Receives the results of the fetches that were started with [`PageService::start_fetch`].
pub trait FetchSink: Send + Sync + 'static {
    /// Takes results that arrived together, each with its tag. It may run on any thread, must not
    /// block, and may start more fetches.
    fn complete_fetches(&self, results: &mut dyn Iterator<Item = (u64, Result<PageImage>)>);
}

/// A store of versioned pages that follows the log, possibly far behind.
///
/// An implementation verifies the checksum, database and request id of each reply. Dropping a
/// future cancels its request and affects no other.
pub trait PageService: Send + Sync + 'static {
    /// Waits until `not_modified_since` is applied, then returns the page as of the lower of the
    /// applied LSN and `request_lsn`. Resolves no later than the deadline.
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>>;

    /// Returns whether [`Self::get_fragment`] costs less than a whole page, and so should be used.
    fn supports_fragments(&self) -> bool {
        false
    }

    /// As [`Self::get_page`], for the bytes in `range`, which is not empty and is within a page.
    fn get_fragment(
        &self,
        request: PageRequest,
        range: Range<usize>,
    ) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(self.get_page(request).map_ok(move |image| {
            let bytes = image.bytes.get(range).map(Bytes::copy_from_slice).unwrap_or_default();
            PageImage { bytes, ..image }
        }))
    }

    /// As [`Self::get_page`], or with a `range` as [`Self::get_fragment`], with no future: passes the
    /// result and `tag` to `sink` exactly once, by the deadline, unless the service is dropped first.
    /// The sink may run before this returns.
    ///
    /// Returns false, and does nothing, if the service has only the methods that return futures.
    fn start_fetch(
        &self,
        _request: PageRequest,
        _range: Option<Range<usize>>,
        _sink: &Arc<dyn FetchSink>,
        _tag: u64,
    ) -> bool {
        false
    }

    /// Returns how long a fetch of `page` that starts now is expected to queue before it is sent:
    /// zero while nothing queues. The cache refuses a read that would queue for over half of its
    /// remaining time. It never blocks. A wrong value costs time, not correctness.
    fn estimate_fetch_wait(&self, _page: PageId, _priority: Priority) -> Duration {
        Duration::ZERO
    }

    /// Returns the number of parts of the service that can stall independently. The cache keeps a
    /// share of its fetch limit for each.
    fn count_shards(&self) -> u32 {
        1
    }

    /// Returns the shard of `page`, below [`Self::count_shards`]. It never blocks. A wrong value costs
    /// time, not correctness.
    fn locate_shard(&self, _page: PageId) -> u32 {
        0
    }

    /// Returns the highest LSN that a reachable copy of `page` was last known to have applied, or
    /// `None` if that is unknown. It never blocks. A wrong value costs time, not correctness.
    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn>;

    /// Returns an LSN that the reachable copies of every page have durably applied, or `None` if
    /// that is unknown. It never blocks. A wrong value costs time, not correctness.
    fn get_durable_lsn(&self) -> Option<Lsn>;
}
