//! Keeps a client's lineage without gaps, and reports a history that the log lacks (invariant 12).
//!
//! Streams carry only the newest epochs. Older ones are fetched when something needs them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use porthold_core::{EpochId, EpochStart, Error, Lineage, Lsn, Result};
use porthold_protocol::log_codec::{decode_epochs, decode_gaps};
use porthold_protocol::wire::{LogLineage, LogStatusReply};
use porthold_routing::ATTEMPT_TIMEOUT;
use tokio::time::{sleep, timeout};

use super::nodes::{BULK_HEDGE_DELAY, Nodes, count_bytes};
use super::observation::LineagePart;

const REPORT_INTERVAL: Duration = Duration::from_millis(500);

impl Nodes {
    /// Records the `update` in a reply, after fetching any epochs between it and the lineage.
    pub async fn observe_lineage(&self, update: Option<LogLineage>) -> Result<()> {
        let Some(update) = update else { return Ok(()) };
        let part = self.decode_lineage(&update);
        let part = Box::pin(self.fetch_epochs(part, self.observation.get_seen_lsn())).await?;
        self.observation.append_epochs(&part, decode_gaps(&update.gaps), Lsn(update.end_lsn))
    }

    /// Returns the epoch of `lsn`, after extending the lineage back to it.
    pub async fn fetch_epoch_id(&self, lsn: Lsn) -> Result<EpochId> {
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
    async fn fetch_epochs(&self, mut part: LineagePart, lsn: Lsn) -> Result<LineagePart> {
        let mut later_parts = Vec::new();
        while part.epochs.locate(lsn).is_none()
            && let Some(first) = part.epochs.get_first_epoch()
            && first.after_lsn > part.forgotten_lsn
        {
            let attempt = |index| self.read_epochs(index, lsn, first);
            let (_, earlier) = self.call_any_node(None, BULK_HEDGE_DELAY, attempt).await?;
            later_parts.push(std::mem::replace(&mut part, earlier).epochs);
        }
        let epochs =
            later_parts.iter().rfold(part.epochs, |joined, later| joined.with_lineage(later));
        Ok(LineagePart { epochs, ..part })
    }

    /// Reads from node `index` the epochs that end with `last`, back to at most that of `lsn`.
    async fn read_epochs(&self, index: usize, lsn: Lsn, last: EpochStart) -> Result<LineagePart> {
        let request = self.create_request(lsn, Lsn(last.after_lsn.0.saturating_add(1)));
        let mut packets = self.create_reader(self.connect(index)?.read_lineage(request).await)?;
        let part = self.decode_lineage(&packets.read_packet(ATTEMPT_TIMEOUT).await?.0);
        if part.forgotten_lsn >= last.after_lsn {
            Ok(LineagePart { epochs: Lineage::default(), forgotten_lsn: last.after_lsn })
        } else if part.epochs.get_last_epoch() == Some(last) {
            Ok(part)
        } else {
            Err(Error::Diverged(format!("it lacks the epoch after lsn={}", last.after_lsn)))
        }
    }

    fn decode_lineage(&self, message: &LogLineage) -> LineagePart {
        count_bytes(&self.lineage_bytes, &message.epochs);
        let forgotten_lsn = Lsn(message.forgotten_lsn);
        LineagePart { epochs: decode_epochs(&message.epochs), forgotten_lsn }
    }

    /// Presents the observation to node `index`. Succeeds only if that is the leader, and accepts it.
    pub async fn probe_leader(&self, index: usize) -> Result<()> {
        let requests = stream::iter([self.create_request(Lsn(0), Lsn(0))]);
        let response = self.connect(index)?.read_status(requests).await;
        self.create_reader::<LogStatusReply>(response)?.read_packet(ATTEMPT_TIMEOUT).await.map(drop)
    }
}

/// Runs for the life of a client.
pub(super) async fn maintain_history(nodes: Arc<Nodes>) {
    tokio::join!(fetch_missing_epochs(&nodes), report_divergence(&nodes));
}

async fn fetch_missing_epochs(nodes: &Nodes) {
    loop {
        // After a failure, the read that needs the epoch asks again.
        nodes.fetch_epoch_id(nodes.observation.wait_for_missing_lsn().await).await.ok();
    }
}

/// A refused client's users stop calling the log. But every node must hear its observation, so that
/// no later leader serves a log that has lost records.
async fn report_divergence(nodes: &Nodes) {
    loop {
        nodes.divergence_found.notified().await;
        let probe = |index| timeout(ATTEMPT_TIMEOUT, nodes.probe_leader(index));
        while !join_all((0..nodes.get_count()).map(probe)).await.contains(&Ok(Ok(()))) {
            sleep(REPORT_INTERVAL).await;
        }
    }
}
