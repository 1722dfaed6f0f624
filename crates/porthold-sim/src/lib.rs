//! Deterministic simulation of the real cache, primary and replica code.
//!
//! A seed fixes a cluster's configuration, its workload, its faults, the delay of every message
//! and the order of every task. A checker compares each answer with a plain model. See
//! `docs/internals/simulation.md`.

mod affinity;
mod checker;
mod commits;
mod context;
mod copy_sources;
mod counting_redo;
mod engine;
mod faults;
mod ids;
mod liveness;
mod model;
mod network;
mod node;
mod parameters;
mod process;
mod queries;
mod remote_log;
mod remote_pages;
mod remote_peers;
mod remote_relays;
mod restore;
mod runner;
mod sessions;
mod shared_memory;
mod simulation;
mod world;
mod write_lock;

pub use context::Coverage;
pub use parameters::FIRST_EVERY_TIER_SEED;
pub use runner::{Failure, Report, replay_seed, run_seeds};
