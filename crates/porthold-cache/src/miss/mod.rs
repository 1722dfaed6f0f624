//! The miss path. See `journal/design/load-state-machine.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `read` | Starts or joins a load for each miss of one read, and waits for them |
//! | `admission` | Refuses a read whole, before it sends anything |
//! | `load` | The state machine of one load: which request it sends next |
//! | `table` | The loads in progress, their waiters, and what they hold |
//! | `completion` | Takes the sources' replies in batches, and installs and delivers the images |
//! | `roll_forward` | Proves that a copy and later records make the exact image, and builds it |
//! | `inbox` | Carries results to their read |
//! | `sharing` | Keeps a miss's priority and deadline while it shares a load |
//! | `congestion` | Tracks the latency of fetches, for optional work |
//! | `fragment` | Chooses between the whole page and the bytes that a commit reads |
//! | `prefetch` | Loads pages that no read waits for |
//! | `readahead` | Detects sequential scans |

mod admission;
mod completion;
mod congestion;
mod fragment;
mod inbox;
mod load;
mod prefetch;
mod read;
mod readahead;
mod roll_forward;
mod sharing;
mod table;

pub(crate) use completion::ReplySink;
pub(crate) use fragment::FragmentPolicy;
pub(crate) use load::Load;
pub(crate) use prefetch::Prefetcher;
pub(crate) use read::Miss;
pub use read::PendingRead;
pub(crate) use readahead::ScanDetector;
pub(crate) use table::LoadTable;
