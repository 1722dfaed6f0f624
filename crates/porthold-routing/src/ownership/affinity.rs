//! One client's choice of a replica for a page: its owner, unless the page is hot or the owner is
//! busy or failing. See `journal/design/affinity.md`.

use std::time::Duration;

use porthold_core::{Lsn, PageId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::Ownership;
use super::circuit_breaker::{CircuitBreaker, FailureCause};
use super::hot_extents::HotExtents;
use super::load_window::LoadWindow;
use super::lsn_history::LsnHistory;

/// A replica whose newest LSN is this far behind another's is bypassed.
const MAX_LAG: Duration = Duration::from_millis(100);
/// A bypassed replica is used again once it is at most this far behind.
const RECOVERED_LAG: Duration = Duration::from_millis(5);

/// A replica's answer to a read that [`AffinityRouter`] has routed.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    /// The LSN of the reply.
    pub lsn: Lsn,
    /// Whether that is the replica's newest LSN, and not one that the read named.
    pub is_newest_lsn: bool,
    /// When the read was sent.
    pub sent_at: Instant,
}

#[derive(Debug, Default)]
struct Replica {
    /// The highest LSN at which it has answered.
    replayed_lsn: Lsn,
    breaker: Option<CircuitBreaker>,
}

/// Routes one client's reads by page. It uses only that client's own history, and every choice
/// affects speed only.
///
/// Replicas are named by index, in the order in which they were added. A method panics on an index
/// that the router does not have.
#[derive(Debug)]
pub struct AffinityRouter {
    ownership: Ownership,
    replicas: Vec<Replica>,
    hot_extents: HotExtents,
    load_window: LoadWindow,
    lsn_history: LsnHistory,
    highest_lsn: Lsn,
    random: SmallRng,
    /// The replicas that the current choice may return, in ascending order.
    candidates: Vec<usize>,
}

impl AffinityRouter {
    /// Creates a router with no replicas. `seed` selects the replicas of hot pages.
    pub fn new(seed: u64) -> Self {
        Self {
            ownership: Ownership::default(),
            replicas: Vec::new(),
            hot_extents: HotExtents::default(),
            load_window: LoadWindow::default(),
            lsn_history: LsnHistory::default(),
            highest_lsn: Lsn(0),
            random: SmallRng::seed_from_u64(seed),
            candidates: Vec::new(),
        }
    }

    /// Adds the replica with `name`, and returns its index.
    pub fn add_replica(&mut self, name: &str) -> usize {
        self.replicas.push(Replica::default());
        self.load_window.add_replica();
        self.ownership.add_member(name)
    }

    /// Chooses the replica for a read of `page` among those that are ready, and counts the read.
    ///
    /// A hot page is cached everywhere, so it stays on `current_index`, the replica of the query's
    /// last step, or else goes to the less loaded of two random replicas. Any other page goes to the
    /// first replica in rank that is under the load bound.
    pub fn choose_replica(
        &mut self,
        page: PageId,
        current_index: Option<usize>,
        now: Instant,
        is_ready: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.collect_candidates(now, is_ready);
        if self.candidates.is_empty() {
            return None;
        }
        self.load_window.trim_reads(self.candidates.len());
        let is_hot = self.hot_extents.record_read(page, self.candidates.len());
        let is_eligible = |index: usize| {
            self.load_window.has_capacity(index) && self.candidates.binary_search(&index).is_ok()
        };
        let index = if !is_hot {
            self.ownership.find_owner(page, is_eligible).expect("a candidate has capacity")
        } else if let Some(index) = current_index.filter(|&index| is_eligible(index)) {
            index
        } else {
            self.draw_less_loaded_candidate()
        };
        self.load_window.record_read(index);
        if let Some(breaker) = &mut self.replicas[index].breaker {
            breaker.record_read(now);
        }
        Some(index)
    }

    /// Sets `candidates` to the ready replicas that are not bypassed, or to all of them if that
    /// leaves none. Refusals by over half of them are ignored: to move that much load would overload
    /// the rest, and add fetches (invariant 14).
    fn collect_candidates(&mut self, now: Instant, is_ready: impl Fn(usize) -> bool) {
        let Self { candidates, replicas, .. } = self;
        candidates.clear();
        candidates.extend((0..replicas.len()).filter(|&index| is_ready(index)));
        let breakers = candidates.iter().filter_map(|&index| replicas[index].breaker.as_ref());
        if breakers.clone().next().is_none() {
            return;
        }
        let refused_count = breakers.filter(|it| it.cause == FailureCause::Refused).count();
        let ignores_refusals = 2 * refused_count > candidates.len();
        let is_available = |&index: &usize| {
            replicas[index].breaker.as_ref().is_none_or(|breaker| {
                breaker.is_probe_due(now)
                    || (ignores_refusals && breaker.cause == FailureCause::Refused)
            })
        };
        if candidates.iter().any(is_available) {
            candidates.retain(is_available);
        }
    }

    fn draw_less_loaded_candidate(&mut self) -> usize {
        let first = self.candidates[self.random.random_range(0..self.candidates.len())];
        let second = self.candidates[self.random.random_range(0..self.candidates.len())];
        std::cmp::min_by_key(first, second, |&index| self.load_window.get_load(index))
    }

    /// Returns the replica for another attempt to read `page`: the first in rank that `is_eligible`
    /// and is not bypassed, or else the first that `is_eligible`.
    pub fn find_successor(
        &self,
        page: PageId,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.ownership
            .find_owner(page, |index| !self.is_bypassed(index) && is_eligible(index))
            .or_else(|| self.ownership.find_owner(page, &is_eligible))
    }

    /// Returns whether replica `index` has failed a read, and has passed no probe since.
    pub fn is_bypassed(&self, index: usize) -> bool {
        self.replicas[index].breaker.is_some()
    }

    /// Returns whether replica `index` has answered a read at `lsn` or above.
    pub fn has_replayed(&self, index: usize, lsn: Lsn) -> bool {
        self.replicas[index].replayed_lsn >= lsn
    }

    /// Returns the highest LSN at which any replica has answered.
    pub fn get_highest_lsn(&self) -> Lsn {
        self.highest_lsn
    }

    /// Records the answer of replica `index`. One that lags is then bypassed, and a bypassed one
    /// that has caught up is used again.
    pub fn record_answer(&mut self, index: usize, answer: Answer, now: Instant) {
        let mut lag = Duration::ZERO;
        if answer.is_newest_lsn {
            lag = self.lsn_history.measure_lag(answer.lsn, answer.sent_at);
            self.lsn_history.record_lsn(answer.lsn, now);
        }
        self.highest_lsn = self.highest_lsn.max(answer.lsn);
        let replica = &mut self.replicas[index];
        replica.replayed_lsn = replica.replayed_lsn.max(answer.lsn);
        if lag > MAX_LAG {
            self.record_failure(index, FailureCause::Stalled, now);
        } else if lag <= RECOVERED_LAG {
            replica.breaker.take_if(|breaker| answer.sent_at > breaker.opened_at);
        }
    }

    /// Bypasses replica `index` until it answers one of the reads that still probe it.
    pub fn record_failure(&mut self, index: usize, cause: FailureCause, now: Instant) {
        let breaker = &mut self.replicas[index].breaker;
        breaker.get_or_insert_with(|| CircuitBreaker::new(cause, now)).cause = cause;
    }
}
