//! Fleets of light subscribers on an in-memory log and network, in virtual time.

mod batching;
mod failures;
mod fixture;
mod holds;
mod restores;
mod slow_child;
mod verification;
