//! Real page nodes and a real client on loopback, following an in-memory log.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use porthold_client::PageClient;
use porthold_config::{ClusterConfig, ClusterSpec, Role};
use porthold_core::metrics::Registry;
use porthold_core::{
    DatabaseId, Deadline, LogService, Lsn, PageId, PageImage, PageRequest, PageService, Priority,
    Result,
};
use porthold_memory::{MemoryLog, MemoryPages};
use porthold_net::Transport;
use porthold_pageserver::start_node_with_log;
use porthold_protocol::{AdminCommand, NodeState};
use porthold_server::{Node, NodeContext};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A node on a runtime of its own, so that dropping it closes its connections as a crash does.
struct Process {
    node: Arc<dyn Node>,
    transport: Transport,
    runtime: Option<Runtime>,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

pub struct Service {
    pub cluster: Arc<ClusterConfig>,
    pub log: MemoryLog,
    pub client: Arc<PageClient>,
    reference: MemoryPages,
    /// They stay bound while a node is down, so that no other test takes its port.
    listeners: Vec<TcpListener>,
    processes: Vec<Option<Process>>,
    directory: TempDir,
}

pub fn create_request(page: u64, not_modified_since: Lsn, request_lsn: Lsn) -> PageRequest {
    let (priority, deadline) = (Priority::Demand, Deadline::now() + TIMEOUT);
    PageRequest { page: PageId(page), request_lsn, not_modified_since, priority, deadline }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) -> impl Future<Output = ()> {
    let (location, deadline) = (std::panic::Location::caller(), Deadline::now() + TIMEOUT);
    async move {
        while !condition() {
            assert!(Deadline::now() < deadline, "timeout at {location}");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

/// Builds a cluster file whose page nodes have the addresses of the returned listeners.
pub fn bind_cluster(spec: &ClusterSpec) -> (Arc<ClusterConfig>, Vec<TcpListener>) {
    let (mut listeners, mut unused_listeners) = (Vec::new(), Vec::new());
    let bind = |kept: &mut Vec<TcpListener>| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        kept.push_mut(listener).local_addr().unwrap().to_string()
    };
    let cluster = spec.build_config(DatabaseId(1), |role, _| {
        let address = bind(if role == Role::Page { &mut listeners } else { &mut unused_listeners });
        Ok([address, bind(&mut unused_listeners)])
    });
    (Arc::new(cluster.unwrap()), listeners)
}

impl Service {
    /// Starts one shard with two copies, or whatever `configure` asks for.
    pub async fn start(configure: impl FnOnce(&mut ClusterSpec)) -> Self {
        let mut spec =
            ClusterSpec { shard_count: 1, copy_count: 2, fill_seed: Some(5), ..Default::default() };
        spec.settings.max_staleness = Duration::from_millis(50);
        configure(&mut spec);
        let (cluster, listeners) = bind_cluster(&spec);
        let log = MemoryLog::default();
        let mut service = Self {
            client: Arc::new(
                PageClient::new(cluster.clone(), Transport::default(), "test").unwrap(),
            ),
            reference: MemoryPages::new(&log, cluster.fill_seed),
            processes: listeners.iter().map(|_| None).collect(),
            // Unlike a tmpfs, this file system can evict a run from the page cache.
            directory: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            cluster,
            log,
            listeners,
        };
        let node_count = service.listeners.len();
        for index in 0..node_count {
            service.start_node(index).await;
        }
        service.wait_for_serving_count(node_count).await;
        service
    }

    pub fn locate_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub async fn start_node(&mut self, index: usize) {
        self.start_node_with_connection(index, self.log.connect()).await;
    }

    pub async fn start_node_with_connection(&mut self, index: usize, connection: impl LogService) {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let transport = Transport::default();
        std::fs::create_dir_all(self.locate_directory(index)).unwrap();
        let context = NodeContext {
            shared_memory_path: None,
            cluster: self.cluster.clone(),
            node: self.cluster.list_nodes(Role::Page).nth(index).unwrap().clone(),
            data_directory: self.locate_directory(index),
            create: false,
            transport: transport.clone(),
            listener: self.listeners[index].try_clone().unwrap(),
        };
        let node = runtime.spawn(start_node_with_log(context, Arc::new(connection))).await;
        self.processes[index] =
            Some(Process { node: node.unwrap().unwrap(), transport, runtime: Some(runtime) });
    }

    pub fn kill_node(&mut self, index: usize) {
        self.processes[index] = None;
    }

    /// Stops a node after it has flushed everything that is in the log.
    pub async fn stop_node(&mut self, index: usize) {
        wait_until(|| self.get_node(index).get_status().lsn == self.log.end_lsn()).await;
        self.get_node(index).shut_down().await;
        self.kill_node(index);
    }

    pub fn set_isolated(&self, index: usize, is_isolated: bool) {
        self.processes[index].as_ref().unwrap().transport.set_isolated(is_isolated);
    }

    pub fn get_node(&self, index: usize) -> &dyn Node {
        &*self.processes[index].as_ref().unwrap().node
    }

    pub async fn execute_command(&self, index: usize, command: AdminCommand) {
        self.get_node(index).execute_command(command).await.unwrap();
    }

    pub fn get_metric(&self, index: usize, name: &str) -> u64 {
        self.get_node(index).gather_metrics()[name] as u64
    }

    pub fn get_client_metric(&self, name: &str) -> u64 {
        let mut metrics = Registry::new();
        self.client.collect_metrics(&mut metrics);
        metrics[&format!("page_client_{name}")] as u64
    }

    pub async fn wait_for_state(&self, index: usize, state: NodeState) {
        wait_until(|| self.get_node(index).get_status().state == state).await;
    }

    pub async fn wait_for_serving_count(&self, count: usize) {
        wait_until(|| self.get_client_metric("serving_nodes") == count as u64).await;
    }

    /// Commits a change to each of the first `page_count` pages, one at a time.
    pub fn write_pages(&self, page_count: u64) -> Lsn {
        for page in 0..page_count {
            self.log.commit_writes(&[(
                page,
                page as usize % 64,
                &self.log.end_lsn().0.to_le_bytes(),
            )]);
        }
        self.log.end_lsn()
    }

    /// Fetches `page` at exactly `lsn`, and checks any image against the reference service.
    pub async fn fetch(&self, page: u64, lsn: Lsn) -> Result<PageImage> {
        let image = self.client.get_page(create_request(page, lsn, lsn)).await?;
        assert!(image == self.reference.compute_image(PageId(page), lsn), "page={page} lsn={lsn}");
        Ok(image)
    }

    /// Fetches the first `page_count` pages together, and expects no error.
    pub async fn check_pages(&self, page_count: u64, lsn: Lsn) {
        futures::future::try_join_all((0..page_count).map(|page| self.fetch(page, lsn)))
            .await
            .unwrap();
    }
}
