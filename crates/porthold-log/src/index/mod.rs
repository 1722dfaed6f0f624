//! The per-page index: immutable runs that cover the log without gaps, newest last.
//!
//! New records become small runs, every 20 ms or when a read needs them. Another thread replaces
//! adjacent runs by a larger one, up to `index_run_bytes`. Nothing is stored: a restarted node
//! builds the index again, and refuses the intervals that it has not reached.

mod change_plan;
mod discards;
mod fold_cache;
mod page_sets;
mod page_table;
mod page_union;
mod run;
mod step;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard, RwLock};
use porthold_config::LOG_NODE_COUNT;
use porthold_core::{Error, Lsn, Result};
use porthold_server::run_in_time_slices;

pub(crate) use self::change_plan::ChangePlan;
use self::fold_cache::FoldCache;
use self::page_sets::{PageSetCache, PendingPageSet};
use self::run::{Run, RunBuilder};
use crate::LogOptions;
use crate::shared::Shared;
use crate::storage::Storage;

const EXTEND_INTERVAL: Duration = Duration::from_millis(20);
const MERGE_INTERVAL: Duration = Duration::from_millis(50);
/// A read may index this much log itself. Further behind, the node is left to catch up.
const MAX_READ_INDEX_BYTES: u64 = 16 << 20;
/// A run is merged with those after it once they cover this many times as much log. A higher
/// ratio indexes each change fewer times, and leaves more filters to probe.
const MERGE_RATIO: u64 = 24;

pub(crate) struct PageIndex {
    /// How much log a complete run covers.
    run_bytes: u64,
    /// A run is complete once it reaches an LSN that is this far below a multiple of `run_bytes`.
    /// It differs between nodes, so that no two of them merge a complete run at the same time.
    phase_bytes: u64,
    runs: RwLock<Runs>,
    /// Held while the run at the end is built.
    extend_lock: Mutex<()>,
    page_sets: Mutex<PageSetCache>,
    folds: FoldCache,
    fold_miss_count: AtomicU64,
}

/// Runs that cover `(start_lsn, end_lsn]`.
#[derive(Default)]
struct Runs {
    start_lsn: Lsn,
    end_lsn: Lsn,
    list: VecDeque<Arc<Run>>,
}

pub(crate) fn start_indexing(shared: &Arc<Shared>) {
    shared.spawn_periodic("log-index", EXTEND_INTERVAL, |shared, storage| {
        shared.index.drop_oldest_runs(shared, storage, &shared.index.extend_lock.lock());
        let committed_lsn = Lsn(storage.table.read().get_committed().end_lsn);
        shared.index.extend_through(shared, storage, committed_lsn)
    });
    shared.spawn_periodic("log-index-merge", MERGE_INTERVAL, |shared, storage| {
        shared.index.page_sets.lock().evict_sets();
        while shared.index.merge_runs(storage)? && !shared.stop.is_cancelled() {}
        Ok(())
    });
}

fn build_run(storage: &Storage, after_lsn: Lsn, through_lsn: Lsn) -> Result<Arc<Run>> {
    let mut builder = RunBuilder::new(after_lsn);
    storage.scan_log(after_lsn, through_lsn, |batch| builder.add_batch(storage, batch))?;
    Ok(Arc::new(builder.finish()?))
}

impl Runs {
    fn check_start(&self, lsn: Lsn) -> Result<()> {
        if lsn < self.start_lsn {
            return Err(Error::TooOld { lsn, horizon: self.start_lsn });
        }
        Ok(())
    }

    fn check_end(&self, lsn: Lsn) -> Result<()> {
        if lsn > self.end_lsn {
            return Err(Error::Unavailable(format!(
                "the index ends at {}, below {lsn}",
                self.end_lsn
            )));
        }
        Ok(())
    }

    /// Returns the index of the run that holds `lsn`, or of the first run if `lsn` is below it.
    fn find_run(&self, lsn: Lsn) -> Result<usize> {
        self.check_end(lsn)?;
        Ok(self.list.partition_point(|run| run.through_lsn < lsn))
    }

    fn push_run(&mut self, run: Arc<Run>) {
        self.end_lsn = run.through_lsn;
        self.list.push_back(run);
    }

    /// Returns the runs to merge next, and whether the result is complete.
    fn choose_merge(&self, run_bytes: u64, phase_bytes: u64) -> Option<(Range<usize>, bool)> {
        let count_bytes = |run: &Run| run.through_lsn.0 - run.after_lsn.0;
        let find_complete_lsn = |run: &Run| {
            Lsn(run.after_lsn.0 + run_bytes - (run.after_lsn.0 + phase_bytes) % run_bytes)
        };
        // An incomplete run can precede a complete one that was built directly from a backlog.
        let first = self.list.iter().position(|run| run.through_lsn < find_complete_lsn(run))?;
        let complete_lsn = find_complete_lsn(&self.list[first]);
        if complete_lsn <= self.end_lsn {
            return Some((first..self.find_run(complete_lsn).ok()? + 1, true));
        }
        let is_outgrown =
            |run: &Run| self.end_lsn.0 - run.through_lsn.0 >= MERGE_RATIO * count_bytes(run);
        let offset = self.list.range(first..).position(|run| is_outgrown(run))?;
        Some((first + offset..self.list.len(), false))
    }
}

impl PageIndex {
    pub fn new(options: &LogOptions, node_id: u64) -> Self {
        Self {
            run_bytes: options.index_run_bytes,
            phase_bytes: options.index_run_bytes * (node_id - 1) / u64::from(LOG_NODE_COUNT),
            runs: RwLock::default(),
            extend_lock: Mutex::default(),
            page_sets: Mutex::default(),
            folds: FoldCache::new(options.result_cache_bytes),
            fold_miss_count: AtomicU64::default(),
        }
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.runs.read().end_lsn
    }

    /// Returns the highest LSN that [`Self::extend_for_read`] accepts, if it is committed.
    pub fn get_reachable_lsn(&self) -> Lsn {
        Lsn(self.get_end_lsn().0 + MAX_READ_INDEX_BYTES)
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.runs.read().list.iter().map(|run| run.count_memory_bytes()).sum()
    }

    /// Indexes the log through the committed `lsn`, unless that is much work. It may block.
    pub fn extend_for_read(&self, shared: &Shared, storage: &Storage, lsn: Lsn) -> Result<()> {
        let committed_lsn = Lsn(storage.table.read().get_committed().end_lsn);
        if lsn > self.get_reachable_lsn().min(committed_lsn) {
            return Err(Error::Unavailable(format!("{} has not indexed {lsn}", shared.name)));
        }
        self.extend_through(shared, storage, lsn)
    }

    /// Indexes the rest of the log if that needs no lock wait, no I/O and at most `max_bytes`.
    pub fn try_extend(&self, storage: &Storage, max_bytes: u64) -> Option<()> {
        let _extending = self.extend_lock.try_lock()?;
        let after_lsn = self.get_end_lsn();
        let through_lsn = Lsn(storage.table.read().get_committed().end_lsn);
        let plan = storage.plan_log_read(after_lsn, 0).ok()??;
        if plan.is_in_memory() && through_lsn.0.checked_sub(after_lsn.0)? <= max_bytes {
            let run = build_run(storage, after_lsn, through_lsn).ok()?;
            self.runs.write().push_run(run);
        }
        Some(())
    }

    fn extend_through(&self, shared: &Shared, storage: &Storage, lsn: Lsn) -> Result<()> {
        while self.get_end_lsn() < lsn && !shared.stop.is_cancelled() {
            let extending = self.extend_lock.lock();
            self.drop_oldest_runs(shared, storage, &extending);
            let committed_lsn = Lsn(storage.table.read().get_committed().end_lsn);
            let after_lsn = self.get_end_lsn();
            if after_lsn < lsn {
                let through_lsn = committed_lsn.min(Lsn(after_lsn.0 + self.run_bytes));
                let run = build_run(storage, after_lsn, through_lsn)?;
                self.runs.write().push_run(run);
            }
        }
        Ok(())
    }

    /// Drops what the log has truncated or `max_index_bytes` cannot hold.
    fn drop_oldest_runs(&self, shared: &Shared, storage: &Storage, _extending: &MutexGuard<()>) {
        let log_start_lsn = Lsn(storage.table.read().get_checkpoint().end_lsn);
        let max_bytes = shared.options.max_index_bytes;
        let mut memory_bytes = self.count_memory_bytes();
        let mut dropped = Vec::new();
        let mut runs = self.runs.write();
        runs.start_lsn = runs.start_lsn.max(log_start_lsn);
        runs.end_lsn = runs.end_lsn.max(log_start_lsn);
        while let Some(run) = runs
            .list
            .pop_front_if(|run| run.through_lsn <= log_start_lsn || memory_bytes > max_bytes)
        {
            memory_bytes = memory_bytes.saturating_sub(run.count_memory_bytes());
            runs.start_lsn = runs.start_lsn.max(run.through_lsn);
            dropped.push(run);
        }
    }

    /// Replaces some adjacent runs by one, and returns whether more may be due at once.
    fn merge_runs(&self, storage: &Storage) -> Result<bool> {
        let log_start_lsn = Lsn(storage.table.read().get_checkpoint().end_lsn);
        let (after_lsn, through_lsn, is_complete) = {
            let runs = self.runs.read();
            let Some((range, is_complete)) = runs.choose_merge(self.run_bytes, self.phase_bytes)
            else {
                return Ok(false);
            };
            (runs.list[range.start].after_lsn, runs.list[range.end - 1].through_lsn, is_complete)
        };
        if through_lsn <= log_start_lsn {
            return Ok(false);
        }
        let merged =
            run_in_time_slices(|| build_run(storage, after_lsn.max(log_start_lsn), through_lsn))?;
        assert_eq!(merged.through_lsn, through_lsn, "a run ends at the end of an entry");
        let mut runs = self.runs.write();
        let start = runs.list.partition_point(|run| run.through_lsn <= after_lsn);
        let end = runs.list.partition_point(|run| run.through_lsn <= through_lsn);
        runs.start_lsn = runs.start_lsn.max(log_start_lsn);
        let replaced: Vec<_> = runs.list.drain(start..end).collect();
        if !replaced.is_empty() {
            runs.list.insert(start, merged);
        }
        drop(runs);
        Ok(is_complete)
    }

    /// Returns the page set of the newest part of `(after_lsn, through_lsn]`, which is not empty.
    pub fn find_page_set(&self, after_lsn: Lsn, through_lsn: Lsn) -> Result<PendingPageSet> {
        let runs: Vec<_> = {
            let runs = self.runs.read();
            runs.check_start(Lsn(through_lsn.0 - 1))?;
            let range = runs.find_run(Lsn(after_lsn.0 + 1))?..=runs.find_run(through_lsn)?;
            runs.list.range(range).cloned().collect()
        };
        Ok(self.page_sets.lock().get_page_set(&runs, through_lsn))
    }

    /// Returns how many pages of runs were merged into page sets since the node started.
    pub fn get_merged_page_count(&self) -> u64 {
        self.page_sets.lock().merged_page_count
    }

    /// Returns the memory of the cached results, and how many results were computed without one.
    pub fn get_result_cache_usage(&self) -> (u64, u64) {
        (self.folds.count_memory_bytes(), self.fold_miss_count.load(Relaxed))
    }
}
