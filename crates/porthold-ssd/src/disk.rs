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

    /// Stores `block`, of 4,096 bytes, apart from the file. It has the spent write budget, which must outlive
    /// a deleted or damaged file. By default nothing is stored.
    fn write_budget(&self, _block: Bytes) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(std::future::ready(Err(io::ErrorKind::Unsupported.into())))
    }

    /// Returns the last block of [`Self::write_budget`].
    fn read_budget(&self) -> BoxFuture<'static, io::Result<Bytes>> {
        Box::pin(std::future::ready(Err(io::ErrorKind::Unsupported.into())))
    }
}
