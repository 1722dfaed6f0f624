//! A connection's holds of the primary's write lock, and the commits that a hold builds on.
//!
//! The lock passes on before a commit is durable. The next holder builds on that commit, and waits in
//! [`Session::wait_for_base`] before anything that it has written can reach the application (invariant 7).
//! See journal/design/sqlite-group-commit.md.

use std::time::{Duration, Instant};

use porthold_core::{Error, LockGrant, Lsn, Result, WriteLock};
use porthold_embed::{EmbeddedWriteLock, Position};

use super::Session;
use crate::error::{VfsError, VfsResult};
use crate::layout::SUPERBLOCK_PAGE;
use crate::reader::Source;
use crate::store::{RETRY_DELAY, Version};

/// The last commit that a hold builds on, until it is known to be durable.
pub(super) struct PendingBase {
    lsn: Lsn,
    /// Why the commit may never become durable.
    failure: Option<Error>,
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

    /// Waits up to `timeout` for the write lock, and returns whether the session holds it. If not,
    /// it keeps its position in the queue for the next call, or until [`Self::release_lock`].
    ///
    /// While no primary is reachable, it waits for the connection's own timeout instead.
    pub fn poll_lock(&mut self, timeout: Duration) -> VfsResult<bool> {
        // A cursor has kept the view of an earlier hold.
        if self.view.pending_changes.is_some() {
            self.wait_for_base()?;
        }
        let result = self.request_grant(timeout).and_then(|grant| match grant {
            Some(grant) => self.begin_hold(grant).map(|()| true),
            None => Ok(false),
        });
        result.inspect_err(|_| self.release_lock())
    }

    fn request_grant(&mut self, timeout: Duration) -> VfsResult<Option<LockGrant>> {
        if self.lock.is_none() {
            self.lock = Some(self.create_lock()?);
        }
        let mut outage_start = None;
        loop {
            self.store.check_running()?;
            match self.acquire_current_grant(timeout) {
                Err(Error::Unavailable(_))
                    if outage_start.get_or_insert_with(Instant::now).elapsed()
                        < self.options.timeout =>
                {
                    std::thread::sleep(RETRY_DELAY);
                }
                Err(error @ Error::Unauthorized(_)) => {
                    // This fails if the token is refused for reads too.
                    self.reader.get_mut().take_snapshot(Position::Latest, self.options.timeout)?;
                    return Err(VfsError::ReadOnlyToken(error.to_string()));
                }
                result => return Ok(result?),
            }
        }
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
            Source::Attached(attached) => Ok(Box::new(attached.get_reader().create_write_lock()?)),
        }
    }

    pub(super) fn get_lock(&mut self) -> &mut dyn WriteLock {
        self.lock.as_deref_mut().expect("the session has asked for the lock")
    }

    /// Makes the view that of `grant`. Fails if an open read transaction has another.
    fn begin_hold(&mut self, grant: LockGrant) -> VfsResult<()> {
        let Version { view, commit_lsn } = self.read_granted_version(&grant)?;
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
