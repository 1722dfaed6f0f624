//! Drives a service that has only the methods that return futures. Each shard gets the window, queue
//! and retries of the bundled clients, as a group of one endpoint.

use std::sync::Arc;

use futures::FutureExt;
use porthold_core::{Error, Lsn, Result};
use porthold_routing::{Deliver, Driver, EndpointSet};
use tokio_util::task::AbortOnDropHandle;

pub(super) struct Adapter<R: Deliver> {
    pub(super) driver: Arc<Driver<R>>,
    _task: AbortOnDropHandle<()>,
}

impl<R: Deliver<Reply: Send> + Send + 'static> Adapter<R> {
    /// Runs each future of `call_service` as a task, so that a slow or panicking one stops no other.
    pub(super) fn new<Call: Future<Output = Result<R::Reply>> + Send + 'static>(
        service_name: &'static str,
        seed: u64,
        call_service: impl Fn(&R) -> Call + Send + 'static,
    ) -> Self {
        let driver = Arc::new(Driver::new(EndpointSet::new([service_name], seed)));
        let execute_request = move |request: &R| {
            AbortOnDropHandle::new(tokio::spawn(call_service(request))).map(move |result| {
                result.map_err(|error| Error::Invalid(format!("{service_name} failed: {error}")))?
            })
        };
        let owned = driver.clone();
        let task = tokio::spawn(async move {
            futures::join!(owned.serve_endpoint(0, execute_request), owned.run_timers());
        });
        Self { driver, _task: AbortOnDropHandle::new(task) }
    }

    /// Queues `request`. If it needs more than the known `applied_lsn`, it takes no slot of the window.
    pub(super) fn submit_request(&self, applied_lsn: Option<Lsn>, request: R) {
        self.driver.update(|dispatcher, now| {
            dispatcher.handle_progress(0, applied_lsn.or(Some(Lsn(u64::MAX - 1))), now);
            dispatcher.submit(request, now);
        });
    }
}
