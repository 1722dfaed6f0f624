//! Applies the shard's part of the log to the store, as far as injected lag allows.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use porthold_client::{ReceivedBatch, SpilledBatch};
use porthold_core::{Error, Lsn, Result, Shard, ShardBatch};
use porthold_server::run_in_time_slices;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::state::{Shared, run_blocking};
use crate::store::{Applied, Store};

/// A batch up to this size takes about 100 us, and is applied without a hand-over to a thread.
const MAX_INLINE_BATCH_BYTES: usize = 32 << 10;
const BACKPRESSURE_INTERVAL: Duration = Duration::from_millis(2);
/// How often a node that holds its lag asks for the log's end.
const HOLD_INTERVAL: Duration = Duration::from_millis(25);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(200);
/// The resolution of the grace period.
const HORIZON_INTERVAL: Duration = Duration::from_millis(100);

/// How far ingest may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IngestMode {
    Follow,
    Stop,
    /// Stays at least this many bytes behind the log's end.
    HoldLag(u64),
}

/// A batch, the LSN to stop at, and where the outcome goes.
type IngestJob = (ShardBatch, Lsn, oneshot::Sender<Result<Applied>>);

pub(crate) struct Follower {
    shared: Arc<Shared>,
    store: Arc<Store>,
    /// Large batches go to one thread, which ends with this sender. An allocator keeps freed memory
    /// with the thread that allocated it, so each thread of a pool would retain memtables.
    ingest_jobs: mpsc::Sender<IngestJob>,
    /// The highest end of the log that was read to hold a lag.
    log_end_lsn: Lsn,
    /// Horizons that were applied.
    pending_horizons: PendingHorizons,
}

impl Follower {
    pub async fn start(shared: Arc<Shared>, store: Arc<Store>) -> Self {
        let (ingest_jobs, mut jobs) = mpsc::channel::<IngestJob>(1);
        let ingested_store = store.clone();
        let ingest_batches = move || {
            porthold_core::unpin_thread();
            while let Some((batch, limit_lsn, outcome)) = jobs.blocking_recv() {
                let applied = run_in_time_slices(|| ingested_store.apply_batch(&batch, limit_lsn));
                outcome.send(applied).ok();
            }
        };
        porthold_core::spawn_thread_with_retries("ingest", ingest_batches).await;
        Self {
            shared,
            store,
            ingest_jobs,
            log_end_lsn: Lsn(0),
            pending_horizons: PendingHorizons::default(),
        }
    }

    /// Follows the log until it no longer has the next record, then returns the log's start. Fails
    /// if the log has another history.
    pub async fn follow_log(mut self) -> Result<Lsn> {
        loop {
            match self.follow_subscription().await {
                Err(Error::TooOld { horizon, .. }) => return Ok(horizon),
                Err(error @ Error::Diverged(_)) => return Err(error),
                Err(error) => tracing::warn!(%error, "log subscription failed"),
            }
            sleep(RESUBSCRIBE_DELAY).await;
        }
    }

    fn subscribe_shard(&self) -> BoxStream<'static, Result<ReceivedBatch>> {
        let shard = Shard { index: self.shared.shard, count: self.shared.cluster.shard_count };
        let (store, start_lsn) = (self.store.clone(), self.store.get_progress().applied_lsn);
        let Some(client) = &self.shared.log_client else {
            let batches = self.shared.log.subscribe_shard(start_lsn, shard);
            return batches.map_ok(ReceivedBatch::Memory).boxed();
        };
        let create_file = move |size_bytes| store.create_spill_file(size_bytes);
        client.subscribe_shard_with_files(start_lsn, shard, Arc::new(create_file))
    }

    async fn follow_subscription(&mut self) -> Result<Infallible> {
        let mut batches = self.subscribe_shard();
        let mut horizon_interval = tokio::time::interval(HORIZON_INTERVAL);
        horizon_interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = horizon_interval.tick() => self.raise_horizon(),
                batch = batches.next(), if !self.store.exceeds_memory_limit() => {
                    let ended = || Error::Unavailable("the subscription ended".into());
                    match batch.ok_or_else(ended)?? {
                        ReceivedBatch::Memory(batch) => self.apply_batch(batch).await?,
                        ReceivedBatch::Spilled(batch) => self.apply_spilled_batch(batch).await?,
                    }
                }
            }
        }
    }

    /// Writes `batch` as a run. If that fails or lag is injected, it takes the path through memory.
    async fn apply_spilled_batch(&mut self, batch: SpilledBatch) -> Result<()> {
        self.store.follow_lineage(self.shared.log.get_lineage())?;
        self.wait_for_room().await;
        let is_following = *self.shared.ingest_mode.lock() == IngestMode::Follow;
        let store = self.store.clone();
        let write_run = move || {
            let outcome =
                is_following.then(|| run_in_time_slices(|| store.apply_spilled_batch(&batch)));
            match outcome {
                Some(Ok(applied)) => return Ok(ControlFlow::Break(applied)),
                Some(Err(error)) => tracing::warn!(%error, "cannot write a large batch as a run"),
                None => {}
            }
            batch.load_batch().map(ControlFlow::Continue)
        };
        match run_blocking(write_run).await? {
            ControlFlow::Continue(batch) => self.apply_batch(batch).await,
            ControlFlow::Break(applied) => {
                self.shared.publish_progress();
                self.shared.run_flushed.notify_one();
                self.defer_horizon(applied);
                Ok(())
            }
        }
    }

    async fn wait_for_room(&mut self) {
        while !self.store.has_room() {
            sleep(BACKPRESSURE_INTERVAL).await;
            self.raise_horizon();
        }
    }

    async fn apply_batch(&mut self, mut batch: ShardBatch) -> Result<()> {
        self.store.follow_lineage(self.shared.log.get_lineage())?;
        loop {
            self.wait_for_room().await;
            let mode = *self.shared.ingest_mode.lock();
            let limit_lsn = match mode {
                IngestMode::Follow => Lsn(u64::MAX),
                IngestMode::Stop => Lsn(0),
                IngestMode::HoldLag(bytes) => Lsn(self.log_end_lsn.0.saturating_sub(bytes)),
            };
            if limit_lsn > batch.after_lsn() {
                self.apply_prefix(&mut batch, limit_lsn).await?;
            }
            if batch.after_lsn() == batch.through_lsn() {
                return Ok(());
            }
            self.wait_for_higher_limit().await;
        }
    }

    /// Applies the records of `batch` through `limit_lsn`, and removes them from it.
    async fn apply_prefix(&mut self, batch: &mut ShardBatch, limit_lsn: Lsn) -> Result<()> {
        let applied = if batch.count_bytes() <= MAX_INLINE_BATCH_BYTES {
            tokio::task::consume_budget().await;
            self.store.apply_batch(batch, limit_lsn)
        } else {
            self.apply_on_thread(batch.clone(), limit_lsn).await
        };
        self.shared.publish_progress();
        if self.store.has_frozen_memtable() {
            self.shared.memtable_frozen.notify_one();
        }
        let applied = applied?;
        batch.skip_through(applied.lsn);
        self.defer_horizon(applied);
        Ok(())
    }

    fn defer_horizon(&mut self, applied: Applied) {
        if let Some(horizon) = applied.horizon {
            self.pending_horizons
                .defer_horizon(horizon, self.shared.cluster.settings.max_staleness);
        }
    }

    async fn apply_on_thread(&self, batch: ShardBatch, limit_lsn: Lsn) -> Result<Applied> {
        let (sender, outcome) = oneshot::channel();
        self.ingest_jobs.send((batch, limit_lsn, sender)).await.ok();
        outcome.await.expect("the ingest thread ends only by a panic")
    }

    async fn wait_for_higher_limit(&mut self) {
        sleep(HOLD_INTERVAL).await;
        self.raise_horizon();
        let is_holding = matches!(*self.shared.ingest_mode.lock(), IngestMode::HoldLag(_));
        if is_holding
            && let Ok(status) = self.shared.log.read_status(Instant::now() + STATUS_TIMEOUT).await
        {
            self.log_end_lsn = status.end_lsn;
        }
    }

    fn raise_horizon(&mut self) {
        if let Some(horizon) = self.pending_horizons.take_due_horizon() {
            self.store.raise_horizon(horizon);
        }
    }
}

/// Horizons, and when their grace period ends. Ascending.
#[derive(Default)]
pub(crate) struct PendingHorizons(VecDeque<(Instant, Lsn)>);

impl PendingHorizons {
    /// A compute serves for `max_staleness` without news of the log. Waiting twice that long lets
    /// every compute refuse an LSN before this node does (invariant 10).
    pub fn defer_horizon(&mut self, horizon: Lsn, max_staleness: Duration) {
        let due = Instant::now() + 2 * max_staleness;
        match self.0.back_mut() {
            Some((last_due, last_horizon)) if due <= *last_due => *last_horizon = horizon,
            _ => self.0.push_back((due + HORIZON_INTERVAL, horizon)),
        }
    }

    /// Removes the horizons whose grace period has ended, and returns the last.
    pub fn take_due_horizon(&mut self) -> Option<Lsn> {
        let now = Instant::now();
        let due_count = self.0.partition_point(|(due, _)| *due <= now);
        self.0.drain(..due_count).next_back().map(|(_, horizon)| horizon)
    }
}
