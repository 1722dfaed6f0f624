//! Moves the store over changes that the cache did not apply, after a restart or a skip.
//!
//! It replays the log, which keeps every page. If that fails or delays commits, it drops the pages in
//! the log's page sets. Failing that too, it drops every page. Nothing is served meanwhile.

use std::time::Duration;

use futures::StreamExt;
use porthold_core::{Change, Deadline, Error, Lineage, LogBatch, LogPosition, Lsn, Record, Result};
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Context;
use super::removal::{advance_store, remove_pages, remove_ranges};
use crate::metrics::Counter;

/// The changes after which replay lets spills catch up.
const CHUNK_CHANGE_COUNT: usize = 2048;
const BUFFERED_BATCH_COUNT: usize = 8;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A disk that frees no memory for this long is not waited for, and changed pages are dropped.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
const PAGE_SET_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Replay measures the log's rate each time that it has waited this long for records.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// Below this rate, the log's link may be full.
const MIN_BYTES_PER_SECOND: f64 = 8e6;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Moves the store towards `target`, which is in `lineage` as its position is. It may stop early.
pub(super) async fn catch_up(context: &Context, target: LogPosition, lineage: &Lineage) {
    let started_at = Instant::now();
    let start_lsn = context.lock_store().get_position().lsn;
    if context.lock_store().count_pages() == 0 {
        return context.lock_store().advance_position(Vec::new(), &[], target);
    }
    let log_bytes = lineage.gaps().count_log_bytes(start_lsn, target.lsn);
    if log_bytes <= context.shared.config.max_replay_bytes {
        match replay_log(context, target.lsn, lineage).await {
            Ok(()) => {
                let elapsed = started_at.elapsed();
                return tracing::info!(log_bytes, ?elapsed, "the SSD tier replayed the log");
            }
            Err(error) => tracing::info!(%error, "the SSD tier cannot replay the log"),
        }
    }
    match remove_changed_pages(context, target.lsn).await {
        Ok(()) => context.lock_store().advance_position(Vec::new(), &[], target),
        Err(error @ (Error::TooOld { .. } | Error::Unsupported(_) | Error::Diverged(_))) => {
            tracing::warn!(%error, "the log cannot prove which pages of the SSD tier changed");
            context.lock_store().clear();
        }
        Err(_) => sleep(RETRY_DELAY).await,
    }
}

async fn replay_log(context: &Context, through_lsn: Lsn, lineage: &Lineage) -> Result<()> {
    let start_lsn = context.lock_store().get_position().lsn;
    let (sender, mut receiver) = mpsc::channel(BUFFERED_BATCH_COUNT);
    let log = context.log.clone();
    let _subscription = AbortOnDropHandle::new(context.log_runtime.spawn(async move {
        let mut batches = log.subscribe(start_lsn);
        while let Some(batch) = batches.next().await
            && sender.send(batch).await.is_ok()
        {}
    }));
    let mut rate = ReceiveRate::default();
    while context.lock_store().get_position().lsn < through_lsn {
        let batch = receive_batch(context, &mut receiver, &mut rate).await?;
        if context.shared.update_inbox(|inbox| inbox.must_clear()) {
            break;
        }
        replay_batch(context, &batch, through_lsn, lineage).await?;
        context.shared.counters.add(Counter::ReplayedBytes, batch.bytes.len() as u64);
    }
    Ok(())
}

/// The bytes that replay has received since the last measurement, and how long it waited for them.
#[derive(Default)]
struct ReceiveRate {
    received_bytes: usize,
    wait_time: Duration,
}

/// Fails if records arrive slowly while the log's commits are late: a cache must not delay those.
async fn receive_batch(
    context: &Context,
    receiver: &mut mpsc::Receiver<Result<LogBatch>>,
    rate: &mut ReceiveRate,
) -> Result<LogBatch> {
    loop {
        if rate.wait_time >= RATE_INTERVAL {
            let ReceiveRate { received_bytes, wait_time } = std::mem::take(rate);
            let bytes_per_second = received_bytes as f64 / wait_time.as_secs_f64();
            if bytes_per_second < MIN_BYTES_PER_SECOND && is_log_congested(context).await {
                return Err(Error::Unavailable(format!(
                    "the log is congested, and sends bytes_per_second={bytes_per_second:.0}"
                )));
            }
        }
        let started_at = Instant::now();
        let outcome = timeout(RATE_INTERVAL, receiver.recv()).await;
        rate.wait_time += started_at.elapsed();
        if let Ok(batch) = outcome {
            let ended = || Err(Error::Unavailable("the log subscription ended".into()));
            let batch = batch.unwrap_or_else(ended)?;
            rate.received_bytes += batch.bytes.len();
            return Ok(batch);
        }
    }
}

/// Asks the log itself, since a relayed status omits the signal.
async fn is_log_congested(context: &Context) -> bool {
    let log = context.log.clone();
    let read = AbortOnDropHandle::new(context.log_runtime.spawn(async move {
        log.read_status(Deadline::now() + STATUS_TIMEOUT).await.is_ok() && log.is_congested()
    }));
    read.await.unwrap_or(false)
}

/// Applies the records of `batch` that end at or below `through_lsn`.
async fn replay_batch(
    context: &Context,
    batch: &LogBatch,
    through_lsn: Lsn,
    lineage: &Lineage,
) -> Result<()> {
    let store_lsn = context.lock_store().get_position().lsn;
    if batch.start_lsn != store_lsn {
        return Err(Error::Corrupt(format!(
            "log batch starts at {}, expected {store_lsn}",
            batch.start_lsn
        )));
    }
    let mut changes: Vec<Change<'_>> = Vec::new();
    let mut records = batch.records().peekable();
    while let Some((lsn, record)) = records.next().transpose()? {
        // If `through_lsn` is inside this record, the cache applies it.
        if let Record::Commit(commit) = record
            && lsn <= through_lsn
        {
            changes.extend(commit.changes(lsn));
        }
        let is_last = lsn >= through_lsn || records.peek().is_none();
        if is_last || changes.len() >= CHUNK_CHANGE_COUNT {
            let lsn = lsn.min(through_lsn);
            let position = LogPosition { epoch_id: lineage.find_epoch_id(lsn)?, lsn };
            advance_store(context, Vec::new(), &changes, position).await;
            changes.clear();
            wait_for_writers(context).await;
        }
        if is_last {
            break;
        }
    }
    Ok(())
}

async fn wait_for_writers(context: &Context) {
    context.report_change();
    yield_now().await;
    let wait = async {
        while context.lock_store().is_backlogged() {
            sleep(BACKLOG_POLL_INTERVAL).await;
            context.report_change();
        }
    };
    _ = timeout(BACKLOG_TIMEOUT, wait).await;
}

/// Removes every page that may have changed between the store's position and `through_lsn`.
async fn remove_changed_pages(context: &Context, mut through_lsn: Lsn) -> Result<()> {
    let after_lsn = context.lock_store().get_position().lsn;
    while through_lsn > after_lsn {
        let log = context.log.clone();
        let read = AbortOnDropHandle::new(context.log_runtime.spawn(async move {
            let deadline = Deadline::now() + PAGE_SET_TIMEOUT;
            log.read_compact_changed_pages(after_lsn, through_lsn, deadline).await
        }));
        let set = read.await.map_err(|error| Error::Unavailable(error.to_string()))??;
        if set.through_lsn != through_lsn || set.after_lsn >= through_lsn {
            return Err(Error::Corrupt(format!(
                "the page set of ({}, {}] does not end at through_lsn={through_lsn}",
                set.after_lsn, set.through_lsn
            )));
        }
        remove_pages(context, set.pages.iter()).await;
        remove_ranges(context, &set.discards).await;
        context.shared.counters.increment(Counter::PageSets);
        through_lsn = set.after_lsn;
    }
    Ok(())
}
