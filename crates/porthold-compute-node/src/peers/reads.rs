//! Assembles a node's peer reads, and gives each accepted connection to a worker.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::BoxFuture;
use porthold_cache::CopySource;
use porthold_compute::Compute;
use porthold_config::Role;
use porthold_core::metrics::Registry;
use porthold_core::{DatabaseIdentity, LogService, PageService};
use porthold_net::{Delay, FramedConnection, FramedService, FramedServiceId, Workers};
use porthold_peers::{PeerClient, PeerServer, WorkerSet};
use porthold_server::NodeContext;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::membership::Membership;
use super::network::{AdminPorts, FramedPeer};
use super::polling::WorkerPollers;

/// The asking side of a node's peer reads, and the pollers that it shares with the serving side.
pub(crate) struct NodePeerClient {
    client: Arc<PeerClient>,
    pollers: Arc<WorkerPollers>,
}

impl NodePeerClient {
    pub(crate) fn create_sources(&self) -> [Arc<dyn CopySource>; 2] {
        self.client.create_sources()
    }
}

/// Creates the client of the node of `context`. Each worker has its own connections, unless the open-file
/// limit is too low for that.
pub(crate) fn create_peer_client(
    context: &NodeContext,
    membership: Arc<Membership>,
    log: Arc<dyn LogService>,
    pages: Arc<dyn PageService>,
) -> NodePeerClient {
    let replica_count = context.cluster.list_nodes(Role::Replica).count().max(1);
    let max_lane_count = context.transport.descriptor_budget().peer_connections / replica_count;
    let mut runtimes = context.transport.workers().list_runtimes();
    runtimes.truncate(max_lane_count.max(1));
    let workers = WorkerSet { runtimes, get_current_index: Workers::get_current_index };
    let pollers = WorkerPollers::start(context.transport.workers());
    let network = AdminPorts::new(context, membership, pages, pollers.clone());
    NodePeerClient { client: PeerClient::new(Arc::new(network), log, workers), pollers }
}

/// Serves the peers that connect to the admin port.
pub(crate) struct PeerService {
    server: PeerServer,
    identity: DatabaseIdentity,
    runtimes: Vec<Handle>,
    accepted_count: AtomicUsize,
    connection_permits: Arc<Semaphore>,
    delay: Delay,
    pollers: Arc<WorkerPollers>,
}

impl PeerService {
    pub(crate) fn new(context: &NodeContext, compute: Compute, client: NodePeerClient) -> Self {
        let NodePeerClient { client, pollers } = client;
        let runtimes = context.transport.workers().list_runtimes();
        let connection_limit = context.transport.descriptor_budget().peer_connections;
        Self {
            server: PeerServer::new(compute, client, runtimes.len()),
            identity: context.cluster.get_identity(),
            runtimes,
            accepted_count: AtomicUsize::new(0),
            connection_permits: Arc::new(Semaphore::new(connection_limit)),
            delay: Delay::without_rounding(context.cluster.injection.peer_delay),
            pollers,
        }
    }

    pub(crate) fn create_service(self: &Arc<Self>) -> FramedService {
        let service = self.clone();
        let handler = move |connection| -> BoxFuture<'static, ()> {
            Box::pin(service.clone().serve_on_worker(connection))
        };
        FramedService {
            id: FramedServiceId::PeerReads,
            identity: self.identity,
            handler: Arc::new(handler),
        }
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        self.server.collect_metrics(registry);
        self.delay.collect_metrics("peer", registry);
    }

    /// Moves `connection` off the admin port's thread, and serves it until this future is dropped.
    async fn serve_on_worker(self: Arc<Self>, mut connection: FramedConnection) {
        let Ok(permit) = self.connection_permits.clone().try_acquire_owned() else { return };
        let worker_index = self.accepted_count.fetch_add(1, Relaxed) % self.runtimes.len();
        let runtime = self.runtimes[worker_index].clone();
        let serve = async move {
            connection.get_mut().move_to_current_runtime().ok();
            let connection =
                FramedPeer::new(connection, permit, self.pollers.clone()).with_delay(&self.delay);
            let result = self.server.serve_connection(Box::new(connection), worker_index).await;
            tracing::debug!(?result, "a peer's connection ended");
        };
        let mut task = JoinSet::new();
        task.spawn_on(serve, &runtime);
        task.join_next().await;
    }
}
