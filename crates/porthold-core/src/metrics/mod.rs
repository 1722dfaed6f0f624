//! The metrics of every component.
//!
//! A component counts in its own memory, with [`define_counters!`](crate::define_counters) and
//! [`Histogram`], so that a hot path shares no cache line and takes no lock. On each scrape, its
//! `collect_metrics` function adds the current values and their help text to a [`Registry`].

mod counters;
mod histogram;
mod lag;
mod registry;
mod striped;
mod waits;

pub use counters::{CounterKind, CounterSet};
pub use histogram::{BUCKET_BOUNDS_US, Histogram, HistogramSnapshot};
pub use lag::LagMeter;
pub use registry::{MetricValue, Registry, Series};
pub use striped::{WaitHistogram, get_thread_index};
pub use waits::{MIN_LISTED_WAIT, WaitList, report_wait, track_waits};
