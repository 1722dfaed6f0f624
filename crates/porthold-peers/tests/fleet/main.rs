//! Replicas on in-memory services that read from each other, in virtual time.

mod bypass;
mod failures;
mod fixture;
mod sharing;
mod versions;
