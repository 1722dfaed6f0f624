//! The gRPC services of a log node.

mod commit_ids;
mod forward;
mod history;
mod id_export;
mod page_reads;
mod page_sets;
mod peer;
mod presence;
mod replies;
mod shard_cache;
mod shard_liveness;
mod subscribe;
mod subscriber_lag;
mod write;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use porthold_config::Role;
use porthold_core::{Error, Lsn, Shard};
use porthold_net::{TrafficClass, require_write_access};
use porthold_protocol::log_codec::check_database;
use porthold_protocol::wire::log_peer_server::LogPeerServer;
use porthold_protocol::wire::log_server::{Log, LogServer};
use porthold_protocol::wire::{
    LogDurableReport, LogEmpty, LogFragment, LogRequest, LogShardRequest, LogState, LogStatusReply,
    decode_status, encode_status,
};
use tokio::time::Instant;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use self::history::{SentEpochs, verify_client};
pub(crate) use self::page_reads::{create_page_read_server, publish_page_read_progress};
use self::presence::WriterPresence;
use self::replies::{FragmentStream, Replies, StreamResult, spawn_handler};
pub(crate) use self::shard_cache::ShardCache;
use self::shard_liveness::ShardLiveness;
use self::subscribe::Content;
pub(crate) use self::subscribe::wake_subscribers;
use crate::observations::ClientObservation;
use crate::shared::Shared;

struct LogService {
    shared: Arc<Shared>,
    subscriber_lag: Arc<subscriber_lag::SubscriberLag>,
    presence: Arc<WriterPresence>,
    shards: Arc<ShardLiveness>,
    report_forwarder: forward::ReportForwarder,
}

pub(crate) fn create_routes(shared: &Arc<Shared>) -> Routes {
    let service = LogService {
        shared: shared.clone(),
        subscriber_lag: Arc::default(),
        presence: Arc::default(),
        shards: Arc::default(),
        report_forwarder: Default::default(),
    };
    Routes::new(LogServer::new(service))
        .add_service(LogPeerServer::new(peer::PeerService(shared.clone())))
}

impl LogService {
    /// Runs `handler` with the bounds of `request`, if it is for this database and history and the
    /// node has recovered.
    async fn serve_request<Handler: Future<Output = porthold_core::Result<()>> + Send>(
        &self,
        request: Request<LogRequest>,
        handler: impl FnOnce(Arc<Shared>, Lsn, Lsn, Replies) -> Handler + Send + 'static,
    ) -> StreamResult {
        let LogRequest { after_lsn, through_lsn, .. } = *request.get_ref();
        let observation =
            self.admit_client(forward::is_trusted(&request), request.into_inner()).await?;
        spawn_handler(&self.shared, |shared, replies| async move {
            verify_client(&shared, &observation).await?;
            handler(shared, Lsn(after_lsn), Lsn(through_lsn), replies).await
        })
    }

    async fn serve_subscription(
        &self,
        request: Request<LogRequest>,
        content: Content,
    ) -> StreamResult {
        let start_lsn = Lsn(request.get_ref().after_lsn);
        let observation =
            self.admit_client(forward::is_trusted(&request), request.into_inner()).await?;
        spawn_handler(&self.shared, |shared, replies| {
            subscribe::serve_subscription(shared, observation, content, start_lsn, replies)
        })
    }

    /// Records the observation in the first `request` of a call. Fails if the client is of another
    /// database or history, or if the node is not serving.
    async fn admit_client(
        &self,
        is_trusted: bool,
        request: LogRequest,
    ) -> Result<ClientObservation, Status> {
        check_database(&request.database, self.shared.cluster.database).map_err(encode_status)?;
        let observation = self.shared.record_observation(request.observation, is_trusted);
        observation.check_history(&self.shared).await.map_err(encode_status)?;
        self.shared.get_consensus().map_err(encode_status)?;
        Ok(observation)
    }
}

#[tonic::async_trait]
impl Log for LogService {
    type ReadStatusStream = FragmentStream;
    type WriteStream = FragmentStream;
    type SubscribeStream = FragmentStream;
    type SubscribeShardStream = FragmentStream;
    type ReadCommitIdsStream = FragmentStream;
    type ExportCommitIdsStream = FragmentStream;
    type FindCommitIdsStream = FragmentStream;
    type ReadChangedPagesStream = FragmentStream;
    type ReadLineageStream = FragmentStream;

    async fn read_status(&self, request: Request<Streaming<LogRequest>>) -> StreamResult {
        if forward::is_forwarding_requested(&request) {
            return forward::forward_call(
                &self.shared,
                TrafficClass::Standard,
                request,
                |mut stub, request| async move { stub.read_status(request).await },
            );
        }
        let (shards, lag) = (self.shards.clone(), self.subscriber_lag.clone());
        let is_trusted = forward::is_trusted(&request);
        let (mut requests, presence) = (request.into_inner(), self.presence.clone());
        let first_request = requests.message().await?.unwrap_or_default();
        let observation = self.admit_client(is_trusted, first_request).await?;
        spawn_handler(&self.shared, |shared, replies| async move {
            let mut sent_epochs = SentEpochs::new(&observation);
            let mut view = observation.read_first_view(&shared).await?;
            // The oldest end that the client may not have received yet.
            let (mut due_lsn, mut due_at) = (view.committed.end_lsn, Instant::now());
            loop {
                let writer_state = presence.get_writer_state(&view)?;
                let reply = LogStatusReply {
                    end_lsn: view.committed.end_lsn,
                    lineage: sent_epochs.take_update(&shared),
                    state: (view.committed.state)
                        .map(|state| LogState { gaps: Vec::new(), ..state }),
                    is_writer_active: writer_state == presence::WriterState::Active,
                    is_writer_silent: writer_state == presence::WriterState::Silent,
                    down_shards: shards.list_down_shards(shared.cluster.shard_count),
                    expired_lsn: shared.expired_commit_lsn.load(Ordering::Relaxed),
                    leader_id: shared.id,
                    retention_ms: shared.cluster.settings.retention.as_millis() as u64,
                };
                replies.send(reply, Bytes::new()).await?;
                let Some(request) = requests.message().await.map_err(decode_status)? else {
                    return Ok(());
                };
                lag.record_position(request.after_lsn, due_lsn, due_at);
                view = shared.read_verified_view().await?;
                if !(1..due_lsn).contains(&request.after_lsn) {
                    (due_lsn, due_at) = (view.committed.end_lsn, Instant::now());
                }
            }
        })
    }

    async fn write(&self, request: Request<Streaming<LogFragment>>) -> StreamResult {
        require_write_access(&request)?;
        if forward::is_forwarding_requested(&request) {
            return forward::forward_call(
                &self.shared,
                TrafficClass::Urgent,
                request,
                |mut stub, request| async move { stub.write(request).await },
            );
        }
        let (presence, lag) = (self.presence.clone(), self.subscriber_lag.clone());
        spawn_handler(&self.shared, |shared, replies| {
            write::serve_writer(shared, presence, lag, request, replies)
        })
    }

    async fn subscribe(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_subscription(request, Content::Records).await
    }

    async fn subscribe_shard(&self, request: Request<LogShardRequest>) -> StreamResult {
        let shard = Shard { index: request.get_ref().shard, count: request.get_ref().shard_count };
        let request = request.map(|outer| outer.request.unwrap_or_default());
        self.serve_subscription(request, Content::Shard(shard)).await
    }

    async fn read_commit_ids(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, commit_ids::serve_commit_ids).await
    }

    async fn export_commit_ids(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, id_export::serve_export).await
    }

    async fn find_commit_ids(&self, request: Request<Streaming<LogFragment>>) -> StreamResult {
        require_write_access(&request)?;
        spawn_handler(&self.shared, |shared, replies| {
            commit_ids::serve_searches(shared, request.into_inner(), replies)
        })
    }

    async fn read_changed_pages(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, page_sets::serve_page_set).await
    }

    async fn read_lineage(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, history::serve_lineage).await
    }

    async fn report_durable_lsn(
        &self,
        request: Request<LogDurableReport>,
    ) -> Result<Response<LogEmpty>, Status> {
        require_write_access(&request)?;
        let report = request.into_inner();
        let LogDurableReport { database, node, durable_lsn, is_serving, observation, .. } =
            report.clone();
        check_database(&database, self.shared.cluster.database).map_err(encode_status)?;
        let page_node = self.shared.cluster.list_nodes(Role::Page).find(|other| other.name == node);
        let Some(shard) = page_node.and_then(|page_node| page_node.shard) else {
            return Err(encode_status(Error::Invalid(format!("{node:?} is not a page node"))));
        };
        self.report_forwarder.forward_report(&self.shared, report);
        if is_serving {
            self.shards.record_serving_copy(shard);
        }
        // In this order, so that recovery sees the observation of every node that has reported.
        let observation = self.shared.record_observation(observation, true);
        self.shared.durable_reports.lock().insert(node, Lsn(durable_lsn));
        observation.check_history(&self.shared).await.map_err(encode_status)?;
        Ok(Response::new(LogEmpty {}))
    }
}
