//! The plain values of the API.

use std::time::Duration;

use porthold_core::Lsn;
use porthold_protocol::resp::{PackedPosition, Reply};

/// The settings of a [`Reader`](crate::Reader).
#[derive(Clone)]
pub struct AttachOptions {
    /// Either of the cluster's tokens. By default it is read from the credentials directory that the
    /// cluster file names. A cluster without credentials ignores it.
    pub token: Option<String>,
    /// The time limit of each request, with its retries. The default is 1 s.
    pub timeout: Duration,
    /// How long [`Reader::attach`](crate::Reader::attach) waits for the node. The default is 10 s.
    pub attach_timeout: Duration,
}

impl Default for AttachOptions {
    fn default() -> Self {
        Self {
            token: None,
            timeout: Duration::from_secs(1),
            attach_timeout: Duration::from_secs(10),
        }
    }
}

impl std::fmt::Debug for AttachOptions {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("AttachOptions").field("timeout", &self.timeout))
            .field("attach_timeout", &self.attach_timeout)
            .finish_non_exhaustive()
    }
}

/// The LSN at which a snapshot reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// At least every commit acknowledged before the call. It takes a round trip to the log.
    Latest,
    /// The node's newest LSN, which is at least the given one and the session's token. It needs no
    /// request while the node has confirmed the log's end within `max_staleness`.
    Min(Lsn),
    /// Exactly the given LSN, even if the session has seen a higher one.
    At(Lsn),
}

impl Position {
    /// As [`PackedPosition::accepts_lsn`].
    #[inline]
    pub(crate) fn accepts_lsn(self, lsn: Lsn, token: Lsn) -> bool {
        let position = match self {
            Self::Latest => PackedPosition::Latest,
            Self::Min(min_lsn) => PackedPosition::Min(min_lsn),
            Self::At(exact_lsn) => PackedPosition::At(exact_lsn),
        };
        position.accepts_lsn(lsn, token)
    }
}

/// The database as of one LSN. It holds no resource, and stays readable for the cluster's
/// `retention`, or while a [pin](crate::Reader::pin) holds its LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Snapshot(Lsn);

impl Snapshot {
    /// Returns the snapshot at `lsn`, outside any session. Each read checks that `lsn` is readable.
    pub fn from_lsn(lsn: Lsn) -> Self {
        Self(lsn)
    }

    /// Returns the snapshot's LSN.
    #[inline]
    pub fn lsn(self) -> Lsn {
        self.0
    }
}

/// Names a request that a `start_` method began. It is never 0, and one reader never repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Counts since a reader attached. A forked child starts with those of its parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReaderStatistics {
    /// Slices that were copied from shared memory.
    pub hit_count: u64,
    /// Slices that were requested from the node.
    pub miss_count: u64,
    /// Requests sent, retries included.
    pub request_count: u64,
    /// Attempts that followed a failed one.
    pub retry_count: u64,
    /// Completed handshakes: one, and another after each lost connection or `fork`.
    pub attach_count: u64,
}

/// The reply to [`Reader::call`](crate::Reader::call).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    /// An integer.
    Integer(i64),
    /// A bulk string.
    Bytes(Vec<u8>),
    /// A simple string, such as `OK`.
    Text(String),
    /// No value.
    Null,
    /// An array.
    Array(Vec<Value>),
}

impl Value {
    pub(crate) fn from_reply(reply: Reply<'_>) -> Self {
        match reply {
            Reply::Integer(number) => Self::Integer(number),
            Reply::Bulk(bytes) => Self::Bytes(bytes.into()),
            Reply::Simple(text) | Reply::Error(text) => Self::Text(text.into()),
            Reply::Null => Self::Null,
            Reply::Array(elements) => Self::Array(elements.map(Self::from_reply).collect()),
        }
    }
}
