//! The client's side of snapshot holds, which travel with status requests and replies.

use std::time::Duration;

use porthold_core::{Lsn, SnapshotHolds};
use porthold_protocol::wire::LogStatusReply;
use tokio::time::Instant;

/// Holds cause at most one status request in this time, however many readers there are.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Holds {
    /// The lowest LSN that was held since the last status request.
    pub unsent_lsn: Option<Lsn>,
    requested_at: Option<Instant>,
    /// The `leadership_id` and the `held_lsn` of the last status.
    last_reply: (u64, Option<Lsn>),
    /// Those of earlier leaders, which a new leader learns only as they are renewed.
    inherited_holds: SnapshotHolds,
}

impl Holds {
    /// Returns whether a status request is due.
    pub fn add_hold(&mut self, lsn: Lsn) -> bool {
        self.unsent_lsn = self.unsent_lsn.into_iter().chain([lsn]).min();
        let is_due = self.requested_at.is_none_or(|time| time.elapsed() >= MIN_REQUEST_INTERVAL);
        if is_due {
            self.requested_at = Some(Instant::now());
        }
        is_due
    }

    pub fn record_status(&mut self, reply: &LogStatusReply) {
        if let (leadership_id, Some(lsn)) = self.last_reply
            && leadership_id != reply.leadership_id
        {
            self.inherited_holds.add_hold(lsn, Duration::from_millis(reply.retention_ms));
        }
        self.last_reply = (reply.leadership_id, reply.held_lsn.map(Lsn));
    }

    pub fn find_held_lsn(&mut self) -> Option<Lsn> {
        self.inherited_holds.find_held_lsn().into_iter().chain(self.last_reply.1).min()
    }
}
