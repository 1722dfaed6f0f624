//! Framed connections, which share a port with gRPC and skip its cost for each message.
//!
//! The client sends [`FRAMED_MARKER`] and then a frame of the 16-byte database, a byte that is 1 for
//! a node, and its token. The server answers with an empty frame, or with an `Error` message.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{SinkExt, StreamExt};
use porthold_core::{DatabaseId, Error, Result};
use porthold_protocol::frame::FrameCodec;
use porthold_protocol::log_codec::check_database;
use porthold_protocol::wire;
use prost::Message;
use tokio::io::AsyncReadExt;
use tokio_util::codec::Framed;

use crate::isolation::PeerStream;
use crate::{Access, ConnectionPermit, Stream, Transport};

/// The first byte of a framed connection. HTTP/2 starts with `P`.
pub(crate) const FRAMED_MARKER: u8 = 0;
const HANDSHAKE_CODEC: FrameCodec = FrameCodec { max_body_bytes: 4096 };

/// An authenticated connection to or from a node of one database. One task must drive both directions.
pub type FramedConnection = Framed<PeerStream, FrameCodec>;

/// What a port does with its framed connections.
#[derive(Clone)]
pub struct FramedService {
    /// The database that clients must name.
    pub database: DatabaseId,
    /// Serves one connection, on the worker that accepted it.
    pub handler: Arc<dyn Fn(FramedConnection) -> BoxFuture<'static, ()> + Send + Sync>,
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
    /// Opens a framed connection to `address`. The caller bounds the wait.
    ///
    /// # Errors
    ///
    /// [`Error::Unauthorized`] or [`Error::Invalid`] if the node refuses the token or `database`, and
    /// otherwise [`Error::Unavailable`].
    pub async fn connect_framed(
        &self,
        address: &str,
        database: DatabaseId,
    ) -> Result<FramedConnection> {
        let stream = self.connect_peer(address).await.map_err(describe_connection_error)?;
        let mut connection = Framed::new(stream, HANDSHAKE_CODEC);
        connection.write_buffer_mut().extend([FRAMED_MARKER]);
        let token = self.credentials().get_token().unwrap_or_default().as_bytes();
        let hello = [&database.0.to_le_bytes()[..], &[self.is_node.into()], token].concat();
        connection.send(&hello[..]).await.map_err(describe_connection_error)?;
        let refusal = read_frame(&mut connection).await?;
        if refusal.is_empty() { Ok(connection) } else { Err(wire::decode_error(&refusal)) }
    }

    /// Reads the first byte of an accepted `stream`, on a port that serves HTTP beside `service`.
    /// Serves a framed connection, which requires the read-write token, to its end. Returns any
    /// other, which isolation does not stall, so that a command can end it.
    pub async fn divert_framed(
        &self,
        mut stream: Stream,
        permit: &Arc<ConnectionPermit>,
        service: Option<FramedService>,
    ) -> Option<PeerStream> {
        let first_byte = stream.read_u8().await.ok()?;
        if let (FRAMED_MARKER, Some(service)) = (first_byte, service) {
            let stream = PeerStream::new(stream, self.isolation.clone(), Some(permit.clone()));
            let _ = self.clone().serve_framed(stream, service, Access::ReadWrite).await;
            return None;
        }
        let mut stream = PeerStream::new(stream, Arc::default(), None);
        stream.first_byte = Some(first_byte);
        Some(stream)
    }

    /// Authenticates a connection whose marker was read, and serves it. The listener bounds the wait.
    pub(crate) async fn serve_framed(
        self,
        stream: PeerStream,
        service: FramedService,
        required_access: Access,
    ) -> Result<()> {
        let mut connection = Framed::new(stream, HANDSHAKE_CODEC);
        let hello = read_frame(&mut connection).await?;
        let outcome =
            self.admit_client(&hello, connection.get_ref(), service.database, required_access);
        let refusal = outcome.clone().err().map(|error| wire::Error::from(error).encode_to_vec());
        connection
            .send(&refusal.unwrap_or_default()[..])
            .await
            .map_err(describe_connection_error)?;
        outcome?;
        (service.handler)(connection).await;
        Ok(())
    }

    fn admit_client(
        &self,
        hello: &[u8],
        stream: &PeerStream,
        database: DatabaseId,
        required_access: Access,
    ) -> Result<()> {
        let Some((named_database, [is_node, token @ ..])) = hello.split_first_chunk::<16>() else {
            return Err(Error::Invalid(format!("the first frame has {} bytes", hello.len())));
        };
        let access = self.credentials().authenticate(Some(token));
        let access =
            access.ok_or_else(|| Error::Unauthorized("the token is missing or wrong".into()))?;
        if access < required_access {
            return Err(Error::Unauthorized("the connection requires the read-write token".into()));
        }
        check_database(named_database, database)?;
        stream.establish(access == Access::ReadWrite && *is_node == 1)
    }
}
