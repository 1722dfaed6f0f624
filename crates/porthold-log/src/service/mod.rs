//! The gRPC services of a log node.

mod commit_ids;
mod congestion;
mod forward;
mod history;
mod id_export;
mod log_end;
mod page_reads;
mod page_sets;
mod peer;
mod presence;
mod replies;
mod shard_cache;
mod shard_liveness;
mod subscribe;
mod write;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use porthold_core::{Error, Lsn, Result, Shard};
use porthold_net::{MemoryAccount, require_write_access};
use porthold_protocol::log_codec::PacketReader;
use porthold_protocol::wire::log_peer_server::LogPeerServer;
use porthold_protocol::wire::log_server::{Log, LogServer};
use porthold_protocol::wire::{LogFragment, LogMethod, LogRequest, LogState, LogStatusReply};
use tokio::time::Instant;
use tonic::service::Routes;
use tonic::{Request, Streaming};

use self::commit_ids::{serve_commit_ids, serve_searches};
use self::history::{SentEpochs, serve_lineage, verify_client};
use self::id_export::serve_export;
pub(crate) use self::log_end::create_end_service;
pub(crate) use self::page_reads::{create_page_read_server, publish_page_read_progress};
use self::page_sets::serve_page_set;
use self::presence::WriterPresence;
pub(crate) use self::replies::HEARTBEAT_INTERVAL;
use self::replies::{FragmentStream, Replies, StreamResult, spawn_handler};
pub(crate) use self::shard_cache::ShardCache;
use self::shard_liveness::ShardLiveness;
pub(crate) use self::subscribe::wake_subscribers;
use self::subscribe::{Content, serve_subscription};
use self::write::{WriterInput, serve_writer};
use crate::observations::ClientObservation;
use crate::shared::Shared;

#[derive(Clone)]
struct LogService {
    shared: Arc<Shared>,
    congestion: Arc<congestion::Congestion>,
    presence: Arc<WriterPresence>,
    shards: Arc<ShardLiveness>,
    call_forwarder: Arc<forward::CallForwarder>,
    report_forwarder: Arc<forward::ReportForwarder>,
}

pub(crate) fn create_routes(shared: &Arc<Shared>) -> Routes {
    let service = LogService {
        shared: shared.clone(),
        congestion: Arc::default(),
        presence: Arc::default(),
        shards: Arc::default(),
        call_forwarder: Default::default(),
        report_forwarder: Default::default(),
    };
    Routes::new(LogServer::new(service))
        .add_service(LogPeerServer::new(peer::PeerService(shared.clone())))
}

/// Returns whether only a primary, a candidate or a page node needs `method`.
fn requires_write_access(method: LogMethod) -> bool {
    match method {
        LogMethod::Write
        | LogMethod::FindCommitIds
        | LogMethod::ReadCommitIds
        | LogMethod::ReportDurableLsns => true,
        LogMethod::ReadStatus
        | LogMethod::Subscribe
        | LogMethod::ExportCommitIds
        | LogMethod::ReadChangedPages
        | LogMethod::ReadLineage => false,
    }
}

impl LogService {
    /// Fails if the client is of another database or history, or if the node is not serving.
    async fn serve_call(
        self,
        call: Request<Streaming<LogFragment>>,
        replies: Replies,
    ) -> Result<()> {
        let is_trusted = require_write_access(&call).is_ok();
        let is_forwarded = forward::is_forwarded(&call);
        let input_counter = porthold_net::get_input_counter(&call);
        let mut requests =
            PacketReader::<LogRequest>::new(self.shared.cluster.database, call.into_inner());
        let mut incarnation = None;
        loop {
            let (mut request, payload) = requests.read_short_packet().await?;
            let (method, shared, replies) =
                (request.method(), self.shared.clone(), replies.clone());
            if let Some(parameters) = request.parameters.take() {
                let expected = shared.cluster.format_parameters();
                porthold_config::compare_parameters(&parameters, &expected, "the log service")?;
            }
            if request.old_file.is_some() {
                let reason = "the caller started with a cluster file that has no incarnation: \
                    convert that file, and restart the caller";
                return Err(Error::Unavailable(reason.into()));
            }
            incarnation = request.incarnation.or(incarnation);
            if let Err(error) = shared.check_incarnation(incarnation.unwrap_or_default()) {
                // The observation can only raise the end of the gap, whichever log it is from.
                if shared.has_pending_mark() {
                    shared.record_observation(request.observation, is_trusted);
                }
                return Err(error);
            }
            if !is_trusted && requires_write_access(method) {
                return Err(Error::Unauthorized("the call requires the read-write token".into()));
            } else if method == LogMethod::ReportDurableLsns {
                self.record_report(LogRequest { incarnation, ..request }).await?;
                replies.send((), Bytes::new()).await?;
                continue;
            }
            // Its few bytes can decode to many, and no other method reads it.
            request.report = None;
            let observation = shared.record_observation(request.observation.take(), is_trusted);
            // A writer must keep presenting its observation until every node has it.
            if method != LogMethod::Write {
                observation.check_history(&shared).await?;
            }
            shared.get_consensus()?;
            // The leader verifies its own calls against a view that a majority has confirmed.
            if !matches!(method, LogMethod::ReadStatus | LogMethod::Write) {
                verify_client(&shared, &observation).await?;
            }
            let (after, through) = (Lsn(request.after_lsn), Lsn(request.through_lsn));
            match method {
                LogMethod::ReadStatus => {
                    return self
                        .serve_statuses(observation, request.held_lsn, requests, replies)
                        .await;
                }
                LogMethod::Write => {
                    replies.account.remove_limit();
                    let input = WriterInput { packets: requests, counter: input_counter };
                    return serve_writer(self, observation, request, is_forwarded, input, replies)
                        .await;
                }
                LogMethod::Subscribe => {
                    let shard = request.shard.zip(request.shard_count);
                    let shard = shard.map(|(index, count)| Shard { index, count });
                    let content = shard.map_or(Content::Records, Content::Shard);
                    return serve_subscription(
                        shared,
                        observation,
                        content,
                        after,
                        requests,
                        replies,
                    )
                    .await;
                }
                LogMethod::FindCommitIds => {
                    replies.account.remove_limit();
                    return serve_searches(shared, (request, payload), requests, replies).await;
                }
                LogMethod::ReadCommitIds => {
                    replies.account.remove_limit();
                    serve_commit_ids(shared, after, through, replies).await
                }
                LogMethod::ExportCommitIds => serve_export(shared, after, through, replies).await,
                LogMethod::ReadChangedPages => {
                    serve_page_set(shared, after, through, replies).await
                }
                LogMethod::ReadLineage => serve_lineage(shared, after, through, replies).await,
                LogMethod::ReportDurableLsns => unreachable!("it was answered above"),
            }?;
        }
    }

    async fn record_report(&self, request: LogRequest) -> Result<()> {
        let (shared, report) = (&self.shared, request.report.clone().unwrap_or_default());
        for name in report.durable_lsns.keys() {
            let shard = report.shards.get(name).filter(|it| **it < shared.cluster.shard_count);
            let Some(shard) = shared.page_copies.register_copy(name, shard.copied()) else {
                return Err(Error::Invalid(format!("{name:?} is not a page node")));
            };
            if report.is_serving {
                self.shards.record_serving_copy(shard);
            }
        }
        self.report_forwarder.forward_report(shared, request.clone());
        // In this order, so that recovery sees the observation of every node that has reported.
        let observation = shared.record_observation(request.observation, true);
        let durable_lsns = report.durable_lsns.into_iter().map(|(name, lsn)| (name, Lsn(lsn)));
        shared.durable_reports.lock().extend(durable_lsns);
        observation.check_history(shared).await
    }

    /// Adds a request's `held_lsn`, and returns that of its reply.
    fn update_holds(&self, held_lsn: Option<u64>) -> Option<u64> {
        let settings = &self.shared.cluster.settings;
        let mut clocks = self.shared.retention_clocks.lock();
        let lsn = clocks.holds.renew_hold(held_lsn.map(Lsn), settings.retention)?;
        Some(lsn.max(clocks.held.find_lsn_older_than(settings.max_snapshot_age)).0)
    }

    async fn serve_statuses(
        &self,
        observation: ClientObservation,
        mut held_lsn: Option<u64>,
        mut requests: PacketReader<LogRequest>,
        replies: Replies,
    ) -> Result<()> {
        let shared = &self.shared;
        let mut sent_epochs = SentEpochs::new(&observation);
        let mut view = observation.read_first_view(shared).await?;
        // The oldest end that the client may not have received yet.
        let (mut due_lsn, mut due_at) = (view.committed.end_lsn, Instant::now());
        loop {
            let writer_state = self.presence.get_writer_state(&view)?;
            let is_writer_assumed = writer_state == presence::WriterState::Assumed;
            // A copy of the disks names the original's primary, which never connects to the copy.
            let is_writer_address_unconfirmed = !self.presence.has_writer_connected(&view)
                && (view.get_writer().and_then(|writer| writer.claim.as_ref()?.address.as_ref()))
                    .is_some_and(|address| {
                        shared.cluster.nodes.iter().all(|node| node.address != *address)
                    });
            let reply = LogStatusReply {
                is_writer_address_unconfirmed,
                end_lsn: view.committed.end_lsn,
                lineage: sent_epochs.take_update(shared),
                state: (view.committed.state).map(|state| LogState { gaps: Vec::new(), ..state }),
                is_writer_active: is_writer_assumed
                    || writer_state == presence::WriterState::Active,
                is_writer_assumed,
                is_writer_silent: writer_state == presence::WriterState::Silent,
                down_shards: self.shards.list_down_shards(shared.cluster.shard_count),
                expired_lsn: shared.expired_commit_lsn.load(Ordering::Relaxed),
                leader_id: shared.id,
                leadership_id: shared.process_id ^ view.leadership.map_or(0, |it| it.term),
                held_lsn: self.update_holds(held_lsn),
                is_congested: self.congestion.is_append_late(),
                retention_ms: shared.cluster.settings.retention.as_millis() as u64,
            };
            replies.send(reply, Bytes::new()).await?;
            let (request, _) = requests.read_short_packet().await?;
            held_lsn = request.held_lsn;
            let received_lsn = request.after_lsn;
            drop(request);
            // A lag makes the primary refuse commits.
            if observation.is_trusted {
                self.congestion.record_position(received_lsn, due_lsn, due_at);
            }
            view = shared.read_verified_view().await?;
            if !(1..due_lsn).contains(&received_lsn) {
                (due_lsn, due_at) = (view.committed.end_lsn, Instant::now());
            }
        }
    }
}

#[tonic::async_trait]
impl Log for LogService {
    type CallStream = FragmentStream;

    async fn call(&self, request: Request<Streaming<LogFragment>>) -> StreamResult {
        if forward::is_forwarding_requested(&request) {
            return self.call_forwarder.forward_call(&self.shared, request);
        }
        let account = MemoryAccount::from_request(&request);
        spawn_handler(&self.shared, account, |_, replies| self.clone().serve_call(request, replies))
    }
}
