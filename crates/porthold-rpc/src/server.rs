//! The server side of the connections between nodes.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use porthold_core::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::{InterceptorLayer, Routes};
use tonic::transport::Server;
use tonic::{Request, Status};

use crate::isolation::PeerStream;
use crate::transport::{KEEPALIVE_INTERVAL, KEEPALIVE_TIMEOUT, MAX_FRAME_BYTES, WINDOW_BYTES};
use crate::{Access, Transport};

/// A server that resumes from a pause reads calls together with their cancellations. Past this many,
/// it closes the connection, so the `h2` crate's default of 20 is too low.
const MAX_UNACCEPTED_RESETS: usize = 1024;
/// Accepted sockets that wait for one worker. Further ones wait in the kernel's backlog.
const ARRIVAL_QUEUE_LENGTH: usize = 256;
const MAX_PENDING_HANDSHAKES: usize = 1024;
/// Keeps a persistent `accept` error, such as `EMFILE`, from consuming a core.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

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
    /// Serves `routes` on `listener`, to callers with either token, until the future is dropped.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the server stops.
    pub async fn serve(&self, listener: TcpListener, routes: Routes) -> Result<()> {
        let (mut servers, mut senders) = (JoinSet::new(), Vec::new());
        for runtime in self.workers().list_runtimes() {
            let (sender, sockets) = mpsc::channel(ARRIVAL_QUEUE_LENGTH);
            servers.spawn_on(self.clone().serve_sockets(sockets, routes.clone()), &runtime);
            senders.push(sender);
        }
        for sender in senders.iter().cycle() {
            let Ok(socket) = accept_connection(&listener).await.into_std() else { continue };
            if sender.send(socket).await.is_err() {
                break;
            }
        }
        Err(Error::Unavailable(format!("gRPC server stopped: {:?}", servers.join_next().await)))
    }

    async fn serve_sockets(
        self,
        sockets: mpsc::Receiver<std::net::TcpStream>,
        routes: Routes,
    ) -> Result<(), tonic::transport::Error> {
        let transport = self.clone();
        let incoming = ReceiverStream::new(sockets)
            .map(move |socket| transport.clone().accept_peer(socket))
            .buffer_unordered(MAX_PENDING_HANDSHAKES);
        let credentials = self.credentials().clone();
        let authenticate = move |mut request: Request<()>| {
            let header = request.metadata().get("authorization").map(|header| header.as_bytes());
            let access = credentials
                .authenticate_header(header)
                .ok_or_else(|| Status::unauthenticated("the token is missing or wrong"))?;
            request.extensions_mut().insert(access);
            Ok(request)
        };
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

    async fn accept_peer(self, socket: std::net::TcpStream) -> io::Result<PeerStream> {
        let socket = TcpStream::from_std(socket)?;
        Ok(PeerStream::new(self.credentials().accept(socket).await?, self.isolation))
    }
}

/// Returns the next connection to `listener`, retrying after errors. Cancel safe.
pub async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
