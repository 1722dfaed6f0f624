//! RESP, the protocol of a compute's client port: one encoder, and parsers of requests and replies.

mod encode;
mod error;
mod reply;
mod request;
mod tagged;

pub use encode::{Protocol, RespBuffer};
pub use error::parse_error;
pub use reply::{Elements, Reply, parse_reply};
pub use request::{Arguments, MAX_OPERATIONS, MAX_SMALL_REQUEST_BYTES, RequestParser};
pub use tagged::{SliceSpan, TaggedBody, TaggedReply, parse_tagged_reply};
