//! Keeps a marked copy apart from its original, if it reuses the address of a stopped log node.
//!
//! Other addresses alone prove nothing, since nodes move and sit behind proxies. So a restored node
//! with other addresses counts as down until most of the caller's log nodes have its restore.

use porthold_config::{Role, shares_address_majority};
use porthold_core::{Error, Result};
use porthold_protocol::log_codec::describe_unconfirmed_restore;
use porthold_protocol::wire::{LogIdentity, LogSummary};

use crate::restore::has_joined_restore;
use crate::shared::Shared;

impl Shared {
    pub(crate) fn list_log_addresses(&self) -> Vec<String> {
        let nodes = self.cluster.list_nodes(Role::Log);
        nodes.map(|node| self.transport.apply_redirect(&node.address)).collect()
    }

    pub(crate) fn get_identity(&self) -> Result<LogIdentity> {
        let addresses = self.list_log_addresses();
        let table = self.get_storage()?.table.read();
        let gap = table.list_gaps().filter(|gap| !gap.mark_ids.is_empty()).last();
        Ok(LogIdentity { addresses, restore_id: gap.map_or(0, |gap| gap.epoch_id) })
    }

    /// Fails if this node has a marked restore, and a client that `expected` this may mean another log.
    pub(crate) fn check_identity(&self, expected: Option<&LogIdentity>) -> Result<()> {
        if let Some(expected) = expected
            && let Ok(own) = self.get_identity()
            && ![0, expected.restore_id].contains(&own.restore_id)
            && !shares_address_majority(&expected.addresses, &own.addresses)
        {
            return Err(describe_unconfirmed_restore(&own.addresses));
        }
        Ok(())
    }

    /// As [`Self::check_identity`], for a call that may last until a pending mark has its gap.
    pub(crate) fn check_final_identity(&self, expected: Option<&LogIdentity>) -> Result<()> {
        let storage = self.get_storage()?;
        if let Some(expected) = expected
            && let Some(mark) = &storage.manifest.get_contents().restore_mark
            && !shares_address_majority(&expected.addresses, &self.list_log_addresses())
            && !storage.table.read().list_gaps().any(|gap| gap.mark_ids.contains(&mark.id))
        {
            return Err(Error::Unavailable(format!("{} has not finished its restore", self.name)));
        }
        self.check_identity(expected)
    }
}

/// Fails if `peer` has other addresses than `own`, and a marked restore that no other node has joined.
/// `peers` are all that answered, including `peer`.
pub(crate) fn check_peer_identity<'a>(
    own: &'a LogSummary,
    peer: &LogSummary,
    peers: impl Iterator<Item = &'a LogSummary>,
) -> Result<()> {
    let mut others = peers.chain([own]).filter(|other| other.node_id != peer.node_id);
    if let Some(gap) = peer.marked_gaps.last()
        && !shares_address_majority(&own.addresses, &peer.addresses)
        && !others.any(|other| has_joined_restore(other, gap))
    {
        return Err(describe_unconfirmed_restore(&peer.addresses));
    }
    Ok(())
}
