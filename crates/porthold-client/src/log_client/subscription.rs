//! A subscription that moves between nodes without a gap or a repeat.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use porthold_config::Role;
use porthold_core::{Error, LogBatch, Lsn, Result, Shard, ShardBatch, count_skipped_lsns};
use porthold_net::Delay;
use porthold_protocol::log_codec::Packet;
use porthold_protocol::wire::{LogInterval, LogMethod, LogRequest};
use porthold_routing::{DemandLimiter, EndpointSet, ProgressStream, Sources, follow_sources};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::call::{create_request, describe_lost_stream};
use super::nodes::{Counter, Nodes, create_failover};
use super::spill::{
    ReceivedBatch, SpillFile, SpillFileFactory, SpillPolicy, SpilledBatch, Spiller,
};

/// A node sends its records, and then a heartbeat, within 10 ms.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// A subscriber gives the followers this long before it competes with replication, for as long.
const CONGESTED_LEADER_DELAY: Duration = Duration::from_secs(1);
/// The least time between two reports of a subscription's position to its node.
const REPORT_INTERVAL: Duration = Duration::from_millis(80);
/// The most batches that the injected stream delay holds.
const MAX_DELAYED_BATCHES: usize = 256;

/// A packet, and the file that has its whole payload, if any does.
type ReceivedPacket = (Packet<LogInterval>, Option<SpillFile>);

/// Streams the records after `start_lsn`. HTTP/2 flow control bounds what is buffered.
pub(super) fn subscribe(nodes: Arc<Nodes>, start_lsn: Lsn) -> impl Stream<Item = Result<LogBatch>> {
    let position = Arc::new(AtomicU64::new(start_lsn.0));
    let mut positions = nodes.subscribed_lsns.lock();
    positions.retain(|position| position.strong_count() > 0);
    positions.push(Arc::downgrade(&position));
    drop(positions);
    stream_intervals(nodes, None, None, start_lsn).map(move |packet| {
        let (start_lsn, ((LogInterval { after_lsn, through_lsn, .. }, bytes), _)) = packet?;
        if through_lsn - after_lsn != count_skipped_lsns(&bytes) + bytes.len() as u64 {
            let length = bytes.len();
            return Err(Error::Corrupt(format!("({after_lsn}, {through_lsn}] has {length} bytes")));
        }
        position.store(through_lsn, Ordering::Relaxed);
        Ok(LogBatch { start_lsn, bytes: bytes.slice((start_lsn.0 - after_lsn) as usize..) })
    })
}

/// Streams the part of the log after `start_lsn` that `shard` needs, in adjacent batches.
pub(super) fn subscribe_shard(
    nodes: Arc<Nodes>,
    start_lsn: Lsn,
    shard: Shard,
) -> impl Stream<Item = Result<ShardBatch>> {
    stream_intervals(nodes, Some(shard), None, start_lsn).map(|packet| {
        let (position, (packet, _)) = packet?;
        decode_shard_batch(position, packet)
    })
}

pub(super) fn subscribe_shard_with_files(
    nodes: Arc<Nodes>,
    start_lsn: Lsn,
    shard: Shard,
    create_file: SpillFileFactory,
) -> impl Stream<Item = Result<ReceivedBatch>> {
    let policy = Some(SpillPolicy::new(create_file));
    stream_intervals(nodes, Some(shard), policy, start_lsn).map(|packet| match packet? {
        (position, (packet, None)) => {
            decode_shard_batch(position, packet).map(ReceivedBatch::Memory)
        }
        (after_lsn, ((interval, _), Some(file))) => {
            let (base_lsn, through_lsn) = (Lsn(interval.after_lsn), Lsn(interval.through_lsn));
            Ok(ReceivedBatch::Spilled(SpilledBatch { base_lsn, after_lsn, through_lsn, file }))
        }
    })
}

fn decode_shard_batch(position: Lsn, (interval, bytes): Packet<LogInterval>) -> Result<ShardBatch> {
    let mut batch = ShardBatch::decode(Lsn(interval.after_lsn), Lsn(interval.through_lsn), bytes)?;
    batch.skip_through(position);
    Ok(batch)
}

/// Streams the packets of every record, or of `shard`, each with the position that it continues,
/// which is inside its interval.
fn stream_intervals(
    nodes: Arc<Nodes>,
    shard: Option<Shard>,
    spill_policy: Option<Arc<SpillPolicy>>,
    start_lsn: Lsn,
) -> impl Stream<Item = Result<(Lsn, ReceivedPacket)>> {
    let sources = LogNodes { nodes: nodes.clone(), shard, spill_policy, busy_lsn: Arc::default() };
    let names = nodes.cluster.list_nodes(Role::Log).map(|node| &node.name);
    let failover = create_failover(names, &nodes.transport, &nodes.addresses);
    let delay = Delay::new(nodes.cluster.injection.log_stream_delay);
    let packets = follow_sources(sources, failover, start_lsn);
    let delayed = async move { delay.delay_stream(packets, MAX_DELAYED_BATCHES) };
    delayed.try_flatten_stream().map_err(move |error| nodes.interpret_error(error))
}

/// Tells a node how far its stream has arrived, and whether the subscriber is waiting for it. The log
/// slows commits if a node's link cannot feed its subscribers.
struct ProgressReporter {
    requests: mpsc::Sender<Packet<LogRequest>>,
    reported_at: Instant,
    /// Since `reported_at`.
    wait_time: Duration,
}

impl ProgressReporter {
    fn new(requests: mpsc::Sender<Packet<LogRequest>>) -> Self {
        Self { requests, reported_at: Instant::now(), wait_time: Duration::ZERO }
    }

    /// Records a fragment that reaches `received_lsn`, and that was awaited from `read_at`.
    fn record_fragment(&mut self, Lsn(received_lsn): Lsn, read_at: Instant) {
        let now = Instant::now();
        self.wait_time += now - read_at;
        let interval = now - self.reported_at;
        if interval >= REPORT_INTERVAL {
            let is_waiting = self.wait_time > interval / 2;
            let report =
                LogRequest { after_lsn: received_lsn, is_waiting, ..LogRequest::default() };
            // A later report replaces one that finds the queue full.
            self.requests.try_send((report, Bytes::new())).ok();
            self.reported_at = now;
            self.wait_time = Duration::ZERO;
        }
    }
}

/// Asks the node of the subscription to every record to stop batching.
#[derive(Default)]
pub(super) struct DemandSender {
    limiter: DemandLimiter,
    requests: Mutex<Option<mpsc::WeakSender<Packet<LogRequest>>>>,
}

impl DemandSender {
    pub fn send_signal(&self) {
        if !self.limiter.try_pass_signal() {
            return;
        }
        if let Some(requests) = self.requests.lock().as_ref().and_then(mpsc::WeakSender::upgrade) {
            let signal = LogRequest { has_demand: true, ..LogRequest::default() };
            // Without it, the records arrive with the next batch.
            requests.try_send((signal, Bytes::new())).ok();
        }
    }
}

struct LogNodes {
    nodes: Arc<Nodes>,
    shard: Option<Shard>,
    spill_policy: Option<Arc<SpillPolicy>>,
    /// The end of the last records, or 0 if a heartbeat has followed them.
    busy_lsn: Arc<AtomicU64>,
}

impl Sources for LogNodes {
    type Batch = ReceivedPacket;
    type Handle = mpsc::WeakSender<Packet<LogRequest>>;
    const HAS_HEARTBEATS: bool = true;

    /// The node confirms with a heartbeat that it can serve `position`.
    async fn open_source(
        &self,
        index: usize,
        mut position: Lsn,
    ) -> Result<(Self::Handle, ProgressStream<Self::Batch>)> {
        if self.nodes.is_leader(index) && self.nodes.is_congested() {
            sleep(CONGESTED_LEADER_DELAY).await;
        }
        let mut request = create_request(LogMethod::Subscribe, position, position);
        (request.0.shard, request.0.shard_count) =
            self.shard.map(|it| (it.index, it.count)).unzip();
        let (nodes, busy_lsn) = (self.nodes.clone(), self.busy_lsn.clone());
        let (mut call, (first, _)) =
            nodes.send_request::<LogInterval>(index, None, request).await?;
        nodes.observe_leader(first.leader_id);
        nodes.counters.increment(Counter::SubscriptionConnects);
        let kept_until = Instant::now() + CONGESTED_LEADER_DELAY;
        let handle = call.requests.downgrade();
        let mut reporter = ProgressReporter::new(call.requests);
        let mut spiller = Spiller::new(self.spill_policy.clone());
        let stream = try_stream! {
            nodes.observe_lineage(first.lineage).await?;
            loop {
                let read_at = Instant::now();
                let fragment = call.replies.read_fragment().await.map_err(describe_lost_stream)?;
                let Some((mut interval, bytes)) = fragment else {
                    let partial_bytes = spiller.count_spilled_bytes() + call.replies.count_partial_bytes() as u64;
                    let received_lsn = Lsn(position.0 + partial_bytes);
                    reporter.record_fragment(received_lsn, read_at);
                    spiller.spill_partial_packet(&mut call.replies).await?;
                    yield (received_lsn, None);
                    continue;
                };
                let LogInterval { after_lsn, through_lsn, leader_id, .. } = interval;
                if after_lsn > position.0 {
                    Err(Error::Corrupt(format!("after_lsn={after_lsn} is above lsn={position}")))?;
                }
                nodes.counters.add(Counter::SubscriptionBytes, spiller.count_spilled_bytes() + bytes.len() as u64);
                let file = spiller.finish_packet(&bytes).await?;
                nodes.observe_leader(leader_id);
                // A heartbeat does not show that its position is committed.
                let end_lsn = Lsn(if after_lsn == through_lsn { 0 } else { through_lsn });
                busy_lsn.store(end_lsn.0, Ordering::Relaxed);
                nodes.observe_lineage(interval.lineage.take()).await?;
                nodes.observation.observe_lsn(end_lsn);
                reporter.record_fragment(position.max(end_lsn), read_at);
                let is_new = end_lsn > position;
                if is_new {
                    // The lineage must describe these records and the position that they continue.
                    nodes.fetch_epoch_id(position.max(Lsn(1))).await?;
                    position = end_lsn;
                }
                yield (position, is_new.then_some(((interval, bytes), file)));
                if nodes.is_leader(index) && nodes.is_congested() && Instant::now() > kept_until {
                    Err(Error::Unavailable("the leader is congested".into()))?;
                }
            }
        };
        Ok((handle, stream.boxed()))
    }

    /// What a status has shown is due. So is anything at all, after records with no heartbeat.
    async fn wait_for_due_lsn(&self) -> Lsn {
        let (seen_lsn, busy_lsn) =
            (self.nodes.observation.get_seen_lsn(), self.busy_lsn.load(Ordering::Relaxed));
        sleep(CHECK_INTERVAL).await;
        let is_silent = busy_lsn > 0 && busy_lsn == self.busy_lsn.load(Ordering::Relaxed);
        // The stream of a shard has no early heartbeat.
        if is_silent && self.shard.is_none() { seen_lsn.max(Lsn(busy_lsn + 1)) } else { seen_lsn }
    }

    fn select_source(&self, source: Option<&Self::Handle>) {
        if self.shard.is_none() {
            *self.nodes.demand.requests.lock() = source.cloned();
        }
    }

    fn list_candidates(&self, endpoints: &mut EndpointSet, lag: Duration) -> Vec<usize> {
        self.nodes.set_preferences(endpoints);
        let is_candidate = |index: &usize| {
            !self.nodes.is_leader(*index)
                || lag == Duration::MAX
                || (lag >= endpoints.get_silence_timeout(*index) && !self.nodes.is_congested())
        };
        (0..self.nodes.addresses.len()).filter(is_candidate).collect()
    }
}
