//! The replicas' memory as one cache. See `docs/fleet-cache.md`.

pub(crate) mod handover;
pub(crate) mod membership;
mod network;
pub(crate) mod reads;
