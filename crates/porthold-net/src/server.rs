//! The server side of the connections between nodes.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{Stream, StreamExt};
use porthold_core::metrics::Registry;
use porthold_core::{Error, Result, unpin_thread};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_stream::wrappers::{ReceiverStream, UnboundedReceiverStream};
use tonic::body::Body;
use tonic::codegen::http;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic::transport::server::Connected;
use tonic::{Request, Status};
use tower::layer::layer_fn;
use tower::{Service, service_fn};

use crate::clock::ClockService;
use crate::framed::{FRAMED_MARKER, FramedService};
use crate::grpc_memory::{MeteredStream, buffer_request_body};
use crate::isolation::PeerStream;
use crate::keepalive::KeepaliveStream;
use crate::negotiation::negotiate_version;
use crate::transport::{MAX_FRAME_BYTES, WINDOW_BYTES};
use crate::{
    Access, ConnectionLimits, ConnectionPermit, ConnectionTable, Credentials, DescriptorBudget,
    InputCounter, Listener, MemoryLimits, PeerKind, TrafficClass, Transport, Workers,
};
use porthold_protocol::wire::clock_server::ClockServer;
use porthold_protocol::wire::encode_status;

/// A server that resumes from a pause reads calls together with their cancellations. Past this many,
/// it closes the connection, so the `h2` crate's default of 20 is too low.
const MAX_UNACCEPTED_RESETS: usize = 1024;
/// The calls that run at once on one connection. A client queues further ones. Each of a node's
/// subscriptions holds one, and its other calls are short.
const MAX_STREAMS: u32 = 4096;
/// A connection is closed once this many of its streams have broken the protocol. tonic's default
/// removes hyper's limit.
const MAX_ERROR_RESETS: usize = 1024;
/// Accepted sockets that wait for one worker. Further ones wait in the kernel's backlog.
const ARRIVAL_QUEUE_LENGTH: usize = 256;
/// The time for the TLS and HTTP/2 handshakes and the first authenticated call.
const PENDING_TIMEOUT: Duration = Duration::from_secs(10);
/// What the kernel may queue for an accepted connection. It is sent even after a log's reader has moved on.
pub(crate) const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// Marks a call from a node. It counts only together with the read-write token.
pub(crate) const NODE_CALL_HEADER: &str = "porthold-from-node";
/// Limits a call to the access of the read-only token. A node sets it for a client that has only that.
pub(crate) const READ_ONLY_HEADER: &str = "porthold-read-only";

#[derive(Clone, Copy)]
struct ConnectionId(u64);

/// The connections of a process's gRPC port.
#[derive(Clone, Debug)]
pub(crate) struct ServerPort {
    pub budget: DescriptorBudget,
    connections: ConnectionTable,
    pub has_urgent_priority: bool,
}

impl ServerPort {
    /// Clients get half of the port, so that those that leak connections never keep out a node.
    pub(crate) fn new(budget: DescriptorBudget) -> Self {
        let capacity = budget.port_connections;
        let limits = ConnectionLimits::new(capacity)
            .limit_clients(capacity / 2)
            .limit_memory(MemoryLimits::SERVICE_PORT);
        Self { budget, connections: ConnectionTable::new(limits), has_urgent_priority: false }
    }
}

impl Default for ServerPort {
    fn default() -> Self {
        Self::new(DescriptorBudget::default())
    }
}

/// The threads that take the connections of one [`TrafficClass`] from the worker that accepts them.
#[derive(Clone, Default)]
struct ClassServers {
    urgent: Option<mpsc::UnboundedSender<PeerStream>>,
    /// The first takes the next connection.
    background: VecDeque<mpsc::UnboundedSender<PeerStream>>,
}

impl ClassServers {
    /// Passes `stream` to a thread for its `class`, or returns it if there is none.
    fn route_stream(&mut self, stream: PeerStream, class: TrafficClass) -> Option<PeerStream> {
        let server = match class {
            TrafficClass::Urgent => self.urgent.as_ref(),
            TrafficClass::Background if !self.background.is_empty() => {
                self.background.rotate_left(1);
                self.background.back()
            }
            _ => None,
        };
        let Some(server) = server else { return Some(stream) };
        server.send(stream).ok();
        None
    }
}

/// Returns how many threads serve [`TrafficClass::Background`] beside `worker_count` workers.
pub(crate) fn count_background_threads(worker_count: usize) -> usize {
    worker_count.div_ceil(4)
}

fn start_background_threads(worker_count: usize) -> Result<Workers> {
    let threads = Workers::start("background", count_background_threads(worker_count), &[])
        .map_err(|error| Error::Unavailable(format!("cannot start a thread: {error}")))?;
    // They inherit the CPU of the caller, which may be a pinned worker.
    for runtime in threads.list_runtimes() {
        runtime.spawn(async { unpin_thread() });
    }
    Ok(threads)
}

/// Refuses a call that [`Transport::serve`] accepted with the read-only token.
///
/// # Errors
///
/// `PermissionDenied` unless the caller has [`Access::ReadWrite`].
pub fn require_write_access<T>(request: &Request<T>) -> Result<(), Status> {
    match request.extensions().get() {
        Some(Access::ReadWrite) => Ok(()),
        _ => Err(Status::permission_denied("the call requires the read-write token")),
    }
}

/// Returns the number on its port of the connection on which [`Transport::serve`] accepted a call.
pub fn get_connection_id<T>(request: &Request<T>) -> Option<u64> {
    request.extensions().get().map(|&ConnectionId(id)| id)
}

/// Returns the counter of the connection on which [`Transport::serve`] accepted a call.
pub fn get_input_counter<T>(request: &Request<T>) -> InputCounter {
    request.extensions().get().cloned().unwrap_or_default()
}

impl Transport {
    /// Adds the measurements of the port that [`Self::serve`] serves.
    pub fn collect_port_metrics(&self, registry: &mut Registry) {
        self.port.connections.collect_metrics("port", registry);
    }

    /// Serves `routes` and the `framed` services on `listener`, to callers with either token, until
    /// the future is dropped.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the server stops, or cannot start a thread.
    pub async fn serve(
        &self,
        listener: TcpListener,
        routes: Routes,
        framed: impl IntoIterator<Item = FramedService>,
    ) -> Result<()> {
        let framed = Vec::from_iter(framed);
        let (mut servers, mut senders) = (JoinSet::new(), Vec::new());
        let routes = routes.add_service(ClockServer::new(ClockService));
        let mut runtimes = self.workers().list_runtimes();
        let mut start_class_server = |runtime: &Handle| {
            // The connection table bounds this queue.
            let (sender, streams) = mpsc::unbounded_channel();
            let streams = UnboundedReceiverStream::new(streams).map(|mut stream: PeerStream| {
                stream.move_to_current_runtime().ok();
                stream
            });
            let server = self.clone().serve_streams(streams, routes.clone(), Vec::new());
            servers.spawn_on(server, runtime);
            sender
        };
        let mut class_servers = ClassServers::default();
        let _background_threads;
        if self.port.has_urgent_priority {
            _background_threads = start_background_threads(runtimes.len())?;
            let background_runtimes = _background_threads.list_runtimes();
            class_servers.background =
                background_runtimes.iter().map(&mut start_class_server).collect();
            if runtimes.len() > 1 {
                class_servers.urgent = Some(start_class_server(&runtimes.remove(0)));
            }
        }
        for runtime in runtimes {
            let (sender, sockets) = mpsc::channel(ARRIVAL_QUEUE_LENGTH);
            let (transport, mut class_servers) = (self.clone(), class_servers.clone());
            // The listener bounds the handshakes. A second bound would queue peers behind silent ones.
            let streams = ReceiverStream::new(sockets)
                .map(move |(socket, permit)| transport.clone().accept_peer(socket, permit))
                .buffer_unordered(usize::MAX)
                .filter_map(move |accepted| {
                    let route = |(stream, class)| class_servers.route_stream(stream, class);
                    std::future::ready(accepted.ok().and_then(route))
                });
            let server = self.clone().serve_streams(streams, routes.clone(), framed.clone());
            servers.spawn_on(server, &runtime);
            senders.push(sender);
        }
        let mut listener =
            Listener::new(listener, self.port.connections.clone(), Some(PENDING_TIMEOUT));
        for sender in senders.iter().cycle() {
            let (socket, permit) = listener.accept_connection().await;
            let Ok(socket) = socket.into_std() else { continue };
            if sender.send((socket, permit)).await.is_err() {
                break;
            }
        }
        Err(Error::Unavailable(format!("gRPC server stopped: {:?}", servers.join_next().await)))
    }

    async fn serve_streams(
        self,
        incoming: impl Stream<Item = PeerStream>,
        routes: Routes,
        framed: Vec<FramedService>,
    ) -> Result<(), tonic::transport::Error> {
        // The tasks end with this future, which owns the set.
        let (transport, mut framed_tasks) = (self.clone(), JoinSet::new());
        let incoming = incoming.filter_map(move |stream| {
            while framed_tasks.try_join_next().is_some() {}
            std::future::ready(match stream {
                mut stream if stream.first_byte == Some(FRAMED_MARKER) && !framed.is_empty() => {
                    stream.first_byte = None;
                    let transport = transport.clone();
                    let services = framed.clone();
                    framed_tasks.spawn(async move {
                        transport.serve_framed(stream, &services, Access::ReadOnly).await
                    });
                    None
                }
                stream => {
                    MeteredStream::new(stream).ok().map(KeepaliveStream::new).map(io::Result::Ok)
                }
            })
        });
        let admit_calls = layer_fn(|mut routes| {
            let credentials = self.credentials().clone();
            service_fn(move |request| serve_call(&credentials, &mut routes, request))
        });
        Server::builder()
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .http2_max_pending_accept_reset_streams(Some(MAX_UNACCEPTED_RESETS))
            .http2_max_local_error_reset_streams(Some(MAX_ERROR_RESETS))
            .max_concurrent_streams(MAX_STREAMS)
            .layer(admit_calls)
            .add_routes(routes)
            .serve_with_incoming(incoming)
            .await
    }

    async fn accept_peer(
        self,
        socket: std::net::TcpStream,
        permit: ConnectionPermit,
    ) -> io::Result<(PeerStream, TrafficClass)> {
        let mut stream = self.credentials().accept(TcpStream::from_std(socket)?, &permit).await?;
        stream.get_socket_mut().input_counter = Some(permit.input_counter.clone());
        let permit = Arc::new(permit);
        let mut stream = PeerStream::new(stream, self.isolation, Some(permit.clone()));
        stream.limit_unsent_bytes(MAX_UNSENT_BYTES)?;
        let peer = stream.describe_client();
        permit.record_versions(&peer, negotiate_version(&mut stream, &peer).await?);
        let first_byte = stream.read_u8().await?;
        for class in [TrafficClass::Urgent, TrafficClass::Background] {
            if first_byte == class as u8 {
                return Ok((stream, class));
            }
        }
        stream.first_byte = Some(first_byte);
        Ok((stream, TrafficClass::Standard))
    }
}

/// `is_node` is the peer's own claim, which counts only together with the read-write token.
pub(crate) fn establish_permit(
    permit: &ConnectionPermit,
    access: Access,
    is_node: bool,
) -> Result<()> {
    let kind = match access {
        Access::ReadWrite if is_node => PeerKind::Node,
        _ => PeerKind::for_client(access),
    };
    permit.establish(kind).map_err(|full| Error::Unavailable(full.to_string()))
}

/// Admits or refuses a call. Either is charged to its connection.
fn serve_call(
    credentials: &Credentials,
    routes: &mut Routes,
    mut request: http::Request<Body>,
) -> BoxFuture<'static, Result<http::Response<Body>, Infallible>> {
    let (permit, memory): <MeteredStream as Connected>::ConnectInfo =
        request.extensions_mut().remove().expect("tonic adds the connection's `ConnectInfo`");
    let refuse = |status: Status| std::future::ready(Ok(status.into_http()));
    let call = match admit_call(credentials, &permit, &mut request) {
        // The routes are always ready.
        Ok(()) => memory.meter_call(request, |request| routes.call(request)),
        Err(status) => memory.meter_call(request, |_| refuse(status)),
    };
    call.unwrap_or_else(|error| Box::pin(refuse(encode_status(error))))
}

/// Authenticates a call, and establishes its connection.
fn admit_call(
    credentials: &Credentials,
    permit: &Weak<ConnectionPermit>,
    request: &mut http::Request<Body>,
) -> Result<(), Status> {
    let headers = request.headers();
    let permit = permit.upgrade().ok_or_else(|| Status::cancelled("the connection has closed"))?;
    let authorization = headers.get("authorization").map(|value| value.as_bytes());
    let mut access = credentials
        .authenticate_header(authorization, permit.get_grant())
        .ok_or_else(|| Status::unauthenticated("the token is missing or wrong"))?;
    if headers.contains_key(READ_ONLY_HEADER) {
        access = Access::ReadOnly;
    }
    let is_node = headers.contains_key(NODE_CALL_HEADER);
    establish_permit(&permit, access, is_node).map_err(encode_status)?;
    let account = permit.get_memory_account().clone();
    if access == Access::ReadOnly {
        let body = std::mem::take(request.body_mut());
        *request.body_mut() = buffer_request_body(body, account.clone());
    }
    let extensions = request.extensions_mut();
    extensions.insert(access);
    extensions.insert(account);
    extensions.insert(permit.input_counter.clone());
    extensions.insert(ConnectionId(permit.get_id()));
    Ok(())
}
