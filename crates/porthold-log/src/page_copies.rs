//! The page nodes whose reports decide when the log is truncated.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use porthold_config::NodeConfig;

/// The shard of each page node, by name. A copy that is added while this node runs counts from its
/// first report, or from a reload of the cluster file. None is removed before a restart.
#[derive(Default)]
pub(crate) struct PageCopies(Mutex<BTreeMap<String, u32>>);

impl PageCopies {
    /// Adds the unknown page nodes among `nodes`.
    pub fn add_nodes(&self, nodes: &[NodeConfig]) {
        let mut shards = self.0.lock();
        for node in nodes {
            if let Some(shard) = node.shard {
                shards.entry(node.name.clone()).or_insert(shard);
            }
        }
    }

    /// Returns the shard of the node `name`. The `shard` that it reports replaces any other.
    pub fn register_copy(&self, name: &str, shard: Option<u32>) -> Option<u32> {
        let mut shards = self.0.lock();
        if let Some(shard) = shard {
            shards.insert(name.into(), shard);
        }
        shards.get(name).copied()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.lock().contains_key(name)
    }

    /// Returns the names of the copies of `shard`.
    pub fn list_copies(&self, shard: u32) -> Vec<String> {
        let shards = self.0.lock();
        shards.iter().filter(|(_, own)| **own == shard).map(|(name, _)| name.clone()).collect()
    }
}
