//! Applies durable records to the cache, on a replica and on the primary.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use porthold_cache::CacheWriter;
use porthold_core::{
    Change, Deadline, Error, LogBatch, LogStatus, Lsn, Record, Result, Retention, RetentionClock,
    RunningClock, count_skipped_lsns,
};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::metrics::Counter;
use crate::shared::{RETRY_DELAY, Shared};

/// Changes applied between two publications.
const CHUNK_CHANGES: usize = 512;
/// Chunks applied between two yields: a few milliseconds. On a saturated runtime each yield waits
/// for every other task, so frequent yields would cap replay's rate.
const CHUNKS_PER_YIELD: usize = 16;
/// Consecutive failed subscriptions at one LSN after which replay skips the records instead.
const MAX_FAILURE_COUNT: u32 = 3;

/// Owns the cache's writer.
pub(crate) struct Replayer {
    shared: Arc<Shared>,
    cache_writer: CacheWriter,
    /// The highest LSN passed to the cache. Above the visible LSN only after an interruption.
    applied_lsn: Lsn,
    /// The last visible commit, or on a replica that has skipped records, an earlier one.
    commit_lsn: Lsn,
    /// The retention state at the visible LSN.
    retention: Retention,
    /// The ages of commits. Replicas keep them too, so that a failover does not stall the horizon.
    clock: RetentionClock,
}

impl Replayer {
    pub fn new(shared: Arc<Shared>, cache_writer: CacheWriter) -> Self {
        let (period, interval) = (shared.config.retention, shared.config.retention_interval);
        let clock = RunningClock::new(interval.max(shared.config.status_interval));
        Self {
            clock: RetentionClock::new(clock, period, interval),
            shared,
            cache_writer,
            applied_lsn: Lsn(0),
            commit_lsn: Lsn(0),
            retention: Retention::default(),
        }
    }

    /// Returns the retention state at `lsn`, if replay has published it and applied nothing later.
    pub fn get_retention_at(&self, lsn: Lsn) -> Option<Retention> {
        (self.applied_lsn == lsn && self.shared.cache.visible_lsn() == lsn)
            .then(|| self.retention.clone())
    }

    /// Records the last visible commit, which replay may have skipped.
    pub fn set_commit_lsn(&mut self, commit_lsn: Lsn) {
        self.commit_lsn = commit_lsn;
    }

    /// Returns the highest horizon that the retention period and the holds of long reads allow.
    pub fn advance_retention_clock(&mut self) -> Lsn {
        // The log's samples reach back before this compute's start.
        let log_expired_lsn = self.shared.log.find_expired_lsn(self.shared.config.retention);
        let lsn = self.clock.advance(self.commit_lsn).max(log_expired_lsn.min(self.commit_lsn));
        self.shared.log.find_held_lsn().map_or(lsn, |held_lsn| held_lsn.min(lsn))
    }

    /// Follows the log. Cancel safe: the next call skips past a partly applied record.
    pub async fn follow_log(&mut self) -> Infallible {
        let mut failures = (Lsn(0), 0);
        loop {
            if self.applied_lsn > self.shared.cache.visible_lsn() {
                self.skip_to_end().await;
            }
            let Err(error) = self.replay_subscription().await else { continue };
            let lsn = self.shared.cache.visible_lsn();
            tracing::warn!(%error, %lsn, "replay was interrupted");
            self.shared.counters.increment(Counter::ReplayErrors);
            failures = (lsn, if failures.0 == lsn { failures.1 + 1 } else { 1 });
            if matches!(error, Error::TooOld { .. }) || failures.1 >= MAX_FAILURE_COUNT {
                self.skip_to_end().await;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Moves to the log's current end without reading the records before it (invariant 9).
    pub async fn skip_to_end(&mut self) {
        loop {
            let sent_after = self.shared.uptime.read();
            let deadline = Deadline::now() + Duration::from_secs(60);
            match self.shared.confirm_status(deadline, LogStatus::clone).await {
                // A log that ends below what it once confirmed has lost data, and is not followed.
                Ok(status) if status.end_lsn >= self.applied_lsn => {
                    self.skip_to_status(status);
                    return self.shared.extend_freshness(sent_after);
                }
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Applies and publishes the durable records of `batch`, which starts at the visible LSN.
    ///
    /// After an error or a cancellation, the visible LSN is still the end of a whole record.
    pub async fn apply_batch(&mut self, batch: &LogBatch) -> Result<()> {
        let visible_lsn = self.shared.cache.visible_lsn();
        if batch.start_lsn != visible_lsn {
            return Err(Error::Corrupt(format!(
                "log batch starts at {}, expected {visible_lsn}",
                batch.start_lsn
            )));
        }
        let mut changes = Vec::with_capacity((batch.bytes.len() / 32).min(2 * CHUNK_CHANGES));
        let mut records = batch.records().peekable();
        let mut chunk_count = 0;
        while records.peek().is_some() {
            let (mut end_lsn, mut commit_lsn, mut commit_count) = (Lsn(0), self.commit_lsn, 0);
            let mut retention = None;
            while changes.len() < CHUNK_CHANGES
                && let Some((lsn, record)) = records.next().transpose()?
            {
                end_lsn = lsn;
                match record {
                    Record::Commit(commit) => {
                        changes.extend(commit.changes(lsn));
                        commit_count += u64::from(commit.outcome.conflict.is_none());
                        commit_lsn = lsn;
                    }
                    Record::Retention(newer) => retention = Some(newer),
                    Record::Epoch(_) => {
                        self.update_lineage();
                        // Only a status names the new primary, for which clients may be waiting.
                        self.shared.monitor.request_round();
                    }
                }
            }
            self.apply_changes(&changes, end_lsn).await?;
            changes.clear();
            // A skip restarts the last-written index, whose bounds a gap would make coarse.
            let has_gap = count_skipped_lsns(&batch.bytes) > 0;
            let raise_visible_lsn =
                if has_gap { CacheWriter::skip_to } else { CacheWriter::publish };
            self.publish(retention, |writer| raise_visible_lsn(writer, end_lsn));
            self.commit_lsn = commit_lsn;
            self.shared.counters.add(Counter::AppliedCommits, commit_count);
            chunk_count += 1;
            if chunk_count % CHUNKS_PER_YIELD == 0 {
                yield_now().await;
            }
        }
        Ok(())
    }

    async fn apply_changes(&mut self, changes: &[Change<'_>], end_lsn: Lsn) -> Result<()> {
        self.applied_lsn = end_lsn;
        // Only a large commit needs more than one call.
        for (index, chunk) in changes.chunks(2 * CHUNK_CHANGES).enumerate() {
            if index > 0 {
                yield_now().await;
            }
            self.cache_writer.apply_with_yields(chunk).await?;
        }
        Ok(())
    }

    /// Replays one subscription, until it fails or replay skips ahead of it.
    async fn replay_subscription(&mut self) -> Result<()> {
        let shared = self.shared.clone();
        let mut batches = shared.feed.subscribe(shared.cache.visible_lsn());
        loop {
            let is_paused = shared.is_replay_paused.load(Ordering::Relaxed);
            tokio::select! {
                biased;
                () = shared.driver_wakeup.notified() => {
                    if self.handle_status(shared.monitor.get_last_status()) {
                        return Ok(());
                    }
                }
                batch = batches.next(), if !is_paused => {
                    let ended = || Err(Error::Unavailable("the log subscription ended".into()));
                    let batch = shared.divergence.check_result(batch.unwrap_or_else(ended))?;
                    self.apply_batch(&batch).await?;
                }
            }
        }
    }

    /// Returns whether replay was so far behind `status` that it skipped to it.
    fn handle_status(&mut self, status: LogStatus) -> bool {
        self.advance_retention_clock();
        let (visible_lsn, horizon) = (self.shared.cache.visible_lsn(), status.retention.horizon);
        let lag_bytes =
            self.shared.log.get_lineage().gaps().count_log_bytes(visible_lsn, status.end_lsn);
        let must_skip = (lag_bytes > self.shared.config.max_replay_lag_bytes
            || horizon > visible_lsn)
            && !self.shared.is_replay_paused.load(Ordering::Relaxed);
        if must_skip {
            self.skip_to_status(status);
        }
        // The page service may be ahead of this replica, and collects versions below the horizon.
        self.cache_writer.set_horizon(horizon);
        must_skip
    }

    fn skip_to_status(&mut self, LogStatus { end_lsn, retention, .. }: LogStatus) {
        if end_lsn > self.shared.cache.visible_lsn() {
            self.update_lineage();
            self.publish(Some(retention), |writer| writer.skip_to(end_lsn));
            self.applied_lsn = end_lsn;
            self.shared.counters.increment(Counter::ReplaySkips);
        }
    }

    fn update_lineage(&mut self) {
        let lineage = self.shared.log.get_lineage();
        *self.shared.gaps.lock() = lineage.gaps().clone();
        self.shared.gaps_end_lsn.store(lineage.gaps().get_end_lsn().0, Ordering::Relaxed);
        self.cache_writer.set_lineage(lineage);
    }

    /// Raises the horizon around `raise_visible_lsn`: as early as possible (invariant 10), but
    /// never above the visible LSN, which would fail reads of the newest state.
    fn publish(
        &mut self,
        retention: Option<Retention>,
        raise_visible_lsn: impl FnOnce(&mut CacheWriter),
    ) {
        let writer = &mut self.cache_writer;
        if let Some(retention) = retention {
            self.retention = retention;
        }
        writer.set_horizon(self.retention.horizon.min(self.shared.cache.visible_lsn()));
        raise_visible_lsn(writer);
        writer.set_horizon(self.retention.horizon);
    }
}

#[cfg(test)]
mod tests {
    use porthold_cache::ReadOptions;
    use porthold_core::PageId;
    use porthold_memory::{MemoryLog, MemoryPages};

    use super::*;
    use crate::ComputeConfig;
    use crate::compute::create_shared;

    #[tokio::test(start_paused = true)]
    async fn publishes_nothing_from_a_corrupt_or_misplaced_batch() {
        let log = MemoryLog::default();
        let pages = Arc::new(MemoryPages::new(&log, None));
        let config = ComputeConfig::new("replica", 10);
        let service: Arc<dyn porthold_core::LogService> = Arc::new(log.clone());
        let (shared, cache_writer) =
            create_shared(config, service.clone(), service, pages).unwrap();
        let options = ReadOptions::new(Deadline::now() + Duration::from_secs(60));
        let read_byte =
            async || shared.cache.snapshot().read_page(PageId(1), options).await.unwrap()[0];
        assert_eq!(read_byte().await, 0);

        let first = log.commit_writes(&[(1, 0, &[1])]);
        let second = log.commit_writes(&[(1, 0, &[2])]);
        let intact = log.read_records(Lsn(0), second);
        let mut bytes = intact.bytes.to_vec();
        *bytes.last_mut().unwrap() = 3;
        let corrupt = LogBatch { start_lsn: Lsn(0), bytes: bytes.into() };
        let mut replayer = Replayer::new(shared.clone(), cache_writer);
        for batch in [corrupt, log.read_records(first, second)] {
            assert!(matches!(replayer.apply_batch(&batch).await, Err(Error::Corrupt(_))));
            assert_eq!((shared.cache.visible_lsn(), read_byte().await), (Lsn(0), 0));
        }
        replayer.apply_batch(&intact).await.unwrap();
        assert_eq!((shared.cache.visible_lsn(), read_byte().await), (second, 2));
    }
}
