//! The in-memory log: its state and the controls of a test.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use porthold_core::{
    Change, CommitId, Epoch, EpochId, EpochStart, Error, Lineage, LogBatch, LogStatus, Lsn, LsnGap,
    PageChangesRequest, PageId, PageRange, PageRecord, Patch, REMEMBERED_COMMIT_IDS, Record,
    Result, Retention, SEARCHABLE_DATED_IDS, WriterIdentity, encode_commit, encode_epoch,
    encode_epoch_after_gap, encode_retention,
};

use crate::history::History;
use crate::monitor::Monitor;
use crate::{CallGates, Gate};

/// The capabilities and limits of a [`MemoryLog`].
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// Whether `read_page_changes` is supported. Default: true.
    pub supports_page_changes: bool,
    /// Whether `read_changed_pages` is supported. Default: true.
    pub supports_changed_pages: bool,
    /// Whether `read_page_changes` folds a page's changes into one patch. Default: false.
    pub folds_page_changes: bool,
    /// A page set starts at a multiple of this many bytes of log. Default: 4,096.
    pub segment_bytes: u64,
    /// The most records in a batch of a subscription, or ids in a batch of ids. Default: 1,024.
    pub max_batch_records: usize,
    /// How many commit ids `read_commit_ids` returns. Default: [`REMEMBERED_COMMIT_IDS`].
    pub commit_id_limit: usize,
    /// How many dated ids `find_dated_id` searches. Default: [`SEARCHABLE_DATED_IDS`].
    pub dated_id_limit: usize,
    /// Determines the epochs' ids. Default: random.
    pub seed: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            supports_page_changes: true,
            supports_changed_pages: true,
            folds_page_changes: false,
            segment_bytes: 4096,
            max_batch_records: 1024,
            commit_id_limit: REMEMBERED_COMMIT_IDS,
            dated_id_limit: SEARCHABLE_DATED_IDS,
            seed: RandomState::new().hash_one(0),
        }
    }
}

/// The gates of one connection to a [`MemoryLog`].
#[derive(Default)]
pub struct LogGates {
    /// `read_status`.
    pub status: CallGates<()>,
    /// `open_writer`, described by `previous_epoch`.
    pub open_writer: CallGates<Epoch>,
    /// `append`. A held request also delays the writer's later appends.
    pub append: CallGates<LogBatch>,
    /// The batches of each subscription. A failure ends the subscription.
    pub stream: Gate<LogBatch>,
    /// `read_page_changes`.
    pub page_changes: CallGates<PageChangesRequest>,
    /// `read_changed_pages`, described by `(after_lsn, through_lsn)`.
    pub changed_pages: CallGates<(Lsn, Lsn)>,
    /// `read_commit_ids`, described by `(after_lsn, through_lsn)`.
    pub commit_ids: CallGates<(Lsn, Lsn)>,
    /// `find_commit_id` and `find_dated_id`.
    pub id_search: CallGates<CommitId>,
}

#[derive(Default)]
pub(crate) struct LogState {
    pub history: History,
    pub options: LogOptions,
    /// Clients can read only the records above this boundary.
    pub start_lsn: Lsn,
    pub writer: Option<WriterIdentity>,
    pub is_writer_active: bool,
    pub is_writer_assumed: bool,
    pub is_writer_address_unconfirmed: bool,
    pub is_overloaded: bool,
    pub is_subscriber_behind: bool,
    pub is_congested: bool,
    pub is_id_budget_full: bool,
    pub unix_seconds: Option<u64>,
    pub lineage: Lineage,
    /// How many of the oldest outcomes are known to have an age.
    dated_prefix_count: usize,
    /// How many epoch ids were drawn.
    epoch_id_count: u64,
    /// Whether a restore has ended the last epoch, so that the next record needs a new epoch id.
    needs_epoch_id: bool,
    pub is_replaced: bool,
}

impl LogState {
    /// Gives the next records a new epoch id.
    fn extend_lineage(&mut self) {
        self.needs_epoch_id = false;
        self.epoch_id_count += 1;
        let id = EpochId(self.options.seed.wrapping_add(self.epoch_id_count));
        self.lineage =
            self.lineage.with_epoch(EpochStart { after_lsn: self.history.end_lsn(), id });
    }

    fn append_record(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> usize) -> Lsn {
        if self.needs_epoch_id {
            self.extend_lineage();
        }
        let mut bytes = Vec::new();
        encode(&mut bytes);
        let batch = LogBatch { start_lsn: self.history.end_lsn(), bytes: bytes.into() };
        self.history.append(&batch).expect("the record is well formed and at the end of the log");
        batch.end_lsn()
    }

    pub fn check_not_replaced(&self) -> Result<()> {
        if self.is_replaced {
            return Err(Error::Diverged("this log was replaced".into()));
        }
        Ok(())
    }

    pub fn check_retained(&self, lsn: Lsn) -> Result<()> {
        if lsn < self.start_lsn {
            return Err(Error::TooOld { lsn, horizon: self.start_lsn });
        }
        Ok(())
    }
}

/// A connection to an in-memory log. Clones share the log and the gates.
///
/// The inherent methods act at once and bypass the gates. The `commit_*` methods append without a
/// writer, so do not use them while a primary is running.
#[derive(Clone)]
pub struct MemoryLog {
    pub(crate) state: Arc<Monitor<LogState>>,
    gates: Arc<LogGates>,
}

impl Default for MemoryLog {
    fn default() -> Self {
        Self::new(LogOptions::default())
    }
}

impl MemoryLog {
    /// Creates an empty log.
    pub fn new(options: LogOptions) -> Self {
        let log = Self { state: Arc::default(), gates: Arc::default() };
        log.set_options(options);
        log.state.modify(LogState::extend_lineage);
        log
    }

    /// Returns another connection to the same log, with its own gates.
    pub fn connect(&self) -> Self {
        Self { state: self.state.clone(), gates: Arc::default() }
    }

    /// Returns a new log with the records through `lsn`, as a restore of old disks does. It repeats
    /// this log's epochs and LSNs from there, with other epoch ids.
    ///
    /// Every connection to this log then fails with [`Error::Diverged`].
    #[must_use]
    pub fn restore(&self, lsn: Lsn) -> Self {
        let restored = self.state.modify(|state| {
            state.is_replaced = true;
            let mut history = History::default();
            let end_lsn = state.history.round_down(lsn);
            while history.end_lsn() < end_lsn {
                let records = state.history.read_batch(history.end_lsn(), end_lsn, usize::MAX);
                history.append(&records).expect("the records were validated");
            }
            let gaps = state.lineage.gaps().as_slice().iter().filter(|gap| gap.after_lsn < end_lsn);
            let lineage = state.lineage.keep_through(end_lsn).with_gaps(gaps.copied().collect());
            LogState {
                options: state.options,
                start_lsn: state.start_lsn.min(end_lsn),
                writer: state.writer.clone().filter(|_| history.epoch > Epoch(0)),
                lineage,
                epoch_id_count: state.epoch_id_count,
                needs_epoch_id: true,
                history,
                ..LogState::default()
            }
        });
        Self { state: Arc::new(Monitor::new(restored)), gates: Arc::default() }
    }

    /// As [`Self::restore`], followed by `porthold mark-restored`: a new epoch starts above
    /// `above_lsn`, which is at most [`MAX_ABOVE_LSN`](porthold_core::MAX_ABOVE_LSN), after a gap.
    #[must_use]
    pub fn restore_above(&self, lsn: Lsn, above_lsn: Lsn) -> Self {
        self.restore_unconfirmed(lsn, lsn, above_lsn)
    }

    /// As [`Self::restore_above`], from disks that prove only `confirmed_lsn` to have been committed.
    #[must_use]
    pub fn restore_unconfirmed(&self, confirmed_lsn: Lsn, lsn: Lsn, above_lsn: Lsn) -> Self {
        let restored = self.restore(lsn);
        restored.state.modify(|state| {
            let (after_lsn, epoch) = (state.history.end_lsn(), Epoch(state.history.epoch.0 + 1));
            let through_lsn = above_lsn.max(after_lsn);
            let gap = LsnGap { after_lsn, restored_lsn: after_lsn.min(confirmed_lsn), through_lsn };
            let gaps = state.lineage.gaps().as_slice().iter().copied().chain([gap]);
            let mut gaps = porthold_core::LsnGaps::from_iter(gaps);
            if confirmed_lsn < after_lsn {
                gaps = gaps.with_unconfirmed_epochs(&state.lineage, after_lsn);
            }
            state.lineage = state.lineage.clone().with_gaps(gaps);
            let skipped_count = through_lsn.0 - after_lsn.0;
            state.append_record(|output| encode_epoch_after_gap(output, epoch, skipped_count));
        });
        restored
    }

    /// Returns the gates of this connection.
    pub fn gates(&self) -> &LogGates {
        &self.gates
    }

    /// Returns the current options.
    pub fn get_options(&self) -> LogOptions {
        self.state.lock().options
    }

    /// Replaces the options, for every connection.
    pub fn set_options(&self, options: LogOptions) {
        self.state.modify(|state| state.options = options);
    }

    /// Returns the LSN of the last record.
    pub fn end_lsn(&self) -> Lsn {
        self.state.lock().history.end_lsn()
    }

    /// Returns the current status.
    pub fn get_status(&self) -> LogStatus {
        let state = self.state.lock();
        let end_lsn = state.history.end_lsn();
        LogStatus {
            end_lsn,
            epoch: state.history.epoch,
            writer: state.writer.clone(),
            is_writer_active: state.is_writer_active,
            is_writer_assumed: state.is_writer_assumed,
            is_writer_silent: false,
            is_writer_address_unconfirmed: state.is_writer_address_unconfirmed,
            retention: state.history.get_retention(end_lsn),
        }
    }

    /// Returns the records from the boundary `start_lsn` through `through_lsn`, truncated or not.
    /// The batch ends early at the gap of a restore.
    pub fn read_records(&self, start_lsn: Lsn, through_lsn: Lsn) -> LogBatch {
        self.state.lock().history.read_batch(start_lsn, through_lsn, usize::MAX)
    }

    /// Passes the changes of each commit after the boundary `start_lsn` to `apply`, oldest first,
    /// and returns the LSN that it read through.
    pub fn replay_commits(&self, start_lsn: Lsn, mut apply: impl FnMut(&[Change<'_>])) -> Lsn {
        let (mut position, end_lsn) = (start_lsn, self.end_lsn());
        while position < end_lsn {
            let batch = self.read_records(position, end_lsn);
            for record in batch.records() {
                if let (lsn, Record::Commit(commit)) = record.expect("appends are validated") {
                    apply(&Vec::from_iter(commit.changes(lsn)));
                }
            }
            position = batch.end_lsn();
        }
        position
    }

    /// Returns every change to `page` at or below `through_lsn`, oldest first, truncated or not.
    pub fn list_page_changes(&self, page: PageId, through_lsn: Lsn) -> Vec<PageRecord> {
        self.state.lock().history.list_changes(page, Lsn(0), through_lsn)
    }

    /// Appends one commit of `(page, offset, bytes)` writes and returns its LSN.
    pub fn commit_writes(&self, writes: &[(u64, usize, &[u8])]) -> Lsn {
        self.commit_changes(&[], writes)
    }

    /// Appends one commit that discards `count` pages from `first_page` and returns its LSN.
    pub fn commit_discard(&self, first_page: u64, count: u64) -> Lsn {
        self.commit_changes(&[PageRange { first: PageId(first_page), count }], &[])
    }

    /// Appends one commit that applies `discards` and then `writes`, and returns its LSN.
    pub fn commit_changes(&self, discards: &[PageRange], writes: &[(u64, usize, &[u8])]) -> Lsn {
        let mut patches = BTreeMap::<PageId, Patch>::new();
        for &(page, offset, bytes) in writes {
            patches.entry(PageId(page)).or_default().write(offset, bytes);
        }
        let pages = patches.iter().map(|(page, patch)| (*page, patch.view()));
        self.state.modify(|state| {
            let id = CommitId(u128::from(state.history.end_lsn().0).to_le_bytes());
            state.append_record(|output| encode_commit(output, id, 0, discards, pages))
        })
    }

    /// Appends a retention record and returns its LSN.
    pub fn commit_retention(&self, retention: &Retention) -> Lsn {
        self.state.modify(|state| state.append_record(|output| encode_retention(output, retention)))
    }

    /// Opens epoch `previous_epoch + 1`, which fences the current writer, and returns the LSN of
    /// its epoch record.
    ///
    /// # Errors
    ///
    /// [`Error::Fenced`] if the log's epoch is not `previous_epoch`, and [`Error::Diverged`]
    /// after [`Self::restore`].
    pub fn open_epoch(&self, previous_epoch: Epoch, identity: WriterIdentity) -> Result<Lsn> {
        self.state.modify(|state| {
            state.check_not_replaced()?;
            if state.history.epoch != previous_epoch {
                return Err(Error::Fenced { epoch: state.history.epoch });
            }
            state.extend_lineage();
            state.writer = Some(identity);
            state.is_writer_active = true;
            Ok(state.append_record(|output| encode_epoch(output, Epoch(previous_epoch.0 + 1))))
        })
    }

    /// Appends `batch` for the writer of `epoch` (invariant 8). A duplicate succeeds.
    ///
    /// # Errors
    ///
    /// [`Error::Fenced`] if `epoch` is not current, [`Error::Invalid`] if `batch` does not start
    /// at the end of the log, [`Error::Corrupt`] if it is malformed, and [`Error::Diverged`] after
    /// [`Self::restore`].
    pub fn append_batch(&self, epoch: Epoch, batch: &LogBatch) -> Result<()> {
        self.state.modify(|state| {
            state.check_not_replaced()?;
            let history = &mut state.history;
            if history.epoch != epoch {
                Err(Error::Fenced { epoch: history.epoch })
            } else if history.read_batch(batch.start_lsn, batch.end_lsn(), usize::MAX) == *batch {
                Ok(())
            } else {
                history.append(batch)
            }
        })
    }

    /// Hides the records at or below `lsn` from subscriptions and index reads.
    pub fn truncate(&self, lsn: Lsn) {
        self.state.modify(|state| {
            state.start_lsn = state.start_lsn.max(state.history.round_down(lsn));
        });
    }

    /// Sets [`LogStatus::is_writer_active`], which is otherwise true from the opening of a writer
    /// until it is dropped.
    pub fn set_writer_active(&self, is_active: bool) {
        self.state.modify(|state| state.is_writer_active = is_active);
    }

    /// Sets [`LogStatus::is_writer_assumed`].
    pub fn set_writer_assumed(&self, is_assumed: bool) {
        self.state.modify(|state| state.is_writer_assumed = is_assumed);
    }

    /// Sets [`LogStatus::is_writer_address_unconfirmed`].
    pub fn set_writer_address_unconfirmed(&self, is_unconfirmed: bool) {
        self.state.modify(|state| state.is_writer_address_unconfirmed = is_unconfirmed);
    }

    /// Sets what [`LogWriter::is_overloaded`](porthold_core::LogWriter::is_overloaded) returns.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.state.modify(|state| state.is_overloaded = is_overloaded);
    }

    /// Sets what [`LogWriter::is_subscriber_behind`](porthold_core::LogWriter::is_subscriber_behind) returns.
    pub fn set_subscriber_behind(&self, is_behind: bool) {
        self.state.modify(|state| state.is_subscriber_behind = is_behind);
    }

    /// Sets what [`LogService::is_congested`](porthold_core::LogService::is_congested) returns.
    pub fn set_congested(&self, is_congested: bool) {
        self.state.modify(|state| state.is_congested = is_congested);
    }

    /// Sets what [`LogWriter::is_id_budget_full`](porthold_core::LogWriter::is_id_budget_full) returns.
    pub fn set_id_budget_full(&self, is_full: bool) {
        self.state.modify(|state| state.is_id_budget_full = is_full);
    }

    /// Sets what [`LogWriter::get_unix_seconds`](porthold_core::LogWriter::get_unix_seconds) returns.
    pub fn set_unix_seconds(&self, unix_seconds: u64) {
        self.state.modify(|state| state.unix_seconds = Some(unix_seconds));
    }

    /// Returns the LSN just below the first archived id, or else the log's end. No id expires here.
    pub fn get_archive_start_lsn(&self) -> Lsn {
        let state = &mut *self.state.lock();
        let entries = &state.history.commit_ids;
        let unchecked = entries[state.dated_prefix_count..].iter();
        state.dated_prefix_count +=
            unchecked.take_while(|entry| !entry.outcome.age.is_archived()).count();
        let first_undated = entries.get(state.dated_prefix_count);
        first_undated.map_or(state.history.end_lsn(), |entry| Lsn(entry.lsn.0 - 1))
    }

    /// Returns the value of [`Self::set_id_budget_full`].
    pub fn is_id_budget_full(&self) -> bool {
        self.state.lock().is_id_budget_full
    }

    /// Waits until the log ends at or above `lsn`. Cancel safe.
    pub async fn wait_for_lsn(&self, lsn: Lsn) {
        self.state.wait_for(|state| (state.history.end_lsn() >= lsn).then_some(())).await;
    }
}
