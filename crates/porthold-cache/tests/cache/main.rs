//! Tests of the cache's public API against the in-memory services.

mod attached;
mod copy_sources;
mod discards;
mod fetch_ordering;
mod fetch_sharing;
mod fixture;
mod lineage;
mod loads;
mod long_lag;
mod misuse;
mod model;
mod observers;
mod overload;
mod peek;
mod prefetch;
mod restart;
mod roll_forward;
mod shard_lag;
mod start_up;
mod versions;
