//! The replicas' memory as one cache. See `docs/internals/fleet-cache.md`.

pub(crate) mod handover;
pub(crate) mod membership;
mod network;
mod polling;
pub(crate) mod reads;
