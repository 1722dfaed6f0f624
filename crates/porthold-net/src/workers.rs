//! A process's worker threads, each with a single-threaded runtime of its own.
//!
//! A request stays on the thread that received it, fetches included, so it wakes no other thread
//! and moves no socket between cores. See `journal/design/thread-per-core.md`.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::Duration;

use porthold_core::{
    Error, Result, set_thread_cpus, spawn_thread, start_blocking_thread, unpin_thread,
};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::polling::run_polling;

/// Well below the 10 s after which Tokio ends an idle blocking thread.
const HOLD_INTERVAL: Duration = Duration::from_secs(2);

thread_local! {
    static WORKER_INDEX: Cell<usize> = const { Cell::new(0) };
}

/// The threads that serve a process's connections. They stop when the last clone is dropped.
///
/// The default has no threads, and stands for the caller's runtime.
#[derive(Clone, Debug, Default)]
pub struct Workers(Option<Arc<Threads>>);

#[derive(Debug)]
struct Threads {
    runtimes: Vec<Handle>,
    are_pinned: bool,
    _stop: DropGuard,
}

/// Runs `work` off the threads that do I/O. It continues if the future is dropped.
///
/// # Errors
///
/// The error of `work`, or [`Error::Unavailable`] if it panics or the runtime shuts down.
pub async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(work).await;
    result.map_err(|error| Error::Unavailable(error.to_string()))?
}

/// Keeps the blocking pool of `runtime` from becoming empty until `stop` is disconnected, so that
/// `spawn_blocking` never panics at a limit on threads. Each renewal leaves another thread idle.
///
/// [`porthold_core::build_runtime`] would instead keep the hundreds of threads of a burst of disk reads.
fn hold_blocking_thread(runtime: &Handle, stop: Receiver<()>) {
    runtime.spawn_blocking(move || {
        if stop.recv_timeout(HOLD_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            hold_blocking_thread(&Handle::current(), stop);
        }
    });
}

impl Workers {
    /// Starts `count` threads, at least one. Each is pinned to its entry of `cpus`, if it has one.
    ///
    /// # Errors
    ///
    /// The operating system's error if it refuses a thread or a descriptor.
    pub fn start(name: &str, count: usize, cpus: &[usize]) -> io::Result<Self> {
        let stop = CancellationToken::new();
        let mut threads = Threads {
            runtimes: Vec::new(),
            are_pinned: !cpus.is_empty(),
            _stop: stop.clone().drop_guard(),
        };
        for index in 0..count.max(1) {
            let cpu = cpus.get(index).copied();
            let runtime = Builder::new_current_thread()
                .enable_all()
                .thread_name("blocking")
                .on_thread_start(unpin_thread)
                .build()?;
            let runtime = start_blocking_thread(runtime)?;
            let (hold_sender, hold_receiver) = channel();
            hold_blocking_thread(runtime.handle(), hold_receiver);
            threads.runtimes.push(runtime.handle().clone());
            let stopped = stop.clone().cancelled_owned();
            // A refused thread drops its closure, and dropping a runtime panics in async code.
            let (runtime_sender, runtime_receiver) = channel::<tokio::runtime::Runtime>();
            let thread = spawn_thread(&format!("{name}/{index}"), move || {
                let runtime = runtime_receiver.recv().expect("a thread that has started gets it");
                let _hold_sender = hold_sender;
                WORKER_INDEX.set(index);
                if let Some(Err(error)) = cpu.map(|cpu| set_thread_cpus(&[cpu])) {
                    tracing::warn!(%error, cpu, "cannot pin a worker thread");
                }
                if cpu.is_some() {
                    runtime.spawn(run_polling());
                }
                runtime.block_on(stopped);
                runtime.shutdown_background();
            });
            if let Err(refused) = runtime_sender.send(runtime) {
                refused.0.shutdown_background();
            }
            thread?;
        }
        Ok(Self(Some(Arc::new(threads))))
    }

    /// Returns the runtime of each thread, by index.
    pub fn list_runtimes(&self) -> Vec<Handle> {
        self.0.as_ref().map_or_else(|| vec![Handle::current()], |threads| threads.runtimes.clone())
    }

    /// Returns how many connections `worker_count` workers keep to each page node. With few shards
    /// each has its own, so that a fetch stays on its thread. With many, they share them, so that
    /// fetches share packets.
    pub fn count_shard_connections(worker_count: usize, shard_count: u32) -> usize {
        (2 * worker_count / shard_count as usize).clamp(1, worker_count)
    }

    /// Returns how many they keep to each log node for per-page reads, which are fewer than fetches.
    /// Over four workers share one, which leaves their descriptors to clients.
    pub fn count_log_connections(worker_count: usize, shard_count: u32) -> usize {
        if worker_count > 4 { 1 } else { Self::count_shard_connections(worker_count, shard_count) }
    }

    /// Returns whether the threads have CPUs reserved for them.
    pub fn are_pinned(&self) -> bool {
        self.0.as_ref().is_some_and(|threads| threads.are_pinned)
    }

    /// Returns the calling thread's index, or 0 if it is not a worker.
    pub fn get_current_index() -> usize {
        WORKER_INDEX.get()
    }
}
