//! Starts a page node, and answers for it to the node process.

use std::sync::Arc;

use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use porthold_client::LogClient;
use porthold_config::Role;
use porthold_core::metrics::Registry;
use porthold_core::{Error, LogService, Result, Shard};
use porthold_net::{IsolationCause, LastContact};
use porthold_protocol::wire::page_listing_server::PageListingServer;
use porthold_protocol::wire::run_transfer_server::RunTransferServer;
use porthold_protocol::{AdminCommand, NodeState, NodeStatus};
use porthold_server::ReadServer;
use porthold_server::{Node, NodeContext};
use tokio::task::JoinSet;
use tonic::service::Routes;

use crate::contact::check_log_contact;
use crate::fetch::FetchHandler;
use crate::follower::IngestMode;
use crate::incarnation::read_incarnation;
use crate::listing::PageLister;
use crate::maintenance::report_durable_lsn;
use crate::rebuild::RunSender;
use crate::state::{CurrentStore, Shared, run_blocking};
use crate::store::Store;
use crate::supervisor::supervise;

/// Starts a page node that follows the cluster's log service.
///
/// # Errors
///
/// As [`start_node_with_log`].
pub async fn start_node(context: NodeContext) -> Result<Arc<dyn Node>> {
    let log =
        LogClient::new(context.cluster.clone(), context.transport.clone(), &context.node.name)?;
    let log = Arc::new(log.with_observation_file(&context.data_directory));
    start_page_node(context, log.clone(), Some(log)).await
}

/// Starts a page node that follows `log`. It is `Loading` until it has caught up.
///
/// An empty directory needs no `create` flag: a page node has no history but the log's.
///
/// # Errors
///
/// [`Error::Invalid`] if the directory holds another database or shard, and [`Error::Unavailable`]
/// if it cannot be read.
pub async fn start_node_with_log(
    context: NodeContext,
    log: Arc<dyn LogService>,
) -> Result<Arc<dyn Node>> {
    start_page_node(context, log, None).await
}

async fn start_page_node(
    context: NodeContext,
    log: Arc<dyn LogService>,
    log_client: Option<Arc<LogClient>>,
) -> Result<Arc<dyn Node>> {
    let NodeContext { cluster, node, data_directory, transport, listener, .. } = context;
    let shard = node.shard.ok_or_else(|| Error::Invalid(format!("{} has no shard", node.name)))?;
    let listener = tokio::net::TcpListener::from_std(listener).map_err(|error| {
        Error::Unavailable(format!("cannot listen on {}: {error}", node.address))
    })?;
    let (path, config) = (data_directory.clone(), cluster.clone());
    let store =
        Arc::new(CurrentStore::new(run_blocking(move || Store::open(&path, config, shard)).await?));
    let stored_incarnation = read_incarnation(&data_directory, cluster.database);
    if let (Some(client), Some(incarnation)) = (&log_client, stored_incarnation) {
        client.set_run_incarnation(incarnation);
    }
    let node_count = cluster.list_nodes(Role::Page).count() as f64;
    let capacity = cluster.injection.fetch_rate_limit.map(|total| total as f64 / node_count);
    let delay = cluster.injection.fetch_delay;
    let handler = Arc::new(FetchHandler::new(store.clone(), cluster.settings.io_uring));
    let server = ReadServer::new(&node.name, cluster.get_identity(), handler, delay, capacity);
    let reads =
        server.create_shard_service(Some(Shard { index: shard, count: cluster.shard_count }));
    let routes = Routes::new(PageListingServer::new(PageLister(store.clone())))
        .add_service(RunTransferServer::new(RunSender(store.clone())));
    let shared = Arc::new(Shared {
        nodes: cluster.nodes.clone().into(),
        cluster,
        name: node.name,
        shard,
        data_directory,
        stored_incarnation: Mutex::new(stored_incarnation),
        transport: transport.clone(),
        log,
        log_client,
        store,
        server,
        state: Mutex::new(NodeState::Loading),
        ingest_mode: Mutex::new(IngestMode::Follow),
        memtable_frozen: Default::default(),
        run_flushed: Default::default(),
        runs_merged: Default::default(),
        lag: Default::default(),
        failed_flush_count: 0.into(),
        failure: Default::default(),
        damage_count: 0.into(),
        rebuild_count: 0.into(),
    });
    let mut tasks = JoinSet::new();
    let (supervisor, reporter) = (supervise(shared.clone()), report_durable_lsn(shared.clone()));
    tasks.spawn(async { match supervisor.await {} });
    tasks.spawn(async { match reporter.await {} });
    let log_contact = Arc::<LastContact>::default();
    let checker = check_log_contact(shared.clone(), log_contact.clone());
    tasks.spawn(async { match checker.await {} });
    tasks.spawn(async move {
        let outcome = transport.serve(listener, routes, Some(reads)).await;
        tracing::error!(?outcome, "the gRPC server stopped");
    });
    Ok(Arc::new(PageNode { shared, log_contact, tasks: Mutex::new(tasks) }))
}

struct PageNode {
    shared: Arc<Shared>,
    log_contact: Arc<LastContact>,
    tasks: Mutex<JoinSet<()>>,
}

impl Node for PageNode {
    fn gather_metrics(&self) -> Registry {
        let (shared, store) = (&self.shared, self.shared.store.get());
        let mut registry = Registry::new();
        store.collect_metrics(&mut registry);
        shared.lag.collect_metrics(store.get_progress().applied_lsn, &mut registry);
        shared.server.collect_metrics("fetches", &mut registry);
        registry.add_gauge(
            "durable_lsn",
            "The LSN that is flushed.",
            store.get_progress().durable_lsn,
        );
        registry.add_gauge(
            "failed_flushes",
            "Consecutive flushes that failed.",
            &shared.failed_flush_count,
        );
        registry.add_counter(
            "damaged_stores_total",
            "Times that the store was found damaged.",
            &shared.damage_count,
        );
        registry.add_counter(
            "rebuilds_total",
            "Rebuilds from another copy.",
            &shared.rebuild_count,
        );
        registry
    }

    fn set_nodes(&self, nodes: &[porthold_config::NodeConfig]) {
        let mut known_nodes = self.shared.nodes.lock();
        for node in nodes {
            // The transport redirects the addresses of the nodes that this process started with.
            if self.shared.cluster.find_node(&node.name).is_none() {
                known_nodes.retain(|known| known.name != node.name);
                known_nodes.push(node.clone());
            }
        }
    }

    fn get_status(&self) -> NodeStatus {
        let (shared, progress) = (&self.shared, self.shared.store.get().get_progress());
        // A node that cannot write needs an operator, although it still serves what it has.
        let cannot_write = shared.has_write_failure();
        let state = if cannot_write { NodeState::Failed } else { *shared.state.lock() };
        NodeStatus { role: Role::Page, state, lsn: progress.applied_lsn }
    }

    fn describe_failure(&self) -> Option<String> {
        self.shared.failure.lock().clone()
    }

    fn find_isolation(&self) -> Option<IsolationCause> {
        (!self.log_contact.is_recent()).then_some(IsolationCause::LogUnreachable)
    }

    fn execute_command(&self, command: AdminCommand) -> BoxFuture<'_, Result<()>> {
        let mode = match command {
            AdminCommand::VerifyFiles => {
                let store = self.shared.store.get();
                return Box::pin(run_blocking(move || crate::maintenance::verify_runs(&store)));
            }
            AdminCommand::StopIngest => Ok(IngestMode::Stop),
            AdminCommand::HoldLag { bytes: 0 } => Ok(IngestMode::Follow),
            AdminCommand::HoldLag { bytes } => Ok(IngestMode::HoldLag(bytes)),
            _ => Err(Error::Invalid(format!("{command:?} does not apply to {}", self.shared.name))),
        };
        Box::pin(future::ready(mode.map(|mode| *self.shared.ingest_mode.lock() = mode)))
    }

    fn shut_down(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let mut tasks = std::mem::take(&mut *self.tasks.lock());
            tasks.shutdown().await;
            self.shared.set_state(NodeState::Loading);
            let store = self.shared.store.get();
            // Flushing only shortens the next start: the log still has these changes. On a full
            // disk, it could wait for a whole collection.
            let can_flush = !self.shared.has_write_failure();
            let close_store = move || {
                let outcome = if can_flush { store.flush_all() } else { Ok(()) };
                outcome.and(store.close())
            };
            if let Err(error) = run_blocking(close_store).await {
                tracing::warn!(%error, "cannot flush before exiting");
            }
        })
    }
}

impl Drop for PageNode {
    /// Leaves the directory as a crash would, and stops the threads that could still change it.
    fn drop(&mut self) {
        self.tasks.get_mut().abort_all();
        self.shared.set_state(NodeState::Loading);
        self.shared.store.get().close().ok();
    }
}
