//! One SQLite file on one compute: the state that all its connections share.

use std::pin::pin;
use std::sync::{OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, Error, Lsn, PageId, Result};
use porthold_embed::{BlockingCompute, Compute, Position, ReadOptions, Snapshot};

use crate::attached::AttachedNode;
use crate::error::{VfsError, VfsResult};
use crate::ffi::ForkGuard;
use crate::ffi::SharedQueue;
use crate::layout::{
    BLOCK_BYTES, MAX_NAME_BYTES, Superblock, decode_superblock, is_valid_name, matches_name,
    shorten_name,
};
use crate::process_token::ProcessToken;
use crate::reader::StoreReader;
use crate::snapshot_holder::SnapshotHolder;
use crate::threads::{run_with_thread_locals, try_with_thread_locals};
use crate::view::View;

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(10);
/// An interrupt wakes no waiter, so it checks this often.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A commit may take one second longer for each this many bytes.
const COMMIT_BYTES_PER_SECOND: u64 = 4 << 20;

pub(crate) struct Store {
    name: String,
    /// What a new superblock records of `name`.
    short_name: String,
    /// The name in the superblock, once one has been read.
    recorded_name: OnceLock<String>,
    pub backend: Backend,
    pub snapshot_holder: SnapshotHolder,
    /// The number of open handles that asked for the primary role. Held across a change of role.
    pub primary_count: Mutex<usize>,
    pub process_token: ProcessToken,
    /// The queue of `porthold_execute`. Held while one is started.
    pub script_queue: Mutex<Weak<SharedQueue>>,
}

/// Where the cache is.
pub(crate) enum Backend {
    /// In this process.
    Embedded(EmbeddedCompute),
    /// In a compute node, through shared memory.
    Attached(Box<AttachedNode>),
}

pub(crate) struct EmbeddedCompute {
    pub compute: BlockingCompute,
    /// Older than the threads of `compute`.
    pub _fork_guard: ForkGuard,
}

/// The file at one LSN.
pub(crate) struct Version {
    pub view: View,
    /// The LSN of the last commit that changed the file.
    pub commit_lsn: Lsn,
}

impl Store {
    pub fn new(name: &str, backend: Backend, process_token: ProcessToken) -> Result<Self> {
        if !is_valid_name(name) {
            return Err(Error::Invalid(format!(
                "the database name {name:?} must have 1 to {MAX_NAME_BYTES} bytes, none of them 0"
            )));
        }
        Ok(Self {
            name: name.into(),
            short_name: shorten_name(name).into(),
            recorded_name: OnceLock::new(),
            backend,
            snapshot_holder: SnapshotHolder::default(),
            primary_count: Mutex::new(0),
            process_token,
            script_queue: Mutex::default(),
        })
    }

    pub fn name(&self) -> &str {
        self.recorded_name.get().unwrap_or(&self.short_name)
    }

    pub fn open_reader(&self) -> Result<StoreReader<'_>> {
        StoreReader::new(self)
    }

    pub fn is_attached(&self) -> bool {
        matches!(self.backend, Backend::Attached(_))
    }

    /// Panics if the store is attached to a node, as do the methods that run futures.
    pub fn compute(&self) -> &Compute {
        self.get_blocking_compute().compute()
    }

    pub fn runtime(&self) -> &tokio::runtime::Handle {
        self.get_blocking_compute().runtime()
    }

    fn get_blocking_compute(&self) -> &BlockingCompute {
        match &self.backend {
            Backend::Embedded(embedded) => &embedded.compute,
            Backend::Attached(_) => panic!("a database that is opened with node has no compute"),
        }
    }

    pub fn get_max_file_size(&self) -> u64 {
        let page_count = match &self.backend {
            Backend::Embedded(_) => self.compute().config().page_count,
            Backend::Attached(node) => node.page_count,
        };
        (page_count - 1).saturating_mul(BLOCK_BYTES)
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

    /// Returns whether the cached pages may be of another history (invariant 12).
    #[inline]
    pub fn is_stopped(&self) -> bool {
        match &self.backend {
            Backend::Embedded(embedded) => embedded.compute.compute().is_stopped(),
            Backend::Attached(node) => node.get_divergence().is_some(),
        }
    }

    /// Fails with the cause of [`Self::is_stopped`].
    #[inline]
    pub fn check_running(&self) -> Result<()> {
        match &self.backend {
            _ if !self.is_stopped() => Ok(()),
            Backend::Embedded(_) => self.compute().try_snapshot(Position::Latest).map(drop),
            Backend::Attached(node) => node.get_divergence().cloned().map_or(Ok(()), Err),
        }
    }

    /// Returns the version at `lsn`, whose `superblock` was last written at `commit_lsn`.
    pub fn decode_version(
        &self,
        superblock: &Superblock,
        lsn: Lsn,
        commit_lsn: Lsn,
    ) -> Result<Version> {
        let file_size =
            decode_superblock(superblock, &self.name)?.map_or(0, |(file_size, name)| {
                self.recorded_name.get_or_init(|| name.into());
                file_size
            });
        Ok(Version { view: View { lsn, file_size, ..View::default() }, commit_lsn })
    }

    pub fn create_timeout_error(&self, waiting_on: &str) -> Error {
        let have_lsn = self.open_reader().map_or(Lsn(0), |mut reader| reader.get_visible_lsn());
        Error::Timeout { waiting_on: waiting_on.into(), need_lsn: Lsn(0), have_lsn }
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

impl Drop for EmbeddedCompute {
    fn drop(&mut self) {
        // The last handle may be dropped by a task of the runtime, which must not block.
        if tokio::runtime::Handle::try_current().is_err() {
            let _ = try_with_thread_locals(|| self.compute.shut_down());
        }
    }
}

pub(crate) fn compute_commit_timeout(timeout: Duration, block_count: usize) -> Duration {
    let transfer_seconds = block_count as u64 * BLOCK_BYTES / COMMIT_BYTES_PER_SECOND;
    timeout + Duration::from_secs(transfer_seconds)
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
