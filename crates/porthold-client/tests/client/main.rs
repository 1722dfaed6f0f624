//! The client library against scripted nodes. The `porthold` crate tests it on real clusters.

mod affinity;
mod commits;
mod connections;
mod mock;
mod overload;
mod queries;
