//! What a dispatcher needs to know of a request.

use porthold_core::{Deadline, Lsn, Priority, Result};

/// A request that any number of endpoints may execute, any number of times.
pub trait Request {
    /// The value of a successful reply.
    type Reply;

    /// Returns how the request is queued and routed. It is called once.
    fn get_options(&self) -> RequestOptions;

    /// Checks that `reply` answers this request (invariant 6).
    ///
    /// # Errors
    ///
    /// Any error, which is handled as if the endpoint had sent it.
    fn validate_reply(&self, reply: &Self::Reply) -> Result<()>;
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
