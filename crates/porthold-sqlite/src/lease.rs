//! Bounds how long the primary's process reads without hearing from the log.
//!
//! Its reads include every acknowledged commit only while no other process has the role. A process
//! that was stalled or cut off may have lost the role without knowing.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// Less than the second of silence after which the log reports a writer as inactive, and for which
/// a new log leader waits for it.
pub(crate) const LEASE_DURATION: Duration = Duration::from_millis(800);

pub(crate) struct Lease {
    is_required: AtomicBool,
    created_at: Instant,
    /// In nanoseconds since `created_at`.
    valid_until_ns: AtomicU64,
}

impl Lease {
    pub fn new() -> Self {
        Self { is_required: false.into(), created_at: Instant::now(), valid_until_ns: 0.into() }
    }

    /// Starts requiring the lease, once the process has or asks for the primary role.
    pub fn require(&self) {
        self.is_required.store(true, Ordering::Relaxed);
    }

    pub fn release(&self) {
        self.is_required.store(false, Ordering::Relaxed);
    }

    /// Returns the current time if a read must first ask the log.
    #[inline]
    pub fn check_expiry(&self) -> Option<Duration> {
        let now = self.is_required.load(Ordering::Relaxed).then(|| self.created_at.elapsed())?;
        (now.as_nanos() as u64 >= self.valid_until_ns.load(Ordering::Acquire)).then_some(now)
    }

    /// Records that the process was the primary after `requested_at`, from [`Self::check_expiry`].
    pub fn renew(&self, requested_at: Duration) {
        let valid_until_ns = (requested_at + LEASE_DURATION).as_nanos() as u64;
        self.valid_until_ns.fetch_max(valid_until_ns, Ordering::Release);
    }
}
