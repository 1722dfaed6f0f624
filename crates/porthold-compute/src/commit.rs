//! The commit path: read outside the sequencer, decide inside it, reply once durable.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{OptionFuture, join3, try_join_all};
use porthold_cache::{ReadOptions, Slice};
use porthold_core::{
    CommitId, CommitIdSearch, Deadline, Epoch, Error, Lsn, Outcome, Priority, Result,
    lock_spinning, measure_commit,
};
use smallvec::{SmallVec, smallvec};
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use crate::append_queue::{Durability, Unconfirmed};
use crate::forgotten_ids::search_dated_ids;
use crate::inbox::{PageList, Reply, Request};
use crate::queue_delay::is_timeout_long;
use crate::sequencer::{Decision, OVERLOADED, PreparedCommit, Verdict};
use crate::shared::Shared;
use crate::transaction::{CheckedTransaction, Operation};
use crate::waiting_commits::Ticket;
use crate::{Compute, Transaction};

/// How long past its deadline a commit whose read failed waits for the lookup of its id.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(2);
/// The age from which a UUIDv7 is stale. It is far below the 24 hours of the log's archive.
const STALE_ID_SECONDS: u64 = 3600;

impl Compute {
    /// Commits `transaction` and returns its LSN once it is durable and visible here.
    ///
    /// After the future is dropped, the commit may still run: treat that as [`Error::Unknown`].
    ///
    /// # Errors
    ///
    /// [`Error::Unknown`] leaves the outcome open, and resending the same id settles it. After any
    /// other error, this attempt did not commit. After [`Error::Conflict`], no attempt does.
    pub async fn commit(&self, transaction: Transaction, deadline: Deadline) -> Result<Lsn> {
        self.commit_with_token(transaction, Lsn(0), deadline).await
    }

    /// As [`Self::commit`], for a session with `token`.
    ///
    /// # Errors
    ///
    /// Also [`Error::TooOld`] if the id has no outcome, and a restore has dropped `token`.
    pub async fn commit_with_token(
        &self,
        transaction: Transaction,
        token: Lsn,
        deadline: Deadline,
    ) -> Result<Lsn> {
        let queued = Attempt::prepare(&self.shared, transaction, Admission::Required, deadline)
            .await?
            .queue(token, None)?;
        queued.wait().await
    }

    /// The first half of [`Self::commit`]: resolves once the transaction's position in the serial
    /// order is fixed, without waiting for the log. With only writes and discards it never waits,
    /// unless its id must be searched in the log.
    ///
    /// It evaluates on the caller's thread, under a lock. Many threads get more throughput from
    /// [`Self::commit`].
    ///
    /// # Errors
    ///
    /// As for [`Self::commit`]. It does not wait for the write lock or for room in the log's queue,
    /// but fails with [`Error::Overloaded`].
    pub async fn submit(
        &self,
        transaction: Transaction,
        deadline: Deadline,
    ) -> Result<PendingCommit> {
        Attempt::prepare(&self.shared, transaction, Admission::Immediate, deadline)
            .await?
            .sequence()
    }
}

/// Searches the log for all of `ids` concurrently, and returns the outcome of the first that has one.
async fn search_log(
    shared: &Shared,
    ids: &[CommitId],
    through_lsn: Lsn,
    deadline: Deadline,
) -> Result<CommitIdSearch> {
    let searches = ids.iter().map(|&id| shared.log.find_commit_id(id, through_lsn, deadline));
    let searches = shared.divergence.check_result(try_join_all(searches).await)?;
    let merged = searches.into_iter().reduce(|first, next| CommitIdSearch {
        entry: first.entry.or(next.entry),
        through_lsn: first.through_lsn.min(next.through_lsn),
    });
    Ok(merged.unwrap_or_default())
}

/// Pages whose changes the overlay of `epoch` keeps until this is dropped.
struct Readers<'a> {
    shared: &'a Arc<Shared>,
    /// `None` if the commit may run in any epoch.
    epoch: Option<Epoch>,
    pages: PageList,
}

impl Drop for Readers<'_> {
    fn drop(&mut self) {
        if !self.pages.is_empty() {
            let request = Request::RemoveReaders(std::mem::take(&mut self.pages));
            // Fails only if the epoch, and so its overlay, is ending.
            let _ = self.shared.queue_request(self.epoch, request);
        }
    }
}

/// Whether a commit has passed the check of the log's queue.
#[derive(Clone, Copy)]
pub(crate) enum Admission {
    Required,
    /// Required, for a commit that cannot wait in the inbox.
    Immediate,
    Granted,
    /// Granted by a chain of this epoch, which has waited for capacity.
    Chained(Epoch),
}

/// A commit that has read its pages, or failed to. Dropping it changes nothing.
pub(crate) struct Attempt<'a> {
    readers: Readers<'a>,
    commit: PreparedCommit,
}

impl<'a> Attempt<'a> {
    /// Validates `transaction` and copies the slices that it reads. No lock is held during a miss,
    /// and no page has to stay cached afterwards.
    ///
    /// A commit that is not admitted fetches nothing, and only finds an earlier attempt (invariant 14).
    pub async fn prepare(
        shared: &'a Arc<Shared>,
        transaction: Transaction,
        admission: Admission,
        deadline: Deadline,
    ) -> Result<Self> {
        let (is_admitted, chain_epoch) = match admission {
            Admission::Required => (shared.can_admit(deadline), None),
            Admission::Immediate => (shared.log_wait.load().can_meet(deadline), None),
            Admission::Granted => (true, None),
            Admission::Chained(epoch) => (true, Some(epoch)),
        };
        let transaction = CheckedTransaction::new(transaction, shared.config.page_count)?;
        let spans = transaction.operations.iter().filter_map(Operation::get_read_span);
        let mut slices: SmallVec<[_; 8]> =
            spans.map(|(page, offset, length)| Slice { page, offset, length }).collect();
        // A check usually precedes a change of the same bytes, and a miss is paid for each slice.
        slices.dedup();
        let age = transaction.outcome.age;
        let unix_seconds = age.has_time().then(|| shared.get_unix_ms() / 1000);
        let commit = PreparedCommit {
            transaction,
            token: Lsn(0),
            deadline,
            has_long_timeout: false,
            ticket: Ticket::default(),
            order_id: None,
            has_capacity: chain_epoch.is_some(),
            is_id_ahead: unix_seconds.is_some_and(|now| age.is_ahead_of(now)),
            is_id_stale: unix_seconds.is_some_and(|now| u64::from(age.0) + STALE_ID_SECONDS < now),
            read_error: None,
            search: Some(CommitIdSearch::default()),
            dated_searches: None,
            pages: PageList::new(),
            bytes: smallvec![0; slices.iter().map(|slice| slice.length).sum()],
            page_lsns: smallvec![Lsn(0); slices.len()],
        };
        let readers = Readers { shared, epoch: chain_epoch, pages: PageList::new() };
        let mut attempt = Self { readers, commit };
        let search_lsn = Lsn(shared.id_search_lsn.load(Ordering::Relaxed));
        let is_searched = attempt.commit.transaction.may_be_archived() && search_lsn > Lsn(0);
        let search_lsn = is_searched.then_some(search_lsn);
        let dated_search_lsn = shared.forgotten_ids.find_search_lsn(&attempt.commit);
        if search_lsn.is_some() || dated_search_lsn.is_some() {
            // Boxing the rare path keeps a commit's future small.
            Box::pin(attempt.read_and_search(&slices, is_admitted, search_lsn, dated_search_lsn))
                .await;
        } else {
            attempt.commit.read_error = attempt.read_slices(&slices, is_admitted).await.err();
        }
        // From a commit, `TooOld` proves that no attempt of its id can commit.
        if let Some(error @ Error::TooOld { .. }) = &mut attempt.commit.read_error {
            *error = Error::Unavailable(format!("a read for the commit failed: {error}"));
        }
        Ok(attempt)
    }

    /// Reads `slices` while the log searches its undated ids through `search_lsn`, and its dated ids
    /// through `dated_search_lsn`.
    async fn read_and_search(
        &mut self,
        slices: &[Slice],
        is_admitted: bool,
        search_lsn: Option<Lsn>,
        dated_search_lsn: Option<Lsn>,
    ) {
        let shared = self.readers.shared;
        let deadline = self.commit.deadline;
        let ids = self.commit.transaction.lookup_ids.clone();
        let search = search_lsn.map(|lsn| search_log(shared, &ids, lsn, deadline));
        let dated_search =
            dated_search_lsn.map(|lsn| search_dated_ids(shared, &ids, lsn, deadline));
        let (search, dated_searches, read) = join3(
            OptionFuture::from(search),
            OptionFuture::from(dated_search),
            self.read_slices(slices, is_admitted),
        )
        .await;
        let search = search.unwrap_or(Ok(CommitIdSearch::default()));
        self.commit.read_error = search.clone().and(read).err();
        self.commit.search = search.ok();
        self.commit.dated_searches = dated_searches.map(Box::new);
    }

    async fn read_slices(&mut self, slices: &[Slice], is_admitted: bool) -> Result<()> {
        if !is_admitted {
            return Err(OVERLOADED);
        }
        if slices.is_empty() {
            return Ok(());
        }
        let (readers, commit) = (&mut self.readers, &mut self.commit);
        let (shared, pages) =
            (readers.shared, PageList::from_iter(slices.iter().map(|slice| slice.page)));
        readers.epoch =
            Some(shared.queue_request(readers.epoch, Request::AddReaders(pages.clone()))?);
        readers.pages = pages;
        let options = ReadOptions { deadline: commit.deadline, priority: Priority::Commit };
        loop {
            let snapshot = shared.cache.snapshot();
            match snapshot
                .read_batch(slices, &mut commit.bytes, &mut commit.page_lsns, options)
                .await
            {
                // The horizon passed the snapshot during the read. A newer one serves as well.
                Err(Error::TooOld { .. }) if shared.cache.visible_lsn() > snapshot.lsn() => {}
                result => return result,
            }
        }
    }

    /// Evaluates the commit now, on this thread.
    pub fn sequence(self) -> Result<PendingCommit> {
        let Self { mut readers, mut commit } = self;
        let (shared, deadline) = (readers.shared, commit.deadline);
        let (epoch, decision) = shared.run_sequenced(readers.epoch, |sequencer| {
            if sequencer.check_lock_demand() {
                return Err(OVERLOADED);
            }
            commit.pages = std::mem::take(&mut readers.pages);
            Ok((sequencer.epoch, sequencer.sequence_commit(commit, &shared.counters)?))
        })?;
        Ok(PendingCommit::new(shared, epoch, decision, deadline))
    }

    /// Fixes the commit's position in the serial order, and leaves its evaluation to the driver.
    pub fn queue(self, token: Lsn, order_id: Option<u64>) -> Result<QueuedCommit<'a>> {
        let Self { mut readers, mut commit } = self;
        (commit.token, commit.order_id) = (token, order_id);
        let (shared, now, read_error) =
            (readers.shared, Deadline::now(), commit.read_error.clone());
        let deadline = match read_error {
            Some(_) => commit.deadline.max(now + LOOKUP_TIMEOUT),
            // Once queued, it could only be answered with `Unknown`.
            None if now >= commit.deadline => {
                return Err(shared.create_timeout_error("sequencer", Lsn(0)));
            }
            None => commit.deadline,
        };
        let (sender, reply) = oneshot::channel();
        commit.has_long_timeout = is_timeout_long(commit.deadline - now);
        let ticket = shared.queue_commit(readers.epoch, commit, &mut readers.pages, sender)?;
        let reply = Some(reply);
        Ok(QueuedCommit { shared, ticket, queued_at: now, deadline, read_error, reply })
    }
}

/// A commit in the inbox, or past it. Dropping it withdraws a commit that is waiting there.
pub(crate) struct QueuedCommit<'a> {
    shared: &'a Arc<Shared>,
    ticket: Ticket,
    queued_at: Deadline,
    deadline: Deadline,
    /// Set if the commit cannot run, and was queued only to find an earlier attempt.
    read_error: Option<Error>,
    /// `None` once the commit has been answered, or its caller has left.
    reply: Option<oneshot::Receiver<Reply>>,
}

impl QueuedCommit<'_> {
    pub async fn wait(mut self) -> Result<Lsn> {
        let (shared, deadline, Ticket(epoch, _)) = (self.shared, self.deadline, self.ticket);
        let receiver = self.reply.as_mut().expect("only this call and the destructor take it");
        let reply = timeout_at(deadline, receiver).await;
        self.reply.take_if(|_| reply.is_ok());
        let result = match reply {
            Ok(Ok(Reply::Durable(lsn))) => Ok(lsn),
            Ok(Ok(Reply::Decided(decision))) => {
                PendingCommit::new(shared, epoch, decision, deadline).wait().await
            }
            Ok(Ok(Reply::Refused(error))) => Err(error),
            Ok(Ok(Reply::NotPrimary)) => Err(shared.create_read_only_error()),
            Ok(Err(_)) => Err(Unconfirmed::WriterClosed.into()),
            Err(_) if self.withdraw_commit() => {
                let is_lock_busy = shared.is_lock_busy.load(Ordering::Relaxed);
                let waiting_on = if is_lock_busy { "write-lock" } else { "log" };
                Err(shared.create_timeout_error(waiting_on, Lsn(0)))
            }
            Err(_) => Err(self.read_error.take().unwrap_or_else(|| Unconfirmed::Timeout.into())),
        };
        shared.timings.commit_waits.record_request_wait(self.queued_at.elapsed());
        result
    }

    /// Returns whether the commit was waiting, and so never runs.
    fn withdraw_commit(&mut self) -> bool {
        // The sequencer lets no commit wait whose receiver is closed.
        if self.reply.take().is_none() {
            return false;
        }
        // It is freed after the inbox is unlocked.
        let commit = lock_spinning(&self.shared.inbox).withdraw_commit(self.ticket);
        commit.is_some()
    }
}

impl Drop for QueuedCommit<'_> {
    fn drop(&mut self) {
        self.withdraw_commit();
    }
}

impl From<Unconfirmed> for Error {
    fn from(reason: Unconfirmed) -> Self {
        let event = match reason {
            Unconfirmed::Timeout => "the deadline passed",
            Unconfirmed::WriterClosed => "the compute stopped being the primary",
        };
        Self::Unknown(format!("{event} before the log acknowledged the record"))
    }
}

/// A commit whose position in the serial order is fixed, but which is not known to be durable.
///
/// Dropping it does not withdraw the commit.
#[must_use = "the commit is not durable until `wait` returns"]
pub struct PendingCommit {
    lsn: Lsn,
    /// Reaches past `lsn` only for a resend in a chain.
    durability: Durability,
    deadline: Deadline,
    failure: Option<Failure>,
}

enum Failure {
    /// The id's outcome, which is a record like a success.
    Conflict(Error),
    /// An error without a record. The log cannot fence it, so the compute confirms its epoch.
    Rejection(Error, Arc<Shared>, Epoch),
}

impl std::fmt::Debug for PendingCommit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("PendingCommit").field("lsn", &self.get_lsn()).finish()
    }
}

impl PendingCommit {
    pub(crate) fn new(
        shared: &Arc<Shared>,
        epoch: Epoch,
        decision: Decision,
        deadline: Deadline,
    ) -> Self {
        let failure = match decision.verdict {
            Verdict::Appended | Verdict::Duplicate => None,
            Verdict::Conflict(operation) => {
                // The check failed at the start of the record.
                let outcome = Outcome { conflict: Some(operation), ..Outcome::default() };
                let lsn = Lsn(decision.durability.lsn.0 - measure_commit(outcome, &[], []) as u64);
                let operation = operation as usize;
                Some(Failure::Conflict(Error::Conflict { operation, lsn }))
            }
            Verdict::Rejected(error) => Some(Failure::Rejection(error, shared.clone(), epoch)),
        };
        Self { lsn: decision.durability.lsn, durability: decision.durability, deadline, failure }
    }

    /// Makes [`Self::wait`] confirm `earlier` too, and returns everything that it then confirms.
    pub(crate) fn extend_durability(&mut self, earlier: &Durability) -> Durability {
        if earlier.lsn > self.durability.lsn {
            self.durability = earlier.clone();
        }
        self.durability.clone()
    }

    /// Returns the LSN that [`Self::wait`] returns if it succeeds, or `None` if it will fail.
    ///
    /// The LSN is not a token until then: after a failover, it may belong to another commit.
    pub fn get_lsn(&self) -> Option<Lsn> {
        self.failure.is_none().then_some(self.lsn)
    }

    /// Waits until the commit is durable and visible, or until the deadline it was submitted with.
    ///
    /// # Errors
    ///
    /// As for [`Compute::commit`].
    pub async fn wait(self) -> Result<Lsn> {
        let lsn = self.lsn;
        let confirmation = self.durability.wait(self.deadline).await;
        let (rejection, shared, epoch) = match self.failure {
            None => return Ok(confirmation.map(|()| lsn)?),
            Some(Failure::Conflict(conflict)) => return Err(confirmation.map(|()| conflict)?),
            Some(Failure::Rejection(rejection, shared, epoch)) => (rejection, shared, epoch),
        };
        match confirmation {
            Ok(()) => {}
            Err(Unconfirmed::Timeout) => return Err(shared.create_timeout_error("log", lsn)),
            Err(Unconfirmed::WriterClosed) => return Err(shared.create_read_only_error()),
        }
        if shared.confirm_status(self.deadline, |status| status.epoch).await? == epoch {
            Err(rejection)
        } else {
            Err(shared.create_read_only_error())
        }
    }
}
