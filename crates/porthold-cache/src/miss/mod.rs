//! The miss path.
//!
//! | Module | Job |
//! |---|---|
//! | `flight` | Shares one load among concurrent misses, and orders it against replay |
//! | `load` | Builds the exact image from a base image and later records |
//! | `fetch` | Sends one request to the page service |
//! | `admission` | Limits fetches in flight and refuses excess reads early |
//! | `prefetch` | Loads pages that nothing waits for |
//! | `readahead` | Detects sequential scans |

mod admission;
mod fetch;
mod flight;
mod load;
mod prefetch;
mod readahead;

pub(crate) use admission::Admission;
pub(crate) use flight::FlightTable;
pub(crate) use load::LoadPlan;
pub(crate) use prefetch::Prefetcher;
pub(crate) use readahead::ScanDetector;
