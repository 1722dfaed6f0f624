//! Per-page reads from a group of equivalent nodes: batching, deadlines, failover, hedging and retries.

mod client;
mod connection;
mod dispatcher;
#[cfg(test)]
mod dispatcher_tests;
mod routing;
mod schedule;

pub use self::client::ReadClient;
pub(crate) use self::client::{Placement, convert_reply};
