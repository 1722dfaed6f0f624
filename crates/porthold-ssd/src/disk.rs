//! The interface of the tier's storage.

use std::io;

use bytes::Bytes;
use futures::future::BoxFuture;

/// One file. Any call may fail or never resolve, and a read may return any bytes.
pub trait Disk: Send + Sync + 'static {
    /// Starts reading exactly `length` bytes at `offset`. Neither has to be aligned.
    fn read_bytes(&self, offset: u64, length: usize) -> BoxFuture<'static, io::Result<Bytes>>;

    /// Writes the concatenation of `parts` at `offset`, which is a multiple of 4,096, followed by zeros up
    /// to the next multiple.
    fn write_bytes(&self, offset: u64, parts: Vec<Bytes>) -> BoxFuture<'static, io::Result<()>>;

    /// Makes the completed writes survive a power loss.
    fn sync_writes(&self) -> BoxFuture<'static, io::Result<()>>;
}
