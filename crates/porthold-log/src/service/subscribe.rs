//! Streams committed records, or one shard's part of them, from any node.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use porthold_core::{Error, LogBatch, Lsn, Result, Shard, ShardBatch};
use porthold_net::Timer;
use porthold_protocol::log_codec::PacketReader;
use porthold_protocol::wire::{LogInterval, LogRequest};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::history::SentEpochs;
use super::replies::{HEARTBEAT_INTERVAL, Payload, Replies};
use super::shard_cache::ShardCache;
use crate::observations::ClientObservation;
use crate::shared::Shared;
use crate::storage::{MIN_SHARED_BYTES, ReadPlan};

/// A subscriber applies only whole batches, and receives a partial one again if it changes its node.
const MAX_BATCH_BYTES: u64 = 64 << 10;
/// The parts in which a large entry is encoded for a shard.
const PART_BYTES: usize = 512 << 10;
/// The first heartbeat after records comes early, so that a busy subscriber can tell an idle log
/// from a lost node within milliseconds.
const FIRST_HEARTBEAT_DELAY: Duration = Duration::from_millis(10);

/// The least time between two wakeups. The first commit after an idle period never waits.
#[derive(Clone, Copy)]
struct WakeupInterval {
    per_subscriber: Duration,
    /// For each KiB of records that the last wakeup released. It does not delay awaited records.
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
        let (commits, awaited_lsn) =
            (shared.committed_lsn.subscribe(), shared.awaited_lsn.subscribe());
        release_commits(commits, awaited_lsn, subscribers, interval)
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
    mut awaited_lsn: watch::Receiver<Lsn>,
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
    let (mut earliest_wakeup, mut next_wakeup) = (Instant::now(), Instant::now());
    while commits.changed().await.is_ok() {
        poll_fn(|context| timer.poll_until(context, earliest_wakeup)).await;
        let released_lsn = *subscribers.borrow();
        tokio::select! {
            biased;
            _ = awaited_lsn.wait_for(|lsn| *lsn > released_lsn) => {}
            () = poll_fn(|context| timer.poll_until(context, next_wakeup)) => {}
        }
        let end_lsn = *commits.borrow_and_update();
        let released_bytes = end_lsn.0.saturating_sub(subscribers.send_replace(end_lsn).0);
        [earliest_wakeup, next_wakeup] = [
            interval.per_subscriber * subscribers.receiver_count() as u32,
            interval.per_kibibyte.mul_f64(released_bytes as f64 / 1024.0),
        ]
        .map(|delay| Instant::now() + delay.min(interval.max));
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
    tokio::select! {
        biased;
        outcome = send_batches(shared.clone(), observation, content, position, replies) => outcome,
        outcome = receive_reports(&shared, content, position, reports) => outcome,
    }
}

/// Passes the subscriber's reports to flow control. A subscriber may end them, and still read.
async fn receive_reports(
    shared: &Shared,
    content: Content,
    start_lsn: Lsn,
    mut reports: PacketReader<LogRequest>,
) -> Result<()> {
    let log_share = match content {
        Content::Records => 1.0,
        Content::Shard(_) => 1.0 / f64::from(shared.cluster.shard_count),
    };
    let subscriber = shared.flow_control.subscribers.add_subscriber(start_lsn, log_share);
    while let Ok(Some((report, _))) = reports.read_fragment().await {
        let committed_lsn = *shared.committed_lsn.borrow();
        subscriber.record_report(Lsn(report.after_lsn), report.is_waiting, committed_lsn);
    }
    std::future::pending().await
}

async fn send_batches(
    shared: Arc<Shared>,
    observation: ClientObservation,
    content: Content,
    mut position: Lsn,
    replies: Replies,
) -> Result<()> {
    let storage = shared.get_storage()?;
    let shard_count = shared.cluster.shard_count;
    let (mut released_lsn, first_heartbeat_delay) = match content {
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
        let is_released = position < *released_lsn.borrow_and_update();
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
        if !is_released {
            if timeout(delay, released_lsn.changed()).await.is_err() {
                send_batch(create_heartbeat()).await?;
                heartbeat_delay = Some(HEARTBEAT_INTERVAL);
            }
            continue;
        }
        let mut read = std::pin::pin!(read_batch(&shared, content, position));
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
    content: Content,
    position: Lsn,
) -> Result<(Lsn, Lsn, Payload)> {
    if let Content::Shard(shard) = content {
        let first_entry = shared.get_storage()?.plan_committed_read(position, 0)?;
        if first_entry.payload_bytes >= MIN_SHARED_BYTES {
            let (after_lsn, through_lsn) = first_entry.get_interval();
            return Ok((after_lsn, through_lsn, stream_shard(shared, first_entry, shard).await?));
        }
        let batch = ShardCache::read_batch(shared, position, shard.index).await?;
        let (after_lsn, through_lsn, bytes) = batch.into_encoded();
        return Ok((after_lsn, through_lsn, bytes.into()));
    }
    let plan = shared.get_storage()?.plan_committed_read(position, MAX_BATCH_BYTES)?;
    let batch = if plan.is_in_memory() {
        plan.read_batch()?
    } else {
        shared.run_bulk(|_, _| plan.read_batch()).await?
    };
    Ok((position, batch.end_lsn(), skip_records(batch, position)?.into()))
}

/// Encodes the part of a large entry for `shard` while it is sent. Splitting it in advance would
/// double its memory.
async fn stream_shard(shared: &Arc<Shared>, plan: ReadPlan, shard: Shard) -> Result<Payload> {
    let measure_payload = shared.run_bulk(move |_, _| {
        let (batch, mut length) = (plan.read_batch()?, 0);
        ShardBatch::encode_in_chunks(&batch, shard, PART_BYTES, |chunk| {
            length += chunk.len();
            Ok(())
        })?;
        Ok((batch, length))
    });
    let (batch, length) = measure_payload.await?;
    let (sender, mut parts) = mpsc::channel(1);
    // It mostly waits for the subscriber, so it does not count as a bulk thread.
    tokio::spawn(porthold_net::run_blocking(move || {
        ShardBatch::encode_in_chunks(&batch, shard, PART_BYTES, |chunk| {
            let sent = sender.blocking_send(Bytes::copy_from_slice(chunk));
            sent.map_err(|_| Error::Unavailable("the subscription has ended".into()))
        })
    }));
    let first_part = parts.recv().await.unwrap_or_default();
    Ok(Payload { remainder: Some((length - first_part.len(), parts)), first_part })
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
    use super::*;

    #[tokio::test]
    async fn holds_commits_for_the_interval_until_a_read_awaits_them() {
        let hour = Duration::from_secs(3600);
        let interval =
            WakeupInterval { per_subscriber: Duration::ZERO, per_kibibyte: hour, max: hour };
        let [committed, awaited, released] = [1024, 0, 0].map(|lsn| watch::Sender::new(Lsn(lsn)));
        let task = release_commits(committed.subscribe(), awaited.subscribe(), &released, interval);
        let mut task = std::pin::pin!(task);
        // A follower may learn that an LSN is awaited before it learns that it is committed.
        for (sender, lsn, expected_lsn) in [
            (&awaited, 1024, 1024),
            (&committed, 2048, 1024),
            (&awaited, 3072, 2048),
            (&committed, 3072, 3072),
            (&committed, 4096, 3072),
        ] {
            sender.send_replace(Lsn(lsn));
            assert!(futures::poll!(&mut task).is_pending());
            assert_eq!(*released.borrow(), Lsn(expected_lsn), "after lsn={lsn}");
        }
    }
}
