//! The miss path.
//!
//! | Module | Job |
//! |---|---|
//! | `flight` | Shares one load among concurrent misses, and orders it against replay |
//! | `load` | Gets the exact image from the services |
//! | `admission` | Limits fetches in flight and refuses excess reads early |
//! | `prefetch` | Loads pages that nothing waits for |

mod admission;
mod flight;
mod load;
mod prefetch;

pub(crate) use admission::Admission;
pub(crate) use flight::FlightTable;
pub(crate) use prefetch::Prefetcher;
