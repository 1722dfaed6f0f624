//! Keeps a marked copy apart from its original, if one of them has an address of the other.
//!
//! Other addresses alone prove nothing, since nodes move and sit behind proxies. So a node with other
//! addresses counts as down until the caller knows that its own log has that node's last restore.

use porthold_config::{Role, shares_address_majority};
use porthold_core::{Epoch, Error, Result, encode_epoch_after_gap};
use porthold_protocol::log_codec::describe_unconfirmed_restore;
use porthold_protocol::wire::{
    LogDiskCondition, LogGap, LogIdentity, LogManifest, LogObservation, LogRestore, LogSummary,
};

use crate::restore::{count_marks, has_joined_restore, has_unused_mark, has_used_mark};
use crate::shared::Shared;

const MAX_KNOWN_ADDRESSES: usize = 32;

impl Shared {
    pub(crate) fn list_log_addresses(&self) -> Vec<String> {
        let nodes = self.cluster.list_nodes(Role::Log);
        nodes.map(|node| self.transport.apply_redirect(&node.address)).collect()
    }

    /// Returns the log addresses that `manifest` has saved, followed by the current ones.
    pub(crate) fn list_known_addresses(&self, manifest: &LogManifest) -> Vec<String> {
        let (mut addresses, current) =
            (manifest.known_addresses.clone(), self.list_log_addresses());
        addresses.retain(|address| !current.contains(address));
        addresses.extend(current);
        addresses.split_off(addresses.len().saturating_sub(MAX_KNOWN_ADDRESSES))
    }

    /// Returns the last marked restore of this node's log, even after a failure. A disk that is lost or
    /// has a pending mark does not show it, so it is then `None` until recovery has found it.
    pub(crate) fn get_restore(&self) -> Option<LogRestore> {
        let storage = self.storage.get()?;
        let recovered_ids = self.restore_mark_ids.lock().clone();
        let mark_ids = recovered_ids.or_else(|| {
            let is_intact = storage.manifest.get_contents().condition() == LogDiskCondition::Intact;
            (is_intact && !self.has_pending_mark()).then(|| {
                LogRestore::from_gaps(&Vec::from_iter(storage.table.read().list_gaps())).mark_ids
            })
        })?;
        let restore = LogRestore { mark_ids, epoch_id: 0 };
        if restore.mark_ids.is_empty() {
            return Some(restore);
        }
        let (manifest, table) = (storage.manifest.get_contents(), storage.table.read());
        let committed_lsn = manifest.committed_lsn.max(table.get_committed().end_lsn);
        let gaps = Vec::from_iter(table.list_gaps().filter(|gap| gap.through_lsn < committed_lsn));
        let committed = LogRestore::from_gaps(&gaps);
        Some(if committed.shares_marks(&restore) { committed } else { restore })
    }

    /// Returns whether this node's disk has a mark, and no gap for it.
    pub(crate) fn has_pending_mark(&self) -> bool {
        self.storage.get().is_some_and(|storage| {
            storage.manifest.get_contents().restore_mark.as_ref().is_some_and(|mark| {
                !storage.table.read().list_gaps().any(|gap| gap.mark_ids.contains(&mark.id))
            })
        })
    }

    /// Records that the log's last marked restore has `gap`, which this node may still lack.
    pub(crate) fn set_restore(&self, gap: Option<&LogGap>) {
        *self.restore_mark_ids.lock() = Some(gap.map_or_else(Vec::new, |gap| gap.mark_ids.clone()));
    }

    pub(crate) fn get_identity(&self, observation: &LogObservation) -> LogIdentity {
        let manifest = self.storage.get().map(|storage| storage.manifest.get_contents());
        let addresses = self.list_known_addresses(&manifest.unwrap_or_default());
        let has_observed_positions = self.has_observed_positions(observation);
        LogIdentity { addresses, restore: self.get_restore(), has_observed_positions }
    }

    /// Fails if a client that `expected` this may mean another log.
    pub(crate) fn check_identity(&self, expected: Option<&LogIdentity>) -> Result<()> {
        let Some(expected) = expected else { return Ok(()) };
        // Recovery needs the reports of page nodes before most nodes know that the gap is committed.
        if let Some((own, restore)) = self.get_restore().zip(expected.restore.as_ref())
            && own.matches(restore)
            && (own.epoch_id == 0 || restore.epoch_id != 0 || self.consensus.get().is_none())
        {
            return Ok(());
        }
        let addresses = self.list_log_addresses();
        if !shares_address_majority(&expected.addresses, &addresses) {
            return Err(describe_unconfirmed_restore(&addresses));
        }
        Ok(())
    }

    /// Fails if the sender of a Raft message has another `restore`. Every node of a log learns its
    /// restore during recovery, so the sender is of another log, whose entries would replace this node's.
    pub(crate) fn check_sender_restore(&self, restore: &LogRestore) -> Result<()> {
        if !self.get_restore().is_some_and(|own| own.matches(restore)) {
            let reason = format!("{} took no part in the restore of the sender", self.name);
            return Err(Error::Unavailable(reason));
        }
        Ok(())
    }
}

/// Returns whether two disks can have the same last marked restore, or `None` if one does not show it.
pub(crate) fn compare_restores(left: &LogSummary, right: &LogSummary) -> Option<bool> {
    Some(left.restore.as_ref()?.matches(right.restore.as_ref()?))
}

/// Returns whether the disk of `node` shows no part in the last marked restore of `other`.
fn lacks_restore(node: &LogSummary, other: &LogSummary) -> bool {
    // Two copies of marked disks have the same marks, and commit different gaps.
    let has_other_gap = (node.restore.as_ref().zip(other.restore.as_ref()))
        .is_some_and(|(left, right)| left.shares_marks(right) && !left.matches(right))
        && [node, other].iter().all(|it| it.condition() == LogDiskCondition::Intact);
    has_other_gap || other.marked_gaps.last().is_some_and(|gap| !has_joined_restore(node, gap))
}

/// Returns whether the disk of `node` shows that its `gap` was committed.
fn is_gap_committed(node: &LogSummary, gap: &LogGap) -> bool {
    let skipped_count = gap.through_lsn.saturating_sub(gap.after_lsn);
    let record_bytes = encode_epoch_after_gap(&mut Vec::new(), Epoch(0), skipped_count) as u64;
    let tail = node.restore_mark.as_ref().and_then(|mark| mark.tail.as_ref());
    // A leader accepts no other record until it has committed the gap.
    node.end_lsn.saturating_sub(gap.through_lsn) > record_bytes
        || tail.is_some_and(|tail| tail.committed_lsn > gap.through_lsn)
        || node.restore.as_ref().is_some_and(|restore| restore.epoch_id == gap.epoch_id)
}

/// Returns whether two disks have committed different restores. Equal terms then do not imply equal
/// entries, so neither log may continue the other.
fn have_diverged(left: &LogSummary, right: &LogSummary) -> bool {
    left.marked_gaps.iter().zip(&right.marked_gaps).any(|(left_gap, right_gap)| {
        left_gap.epoch_id != right_gap.epoch_id
            && is_gap_committed(left, left_gap)
            && is_gap_committed(right, right_gap)
    })
}

/// Fails if two of `nodes` have committed different restores.
pub(crate) fn check_single_history(nodes: &[(&str, &LogSummary)]) -> Result<()> {
    for (name, node) in nodes {
        if let Some((other_name, _)) = nodes.iter().find(|(_, other)| have_diverged(node, other)) {
            return Err(Error::Unavailable(format!(
                "the disks of {name} and {other_name} are from different restores: restore log \
                 disks of one history"
            )));
        }
    }
    Ok(())
}

/// Returns whether the disk of `node` has a restore that the other disks lack, and not because they are
/// older. `nodes` are all log nodes, including `node`.
pub(crate) fn has_abandoned_restore(node: &LogSummary, nodes: &[&LogSummary]) -> bool {
    let others = || nodes.iter().copied().filter(|other| other.node_id != node.node_id);
    let is_minority = others().all(|other| {
        have_diverged(node, other) && !others().any(|third| have_diverged(other, third))
    });
    let has_pending_mark = |summary: &LogSummary| {
        (summary.restore_mark.as_ref())
            .is_some_and(|mark| !nodes.iter().any(|it| has_used_mark(it, mark.id)))
    };
    // No node runs through a restore.
    let has_running_peer = others().any(|other| !other.is_recovering);
    // A disk that continues the history of another has been marked more often.
    let is_rival = |other: &LogSummary| {
        !other.marked_gaps.is_empty() && count_marks(other) >= count_marks(node)
    };
    // A damaged disk cannot be marked, so the damage hides the gap of its mark.
    let has_hidden_gap = node.condition() != LogDiskCondition::Intact
        && has_pending_mark(node)
        && (has_running_peer || others().any(is_rival))
        && others().all(|it| it.condition() == LogDiskCondition::Intact && !has_pending_mark(it));
    // The running log would take the `observed_lsn` of another history for lost commits.
    let has_foreign_observation = node.condition() != LogDiskCondition::Intact
        && has_running_peer
        && others().all(|other| {
            other.condition() == LogDiskCondition::Intact
                && compare_restores(node, other) == Some(false)
                && node.observed_lsn > other.end_lsn
        });
    let has_unshared_gap = !nodes.iter().all(|summary| has_unused_mark(summary))
        && others().all(|other| lacks_restore(other, node))
        && (has_running_peer || others().all(|other| lacks_restore(node, other)));
    node.is_recovering
        && (is_minority || has_hidden_gap || has_foreign_observation || has_unshared_gap)
}

/// Fails if `peer` has other addresses than `own`, and either has a marked restore that no other node
/// has joined, or lacks that of a node with the addresses of `own`. `peers` are all that answered,
/// including `peer`.
pub(crate) fn check_peer_identity<'a>(
    own: &'a LogSummary,
    peer: &LogSummary,
    peers: impl Iterator<Item = &'a LogSummary>,
) -> Result<()> {
    let has_own_addresses =
        |it: &LogSummary| shares_address_majority(&own.addresses, &it.addresses);
    let others = Vec::from_iter(peers.chain([own]).filter(|other| other.node_id != peer.node_id));
    let is_joined = |gap| others.iter().any(|other| has_joined_restore(other, gap));
    if !has_own_addresses(peer)
        && (!peer.marked_gaps.last().is_none_or(is_joined)
            || peer.condition() == LogDiskCondition::Intact
                && others
                    .iter()
                    .any(|other| has_own_addresses(other) && lacks_restore(peer, other)))
    {
        return Err(describe_unconfirmed_restore(&peer.addresses));
    }
    Ok(())
}
