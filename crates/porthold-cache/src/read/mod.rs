//! Drives the [loads](crate::miss): takes the cache's lock, sends their requests and wakes their reads.
//!
//! | Module | Job |
//! |---|---|
//! | `pending` | Waits for the misses of one read |
//! | `attempt` | Starts or joins a load for one miss |
//! | `admission` | Refuses a read whole, before it sends anything |
//! | `completion` | Takes the sources' replies in batches, and installs and delivers the images |
//! | `prefetch` | Loads pages that no read waits for |

mod admission;
mod attempt;
mod completion;
mod pending;
mod prefetch;

pub(crate) use attempt::Miss;
pub(crate) use completion::create_sinks;
pub use pending::PendingRead;
pub(crate) use prefetch::{load_concurrently, spawn_prefetcher};
