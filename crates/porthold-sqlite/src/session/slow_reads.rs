//! A holder of the write lock gives it up while it waits for its own node, so that one faulty replica
//! does not stop every writer.
//!
//! Its transaction continues only if no commit has been sequenced meanwhile, and otherwise fails.
//! See journal/design/write-lock.md.

use std::time::Duration;

use porthold_core::{Epoch, Error, LockGrant};

use super::Session;
use crate::error::{VfsError, VfsResult};

/// The longest wait for a page or for replay under the lock. A paused holder keeps it for as long.
const MAX_LOCKED_READ_DURATION: Duration = Duration::from_secs(2);

/// Names the primary's state by the commits that it has sequenced. The file's version would not show
/// another writer's appended blocks, which replace those that this transaction has spilled.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct HoldPosition {
    epoch: Epoch,
    pub commit_count: u64,
}

impl HoldPosition {
    pub fn from_grant(grant: &LockGrant) -> Self {
        Self { epoch: grant.generation.epoch, commit_count: grant.commit_count }
    }
}

impl Session<'_> {
    /// Runs `read`, which may be repeated. After an error, the session may have lost the lock.
    #[inline]
    pub(super) fn run_read<T>(
        &mut self,
        mut read: impl FnMut(&mut Self) -> VfsResult<T>,
    ) -> VfsResult<T> {
        if !self.holds_lock {
            return read(self);
        }
        match self.try_read_promptly(&mut read)? {
            Some(value) => Ok(value),
            None => self.read_without_lock(read),
        }
    }

    #[cold]
    fn read_without_lock<T>(
        &mut self,
        read: impl FnMut(&mut Self) -> VfsResult<T>,
    ) -> VfsResult<T> {
        // A later grant could not confirm the base.
        self.wait_for_base()?;
        let value = self.finish_slow_read(read)?;
        let grant = self.get_lock().acquire(MAX_LOCKED_READ_DURATION);
        if grant
            .is_ok_and(|it| it.as_ref().map(HoldPosition::from_grant) == Some(self.hold_position))
        {
            self.holds_lock = true;
            return Ok(value);
        }
        self.release_lock();
        Err(VfsError::Cluster(Error::Unavailable(format!(
            "the transaction has lost the write lock, and nothing was committed: it waited for its \
             node for over {MAX_LOCKED_READ_DURATION:?}, and other writers went ahead"
        ))))
    }

    /// Returns `None` if `read` needs more time than a holder has, and the connection allows more.
    #[inline]
    pub(super) fn try_read_promptly<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> VfsResult<T>,
    ) -> VfsResult<Option<T>> {
        let timeout = self.options.timeout;
        match self.run_with_timeout(timeout.min(MAX_LOCKED_READ_DURATION), read) {
            Err(VfsError::Cluster(
                Error::Timeout { .. } | Error::Overloaded { .. } | Error::Unavailable(_),
            )) if timeout > MAX_LOCKED_READ_DURATION => Ok(None),
            result => result.map(Some),
        }
    }

    /// Gives the lock up, and repeats `read` with the time that [`Self::try_read_promptly`] has left.
    pub(super) fn finish_slow_read<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> VfsResult<T>,
    ) -> VfsResult<T> {
        self.holds_lock = false;
        self.get_lock().yield_lock();
        let result = self.run_with_timeout(self.options.timeout - MAX_LOCKED_READ_DURATION, read);
        result.inspect_err(|_| self.release_lock())
    }

    #[inline]
    fn run_with_timeout<T>(&mut self, timeout: Duration, read: impl FnOnce(&mut Self) -> T) -> T {
        let connection_timeout = std::mem::replace(&mut self.options.timeout, timeout);
        let result = read(self);
        self.options.timeout = connection_timeout;
        result
    }
}
