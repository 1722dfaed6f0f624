//! The client of the log service.

mod call;
mod heartbeat_thread;
mod history;
mod holds;
mod log_end;
mod nodes;
mod observation;
mod repeated_calls;
mod round_client;
mod spill;
mod subscription;
mod transfers;
mod writer;

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{BoxStream, Stream, StreamExt};
use porthold_config::{ClusterConfig, Role};
use porthold_core::metrics::Registry;
use porthold_core::{
    ChangedPages, CommitId, CommitIdBatch, CommitIdSearch, CompactChangedPages, DatedIdSearch,
    Deadline, Epoch, EpochId, Error, IdAgeSet, Incarnation, Lineage, LogBatch, LogIndex,
    LogPosition, LogService, LogStatus, LogWriter, Lsn, PageChanges, PageChangesRequest,
    RecordSource, Result, Shard, ShardBatch, WriterIdentity,
};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use self::nodes::Nodes;
pub use self::round_client::RoundClient;
pub use self::spill::{ReceivedBatch, SpillFile, SpillFileFactory, SpilledBatch};
use crate::PageClient;
use crate::page_reads::{HistoryCheck, ReadClient};
use porthold_net::Transport;
use porthold_protocol::wire::LogMethod;
use porthold_routing::Driver;

/// A [`LogService`] on the log nodes of a cluster. It follows the leader and retries by itself.
pub struct LogClient {
    nodes: Arc<Nodes>,
    runtime: Handle,
    /// Created on first use, because page nodes never need it.
    page_reads: OnceLock<Result<ReadClient<PageChangesRequest>>>,
    tasks: JoinSet<()>,
}

impl LogClient {
    /// Creates a client, inside a Tokio runtime. `client_name` selects the node that it prefers.
    pub fn new(
        cluster: Arc<ClusterConfig>,
        transport: Transport,
        client_name: &str,
    ) -> Result<Self> {
        let nodes = Arc::new(Nodes::new(cluster, transport, client_name)?);
        let mut tasks = JoinSet::new();
        tasks.spawn(repeated_calls::answer_statuses(nodes.clone()));
        for is_dated in [false, true] {
            tasks.spawn(repeated_calls::answer_searches(nodes.clone(), is_dated));
        }
        tasks.spawn(history::fetch_missing_epochs(nodes.clone()));
        tasks.spawn(history::report_divergence(nodes.clone()));
        for index in 0..nodes.addresses.len() {
            tasks.spawn(repeated_calls::send_reports(nodes.clone(), index));
        }
        Ok(Self { nodes, runtime: Handle::current(), page_reads: OnceLock::new(), tasks })
    }

    /// Keeps the highest position that this client has seen in `last-record` in `directory`.
    /// After a restart, the log nodes can then still tell if they have lost what it has seen.
    #[must_use]
    pub fn with_observation_file(mut self, directory: &Path) -> Self {
        let path = directory.join("last-record");
        let (observation, database) = (self.nodes.observation.clone(), self.nodes.cluster.database);
        observation.load_position(&path, database);
        self.tasks.spawn_on(observation.save_positions(path, database), &self.runtime);
        self
    }

    /// Starts a client of the page nodes that takes only images of this client's history.
    ///
    /// # Errors
    ///
    /// As [`PageClient::new`].
    pub fn connect_pages(&self) -> Result<PageClient> {
        let Nodes { cluster, observation, .. } = &*self.nodes;
        let (check_history, name) = (self.create_history_check(), &observation.client);
        PageClient::with_history_check(cluster.clone(), &self.nodes.transport, name, check_history)
    }

    /// Returns the random id of the leader's process and term in the last status, or 0 before the
    /// first. Two clients with the same id have reached the same log.
    pub fn get_leadership_id(&self) -> u64 {
        self.nodes.last_status.lock().leadership_id
    }

    fn create_history_check(&self) -> HistoryCheck {
        let observation = self.nodes.observation.clone();
        Arc::new(move |position| observation.check_position(position))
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

    /// Streams every outcome at or below the durable LSN `through_lsn` that the log keeps, oldest
    /// first, in batches of up to [`CommitIdBatch::MAX_EXPORTED_ENTRIES`]. The last one ends at
    /// `through_lsn`. It continues on another node after a failure, for `batch_timeout` each time.
    pub fn export_commit_ids(
        &self,
        through_lsn: Lsn,
        batch_timeout: Duration,
    ) -> impl Stream<Item = Result<CommitIdBatch>> + use<> {
        let (nodes, create_deadline) =
            (self.nodes.clone(), move || Deadline::now() + batch_timeout);
        nodes.stream_commit_ids(LogMethod::ExportCommitIds, Lsn(0), through_lsn, create_deadline)
    }

    /// Adds the payload bytes received of each kind, and the counters of per-page reads.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        self.nodes.counters.collect_metrics(registry);
        match self.page_reads.get() {
            Some(Ok(page_reads)) => page_reads.collect_metrics("log_page_read", registry),
            _ => {
                registry.add_counter("log_page_read_bytes_total", "Payload bytes of replies.", 0.0)
            }
        }
    }

    /// Tells the log that a page node's runs end at `position`, without letting it truncate.
    pub fn observe_durable_position(&self, position: LogPosition) {
        self.nodes.observation.observe_durable_position(position);
    }

    /// Sets the incarnation that a page node's runs are of, by default the cluster file's. The runs
    /// of a later or an independent one show nothing about the log.
    pub fn set_run_incarnation(&self, incarnation: Incarnation) {
        self.nodes.observation.set_run_incarnation(incarnation);
    }

    /// As [`LogService::subscribe_shard`], but a batch of over 1 MiB goes to a file if `create_file`
    /// returns one.
    pub fn subscribe_shard_with_files(
        &self,
        start_lsn: Lsn,
        shard: Shard,
        create_file: SpillFileFactory,
    ) -> BoxStream<'static, Result<ReceivedBatch>> {
        subscription::subscribe_shard_with_files(self.nodes.clone(), start_lsn, shard, create_file)
            .boxed()
    }

    /// Sets whether the page node that this client reports for serves reads.
    pub fn set_serving(&self, is_serving: bool) {
        self.nodes.report.lock().is_serving = is_serving;
    }

    /// Returns the shards of which the log's leader hears from no serving copy.
    ///
    /// # Errors
    ///
    /// As [`LogService::read_status`].
    pub async fn fetch_down_shards(&self, deadline: Deadline) -> Result<Vec<u32>> {
        self.read_status(deadline).await?;
        Ok(self.nodes.last_status.lock().down_shards.clone())
    }

    fn get_page_reads(&self) -> Result<&Driver<PageChangesRequest>> {
        let cluster = &self.nodes.cluster;
        if !cluster.settings.log_page_reads {
            return Err(Error::Unsupported("per-page log reads"));
        }
        let page_reads = self.page_reads.get_or_init(|| {
            let _runtime = self.runtime.enter();
            let nodes = cluster.list_nodes(Role::Log);
            ReadClient::new(cluster, nodes, &self.nodes.transport, self.create_history_check())
        });
        page_reads.as_ref().map(ReadClient::get_driver).map_err(Error::clone)
    }
}

impl LogIndex for LogClient {
    fn read_page_changes(&self, request: PageChangesRequest) -> BoxFuture<'_, Result<PageChanges>> {
        Box::pin(async move { self.get_page_reads()?.call(request).await })
    }

    fn get_source(&self) -> Option<&RecordSource> {
        Some(self.get_page_reads().ok()?)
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
        let set = self.nodes.read_page_set(after_lsn, through_lsn);
        Box::pin(self.nodes.run_until(deadline, through_lsn, set))
    }
}

impl LogService for LogClient {
    fn read_status(&self, deadline: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        let status = async { Arc::unwrap_or_clone(self.nodes.statuses.fetch_reply(()).await) };
        Box::pin(self.nodes.run_until(deadline, Lsn(0), status))
    }

    fn try_read_end(&self) -> BoxFuture<'_, Option<Lsn>> {
        Box::pin(self.nodes.try_read_end(&self.runtime))
    }

    fn signal_demand(&self) {
        self.nodes.demand.send_signal();
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        subscription::subscribe(self.nodes.clone(), start_lsn).boxed()
    }

    fn subscribe_shard(
        &self,
        start_lsn: Lsn,
        shard: Shard,
    ) -> BoxStream<'static, Result<ShardBatch>> {
        subscription::subscribe_shard(self.nodes.clone(), start_lsn, shard).boxed()
    }

    fn open_writer(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        Box::pin(self.open_epoch(previous_epoch, identity, None, None, deadline))
    }

    fn read_commit_ids(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        let (nodes, method) = (self.nodes.clone(), LogMethod::ReadCommitIds);
        nodes.stream_commit_ids(method, after_lsn, through_lsn, move || deadline).boxed()
    }

    fn find_commit_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        Box::pin(self.nodes.run_until(deadline, through_lsn, async move {
            let reply = self.nodes.id_searches.fetch_reply((id, through_lsn)).await;
            let (interval, entries) = (*reply).as_ref().map_err(Error::clone)?;
            let through_lsn = Lsn(interval.through_lsn);
            Ok(CommitIdSearch { entry: entries.get(&id).copied(), through_lsn })
        }))
    }

    fn find_dated_id(
        &self,
        id: CommitId,
        through_lsn: Lsn,
        deadline: Deadline,
    ) -> BoxFuture<'_, Result<DatedIdSearch>> {
        Box::pin(self.nodes.run_until(deadline, through_lsn, async move {
            let reply = self.nodes.dated_id_searches.fetch_reply((id, through_lsn)).await;
            let (interval, entries) = (*reply).as_ref().map_err(Error::clone)?;
            Ok(DatedIdSearch {
                entry: entries.get(&id).copied(),
                after_lsn: Lsn(interval.after_lsn),
                through_lsn: Lsn(interval.through_lsn),
                forgotten_times: IdAgeSet::from_bounds(&interval.forgotten_times),
            })
        }))
    }

    fn get_lineage(&self) -> Lineage {
        self.nodes.observation.get_lineage()
    }

    fn extend_lineage(&self, lsn: Lsn) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            match self.nodes.fetch_epoch_id(lsn).await {
                Ok(_) | Err(Error::TooOld { .. }) => Ok(()),
                Err(error) => Err(error),
            }
        })
    }

    fn adopt_position(&self, position: LogPosition) -> bool {
        self.nodes.observation.adopt_position(position)
    }

    fn is_congested(&self) -> bool {
        self.nodes.is_congested()
    }

    fn find_expired_lsn(&self, retention: Duration) -> Lsn {
        let status = self.nodes.last_status.lock();
        let is_old_enough = Duration::from_millis(status.retention_ms) >= retention;
        Lsn(if is_old_enough { status.expired_lsn } else { 0 })
    }

    fn hold_snapshot(&self, lsn: Lsn) {
        if self.nodes.holds.lock().add_hold(lsn) {
            drop(self.nodes.statuses.join_round(()));
        }
    }

    fn find_held_lsn(&self) -> Option<Lsn> {
        self.nodes.holds.lock().find_held_lsn()
    }

    fn report_durable_lsn(&self, node: &str, lsn: Lsn) {
        self.report_durable_position(node, LogPosition { lsn, ..LogPosition::default() });
    }

    fn report_durable_position(&self, node: &str, position: LogPosition) {
        self.nodes.observation.observe_durable_position(position);
        let shard = self.nodes.cluster.find_node(node).and_then(|node| node.shard);
        let mut report = self.nodes.report.lock();
        report.shards.extend(shard.map(|shard| (node.into(), shard)));
        report.durable_lsns.insert(node.into(), position.lsn.0);
        self.nodes.has_report.set(()).ok();
    }
}
