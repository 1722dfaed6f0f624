//! A primary or replica on top of the Porthold page cache, in your own process.
//!
//! A [`Compute`] replays a [`LogService`](porthold_core::LogService) into its cache, serves
//! [`Snapshot`]s, and, while it is the log's writer, commits [`Transaction`]s. It opens no sockets
//! and, unless its machine is suspended, takes time only from Tokio and its configuration, so it
//! runs unchanged in a simulation.
//!
//! ```
//! use std::sync::Arc;
//! use std::time::Duration;
//!
//! use porthold_compute::{Compute, ComputeConfig, Operation, Position, ReadOptions, Transaction};
//! use porthold_core::{Deadline, PageId};
//! use porthold_memory::{MemoryLog, MemoryPages};
//!
//! # #[tokio::main]
//! # async fn main() -> porthold_core::Result<()> {
//! let log = MemoryLog::default();
//! let pages = MemoryPages::new(&log, None);
//! let config = ComputeConfig::new("engine", 1_000);
//! let compute = Compute::start(config, Arc::new(log), Arc::new(pages))?;
//! let deadline = Deadline::now() + Duration::from_secs(60);
//! compute.promote_if_vacant(deadline).await?;
//!
//! let deposit = Operation::Add { page: PageId(7), offset: 0, delta: 25 };
//! let token = compute.commit(Transaction::new("deposit-1", vec![deposit]), deadline).await?;
//!
//! let snapshot = compute.snapshot(Position::Min(token), deadline).await?;
//! let page = snapshot.read_page(PageId(7), ReadOptions::new(deadline)).await?;
//! assert_eq!(page[..8], 25_i64.to_le_bytes());
//! # Ok(())
//! # }
//! ```

mod append_queue;
mod change_set;
mod commit;
mod commit_ids;
mod commit_order;
mod compute;
mod config;
mod confirmation;
mod driver;
mod election;
mod forgotten_ids;
mod inbox;
mod latest;
mod lease;
mod log_monitor;
mod metrics;
mod pins;
mod queue_delay;
mod replay;
mod scheduling;
mod sequencer;
mod shared;
mod snapshot;
mod transaction;
mod uptime;
mod waiting_commits;
mod write_lock;

pub use commit::PendingCommit;
pub use commit_order::{CommitChain, CommitOrder};
pub use compute::{Compute, ComputeStatus};
pub use config::{ComputeConfig, StartRole};
pub use confirmation::LogConfirmation;
pub use lease::LEASE_DURATION;
pub use pins::MAX_PIN_COUNT;
pub use porthold_cache::{
    Cache, CacheConfig, CacheEvent, CacheObserver, CacheStatus, CopySource, Explanation, HotSet,
    ImageOrigin, LastWrittenKind, LoadedPage, PageCopy, PageGuard, PendingRead, ReadOptions,
    ReadSource, SharedMemoryConfig, Slice, Snapshot,
};
pub use porthold_ssd::{SSD_SOURCE_NAME, SsdConfig};
pub use snapshot::Position;
pub use transaction::{Operation, Transaction, create_commit_id, hash_commit_id};
pub use write_lock::{
    LockEvent, LockSession, LockedRecord, MAX_GRANT_RECORD_BYTES, MAX_LOCK_WAITER_COUNT,
    RecordBuilder, RecordCursor, SequencedRecord,
};
