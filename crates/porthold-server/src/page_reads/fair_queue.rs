//! The queue in front of a scarce resource: priorities, and a turn for each client. The clients'
//! windows keep it short, and each session bounds its part. See `journal/read-scheduler.md`.

use std::collections::VecDeque;

use porthold_core::{Deadline, Priority};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

const PRIORITIES: [Priority; 3] = [Priority::Commit, Priority::Demand, Priority::Prefetch];

/// The items of one priority.
struct Class<T> {
    /// Each client's items, oldest first, with their deadlines. No queue is empty.
    queues: FxHashMap<u64, VecDeque<(Deadline, T)>>,
    /// The clients of `queues`, in the order of their turns.
    turns: VecDeque<u64>,
}

pub(super) struct FairQueue<T> {
    classes: [Class<T>; 3],
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let create_class = |_| Class { queues: FxHashMap::default(), turns: VecDeque::new() };
        Self { classes: PRIORITIES.map(create_class) }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|class| class.turns.is_empty())
    }

    pub fn push(&mut self, client: u64, priority: Priority, deadline: Deadline, item: T) {
        let class = &mut self.classes[priority as usize];
        let queue = class.queues.entry(client).or_default();
        if queue.is_empty() {
            class.turns.push_back(client);
        }
        queue.push_back((deadline, item));
    }

    /// Removes the next client's oldest item of the highest priority that has any, if `try_admit`
    /// accepts that priority.
    pub fn pop(&mut self, try_admit: impl FnOnce(Priority) -> bool) -> Option<T> {
        let (class, priority) =
            self.classes.iter_mut().zip(PRIORITIES).find(|(class, _)| !class.turns.is_empty())?;
        let client = class.turns.pop_front_if(|_| try_admit(priority))?;
        let queue = class.queues.get_mut(&client).expect("a client with a turn has items");
        let item = queue.pop_front();
        if queue.is_empty() {
            class.queues.remove(&client);
        } else {
            class.turns.push_back(client);
        }
        item.map(|(_, item)| item)
    }

    /// Removes each client's oldest items while their deadline has passed.
    pub fn remove_expired(&mut self, now: Instant, mut expire: impl FnMut(T)) {
        for class in &mut self.classes {
            class.turns.retain(|client| {
                let queue = class.queues.get_mut(client).expect("a client with a turn has items");
                while let Some((_, item)) = queue.pop_front_if(|(deadline, _)| *deadline <= now) {
                    expire(item);
                }
                !queue.is_empty() || class.queues.remove(client).is_none()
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
