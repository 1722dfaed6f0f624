//! Checks what clients sent and were told against the promises.
//!
//! The checker takes only the order of commits from the log. Calls arrive in real-time order,
//! because a run has one thread.

mod outcomes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use porthold_compute::Position;
use porthold_core::{Error, LogBatch, LogService, Lsn, PageId, Record, Retention};
use porthold_memory::MemoryLog;

pub(crate) use self::outcomes::CommitStart;
use self::outcomes::Outcomes;
use crate::context::{Context, require, trace};
use crate::counting_redo::extend_image;
use crate::model::Model;
use crate::parameters::{MAX_STEP, Parameters};

/// What a call must respect, as of its start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CallStart {
    /// The highest LSN acknowledged to a commit or returned to a `LATEST` read.
    acknowledged_lsn: Lsn,
    /// The highest LSN that this node returned to a `LATEST` or `MIN` read, in any incarnation.
    node_lsn: Lsn,
    /// The log's end `max_staleness` ago.
    stale_lsn: Lsn,
    /// How long ago this history was replaced, if it was.
    replacement_age: Option<Duration>,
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
    outcomes: Outcomes,
    replaced_at: Option<Duration>,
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
            outcomes: Outcomes::new(parameters.log_options.commit_id_limit),
            replaced_at: None,
            acknowledged_lsn: Lsn(0),
            node_lsns: vec![Lsn(0); parameters.node_count],
            pins: BTreeMap::new(),
        }
    }

    /// Ends this history, and returns the checker of `log`, which shares it through `end_lsn`.
    pub fn restore(&mut self, log: MemoryLog, end_lsn: Lsn) -> Self {
        self.replaced_at = Some(self.context.now());
        let mut model = self.model.clone();
        model.truncate_versions(end_lsn);
        Self {
            context: self.context.clone(),
            log,
            model,
            end_lsn,
            record_times: self
                .record_times
                .iter()
                .copied()
                .filter(|(_, lsn)| *lsn <= end_lsn)
                .collect(),
            horizons: self
                .horizons
                .range(..=end_lsn)
                .map(|(lsn, horizon)| (*lsn, *horizon))
                .collect(),
            outcomes: self.outcomes.restore(end_lsn),
            replaced_at: None,
            acknowledged_lsn: self.acknowledged_lsn.min(end_lsn),
            node_lsns: self.node_lsns.iter().map(|lsn| end_lsn.min(*lsn)).collect(),
            pins: BTreeMap::new(),
            ..*self
        }
    }

    pub fn is_replaced(&self) -> bool {
        self.replaced_at.is_some()
    }

    pub fn model(&self) -> &Model {
        &self.model
    }

    pub fn acknowledged_lsn(&self) -> Lsn {
        self.acknowledged_lsn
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
        while self.end_lsn < self.log.end_lsn() {
            self.apply_batch(&self.log.read_records(self.end_lsn, Lsn(u64::MAX)));
        }
    }

    pub fn is_in_gap(&self, lsn: Lsn) -> bool {
        let lineage = self.log.get_lineage();
        lineage.gaps().as_slice().iter().any(|gap| gap.after_lsn < lsn && lsn <= gap.through_lsn)
    }

    fn apply_batch(&mut self, batch: &LogBatch) {
        for record in batch.records() {
            let (lsn, record) = record.expect("the log validated the record");
            match record {
                Record::Commit(commit) => self.apply_outcome(lsn, commit.outcome),
                Record::Retention(retention) => self.apply_retention(lsn, &retention),
                Record::Epoch(_) => self.context.count("log.epoch"),
            }
            self.end_lsn = lsn;
            self.record_times.push((self.context.now(), lsn));
        }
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
            replacement_age: self.replaced_at.map(|time| self.context.now() - time),
        }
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
        if let Some(age) = start.replacement_age {
            let is_allowed =
                matches!(position, Position::Min(_)) && age <= self.max_staleness + 2 * MAX_STEP;
            require!(
                context,
                is_allowed,
                "invariant 12: {position:?} read {age:?} after a restore"
            );
        }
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

    /// Checks that a compute was allowed to continue the session of `token`.
    pub fn check_token(&self, token: Lsn) {
        require!(self.context, !self.is_in_gap(token), "invariant 15: MIN {token} is in a gap");
    }

    /// Checks that a read at `lsn` was allowed to succeed, wherever its pages were.
    pub fn check_retained(&self, start: CallStart, lsn: Lsn) {
        require!(self.context, !self.is_in_gap(lsn), "invariant 15: read at {lsn}, in a gap");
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
            Error::TooOld { .. } if lsn.is_some_and(|lsn| self.is_in_gap(lsn)) => {
                self.context.count("restore.read_in_gap");
                true
            }
            Error::TooOld { .. } => lsn.is_some_and(|lsn| lsn < horizon),
            Error::Diverged(_) => self.is_replaced(),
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
        require!(self.context, !self.is_in_gap(lsn), "invariant 15: pin at {lsn} is in a gap");
        self.pins.insert(id, (lsn, expiry));
    }

    /// Forgets a pin, before the request to remove it is sent.
    pub fn remove_pin(&mut self, id: u64) {
        self.pins.remove(&id);
    }
}
