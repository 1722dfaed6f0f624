//! The requests of one priority that wait for a slot, and how fast they leave.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

/// Replies come in bursts, so a rate over a shorter time means nothing.
const MIN_MEASURED_TIME: Duration = Duration::from_millis(100);
/// At this, the measurement so far loses half of its weight.
const MAX_MEASURED_TIME: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Queue {
    /// An older request has a lower id.
    pub ids: BTreeSet<u64>,
    /// The departures since the queue was last empty, the time between them, and the latest.
    departure_count: f64,
    measured_time: Duration,
    departed_at: Option<Instant>,
    /// Left out of `measured_time`, since a single stall says nothing of the rate after it.
    longest_interval: Duration,
}

impl Queue {
    /// Records that the first request has taken a slot.
    pub fn record_departure(&mut self, now: Instant) {
        let interval = now - self.departed_at.replace(now).unwrap_or(now);
        self.measured_time += interval.min(self.longest_interval);
        self.longest_interval = interval.max(self.longest_interval);
        self.departure_count += 1.0;
        if self.measured_time > MAX_MEASURED_TIME {
            self.measured_time /= 2;
            self.departure_count /= 2.0;
        }
    }

    #[inline]
    pub fn remove_id(&mut self, id: u64) {
        if !self.ids.is_empty() && self.ids.remove(&id) && self.ids.is_empty() {
            *self = Self::default();
        }
    }

    #[inline]
    pub fn estimate_wait(&self) -> Duration {
        if self.measured_time < MIN_MEASURED_TIME {
            return Duration::ZERO;
        }
        self.measured_time.mul_f64(self.ids.len() as f64 / self.departure_count)
    }
}
