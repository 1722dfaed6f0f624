//! The miss path.
//!
//! | Module | Job |
//! |---|---|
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
mod load;
mod page_set_gate;
mod prefetch;
mod readahead;
mod sharing;

pub(crate) use admission::{Admission, MAX_CONCURRENT_MISSES, MAX_SMALL_READ_MISSES};
pub(crate) use flight::FlightTable;
pub(crate) use fragment::FragmentPolicy;
pub(crate) use load::LoadPlan;
pub(crate) use page_set_gate::{ClosedGate, PageSetGate};
pub(crate) use prefetch::Prefetcher;
pub(crate) use readahead::ScanDetector;
