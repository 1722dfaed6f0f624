//! A simple RESP 2 connection to a compute's client port.

use std::io;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use porthold_net::{Credentials, Stream};
use porthold_protocol::resp::{Reply, RespBuffer, parse_reply};
use porthold_protocol::{CallError, CallResult};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const READ_BYTES: usize = 64 << 10;
/// Above the `TIMEOUT` of every command that Porthold's tools send.
const IO_TIMEOUT: Duration = Duration::from_secs(15);

/// Connects to a client port and authenticates. The caller does its own buffering.
///
/// # Errors
///
/// As [`Connection::open`].
pub async fn connect(address: &str, credentials: &Credentials) -> CallResult<Stream> {
    Ok(Connection::open(address, credentials).await?.stream)
}

/// A buffered connection to a client port. After an I/O error, or a dropped call, drop it too.
#[derive(Debug)]
pub struct Connection {
    address: String,
    stream: Stream,
    buffer: BytesMut,
    /// The length of the reply that the last `receive` lent out.
    consumed_bytes: usize,
}

impl Connection {
    /// Connects to `address` and authenticates.
    ///
    /// # Errors
    ///
    /// [`CallError::Unavailable`] if it is unreachable, and [`CallError::Invalid`] if it refuses the token.
    pub async fn open(address: &str, credentials: &Credentials) -> CallResult<Self> {
        let stream = run_io(address, credentials.connect(address)).await?;
        let mut connection =
            Self { address: address.into(), stream, buffer: BytesMut::new(), consumed_bytes: 0 };
        if let Some(token) = credentials.get_token()
            && let reply @ Reply::Error(_) = connection.call(&["AUTH", &token]).await?
        {
            return Err(reply.into_error());
        }
        Ok(connection)
    }

    /// Returns the stream of a connection that has no command in flight.
    pub(crate) fn into_stream(self) -> Stream {
        self.stream
    }

    /// Sends one command and returns its reply.
    ///
    /// # Errors
    ///
    /// As [`Self::receive`].
    pub async fn call(&mut self, arguments: &[impl AsRef<[u8]>]) -> CallResult<Reply<'_>> {
        let mut request = Vec::new();
        request.put_array_header(arguments.len());
        arguments.iter().for_each(|argument| request.put_bulk(argument.as_ref()));
        self.send(&request).await?;
        self.receive().await
    }

    /// Sends encoded commands.
    ///
    /// # Errors
    ///
    /// [`CallError::Unavailable`] if the connection fails or stalls for 15 s.
    pub async fn send(&mut self, request: &[u8]) -> CallResult<()> {
        run_io(&self.address, self.stream.write_all(request)).await?;
        run_io(&self.address, self.stream.flush()).await
    }

    /// Returns the next reply.
    ///
    /// # Errors
    ///
    /// As [`Self::send`] and [`parse_reply`].
    pub async fn receive(&mut self) -> CallResult<Reply<'_>> {
        self.buffer.advance(std::mem::take(&mut self.consumed_bytes));
        while parse_reply(&self.buffer)?.is_none() {
            self.buffer.reserve(READ_BYTES);
            if run_io(&self.address, self.stream.read_buf(&mut self.buffer)).await? == 0 {
                return Err(CallError::Unavailable(format!(
                    "{} closed the connection",
                    self.address
                )));
            }
        }
        let (reply, length) = parse_reply(&self.buffer)?.expect("the loop ends on a whole reply");
        self.consumed_bytes = length;
        Ok(reply)
    }
}

async fn run_io<T>(address: &str, operation: impl Future<Output = io::Result<T>>) -> CallResult<T> {
    let result = tokio::time::timeout(IO_TIMEOUT, operation)
        .await
        .unwrap_or_else(|elapsed| Err(elapsed.into()));
    result
        .map_err(|error| CallError::Unavailable(format!("connection to {address} failed: {error}")))
}
