//! The messages of a node's admin port.

use porthold_config::Role;
use porthold_core::{Lsn, PageId};
use serde::{Deserialize, Serialize};

/// Whether a node serves requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// Starting, catching up or rebuilding.
    Loading,
    /// Serving.
    Running,
    /// Refusing service after an error that needs an operator, such as a failed fsync.
    Failed,
}

/// A node's report about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The current role, which failover changes. A compute is the primary only while the log has
    /// recently confirmed it.
    pub role: Role,
    /// Whether the node serves requests.
    pub state: NodeState,
    /// A compute's visible LSN, a log node's durable LSN, or a page node's applied LSN.
    pub lsn: Lsn,
}

/// An operator's command to one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "command")]
pub enum AdminCommand {
    /// Makes a replica the primary.
    Promote,
    /// Empties a compute's cache.
    WipeCache,
    /// Stops a page node's ingest, a replica's replay, or a log node's acceptance of entries.
    StopIngest,
    /// Holds a page node's ingest about `bytes` behind the log's end. Zero resumes any node.
    HoldLag {
        /// The distance in log bytes.
        bytes: u64,
    },
    /// Lets a restarted log node recover although no copy of some shard has reported.
    SkipPageNodes,
    /// Makes a log or page node read all of its files, and fails if one is damaged.
    VerifyFiles,
}

/// A read to explain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExplainRequest {
    /// The page to read.
    pub page: PageId,
    /// The LSN to read at, or `None` for the compute's visible LSN.
    pub lsn: Option<Lsn>,
}

/// How a compute would serve one read now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadExplanation {
    /// The read's LSN.
    pub lsn: Lsn,
    /// The LSN that the base image must include.
    pub bound_lsn: Lsn,
    /// The page service's position for the page, if it is known.
    pub service_lsn: Option<Lsn>,
    /// Where the page would come from, and why.
    pub source: String,
}

/// Asks a compute for the pages in its cache, hottest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotListRequest {
    /// The most pages to list.
    pub limit: usize,
    /// Whether to leave out the pages that were read only once.
    pub is_reused_only: bool,
}
