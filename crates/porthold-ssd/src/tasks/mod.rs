//! Drives the store against the disk and the log. The tasks run on one thread, and never hold the store
//! across an `await`.
//!
//! | Module | Job |
//! |---|---|
//! | `recovery` | Reads the journal of an earlier process, before the others start |
//! | `follower`, `catch_up` | Gives the store the cache's events, and the changes that the cache skipped |
//! | `removal` | Removes the pages of discards and of overflowed changes, in chunks |
//! | `reader` | Answers the cache's requests |
//! | `writer` | Writes images, record areas and the journal |

mod catch_up;
mod follower;
mod reader;
mod recovery;
mod removal;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Either, Ready};
use parking_lot::{Mutex, MutexGuard};
use porthold_core::LogService;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::writer::WriteState;
use crate::disk::Disk;
use crate::inbox::Inbox;
use crate::shared::{ReadRequest, Shared};
use crate::store::{Extent, Store};

pub(crate) struct TierTasks {
    pub shared: Arc<Shared>,
    pub log: Arc<dyn LogService>,
    /// Runs the calls to `log`, whose connections must outlive the tier's thread.
    pub log_runtime: Handle,
    pub reads: mpsc::UnboundedReceiver<ReadRequest>,
    pub flushes: mpsc::Receiver<oneshot::Sender<()>>,
}

struct Context {
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
    log: Arc<dyn LogService>,
    log_runtime: Handle,
    /// Tells the writers that the store has changed.
    has_writes: Notify,
    write_state: Mutex<WriteState>,
}

type ExtentRead = Either<Ready<io::Result<Bytes>>, BoxFuture<'static, io::Result<Bytes>>>;

impl Context {
    fn lock_store(&self) -> MutexGuard<'_, Store> {
        self.shared.store.lock()
    }

    /// Updates the gauges, and wakes the writers.
    fn report_change(&self) {
        let store = self.lock_store();
        self.shared.page_count.store(store.count_pages(), Relaxed);
        self.shared.record_memory_bytes.store(store.count_record_memory_bytes(), Relaxed);
        self.has_writes.notify_waiters();
    }

    fn read_extent(&self, extent: Extent) -> ExtentRead {
        match extent {
            Extent::Buffered(bytes) => future::ok(bytes).left_future(),
            Extent::Stored { offset, length } => {
                self.disk.read_bytes(offset, length).right_future()
            }
        }
    }
}

/// Keeps the cache from asking a tier whose tasks have ended.
struct StopGuard(Arc<Shared>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.update_inbox(Inbox::request_clear);
    }
}

impl TierTasks {
    /// Runs until it is dropped.
    pub async fn run(self, disk: Arc<dyn Disk>) {
        let Self { shared, log, log_runtime, reads, flushes } = self;
        let _stop_guard = StopGuard(shared.clone());
        let context = Arc::new(Context {
            shared,
            disk,
            log,
            log_runtime,
            has_writes: Notify::new(),
            write_state: Mutex::new(WriteState::new(Instant::now())),
        });
        recovery::recover_store(&context).await;
        let mut tasks = JoinSet::new();
        tasks.spawn(follower::follow_cache(context.clone()));
        tasks.spawn(reader::serve_reads(context.clone(), reads));
        tasks.spawn(writer::write_images(context.clone()));
        tasks.spawn(writer::spill_records(context.clone()));
        tasks.spawn(writer::write_journal(context.clone(), flushes));
        if let Some(Err(error)) = tasks.join_next().await
            && error.is_panic()
        {
            tracing::error!(%error, "the SSD tier has stopped");
        }
    }
}
