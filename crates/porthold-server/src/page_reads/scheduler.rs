//! Decides which read a node serves next.
//!
//! A read passes two [`FairQueue`]s: its worker's, for the processor, and the node's, for storage if
//! the data is not in memory. An injected rate only lowers the capacity of storage, and sends every
//! read there.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::Result;
use porthold_protocol::page_reads::{ReadReply, ReadRequest, ReplyMessage};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::capacity::Capacity;
use super::fair_queue::FairQueue;
use super::server::Shared;

/// Reads between two yields, so that a burst delays no reply that is due by more than about 0.5 ms.
const READS_PER_TURN: usize = 48;
const STORAGE_RETRY_INTERVAL: Duration = Duration::from_micros(500);

/// A read whose `need_lsn` the node had applied.
pub(super) struct Job {
    pub id: u64,
    pub request: ReadRequest,
    pub client: u64,
    pub replies: mpsc::UnboundedSender<ReplyMessage>,
}

impl Job {
    fn join_queue(self, queue: &mut FairQueue<Self>) {
        queue.push(self.client, self.request.priority, self.request.deadline, self);
    }

    fn report_timeout(self, shared: &Shared) {
        let error = shared.report_timeout(&self.request);
        self.finish(Err(error));
    }

    fn finish(self, outcome: Result<ReadReply>) {
        self.replies.send(ReplyMessage { id: self.id, page: self.request.page, outcome }).ok();
    }
}

/// The reads that wait for storage.
pub(super) struct StorageQueue {
    jobs: FairQueue<Job>,
    capacity: Capacity,
}

impl StorageQueue {
    pub fn new(reads_per_second: Option<f64>) -> Self {
        Self { jobs: FairQueue::default(), capacity: Capacity::new(reads_per_second) }
    }

    /// Returns the next read that there is capacity for, after releasing that of a finished one.
    fn take_job(&mut self, has_finished_read: bool) -> Option<Job> {
        self.capacity.blocking_count -= usize::from(has_finished_read);
        self.jobs.pop(|priority| self.capacity.try_take(priority, Instant::now()))
    }
}

/// The reads that wait for one worker.
#[derive(Default)]
pub(super) struct WorkerQueue {
    jobs: Mutex<FairQueue<Job>>,
    has_jobs: Notify,
}

impl WorkerQueue {
    pub fn push_job(&self, job: Job) {
        job.join_queue(&mut self.jobs.lock());
        self.has_jobs.notify_one();
    }

    /// Serves the worker's reads, and helps to serve those that wait for storage.
    pub async fn run(self: Arc<Self>, shared: Arc<Shared>) {
        let mut is_storage_busy = false;
        loop {
            let now = Instant::now();
            self.jobs.lock().remove_expired(now, |job| job.report_timeout(&shared));
            let pop_job = || self.jobs.lock().pop(|_| true);
            for job in std::iter::from_fn(pop_job).take(READS_PER_TURN) {
                let outcome =
                    if shared.is_rate_limited { None } else { try_read(&shared, &job, now) };
                match outcome {
                    Some(outcome) => job.finish(outcome),
                    None => {
                        job.join_queue(&mut shared.storage.lock().jobs);
                        is_storage_busy = true;
                    }
                }
            }
            let mut has_more = !self.jobs.lock().is_empty();
            if is_storage_busy {
                has_more |= start_storage_reads(&shared, now);
                is_storage_busy = !shared.storage.lock().jobs.is_empty();
            }
            if has_more {
                tokio::task::yield_now().await;
            } else if is_storage_busy {
                tokio::time::timeout(STORAGE_RETRY_INTERVAL, self.has_jobs.notified()).await.ok();
            } else {
                self.has_jobs.notified().await;
            }
        }
    }
}

/// Answers `job` unless that needs the disk.
fn try_read(shared: &Shared, job: &Job, now: Instant) -> Option<Result<ReadReply>> {
    if job.request.deadline <= now {
        return Some(Err(shared.report_timeout(&job.request)));
    }
    shared.handler.try_read(&job.request)
}

/// Starts the reads that storage has capacity for. Returns whether it stopped at the turn's end.
fn start_storage_reads(shared: &Arc<Shared>, now: Instant) -> bool {
    shared.storage.lock().jobs.remove_expired(now, |job| job.report_timeout(shared));
    for _ in 0..READS_PER_TURN {
        let Some(job) = shared.storage.lock().take_job(false) else { return false };
        if let Some(outcome) = shared.is_rate_limited.then(|| try_read(shared, &job, now)).flatten()
        {
            shared.storage.lock().capacity.blocking_count -= 1;
            job.finish(outcome);
        } else {
            let shared = shared.clone();
            tokio::task::spawn_blocking(move || read_storage(&shared, job));
        }
    }
    true
}

/// Serves `first`, and then other waiting reads while there is capacity. Blocks.
fn read_storage(shared: &Shared, first: Job) {
    let mut next = Some(first);
    while let Some(job) = next {
        if job.request.deadline <= Instant::now() {
            job.report_timeout(shared);
        } else {
            shared.counters.blocking_total.fetch_add(1, Relaxed);
            let outcome = catch_unwind(AssertUnwindSafe(|| shared.handler.read(&job.request)));
            job.finish(outcome.unwrap_or_else(|_| Err(shared.report_unavailable())));
        }
        next = shared.storage.lock().take_job(true);
    }
}
