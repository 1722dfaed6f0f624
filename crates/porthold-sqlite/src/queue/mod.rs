//! The writer queue: many clients share the write lock, with group commit and no fetch under it.
//!
//! One thread (`writer`) runs a group of transactions in SQLite for each hold of the lock, and commits
//! them together. Another replies once that commit is durable (invariant 7). A transaction that misses
//! the cache is rolled back, and queued again when its page has arrived (`fetcher`).

mod fetcher;
mod job;
mod writer;

use std::cell::Cell;
use std::ffi::CStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use porthold_core::{Deadline, Error, Lsn};
use rusqlite::{Connection, TransactionState};
use tokio::sync::{Semaphore, oneshot};

use self::job::{Job, Replies, TypedWork};
use self::writer::{Message, Writer};
use crate::ffi::{self, ForkGuard, QueueConnection};
use crate::threads::run_with_thread_locals;
use crate::{Database, Result};

/// The most transactions between submission and reply. Further callers wait.
const MAX_JOB_COUNT: usize = 16_384;
/// SQLite's own cache only repeats the shared one, and is faster if it fits the CPU's L2 cache
/// (journal/design/sqlite-writer-queue.md).
const CACHE_SIZE_PRAGMA: &CStr = c"PRAGMA main.cache_size=48";

thread_local! {
    /// Whether a writer may be waiting for this thread: it is the writer's, or is sending a reply.
    /// Both drop the application's functions and results, which can own the queue.
    static IS_QUEUE_CONTEXT: Cell<bool> = const { Cell::new(false) };
}

/// The result of a durable transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committed<T> {
    /// What the transaction's function returned.
    pub value: T,
    /// A session token: every snapshot at or above it includes the transaction.
    pub token: Lsn,
}

/// Counts since the queue started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueCounters {
    /// Commits sent to the log, each for a group of transactions.
    pub group_count: u64,
    /// Runs of a transaction that a cache miss rolled back.
    pub restart_count: u64,
    /// Transactions that missed so often that they were run with fetches under the write lock.
    pub blocking_count: u64,
}

#[derive(Default)]
struct Counters {
    groups: AtomicU64,
    restarts: AtomicU64,
    blocking_runs: AtomicU64,
}

/// Stops the writer when it is dropped. The queue and each job of `execute` share one.
struct StopGuard(mpsc::Sender<Message>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        // A writer that has panicked has failed its jobs already.
        if !ffi::is_forked() {
            let _ = self.0.send(Message::Stop);
        }
    }
}

/// Runs write transactions one after another on its own connection, and commits them in groups.
///
/// Share it by reference or in an `Arc`. Dropping it waits until every submitted transaction has an
/// outcome. If a transaction's function drops it, they finish in the background.
/// Other connections can still write: they take turns with the queue.
pub struct WriterQueue {
    _database: Database,
    timeout: Duration,
    /// Bounded by `capacity`.
    messages: mpsc::Sender<Message>,
    capacity: Arc<Semaphore>,
    counters: Arc<Counters>,
    /// Dropped after `_database`, so that no task of the compute drops its last handle.
    thread: Option<(JoinHandle<()>, Arc<StopGuard>)>,
    /// A child would wait for ever for the threads that it lacks, also with `node`.
    _fork_guard: ForkGuard,
}

impl WriterQueue {
    /// Starts a queue on `connection`, which keeps its functions, its `timeout_ms`, and its pragmas
    /// other than `cache_size`.
    ///
    /// # Errors
    ///
    /// If the connection is read-only, in a transaction, or not to a Porthold database, or if the
    /// schema cannot be read.
    pub fn start(connection: Connection) -> Result<Self> {
        Self::start_thread(QueueConnection::new(connection))
    }

    pub(crate) fn start_thread(connection: QueueConnection) -> Result<Self> {
        let database = connection.get_database()?;
        let options = connection.with_session(|session| session.options);
        if options.is_read_only || !connection.is_autocommit() {
            let text = "a writer queue needs a writable connection with no open transaction";
            return Err(Error::Invalid(text.into()).into());
        }
        connection.execute_script(CACHE_SIZE_PRAGMA, &[])?;
        let fork_guard = ForkGuard::new()?;
        let (messages, receiver) = mpsc::channel();
        let counters = Arc::<Counters>::default();
        let arguments = (database.store().clone(), messages.clone(), counters.clone());
        let (replies, pending_replies) = mpsc::channel();
        let replier = spawn_thread("porthold-replier", || {
            pending_replies.into_iter().for_each(Replies::send_all);
        })?;
        let thread = spawn_thread("porthold-writer", move || {
            let (store, sender, counters) = arguments;
            Writer::new(&connection, &store, &counters, (sender, receiver), replies).serve_jobs();
            let _ = replier.join();
        })?;
        let stop_guard = Arc::new(StopGuard(messages.clone()));
        Ok(Self {
            _database: database,
            timeout: options.timeout,
            messages,
            capacity: Arc::new(Semaphore::new(MAX_JOB_COUNT)),
            counters,
            thread: Some((thread, stop_guard)),
            _fork_guard: fork_guard,
        })
    }

    /// Runs `transaction` between `BEGIN` and `COMMIT`, and resolves once it is durable. It works on
    /// any executor.
    ///
    /// The function may run several times, and on changes that later fail to commit, so it must have
    /// no effect outside the database. If it fails or panics, its changes are rolled back, and the
    /// caller gets the error or the panic once everything that it read is durable.
    ///
    /// Dropping the future does not withdraw the transaction.
    ///
    /// # Errors
    ///
    /// [`Error::Unknown`] leaves the outcome open: to retry safely, have the transaction insert a
    /// unique key. After any other error, it did not commit.
    pub async fn execute<T, Function>(&self, mut transaction: Function) -> Result<Committed<T>>
    where
        T: Send + 'static,
        Function: FnMut(&Connection) -> rusqlite::Result<T> + Send + 'static,
    {
        let stop_guard = self.thread.as_ref().map(|(_, stop_guard)| stop_guard.clone());
        let run_transaction = move |connection: &QueueConnection| {
            let _captured = &stop_guard;
            let value = transaction(connection.get_linked())?;
            if writes_other_database(connection.get_linked()) {
                connection
                    .with_session(|session| session.pipeline_mut().writes_other_database = true);
            }
            Ok(value)
        };
        self.submit_job(self.timeout, run_transaction).await
    }

    /// Like [`Self::execute`]. After `timeout`, or a drop of the queue, the transaction is not run again.
    /// It must write only the main database.
    pub(crate) async fn submit_job<T: Send + 'static>(
        &self,
        timeout: Duration,
        transaction: impl FnMut(&QueueConnection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<Committed<T>> {
        ffi::check_process()?;
        let deadline = Deadline::now() + timeout;
        // Every holder of a permit has a deadline, which bounds this wait.
        let permit = self.capacity.clone().acquire_owned().await.expect("it is never closed");
        let (sender, reply) = oneshot::channel();
        let job =
            Job::new(Box::new(TypedWork::new(transaction, sender)), deadline, timeout, permit);
        // A stopped writer drops the job, and with it the sender.
        let _ = self.messages.send(Message::Run(job));
        match reply.await {
            Ok(Ok(result)) => result,
            Ok(Err(panic)) => std::panic::resume_unwind(panic),
            Err(_) => Err(Error::Unknown("the writer queue has stopped".into()).into()),
        }
    }

    /// Blocking [`Self::execute`].
    ///
    /// # Errors
    ///
    /// As for [`Self::execute`].
    pub fn execute_blocking<T, Function>(&self, transaction: Function) -> Result<Committed<T>>
    where
        T: Send + 'static,
        Function: FnMut(&Connection) -> rusqlite::Result<T> + Send + 'static,
    {
        let reply = tokio::task::unconstrained(self.execute(transaction));
        run_with_thread_locals(|| pollster::block_on(reply))
    }

    /// Returns the queue's counters.
    pub fn get_counters(&self) -> QueueCounters {
        QueueCounters {
            group_count: self.counters.groups.load(Ordering::Relaxed),
            restart_count: self.counters.restarts.load(Ordering::Relaxed),
            blocking_count: self.counters.blocking_runs.load(Ordering::Relaxed),
        }
    }
}

impl Drop for WriterQueue {
    fn drop(&mut self) {
        if IS_QUEUE_CONTEXT.get() {
            return;
        }
        let (thread, stop_guard) = self.thread.take().expect("the queue is dropped once");
        if ffi::is_forked() {
            return std::mem::forget(thread);
        }
        drop(stop_guard);
        let _ = thread.join();
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>> {
    let thread = porthold_core::spawn_thread(name, || {
        IS_QUEUE_CONTEXT.set(true);
        run();
    });
    Ok(thread.map_err(|error| Error::Unavailable(format!("cannot start a thread: {error}")))?)
}

/// Returns whether `connection` has a write transaction on a database other than `main`.
fn writes_other_database(connection: &Connection) -> bool {
    (1..).map_while(|index| connection.db_name(index).ok()).any(|name| {
        connection.transaction_state(Some(name.as_str())) == Ok(TransactionState::Write)
    })
}
