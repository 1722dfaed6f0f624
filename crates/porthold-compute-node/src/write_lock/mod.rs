//! Serves the write lock to attached processes. See `journal/design/write-lock.md`.
//!
//! The primary runs a session for each writer. A replica passes its writers' messages to the primary's
//! admin port unchanged, over one connection. That runs on its own thread, which starts with the first
//! writer, so that no read delays a hand-over.

mod contention;
mod holds;
mod link;
mod liveness;
mod session;
mod socket;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use porthold_compute::Compute;
use porthold_core::{DatabaseIdentity, Deadline, Epoch, Error, Result, unpin_thread};
use porthold_net::{
    ConnectionPermit, FramedConnection, FramedService, FramedServiceId, Transport, Workers,
    describe_connection_error,
};
use porthold_protocol::write_lock::HEARTBEAT_INTERVAL;
use porthold_server::NodeContext;
use tokio::net::UnixStream;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::contention::Contention;
use self::holds::{ForwardedHold, Holds};
use self::link::{Link, Side, share_connection};
use self::liveness::{SilenceMonitor, check_primary};
use self::session::serve_writer;
use self::socket::connect_socket;
use crate::health::HealthMonitor;
use crate::peers::membership::Membership;

/// New writers that wait for the connection to the primary. Further ones wait for room.
const FORWARDING_QUEUE_LENGTH: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a replica compares its connection's epoch with the log's last status.
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// After this much silence, a replica tries a second connection to the primary.
const RECONNECT_SILENCE: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// After this much, the primary closes a replica's connection. Its holder lost the lock earlier.
const CLOSE_SILENCE: Duration = Duration::from_secs(10);

/// A node's part in the write lock. Dropping it closes every writer's connection.
pub(crate) struct LockService {
    compute: Compute,
    membership: Arc<Membership>,
    transport: Transport,
    identity: DatabaseIdentity,
    health: Arc<HealthMonitor>,
    holds: Arc<Holds>,
    thread: Mutex<Option<(Workers, Arc<State>)>>,
}

/// What the tasks of the lock's thread share.
struct State {
    compute: Compute,
    membership: Arc<Membership>,
    transport: Transport,
    identity: DatabaseIdentity,
    runtime: Handle,
    contention: Contention,
    holds: Arc<Holds>,
    forwarded_writers: mpsc::Sender<Link>,
}

impl LockService {
    pub(crate) fn new(
        context: &NodeContext,
        compute: Compute,
        membership: Arc<Membership>,
        health: Arc<HealthMonitor>,
    ) -> Self {
        Self {
            compute,
            membership,
            transport: context.transport.clone_without_redirects(),
            identity: context.cluster.get_identity(),
            health,
            holds: Arc::default(),
            thread: Mutex::new(None),
        }
    }

    /// Returns the state of the lock's thread, and starts that if necessary.
    fn start_thread(&self) -> io::Result<Arc<State>> {
        let mut thread = self.thread.lock();
        if let Some((_, state)) = &*thread {
            return Ok(state.clone());
        }
        let workers = Workers::start("write-lock", 1, &[])?;
        let (forwarded_writers, links) = mpsc::channel(FORWARDING_QUEUE_LENGTH);
        let state = Arc::new(State {
            compute: self.compute.clone(),
            membership: self.membership.clone(),
            transport: self.transport.clone(),
            identity: self.identity,
            runtime: workers.list_runtimes().remove(0),
            contention: Contention::start()?,
            holds: self.holds.clone(),
            forwarded_writers,
        });
        let poller = state.clone();
        state.runtime.spawn(async move {
            unpin_thread();
            poller.contention.poll_sockets().await;
        });
        state.runtime.spawn(state.clone().forward_writers(links));
        let health = self.health.clone();
        state.runtime.spawn(self.holds.clone().watch_health(self.compute.clone(), health));
        *thread = Some((workers, state.clone()));
        Ok(state)
    }

    /// Serves an attached process that has proved the read-write token.
    pub(crate) fn add_writer(
        &self,
        socket: UnixStream,
        permit: ConnectionPermit,
    ) -> io::Result<()> {
        let (socket, state) = (socket.into_std()?, self.start_thread()?);
        state.runtime.clone().spawn(async move {
            let (writer_end, node_end) = Link::create_pair();
            let hold = if state.compute.get_status().is_primary {
                state.spawn_session(node_end, false);
                None
            } else {
                state.forwarded_writers.send(node_end).await.map_err(io::Error::other)?;
                Some(ForwardedHold::new(&state.holds))
            };
            let socket = UnixStream::from_std(socket)?;
            let copy = connect_socket(socket, writer_end, &state.contention, hold);
            permit.run_until_evicted(copy).await.unwrap_or(Ok(()))
        });
        Ok(())
    }

    /// Grants no new hold through this node, and waits until `deadline` for the current one to commit.
    pub(crate) async fn drain(&self, deadline: Deadline) {
        self.holds.drain(deadline).await;
    }

    /// Returns the service with which the admin port accepts other computes' writers.
    pub(crate) fn create_service(self: &Arc<Self>) -> FramedService {
        let service = Arc::downgrade(self);
        let handler = move |connection| -> BoxFuture<'static, ()> {
            let mut task = JoinSet::new();
            if let Some(Ok(state)) = service.upgrade().map(|service| service.start_thread()) {
                task.spawn_on(state.clone().serve_replica(connection), &state.runtime);
            }
            Box::pin(async move { _ = task.join_next().await })
        };
        let identity = self.identity;
        FramedService { id: FramedServiceId::WriteLock, identity, handler: Arc::new(handler) }
    }
}

impl State {
    fn spawn_session(self: &Arc<Self>, link: Link, is_forwarded: bool) {
        let state = self.clone();
        tokio::spawn(async move {
            serve_writer(&state.compute, &state.contention, &state.holds, link, is_forwarded).await;
        });
    }

    /// Any compute but the primary closes the connection, so that the replica resolves the name again.
    async fn serve_replica(self: Arc<Self>, mut connection: FramedConnection) {
        let Ok(epoch) = self.compute.open_lock_session().map(|it| it.get_epoch()) else { return };
        connection.get_mut().move_to_current_runtime().ok();
        let accept_writer = || {
            let (writer_end, node_end) = Link::create_pair();
            self.spawn_session(node_end, true);
            writer_end
        };
        let monitor = SilenceMonitor::new(&mut connection);
        let side = Side::Primary(&accept_writer);
        let result = tokio::select! {
            biased;
            result = share_connection(connection, side, epoch, self.transport.credentials()) => result,
            () = monitor.wait_for_silence(CLOSE_SILENCE) => Err(io::ErrorKind::TimedOut.into()),
        };
        tracing::debug!(?result, "the connection of a replica's writers ended");
    }

    /// Connects to the primary whenever a writer needs it. Writers reconnect by themselves.
    async fn forward_writers(self: Arc<Self>, mut links: mpsc::Receiver<Link>) {
        while let Some(first_link) = links.recv().await {
            let epoch = self.compute.get_status().log.epoch;
            let connection = tokio::select! {
                connection = self.connect_primary(epoch) => connection,
                () = self.wait_for_next_epoch(epoch) => Err(Error::ReadOnly { primary: None }),
            };
            match connection {
                Ok(connection) => {
                    let later_links = stream::poll_fn(|context| links.poll_recv(context));
                    let new_links = stream::iter([first_link]).chain(later_links).boxed();
                    tokio::select! {
                        () = self.share_connections(connection, new_links, epoch) => {}
                        () = self.wait_for_next_epoch(epoch) => {}
                    }
                }
                Err(error) => {
                    first_link.close_with_error(error.clone());
                    while let Ok(link) = links.try_recv() {
                        link.close_with_error(error.clone());
                    }
                }
            }
        }
    }

    /// Carries `links` over `connection` and its replacements, until one of those fails.
    async fn share_connections(
        &self,
        mut connection: FramedConnection,
        mut links: BoxStream<'_, Link>,
        epoch: Epoch,
    ) {
        loop {
            let monitor = SilenceMonitor::new(&mut connection);
            let side = Side::Replica(links.by_ref().boxed());
            connection = tokio::select! {
                biased;
                result = share_connection(connection, side, epoch, self.transport.credentials()) => {
                    return tracing::debug!(?result, "the connection to the write lock ended");
                }
                replacement = self.connect_after_silence(&monitor, epoch) => replacement,
            };
            tracing::info!("replaced a silent connection to the write lock");
        }
    }

    /// Returns a connection that the primary has answered while that of `monitor` was silent. Until then
    /// the old one stays, since a hold outlasts a pause of the primary.
    async fn connect_after_silence(
        &self,
        monitor: &SilenceMonitor,
        epoch: Epoch,
    ) -> FramedConnection {
        loop {
            monitor.wait_for_silence(RECONNECT_SILENCE).await;
            let byte_count = monitor.get_byte_count();
            while monitor.get_byte_count() == byte_count {
                let Ok(connection) = self.connect_primary(epoch).await else {
                    sleep(RECONNECT_DELAY).await;
                    continue;
                };
                // A primary that has just resumed is about to send on the old connection too.
                sleep(2 * HEARTBEAT_INTERVAL).await;
                if monitor.get_byte_count() == byte_count {
                    return connection;
                }
            }
        }
    }

    /// Returns once another primary has started, or this compute has stopped. A primary that is paused
    /// or cut off closes no connection.
    async fn wait_for_next_epoch(&self, epoch: Epoch) {
        while self.compute.get_status().log.epoch == epoch && !self.compute.is_stopped() {
            sleep(EPOCH_CHECK_INTERVAL).await;
        }
    }

    async fn connect_primary(&self, epoch: Epoch) -> Result<FramedConnection> {
        // A node of a lost history must not write to its successor. Its writers attach again.
        self.compute.check_ready().map_err(|error| Error::Unavailable(error.to_string()))?;
        let Some(writer) = self.compute.get_status().log.writer else {
            return Err(Error::Unavailable("the cluster has no primary".into()));
        };
        if writer.name == self.compute.config().identity.name {
            return Err(Error::Unavailable(format!("{} is changing its role", writer.name)));
        }
        let computes = self.membership.list_computes();
        let is_node = |name: &String| writer.address.is_some() && *name == writer.name;
        let Some(node) = computes.iter().find(|node| is_node(&node.name)) else {
            return Err(Error::Unavailable(format!(
                "the last primary, {}, is embedded in a process or is not a known node",
                writer.name
            )));
        };
        let service_id = FramedServiceId::WriteLock;
        let address = &node.admin_address;
        let connect = async {
            let mut connection =
                self.transport.connect_framed(address, self.identity, service_id).await?;
            check_primary(&mut connection, epoch).await?;
            Ok(connection)
        };
        let result = timeout(CONNECT_TIMEOUT, connect).await;
        let result =
            result.unwrap_or_else(|elapsed| Err(describe_connection_error(elapsed.into())));
        result.map_err(|error| {
            Error::Unavailable(format!(
                "cannot reach the primary {} at {address}: {error}",
                writer.name
            ))
        })
    }
}
