//! Per-page reads from a group of equivalent nodes: batching, deadlines, failover, hedging and retries.

mod client;
mod connection;
mod dispatcher;
#[cfg(test)]
mod dispatcher_tests;
mod routing;
mod schedule;

pub use self::client::ReadClient;

/// The largest gRPC message that a client accepts.
const MAX_REPLY_BATCH_BYTES: usize = 256 << 20;
