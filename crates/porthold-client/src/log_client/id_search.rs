//! Searches for undated commit ids. Concurrent calls share one round trip to a node.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use porthold_core::{CommitId, CommitIdEntry, Lsn, Result};
use porthold_routing::ATTEMPT_TIMEOUT;
use tokio::sync::mpsc;

use super::nodes::Nodes;
use super::shared_calls::{IdleConnection, SharedCalls, describe_lost_stream};
use porthold_protocol::log_codec::{Packet, PacketReader, decode_commit_id_entries, split_packets};
use porthold_protocol::wire::{LogInterval, LogRequest};

/// A commit waits for the search, and only a primary searches.
const HEDGE_DELAY: Duration = Duration::from_millis(50);

/// The LSN through which a node searched, and the entries that it found.
pub(super) type Matches = Arc<(Lsn, HashMap<CommitId, CommitIdEntry>)>;

type Connection = (mpsc::Sender<Packet<LogRequest>>, PacketReader<LogInterval>);

/// A request is an id, and the LSN through which to search.
pub(super) fn start_calls(nodes: Arc<Nodes>) -> SharedCalls<(CommitId, Lsn), Matches> {
    let idle = Arc::new(IdleConnection::new());
    SharedCalls::start(move |searches| search_ids(nodes.clone(), idle.clone(), searches))
}

async fn search_ids(
    nodes: Arc<Nodes>,
    idle: Arc<IdleConnection<Connection>>,
    searches: Vec<(CommitId, Lsn)>,
) -> Result<Matches> {
    let through_lsn = searches.iter().map(|(_, lsn)| *lsn).max().unwrap_or_default();
    let ids = searches.iter().flat_map(|(id, _)| id.0).collect();
    let (nodes, idle) = (&*nodes, &*idle);
    let request: &Packet<_> = &(nodes.create_request(Lsn(0), through_lsn), ids);
    let attempt = |index| async move {
        if let Some((requests, mut replies)) = idle.take_connection(index) {
            // If the stream has closed, the read reports why.
            requests.try_send(request.clone()).ok();
            let reply = replies.read_packet(ATTEMPT_TIMEOUT).await.map_err(describe_lost_stream)?;
            return Ok(((requests, replies), reply));
        }
        let (requests, receiver) = mpsc::channel(1);
        requests.try_send(request.clone()).expect("the channel is new");
        let fragments = split_packets(nodes.database.clone(), receiver);
        let mut replies =
            nodes.create_reader(nodes.connect(index)?.find_commit_ids(fragments).await)?;
        let reply = replies.read_packet(ATTEMPT_TIMEOUT).await?;
        Ok(((requests, replies), reply))
    };
    let (index, (connection, (interval, payload))) =
        nodes.call_any_node(idle.get_index(), HEDGE_DELAY, attempt).await?;
    idle.store_connection(index, connection);
    let entries = decode_commit_id_entries(&payload).map(|entry| (entry.outcome.id, entry));
    Ok(Arc::new((Lsn(interval.through_lsn), entries.collect())))
}
