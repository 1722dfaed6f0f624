//! Keeps a client's lineage without gaps, and reports a history that the log lacks (invariant 12).
//!
//! Streams carry only the newest epochs. Older ones are fetched when something needs them.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::{EpochId, Error, Lineage, Lsn, Result};
use porthold_protocol::log_codec::{decode_epochs, decode_gaps};
use porthold_protocol::wire::{LogLineage, LogMethod};

use super::call::create_request;
use super::nodes::{Counter, Nodes};
use super::observation::LineagePart;

impl Nodes {
    /// Records the `update` in a reply, after fetching any epochs between it and the lineage.
    pub async fn observe_lineage(self: &Arc<Self>, update: Option<LogLineage>) -> Result<()> {
        let Some(update) = update else { return Ok(()) };
        let part = self.decode_lineage(&update);
        let part = Box::pin(self.fetch_epochs(part, self.observation.get_seen_lsn())).await?;
        self.observation.append_epochs(&part, decode_gaps(&update.gaps), Lsn(update.end_lsn))?;
        Ok(())
    }

    /// Returns the epoch of `lsn`, after extending the lineage back to it.
    pub async fn fetch_epoch_id(self: &Arc<Self>, lsn: Lsn) -> Result<EpochId> {
        let lineage = self.observation.get_lineage();
        if let Some(position) = lineage.locate(lsn) {
            return Ok(position.epoch_id);
        }
        self.observation.check_remembered(lsn)?;
        let epochs = Lineage::from_iter(lineage.get_first_epoch());
        let part = LineagePart { epochs, forgotten_lsn: Lsn(0) };
        self.observation.prepend_epochs(&Box::pin(self.fetch_epochs(part, lsn)).await?);
        self.observation.get_lineage().find_epoch_id(lsn)
    }

    /// Extends `part` back to the epoch of `lsn`, or as far as the log remembers.
    async fn fetch_epochs(
        self: &Arc<Self>,
        mut part: LineagePart,
        lsn: Lsn,
    ) -> Result<LineagePart> {
        let mut later_parts = Vec::new();
        while part.epochs.locate(lsn).is_none()
            && let Some(first) = part.epochs.get_first_epoch()
            && first.after_lsn > part.forgotten_lsn
        {
            let through_lsn = Lsn(first.after_lsn.0.saturating_add(1));
            let request = create_request(LogMethod::ReadLineage, lsn, through_lsn);
            let (_, (reply, _)) = self.call_log(None, request).await?;
            let mut earlier = self.decode_lineage(&reply);
            if earlier.forgotten_lsn >= first.after_lsn {
                (earlier.epochs, earlier.forgotten_lsn) = (Lineage::default(), first.after_lsn);
            } else if earlier.epochs.get_last_epoch() != Some(first) {
                return Err(Error::Diverged(format!("it lacks the epoch of lsn={through_lsn}")));
            }
            later_parts.push(std::mem::replace(&mut part, earlier).epochs);
        }
        let epochs =
            later_parts.iter().rfold(part.epochs, |joined, later| joined.with_lineage(later));
        Ok(LineagePart { epochs, ..part })
    }

    fn decode_lineage(&self, message: &LogLineage) -> LineagePart {
        self.counters.add(Counter::LineageBytes, message.epochs.len() as u64);
        let forgotten_lsn = Lsn(message.forgotten_lsn);
        LineagePart { epochs: decode_epochs(&message.epochs), forgotten_lsn }
    }
}

/// Fetches the epochs that per-page replies have needed.
pub(super) async fn fetch_missing_epochs(nodes: Arc<Nodes>) {
    loop {
        let lsns = nodes.observation.missing_lsns.wait_for_round().await.requests;
        // After a failure, the read that needs the epoch asks again.
        nodes.fetch_epoch_id(lsns.into_iter().min().unwrap_or_default()).await.ok();
    }
}

/// A refused client's users stop calling the log. But every node must hear its observation, so that
/// no later leader serves a log that has lost records.
pub(super) async fn report_divergence(nodes: Arc<Nodes>) {
    loop {
        nodes.divergence_found.notified().await;
        nodes.clone().wait_for_leader(Duration::ZERO).await;
    }
}
