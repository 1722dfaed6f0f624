//! The commit path: read outside the sequencer, decide inside it, reply once durable.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use porthold_cache::{ReadOptions, Slice};
use porthold_core::{Deadline, Epoch, Error, Lsn, Priority, Result};
use smallvec::SmallVec;

use crate::append_queue::Unconfirmed;
use crate::sequencer::{BaseState, Decision, Sequencer};
use crate::shared::Shared;
use crate::transaction::{CheckedTransaction, Operation};
use crate::{Compute, Transaction};

impl Compute {
    /// Commits `transaction` and returns its LSN once it is durable and visible here.
    ///
    /// Dropping the future does not withdraw the commit: treat that as [`Error::Unknown`].
    ///
    /// # Errors
    ///
    /// [`Error::Unknown`] leaves the outcome open, and resending the same id settles it. After any
    /// other error, this attempt did not commit.
    pub async fn commit(&self, transaction: Transaction, deadline: Deadline) -> Result<Lsn> {
        self.submit(transaction, deadline).await?.wait().await
    }

    /// The first half of [`Self::commit`]: resolves once the transaction's position in the serial
    /// order is fixed, without waiting for the log. With only writes and discards, it never waits.
    ///
    /// # Errors
    ///
    /// As for [`Self::commit`].
    pub async fn submit(
        &self,
        transaction: Transaction,
        deadline: Deadline,
    ) -> Result<PendingCommit> {
        let mut attempt = Attempt::new(&self.shared, transaction, None, deadline)?;
        attempt.read_pages().await?;
        attempt.sequence()
    }
}

/// A commit on its way to the sequencer. Dropping it changes nothing.
pub(crate) struct Attempt<'a> {
    shared: &'a Arc<Shared>,
    transaction: CheckedTransaction,
    deadline: Deadline,
    /// The epoch of the chain that the commit belongs to, which has waited for queue capacity.
    chain_epoch: Option<Epoch>,
    /// The epoch whose overlay has the pages of `slices` registered.
    reader_epoch: Option<Epoch>,
    slices: SmallVec<[Slice; 8]>,
    base: BaseState,
    /// The outcome of an earlier attempt with the same id, found before any page was read.
    duplicate: Option<PendingCommit>,
}

impl<'a> Attempt<'a> {
    pub fn new(
        shared: &'a Arc<Shared>,
        transaction: Transaction,
        chain_epoch: Option<Epoch>,
        deadline: Deadline,
    ) -> Result<Self> {
        let transaction = CheckedTransaction::new(transaction, shared.config.page_count)?;
        let spans = transaction.operations.iter().filter_map(Operation::get_read_span);
        Ok(Self {
            slices: spans.map(|(page, offset, length)| Slice { page, offset, length }).collect(),
            shared,
            transaction,
            deadline,
            chain_epoch,
            reader_epoch: None,
            base: BaseState::default(),
            duplicate: None,
        })
    }

    /// Copies the slices that the operations read. No lock is held during a miss, and no page has
    /// to stay cached afterwards.
    pub async fn read_pages(&mut self) -> Result<()> {
        if self.slices.is_empty() {
            return Ok(());
        }
        self.shared.run_sequenced(self.chain_epoch, |sequencer| {
            self.duplicate = self.check_admission(sequencer)?;
            if self.duplicate.is_none() {
                sequencer.add_readers(&self.slices);
                self.reader_epoch = Some(sequencer.epoch);
            }
            Ok(())
        })?;
        if self.duplicate.is_some() {
            return Ok(());
        }
        let BaseState { bytes, page_lsns } = &mut self.base;
        bytes.resize(self.slices.iter().map(|slice| slice.length).sum(), 0);
        page_lsns.resize(self.slices.len(), Lsn(0));
        let options = ReadOptions { deadline: self.deadline, priority: Priority::Commit };
        loop {
            let snapshot = self.shared.cache.snapshot();
            match snapshot.read_batch(&self.slices, bytes, page_lsns, options).await {
                // The horizon passed the snapshot during the read. A newer one serves as well.
                Err(Error::TooOld { .. }) if self.shared.cache.visible_lsn() > snapshot.lsn() => {}
                result => return result,
            }
        }
    }

    /// Fixes the commit's position in the serial order. [`Self::read_pages`] must have succeeded.
    pub fn sequence(mut self) -> Result<PendingCommit> {
        if let Some(duplicate) = self.duplicate.take() {
            return Ok(duplicate);
        }
        let is_expired = Deadline::now() >= self.deadline;
        self.shared.run_sequenced(self.reader_epoch.or(self.chain_epoch), |sequencer| {
            if let Some(duplicate) = self.check_admission(sequencer)? {
                return Ok(duplicate);
            }
            if is_expired {
                let (need_lsn, have_lsn) = (sequencer.queue.end_lsn, sequencer.queue.durable_lsn);
                return Err(Error::Timeout { waiting_on: "sequencer".into(), need_lsn, have_lsn });
            }
            let decision = sequencer.sequence_commit(&self.transaction, &mut self.base)?;
            if decision.rejection.is_some() {
                self.shared.counters.conflicts.fetch_add(1, Ordering::Relaxed);
            }
            if self.reader_epoch.take().is_some() {
                sequencer.remove_readers(&self.slices);
            }
            Ok(PendingCommit::new(self.shared, sequencer.epoch, decision, self.deadline))
        })
    }

    /// Returns the outcome of an earlier attempt, which is available even under overload.
    fn check_admission(&self, sequencer: &Sequencer) -> Result<Option<PendingCommit>> {
        let counters = &self.shared.counters;
        if let Some(decision) = sequencer.find_earlier_attempt(&self.transaction)? {
            counters.duplicates.fetch_add(1, Ordering::Relaxed);
            let pending = PendingCommit::new(self.shared, sequencer.epoch, decision, self.deadline);
            return Ok(Some(pending));
        }
        let mut capacity = sequencer.check_log_capacity();
        if self.chain_epoch.is_none() {
            capacity = capacity.and(sequencer.check_queue_capacity());
        }
        if capacity.is_err() {
            counters.refusals.fetch_add(1, Ordering::Relaxed);
        }
        capacity.map(|()| None)
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if let Some(epoch) = self.reader_epoch
            && let Some(sequencer) = &mut *self.shared.sequencer.lock()
            && sequencer.epoch == epoch
        {
            sequencer.remove_readers(&self.slices);
        }
    }
}

/// A commit whose position in the serial order is fixed, but which is not known to be durable.
///
/// Dropping it does not withdraw the commit.
#[must_use = "the commit is not durable until `wait` returns"]
pub struct PendingCommit {
    decision: Decision,
    deadline: Deadline,
    /// The compute and epoch that a rejection has to confirm.
    rejected_by: Option<(Arc<Shared>, Epoch)>,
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
        let rejected_by = decision.rejection.is_some().then(|| (shared.clone(), epoch));
        Self { decision, deadline, rejected_by }
    }

    /// Returns the LSN that [`Self::wait`] returns if it succeeds, or `None` if it will fail.
    ///
    /// The LSN is not a token until then: after a failover, it may belong to another commit.
    pub fn get_lsn(&self) -> Option<Lsn> {
        self.decision.rejection.is_none().then_some(self.decision.durability.lsn)
    }

    /// Waits until the commit is durable and visible, or until the deadline it was submitted with.
    ///
    /// # Errors
    ///
    /// As for [`Compute::commit`].
    pub async fn wait(self) -> Result<Lsn> {
        let Decision { durability, rejection } = self.decision;
        let lsn = durability.lsn;
        let confirmation = durability.wait(self.deadline).await;
        let Some((rejection, (shared, epoch))) = rejection.zip(self.rejected_by) else {
            return confirmation.map(|()| lsn).map_err(|reason| {
                let event = match reason {
                    Unconfirmed::Timeout => "the deadline passed",
                    Unconfirmed::WriterClosed => "the compute stopped being the primary",
                };
                Error::Unknown(format!("{event} before the log acknowledged lsn={lsn}"))
            });
        };
        match confirmation {
            Ok(()) => {}
            Err(Unconfirmed::Timeout) => return Err(shared.create_timeout_error("log", lsn)),
            Err(Unconfirmed::WriterClosed) => return Err(shared.create_read_only_error()),
        }
        // A rejection appends nothing, so the log cannot fence it. Without this check, a deposed
        // primary could report a conflict for an id that its successor has committed.
        if shared.confirm_status(self.deadline, |status| status.epoch).await? == epoch {
            Err(rejection)
        } else {
            Err(shared.create_read_only_error())
        }
    }
}
