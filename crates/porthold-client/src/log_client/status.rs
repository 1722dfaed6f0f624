//! Status reads. Concurrent calls share one round trip to the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use porthold_core::{Epoch, Error, LogStatus, Lsn, Record, Result, Retention, WriterIdentity};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tokio_stream::wrappers::ReceiverStream;

use super::leader_route::{Route, RouteMonitor, reach_leader};
use super::nodes::{ATTEMPT_TIMEOUT, Nodes, SILENCE_TIMEOUT};
use porthold_protocol::log_codec::PacketReader;
use porthold_protocol::wire::{LogRequest, LogStatusReply};

pub(super) const MAX_WAITERS: usize = 4096;

/// On a congested link, a reply may take this many times as long as the last before its connection
/// is replaced. The handshakes of new ones would add to the congestion (invariant 14).
const LATENCY_FACTOR: u32 = 3;

pub(super) type Waiter = oneshot::Sender<Result<LogStatus>>;

struct Connection {
    requests: mpsc::Sender<LogRequest>,
    replies: PacketReader<LogStatusReply>,
    route: RouteMonitor,
    /// The time that the last reply took.
    latency: Duration,
}

/// Answers the waiters in `queue` until it closes.
pub(super) async fn serve_waiters(nodes: Arc<Nodes>, mut queue: mpsc::Receiver<Waiter>) {
    let mut leader = None;
    let mut waiters = Vec::new();
    // Invariant 9: a waiter gets only the reply to a request that was sent after it arrived.
    while queue.recv_many(&mut waiters, MAX_WAITERS).await > 0 {
        // A query outlives its waiters, since a connection can take longer than their timeouts.
        let abandoned = async {
            join_all(waiters.iter_mut().map(Waiter::closed)).await;
            sleep(ATTEMPT_TIMEOUT).await;
        };
        let reply = tokio::select! {
            biased;
            reply = query_leader(&nodes, &mut leader) => reply,
            () = abandoned => {
                waiters.clear();
                continue;
            }
        };
        let status = async {
            let mut reply = reply?;
            nodes.observe_lineage(reply.lineage.take()).await.inspect_err(|_| leader = None)?;
            nodes.observation.observe_lsn(Lsn(reply.end_lsn));
            nodes.observation.observe_leader(reply.leader_id);
            nodes.down_shards.lock().clone_from(&reply.down_shards);
            *nodes.expired_commit.lock() =
                (Duration::from_millis(reply.retention_ms), Lsn(reply.expired_lsn));
            decode_status_reply(reply)
        }
        .await;
        for waiter in waiters.drain(..) {
            waiter.send(status.clone()).ok();
        }
    }
}

/// Cancel safe: `leader` is empty while a request is outstanding, so no late reply is ever read.
async fn query_leader(
    nodes: &Arc<Nodes>,
    leader: &mut Option<Connection>,
) -> Result<LogStatusReply> {
    let sent_at = Instant::now();
    if let Some(mut connection) = leader.take()
        && !connection.route.has_shorter_route()
        && connection.requests.try_send(LogRequest::default()).is_ok()
        && let timeout =
            (LATENCY_FACTOR * connection.latency).clamp(SILENCE_TIMEOUT, ATTEMPT_TIMEOUT)
        && let Ok((reply, _)) = connection.replies.read_packet(timeout).await
    {
        *leader = Some(Connection { latency: sent_at.elapsed(), ..connection });
        return Ok(reply);
    }
    let attempt = |index, route: Route| async move {
        let (started_at, (requests, receiver)) = (Instant::now(), mpsc::channel(1));
        requests.try_send(nodes.create_request(Lsn(0), Lsn(0))).expect("the channel is new");
        let response = nodes
            .connect(index)?
            .read_status(route.create_request(ReceiverStream::new(receiver)))
            .await;
        // It excludes the wait for an election, which says nothing about the link.
        let latency = started_at.elapsed();
        let mut replies = nodes.create_reader(response)?;
        let (reply, _) = replies.read_packet(ATTEMPT_TIMEOUT).await?;
        Ok((requests, replies, reply, latency))
    };
    let ((requests, replies, reply, latency), route) = reach_leader(nodes, attempt).await?;
    *leader = Some(Connection { requests, replies, route, latency });
    Ok(reply)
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
