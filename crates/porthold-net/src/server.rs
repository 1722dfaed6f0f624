//! The server side of the connections between nodes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Weak;
use std::time::Duration;

use futures::StreamExt;
use porthold_core::{Error, Result};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::{InterceptorLayer, Routes};
use tonic::transport::Server;
use tonic::{Request, Status};

use crate::framed::{FRAMED_MARKER, FramedService};
use crate::isolation::PeerStream;
use crate::transport::{KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT, MAX_FRAME_BYTES, WINDOW_BYTES};
use crate::{
    Access, ConnectionLimits, ConnectionPermit, ConnectionTable, Credentials, DescriptorBudget,
    Listener, PeerKind, Transport,
};
use porthold_protocol::wire::encode_status;

/// A server that resumes from a pause reads calls together with their cancellations. Past this many,
/// it closes the connection, so the `h2` crate's default of 20 is too low.
const MAX_UNACCEPTED_RESETS: usize = 1024;
/// Accepted sockets that wait for one worker. Further ones wait in the kernel's backlog.
const ARRIVAL_QUEUE_LENGTH: usize = 256;
/// The time for the TLS and HTTP/2 handshakes and the first authenticated call.
const PENDING_TIMEOUT: Duration = Duration::from_secs(10);
/// Marks a call from a node. It counts only together with the read-write token.
pub(crate) const NODE_CALL_HEADER: &str = "porthold-from-node";

/// The connections of a process's gRPC port.
#[derive(Clone, Debug)]
pub(crate) struct ServerPort {
    pub budget: DescriptorBudget,
    connections: ConnectionTable,
}

impl ServerPort {
    /// Clients get half of the port, so that those that leak connections never keep out a node.
    pub(crate) fn new(budget: DescriptorBudget) -> Self {
        let capacity = budget.port_connections;
        let limits = ConnectionLimits::new(capacity).limit_clients(capacity / 2);
        Self { budget, connections: ConnectionTable::new(limits) }
    }
}

impl Default for ServerPort {
    fn default() -> Self {
        Self::new(DescriptorBudget::default())
    }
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

impl Transport {
    /// Adds the measurements of the port that [`Self::serve`] serves.
    pub fn collect_port_metrics(&self, metrics: &mut BTreeMap<String, f64>) {
        self.port.connections.collect_metrics("port", metrics);
    }

    /// Serves `routes` and any `framed` service on `listener`, to callers with either token, until
    /// the future is dropped.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the server stops.
    pub async fn serve(
        &self,
        listener: TcpListener,
        routes: Routes,
        framed: Option<FramedService>,
    ) -> Result<()> {
        let (mut servers, mut senders) = (JoinSet::new(), Vec::new());
        for runtime in self.workers().list_runtimes() {
            let (sender, sockets) = mpsc::channel(ARRIVAL_QUEUE_LENGTH);
            servers.spawn_on(
                self.clone().serve_sockets(sockets, routes.clone(), framed.clone()),
                &runtime,
            );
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

    async fn serve_sockets(
        self,
        sockets: mpsc::Receiver<(std::net::TcpStream, ConnectionPermit)>,
        routes: Routes,
        framed: Option<FramedService>,
    ) -> Result<(), tonic::transport::Error> {
        let transport = self.clone();
        // The listener bounds the handshakes. A second bound would queue peers behind silent ones.
        let incoming = ReceiverStream::new(sockets)
            .map(move |(socket, permit)| transport.clone().accept_peer(socket, permit))
            .buffer_unordered(usize::MAX);
        // The tasks end with this future, which owns the set.
        let (transport, mut framed_tasks) = (self.clone(), JoinSet::new());
        let incoming = incoming.filter_map(move |stream| {
            while framed_tasks.try_join_next().is_some() {}
            std::future::ready(match (stream, &framed) {
                (Ok(mut stream), Some(service)) if stream.first_byte == Some(FRAMED_MARKER) => {
                    stream.first_byte = None;
                    framed_tasks.spawn(transport.clone().serve_framed(
                        stream,
                        service.clone(),
                        Access::ReadOnly,
                    ));
                    None
                }
                (stream, _) => Some(stream),
            })
        });
        let credentials = self.credentials().clone();
        let authenticate = move |request| admit_call(&credentials, request);
        Server::builder()
            .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
            .http2_keepalive_timeout(Some(KEEPALIVE_TIMEOUT))
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .http2_max_pending_accept_reset_streams(Some(MAX_UNACCEPTED_RESETS))
            .layer(InterceptorLayer::new(authenticate))
            .add_routes(routes)
            .serve_with_incoming(incoming)
            .await
    }

    async fn accept_peer(
        self,
        socket: std::net::TcpStream,
        permit: ConnectionPermit,
    ) -> io::Result<PeerStream> {
        let handshake = self.credentials().accept(TcpStream::from_std(socket)?);
        let stream = permit.run_until_evicted(handshake).await.ok_or(io::ErrorKind::TimedOut)??;
        let mut stream = PeerStream::new(stream, self.isolation, Some(permit.into()));
        stream.first_byte = Some(stream.read_u8().await?);
        Ok(stream)
    }
}

pub(crate) fn establish_permit(permit: &ConnectionPermit, is_node: bool) -> Result<()> {
    let kind = if is_node { PeerKind::Node } else { PeerKind::Client };
    permit.establish(kind).map_err(|full| Error::Unavailable(full.to_string()))
}

/// Authenticates a call, and establishes its connection.
fn admit_call(credentials: &Credentials, mut request: Request<()>) -> Result<Request<()>, Status> {
    let header = request.metadata().get("authorization").map(|header| header.as_bytes());
    let access = credentials
        .authenticate_header(header)
        .ok_or_else(|| Status::unauthenticated("the token is missing or wrong"))?;
    let is_node = access == Access::ReadWrite && request.metadata().contains_key(NODE_CALL_HEADER);
    let permit: &Weak<ConnectionPermit> =
        request.extensions().get().expect("tonic adds the connection's `ConnectInfo`");
    let permit = permit.upgrade().ok_or_else(|| Status::cancelled("the connection has closed"))?;
    establish_permit(&permit, is_node).map_err(encode_status)?;
    request.extensions_mut().insert(access);
    Ok(request)
}
