//! Tests of the cache's public API against the in-memory services.

mod fetch_ordering;
mod fixture;
mod model;
mod versions;
