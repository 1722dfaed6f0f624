//! Decides which read a node serves next.
//!
//! A read passes two [`FairQueue`]s: its worker's, for the processor, and the node's, for storage if
//! the data is not in memory. With an injected rate, the workers share their queue.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Priority, Result};
use porthold_protocol::page_reads::{ReadReply, ReadRequest, ReplyMessage};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::capacity::Capacity;
use super::fair_queue::FairQueue;
use super::server::Shared;

/// Reads between two yields, so that a burst delays no reply that is due by more than about 0.5 ms.
const READS_PER_TURN: usize = 48;
/// Reads that wait for the disk at once. Each takes a thread, and prefetches leave half of them.
const MAX_BLOCKING_READS: usize = 64;
const CAPACITY_RETRY_INTERVAL: Duration = Duration::from_micros(500);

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

/// The reads that wait for a processor, and the injected limit on their rate.
pub(super) type ProcessorQueue = Mutex<(FairQueue<Job>, Option<Capacity>)>;

pub(super) struct Worker {
    pub queue: Arc<ProcessorQueue>,
    pub has_jobs: Notify,
}

impl Worker {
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
            for job in jobs.take(READS_PER_TURN) {
                read_count += 1;
                match shared.handler.try_read(&job.request) {
                    Some(outcome) => job.finish(outcome),
                    None => read_storage(shared.clone(), job),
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
    jobs: FairQueue<Job>,
    thread_count: usize,
}

impl StorageQueue {
    /// Returns the next read that may take a thread, after releasing that of a finished one.
    fn take_job(&mut self, has_finished_read: bool) -> Option<Job> {
        self.thread_count -= usize::from(has_finished_read);
        let get_limit = |priority| MAX_BLOCKING_READS >> u32::from(priority == Priority::Prefetch);
        let job = self.jobs.pop(|priority| self.thread_count < get_limit(priority))?;
        self.thread_count += 1;
        Some(job)
    }
}

/// Queues `job` for the disk, and starts a thread for that queue unless it has enough.
fn read_storage(shared: Arc<Shared>, job: Job) {
    job.join_queue(&mut shared.storage.lock().jobs);
    shared.storage.lock().jobs.remove_expired(Instant::now(), |job| job.report_timeout(&shared));
    let Some(first) = shared.storage.lock().take_job(false) else { return };
    tokio::task::spawn_blocking(move || {
        for job in
            [first].into_iter().chain(std::iter::from_fn(|| shared.storage.lock().take_job(true)))
        {
            if job.request.deadline <= Instant::now() {
                job.report_timeout(&shared);
            } else {
                shared.counters.blocking_total.fetch_add(1, Relaxed);
                let outcome = catch_unwind(AssertUnwindSafe(|| shared.handler.read(&job.request)));
                job.finish(outcome.unwrap_or_else(|_| Err(shared.report_unavailable())));
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use porthold_core::{Lsn, PageId};

    use super::*;

    #[test]
    fn leaves_half_of_the_disk_to_demand_reads() {
        let (mut queue, deadline) = (StorageQueue::default(), Instant::now());
        let count_taken = |priority| {
            let (page, [need_lsn, low_lsn, high_lsn], [offset, length]) =
                (PageId(0), [Lsn(0); 3], [0; 2]);
            let request = ReadRequest {
                page,
                need_lsn,
                low_lsn,
                high_lsn,
                offset,
                length,
                priority,
                deadline,
            };
            for id in 0..100 {
                let replies = mpsc::unbounded_channel().0;
                Job { id, request, client: 0, replies }.join_queue(&mut queue.jobs);
            }
            std::iter::from_fn(|| queue.take_job(false)).count()
        };
        assert_eq!([Priority::Prefetch, Priority::Demand].map(count_taken), [32, 32]);
    }
}
