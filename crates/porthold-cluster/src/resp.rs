//! A RESP 2 client: command encoding, zero-copy reply parsing, and a simple connection.

use std::io;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use porthold_net::{Credentials, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Error, Result};

const MAX_ARRAY_DEPTH: usize = 8;
const READ_BYTES: usize = 64 << 10;
/// Above the `TIMEOUT` of every command that this crate sends.
const IO_TIMEOUT: Duration = Duration::from_secs(15);

/// Appends the header of a command with `argument_count` arguments, its name included.
pub fn encode_array_header(output: &mut Vec<u8>, argument_count: usize) {
    encode_header(output, b'*', argument_count);
}

/// Appends one argument.
pub fn encode_bulk(output: &mut Vec<u8>, bytes: &[u8]) {
    encode_header(output, b'$', bytes.len());
    output.extend_from_slice(bytes);
    output.extend_from_slice(b"\r\n");
}

/// Appends one decimal argument.
pub fn encode_number(output: &mut Vec<u8>, number: impl itoa::Integer) {
    encode_bulk(output, itoa::Buffer::new().format(number).as_bytes());
}

fn encode_header(output: &mut Vec<u8>, kind: u8, length: usize) {
    output.push(kind);
    output.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
    output.extend_from_slice(b"\r\n");
}

/// A reply that borrows from the receive buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    /// An integer.
    Integer(i64),
    /// A bulk string.
    Bulk(&'a [u8]),
    /// A simple string.
    Simple(&'a str),
    /// An error, whose first word is its kind.
    Error(&'a str),
    /// A null bulk string or array.
    Null,
    /// An array.
    Array(Elements<'a>),
}

/// An iterator over the elements of a validated array.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Elements<'a> {
    count: usize,
    bytes: &'a [u8],
}

impl<'a> Iterator for Elements<'a> {
    type Item = Reply<'a>;

    fn next(&mut self) -> Option<Reply<'a>> {
        self.count = self.count.checked_sub(1)?;
        split_reply(&mut self.bytes, 0).ok()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.count, Some(self.count))
    }
}

impl ExactSizeIterator for Elements<'_> {}

impl Reply<'_> {
    /// Returns a non-negative integer reply.
    ///
    /// # Errors
    ///
    /// As [`Self::into_error`], for any other reply.
    pub fn into_number(self) -> Result<u64> {
        match self {
            Self::Integer(number @ 0..) => Ok(number as u64),
            reply => Err(reply.into_error()),
        }
    }

    /// Converts an unexpected reply: to [`Error::Unavailable`] if a retry may succeed.
    pub fn into_error(self) -> Error {
        let Self::Error(text) = self else {
            return Error::Failed(format!("unexpected reply {self:?}"));
        };
        match text.split(' ').next() {
            Some("TIMEOUT" | "OVERLOADED" | "LOADING" | "READONLY" | "UNKNOWN") => {
                Error::Unavailable(text.into())
            }
            Some("ERR" | "NOAUTH" | "TOOOLD") => Error::Invalid(text.into()),
            _ => Error::Failed(text.into()),
        }
    }
}

enum ParseError {
    Incomplete,
    Malformed,
}

/// Parses the reply at the start of `bytes`, and returns it with its length, or `None` if it is incomplete.
///
/// # Errors
///
/// [`Error::Failed`] if the bytes are not RESP 2.
pub fn parse_reply(bytes: &[u8]) -> Result<Option<(Reply<'_>, usize)>> {
    let mut rest = bytes;
    match split_reply(&mut rest, 0) {
        Ok(reply) => Ok(Some((reply, bytes.len() - rest.len()))),
        Err(ParseError::Incomplete) => Ok(None),
        Err(ParseError::Malformed) => Err(Error::Failed(format!(
            "malformed reply \"{}\"",
            bytes[..bytes.len().min(64)].escape_ascii()
        ))),
    }
}

fn split_reply<'a>(rest: &mut &'a [u8], depth: usize) -> Result<Reply<'a>, ParseError> {
    let line_bytes = rest.iter().position(|&byte| byte == b'\n').ok_or(ParseError::Incomplete)?;
    let [kind, line @ .., b'\r'] = &rest[..line_bytes] else { return Err(ParseError::Malformed) };
    *rest = &rest[line_bytes + 1..];
    let parse_text = || std::str::from_utf8(line).map_err(|_| ParseError::Malformed);
    let parse_integer = || atoi::atoi::<i64>(line).ok_or(ParseError::Malformed);
    match kind {
        b'+' => parse_text().map(Reply::Simple),
        b'-' => parse_text().map(Reply::Error),
        b':' => parse_integer().map(Reply::Integer),
        b'$' | b'*' => {
            let Ok(length) = usize::try_from(parse_integer()?) else { return Ok(Reply::Null) };
            if *kind == b'$' {
                let bytes = rest.split_off(..length + 2).ok_or(ParseError::Incomplete)?;
                return bytes.strip_suffix(b"\r\n").map(Reply::Bulk).ok_or(ParseError::Malformed);
            } else if depth == MAX_ARRAY_DEPTH {
                return Err(ParseError::Malformed);
            }
            let start = *rest;
            (0..length).try_for_each(|_| split_reply(rest, depth + 1).map(drop))?;
            Ok(Reply::Array(Elements { count: length, bytes: &start[..start.len() - rest.len()] }))
        }
        _ => Err(ParseError::Malformed),
    }
}

/// Connects to a client port and authenticates. The caller does its own buffering.
///
/// # Errors
///
/// As [`Connection::open`].
pub async fn connect(address: &str, credentials: &Credentials) -> Result<Stream> {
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
    /// [`Error::Unavailable`] if it is unreachable, and [`Error::Invalid`] if it refuses the token.
    pub async fn open(address: &str, credentials: &Credentials) -> Result<Self> {
        let stream = run_io(address, credentials.connect(address)).await?;
        let mut connection =
            Self { address: address.into(), stream, buffer: BytesMut::new(), consumed_bytes: 0 };
        if let Some(token) = credentials.get_token()
            && let reply @ Reply::Error(_) = connection.call(&["AUTH", token]).await?
        {
            return Err(reply.into_error());
        }
        Ok(connection)
    }

    /// Sends one command and returns its reply.
    ///
    /// # Errors
    ///
    /// As [`Self::receive`].
    pub async fn call(&mut self, arguments: &[impl AsRef<[u8]>]) -> Result<Reply<'_>> {
        let mut request = Vec::new();
        encode_array_header(&mut request, arguments.len());
        arguments.iter().for_each(|argument| encode_bulk(&mut request, argument.as_ref()));
        self.send(&request).await?;
        self.receive().await
    }

    /// Sends encoded commands.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the connection fails or stalls for 15 s.
    pub async fn send(&mut self, request: &[u8]) -> Result<()> {
        run_io(&self.address, self.stream.write_all(request)).await?;
        run_io(&self.address, self.stream.flush()).await
    }

    /// Returns the next reply.
    ///
    /// # Errors
    ///
    /// As [`Self::send`] and [`parse_reply`].
    pub async fn receive(&mut self) -> Result<Reply<'_>> {
        self.buffer.advance(std::mem::take(&mut self.consumed_bytes));
        while parse_reply(&self.buffer)?.is_none() {
            self.buffer.reserve(READ_BYTES);
            if run_io(&self.address, self.stream.read_buf(&mut self.buffer)).await? == 0 {
                return Err(Error::Unavailable(format!("{} closed the connection", self.address)));
            }
        }
        let (reply, length) = parse_reply(&self.buffer)?.expect("the loop ends on a whole reply");
        self.consumed_bytes = length;
        Ok(reply)
    }
}

async fn run_io<T>(address: &str, operation: impl Future<Output = io::Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(IO_TIMEOUT, operation)
        .await
        .unwrap_or_else(|elapsed| Err(elapsed.into()));
    result.map_err(|error| Error::Unavailable(format!("connection to {address} failed: {error}")))
}
