//! Chooses which of a node's connections takes the next batch. See `journal/design/tagged-requests.md`.
//!
//! Each is served by one worker, and the workers differ in spare time. A connection keeps its turn
//! unless it answers much later than the average, so a busier worker gets fewer batches.

use std::time::Duration;

use tokio::time::Instant;

pub(super) const MAX_CONNECTIONS: usize = 16;
/// A batch of misses has no prompt reply, and must not dominate the average.
const MAX_SAMPLE: Duration = Duration::from_millis(2);
const AVERAGED_SAMPLES: u32 = 32;
/// A connection is slow at this many times the average delay. While it stays in use, the replies of
/// its misses share packets with those of its next batches.
const SLOW_FACTOR: u32 = 2;
/// Ends a turn whose delays are steady. Clients that meet on one worker build up a backlog for as long
/// as their turns last. See `journal/design/serving-path-packets.md`.
const MAX_TURN_BATCHES: u32 = 16;

#[derive(Default)]
pub(super) struct Rotation {
    /// Whether a batch that follows an unanswered one goes to the next connection, so that one client
    /// can keep several workers busy.
    pub spreads_batches: bool,
    /// The connection that took the last batch.
    pub index: usize,
    /// Its last delay in this turn, from a write to the next input.
    last_delay: Duration,
    turn_batch_count: u32,
    mean_delay: Duration,
    /// Each connection's oldest write that no input has followed.
    written_at: [Option<Instant>; MAX_CONNECTIONS],
}

impl Rotation {
    /// Returns which of `count` connections is written at `now`, unless none `is_writable`.
    pub fn select_connection(
        &mut self,
        count: usize,
        now: Instant,
        mut is_writable: impl FnMut(usize) -> bool,
    ) -> Option<usize> {
        let wait = self.written_at[self.index].map_or(Duration::ZERO, |time| now - time);
        let is_slow = wait.max(self.last_delay) > SLOW_FACTOR * self.mean_delay;
        let would_queue = self.spreads_batches && self.is_batch_unanswered();
        let is_turn_over = is_slow || would_queue || self.turn_batch_count >= MAX_TURN_BATCHES;
        let first = self.index + usize::from(is_turn_over);
        let index = (first..count).chain(0..first).find(|&index| is_writable(index))?;
        if std::mem::replace(&mut self.index, index) != index {
            self.last_delay = Duration::ZERO;
            self.turn_batch_count = 0;
        }
        self.turn_batch_count = self.turn_batch_count.saturating_add(1);
        self.written_at[index].get_or_insert(now);
        Some(index)
    }

    /// Returns whether no input has followed the last write on its connection.
    pub fn is_batch_unanswered(&self) -> bool {
        self.written_at[self.index].is_some()
    }

    /// Records input that connection `index` had by `now`.
    pub fn record_input(&mut self, index: usize, now: Instant) {
        let Some(written_at) = self.written_at[index].take_if(|time| *time < now) else { return };
        let delay = (now - written_at).min(MAX_SAMPLE);
        self.mean_delay = (self.mean_delay * (AVERAGED_SAMPLES - 1) + delay) / AVERAGED_SAMPLES;
        if index == self.index {
            self.last_delay = delay;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_a_slow_connection_fewer_batches_and_a_blocked_one_none() {
        let (mut rotation, mut now) = (Rotation::default(), Instant::now());
        let mut batch_counts = [0; 4];
        for batch_number in 0..10_000 {
            let previous_index = rotation.index;
            let index = rotation.select_connection(4, now, |index| index != 3).unwrap();
            assert!(batch_number == 0 || (previous_index, index) != (0, 0), "batch {batch_number}");
            batch_counts[index] += 1;
            now += Duration::from_micros([500, 100, 100][index] + batch_number * 37 % 200);
            rotation.record_input(index, now);
        }
        let [slow, first, second, blocked] = batch_counts;
        assert!(slow > 0 && slow < first.min(second) && blocked == 0, "{batch_counts:?}");
        assert_eq!(rotation.select_connection(4, now, |_| false), None);
    }

    #[test]
    fn a_turn_ends_when_a_batch_would_queue_behind_another() {
        let mut rotation = Rotation { spreads_batches: true, ..Rotation::default() };
        rotation.mean_delay = Duration::from_micros(500);
        let mut now = Instant::now();
        for _ in 0..10 {
            assert_eq!(rotation.select_connection(4, now, |_| true), Some(0));
            now += Duration::from_micros(500);
            rotation.record_input(0, now);
        }
        let indexes = [(); 4].map(|()| rotation.select_connection(4, now, |_| true));
        assert_eq!(indexes, [0, 1, 2, 3].map(Some));
    }

    #[test]
    fn shares_batches_equally_among_connections_with_a_steady_delay() {
        let (mut rotation, mut now) = (Rotation::default(), Instant::now());
        let mut batch_counts = [0; 4];
        for _ in 0..10_000 {
            let index = rotation.select_connection(4, now, |_| true).unwrap();
            batch_counts[index] += 1;
            now += Duration::from_micros(500);
            rotation.record_input(index, now);
        }
        assert!(batch_counts.iter().all(|count| (2450..2550).contains(count)), "{batch_counts:?}");
    }
}
