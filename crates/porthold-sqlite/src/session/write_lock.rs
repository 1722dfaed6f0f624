//! A connection's holds of the primary's write lock, and the commits that a hold builds on.
//!
//! The lock passes on before a commit is durable. The next holder builds on that commit, and waits in
//! [`Session::wait_for_base`] before anything that it has written can reach the application (invariant 7).
//! See journal/design/sqlite-group-commit.md.

use std::time::{Duration, Instant};

use porthold_core::{Error, LockGrant, Lsn, Result, WriteLock};
use porthold_embed::{EmbeddedWriteLock, Position};

use super::Session;
use super::slow_reads::HoldPosition;
use crate::error::{VfsError, VfsResult};
use crate::layout::SUPERBLOCK_PAGE;
use crate::reader::Source;
use crate::store::{POLL_INTERVAL, RETRY_DELAY, Version};

/// The last commit that a hold builds on, until it is known to be durable.
pub(super) struct PendingBase {
    lsn: Lsn,
    /// Why the commit may never become durable.
    failure: Option<Error>,
}

/// The result of one wait for the write lock.
pub(crate) enum LockState {
    Held,
    Queued,
    /// No primary has answered, for this reason. A later wait may succeed.
    Unreachable(Error),
}

impl Session<'_> {
    pub fn holds_lock(&self) -> bool {
        self.holds_lock
    }

    /// Waits as the start of a read transaction does, so that a deposed primary returns no old result.
    pub fn catch_up(&mut self) -> Result<()> {
        let reader = self.reader.get_mut();
        reader.take_read_snapshot(&self.options).map(drop)
    }

    /// Like [`Self::poll_lock`], and returns whether the session holds the lock. While no primary is
    /// reachable, it waits for the connection's own timeout, if that is longer.
    pub fn wait_for_lock(&mut self, timeout: Duration) -> VfsResult<bool> {
        let (started_at, mut attempt_timeout) = (Instant::now(), timeout);
        loop {
            let error = match self.poll_lock(attempt_timeout)? {
                LockState::Held => return Ok(true),
                LockState::Queued => return Ok(false),
                LockState::Unreachable(error) => error,
            };
            let remaining = timeout.max(self.options.timeout).saturating_sub(started_at.elapsed());
            if remaining.is_zero() {
                self.release_lock();
                return Err(error.into());
            }
            attempt_timeout = remaining.min(timeout.max(POLL_INTERVAL));
        }
    }

    /// Waits up to `timeout` for the write lock. Without it, the session keeps its position in the queue
    /// for the next call, or until [`Self::release_lock`].
    pub fn poll_lock(&mut self, timeout: Duration) -> VfsResult<LockState> {
        // A cursor has kept the view of an earlier hold.
        if self.view.pending_changes.is_some() {
            self.wait_for_base()?;
        }
        self.request_lock(timeout).inspect_err(|_| self.release_lock())
    }

    fn request_lock(&mut self, timeout: Duration) -> VfsResult<LockState> {
        if self.lock.is_none() {
            self.lock = Some(self.create_lock()?);
        }
        self.store.check_running()?;
        let grant = match self.acquire_current_grant(timeout) {
            Ok(Some(grant)) => grant,
            Ok(None) => return Ok(LockState::Queued),
            Err(error @ Error::Unavailable(_)) => {
                std::thread::sleep(RETRY_DELAY);
                return Ok(LockState::Unreachable(error));
            }
            Err(error @ Error::Unauthorized(_)) => {
                // This fails if the token is refused for reads too.
                self.reader.get_mut().take_snapshot(Position::Latest, self.options.timeout)?;
                return Err(VfsError::ReadOnlyToken(error.to_string()));
            }
            Err(error) => return Err(error.into()),
        };
        let read_version = |session: &mut Self| Ok(session.read_granted_version(&grant)?);
        let Some(version) = self.try_read_promptly(read_version)? else {
            self.finish_slow_read(read_version)?;
            self.release_lock();
            return Ok(LockState::Queued);
        };
        self.begin_hold(&grant, version)?;
        Ok(LockState::Held)
    }

    /// Returns only a grant that includes all that the process has read or committed.
    fn acquire_current_grant(&mut self, timeout: Duration) -> Result<Option<LockGrant>> {
        let request_timeout = self.options.timeout;
        let token = self.reader.get_mut().cover_process_token(request_timeout)?;
        let Some(grant) = self.get_lock().acquire(timeout)? else { return Ok(None) };
        self.get_lock().confirm_grant(&grant, token, request_timeout)?;
        Ok(Some(grant))
    }

    fn create_lock(&mut self) -> Result<Box<dyn WriteLock>> {
        match &mut self.reader.get_mut().source {
            Source::Embedded(compute) => Ok(Box::new(EmbeddedWriteLock::new(compute))),
            Source::Attached(attached) => {
                let reader = attached.get_reader();
                reader.set_timeout(self.options.timeout);
                Ok(Box::new(reader.create_write_lock()?))
            }
        }
    }

    pub(super) fn get_lock(&mut self) -> &mut dyn WriteLock {
        self.lock.as_deref_mut().expect("the session has asked for the lock")
    }

    /// Makes the view that of `grant`. Fails if an open read transaction has another.
    fn begin_hold(&mut self, grant: &LockGrant, version: Version) -> VfsResult<()> {
        let Version { view, commit_lsn } = version;
        // Above `durable_lsn`, an LSN of a deposed primary can equal one of its successor.
        let is_durable = view.pending_changes.is_none() || commit_lsn <= grant.durable_lsn;
        let is_unchanged = is_durable && self.commit_lsn == Some(commit_lsn);
        if self.is_reading && !is_unchanged {
            return Err(VfsError::StaleSnapshot);
        }
        self.base = view
            .pending_changes
            .is_some()
            .then_some(PendingBase { lsn: commit_lsn, failure: None });
        self.is_page_cache_stale |= !is_unchanged;
        self.set_version(Version { view, commit_lsn });
        self.holds_lock = true;
        self.hold_position = HoldPosition::from_grant(grant);
        if is_durable {
            self.confirm_base();
        }
        Ok(())
    }

    fn read_granted_version(&mut self, grant: &LockGrant) -> Result<Version> {
        let (reader, timeout) = (self.reader.get_mut(), self.options.timeout);
        let lsn = grant.snapshot_lsn;
        let mut superblock = [0; _];
        let whole_range = 0..superblock.len();
        reader.take_snapshot(Position::At(lsn), timeout)?;
        if grant.changes.find_last_change(lsn, SUPERBLOCK_PAGE).is_none() {
            return reader.read_version(lsn, timeout);
        }
        if !grant.changes.overwrites_range(lsn, SUPERBLOCK_PAGE, whole_range) {
            reader.read_page(lsn, (SUPERBLOCK_PAGE, 0), &mut superblock, timeout)?;
        }
        let commit_lsn = grant.changes.apply_to_slice(lsn, SUPERBLOCK_PAGE, 0, &mut superblock);
        let commit_lsn = commit_lsn.expect("the page has a change");
        let mut version = self.store.decode_version(&superblock, lsn, commit_lsn)?;
        version.view.pending_changes = Some(grant.changes.clone());
        Ok(version)
    }

    /// Releases the write lock, or leaves its queue. The view stays readable, and a commit fails.
    pub fn release_lock(&mut self) {
        self.holds_lock = false;
        if let Some(lock) = &mut self.lock {
            lock.release();
        }
        self.forget_pending_view();
    }

    /// Ends the hold of a script or of a writer queue.
    pub fn end_reservation(&mut self) {
        self.is_lock_reserved = false;
        self.may_read_pending_rows = false;
        self.release_lock();
    }

    /// Drops a view that is no longer used, if it has changes that may be lost.
    #[inline]
    pub(super) fn forget_pending_view(&mut self) {
        if self.holds_lock || self.is_reading {
            return;
        }
        if self.view.pending_changes.is_some() {
            self.forget_version();
        }
        // A script waits for its base after its transaction has ended.
        if !self.is_lock_reserved {
            self.base = None;
        }
    }

    /// Waits until everything that the last hold builds on is durable. A failure releases the lock,
    /// and each later call repeats it.
    pub fn wait_for_base(&mut self) -> Result<()> {
        let Some(base) = &self.base else { return Ok(()) };
        if let Some(failure) = &base.failure {
            return Err(failure.clone());
        }
        let (lsn, timeout) = (base.lsn, self.options.timeout);
        let Err(cause) = self.get_lock().wait_until_durable(lsn, timeout) else {
            self.confirm_base();
            return Ok(());
        };
        let failure = Error::Unavailable(format!(
            "the transaction builds on an earlier commit that did not become durable: {cause}"
        ));
        self.base.as_mut().expect("it was read above").failure = Some(failure.clone());
        self.release_lock();
        Err(failure)
    }

    /// Moves the snapshot over the pending changes, which are durable.
    fn confirm_base(&mut self) {
        let Some(base) = self.base.take() else { return };
        self.reader.get_mut().advance_token(base.lsn);
        if self.view.pending_changes.take().is_some() {
            self.view.lsn = base.lsn;
        }
    }
}
