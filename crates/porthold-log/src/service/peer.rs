//! The methods that log nodes call on each other.

use std::sync::Arc;

use bytes::Bytes;
use porthold_core::Result;
use porthold_rpc::log_codec::{PacketReader, check_database};
use porthold_rpc::require_write_access;
use porthold_rpc::wire::log_peer_server::LogPeer;
use porthold_rpc::wire::{
    LogEmpty, LogEntriesRequest, LogFragment, LogRequest, LogSummary, RaftMessage, encode_status,
};
use tonic::{Request, Response, Status, Streaming};

use super::replies::{FragmentStream, HEARTBEAT_INTERVAL, StreamResult, spawn_handler};
use crate::consensus::{Event, read_entries, read_snapshot, summarize_log};
use crate::shared::Shared;

pub(super) struct PeerService(pub Arc<Shared>);

impl PeerService {
    fn check_request<T>(&self, request: &Request<T>, database: &[u8]) -> Result<(), Status> {
        require_write_access(request)?;
        check_database(database, self.0.cluster.database).map_err(encode_status)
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
        spawn_handler(&self.0, |shared, replies| async move {
            let consensus = shared.get_consensus()?;
            let mut notice = CloseNotice { shared: shared.clone(), peer_id: None };
            let receive_messages = async {
                loop {
                    if let Some(packet) = packets.read_fragment().await? {
                        notice.peer_id = Some(packet.0.from);
                        consensus.send_event(Event::Message(packet)).await?;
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

    async fn fetch_entries(&self, request: Request<LogEntriesRequest>) -> StreamResult {
        self.check_request(&request, &request.get_ref().database)?;
        let LogEntriesRequest { mut previous_index, mut previous_term, through_index, .. } =
            request.into_inner();
        spawn_handler(&self.0, |shared, replies| async move {
            while previous_index < through_index {
                let indexes = previous_index + 1..through_index.saturating_add(1);
                let (header, payload) = read_entries(&shared, indexes, previous_term).await?;
                previous_index += header.entries.len() as u64;
                previous_term = header.entries.last().map_or(previous_term, |entry| entry.term);
                replies.send(header, payload).await?;
            }
            Ok(())
        })
    }

    async fn fetch_snapshot(&self, request: Request<LogRequest>) -> StreamResult {
        self.check_request(&request, &request.get_ref().database)?;
        spawn_handler(&self.0, |shared, replies| async move {
            let (header, payload) = read_snapshot(&shared).await?;
            replies.send(header, payload).await
        })
    }
}
