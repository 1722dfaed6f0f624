//! Asks the leader for the log's end alone, which takes a fraction of the time of a status.

use porthold_core::Lsn;
use porthold_protocol::log_end::LogEndRequest;
use porthold_protocol::wire::{LogEnd, LogStatusReply};
use prost::Message;
use tokio::runtime::Handle;

use super::nodes::Nodes;
use super::round_client::RoundClient;

/// More workers share these connections, since the leader's work grows with their number.
const MAX_CONNECTION_COUNT: usize = 4;

impl Nodes {
    /// As [`LogService::try_read_end`](porthold_core::LogService::try_read_end).
    ///
    /// The request carries no observation. So a reply counts only if it is from the process, the term
    /// and the epoch of the last status, for which the leader has verified this client's history
    /// (invariant 12).
    pub async fn try_read_end(&self, runtime: &Handle) -> Option<Lsn> {
        let seen_lsn = self.observation.get_seen_lsn();
        let verified = *self.verified_leader.lock().as_ref()?;
        let clients = self.end_clients.get_or_init(|| self.create_end_clients(runtime));
        let reply = clients.get(verified.index)?.join_round().await?;
        let end = LogEnd::decode(&reply[..]).ok().filter(|_| !reply.is_empty())?;
        let end_lsn = Lsn(end.end_lsn);
        if end.leadership_id != verified.leadership_id
            || end.epoch != verified.epoch
            || end_lsn < seen_lsn
        {
            return None;
        }
        self.observation.observe_lsn(end_lsn);
        Some(end_lsn)
    }

    fn create_end_clients(&self, runtime: &Handle) -> Vec<RoundClient> {
        let _runtime = runtime.enter();
        let identity = self.cluster.get_identity();
        let create_client = |address: &String| {
            let request = LogEndRequest::ReadEnd;
            RoundClient::new(&self.transport, address, identity, request, MAX_CONNECTION_COUNT)
        };
        self.addresses.iter().map(create_client).collect()
    }
}

/// The leader that answered a status request.
#[derive(Clone, Copy)]
pub(super) struct VerifiedLeader {
    /// Its index among the log nodes.
    index: usize,
    leadership_id: u64,
    epoch: u64,
}

impl VerifiedLeader {
    pub fn from_status(status: &LogStatusReply) -> Option<Self> {
        Some(Self {
            index: status.leader_id.checked_sub(1)? as usize,
            leadership_id: status.leadership_id,
            epoch: status.state.as_ref().map_or(0, |state| state.get_epoch()),
        })
    }
}
