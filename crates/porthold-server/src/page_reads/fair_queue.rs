//! The queue in front of a scarce resource: priorities, and a turn for each client. The clients'
//! windows keep it short, and each session bounds its part. See `journal/design/read-scheduler.md`.
//!
//! Every second demand read goes to the client with the earliest deadline instead, so that a client
//! with a backlog can finish it in time. See `journal/design/restart-cpu.md`.

use std::collections::VecDeque;

use porthold_core::{Deadline, Priority};
use tokio::time::Instant;

const PRIORITIES: [Priority; 3] = [Priority::Commit, Priority::Demand, Priority::Prefetch];

/// The items of one client. They keep their order, since its window measures the queue by their latency.
struct Turn<T> {
    client: u64,
    /// Oldest first.
    items: VecDeque<(Deadline, T)>,
    /// The deadline of each item that no later item's precedes. So the first is the earliest of all.
    min_deadlines: VecDeque<Deadline>,
}

impl<T> Turn<T> {
    fn new(client: u64, deadline: Deadline, item: T) -> Self {
        Self { client, items: [(deadline, item)].into(), min_deadlines: [deadline].into() }
    }

    fn push_item(&mut self, deadline: Deadline, item: T) {
        while self.min_deadlines.pop_back_if(|last| *last > deadline).is_some() {}
        self.min_deadlines.push_back(deadline);
        self.items.push_back((deadline, item));
    }

    fn pop_item(&mut self) -> Option<T> {
        let (deadline, item) = self.items.pop_front()?;
        self.min_deadlines.pop_front_if(|first| *first == deadline);
        Some(item)
    }

    fn pop_expired_item(&mut self, now: Instant) -> Option<T> {
        self.items.front().filter(|(deadline, _)| *deadline <= now)?;
        self.pop_item()
    }
}

pub(super) struct FairQueue<T> {
    /// By priority, and then in the order in which they are served. Each has at least one item.
    turns: [VecDeque<Turn<T>>; 3],
    /// Whether the last demand read was chosen by deadline.
    was_chosen_by_deadline: bool,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { turns: Default::default(), was_chosen_by_deadline: false }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.turns.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, client: u64, priority: Priority, deadline: Deadline, item: T) {
        let turns = &mut self.turns[priority as usize];
        match turns.iter_mut().rfind(|turn| turn.client == client) {
            Some(turn) => turn.push_item(deadline, item),
            None => turns.push_back(Turn::new(client, deadline, item)),
        }
    }

    /// Removes the next client's oldest item of the highest priority that has any, if `try_admit`
    /// accepts that priority.
    pub fn pop(&mut self, try_admit: impl FnOnce(Priority) -> bool) -> Option<T> {
        let (turns, priority) =
            self.turns.iter_mut().zip(PRIORITIES).find(|it| !it.0.is_empty())?;
        if !try_admit(priority) {
            return None;
        }
        let mut index = 0;
        if priority == Priority::Demand {
            self.was_chosen_by_deadline = !self.was_chosen_by_deadline;
            if self.was_chosen_by_deadline {
                index = (0..turns.len()).min_by_key(|&index| turns[index].min_deadlines[0])?;
            }
        }
        let item = turns[index].pop_item()?;
        if turns[index].items.is_empty() {
            turns.remove(index);
        } else if index == 0 {
            turns.rotate_left(1);
        }
        Some(item)
    }

    /// Removes each client's oldest items while their deadline has passed.
    pub fn remove_expired(&mut self, now: Instant, mut expire: impl FnMut(T)) {
        for turns in &mut self.turns {
            turns.retain_mut(|turn| {
                while let Some(item) = turn.pop_expired_item(now) {
                    expire(item);
                }
                !turn.items.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn gives_every_second_demand_read_to_the_client_with_the_earliest_deadline() {
        let (mut queue, now) = (FairQueue::default(), Instant::now());
        for index in 0..4 {
            for client in 0..4 {
                let timeout_ms = if (client, index) == (3, 2) { 100 } else { 1000 };
                let deadline = now + Duration::from_millis(timeout_ms);
                queue.push(client, Priority::Demand, deadline, (client, index));
            }
        }
        let items = Vec::from_iter(std::iter::from_fn(|| queue.pop(|_| true)).take(10));
        // Client 3 keeps its order, and takes only its turns once the early deadline is served.
        assert_eq!(items[..6], [(3, 0), (0, 0), (3, 1), (1, 0), (3, 2), (2, 0)]);
        assert_eq!(items[6..], [(3, 3), (0, 1), (1, 1), (2, 1)]);
    }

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
        // Client 1 has the most items for each deadline, so it more often has the earliest.
        assert_eq!((served_counts, expired_count), ([0, 3085, 2915, 1000, 3000], 25_000));
        assert!(queue.is_empty());
    }
}
