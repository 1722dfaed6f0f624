//! The per-page index: immutable runs that cover the log without gaps, newest last.
//!
//! New records become small runs, every 20 ms or when a read needs them. Another thread replaces
//! adjacent runs by a larger one, up to `index_run_bytes`. Beyond `max_index_bytes` of memory it
//! moves the oldest to files, which a third thread merges. Nothing outlives the process: a restarted
//! node builds the index again, and refuses the intervals that it has not reached.

mod change_plan;
mod discards;
mod files;
mod fold_cache;
mod page_sets;
mod page_table;
mod page_union;
mod run;
mod run_list;
mod step;
mod stored;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard, RwLock};
use porthold_config::LOG_NODE_COUNT;
use porthold_core::metrics::Registry;
use porthold_core::{Error, Lsn, Result};
use porthold_server::run_in_time_slices;

use self::files::WriteBackoff;
use self::fold_cache::FoldCache;
pub(crate) use self::page_sets::{MAX_CLIENT_MERGED_PAGES, count_node_merged_pages};
use self::page_sets::{PageSetCache, PendingPageSet};
use self::run::{Run, RunBuilder};
use self::run_list::Runs;
use crate::LogOptions;
use crate::shared::Shared;
use crate::storage::Storage;

const EXTEND_INTERVAL: Duration = Duration::from_millis(20);
const MERGE_INTERVAL: Duration = Duration::from_millis(50);
/// A read may index this fraction of `index_run_bytes` itself. Further behind, the node is left to
/// catch up.
const READ_INDEX_DIVISOR: u64 = 4;
/// While its files cannot be written, or not fast enough, the index exceeds `max_index_bytes` by about
/// this many times `index_run_bytes`. Then it stops growing, and clients use the other nodes.
const MAX_EXCESS_RUNS: usize = 4;

pub(crate) struct PageIndex {
    /// How much log a complete run covers.
    run_bytes: u64,
    /// A run is complete once it reaches an LSN that is this far below a multiple of `run_bytes`.
    /// It differs between nodes, so that no two of them merge a complete run at the same time.
    phase_bytes: u64,
    max_memory_bytes: usize,
    runs: RwLock<Runs>,
    /// Where the index stops growing while it is full, and otherwise `u64::MAX`. See [`MAX_EXCESS_RUNS`].
    max_lsn: AtomicU64,
    /// Held while the run at the end is built.
    extend_lock: Mutex<()>,
    page_sets: Mutex<PageSetCache>,
    folds: FoldCache,
    fold_miss_count: AtomicU64,
}

pub(crate) fn start_indexing(shared: &Arc<Shared>) {
    shared.spawn_periodic("log-index", EXTEND_INTERVAL, |shared, storage| {
        shared.index.drop_truncated_runs(storage, &shared.index.extend_lock.lock());
        let committed_lsn = Lsn(storage.table.read().get_committed().end_lsn);
        shared.index.extend_through(shared, storage, committed_lsn)
    });
    let mut backoff = WriteBackoff::default();
    shared.spawn_periodic("log-index-merge", MERGE_INTERVAL, move |shared, storage| {
        let index = &shared.index;
        loop {
            index.page_sets.lock().evict_sets();
            index.drop_damaged_runs();
            let has_progress = index.store_oldest_runs(shared, storage, &mut backoff)
                || index.merge_runs(storage)?;
            if !has_progress || shared.stop.is_cancelled() {
                return Ok(());
            }
        }
    });
    let mut backoff = WriteBackoff::default();
    let interval = shared.options.maintenance_interval;
    shared.spawn_periodic("log-index-files", interval, move |shared, storage| {
        loop {
            shared.index.free_dropped_files(shared);
            if !shared.index.merge_files(shared, storage, &mut backoff) {
                return Ok(());
            }
        }
    });
}

fn build_run(storage: &Storage, after_lsn: Lsn, through_lsn: Lsn) -> Result<Arc<Run>> {
    let mut builder = RunBuilder::new(after_lsn);
    storage.scan_log(after_lsn, through_lsn, |batch| builder.add_batch(storage, batch))?;
    Ok(Arc::new(builder.finish()?))
}

impl PageIndex {
    pub fn new(options: &LogOptions, node_id: u64) -> Self {
        Self {
            run_bytes: options.index_run_bytes,
            phase_bytes: options.index_run_bytes * (node_id - 1) / u64::from(LOG_NODE_COUNT),
            max_memory_bytes: options.max_index_bytes,
            runs: RwLock::default(),
            max_lsn: AtomicU64::new(u64::MAX),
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
        let lsn = self.get_end_lsn().0 + self.run_bytes / READ_INDEX_DIVISOR;
        Lsn(lsn.min(self.max_lsn.load(Relaxed)))
    }

    pub fn collect_metrics(&self, registry: &mut Registry) {
        let runs = self.runs.read();
        let file_bytes: u64 = runs.stored.iter().map(|run| run.file.length).sum();
        let (index_bytes, file_count) =
            (runs.count_memory_bytes() as u64 + file_bytes, runs.stored.len());
        drop(runs);
        let (cache_bytes, miss_count) = self.get_result_cache_usage();
        registry.add_gauge(
            "log_index_bytes",
            "The per-page index, in memory and files.",
            index_bytes,
        );
        registry.add_gauge("log_index_file_bytes", "The per-page index in files.", file_bytes);
        registry.add_gauge("log_index_files", "Files of the per-page index.", file_count);
        registry.add_gauge("log_indexed_lsn", "The end of the per-page index.", self.get_end_lsn());
        registry.add_gauge(
            "log_result_cache_bytes",
            "Cached results of per-page reads.",
            cache_bytes,
        );
        registry.add_counter(
            "log_result_cache_misses_total",
            "Per-page reads that found no cached result.",
            miss_count,
        );
        registry.add_counter(
            "log_merged_pages_total",
            "Page entries merged in the per-page index.",
            self.get_merged_page_count(),
        );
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
        if plan.is_in_memory()
            && through_lsn.0.checked_sub(after_lsn.0)? <= max_bytes
            && after_lsn.0 < self.max_lsn.load(Relaxed)
        {
            let run = build_run(storage, after_lsn, through_lsn).ok()?;
            self.runs.write().push_run(run);
        }
        Some(())
    }

    fn extend_through(&self, shared: &Shared, storage: &Storage, lsn: Lsn) -> Result<()> {
        while self.get_end_lsn() < lsn && !shared.stop.is_cancelled() {
            let extending = self.extend_lock.lock();
            self.drop_truncated_runs(storage, &extending);
            if self.get_end_lsn().0 >= self.max_lsn.load(Relaxed) {
                break;
            }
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

    /// Drops what the log has truncated, and updates `max_lsn`.
    fn drop_truncated_runs(&self, storage: &Storage, _extending: &MutexGuard<()>) {
        let log_start_lsn = Lsn(storage.table.read().get_checkpoint().end_lsn);
        let dropped = self.runs.write().drop_through(log_start_lsn);
        drop(dropped);
        let memory_bytes = self.runs.read().count_memory_bytes();
        let excess_bytes = memory_bytes.saturating_sub(self.max_memory_bytes);
        // A read that the node's progress has admitted is still answered.
        let is_full = excess_bytes > MAX_EXCESS_RUNS * self.run_bytes as usize;
        let max_lsn = if is_full { self.get_reachable_lsn().0 } else { u64::MAX };
        self.max_lsn.store(max_lsn, Relaxed);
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
        // An older run would not join `merged`.
        let truncated = runs.drop_through(log_start_lsn);
        let start = runs.list.partition_point(|run| run.through_lsn <= after_lsn);
        let end = runs.list.partition_point(|run| run.through_lsn <= through_lsn);
        let replaced: Vec<_> = runs.list.drain(start..end).collect();
        if !replaced.is_empty() {
            runs.list.insert(start, merged);
        }
        drop(runs);
        drop(truncated);
        Ok(is_complete)
    }

    /// Returns the page set of the newest part of `(after_lsn, through_lsn]`, which is not empty.
    /// It is merged from at most `max_page_count` pages, or from one run.
    pub fn find_page_set(
        &self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        max_page_count: u64,
    ) -> Result<PendingPageSet> {
        let sources = {
            let runs = self.runs.read();
            runs.check_start(Lsn(through_lsn.0 - 1))?;
            runs.check_end(through_lsn)?;
            runs.list_page_sources(after_lsn, through_lsn)
        };
        Ok(self.page_sets.lock().get_page_set(&sources, through_lsn, max_page_count))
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
