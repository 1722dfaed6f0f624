//! An LSN-tagged page cache.
//!
//! The owner of the one [`CacheWriter`] applies durable changes and publishes LSNs. Any thread reads
//! through a [`Snapshot`] of the [`Cache`], and gets each page with exactly the changes up to the
//! snapshot's LSN.
//!
//! # Concurrency
//!
//! 1. Hits take no lock and write no shared cache line. They validate against a per-frame sequence
//!    number, and rebuild older versions from an undo log.
//! 2. One mutex, around `State`, orders every mutation: replay, planning a fetch, installing an
//!    image and eviction. It is never held across I/O or the copy of a fetched page, and replay holds
//!    it for a bounded chunk.
//! 3. Nothing waits for a reader. A frame that a [`PageGuard`] borrows is copied on write.

mod cache;
mod catch_up;
mod config;
mod dense_extents;
mod discard;
mod eviction;
mod explain;
mod frames;
mod guarded_redo;
mod hash;
mod history;
mod hot_set;
mod memory;
mod metrics;
mod miss;
#[cfg(test)]
mod model_checking;
mod pool;
mod replay;
mod sampling;
mod snapshot;
mod source;
mod sync;

pub use cache::{Cache, CacheServices};
pub use config::{CacheConfig, LastWrittenKind, SharedMemoryConfig};
pub use explain::{Explanation, ReadSource};
pub use frames::PageGuard;
pub use hot_set::{CacheStatus, HotSet};
#[doc(hidden)]
pub use memory::{PrefaultedArray, prefetch_line};
pub use miss::PendingRead;
pub use replay::CacheWriter;
pub use snapshot::{ReadOptions, Slice, Snapshot};
