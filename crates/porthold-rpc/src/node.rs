//! What a node process gives its role, and what the role reports back.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::BoxFuture;
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::{Error, Lsn, PageId, Result};
use serde::{Deserialize, Serialize};

use crate::{IsolationCause, Transport};

/// The file in which a compute saves its hot list, in [`NodeContext::data_directory`].
pub const HOT_LIST_FILE_NAME: &str = "hot-pages";

/// The inputs of a role's `start_node` function.
#[derive(Debug)]
pub struct NodeContext {
    /// The cluster file.
    pub cluster: Arc<ClusterConfig>,
    /// This node's entry in it.
    pub node: NodeConfig,
    /// An existing directory that this process has locked for itself.
    pub data_directory: PathBuf,
    /// The file that keeps a compute's cache across restarts, unless `warm_restart` is off.
    pub shared_memory_path: Option<PathBuf>,
    /// Whether the operator asked to create a new database. Otherwise an empty directory is a
    /// lost disk.
    pub create: bool,
    /// The process's transport.
    pub transport: Transport,
    /// The bound, non-blocking socket of `node.address`.
    pub listener: std::net::TcpListener,
}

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
    /// Measurements by Prometheus name, without a prefix. Counters end in `_total`.
    pub metrics: BTreeMap<String, f64>,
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

/// A running role.
pub trait Node: Send + Sync + 'static {
    /// Returns the current status without blocking.
    fn get_status(&self) -> NodeStatus;

    /// Returns what the node is cut off from, without blocking. It has meaning only while the node
    /// is [`NodeState::Running`].
    fn find_isolation(&self) -> Option<IsolationCause>;

    /// Executes `command`, or fails with `Error::Invalid` if it does not apply to this role.
    fn execute_command(&self, command: AdminCommand) -> BoxFuture<'_, Result<()>>;

    /// Explains a read without fetching its page, or fails with `Error::Invalid` on a service.
    fn explain_read(&self, _request: ExplainRequest) -> BoxFuture<'_, Result<ReadExplanation>> {
        Box::pin(async { Err(Error::Invalid("only a compute explains reads".into())) })
    }

    /// Returns a compute's encoded hot list, or fails with `Error::Unavailable` while it is cold.
    fn export_hot_list(&self, _request: HotListRequest) -> BoxFuture<'_, Result<Vec<u8>>> {
        Box::pin(async { Err(Error::Invalid("only a compute has a hot list".into())) })
    }

    /// Finishes or refuses the work in progress, before the process exits.
    fn shut_down(&self) -> BoxFuture<'_, ()>;
}
