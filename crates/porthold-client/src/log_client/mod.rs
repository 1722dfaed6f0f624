//! The client of the log service.

mod bulk_reads;
mod history;
mod id_search;
mod leader_route;
mod nodes;
mod observation;
mod page_sets;
mod shard_stream;
mod status;
mod subscription;
mod writer;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::{self, BoxStream, Stream, StreamExt};
use parking_lot::Mutex;
use porthold_config::{ClusterConfig, Role};
use porthold_core::{
    ChangeSink, ChangedPages, CommitId, CommitIdBatch, CommitIdSearch, CompactChangedPages,
    Deadline, Epoch, EpochId, Error, Lineage, LogBatch, LogIndex, LogPosition, LogService,
    LogStatus, LogWriter, Lsn, PageChanges, PageChangesRequest, PageId, Priority, Result, Shard,
    ShardBatch, WriterIdentity,
};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::nodes::{ATTEMPT_TIMEOUT, Nodes};
pub(crate) use self::observation::Observation;
use self::page_sets::PageSetReader;
use crate::PageClient;
use crate::page_reads::{Placement, ReadClient};
use porthold_net::Delay;
use porthold_net::Transport;
use porthold_protocol::wire::LogDurableReport;
use porthold_routing::{ChangeRead, Completion, Driver};

/// Reports are repeated even if unchanged, because a restarted log node has forgotten them.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The most batches that the injected stream delay holds.
const MAX_DELAYED_BATCHES: usize = 256;

type Reports = Arc<Mutex<BTreeMap<String, Lsn>>>;

/// A [`LogService`] on the log nodes of a cluster. It follows the leader and retries by itself.
pub struct LogClient {
    nodes: Arc<Nodes>,
    runtime: Handle,
    status_waiters: mpsc::Sender<status::Waiter>,
    id_waiters: mpsc::Sender<id_search::Waiter>,
    /// Created on first use, because page nodes never need it.
    page_reads: OnceLock<Result<ReadClient<ChangeRead>>>,
    transport: Transport,
    page_sets: PageSetReader,
    reports: Reports,
    report_task: OnceLock<AbortOnDropHandle<()>>,
    _request_tasks: [AbortOnDropHandle<()>; 3],
    _save_task: Option<AbortOnDropHandle<()>>,
}

impl LogClient {
    /// Creates a client, inside a Tokio runtime. `client_name` selects the node that it prefers.
    pub fn new(
        cluster: Arc<ClusterConfig>,
        transport: Transport,
        client_name: &str,
    ) -> Result<Self> {
        let nodes = Arc::new(Nodes::new(cluster, transport.clone(), client_name)?);
        let (status_waiters, queue) = mpsc::channel(status::MAX_WAITERS);
        let status_task = tokio::spawn(status::serve_waiters(nodes.clone(), queue));
        let (id_waiters, queue) = mpsc::channel(id_search::MAX_WAITERS);
        let id_task = tokio::spawn(id_search::serve_waiters(nodes.clone(), queue));
        let history_task = tokio::spawn(history::maintain_history(nodes.clone()));
        Ok(Self {
            id_waiters,
            page_sets: PageSetReader::new(&nodes),
            nodes,
            runtime: Handle::current(),
            status_waiters,
            page_reads: OnceLock::new(),
            transport,
            reports: Reports::default(),
            report_task: OnceLock::new(),
            _request_tasks: [status_task, id_task, history_task].map(AbortOnDropHandle::new),
            _save_task: None,
        })
    }

    /// Keeps the highest position that this client has seen in `last-record` in `directory`.
    /// After a restart, the log nodes can then still tell if they have lost what it has seen.
    #[must_use]
    pub fn with_observation_file(self, directory: &Path) -> Self {
        let path = directory.join("last-record");
        let (observation, database) = (self.nodes.observation.clone(), self.nodes.cluster.database);
        observation.load_position(&path, database);
        let save_task = self.runtime.spawn(observation.save_positions(path, database));
        Self { _save_task: Some(AbortOnDropHandle::new(save_task)), ..self }
    }

    /// Starts a client of the page nodes that takes only images of this client's history.
    ///
    /// # Errors
    ///
    /// As [`PageClient::new`].
    pub fn connect_pages(&self) -> Result<PageClient> {
        let Nodes { cluster, observation, .. } = &*self.nodes;
        PageClient::with_observation(
            cluster.clone(),
            &self.transport,
            &observation.client,
            Some(observation),
        )
    }

    /// Returns the id of the epoch of `lsn`, which is at most an LSN that this client has returned.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] if the log has forgotten that epoch, and [`Error::Timeout`] if the client
    /// lacks it and the log does not answer by `deadline`.
    pub async fn fetch_epoch_id(&self, lsn: Lsn, deadline: Deadline) -> Result<EpochId> {
        self.nodes.run_until(deadline, lsn, self.nodes.fetch_epoch_id(lsn)).await
    }

    /// Adds the payload bytes received of each kind, and the counters of per-page reads.
    pub fn collect_metrics(&self, metrics: &mut BTreeMap<String, f64>) {
        for (name, counter) in [
            ("log_subscription_bytes_total", &self.nodes.subscription_bytes),
            ("log_subscription_connects_total", &self.nodes.subscription_connects),
            ("log_page_set_bytes_total", &self.nodes.page_set_bytes),
            ("log_commit_id_bytes_total", &self.nodes.commit_id_bytes),
            ("log_lineage_bytes_total", &self.nodes.lineage_bytes),
        ] {
            metrics.insert(name.into(), counter.load(Ordering::Relaxed) as f64);
        }
        let page_reads = self.page_reads.get().and_then(|it| it.as_ref().ok());
        let page_read_bytes = page_reads.map_or(0, ReadClient::count_received_bytes);
        metrics.insert("log_page_read_bytes_total".into(), page_read_bytes as f64);
        if let Some(page_reads) = page_reads {
            page_reads.collect_metrics("log_page_read", metrics);
        }
    }

    /// Sets whether the page node that this client reports for serves reads.
    pub fn set_serving(&self, is_serving: bool) {
        self.nodes.is_serving.store(is_serving, Ordering::Relaxed);
    }

    /// Returns the shards of which the log's leader hears from no serving copy.
    ///
    /// # Errors
    ///
    /// As [`LogService::read_status`].
    pub async fn fetch_down_shards(&self, deadline: Deadline) -> Result<Vec<u32>> {
        self.read_status(deadline).await?;
        Ok(self.nodes.down_shards.lock().clone())
    }

    /// Applies the injected stream delay.
    fn delay_batches<Batch: Send + 'static>(
        &self,
        batches: impl Stream<Item = Result<Batch>> + Send + 'static,
    ) -> BoxStream<'static, Result<Batch>> {
        let _runtime = self.runtime.enter();
        Delay::new(self.nodes.cluster.injection.log_stream_delay)
            .delay_stream(batches, MAX_DELAYED_BATCHES)
            .unwrap_or_else(|error| stream::iter([Err(error)]).boxed())
    }

    fn get_page_reads(&self) -> Result<&Driver<ChangeRead>> {
        let cluster = &self.nodes.cluster;
        if !cluster.settings.log_page_reads {
            return Err(Error::Unsupported("per-page log reads"));
        }
        let page_reads = self.page_reads.get_or_init(|| {
            let _runtime = self.runtime.enter();
            let (nodes, observation) =
                (cluster.list_nodes(Role::Log), Some(&self.nodes.observation));
            ReadClient::with_observation(
                cluster.database,
                nodes,
                &self.transport,
                observation,
                Placement::SHARED,
            )
        });
        page_reads.as_ref().map(ReadClient::get_driver).map_err(Error::clone)
    }
}

impl LogIndex for LogClient {
    fn read_page_changes(&self, request: PageChangesRequest) -> BoxFuture<'_, Result<PageChanges>> {
        let create_read =
            move |sender| ChangeRead { request, completion: Completion::Channel(sender) };
        Box::pin(async move { self.get_page_reads()?.call(create_read).await })
    }

    fn start_page_changes(
        &self,
        request: PageChangesRequest,
        sink: &Arc<dyn ChangeSink>,
        tag: u64,
    ) -> bool {
        match self.get_page_reads() {
            Ok(driver) => {
                driver.submit(ChangeRead {
                    request,
                    completion: Completion::Sink(sink.clone(), tag),
                });
            }
            Err(error) => sink.complete_reads(&mut [(tag, Err(error))].into_iter()),
        }
        true
    }

    fn estimate_read_wait(&self, _page: PageId, priority: Priority) -> Duration {
        let Some(Ok(page_reads)) = self.page_reads.get() else { return Duration::ZERO };
        page_reads.get_driver().estimate_wait(priority)
    }

    fn read_changed_pages(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<ChangedPages>> {
        let set = self.read_compact_changed_pages(after_lsn, through_lsn, deadline);
        Box::pin(async { Ok(set.await?.into()) })
    }

    fn read_compact_changed_pages(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CompactChangedPages>> {
        let set = self.page_sets.read_page_set(&self.nodes, after_lsn, through_lsn);
        Box::pin(self.nodes.run_until(deadline, through_lsn, set))
    }
}

impl LogService for LogClient {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        Box::pin(self.nodes.run_until(deadline, Lsn(0), async {
            let (waiter, status) = oneshot::channel();
            self.status_waiters.send(waiter).await.ok();
            status.await.map_err(|_| describe_stopped())?
        }))
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        self.delay_batches(subscription::subscribe(self.nodes.clone(), start_lsn))
    }

    fn subscribe_shard(
        &self,
        start_lsn: Lsn,
        shard: Shard,
    ) -> BoxStream<'static, Result<ShardBatch>> {
        self.delay_batches(shard_stream::subscribe_shard(self.nodes.clone(), start_lsn, shard))
    }

    fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        Box::pin(self.open_epoch(previous_epoch, identity, None, deadline))
    }

    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        bulk_reads::read_commit_ids(self.nodes.clone(), after_lsn, through_lsn, deadline).boxed()
    }

    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        Box::pin(self.nodes.run_until(deadline, through_lsn, async move {
            let (reply, search) = oneshot::channel();
            self.id_waiters.send(id_search::Waiter { id, through_lsn, reply }).await.ok();
            search.await.map_err(|_| describe_stopped())?
        }))
    }

    fn get_lineage(&self) -> Lineage {
        self.nodes.observation.get_lineage()
    }

    fn adopt_position(&self, position: LogPosition) -> bool {
        self.nodes.observation.adopt_position(position)
    }

    fn find_expired_lsn(&self, retention: Duration) -> Lsn {
        let (log_retention, expired_lsn) = *self.nodes.expired_commit.lock();
        if log_retention >= retention { expired_lsn } else { Lsn(0) }
    }

    fn report_durable_lsn(&self, node: &str, lsn: Lsn) {
        self.report_durable_position(node, LogPosition { lsn, ..LogPosition::default() });
    }

    fn report_durable_position(&self, node: &str, position: LogPosition) {
        self.nodes.observation.observe_durable_position(position);
        self.reports.lock().insert(node.into(), position.lsn);
        self.report_task.get_or_init(|| {
            let (nodes, reports) = (self.nodes.clone(), self.reports.clone());
            AbortOnDropHandle::new(self.runtime.spawn(async move {
                let indexes = 0..nodes.get_count();
                join_all(indexes.map(|index| send_reports(&nodes, index, &reports))).await;
            }))
        });
    }
}

fn describe_stopped() -> Error {
    Error::Unavailable("the log client has stopped".into())
}

/// Sends the latest reports to node `index` periodically, on a new connection after a failure.
async fn send_reports(nodes: &Nodes, index: usize, reports: &Reports) {
    while let Ok(mut stub) = nodes.connect(index) {
        let mut is_healthy = true;
        while is_healthy {
            let latest = reports.lock().clone();
            for (node, Lsn(durable_lsn)) in latest {
                let (database, observation) =
                    (nodes.database.clone(), Some(nodes.observation.encode()));
                let is_serving = nodes.is_serving.load(Ordering::Relaxed);
                let report =
                    LogDurableReport { database, node, durable_lsn, is_serving, observation };
                let outcome = timeout(ATTEMPT_TIMEOUT, stub.report_durable_lsn(report)).await;
                is_healthy &= matches!(outcome, Ok(Ok(_)));
            }
            sleep(REPORT_INTERVAL).await;
        }
    }
}
