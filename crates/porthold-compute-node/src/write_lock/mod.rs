//! Serves the write lock to attached processes. See `journal/design/write-lock.md`.
//!
//! The primary runs a session for each writer. A replica passes its writers' messages to the primary's
//! admin port unchanged, over one connection. That runs on its own thread, which starts with the first
//! writer, so that no read delays a hand-over.

mod contention;
mod link;
mod session;
mod socket;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use porthold_compute::Compute;
use porthold_core::{DatabaseIdentity, Epoch, Error, Result, unpin_thread};
use porthold_net::{
    ConnectionPermit, FramedConnection, FramedService, FramedServiceId, Transport, Workers,
    describe_connection_error,
};
use porthold_server::NodeContext;
use tokio::net::UnixStream;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::contention::Contention;
use self::link::{Link, Side, share_connection};
use self::session::serve_writer;
use self::socket::connect_socket;
use crate::peers::membership::Membership;

/// New writers that wait for the connection to the primary. Further ones wait for room.
const FORWARDING_QUEUE_LENGTH: usize = 256;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a replica compares its connection's epoch with the log's last status.
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A node's part in the write lock. Dropping it closes every writer's connection.
pub(crate) struct LockService {
    compute: Compute,
    membership: Arc<Membership>,
    transport: Transport,
    identity: DatabaseIdentity,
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
    forwarded_writers: mpsc::Sender<Link>,
}

impl LockService {
    pub(crate) fn new(
        context: &NodeContext,
        compute: Compute,
        membership: Arc<Membership>,
    ) -> Self {
        Self {
            compute,
            membership,
            transport: context.transport.clone_without_redirects(),
            identity: context.cluster.get_identity(),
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
            forwarded_writers,
        });
        let poller = state.clone();
        state.runtime.spawn(async move {
            unpin_thread();
            poller.contention.poll_sockets().await;
        });
        state.runtime.spawn(state.clone().forward_writers(links));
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
            if state.compute.get_status().is_primary {
                state.spawn_session(node_end, false);
            } else {
                state.forwarded_writers.send(node_end).await.map_err(io::Error::other)?;
            }
            let copy = connect_socket(UnixStream::from_std(socket)?, writer_end, &state.contention);
            permit.run_until_evicted(copy).await.unwrap_or(Ok(()))
        });
        Ok(())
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
            serve_writer(&state.compute, &state.contention, link, is_forwarded).await;
        });
    }

    async fn serve_replica(self: Arc<Self>, mut connection: FramedConnection) {
        connection.get_mut().move_to_current_runtime().ok();
        let accept_writer = || {
            let (writer_end, node_end) = Link::create_pair();
            self.spawn_session(node_end, true);
            writer_end
        };
        let result = share_connection(
            connection,
            Side::Primary(&accept_writer),
            self.transport.credentials(),
        )
        .await;
        tracing::debug!(?result, "the connection of a replica's writers ended");
    }

    /// Connects to the primary whenever a writer needs it. Writers reconnect by themselves.
    async fn forward_writers(self: Arc<Self>, mut links: mpsc::Receiver<Link>) {
        while let Some(first_link) = links.recv().await {
            let epoch = self.compute.get_status().log.epoch;
            let connection = tokio::select! {
                connection = self.connect_primary() => connection,
                () = self.wait_for_next_epoch(epoch) => Err(Error::ReadOnly { primary: None }),
            };
            match connection {
                Ok(connection) => {
                    let later_links = stream::poll_fn(|context| links.poll_recv(context));
                    let side = Side::Replica(stream::iter([first_link]).chain(later_links).boxed());
                    tokio::select! {
                        result = share_connection(connection, side, self.transport.credentials()) => {
                            tracing::debug!(?result, "the connection to the write lock ended");
                        }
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

    /// Returns once another primary has started, or this compute has stopped. A primary that is paused
    /// or cut off closes no connection.
    async fn wait_for_next_epoch(&self, epoch: Epoch) {
        while self.compute.get_status().log.epoch == epoch && !self.compute.is_stopped() {
            sleep(EPOCH_CHECK_INTERVAL).await;
        }
    }

    async fn connect_primary(&self) -> Result<FramedConnection> {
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
        let connect = self.transport.connect_framed(&node.admin_address, self.identity, service_id);
        let result = timeout(CONNECT_TIMEOUT, connect).await;
        let result =
            result.unwrap_or_else(|elapsed| Err(describe_connection_error(elapsed.into())));
        result.map_err(|error| {
            Error::Unavailable(format!("cannot reach the primary {}: {error}", writer.name))
        })
    }
}
