//! Carries the status and write streams of a client that reaches this follower but not the leader,
//! and the reports of a page node that does not reach every node.
//!
//! The follower only copies messages, so each answer is the leader's own, to a request that was
//! sent after the client's (invariant 9).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Error, Result};
use porthold_net::{
    Channel, MemoryAccount, MemoryCharge, TrafficClass, get_connection_id, require_write_access,
};
use porthold_protocol::log_codec::{FORWARD_HEADER, encode_database, split_packet};
use porthold_protocol::wire::log_client::LogClient as Stub;
use porthold_protocol::wire::{LogFragment, LogRequest, decode_status, encode_status};
use tokio::sync::mpsc;
use tokio_stream::StreamExt;
use tonic::{Request, Streaming};

use super::replies::{StreamResult, spawn_handler};
use crate::shared::Shared;

/// The connection to the leader for a read-only client: its buffers, its window of 64 KiB, and its requests.
const FORWARDED_CALL_BYTES: usize = 160 << 10;
/// The requests of a read-only client that the follower sends ahead of the leader's replies.
const MAX_UNANSWERED_REQUESTS: usize = 4;

/// Marks every forwarded call.
const FORWARDED_HEADER: &str = "porthold-forwarded";

/// The next report follows within 250 ms.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn is_forwarding_requested<T>(request: &Request<T>) -> bool {
    request.metadata().contains_key(FORWARD_HEADER)
}

/// Returns whether the call's connection is a follower's, and so can end while the client runs.
pub(super) fn is_forwarded<T>(request: &Request<T>) -> bool {
    request.metadata().contains_key(FORWARDED_HEADER)
}

/// The connections of read-only clients that have a forwarded call. Each such call takes a descriptor,
/// and the port has one to spare for each connection.
#[derive(Default)]
pub(super) struct CallForwarder(Mutex<BTreeSet<Option<u64>>>);

/// An entry of a [`CallForwarder`], until it is dropped.
struct ReadOnlyCall {
    forwarder: Arc<CallForwarder>,
    connection_id: Option<u64>,
    _buffers: MemoryCharge,
}

impl Drop for ReadOnlyCall {
    fn drop(&mut self) {
        self.forwarder.0.lock().remove(&self.connection_id);
    }
}

impl CallForwarder {
    /// Repeats `request` on the leader, until either side ends it or the leader changes.
    pub fn forward_call(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        request: Request<Streaming<LogFragment>>,
    ) -> StreamResult {
        let account = MemoryAccount::from_request(&request);
        let is_write = request.metadata().get(FORWARD_HEADER).is_some_and(|value| value == "1");
        let mut transport = shared.transport.clone();
        let mut read_only_call = None;
        let class = if require_write_access(&request).is_err() {
            read_only_call = Some(self.add_call(&request, &account).map_err(encode_status)?);
            transport = transport.clone_as_read_only();
            TrafficClass::Standard
        } else if is_write {
            account.remove_limit();
            TrafficClass::Urgent
        } else {
            TrafficClass::Standard
        };
        let requests = request.into_inner().map_while(Result::ok);
        // Each reply frees one slot. Without them, HTTP/2 would queue 1 MiB for a leader that is paused.
        let (request_slots, mut unanswered_requests) = mpsc::channel(MAX_UNANSWERED_REQUESTS);
        let request_slots = read_only_call.is_some().then_some(request_slots);
        let mut request = Request::new(requests.then(move |fragment| {
            let request_slots = request_slots.clone();
            async move {
                if let Some(request_slots) = request_slots {
                    request_slots.send(()).await.ok();
                }
                fragment
            }
        }));
        request.metadata_mut().insert(FORWARDED_HEADER, 1.into());
        spawn_handler(shared, account, |shared, replies| async move {
            let _call = read_only_call;
            let describe_change = || Error::Unavailable("the log's leader has changed".into());
            let mut views = shared.get_consensus()?.view.clone();
            let view = views.wait_for(|view| shared.peers.contains_key(&view.leader_id)).await;
            let leader_id = view.map(|view| view.leader_id).map_err(|_| describe_change())?;
            let mut stub =
                Stub::new(transport.connect_as(class, &shared.peers[&leader_id].address)?);
            let _count = shared.forwarded_streams.clone();
            let copy_replies = async {
                let mut fragments = stub.call(request).await.map_err(decode_status)?.into_inner();
                while let Some(fragment) = fragments.message().await.map_err(decode_status)? {
                    unanswered_requests.try_recv().ok();
                    replies.send_fragment(fragment).await?;
                }
                Ok(())
            };
            tokio::select! {
                outcome = copy_replies => outcome,
                _ = views.wait_for(|view| view.leader_id != leader_id) => Err(describe_change()),
            }
        })
    }

    fn add_call<T>(
        self: &Arc<Self>,
        request: &Request<T>,
        account: &MemoryAccount,
    ) -> Result<ReadOnlyCall> {
        let buffers = account.charge(FORWARDED_CALL_BYTES)?;
        let connection_id = get_connection_id(request);
        if !self.0.lock().insert(connection_id) {
            let reason = "a connection with the read-only token can have one forwarded call";
            return Err(Error::Unavailable(reason.into()));
        }
        Ok(ReadOnlyCall { forwarder: self.clone(), connection_id, _buffers: buffers })
    }
}

/// The connections on which reports are repeated, by Raft id.
#[derive(Default)]
pub(super) struct ReportForwarder(Mutex<BTreeMap<u64, Result<Channel>>>);

impl ReportForwarder {
    /// Repeats a report in the background, for one hop, to the nodes that its sender cannot reach.
    pub fn forward_report(&self, shared: &Shared, mut request: LogRequest) {
        let ids = std::mem::take(&mut request.report.get_or_insert_default().unreachable_ids);
        for (id, peer) in shared.peers.iter().filter(|(id, _)| ids.contains(id)) {
            let connect = || shared.transport.connect(&peer.address);
            let Ok(channel) = self.0.lock().entry(*id).or_insert_with(connect).clone() else {
                continue;
            };
            let packet = (request.clone(), bytes::Bytes::new());
            let fragments = split_packet(encode_database(shared.cluster.database), packet);
            let call = async move {
                let response = Stub::new(channel).call(tokio_stream::iter(fragments)).await?;
                response.into_inner().message().await
            };
            tokio::spawn(tokio::time::timeout(REPORT_TIMEOUT, call));
        }
    }
}
