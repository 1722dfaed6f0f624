//! The page service. Each node is one copy of one shard: it follows the log to its own disk and
//! serves any page of the shard at any retained LSN.
//!
//! `docs/internals/page-service.md` describes the design.

mod contact;
mod disk;
mod fetch;
mod follower;
mod incarnation;
mod listing;
mod maintenance;
mod node;
mod rebuild;
mod state;
mod store;
mod supervisor;

pub use node::{start_node, start_node_with_log};
pub use store::fuzz_run_parsers;
