//! Framed connections, which share a port with gRPC and skip its cost for each message.
//!
//! After the versions, the client sends [`FRAMED_MARKER`] and then a frame of the 16-byte database,
//! the `u64` incarnation, a byte for the [`FramedServiceId`], a byte that is 1 for a node, and its token.
//! The server answers with an empty frame or an `Error`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{SinkExt, StreamExt};
use porthold_core::{DatabaseIdentity, Error, Incarnation, Result};
use porthold_protocol::frame::FrameCodec;
use porthold_protocol::log_codec::{check_database, check_incarnation};
use porthold_protocol::wire;
use prost::Message;
use tokio_util::codec::Framed;

use crate::isolation::PeerStream;
use crate::negotiation::negotiate_version;
use crate::server::MAX_UNSENT_BYTES;
use crate::{Access, ConnectionPermit, Stream, Transport, pace_task};

/// The first byte of a framed connection. HTTP/2 starts with `P`.
pub(crate) const FRAMED_MARKER: u8 = 0;
const HANDSHAKE_CODEC: FrameCodec = FrameCodec { max_body_bytes: 4096 };
/// The two buffers of a new connection. A service whose frames are larger charges for those.
const INITIAL_BUFFER_BYTES: usize = 16 << 10;

/// An authenticated connection to or from a node of one database. One task must drive both directions.
pub type FramedConnection = Framed<PeerStream, FrameCodec>;

/// Selects one of a port's framed services. Its number is part of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum FramedServiceId {
    /// Fetches from a page node, and per-page reads from a log node.
    PageReads = 1,
    /// The log's records, from a compute that relays them.
    Relay = 2,
    /// Reads of pages from another replica's cache.
    PeerReads = 3,
    /// A compute's announcements of whether it owns pages, to another compute.
    Membership = 4,
    /// The log's end, from a log node.
    LogEnd = 5,
    /// The write lock, from the primary, for the processes that are attached to another compute.
    WriteLock = 6,
}

/// What a port does with the framed connections that name `id`.
#[derive(Clone)]
pub struct FramedService {
    /// The service that clients must name.
    pub id: FramedServiceId,
    /// The database and incarnation that clients must name.
    pub identity: DatabaseIdentity,
    /// Serves one connection, on the worker that accepted it.
    pub handler: Arc<dyn Fn(FramedConnection) -> BoxFuture<'static, ()> + Send + Sync>,
}

/// An accepted connection that carries HTTP/1.
pub struct HttpConnection {
    /// The stream, which isolation does not stall, so that a command can end it.
    pub stream: PeerStream,
    /// Whether the client has a protocol version in common. A stock HTTP client sends none.
    pub has_version: bool,
}

/// Converts the error of a framed connection.
pub fn describe_connection_error(error: io::Error) -> Error {
    Error::Unavailable(format!("connection failed: {error}"))
}

async fn read_frame(connection: &mut FramedConnection) -> Result<bytes::Bytes> {
    let frame = connection.next().await.unwrap_or_else(|| Err(io::ErrorKind::UnexpectedEof.into()));
    frame.map_err(describe_connection_error)
}

impl Transport {
    /// Opens a framed connection to `service_id` at `address`. The caller bounds the wait.
    ///
    /// # Errors
    ///
    /// [`Error::Unauthorized`] or [`Error::Invalid`] if the node refuses the token, `identity` or
    /// `service_id`, and otherwise [`Error::Unavailable`].
    pub async fn connect_framed(
        &self,
        address: &str,
        identity: DatabaseIdentity,
        service_id: FramedServiceId,
    ) -> Result<FramedConnection> {
        let stream =
            self.connect_peer(address, Duration::MAX).await.map_err(describe_connection_error)?;
        let mut connection = Framed::new(stream, HANDSHAKE_CODEC);
        connection.write_buffer_mut().extend([FRAMED_MARKER]);
        let token = self.credentials().get_token().unwrap_or_default();
        let database = identity.database.0.to_le_bytes();
        let incarnation = identity.incarnation.0.to_le_bytes();
        let hello = [
            &database[..],
            &incarnation,
            &[service_id as u8, self.is_node.into()],
            token.as_bytes(),
        ]
        .concat();
        connection.send(&hello[..]).await.map_err(describe_connection_error)?;
        let refusal = read_frame(&mut connection).await?;
        if refusal.is_empty() { Ok(connection) } else { Err(wire::decode_error(&refusal)) }
    }

    /// Starts an accepted `stream`, on a port that serves HTTP beside `services`. Serves a framed
    /// connection, which requires the read-write token, to its end. Returns any other.
    pub async fn divert_framed(
        &self,
        stream: Stream,
        permit: &Arc<ConnectionPermit>,
        services: &[FramedService],
    ) -> Option<HttpConnection> {
        let mut stream = PeerStream::new(stream, Arc::default(), None);
        // An HTTP request starts with its method.
        let has_version = !stream.peek_byte().await.ok()?.is_ascii_uppercase();
        if has_version {
            let peer = stream.describe_client();
            permit.record_versions(&peer, negotiate_version(&mut stream, &peer).await.ok()?);
        }
        if stream.peek_byte().await.ok()? == FRAMED_MARKER && !services.is_empty() {
            stream.first_byte = None;
            stream.isolation = self.isolation.clone();
            stream.permit = Some(permit.clone());
            let _ = self.clone().serve_framed(stream, services, Access::ReadWrite).await;
            return None;
        }
        stream.limit_unsent_bytes(MAX_UNSENT_BYTES).ok()?;
        stream.set_send_timeout().ok()?;
        stream.http_permit = Some(permit.clone());
        permit.get_memory_account().allow_abort(stream.get_socket());
        Some(HttpConnection { stream, has_version })
    }

    /// Authenticates a connection whose marker was read, and serves it. The listener bounds the wait.
    pub(crate) async fn serve_framed(
        self,
        stream: PeerStream,
        services: &[FramedService],
        required_access: Access,
    ) -> Result<()> {
        let _buffers = stream.get_memory_account().charge(INITIAL_BUFFER_BYTES)?;
        let mut connection = Framed::new(stream, HANDSHAKE_CODEC);
        let hello = read_frame(&mut connection).await?;
        let outcome = self.admit_client(&hello, connection.get_ref(), services, required_access);
        let refusal =
            outcome.as_ref().err().map(|error| wire::Error::from(error.clone()).encode_to_vec());
        connection
            .send(&refusal.unwrap_or_default()[..])
            .await
            .map_err(describe_connection_error)?;
        let service = outcome?;
        let account = connection.get_ref().get_memory_account();
        pace_task(account, (service.handler)(connection)).await;
        Ok(())
    }

    /// Returns the one of `services` that `hello` names.
    fn admit_client<'a>(
        &self,
        hello: &[u8],
        stream: &PeerStream,
        services: &'a [FramedService],
        required_access: Access,
    ) -> Result<&'a FramedService> {
        let describe_length =
            || Error::Invalid(format!("the first frame has {} bytes", hello.len()));
        let (database, rest) = hello.split_first_chunk::<16>().ok_or_else(describe_length)?;
        let (incarnation, rest) = rest.split_first_chunk().ok_or_else(describe_length)?;
        let (&service_id, rest) = rest.split_first().ok_or_else(describe_length)?;
        let (is_node, token) = rest.split_first().ok_or_else(describe_length)?;
        let access = self.credentials().authenticate_connection(Some(token), &stream.get_grant());
        let access =
            access.ok_or_else(|| Error::Unauthorized("the token is missing or wrong".into()))?;
        if access < required_access {
            return Err(Error::Unauthorized("the connection requires the read-write token".into()));
        }
        let Some(service) = services.iter().find(|service| service.id as u8 == service_id) else {
            let ids: Vec<_> = services.iter().map(|service| service.id).collect();
            return Err(Error::Invalid(format!(
                "the port has no service_id={service_id}: it serves {ids:?}"
            )));
        };
        let identity = service.identity;
        check_database(database, identity.database)?;
        check_incarnation(Incarnation(u64::from_le_bytes(*incarnation)), identity.incarnation)?;
        stream.establish(access, *is_node == 1)?;
        Ok(service)
    }
}
