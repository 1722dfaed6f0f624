//! Tells from the page nodes' reports which shards are down. See `journal/design/readiness.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Eight reports. It ends well before a compute that lacks the shard calls itself isolated.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// When a serving copy of each shard last reported to this node.
#[derive(Debug, Default)]
pub(super) struct ShardLiveness(Mutex<BTreeMap<u32, Instant>>);

impl ShardLiveness {
    pub fn record_serving_copy(&self, shard: u32) {
        self.0.lock().insert(shard, Instant::now());
    }

    /// Returns the shards below `shard_count` with no recent report from a serving copy.
    pub fn list_down_shards(&self, shard_count: u32) -> Vec<u32> {
        let (reports, now) = (self.0.lock(), Instant::now());
        let is_down = |shard: &u32| reports.get(shard).is_none_or(|&at| now - at > REPORT_TIMEOUT);
        (0..shard_count).filter(is_down).collect()
    }
}
