//! The policy of every remote call, with no I/O: time and a seed are inputs.

mod budget;
mod endpoints;
mod error_class;

pub use endpoints::{EndpointSet, Liveness};
pub use error_class::ErrorClass;
