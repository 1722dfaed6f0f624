//! Drives a service that has only the methods that return futures. Each shard gets the window, queue
//! and retries of the bundled clients, as a group of one endpoint.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use porthold_core::{Error, Lsn, Priority, Result};
use porthold_routing::{Deliver, Driver, EndpointSet};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

/// Runs a request's future as a task, so that a slow or panicking one stops no other.
type SpawnCall<R, Reply> = dyn Fn(&R) -> JoinHandle<Result<Reply>> + Send + Sync;

struct Shard<R: Deliver> {
    driver: Arc<Driver<R>>,
    _task: AbortOnDropHandle<()>,
}

pub(super) struct Adapter<R: Deliver> {
    /// Started by the first request.
    shards: OnceLock<Vec<Shard<R>>>,
    shard_count: u32,
    service_name: &'static str,
    seed: u64,
    spawn_call: Arc<SpawnCall<R, R::Reply>>,
    runtime: Handle,
}

impl<R: Deliver<Reply: Send> + Send + 'static> Adapter<R> {
    pub(super) fn new(
        service_name: &'static str,
        shard_count: u32,
        seed: u64,
        spawn_call: impl Fn(&R) -> JoinHandle<Result<R::Reply>> + Send + Sync + 'static,
    ) -> Self {
        let (shards, spawn_call, runtime) =
            (OnceLock::new(), Arc::new(spawn_call), Handle::current());
        Self { shards, shard_count: shard_count.max(1), service_name, seed, spawn_call, runtime }
    }

    /// Queues `request`. If it needs more than the known `applied_lsn`, it takes no slot of the window.
    pub(super) fn submit_request(&self, shard_index: u32, applied_lsn: Option<Lsn>, request: R) {
        let shards =
            self.shards.get_or_init(|| (0..self.shard_count).map(|_| self.start_shard()).collect());
        shards[shard_index as usize % shards.len()].driver.update(|dispatcher, now| {
            dispatcher.handle_progress(0, applied_lsn.or(Some(Lsn(u64::MAX - 1))), now);
            dispatcher.submit(request, now);
        });
    }

    pub(super) fn estimate_wait(
        &self,
        locate_shard: impl Fn() -> u32,
        priority: Priority,
    ) -> Duration {
        self.shards.get().map_or(Duration::ZERO, |shards| {
            shards[locate_shard() as usize % shards.len()].driver.estimate_wait(priority)
        })
    }

    fn start_shard(&self) -> Shard<R> {
        let _context = self.runtime.enter();
        let (service_name, spawn_call) = (self.service_name, self.spawn_call.clone());
        let driver = Arc::new(Driver::new(EndpointSet::new([service_name], self.seed)));
        let execute_request = move |request: &R| {
            AbortOnDropHandle::new(spawn_call(request)).map(move |result| {
                result.map_err(|error| Error::Invalid(format!("{service_name} failed: {error}")))?
            })
        };
        let task_driver = driver.clone();
        let task = tokio::spawn(async move {
            futures::join!(
                task_driver.serve_endpoint(0, execute_request),
                task_driver.run_timers()
            );
        });
        Shard { driver, _task: AbortOnDropHandle::new(task) }
    }
}
