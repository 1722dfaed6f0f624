//! A compute for thread-per-connection engines.

use std::time::Duration;

use porthold_compute::{Compute, PageGuard, Position, ReadOptions, Slice, Snapshot, Transaction};
use porthold_core::{
    Deadline, Error, Lsn, PageId, Result, block_signals, build_runtime, compute_deadline,
    run_with_signals_blocked,
};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::descriptor_marker::check_marker;

/// Replay, the log's and the page service's connections, and fetches each keep at most about one
/// thread busy. Hits run on the callers' threads.
const MAX_WORKER_THREADS: usize = 4;
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);

/// A [`Compute`] with its own background threads, and calls that block the caller's thread.
///
/// Share one among all threads of a process. A call that has to wait panics if it is made from
/// async code. The threads do not survive `fork`, so a child must not use or drop its copy.
pub struct BlockingCompute {
    compute: Compute,
    timeout: Duration,
    runtime: BackgroundRuntime,
}

/// A runtime whose drop joins its threads, so that a later `fork` finds no lock held. In async code,
/// where blocking would panic, it does not wait.
pub(crate) struct BackgroundRuntime {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl BackgroundRuntime {
    pub fn new(worker_count: usize) -> Result<Self> {
        if Handle::try_current().is_ok() {
            return Err(Error::Invalid("the blocking API cannot start in a Tokio runtime".into()));
        }
        let describe = |error| Error::Unavailable(format!("cannot start a runtime: {error}"));
        check_marker().map_err(describe)?;
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(worker_count).thread_name("porthold").enable_all();
        // A caller's thread can start a blocking thread later.
        builder.on_thread_start(block_signals);
        let runtime = run_with_signals_blocked(|| build_runtime(&mut builder)).map_err(describe)?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            let timeout = if Handle::try_current().is_ok() { Duration::ZERO } else { JOIN_TIMEOUT };
            runtime.shutdown_timeout(timeout);
        }
    }
}

impl BlockingCompute {
    /// Runs `open` on a new runtime, for a compute on your own services. Each later call is
    /// allowed `timeout`.
    ///
    /// # Errors
    ///
    /// The error of `open`; [`Error::Invalid`] in async code; [`Error::Unavailable`] if the
    /// runtime cannot be created.
    pub fn start(timeout: Duration, open: impl Future<Output = Result<Compute>>) -> Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = BackgroundRuntime::new(core_count.clamp(2, MAX_WORKER_THREADS))?;
        Ok(Self { compute: runtime.handle.block_on(open)?, timeout, runtime })
    }

    /// Returns the async interface, for use with [`Self::block_on`].
    pub fn compute(&self) -> &Compute {
        &self.compute
    }

    /// Returns the runtime that the compute runs on.
    pub fn runtime(&self) -> &Handle {
        &self.runtime.handle
    }

    /// Returns the deadline of a call that starts now.
    pub fn create_deadline(&self) -> Deadline {
        compute_deadline(self.timeout)
    }

    /// Runs any future of the async interface on the caller's thread.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.handle.block_on(future)
    }

    /// Blocking [`Compute::snapshot`].
    ///
    /// # Errors
    ///
    /// As for [`Compute::snapshot`].
    #[inline]
    pub fn snapshot(&self, position: Position) -> Result<BlockingSnapshot<'_>> {
        let snapshot = match self.compute.try_snapshot(position)? {
            Some(snapshot) => snapshot,
            None => self.block_on(self.compute.snapshot(position, self.create_deadline()))?,
        };
        Ok(BlockingSnapshot { owner: self, snapshot })
    }

    /// Blocking [`Compute::commit`].
    ///
    /// # Errors
    ///
    /// As for [`Compute::commit`].
    pub fn commit(&self, transaction: Transaction) -> Result<Lsn> {
        self.block_on(self.compute.commit(transaction, self.create_deadline()))
    }

    /// Blocking [`Compute::shut_down`]. Without it, commits in flight have an unknown outcome.
    pub fn shut_down(&self) {
        self.block_on(self.compute.shut_down(self.create_deadline()));
    }
}

/// A [`Snapshot`] whose reads block on a miss. A hit does not enter the runtime or read the clock.
#[derive(Clone, Copy)]
pub struct BlockingSnapshot<'a> {
    owner: &'a BlockingCompute,
    snapshot: Snapshot<'a>,
}

impl<'a> BlockingSnapshot<'a> {
    /// Returns the snapshot's LSN, which is also a session token.
    #[inline]
    pub fn lsn(self) -> Lsn {
        self.snapshot.lsn()
    }

    /// Blocking [`Snapshot::read`].
    ///
    /// # Errors
    ///
    /// As for [`Snapshot::read`].
    #[inline]
    pub fn read(self, page: PageId, offset: usize, output: &mut [u8]) -> Result<Lsn> {
        match self.snapshot.try_read(page, offset, output) {
            Some(page_lsn) => Ok(page_lsn),
            None => self.run_miss(|options| self.snapshot.read(page, offset, output, options)),
        }
    }

    /// Blocking [`Snapshot::read_batch`].
    ///
    /// # Errors
    ///
    /// As for [`Snapshot::read_batch`].
    #[inline]
    pub fn read_batch(
        self,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Result<()> {
        if self.snapshot.try_read_batch(slices, output, page_lsns) {
            return Ok(());
        }
        self.run_miss(|options| self.snapshot.read_batch(slices, output, page_lsns, options))
    }

    /// Blocking [`Snapshot::read_page`].
    ///
    /// # Errors
    ///
    /// As for [`Snapshot::read_page`].
    #[inline]
    pub fn read_page(self, page: PageId) -> Result<PageGuard<'a>> {
        match self.snapshot.try_read_page(page) {
            Some(guard) => Ok(guard),
            None => self.run_miss(|options| self.snapshot.read_page(page, options)),
        }
    }

    #[cold]
    fn run_miss<Read: Future>(self, read: impl FnOnce(ReadOptions) -> Read) -> Read::Output {
        self.owner.block_on(read(ReadOptions::new(self.owner.create_deadline())))
    }
}
