//! A subscription that moves between nodes without a gap or a repeat.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt};
use porthold_core::{Error, LogBatch, Lsn, Result, Shard, count_skipped_lsns};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::nodes::{ATTEMPT_TIMEOUT, Nodes, SILENCE_TIMEOUT, count_bytes};
use porthold_protocol::log_codec::PacketReader;
use porthold_protocol::wire::{LogInterval, LogLineage, LogShardRequest};

/// A node follows its last records with a heartbeat within 10 ms, so this much silence after
/// records starts a connection to another node. The first of the two to send anything is kept.
const BUSY_SILENCE_TIMEOUT: Duration = Duration::from_millis(30);
/// Silence is more often an overloaded machine than a lost node, and new connections add to its
/// load. So each timeout multiplies the next, and `HEDGE_DELAY`, by 4, up to this factor, until none
/// occurs for a while.
const MAX_BACKOFF_FACTOR: u32 = 16;
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// How often a subscription on another node tries to return to its preferred node.
const REBALANCE_INTERVAL: Duration = Duration::from_secs(3);

struct Source {
    index: usize,
    packets: PacketReader<LogInterval>,
    /// The lineage in the first packet, until it is recorded.
    lineage: Option<LogLineage>,
    silence_timeout: Duration,
}

struct Subscription {
    nodes: Arc<Nodes>,
    shard: Option<Shard>,
    position: Lsn,
    source: Option<Source>,
    rebalance: Option<AbortOnDropHandle<Option<Source>>>,
    rebalance_at: Instant,
    backoff_factor: u32,
    timed_out_at: Instant,
}

/// Streams the records after `start_lsn`. HTTP/2 flow control bounds what is buffered.
pub(super) fn subscribe(nodes: Arc<Nodes>, start_lsn: Lsn) -> impl Stream<Item = Result<LogBatch>> {
    stream_intervals(nodes, None, start_lsn).map(|packet| {
        let (start_lsn, LogInterval { after_lsn, through_lsn, .. }, bytes) = packet?;
        if through_lsn - after_lsn != count_skipped_lsns(&bytes) + bytes.len() as u64 {
            let length = bytes.len();
            return Err(Error::Corrupt(format!("({after_lsn}, {through_lsn}] has {length} bytes")));
        }
        Ok(LogBatch { start_lsn, bytes: bytes.slice((start_lsn.0 - after_lsn) as usize..) })
    })
}

/// Streams the packets of every record, or of `shard`, each with the position that it continues.
/// Its interval contains that position: a source that was opened in the background repeats what
/// arrived meanwhile.
pub(super) fn stream_intervals(
    nodes: Arc<Nodes>,
    shard: Option<Shard>,
    start_lsn: Lsn,
) -> impl Stream<Item = Result<(Lsn, LogInterval, Bytes)>> {
    let subscription = Subscription {
        nodes,
        shard,
        position: start_lsn,
        source: None,
        rebalance: None,
        rebalance_at: Instant::now(),
        backoff_factor: 1,
        timed_out_at: Instant::now(),
    };
    stream::try_unfold(subscription, |mut subscription| async move {
        Ok(Some((subscription.read_batch().await?, subscription)))
    })
}

/// Subscribes on one node, which confirms with a heartbeat that it can serve `position`.
async fn open_source(
    nodes: &Nodes,
    index: usize,
    shard: Option<Shard>,
    position: Lsn,
) -> Result<Source> {
    let (mut stub, request) = (nodes.connect(index)?, nodes.create_request(position, position));
    let response = match shard {
        None => stub.subscribe(request).await,
        Some(Shard { index: shard, count: shard_count }) => {
            stub.subscribe_shard(LogShardRequest { request: Some(request), shard, shard_count })
                .await
        }
    };
    let mut packets = nodes.create_reader(response)?;
    let (heartbeat, _): (LogInterval, _) = packets.read_packet(ATTEMPT_TIMEOUT).await?;
    nodes.observation.observe_leader(heartbeat.leader_id);
    nodes.subscription_connects.fetch_add(1, Ordering::Relaxed);
    Ok(Source { index, packets, lineage: heartbeat.lineage, silence_timeout: SILENCE_TIMEOUT })
}

async fn find_source(
    nodes: &Nodes,
    first_index: usize,
    shard: Option<Shard>,
    position: Lsn,
    hedge_delay: Duration,
) -> Result<Source> {
    nodes.race(first_index, hedge_delay, |index| open_source(nodes, index, shard, position)).await
}

impl Subscription {
    async fn read_batch(&mut self) -> Result<(Lsn, LogInterval, Bytes)> {
        loop {
            self.return_to_preferred_node().await;
            let (nodes, shard, position) = (&*self.nodes, self.shard, self.position);
            if self.timed_out_at.elapsed() > BACKOFF_RESET_INTERVAL {
                self.backoff_factor = 1;
            }
            let hedge_delay = HEDGE_DELAY * self.backoff_factor;
            let Some(source) = &mut self.source else {
                self.source = Some(
                    find_source(nodes, nodes.get_preferred_index(), shard, position, hedge_delay)
                        .await?,
                );
                continue;
            };
            nodes.observe_lineage(source.lineage.take()).await?;
            let next_index = source.index + 1;
            let silence_timeout =
                MAX_SILENCE_TIMEOUT.min(source.silence_timeout * self.backoff_factor);
            let replacement = async {
                sleep(silence_timeout).await;
                self.backoff_factor = MAX_BACKOFF_FACTOR.min(self.backoff_factor * 4);
                self.timed_out_at = Instant::now();
                Box::pin(find_source(nodes, next_index, shard, position, hedge_delay)).await
            };
            let fragment = tokio::select! {
                biased;
                fragment = source.packets.read_fragment() => fragment,
                replacement = replacement => {
                    self.source = Some(replacement?);
                    continue;
                }
            };
            source.silence_timeout = SILENCE_TIMEOUT;
            match fragment {
                Ok(None) => {}
                Ok(Some((mut interval, bytes))) if interval.after_lsn <= position.0 => {
                    count_bytes(&nodes.subscription_bytes, &bytes);
                    nodes.observation.observe_leader(interval.leader_id);
                    // A heartbeat does not show that its position is committed.
                    let is_heartbeat = interval.after_lsn == interval.through_lsn;
                    let end_lsn = Lsn(if is_heartbeat { 0 } else { interval.through_lsn });
                    nodes.observe_lineage(interval.lineage.take()).await?;
                    nodes.observation.observe_lsn(end_lsn);
                    if end_lsn > position {
                        // The lineage must describe these records and the position that they continue.
                        nodes.fetch_epoch_id(position.max(Lsn(1))).await?;
                        // The stream of a shard has no early heartbeat.
                        if shard.is_none() {
                            source.silence_timeout = BUSY_SILENCE_TIMEOUT;
                        }
                        self.position = end_lsn;
                        return Ok((position, interval, bytes));
                    }
                }
                Err(error @ Error::Invalid(_)) => return Err(error),
                Ok(Some(_)) | Err(_) => {
                    self.source =
                        Some(find_source(nodes, next_index, shard, position, hedge_delay).await?);
                }
            }
        }
    }

    /// Keeps subscribers spread after failures. It never waits for the preferred node.
    async fn return_to_preferred_node(&mut self) {
        let preferred_index = self.nodes.get_preferred_index();
        if let Some(task) = self.rebalance.take_if(|task| task.is_finished()) {
            if let Ok(Some(source)) = task.await {
                self.source = Some(source);
            }
        } else if self.source.as_ref().is_some_and(|source| source.index != preferred_index)
            && Instant::now() >= self.rebalance_at
        {
            self.rebalance_at = Instant::now() + REBALANCE_INTERVAL;
            let (nodes, shard, position) = (self.nodes.clone(), self.shard, self.position);
            self.rebalance = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                let source = open_source(&nodes, preferred_index, shard, position);
                timeout(SILENCE_TIMEOUT, source).await.ok()?.ok()
            })));
        }
    }
}
