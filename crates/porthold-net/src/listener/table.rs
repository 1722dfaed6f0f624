//! Counts the connections of one port, and chooses the pending ones to evict.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use porthold_core::metrics::Registry;
use porthold_protocol::version::VersionRange;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::memory::{MemoryBudget, Share};
use crate::negotiation::OutdatedConnection;
use crate::{Access, Grant, MemoryAccount, MemoryCharge, MemoryLimits};

/// A full port evicts no younger connection, so a burst of real clients does not evict itself.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(100);
/// The TLS key exchanges that one port runs at once, and so the cores that they can take.
const MAX_KEY_EXCHANGES: usize = 2;
/// The memory of an accepted connection before it has sent anything: its task and its TLS state.
const ACCEPTED_CONNECTION_BYTES: usize = 8 << 10;

/// The bounds of one port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    capacity: usize,
    max_established: usize,
    max_clients: usize,
    /// Readers leave this fraction of `max_clients` to the other clients.
    writer_divisor: usize,
    memory: Option<MemoryLimits>,
}

impl ConnectionLimits {
    /// Returns the limits of a port with `capacity` descriptors, of which an eighth is reserved for
    /// pending connections.
    ///
    /// # Panics
    ///
    /// If `capacity` is below 4.
    pub fn new(capacity: usize) -> Self {
        assert!(capacity >= 4, "capacity={capacity} is below 4");
        let max_established = capacity - (capacity / 8).max(3);
        Self {
            capacity,
            max_established,
            max_clients: max_established,
            writer_divisor: 2,
            memory: None,
        }
    }

    /// Gives the connections accounts within `limits`. By default, an account has no limit.
    pub fn limit_memory(self, limits: MemoryLimits) -> Self {
        Self { memory: Some(limits), ..self }
    }

    /// Lowers the most established connections of peers that are not nodes to `max_clients`.
    pub fn limit_clients(self, max_clients: usize) -> Self {
        Self { max_clients: max_clients.min(self.max_clients), ..self }
    }

    /// Reserves one in `divisor` of the clients' connections for the read-write token, instead of half.
    pub fn reserve_for_writers(self, divisor: usize) -> Self {
        Self { writer_divisor: divisor, ..self }
    }

    /// Evictions start above this many connections, so that accepting overlaps with closing.
    fn get_eviction_threshold(self) -> usize {
        self.capacity - (self.capacity - self.max_established).div_ceil(4)
    }
}

/// Who is at the other end of an established connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerKind {
    /// A client with the read-only token. These get a part of the clients' connections, so that they
    /// never keep out a writer.
    Reader,
    /// Any other program but a node.
    Client,
    /// A node of the cluster, which may also use the descriptors that clients cannot.
    Node,
}

impl PeerKind {
    /// Returns the kind of a client with `access`.
    pub fn for_client(access: Access) -> Self {
        match access {
            Access::ReadOnly => Self::Reader,
            Access::ReadWrite => Self::Client,
        }
    }
}

/// The refusal to establish a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortFull {
    max_connections: usize,
}

impl fmt::Display for PortFull {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "max_connections={} reached: close unused connections, or check the node's open-file \
             limit",
            self.max_connections
        )
    }
}

const PENDING: u8 = 0;
const EVICTED: u8 = 1;
const ESTABLISHED_READER: u8 = 2;
const ESTABLISHED_CLIENT: u8 = 3;
const ESTABLISHED_NODE: u8 = 4;

#[derive(Debug, Default)]
struct Status {
    /// Written only under the table's lock.
    phase: AtomicU8,
    /// Its key in `pending`.
    pending_key: AtomicU64,
    eviction_waker: AtomicWaker,
}

#[derive(Debug)]
struct PendingConnection {
    status: Arc<Status>,
    accepted_at: Instant,
    /// `None` after a release, since the owner bounds the remaining replies.
    accepted_tick: Option<u64>,
}

#[derive(Debug, Default)]
struct State {
    /// Oldest first.
    pending: BTreeMap<u64, PendingConnection>,
    last_pending_key: u64,
    established_count: usize,
    /// Readers included.
    client_count: usize,
    reader_count: usize,
    /// Evicted connections that are still open.
    closing_count: usize,
    tick_count: u64,
    accepted_total: u64,
    refused_total: u64,
    evicted_total: u64,
}

impl State {
    fn add_pending(&mut self, status: &Arc<Status>, accepted_tick: Option<u64>) {
        self.last_pending_key += 1;
        status.pending_key.store(self.last_pending_key, Ordering::Relaxed);
        status.phase.store(PENDING, Ordering::Release);
        let (status, accepted_at) = (status.clone(), Instant::now());
        self.pending.insert(
            self.last_pending_key,
            PendingConnection { status, accepted_at, accepted_tick },
        );
    }

    /// Stops counting a connection in its current phase, and returns that.
    fn leave_phase(&mut self, status: &Status) -> u8 {
        let phase = status.phase.load(Ordering::Acquire);
        match phase {
            PENDING => drop(self.pending.remove(&status.pending_key.load(Ordering::Relaxed))),
            EVICTED => self.closing_count -= 1,
            _ => {
                self.established_count -= 1;
                self.client_count -= usize::from(phase != ESTABLISHED_NODE);
                self.reader_count -= usize::from(phase == ESTABLISHED_READER);
            }
        }
        phase
    }

    fn evict_oldest_if(&mut self, condition: impl FnOnce(&PendingConnection) -> bool) -> bool {
        let Some(oldest) = self.pending.first_entry().filter(|entry| condition(entry.get())) else {
            return false;
        };
        let status = oldest.remove().status;
        self.mark_evicted(&status);
        true
    }

    fn mark_evicted(&mut self, status: &Status) {
        self.closing_count += 1;
        self.evicted_total += 1;
        status.phase.store(EVICTED, Ordering::Release);
        status.eviction_waker.wake();
    }
}

/// When a port can accept another connection.
pub(super) enum Vacancy {
    Available,
    AfterClose,
    /// After a connection closes, or at the instant when one can be evicted.
    AfterCloseOr(Instant),
}

/// The open connections of one port. Clones share it.
#[derive(Clone, Debug)]
pub struct ConnectionTable(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    limits: ConnectionLimits,
    state: Mutex<State>,
    closed: Notify,
    handshake_turns: Arc<Semaphore>,
    memory: Option<Arc<MemoryBudget>>,
}

impl ConnectionTable {
    /// Returns an empty table, for one [`Listener`](super::Listener).
    pub fn new(limits: ConnectionLimits) -> Self {
        Self(Arc::new(Shared {
            limits,
            state: Mutex::default(),
            closed: Notify::new(),
            handshake_turns: Semaphore::new(MAX_KEY_EXCHANGES).into(),
            memory: limits.memory.map(MemoryBudget::new),
        }))
    }

    /// Adds the table's measurements, with names that start with `prefix`.
    pub fn collect_metrics(&self, prefix: &str, registry: &mut Registry) {
        let state = self.0.state.lock();
        let gauges = [
            (
                "max_client_connections",
                "The limit of client connections.",
                self.0.limits.max_clients,
            ),
            ("client_connections", "Authenticated clients.", state.client_count),
            (
                "pending_connections",
                "Connections that have not authenticated.",
                state.pending.len(),
            ),
        ];
        let counters = [
            ("accepted", "Connections accepted.", state.accepted_total),
            ("refused", "Connections refused because the port was full.", state.refused_total),
            ("evicted", "Connections closed before they authenticated.", state.evicted_total),
        ];
        drop(state);
        for (name, help, value) in gauges {
            registry.add_gauge(format!("{prefix}_{name}"), help, value);
        }
        for (name, help, value) in counters {
            registry.add_counter(format!("{prefix}_{name}_connections_total"), help, value);
        }
        if let Some(budget) = &self.0.memory {
            budget.collect_metrics(prefix, registry);
        }
    }

    /// Evicts the oldest pending connections of a full port.
    pub(super) fn make_vacancy(&self) -> Vacancy {
        let (limits, now) = (self.0.limits, Instant::now());
        let mut state = self.0.state.lock();
        while state.established_count + state.pending.len() > limits.get_eviction_threshold()
            && state.evict_oldest_if(|oldest| now >= oldest.accepted_at + MIN_EVICTION_AGE)
        {
        }
        if state.established_count + state.pending.len() + state.closing_count < limits.capacity {
            return Vacancy::Available;
        }
        let evictable_at =
            state.pending.values().next().map(|oldest| oldest.accepted_at + MIN_EVICTION_AGE);
        evictable_at.filter(|&at| at > now).map_or(Vacancy::AfterClose, Vacancy::AfterCloseOr)
    }

    /// Resolves once a connection has closed, or cancelled its eviction, since the last call resolved.
    pub(super) async fn wait_for_close(&self) {
        self.0.closed.notified().await;
    }

    /// Counts a tick, and evicts the connections that are pending for over `timeout_ticks`.
    pub(super) fn advance_tick(&self, timeout_ticks: u64) {
        let mut state = self.0.state.lock();
        state.tick_count += 1;
        let tick_count = state.tick_count;
        let expired = state.pending.extract_if(.., |_, connection| {
            connection.accepted_tick.is_some_and(|tick| tick_count - tick > timeout_ticks)
        });
        for (_, connection) in Vec::from_iter(expired) {
            state.mark_evicted(&connection.status);
        }
    }

    pub(super) fn add_connection(&self) -> ConnectionPermit {
        let status = Arc::<Status>::default();
        let account = self.0.memory.as_ref().map(MemoryBudget::open_account).unwrap_or_default();
        // A failed charge has closed the account, which evicts the connection.
        let buffers = account.charge(ACCEPTED_CONNECTION_BYTES).unwrap_or_default();
        let mut state = self.0.state.lock();
        state.accepted_total += 1;
        let tick_count = state.tick_count;
        state.add_pending(&status, Some(tick_count));
        ConnectionPermit {
            table: self.clone(),
            id: state.accepted_total,
            status,
            outdated: OnceLock::new(),
            account,
            buffers: buffers.into(),
            grant: Grant::default(),
            input_counter: Default::default(),
        }
    }
}

/// One connection's entry in a [`ConnectionTable`]. Drop it after the socket.
#[derive(Debug)]
pub struct ConnectionPermit {
    table: ConnectionTable,
    id: u64,
    status: Arc<Status>,
    outdated: OnceLock<OutdatedConnection>,
    account: MemoryAccount,
    buffers: Mutex<MemoryCharge>,
    grant: Grant,
    /// Counts only on a port that serves gRPC.
    pub(crate) input_counter: crate::InputCounter,
}

impl ConnectionPermit {
    /// Counts the connection as outdated while it is open, if the `versions` of `peer` are those of an earlier release.
    pub fn record_versions(&self, peer: &str, versions: VersionRange) {
        if let Some(connection) = OutdatedConnection::detect(peer, versions) {
            let _ = self.outdated.set(connection);
        }
    }

    /// Returns the connection's number on its port, from 1.
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Returns the account to which a server charges what it holds for this connection.
    pub fn get_memory_account(&self) -> &MemoryAccount {
        &self.account
    }

    /// Charges `bytes` for as long as the connection is open.
    pub(crate) fn charge_buffers(&self, bytes: usize) -> porthold_core::Result<()> {
        self.buffers.lock().add_bytes(bytes)
    }

    /// Replaces every earlier charge for the connection's own buffers by `bytes`.
    ///
    /// # Errors
    ///
    /// As [`MemoryCharge::resize`].
    pub fn resize_buffer_charge(&self, bytes: usize) -> porthold_core::Result<()> {
        self.buffers.lock().resize(bytes)
    }

    /// Returns the grant whose revocation evicts the connection.
    pub fn get_grant(&self) -> &Grant {
        &self.grant
    }

    /// Returns whether [`Self::establish`] has succeeded.
    pub fn is_established(&self) -> bool {
        self.status.phase.load(Ordering::Acquire) >= ESTABLISHED_READER
    }

    /// Establishes the connection, unless that is done. Call it before serving an authenticated
    /// request. It cancels an eviction, since the request may have waited for a busy thread.
    ///
    /// # Errors
    ///
    /// If the port has no room for a peer of this `kind`.
    pub fn establish(&self, kind: PeerKind) -> Result<(), PortFull> {
        let (phase, share) = match kind {
            PeerKind::Reader => (ESTABLISHED_READER, Share::ReadOnly),
            PeerKind::Client => (ESTABLISHED_CLIENT, Share::ReadWrite),
            PeerKind::Node => (ESTABLISHED_NODE, Share::Unlimited),
        };
        self.enter_phase(phase)?;
        self.account.raise_share(share);
        Ok(())
    }

    fn enter_phase(&self, phase: u8) -> Result<(), PortFull> {
        let Shared { limits, state, closed, .. } = &*self.table.0;
        let mut state = state.lock();
        if self.is_established() {
            return Ok(());
        }
        let (is_reader, is_client) = (phase == ESTABLISHED_READER, phase != ESTABLISHED_NODE);
        let max_readers = limits.max_clients - limits.max_clients / limits.writer_divisor;
        if is_reader && state.reader_count >= max_readers {
            state.refused_total += 1;
            return Err(PortFull { max_connections: max_readers });
        }
        let is_client_refused = is_client && state.client_count >= limits.max_clients;
        if is_client_refused || state.established_count >= limits.max_established {
            state.refused_total += 1;
            let max_connections =
                if is_client { limits.max_clients } else { limits.max_established };
            return Err(PortFull { max_connections });
        }
        if state.leave_phase(&self.status) == EVICTED {
            // The listener must evict another connection instead.
            closed.notify_one();
        }
        state.established_count += 1;
        state.client_count += usize::from(is_client);
        state.reader_count += usize::from(is_reader);
        self.status.phase.store(phase, Ordering::Release);
        Ok(())
    }

    /// Makes an established connection pending again, because its peer has closed it. It can finish
    /// its replies, but keeps out no other peer.
    pub fn release_slot(&self) {
        let mut state = self.table.0.state.lock();
        if self.is_established() {
            state.leave_phase(&self.status);
            state.add_pending(&self.status, None);
        }
    }

    /// Waits, in order of arrival, until the port may run another TLS key exchange.
    pub(crate) async fn wait_for_handshake_turn(&self) -> OwnedSemaphorePermit {
        let turns = self.table.0.handshake_turns.clone();
        turns.acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Is ready once the connection is evicted, and its owner must close it. One waker is kept.
    pub fn poll_eviction(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.account.poll_closed(context).is_ready()
            || self.grant.poll_revocation(context).is_ready()
        {
            return Poll::Ready(());
        } else if self.is_established() {
            return Poll::Pending;
        }
        self.status.eviction_waker.register(context.waker());
        if self.status.phase.load(Ordering::Acquire) == EVICTED {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    /// Runs `work`, or cancels it and returns `None` once the connection is evicted.
    pub async fn run_until_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = work => Some(output),
            () = std::future::poll_fn(|context| self.poll_eviction(context)) => None,
        }
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.account.close();
        self.table.0.state.lock().leave_phase(&self.status);
        self.table.0.closed.notify_one();
    }
}
