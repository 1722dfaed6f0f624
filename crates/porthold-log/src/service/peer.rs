//! The methods that log nodes call on each other.

use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{Error, Result};
use porthold_net::{MemoryAccount, TrafficClass, require_write_access};
use porthold_protocol::log_codec::{PacketReader, check_database};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::log_peer_server::LogPeer;
use porthold_protocol::wire::{
    LogEmpty, LogEntriesRequest, LogFragment, LogRequest, LogSnapshotRequest, LogStartAnnouncement,
    LogSummary, RaftMessage, encode_status,
};
use tonic::{Request, Response, Status, Streaming};

use super::replies::{FragmentStream, HEARTBEAT_INTERVAL, StreamResult, spawn_handler};
use crate::consensus::{
    Event, check_node_id, fetch_snapshot, list_missing_files, read_entries, summarize_log,
};
use crate::shared::Shared;
use crate::storage::{PinnedSnapshot, read_commit_id_file};

pub(super) struct PeerService(pub Arc<Shared>);

impl PeerService {
    fn check_request<T>(&self, request: &Request<T>, database: &[u8]) -> Result<(), Status> {
        require_write_access(request)?;
        check_database(database, self.0.cluster.database).map_err(encode_status)
    }

    fn check_incarnation(&self, incarnation: u64) -> Result<(), Status> {
        self.0.check_incarnation(incarnation).map_err(encode_status)
    }
}

/// Tells the Raft task when the stream of a node ends, however its handler does.
struct CloseNotice {
    shared: Arc<Shared>,
    peer_id: Option<u64>,
}

impl Drop for CloseNotice {
    fn drop(&mut self) {
        if let (Some(peer_id), Ok(consensus)) = (self.peer_id, self.shared.get_consensus()) {
            consensus.report_closed_peer(peer_id);
        }
    }
}

#[tonic::async_trait]
impl LogPeer for PeerService {
    type ReplicateStream = FragmentStream;
    type FetchEntriesStream = FragmentStream;
    type FetchSnapshotStream = FragmentStream;

    async fn replicate(&self, request: Request<Streaming<LogFragment>>) -> StreamResult {
        require_write_access(&request)?;
        self.0.get_consensus().map_err(encode_status)?;
        let mut packets =
            PacketReader::<RaftMessage>::new(self.0.cluster.database, request.into_inner());
        spawn_handler(&self.0, MemoryAccount::default(), |shared, replies| async move {
            let consensus = shared.get_consensus()?;
            let mut notice = CloseNotice { shared: shared.clone(), peer_id: None };
            let receive_messages = async {
                loop {
                    if let Some(mut packet) = packets.read_fragment().await? {
                        check_node_id(shared.id, packet.0.to)?;
                        shared.check_incarnation(packet.0.incarnation)?;
                        shared
                            .check_sender_restore(&packet.0.restore.take().unwrap_or_default())?;
                        notice.peer_id = Some(packet.0.from);
                        // The Raft task would drop it, after its files had used up disk space.
                        if packet.0.snapshot.is_some() && !shared.accepts_entries() {
                            continue;
                        }
                        let snapshot = complete_snapshot(&shared, &mut packet.0).await?;
                        consensus.send_event(Event::Message(packet, snapshot)).await?;
                    }
                }
            };
            let send_heartbeats = async {
                loop {
                    replies.send(LogEmpty {}, Bytes::new()).await?;
                    tokio::time::sleep(HEARTBEAT_INTERVAL).await;
                }
            };
            tokio::select! {
                outcome = receive_messages => outcome,
                outcome = send_heartbeats => outcome,
            }
        })
    }

    async fn get_summary(
        &self,
        request: Request<LogRequest>,
    ) -> Result<Response<LogSummary>, Status> {
        self.check_request(&request, &request.get_ref().database)?;
        summarize_log(&self.0).map(Response::new).map_err(encode_status)
    }

    async fn announce_start(
        &self,
        request: Request<LogStartAnnouncement>,
    ) -> Result<Response<LogEmpty>, Status> {
        self.check_request(&request, &request.get_ref().database)?;
        self.check_incarnation(request.get_ref().incarnation)?;
        let LogStartAnnouncement { node_id, start_id, to, .. } = request.into_inner();
        check_node_id(self.0.id, to).map_err(encode_status)?;
        if !self.0.peers.contains_key(&node_id) {
            return Err(encode_status(Error::Invalid(format!("unexpected node_id={node_id}"))));
        }
        let record = &self.0.get_storage().map_err(encode_status)?.restart_record;
        record.register_peer_start(node_id, start_id).map_err(encode_status)?;
        Ok(Response::new(LogEmpty {}))
    }

    async fn fetch_entries(&self, request: Request<LogEntriesRequest>) -> StreamResult {
        self.check_request(&request, &request.get_ref().database)?;
        self.check_incarnation(request.get_ref().incarnation)?;
        let LogEntriesRequest { mut previous_index, mut previous_term, through_index, .. } =
            request.into_inner();
        spawn_handler(&self.0, MemoryAccount::default(), |shared, replies| async move {
            let hold = shared.copy_holds.add_hold(previous_index);
            while previous_index < through_index {
                let indexes = previous_index + 1..through_index.saturating_add(1);
                let (header, payload) = read_entries(&shared, indexes, previous_term).await?;
                previous_index += header.entries.len() as u64;
                previous_term = header.entries.last().map_or(previous_term, |entry| entry.term);
                hold.advance_to(previous_index);
                replies.send(header, payload).await?;
            }
            Ok(())
        })
    }

    async fn fetch_snapshot(&self, request: Request<LogSnapshotRequest>) -> StreamResult {
        self.check_request(&request, &request.get_ref().database)?;
        self.check_incarnation(request.get_ref().incarnation)?;
        spawn_handler(&self.0, MemoryAccount::default(), |shared, replies| async move {
            let snapshot =
                shared.run_blocking(|_, storage| Ok(storage.manifest.pin_snapshot(None))).await?;
            replies.send((*snapshot).clone(), Bytes::new()).await?;
            for file in list_missing_files(&snapshot, &request.get_ref().present_files) {
                let read = shared
                    .run_bulk(move |_, storage| read_commit_id_file(&storage.directory, &file));
                replies.send(LogEmpty {}, read.await?).await?;
            }
            Ok(())
        })
    }
}

/// If `message` offers a snapshot that this node may need, fetches its sender's current one, and
/// makes that the message's.
async fn complete_snapshot(
    shared: &Arc<Shared>,
    message: &mut RaftMessage,
) -> Result<Option<PinnedSnapshot>> {
    let Some(offered) = message.snapshot.as_mut().and_then(|snapshot| snapshot.checkpoint.as_mut())
    else {
        return Ok(None);
    };
    // Raft installs no snapshot below its commit index.
    let committed_index = shared.get_storage()?.table.read().get_committed().index;
    let Some(peer) = shared.peers.get(&message.from).filter(|_| offered.index >= committed_index)
    else {
        return Ok(None);
    };
    let mut stub =
        LogPeerClient::new(shared.transport.connect_as(TrafficClass::Background, &peer.address)?);
    let snapshot = fetch_snapshot(shared, &mut stub).await?;
    *offered = snapshot.checkpoint.clone().unwrap_or_default();
    if offered.term > message.term {
        return Err(Error::Unavailable(format!("{} has left term={}", peer.name, message.term)));
    }
    Ok(Some(snapshot))
}
