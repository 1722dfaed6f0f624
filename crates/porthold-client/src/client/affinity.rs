//! The choice of a read's replica, and hedging past one that stalls.
//! See `journal/design/affinity.md`.

use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::poll_fn;
use porthold_core::{Error, Lsn, PageId};
use porthold_routing::ErrorClass;
use porthold_routing::ownership::{Answer, FailureCause, StepPlan, StepTarget};
use tokio::time::Instant;

use super::attempt::{Attempt, Read};
use super::call::{Route, describe_no_reply};
use super::query::Position;
use super::state::{Response, Shared, State};
use super::timer::run_until;

/// When an unanswered read is first checked for a stalled replica. Each further interval doubles.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(5);
/// The same for a read that is not at its owner, which misses more often. It is above a link's tick interval,
/// so arming its timer makes no system call.
const UNROUTED_CHECK_DELAY: Duration = Duration::from_millis(25);
/// After this, a read on a stalled replica is hedged even with no budget, and any other within it.
const MAX_STALL_TIME: Duration = Duration::from_millis(100);

/// How a query's replica is chosen.
#[derive(Clone, Copy, Debug)]
pub(super) enum Routing {
    /// By the client's [`StepTrials`](porthold_routing::ownership::StepTrials).
    Adaptive,
    /// The query stays on its node while that is ready, and is never hedged.
    Node,
    Key(PageId),
    EachStep,
}

/// Where one read goes.
#[derive(Clone, Copy, Default)]
pub(super) struct ReadPlan {
    /// The node of the first attempt, unless that is the least loaded.
    pub node_index: Option<usize>,
    /// The page whose ranking has the nodes of hedges. Without one, the read is not hedged.
    pub page: Option<PageId>,
    /// Whether the read is at the owner of `page`, so that retries follow its ranking too.
    pub is_routed: bool,
    /// Whether the router has counted the read, and so may be probing its replica.
    pub is_counted: bool,
    pub trial: Option<StepTarget>,
}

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

    fn plan_routed_read(&mut self, page: PageId, current_index: Option<usize>) -> ReadPlan {
        let Self { affinity, nodes, primary_index, .. } = self;
        let is_ready = |index: usize| nodes[index].is_usable() && Some(index) != *primary_index;
        let node_index = affinity.choose_replica(page, current_index, Instant::now(), is_ready);
        ReadPlan { node_index, page: Some(page), is_routed: true, is_counted: true, trial: None }
    }

    #[inline]
    fn plan_keyless_read(&mut self, page: PageId, current_index: Option<usize>) -> ReadPlan {
        let mut plan = ReadPlan { node_index: current_index, ..ReadPlan::default() };
        let mut replica_indexes = (0..self.nodes.len()).filter(|&it| self.is_ready_replica(it));
        if replica_indexes.nth(1).is_none() {
            return plan;
        }
        plan.page = Some(page);
        let StepPlan { target, is_trial } = self.step_trials.plan_step();
        if target == StepTarget::QueryReplica && !is_trial {
            return plan;
        }
        let routed_plan = self.plan_routed_read(page, current_index);
        if target == StepTarget::Owner {
            plan = routed_plan;
        }
        // A hot page, or one of the query's own replica, has one target either way.
        plan.trial = (is_trial && routed_plan.node_index != current_index).then_some(target);
        plan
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
    /// Plans a read that starts with `first_page`. `current_index` answered the query's last read.
    #[inline]
    pub fn plan_read(
        &self,
        routing: Routing,
        first_page: PageId,
        current_index: Option<usize>,
    ) -> ReadPlan {
        let unrouted_plan = ReadPlan { node_index: current_index, ..ReadPlan::default() };
        match routing {
            Routing::Node => unrouted_plan,
            Routing::Adaptive => self.state.lock().plan_keyless_read(first_page, current_index),
            Routing::EachStep => self.state.lock().plan_routed_read(first_page, current_index),
            Routing::Key(key) => {
                let mut state = self.state.lock();
                let node = current_index.and_then(|index| state.nodes.get(index));
                if node.is_some_and(|node| node.is_usable()) {
                    ReadPlan { page: Some(key), is_routed: true, ..unrouted_plan }
                } else {
                    state.plan_routed_read(key, current_index)
                }
            }
        }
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

    /// Records that node `index` gave `answer` to a read that had `plan`.
    pub fn record_answer(&self, plan: ReadPlan, index: usize, answer: Answer) {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.affinity.record_answer(index, answer, now);
        if let Some(target) = plan.trial {
            state.step_trials.record_trial(target, now - answer.sent_at);
        }
    }

    /// Waits for `attempt`, which was sent at `sent_at`, until `read` expires. While its replica stalls, the
    /// read is also sent to the next in rank for `page`. Cancel safe.
    pub async fn wait_with_hedging(
        &self,
        read: &mut Read<'_, impl FnMut(usize)>,
        page: PageId,
        is_routed: bool,
        mut attempt: Attempt<'_>,
        sent_at: Instant,
    ) -> Outcome {
        let deadline = read.expires_at;
        let check_delay = if is_routed { FIRST_CHECK_DELAY } else { UNROUTED_CHECK_DELAY };
        let check_at = deadline.min(sent_at + check_delay);
        if let Some(response) = run_until(check_at, &mut attempt.response).await {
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
            if let Some(outcome) = run_until(check_at, self.wait_for_outcome(&mut hedged)).await {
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
