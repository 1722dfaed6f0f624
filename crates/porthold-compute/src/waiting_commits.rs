//! The commits in the inbox that the sequencer has seen, and cannot run yet.
//!
//! One with a short timeout overtakes those with a long one, unless it is ordered after one of them.

use std::collections::BTreeMap;

use porthold_core::Epoch;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::inbox::ReplySender;
use crate::sequencer::PreparedCommit;

/// Names a queued commit. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(pub Epoch, pub u64);

/// A summary of [`WaitingCommits`] that is not empty.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub oldest_queued_at: Instant,
    /// An estimate of their records' length.
    pub record_bytes: usize,
}

pub(crate) struct WaitingCommit {
    pub commit: PreparedCommit,
    pub sender: ReplySender,
    queued_at: Instant,
}

#[derive(Default)]
pub(crate) struct WaitingCommits {
    urgent: BTreeMap<Ticket, Box<WaitingCommit>>,
    /// Those with a long timeout, and their successors in a [`CommitOrder`](crate::CommitOrder).
    bulk: BTreeMap<Ticket, Box<WaitingCommit>>,
    /// The number of commits in `bulk`, for each `order_id` that has some.
    bulk_counts: FxHashMap<u64, usize>,
    pub memory_bytes: usize,
    record_bytes: usize,
}

impl WaitingCommits {
    fn is_bulk(&self, commit: &PreparedCommit) -> bool {
        commit.has_long_timeout
            || commit.order_id.is_some_and(|order_id| self.bulk_counts.contains_key(&order_id))
    }

    /// Returns whether a waiting commit must run before `commit`.
    pub fn has_predecessor(&self, commit: &PreparedCommit) -> bool {
        !self.urgent.is_empty() || (!self.bulk.is_empty() && self.is_bulk(commit))
    }

    pub fn push_commit(&mut self, commit: PreparedCommit, sender: ReplySender) {
        self.memory_bytes += commit.estimate_memory_bytes();
        self.record_bytes += commit.transaction.estimate_record_bytes();
        let is_bulk = self.is_bulk(&commit);
        if let Some(order_id) = commit.order_id.filter(|_| is_bulk) {
            *self.bulk_counts.entry(order_id).or_default() += 1;
        }
        let commits = if is_bulk { &mut self.bulk } else { &mut self.urgent };
        let queued_at = Instant::now();
        commits.insert(commit.ticket, Box::new(WaitingCommit { commit, sender, queued_at }));
    }

    /// Removes the commit that runs next. That is a bulk one only if `allows_bulk`.
    pub fn pop_commit(&mut self, allows_bulk: bool) -> Option<Box<WaitingCommit>> {
        let first_bulk = self.bulk.keys().next().filter(|_| allows_bulk);
        self.remove_commit(*self.urgent.keys().next().or(first_bulk)?)
    }

    pub fn remove_commit(&mut self, ticket: Ticket) -> Option<Box<WaitingCommit>> {
        let waiting = self.urgent.remove(&ticket).or_else(|| self.remove_bulk_commit(ticket))?;
        self.memory_bytes -= waiting.commit.estimate_memory_bytes();
        self.record_bytes -= waiting.commit.transaction.estimate_record_bytes();
        Some(waiting)
    }

    fn remove_bulk_commit(&mut self, ticket: Ticket) -> Option<Box<WaitingCommit>> {
        let waiting = self.bulk.remove(&ticket)?;
        if let Some(order_id) = waiting.commit.order_id {
            let count = self.bulk_counts.get_mut(&order_id).expect("the commit was counted");
            *count -= 1;
            if *count == 0 {
                self.bulk_counts.remove(&order_id);
            }
        }
        Some(waiting)
    }

    pub fn get_backlog(&self) -> Option<Backlog> {
        let firsts = self.urgent.values().take(1).chain(self.bulk.values().take(1));
        let oldest_queued_at = firsts.map(|waiting| waiting.queued_at).min()?;
        Some(Backlog { oldest_queued_at, record_bytes: self.record_bytes })
    }
}
