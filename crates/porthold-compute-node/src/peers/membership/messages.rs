//! The messages of a membership connection. Each is one frame of Protocol Buffers.

use bytes::Bytes;
use porthold_config::{NodeConfig, Role};
use prost::Message;

use super::MemberState;

pub(super) const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Where a compute is. A watcher sends its own as its only message.
#[derive(Clone, PartialEq, Eq, Message)]
pub(super) struct ComputeAddress {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(string, tag = "2")]
    pub address: String,
    #[prost(string, tag = "3")]
    pub admin_address: String,
}

/// What a compute sends to each watcher, at each change and as a heartbeat.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Announcement {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(enumeration = "MemberState", tag = "2")]
    pub state: i32,
    /// The computes that it has recently heard from. Most announcements leave it empty.
    #[prost(message, repeated, tag = "3")]
    pub computes: Vec<ComputeAddress>,
    /// The id of the watcher's last hot list that it has loaded, or 0.
    #[prost(fixed64, tag = "4")]
    pub loaded_list_id: u64,
    #[prost(message, optional, tag = "5")]
    pub list_chunk: Option<ListChunk>,
    /// The longest time until the next announcement.
    #[prost(uint32, tag = "6")]
    pub interval_ms: u32,
    /// The most pages that a hot list from the watcher may have.
    #[prost(uint64, tag = "7")]
    pub max_list_pages: u64,
}

/// The next part of a [`HotList`](super::HotList). A list is sent whole before another starts.
#[derive(Clone, PartialEq, Message)]
pub(super) struct ListChunk {
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(bool, tag = "2")]
    pub is_for_warming: bool,
    #[prost(bytes = "bytes", tag = "3")]
    pub bytes: Bytes,
    #[prost(bool, tag = "4")]
    pub is_last: bool,
}

impl From<&NodeConfig> for ComputeAddress {
    fn from(node: &NodeConfig) -> Self {
        Self {
            name: node.name.clone(),
            address: node.address.clone(),
            admin_address: node.admin_address.clone(),
        }
    }
}

impl From<ComputeAddress> for NodeConfig {
    fn from(compute: ComputeAddress) -> Self {
        Self::new(compute.name, Role::Replica, [compute.address, compute.admin_address])
    }
}
