//! When to look at each request again. It replaces a runtime timer for each request.

use std::collections::BTreeMap;

use tokio::time::Instant;

const TICK_MICROS: u64 = 250;

/// Request ids grouped by tick. With 30,000 requests waiting, a binary heap costs so much that an
/// overloaded client cannot recover (`journal/page-fetch-path.md`).
#[derive(Debug)]
pub(super) struct Schedule {
    origin: Instant,
    ticks: BTreeMap<u64, Vec<u64>>,
}

impl Schedule {
    pub fn new(origin: Instant) -> Self {
        Self { origin, ticks: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.ticks.is_empty()
    }

    /// Adds `id` to the first tick after `due`, and returns that tick.
    pub fn insert(&mut self, id: u64, due: Instant) -> u64 {
        let tick = self.find_tick(due) + 1;
        self.ticks.entry(tick).or_default().push(id);
        tick
    }

    /// Removes the earliest tick that has passed, and returns it with its ids.
    pub fn pop_due(&mut self, now: Instant) -> Option<(u64, Vec<u64>)> {
        let current_tick = self.find_tick(now);
        let earliest = self.ticks.first_entry().filter(|entry| *entry.key() <= current_tick)?;
        Some(earliest.remove_entry())
    }

    fn find_tick(&self, instant: Instant) -> u64 {
        (instant - self.origin).as_micros() as u64 / TICK_MICROS
    }
}
