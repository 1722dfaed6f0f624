//! The primary's write lock, as an engine with one writer at a time uses it.
//!
//! The lock passes on once a commit is sequenced, so the next holder builds on changes that are not
//! durable yet (invariant 7). See `journal/design/write-lock.md`.

mod page_writes;
mod pending_changes;
mod spin;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

pub use self::page_writes::{PageWrite, PageWrites};
pub use self::pending_changes::PendingChanges;
pub use self::spin::Spin;
use crate::{Epoch, Error, Lsn, Result, format_lsn_id};

/// How long a position in the queue outlasts the call of [`WriteLock::acquire`] that took it.
pub const LOCK_RESERVATION_TIMEOUT: Duration = Duration::from_millis(50);
/// The most commits of one [`WriteLock`] whose outcome has not been taken.
pub const MAX_COMMIT_TICKET_COUNT: usize = 1024;

/// Names one hold of the lock. No two holds in a history have the same, and later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LockGeneration {
    /// The epoch of the primary that granted it.
    pub epoch: Epoch,
    /// Counts that primary's grants, from 1.
    pub number: u64,
}

impl fmt::Display for LockGeneration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.number)
    }
}

/// The primary's state at the start of a hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HoldStart {
    /// The hold's generation.
    pub generation: LockGeneration,
    /// The end of the durable records.
    pub durable_lsn: Lsn,
    /// The end of the sequenced records.
    pub end_lsn: Lsn,
    /// The commits that the epoch has sequenced, by any path.
    pub commit_count: u64,
}

/// Identifies a commit under the lock, to a primary that may not have received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockedCommitId {
    /// The hold's generation.
    pub generation: LockGeneration,
    /// The hold's [`HoldStart::end_lsn`], which the commit's LSN exceeds.
    pub after_lsn: Lsn,
    /// The number of earlier commits in the hold.
    pub index: u64,
}

impl LockedCommitId {
    /// Returns the commit's id in the form of a client's, which the log stores a hash of.
    pub fn format_text(self) -> Vec<u8> {
        let suffix = format!("write-lock:{}:{}", self.generation, self.index);
        format_lsn_id(self.after_lsn, suffix.as_bytes())
    }
}

/// What a holder builds on: the snapshot at `snapshot_lsn`, under `changes`.
#[derive(Clone, Debug)]
pub struct LockGrant {
    /// The hold's generation.
    pub generation: LockGeneration,
    /// A durable LSN. A replica may not have replayed it yet.
    pub snapshot_lsn: Lsn,
    /// The end of the durable records. Above it, an LSN may mean another record after a failover.
    pub durable_lsn: Lsn,
    /// The end of the sequenced records.
    pub end_lsn: Lsn,
    /// The commits that the epoch has sequenced, by any path. If only the holder's own have been
    /// added since its last grant, what it has cached is current.
    pub commit_count: u64,
    /// The changes in `(snapshot_lsn, end_lsn]`. The holder's own commits are not added. The next
    /// [`WriteLock::acquire`] has to copy them unless this has been dropped.
    pub changes: Arc<PendingChanges>,
}

impl LockGrant {
    /// Creates the grant of `start`, and removes the changes through `snapshot_lsn` from `changes`.
    pub fn new(start: HoldStart, snapshot_lsn: Lsn, changes: &mut Arc<PendingChanges>) -> Self {
        let HoldStart { generation, durable_lsn, end_lsn, commit_count } = start;
        assert!(changes.get_start_lsn() <= snapshot_lsn && changes.get_end_lsn() == end_lsn);
        Arc::make_mut(changes).retire_records(snapshot_lsn);
        let changes = changes.clone();
        Self { generation, snapshot_lsn, durable_lsn, end_lsn, commit_count, changes }
    }
}

/// What a commit does with the lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterCommit {
    /// Passes it on, without waiting for the log.
    Release,
    /// Keeps it for further commits, none of which succeeds unless this one does.
    Keep,
}

/// Names a commit of one [`WriteLock`] until its outcome has been taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommitTicket(pub u64);

/// One writer's handle to the primary's write lock. Its calls block, and need no async runtime.
///
/// While the lock is held, no other commit is sequenced. Dropping the handle releases it.
pub trait WriteLock: Send {
    /// Joins the first-in, first-out queue, and waits up to `timeout` for the lock.
    ///
    /// After `None`, the position in the queue is kept for [`LOCK_RESERVATION_TIMEOUT`], so call it
    /// again or [`Self::release`]. With a `timeout` of zero, it only tries.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if no primary was reached in time, [`Error::ReadOnly`] on an embedded
    /// replica, and [`Error::Unauthorized`] without the read-write token. [`Error::Invalid`] if this
    /// handle holds the lock.
    fn acquire(&mut self, timeout: Duration) -> Result<Option<LockGrant>>;

    /// Releases the lock, or leaves the queue. It does not wait.
    fn release(&mut self);

    /// Releases the lock in order to wait for a slow read. A replica then refuses the lock to its other
    /// writers, which would wait too, until the next [`Self::acquire`] or [`Self::release`], or for 8 s.
    fn yield_lock(&mut self) {
        self.release();
    }

    /// Commits `writes` on top of the grant, without waiting for the log. The outcome is due within
    /// `timeout`. An empty commit proves that the grant was current. If a commit is refused, so is
    /// every later one of the hold. Call [`Self::release`] after any error.
    ///
    /// # Errors
    ///
    /// After any error, the commit never commits.
    fn submit(
        &mut self,
        writes: &PageWrites,
        after: AfterCommit,
        timeout: Duration,
    ) -> Result<CommitTicket>;

    /// Waits up to `timeout` for the outcome of `ticket`, and frees the ticket if there is one. An
    /// LSN is durable, with everything that the commit built on. [`Error::Unknown`] leaves the
    /// outcome open. After any other error, the commit never commits.
    fn poll_commit(&mut self, ticket: CommitTicket, timeout: Duration) -> Option<Result<Lsn>>;

    /// Waits for the outcome of `ticket`.
    ///
    /// # Errors
    ///
    /// As [`Self::poll_commit`].
    fn wait_for_commit(&mut self, ticket: CommitTicket) -> Result<Lsn> {
        self.poll_commit(ticket, Duration::MAX).expect("a commit has a deadline")
    }

    /// Waits until the changes of the last grant through `lsn` are durable, also after the hold.
    ///
    /// # Errors
    ///
    /// After any error they may have been discarded, so nothing read from them may be shown.
    fn wait_until_durable(&mut self, lsn: Lsn, timeout: Duration) -> Result<()>;

    /// Checks that the last `grant` includes the session token `token`, which was durable before the
    /// lock was requested. A replaced primary can still grant the lock, and has other records above its
    /// durable ones.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`], after releasing the lock, if its primary does not confirm `token`.
    fn confirm_grant(&mut self, grant: &LockGrant, token: Lsn, timeout: Duration) -> Result<()> {
        let result = if token > grant.end_lsn {
            Err(describe_discarded_changes(grant.end_lsn))
        } else {
            self.wait_until_durable(token, timeout)
        };
        result.map_err(|cause| {
            self.release();
            Error::Unavailable(format!(
                "the write lock with generation={} does not include token={token}: {cause}",
                grant.generation
            ))
        })
    }
}

/// Returns the error of a commit whose hold `generation` ended before it was sequenced.
pub fn describe_lost_hold(generation: LockGeneration) -> Error {
    Error::Unavailable(format!(
        "the write lock with generation={generation} was lost, and nothing was committed: its holder \
         was paused or disconnected, or the primary has changed"
    ))
}

/// Returns the error of a wait for changes through `lsn`, whose primary has lost its role.
pub fn describe_discarded_changes(lsn: Lsn) -> Error {
    Error::Unavailable(format!(
        "the primary has changed, and may have discarded the changes through lsn={lsn}"
    ))
}
