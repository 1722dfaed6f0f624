//! Serves per-page reads: deadlines, waiting for an LSN, priorities and fair shares.

mod cached_file;
mod capacity;
mod fair_queue;
mod scheduler;
mod server;
mod session;

use porthold_core::Result;
use porthold_protocol::page_reads::{ReadReply, ReadRequest};

pub use self::cached_file::read_cached;
pub use self::server::ReadServer;

/// Answers requests whose `need_lsn` the node has applied.
///
/// A client retries `Unavailable` and `Corrupt` on another node, and returns any other error.
pub trait ReadHandler: Send + Sync + 'static {
    /// Answers `request` on a thread that may block.
    fn read(&self, request: &ReadRequest) -> Result<ReadReply>;

    /// Answers `request` on a worker's task, or returns `None` if that would block.
    fn try_read(&self, _request: &ReadRequest) -> Option<Result<ReadReply>> {
        None
    }
}
