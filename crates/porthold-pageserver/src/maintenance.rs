//! Background work on a store: flushing, merging, scrubbing and reporting what is durable.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_config::Role;
use porthold_server::{run_in_time_slices, yield_cpu_if_due};
use tokio::time::{sleep, timeout};

use crate::state::{Shared, run_blocking};
use crate::store::{IoMode, Store};

/// The durable LSN trails the applied LSN by up to this long, as does a restarted node.
const MAX_FLUSH_INTERVAL: Duration = Duration::from_secs(2);
/// Also how often the merge policy is consulted when nothing is flushed, as the horizon moves.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A scrub reads about 1 MiB at each step, so 20 MiB a second.
const SCRUB_STEP_BLOCKS: usize = 512;
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(50);
const SCRUB_INTERVAL: Duration = Duration::from_hours(24);

/// Maintains `store` until the future is dropped. Work on a thread ends when the store is closed.
pub(crate) async fn maintain_store(shared: &Shared, store: &Arc<Store>) -> Infallible {
    // With two mergers, small runs do not pile up behind a merge of the whole shard.
    tokio::select! {
        never = flush_memtables(shared, store) => never,
        never = merge_runs(shared, store) => never,
        never = merge_runs(shared, store) => never,
        never = scrub_runs(store) => never,
    }
}

/// Reports the durable LSN even when it is unchanged or lower than before: a log node may have
/// restarted, and it must hold its records for a copy that lost its disk.
pub(crate) async fn report_durable_lsn(shared: Arc<Shared>) -> Infallible {
    loop {
        shared.log.report_durable_position(&shared.name, shared.store.get().get_durable_position());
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
            tracing::error!(%error, "cannot flush a memtable");
            shared.failed_flush_count.fetch_add(1, Relaxed);
            sleep(RETRY_INTERVAL).await;
            continue;
        }
        shared.failed_flush_count.store(0, Relaxed);
        shared.publish_progress();
        shared.run_flushed.notify_one();
    }
}

async fn merge_runs(shared: &Shared, store: &Arc<Store>) -> Infallible {
    loop {
        let store = store.clone();
        match run_blocking(move || run_in_time_slices(|| store.merge())).await {
            Ok(true) => {}
            Ok(false) => drop(timeout(RETRY_INTERVAL, shared.run_flushed.notified()).await),
            Err(error) => {
                tracing::error!(%error, "cannot merge runs");
                sleep(10 * RETRY_INTERVAL).await;
            }
        }
    }
}

/// Reads every block, so that damage is repaired while the other copy is still intact. A failed
/// block marks its run, which the supervisor notices.
async fn scrub_runs(store: &Store) -> Infallible {
    loop {
        let runs = store.list_runs().into_iter();
        let runs: Vec<_> = runs.map(|run| (Arc::downgrade(&run), run.count_blocks())).collect();
        for (run, block_count) in runs {
            for first_block in (0..block_count).step_by(SCRUB_STEP_BLOCKS) {
                // A run that is gone was verified by the merge that replaced it.
                let Some(run) = run.upgrade() else { break };
                let mut blocks = first_block..block_count.min(first_block + SCRUB_STEP_BLOCKS);
                let mut buffer = Vec::new();
                let verify_block = move |block| {
                    yield_cpu_if_due();
                    run.read_block(block, IoMode::Blocking, &mut buffer).is_ok()
                };
                run_blocking(move || run_in_time_slices(|| blocks.all(verify_block))).await;
                sleep(SCRUB_STEP_INTERVAL).await;
            }
        }
        sleep(SCRUB_INTERVAL).await;
    }
}
