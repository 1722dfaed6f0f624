//! Keeps each client within one history (invariant 12).

use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{EpochStart, Error, Lineage, Lsn, Result};
use porthold_protocol::log_codec::encode_epochs;
use porthold_protocol::wire::LogLineage;

use super::replies::Replies;
use super::subscribe::wait_for_lsn;
use crate::consensus::View;
use crate::observations::{ClientObservation, describe_loss};
use crate::shared::Shared;

/// The most epochs that a stream sends unasked, at 16 bytes each.
const MAX_UPDATE_EPOCHS: usize = 1024;
/// The most epochs in one reply of `READ_LINEAGE`.
const MAX_REPLY_EPOCHS: usize = 8192;

impl ClientObservation {
    /// Fails with [`Error::Diverged`] if this node already knows that the log lacks the position of
    /// a running client. It works on a node that is recovering or has failed too.
    pub async fn check_history(&self, shared: &Shared) -> Result<()> {
        let is_contradicted = self.is_contradicted(shared);
        if is_contradicted {
            // The leader fails here if the contradiction is a loss.
            shared.read_verified_view().await.ok();
        }
        self.refuse_if_missing(shared, is_contradicted)
    }

    /// On the leader, returns a view that includes every commit made before the call, and the
    /// position of a running client.
    pub async fn read_first_view(&self, shared: &Shared) -> Result<View> {
        self.check_history(shared).await?;
        shared.get_consensus()?.wait_for_leadership().await?;
        let view = shared.read_verified_view().await;
        let is_ahead = view.as_ref().is_ok_and(|view| self.position.lsn.0 > view.committed.end_lsn);
        self.refuse_if_missing(shared, is_ahead || self.is_contradicted(shared))?;
        view
    }

    fn is_contradicted(&self, shared: &Shared) -> bool {
        let (lineage, end_lsn) = shared.get_committed_lineage();
        self.position.lsn.0 <= end_lsn && lineage.contradicts(self.position)
    }

    /// Refuses a running client if its position `is_missing`, or is past the end of a lost log.
    fn refuse_if_missing(&self, shared: &Shared, is_missing: bool) -> Result<()> {
        let (client, lsn) = (&self.client, self.position.lsn);
        match *shared.observations.lost_after_lsn.lock() {
            _ if self.is_saved => Ok(()),
            Some(end_lsn) if is_missing || lsn > end_lsn => {
                Err(Error::Diverged(describe_loss(lsn, end_lsn)))
            }
            None if is_missing => Err(Error::Diverged(format!(
                "{client:?} has seen other records at or below lsn={lsn}"
            ))),
            _ => Ok(()),
        }
    }
}

/// Waits briefly until this node has committed the client's position, and checks its history.
///
/// A position that is older than the lineage passes. Nothing is readable there, and the client
/// drops what it has when it gets the lineage.
pub(super) async fn verify_client(shared: &Shared, observation: &ClientObservation) -> Result<()> {
    wait_for_lsn(shared, observation.position.lsn).await?;
    observation.check_history(shared).await?;
    if observation.is_contradicted(shared) {
        let lsn = observation.position.lsn;
        return Err(Error::Unavailable(format!("only the leader can discard saved lsn={lsn}")));
    }
    Ok(())
}

/// Encodes `part` of the node's `lineage`, which reaches `end_lsn`.
fn encode_lineage(lineage: &Lineage, part: &Lineage, end_lsn: u64) -> LogLineage {
    let forgotten_lsn = lineage.get_first_epoch().map_or(0, |epoch| epoch.after_lsn.0);
    LogLineage { epochs: encode_epochs(part), end_lsn, forgotten_lsn, gaps: Vec::new() }
}

/// Answers `READ_LINEAGE`.
pub(super) async fn serve_lineage(
    shared: Arc<Shared>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    replies: Replies,
) -> Result<()> {
    wait_for_lsn(&shared, through_lsn).await?;
    let reply = {
        let (lineage, _) = shared.get_committed_lineage();
        let part = lineage.keep_through(through_lsn).keep_from(after_lsn);
        encode_lineage(&lineage, &part.keep_last(MAX_REPLY_EPOCHS), through_lsn.0)
    };
    replies.send(reply, Bytes::new()).await
}

/// How much of the lineage the client of one stream has.
pub(super) struct SentEpochs {
    known_lsn: Lsn,
    /// `None` before the stream's first packet.
    last_epoch: Option<EpochStart>,
}

impl SentEpochs {
    pub fn new(observation: &ClientObservation) -> Self {
        let known_lsn = if observation.is_saved { Lsn(0) } else { observation.position.lsn };
        Self { known_lsn, last_epoch: None }
    }

    /// Returns the new epochs for the stream's next packet, after the last that the client has.
    pub fn take_update(&mut self, shared: &Shared) -> Option<LogLineage> {
        let table = shared.storage.get()?.table.read();
        let (lineage, end_lsn) = (table.get_lineage(), table.get_committed().end_lsn);
        if self.last_epoch == lineage.get_last_epoch() {
            return None;
        }
        let part = lineage.keep_from(self.known_lsn).keep_last(MAX_UPDATE_EPOCHS);
        (self.known_lsn, self.last_epoch) = (Lsn(end_lsn), lineage.get_last_epoch());
        let gaps = table.get_committed().get_gaps().to_vec();
        Some(LogLineage { gaps, ..encode_lineage(lineage, &part, end_lsn) })
    }
}
