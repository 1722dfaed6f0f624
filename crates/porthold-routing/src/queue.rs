//! The requests of one priority that wait for a slot, and how fast they leave.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use crate::router::Route;

/// Replies come in bursts, so a rate over a shorter time means nothing.
const MIN_MEASURED_TIME: Duration = Duration::from_millis(100);
/// At this, the measurement so far loses half of its weight.
const MAX_MEASURED_TIME: Duration = Duration::from_millis(500);

/// A request with more time than this is ordered as if it had this much, which bounds how long it is overtaken.
const MAX_ORDERED_TIME: Duration = Duration::from_secs(1);

/// The time by which a request is ordered, and its id. An older request has a lower id.
pub(crate) type QueueKey = (Instant, u64);

/// Returns the key of a request. The earliest deadline goes first, so that a query's later steps do not
/// each wait for the whole queue again. See `journal/design/restart-cpu.md`.
pub(crate) fn compute_key(id: u64, route: &Route) -> QueueKey {
    (route.options.deadline.min(route.submitted_at + MAX_ORDERED_TIME), id)
}

#[derive(Debug, Default)]
pub(crate) struct Queue {
    pub ids: BTreeSet<QueueKey>,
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
    pub fn remove_request(&mut self, id: u64, route: &Route) {
        if !self.ids.is_empty() && self.ids.remove(&compute_key(id, route)) && self.ids.is_empty() {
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
