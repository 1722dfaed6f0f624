//! One SQLite file on one compute: the state that all its connections share.

use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, Error, Lsn, PageId, Result};
use porthold_embed::{BlockingCompute, CommitChain, Compute, Position, ReadOptions, Snapshot};

use crate::database::run_outside_runtime;
use crate::error::{VfsError, VfsResult};
use crate::ffi::{ForkGuard, SharedQueue};
use crate::layout::{
    BLOCK_BYTES, MAX_NAME_BYTES, SUPERBLOCK_PAGE, decode_superblock, matches_name,
};
use crate::lease::Lease;
use crate::view::View;
use crate::write_lock::{WriteGuard, WriteLock};

const RETRY_DELAY: Duration = Duration::from_millis(10);
/// Neither an interrupt nor the expiry of a lock's reservation wakes a waiter, so it checks this often.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A commit may take one second longer for each this many bytes.
const COMMIT_BYTES_PER_SECOND: u64 = 4 << 20;

pub(crate) struct Store {
    name: String,
    /// The name in the superblock, once one has been read.
    recorded_name: OnceLock<String>,
    compute: BlockingCompute,
    pub write_lock: Arc<WriteLock>,
    /// The number of open handles that asked for the primary role. Held across a change of role.
    pub primary_count: Mutex<usize>,
    pub lease: Lease,
    /// The queue of `porthold_execute`. Held while one is started.
    pub script_queue: Mutex<Weak<SharedQueue>>,
    _fork_guard: ForkGuard,
}

/// The file at one LSN.
pub(crate) struct Version {
    pub view: View,
    /// The LSN of the last commit that changed the file.
    pub commit_lsn: Lsn,
}

impl Store {
    /// `fork_guard` must be older than the threads of `compute`.
    pub fn new(name: &str, compute: BlockingCompute, fork_guard: ForkGuard) -> Result<Self> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains('\0') {
            return Err(Error::Invalid(format!(
                "the database name {name:?} must have 1 to {MAX_NAME_BYTES} bytes, none of them 0"
            )));
        }
        Ok(Self {
            name: name.into(),
            recorded_name: OnceLock::new(),
            compute,
            write_lock: Arc::default(),
            primary_count: Mutex::new(0),
            lease: Lease::new(),
            script_queue: Mutex::default(),
            _fork_guard: fork_guard,
        })
    }

    pub fn name(&self) -> &str {
        self.recorded_name.get().unwrap_or(&self.name)
    }

    pub fn compute(&self) -> &Compute {
        self.compute.compute()
    }

    pub fn runtime(&self) -> &tokio::runtime::Handle {
        self.compute.runtime()
    }

    pub fn get_max_file_size(&self) -> u64 {
        (self.compute().config().page_count - 1).saturating_mul(BLOCK_BYTES)
    }

    /// Runs `future` on the caller's thread. Unlike Tokio's `block_on`, it does not panic when
    /// SQLite is called from async code or from an exit handler.
    pub fn block_on<T: Send>(&self, future: impl Future<Output = T> + Send) -> T {
        run_with_thread_locals(|| {
            let _context = self.runtime().enter();
            pollster::block_on(tokio::task::unconstrained(future))
        })
    }

    /// Like [`Self::block_on`], but drops `future` once `check_cancellation` fails.
    pub fn block_on_cancellable<T: Send, E>(
        &self,
        future: impl Future<Output = T> + Send,
        check_cancellation: impl Fn() -> Result<(), E>,
    ) -> Result<T, E> {
        let mut future = pin!(future);
        loop {
            match self.block_on(async { tokio::time::timeout(POLL_INTERVAL, &mut future).await }) {
                Ok(output) => return Ok(output),
                Err(_) => check_cancellation()?,
            }
        }
    }

    /// Fails once the compute has stopped. Its cached pages may be of another history (invariant 12).
    #[inline]
    pub fn check_running(&self) -> Result<()> {
        match self.compute().is_stopped() {
            true => self.compute().try_snapshot(Position::Latest).map(drop),
            false => Ok(()),
        }
    }

    pub fn take_snapshot(&self, position: Position, timeout: Duration) -> Result<Snapshot<'_>> {
        match self.compute().try_snapshot(position)? {
            Some(snapshot) => Ok(snapshot),
            None => self.block_on(self.compute().snapshot(position, Deadline::now() + timeout)),
        }
    }

    /// Returns the snapshot of a new read transaction.
    pub fn take_read_snapshot(
        &self,
        position: Position,
        timeout: Duration,
    ) -> Result<Snapshot<'_>> {
        // Only the primary's own commits are visible as soon as they are acknowledged.
        if let Position::Min(_) = position
            && self.lease.is_required()
            && !self.compute().has_lease()
            && !self.block_on(self.compute().confirm_primary(Deadline::now() + timeout))?
        {
            self.take_snapshot(Position::Latest, timeout)?;
        }
        self.take_snapshot(position, timeout)
    }

    /// Returns the snapshot at `lsn`, without waiting for commits that may never be made.
    pub fn take_past_snapshot(&self, lsn: Lsn, timeout: Duration) -> Result<Snapshot<'_>> {
        if lsn > self.compute().cache().visible_lsn() {
            let end_lsn = self.take_snapshot(Position::Latest, timeout)?.lsn();
            if lsn > end_lsn {
                return Err(Error::Invalid(format!("lsn={lsn} is past the log's end {end_lsn}")));
            }
        }
        self.take_snapshot(Position::At(lsn), timeout)
    }

    /// Reads part of a page, and blocks on a miss.
    pub fn read_page(
        &self,
        snapshot: Snapshot<'_>,
        (page, offset): (PageId, usize),
        output: &mut [u8],
        timeout: Duration,
    ) -> Result<Lsn> {
        match snapshot.try_read(page, offset, output) {
            Some(page_lsn) => Ok(page_lsn),
            None => {
                let options = ReadOptions::new(Deadline::now() + timeout);
                self.block_on(fetch_page(snapshot, (page, offset), output, options))
            }
        }
    }

    pub fn read_version(&self, snapshot: Snapshot<'_>, timeout: Duration) -> Result<Version> {
        let mut superblock = [0; _];
        let commit_lsn =
            self.read_page(snapshot, (SUPERBLOCK_PAGE, 0), &mut superblock, timeout)?;
        let file_size =
            decode_superblock(&superblock, &self.name)?.map_or(0, |(file_size, name)| {
                self.recorded_name.get_or_init(|| name.into());
                file_size
            });
        Ok(Version { view: View { lsn: snapshot.lsn(), file_size, ..View::default() }, commit_lsn })
    }

    pub fn acquire_write_lock<E: From<Error>>(
        &self,
        deadline: Deadline,
        check_cancellation: impl Fn() -> Result<(), E>,
    ) -> Result<WriteGuard, E> {
        let ticket = self.write_lock.issue_ticket();
        loop {
            let timeout = deadline.saturating_duration_since(Deadline::now());
            if timeout.is_zero() {
                return Err(self.create_timeout_error("write-lock").into());
            } else if let Some(guard) = self.write_lock.try_acquire(ticket) {
                return Ok(guard);
            }
            check_cancellation()?;
            self.write_lock.wait_for_turn(ticket, timeout.min(POLL_INTERVAL));
        }
    }

    pub fn create_timeout_error(&self, waiting_on: &str) -> Error {
        let have_lsn = self.compute().cache().visible_lsn();
        Error::Timeout { waiting_on: waiting_on.into(), need_lsn: Lsn(0), have_lsn }
    }

    /// Returns a chain and the version that it builds on. The caller holds the write lock.
    ///
    /// An earlier commit whose outcome is unknown is settled first: it precedes the chain's start.
    pub fn begin_chain(&self, timeout: Duration) -> Result<(CommitChain, Version)> {
        let chain = self.compute().begin_chain()?;
        self.lease.require();
        let snapshot = self.take_snapshot(Position::Min(chain.get_start_lsn()), timeout)?;
        Ok((chain, self.read_version(snapshot, timeout)?))
    }

    /// Refuses `name` unless it is this file's.
    pub fn check_name(&self, name: &str) -> VfsResult<()> {
        if matches_name(self.name(), name) {
            return Ok(());
        }
        Err(VfsError::Refused(format!(
            "the cluster is open as the database {:?}, not {name:?}, and holds only one",
            self.name()
        )))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        // The last handle may be dropped by a task of the runtime, which must not block.
        if tokio::runtime::Handle::try_current().is_err() {
            run_with_thread_locals(|| self.compute.shut_down());
        }
    }
}

/// Runs `function` on a new thread if this one's Tokio context is destroyed, as it is in an exit
/// handler and in a `pthread_key_create` destructor.
fn run_with_thread_locals<T: Send>(function: impl FnOnce() -> T + Send) -> T {
    match tokio::runtime::Handle::try_current() {
        Err(error) if error.is_thread_local_destroyed() => run_outside_runtime(function),
        _ => function(),
    }
}

pub(crate) fn create_commit_deadline(timeout: Duration, block_count: usize) -> Deadline {
    let transfer_seconds = block_count as u64 * BLOCK_BYTES / COMMIT_BYTES_PER_SECOND;
    Deadline::now() + timeout + Duration::from_secs(transfer_seconds)
}

/// Reads part of a page. SQLite cannot retry a read, so refusals are retried here until the deadline.
pub(crate) async fn fetch_page(
    snapshot: Snapshot<'_>,
    (page, offset): (PageId, usize),
    output: &mut [u8],
    options: ReadOptions,
) -> Result<Lsn> {
    loop {
        match snapshot.read(page, offset, output, options).await {
            Err(Error::Overloaded { .. } | Error::Unavailable(_) | Error::Timeout { .. })
                if Deadline::now() + RETRY_DELAY < options.deadline =>
            {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}
