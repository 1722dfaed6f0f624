//! The check that a wipe leaves enough disks to rebuild from.

use porthold_config::{ClusterConfig, NodeConfig};

use crate::{Error, Result};

/// Returns the other log nodes, or the other copies of the shard of `node`.
pub(crate) fn list_peers<'a>(
    config: &'a ClusterConfig,
    node: &'a NodeConfig,
) -> impl Iterator<Item = &'a NodeConfig> {
    config.nodes.iter().filter(|other| {
        (other.role, other.shard) == (node.role, node.shard) && other.name != node.name
    })
}

/// Fails if wiping the log and page nodes `wiped` loses two log disks, two copies of a shard or a
/// shard's only copy. `is_lost` tells whether another node's disk is already lost or rebuilding.
pub(crate) fn check_failure_budget(
    config: &ClusterConfig,
    wiped: &[NodeConfig],
    is_lost: impl Fn(&NodeConfig) -> bool,
) -> Result<()> {
    for node in wiped {
        let peers = Vec::from_iter(list_peers(config, node));
        let cause = if let Some(peer) = peers.iter().find(|peer| wiped.contains(peer)) {
            format!("{} would be wiped too", peer.name)
        } else if let Some(peer) = peers.iter().find(|peer| is_lost(peer)) {
            format!("{} is lost or rebuilding, or is not running", peer.name)
        } else if let (Some(shard), []) = (node.shard, &peers[..]) {
            format!("it is the only copy of shard {shard}")
        } else {
            continue;
        };
        return Err(Error::Invalid(format!(
            "wiping {} exceeds the failure budget and can destroy the database: {cause}; \
             --force wipes it regardless",
            node.name
        )));
    }
    Ok(())
}
