//! Decides which frame holds which page. Runs under the cache's lock.
//!
//! | Module | Job |
//! |---|---|
//! | `allocation` | Allocates and evicts frames |
//! | `free_frames` | The frames that hold nothing |
//! | `capacity`, `resize` | How many frames there are, and changing that |
//! | `versions` | Installs images and applies records |
//! | `stale_generation`, `revalidation` | Frames from before a skip or a restart |
//! | `shared_file` | The shared memory that outlives the process |
//! | `prefault` | Commits frames ahead of use |

mod allocation;
#[cfg(test)]
mod allocation_tests;
mod capacity;
mod file_lock;
mod free_frames;
mod liveness;
mod prefault;
mod reader_files;
mod resize;
#[cfg(test)]
mod resize_tests;
mod revalidation;
mod shared_file;
mod stale_generation;
mod versions;

pub(crate) use allocation::FramePool;
pub(crate) use capacity::Capacity;
#[cfg(test)]
pub(crate) use liveness::record_owner_exit;
pub(crate) use reader_files::{ReaderFiles, map_reader_files};
pub(crate) use resize::SWEEP_CHUNK_FRAMES;
