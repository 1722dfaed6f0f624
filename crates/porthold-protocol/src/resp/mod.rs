//! RESP, the protocol of a compute's client port: one encoder, and parsers of requests and replies.

mod encode;
mod reply;
mod request;

pub use encode::{Protocol, RespBuffer};
pub use reply::{Elements, Reply, parse_reply};
pub use request::{Arguments, MAX_OPERATIONS, MAX_SMALL_REQUEST_BYTES, RequestParser};
