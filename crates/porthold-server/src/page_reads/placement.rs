//! Which worker thread serves each connection.
//!
//! A port assigns connections in turn, but a compute sends nearly all of its reads on a few of them.
//! So a busy connection moves to a worker with clearly less load. See `journal/design/page-node-placement.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use porthold_net::Workers;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::scheduler::Worker;
use super::server::Shared;

/// A connection with fewer requests in a heartbeat interval, about 5,000 a second, never moves.
const MIN_MOVED_LOAD: usize = 250;

struct WorkerEntry {
    worker: Arc<Worker>,
    runtime: Handle,
    /// The sum of its connections' loads.
    load: usize,
    _task: AbortOnDropHandle<()>,
}

/// The workers that have accepted a connection, by thread index.
#[derive(Default)]
pub(super) struct WorkerSet(Mutex<BTreeMap<usize, WorkerEntry>>);

/// The worker of one connection, and that connection's part of its load.
pub(super) struct Placement {
    workers: Arc<WorkerSet>,
    worker_index: usize,
    pub worker: Arc<Worker>,
    pub runtime: Handle,
    /// The moving average of its requests in a heartbeat interval.
    load: usize,
}

/// Returns whether a connection with `load` should leave a worker with `own_load` for one with
/// `lowest_load`. The margin keeps it from moving back.
fn should_move(load: usize, own_load: usize, lowest_load: usize) -> bool {
    load >= MIN_MOVED_LOAD && lowest_load + load + own_load / 4 < own_load
}

impl Placement {
    /// Places a new connection on the calling thread.
    pub fn new(workers: Arc<WorkerSet>, shared: &Arc<Shared>) -> Self {
        let start_worker = || {
            let worker = Arc::new(Worker::new(shared));
            let task =
                AbortOnDropHandle::new(tokio::spawn(worker.clone().serve_jobs(shared.clone())));
            WorkerEntry { worker, runtime: Handle::current(), load: 0, _task: task }
        };
        let worker_index = Workers::get_current_index();
        let worker =
            workers.0.lock().entry(worker_index).or_insert_with(start_worker).worker.clone();
        Self { workers, worker_index, worker, runtime: Handle::current(), load: 0 }
    }

    /// Records the `request_count` of the last heartbeat interval. Returns whether the connection now
    /// has another worker, to whose runtime it must move.
    pub fn record_interval(&mut self, request_count: usize) -> bool {
        let load = (3 * self.load + request_count) / 4;
        if load == 0 && self.load == 0 {
            return false;
        }
        let mut workers = self.workers.0.lock();
        let own = workers.get_mut(&self.worker_index).expect("no worker is removed");
        own.load = own.load - std::mem::replace(&mut self.load, load) + load;
        let own_load = own.load;
        let lowest = workers.iter_mut().min_by_key(|(_, entry)| entry.load);
        let (&target_index, target) = lowest.expect("the set has this connection's worker");
        if !should_move(load, own_load, target.load) {
            return false;
        }
        target.load += load;
        self.worker = target.worker.clone();
        self.runtime = target.runtime.clone();
        let old_index = std::mem::replace(&mut self.worker_index, target_index);
        workers.entry(old_index).and_modify(|entry| entry.load -= load);
        true
    }
}

impl Drop for Placement {
    fn drop(&mut self) {
        self.workers.0.lock().entry(self.worker_index).and_modify(|entry| entry.load -= self.load);
    }
}

#[cfg(test)]
#[path = "placement_tests.rs"]
mod tests;
