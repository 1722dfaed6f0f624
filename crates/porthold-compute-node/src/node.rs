//! A compute node: the service clients, the compute and its client port.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use porthold_client::{LogClient, PageClient};
use porthold_compute::{Compute, ComputeConfig, Explanation, Position, SharedMemoryConfig};
use porthold_config::{ClusterConfig, Role};
use porthold_core::metrics::Registry;
use porthold_core::{Deadline, Error, Lsn, Result};
use porthold_net::{FramedService, IsolationCause};
use porthold_protocol::{
    AdminCommand, CallError, ExplainRequest, HotListRequest, NodeState, NodeStatus, ReadExplanation,
};
use porthold_relay::RelayedLog;
use porthold_server::{Node, NodeContext};
use tokio::task::{AbortHandle, JoinSet};

use crate::acceptor::bind_unix_socket;
use crate::control::ControlCommand;
use crate::cpu_wait::watch_cpu_wait;
use crate::health::{HealthMonitor, announce_health};
use crate::local_readers::ReaderSocket;
use crate::peers::handover::Handover;
use crate::peers::membership::Membership;
use crate::peers::reads::{PeerService, create_peer_client};
use crate::port::NodeOptions;
use crate::prewarm::Prewarmer;
use crate::write_lock::LockService;
use crate::{ClientPort, Limits, connect_relays};

/// A promotion loads the remembered commit ids, which takes seconds on a busy machine.
const PROMOTE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time that the port, and then the compute, gets to finish its work.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// The end of a node's time to exit: [`SHUTDOWN_TIMEOUT`] for the writer, and the saving of the hot list.
const FINAL_SHUTDOWN_TIME: Duration = Duration::from_millis(2500);
/// What a hold of the write lock leaves to the port's running requests.
const MIN_PORT_SHUTDOWN_TIME: Duration = Duration::from_secs(1);
/// A candidate can win the election that follows its own resignation.
const RESIGN_INTERVAL: Duration = Duration::from_millis(100);
/// A read that waits this long for replay or the log is explained by its `TIMEOUT` error.
const EXPLAIN_TIMEOUT: Duration = Duration::from_secs(1);

struct ComputeNode {
    log: Arc<LogClient>,
    relay: RelayedLog,
    relay_service: FramedService,
    pages: Arc<PageClient>,
    compute: Compute,
    port: ClientPort,
    lock_service: Arc<LockService>,
    health: Arc<HealthMonitor>,
    membership: Arc<Membership>,
    /// Absent if `peer_reads` is off, or the open-file limit leaves them no descriptor.
    peers: Option<Arc<PeerService>>,
    /// Absent if `peer_reads` is off.
    handover: Option<Arc<Handover>>,
    cluster: Arc<ClusterConfig>,
    /// Dropping it aborts them.
    _tasks: JoinSet<()>,
    /// The prewarmer and its task, unless `prewarm` is off.
    prewarm: Option<(Arc<Prewarmer>, AbortHandle)>,
}

impl Drop for ComputeNode {
    fn drop(&mut self) {
        if let Some((_, task)) = &self.prewarm {
            task.abort();
        }
    }
}

/// Starts a primary or a replica. It answers `LOADING` until it has reached the log's end.
///
/// # Errors
///
/// [`Error::Invalid`] for a bad setting, and [`Error::Unavailable`] if the port cannot start.
pub async fn start_node(context: NodeContext) -> Result<Arc<dyn Node>> {
    start_node_with(context, |_| {}).await
}

/// As [`start_node`], after `configure` has changed the compute's configuration, for example to add copy
/// sources and observers.
///
/// # Errors
///
/// As [`start_node`].
pub async fn start_node_with(
    context: NodeContext,
    configure: impl FnOnce(&mut ComputeConfig),
) -> Result<Arc<dyn Node>> {
    let NodeContext { node, transport, shared_memory_path, .. } = &context;
    let cluster = &context.cluster;
    let mut unix_listener = None;
    if let Some(directory) = &cluster.settings.unix_socket_directory {
        let path = directory.join(format!("{}.sock", node.name));
        let describe =
            |error| Error::Invalid(format!("cannot listen on {}: {error}", path.display()));
        unix_listener = Some(bind_unix_socket(&path).await.map_err(describe)?);
    }
    let reader_socket = ReaderSocket::bind(cluster, &node.name).await?;
    let log = LogClient::new(cluster.clone(), transport.clone(), &node.name)?;
    let log = Arc::new(log.with_observation_file(&context.data_directory));
    let pages = Arc::new(log.connect_pages()?);
    let mut config = ComputeConfig::for_node(cluster, node);
    config.cache.shared_memory = shared_memory_path
        .clone()
        .map(|path| SharedMemoryConfig { path, database: cluster.database });
    config.ssd = ComputeConfig::describe_ssd(cluster, &node.name, Some(&context.data_directory));
    config.is_attachable = true;
    config.cache.preallocate = transport.workers().are_pinned();
    let membership = Membership::new(&context);
    configure(&mut config);
    let peer_client = (transport.descriptor_budget().peer_connections > 0)
        .then(|| create_peer_client(&context, membership.clone(), log.clone(), pages.clone()));
    config.copy_sources.extend(peer_client.iter().flat_map(|client| client.create_sources()));
    let (relay, relay_service) = connect_relays(cluster, transport, &node.name, log.clone());
    let compute = Compute::start_with_feed(config, log.clone(), relay.clone(), pages.clone())?;
    let peers =
        peer_client.map(|client| Arc::new(PeerService::new(&context, compute.clone(), client)));
    let prewarmer = cluster
        .settings
        .prewarm
        .then(|| Prewarmer::new(&context, compute.clone(), membership.clone()));
    let health = Arc::new(HealthMonitor::new(pages.clone()));
    let lock_service =
        Arc::new(LockService::new(&context, compute.clone(), membership.clone(), health.clone()));
    let options = NodeOptions {
        identity: cluster.get_identity(),
        health: health.clone(),
        membership: Some(membership.clone()),
        unix_listener,
        readers: reader_socket.map(|socket| (socket, log.clone() as _, lock_service.clone())),
    };
    let port = ClientPort::start_for_node(
        context.listener,
        compute.clone(),
        &context.transport,
        Limits { allows_io_uring: cluster.settings.io_uring, ..Limits::default() },
        options,
    )
    .map_err(|error| {
        Error::Unavailable(format!("cannot serve address={}: {error}", context.node.address))
    })?;
    let prewarm = (prewarmer.map(Arc::new))
        .map(|prewarmer| (prewarmer.clone(), tokio::spawn(prewarmer.run()).abort_handle()));
    let mut tasks = JoinSet::new();
    tasks.spawn(health.clone().watch_pages(log.clone()));
    tasks.spawn(membership.clone().run());
    tasks.spawn(announce_health(health.clone(), compute.clone(), membership.clone()));
    tasks.spawn(watch_cpu_wait(compute.cache().clone(), cluster.page_count));
    let mut handover = None;
    if cluster.settings.peer_reads {
        let cache = compute.cache().clone();
        let task = Arc::new(Handover::new(cache, cluster.clone(), membership.clone()));
        tasks.spawn(task.clone().run());
        handover = Some(task);
    }
    Ok(Arc::new(ComputeNode {
        log,
        relay,
        relay_service,
        pages,
        compute,
        port,
        lock_service,
        health,
        membership,
        peers,
        handover,
        cluster: cluster.clone(),
        _tasks: tasks,
        prewarm,
    }))
}

impl Node for ComputeNode {
    fn gather_metrics(&self) -> Registry {
        let mut metrics = Registry::new();
        let health = self.health.check_health(&self.compute);
        self.compute.collect_metrics(&mut metrics);
        health.collect_metrics(&mut metrics);
        self.log.collect_metrics(&mut metrics);
        self.relay.collect_metrics(&mut metrics);
        self.pages.collect_metrics(&mut metrics);
        self.port.collect_metrics(&mut metrics);
        self.membership.collect_metrics(&mut metrics);
        if let Some(handover) = &self.handover {
            handover.collect_metrics(&mut metrics);
        }
        if let Some(peers) = &self.peers {
            peers.collect_metrics(&mut metrics);
        }
        if let Some((prewarmer, _)) = &self.prewarm {
            prewarmer.collect_metrics(&mut metrics);
        }
        metrics
    }

    fn get_status(&self) -> NodeStatus {
        let status = self.compute.get_status();
        let health = self.health.check_health(&self.compute);
        NodeStatus {
            role: if health.is_primary { Role::Primary } else { Role::Replica },
            state: match self.describe_failure() {
                Some(_) => NodeState::Failed,
                None if status.is_ready => NodeState::Running,
                None => NodeState::Loading,
            },
            lsn: status.visible_lsn,
        }
    }

    fn find_isolation(&self) -> Option<IsolationCause> {
        self.health.check_health(&self.compute).isolation
    }

    fn describe_failure(&self) -> Option<String> {
        let has_failed = self.compute.is_stopped() && !self.health.is_stopping();
        let error = has_failed.then(|| self.compute.check_ready())?.err()?;
        Some(CallError::from(error).to_string())
    }

    fn list_running_computes(&self) -> Vec<porthold_config::NodeConfig> {
        self.membership.list_running_computes()
    }

    fn set_nodes(&self, nodes: &[porthold_config::NodeConfig]) {
        let node = nodes.iter().find(|node| node.name == self.compute.config().identity.name);
        let is_candidate = node.is_some_and(|node| ComputeConfig::is_node_candidate(node, nodes));
        self.compute.set_candidate(is_candidate && !self.health.is_stopping());
        self.pages.add_copies(nodes);
        self.membership.set_nodes(nodes);
    }

    fn list_peer_services(&self) -> Vec<FramedService> {
        let mut services = vec![self.relay_service.clone(), self.membership.create_service()];
        services.push(self.lock_service.create_service());
        services.extend(self.peers.iter().map(PeerService::create_service));
        services
    }

    fn execute_command(&self, command: AdminCommand) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            match command {
                // It would fence the primary, and then exit.
                AdminCommand::Promote if self.health.is_stopping() => {
                    let name = &self.compute.config().identity.name;
                    return Err(Error::Invalid(format!(
                        "cannot promote {name}: it is shutting down"
                    )));
                }
                AdminCommand::Promote => {
                    self.compute.promote(Deadline::now() + PROMOTE_TIMEOUT).await?
                }
                AdminCommand::WipeCache => {
                    _ = ControlCommand::ClearCache.execute(&self.compute).await?
                }
                AdminCommand::StopIngest if self.compute.get_status().is_primary => {
                    return Err(Error::Invalid("lag does not apply to the primary".into()));
                }
                AdminCommand::StopIngest => self.compute.set_replay_paused(true),
                AdminCommand::HoldLag { bytes: 0 } => self.compute.set_replay_paused(false),
                AdminCommand::SkipPageNodes => {
                    return Err(Error::Invalid("only a log node waits for page nodes".into()));
                }
                AdminCommand::VerifyFiles => {
                    return Err(Error::Invalid(
                        "only log and page nodes verify their files".into(),
                    ));
                }
                AdminCommand::HoldLag { bytes } => {
                    return Err(Error::Invalid(format!(
                        "lag with bytes={bytes} applies only to page nodes"
                    )));
                }
            }
            Ok(())
        })
    }

    fn explain_read(&self, request: ExplainRequest) -> BoxFuture<'_, Result<ReadExplanation>> {
        Box::pin(async move {
            let position = request.lsn.map_or(Position::Min(Lsn(0)), Position::At);
            let snapshot =
                self.compute.snapshot(position, Deadline::now() + EXPLAIN_TIMEOUT).await?;
            let Explanation { lsn, bound_lsn, service_lsn, source } =
                snapshot.explain(request.page)?;
            Ok(ReadExplanation { lsn, bound_lsn, service_lsn, source: source.to_string() })
        })
    }

    fn export_hot_list(&self, request: HotListRequest) -> BoxFuture<'_, Result<Vec<u8>>> {
        Box::pin(async move {
            let (prewarmer, _) =
                self.prewarm.as_ref().ok_or_else(|| Error::Invalid("prewarm is off".into()))?;
            prewarmer.export_list(request).await
        })
    }

    fn shut_down(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let settings = &self.cluster.settings;
            let port_deadline =
                Deadline::now() + settings.compute_shutdown_timeout() - FINAL_SHUTDOWN_TIME;
            self.health.mark_stopping();
            self.compute.set_candidate(false);
            self.health.update_membership(&self.compute, &self.membership);
            if let Some(handover) = &self.handover {
                handover.wait_for_next_owners(settings.handover_timeout).await;
            }
            // A holder of the write lock still reads through the port.
            self.lock_service.drain(port_deadline - MIN_PORT_SHUTDOWN_TIME).await;
            // The port takes no new commit, so a long read must not keep a successor waiting.
            let release_role = async {
                tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
                loop {
                    self.compute.resign(Deadline::now() + SHUTDOWN_TIMEOUT).await;
                    tokio::time::sleep(RESIGN_INTERVAL).await;
                }
            };
            tokio::select! {
                () = self.port.shut_down(port_deadline) => {}
                () = release_role => {}
            }
            self.compute.shut_down(Deadline::now() + SHUTDOWN_TIMEOUT).await;
            if let Some((prewarmer, task)) = &self.prewarm {
                task.abort();
                prewarmer.save_list(0).await;
            }
        })
    }
}
