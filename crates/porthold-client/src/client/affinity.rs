//! Reads that are routed by a page: the choice of the replica, and hedging past one that stalls.
//! See `journal/design/affinity.md`.

use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::poll_fn;
use porthold_core::{Error, Lsn, PageId};
use porthold_routing::ErrorClass;
use porthold_routing::ownership::{Answer, FailureCause};
use tokio::time::{Instant, timeout_at};

use super::attempt::{Attempt, Read};
use super::call::{Route, describe_no_reply};
use super::query::Position;
use super::state::{Response, Shared, State};

/// When an unanswered read is first checked for a stalled replica. Each further interval doubles.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(5);
/// After this, a read on a stalled replica is hedged even with no budget, and any other within it.
const MAX_STALL_TIME: Duration = Duration::from_millis(100);

/// The attempt that ended a read's wait.
pub(super) struct Outcome {
    pub node_index: usize,
    /// The session's token when the attempt was sent.
    pub token: Lsn,
    pub response: Response,
}

/// The replica for a read's next attempt.
#[derive(Clone, Copy)]
pub(super) struct Successor {
    pub index: usize,
    /// Whether it has lately failed reads too.
    pub is_bypassed: bool,
}

/// The unanswered attempts of a hedged read, oldest first. They are on different nodes.
struct HedgedAttempts<'a> {
    attempts: Vec<Attempt<'a>>,
    /// Also has the nodes whose attempts have failed.
    tried_indexes: Vec<usize>,
    last_sent_at: Instant,
}

impl State {
    fn is_ready_replica(&self, index: usize) -> bool {
        self.nodes[index].is_usable() && Some(index) != self.primary_index
    }

    /// Bypasses node `index` if `error` is about that node. A timeout may be about the read's LSN.
    fn record_refusal(&mut self, index: usize, error: &Error) {
        if matches!(error, Error::Overloaded { .. } | Error::Unavailable(_)) {
            self.affinity.record_failure(index, FailureCause::Refused, Instant::now());
        }
    }

    /// Returns whether node `index` may be unable to answer a read that needs `required_lsn`, and has
    /// been unanswered since `checked_at`. Otherwise it waits for a fetch, as another node would.
    fn is_stalled(
        &self,
        index: usize,
        required_lsn: Lsn,
        checked_at: Instant,
        now: Instant,
    ) -> bool {
        !self.affinity.has_replayed(index, required_lsn)
            || !self.endpoints.has_progress_since(index, checked_at)
            || self.endpoints.is_slow(index, now)
    }
}

impl Shared {
    /// Returns the replica for the first attempt of a read that is routed by `page`, if any is ready.
    /// `current_index` answered the query's last read.
    pub fn choose_replica(&self, page: PageId, current_index: Option<usize>) -> Option<usize> {
        let State { affinity, nodes, primary_index, .. } = &mut *self.state.lock();
        let is_ready = |index: usize| nodes[index].is_usable() && Some(index) != *primary_index;
        affinity.choose_replica(page, current_index, Instant::now(), is_ready)
    }

    pub fn is_node_usable(&self, index: usize) -> bool {
        self.state.lock().nodes.get(index).is_some_and(|node| node.is_usable())
    }

    /// Records that node `failed_index` failed a read of `page` with `error`, and returns the next
    /// replica in rank.
    pub fn choose_successor(
        &self,
        page: PageId,
        failed_index: usize,
        error: &Error,
    ) -> Option<Successor> {
        let mut state = self.state.lock();
        state.record_refusal(failed_index, error);
        let is_eligible = |index| index != failed_index && state.is_ready_replica(index);
        let index = state.affinity.find_successor(page, is_eligible)?;
        Some(Successor { index, is_bypassed: state.affinity.is_bypassed(index) })
    }

    /// Records that node `index` answered a read at `position`, sent at `sent_at`, with `lsn`.
    pub fn record_answer(&self, index: usize, position: Position, lsn: Lsn, sent_at: Instant) {
        let is_newest_lsn = !matches!(position, Position::At(_));
        let answer = Answer { lsn, is_newest_lsn, sent_at };
        self.state.lock().affinity.record_answer(index, answer, Instant::now());
    }

    /// Waits for `attempt`, which was sent at `sent_at`. While its replica stalls, the read is also
    /// sent to the next in rank for `page`. Cancel safe.
    pub async fn wait_with_hedging(
        &self,
        read: &mut Read<'_, impl FnMut(usize)>,
        page: PageId,
        mut attempt: Attempt<'_>,
        sent_at: Instant,
        deadline: Instant,
    ) -> Outcome {
        let check_at = deadline.min(sent_at + FIRST_CHECK_DELAY);
        if let Ok(response) = timeout_at(check_at, &mut attempt.response).await {
            return Outcome { node_index: attempt.node_index, token: attempt.token, response };
        }
        // The box keeps the future of every read small.
        Box::pin(self.hedge_read(read, page, attempt, sent_at, deadline)).await
    }

    async fn hedge_read<'a>(
        &'a self,
        read: &mut Read<'_, impl FnMut(usize)>,
        page: PageId,
        attempt: Attempt<'a>,
        sent_at: Instant,
        deadline: Instant,
    ) -> Outcome {
        let Attempt { node_index, token, .. } = attempt;
        let required_lsn = match read.position {
            Position::Session => token,
            Position::Latest => token.max(self.state.lock().affinity.get_highest_lsn()),
            Position::At(lsn) => lsn,
        };
        let mut hedged = HedgedAttempts {
            attempts: vec![attempt],
            tried_indexes: vec![node_index],
            last_sent_at: sent_at,
        };
        let mut checked_at = sent_at;
        let mut check_delay = FIRST_CHECK_DELAY;
        loop {
            let now = Instant::now();
            if now >= deadline {
                let error = describe_no_reply(self.state.lock().endpoints.get_name(node_index));
                return Outcome { node_index, token, response: Response::Lost(error) };
            }
            let is_stalled = {
                let state = self.state.lock();
                let mut indexes = hedged.attempts.iter().map(|attempt| attempt.node_index);
                indexes.all(|index| state.is_stalled(index, required_lsn, checked_at, now))
            };
            self.send_hedge(read, page, &mut hedged, is_stalled, now);
            checked_at = now;
            check_delay *= 2;
            let check_at = deadline.min(now + check_delay);
            if let Ok(outcome) = timeout_at(check_at, self.wait_for_outcome(&mut hedged)).await {
                return outcome;
            }
        }
    }

    /// Sends `read` to the next untried replica in rank, if it has waited long enough and the hedge
    /// budget allows it. `is_stalled` applies to the replicas of all unanswered attempts.
    fn send_hedge<'a>(
        &'a self,
        read: &mut Read<'_, impl FnMut(usize)>,
        page: PageId,
        hedged: &mut HedgedAttempts<'a>,
        is_stalled: bool,
        now: Instant,
    ) {
        let mut state = self.state.lock();
        let is_eligible =
            |index| !hedged.tried_indexes.contains(&index) && state.is_ready_replica(index);
        let Some(index) = state.affinity.find_successor(page, is_eligible) else { return };
        let stall_time = now - hedged.last_sent_at;
        // If every replica is distant, the wait is no sign of a stall.
        if stall_time < state.endpoints.get_switch_delay(index, now) {
            return;
        }
        let is_overdue = stall_time >= MAX_STALL_TIME.min((read.deadline - now) / 2);
        let is_allowed = if is_stalled {
            is_overdue || state.endpoints.try_hedge()
        } else {
            // Either the replica is cut off from the page service, or that is overloaded.
            is_overdue && hedged.tried_indexes.len() == 1 && state.endpoints.try_hedge()
        };
        if !is_allowed {
            return;
        }
        drop(state);
        let reserve =
            self.reserve_node(Route::Node(index), read.estimate_request_bytes(), read.deadline);
        hedged.tried_indexes.push(index);
        if let Some(Ok(reservation)) = reserve.now_or_never()
            && let Ok(attempt) = read.send_attempt(reservation)
        {
            hedged.attempts.push(attempt);
            hedged.last_sent_at = now;
            self.state.lock().statistics.hedge_count += 1;
        }
    }

    /// Waits for an answer, a final error or the failure of the last attempt. The replicas whose
    /// attempts an answer overtakes are then bypassed. Cancel safe.
    async fn wait_for_outcome(&self, hedged: &mut HedgedAttempts<'_>) -> Outcome {
        loop {
            let (attempt_index, response) = poll_fn(|context| {
                for (attempt_index, attempt) in hedged.attempts.iter_mut().enumerate() {
                    if let Poll::Ready(response) = attempt.response.poll_unpin(context) {
                        return Poll::Ready((attempt_index, response));
                    }
                }
                Poll::Pending
            })
            .await;
            let Attempt { node_index, token, .. } = hedged.attempts.remove(attempt_index);
            let mut state = self.state.lock();
            if let Response::Refused(error) | Response::Lost(error) = &response {
                if ErrorClass::from(error).is_retryable() && !hedged.attempts.is_empty() {
                    state.record_refusal(node_index, error);
                    continue;
                }
            } else {
                for attempt in &hedged.attempts[..attempt_index] {
                    let cause = FailureCause::Stalled;
                    state.affinity.record_failure(attempt.node_index, cause, Instant::now());
                }
            }
            return Outcome { node_index, token, response };
        }
    }
}
