//! The interface of a remote page service.

use std::ops::Range;

use bytes::Bytes;
use futures::future::{BoxFuture, TryFutureExt};

use crate::{Deadline, Error, Lsn, PageId, Result, Source};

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

/// A request to an [`ImageSource`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImageRequest {
    /// The page and its LSNs.
    pub request: PageRequest,
    /// The requested bytes: a fragment, or the whole page.
    pub range: Range<usize>,
}

/// Supplies copies of pages.
pub type ImageSource = dyn Source<ImageRequest, PageImage>;

/// A store of versioned pages that follows the log, possibly far behind.
///
/// An implementation verifies the checksum, database and request id of each reply. Dropping a
/// future affects no other request.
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

    /// Returns the queue of the fetches of `page`, which the cache prefers to the methods that return
    /// futures. It never blocks.
    fn find_source(&self, _page: PageId) -> Option<&ImageSource> {
        None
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
