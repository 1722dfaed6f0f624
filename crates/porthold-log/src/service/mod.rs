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
mod subscribe;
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
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use self::history::{SentEpochs, verify_client};
pub(crate) use self::page_reads::{create_page_read_server, publish_page_read_progress};
use self::presence::WriterPresence;
use self::replies::{FragmentStream, Replies, StreamResult, spawn_handler};
pub(crate) use self::shard_cache::ShardCache;
use self::subscribe::Content;
pub(crate) use self::subscribe::wake_subscribers;
use crate::shared::Shared;

struct LogService {
    shared: Arc<Shared>,
    presence: Arc<WriterPresence>,
}

pub(crate) fn create_routes(shared: &Arc<Shared>) -> Routes {
    let service = LogService { shared: shared.clone(), presence: Arc::default() };
    Routes::new(LogServer::new(service))
        .add_service(LogPeerServer::new(peer::PeerService(shared.clone())))
}

impl LogService {
    /// Runs `handler` with the bounds of `request`, if it is for this database and history and the
    /// node has recovered.
    fn serve_request<Handler: Future<Output = porthold_core::Result<()>> + Send>(
        &self,
        request: Request<LogRequest>,
        handler: impl FnOnce(Arc<Shared>, Lsn, Lsn, Replies) -> Handler + Send + 'static,
    ) -> StreamResult {
        let is_trusted = require_write_access(&request).is_ok();
        let LogRequest { database, after_lsn, through_lsn, observation } = request.into_inner();
        check_database(&database, self.shared.cluster.database).map_err(encode_status)?;
        let observation = self.shared.record_observation(observation, is_trusted);
        self.shared.get_consensus().map_err(encode_status)?;
        spawn_handler(&self.shared, |shared, replies| async move {
            verify_client(&shared, &observation).await?;
            handler(shared, Lsn(after_lsn), Lsn(through_lsn), replies).await
        })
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

    async fn read_status(&self, request: Request<Streaming<LogRequest>>) -> StreamResult {
        if forward::is_forwarding_requested(&request) {
            return forward::forward_call(
                &self.shared,
                TrafficClass::Standard,
                request,
                |mut stub, request| async move { stub.read_status(request).await },
            );
        }
        let is_trusted = forward::is_trusted(&request);
        let (mut requests, presence) = (request.into_inner(), self.presence.clone());
        spawn_handler(&self.shared, |shared, replies| async move {
            let (mut is_first, mut sent_epochs) = (true, SentEpochs::default());
            while let Some(request) = requests.message().await.map_err(decode_status)? {
                let mut observation = None;
                if std::mem::take(&mut is_first) {
                    check_database(&request.database, shared.cluster.database)?;
                    observation = Some(shared.record_observation(request.observation, is_trusted));
                    shared.get_consensus()?.wait_for_leadership().await?;
                }
                let view = shared.read_verified_view().await?;
                observation
                    .map_or(Ok(()), |client| client.check_history(&shared, &view.committed))?;
                let writer_state = presence.get_writer_state(&view)?;
                let reply = LogStatusReply {
                    end_lsn: view.committed.end_lsn,
                    lineage: sent_epochs.take_update(&view.committed),
                    state: view.committed.state.map(|state| LogState {
                        epochs: Bytes::new(),
                        gaps: Vec::new(),
                        ..state
                    }),
                    is_writer_active: writer_state == presence::WriterState::Active,
                    is_writer_silent: writer_state == presence::WriterState::Silent,
                    expired_lsn: shared.expired_commit_lsn.load(Ordering::Relaxed),
                    leader_id: shared.id,
                    retention_ms: shared.cluster.settings.retention.as_millis() as u64,
                };
                replies.send(reply, Bytes::new()).await?;
            }
            Ok(())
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
        let presence = self.presence.clone();
        spawn_handler(&self.shared, |shared, replies| {
            write::serve_writer(shared, presence, request.into_inner(), replies)
        })
    }

    async fn subscribe(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, |shared, start_lsn, _, replies| {
            subscribe::serve_subscription(shared, Content::Records, start_lsn, replies)
        })
    }

    async fn subscribe_shard(&self, request: Request<LogShardRequest>) -> StreamResult {
        let shard = Shard { index: request.get_ref().shard, count: request.get_ref().shard_count };
        let request = request.map(|outer| outer.request.unwrap_or_default());
        self.serve_request(request, move |shared, start_lsn, _, replies| {
            subscribe::serve_subscription(shared, Content::Shard(shard), start_lsn, replies)
        })
    }

    async fn read_commit_ids(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, commit_ids::serve_commit_ids)
    }

    async fn export_commit_ids(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, id_export::serve_export)
    }

    async fn find_commit_ids(&self, request: Request<Streaming<LogFragment>>) -> StreamResult {
        require_write_access(&request)?;
        spawn_handler(&self.shared, |shared, replies| {
            commit_ids::serve_searches(shared, request.into_inner(), replies)
        })
    }

    async fn read_changed_pages(&self, request: Request<LogRequest>) -> StreamResult {
        self.serve_request(request, page_sets::serve_page_set)
    }

    async fn report_durable_lsn(
        &self,
        request: Request<LogDurableReport>,
    ) -> Result<Response<LogEmpty>, Status> {
        require_write_access(&request)?;
        let LogDurableReport { database, node, durable_lsn, observation } = request.into_inner();
        check_database(&database, self.shared.cluster.database).map_err(encode_status)?;
        if !self.shared.cluster.list_nodes(Role::Page).any(|page_node| page_node.name == node) {
            return Err(encode_status(Error::Invalid(format!("{node:?} is not a page node"))));
        }
        // In this order, so that recovery sees the observation of every node that has reported.
        let observation = self.shared.record_observation(observation, true);
        self.shared.durable_reports.lock().insert(node, Lsn(durable_lsn));
        let committed =
            self.shared.storage.get().map(|storage| storage.table.read().get_committed().clone());
        if let Some(committed) =
            committed.filter(|committed| committed.end_lsn >= observation.get_position_lsn().0)
        {
            observation.check_history(&self.shared, &committed).map_err(encode_status)?;
        }
        Ok(Response::new(LogEmpty {}))
    }
}
