//! Serves per-page reads: deadlines, waiting for an LSN, priorities and fair shares.

mod cached_file;
mod capacity;
mod fair_queue;
mod placement;
mod scheduler;
mod server;
mod session;

use futures::future::BoxFuture;
use porthold_core::Result;
use porthold_protocol::page_reads::{ReadReply, ReadRequest};

pub use self::cached_file::CacheProbe;
pub use self::server::ReadServer;

/// Answers requests whose `need_lsn` the node has applied.
///
/// A client retries `Unavailable` and `Corrupt` on another node, and returns any other error.
pub trait ReadHandler: Send + Sync + 'static {
    /// Answers `request` on a worker's task, as far as that neither blocks nor uses the device.
    fn start_read(&self, request: &ReadRequest) -> Result<ReadAttempt>;
}

/// How far a read has come.
pub enum ReadAttempt {
    /// It has its reply.
    Finished(ReadReply),
    /// It needs the device. The server polls this once the storage queue admits the read, and only if
    /// the deadline has not passed.
    Deferred(DeferredRead),
}

/// One access to the device, and the work that follows it up to the next.
pub type DeferredRead = BoxFuture<'static, Result<ReadAttempt>>;
