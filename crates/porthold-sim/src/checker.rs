//! Checks what clients sent and were told against the promises.
//!
//! The checker takes only the order of commits from the log. Calls arrive in real-time order,
//! because a run has one thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use porthold_compute::{Position, Transaction, hash_commit_id};
use porthold_core::{CommitId, Error, Lsn, PageId, Record, Result, Retention};
use porthold_memory::MemoryLog;
use rustc_hash::FxHashMap;

use crate::context::{Context, require, trace};
use crate::counting_redo::extend_image;
use crate::model::Model;
use crate::parameters::{MAX_STEP, Parameters};

struct TransactionState {
    transaction: Transaction,
    /// Attempts that are in flight, succeeded or ended with an open outcome.
    live_attempt_count: u32,
    commit_lsn: Option<Lsn>,
    /// What the first attempt must respect.
    first_start: CallStart,
    /// The LSN at which the log says that a check failed.
    conflict_lsn: Option<Lsn>,
}

/// What a call must respect, as of its start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CallStart {
    /// The highest LSN acknowledged to a commit or returned to a `LATEST` read.
    acknowledged_lsn: Lsn,
    /// The highest LSN that this node returned to a `LATEST` or `MIN` read, in any incarnation.
    node_lsn: Lsn,
    /// The log's end `max_staleness` ago.
    stale_lsn: Lsn,
}

impl CallStart {
    /// Drops the bound that only a compute promises.
    pub fn ignore_staleness(&mut self) {
        self.stale_lsn = Lsn(0);
    }
}

pub(crate) struct Checker {
    context: Arc<Context>,
    log: MemoryLog,
    max_staleness: Duration,
    retention_period: Duration,
    model: Model,
    /// The model includes the log through this LSN.
    end_lsn: Lsn,
    /// When each record became durable, oldest first.
    record_times: Vec<(Duration, Lsn)>,
    /// The horizon from each LSN on.
    horizons: BTreeMap<Lsn, Lsn>,
    transactions: FxHashMap<CommitId, TransactionState>,
    /// For each commit of a chain, the commit that must precede it.
    dependencies: FxHashMap<CommitId, CommitId>,
    acknowledged_lsn: Lsn,
    node_lsns: Vec<Lsn>,
    /// The LSN of each acknowledged pin, and the earliest time at which it may expire.
    pins: BTreeMap<u64, (Lsn, Duration)>,
}

impl Checker {
    pub fn new(context: Arc<Context>, log: MemoryLog, parameters: &Parameters) -> Self {
        Self {
            context,
            log,
            max_staleness: parameters.max_staleness,
            retention_period: parameters.retention,
            model: Model::new(&parameters.pages, parameters.fill_seed),
            end_lsn: Lsn(0),
            record_times: Vec::new(),
            horizons: BTreeMap::from([(Lsn(0), Lsn(0))]),
            transactions: FxHashMap::default(),
            dependencies: FxHashMap::default(),
            acknowledged_lsn: Lsn(0),
            node_lsns: vec![Lsn(0); parameters.node_count],
            pins: BTreeMap::new(),
        }
    }

    pub fn model(&self) -> &Model {
        &self.model
    }

    pub fn acknowledged_lsn(&self) -> Lsn {
        self.acknowledged_lsn
    }

    pub fn is_committed(&self, transaction: &Transaction) -> bool {
        let state = self.transactions.get(&hash_commit_id(&transaction.id));
        state.is_some_and(|state| state.commit_lsn.is_some())
    }

    pub fn get_horizon(&self, lsn: Lsn) -> Lsn {
        *self.horizons.range(..=lsn).next_back().expect("LSN 0 has an entry").1
    }

    /// Returns the log's end as of `age` ago.
    pub fn get_past_end_lsn(&self, age: Duration) -> Lsn {
        let now = self.context.now();
        let count = self.record_times.partition_point(|(time, _)| *time + age <= now);
        self.record_times[..count].last().map_or(Lsn(0), |(_, lsn)| *lsn)
    }

    /// Checks the records appended since the last call and applies them to the model.
    pub fn follow_log(&mut self) {
        if self.log.end_lsn() == self.end_lsn {
            return;
        }
        let batch = self.log.read_records(self.end_lsn, Lsn(u64::MAX));
        for record in batch.records() {
            let (lsn, record) = record.expect("the log validated the record");
            match record {
                Record::Commit(commit) if commit.outcome.conflict.is_some() => {
                    self.apply_conflict(commit.outcome.id)
                }
                Record::Commit(commit) => self.apply_commit(lsn, commit.outcome.id),
                Record::Retention(retention) => self.apply_retention(lsn, &retention),
                Record::Epoch(_) => self.context.count("log.epoch"),
            }
            self.end_lsn = lsn;
            self.record_times.push((self.context.now(), lsn));
        }
    }

    fn apply_commit(&mut self, lsn: Lsn, id: CommitId) {
        let context = &self.context;
        let is_ready = (self.dependencies.get(&id))
            .is_none_or(|predecessor| self.transactions[predecessor].commit_lsn.is_some());
        require!(
            context,
            is_ready,
            "a chain committed at lsn={lsn} after an earlier commit failed"
        );
        let Some(state) = self.transactions.get_mut(&id) else {
            return context.report_violation(format!("no client sent the commit at lsn={lsn}"));
        };
        let Transaction { id, operations, .. } = &state.transaction;
        if let Some(first_lsn) = state.commit_lsn.replace(lsn) {
            context.report_violation(format!("at most once: {id:?} is at {first_lsn} and {lsn}"));
        }
        require!(
            context,
            state.conflict_lsn.is_none(),
            "invariant 13: {id:?} commits after a conflict"
        );
        require!(context, state.live_attempt_count > 0, "{id:?} was refused but is at lsn={lsn}");
        match self.model.execute(operations, self.end_lsn) {
            Ok(changed) => {
                trace!(context, "log has {id:?} at lsn={lsn}, changing {:?}", changed.keys());
                self.model.add_versions(lsn, changed);
            }
            Err(index) => context.report_violation(format!(
                "serializability: {id:?} committed at lsn={lsn}, but {:?} fails there",
                operations[index]
            )),
        }
    }

    fn apply_conflict(&mut self, id: CommitId) {
        let (context, lsn) = (&self.context, self.end_lsn);
        let Some(state) = self.transactions.get_mut(&id) else {
            return context.report_violation(format!("no client sent the conflict at lsn={lsn}"));
        };
        let is_first = state.conflict_lsn.replace(lsn).or(state.commit_lsn).is_none();
        require!(
            context,
            is_first,
            "invariant 13: {:?} has a second outcome",
            state.transaction.id
        );
    }

    fn apply_retention(&mut self, lsn: Lsn, retention: &Retention) {
        let (context, horizon) = (&self.context, retention.horizon);
        trace!(context, "log has {retention:?} at lsn={lsn}");
        let previous = self.get_horizon(lsn);
        require!(
            context,
            horizon >= previous,
            "invariant 10: horizon {previous} fell to {horizon}"
        );
        let limit = self.get_past_end_lsn(self.retention_period.saturating_sub(2 * MAX_STEP));
        require!(context, horizon <= limit, "horizon={horizon} passed retained lsn={limit}");
        let live_pins = self.pins.values().filter(|(_, expiry)| *expiry > context.now());
        for pin_lsn in live_pins.map(|pin| pin.0).chain(retention.pins.iter().map(|pin| pin.lsn)) {
            require!(context, horizon <= pin_lsn, "invariant 10: {horizon} passed pin {pin_lsn}");
        }
        if horizon > previous {
            context.count("log.horizon_advanced");
        }
        self.horizons.insert(lsn, horizon);
    }

    pub fn start_call(&self, node_index: usize) -> CallStart {
        CallStart {
            acknowledged_lsn: self.acknowledged_lsn,
            node_lsn: self.node_lsns[node_index],
            stale_lsn: self.get_past_end_lsn(self.max_staleness + 2 * MAX_STEP),
        }
    }

    pub fn add_dependency(&mut self, transaction: &Transaction, predecessor: &Transaction) {
        self.dependencies.insert(hash_commit_id(&transaction.id), hash_commit_id(&predecessor.id));
    }

    /// Records an attempt to commit `transaction`, before it is sent.
    pub fn start_commit(&mut self, node_index: usize, transaction: &Transaction) {
        let start = self.start_call(node_index);
        let state = self.transactions.entry(hash_commit_id(&transaction.id)).or_insert_with(|| {
            TransactionState {
                transaction: transaction.clone(),
                live_attempt_count: 0,
                commit_lsn: None,
                first_start: start,
                conflict_lsn: None,
            }
        });
        state.live_attempt_count += 1;
    }

    pub fn check_commit(&mut self, sent: &Transaction, result: &Result<Lsn>) {
        self.follow_log();
        let (context, id) = (&self.context, &sent.id);
        let state = self.transactions.get_mut(&hash_commit_id(id)).expect("start_commit ran");
        let commit_lsn = state.commit_lsn;
        if sent.operations != state.transaction.operations {
            require!(context, result.is_err(), "{id:?} with other operations gave {result:?}");
            return;
        }
        match *result {
            Ok(lsn) => {
                require!(
                    context,
                    commit_lsn == Some(lsn),
                    "P2: {id:?} was acknowledged at lsn={lsn}, but the log has it at {commit_lsn:?}"
                );
                self.acknowledged_lsn = self.acknowledged_lsn.max(lsn);
                return;
            }
            Err(Error::Unknown(_) | Error::Fenced { .. } | Error::Expired(_)) => return,
            Err(Error::Conflict { operation, lsn }) => {
                let (low, high) = (state.first_start.acknowledged_lsn, self.end_lsn);
                require!(
                    context,
                    (low..=high).contains(&lsn),
                    "invariant 7: {id:?} conflicts at lsn={lsn}, outside {low}..={high}"
                );
                require!(
                    context,
                    commit_lsn.is_none() && state.conflict_lsn == Some(lsn),
                    "invariant 13: {id:?} conflicts at lsn={lsn}, but the log has a conflict at {:?} and a commit at {commit_lsn:?}",
                    state.conflict_lsn
                );
                let expected = self.model.execute(&sent.operations, lsn).err();
                require!(
                    context,
                    expected == Some(operation),
                    "serializability: {id:?} conflicts on operation={operation} at lsn={lsn}, expected {expected:?}"
                );
            }
            Err(Error::Invalid(ref message)) => {
                context.report_violation(format!("valid commit {id:?} was rejected: {message}"));
            }
            Err(_) => {}
        }
        state.live_attempt_count -= 1;
        let is_possible = commit_lsn.is_none() || state.live_attempt_count > 0;
        require!(context, is_possible, "{id:?} gave {result:?}, but is at {commit_lsn:?}");
    }

    /// Checks the LSN that a node chose for `position`.
    pub fn check_position(
        &mut self,
        node_index: usize,
        start: CallStart,
        position: Position,
        lsn: Lsn,
    ) {
        self.follow_log();
        let context = &self.context;
        let end_lsn = self.end_lsn;
        require!(
            context,
            lsn <= end_lsn,
            "invariant 7: lsn={lsn} is above the log's end {end_lsn}"
        );
        let (rule, minimum) = match position {
            Position::At(expected) => {
                return require!(context, lsn == expected, "AT {expected} read at lsn={lsn}");
            }
            Position::Latest => ("linearizability", start.acknowledged_lsn),
            Position::Min(token) if token >= start.stale_lsn => ("P3", token),
            Position::Min(_) => ("max_staleness", start.stale_lsn),
        };
        require!(context, lsn >= minimum, "{rule}: {position:?} read at {lsn}, below {minimum}");
        require!(
            context,
            lsn >= start.node_lsn,
            "P3: a node went from {} to {lsn}",
            start.node_lsn
        );
        self.node_lsns[node_index] = self.node_lsns[node_index].max(lsn);
        if matches!(position, Position::Latest) {
            self.acknowledged_lsn = self.acknowledged_lsn.max(lsn);
        }
    }

    /// Checks that a read at `lsn` was allowed to succeed, wherever its pages were.
    pub fn check_retained(&self, start: CallStart, lsn: Lsn) {
        let horizon = self.get_horizon(start.node_lsn);
        require!(
            self.context,
            lsn >= horizon,
            "invariant 10: read at {lsn} below horizon {horizon}"
        );
    }

    /// Checks bytes that were read from `offset` of `page` at `lsn`.
    pub fn check_slice(&self, lsn: Lsn, page: PageId, offset: usize, page_lsn: Lsn, bytes: &[u8]) {
        let (expected_lsn, image) = self.model.get_version(page, lsn);
        let extended =
            (offset + bytes.len() > image.len()).then(|| extend_image(&self.log, page, lsn, image));
        let image = extended.as_deref().unwrap_or(image);
        require!(
            self.context,
            page_lsn == expected_lsn,
            "P1: page={page} at lsn={lsn} has page_lsn={page_lsn}, expected {expected_lsn}"
        );
        require!(
            self.context,
            image[offset..].starts_with(bytes),
            "P1: page={page} at lsn={lsn} has wrong bytes in {offset}..{}",
            offset + bytes.len()
        );
    }

    /// Checks the error of a read, whose LSN is given if it was fixed.
    pub fn check_read_error(&mut self, lsn: Option<Lsn>, error: &Error) {
        self.follow_log();
        let horizon = self.get_horizon(self.end_lsn);
        let is_allowed = match error {
            Error::Timeout { .. } | Error::Overloaded { .. } | Error::Unavailable(_) => true,
            Error::TooOld { .. } => lsn.is_some_and(|lsn| lsn < horizon),
            _ => false,
        };
        require!(self.context, is_allowed, "read at {lsn:?} with horizon={horizon} gave: {error}");
    }

    /// Records an acknowledged pin, which cannot expire before `expiry`.
    pub fn add_pin(&mut self, id: u64, lsn: Lsn, expiry: Duration) {
        self.follow_log();
        let horizon = self.get_horizon(self.end_lsn);
        let is_valid = lsn >= horizon || expiry <= self.context.now();
        require!(self.context, is_valid, "invariant 10: pin at {lsn} is below horizon {horizon}");
        self.pins.insert(id, (lsn, expiry));
    }

    /// Forgets a pin, before the request to remove it is sent.
    pub fn remove_pin(&mut self, id: u64) {
        self.pins.remove(&id);
    }
}
