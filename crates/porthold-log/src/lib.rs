//! The durable log service: Raft replication, writer epochs, subscriptions and a per-page index.
//!
//! [`start_node`] runs one node. Computes and page nodes reach the service through
//! [`porthold_client::LogClient`]. `docs/internals/log-service.md` describes the design.

mod commit_ids;
mod consensus;
mod copy_holds;
mod flow_control;
mod identity;
mod index;
mod maintenance;
mod metrics;
mod node;
mod observations;
mod options;
mod page_copies;
mod replicated_holds;
mod restore;
mod retention_clock;
mod service;
mod shared;
mod storage;

pub use node::{start_node, start_node_with_options};
pub use options::{CreationObserver, LogOptions};
pub use restore::RestoredDisk;
#[doc(hidden)]
pub use storage::fuzz_file_parsers;
