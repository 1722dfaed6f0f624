//! Faults that other storage systems shipped, each with its order of events forced.
//! See `docs/internals/simulation.md`.

mod cache_independence;
mod compute_fixture;
mod failover;
mod fetch_ordering;
mod fixture;
mod full_file_system;
mod load;
mod replay;
mod start_up;
mod warm_restart;
