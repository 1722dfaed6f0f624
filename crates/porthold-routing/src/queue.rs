//! The requests of one priority that wait for a slot, and how fast they leave.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use crate::router::Route;

/// Replies come in bursts, so a rate over a shorter time means nothing.
const MIN_MEASURED_TIME: Duration = Duration::from_millis(100);
/// At this, the measurement so far loses half of its weight.
const MAX_MEASURED_TIME: Duration = Duration::from_millis(500);
/// A queue that refills this soon after its last departure keeps its measurement, and stays standing. Refusals
/// often empty it, and without a rate it would then admit everything for `MIN_MEASURED_TIME`.
const MAX_EMPTY_TIME: Duration = Duration::from_millis(200);

/// A request with more time than this is ordered as if it had this much, which bounds how long it is overtaken.
const MAX_ORDERED_TIME: Duration = Duration::from_secs(1);
/// A queue that has not been empty for this long is standing, and takes new requests in order of arrival.
/// Otherwise a query's first read would be overtaken for most of its timeout, instead of being refused.
const MAX_BURST_TIME: Duration = Duration::from_secs(1);

/// The time by which a request is ordered, and its id. An older request has a lower id.
pub(crate) type QueueKey = (Instant, u64);

/// Returns the key of a request in a burst. The earliest deadline goes first, so that a query's later steps do not
/// each wait for the whole queue again. See `journal/design/restart-cpu.md`.
fn compute_deadline_key(id: u64, route: &Route) -> QueueKey {
    (route.options.deadline.min(route.submitted_at + MAX_ORDERED_TIME), id)
}

/// Returns the key of a request in a standing queue.
fn compute_arrival_key(id: u64, route: &Route) -> QueueKey {
    (route.submitted_at + MAX_ORDERED_TIME, id)
}

#[derive(Debug, Default)]
pub(crate) struct Queue {
    pub ids: BTreeSet<QueueKey>,
    /// The first insertion since the queue was last empty, and whether a later one found it standing.
    started_at: Option<Instant>,
    is_standing: bool,
    /// The departures since the queue was last idle, the time between them, and the latest.
    departure_count: f64,
    measured_time: Duration,
    departed_at: Option<Instant>,
    /// Left out of `measured_time`, since a single stall says nothing of the rate after it.
    longest_interval: Duration,
}

impl Queue {
    /// Adds a request, unless it is queued already.
    pub fn insert_request(&mut self, id: u64, route: &Route, now: Instant) {
        if self.ids.is_empty() {
            self.started_at = None;
            if self.departed_at.take().is_none_or(|time| now - time > MAX_EMPTY_TIME) {
                *self = Self::default();
            }
        }
        self.is_standing |= now - *self.started_at.get_or_insert(now) > MAX_BURST_TIME;
        let deadline_key = compute_deadline_key(id, route);
        if !self.is_standing {
            self.ids.insert(deadline_key);
        } else if !self.ids.contains(&deadline_key) {
            self.ids.insert(compute_arrival_key(id, route));
        }
    }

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
        if self.ids.is_empty() {
            return;
        }
        self.ids.remove(&compute_deadline_key(id, route));
        if self.is_standing {
            self.ids.remove(&compute_arrival_key(id, route));
        }
    }

    /// Returns the times by which the first and the last request are ordered, unless the queue is standing.
    pub fn get_deadline_range(&self) -> Option<(Instant, Instant)> {
        if self.is_standing {
            return None;
        }
        Some((self.ids.first()?.0, self.ids.last()?.0))
    }

    #[inline]
    pub fn estimate_wait(&self) -> Duration {
        if self.measured_time < MIN_MEASURED_TIME {
            return Duration::ZERO;
        }
        self.measured_time.mul_f64(self.ids.len() as f64 / self.departure_count)
    }
}

#[cfg(test)]
mod tests {
    use porthold_core::{Lsn, Priority};

    use super::*;
    use crate::RequestOptions;

    fn create_route(submitted_at: Instant, timeout_ms: u64) -> Route {
        let deadline = submitted_at + Duration::from_millis(timeout_ms);
        let options = RequestOptions {
            priority: Priority::Demand,
            deadline,
            need_lsn: Lsn(0),
            affinity: None,
        };
        Route {
            options,
            submitted_at,
            attempts: Default::default(),
            failed: Default::default(),
            last_endpoint: 0,
        }
    }

    #[test]
    fn orders_a_burst_by_deadline_and_a_standing_queue_by_arrival() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        let later = start + 2 * MAX_BURST_TIME;
        let routes = [(start, 900), (start, 100), (later, 900), (later, 100)]
            .map(|(time, timeout_ms)| create_route(time, timeout_ms));
        for (id, route) in (0..).zip(&routes) {
            queue.insert_request(id, route, route.submitted_at);
            assert_eq!(queue.get_deadline_range().is_some(), id < 2, "id={id}");
        }
        (0..).zip(&routes).for_each(|(id, route)| queue.insert_request(id, route, later));
        assert_eq!(Vec::from_iter(queue.ids.iter().map(|key| key.1)), [1, 0, 2, 3]);
        (0..).zip(&routes).for_each(|(id, route)| queue.remove_request(id, route));
        assert!(queue.ids.is_empty());
        queue.insert_request(0, &routes[2], later);
        assert!(!queue.is_standing);
    }

    #[test]
    fn keeps_its_rate_only_while_it_refills_soon() {
        let (mut queue, mut now) = (Queue::default(), Instant::now());
        let (route, interval) = (create_route(now, 1000), Duration::from_millis(1));
        (0..500).for_each(|id| queue.insert_request(id, &route, now));
        for id in 0..500 {
            now += interval;
            queue.record_departure(now);
            queue.remove_request(id, &route);
        }
        for (empty_time, expected_ms) in [(MAX_EMPTY_TIME, 99), (2 * MAX_EMPTY_TIME, 0)] {
            now += empty_time;
            (0..100).for_each(|id| queue.insert_request(id, &route, now));
            assert_eq!(queue.estimate_wait().as_millis(), expected_ms, "empty_time={empty_time:?}");
            queue.record_departure(now);
            (0..100).for_each(|id| queue.remove_request(id, &route));
        }
    }
}
