//! Tests of the public API against in-memory services, on Tokio's paused clock unless stated.

mod admission;
mod client_lsns;
mod clock_steps;
mod commit_ids;
mod commit_order;
mod commit_queue;
mod divergence;
mod failover;
mod fixture;
mod fragments;
mod future_ids;
mod lease;
mod log_end;
mod operations;
mod pipeline;
mod replica;
mod retention;
mod serializability;
mod write_lock;
