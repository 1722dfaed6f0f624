//! Keeps reads away from a replica that is ready but has failed one, until it answers a probe.

use std::time::Duration;

use tokio::time::Instant;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Why a replica is bypassed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureCause {
    /// It is paused, slow or behind, and another replica has been shown not to be.
    Stalled,
    /// It refused a read, as the others may do too.
    Refused,
}

/// An open circuit breaker. A replica whose breaker is closed has none.
#[derive(Debug)]
pub(super) struct CircuitBreaker {
    pub cause: FailureCause,
    /// Only a read that was sent later can close it.
    pub opened_at: Instant,
    next_probe_at: Instant,
    probe_interval: Duration,
}

impl CircuitBreaker {
    pub fn new(cause: FailureCause, now: Instant) -> Self {
        Self {
            cause,
            opened_at: now,
            next_probe_at: now + MIN_PROBE_INTERVAL,
            probe_interval: MIN_PROBE_INTERVAL,
        }
    }

    pub fn is_probe_due(&self, now: Instant) -> bool {
        now >= self.next_probe_at
    }

    /// Records that a read is sent to the replica. If that is a probe, the next follows twice as late.
    pub fn record_read(&mut self, now: Instant) {
        if self.is_probe_due(now) {
            self.probe_interval = MAX_PROBE_INTERVAL.min(2 * self.probe_interval);
            self.next_probe_at = now + self.probe_interval;
        }
    }
}
