//! Tells a burst, which a queue of requests can absorb, from a standing overload (invariant 14).
//! See `journal/bugs/compute/overload-fails-hot-queries.md`.

use std::time::Duration;

use tokio::time::Instant;

/// An overload is standing once refusals have recurred for this time.
const MAX_BURST_TIME: Duration = Duration::from_secs(2);
/// It is also standing once they have outnumbered the admissions for this time.
const MAX_EXCESS_TIME: Duration = Duration::from_millis(250);
/// It ends this long after its last refusal.
const REFUSAL_MEMORY: Duration = Duration::from_millis(500);

/// A run of refusals of one priority.
pub(super) struct Overload {
    standing_at: Instant,
    ends_at: Instant,
    /// By how many the refusals outnumber the admissions, and since when.
    excess_count: u64,
    excess_started_at: Instant,
}

impl Overload {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            standing_at: now + MAX_BURST_TIME,
            ends_at: now,
            excess_count: 0,
            excess_started_at: now,
        }
    }

    pub(super) fn has_ended(&self, now: Instant) -> bool {
        self.ends_at < now
    }

    pub(super) fn is_standing(&self, now: Instant) -> bool {
        (self.standing_at..self.ends_at).contains(&now)
    }

    pub(super) fn record_refusal(&mut self, now: Instant) {
        if self.excess_count == 0 {
            self.excess_started_at = now;
        } else if now - self.excess_started_at > MAX_EXCESS_TIME {
            self.standing_at = self.standing_at.min(now);
        }
        self.excess_count += 1;
        self.ends_at = now + REFUSAL_MEMORY;
    }

    pub(super) fn record_admission(&mut self) {
        self.excess_count = self.excess_count.saturating_sub(1);
    }
}
