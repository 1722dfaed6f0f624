//! Connections between nodes.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use porthold_core::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::interceptor::InterceptedService;
use tonic::service::{Interceptor, InterceptorLayer, Routes};
use tonic::transport::{Endpoint, Server};
use tonic::{Request, Status};

use crate::isolation::{Isolation, PeerStream};
use crate::{Access, Credentials, Workers};

const WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 1 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection that has received nothing for this long sends an HTTP/2 ping.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// It is closed if the reply takes this long, which allows for a starved peer on a busy machine.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(4);
/// A server that resumes from a pause reads calls together with their cancellations. Past this many,
/// it closes the connection, so the `h2` crate's default of 20 is too low.
const MAX_UNACCEPTED_RESETS: usize = 1024;
/// Accepted sockets that wait for one worker. Further ones wait in the kernel's backlog.
const ARRIVAL_QUEUE_LENGTH: usize = 256;
const MAX_PENDING_HANDSHAKES: usize = 1024;
/// Keeps a persistent `accept` error, such as `EMFILE`, from consuming a core.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A gRPC channel that presents the process's token with each call.
pub type Channel = InterceptedService<tonic::transport::Channel, Authorization>;

/// Adds the `authorization` header to each call.
#[derive(Clone, Debug)]
pub struct Authorization(Option<AsciiMetadataValue>);

impl Interceptor for Authorization {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(header) = &self.0 {
            request.metadata_mut().insert("authorization", header.clone());
        }
        Ok(request)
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

/// Opens and accepts every gRPC connection of one process. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct Transport {
    credentials: Arc<Credentials>,
    isolation: Arc<Isolation>,
    redirects: Arc<Mutex<HashMap<String, String>>>,
    workers: Workers,
}

impl Transport {
    /// Returns a transport that presents and requires `credentials`.
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials: Arc::new(credentials), ..Self::default() }
    }

    /// Spreads accepted connections over `workers`, and gives each its own per-page read streams.
    pub fn with_workers(self, workers: Workers) -> Self {
        Self { workers, ..self }
    }

    /// Returns the process's worker threads.
    pub fn workers(&self) -> &Workers {
        &self.workers
    }

    /// Returns the process's credentials.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Starts or ends a partition that stalls every gRPC connection, open or new.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.isolation.set_active(is_isolated);
    }

    /// Returns whether the process is isolated.
    pub fn is_isolated(&self) -> bool {
        self.isolation.is_active()
    }

    /// Makes each channel whose address is a key of `redirects` use the value when it reconnects.
    pub fn set_redirects(&self, redirects: HashMap<String, String>) {
        *self.redirects.lock() = redirects;
    }

    /// Returns a channel to `address` (`host:port`) that connects on first use and reconnects.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `address` is malformed.
    pub fn connect(&self, address: &str) -> Result<Channel> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|error| Error::Invalid(format!("address {address:?}: {error}")))?;
        let (transport, address) = (self.clone(), address.to_owned());
        let connector = tower::service_fn(move |_| transport.clone().connect_peer(address.clone()));
        let channel = endpoint
            .connect_timeout(CONNECT_TIMEOUT)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(KEEPALIVE_TIMEOUT)
            .keep_alive_while_idle(true)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .connect_with_connector_lazy(connector);
        let header = self.credentials.get_token().map(|token| {
            let mut header = AsciiMetadataValue::try_from(format!("Bearer {token}"))
                .expect("a loaded token is printable ASCII");
            header.set_sensitive(true);
            header
        });
        Ok(InterceptedService::new(channel, Authorization(header)))
    }

    async fn connect_peer(self, address: String) -> io::Result<TokioIo<PeerStream>> {
        self.isolation.wait_until_healed().await;
        let address = self.redirects.lock().get(&address).cloned().unwrap_or(address);
        let stream = self.credentials.connect(&address).await?;
        Ok(TokioIo::new(PeerStream::new(stream, self.isolation)))
    }

    /// Serves `routes` on `listener`, to callers with either token, until the future is dropped.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the server stops.
    pub async fn serve(&self, listener: TcpListener, routes: Routes) -> Result<()> {
        let (mut servers, mut senders) = (JoinSet::new(), Vec::new());
        for runtime in self.workers.list_runtimes() {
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
        let credentials = self.credentials.clone();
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
        Ok(PeerStream::new(self.credentials.accept(socket).await?, self.isolation))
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
