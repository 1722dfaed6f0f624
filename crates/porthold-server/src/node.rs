//! What a node process gives its role, and what the role reports back.

use std::path::PathBuf;
use std::sync::Arc;

use futures::future::BoxFuture;
use porthold_config::{ClusterConfig, NodeConfig};
use porthold_core::metrics::Registry;
use porthold_core::{Error, Result};
use porthold_protocol::{
    AdminCommand, ExplainRequest, HotListRequest, NodeStatus, ReadExplanation,
};

use porthold_net::{FramedService, IsolationCause, Transport};

/// The file in which a compute saves its hot list, in [`NodeContext::data_directory`].
pub const HOT_LIST_FILE_NAME: &str = "hot-pages";
/// The file there that a log node writes before it renames it. A crash can leave it behind.
pub const TEMPORARY_FILE_NAME: &str = "temporary";

/// The inputs of a role's `start_node` function.
#[derive(Debug)]
pub struct NodeContext {
    /// The cluster file.
    pub cluster: Arc<ClusterConfig>,
    /// This node's entry in it.
    pub node: NodeConfig,
    /// An existing directory that this process has locked for itself.
    pub data_directory: PathBuf,
    /// A file in memory that outlives the process. It holds a compute's cache, unless `warm_restart`
    /// is off, or a log node's restart record.
    pub shared_memory_path: Option<PathBuf>,
    /// Whether the operator asked to create a new database. Otherwise an empty directory is a
    /// lost disk.
    pub create: bool,
    /// The process's transport.
    pub transport: Transport,
    /// The bound, non-blocking socket of `node.address`.
    pub listener: std::net::TcpListener,
}

/// A running role.
pub trait Node: Send + Sync + 'static {
    /// Returns the current status without blocking.
    fn get_status(&self) -> NodeStatus;

    /// Returns the role's metrics without blocking.
    fn gather_metrics(&self) -> Registry;

    /// Returns what the node is cut off from, without blocking. It has meaning only while the node
    /// is running.
    fn find_isolation(&self) -> Option<IsolationCause>;

    /// Returns why the node has failed, if it has and keeps the reason.
    fn describe_failure(&self) -> Option<String> {
        None
    }

    /// Returns the framed services that the admin port offers to other nodes.
    fn list_peer_services(&self) -> Vec<FramedService> {
        Vec::new()
    }

    /// Returns the computes that this node is in contact with, whether its cluster file has them or not.
    fn list_running_computes(&self) -> Vec<NodeConfig> {
        Vec::new()
    }

    /// Receives the nodes of the cluster file after a reload.
    fn set_nodes(&self, _nodes: &[NodeConfig]) {}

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
