//! Drives the [loads](crate::miss): takes the cache's lock, sends their requests and wakes their reads.
//!
//! | Module | Job |
//! |---|---|
//! | `pending` | Waits for the misses of one read |
//! | `attempt` | Starts or joins a load for one miss |
//! | `admission` | Refuses a read whole, before it sends anything |
//! | `requests` | Passes requests to the sources in batches |
//! | `sinks`, `completion` | Takes the sources' replies in batches, and installs and delivers the images |
//! | `copy_timer` | Stops waiting for a copy source that is late |
//! | `prefetch` | Loads pages that no read waits for |

mod admission;
mod attempt;
mod completion;
mod copy_timer;
mod pending;
mod prefetch;
mod requests;
mod sinks;

pub(crate) use attempt::Miss;
pub(crate) use copy_timer::spawn_copy_timer;
pub use pending::PendingRead;
pub(crate) use prefetch::{load_concurrently, spawn_prefetcher};
pub(crate) use sinks::create_sinks;
