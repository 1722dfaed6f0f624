//! Checks that each commit id has one final outcome (invariant 13), and every reply to a commit.

use porthold_compute::{Transaction, hash_commit_id};
use porthold_core::{CommitId, Epoch, Error, Lsn, Outcome, Result};
use rustc_hash::FxHashMap;

use super::Checker;
use crate::context::{require, trace};
use crate::ids::{find_highest_lsn, is_undated, parse_id_lsn, parse_unix_seconds};
use crate::world::format_node_name;

#[derive(Clone)]
struct TransactionState {
    transaction: Transaction,
    first_start: CommitStart,
    /// Attempts that are in flight, returned the outcome or left it open.
    live_attempt_count: u32,
    /// The node of each attempt that may have a record in that node's append queue.
    queued_node_indexes: Vec<usize>,
    record: Option<OutcomeRecord>,
}

/// The record that settles an id.
#[derive(Clone, Copy, Debug)]
struct OutcomeRecord {
    id: CommitId,
    start_lsn: Lsn,
    lsn: Lsn,
    conflict: Option<usize>,
}

/// The state at the start of one attempt.
#[derive(Clone, Copy)]
pub(crate) struct CommitStart {
    node_index: usize,
    acknowledged_lsn: Lsn,
    /// The log's epoch, if this node had opened it.
    writer_epoch: Option<Epoch>,
    has_outcome: bool,
    budget_change_count: u64,
}

#[derive(Default)]
pub(super) struct Outcomes {
    transactions: FxHashMap<CommitId, TransactionState>,
    /// For each commit of a chain, the commit that must precede it.
    dependencies: FxHashMap<CommitId, CommitId>,
    /// Oldest first.
    records: Vec<OutcomeRecord>,
    /// The newest outcomes of the previous history, kept or lost, which clients may send again.
    inherited: Vec<Transaction>,
    /// How many outcomes a primary remembers.
    remembered_count: usize,
    budget_change_count: u64,
}

impl Outcomes {
    pub fn new(remembered_count: usize) -> Self {
        Self { remembered_count, ..Self::default() }
    }

    /// Returns the outcomes through `end_lsn`. Every other id is new again.
    pub fn restore(&self, end_lsn: Lsn) -> Self {
        let records = self.records.iter().copied().filter(|record| record.lsn <= end_lsn);
        let newest = self.records.iter().rev().take(32);
        Self {
            transactions: (records.clone())
                .map(|record| (record.id, self.transactions[&record.id].clone()))
                .collect(),
            records: records.collect(),
            // Clients drop the LSNs that the restore has lost.
            inherited: (newest.map(|record| self.transactions[&record.id].transaction.clone()))
                .filter(|transaction| find_highest_lsn(transaction) <= end_lsn)
                // A commit under the write lock is never sent again.
                .filter(|transaction| !transaction.id.windows(10).any(|it| it == b"write-lock"))
                .collect(),
            ..Self::new(self.remembered_count)
        }
    }

    /// Returns every outcome that the primary on `node_index` may have forgotten, with its LSN.
    /// Records that are not durable yet displace older ones too, and count as `Lsn(u64::MAX)`.
    fn list_forgettable(&self, node_index: usize) -> Vec<(Lsn, &Transaction)> {
        let queued = Vec::from_iter(self.transactions.values().filter_map(|state| {
            let is_queued =
                state.record.is_none() && state.queued_node_indexes.contains(&node_index);
            is_queued.then_some((Lsn(u64::MAX), &state.transaction))
        }));
        let count = (self.records.len() + queued.len()).saturating_sub(self.remembered_count);
        let records = self.records.iter().take(count);
        let durable =
            records.map(|record| (record.lsn, &self.transactions[&record.id].transaction));
        durable.chain(queued.into_iter().filter(|_| count > self.records.len())).collect()
    }
}

impl Checker {
    pub fn has_outcome(&self, transaction: &Transaction) -> bool {
        let state = self.outcomes.transactions.get(&hash_commit_id(&transaction.id));
        state.is_some_and(|state| state.record.is_some())
    }

    pub fn list_inherited_transactions(&self) -> Vec<Transaction> {
        self.outcomes.inherited.clone()
    }

    pub fn add_dependency(&mut self, transaction: &Transaction, predecessor: &Transaction) {
        let [id, predecessor_id] = [transaction, predecessor].map(|sent| hash_commit_id(&sent.id));
        self.outcomes.dependencies.insert(id, predecessor_id);
    }

    /// Records that the process of `node_index` has exited, with its append queue.
    pub fn forget_node(&mut self, node_index: usize) {
        for state in self.outcomes.transactions.values_mut() {
            state.queued_node_indexes.retain(|index| *index != node_index);
        }
    }

    /// Sets whether the log refuses new undated ids.
    pub fn set_id_budget_full(&mut self, is_full: bool) {
        self.outcomes.budget_change_count += u64::from(self.log.is_id_budget_full() != is_full);
        self.log.set_id_budget_full(is_full);
    }

    /// Returns whether the budget for undated ids has had the state `is_full` ever since `start`.
    fn has_budget_stayed(&self, start: CommitStart, is_full: bool) -> bool {
        start.budget_change_count == self.outcomes.budget_change_count
            && self.log.is_id_budget_full() == is_full
    }

    fn find_writer_epoch(&self, node_index: usize) -> Option<Epoch> {
        let status = self.log.get_status();
        (status.writer?.name == format_node_name(node_index)).then_some(status.epoch)
    }

    /// Checks the record of `outcome`, which ends at `lsn`, and applies it to the model.
    pub(super) fn apply_outcome(&mut self, lsn: Lsn, outcome: Outcome) {
        let (context, outcomes) = (&self.context, &self.outcomes);
        let Some(state) = outcomes.transactions.get(&outcome.id) else {
            return context.report_violation(format!("no client sent the commit at lsn={lsn}"));
        };
        let Transaction { id, operations, .. } = &state.transaction;
        if let Some(first) = state.record {
            context.report_violation(format!("invariant 13: {id:?} is at {} and {lsn}", first.lsn));
        }
        let is_ready = outcomes.dependencies.get(&outcome.id).is_none_or(|predecessor| {
            outcomes.transactions[predecessor]
                .record
                .is_some_and(|record| record.conflict.is_none())
        });
        require!(context, is_ready, "a chain continued at lsn={lsn} after a commit failed");
        let highest_lsn = find_highest_lsn(&state.transaction);
        require!(
            context,
            highest_lsn <= self.end_lsn,
            "invariant 15: {id:?} at lsn={lsn} names the later lsn={highest_lsn}"
        );
        let is_over_budget =
            is_undated(&state.transaction) && self.has_budget_stayed(state.first_start, true);
        require!(context, !is_over_budget, "undated {id:?} is at lsn={lsn}, past the budget");
        let conflict = outcome.conflict.map(|index| index as usize);
        let is_possible = state.live_attempt_count > 0;
        require!(context, is_possible, "{id:?} was refused but is at lsn={lsn}");
        let changed = self.model.execute(operations, self.end_lsn);
        let expected = changed.as_ref().err().copied();
        require!(
            context,
            conflict == expected,
            "serializability: {id:?} at lsn={lsn} has conflict={conflict:?}, expected {expected:?}"
        );
        let changed = changed.unwrap_or_default();
        trace!(
            context,
            "log has {id:?} at lsn={lsn}, conflict={conflict:?}, changing {:?}",
            changed.keys()
        );
        self.model.add_versions(lsn, changed);
        let record = OutcomeRecord { id: outcome.id, start_lsn: self.end_lsn, lsn, conflict };
        self.outcomes.records.push(record);
        self.outcomes.transactions.entry(record.id).and_modify(|state| state.record = Some(record));
    }

    /// Records an attempt to commit `transaction`, before it is sent.
    pub fn start_commit(&mut self, node_index: usize, transaction: &Transaction) -> CommitStart {
        let start = CommitStart {
            node_index,
            acknowledged_lsn: self.acknowledged_lsn,
            writer_epoch: self.find_writer_epoch(node_index),
            has_outcome: self.has_outcome(transaction),
            budget_change_count: self.outcomes.budget_change_count,
        };
        let entry = self.outcomes.transactions.entry(hash_commit_id(&transaction.id));
        let state = entry.or_insert_with(|| TransactionState {
            transaction: transaction.clone(),
            first_start: start,
            live_attempt_count: 0,
            queued_node_indexes: Vec::new(),
            record: None,
        });
        state.live_attempt_count += 1;
        state.queued_node_indexes.push(node_index);
        start
    }

    pub fn check_commit(&mut self, start: CommitStart, sent: &Transaction, result: &Result<Lsn>) {
        self.follow_log();
        let (context, id, hash) = (&self.context, &sent.id, hash_commit_id(&sent.id));
        let state = self.outcomes.transactions.get_mut(&hash).expect("start_commit ran");
        let record = state.record;
        if !matches!(result, Err(Error::Unknown(_))) {
            let indexes = &mut state.queued_node_indexes;
            let position = indexes.iter().position(|index| *index == start.node_index);
            position.map(|position| indexes.swap_remove(position));
        }
        if sent.operations != state.transaction.operations {
            let is_refused = !matches!(result, Ok(_) | Err(Error::Conflict { .. }));
            return require!(context, is_refused, "{id:?} with other operations gave {result:?}");
        }
        if !matches!(
            result,
            Ok(_) | Err(Error::Conflict { .. } | Error::Unknown(_) | Error::Fenced { .. })
        ) {
            state.live_attempt_count -= 1;
            let is_possible = state.live_attempt_count > 0 || record.is_none();
            require!(context, is_possible, "{id:?} gave {result:?}, but the log has {record:?}");
        }
        let first_lsn = state.first_start.acknowledged_lsn;
        match *result {
            Ok(lsn) => {
                require!(
                    context,
                    record.is_some_and(|record| (record.lsn, record.conflict) == (lsn, None)),
                    "P2: {id:?} was acknowledged at lsn={lsn}, but the log has {record:?}"
                );
                self.acknowledged_lsn = self.acknowledged_lsn.max(lsn);
            }
            Err(Error::Conflict { operation, lsn }) => {
                require!(
                    context,
                    record.is_some_and(
                        |record| (record.start_lsn, record.conflict) == (lsn, Some(operation))
                    ),
                    "invariant 13: {id:?} gave {result:?}, but the log has {record:?}"
                );
                require!(
                    context,
                    lsn >= first_lsn,
                    "invariant 7: {id:?} conflicts at lsn={lsn}, below {first_lsn}"
                );
            }
            Err(Error::Expired(_)) => self.check_expiry(start, sent),
            Err(Error::IdBudgetFull) => {
                let is_allowed = is_undated(sent)
                    && !self.has_budget_stayed(start, false)
                    && !self.is_outcome_known(start);
                require!(context, is_allowed, "{id:?} was refused for the id budget without cause");
            }
            Err(Error::Diverged(_)) => {
                require!(context, self.is_replaced(), "{id:?} gave {result:?} with no restore");
            }
            Err(Error::Invalid(_)) if find_highest_lsn(sent) > self.end_lsn => {
                context.count("refused.unissued_lsn");
            }
            Err(Error::Invalid(ref message)) => {
                context.report_violation(format!("valid commit {id:?} was rejected: {message}"));
            }
            Err(_) => {}
        }
        let later_count = |record: OutcomeRecord| {
            self.outcomes.records.iter().rev().take_while(|later| later.lsn > record.lsn).count()
        };
        if start.has_outcome && record.map(later_count) >= Some(self.outcomes.remembered_count) {
            let event = if is_undated(sent) { "forgotten.undated" } else { "forgotten.dated" };
            self.context.count_outcome(event, result);
        }
    }

    /// Returns whether the attempt's node had the id's outcome, which a deposed primary may lack.
    fn is_outcome_known(&self, start: CommitStart) -> bool {
        let epoch = self.find_writer_epoch(start.node_index);
        start.has_outcome && epoch.is_some() && epoch == start.writer_epoch
    }

    /// Checks that the node may have forgotten an outcome that an earlier attempt could be.
    fn check_expiry(&self, start: CommitStart, sent: &Transaction) {
        let (context, id, seconds) = (&self.context, &sent.id, parse_unix_seconds(sent));
        let forgettable = self.outcomes.list_forgettable(start.node_index);
        let is_too_old = |(lsn, other): &(Lsn, &Transaction)| {
            sent.since.is_some_and(|since| since < *lsn)
                || parse_id_lsn(sent).is_some_and(|id_lsn| id_lsn < *lsn)
                || (seconds.is_some() && seconds <= parse_unix_seconds(other))
        };
        require!(context, forgettable.iter().any(is_too_old), "{id:?} expired, but is not too old");
        let is_remembered =
            self.is_outcome_known(start) && forgettable.iter().all(|(_, other)| other.id != id);
        require!(context, !is_remembered, "{id:?} expired, but its outcome is remembered");
        let is_searchable = self.is_outcome_known(start) && self.is_outcome_searchable(sent);
        require!(context, !is_searchable, "{id:?} expired, but the log keeps its outcome");
        let event = match (sent.since, parse_id_lsn(sent)) {
            (Some(_), _) => "expired.since",
            (None, Some(_)) => "expired.lsn_id",
            (None, None) => "expired.uuid_v7",
        };
        context.count(event);
    }

    /// Returns whether the outcome of `sent` is among those that the log must keep.
    fn is_outcome_searchable(&self, sent: &Transaction) -> bool {
        let Outcomes { records, transactions, .. } = &self.outcomes;
        let newest_first = records.iter().rev().map(|record| &transactions[&record.id].transaction);
        let dated = newest_first.filter(|transaction| !is_undated(transaction));
        let mut searchable = dated.take(self.log.get_options().dated_id_limit);
        is_undated(sent) || searchable.any(|transaction| transaction.id == sent.id)
    }
}
