//! A node's server of per-page reads: what its sessions and workers share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use porthold_config::DelayRange;
use porthold_core::metrics::Registry;
use porthold_core::{DatabaseIdentity, Error, Lsn, Shard};
use porthold_net::{Delay, FramedService, FramedServiceId};
use porthold_protocol::page_reads::{Progress, ReadRequest};
use tokio::sync::{Semaphore, watch};

use super::ReadHandler;
use super::capacity::Capacity;
use super::placement::{Placement, WorkerSet};
use super::scheduler::{ProcessorQueue, StorageQueue};
use super::session::Session;

/// The requests of all clients that may wait for an LSN. Those with the read-only token leave half.
pub(super) const MAX_WAITERS: usize = 131_072;

/// Serves a [`ReadHandler`] on framed connections. Clones share all state.
#[derive(Clone)]
pub struct ReadServer(pub(super) Arc<Shared>);

pub(super) struct Shared {
    node_name: String,
    identity: DatabaseIdentity,
    pub handler: Arc<dyn ReadHandler>,
    pub progress: watch::Sender<Option<Progress>>,
    pub delay: Delay,
    pub storage: Mutex<StorageQueue>,
    pub limited_queue: Option<Arc<ProcessorQueue>>,
    pub waiter_permits: Arc<Semaphore>,
    pub session_count: AtomicU64,
    pub counters: Counters,
}

porthold_core::define_counters! {
    /// Requests answered with data.
    Served => "_served_total",
    /// Frames of replies sent.
    Frames => "_frames_total",
    /// Requests that waited for the disk.
    Blocking => "_blocking_total",
    /// Requests refused as overloaded.
    Overloaded => "_overloaded_total",
    /// Requests that timed out.
    Expired => "_expired_total",
    /// Requests that failed otherwise.
    Failed => "_failed_total",
}

impl Shared {
    pub fn count_error(&self, error: &Error) {
        self.counters.increment(match error {
            Error::Overloaded { .. } => Counter::Overloaded,
            Error::Timeout { .. } => Counter::Expired,
            _ => Counter::Failed,
        });
    }
}

impl ReadServer {
    /// Creates a server that refuses reads until [`Self::set_progress`] is called. It delays each
    /// reply by `delay`, and serves at most `reads_per_second`.
    pub fn new(
        node_name: &str,
        identity: DatabaseIdentity,
        handler: Arc<dyn ReadHandler>,
        delay: DelayRange,
        reads_per_second: Option<f64>,
    ) -> Self {
        Self(Arc::new(Shared {
            node_name: node_name.into(),
            identity,
            handler,
            progress: watch::Sender::new(None),
            delay: Delay::new(delay),
            storage: Mutex::default(),
            limited_queue: reads_per_second
                .map(|rate| Arc::new((Default::default(), Some(Capacity::new(rate))).into())),
            waiter_permits: Arc::new(Semaphore::new(MAX_WAITERS)),
            session_count: AtomicU64::new(0),
            counters: Counters::default(),
        }))
    }

    /// Publishes the node's progress and wakes the requests that waited for it. With `None` the
    /// node refuses reads, and clients move to another.
    pub fn set_progress(&self, progress: Option<Progress>) {
        self.0.progress.send_replace(progress);
    }

    /// Returns the service for the node's port. Its tasks end with its last clone and connection.
    pub fn create_service(&self) -> FramedService {
        self.create_shard_service(None)
    }

    /// As [`Self::create_service`], for a node that tells its clients that it has only `shard`.
    pub fn create_shard_service(&self, shard: Option<Shard>) -> FramedService {
        let shared = self.0.clone();
        let workers = Arc::new(WorkerSet::default());
        let handler = move |connection| {
            let placement = Placement::new(workers.clone(), &shared);
            Box::pin(Session::new(shared.clone(), placement, shard, connection).run()) as _
        };
        FramedService {
            id: FramedServiceId::PageReads,
            identity: self.0.identity,
            handler: Arc::new(handler),
        }
    }

    /// Adds the server's measurements, with names that start with `prefix`.
    pub fn collect_metrics(&self, prefix: &str, registry: &mut Registry) {
        let Shared { counters, waiter_permits, delay, .. } = &*self.0;
        counters.collect_with_prefix(prefix, registry);
        let waiter_count = MAX_WAITERS - waiter_permits.available_permits();
        registry.add_gauge(
            format!("{prefix}_lsn_waiters"),
            "Requests that wait for an LSN.",
            waiter_count,
        );
        delay.collect_metrics(prefix, registry);
    }
}

impl Shared {
    pub fn report_timeout(&self, request: &ReadRequest) -> Error {
        Error::Timeout {
            waiting_on: self.node_name.clone(),
            need_lsn: request.need_lsn,
            have_lsn: self.progress.borrow().map_or(Lsn(0), |progress| progress.applied_lsn),
        }
    }

    pub fn report_unavailable(&self) -> Error {
        Error::Unavailable(format!("{} is not serving reads", self.node_name))
    }
}
