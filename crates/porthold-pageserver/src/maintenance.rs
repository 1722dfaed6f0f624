//! Background work on a store: flushing, merging, scrubbing and reporting what is durable.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_config::Role;
use porthold_core::LogPosition;
use porthold_server::run_in_time_slices;
use tokio::time::{sleep, timeout};

use crate::state::{Shared, run_blocking};
use crate::store::{HistoryState, Store};

/// The durable LSN trails the applied LSN by up to this long, as does a restarted node.
const MAX_FLUSH_INTERVAL: Duration = Duration::from_secs(2);
/// Also how often the merge policy is consulted when nothing is flushed, as the horizon moves.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A read that fails this many retries, [`RETRY_INTERVAL`] apart, counts as damage.
const READ_RETRY_COUNT: u32 = 10;
/// A scrub reads 1 to 4 MiB at each step, so 20 to 80 MiB a second.
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(50);
const SCRUB_INTERVAL: Duration = Duration::from_hours(24);

/// Maintains `store` until the future is dropped. Work on a thread ends when the store is closed.
pub(crate) async fn maintain_store(shared: &Shared, store: &Arc<Store>) -> Infallible {
    // With two mergers, small runs do not pile up behind a merge of the whole shard.
    tokio::select! {
        never = flush_memtables(shared, store) => never,
        never = merge_runs(shared, store) => never,
        never = merge_runs(shared, store) => never,
        never = free_full_disk(shared, store) => never,
        never = scrub_runs(store) => never,
        never = retry_failed_reads(store) => never,
    }
}

/// Reports the durable LSN even when it is unchanged or lower than before: a log node may have
/// restarted, and it must hold its records for a copy that lost its disk.
///
/// Runs count only once they are known to be of the log's history. Their position is sent in any
/// case, since it shows a recovering log whether its disks are old.
pub(crate) async fn report_durable_lsn(shared: Arc<Shared>) -> Infallible {
    loop {
        let store = shared.store.get();
        let position = store.get_durable_position();
        let is_verified = *store.history_state.lock() == HistoryState::Verified;
        drop(store);
        shared.log_client.iter().for_each(|client| client.observe_durable_position(position));
        let position = if is_verified { position } else { LogPosition::default() };
        shared.log.report_durable_position(&shared.name, position);
        sleep(REPORT_INTERVAL).await;
    }
}

/// Returns an interval that differs between nodes. Merges follow from the number of flushes, so with
/// equal intervals every node would start its largest merges at the same time.
fn choose_flush_interval(shared: &Shared) -> Duration {
    let list_nodes = || shared.cluster.list_nodes(Role::Page);
    let index = list_nodes().take_while(|node| node.name != shared.name).count() as u32;
    MAX_FLUSH_INTERVAL - MAX_FLUSH_INTERVAL / 4 * index / list_nodes().count() as u32
}

async fn flush_memtables(shared: &Shared, store: &Arc<Store>) -> Infallible {
    let interval = choose_flush_interval(shared);
    let mut flush_at = tokio::time::Instant::now() + interval;
    loop {
        while !store.has_frozen_memtable() && tokio::time::Instant::now() < flush_at {
            tokio::time::timeout_at(flush_at, shared.memtable_frozen.notified()).await.ok();
        }
        flush_at = tokio::time::Instant::now() + interval;
        let flushed_store = store.clone();
        // After a failure the memtable stays, the durable LSN stops, and a new file is written.
        if let Err(error) = run_blocking(move || run_in_time_slices(|| flushed_store.flush())).await
        {
            if store.get_flush_delay().is_none() || store.is_full() {
                tracing::error!(%error, "cannot flush a memtable");
                shared.failed_flush_count.fetch_add(1, Relaxed);
            }
            // The flush may have made a collection due.
            shared.run_flushed.notify_one();
            timeout(RETRY_INTERVAL, shared.runs_merged.notified()).await.ok();
            continue;
        }
        shared.failed_flush_count.store(0, Relaxed);
        shared.publish_progress();
        shared.run_flushed.notify_one();
    }
}

/// Waits until the runs are known to be of the log's history. Those of another one must not change.
pub(crate) async fn wait_for_verified_history(store: &Store) {
    let opened_lsn = store.get_progress().durable_lsn;
    // Ingest compares the histories too, and can precede the log's first status.
    while *store.history_state.lock() != HistoryState::Verified
        && store.get_progress().applied_lsn == opened_lsn
    {
        sleep(VERIFICATION_POLL_INTERVAL).await;
    }
}

async fn merge_runs(shared: &Shared, store: &Arc<Store>) -> Infallible {
    wait_for_verified_history(store).await;
    loop {
        let store = store.clone();
        match run_blocking(move || run_in_time_slices(|| store.merge())).await {
            Ok(true) => shared.runs_merged.notify_waiters(),
            Ok(false) => drop(timeout(RETRY_INTERVAL, shared.run_flushed.notified()).await),
            Err(error) => {
                tracing::error!(%error, "cannot merge runs");
                sleep(10 * RETRY_INTERVAL).await;
            }
        }
    }
}

/// Folds what fits on a disk that was filled past the reserve for a collection, as by another program.
async fn free_full_disk(shared: &Shared, store: &Arc<Store>) -> Infallible {
    wait_for_verified_history(store).await;
    loop {
        sleep(RETRY_INTERVAL).await;
        if !shared.has_write_failure() {
            continue;
        }
        let (store, started_at) = (store.clone(), tokio::time::Instant::now());
        match run_blocking(move || run_in_time_slices(|| store.collect_in_steps())).await {
            Ok(true) => shared.runs_merged.notify_waiters(),
            // The search reads blocks, so it gets a tenth of the time.
            Ok(false) => sleep(9 * started_at.elapsed()).await,
            Err(error) => tracing::error!(%error, "cannot fold expired runs"),
        }
    }
}

/// Reads every run from the device, so that damage is repaired while the other copy is still
/// intact. A failed block marks its run, which the supervisor notices.
async fn scrub_runs(store: &Arc<Store>) -> Infallible {
    // Without a damaged run, the earlier ones may match the log, which would then replace the later ones.
    wait_for_verified_history(store).await;
    loop {
        let runs: Vec<_> = store.list_runs().iter().map(Arc::downgrade).collect();
        for run in runs {
            // A run that is gone was verified by the merge that replaced it.
            if let (Some(run), store) = (run.upgrade(), store.clone()) {
                run_blocking(move || store.verify_index(&run)).await.ok();
            }
            let mut block = 0;
            while let Some(run) = run.upgrade().filter(|run| block < run.count_blocks()) {
                match run_blocking(move || run.verify_blocks(block)).await {
                    Ok(next_block) => block = next_block,
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
                sleep(SCRUB_STEP_INTERVAL).await;
            }
        }
        sleep(SCRUB_INTERVAL).await;
    }
}

/// Reads every run from the device without pauses, and fails at the first damage.
pub(crate) fn verify_runs(store: &Store) -> porthold_core::Result<()> {
    store.list_runs().iter().try_for_each(|run| {
        store.verify_index(run)?;
        run.verify_all_blocks()
    })
}

/// Distinguishes a bad sector, whose run must be rebuilt, from an interruption of the storage.
async fn retry_failed_reads(store: &Store) -> Infallible {
    loop {
        sleep(RETRY_INTERVAL).await;
        let failed_run = store.list_runs().into_iter().find(|run| run.has_failed_read());
        let Some(run) = failed_run else { continue };
        for attempt in 1..=READ_RETRY_COUNT {
            let retried_run = run.clone();
            let Err(error) = run_blocking(move || retried_run.retry_failed_read()).await else {
                break;
            };
            tracing::warn!(%error, attempt, "cannot read a run");
            if attempt == READ_RETRY_COUNT {
                run.mark_damaged(error);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
