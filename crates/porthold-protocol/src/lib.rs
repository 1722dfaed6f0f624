//! The wire formats of Porthold's nodes.

mod admin;
mod call_error;
mod decoding;
pub mod frame;
pub mod log_codec;
pub mod log_end;
pub mod page_reads;
pub mod peer_reads;
pub mod relay;
pub mod resp;
pub mod version;
pub mod wire;
pub mod write_lock;

pub use admin::{
    AdminCommand, ExplainRequest, HotListRequest, NodeState, NodeStatus, ReadExplanation,
};
pub use call_error::{CallError, CallResult};
