//! Ways to have several commits in flight in a guaranteed order.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use porthold_core::{Deadline, Epoch, Error, Lsn, Result};
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use crate::append_queue::{Durability, Unconfirmed};
use crate::commit::{Admission, Attempt};
use crate::queue_delay::is_timeout_long;
use crate::shared::Shared;
use crate::{Compute, PendingCommit, Transaction};

/// Orders independent commits, such as those pipelined on one connection. See
/// [`Compute::commit_after`].
#[derive(Debug, Default)]
pub struct CommitOrder {
    last: Option<Predecessor>,
    is_next_admitted: bool,
    /// Drawn with the first commit.
    id: Option<u64>,
}

static ORDER_COUNT: AtomicU64 = AtomicU64::new(0);

/// Closes once a commit and all before it have left the order. A commit that leaves early sends
/// its own predecessor instead.
#[derive(Debug)]
struct Predecessor(oneshot::Receiver<Predecessor>);

/// One commit's position in a [`CommitOrder`]. Dropping it leaves the order.
struct Turn {
    predecessor: Option<Predecessor>,
    successor: Option<oneshot::Sender<Predecessor>>,
}

impl Turn {
    /// Waits until every earlier commit has left the order. Cancel safe.
    async fn wait_for_predecessors(&mut self) {
        while let Some(Predecessor(receiver)) = &mut self.predecessor {
            self.predecessor = receiver.await.ok();
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        // Skipping the commits that have left keeps predecessors from nesting without bound.
        while let Some(Predecessor(receiver)) = &mut self.predecessor {
            match receiver.try_recv() {
                Ok(earlier) => self.predecessor = Some(earlier),
                Err(oneshot::error::TryRecvError::Closed) => self.predecessor = None,
                Err(oneshot::error::TryRecvError::Empty) => break,
            }
        }
        if let Some((successor, predecessor)) = self.successor.take().zip(self.predecessor.take()) {
            // The successor may have been dropped.
            let _ = successor.send(predecessor);
        }
    }
}

/// Commits that depend on each other: if one does not commit, no later one does.
///
/// An engine that builds each transaction on its own unacknowledged changes submits them here
/// without waiting for the log. A chain ends at its first error, and with the epoch it began in.
pub struct CommitChain {
    shared: Arc<Shared>,
    epoch: Epoch,
    start_lsn: Lsn,
    /// Confirms every commit submitted so far.
    durability: Durability,
    is_broken: bool,
}

impl CommitChain {
    /// Returns the end of everything sequenced before the chain began. A snapshot at
    /// [`Position::Min`](crate::Position::Min) of it is the state that the chain builds on, if
    /// nothing else commits through this compute.
    pub fn get_start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    /// Returns whether [`Self::submit`] can still succeed.
    pub fn is_open(&self) -> bool {
        !self.is_broken && self.shared.inbox.lock().find_epoch(Some(self.epoch)).is_some()
    }

    /// Appends `transaction` to the chain. It waits only for the pages that the operations read,
    /// and for the log while its queue is too long for the deadline.
    ///
    /// [`PendingCommit::get_lsn`] of the result is never `None`. If [`PendingCommit::wait`]
    /// succeeds, every earlier commit of the chain is durable and visible too. A resend returns its
    /// original LSN, so the chain's token is the highest LSN, which need not be the last.
    ///
    /// # Errors
    ///
    /// As for [`Compute::commit`]. An error, or dropping the future, ends the chain: later calls
    /// fail with [`Error::Invalid`].
    pub async fn submit(
        &mut self,
        transaction: Transaction,
        deadline: Deadline,
    ) -> Result<PendingCommit> {
        if std::mem::replace(&mut self.is_broken, true) {
            return Err(Error::Invalid("an earlier commit of the chain failed".into()));
        }
        self.wait_for_capacity(deadline).await?;
        let attempt =
            Attempt::prepare(&self.shared, transaction, Admission::Chained(self.epoch), deadline);
        let mut pending = attempt.await?.sequence()?;
        if pending.get_lsn().is_none() {
            return Err(pending.wait().await.expect_err("a rejected commit fails"));
        }
        self.durability = pending.extend_durability(&self.durability);
        self.is_broken = false;
        Ok(pending)
    }

    async fn wait_for_capacity(&self, deadline: Deadline) -> Result<()> {
        // Beyond the bulk window, one commit follows each acknowledgement. So the chain neither
        // lengthens the log's queue nor starves behind the commits that do.
        let mut obeys_window = is_timeout_long(deadline - Deadline::now());
        while let Some(oldest) = self.shared.run_sequenced(Some(self.epoch), |sequencer| {
            let queue = &sequencer.queue;
            let must_wait =
                !sequencer.can_admit(deadline) || (obeys_window && !sequencer.has_bulk_capacity());
            Ok(must_wait.then(|| queue.watch_lsn(Lsn(queue.durable_lsn.0 + 1))))
        })? {
            obeys_window = false;
            if let Err(Unconfirmed::Timeout) = oldest.wait(deadline).await {
                return Err(self.shared.create_timeout_error("log", oldest.lsn));
            }
        }
        Ok(())
    }
}

impl Compute {
    /// Begins a chain of dependent commits.
    ///
    /// # Errors
    ///
    /// [`Error::ReadOnly`] or [`Error::Unavailable`] if this compute is not the primary.
    pub fn begin_chain(&self) -> Result<CommitChain> {
        self.shared.run_sequenced(None, |sequencer| {
            Ok(CommitChain {
                shared: self.shared.clone(),
                epoch: sequencer.epoch,
                start_lsn: sequencer.queue.end_lsn,
                durability: Durability::default(),
                is_broken: false,
            })
        })
    }

    /// Returns whether the log's queue is short enough for `deadline`. If so, the next
    /// [`Self::commit_after`] with `order` is not refused for that wait. If not, a pipeline can wait
    /// for its earlier commits.
    pub fn try_admit_next(&self, order: &mut CommitOrder, deadline: Deadline) -> bool {
        order.is_next_admitted = self.shared.can_admit(deadline);
        order.is_next_admitted
    }

    /// Like [`Self::commit`], but evaluates `transaction` only after every earlier one passed with
    /// `order` was evaluated, failed or dropped. Page fetches and log round trips still overlap.
    ///
    /// The position in `order` is taken before this returns. The earlier futures must be polled.
    pub fn commit_after(
        &self,
        order: &mut CommitOrder,
        transaction: Transaction,
        deadline: Deadline,
    ) -> impl Future<Output = Result<Lsn>> + Send + use<> {
        self.commit_after_with_token(order, transaction, Lsn(0), deadline)
    }

    /// As [`Self::commit_after`], with the check of [`Self::commit_with_token`].
    pub fn commit_after_with_token(
        &self,
        order: &mut CommitOrder,
        transaction: Transaction,
        token: Lsn,
        deadline: Deadline,
    ) -> impl Future<Output = Result<Lsn>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        let predecessor = order.last.replace(Predecessor(receiver));
        let mut turn = Turn { predecessor, successor: Some(sender) };
        let shared = self.shared.clone();
        let order_id = *order.id.get_or_insert_with(|| ORDER_COUNT.fetch_add(1, Ordering::Relaxed));
        let admission = match std::mem::take(&mut order.is_next_admitted) {
            true => Admission::Granted,
            false => Admission::Required,
        };
        async move {
            let queued = {
                let attempt = Attempt::prepare(&shared, transaction, admission, deadline).await?;
                if timeout_at(deadline, turn.wait_for_predecessors()).await.is_err() {
                    return Err(shared.create_timeout_error("earlier-commit", Lsn(0)));
                }
                attempt.queue(token, Some(order_id))?
            };
            drop(turn);
            queued.wait().await
        }
    }
}
