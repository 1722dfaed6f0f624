//! Three log nodes in this process, each on its own runtime, joined by proxies that can be cut.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use porthold_client::LogClient;
use porthold_config::{ClusterConfig, ClusterSpec, Role};
use porthold_core::metrics::Registry;
use porthold_core::{DatabaseId, Deadline, Result};
use porthold_log::{LogOptions, start_node_with_options};
use porthold_net::{DescriptorBudget, Transport};
use porthold_protocol::{NodeState, NodeStatus};
use porthold_server::{Node, NodeContext};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing_subscriber::EnvFilter;

pub const NODE_COUNT: usize = 3;
/// Not 0, so that tests can mark disks within it, as when marked disks are copied again.
pub const INITIAL_INCARNATION: porthold_core::Incarnation = porthold_core::Incarnation(1 << 48);
/// The source index of every client's connections.
pub const CLIENT: usize = NODE_COUNT;
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for several elections, where a test shows that something does not happen.
pub const REFUSAL_PERIOD: Duration = Duration::from_millis(1500);

/// The (source, destination) pairs whose connections are stalled.
type Cuts = BTreeSet<(usize, usize)>;

/// The proxies between clients and nodes.
#[derive(Default)]
pub struct ClientLink {
    /// Added to each read, in both directions.
    pub delay_ms: AtomicU64,
    /// The one-way latency to each node. Unlike `delay_ms`, it does not limit the rate.
    pub node_delay_ms: [AtomicU64; NODE_COUNT],
    /// Limits the rate of each connection to one node.
    pub nanoseconds_per_byte: [AtomicU64; NODE_COUNT],
    pub connection_count: AtomicU64,
    /// The bytes carried to and from each node.
    pub byte_counts: [AtomicU64; NODE_COUNT],
}

pub fn create_deadline() -> Deadline {
    Instant::now() + TIMEOUT
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = create_deadline();
    while !condition() {
        assert!(Instant::now() < deadline, "timeout waiting until {description}");
        sleep(Duration::from_millis(5)).await;
    }
}

pub fn create_small_options() -> LogOptions {
    LogOptions {
        segment_bytes: 64 << 10,
        tail_bytes: 32 << 10,
        index_run_bytes: 48 << 10,
        min_free_disk_bytes: 0,
        observation_timeout: Duration::ZERO,
        waits_for_shards: false,
        maintenance_interval: Duration::from_millis(10),
        ..LogOptions::default()
    }
}

struct Process {
    node: Arc<dyn Node>,
    runtime: Runtime,
}

pub struct TestCluster {
    pub config: ClusterConfig,
    pub options: LogOptions,
    pub budget: DescriptorBudget,
    directory: TempDir,
    /// Each node's port stays bound across restarts. A proxy refuses connections to a stopped node.
    listeners: Vec<TcpListener>,
    is_running: Vec<watch::Sender<bool>>,
    /// Indexed by source, then by destination.
    proxy_addresses: Vec<Vec<String>>,
    processes: Vec<Option<Process>>,
    cuts: watch::Sender<Cuts>,
    pub client_link: Arc<ClientLink>,
    /// The same for the proxies between nodes.
    pub peer_link: Arc<ClientLink>,
}

fn bind_listener() -> TcpListener {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    listener
}

async fn forward_bytes(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    mut cuts: watch::Receiver<Cuts>,
    pair: (usize, usize),
    link: &ClientLink,
) -> Option<()> {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(64);
    let read_chunks = async {
        let mut buffer = vec![0; 64 << 10];
        // Later reads make up for a late timer, which would otherwise lower the rate.
        let mut timer_lateness = Duration::ZERO;
        loop {
            // Small reads make a limited rate smooth, as on a real link.
            let is_limited = link.nanoseconds_per_byte[pair.1].load(Ordering::Relaxed) > 0;
            let max_length = if is_limited { 8 << 10 } else { buffer.len() };
            let length = input.read(&mut buffer[..max_length]).await.unwrap_or(0);
            let [delay_ms, node_delay_ms, nanoseconds_per_byte] =
                [&link.delay_ms, &link.node_delay_ms[pair.1], &link.nanoseconds_per_byte[pair.1]]
                    .map(|value| value.load(Ordering::Relaxed));
            let transfer_time = Duration::from_nanos(nanoseconds_per_byte * length as u64);
            let remaining_time = transfer_time.saturating_sub(timer_lateness);
            timer_lateness = timer_lateness.saturating_sub(transfer_time);
            if !remaining_time.is_zero() {
                let end_at = Instant::now() + remaining_time;
                tokio::time::sleep_until(end_at).await;
                timer_lateness = end_at.elapsed();
            }
            if delay_ms > 0 {
                sleep(Duration::from_millis(delay_ms)).await;
            }
            let due_at = Instant::now() + Duration::from_millis(node_delay_ms);
            sender.send((due_at, buffer[..length].to_vec())).await.ok()?;
        }
    };
    let write_chunks = async {
        loop {
            let (due_at, chunk): (Instant, Vec<u8>) = receiver.recv().await?;
            if due_at > Instant::now() {
                tokio::time::sleep_until(due_at).await;
            }
            cuts.wait_for(|cuts| !cuts.contains(&pair)).await.ok()?;
            link.byte_counts[pair.1].fetch_add(chunk.len() as u64, Ordering::Relaxed);
            output.write_all(Some(&chunk).filter(|chunk| !chunk.is_empty())?).await.ok()?;
        }
    };
    tokio::select! {
        outcome = read_chunks => outcome,
        outcome = write_chunks => outcome,
    }
}

impl TestCluster {
    /// Creates a database and waits until it has a leader.
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    /// As [`Self::start`], for a test that relies on no election, however busy the machine is.
    pub async fn start_with_stable_leader() -> Self {
        Self::start_with(|cluster| cluster.options.election_timeout = TIMEOUT).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut Self)) -> Self {
        let mut cluster = Self::new();
        configure(&mut cluster);
        for index in 0..NODE_COUNT {
            cluster.try_start_node(index, true).await.unwrap();
        }
        cluster.wait_until_running().await;
        cluster
    }

    /// Prepares empty directories and starts no node.
    pub fn new() -> Self {
        // `RUST_LOG` shows the nodes' events.
        tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::from_default_env())
            .with_test_writer()
            .try_init()
            .ok();
        let spec = ClusterSpec { shard_count: 1, copy_count: 2, ..ClusterSpec::default() };
        let mut config = spec.build_placeholder_config(DatabaseId(rand::random())).unwrap();
        config.incarnation = Some(INITIAL_INCARNATION);
        // `create_config` replaces the addresses of the log nodes, and no other is ever used.
        config.nodes.sort_by_key(|node| node.role != Role::Log);
        let mut cluster = Self {
            config,
            options: create_small_options(),
            budget: DescriptorBudget::default(),
            directory: TempDir::new().unwrap(),
            listeners: (0..NODE_COUNT).map(|_| bind_listener()).collect(),
            is_running: (0..NODE_COUNT).map(|_| watch::Sender::new(false)).collect(),
            proxy_addresses: Vec::new(),
            processes: (0..NODE_COUNT).map(|_| None).collect(),
            cuts: watch::Sender::default(),
            client_link: Arc::default(),
            peer_link: Arc::default(),
        };
        for source in 0..=CLIENT {
            let addresses = (0..NODE_COUNT).map(|index| cluster.start_proxy(source, index));
            cluster.proxy_addresses.push(addresses.collect());
        }
        cluster
    }

    fn start_proxy(&self, source: usize, destination: usize) -> String {
        let listener = tokio::net::TcpListener::from_std(bind_listener()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let target = self.listeners[destination].local_addr().unwrap();
        let (cuts, is_running) = (self.cuts.subscribe(), self.is_running[destination].subscribe());
        let link = if source == CLIENT { self.client_link.clone() } else { self.peer_link.clone() };
        tokio::spawn(async move {
            while let Ok((mut inbound, _)) = listener.accept().await {
                link.connection_count.fetch_add(1, Ordering::Relaxed);
                let link = link.clone();
                let (cuts, mut is_running) = (cuts.clone(), is_running.clone());
                tokio::spawn(async move {
                    is_running.borrow().then_some(())?;
                    let mut outbound = TcpStream::connect(target).await.ok()?;
                    inbound.set_nodelay(true).and(outbound.set_nodelay(true)).ok()?;
                    let (inbound, outbound, pair) =
                        (inbound.split(), outbound.split(), (source, destination));
                    tokio::select! {
                        _ = forward_bytes(inbound.0, outbound.1, cuts.clone(), pair, &link) => None::<()>,
                        _ = forward_bytes(outbound.0, inbound.1, cuts, pair, &link) => None,
                        _ = is_running.wait_for(|is_running| !is_running) => None,
                    }
                });
            }
        });
        address
    }

    /// Returns the cluster file as `source` sees it.
    pub fn create_config(&self, source: usize) -> ClusterConfig {
        let mut config = self.config.clone();
        for (node, address) in config.nodes.iter_mut().zip(&self.proxy_addresses[source]) {
            node.address = address.clone();
        }
        config
    }

    pub fn connect(&self, name: &str) -> LogClient {
        LogClient::new(Arc::new(self.create_config(CLIENT)), Transport::default(), name).unwrap()
    }

    /// Returns a client that can reach only node `index`.
    pub fn connect_to_node(&self, index: usize) -> LogClient {
        let mut config = self.create_config(CLIENT);
        config.nodes = vec![config.nodes[index].clone()];
        LogClient::new(Arc::new(config), Transport::default(), "test").unwrap()
    }

    pub fn locate_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("log-{index}"))
    }

    pub fn locate_restart_record(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("restart-record-{index}"))
    }

    pub async fn try_start_node(&mut self, index: usize, create: bool) -> Result<()> {
        let cluster = Arc::new(self.create_config(index));
        let context = NodeContext {
            shared_memory_path: Some(self.locate_restart_record(index)),
            node: cluster.nodes[index].clone(),
            cluster,
            data_directory: self.locate_directory(index),
            create,
            transport: Transport::default().with_node_budget(self.budget),
            listener: self.listeners[index].try_clone().unwrap(),
        };
        std::fs::create_dir_all(&context.data_directory).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        match runtime.spawn(start_node_with_options(context, self.options.clone())).await.unwrap() {
            Ok(node) => self.processes[index] = Some(Process { node, runtime }),
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        }
        self.is_running[index].send_replace(true);
        Ok(())
    }

    pub async fn start_node(&mut self, index: usize) {
        self.try_start_node(index, false).await.unwrap();
    }

    pub async fn stop_node(&mut self, index: usize) {
        self.is_running[index].send_replace(false);
        if let Some(Process { node, runtime }) = self.processes[index].take() {
            node.shut_down().await;
            tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
        }
    }

    /// Stops node `index` with no shutdown step, and leaves its files as they were at that moment.
    pub async fn kill_node(&mut self, index: usize) {
        let files = self.save_disk(index);
        self.stop_node(index).await;
        self.restore_disk(index, &files);
    }

    /// Makes node `index` the only one that stands for election soon, in a stable cluster.
    pub async fn restart_with_short_election_timeout(&mut self, index: usize) {
        self.stop_node(index).await;
        self.options.election_timeout = create_small_options().election_timeout;
        self.start_node(index).await;
        self.wait_until_running().await;
    }

    pub async fn stop_all(&mut self) {
        for index in 0..NODE_COUNT {
            self.stop_node(index).await;
        }
    }

    /// Starts every stopped node, without waiting for it.
    pub async fn start_all(&mut self) {
        for index in 0..NODE_COUNT {
            if self.processes[index].is_none() {
                self.start_node(index).await;
            }
        }
    }

    pub fn wipe_disk(&self, index: usize) {
        std::fs::remove_dir_all(self.locate_directory(index)).unwrap();
    }

    /// Returns the files of node `index` that have `extension`, sorted.
    pub fn list_files(&self, index: usize, extension: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.locate_directory(index)).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        let paths: BTreeSet<_> =
            paths.filter(|path| path.extension() == Some(extension.as_ref())).collect();
        paths.into_iter().collect()
    }

    pub fn save_disk(&self, index: usize) -> TempDir {
        let backup = TempDir::new().unwrap();
        copy_directory(&self.locate_directory(index), backup.path());
        backup
    }

    pub fn restore_disk(&self, index: usize, backup: &TempDir) {
        self.wipe_disk(index);
        copy_directory(backup.path(), &self.locate_directory(index));
    }

    /// Makes `source` reach node `actual` at the address of node `intended`, from its next start.
    pub fn misdirect_link(&mut self, source: usize, intended: usize, actual: usize) {
        self.proxy_addresses[source][intended] = self.start_proxy(source, actual);
    }

    /// Gives every node the client's cluster file, from its next start.
    pub fn share_addresses(&mut self) {
        self.proxy_addresses = vec![self.proxy_addresses[CLIENT].clone(); CLIENT + 1];
    }

    /// Gives node `index` another address for node `source`, from its next start. The old one stalls.
    pub fn move_address(&mut self, source: usize, index: usize) {
        self.proxy_addresses[source][index] = self.start_proxy(index, index);
        self.cut_link(source, index);
    }

    /// Makes new clients and restarted nodes reach node `index` of `other` at that node's address.
    pub fn reassign_address(&mut self, index: usize, other: &Self) {
        for addresses in &mut self.proxy_addresses {
            addresses[index].clone_from(&other.proxy_addresses[index][index]);
        }
    }

    /// Stalls the connections that `source` opens to `destination`.
    pub fn cut_link(&self, source: usize, destination: usize) {
        self.cuts.send_modify(|cuts| _ = cuts.insert((source, destination)));
    }

    /// Cuts node `index` off from the other nodes, but not from clients.
    pub fn partition_node(&self, index: usize) {
        for other in 0..NODE_COUNT {
            self.cut_link(index, other);
            self.cut_link(other, index);
        }
    }

    /// Cuts node `index` off from everything. To the others, that is the same as a pause.
    pub fn isolate_node(&self, index: usize) {
        self.partition_node(index);
        self.cut_link(CLIENT, index);
    }

    pub fn heal_links(&self) {
        self.cuts.send_modify(Cuts::clear);
    }

    /// Heals every cut but those of the (source, destination) `pairs`.
    pub fn heal_links_except(&self, pairs: &[(usize, usize)]) {
        self.cuts.send_modify(|cuts| cuts.retain(|pair| pairs.contains(pair)));
    }

    pub fn get_node(&self, index: usize) -> &dyn Node {
        &*self.processes[index].as_ref().expect("the node is started").node
    }

    pub fn get_status(&self, index: usize) -> NodeStatus {
        self.get_node(index).get_status()
    }

    pub fn gather_metrics(&self, index: usize) -> Registry {
        self.get_node(index).gather_metrics()
    }

    pub fn get_metric(&self, index: usize, name: &str) -> u64 {
        self.gather_metrics(index).get(name).map_or(0, |value| *value as u64)
    }

    fn list_started(&self) -> impl Iterator<Item = usize> {
        (0..NODE_COUNT).filter(|index| self.processes[*index].is_some())
    }

    /// Waits until every started node has recovered and there is a leader.
    pub async fn wait_until_running(&self) {
        let is_running = |index| self.get_status(index).state == NodeState::Running;
        wait_until("every node runs", || self.list_started().all(is_running)).await;
        self.find_leader().await;
    }

    /// Waits for a leader in the highest term.
    pub async fn find_leader(&self) -> usize {
        let mut leader = None;
        wait_until("there is a leader", || {
            let get_rank = |index: &usize| {
                ["log_term", "log_is_leader"].map(|name| self.get_metric(*index, name))
            };
            leader =
                self.list_started().max_by_key(get_rank).filter(|index| get_rank(index)[1] == 1);
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    /// Returns the leader, then the two followers.
    pub async fn list_roles(&self) -> [usize; NODE_COUNT] {
        let leader = self.find_leader().await;
        [0, 1, 2].map(|offset| (leader + offset) % NODE_COUNT)
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        for process in self.processes.drain(..).flatten() {
            process.runtime.shutdown_background();
        }
    }
}

/// Starts again if a running node renames or removes a file meanwhile, so that the copy lacks none.
fn copy_directory(source: &Path, destination: &Path) {
    loop {
        std::fs::create_dir_all(destination).unwrap();
        let mut entries = std::fs::read_dir(source).unwrap().map(Result::unwrap);
        let copy_file = |entry: std::fs::DirEntry| {
            std::fs::copy(entry.path(), destination.join(entry.file_name())).map(drop)
        };
        match entries.try_for_each(copy_file) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                std::fs::remove_dir_all(destination).unwrap();
            }
            outcome => return outcome.unwrap(),
        }
    }
}
