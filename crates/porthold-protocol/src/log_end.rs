//! The framed service on which a compute learns the log's end for a linearizable read.
//!
//! A request is one byte. Replies are in the order of the requests, and an empty one is a refusal.

use std::time::Duration;

/// A node reads no further request from a connection that has this many without a reply.
pub const MAX_UNANSWERED_REQUESTS: usize = 8;
/// A node closes a connection after this long without a request.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// The body of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum LogEndRequest {
    /// From a compute to the leader, which answers with a [`LogEnd`](crate::wire::LogEnd).
    ReadEnd = 1,
    /// From the leader to a follower, which answers with a [`LogTerm`](crate::wire::LogTerm).
    ReadTerm = 2,
}

impl LogEndRequest {
    /// Returns the request that `body` encodes, if it is one.
    pub fn decode(body: &[u8]) -> Option<Self> {
        [Self::ReadEnd, Self::ReadTerm].into_iter().find(|request| body == [*request as u8])
    }
}
