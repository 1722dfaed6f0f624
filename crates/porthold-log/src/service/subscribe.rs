//! Streams committed records from any node.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use porthold_core::{Error, LogBatch, Lsn, Result};
use porthold_net::Timer;
use porthold_protocol::wire::LogInterval;
use tokio::time::timeout;

use super::history::SentEpochs;
use super::replies::{HEARTBEAT_INTERVAL, Replies};
use crate::shared::Shared;

const MAX_BATCH_BYTES: u64 = 512 << 10;
/// The first heartbeat after records comes early, so that a busy subscriber can tell an idle log
/// from a lost node within milliseconds.
const FIRST_HEARTBEAT_DELAY: Duration = Duration::from_millis(10);
/// The least time between two wakeups, for each subscriber. A message costs about this much
/// processor time, so fan-out takes at most about one core, and a lone subscriber never waits.
const WAKEUP_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(50);
const MAX_WAKEUP_INTERVAL: Duration = Duration::from_millis(2);

/// Tells the subscriptions of new commits until the node stops.
pub(crate) async fn wake_subscribers(shared: &Shared) -> Result<()> {
    let mut timer = loop {
        match Timer::new() {
            Ok(timer) => break timer,
            Err(error) => tracing::warn!(%error, "waiting for a free file descriptor"),
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    };
    let mut commits = shared.committed_lsn.subscribe();
    let mut next_wakeup = Instant::now();
    while commits.changed().await.is_ok() {
        poll_fn(|context| timer.poll_until(context, next_wakeup)).await;
        commits.mark_unchanged();
        shared.subscribers.send_replace(());
        let interval = WAKEUP_INTERVAL_PER_SUBSCRIBER * shared.subscribers.receiver_count() as u32;
        next_wakeup = Instant::now() + interval.min(MAX_WAKEUP_INTERVAL);
    }
    Ok(())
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
    mut position: Lsn,
    replies: Replies,
) -> Result<()> {
    let storage = shared.get_storage()?;
    let mut wakeups = shared.subscribers.subscribe();
    let mut sent_epochs = SentEpochs::default();
    let mut send_batch = |Lsn(after_lsn), bytes: Bytes| {
        // Read after the records, so that it has their epochs.
        let lineage = sent_epochs.take_update(storage.table.read().get_committed());
        let through_lsn = after_lsn + bytes.len() as u64;
        replies.send(LogInterval { after_lsn, through_lsn, lineage, earlier_age: 0 }, bytes)
    };
    let mut heartbeat_delay = None;
    loop {
        wakeups.mark_unchanged();
        let plan = storage.plan_log_read(position, MAX_BATCH_BYTES)?;
        // Only a node that is level with the leader may say that there is nothing new.
        if plan.is_none() && !shared.is_current() {
            return Err(describe_behind(&shared));
        }
        // The first heartbeat confirms that this node can serve the position.
        if heartbeat_delay.is_none() {
            send_batch(position, Bytes::new()).await?;
        }
        let delay = *heartbeat_delay.get_or_insert(HEARTBEAT_INTERVAL);
        let Some(plan) = plan else {
            if timeout(delay, wakeups.changed()).await.is_err() {
                send_batch(position, Bytes::new()).await?;
                heartbeat_delay = Some(HEARTBEAT_INTERVAL);
            }
            continue;
        };
        let batch = if plan.is_in_memory() {
            plan.read_batch()?
        } else {
            let mut read = std::pin::pin!(shared.run_blocking(|_, _| plan.read_batch()));
            loop {
                match timeout(delay, &mut read).await {
                    Ok(batch) => break batch?,
                    Err(_) => send_batch(position, Bytes::new()).await?,
                }
            }
        };
        let end_lsn = batch.end_lsn();
        send_batch(position, skip_records(batch, position)?).await?;
        (position, heartbeat_delay) = (end_lsn, Some(FIRST_HEARTBEAT_DELAY));
    }
}

/// Returns the records of `batch` from `start_lsn`, which must be the start of one.
fn skip_records(batch: LogBatch, start_lsn: Lsn) -> Result<Bytes> {
    if !batch.list_start_lsns().any(|lsn| lsn == start_lsn) {
        return Err(Error::Invalid(format!("start_lsn={start_lsn} is inside a record")));
    }
    Ok(batch.bytes.slice((start_lsn.0 - batch.start_lsn.0) as usize..))
}
