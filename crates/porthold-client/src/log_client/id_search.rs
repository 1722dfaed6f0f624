//! Searches for undated commit ids. Concurrent calls share one round trip to a node.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use porthold_core::{CommitId, CommitIdSearch, Lsn, Result};
use tokio::sync::{mpsc, oneshot};

use super::nodes::{ATTEMPT_TIMEOUT, Nodes, SILENCE_TIMEOUT};
use porthold_protocol::log_codec::{Packet, PacketReader, decode_commit_id_entries, split_packets};
use porthold_protocol::wire::{LogInterval, LogRequest};

pub(super) const MAX_WAITERS: usize = 4096;

pub(super) struct Waiter {
    pub id: CommitId,
    pub through_lsn: Lsn,
    pub reply: oneshot::Sender<Result<CommitIdSearch>>,
}

struct Connection {
    requests: mpsc::Sender<Packet<LogRequest>>,
    replies: PacketReader<LogInterval>,
}

/// Answers the waiters in `queue` until it closes.
pub(super) async fn serve_waiters(nodes: Arc<Nodes>, mut queue: mpsc::Receiver<Waiter>) {
    let (mut connection, mut waiters) = (None, Vec::new());
    while queue.recv_many(&mut waiters, MAX_WAITERS).await > 0 {
        let through_lsn = waiters.iter().map(|waiter| waiter.through_lsn).max().unwrap_or_default();
        let ids = waiters.iter().flat_map(|waiter| waiter.id.0).collect();
        let reply = tokio::select! {
            biased;
            reply = search_ids(&nodes, &mut connection, through_lsn, ids) => reply,
            _ = join_all(waiters.iter_mut().map(|waiter| waiter.reply.closed())) => {
                waiters.clear();
                continue;
            }
        };
        let reply = reply.map(|(interval, payload)| {
            let entries = decode_commit_id_entries(&payload).map(|entry| (entry.outcome.id, entry));
            (Lsn(interval.through_lsn), HashMap::<_, _>::from_iter(entries))
        });
        for Waiter { id, reply: sender, .. } in waiters.drain(..) {
            let search = reply.as_ref().map(|(through_lsn, entries)| CommitIdSearch {
                entry: entries.get(&id).copied(),
                through_lsn: *through_lsn,
            });
            sender.send(search.map_err(Clone::clone)).ok();
        }
    }
}

/// Cancel safe: `idle` is empty while a request is outstanding, so no late reply is ever read.
async fn search_ids(
    nodes: &Nodes,
    idle: &mut Option<Connection>,
    through_lsn: Lsn,
    ids: Bytes,
) -> Result<Packet<LogInterval>> {
    let request = &(nodes.create_request(Lsn(0), through_lsn), ids);
    if let Some(mut connection) = idle.take()
        && connection.requests.try_send(request.clone()).is_ok()
        && let Ok(reply) = connection.replies.read_packet(SILENCE_TIMEOUT).await
    {
        *idle = Some(connection);
        return Ok(reply);
    }
    let attempt = |index| async move {
        let (requests, receiver) = mpsc::channel(1);
        requests.try_send(request.clone()).expect("the channel is new");
        let fragments = split_packets(nodes.database.clone(), receiver);
        let mut replies =
            nodes.create_reader(nodes.connect(index)?.find_commit_ids(fragments).await)?;
        let reply = replies.read_packet(ATTEMPT_TIMEOUT).await?;
        Ok((Connection { requests, replies }, reply))
    };
    let (connection, reply) =
        nodes.race(nodes.get_preferred_index(), SILENCE_TIMEOUT / 3, attempt).await?;
    *idle = Some(connection);
    Ok(reply)
}
