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
    ticks: BTreeMap<u64, (Instant, Vec<u64>)>,
    /// The storage of the last tick that passed.
    pub spare_ids: Vec<u64>,
}

impl Schedule {
    pub fn new(origin: Instant) -> Self {
        Self { origin, ticks: BTreeMap::new(), spare_ids: Vec::new() }
    }

    #[inline]
    pub fn get_next_due(&self) -> Option<Instant> {
        self.ticks.first_key_value().map(|(_, (due, _))| *due)
    }

    /// Adds `id` to the first tick at or after `due`, and returns that tick.
    pub fn insert(&mut self, id: u64, due: Instant) -> u64 {
        let tick = ((due - self.origin).as_nanos() as u64).div_ceil(TICK_NANOS);
        let create_tick = || {
            let due = self.origin + Duration::from_nanos(tick * TICK_NANOS);
            (due, std::mem::take(&mut self.spare_ids))
        };
        self.ticks.entry(tick).or_insert_with(create_tick).1.push(id);
        tick
    }

    /// Removes the earliest tick that has passed, and returns it with its ids.
    pub fn pop_due(&mut self, now: Instant) -> Option<(u64, Vec<u64>)> {
        let earliest = self.ticks.first_entry().filter(|entry| entry.get().0 <= now)?;
        let (tick, (_, ids)) = earliest.remove_entry();
        Some((tick, ids))
    }
}
