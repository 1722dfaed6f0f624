//! Keeps a client's lineage without gaps, and reports a history that the log lacks (invariant 12).
//!
//! Streams carry only the newest epochs. Older ones are fetched when something needs them.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use porthold_core::{EpochId, Error, Lineage, Lsn, Result};
use porthold_protocol::log_codec::{decode_epochs, decode_gaps};
use porthold_protocol::wire::{LogIdentity, LogLineage, LogMethod, LogRestore};
use porthold_routing::ATTEMPT_TIMEOUT;
use tokio::time::timeout;

use super::call::create_request;
use super::nodes::{Nodes, count_bytes};
use super::observation::LineagePart;

/// The wait for a further identity, once the earlier ones give a restore without confirming it.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);

impl Nodes {
    /// Records the `update` in a reply, after fetching any epochs between it and the lineage.
    pub async fn observe_lineage(self: &Arc<Self>, update: Option<LogLineage>) -> Result<()> {
        let Some(update) = update else { return Ok(()) };
        let part = self.decode_lineage(&update);
        let part = Box::pin(self.fetch_epochs(part, self.observation.get_seen_lsn())).await?;
        self.observation.append_epochs(&part, decode_gaps(&update.gaps), Lsn(update.end_lsn))?;
        // So a client that was served needs no confirmation after the nodes have moved.
        let mut restore = self.restore.lock();
        if restore.is_none() || Lsn(update.end_lsn) >= self.observation.get_seen_lsn() {
            *restore = Some(LogRestore::from_gaps(&update.gaps));
        }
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

    pub fn get_identity(&self) -> LogIdentity {
        let addresses = self.addresses.iter().map(|address| self.transport.apply_redirect(address));
        let restore = self.restore.lock().clone();
        LogIdentity { addresses: addresses.collect(), restore, ..LogIdentity::default() }
    }

    /// Call it after a node has refused `refused`. That node may be of a copy, or of the original of this
    /// client's log. Returns whether the client now has another restore to present.
    pub async fn update_restore(self: &Arc<Self>, refused: Option<LogRestore>) -> bool {
        let query = self.restore_query.clone().lock_owned().await;
        let is_changed = || *self.restore.lock() != refused;
        if !is_changed() {
            // It is a task, since the timeout of the caller's attempt would discard a slow answer.
            let (nodes, refused) = (self.clone(), refused.clone());
            let task = tokio::spawn(async move {
                let (_query, fetched) = (query, nodes.fetch_restore().await);
                let mut restore = nodes.restore.lock();
                if fetched.is_some() && *restore == refused {
                    *restore = fetched;
                }
            });
            task.await.ok();
        }
        is_changed()
    }

    /// Asks every node for its last marked restore. It is confirmed if most report the same, or one whose
    /// log has had all of this client's addresses.
    async fn fetch_restore(&self) -> Option<LogRestore> {
        let mut answers = FuturesUnordered::new();
        for (index, address) in self.addresses.iter().enumerate() {
            let request = create_request(LogMethod::ReadIdentity, Lsn(0), Lsn(0));
            let limit = ATTEMPT_TIMEOUT + self.transport.estimate_connect_time(address);
            answers.push(timeout(limit, self.start_call::<LogIdentity>(index, request)));
        }
        let (own, mut restores, mut fallback) = (self.get_identity(), Vec::new(), None);
        let is_majority = |count| count > self.addresses.len() / 2;
        loop {
            let limit = if fallback.is_some() { CONFIRMATION_TIMEOUT } else { Duration::MAX };
            let Ok(Some(answer)) = timeout(limit, answers.next()).await else { return fallback };
            let Ok(Ok((_, (identity, _)))) = answer else { continue };
            let Some(restore) = identity.restore else { continue };
            restores.push(restore.clone());
            let shared_count =
                own.addresses.iter().filter(|address| identity.addresses.contains(address)).count();
            if shared_count == own.addresses.len()
                || is_majority(restores.iter().filter(|other| **other == restore).count())
            {
                return Some(restore);
            }
            fallback =
                if is_majority(restores.iter().filter(|it| it.shares_marks(&restore)).count()) {
                    // A node that has not committed the gap confirms only the marks.
                    Some(LogRestore { epoch_id: 0, ..restore })
                } else {
                    // A client that starts behind proxies may reach one node only. Nothing here suggests a copy.
                    let is_proxied = shared_count == 0 && identity.has_observed_positions;
                    let is_only_restore = restores.len() == 1 && own.restore.is_none();
                    (is_proxied && is_only_restore && restore.mark_ids.is_empty())
                        .then_some(restore)
                };
        }
    }

    fn decode_lineage(&self, message: &LogLineage) -> LineagePart {
        count_bytes(&self.counters.lineage_bytes_total, &message.epochs);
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
