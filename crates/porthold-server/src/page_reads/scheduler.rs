//! Decides which read a node serves next.
//!
//! A read passes two [`FairQueue`]s: its worker's, for the processor, and the node's, for storage if
//! the data is not in memory. With an injected rate, the workers share their queue.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use porthold_core::{PAGE_SIZE, Priority, Result};
use porthold_net::MemoryCharge;
use porthold_protocol::page_reads::{ReadReply, ReadRequest, ReplyMessage};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::capacity::Capacity;
use super::fair_queue::FairQueue;
use super::server::Counter;
use super::server::Shared;
use super::{DeferredRead, ReadAttempt};

/// Reads between two yields, so that a burst delays no reply that is due by more than about 0.5 ms.
const READS_PER_TURN: usize = 48;
/// Reads that wait for the disk at once. Each takes a slot, and prefetches leave half of them.
const STORAGE_SLOT_COUNT: usize = 64;
const CAPACITY_RETRY_INTERVAL: Duration = Duration::from_micros(500);
/// A request or a reply in a queue, without its payload.
pub(super) const MESSAGE_BYTES: usize = 256;
/// A read that has started: its page, and the state of its access to the device.
const READ_BYTES: usize = PAGE_SIZE + PAGE_SIZE / 2;

/// A reply, and the charge of its memory.
pub(super) type Reply = (ReplyMessage, MemoryCharge);

/// What a worker returns to a job's session.
pub(super) enum JobOutcome {
    Finished(Reply),
    /// The job has not started, because its session is blocked.
    Postponed(Box<Job>),
}

/// A read whose `need_lsn` the node had applied.
pub(super) struct Job {
    pub id: u64,
    pub request: ReadRequest,
    pub client: u64,
    pub replies: mpsc::UnboundedSender<JobOutcome>,
    /// Whether the session has replies enough that its socket does not take. `None` for a node,
    /// whose window bounds them.
    pub is_session_blocked: Option<Arc<AtomicBool>>,
    pub charge: MemoryCharge,
}

impl Job {
    pub fn join_queue(self, queue: &mut FairQueue<Self>) {
        queue.push(self.client, self.request.priority, self.request.deadline, self);
    }

    fn report_timeout(self, shared: &Shared) {
        let error = shared.report_timeout(&self.request);
        self.finish(Err(error));
    }

    /// Charges the job's reply. Returns `None` if it is postponed, or its connection is closed.
    fn prepare_read(mut self) -> Option<Self> {
        if self.is_session_blocked.as_ref().is_some_and(|flag| flag.load(Ordering::Relaxed)) {
            self.replies.clone().send(JobOutcome::Postponed(Box::new(self))).ok();
            return None;
        }
        self.charge.resize(READ_BYTES).ok()?;
        Some(self)
    }

    fn finish(mut self, outcome: Result<ReadReply>) {
        let payload_bytes = outcome.as_ref().map_or(0, |reply| reply.bytes.len());
        if self.charge.resize(MESSAGE_BYTES + payload_bytes).is_ok() {
            let reply = ReplyMessage { id: self.id, page: self.request.page, outcome };
            self.replies.send(JobOutcome::Finished((reply, self.charge))).ok();
        }
    }
}

/// The reads that wait for a processor, and the injected limit on their rate.
pub(super) type ProcessorQueue = Mutex<(FairQueue<Job>, Option<Capacity>)>;

pub(super) struct Worker {
    pub queue: Arc<ProcessorQueue>,
    pub has_jobs: Notify,
}

impl Worker {
    pub fn new(shared: &Shared) -> Self {
        Self { queue: shared.limited_queue.clone().unwrap_or_default(), has_jobs: Notify::new() }
    }

    pub fn push_job(&self, job: Job) {
        job.join_queue(&mut self.queue.lock().0);
        self.has_jobs.notify_one();
    }

    pub async fn serve_jobs(self: Arc<Self>, shared: Arc<Shared>) {
        loop {
            let now = Instant::now();
            self.queue.lock().0.remove_expired(now, |job| job.report_timeout(&shared));
            let jobs = std::iter::from_fn(|| {
                let (jobs, capacity) = &mut *self.queue.lock();
                jobs.pop(|priority| capacity.as_mut().is_none_or(|it| it.try_take(priority, now)))
            });
            let mut read_count = 0;
            for job in jobs.filter_map(Job::prepare_read).take(READS_PER_TURN) {
                read_count += 1;
                match shared.handler.start_read(&job.request) {
                    Ok(ReadAttempt::Finished(reply)) => job.finish(Ok(reply)),
                    Ok(ReadAttempt::Deferred(read)) => queue_deferred_read(&shared, job, read),
                    Err(error) => job.finish(Err(error)),
                }
            }
            if self.queue.lock().0.is_empty() {
                self.has_jobs.notified().await;
            } else if read_count == READS_PER_TURN {
                tokio::task::yield_now().await;
            } else {
                tokio::time::timeout(CAPACITY_RETRY_INTERVAL, self.has_jobs.notified()).await.ok();
            }
        }
    }
}

/// The reads that wait for the disk.
#[derive(Default)]
pub(super) struct StorageQueue {
    jobs: FairQueue<(Job, DeferredRead)>,
    used_slot_count: usize,
}

impl StorageQueue {
    fn push_job(&mut self, job: Job, read: DeferredRead) {
        self.jobs.push(job.client, job.request.priority, job.request.deadline, (job, read));
    }

    /// Returns the next read that may take a slot, after releasing that of a finished one.
    fn take_job(&mut self, has_finished_read: bool) -> Option<(Job, DeferredRead)> {
        self.used_slot_count -= usize::from(has_finished_read);
        let get_limit = |priority| STORAGE_SLOT_COUNT >> u32::from(priority == Priority::Prefetch);
        let job = self.jobs.pop(|priority| self.used_slot_count < get_limit(priority))?;
        self.used_slot_count += 1;
        Some(job)
    }
}

/// Queues `job` for the disk, and starts a task for that queue if a slot is free.
fn queue_deferred_read(shared: &Arc<Shared>, job: Job, read: DeferredRead) {
    let mut storage = shared.storage.lock();
    storage.push_job(job, read);
    storage.jobs.remove_expired(Instant::now(), |(job, _)| job.report_timeout(shared));
    let mut next_job = storage.take_job(false);
    drop(storage);
    if next_job.is_none() {
        return;
    }
    let shared = shared.clone();
    tokio::spawn(async move {
        while let Some((job, read)) = next_job {
            let outcome = run_deferred_read(&shared, &job.request, read);
            let outcome = AssertUnwindSafe(outcome).catch_unwind().await;
            job.finish(outcome.unwrap_or_else(|_| Err(shared.report_unavailable())));
            next_job = shared.storage.lock().take_job(true);
        }
    });
}

/// A read keeps its slot for its later accesses, so that an overload does not waste its earlier ones.
async fn run_deferred_read(
    shared: &Shared,
    request: &ReadRequest,
    mut read: DeferredRead,
) -> Result<ReadReply> {
    while Instant::now() < request.deadline {
        shared.counters.increment(Counter::Blocking);
        match read.await? {
            ReadAttempt::Finished(reply) => return Ok(reply),
            ReadAttempt::Deferred(next_read) => read = next_read,
        }
    }
    Err(shared.report_timeout(request))
}

#[cfg(test)]
#[path = "scheduler_tests.rs"]
mod tests;
