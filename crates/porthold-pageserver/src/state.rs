//! What the tasks of one node share, and the progress that it advertises.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
use porthold_client::LogClient;
use porthold_config::{ClusterConfig, NodeConfig};
use porthold_core::metrics::LagMeter;
use porthold_core::{Incarnation, LogService, Result};
use porthold_net::Transport;
use porthold_protocol::NodeState;
use porthold_server::ReadServer;
use tokio::sync::Notify;

use crate::follower::IngestMode;
use crate::incarnation::write_incarnation;
use crate::store::Store;

/// The open store, which recovery replaces.
pub(crate) struct CurrentStore(RwLock<Arc<Store>>);

impl CurrentStore {
    pub fn new(store: Store) -> Self {
        Self(RwLock::new(Arc::new(store)))
    }

    pub fn get(&self) -> Arc<Store> {
        self.0.read().clone()
    }
}

pub(crate) struct Shared {
    pub cluster: Arc<ClusterConfig>,
    /// The nodes of `cluster`, and those that a reload of its file has added.
    pub nodes: Mutex<Vec<NodeConfig>>,
    pub name: String,
    pub shard: u32,
    pub data_directory: PathBuf,
    /// The incarnation that `data_directory` names.
    pub stored_incarnation: Mutex<Option<Incarnation>>,
    pub transport: Transport,
    pub log: Arc<dyn LogService>,
    /// `log`, if it is the bundled service, which tells computes whether a shard is down.
    pub log_client: Option<Arc<LogClient>>,
    pub store: Arc<CurrentStore>,
    pub server: ReadServer,
    /// Reads are served only while this is `Running`. Held while progress is published, so that
    /// publications cannot overtake each other.
    pub state: Mutex<NodeState>,
    /// Set while the node holds another history than the log.
    pub failure: Mutex<Option<String>>,
    pub ingest_mode: Mutex<IngestMode>,
    pub memtable_frozen: Notify,
    pub run_flushed: Notify,
    pub runs_merged: Notify,
    /// Flushes that have failed since the last one that succeeded.
    pub failed_flush_count: AtomicU64,
    pub lag: LagMeter,
    pub damage_count: AtomicU64,
    pub rebuild_count: AtomicU64,
}

impl Shared {
    /// Returns the other copies of this node's shard.
    pub fn list_peers(&self) -> Vec<NodeConfig> {
        let is_peer = |node: &&NodeConfig| node.shard == Some(self.shard) && node.name != self.name;
        self.nodes.lock().iter().filter(is_peer).cloned().collect()
    }

    /// Returns whether flushes fail, or ingest waits for merges that do.
    pub fn has_write_failure(&self) -> bool {
        self.failed_flush_count.load(Relaxed) > 0 || self.store.get().is_blocked_by_failed_merge()
    }

    pub fn set_state(&self, state: NodeState) {
        *self.state.lock() = state;
        self.publish_progress();
    }

    /// Tells clients, and the requests that wait for an LSN, how far the store is.
    pub fn publish_progress(&self) {
        let state = self.state.lock();
        let is_serving = *state == NodeState::Running;
        self.log_client.iter().for_each(|client| client.set_serving(is_serving));
        self.server.set_progress(is_serving.then(|| self.store.get().get_progress()));
    }

    /// Records that the log has confirmed the runs, so that they are of the cluster file's incarnation.
    /// After an error, the next call writes the file again.
    pub async fn adopt_incarnation(&self) {
        // Only the bundled log service has incarnations.
        let Some(client) = &self.log_client else { return };
        let identity = self.cluster.get_identity();
        if *self.stored_incarnation.lock() == Some(identity.incarnation) {
            return;
        }
        client.set_run_incarnation(identity.incarnation);
        let directory = self.data_directory.clone();
        match run_blocking(move || write_incarnation(&directory, identity)).await {
            Ok(()) => *self.stored_incarnation.lock() = Some(identity.incarnation),
            Err(error) => tracing::debug!(%error, "cannot record the incarnation"),
        }
    }

    /// Closes the store and opens what is durable and intact. Blocks.
    pub fn reopen_store(&self) -> Result<()> {
        self.store.get().close()?;
        let store = Store::open(&self.data_directory, self.cluster.clone(), self.shard)?;
        // The old store is freed after the lock is released.
        let _old_store = std::mem::replace(&mut *self.store.0.write(), Arc::new(store));
        Ok(())
    }
}

/// Runs `work` on a blocking thread, where it continues if the future is dropped.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
