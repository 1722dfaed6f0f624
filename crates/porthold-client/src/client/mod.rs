//! The client library for applications: queries and commits on a cluster's client ports.
//!
//! A call encodes its request into its node's batch and waits. One task for each node (`link`) writes
//! the batches, delivers the replies and enforces every deadline. Retries run in the caller's future,
//! so dropping that future ends them.

mod affinity;
mod attempt;
mod backoff;
mod call;
mod commit;
mod commit_call;
mod commit_window;
mod discovery;
mod forwarding;
mod handshake;
mod heartbeat;
mod link;
mod pacing;
mod polling;
mod query;
mod resend_limit;
mod rotation;
mod socket;
mod state;
mod timer;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use porthold_config::ClusterConfig;
#[cfg(doc)]
use porthold_core::Error;
use porthold_core::{DatabaseIdentity, Result, compute_deadline};
use porthold_net::Credentials;
use tokio_util::sync::DropGuard;

pub use commit::Commit;
pub use commit_call::CommitCall;
pub use forwarding::{ForwardedReply, LateReply};
pub use query::{PageSlice, Pages, Query, Session, Slice};
use state::Shared;

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The token, and the certificate authority if the cluster uses TLS. The default has neither.
    pub credentials: Credentials,
    /// The time limit of a whole query or commit, with its retries. The default is 1 s.
    pub timeout: Duration,
    /// How long to wait for the first connection. The default is 10 s.
    pub connect_timeout: Duration,
    /// How long a client that sends a node over 50,000 requests a second may hold one while the
    /// last batch is unanswered, so that more share its packet. The default is 250 us.
    pub max_batch_delay: Duration,
    /// Whether to use every compute that the cluster lists, at the address that it lists. Turn it off
    /// to use only the nodes passed to [`Client::with_nodes`], for example through proxies.
    pub discovers_nodes: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            credentials: Credentials::default(),
            timeout: Duration::from_secs(1),
            connect_timeout: Duration::from_secs(10),
            max_batch_delay: Duration::from_micros(250),
            discovers_nodes: true,
        }
    }
}

/// A compute's name in the cluster file, and the address of its client port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeAddress {
    /// Such as `replica-0`.
    pub name: String,
    /// `host:port`, or the path of a Unix socket.
    pub address: String,
}

/// What a client knows of a compute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeStatus {
    /// The compute.
    pub node: NodeAddress,
    /// Whether commits go there.
    pub is_primary: bool,
    /// Whether it is connected and answers `PING` with `PONG`.
    pub is_ready: bool,
    /// The requests written to it.
    pub request_count: u64,
    /// The batches in which they were written.
    pub batch_count: u64,
}

/// Counts since a client was created. Heartbeats are not counted as requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientStatistics {
    /// Requests sent, retries included.
    pub request_count: u64,
    /// Batches of requests written to a connection.
    pub batch_count: u64,
    /// Attempts that followed a failed one.
    pub retry_count: u64,
    /// Reads that were sent to a further replica because their owner had stalled.
    pub hedge_count: u64,
    /// Replies that no call waited for: late ones, duplicates, and those of cancelled calls.
    pub discarded_reply_count: u64,
}

/// A multiplexing client of a cluster. See the [crate's example](crate).
///
/// It is `Send` and `Sync`, and clones share its connections, which close when the last clone is
/// dropped. It is fastest with one instance for each thread, on a current-thread runtime. Its tasks
/// run on the Tokio runtime that created it. Any executor may poll its calls, which time out
/// while that runtime is not driven.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    _shutdown_guard: Arc<DropGuard>,
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").field("nodes", &self.list_nodes()).finish()
    }
}

impl Client {
    /// Connects to the cluster that `cluster_file` describes. The credentials that the file names
    /// are used unless `options` has a token.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a file is missing or malformed. Otherwise as [`Self::wait_until_connected`].
    pub async fn open(cluster_file: impl AsRef<Path>, mut options: ClientOptions) -> Result<Self> {
        let config = ClusterConfig::load(cluster_file.as_ref())?;
        if options.credentials.get_token().is_none() {
            options.credentials = Credentials::load_for_client(&config, cluster_file.as_ref())?;
        }
        let identity = config.get_identity();
        let computes = config.nodes.into_iter().filter(|node| node.role.is_compute());
        let nodes = computes.map(|node| NodeAddress { name: node.name, address: node.address });
        let client = Self::with_database(Some(identity), nodes, options);
        client.wait_until_connected().await.map(|()| client)
    }

    /// Connects to the cluster that has a client port at any of `seed_addresses`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `seed_addresses` is empty. Otherwise as [`Self::wait_until_connected`].
    pub async fn connect(
        seed_addresses: &[impl AsRef<str> + Sync],
        options: ClientOptions,
    ) -> Result<Self> {
        let (database, nodes) = discovery::ask_seeds(seed_addresses, &options).await?;
        let client = Self::with_database(Some(database), nodes, options);
        client.wait_until_connected().await.map(|()| client)
    }

    /// Creates a client of `nodes`, which connects in the background. Calls wait for that. It uses
    /// only the database of the first node that answers.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn with_nodes(
        nodes: impl IntoIterator<Item = NodeAddress>,
        options: ClientOptions,
    ) -> Self {
        Self::with_database(None, nodes, options)
    }

    fn with_database(
        database: Option<DatabaseIdentity>,
        nodes: impl IntoIterator<Item = NodeAddress>,
        options: ClientOptions,
    ) -> Self {
        let shared = Arc::new(Shared::new(database, options));
        for node in nodes {
            shared.add_node(&mut shared.state.lock(), node, true);
        }
        shared.spawn_task(discovery::run_discovery(shared.clone()));
        if let Some(replies) = shared.reply_poller.clone() {
            shared.spawn_task(async move { match replies.poller.run().await {} });
        }
        Self { _shutdown_guard: Arc::new(shared.shutdown.clone().drop_guard()), shared }
    }

    /// Waits until any node is connected. Cancel safe.
    ///
    /// # Errors
    ///
    /// [`Error::Unauthorized`] if the token is refused, and [`Error::Unavailable`], with the failure
    /// of each node, after `connect_timeout`.
    pub async fn wait_until_connected(&self) -> Result<()> {
        let deadline = compute_deadline(self.shared.options.connect_timeout);
        loop {
            let change = self.shared.route_changes.notified();
            if let Some(result) = self.shared.state.lock().check_connected(deadline) {
                return result;
            }
            timer::run_until(deadline, change).await;
        }
    }

    /// Lists the known computes. A node keeps its index for the life of the client, and those passed
    /// to [`Self::with_nodes`] come first, in their order.
    pub fn list_nodes(&self) -> Vec<NodeStatus> {
        let state = self.shared.state.lock();
        let describe_node = |(index, node): (usize, &state::Node)| NodeStatus {
            node: node.identity.clone(),
            is_primary: state.primary_index == Some(index),
            is_ready: node.is_usable(),
            request_count: node.sent_request_count,
            batch_count: node.sent_batch_count,
        };
        state.nodes.iter().enumerate().map(describe_node).collect()
    }

    /// Returns the index in [`Self::list_nodes`] of the node to which commits go, if one is known.
    pub fn get_primary_index(&self) -> Option<usize> {
        self.shared.state.lock().primary_index
    }

    /// Returns the client's counters.
    pub fn get_statistics(&self) -> ClientStatistics {
        self.shared.state.lock().statistics
    }
}
