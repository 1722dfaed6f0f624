//! A tier of the page cache on a local SSD, which stays current under writes. See `docs/guide/ssd-cache.md`.
//!
//! An image is written once. Its later records are kept beside it, and the cache applies them on the next
//! read. The tier can only save time (invariant 19): whatever it reads from the disk must carry the id that
//! its memory expects, so no result depends on a write having succeeded, or on the order of writes.
//!
//! | Module | Job |
//! |---|---|
//! | `tier`, `inbox` | The cache's copy source and observer, and the queue of its events |
//! | `store` | The index, the segments and their records, admission and eviction. No I/O |
//! | `journal` | The store's changes, from which a later process rebuilds it. No I/O |
//! | `layout`, `format` | Where everything is in the file, and the encoding of images and records |
//! | `budget` | The daily limit on writes |
//! | `tasks` | Drives the store against a [`Disk`] and the log |
//! | `file` | The [`Disk`] that is a file, with direct I/O |

mod budget;
mod config;
mod disk;
mod file;
mod format;
mod fuzz;
mod inbox;
mod journal;
mod layout;
mod memory_disk;
mod metrics;
mod shared;
mod store;
mod tasks;
mod tier;

pub use config::SsdConfig;
pub use disk::Disk;
#[doc(hidden)]
pub use fuzz::fuzz_file_parsers;
#[doc(hidden)]
pub use memory_disk::{DiskFaults, MemoryDisk};
pub use tier::{SSD_SOURCE_NAME, SsdTier};
