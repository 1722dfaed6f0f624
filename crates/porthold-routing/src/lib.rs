//! The policy of every remote call, with no I/O: time and a seed are inputs.
//!
//! [`EndpointSet`] chooses among equivalent destinations. [`Dispatcher`] adds a table of requests,
//! with windows, queues, hedging and retries. [`Driver`] shares a dispatcher between Tokio tasks.
//! [`Failover`] and [`follow_sources`] run calls and streams that have their own connections. Only
//! these three read a clock, which is Tokio's. See `docs/internals/request-layer.md`.
//! [`ownership`] assigns each page to a replica.

mod budget;
mod deadlines;
mod demand;
mod dispatcher;
mod driver;
mod endpoints;
mod error_class;
mod failover;
pub mod ownership;
mod queue;
mod request;
mod rounds;
mod router;
mod subscription;
mod window;

pub use deadlines::{DeadlineKey, DeadlineSet};
pub use demand::DemandLimiter;
pub use dispatcher::{Counters, Dispatcher};
pub use driver::{Call, Driver};
pub use endpoints::{EndpointSet, Liveness};
pub use error_class::ErrorClass;
pub use failover::{ATTEMPT_TIMEOUT, Failover, run_with_timeout};
pub use request::{Request, RequestOptions};
pub use rounds::{Round, Rounds};
pub use subscription::{Progress, ProgressStream, Sources, follow_sources};
