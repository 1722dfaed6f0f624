//! What a dispatcher needs to know of a request.

use porthold_core::{
    Deadline, ImageRequest, Lsn, PageChanges, PageChangesRequest, PageImage, PageRequest, Priority,
    Result,
};

/// The aligned pages whose log reads go to one node.
const AFFINITY_PAGES: u64 = 8;

/// A request that any number of endpoints may execute, any number of times.
pub trait Request: Send + 'static {
    /// The value of a successful reply.
    type Reply: Send;

    /// Returns how the request is queued and routed. It is called once.
    fn get_options(&self) -> RequestOptions;

    /// Checks that `reply` answers this request (invariant 6).
    ///
    /// # Errors
    ///
    /// Any error, which is handled as if the endpoint had sent it.
    fn validate_reply(&self, reply: &Self::Reply) -> Result<()>;

    /// As [`Sink::accepts_early_timeout`](porthold_core::Sink::accepts_early_timeout).
    fn accepts_early_timeout(&self) -> bool {
        false
    }
}

/// How a request is queued and routed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestOptions {
    /// The request's priority under overload.
    pub priority: Priority,
    /// When the request fails.
    pub deadline: Deadline,
    /// An endpoint answers once it has applied this LSN.
    pub need_lsn: Lsn,
    /// Every client sends the requests with one value to the same endpoint, while it is healthy.
    pub affinity: Option<u64>,
}

impl Request for ImageRequest {
    type Reply = PageImage;

    #[inline]
    fn get_options(&self) -> RequestOptions {
        let PageRequest { priority, deadline, not_modified_since, .. } = self.request;
        RequestOptions { priority, deadline, need_lsn: not_modified_since, affinity: None }
    }

    #[inline]
    fn validate_reply(&self, image: &PageImage) -> Result<()> {
        self.request.validate_image(image, self.range.len())
    }
}

impl Request for PageChangesRequest {
    type Reply = PageChanges;

    /// A log node caches its results by page. Adjacent pages are read together, and then share a packet.
    fn get_options(&self) -> RequestOptions {
        let PageChangesRequest { page, priority, deadline, through_lsn, .. } = *self;
        let affinity = Some(page.0 / AFFINITY_PAGES);
        RequestOptions { priority, deadline, need_lsn: through_lsn, affinity }
    }

    fn validate_reply(&self, changes: &PageChanges) -> Result<()> {
        self.validate_changes(changes)
    }
}
