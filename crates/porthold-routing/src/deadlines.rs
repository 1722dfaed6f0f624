//! The deadlines of many requests, of which almost all are removed before they expire.

use std::collections::{BTreeSet, VecDeque};

use tokio::time::Instant;

/// Identifies a deadline in its [`DeadlineSet`], until it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeadlineKey {
    /// Its position among all that were ever appended.
    Appended(u64),
    /// Its time.
    Sorted(Instant),
}

/// Ids ordered by their deadlines. An id has at most one.
///
/// Requests with equal timeouts arrive in the order of their deadlines. Adding or removing one of those
/// takes constant time, and touches one cache line.
#[derive(Debug, Default)]
pub struct DeadlineSet {
    /// Ascending, with `None` for a removed one. The first is never `None`.
    appended: VecDeque<Option<(Instant, u64)>>,
    /// The position of the first of `appended`, and the time of the last.
    start_position: u64,
    last_time: Option<Instant>,
    sorted: BTreeSet<(Instant, u64)>,
}

impl DeadlineSet {
    /// Adds a deadline that is usually the latest of those that this method has added.
    #[inline]
    pub fn append(&mut self, time: Instant, id: u64) -> DeadlineKey {
        if !self.appended.is_empty() && Some(time) < self.last_time {
            return self.insert(time, id);
        }
        let position = self.start_position + self.appended.len() as u64;
        self.appended.push_back(Some((time, id)));
        self.last_time = Some(time);
        DeadlineKey::Appended(position)
    }

    /// Adds any deadline, in logarithmic time.
    pub fn insert(&mut self, time: Instant, id: u64) -> DeadlineKey {
        self.sorted.insert((time, id));
        DeadlineKey::Sorted(time)
    }

    /// Removes the deadline of `id`, which has `key`.
    #[inline]
    pub fn remove(&mut self, key: DeadlineKey, id: u64) {
        match key {
            DeadlineKey::Appended(position) => {
                self.appended[(position - self.start_position) as usize] = None;
                while self.appended.pop_front_if(|first| first.is_none()).is_some() {
                    self.start_position += 1;
                }
            }
            DeadlineKey::Sorted(time) => {
                self.sorted.remove(&(time, id));
            }
        }
    }

    /// Returns the earliest deadline and its id.
    #[inline]
    pub fn get_first(&self) -> Option<(Instant, u64)> {
        let appended = self.appended.front().copied().flatten();
        match (appended, self.sorted.first()) {
            (Some(appended), Some(&sorted)) => Some(appended.min(sorted)),
            (None, Some(&sorted)) => Some(sorted),
            (appended, None) => appended,
        }
    }

    /// Returns the ids whose deadline is at or before `now`, in no particular order.
    pub fn list_expired_ids(&self, now: Instant) -> impl Iterator<Item = u64> {
        let appended = self.appended.iter().flatten().take_while(move |(time, _)| *time <= now);
        appended.chain(self.sorted.range(..=(now, u64::MAX))).map(|&(_, id)| id)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_a_list_for_deadlines_in_and_out_of_order() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut set = DeadlineSet::default();
        let mut expected: Vec<(Instant, u64, DeadlineKey)> = Vec::new();
        let mut now = Instant::now();
        for id in 0..5000 {
            now += Duration::from_micros(10);
            let time = now + Duration::from_micros(random.random_range(200..230));
            let key = if id % 7 == 0 { set.insert(time, id) } else { set.append(time, id) };
            expected.push((time, id, key));
            while !expected.is_empty() && random.random_bool(expected.len() as f64 / 64.0) {
                let (_, id, key) = expected.swap_remove(random.random_range(0..expected.len()));
                set.remove(key, id);
            }
            let first_time = expected.iter().map(|&(time, ..)| time).min();
            assert_eq!(set.get_first().map(|(time, _)| time), first_time);
            let expired = expected.iter().filter(|(time, ..)| *time <= now);
            let expired_ids = BTreeSet::from_iter(expired.map(|&(_, id, _)| id));
            assert_eq!(BTreeSet::from_iter(set.list_expired_ids(now)), expired_ids);
        }
        for (_, id, key) in expected {
            set.remove(key, id);
        }
        assert!(set.appended.is_empty() && set.sorted.is_empty());
    }
}
