//! The queue in front of a scarce resource: priorities, and a turn for each client. The clients'
//! windows keep it short, and each session bounds its part. See `journal/design/read-scheduler.md`.

use std::collections::VecDeque;

use porthold_core::{Deadline, Priority};
use tokio::time::Instant;

const PRIORITIES: [Priority; 3] = [Priority::Commit, Priority::Demand, Priority::Prefetch];

/// A client, and its items with their deadlines, oldest first. It has at least one.
type Turn<T> = (u64, VecDeque<(Deadline, T)>);

pub(super) struct FairQueue<T> {
    /// By priority, and then in the order in which they are served.
    turns: [VecDeque<Turn<T>>; 3],
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { turns: Default::default() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.turns.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, client: u64, priority: Priority, deadline: Deadline, item: T) {
        let turns = &mut self.turns[priority as usize];
        match turns.iter_mut().rfind(|turn| turn.0 == client) {
            Some((_, items)) => items.push_back((deadline, item)),
            None => turns.push_back((client, [(deadline, item)].into())),
        }
    }

    /// Removes the next client's oldest item of the highest priority that has any, if `try_admit`
    /// accepts that priority.
    pub fn pop(&mut self, try_admit: impl FnOnce(Priority) -> bool) -> Option<T> {
        let (turns, priority) =
            self.turns.iter_mut().zip(PRIORITIES).find(|it| !it.0.is_empty())?;
        let (client, mut items) = turns.pop_front_if(|_| try_admit(priority))?;
        let (_, item) = items.pop_front()?;
        if !items.is_empty() {
            turns.push_back((client, items));
        }
        Some(item)
    }

    /// Removes each client's oldest items while their deadline has passed.
    pub fn remove_expired(&mut self, now: Instant, mut expire: impl FnMut(T)) {
        for turns in &mut self.turns {
            turns.retain_mut(|(_, items)| {
                while let Some((_, item)) = items.pop_front_if(|(deadline, _)| *deadline <= now) {
                    expire(item);
                }
                !items.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn serves_commits_first_shares_the_rest_fairly_and_expires_the_excess() {
        use Priority::{Commit, Demand, Prefetch};
        const STEP: Duration = Duration::from_millis(1);
        // Each client's items in a step. The resource takes 10.
        let clients = [(Prefetch, 5), (Demand, 20), (Demand, 6), (Demand, 1), (Commit, 3)];
        let (mut queue, mut now) = (FairQueue::default(), Instant::now());
        let (mut served_counts, mut expired_count) = ([0; 5], 0);
        for step in 0..1101 {
            if step < 1000 {
                let deadline = now + 100 * STEP;
                for (client, &(priority, count)) in clients.iter().enumerate() {
                    for _ in 0..count {
                        queue.push(client as u64, priority, deadline, (client, deadline));
                    }
                }
                (0..10).for_each(|_| served_counts[queue.pop(|_| true).unwrap().0] += 1);
            }
            queue.remove_expired(now, |(_, deadline)| {
                assert_eq!(deadline, now);
                expired_count += 1;
            });
            now += STEP;
        }
        assert_eq!((served_counts, expired_count), ([0, 3000, 3000, 1000, 3000], 25_000));
        assert!(queue.is_empty());
    }
}
