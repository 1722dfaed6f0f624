//! Starts and stops a client port, and holds what its connections share.

use std::io::{self};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use porthold_compute::Compute;
use porthold_config::{NodeConfig, Role};
use porthold_core::metrics::Registry;
use porthold_core::{DatabaseIdentity, Deadline, LogService};
use porthold_net::{
    ConnectionLimits, ConnectionTable, Credentials, Listener, MemoryLimits, Transport, Workers,
};
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};

use crate::acceptor::accept_clients;
use crate::event_loop::{NewConnection, Selector, run_event_loop};
use crate::health::{Health, HealthMonitor, watch_isolation};
use crate::limits::{BufferBudget, Limits};
use crate::local_readers::{PrimaryClient, ReaderSocket, accept_readers};
use crate::metrics::LoopMetrics;
use crate::packing::run_on_chosen_worker;
use crate::peers::membership::Membership;
use crate::slow_log::SlowLog;
use crate::write_lock::LockService;

/// Accepted sockets that wait for one event loop. Further ones wait in the kernel's backlog.
const ARRIVAL_QUEUE_LENGTH: usize = 256;
/// One in this many connections is reserved for the read-write token.
const WRITER_CONNECTION_DIVISOR: usize = 8;
/// With this many workers, a primary gives no new connection to the first.
const MIN_WORKERS_FOR_DEDICATED_SEQUENCER: usize = 4;

/// The part of an event loop that other threads see.
#[derive(Debug, Default)]
pub(crate) struct LoopState {
    pub(crate) counters: LoopMetrics,
    pub(crate) connection_count: AtomicUsize,
    /// The recent load of the loop's thread.
    pub(crate) load_percent: AtomicUsize,
    /// Whether the loop runs on the first worker instead of its own. Only the loop changes it.
    pub(crate) is_packed: AtomicBool,
}

/// What the connections of one port share.
pub(crate) struct PortState {
    pub(crate) compute: Compute,
    pub(crate) credentials: Credentials,
    /// Zero for a port that belongs to no cluster.
    pub(crate) identity: DatabaseIdentity,
    pub(crate) health: Arc<HealthMonitor>,
    /// `None` for a port that belongs to no cluster.
    membership: Option<Arc<Membership>>,
    local_node: NodeConfig,
    pub(crate) primary_client: PrimaryClient,
    pub(crate) slow_log: SlowLog,
    pub(crate) limits: Limits,
    pub(crate) budget: BufferBudget,
    pub(crate) waiting_budget: BufferBudget,
    pub(crate) loops: Vec<LoopState>,
    /// Each loop's queue of new connections. Only the acceptor keeps them open.
    pub(crate) arrivals: Vec<mpsc::WeakSender<NewConnection>>,
    connections: ConnectionTable,
}

impl PortState {
    pub(crate) fn check_health(&self) -> Health {
        self.health.check_health(&self.compute)
    }

    /// Returns the computes of the cluster, or else only this one, for clients to discover.
    pub(crate) fn list_computes(&self) -> Vec<NodeConfig> {
        match &self.membership {
            Some(membership) => membership.list_computes(),
            None => vec![self.local_node.clone()],
        }
    }

    /// Returns the index of the first loop that takes new connections. A primary's first worker
    /// runs the sequencer, and a connection that falls behind there is never idle enough to move.
    pub(crate) fn find_first_accepting_loop(&self) -> usize {
        usize::from(
            self.loops.len() >= MIN_WORKERS_FOR_DEDICATED_SEQUENCER
                && self.compute.get_status().is_primary,
        )
    }

    pub(crate) fn count_connections(&self) -> usize {
        self.loops.iter().map(|state| state.connection_count.load(Ordering::Relaxed)).sum()
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        registry.add_gauge(
            "port_connections",
            "Connections that the workers serve.",
            self.count_connections(),
        );
        registry.add_gauge(
            "port_packed_loops",
            "Event loops that run on the first worker, because the load is low.",
            self.loops.iter().filter(|state| state.is_packed.load(Ordering::Relaxed)).count(),
        );
        registry.add_gauge(
            "port_shared_buffer_bytes",
            "Shared memory budget in use for requests and replies.",
            self.budget.get_used_bytes(),
        );
        registry.add_gauge(
            "port_shared_waiting_bytes",
            "Shared memory budget in use for commands that wait.",
            self.waiting_budget.get_used_bytes(),
        );
        self.connections.collect_metrics("port", registry);
        self.loops.iter().for_each(|state| state.counters.collect_metrics(registry));
    }
}

/// What a port has only as part of a cluster's node.
#[derive(Default)]
pub(crate) struct NodeOptions {
    pub(crate) identity: DatabaseIdentity,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) membership: Option<Arc<Membership>>,
    pub(crate) unix_listener: Option<UnixListener>,
    /// Where processes attach to the cache, the log that proves their history, and their write lock.
    pub(crate) readers: Option<(ReaderSocket, Arc<dyn LogService>, Arc<LockService>)>,
}

/// A running client port. Dropping it closes every connection at once.
pub struct ClientPort {
    state: Arc<PortState>,
    /// The acceptors and the isolation watch, which run until they are aborted.
    endless_tasks: Vec<AbortHandle>,
    tasks: Mutex<JoinSet<()>>,
    _workers: Workers,
}

impl ClientPort {
    /// Serves `compute` on `listener`, with one event loop on each of the transport's workers.
    ///
    /// # Errors
    ///
    /// The operating system's error if it refuses an epoll instance or the listener.
    pub fn start(
        listener: std::net::TcpListener,
        compute: Compute,
        transport: &Transport,
        limits: Limits,
    ) -> io::Result<Self> {
        Self::start_for_node(listener, compute, transport, limits, NodeOptions::default())
    }

    pub(crate) fn start_for_node(
        listener: std::net::TcpListener,
        compute: Compute,
        transport: &Transport,
        limits: Limits,
        NodeOptions { identity, health, membership, unix_listener, readers }: NodeOptions,
    ) -> io::Result<Self> {
        let writer = compute.config().identity.clone();
        let address = writer.address.unwrap_or(listener.local_addr()?.to_string());
        let local_node = NodeConfig::new(writer.name, Role::Replica, [address, String::new()]);
        listener.set_nonblocking(true)?;
        let capacity = transport.descriptor_budget().port_connections;
        let connections = ConnectionTable::new(
            ConnectionLimits::new(capacity)
                .limit_clients(limits.max_connections)
                .reserve_for_writers(WRITER_CONNECTION_DIVISOR)
                .limit_memory(MemoryLimits::CLIENT_PORT),
        );
        // Without tokens, a connection that has sent nothing is an idle client. It stays open unless
        // the port is full.
        let has_tokens = transport.credentials().get_token().is_some();
        let pending_timeout = has_tokens.then_some(limits.stall_timeout);
        let listener =
            Listener::new(TcpListener::from_std(listener)?, connections.clone(), pending_timeout);
        // The first listener's timeout applies to every connection in the table.
        let unix_listener =
            unix_listener.map(|socket| Listener::new(socket, connections.clone(), None));
        let runtimes = transport.workers().list_runtimes();
        let (senders, receivers): (Vec<_>, Vec<_>) =
            runtimes.iter().map(|_| mpsc::channel(ARRIVAL_QUEUE_LENGTH)).unzip();
        let state = Arc::new(PortState {
            compute,
            identity,
            health,
            membership,
            local_node,
            primary_client: PrimaryClient::default(),
            credentials: transport.credentials().clone(),
            budget: BufferBudget::for_buffers(&limits),
            slow_log: SlowLog::new(),
            waiting_budget: BufferBudget::for_waiting_commands(&limits),
            limits,
            loops: runtimes.iter().map(|_| LoopState::default()).collect(),
            arrivals: senders.iter().map(mpsc::Sender::downgrade).collect(),
            connections,
        });
        let mut tasks = JoinSet::new();
        let has_own_core = transport.workers().are_pinned();
        for (index, (runtime, arrivals)) in runtimes.iter().zip(receivers).enumerate() {
            let _context = runtime.enter();
            let selector = Selector::new()?;
            let port = state.clone();
            let event_loop =
                async move { run_event_loop(&port, index, selector, has_own_core, arrivals).await };
            let runtimes = runtimes.clone();
            tasks.spawn(run_on_chosen_worker(Box::pin(event_loop), state.clone(), index, runtimes));
        }
        let mut endless_tasks = vec![
            tasks.spawn(watch_isolation(state.clone())),
            tasks.spawn(accept_clients(listener, unix_listener, state.clone(), senders)),
        ];
        if let Some((socket, log, lock_service)) = readers {
            let connections = state.connections.clone();
            endless_tasks.push(tasks.spawn(accept_readers(
                socket,
                log,
                lock_service,
                connections,
                state.clone(),
            )));
        }
        Ok(Self {
            state,
            endless_tasks,
            tasks: Mutex::new(tasks),
            _workers: transport.workers().clone(),
        })
    }

    /// Adds the port's counters and gauges to `registry`.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        self.state.collect_metrics(registry);
    }

    /// Stops accepting connections and requests, and answers the running commands until `deadline`.
    pub async fn shut_down(&self, deadline: Deadline) {
        // This drops the senders, which is what stops the event loops.
        self.endless_tasks.iter().for_each(AbortHandle::abort);
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        let _ =
            tokio::time::timeout_at(deadline, async { while tasks.join_next().await.is_some() {} })
                .await;
    }
}
