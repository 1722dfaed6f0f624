//! Keeps each client within one history (invariant 12).

use bytes::Bytes;
use porthold_core::Result;
use porthold_protocol::wire::{LogCheckpoint, LogLineage};

use super::subscribe::wait_for_lsn;
use crate::observations::ClientObservation;
use crate::shared::Shared;

/// Waits briefly until this node has committed the client's position, and checks its history.
pub(super) async fn verify_client(shared: &Shared, observation: &ClientObservation) -> Result<()> {
    wait_for_lsn(shared, observation.get_position_lsn()).await?;
    let committed = shared.get_storage()?.table.read().get_committed().clone();
    observation.check_history(shared, &committed)
}

/// The epochs that one stream has sent.
#[derive(Default)]
pub(super) struct SentEpochs(Option<Bytes>);

impl SentEpochs {
    /// Returns the lineage of `committed` for the stream's next packet, unless it is unchanged.
    pub fn take_update(&mut self, committed: &LogCheckpoint) -> Option<LogLineage> {
        let epochs = committed.get_epochs();
        // Every change ends with a new random id.
        if self.0.as_ref().is_some_and(|sent| sent.last_chunk::<8>() == epochs.last_chunk()) {
            return None;
        }
        Some(LogLineage {
            epochs: self.0.insert(epochs.clone()).clone(),
            end_lsn: committed.end_lsn,
            gaps: committed.get_gaps().to_vec(),
        })
    }
}
