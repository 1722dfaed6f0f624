//! The subscription of a page node, which a log node filters by shard.

use std::sync::Arc;

use futures::stream::{Stream, StreamExt};
use porthold_core::{Lsn, Result, Shard, ShardBatch};

use super::nodes::Nodes;
use super::subscription::stream_intervals;

/// Streams the part of the log after `start_lsn` that `shard` needs, in adjacent batches.
pub(super) fn subscribe_shard(
    nodes: Arc<Nodes>,
    start_lsn: Lsn,
    shard: Shard,
) -> impl Stream<Item = Result<ShardBatch>> {
    stream_intervals(nodes, Some(shard), start_lsn).map(|packet| {
        let (position, interval, bytes) = packet?;
        let mut batch =
            ShardBatch::decode(Lsn(interval.after_lsn), Lsn(interval.through_lsn), bytes)?;
        batch.skip_through(position);
        Ok(batch)
    })
}
