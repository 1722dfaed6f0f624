//! Eviction: LRU with an adaptive bonus for frequency. See `journal/design/eviction.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `policy` | Chooses victims, given the weight of frequency |
//! | `queue` | Holds the policy's entries |
//! | `shadow` | A simulated cache of page numbers |
//! | `tuner` | Runs shadow caches on a sample of the reads, to pick the weight and estimate miss ratios |

mod policy;
mod queue;
pub(crate) mod shadow;
mod tuner;

pub(crate) use policy::{CopyFilter, EvictionPolicy, FrameUsage, Placement};
pub(crate) use queue::BlockQueue;
pub(crate) use tuner::{SIZE_FACTORS, Tuner};
