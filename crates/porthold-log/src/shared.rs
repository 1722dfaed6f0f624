//! The state that a node's tasks and threads share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use porthold_config::{ClusterConfig, NodeConfig};
use porthold_core::{Error, Incarnation, Lsn, Result};
use porthold_net::{LastContact, Transport};
use porthold_protocol::wire::LogManifest;
use porthold_server::ThreadPool;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::LogOptions;
use crate::commit_ids::ArchiveIndex;
use crate::consensus::ConsensusHandle;
use crate::copy_holds::CopyHolds;
use crate::flow_control::FlowControl;
use crate::index::PageIndex;
use crate::metrics::SyncTimer;
use crate::observations::Observations;
use crate::page_copies::PageCopies;
use crate::retention_clock::RetentionClocks;
use crate::service::ShardCache;
use crate::storage::Storage;

/// A node that has not been level with a leader for this long sends its subscribers elsewhere.
const CURRENT_TIMEOUT: Duration = Duration::from_millis(300);

pub(crate) struct Shared {
    pub cluster: Arc<ClusterConfig>,
    pub transport: Transport,
    pub options: LogOptions,
    pub name: String,
    /// The Raft id: one more than the node's index among the log nodes of the cluster file.
    pub id: u64,
    /// Random.
    pub process_id: u64,
    /// The other log nodes, by Raft id.
    pub peers: BTreeMap<u64, NodeConfig>,
    /// Set once the disk has been read.
    pub storage: OnceLock<Storage>,
    /// Set once recovery has finished.
    pub consensus: OnceLock<ConsensusHandle>,
    /// The marks of the last marked restore, once recovery has compared the disks.
    pub restore_mark_ids: Mutex<Option<Vec<u64>>>,
    /// The disk's incarnation, while that is not the cluster file's. `storage` is then empty.
    pub foreign_incarnation: Mutex<Option<Incarnation>>,
    pub index: PageIndex,
    pub committed_lsn: watch::Sender<Lsn>,
    /// Follows `committed_lsn` at a limited rate. Each subscription to records holds one receiver.
    pub subscribers: watch::Sender<Lsn>,
    /// The same for the subscriptions to one shard.
    pub shard_subscribers: watch::Sender<Lsn>,
    pub shard_cache: ShardCache,
    pub flow_control: FlowControl,
    pub sync_timer: SyncTimer,
    /// The Raft term in memory, which may be ahead of the manifest's. It rises before any message of
    /// the new term is sent (invariant 9).
    pub term: AtomicU64,
    /// The Raft id of the leader, or 0 if none is known.
    pub leader_id: AtomicU64,
    /// Half of the CPUs, for [`Self::run_bulk`].
    pub bulk_threads: ThreadPool,
    /// The Raft library may still ask for any entry above this one.
    pub applied_index: AtomicU64,
    /// When the leader's commit index was last at most this node's.
    pub current_at: Mutex<Option<Instant>>,
    /// The last message from the leader or, on the leader, from a follower.
    pub contact: LastContact,
    /// What each page node has reported since this node started.
    pub durable_reports: Mutex<BTreeMap<String, Lsn>>,
    pub page_copies: PageCopies,
    pub copy_holds: CopyHolds,
    pub retention_clocks: Mutex<RetentionClocks>,
    /// The LSN of a commit that is at least `retention` old.
    pub expired_commit_lsn: AtomicU64,
    pub observations: Observations,
    pub archive_index: ArchiveIndex,
    pub dated_id_index: ArchiveIndex,
    pub undated_id_bytes: AtomicU64,
    /// The limit of `undated_id_bytes`.
    pub id_budget_bytes: AtomicU64,
    /// The predicted time until that limit is reached, at most `undated_id_retention`.
    pub id_budget_remaining_seconds: AtomicU64,
    /// The disk space of the dated ids that a search covers.
    pub dated_id_bytes: AtomicU64,
    /// Cloned by each stream that this node forwards to the leader, which counts them.
    pub forwarded_streams: Arc<()>,
    pub is_id_budget_full: AtomicBool,
    /// Whether the free space or the descriptors for segments are down to their reserve.
    pub is_disk_low: AtomicBool,
    /// Whether the log has since grown by as much as that reserve allows.
    pub is_disk_full: AtomicBool,
    pub is_ingest_stopped: AtomicBool,
    pub failure: OnceLock<Error>,
    /// Cancelled by shutdown and by failure.
    pub stop: CancellationToken,
    pub threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Shared {
    pub fn get_storage(&self) -> Result<&Storage> {
        self.storage.get().filter(|_| !self.stop.is_cancelled()).ok_or_else(|| self.refuse())
    }

    pub fn get_consensus(&self) -> Result<&ConsensusHandle> {
        self.consensus.get().filter(|_| !self.stop.is_cancelled()).ok_or_else(|| self.refuse())
    }

    /// Adopts the term, the observation and the retention samples that `manifest` has saved.
    pub fn merge_manifest(&self, manifest: &LogManifest) {
        self.term.fetch_max(manifest.term, Ordering::SeqCst);
        self.observations.replicated_lsn.fetch_max(manifest.observed_lsn, Ordering::SeqCst);
        if let Some(samples) = &manifest.retention_samples {
            self.retention_clocks.lock().merge_samples(samples);
        }
    }

    pub fn get_leader_id(&self) -> u64 {
        self.leader_id.load(Ordering::Relaxed)
    }

    pub fn is_current(&self) -> bool {
        self.current_at.lock().is_some_and(|instant| instant.elapsed() < CURRENT_TIMEOUT)
    }

    pub fn accepts_entries(&self) -> bool {
        !self.is_ingest_stopped.load(Ordering::Relaxed) && !self.lacks_space()
    }

    /// Returns whether the log has used up its reserve, or the disk has refused a write.
    pub fn lacks_space(&self) -> bool {
        self.is_disk_full.load(Ordering::Relaxed) || self.has_space_waiter()
    }

    /// Returns whether commits need every other log node. A waiting write can delay `is_disk_low`.
    pub fn is_short_of_space(&self) -> bool {
        self.is_disk_low.load(Ordering::Relaxed) || self.has_space_waiter()
    }

    fn has_space_waiter(&self) -> bool {
        self.storage.get().is_some_and(|storage| storage.directory.space_wait.has_waiter())
    }

    /// Stops the node for good. After a failed fsync the kernel may have dropped the dirty pages,
    /// so a retry that succeeds would prove nothing.
    pub fn fail(&self, error: Error) {
        if !self.stop.is_cancelled() {
            tracing::error!(%error, "the log node has failed and refuses service until restarted");
            if let (Error::Corrupt(_), Some(storage)) = (&error, self.storage.get())
                && let Err(error) = storage.restart_record.discard()
            {
                tracing::error!(%error, "restart this node only while every other log node runs");
            }
            self.failure.set(error).ok();
            self.stop.cancel();
        }
    }

    /// Fails the node if `outcome` says that its own data is corrupt. A restart then repairs it.
    pub fn check_integrity<T>(&self, outcome: Result<T>) -> Result<T> {
        if let Err(error @ Error::Corrupt(_)) = &outcome {
            self.fail(error.clone());
        }
        outcome
    }

    /// Runs `body` on a thread that shutdown joins. An error or a panic fails the node. At a limit on
    /// threads, it starts once the operating system allows it.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(&Self, &Storage) -> Result<()> + Send + 'static,
    ) {
        let shared = self.clone();
        let run_thread = move || {
            porthold_core::unpin_thread();
            let run = std::panic::AssertUnwindSafe(|| body(&shared, shared.get_storage()?));
            let panicked = |_| Err(Error::Unavailable("a thread panicked".into()));
            if let Err(error) = std::panic::catch_unwind(run).unwrap_or_else(panicked) {
                shared.fail(error);
            }
        };
        let (shared, name) = (self.clone(), name.to_owned());
        let mut start = Box::pin(async move {
            let start = porthold_core::spawn_thread_with_retries(&name, run_thread);
            if let Some(thread) = shared.stop.run_until_cancelled(start).await {
                shared.threads.lock().push(thread);
            }
        });
        if futures::FutureExt::now_or_never(&mut start).is_none() {
            tokio::spawn(start);
        }
    }

    /// Repeats `step` on a thread, `interval` apart, until the node stops.
    pub fn spawn_periodic(
        self: &Arc<Self>,
        name: &str,
        interval: Duration,
        mut step: impl FnMut(&Self, &Storage) -> Result<()> + Send + 'static,
    ) {
        self.spawn_thread(name, move |shared, storage| {
            while !shared.stop.is_cancelled() {
                match step(shared, storage) {
                    // The step raced with truncation or with the installation of a snapshot.
                    Ok(()) | Err(Error::TooOld { .. }) => std::thread::park_timeout(interval),
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        });
    }

    /// Runs `operation`, which may read the disk, off the runtime's worker threads.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self, &Storage) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = self.clone();
        let task = porthold_net::run_blocking(move || operation(&shared, shared.get_storage()?));
        self.check_integrity(task.await)
    }

    /// As [`Self::run_blocking`], for work that any number of clients can ask for at once. It waits
    /// for its turn, so that appends always find a free CPU and a short disk queue.
    pub async fn run_bulk<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self, &Storage) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = self.clone();
        let task = self.bulk_threads.run_work(move || operation(&shared, shared.get_storage()?));
        self.check_integrity(task.await)
    }

    fn refuse(&self) -> Error {
        Error::Unavailable(match self.failure.get() {
            Some(error) => format!("{} has failed: {error}", self.name),
            None if self.stop.is_cancelled() => format!("{} is shutting down", self.name),
            None => format!("{} is recovering", self.name),
        })
    }
}
