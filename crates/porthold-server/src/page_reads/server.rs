//! The stages of a read on a node: wait for the LSN, take capacity, call the handler.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{BoxStream, StreamExt};
use porthold_config::DelayRange;
use porthold_core::{DatabaseId, Error, Lsn, Result};
use tokio::sync::Semaphore;
use tonic::{Request, Response, Status, Streaming};

use super::ReadHandler;
use super::capacity::{Admission, CapacityLimiter};
use super::lsn_gate::LsnGate;
use super::session::Session;
use porthold_net::Delay;
use porthold_protocol::page_reads::{Progress, ReadReply, ReadRequest};
use porthold_protocol::wire::page_reads_server::{PageReads, PageReadsServer};
use porthold_protocol::wire::{self, encode_status};

/// Requests of all clients that may wait for an LSN.
const MAX_WAITERS: usize = 131_072;
/// Requests of one client that may wait for an LSN.
pub(super) const MAX_CLIENT_WAITERS: usize = 4096;
/// Calls of `ReadHandler::read` in progress, each of which takes a thread.
const MAX_BLOCKING_READS: usize = 64;

/// Serves a [`ReadHandler`] over gRPC. Clones share all state.
#[derive(Clone)]
pub struct ReadServer(Arc<Shared>);

pub(super) struct Shared {
    node_name: String,
    pub database: DatabaseId,
    handler: Arc<dyn ReadHandler>,
    pub gate: LsnGate,
    pub delay: Delay,
    limiter: CapacityLimiter,
    blocking_reads: Arc<Semaphore>,
    session_count: AtomicU64,
    served_count: AtomicU64,
    blocking_count: AtomicU64,
    overloaded_count: AtomicU64,
    expired_count: AtomicU64,
    failed_count: AtomicU64,
}

/// The client of a request.
pub(super) struct Client {
    id: u64,
    waiter_permits: Arc<Semaphore>,
}

/// A read that has started.
pub(super) enum Started {
    Finished(Result<ReadReply>),
    /// Resolves by the request's deadline.
    Pending(BoxFuture<'static, Result<ReadReply>>),
}

impl ReadServer {
    /// Creates a server that refuses reads until [`Self::set_progress`] is called. It delays each
    /// reply by `delay`, and serves at most `reads_per_second`.
    pub fn new(
        node_name: &str,
        database: DatabaseId,
        handler: Arc<dyn ReadHandler>,
        delay: DelayRange,
        reads_per_second: Option<f64>,
    ) -> Self {
        Self(Arc::new(Shared {
            node_name: node_name.into(),
            database,
            handler,
            gate: LsnGate::default(),
            delay: Delay::new(delay),
            limiter: CapacityLimiter::new(reads_per_second),
            blocking_reads: Arc::new(Semaphore::new(MAX_BLOCKING_READS)),
            session_count: AtomicU64::new(0),
            served_count: AtomicU64::new(0),
            blocking_count: AtomicU64::new(0),
            overloaded_count: AtomicU64::new(0),
            expired_count: AtomicU64::new(0),
            failed_count: AtomicU64::new(0),
        }))
    }

    /// Publishes the node's progress and wakes the requests that waited for it. With `None` the
    /// node refuses reads, and clients move to another.
    pub fn set_progress(&self, progress: Option<Progress>) {
        self.0.gate.set_progress(progress);
    }

    /// Returns the gRPC service, to add to the node's routes.
    pub fn create_service(&self) -> PageReadsServer<Self> {
        PageReadsServer::new(self.clone())
    }

    /// Adds the server's measurements, with names that start with `prefix`.
    pub fn collect_metrics(&self, prefix: &str, metrics: &mut BTreeMap<String, f64>) {
        let shared = &self.0;
        for (name, value) in [
            ("served_total", shared.served_count.load(Relaxed)),
            ("blocking_total", shared.blocking_count.load(Relaxed)),
            ("overloaded_total", shared.overloaded_count.load(Relaxed)),
            ("expired_total", shared.expired_count.load(Relaxed)),
            ("failed_total", shared.failed_count.load(Relaxed)),
            ("lsn_waiters", shared.gate.count_waiters() as u64),
        ] {
            metrics.insert(format!("{prefix}_{name}"), value as f64);
        }
        shared.delay.collect_metrics(&format!("{prefix}_delay"), metrics);
    }
}

#[tonic::async_trait]
impl PageReads for ReadServer {
    type ReadStream = BoxStream<'static, Result<wire::PageReplyBatch, Status>>;

    async fn read(
        &self,
        request: Request<Streaming<wire::PageReadBatch>>,
    ) -> Result<Response<Self::ReadStream>, Status> {
        let client = Client {
            id: self.0.session_count.fetch_add(1, Relaxed),
            waiter_permits: Arc::new(Semaphore::new(MAX_CLIENT_WAITERS)),
        };
        let session = Session::new(self.0.clone(), client, request.into_inner());
        Ok(Response::new(session.map_err(encode_status)?.boxed()))
    }
}

impl Shared {
    /// Starts `request`. `progress` is any recent value of the gate's.
    pub fn start_read(
        self: &Arc<Self>,
        client: &Client,
        request: ReadRequest,
        progress: Option<Progress>,
    ) -> Started {
        let (shared, client_id) = (|| self.clone(), client.id);
        let Some(progress) = progress else {
            return Started::Finished(Err(self.report_unavailable()));
        };
        if request.need_lsn > progress.applied_lsn {
            let permit = client.waiter_permits.clone().try_acquire_owned();
            if permit.is_err() || self.gate.count_waiters() >= MAX_WAITERS {
                return Started::Finished(Err(Error::Overloaded { retry_after_ms: 100 }));
            }
            let shared = shared();
            return self.limit_to_deadline(request, async move {
                shared.gate.wait_for_lsn(request.need_lsn).await;
                drop(permit);
                let admission =
                    shared.limiter.submit(client_id, request.priority, request.deadline);
                shared.read_when_admitted(admission, request).await
            });
        }
        match self.limiter.submit(client_id, request.priority, request.deadline) {
            None => match self.handler.try_read(&request) {
                Some(outcome) => Started::Finished(outcome),
                None => self.limit_to_deadline(request, shared().read_on_thread(request)),
            },
            admission => {
                self.limit_to_deadline(request, shared().read_when_admitted(admission, request))
            }
        }
    }

    pub fn count_outcome(&self, outcome: &Result<ReadReply>) {
        let counter = match outcome {
            Ok(_) => &self.served_count,
            Err(Error::Overloaded { .. }) => &self.overloaded_count,
            Err(Error::Timeout { .. }) => &self.expired_count,
            Err(_) => &self.failed_count,
        };
        counter.fetch_add(1, Relaxed);
    }

    pub fn report_timeout(&self, request: &ReadRequest) -> Error {
        Error::Timeout {
            waiting_on: self.node_name.clone(),
            need_lsn: request.need_lsn,
            have_lsn: self.gate.get_progress().map_or(Lsn(0), |progress| progress.applied_lsn),
        }
    }

    fn report_unavailable(&self) -> Error {
        Error::Unavailable(format!("{} is not serving reads", self.node_name))
    }

    fn limit_to_deadline(
        self: &Arc<Self>,
        request: ReadRequest,
        read: impl Future<Output = Result<ReadReply>> + Send + 'static,
    ) -> Started {
        let shared = self.clone();
        let limited = tokio::time::timeout_at(request.deadline, read)
            .map(move |outcome| outcome.unwrap_or_else(|_| Err(shared.report_timeout(&request))));
        Started::Pending(limited.boxed())
    }

    async fn read_when_admitted(
        self: Arc<Self>,
        admission: Option<Admission>,
        request: ReadRequest,
    ) -> Result<ReadReply> {
        if let Some(admission) = admission {
            admission.await?;
        }
        if self.gate.get_progress().is_none_or(|progress| progress.applied_lsn < request.need_lsn) {
            return Err(self.report_unavailable());
        }
        match self.handler.try_read(&request) {
            Some(outcome) => outcome,
            None => self.read_on_thread(request).await,
        }
    }

    async fn read_on_thread(self: Arc<Self>, request: ReadRequest) -> Result<ReadReply> {
        let permit = self.blocking_reads.clone().acquire_owned().await;
        self.blocking_count.fetch_add(1, Relaxed);
        let handler = self.handler.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            handler.read(&request)
        });
        task.await.unwrap_or_else(|_| Err(self.report_unavailable()))
    }
}
