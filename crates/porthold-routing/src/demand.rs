//! Limits the signals with which a subscriber asks for its records without batching.

use parking_lot::Mutex;
use porthold_core::DEMAND_DURATION;
use tokio::time::Instant;

/// Passes one signal in half of [`DEMAND_DURATION`], so that continuous demand never expires.
#[derive(Debug, Default)]
pub struct DemandLimiter {
    passed_at: Mutex<Option<Instant>>,
}

impl DemandLimiter {
    /// Returns whether to send a signal now.
    pub fn try_pass_signal(&self) -> bool {
        let now = Instant::now();
        let mut passed_at = self.passed_at.lock();
        if passed_at.is_some_and(|time| now < time + DEMAND_DURATION / 2) {
            return false;
        }
        *passed_at = Some(now);
        true
    }
}
