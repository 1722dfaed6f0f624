//! `porthold node`: one node's process.

mod admin_server;
mod file_usage;
mod metrics;
mod resources;
mod worker_delay;

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use porthold_cache::SharedMemoryConfig;
use porthold_cluster::{DataDirectory, RebuildMarker, VersionRecord};
use porthold_config::{ClusterConfig, Injection, NodeConfig, Role};
use porthold_core::PAGE_SIZE;
use porthold_log::{CreationObserver, LogOptions};
use porthold_net::{Credentials, DescriptorBudget, RELOAD_INTERVAL, Transport, Workers};
use porthold_protocol::NodeState;
use porthold_protocol::version::PROTOCOL_VERSIONS;
use porthold_server::{Node, NodeContext};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use self::admin_server::AdminServer;
use crate::process::{configure_server, listen_for_termination, refuse};

const REBUILD_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Args)]
pub struct NodeArguments {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The node's name in the cluster file
    name: String,
    /// The node's own directory [default: NAME, beside the cluster file]
    #[arg(long, value_name = "DIR", alias = "dir")]
    data_dir: Option<PathBuf>,
    /// Create a new database, on the first start only. Without it, an empty directory is a lost
    /// disk, which is rebuilt from the other nodes
    #[arg(long)]
    create: bool,
    /// Discard a compute's local state, its cache in shared memory included, before starting
    #[arg(long)]
    cold: bool,
    /// Apply the cluster file's `injection` table and accept the faults isolate and lag
    // Off by default because an injected fault is an outage. Turn it on for tests and benchmarks.
    // See `journal/design/security-defaults.md`.
    #[arg(long)]
    allow_faults: bool,
    /// Be killed when this parent process dies
    #[arg(long, hide = true)]
    parent_pid: Option<i32>,
}

pub fn run_node(arguments: NodeArguments) -> Result<()> {
    if let Some(parent_pid) = arguments.parent_pid {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(getppid() == Pid::from_raw(parent_pid), "parent process {parent_pid} has exited");
    }
    configure_server();
    let mut cluster = ClusterConfig::load(&arguments.cluster)?;
    let node = match <[_; 1]>::try_from(cluster.match_nodes(&[&arguments.name])?) {
        Ok([node]) => node,
        Err(_) => return Err(refuse(format!("{:?} matches several nodes", arguments.name))),
    };
    if arguments.cold && !node.role.is_compute() {
        return Err(refuse(format!("--cold applies to computes, not to {}", node.name)));
    }
    if !arguments.allow_faults && std::mem::take(&mut cluster.injection) != Injection::default() {
        tracing::warn!("ignoring the injection table, which requires --allow-faults");
    }
    let workers = resources::start_workers(&cluster, &node)?;
    let runtime = porthold_core::build_runtime(Builder::new_current_thread().enable_all())?;
    let result = runtime.block_on(serve_node(&arguments, Arc::new(cluster), node, workers));
    // Blocked threads must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn serve_node(
    arguments: &NodeArguments,
    cluster: Arc<ClusterConfig>,
    node: NodeConfig,
    workers: Workers,
) -> Result<()> {
    let mut termination = pin!(listen_for_termination()?);
    let mut reloads = signal(SignalKind::hangup())?;
    let credentials =
        Credentials::load_for_node(&cluster, &arguments.cluster, std::slice::from_ref(&node))?;
    if cluster.credentials.is_some() {
        start_credentials_reloader(credentials.clone())?;
    }
    let budget = DescriptorBudget::for_node(&cluster, node.role, workers.list_runtimes().len())?;
    let transport = Transport::new(credentials).with_workers(workers).with_node_budget(budget);
    let path =
        arguments.data_dir.clone().unwrap_or_else(|| arguments.cluster.with_file_name(&node.name));
    let lock_directory = || DataDirectory::lock(&path, cluster.database, &node, arguments.create);
    // A missing directory is created only once the ports are bound.
    let existing_directory = path.exists().then(lock_directory).transpose()?;
    let [address, admin_address] = node.get_listen_addresses();
    let listener = resources::bind_listener(address, &cluster).await?.into_std()?;
    let admin_listener = resources::bind_listener(admin_address, &cluster).await?;
    let directory = existing_directory.map_or_else(lock_directory, Ok)?;
    let parameter_check = directory
        .check_parameters(&cluster, &node, transport.credentials(), arguments.create)
        .await?;
    let mut parameter_error = pin!(async {
        let Err(error) = parameter_check.await else { return std::future::pending().await };
        error
    });
    if !node.role.is_compute() {
        directory.sync_files()?;
    }
    let is_warm = node.role.is_compute() && cluster.settings.warm_restart;
    if arguments.cold {
        let path = directory.shared_memory_path().to_owned();
        let cache = SharedMemoryConfig { path, database: cluster.database };
        let ssd_path = cluster.settings.locate_ssd_file(&node.name, None);
        let keeps_shared_memory = is_warm && cache.discard_pages(PAGE_SIZE).is_ok();
        directory.discard_state(keeps_shared_memory, ssd_path.as_deref())?;
    } else if node.role.is_compute() && !is_warm {
        directory.free_shared_memory()?;
    }
    let context = NodeContext {
        shared_memory_path: (is_warm || node.role == Role::Log)
            .then(|| directory.shared_memory_path().to_owned()),
        cluster: cluster.clone(),
        node: node.clone(),
        data_directory: directory.initialize()?,
        create: arguments.create,
        transport: transport.clone(),
        listener,
    };
    file_usage::start_file_usage_sampler(context.data_directory.clone())?;
    worker_delay::start_worker_probes(transport.workers());
    let version_record = directory.get_version_record();
    let rebuild_marker = directory.find_rebuild_marker();
    // The role's threads may write until the process exits, so only the exit releases the lock.
    std::mem::forget(directory);
    tracing::info!(
        node = node.name,
        database = %cluster.database,
        incarnation = %cluster.get_incarnation(),
        version = env!("CARGO_PKG_VERSION"),
        address,
        admin_address,
        ?budget,
        "starting"
    );
    let start = start_role(context, version_record.clone());
    // The role's own tasks run on the first worker. This thread keeps the admin port and signals.
    let role = transport.workers().list_runtimes()[0].spawn(start).await??;
    if let Some(marker) = rebuild_marker {
        tokio::spawn(remove_marker_once_running(marker, role.clone()));
    }
    let server = Arc::new(AdminServer::new(
        &arguments.cluster,
        &cluster,
        &node,
        role.clone(),
        transport.clone(),
        version_record,
        arguments.allow_faults,
    ));
    tokio::spawn(server.clone().follow_cluster_version());
    tokio::spawn(server.clone().serve(admin_listener));
    loop {
        tokio::select! {
            () = &mut termination => break,
            error = &mut parameter_error => return Err(error.into()),
            _ = reloads.recv() => if let Err(error) = server.reload_nodes() {
                tracing::error!(%error, "cannot reload the cluster file");
            },
        }
    }
    tracing::info!("shutting down");
    server.mark_stopping();
    let timeout = cluster.settings.compute_shutdown_timeout();
    if tokio::time::timeout(timeout, role.shut_down()).await.is_err() {
        tracing::warn!(?timeout, "exiting with work in progress");
    }
    Ok(())
}

/// A thread reads the files, so that a slow disk delays no request. A failure is logged and is a metric.
fn start_credentials_reloader(credentials: Credentials) -> std::io::Result<()> {
    let reload_files = move || loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let _ = credentials.reload_files();
    };
    std::thread::Builder::new().name("credentials".into()).spawn(reload_files).map(drop)
}

/// A new database has no earlier release to return to. The other nodes follow its log's version.
#[derive(Debug)]
struct NewLogFinalizer(Arc<VersionRecord>);

impl CreationObserver for NewLogFinalizer {
    fn observe_creation(&self) {
        if let Err(error) = self.0.raise_version(PROTOCOL_VERSIONS.max) {
            tracing::warn!(%error, "cannot record the cluster version of the new log");
        }
    }
}

async fn start_role(
    context: NodeContext,
    version_record: Arc<VersionRecord>,
) -> porthold_core::Result<Arc<dyn Node>> {
    match context.node.role {
        Role::Primary | Role::Replica => porthold_compute_node::start_node(context).await,
        Role::Log => {
            let finalizer = Arc::new(NewLogFinalizer(version_record));
            let options = LogOptions { creation_observer: Some(finalizer), ..Default::default() };
            porthold_log::start_node_with_options(context, options).await
        }
        Role::Page => porthold_pageserver::start_node(context).await,
    }
}

async fn remove_marker_once_running(marker: RebuildMarker, role: Arc<dyn Node>) {
    while role.get_status().state != NodeState::Running {
        tokio::time::sleep(REBUILD_POLL_INTERVAL).await;
    }
    if let Err(error) = marker.remove() {
        tracing::error!(%error, "cannot record that the rebuild is complete");
    }
}

/// Points the connections to each node of `initial` at the address that the file now gives it.
fn reload_addresses(
    cluster_file: &Path,
    initial: &ClusterConfig,
    transport: &Transport,
    server: &AdminServer,
) -> Result<()> {
    let current = ClusterConfig::load(cluster_file)?;
    ensure!(
        current.database == initial.database,
        "it names database {}, expected {}",
        current.database,
        initial.database
    );
    ensure!(
        current.get_incarnation() == initial.get_incarnation(),
        "it has incarnation={}, expected {}: a restore needs a restart",
        current.get_incarnation(),
        initial.get_incarnation()
    );
    ensure!(
        current.shard_count == initial.shard_count,
        "it has shard_count={}, expected {}",
        current.shard_count,
        initial.shard_count
    );
    let redirects = (initial.nodes.iter())
        .filter_map(|node| Some((node, current.find_node(&node.name)?)))
        .flat_map(|(old, new)| {
            [(&old.address, &new.address), (&old.admin_address, &new.admin_address)]
        })
        .map(|(initial_address, current_address)| {
            (initial_address.clone(), current_address.clone())
        })
        .filter(|(initial_address, current_address)| initial_address != current_address)
        .collect();
    tracing::info!(?redirects, "reloaded the node addresses");
    transport.set_redirects(redirects);
    server.set_nodes(current.nodes);
    Ok(())
}
