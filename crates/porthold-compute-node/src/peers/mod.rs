//! The replicas' memory as one cache. See `docs/fleet-cache.md`.

#[allow(dead_code, reason = "peer reads will use the view")]
pub(crate) mod membership;
