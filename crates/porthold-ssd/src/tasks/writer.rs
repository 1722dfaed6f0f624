//! Writes images, record areas and the journal, at a pace that leaves the disk to reads.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Context;
use crate::budget::WritePurpose;
use crate::journal::{BlockAddress, SealedBlock, Superblock, encode_superblock};
use crate::layout::BLOCK_BYTES;
use crate::metrics::Counter;
use crate::store::{DiskWrite, SpillPlan};

/// Beside unpaced writes, the p99 of reads was ten times as high.
const MAX_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
/// The time's worth of writes that may start at once. Timers are no finer.
const BURST_DURATION: Duration = Duration::from_millis(4);
const MAX_SPILL_COUNT: usize = 8;
/// The journal intervals for which a few images wait for more, and between two syncs.
const PARTIAL_WRITE_INTERVAL_COUNT: u32 = 10;
const SYNC_INTERVAL_COUNT: u32 = 20;
/// How long no page is admitted after a write failed.
const FAILURE_DELAY: Duration = Duration::from_secs(1);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct WriteState {
    /// When the writes so far would have ended at the maximum rate.
    paced_until: Instant,
    has_failed: bool,
    has_unsynced_writes: bool,
    is_flushing: bool,
}

impl WriteState {
    pub fn new(now: Instant) -> Self {
        Self { paced_until: now, has_failed: false, has_unsynced_writes: false, is_flushing: false }
    }
}

/// Returns whether the write succeeded.
async fn write_paced(context: &Context, write: DiskWrite) -> bool {
    let byte_count: usize = write.parts.iter().map(Bytes::len).sum();
    let now = Instant::now();
    let start_at = {
        let mut state = context.write_state.lock();
        let start_at = state.paced_until.max(now);
        state.paced_until =
            start_at + Duration::from_secs_f64(byte_count as f64 / MAX_BYTES_PER_SECOND);
        start_at
    };
    if start_at > now + BURST_DURATION {
        sleep_until(start_at - BURST_DURATION).await;
    }
    write_now(context, write).await
}

/// Returns whether the write succeeded.
async fn write_now(context: &Context, write: DiskWrite) -> bool {
    let byte_count: usize = write.parts.iter().map(Bytes::len).sum();
    let result = context.disk.write_bytes(write.offset, write.parts).await;
    let counters = &context.shared.counters;
    let mut state = context.write_state.lock();
    match &result {
        Ok(()) => {
            counters.add(Counter::WrittenBytes, byte_count.next_multiple_of(BLOCK_BYTES) as u64);
            state.has_unsynced_writes = true;
        }
        Err(error) => {
            counters.increment(Counter::FailedWrites);
            if !state.has_failed {
                tracing::warn!(%error, offset = write.offset, "cannot write to the SSD tier");
            }
        }
    }
    state.has_failed = result.is_err();
    result.is_ok()
}

pub(super) async fn write_images(context: Arc<Context>) {
    let partial_write_delay = context.shared.config.journal_interval * PARTIAL_WRITE_INTERVAL_COUNT;
    let mut written_at = Instant::now();
    loop {
        let allows_partial =
            context.write_state.lock().is_flushing || written_at.elapsed() >= partial_write_delay;
        let plan = context.lock_store().plan_image_write(allows_partial);
        let Some((id, write)) = plan else {
            if context.lock_store().has_unwritten_images() {
                _ = timeout(partial_write_delay, context.has_writes.notified()).await;
            } else {
                context.has_writes.notified().await;
                written_at = Instant::now();
            }
            continue;
        };
        let is_written = write_paced(&context, write).await;
        context.lock_store().finish_image_write(id, is_written);
        written_at = Instant::now();
        if !is_written {
            context.lock_store().suspend_admission(true);
            sleep(FAILURE_DELAY).await;
            context.lock_store().suspend_admission(false);
        }
    }
}

pub(super) async fn spill_records(context: Arc<Context>) {
    let mut spills = FuturesUnordered::new();
    loop {
        while spills.len() < MAX_SPILL_COUNT
            && let Some(plan) = context.lock_store().plan_spill()
        {
            spills.push(spill_segment(&context, plan));
        }
        tokio::select! {
            biased;
            Some(()) = spills.next() => {}
            () = context.has_writes.notified() => {}
        }
    }
}

async fn spill_segment(context: &Context, plan: SpillPlan) {
    let old_area = context.read_extent(plan.old_area.clone()).await.unwrap_or_default();
    let write = context.lock_store().merge_records(&plan, &old_area);
    drop(old_area);
    if let Some(write) = write {
        write_paced(context, write).await;
    }
    context.lock_store().finish_spill(plan);
}

pub(super) async fn write_journal(
    context: Arc<Context>,
    mut flushes: mpsc::Receiver<oneshot::Sender<()>>,
) {
    let interval = context.shared.config.journal_interval;
    let mut saved_start = None;
    let mut synced_at = Instant::now();
    loop {
        let flush = match wait_for_flush(&context, &mut flushes, interval).await {
            Ok(None) => return,
            Ok(flush) => flush,
            Err(_) => None,
        };
        if flush.is_some() {
            wait_for_other_writes(&context).await;
        }
        let should_sync = flush.is_some() || synced_at.elapsed() >= interval * SYNC_INTERVAL_COUNT;
        let start = {
            let mut store = context.lock_store();
            store.budget.refill_tokens(Instant::now());
            store.seal_block(should_sync);
            if flush.is_some() {
                store.update_journal_start();
            }
            store.get_journal_start()
        };
        write_blocks(&context).await;
        let is_budget_due = should_sync && context.lock_store().budget.is_save_due();
        if let Some(start) = start
            && (saved_start != Some(start) || is_budget_due)
            && write_superblock(&context, start).await
        {
            saved_start = Some(start);
        }
        // The sweep continues while the cache is idle.
        context.report_change();
        if should_sync {
            if std::mem::take(&mut context.write_state.lock().has_unsynced_writes) {
                // After a failure, reads detect what was lost.
                _ = context.disk.sync_writes().await;
            }
            synced_at = Instant::now();
        }
        if let Some(flush) = flush {
            _ = flush.send(());
        }
    }
}

/// Waits up to `interval` for a request to flush. Meanwhile it writes each block that fills, because a
/// catch-up fills the queue in a fraction of `interval`, and then waits for it.
async fn wait_for_flush(
    context: &Context,
    flushes: &mut mpsc::Receiver<oneshot::Sender<()>>,
    interval: Duration,
) -> Result<Option<oneshot::Sender<()>>, Elapsed> {
    let deadline = Instant::now() + interval;
    loop {
        tokio::select! {
            biased;
            result = timeout_at(deadline, flushes.recv()) => return result,
            () = context.has_writes.notified() => write_blocks(context).await,
        }
    }
}

/// Waits until the follower has taken the cache's last events, and their images are written.
async fn wait_for_other_writes(context: &Context) {
    context.write_state.lock().is_flushing = true;
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    loop {
        context.has_writes.notify_waiters();
        sleep(FLUSH_POLL_INTERVAL).await;
        let has_candidates = context.shared.update_inbox(|inbox| inbox.has_candidates());
        let store = context.lock_store();
        if !(has_candidates || store.has_unwritten_images() || store.has_spills())
            || Instant::now() >= deadline
        {
            break;
        }
    }
    context.write_state.lock().is_flushing = false;
}

async fn write_blocks(context: &Context) {
    loop {
        let Some(SealedBlock { offset, mut bytes }) = context.lock_store().journal.pop_block()
        else {
            return;
        };
        for (offset, length) in context.shared.layout.locate_journal_bytes(offset, bytes.len()) {
            if !write_now(context, DiskWrite { offset, parts: vec![bytes.split_to(length)] }).await
            {
                context.lock_store().journal.break_chain();
                return sleep(FAILURE_DELAY).await;
            }
        }
    }
}

async fn write_superblock(context: &Context, journal_start: BlockAddress) -> bool {
    let spent_bytes = {
        let budget = &mut context.lock_store().budget;
        if !budget.allows_write(WritePurpose::Journal, 2 * BLOCK_BYTES) {
            return false;
        }
        budget.charge_write(2 * BLOCK_BYTES);
        budget.mark_saved();
        budget.get_spent_bytes()
    };
    let superblock = Bytes::from(encode_superblock(
        context.shared.config.database,
        &context.shared.layout,
        &Superblock { journal_start, spent_bytes },
    ));
    if context.disk.write_budget(superblock.clone()).await.is_ok() {
        context.shared.counters.add(Counter::WrittenBytes, BLOCK_BYTES as u64);
    }
    write_now(context, DiskWrite { offset: 0, parts: vec![superblock] }).await
}
