//! Streams committed records, or one shard's part of them, from any node.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryFutureExt;
use futures::stream::{self, StreamExt, TryStreamExt};
use porthold_core::{DEMAND_DURATION, Error, LogBatch, Lsn, Result, Shard, ShardBatch};
use porthold_net::{MemoryAccount, Timer};
use porthold_protocol::log_codec::PacketReader;
use porthold_protocol::wire::{LogInterval, LogRequest};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;
use tokio_stream::wrappers::ReceiverStream;

use super::history::SentEpochs;
use super::replies::{HEARTBEAT_INTERVAL, Payload, Replies};
use super::shard_cache::{MAX_CHUNK_BYTES, ShardCache};
use crate::flow_control::Subscriber;
use crate::observations::ClientObservation;
use crate::shared::Shared;
use crate::storage::{EntryReader, MIN_SHARED_BYTES, ReadPlan};

/// A subscriber applies only whole batches, and receives a partial one again if it changes its node.
const MAX_BATCH_BYTES: u64 = 64 << 10;
/// The parts in which a large entry is encoded for a shard.
const PART_BYTES: usize = 512 << 10;
/// The most that a subscription with a limited account holds of a large entry. It is one fragment.
const ENTRY_PART_BYTES: usize = 32 << 10;
/// Bounds the threads that read such parts. A part that waited for a bulk thread would look like a lost
/// node, since no heartbeat can be sent inside a batch.
static ENTRY_PART_THREADS: Semaphore = Semaphore::const_new(4);
/// The first heartbeat after records comes early, so that a busy subscriber can tell an idle log
/// from a lost node within milliseconds.
const FIRST_HEARTBEAT_DELAY: Duration = Duration::from_millis(10);

/// The least time between two wakeups. The first commit after an idle period never waits, and neither
/// does a subscriber that has signalled demand.
#[derive(Clone, Copy)]
struct WakeupInterval {
    per_subscriber: Duration,
    /// For each KiB of records that the last wakeup released.
    per_kibibyte: Duration,
    max: Duration,
}

/// A message costs each end up to 50 us of processor time. So fan-out takes at most about one core,
/// and above 4 MB/s the interval grows to its limit, while a slower log is hardly delayed.
const PROMPT_WAKEUPS: WakeupInterval = WakeupInterval {
    per_subscriber: Duration::from_micros(50),
    per_kibibyte: Duration::from_micros(250),
    max: Duration::from_millis(2),
};
/// For page nodes whose images are rolled forward: 2,000 messages a second, up to 16 subscribers.
const BATCHED_WAKEUPS: WakeupInterval = WakeupInterval {
    per_subscriber: Duration::from_micros(500),
    per_kibibyte: Duration::ZERO,
    max: Duration::from_millis(8),
};

/// What a subscription carries.
#[derive(Clone, Copy)]
pub(super) enum Content {
    Records,
    Shard(Shard),
}

/// Tells the subscriptions of new commits until the node stops.
pub(crate) async fn wake_subscribers(shared: &Shared) -> Result<()> {
    let can_lag = shared.cluster.settings.roll_forward;
    let shard_interval = if can_lag { BATCHED_WAKEUPS } else { PROMPT_WAKEUPS };
    let release = |subscribers, interval| {
        release_commits(shared.committed_lsn.subscribe(), subscribers, interval)
    };
    tokio::join!(
        release(&shared.subscribers, PROMPT_WAKEUPS),
        release(&shared.shard_subscribers, shard_interval),
    );
    Ok(())
}

/// Copies the committed LSN to `subscribers`, at most once in each `interval`.
async fn release_commits(
    mut commits: watch::Receiver<Lsn>,
    subscribers: &watch::Sender<Lsn>,
    interval: WakeupInterval,
) {
    let mut timer = loop {
        match Timer::new() {
            Ok(timer) => break timer,
            Err(error) => tracing::warn!(%error, "waiting for a free file descriptor"),
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    };
    commits.mark_changed();
    let mut next_wakeup = Instant::now();
    while commits.changed().await.is_ok() {
        poll_fn(|context| timer.poll_until(context, next_wakeup)).await;
        let end_lsn = *commits.borrow_and_update();
        let released_bytes = end_lsn.0.saturating_sub(subscribers.send_replace(end_lsn).0);
        let subscriber_delay = interval.per_subscriber * subscribers.receiver_count() as u32;
        let byte_delay = interval.per_kibibyte.mul_f64(released_bytes as f64 / 1024.0);
        next_wakeup = Instant::now() + subscriber_delay.max(byte_delay).min(interval.max);
    }
}

/// Decides when one subscription sends its next batch.
struct Release {
    released_lsn: watch::Receiver<Lsn>,
    committed_lsn: watch::Receiver<Lsn>,
    /// When the subscriber's last signal of demand expires.
    demand_expiry: watch::Receiver<Instant>,
}

impl Release {
    /// Waits until records after `position` are released, or are committed during demand. Cancel safe.
    async fn wait_for_records(&mut self, position: Lsn) {
        loop {
            let has_demand = Instant::now() < *self.demand_expiry.borrow_and_update();
            if position < *self.released_lsn.borrow_and_update()
                || (has_demand && position < *self.committed_lsn.borrow_and_update())
            {
                return;
            }
            tokio::select! {
                biased;
                Ok(()) = self.released_lsn.changed() => {}
                Ok(()) = self.committed_lsn.changed(), if has_demand => {}
                Ok(()) = self.demand_expiry.changed() => {}
            }
        }
    }
}

fn describe_behind(shared: &Shared) -> Error {
    Error::Unavailable(format!("{} is behind the leader or has none", shared.name))
}

/// Waits briefly for the commit of an LSN that the caller knows to be durable.
pub(super) async fn wait_for_lsn(shared: &Shared, lsn: Lsn) -> Result<()> {
    let mut committed_lsn = shared.committed_lsn.subscribe();
    match timeout(HEARTBEAT_INTERVAL, committed_lsn.wait_for(|end_lsn| *end_lsn >= lsn)).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(describe_behind(shared)),
    }
}

pub(super) async fn serve_subscription(
    shared: Arc<Shared>,
    observation: ClientObservation,
    content: Content,
    position: Lsn,
    reports: PacketReader<LogRequest>,
    replies: Replies,
) -> Result<()> {
    let (demand, demand_expiry) = watch::channel(Instant::now());
    let log_share = match content {
        Content::Records => 1.0,
        Content::Shard(_) => 1.0 / f64::from(shared.cluster.shard_count),
    };
    // Flow control slows appends.
    let subscriber = (observation.is_trusted)
        .then(|| shared.flow_control.subscribers.add_subscriber(position, log_share));
    let batches =
        send_batches(shared.clone(), observation, content, position, demand_expiry, replies);
    tokio::select! {
        biased;
        outcome = batches => outcome,
        outcome = receive_reports(&shared, subscriber, reports, &demand) => outcome,
    }
}

/// Passes the client's reports to `subscriber`, and its signals to `demand`. A client may end them,
/// and still read.
async fn receive_reports(
    shared: &Shared,
    subscriber: Option<Arc<Subscriber>>,
    mut reports: PacketReader<LogRequest>,
    demand: &watch::Sender<Instant>,
) -> Result<()> {
    while let Ok((report, _)) = reports.read_short_packet().await {
        if report.has_demand {
            demand.send_replace(Instant::now() + DEMAND_DURATION);
        } else if let Some(subscriber) = &subscriber {
            let committed_lsn = *shared.committed_lsn.borrow();
            subscriber.record_report(Lsn(report.after_lsn), report.is_waiting, committed_lsn);
        }
    }
    std::future::pending().await
}

async fn send_batches(
    shared: Arc<Shared>,
    observation: ClientObservation,
    content: Content,
    mut position: Lsn,
    demand_expiry: watch::Receiver<Instant>,
    replies: Replies,
) -> Result<()> {
    let storage = shared.get_storage()?;
    let shard_count = shared.cluster.shard_count;
    let (released_lsn, first_heartbeat_delay) = match content {
        Content::Records => (shared.subscribers.subscribe(), FIRST_HEARTBEAT_DELAY),
        Content::Shard(Shard { index, count }) if count == shard_count && index < count => {
            (shared.shard_subscribers.subscribe(), HEARTBEAT_INTERVAL)
        }
        Content::Shard(Shard { index, count }) => {
            return Err(Error::Invalid(format!(
                "shard={index} of shard_count={count} does not exist: the cluster file of {} has \
                 shard_count={shard_count}",
                shared.name
            )));
        }
    };
    let committed_lsn = shared.committed_lsn.subscribe();
    let mut release = Release { released_lsn, committed_lsn, demand_expiry };
    let mut sent_epochs = SentEpochs::new(&observation);
    let mut send_batch = |(Lsn(after_lsn), Lsn(through_lsn), payload)| {
        // Read after the records, so that it has their epochs.
        let lineage = sent_epochs.take_update(&shared);
        let leader_id = shared.get_leader_id();
        replies.send_parts(
            LogInterval { after_lsn, through_lsn, lineage, leader_id, ..Default::default() },
            payload,
        )
    };
    let mut heartbeat_delay = None;
    loop {
        let is_at_end = storage.table.read().find_committed_index(position)?.is_none();
        // Only a node that is level with the leader may say that there is nothing new.
        if is_at_end && !shared.is_current() {
            return Err(describe_behind(&shared));
        }
        let create_heartbeat = move || (position, position, Payload::default());
        // The first heartbeat confirms that this node can serve the position.
        if heartbeat_delay.is_none() {
            send_batch(create_heartbeat()).await?;
        }
        let delay = *heartbeat_delay.get_or_insert(HEARTBEAT_INTERVAL);
        if timeout(delay, release.wait_for_records(position)).await.is_err() {
            send_batch(create_heartbeat()).await?;
            heartbeat_delay = Some(HEARTBEAT_INTERVAL);
            continue;
        }
        let mut read = std::pin::pin!(read_batch(&shared, &replies.account, content, position));
        let batch = loop {
            match timeout(delay, &mut read).await {
                Ok(batch) => break batch?,
                Err(_) => send_batch(create_heartbeat()).await?,
            }
        };
        (position, heartbeat_delay) = (batch.1, Some(first_heartbeat_delay));
        send_batch(batch).await?;
    }
}

/// Returns the bounds and the payload of an interval that covers the committed byte at `position`.
async fn read_batch(
    shared: &Arc<Shared>,
    account: &MemoryAccount,
    content: Content,
    position: Lsn,
) -> Result<(Lsn, Lsn, Payload)> {
    let Content::Shard(shard) = content else {
        let stream_count = shared.subscribers.receiver_count();
        let max_bytes = account.choose_part_bytes(MAX_BATCH_BYTES as usize, stream_count) as u64;
        let plan = shared.get_storage()?.plan_committed_read(position, max_bytes)?;
        let (start_lsn, end_lsn) = plan.get_interval();
        // Only a single entry exceeds `max_bytes`.
        if account.is_limited() && plan.payload_bytes > max_bytes && start_lsn == position {
            return Ok((position, end_lsn, stream_entry(shared, account, plan).await?));
        }
        let plan_bytes = plan.payload_bytes as usize;
        let read = read_records(shared.clone(), plan);
        let (batch, charge) = account.build_reply(plan_bytes, read, |_| plan_bytes).await?;
        return Ok((
            position,
            batch.end_lsn(),
            Payload::new(skip_records(batch, position)?, charge),
        ));
    };
    let first_entry = shared.get_storage()?.plan_committed_read(position, 0)?;
    if first_entry.payload_bytes >= MIN_SHARED_BYTES {
        let (after_lsn, through_lsn) = first_entry.get_interval();
        let payload = stream_shard(shared, account, first_entry, shard).await?;
        return Ok((after_lsn, through_lsn, payload));
    }
    let backlog_bytes = shared.committed_lsn.borrow().0.saturating_sub(position.0);
    let chunk_bytes = backlog_bytes.min(MAX_CHUNK_BYTES).max(first_entry.payload_bytes);
    let shared = shared.clone();
    let read = async move {
        ShardCache::read_batch(&shared, position, shard.index).await.map(ShardBatch::into_encoded)
    };
    let ((after_lsn, through_lsn, bytes), charge) =
        account.build_reply(chunk_bytes as usize, read, |(_, _, bytes)| bytes.len()).await?;
    Ok((after_lsn, through_lsn, Payload::new(bytes, charge)))
}

async fn read_records(shared: Arc<Shared>, plan: ReadPlan) -> Result<LogBatch> {
    if plan.is_in_memory() {
        return plan.read_batch();
    }
    shared.run_bulk(|_, _| plan.read_batch()).await
}

/// Reads a large entry while it is sent, so that it takes no turn that other subscribers would wait for.
async fn stream_entry(
    shared: &Arc<Shared>,
    account: &MemoryAccount,
    plan: ReadPlan,
) -> Result<Payload> {
    let part_bytes =
        account.choose_part_bytes(ENTRY_PART_BYTES, shared.subscribers.receiver_count());
    let charge = account.charge(part_bytes)?;
    let (shared, reader) = (shared.clone(), Box::new(EntryReader::new(&plan)));
    let entry_bytes = reader.count_remaining_bytes();
    drop(plan);
    let mut parts = stream::try_unfold(reader, move |reader| {
        read_entry_part(shared.clone(), reader, part_bytes).map_ok(Some)
    })
    .boxed();
    let first_part = parts.try_next().await?.unwrap_or_default();
    Ok(Payload { remainder: Some((entry_bytes - first_part.len(), parts)), first_part, charge })
}

async fn read_entry_part(
    shared: Arc<Shared>,
    mut reader: Box<EntryReader>,
    part_bytes: usize,
) -> Result<(Bytes, Box<EntryReader>)> {
    if let Some(part) = reader.read_memory_part(shared.get_storage()?, part_bytes)? {
        return Ok((part, reader));
    }
    let permit = ENTRY_PART_THREADS.acquire().await.expect("it is never closed");
    let read = shared.run_blocking(move |_, storage| {
        let _permit = permit;
        Ok((reader.read_disk_part(storage, part_bytes)?, reader))
    });
    read.await
}

/// Encodes the part of a large entry for `shard` while it is sent. Splitting it in advance would
/// double its memory.
async fn stream_shard(
    shared: &Arc<Shared>,
    account: &MemoryAccount,
    plan: ReadPlan,
    shard: Shard,
) -> Result<Payload> {
    let (shared, entry_bytes) = (shared.clone(), plan.payload_bytes as usize);
    let measure_payload = move |_: &_, _: &_| {
        let (batch, mut length) = (plan.read_batch()?, 0);
        ShardBatch::encode_in_chunks(&batch, shard, PART_BYTES, |chunk| {
            length += chunk.len();
            Ok(())
        })?;
        Ok((batch, length))
    };
    let read = async move { shared.run_bulk(measure_payload).await };
    let ((batch, length), charge) = account.build_reply(entry_bytes, read, |_| entry_bytes).await?;
    let (sender, mut parts) = mpsc::channel(1);
    // It mostly waits for the subscriber, so it does not count as a bulk thread.
    tokio::spawn(porthold_net::run_blocking(move || {
        ShardBatch::encode_in_chunks(&batch, shard, PART_BYTES, |chunk| {
            let sent = sender.blocking_send(Bytes::copy_from_slice(chunk));
            sent.map_err(|_| Error::Unavailable("the subscription has ended".into()))
        })
    }));
    let first_part = parts.recv().await.unwrap_or_default();
    let parts = ReceiverStream::new(parts).map(Ok).boxed();
    Ok(Payload { remainder: Some((length - first_part.len(), parts)), first_part, charge })
}

/// Returns the records of `batch` from `start_lsn`, which must be the start of one.
fn skip_records(batch: LogBatch, start_lsn: Lsn) -> Result<Bytes> {
    if !batch.list_start_lsns().any(|lsn| lsn == start_lsn) {
        return Err(Error::Invalid(format!("start_lsn={start_lsn} is inside a record")));
    }
    Ok(batch.bytes.slice((start_lsn.0 - batch.start_lsn.0) as usize..))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[tokio::test]
    async fn holds_commits_for_the_interval_after_the_first() {
        let interval =
            WakeupInterval { per_subscriber: Duration::ZERO, per_kibibyte: HOUR, max: HOUR };
        let [committed, released] = [0, 0].map(|lsn| watch::Sender::new(Lsn(lsn)));
        let mut task = std::pin::pin!(release_commits(committed.subscribe(), &released, interval));
        for lsn in [1024, 2048] {
            committed.send_replace(Lsn(lsn));
            assert!(futures::poll!(&mut task).is_pending());
            assert_eq!(*released.borrow(), Lsn(1024), "after lsn={lsn}");
        }
    }

    #[test]
    fn sends_unreleased_commits_only_during_demand() {
        let [committed, released] = [20, 10].map(|lsn| watch::Sender::new(Lsn(lsn)));
        let demand = watch::Sender::new(Instant::now());
        let mut release = Release {
            released_lsn: released.subscribe(),
            committed_lsn: committed.subscribe(),
            demand_expiry: demand.subscribe(),
        };
        let mut is_ready = |lsn| release.wait_for_records(Lsn(lsn)).now_or_never().is_some();
        assert!(is_ready(0));
        assert!(!is_ready(10));
        demand.send_replace(Instant::now() + HOUR);
        assert!(is_ready(10));
        // A follower may learn of the demand before it learns of the commit.
        assert!(!is_ready(20));
        committed.send_replace(Lsn(30));
        assert!(is_ready(20));
        demand.send_replace(Instant::now());
        assert!(!is_ready(20));
    }
}
