//! Per-page reads from a group of equivalent nodes. `porthold_routing` decides, and this does the I/O.

mod client;
mod connection;
mod history;
mod requests;

pub(crate) use self::client::HistoryCheck;
pub use self::client::ReadClient;
