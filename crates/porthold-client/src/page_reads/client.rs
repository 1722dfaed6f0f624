//! The caller's side of a group's reads.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::metrics::Registry;
use porthold_core::{DatabaseIdentity, Error, LogPosition, Result, Shard};
use porthold_net::{Transport, Workers};
use porthold_protocol::page_reads::Progress;
use porthold_routing::{Driver, EndpointSet};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tracing::Instrument;

use super::connection::maintain_connection;
use super::requests::WireRequest;

/// The most nodes that can be added to a running client.
const MAX_ADDED_NODES: usize = 16;

/// Returns whether the position of a reply is in the client's history (invariant 12). False ends the
/// node's connection, and an error replaces only that reply.
pub type HistoryCheck = Arc<dyn Fn(LogPosition) -> Result<bool> + Send + Sync>;

/// Reads from whichever of a group of equivalent nodes can answer soonest.
///
/// Each worker uses one lane: a connection to each node, and their requests. The lanes' tasks run
/// until the client is dropped. Reads may be polled anywhere.
pub struct ReadClient<R: WireRequest> {
    lanes: Vec<Arc<Lane<R>>>,
    /// The length of [`Connections::nodes`], for readers that must not take the lock.
    node_count: AtomicUsize,
    initial_node_count: usize,
    connections: Mutex<Connections>,
}

struct Connections {
    nodes: Vec<NodeConfig>,
    transport: Transport,
    /// The runtime of each lane.
    runtimes: Vec<Handle>,
    span: tracing::Span,
    tasks: JoinSet<()>,
}

impl Connections {
    /// Connects each of `lanes` to `node`, as its next endpoint.
    fn connect_node<R: WireRequest>(
        &mut self,
        lanes: &[Arc<Lane<R>>],
        node: &NodeConfig,
        transport: &Transport,
    ) {
        let index = self.nodes.len();
        for (lane, runtime) in lanes.iter().zip(&self.runtimes) {
            let task = maintain_connection(lane.clone(), index, node.clone(), transport.clone());
            self.tasks.spawn_on(task.instrument(self.span.clone()), runtime);
        }
        self.nodes.push(node.clone());
    }
}

/// Aligned so that two workers' lanes share no cache line.
#[repr(align(128))]
pub(super) struct Lane<R: WireRequest> {
    pub identity: DatabaseIdentity,
    /// The shard that each node must have, or `None` for log nodes.
    pub shard: Option<Shard>,
    pub check_history: HistoryCheck,
    /// The computes that share a budget of frames, so that their packets leave room for appends.
    pub compute_count: u32,
    pub driver: Driver<R>,
    /// The payload bytes of all replies.
    pub received_bytes: AtomicU64,
    /// Of each node, while it is serving.
    pub progress: Vec<AtomicCell<Option<Progress>>>,
}

impl<R: WireRequest> ReadClient<R> {
    /// Starts connecting to `nodes`: copies of one shard, or log nodes. Must be called inside a Tokio runtime.
    pub fn new<'a>(
        cluster: &ClusterConfig,
        nodes: impl Iterator<Item = &'a NodeConfig>,
        transport: &Transport,
        check_history: HistoryCheck,
    ) -> Result<Self> {
        let nodes: Vec<_> = nodes.collect();
        if nodes.is_empty() {
            return Err(Error::Invalid("0 copies, expected at least 1".into()));
        }
        // Reports a malformed address now, instead of on every attempt to connect.
        nodes.iter().try_for_each(|node| transport.connect(&node.address).map(drop))?;
        let (mut lanes, mut tasks) = (Vec::new(), JoinSet::new());
        let runtimes = transport.workers().list_runtimes();
        let (worker_count, shard_count, shard) =
            (runtimes.len(), cluster.shard_count, nodes[0].shard);
        let replica_count = cluster.list_nodes(Role::Replica).count() as u32;
        let (lane_count, compute_count) = match shard {
            Some(_) => (Workers::count_shard_connections(worker_count, shard_count), 1),
            None => (Workers::count_log_connections(worker_count, shard_count), replica_count),
        };
        // Shards spread over the workers, and the log's single lane avoids the first, which runs replay.
        let client_index = shard.unwrap_or(1) as usize;
        let first_worker = client_index % (worker_count / lane_count) * lane_count;
        for lane_index in 0..lane_count {
            let runtime = &runtimes[first_worker + lane_index];
            let mut endpoints =
                EndpointSet::new(nodes.iter().map(|node| &node.name), rand::random());
            // If the lanes divide evenly among the nodes, each keeps to one, for fewer and larger frames.
            for index in (0..nodes.len()).filter(|_| lane_count.is_multiple_of(nodes.len())) {
                let preference = (lane_index + client_index + index) % nodes.len();
                endpoints.set_preference(index, preference as u32);
            }
            let lane = Arc::new(Lane {
                identity: cluster.get_identity(),
                shard: shard.map(|index| Shard { index, count: shard_count }),
                check_history: check_history.clone(),
                compute_count,
                driver: Driver::new(endpoints),
                received_bytes: AtomicU64::new(0),
                progress: (0..nodes.len() + MAX_ADDED_NODES)
                    .map(|_| AtomicCell::new(None))
                    .collect(),
            });
            lanes.push(lane.clone());
            tasks.spawn_on(async move { match lane.driver.run_timers().await {} }, runtime);
        }
        let mut connections = Connections {
            nodes: Vec::new(),
            transport: transport.clone(),
            runtimes: runtimes[first_worker..][..lane_count].to_vec(),
            span: tracing::Span::current(),
            tasks,
        };
        nodes.iter().for_each(|node| connections.connect_node(&lanes, node, transport));
        Ok(Self {
            lanes,
            node_count: nodes.len().into(),
            initial_node_count: nodes.len(),
            connections: connections.into(),
        })
    }

    /// Starts connecting to `node` too, unless the client has it.
    pub fn add_node(&self, node: &NodeConfig) -> Result<()> {
        let mut connections = self.connections.lock();
        // The transport redirects only the initial addresses, so an added node that moves is added again.
        let is_known = connections.nodes.iter().enumerate().any(|(index, known)| {
            known.name == node.name
                && (index < self.initial_node_count || known.address == node.address)
        });
        if is_known {
            return Ok(());
        } else if connections.nodes.len() == self.initial_node_count + MAX_ADDED_NODES {
            return Err(Error::Invalid(format!(
                "{MAX_ADDED_NODES} copies were added already; restart this node"
            )));
        }
        // `node.address` may be the initial address of another node, which has moved.
        let transport = connections.transport.clone_without_redirects();
        transport.connect(&node.address)?;
        self.lanes.iter().for_each(|lane| _ = lane.driver.add_endpoint(&node.name));
        connections.connect_node(&self.lanes, node, &transport);
        self.node_count.store(connections.nodes.len(), Relaxed);
        Ok(())
    }

    fn get_lane(&self) -> &Lane<R> {
        &self.lanes[Workers::get_current_index() % self.lanes.len()]
    }

    /// Returns the driver of the calling worker's requests.
    pub fn get_driver(&self) -> &Driver<R> {
        &self.get_lane().driver
    }

    /// Returns the highest applied LSN and the lowest durable LSN of the nodes that are serving,
    /// or `None` if none is. It never blocks.
    pub fn get_progress(&self) -> Option<Progress> {
        let reports = self.get_lane().progress[..self.node_count.load(Relaxed)]
            .iter()
            .filter_map(AtomicCell::load);
        reports.reduce(|left, right| Progress {
            applied_lsn: left.applied_lsn.max(right.applied_lsn),
            durable_lsn: left.durable_lsn.min(right.durable_lsn),
        })
    }

    /// Adds the client's measurements to any already present, with names that start with `prefix`.
    pub fn collect_metrics(&self, prefix: &str, registry: &mut Registry) {
        let format_name = |name: &str| format!("{prefix}_{name}");
        for lane in &self.lanes {
            let counters = lane.driver.update(|dispatcher, _| dispatcher.get_counters());
            for (name, help, value) in [
                ("requests_total", "Requests submitted.", counters.requests_total),
                ("hedges_total", "Attempts sent beside an overdue one.", counters.hedges_total),
                ("retries_total", "Attempts that replaced a failed one.", counters.retries_total),
                ("timeouts_total", "Requests that timed out.", counters.timeouts_total),
                ("overloaded_total", "Requests refused as overloaded.", counters.overloaded_total),
                ("drains_total", "Windows that late replies have closed.", counters.drains_total),
                ("bytes_total", "Payload bytes of replies.", lane.received_bytes.load(Relaxed)),
            ] {
                registry.add_counter(format_name(name), help, value);
            }
            registry.add_gauge(
                format_name("queued"),
                "Requests waiting for a slot.",
                counters.queued,
            );
            registry.add_gauge(format_name("in_flight"), "Requests sent.", counters.in_flight);
        }
        let serving_count = self.lanes[0].progress.iter().filter_map(AtomicCell::load).count();
        registry.add_gauge(
            format_name("serving_nodes"),
            "Nodes that serve requests.",
            serving_count,
        );
    }
}
