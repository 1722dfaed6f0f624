//! Carries the status and write streams of a client that reaches this follower but not the leader,
//! and the reports of a page node that does not reach every node.
//!
//! The follower only copies messages, so each answer is the leader's own, to a request that was
//! sent after the client's (invariant 9).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Error, Result};
use porthold_net::{Channel, TrafficClass, require_write_access};
use porthold_protocol::log_codec::{FORWARD_HEADER, encode_database, split_packet};
use porthold_protocol::wire::log_client::LogClient as Stub;
use porthold_protocol::wire::{LogFragment, LogRequest, decode_status};
use tokio_stream::StreamExt;
use tonic::{Request, Streaming};

use super::replies::{StreamResult, spawn_handler};
use crate::shared::Shared;

/// Marks a forwarded call of a client with the read-only token, since the follower presents its own.
const READ_ONLY_HEADER: &str = "porthold-read-only";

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

/// Returns whether the call's original client has the read-write token.
pub(super) fn is_trusted<T>(request: &Request<T>) -> bool {
    require_write_access(request).is_ok() && !request.metadata().contains_key(READ_ONLY_HEADER)
}

/// Repeats `request` on the leader, until either side ends it or the leader changes.
pub(super) fn forward_call(
    shared: &Arc<Shared>,
    request: Request<Streaming<LogFragment>>,
) -> StreamResult {
    let is_read_only = !is_trusted(&request);
    let is_write = request.metadata().get(FORWARD_HEADER).is_some_and(|value| value == "1");
    let class =
        if is_write && !is_read_only { TrafficClass::Urgent } else { TrafficClass::Standard };
    let mut request = Request::new(request.into_inner().map_while(Result::ok));
    request.metadata_mut().insert(FORWARDED_HEADER, 1.into());
    if is_read_only {
        request.metadata_mut().insert(READ_ONLY_HEADER, 1.into());
    }
    spawn_handler(shared, |shared, replies| async move {
        let describe_change = || Error::Unavailable("the log's leader has changed".into());
        let mut views = shared.get_consensus()?.view.clone();
        let view = views.wait_for(|view| shared.peers.contains_key(&view.leader_id)).await;
        let leader_id = view.map(|view| view.leader_id).map_err(|_| describe_change())?;
        let mut stub =
            Stub::new(shared.transport.connect_as(class, &shared.peers[&leader_id].address)?);
        let _count = shared.forwarded_streams.clone();
        let copy_replies = async {
            let mut fragments = stub.call(request).await.map_err(decode_status)?.into_inner();
            while let Some(fragment) = fragments.message().await.map_err(decode_status)? {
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
