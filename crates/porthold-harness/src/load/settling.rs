//! Paces the resending of commits that have failed with an open outcome.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Commits that one thread resends at once. Without a limit, resends triple the load on an
/// overloaded primary.
const MAX_ACTIVE_COUNT: usize = 128;
/// A commit can be settled only while the primary remembers the ids since its first attempt, which
/// is 133 s at 30,000 commits a second. So one that has waited this long gets a higher limit.
const URGENT_AGE_US: u64 = 10_000_000;
const MAX_URGENT_ACTIVE_COUNT: usize = 16 * MAX_ACTIVE_COUNT;

#[derive(Default)]
pub(super) struct SettlingQueue {
    /// The due time and the key of each waiting commit.
    waiting: BinaryHeap<Reverse<(u64, usize)>>,
    /// Commits that have left `waiting`, and have neither returned to it nor ended.
    active_count: usize,
}

impl SettlingQueue {
    pub fn push_commit(&mut self, key: usize, due_us: u64) {
        self.waiting.push(Reverse((due_us, key)));
    }

    /// Returns the oldest commit, if it may be resent now.
    pub fn peek_next(&self, now_us: u64) -> Option<usize> {
        let &Reverse((due_us, key)) = self.waiting.peek()?;
        let is_urgent = now_us >= due_us + URGENT_AGE_US;
        let limit = if is_urgent { MAX_URGENT_ACTIVE_COUNT } else { MAX_ACTIVE_COUNT };
        (self.active_count < limit).then_some(key)
    }

    /// Counts the commit from [`Self::peek_next`] as active, until [`Self::finish_attempt`].
    pub fn start_attempt(&mut self) {
        self.waiting.pop();
        self.active_count += 1;
    }

    pub fn finish_attempt(&mut self) {
        self.active_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resends_the_oldest_first_and_raises_the_limit_only_for_urgent_commits() {
        let mut queue = SettlingQueue::default();
        (0..3000).rev().for_each(|key| queue.push_commit(key, key as u64));
        let mut start_attempts = |now_us| {
            Vec::from_iter(std::iter::from_fn(|| {
                queue.peek_next(now_us).inspect(|_| queue.start_attempt())
            }))
        };
        assert_eq!(start_attempts(1_000_000), Vec::from_iter(0..128));
        assert_eq!(start_attempts(10_000_199), Vec::from_iter(128..200));
        assert_eq!(start_attempts(20_000_000), Vec::from_iter(200..2048));
        queue.finish_attempt();
        assert_eq!(queue.peek_next(20_000_000), Some(2048));
    }
}
