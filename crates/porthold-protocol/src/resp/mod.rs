//! RESP, the protocol of a compute's client port: one encoder, and parsers of requests and replies.

pub mod attach;
mod encode;
mod error;
mod packed;
mod reply;
mod request;
mod tagged;

pub use encode::{Protocol, RespBuffer};
pub use error::parse_error;
pub use packed::{
    PackedPosition, PackedRead, PackedReply, PackedSlice, ReadMode, TaggedPackedRead,
    encode_packed_reply,
};
pub use reply::{Elements, Reply, parse_reply};
pub use request::{Arguments, MAX_OPERATIONS, MAX_SMALL_REQUEST_BYTES, RequestParser};
pub use tagged::{TaggedReply, parse_tagged_reply};
