//! The watermark: an LSN through which every commit is in the history.
//!
//! A commit's LSN is above every LSN that was acknowledged before its first attempt, or else the
//! checker reports it. So the watermark is the lowest `since_lsn` of any unrecorded commit.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};

use super::LoadState;

/// One sender's bound on the watermark. The sender flushes its recorder before it drops this.
pub struct WatermarkGuard(Arc<AtomicU64>);

impl WatermarkGuard {
    /// Declares that the sender has flushed every commit whose `since_lsn` is below `lsn`.
    pub fn advance_to(&self, lsn: u64) {
        self.0.store(lsn, Release);
    }
}

impl LoadState {
    /// Registers a sender of commits, which keeps the watermark at the acknowledged LSN.
    pub fn hold_watermark(&self) -> WatermarkGuard {
        let mut bounds = self.watermark_bounds.lock();
        let bound = Arc::new(AtomicU64::new(self.get_acknowledged_lsn()));
        bounds.push(Arc::downgrade(&bound));
        WatermarkGuard(bound)
    }

    pub fn compute_watermark(&self) -> u64 {
        let mut bounds = self.watermark_bounds.lock();
        bounds.retain(|bound| bound.strong_count() > 0);
        let lsns = bounds.iter().filter_map(Weak::upgrade).map(|bound| bound.load(Acquire));
        lsns.fold(self.get_acknowledged_lsn(), u64::min)
    }
}
