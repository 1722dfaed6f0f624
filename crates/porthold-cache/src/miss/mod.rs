//! The miss path.
//!
//! | Module | Job |
//! |---|---|
//! | `read` | Registers the misses of one read together, and waits for them |
//! | `slab` | Runs the loads that need only one fetch, with no future, and installs them in batches |
//! | `inbox` | Carries the slab's results to their read |
//! | `flight` | Shares one load among concurrent misses, and orders it against replay |
//! | `sharing` | Keeps a miss's priority and deadline while it shares a load |
//! | `load` | Builds the exact image from a base image and later records |
//! | `fragment` | Chooses between the whole page and the bytes that a commit reads |
//! | `fetch` | Sends one request to the page service |
//! | `admission` | Limits fetches in flight and waiting misses, and refuses excess reads early |
//! | `page_set_gate` | Limits per-page log reads while page sets are loading |
//! | `budget` | Counts what waiting work holds |
//! | `prefetch` | Loads pages that nothing waits for |
//! | `readahead` | Detects sequential scans |

mod admission;
mod budget;
mod fetch;
mod flight;
mod fragment;
mod inbox;
mod load;
mod page_set_gate;
mod prefetch;
mod read;
mod readahead;
mod sharing;
mod slab;

pub(crate) use admission::{Admission, MAX_CONCURRENT_MISSES};
pub(crate) use flight::FlightTable;
pub(crate) use fragment::FragmentPolicy;
pub(crate) use load::LoadPlan;
pub(crate) use page_set_gate::{ClosedGate, PageSetGate};
pub(crate) use prefetch::Prefetcher;
pub(crate) use read::{MAX_BATCH_MISSES, Miss, MissReader};
pub(crate) use readahead::ScanDetector;
pub(crate) use slab::FetchSlab;
