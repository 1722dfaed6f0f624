//! Opens a Porthold primary or replica in your own process.
//!
//! [`ClusterHandle`] names a running cluster. [`ClusterHandle::open`] returns a [`Compute`] on your
//! Tokio runtime, and [`ClusterHandle::open_blocking`] a [`BlockingCompute`] with its own.
//!
//! ```no_run
//! use porthold_embed::{
//!     ClusterHandle, OpenMode, Operation, PageId, Position, Transaction, create_commit_id,
//! };
//!
//! # fn main() -> porthold_embed::Result<()> {
//! // A directory of `porthold up`, or a cluster file.
//! let cluster = ClusterHandle::load("data")?;
//! let compute = cluster.open_blocking(OpenMode::Primary)?;
//!
//! let deposit = Operation::Add { page: PageId(7), offset: 0, delta: 25 };
//! let token = compute.commit(Transaction::new(create_commit_id(), vec![deposit]))?;
//!
//! let page = compute.snapshot(Position::Min(token))?.read_page(PageId(7))?;
//! println!("balance: {:?}", &page[..8]);
//! # Ok(())
//! # }
//! ```

mod addresses;
mod blocking;
mod cluster;
mod descriptor_marker;
mod write_lock;

pub use blocking::{BlockingCompute, BlockingSnapshot};
pub use cluster::{ClusterHandle, OpenMode};
pub use porthold_compute::{
    CacheEvent, CacheObserver, CommitChain, CommitOrder, Compute, ComputeConfig, ComputeStatus,
    CopySource, ImageOrigin, LEASE_DURATION, LoadedPage, Operation, PageCopy, PageGuard,
    PendingCommit, Position, ReadOptions, Slice, Snapshot, Transaction, create_commit_id,
};
pub use porthold_core::metrics::Registry;
pub use porthold_core::{
    AfterCommit, CommitTicket, Deadline, Error, LockGrant, Lsn, PAGE_SIZE, PageId, PageRange,
    PageWrites, Result, WriteLock,
};
pub use write_lock::EmbeddedWriteLock;
