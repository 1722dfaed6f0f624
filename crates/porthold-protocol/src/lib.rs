//! The wire formats of Porthold's nodes.

mod admin;
pub mod frame;
pub mod log_codec;
pub mod page_reads;
pub mod relay;
pub mod wire;

pub use admin::{
    AdminCommand, ExplainRequest, HotListRequest, NodeState, NodeStatus, ReadExplanation,
};
