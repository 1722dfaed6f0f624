//! The queue in front of a scarce resource: priorities, a turn for each client, and early refusal
//! (invariant 14). It needs no estimate of the resource's capacity. See `journal/read-scheduler.md`.

use std::collections::VecDeque;
use std::time::Duration;

use porthold_core::Priority;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// How long an item may wait while none of its priority was refused lately, which absorbs a burst.
const MAX_BURST_WAIT: Duration = Duration::from_millis(100);
/// How long it may wait otherwise. A primary sends hundreds of fetches at once after any stall.
const MAX_OVERLOAD_WAIT: Duration = Duration::from_millis(30);
/// How long a read may wait if the queue is also rarely empty. A standing queue adds latency and no
/// throughput. Without one, jitter alone would exceed this bound, and refusals would never end.
const MAX_STANDING_WAIT: Duration = Duration::from_millis(4);
const MAX_STANDING_EMPTY_SHARE: f64 = 0.25;
/// The time constant of `empty_share`.
const EMPTY_WINDOW: Duration = Duration::from_millis(50);
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
/// A longer gap between two calls is a pause of the process, which is not overload.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(5);

const PRIORITIES: [Priority; 3] = [Priority::Commit, Priority::Demand, Priority::Prefetch];

/// The items of one priority.
struct Class<T> {
    /// Each client's items, oldest first, and when those that may be refused were queued. No queue is empty.
    queues: FxHashMap<u64, VecDeque<(Option<Duration>, T)>>,
    /// The clients of `queues`, in the order of their turns.
    turns: VecDeque<u64>,
    refused_at: Option<Instant>,
}

pub(super) struct FairQueue<T> {
    classes: [Class<T>; 3],
    /// The time for which the process has run.
    clock: Duration,
    clock_read_at: Instant,
    /// The share of recent time in which no item waited.
    empty_share: f64,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        let create_class =
            |_| Class { queues: FxHashMap::default(), turns: VecDeque::new(), refused_at: None };
        Self {
            classes: PRIORITIES.map(create_class),
            clock: Duration::ZERO,
            clock_read_at: Instant::now(),
            empty_share: 1.0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|class| class.turns.is_empty())
    }

    pub fn push(&mut self, client: u64, priority: Priority, item: T, now: Instant) {
        self.push_item(client, priority, item, true, now);
    }

    /// The caller must bound the number of items that are not refusable.
    pub fn push_item(
        &mut self,
        client: u64,
        priority: Priority,
        item: T,
        is_refusable: bool,
        now: Instant,
    ) {
        self.advance_clock(now);
        let class = &mut self.classes[priority as usize];
        let queue = class.queues.entry(client).or_default();
        if queue.is_empty() {
            class.turns.push_back(client);
        }
        queue.push_back((is_refusable.then_some(self.clock), item));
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

    /// Removes the items that have waited too long. A client within its fair share has none.
    pub fn remove_overdue(&mut self, now: Instant, mut refuse: impl FnMut(T)) {
        self.advance_clock(now);
        for (class, priority) in self.classes.iter_mut().zip(PRIORITIES) {
            let is_overloaded = class.refused_at.is_some_and(|at| now - at < OVERLOAD_MEMORY);
            let max_wait = match priority {
                _ if !is_overloaded => MAX_BURST_WAIT,
                Priority::Demand if self.empty_share < MAX_STANDING_EMPTY_SHARE => {
                    MAX_STANDING_WAIT
                }
                _ => MAX_OVERLOAD_WAIT,
            };
            class.turns.retain(|client| {
                let queue = class.queues.get_mut(client).expect("a client with a turn has items");
                while let Some((_, item)) =
                    queue.pop_front_if(|(at, _)| at.is_some_and(|at| self.clock - at > max_wait))
                {
                    class.refused_at = Some(now);
                    refuse(item);
                }
                !queue.is_empty() || class.queues.remove(client).is_none()
            });
        }
    }

    fn advance_clock(&mut self, now: Instant) {
        let step = (now - self.clock_read_at).min(MAX_CLOCK_STEP);
        self.clock += step;
        self.empty_share +=
            (f64::from(self.is_empty()) - self.empty_share) * step.div_duration_f64(EMPTY_WINDOW);
        self.clock_read_at = self.clock_read_at.max(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    /// Offers each client's items at every step, to a resource that takes 10. Returns the number
    /// served for each in the second of two seconds, and the longest wait in it. Asserts that every
    /// item is served or refused within the wait of a burst, and within 50 ms once overload lasts.
    fn serve_clients(clients: &[(Priority, usize)]) -> (Vec<usize>, Duration) {
        let (mut queue, mut now) = (FairQueue::new(), Instant::now());
        let (mut counts, mut max_wait) = (vec![0; clients.len()], Duration::ZERO);
        let mut pending_count = 0;
        for step in 0..2200 {
            let wait_limit = if step < 1000 { 101 * STEP } else { 50 * STEP };
            for (client, &(priority, count)) in clients.iter().enumerate().filter(|_| step < 2000) {
                pending_count += count;
                (0..count).for_each(|_| queue.push(client as u64, priority, (client, now), now));
            }
            let mut finish_item = |(client, queued_at): (usize, Instant)| {
                assert!(now - queued_at <= wait_limit, "client={client} step={step}");
                pending_count -= 1;
            };
            queue.remove_overdue(now, &mut finish_item);
            let served =
                (0..10).filter_map(|_| queue.pop(|_| true)).inspect(|item| finish_item(*item));
            for (client, queued_at) in served.filter(|_| (1000..2000).contains(&step)) {
                (counts[client], max_wait) = (counts[client] + 1, max_wait.max(now - queued_at));
            }
            now += STEP;
        }
        assert_eq!(pending_count, 0);
        (counts, max_wait)
    }

    #[test]
    fn serves_commits_first_and_shares_the_rest_fairly() {
        use Priority::{Commit, Demand, Prefetch};
        let offered = [(Prefetch, 5), (Demand, 20), (Demand, 6), (Demand, 1), (Commit, 3)];
        assert_eq!(serve_clients(&offered), (vec![0, 3000, 3000, 1000, 3000], 4 * STEP));
        assert_eq!(serve_clients(&[(Commit, 30)]), (vec![10_000], 30 * STEP));
    }

    #[test]
    fn refusals_end_with_the_overload_although_arrivals_come_in_bursts() {
        let (mut queue, mut now, mut last_refusal_step) = (FairQueue::new(), Instant::now(), 0);
        for step in 0..3000 {
            // Twice the capacity, and then 40% of it in bursts that take 8 ms to serve.
            let count = if step < 500 { 20 } else { 80 * usize::from(step % 20 == 0) };
            (0..count).for_each(|_| queue.push(0, Priority::Demand, (), now));
            queue.remove_overdue(now, |()| last_refusal_step = step);
            (0..10).for_each(|_| queue.pop(|_| true).unwrap_or_default());
            now += STEP;
        }
        assert!((499..600).contains(&last_refusal_step), "last_refusal_step={last_refusal_step}");
    }

    #[test]
    fn keeps_an_item_that_is_not_refusable() {
        let (mut queue, mut now, mut refused) = (FairQueue::new(), Instant::now(), Vec::new());
        queue.push(0, Priority::Demand, 0, now);
        queue.push_item(0, Priority::Demand, 1, false, now);
        for _ in 0..1000 {
            now += STEP;
            queue.remove_overdue(now, |item| refused.push(item));
        }
        assert_eq!((refused, queue.pop(|_| true)), (vec![0], Some(1)));
    }

    #[test]
    fn refuses_nothing_of_a_burst_or_after_a_pause() {
        let (mut queue, mut now) = (FairQueue::new(), Instant::now());
        (0..900).for_each(|item| queue.push(0, Priority::Demand, item, now));
        now += Duration::from_secs(10);
        for item in 0..900 {
            queue.remove_overdue(now, |item| panic!("item {item} was refused"));
            assert_eq!(queue.pop(|_| true), Some(item));
            now += STEP / 10;
        }
        assert!(queue.is_empty());
    }
}
