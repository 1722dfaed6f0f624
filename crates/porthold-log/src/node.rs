//! Starts a log node, and reports its status.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use porthold_config::Role;
use porthold_core::metrics::Registry;
use porthold_core::{Error, Incarnation, Lsn, Result};
use porthold_net::IsolationCause;
use porthold_protocol::wire::{LogDiskCondition, LogManifest};
use porthold_protocol::{AdminCommand, NodeState, NodeStatus};
use porthold_server::ReadServer;
use porthold_server::{Node, NodeContext, ThreadPool};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::maintenance::{Maintenance, save_progress};
use crate::observations::Observations;
use crate::retention_clock::RetentionClocks;
use crate::shared::Shared;
use crate::storage::{
    Directory, ManifestFile, RestartRecord, SpaceWait, create_damaged_manifest, is_copy_unfinished,
    load_storage, read_manifest, start_marker_thread, start_segment_threads,
};
use crate::{LogOptions, consensus, index, service};

const LOAD_RETRY_DELAY: Duration = Duration::from_secs(2);

struct LogNode {
    shared: Arc<Shared>,
    page_reads: ReadServer,
    port_stop: CancellationToken,
}

/// Starts a log node, which is `Loading` until it knows that its disk is current.
///
/// # Errors
///
/// If the node is not a log node of the cluster, or its directory belongs to another database.
pub async fn start_node(context: NodeContext) -> Result<Arc<dyn Node>> {
    start_node_with_options(context, LogOptions::default()).await
}

/// As [`start_node`], with other sizes and intervals.
///
/// # Errors
///
/// As [`start_node`].
pub async fn start_node_with_options(
    context: NodeContext,
    options: LogOptions,
) -> Result<Arc<dyn Node>> {
    let NodeContext {
        cluster,
        node,
        data_directory,
        shared_memory_path,
        create,
        transport,
        listener,
    } = context;
    let mut peers: BTreeMap<_, _> = (1..).zip(cluster.list_nodes(Role::Log).cloned()).collect();
    let id = peers.iter().find_map(|(id, peer)| (peer.name == node.name).then_some(*id));
    let id = id.ok_or_else(|| Error::Invalid(format!("{} is not a log node", node.name)))?;
    peers.remove(&id);
    let listener = TcpListener::from_std(listener).map_err(|error| {
        Error::Unavailable(format!("cannot listen on {}: {error}", node.address))
    })?;
    let mut directory = Directory::new(data_directory, cluster.database);
    let (manifest, foreign_incarnation) =
        open_manifest(&directory, cluster.get_incarnation(), create)?;
    let stop = CancellationToken::new();
    directory.space_wait = SpaceWait::new(stop.clone());
    let restart_record = shared_memory_path
        .map(|path| RestartRecord::open(&path, cluster.database))
        .unwrap_or_default();
    let retention_clocks = RetentionClocks::new(&cluster.settings, &options);
    let bulk_thread_count = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2);
    let id_budget_remaining_seconds = options.undated_id_retention.as_secs().into();
    let shared = Arc::new(Shared {
        retention_clocks: retention_clocks.into(),
        expired_commit_lsn: Default::default(),
        observations: Observations::new(&options),
        index: index::PageIndex::new(&options, id),
        cluster,
        transport: transport.with_urgent_priority(),
        options,
        name: node.name,
        id,
        process_id: rand::random(),
        peers,
        storage: Default::default(),
        consensus: Default::default(),
        restore_mark_ids: Default::default(),
        foreign_incarnation: foreign_incarnation.into(),
        committed_lsn: Default::default(),
        subscribers: Default::default(),
        shard_subscribers: Default::default(),
        shard_cache: Default::default(),
        sync_timer: Default::default(),
        flow_control: Default::default(),
        term: Default::default(),
        leader_id: Default::default(),
        bulk_threads: ThreadPool::new("log-bulk", bulk_thread_count).map_err(|error| {
            Error::Unavailable(format!("cannot create the bulk threads: {error}"))
        })?,
        applied_index: Default::default(),
        current_at: Default::default(),
        contact: Default::default(),
        durable_reports: Default::default(),
        page_copies: Default::default(),
        archive_index: Default::default(),
        dated_id_index: Default::default(),
        undated_id_bytes: Default::default(),
        id_budget_bytes: Default::default(),
        id_budget_remaining_seconds,
        dated_id_bytes: Default::default(),
        forwarded_streams: Default::default(),
        is_id_budget_full: Default::default(),
        is_disk_low: Default::default(),
        is_disk_full: Default::default(),
        copy_holds: Default::default(),
        is_ingest_stopped: Default::default(),
        failure: Default::default(),
        stop,
        threads: Default::default(),
    });
    shared.page_copies.add_nodes(&shared.cluster.nodes);
    shared.merge_manifest(&manifest);
    let page_reads = service::create_page_read_server(&shared);
    let routes = service::create_routes(&shared);
    // The port outlives a failure, so that clients learn its reason.
    let (port_shared, port_stop) = (shared.clone(), CancellationToken::new());
    let services = [page_reads.create_service(), service::create_end_service(&shared)];
    tokio::spawn(port_stop.clone().run_until_cancelled_owned(async move {
        if let Err(error) = port_shared.transport.serve(listener, routes, services).await {
            port_shared.fail(error);
        }
    }));
    let (task_shared, task_page_reads) = (shared.clone(), page_reads.clone());
    tokio::spawn(async move {
        let (shared, page_reads) = (task_shared, task_page_reads);
        let work = run_node(&shared, directory, manifest, restart_record, &page_reads);
        match shared.stop.run_until_cancelled(AssertUnwindSafe(work).catch_unwind()).await {
            Some(Ok(Err(error))) => shared.fail(error),
            Some(Err(_)) => shared.fail(Error::Unavailable("the Raft task panicked".into())),
            Some(Ok(Ok(_))) | None => {}
        }
        page_reads.set_progress(None);
    });
    Ok(Arc::new(LogNode { shared, page_reads, port_stop }))
}

/// An empty directory is a lost disk, unless the operator asked to `create` the database. So is a disk
/// of another incarnation, which is returned too.
fn open_manifest(
    directory: &Directory,
    Incarnation(incarnation): Incarnation,
    create: bool,
) -> Result<(LogManifest, Option<Incarnation>)> {
    let mut manifest = LogManifest { incarnation, ..LogManifest::default() };
    match read_manifest(directory)? {
        Some(mut saved) if saved.incarnation == incarnation => {
            if is_copy_unfinished(directory, &saved)? {
                tracing::warn!(
                    "the file `synced` is missing or older than the copied manifest, so the disk counts \
                     as lost. If the copy is complete and needed, restore the log from it"
                );
                saved.set_condition(LogDiskCondition::Rebuilding);
            }
            return Ok((saved, None));
        }
        // A damaged manifest names no incarnation.
        Some(saved) if saved == create_damaged_manifest() => {
            return Ok((LogManifest { incarnation, ..saved }, None));
        }
        Some(saved) => return Ok((manifest, Some(Incarnation(saved.incarnation)))),
        None => {}
    }
    if create && directory.list_segments()?.is_empty() {
        manifest.set_condition(LogDiskCondition::Created);
        ManifestFile::new(directory.clone(), manifest.clone()).update(|_| Ok(()))?;
    }
    Ok((manifest, None))
}

async fn run_node(
    shared: &Arc<Shared>,
    directory: Directory,
    manifest: LogManifest,
    restart_record: RestartRecord,
    page_reads: &ReadServer,
) -> Result<()> {
    let storage = loop {
        let (directory, manifest) = (directory.clone(), manifest.clone());
        match porthold_net::run_blocking(|| load_storage(directory, manifest)).await {
            Err(error @ Error::Unavailable(_)) => tracing::warn!(%error, "cannot load the log yet"),
            outcome => break outcome?.with_restart_record(restart_record),
        }
        tokio::time::sleep(LOAD_RETRY_DELAY).await;
    };
    shared.storage.get_or_init(|| storage);
    let (disk, restore_gap) = consensus::recover(shared).await?;
    let interval = shared.options.maintenance_interval;
    let mut maintenance = Maintenance::default();
    shared.spawn_periodic("log-maintenance", interval, move |shared, storage| {
        maintenance.run_step(shared, storage)
    });
    start_segment_threads(shared);
    start_marker_thread(shared);
    index::start_indexing(shared);
    let progress = service::publish_page_read_progress(shared, page_reads);
    tokio::try_join!(
        consensus::run_driver(shared, disk, restore_gap),
        progress,
        service::wake_subscribers(shared),
    )
    .map(drop)
}

impl Node for LogNode {
    fn set_nodes(&self, nodes: &[porthold_config::NodeConfig]) {
        self.shared.page_copies.add_nodes(nodes);
    }

    fn get_status(&self) -> NodeStatus {
        let shared = &self.shared;
        let state = match (shared.failure.get(), shared.get_consensus()) {
            (Some(_), _) => NodeState::Failed,
            (None, Ok(_)) => NodeState::Running,
            (None, Err(_)) => NodeState::Loading,
        };
        let end_lsn =
            shared.storage.get().map(|storage| storage.table.read().get_committed().end_lsn);
        NodeStatus { role: Role::Log, state, lsn: Lsn(end_lsn.unwrap_or(0)) }
    }

    fn gather_metrics(&self) -> Registry {
        let mut registry = Registry::new();
        self.shared.collect_metrics(&mut registry);
        self.page_reads.collect_metrics("log_page_reads", &mut registry);
        registry
    }

    fn find_isolation(&self) -> Option<IsolationCause> {
        let is_connected = self.shared.peers.is_empty() || self.shared.contact.is_recent();
        (!is_connected).then_some(IsolationCause::LogUnreachable)
    }

    fn execute_command(&self, command: AdminCommand) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let is_stopped = match command {
                AdminCommand::StopIngest => true,
                AdminCommand::HoldLag { bytes: 0 } => false,
                AdminCommand::SkipPageNodes => return self.shared.skip_page_nodes(),
                AdminCommand::VerifyFiles => {
                    let shared = self.shared.clone();
                    return porthold_net::run_blocking(move || {
                        shared.get_storage()?.verify_files()
                    })
                    .await;
                }
                _ => {
                    return Err(Error::Invalid(format!(
                        "{command:?} does not apply to a log node"
                    )));
                }
            };
            self.shared.is_ingest_stopped.store(is_stopped, Ordering::Relaxed);
            Ok(())
        })
    }

    fn shut_down(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            self.shared.stop.cancel();
            self.port_stop.cancel();
            let threads = std::mem::take(&mut *self.shared.threads.lock());
            threads.iter().for_each(|thread| thread.thread().unpark());
            let shared = self.shared.clone();
            let finish = move || {
                threads.into_iter().for_each(|thread| drop(thread.join()));
                if shared.consensus.get().is_some()
                    && let Some(storage) = shared.storage.get()
                    && let Err(error) = save_progress(&shared, storage)
                {
                    tracing::warn!(%error, "cannot record the log's durable end");
                }
            };
            tokio::task::spawn_blocking(finish).await.ok();
        })
    }
}

impl Drop for LogNode {
    fn drop(&mut self) {
        self.shared.stop.cancel();
        self.port_stop.cancel();
    }
}
