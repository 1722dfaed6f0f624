//! ReadIndex for linearizable reads, on the worker that received the request (invariant 9).
//!
//! The leader takes its committed end, and then has a majority confirm its term. A node publishes a
//! higher term before it sends any message in it, so no later leader was elected before the request
//! arrived. The Raft task, which is busy with appends, takes no part. No clock is involved.
//! See `journal/design/latest-reads.md`.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, SinkExt, StreamExt};
use porthold_client::RoundClient;
use porthold_net::{FramedConnection, FramedService, FramedServiceId, PollingTrigger};
use porthold_protocol::log_end::{IDLE_TIMEOUT, LogEndRequest, MAX_UNANSWERED_REQUESTS};
use porthold_protocol::wire::{LogEnd, LogTerm};
use prost::Message;
use tokio::time::{Instant, interval_at, sleep, timeout};

use crate::shared::Shared;

/// The time that the preferred follower has to answer, before the other is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(1);

struct EndServer {
    shared: Arc<Shared>,
    /// The Raft id and the client of each other node, once this one has led.
    peers: OnceLock<Vec<(u64, RoundClient)>>,
    /// The index in `peers` of the last follower to confirm a term.
    preferred_index: AtomicUsize,
}

pub(crate) fn create_end_service(shared: &Arc<Shared>) -> FramedService {
    let server = Arc::new(EndServer {
        shared: shared.clone(),
        peers: OnceLock::new(),
        preferred_index: AtomicUsize::new(0),
    });
    FramedService {
        id: FramedServiceId::LogEnd,
        identity: shared.cluster.get_identity(),
        handler: Arc::new(move |connection| server.clone().serve_connection(connection).boxed()),
    }
}

impl EndServer {
    /// Ends with `connection`, or once that is idle or sends anything but a request that it may make.
    async fn serve_connection(self: Arc<Self>, mut connection: FramedConnection) {
        let mut replies = FuturesOrdered::new();
        let mut idle_checks = interval_at(Instant::now() + IDLE_TIMEOUT, IDLE_TIMEOUT);
        let mut is_idle = true;
        let is_read_only = connection.get_ref().get_memory_account().is_read_only();
        let mut polling = PollingTrigger::default();
        loop {
            tokio::select! {
                biased;
                Some(reply) = replies.next() => {
                    let reply: Vec<u8> = reply;
                    if !matches!(timeout(IDLE_TIMEOUT, connection.send(&reply[..])).await, Ok(Ok(()))) {
                        return;
                    }
                }
                frame = connection.next(), if replies.len() < MAX_UNANSWERED_REQUESTS => {
                    let Some(Ok(frame)) = frame else { return };
                    let Some(request) = LogEndRequest::decode(&frame) else { return };
                    if is_read_only && request == LogEndRequest::ReadTerm {
                        return;
                    }
                    replies.push_back(self.answer_request(request));
                    is_idle = false;
                    polling.record_message(Instant::now().into_std());
                }
                _ = idle_checks.tick() => {
                    if is_idle {
                        return;
                    }
                    is_idle = true;
                }
            }
        }
    }

    /// Returns the body of the reply, which is empty for a refusal.
    async fn answer_request(&self, request: LogEndRequest) -> Vec<u8> {
        let reply = match request {
            LogEndRequest::ReadEnd => self.confirm_end().await.map(|end| end.encode_to_vec()),
            LogEndRequest::ReadTerm => self.get_term().map(|term| term.encode_to_vec()),
        };
        reply.unwrap_or_default()
    }

    /// A node that is recovering may have forgotten a term, and so has none.
    fn get_term(&self) -> Option<LogTerm> {
        let shared = &self.shared;
        shared.get_consensus().ok()?;
        let term = shared.term.load(Ordering::SeqCst);
        Some(LogTerm { node_id: shared.id, term, restore: shared.get_restore() })
    }

    /// Returns an end that includes every commit made before the call. It leaves every case in which
    /// the log may have lost records to a status request, which fails the node.
    async fn confirm_end(&self) -> Option<LogEnd> {
        let shared = &self.shared;
        // A leadership starts once the leader has committed in its own term.
        let term = shared.get_consensus().ok()?.view.borrow().leadership?.term;
        let observed_lsn = shared.observations.get_verified_lsn()?;
        // Subscribers can read a commit from the table before it is in the view.
        let end = {
            let table = shared.get_storage().ok()?.table.read();
            let committed = table.get_committed();
            LogEnd {
                end_lsn: committed.end_lsn,
                epoch: committed.state.as_ref().map_or(0, |state| state.get_epoch()),
                leadership_id: shared.process_id ^ term,
            }
        };
        if observed_lsn > end.end_lsn || shared.term.load(Ordering::SeqCst) != term {
            return None;
        }
        self.confirm_term(term).await?;
        Some(end)
    }

    /// Returns once the other nodes of a majority have answered a new request with `term`.
    async fn confirm_term(&self, term: u64) -> Option<()> {
        let peers = self.peers.get_or_init(|| self.create_peer_clients());
        let mut missing_count = raft::majority(peers.len() + 1) - 1;
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let ask_peer = |rank: usize| {
            let is_hedge = rank >= missing_count;
            let index = (first_index + rank) % peers.len();
            let (node_id, client) = &peers[index];
            async move {
                if is_hedge {
                    sleep(HEDGE_DELAY).await;
                }
                let reply = client.join_round().await?;
                self.is_confirmation(&reply, *node_id, term).then_some(index)
            }
        };
        let mut confirmations = FuturesUnordered::from_iter((0..peers.len()).map(ask_peer));
        while missing_count > 0 {
            if let Some(index) = confirmations.next().await? {
                self.preferred_index.store(index, Ordering::Relaxed);
                missing_count -= 1;
            }
        }
        Some(())
    }

    /// Applies the checks of a Raft message: an address may lead to another node, or another restore.
    fn is_confirmation(&self, reply: &[u8], node_id: u64, term: u64) -> bool {
        LogTerm::decode(reply).is_ok_and(|reply| {
            reply.node_id == node_id
                && reply.term == term
                && self.shared.check_sender_restore(&reply.restore.unwrap_or_default()).is_ok()
        })
    }

    fn create_peer_clients(&self) -> Vec<(u64, RoundClient)> {
        let Shared { transport, cluster, peers, .. } = &*self.shared;
        let create_client = |address| {
            let request = LogEndRequest::ReadTerm;
            RoundClient::new(transport, address, cluster.get_identity(), request, usize::MAX)
        };
        peers.iter().map(|(id, peer)| (*id, create_client(&peer.address))).collect()
    }
}
