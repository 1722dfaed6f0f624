//! A capacity in requests a second, with priorities, fair sharing and early refusal.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, Error, Priority, Result};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The queue holds this much work. It bounds the latency that overload adds to admitted requests. See
/// `journal/overload.md`.
const QUEUE_DURATION: Duration = Duration::from_millis(4);
/// A request that others keep overtaking is refused after this long. Commits alone may queue this
/// much work, since a primary sends a burst after any stall.
const MAX_WAIT: Duration = Duration::from_millis(30);
/// Unused capacity is kept for this long. It covers late wakeups of the task that drains the queue.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// Prefetches are served only while all requests together use less than this share of the capacity.
/// A node near its limit answers every request more slowly. See `journal/prewarm.md`.
const PREFETCH_UTILIZATION: f64 = 0.8;
const OVERLOADED: Error = Error::Overloaded { retry_after_ms: 20 };

/// A token bucket with a short queue.
///
/// Higher priorities go first, and the clients of one priority take turns. A full queue refuses the
/// newest request of the client that has queued the most at the lowest priority.
#[derive(Clone, Debug)]
pub struct CapacityLimiter(Option<Arc<Mutex<Bucket>>>);

/// Resolves when a queued request is admitted, or with [`Error::Overloaded`].
#[derive(Debug)]
pub struct Admission(oneshot::Receiver<()>);

impl Future for Admission {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll(context).map_err(|_| OVERLOADED)
    }
}

impl CapacityLimiter {
    /// Creates a limiter of `requests_per_second`, or one that admits everything.
    pub fn new(requests_per_second: Option<f64>) -> Self {
        Self(requests_per_second.map(|rate| {
            let max_tokens = (rate * BURST_DURATION.as_secs_f64()).max(4.0);
            Arc::new(Mutex::new(Bucket {
                rate,
                max_tokens,
                tokens: max_tokens,
                prefetch_tokens: max_tokens / 2.0,
                refilled_at: Instant::now(),
                max_queued: ((rate * QUEUE_DURATION.as_secs_f64()) as usize).max(4),
                max_queued_commits: ((rate * MAX_WAIT.as_secs_f64()) as usize).max(4),
                queued_count: 0,
                queues: Default::default(),
                is_draining: false,
            }))
        }))
    }

    /// Admits a request of `client` at once and returns `None`, or else queues it.
    pub fn submit(&self, client: u64, priority: Priority, deadline: Deadline) -> Option<Admission> {
        let shared = self.0.as_ref()?;
        let mut bucket = shared.lock();
        let now = Instant::now();
        bucket.admit_queued(now);
        // Any request still queued found too few tokens, so this overtakes only lower priorities.
        if bucket.take_token(priority) {
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        bucket.enqueue(client, priority, Waiter { sender, expiry: deadline.min(now + MAX_WAIT) });
        if !std::mem::replace(&mut bucket.is_draining, true) {
            tokio::spawn(drain_queue(shared.clone()));
        }
        Some(Admission(receiver))
    }
}

async fn drain_queue(shared: Arc<Mutex<Bucket>>) {
    loop {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let mut bucket = shared.lock();
        let now = Instant::now();
        bucket.refuse_expired(now);
        bucket.admit_queued(now);
        bucket.is_draining = bucket.queued_count > 0;
        if !bucket.is_draining {
            return;
        }
    }
}

/// Dropping a waiter refuses its request.
#[derive(Debug)]
struct Waiter {
    sender: oneshot::Sender<()>,
    expiry: Instant,
}

/// The waiters of one priority, by client. No client's queue is empty.
#[derive(Debug, Default)]
struct FairQueue {
    clients: BTreeMap<u64, VecDeque<Waiter>>,
    last_served: u64,
}

impl FairQueue {
    fn pop_next(&mut self) -> Option<Waiter> {
        let following = self.clients.range((Excluded(self.last_served), Unbounded));
        self.last_served = *following.chain(&self.clients).next()?.0;
        self.pop_from(self.last_served, VecDeque::pop_front)
    }

    fn pop_excess(&mut self) -> Option<Waiter> {
        let newest_of_longest =
            |waiters: &VecDeque<Waiter>| (waiters.len(), waiters.back().map(|last| last.expiry));
        let client = *self.clients.iter().max_by_key(|(_, waiters)| newest_of_longest(waiters))?.0;
        self.pop_from(client, VecDeque::pop_back)
    }

    fn pop_from(
        &mut self,
        client: u64,
        pop: fn(&mut VecDeque<Waiter>) -> Option<Waiter>,
    ) -> Option<Waiter> {
        let waiters = self.clients.get_mut(&client)?;
        let waiter = pop(waiters);
        if waiters.is_empty() {
            self.clients.remove(&client);
        }
        waiter
    }
}

#[derive(Debug)]
struct Bucket {
    rate: f64,
    max_tokens: f64,
    tokens: f64,
    /// Refilled at `PREFETCH_UTILIZATION` of the rate, and spent by requests of every priority.
    prefetch_tokens: f64,
    refilled_at: Instant,
    max_queued: usize,
    max_queued_commits: usize,
    queued_count: usize,
    /// Indexed by `Priority`.
    queues: [FairQueue; 3],
    is_draining: bool,
}

impl Bucket {
    fn take_token(&mut self, priority: Priority) -> bool {
        // Prefetch leaves half of the burst, so that it never makes a demand read queue.
        let is_available = match priority {
            Priority::Prefetch => {
                self.tokens >= self.max_tokens / 2.0 + 1.0 && self.prefetch_tokens >= 1.0
            }
            _ => self.tokens >= 1.0,
        };
        if is_available {
            self.tokens -= 1.0;
            self.prefetch_tokens = (self.prefetch_tokens - 1.0).max(-self.max_tokens);
        }
        is_available
    }

    fn admit_queued(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let refill = elapsed.as_secs_f64() * self.rate;
        self.tokens = (self.tokens + refill).min(self.max_tokens);
        self.prefetch_tokens =
            (self.prefetch_tokens + refill * PREFETCH_UTILIZATION).min(self.max_tokens / 2.0);
        for priority in [Priority::Commit, Priority::Demand, Priority::Prefetch] {
            while !self.queues[priority as usize].clients.is_empty() && self.take_token(priority) {
                let waiter = self.queues[priority as usize].pop_next().expect("checked above");
                self.queued_count -= 1;
                if waiter.expiry <= now || waiter.sender.send(()).is_err() {
                    self.tokens += 1.0;
                }
            }
        }
    }

    fn enqueue(&mut self, client: u64, priority: Priority, waiter: Waiter) {
        self.queues[priority as usize].clients.entry(client).or_default().push_back(waiter);
        let has_only_commits = self.queues[1..].iter().all(|queue| queue.clients.is_empty());
        let max_queued = if has_only_commits { self.max_queued_commits } else { self.max_queued };
        if self.queued_count < max_queued {
            self.queued_count += 1;
        } else {
            self.queues.iter_mut().rev().find_map(FairQueue::pop_excess);
        }
    }

    fn refuse_expired(&mut self, now: Instant) {
        self.queued_count = 0;
        for queue in &mut self.queues {
            queue.clients.retain(|_, waiters| {
                waiters.retain(|waiter| waiter.expiry > now);
                self.queued_count += waiters.len();
                !waiters.is_empty()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers each client's requests every millisecond for a second, to a capacity of 10,000 a
    /// second, and returns the number admitted for each.
    async fn count_admitted(clients: &[(Priority, usize)]) -> Vec<usize> {
        let limiter = CapacityLimiter::new(Some(10_000.0));
        let mut outcomes = tokio::task::JoinSet::new();
        for _ in 0..1000 {
            let start = Instant::now();
            for (client, &(priority, count)) in clients.iter().enumerate() {
                for _ in 0..count {
                    let admission = limiter.submit(client as u64, priority, start + MAX_WAIT * 9);
                    outcomes.spawn(async move {
                        let outcome = futures::future::OptionFuture::from(admission).await;
                        assert!(start.elapsed() < Duration::from_millis(50));
                        (client, outcome != Some(Err(OVERLOADED)))
                    });
                }
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let mut counts = vec![0; clients.len()];
        for (client, is_admitted) in outcomes.join_all().await {
            counts[client] += usize::from(is_admitted);
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn serves_commits_first_and_shares_the_rest_fairly() {
        use Priority::{Commit, Demand, Prefetch};
        let offered = [(Prefetch, 5), (Demand, 20), (Demand, 6), (Demand, 1), (Commit, 3)];
        let counts = count_admitted(&offered).await;
        assert!(counts[0] < 50, "{counts:?}");
        assert!(counts[1..3].iter().all(|count| (2900..3300).contains(count)), "{counts:?}");
        assert_eq!(counts[3..], [1000, 3000]);
    }

    #[tokio::test(start_paused = true)]
    async fn queues_a_longer_burst_of_commits_than_of_reads() {
        for (priority, expected_count) in [(Priority::Commit, 450), (Priority::Demand, 240)] {
            let limiter = CapacityLimiter::new(Some(10_000.0));
            let submit = |_| limiter.submit(0, priority, Instant::now() + MAX_WAIT);
            let admissions = (0..450).map(submit).map(futures::future::OptionFuture::from);
            let outcomes = futures::future::join_all(Vec::from_iter(admissions)).await;
            let admitted = outcomes.iter().filter(|&outcome| *outcome != Some(Err(OVERLOADED)));
            assert_eq!(admitted.count(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn gives_prefetch_the_spare_capacity_below_its_utilization_limit() {
        let counts = count_admitted(&[(Priority::Prefetch, 30), (Priority::Demand, 4)]).await;
        assert!((3900..4400).contains(&counts[0]), "{counts:?}");
        assert_eq!(counts[1], 4000);
    }
}
