//! The cluster file: one database's identity, nodes and settings.

mod settings;

use porthold_core::{DatabaseId, PageId};
use serde::{Deserialize, Serialize};

pub use settings::{DelayRange, Injection, LastWritten, Settings};

/// Consecutive pages on one shard, so that the misses of one read usually share a message.
const STRIPE_PAGES: u64 = 64;

/// The contents of a cluster file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The database's identity.
    pub database: DatabaseId,
    /// The number of addressable pages.
    pub page_count: u64,
    /// If set, unwritten pages hold incompressible bytes generated from this seed, not zeros.
    pub fill_seed: Option<u64>,
    /// The number of page shards.
    pub shard_count: u32,
    /// Settings of the computes and the services.
    #[serde(default)]
    pub settings: Settings,
    /// Injected delays and capacities.
    #[serde(default)]
    pub injection: Injection,
    /// Every node.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeConfig>,
}

/// What a node does when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A compute that writes.
    Primary,
    /// A compute that replays the log.
    Replica,
    /// A member of the log service.
    Log,
    /// A copy of one page shard.
    Page,
}

/// One node of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// `primary`, `replica-N`, `log-N` or `page-N`.
    pub name: String,
    /// The node's initial role.
    pub role: Role,
    /// The advertised `host:port`: the client port of a compute, the gRPC port of a service.
    pub address: String,
    /// The advertised `host:port` of the HTTP port for status, metrics and administration.
    pub admin_address: String,
    /// The shard that a page node holds.
    pub shard: Option<u32>,
    /// Whether a replica takes over by itself when the primary is lost.
    #[serde(default)]
    pub candidate: bool,
}

impl ClusterConfig {
    /// Returns the node called `name`.
    pub fn find_node(&self, name: &str) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Returns the nodes whose initial role is `role`, in file order.
    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the shard that holds `page`. Stored data depends on this function.
    pub fn locate_shard(&self, page: PageId) -> u32 {
        // Hashing keeps strided layouts, such as one account every 24 pages, off a single shard.
        let hash = (page.0 / STRIPE_PAGES).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        ((hash * u64::from(self.shard_count)) >> 32) as u32
    }
}
