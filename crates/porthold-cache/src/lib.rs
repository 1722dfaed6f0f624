//! An LSN-tagged page cache.
//!
//! The owner of the one [`CacheWriter`] applies durable changes and publishes LSNs. Any thread reads
//! through a [`Snapshot`] of the [`Cache`], and gets each page with exactly the changes up to the
//! snapshot's LSN. A [`CacheBuilder`] adds other tiers, as [`CopySource`]s and [`CacheObserver`]s.
//!
//! # Concurrency
//!
//! 1. Hits take no lock. They validate against a per-frame sequence number, and rebuild older versions
//!    from an undo log. They write only usage hints, which they seldom change, and their thread's counters.
//! 2. One mutex, around `CacheState`, orders every mutation: replay, planning a fetch, installing an
//!    image and eviction. It is never held across a request or the copy of a fetched page, and replay
//!    holds it for a bounded chunk.
//! 3. Nothing waits for a reader. A frame that a [`PageGuard`] borrows is copied on write.
//! 4. Other processes copy frames in the same way, through an [`AttachedCache`].

mod attached;
mod boot_clock;
mod builder;
mod cache;
mod catch_up;
mod config;
mod context;
mod discard;
mod eviction;
mod explain;
mod frames;
mod guarded_redo;
mod hash;
mod history;
mod hot_set;
mod inner;
mod memory;
mod metrics;
mod miss;
#[cfg(test)]
mod model_checking;
mod peek;
mod pool;
mod read;
mod read_options;
mod read_source;
mod readahead;
mod replay;
mod sampling;
mod snapshot;
mod source;
#[cfg(test)]
mod stalled_hit_tests;
mod state;
mod sync;
mod tuning;

pub use attached::AttachedCache;
pub use builder::CacheBuilder;
pub use cache::Cache;
pub use config::{CacheConfig, LastWrittenKind, SharedMemoryConfig, check_memory_size};
pub use explain::Explanation;
pub use frames::PageGuard;
pub use hot_set::{CacheStatus, HotSet};
#[doc(hidden)]
pub use memory::{PrefaultedArray, prefetch_line};
pub use peek::FetchEstimate;
pub use read::PendingRead;
pub use read_options::{ReadOptions, Slice};
pub use read_source::ReadSource;
pub use replay::CacheWriter;
pub use snapshot::Snapshot;
pub use source::{
    CacheEvent, CacheObserver, CacheServices, CopySource, ImageOrigin, LoadedPage, PageCopy,
};
