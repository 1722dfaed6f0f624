//! Status reads. Concurrent calls share one round trip to the leader.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use porthold_core::{Epoch, Error, LogStatus, Lsn, Record, Result, Retention, WriterIdentity};
use porthold_routing::ATTEMPT_TIMEOUT;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_stream::wrappers::ReceiverStream;

use super::leader_route::{Route, RouteMonitor, reach_leader};
use super::nodes::Nodes;
use super::shared_calls::{IdleConnection, SharedCalls, describe_lost_stream};
use porthold_protocol::log_codec::PacketReader;
use porthold_protocol::wire::{LogRequest, LogStatusReply};

struct Connection {
    requests: mpsc::Sender<LogRequest>,
    replies: PacketReader<LogStatusReply>,
    monitor: RouteMonitor,
}

pub(super) fn start_calls(nodes: Arc<Nodes>) -> SharedCalls<(), LogStatus> {
    let idle = Arc::new(IdleConnection::new());
    SharedCalls::start(move |_| read_status(nodes.clone(), idle.clone()))
}

async fn read_status(
    nodes: Arc<Nodes>,
    idle: Arc<IdleConnection<Connection>>,
) -> Result<LogStatus> {
    let attempt = |route: Route| query_route(&nodes, route, idle.take_connection(route.index));
    let (index, (connection, mut reply)) = reach_leader(&nodes, idle.get_index(), attempt).await?;
    nodes.observe_lineage(reply.lineage.take()).await?;
    if !connection.monitor.has_shorter_route() {
        idle.store_connection(index, connection);
    }
    nodes.observation.observe_lsn(Lsn(reply.end_lsn));
    nodes.observation.observe_leader(reply.leader_id);
    nodes.down_shards.lock().clone_from(&reply.down_shards);
    *nodes.expired_commit.lock() =
        (Duration::from_millis(reply.retention_ms), Lsn(reply.expired_lsn));
    decode_status_reply(reply)
}

async fn query_route(
    nodes: &Arc<Nodes>,
    route: Route,
    idle: Option<Connection>,
) -> Result<(Connection, LogStatusReply)> {
    let sent_at = Instant::now();
    let record_latency = |latency| {
        nodes.leader_routes.lock_endpoints().record_latency(route.index, latency, Instant::now());
    };
    if let Some(mut connection) = idle {
        let position = nodes.subscribed_lsn.lock().upgrade();
        let after_lsn = position.map_or(0, |lsn| lsn.load(Ordering::Relaxed));
        // If the stream has closed, the read reports why.
        connection.requests.try_send(LogRequest { after_lsn, ..LogRequest::default() }).ok();
        let (reply, _) =
            connection.replies.read_packet(ATTEMPT_TIMEOUT).await.map_err(describe_lost_stream)?;
        record_latency(sent_at.elapsed());
        return Ok((connection, reply));
    }
    let (requests, receiver) = mpsc::channel(1);
    requests.try_send(nodes.create_request(Lsn(0), Lsn(0))).expect("the channel is new");
    let request = route.create_request(ReceiverStream::new(receiver));
    let response = Box::pin(nodes.connect(route.node_index)?.read_status(request)).await;
    // It excludes the wait for an election, which says nothing about the link.
    let latency = sent_at.elapsed();
    let mut replies = nodes.create_reader(response)?;
    let (reply, _) = replies.read_packet(ATTEMPT_TIMEOUT).await?;
    record_latency(latency);
    Ok((Connection { requests, replies, monitor: route.start_monitor(nodes) }, reply))
}

fn decode_status_reply(reply: LogStatusReply) -> Result<LogStatus> {
    let state = reply.state.unwrap_or_default();
    let retention = if state.retention_record.is_empty() {
        Retention::default()
    } else if let (Record::Retention(retention), _) = Record::decode(&state.retention_record)? {
        retention
    } else {
        return Err(Error::Corrupt("retention_record is another kind of record".into()));
    };
    let claim = state.writer.and_then(|writer| writer.claim);
    Ok(LogStatus {
        end_lsn: Lsn(reply.end_lsn),
        epoch: Epoch(claim.as_ref().map_or(0, |claim| claim.epoch)),
        writer: claim.map(|claim| WriterIdentity { name: claim.name, address: claim.address }),
        is_writer_active: reply.is_writer_active,
        is_writer_silent: reply.is_writer_silent,
        retention,
    })
}
