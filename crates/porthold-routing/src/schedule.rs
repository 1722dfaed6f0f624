//! When to look at each request again. It replaces a runtime timer for each request.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// The resolution of Tokio's timers.
const TICK_NANOS: u64 = 1_000_000;

/// Request ids grouped by tick. With 30,000 requests waiting, a binary heap costs so much that an
/// overloaded client cannot recover (`journal/page-fetch-path.md`).
#[derive(Debug)]
pub(crate) struct Schedule {
    origin: Instant,
    ticks: BTreeMap<Instant, Vec<u64>>,
}

impl Schedule {
    pub fn new(origin: Instant) -> Self {
        Self { origin, ticks: BTreeMap::new() }
    }

    #[inline]
    pub fn get_next_due(&self) -> Option<Instant> {
        self.ticks.first_key_value().map(|(tick, _)| *tick)
    }

    /// Adds `id` to the first tick at or after `due`, and returns that tick.
    pub fn insert(&mut self, id: u64, due: Instant) -> Instant {
        let nanos = ((due - self.origin).as_nanos() as u64).next_multiple_of(TICK_NANOS);
        let tick = self.origin + Duration::from_nanos(nanos);
        self.ticks.entry(tick).or_insert_with(|| Vec::with_capacity(32)).push(id);
        tick
    }

    /// Removes the earliest tick that has passed, and returns it with its ids.
    pub fn pop_due(&mut self, now: Instant) -> Option<(Instant, Vec<u64>)> {
        Some(self.ticks.first_entry().filter(|entry| *entry.key() <= now)?.remove_entry())
    }
}
