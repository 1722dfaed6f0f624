//! Connections between nodes.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use porthold_core::{Error, Result};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Endpoint;
use tonic::{Request, Status};

use crate::isolation::{Isolation, PeerStream};
use crate::keepalive::{KEEPALIVE_TIMEOUT, KeepaliveStream};
use crate::negotiation::negotiate_version;
use crate::server::{NODE_CALL_HEADER, READ_ONLY_HEADER, ServerPort};
use crate::{Credentials, DescriptorBudget, Workers};

pub(crate) const WINDOW_BYTES: u32 = 16 << 20;
/// It allows about 200 MB/s at a round trip of 2 ms, and queues for 4 ms at 1 Gbit/s.
const BACKGROUND_WINDOW_BYTES: u32 = 512 << 10;
/// The first protocol version in which a server accepts the marker of [`TrafficClass::Background`].
const BACKGROUND_MARKER_VERSION: u32 = 8;
/// For a call on behalf of a read-only client, whose replies the node holds. It is HTTP/2's initial window.
const READ_ONLY_WINDOW_BYTES: u32 = 65_535;
/// A receiver sees only whole frames, so a larger one would hide progress. A fragment of 64 KiB fits.
pub(crate) const MAX_FRAME_BYTES: u32 = 65 << 10;
/// Bounds TCP's handshake, and so the round trip between nodes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The round trips before a connection's first request: TCP, TLS and the versions.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// A gRPC channel that presents the process's token with each call.
pub type Channel = InterceptedService<tonic::transport::Channel, Authorization>;

/// Adds the `authorization` header to each call, and marks the calls of a node.
#[derive(Clone, Debug)]
pub struct Authorization {
    credentials: Arc<Credentials>,
    is_node: bool,
    is_read_only: bool,
}

impl Interceptor for Authorization {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(token) = self.credentials.get_token() {
            let mut header = AsciiMetadataValue::try_from(format!("Bearer {token}"))
                .expect("a loaded token is printable ASCII");
            header.set_sensitive(true);
            request.metadata_mut().insert("authorization", header);
        }
        if self.is_node {
            request.metadata_mut().insert(NODE_CALL_HEADER, AsciiMetadataValue::from_static("1"));
        }
        if self.is_read_only {
            request.metadata_mut().insert(READ_ONLY_HEADER, AsciiMetadataValue::from_static("1"));
        }
        Ok(request)
    }
}

/// The priority that a client asks for on a gRPC connection.
///
/// Unless it is `Standard`, the client sends the discriminant before the HTTP/2 preface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// Appends, Raft and status calls, which the reserved worker serves if the node has one.
    Urgent = 1,
    /// Subscriptions and every other call.
    Standard = 2,
    /// Rebuilds and page sets, whose small window keeps them from filling the queue of a link. A log
    /// node serves them off its workers.
    Background = 3,
}

impl TrafficClass {
    /// Returns whether a client sends the discriminant on a connection of protocol `version`.
    fn has_marker(self, version: u32) -> bool {
        match self {
            Self::Urgent => true,
            Self::Standard => false,
            Self::Background => version >= BACKGROUND_MARKER_VERSION,
        }
    }
}

/// Opens and accepts every gRPC connection of one process. Clones share their state.
#[derive(Clone, Debug, Default)]
pub struct Transport {
    credentials: Arc<Credentials>,
    pub(crate) isolation: Arc<Isolation>,
    redirects: Arc<Mutex<HashMap<String, String>>>,
    workers: Workers,
    pub(crate) port: ServerPort,
    pub(crate) is_node: bool,
    is_read_only: bool,
    has_short_packets: bool,
}

impl Transport {
    /// Returns a transport that presents and requires `credentials`.
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials: Arc::new(credentials), ..Self::default() }
    }

    /// Spreads accepted connections over `workers`, and the connections for per-page reads.
    pub fn with_workers(self, workers: Workers) -> Self {
        Self { workers, ..self }
    }

    /// Makes this the transport of a node, whose ports stay within `budget`. Its calls may use the
    /// connections that other nodes do not give to clients.
    pub fn with_node_budget(self, budget: DescriptorBudget) -> Self {
        Self { port: ServerPort::new(budget), is_node: true, ..self }
    }

    /// Makes [`Self::serve`] put [`TrafficClass::Urgent`] first: the first of several workers serves
    /// nothing else. [`TrafficClass::Background`] gets threads of its own.
    pub fn with_urgent_priority(mut self) -> Self {
        self.port.has_urgent_priority = true;
        self
    }

    /// Returns the shares of the process's open-file limit.
    pub fn descriptor_budget(&self) -> DescriptorBudget {
        self.port.budget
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

    /// Returns a clone that no redirect applies to, for an address that is already current.
    #[must_use]
    pub fn clone_without_redirects(&self) -> Self {
        Self { redirects: Arc::default(), ..self.clone() }
    }

    /// Returns a clone whose gRPC calls have only the access and the limits of the read-only token,
    /// for a node that calls on behalf of a client with that token.
    #[must_use]
    pub fn clone_as_read_only(&self) -> Self {
        Self { is_node: false, is_read_only: true, ..self.clone() }
    }

    /// Returns a clone whose connections send at most 16 KiB in one packet, so that a receiver behind a
    /// slow link sees steady progress. A large message takes more system calls.
    #[must_use]
    pub fn clone_with_short_packets(&self) -> Self {
        Self { has_short_packets: true, ..self.clone() }
    }

    /// Returns a channel to `address` (`host:port`) that connects on first use and reconnects.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `address` is malformed.
    pub fn connect(&self, address: &str) -> Result<Channel> {
        self.connect_as(TrafficClass::Standard, address)
    }

    /// As [`Self::connect`], for traffic of `class`.
    ///
    /// # Errors
    ///
    /// As [`Self::connect`].
    pub fn connect_as(&self, class: TrafficClass, address: &str) -> Result<Channel> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|error| Error::Invalid(format!("address {address:?}: {error}")))?;
        let (transport, address) = (self.clone(), address.to_owned());
        let connector = tower::service_fn(move |_| {
            let (transport, address) = (transport.clone(), address.clone());
            async move {
                let mut stream = transport.connect_peer(&address, CONNECT_TIMEOUT).await?;
                if class.has_marker(stream.get_version()) {
                    stream.write_u8(class as u8).await?;
                }
                io::Result::Ok(TokioIo::new(KeepaliveStream::new(stream)))
            }
        });
        let channel = endpoint
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(match class {
                _ if self.is_read_only => READ_ONLY_WINDOW_BYTES,
                TrafficClass::Background => BACKGROUND_WINDOW_BYTES,
                _ => 4 * WINDOW_BYTES,
            })
            .max_frame_size(MAX_FRAME_BYTES)
            .connect_with_connector_lazy(connector);
        let authorization = Authorization {
            credentials: self.credentials.clone(),
            is_node: self.is_node,
            is_read_only: self.is_read_only,
        };
        Ok(InterceptedService::new(channel, authorization))
    }

    /// Returns the time that the network adds to a new connection to `address`, judging by the last.
    /// A timeout that covers a connection must be extended by it.
    pub fn estimate_connect_time(&self, address: &str) -> Duration {
        let connection = self.credentials.dialer.get_last_connection(&self.apply_redirect(address));
        connection
            .map_or(Duration::ZERO, |(_, time)| time.min(CONNECT_TIMEOUT) * HANDSHAKE_ROUND_TRIPS)
    }

    /// Returns the address that a new connection to `address` uses.
    pub fn apply_redirect(&self, address: &str) -> String {
        self.redirects.lock().get(address).cloned().unwrap_or_else(|| address.into())
    }

    /// Connects within `connect_timeout`, and exchanges versions within [`KEEPALIVE_TIMEOUT`].
    pub(crate) async fn connect_peer(
        &self,
        address: &str,
        connect_timeout: Duration,
    ) -> io::Result<PeerStream> {
        let address = self.apply_redirect(address);
        timeout(connect_timeout, self.isolation.wait_until_healed()).await?;
        let mut stream = self.credentials.connect_within(&address, connect_timeout).await?;
        stream.get_socket_mut().has_short_packets = self.has_short_packets;
        let mut stream = PeerStream::new(stream, self.isolation.clone(), None);
        timeout(KEEPALIVE_TIMEOUT, negotiate_version(&mut stream, &address)).await??;
        Ok(stream)
    }
}
