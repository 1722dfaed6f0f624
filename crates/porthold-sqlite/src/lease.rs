//! Whether the process's reads need the compute's [lease](porthold_embed::Compute::has_lease).
//!
//! The primary's reads include every acknowledged commit only while no other process has the role. A
//! process that was stalled or cut off may have lost the role without knowing.

use std::sync::atomic::{AtomicBool, Ordering};

pub(crate) struct Lease {
    is_required: AtomicBool,
}

impl Lease {
    pub fn new() -> Self {
        Self { is_required: false.into() }
    }

    /// Starts requiring the lease, once the process has or asks for the primary role.
    pub fn require(&self) {
        self.is_required.store(true, Ordering::Relaxed);
    }

    pub fn release(&self) {
        self.is_required.store(false, Ordering::Relaxed);
    }

    #[inline]
    pub fn is_required(&self) -> bool {
        self.is_required.load(Ordering::Relaxed)
    }
}
