//! Moves the store over changes that the cache did not apply, after a restart or a skip.
//!
//! It replays the log, which keeps every page. Failing that, it drops the pages in the log's page sets.
//! Failing that too, it drops every page. Nothing is served meanwhile.

use std::time::Duration;

use futures::StreamExt;
use porthold_core::{Change, Deadline, Error, Lineage, LogBatch, LogPosition, Lsn, Record, Result};
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Context;
use crate::metrics::Counter;

/// The changes after which replay lets spills catch up.
const CHUNK_CHANGE_COUNT: usize = 2048;
const BUFFERED_BATCH_COUNT: usize = 8;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A disk that frees no memory for this long is not waited for, and changed pages are dropped.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
const PAGE_SET_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);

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
    while context.lock_store().get_position().lsn < through_lsn {
        let ended = || Err(Error::Unavailable("the log subscription ended".into()));
        let batch = receiver.recv().await.unwrap_or_else(ended)?;
        if context.shared.update_inbox(|inbox| inbox.must_clear()) {
            break;
        }
        replay_batch(context, &batch, through_lsn, lineage).await?;
        context.shared.counters.add(Counter::ReplayedBytes, batch.bytes.len() as u64);
    }
    Ok(())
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
            context.lock_store().advance_position(Vec::new(), &changes, position);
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
        let mut store = context.lock_store();
        for page in set.pages.iter() {
            store.remove_page(page);
        }
        for &range in &set.discards {
            store.remove_range(range);
        }
        context.shared.counters.increment(Counter::PageSets);
        through_lsn = set.after_lsn;
    }
    Ok(())
}
