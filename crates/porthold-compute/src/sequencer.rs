//! The primary's serial order: evaluates commits against the newest state and assigns their LSNs.
//!
//! The cache holds only durable state. Changes that are not durable yet live in the overlay, which
//! only this module reads and which is dropped with the sequencer (invariant 7).

use std::collections::VecDeque;
use std::sync::Arc;

use porthold_core::{
    CommitIdEntry, CommitIdSearch, DatedIdSearch, Deadline, Epoch, Error, IdAge, LogWriter, Lsn,
    LsnGaps, MAX_RECORD_BYTES, Outcome, PageId, PageRange, PatchView, Result, Retention,
    encode_outcome, encode_retention, measure_commit,
};
use smallvec::SmallVec;

use crate::ComputeConfig;
use crate::append_queue::{AppendQueue, Batch, Durability};
use crate::change_set::ChangeSet;
use crate::commit_ids::CommitIdTable;
use crate::forgotten_ids::check_id_age;
use crate::inbox::{PageList, Reply, ReplySender, Request};
use crate::metrics::{Counter, Counters};
use crate::pins::PinTimer;
use crate::queue_delay::{LogWait, MIN_BULK_WINDOW_BYTES};
use crate::snapshot::check_token_issued;
use crate::transaction::{CheckedTransaction, Operation, Transaction, hash_commit_id};
use crate::waiting_commits::{Backlog, Ticket};
use crate::write_lock::LockQueue;

pub(crate) const OVERLOADED: Error = Error::Overloaded { retry_after_ms: 20 };
/// A full queue takes retention records until this many are in flight, which is about 1 MiB at most.
const RESERVED_RETENTION_RECORDS: usize = 32;

/// What the sequencer decided. It holds only once `durability` is confirmed.
#[derive(Debug)]
pub(crate) struct Decision {
    pub durability: Durability,
    pub verdict: Verdict,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    /// The request is the new record that ends at `durability.lsn`.
    Appended,
    /// An earlier attempt is the record that ends at `durability.lsn`.
    Duplicate,
    /// The record that ends at `durability.lsn`, of this attempt or an earlier one, says that the
    /// operation conflicted.
    Conflict(u32),
    /// The request has no record, so it holds only if this compute is still the writer.
    Rejected(Error),
}

/// A transaction with the slices that it reads, in operation order, as of one durable LSN.
/// Consecutive reads of the same bytes share a slice.
pub(crate) struct PreparedCommit {
    pub transaction: CheckedTransaction,
    /// The token of the commit's session, or 0.
    pub token: Lsn,
    pub deadline: Deadline,
    /// See [`is_timeout_long`](crate::queue_delay::is_timeout_long). These three are set as it is queued.
    pub has_long_timeout: bool,
    pub ticket: Ticket,
    /// Names its [`CommitOrder`](crate::CommitOrder).
    pub order_id: Option<u64>,
    /// Whether the caller has waited for capacity in the queue, and so is not refused for it.
    pub has_capacity: bool,
    /// Whether the id is dated in the future of this compute's clock.
    pub is_id_ahead: bool,
    /// Whether the id is dated so long before this compute's clock that an attempt that was stored as
    /// undated may have left the archive.
    pub is_id_stale: bool,
    /// Why the commit cannot run, as when its slices could not be read. A resend is still answered,
    /// so that it settles its outcome while the page service is down.
    pub read_error: Option<Error>,
    /// What the log has of an archived id. `None` if the search failed with `read_error`.
    pub search: Option<CommitIdSearch>,
    /// What the log has of each spelling of a dated id. `None` if the id was too new to search for.
    pub dated_searches: Option<Box<Result<Vec<DatedIdSearch>>>>,
    /// The page of each slice. They were added as readers before the LSN was chosen.
    pub pages: PageList,
    pub bytes: SmallVec<[u8; 64]>,
    pub page_lsns: SmallVec<[Lsn; 8]>,
}

impl PreparedCommit {
    pub fn estimate_memory_bytes(&self) -> usize {
        let CheckedTransaction { operations, payload_bytes, .. } = &self.transaction;
        let slice_bytes = self.bytes.len() + 2 * size_of_val(&self.page_lsns[..]);
        size_of::<Request>() + size_of_val(&operations[..]) + payload_bytes + slice_bytes
    }

    /// Returns the outcomes that the searches of the log have found.
    fn list_searched_entries(&self) -> impl Iterator<Item = CommitIdEntry> {
        let dated_searches = self.dated_searches.as_deref().into_iter().flatten().flatten();
        let undated_entry = self.search.and_then(|search| search.entry);
        undated_entry.into_iter().chain(dated_searches.filter_map(|search| search.entry))
    }
}

/// The state of one epoch's writer. [`Shared::sequencer`](crate::shared::Shared) locks it.
pub(crate) struct Sequencer {
    pub epoch: Epoch,
    pub writer: Arc<dyn LogWriter>,
    pub queue: AppendQueue,
    /// The retention state at `queue.end_lsn`, less the time that `pin_timer` has counted since.
    pub retention: Retention,
    pub pin_timer: PinTimer,
    /// The end LSNs of the last [`RESERVED_RETENTION_RECORDS`] retention records, ascending.
    retention_lsns: VecDeque<Lsn>,
    /// Storage for the inbox's requests. Empty between calls.
    pub request_buffer: Vec<Request>,
    pub ids: CommitIdTable,
    pub lock: LockQueue,
    /// The inbox's waiting commits, of which some may have been withdrawn since.
    pub backlog: Option<Backlog>,
    /// Whether only a limit on operations has kept one of them from running.
    pub has_runnable_commits: bool,
    /// A commit with a long timeout waits while this much is in flight, unless there is credit.
    pub bulk_window_bytes: usize,
    pub bulk_credit_bytes: isize,
    /// The commit records of this epoch.
    pub commit_count: u64,
    /// A gap starts an epoch, so these do not change.
    gaps: LsnGaps,
    pub overlay: ChangeSet,
    /// The changes of the commit being evaluated. Empty between calls.
    working_set: ChangeSet,
}

impl Sequencer {
    /// `ids`, `retention` and the cache must all be exactly at `writer.start_lsn()` (invariant 8).
    pub fn new(
        writer: Arc<dyn LogWriter>,
        ids: CommitIdTable,
        retention: Retention,
        gaps: LsnGaps,
        config: &ComputeConfig,
    ) -> Self {
        Self {
            epoch: writer.epoch(),
            queue: AppendQueue::new(writer.start_lsn(), config),
            writer,
            pin_timer: PinTimer::new(config.retention_interval),
            retention,
            retention_lsns: VecDeque::new(),
            request_buffer: Vec::new(),
            ids,
            lock: LockQueue::default(),
            backlog: None,
            has_runnable_commits: false,
            bulk_window_bytes: MIN_BULK_WINDOW_BYTES,
            bulk_credit_bytes: 0,
            commit_count: 0,
            gaps,
            overlay: ChangeSet::default(),
            working_set: ChangeSet::default(),
        }
    }

    /// Decides a queued commit, and has `sender` answered.
    pub fn execute_commit(
        &mut self,
        commit: PreparedCommit,
        sender: ReplySender,
        counters: &Counters,
    ) {
        let reply = match self.sequence_commit(commit, counters) {
            Ok(Decision { durability, verdict: Verdict::Appended }) => {
                return self.queue.add_reply(durability.lsn, sender);
            }
            Ok(decision) => Reply::Decided(decision),
            Err(error) => Reply::Refused(error),
        };
        // The caller may have timed out.
        let _ = sender.send(reply);
    }

    /// Returns the decision for a commit whose id has an outcome already.
    pub fn find_earlier_attempt(&self, commit: &PreparedCommit) -> Option<Decision> {
        let digest = commit.transaction.outcome.digest;
        let CommitIdEntry { outcome, lsn } =
            commit.transaction.lookup_ids.iter().find_map(|&id| {
                // An entry above `end_lsn` is of a later epoch, so the log fences whatever this one
                // appends.
                let is_match = |entry: &CommitIdEntry| {
                    entry.outcome.id == id && entry.lsn <= self.queue.end_lsn
                };
                self.ids.find_entry(id).or_else(|| commit.list_searched_entries().find(is_match))
            })?;
        let verdict = if outcome.digest == digest {
            outcome.conflict.map_or(Verdict::Duplicate, Verdict::Conflict)
        } else {
            let event = if outcome.conflict.is_some() { "conflicted" } else { "was committed" };
            Verdict::Rejected(Error::Invalid(format!(
                "the id {event} at lsn={lsn} with other operations"
            )))
        };
        Some(Decision { durability: self.queue.watch_lsn(lsn), verdict })
    }

    /// Fails if `commit` has an LSN that is not of this history (invariant 15).
    fn check_lsns(&self, commit: &PreparedCommit) -> Result<()> {
        check_token_issued(commit.token, self.queue.end_lsn)?;
        self.gaps.check_restored(commit.token)?;
        commit.transaction.check_lsns(self.queue.end_lsn, &self.gaps)
    }

    /// Returns the age for the commit's record. Forgetting an id expires every older one, so an id
    /// from the future, by this clock or the log's, is kept as undated instead (invariant 16).
    fn choose_stored_age(&self, commit: &PreparedCommit) -> IdAge {
        let age = commit.transaction.outcome.age;
        let is_ahead_of_log = age.has_time()
            && self.writer.get_unix_seconds().is_some_and(|now| age.is_ahead_of(now));
        if commit.is_id_ahead || is_ahead_of_log { IdAge::UNDATED } else { age }
    }

    /// Returns a rejection that depends on everything sequenced so far.
    pub fn reject_request(&self, error: Error) -> Decision {
        let durability = self.queue.watch_lsn(self.queue.end_lsn);
        Decision { durability, verdict: Verdict::Rejected(error) }
    }

    /// Decides `commit` and removes its readers. After an error, it has no effect.
    pub fn sequence_commit(
        &mut self,
        mut commit: PreparedCommit,
        counters: &Counters,
    ) -> Result<Decision> {
        let decision = self.decide_commit(&mut commit, counters);
        self.working_set.clear();
        self.remove_readers(&commit.pages);
        let counter = match &decision {
            Ok(Decision { verdict: Verdict::Duplicate, .. }) => Counter::Duplicates,
            Ok(Decision { verdict: Verdict::Conflict(_), .. }) => Counter::Conflicts,
            Err(Error::Overloaded { .. } | Error::IdBudgetFull) => Counter::Refusals,
            _ => return decision,
        };
        counters.increment(counter);
        decision
    }

    /// Appends a record with the current `retention`.
    pub fn append_retention(&mut self) -> Decision {
        let encode = |batch: &mut Batch| encode_retention(&mut batch.bytes, &self.retention);
        let durability = self.queue.push_record(encode);
        if self.retention_lsns.len() == RESERVED_RETENTION_RECORDS {
            self.retention_lsns.pop_front();
        }
        self.retention_lsns.push_back(durability.lsn);
        Decision { durability, verdict: Verdict::Appended }
    }

    /// Returns whether a retention record may join the queue. Commits cannot use up this capacity,
    /// since these records free the space that they fill.
    pub fn has_retention_capacity(&self) -> bool {
        !self.queue.is_full()
            || self.retention_lsns.len() < RESERVED_RETENTION_RECORDS
            || self.retention_lsns[0] <= self.queue.durable_lsn
    }

    /// Removes the oldest batch from the overlay. It must be durable and published, and the inbox
    /// must have been drained since.
    pub fn retire_batch(&mut self) -> Batch {
        let start_lsn = self.queue.durable_lsn;
        let batch = self.queue.pop_durable_batch();
        self.update_bulk_capacity((self.queue.durable_lsn.0 - start_lsn.0) as usize);
        if self.lock.is_used() {
            self.queue.retain_records(&batch);
            drop(self.advance_lock_waiters());
        }
        self.overlay.retire_pages(&batch.pages, self.queue.durable_lsn.0);
        if batch.has_discards {
            self.overlay.retire_discards(self.queue.durable_lsn.0);
        }
        batch
    }

    /// Returns the LSN through which a new commit must search the log for an undated id, or 0.
    pub fn get_search_lsn(&self) -> Lsn {
        self.filter_search_lsn(self.ids.get_search_lsn())
    }

    /// Returns `through_lsn`, or 0 if the log keeps no undated id at or below it.
    fn filter_search_lsn(&self, through_lsn: Lsn) -> Lsn {
        if through_lsn > self.writer.get_archive_start_lsn() { through_lsn } else { Lsn(0) }
    }

    pub fn estimate_log_wait(&self) -> LogWait {
        // The length of a hold says nothing about the log.
        let backlog = self.backlog.filter(|_| !self.lock.is_held());
        self.queue.estimate_wait(backlog, self.writer.is_subscriber_behind())
    }

    /// Returns whether a record that is due at `deadline` may join the queue.
    pub fn can_admit(&self, deadline: Deadline) -> bool {
        !self.queue.is_full() && self.estimate_log_wait().can_meet(deadline)
    }

    pub fn get_overlay_page_count(&self) -> usize {
        self.overlay.get_page_count()
    }

    pub fn remove_readers(&mut self, pages: &[PageId]) {
        for &page in pages {
            self.overlay.remove_reader(page, self.queue.durable_lsn.0);
        }
    }

    fn decide_commit(
        &mut self,
        commit: &mut PreparedCommit,
        counters: &Counters,
    ) -> Result<Decision> {
        // A resend is answered even under overload, since it settles an unknown outcome.
        if let Some(decision) = self.find_earlier_attempt(commit) {
            return Ok(decision);
        }
        let Some(search) = commit.search else {
            return Err(commit.read_error.take().expect("a failed search has an error"));
        };
        // Half of the table was replaced during the search.
        if commit.transaction.may_be_archived()
            && search.through_lsn < self.filter_search_lsn(self.ids.get_forgotten_undated_lsn())
        {
            return Err(OVERLOADED);
        }
        // This precedes every final error, which would imply that no attempt has committed.
        check_id_age(commit, &self.ids)?;
        // A deposed primary lacks its successor's LSNs, so the rejection has to confirm the epoch.
        if let Err(error) = self.check_lsns(commit) {
            self.renew_page_lsns(commit)?;
            return Ok(self.reject_request(error));
        }
        if let Some(error) = commit.read_error.take() {
            return Err(error);
        }
        let outcome = Outcome { age: self.choose_stored_age(commit), ..commit.transaction.outcome };
        if outcome.age == IdAge::UNDATED && self.writer.is_id_budget_full() {
            return Err(Error::IdBudgetFull);
        }
        let now = Deadline::now();
        if now >= commit.deadline {
            return Err(Error::from_no_reply("sequencer", self.queue.end_lsn, None));
        }
        self.queue.estimator.record_timeout(commit.deadline - now, now);
        if self.writer.is_overloaded() || (self.queue.is_full() && !commit.has_capacity) {
            return Err(OVERLOADED);
        }
        // Invariant 13: a conflict is a record too, with no changes.
        let conflict = self.evaluate_operations(commit).err().map(|index| index as u32);
        if conflict.is_some() {
            self.working_set.clear();
        }
        let durability = self.append_working_set(Outcome { conflict, ..outcome })?;
        if outcome.age != commit.transaction.outcome.age {
            counters.increment(Counter::FutureIds);
        }
        Ok(Decision { durability, verdict: conflict.map_or(Verdict::Appended, Verdict::Conflict) })
    }

    /// Rewrites the slices that `commit` has read, unchanged, if their `page_lsn` is inside a gap.
    /// Otherwise a client that reads such a page again, and checks its `page_lsn`, would never commit.
    fn renew_page_lsns(&mut self, commit: &PreparedCommit) -> Result<()> {
        if commit.read_error.is_some() || self.writer.is_overloaded() || self.queue.is_full() {
            return Ok(());
        }
        let operations = commit.transaction.operations.iter();
        let mut spans = Vec::from_iter(operations.filter_map(Operation::get_read_span));
        spans.dedup();
        let mut base_bytes = &commit.bytes[..];
        for ((page, offset, length), &page_lsn) in spans.into_iter().zip(&commit.page_lsns) {
            let bytes = base_bytes.split_off(..length).expect("the slice was read");
            if self.gaps.check_restored(page_lsn).is_err()
                && self.overlay.get_entry(page).version <= page_lsn.0
            {
                self.working_set.add_write(page, offset, bytes, 1);
            }
        }
        if self.working_set.get_page_count() > 0 {
            let id = hash_commit_id(&Transaction::without_resend(Vec::new()).id);
            let age = IdAge::WITHOUT_RESEND;
            self.append_working_set(Outcome { id, age, digest: 0, conflict: None })?;
        }
        Ok(())
    }

    /// Fills the working set, or returns the index of the operation that conflicts.
    fn evaluate_operations(&mut self, commit: &mut PreparedCommit) -> Result<(), usize> {
        let mut base_bytes = &mut commit.bytes[..];
        let mut base_lsns = commit.page_lsns.iter();
        let (mut current, mut page_lsn, mut last_span): (&mut [u8], _, _) = (&mut [], Lsn(0), None);
        for (index, operation) in commit.transaction.operations.iter().enumerate() {
            if let Some(span @ (page, offset, length)) = operation.get_read_span() {
                if last_span.replace(span) != Some(span) {
                    current = base_bytes.split_off_mut(..length).expect("the slice was read");
                    let pending = self.overlay.get_entry(page);
                    pending.apply_to_slice(offset, current);
                    let base_lsn = *base_lsns.next().expect("the slice was read");
                    page_lsn = base_lsn.max(Lsn(pending.version));
                }
                self.working_set.get_entry(page).apply_to_slice(offset, current);
            }
            let get_number =
                || i64::from_le_bytes((*current).try_into().expect("8 bytes were read"));
            let version = index as u64 + 1;
            match *operation {
                Operation::Write { page, offset, ref bytes } => {
                    self.working_set.add_write(page, offset, bytes, version);
                }
                Operation::Add { page, offset, delta } => {
                    let sum = get_number().checked_add(delta).ok_or(index)?;
                    self.working_set.add_write(page, offset, &sum.to_le_bytes(), version);
                }
                Operation::Discard { range } => self.working_set.add_discard(range, version),
                Operation::Check { ref bytes, .. } if *current == **bytes => {}
                Operation::CheckMin { minimum, .. } if get_number() >= minimum => {}
                Operation::CheckLsn { lsn, .. } if page_lsn <= lsn => {}
                Operation::Check { .. }
                | Operation::CheckMin { .. }
                | Operation::CheckLsn { .. } => {
                    return Err(index);
                }
            }
        }
        Ok(())
    }

    fn append_working_set(&mut self, outcome: Outcome) -> Result<Durability> {
        let discards = self.working_set.resolve_discards();
        let patches: SmallVec<[_; 8]> = self.working_set.list_patches().collect();
        let record_bytes = measure_record(outcome, &discards, &patches)?;
        let durability = self.queue.push_record(|batch| {
            batch.pages.extend(patches.iter().map(|&(page, _)| page));
            batch.has_discards |= !discards.is_empty();
            batch.bytes.reserve(record_bytes);
            let length = encode_outcome(&mut batch.bytes, outcome, &discards, patches);
            debug_assert_eq!(length, record_bytes);
            length
        });
        self.record_outcome(outcome, &discards, durability.lsn);
        self.overlay.take_patches(&mut self.working_set, durability.lsn.0);
        Ok(durability)
    }

    /// Accounts for the commit record that ends at `lsn`. Its patches must follow.
    pub fn record_outcome(&mut self, outcome: Outcome, discards: &[PageRange], lsn: Lsn) {
        discards.iter().for_each(|&range| self.overlay.add_discard(range, lsn.0));
        self.ids.insert_entry(CommitIdEntry { outcome, lsn });
        self.commit_count += 1;
    }
}

/// Returns the length of a commit's record, or fails if that exceeds the limit.
pub(crate) fn measure_record(
    outcome: Outcome,
    discards: &[PageRange],
    patches: &[(PageId, PatchView<'_>)],
) -> Result<usize> {
    let record_bytes = measure_commit(outcome, discards, patches.iter().map(|&(_, patch)| patch));
    if record_bytes > MAX_RECORD_BYTES {
        return Err(Error::Invalid(format!(
            "the commit's record has {record_bytes} bytes, over the limit of {MAX_RECORD_BYTES}"
        )));
    }
    Ok(record_bytes)
}
