//! Asks for the log's status through the tree, so that the leader answers only the roots.
//!
//! Invariant 9: each hop answers a request only from an upstream request that it sent after that
//! one arrived. A hop that is slow or lost costs time only, since the log is then asked directly.
//!
//! Invariant 12: an end that two histories share does not tell them apart. So the log confirms the
//! parent's history after the child connects, and the child's after the parent accepts it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, EpochId, LogPosition, LogStatus, Lsn, Result};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::link::describe_unexpected;
use crate::pacer::Pacer;
use crate::shared::{Parent, Shared};

/// How long the parent has to answer. Upper levels ask the log first, and so answer the lower ones.
const BASE_HEDGE_DELAY: Duration = Duration::from_millis(20);
const HEDGE_DELAY_PER_LEVEL: Duration = Duration::from_millis(10);
/// A tree that is slow but working gets up to this long, or it would pass its load to the leader.
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The most unanswered requests on one connection.
pub(crate) const MAX_ROUND_COUNT: usize = 64;
/// The most callers that wait for the next request. Further ones ask the log.
const MAX_WAITER_COUNT: usize = 1024;

/// A status, and the id of the epoch of its end.
type Answer = (LogStatus, EpochId);
type Waiter = oneshot::Sender<Answer>;

/// The callers' end of a [`StatusRounds`].
#[derive(Clone)]
pub(crate) struct StatusQueue {
    waiters: mpsc::Sender<Waiter>,
    /// The moving average of the parent's answers.
    latency: Arc<Mutex<Duration>>,
}

/// The status requests of one connection to a parent. Dropping it sends its waiters to the log.
pub(crate) struct StatusRounds {
    queue: mpsc::Receiver<Waiter>,
    /// The send time and the waiters of each unanswered request, oldest first.
    rounds: VecDeque<(Instant, Vec<Waiter>)>,
    latency: Arc<Mutex<Duration>>,
    pacer: Pacer,
}

impl StatusRounds {
    pub fn create() -> (StatusQueue, Self) {
        let ((waiters, queue), latency) = (mpsc::channel(MAX_WAITER_COUNT), Arc::default());
        let callers = StatusQueue { waiters, latency: Arc::clone(&latency) };
        (callers, Self { queue, rounds: VecDeque::new(), latency, pacer: Pacer::new() })
    }

    /// Waits for callers, who all share the one request that must then be sent. Cancel safe.
    pub async fn start_round(&mut self) {
        let mut waiters = Vec::new();
        self.pacer.wait_until_ready().await;
        if self.rounds.len() >= MAX_ROUND_COUNT
            || self.queue.recv_many(&mut waiters, MAX_WAITER_COUNT).await == 0
        {
            return std::future::pending().await;
        }
        self.pacer.record_message();
        self.rounds.push_back((Instant::now(), waiters));
    }

    /// Answers the oldest request. `None` means that the parent could not reach the log.
    pub fn finish_round(&mut self, answer: Option<Answer>) -> Result<()> {
        let (sent_at, waiters) =
            self.rounds.pop_front().ok_or_else(|| describe_unexpected("no status"))?;
        let latency = &mut *self.latency.lock();
        *latency = (3 * *latency + sent_at.elapsed()) / 4;
        for (waiter, answer) in waiters.into_iter().zip(answer.iter().cycle()) {
            waiter.send(answer.clone()).ok();
        }
        Ok(())
    }
}

impl Shared {
    /// Returns a linearizable status, from the parent if it answers in time. That is three times its
    /// usual latency but at most `max_hedge_delay`, and always at least this level's hedge delay.
    pub async fn read_status(
        &self,
        deadline: Deadline,
        max_hedge_delay: Duration,
    ) -> Result<LogStatus> {
        let known_lsn = Lsn(self.known_lsn.load(Ordering::SeqCst));
        let (waiter, answer) = oneshot::channel();
        let parent = self.parent.lock().clone();
        if let Some(Parent { is_history_confirmed, .. }) = &parent
            && !is_history_confirmed.load(Ordering::SeqCst)
        {
            let status = self.read_direct_status(deadline).await?;
            is_history_confirmed.store(true, Ordering::SeqCst);
            return Ok(status);
        }
        let queue = parent.map(|parent| parent.status_queue);
        let status = if let Some(queue) =
            queue.filter(|queue| queue.waiters.try_send(waiter).is_ok())
        {
            let min_delay = BASE_HEDGE_DELAY + HEDGE_DELAY_PER_LEVEL * self.tree.level.into();
            let delay = (3 * *queue.latency.lock()).min(max_hedge_delay).max(min_delay);
            let relayed = async {
                let (status, epoch_id) = answer.await.ok()?;
                // Invariant 12: the log that answered must hold all that this compute has seen.
                let position = LogPosition { epoch_id, lsn: status.end_lsn };
                (status.end_lsn >= known_lsn && self.log.adopt_position(position)).then_some(status)
            };
            self.hedge_status(relayed, delay, deadline).await?
        } else {
            self.read_direct_status(deadline).await?
        };
        self.known_lsn.fetch_max(status.end_lsn.0, Ordering::SeqCst);
        self.divergence.check_result(Ok(status))
    }

    async fn hedge_status(
        &self,
        relayed: impl Future<Output = Option<LogStatus>>,
        delay: Duration,
        deadline: Deadline,
    ) -> Result<LogStatus> {
        let mut relayed = std::pin::pin!(relayed);
        tokio::select! {
            biased;
            status = &mut relayed => return match status {
                Some(status) => Ok(status),
                None => self.read_direct_status(deadline).await,
            },
            () = sleep_until(deadline.min(Deadline::now() + delay)) => {}
        }
        tokio::select! {
            biased;
            Some(status) = relayed => Ok(status),
            status = self.read_direct_status(deadline) => status,
        }
    }

    /// Asks the log itself, which checks this compute's history and updates its lineage.
    pub async fn read_direct_status(&self, deadline: Deadline) -> Result<LogStatus> {
        self.counters.direct_status_reads.fetch_add(1, Ordering::Relaxed);
        let status = self.divergence.check_result(self.log.read_status(deadline).await)?;
        self.known_lsn.fetch_max(status.end_lsn.0, Ordering::SeqCst);
        Ok(status)
    }

    /// Returns the answer to a child's request.
    pub async fn answer_status(&self, deadline: Deadline) -> Option<Answer> {
        let status = self.read_status(deadline, MAX_HEDGE_DELAY).await.ok()?;
        let epoch_id = self.log.get_lineage().find_epoch_id(status.end_lsn).ok()?;
        Some((status, epoch_id))
    }
}
