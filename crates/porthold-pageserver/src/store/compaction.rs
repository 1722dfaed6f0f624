//! Flushes and merges: writing a new run, and installing it in place of the layers it covers.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use porthold_core::{Error, LogPosition, Lsn, Result};
use porthold_server::remove_file_gradually;

use super::memtable::{Memtable, MemtableBuffers};
use super::merge::{
    MergePolicy, RunSummary, choose_merge, estimate_discarded_bytes, merge_entries,
};
use super::reserve::{CollectionStep, find_collection_step};
use super::run::Run;
use super::run_index::RunIndex;
use super::run_writer::{RunPlan, RunWriter};
use super::{MAX_RUNS, MEMTABLE_BYTES, Store, join_lineages, list_required_ends};

/// For this long after a merge fails, only smaller ones start.
const MERGE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A buffer doubles as it grows, so those of a full memtable can have this capacity.
const MAX_SPARE_BYTES: usize = 2 * MEMTABLE_BYTES;
/// The time for a collection to start once the horizon allows it.
const FULL_DISK_DELAY: Duration = Duration::from_secs(4);

impl Store {
    /// Makes the oldest memtable durable, freezing it first if it is the only one.
    pub fn flush(&self) -> Result<()> {
        let _flush = self.flush_lock.lock();
        self.release_exported_runs(self.directory.measure_free_bytes().unwrap_or(u64::MAX));
        let is_full = self.layers.read().memtables[0].get_size_bytes() >= MEMTABLE_BYTES;
        if is_full {
            *self.merge_policy.lock() = MergePolicy::BACKLOG;
        } else {
            *self.merge_policy.lock() = MergePolicy::STEADY;
            drop(self.spare_buffers.lock().take());
        }
        let ingest = self.ingest_lock.lock();
        if !self.has_frozen_memtable() && !self.freeze_active() {
            return Ok(());
        }
        drop(ingest);
        let memtable = self.layers.read().memtables[0].clone();
        self.admit_flush(&memtable)?;
        let lineage = self.layers.read().lineage.clone();
        let plan = RunPlan {
            start_lsn: memtable.start_lsn,
            end_lsn: memtable.get_end_lsn(),
            horizon: Lsn(self.horizon.load(Relaxed)),
            lineage: &lineage,
            required_end: None,
            max_page_count: memtable.count_pages(),
            discards: memtable.discards.read().iter().collect(),
        };
        let mut writer = RunWriter::create(&self.directory, plan)?;
        memtable.write_entries(&mut writer)?;
        let retired_paths = self.install_run(writer)?;
        if is_full && let Some(memtable) = Arc::into_inner(memtable) {
            let buffers = memtable.into_buffers(MAX_SPARE_BYTES);
            let _older_buffers = std::mem::replace(&mut *self.spare_buffers.lock(), buffers);
        }
        self.remove_files(&retired_paths);
        Ok(())
    }

    /// Makes everything that is applied durable.
    pub fn flush_all(&self) -> Result<()> {
        let memtable_count = self.layers.read().memtables.len();
        (0..memtable_count).try_for_each(|_| self.flush())
    }

    /// Performs the next merge that is due, and returns false if there is none. Calls may overlap.
    pub fn merge(&self) -> Result<bool> {
        let horizon = Lsn(self.horizon.load(Relaxed));
        let Some(inputs) = self.claim_merge(horizon) else {
            return Ok(false);
        };
        self.merge_claimed_runs(inputs, &[], horizon).map(|()| true)
    }

    /// Frees a disk that has no space for a whole collection: folds groups of expired runs for as
    /// long as one fits and shrinks. Returns whether any did.
    pub fn collect_in_steps(&self) -> Result<bool> {
        if !self.is_short_of_space()? {
            return Ok(false);
        }
        // A flush would take the space that each step frees for the next.
        let _flush = self.flush_lock.lock();
        let (horizon, mut has_collected) = (Lsn(self.horizon.load(Relaxed)), false);
        while let Some(step) = self.claim_collection_step(horizon)? {
            self.merge_claimed_runs(step.inputs, &step.later_runs, horizon)?;
            has_collected = true;
        }
        if has_collected {
            *self.failed_merge.lock() = None;
        }
        Ok(has_collected)
    }

    /// Returns whether a lack of space can explain a write failure. Any other cause needs only a retry.
    fn is_short_of_space(&self) -> Result<bool> {
        let layers = self.layers.read().clone();
        let input_bytes = match self.is_blocked_by_failed_merge() {
            true => layers.count_bytes(),
            false => layers.count_memtable_bytes() as u64,
        };
        // The margins are for a run's checkpoints and index, and for the file system's own needs.
        Ok(self.get_flush_delay().is_some()
            || self.directory.measure_free_bytes()? < 2 * input_bytes + MEMTABLE_BYTES as u64)
    }

    fn claim_collection_step(&self, horizon: Lsn) -> Result<Option<CollectionStep>> {
        let free_bytes = self.directory.measure_free_bytes()?;
        let is_idle = |runs: &[Arc<Run>]| !runs.iter().any(|run| run.is_merging.load(Relaxed));
        let runs = self.list_runs();
        if !is_idle(&runs) {
            return Ok(None);
        }
        let expired = &runs[..runs.partition_point(|run| run.index.end_lsn <= horizon)];
        let Some(step) = find_collection_step(expired, free_bytes)? else { return Ok(None) };
        let _files = self.files_lock.lock();
        let layers = self.layers.read().clone();
        if !is_idle(&runs) || !runs.iter().map(Arc::as_ptr).eq(layers.runs.iter().map(Arc::as_ptr))
        {
            return Ok(None);
        }
        step.inputs.iter().for_each(|run| run.is_merging.store(true, Relaxed));
        self.reserve.lock().start_merge(layers.count_run_bytes().saturating_add(free_bytes));
        Ok(Some(step))
    }

    fn merge_claimed_runs(
        &self,
        inputs: Vec<Arc<Run>>,
        later_runs: &[Arc<Run>],
        horizon: Lsn,
    ) -> Result<()> {
        self.release_exported_runs(self.directory.measure_free_bytes().unwrap_or(u64::MAX));
        let outcome = (self.check_merge_space(&inputs, later_runs, horizon))
            .and_then(|()| self.merge_runs(&inputs, later_runs, horizon));
        if inputs[0].index.start_lsn == Lsn(0) {
            let _files = self.files_lock.lock();
            // After a success, another merge may already have claimed the output.
            if outcome.is_err()
                || self.list_runs().first().is_none_or(|run| !run.is_merging.load(Relaxed))
            {
                self.max_layer_bytes.store(u64::MAX, Relaxed);
            }
        }
        if outcome.is_err() {
            let input_bytes = inputs.iter().map(|run| run.size_bytes).sum();
            *self.failed_merge.lock() = Some((Instant::now(), input_bytes));
        }
        // This closes the inputs, without which their files cannot be freed gradually.
        inputs.into_iter().for_each(|run| run.is_merging.store(false, Relaxed));
        let outcome = outcome.map(|retired_paths| self.remove_files(&retired_paths));
        self.reserve.lock().finish_merge();
        outcome
    }

    /// Returns whether ingest waits for merges that fail.
    pub fn is_blocked_by_failed_merge(&self) -> bool {
        let failed_merge = *self.failed_merge.lock();
        failed_merge.is_some_and(|(failed_at, _)| failed_at.elapsed() < 2 * MERGE_RETRY_DELAY)
            && self.list_runs().len() >= MAX_RUNS
    }

    /// Returns whether flushes have waited for longer than a horizon's grace period, and no
    /// collection is in progress.
    pub fn is_full(&self) -> bool {
        let max_delay = 2 * self.cluster.settings.max_staleness + FULL_DISK_DELAY;
        self.get_flush_delay().is_some_and(|delay| delay > max_delay)
            && self.list_runs().first().is_none_or(|run| !run.is_merging.load(Relaxed))
    }

    pub(super) fn remove_files(&self, paths: &[PathBuf]) {
        let is_urgent = || {
            self.directory.is_closed.load(Relaxed) || self.layers.read().runs.len() > MAX_RUNS / 2
        };
        for path in paths {
            // Opening the directory again removes them too.
            if let Err(error) = remove_file_gradually(path, is_urgent)
                && error.kind() != ErrorKind::NotFound
            {
                tracing::warn!(path = %path.display(), %error, "cannot remove a file");
            }
        }
    }

    pub(super) fn claim_merge(&self, horizon: Lsn) -> Option<Vec<Arc<Run>>> {
        let _files = self.files_lock.lock();
        let runs = self.list_runs();
        let summaries = runs.iter().enumerate().map(|(index, run)| RunSummary {
            start_lsn: run.index.start_lsn,
            end_lsn: run.index.end_lsn,
            horizon: run.index.horizon,
            size_bytes: run.size_bytes,
            block_bytes: run.index.get_blocks_end(),
            folded_bytes: run.index.folded_bytes,
            discarded_bytes: estimate_discarded_bytes(&runs[index..], horizon),
            is_merging: run.is_merging.load(Relaxed),
        });
        let max_input_bytes = (*self.failed_merge.lock())
            .filter(|(failed_at, _)| failed_at.elapsed() < MERGE_RETRY_DELAY)
            .map_or(u64::MAX, |(_, input_bytes)| input_bytes / 2);
        let run_bytes = self.layers.read().count_run_bytes();
        let unreserved_bytes = self.max_layer_bytes.load(Relaxed).saturating_sub(run_bytes);
        let disk_free_bytes = self.directory.measure_free_bytes().unwrap_or(u64::MAX);
        let free_bytes = disk_free_bytes.min(unreserved_bytes);
        let mut reserve = self.reserve.lock();
        let find_rewrite = |estimate_output: fn(&Run) -> u64| {
            let index = runs.iter().position(|run| {
                run.needs_rewrite.load(Relaxed)
                    && !run.is_merging.load(Relaxed)
                    && run.size_bytes <= max_input_bytes
                    && estimate_output(run) < free_bytes
            });
            index.map(|index| index..index + 1)
        };
        let (summaries, awaited_bytes) =
            (Vec::from_iter(summaries), reserve.get_awaited_data_bytes());
        // A rewrite that fits only if it folds comes last: its failure delays every larger merge.
        let indexes = find_rewrite(|run| run.size_bytes)
            .or_else(|| {
                let policy = *self.merge_policy.lock();
                choose_merge(
                    &summaries,
                    policy,
                    horizon,
                    max_input_bytes,
                    free_bytes,
                    awaited_bytes,
                )
            })
            .or_else(|| find_rewrite(|run| run.index.folded_bytes))?;
        let inputs = runs[indexes].to_vec();
        let data_bytes = inputs.iter().map(|run| run.index.folded_bytes).max().unwrap_or(0);
        if inputs[0].index.start_lsn == Lsn(0) && free_bytes >= data_bytes {
            let max_layer_bytes = run_bytes.saturating_add(free_bytes - data_bytes);
            self.max_layer_bytes.store(max_layer_bytes.saturating_sub(data_bytes / 64), Relaxed);
        }
        inputs.iter().for_each(|run| run.is_merging.store(true, Relaxed));
        reserve.start_merge(run_bytes.saturating_add(disk_free_bytes));
        Some(inputs)
    }

    /// Replaces `inputs` by one run. It omits the pages that the expired `later_runs` overwrite.
    pub(super) fn merge_runs(
        &self,
        inputs: &[Arc<Run>],
        later_runs: &[Arc<Run>],
        horizon: Lsn,
    ) -> Result<Vec<PathBuf>> {
        let lineage = join_lineages(inputs)
            .map_err(|lsn| Error::Corrupt(format!("the runs mix two histories at lsn={lsn}")))?;
        let mut required_ends = Vec::from_iter(list_required_ends(inputs));
        if let Some(RunIndex { lineage, end_lsn, .. }) = later_runs.last().map(|run| &run.index) {
            required_ends
                .push(LogPosition { epoch_id: lineage.find_epoch_id(*end_lsn)?, lsn: *end_lsn });
        }
        let plan = RunPlan {
            start_lsn: inputs[0].index.start_lsn,
            end_lsn: inputs[inputs.len() - 1].index.end_lsn,
            // An input may have been installed, with a higher horizon, since `horizon` was read.
            horizon: inputs.iter().map(|run| run.index.horizon).fold(horizon, Lsn::max),
            lineage: &lineage,
            required_end: required_ends.into_iter().max_by_key(|end| end.lsn),
            max_page_count: inputs.iter().map(|run| run.index.page_count).sum(),
            discards: inputs.iter().flat_map(|run| run.index.discards.iter()).collect(),
        };
        let mut writer = RunWriter::create(&self.directory, plan)?;
        merge_entries(inputs, later_runs, &mut writer)?;
        self.install_run(writer)
    }

    /// Makes a written run durable, and replaces the layers of its interval with it. Returns the
    /// files to remove.
    pub(super) fn install_run(&self, writer: RunWriter<'_>) -> Result<Vec<PathBuf>> {
        let (mut file, index) = writer.finish()?;
        file.sync()?;
        let RunIndex { start_lsn, end_lsn, .. } = index;
        let files = self.files_lock.lock();
        let replaced_path = self.directory.link_replaced_file(&index);
        let run =
            file.commit(index).inspect_err(|_| self.remove_files(replaced_path.as_slice()))?;
        let run = Arc::new(run);
        let mut current = self.layers.write();
        let layers = Arc::make_mut(&mut current);
        let first = layers.runs.partition_point(|older| older.index.end_lsn <= start_lsn);
        let end = layers.runs.partition_point(|older| older.index.end_lsn <= end_lsn);
        let old_runs: Vec<_> = layers.runs.splice(first..end, [run]).collect();
        let flushed_count = layers.memtables.partition_point(|frozen| frozen.start_lsn < end_lsn);
        let old_memtables: Vec<_> = layers.memtables.drain(..flushed_count).collect();
        // The run of a spilled batch replaces the active memtable, which is empty.
        if layers.memtables.is_empty() {
            layers.memtables.push(Arc::new(Memtable::new(end_lsn, MemtableBuffers::default())));
        }
        drop(current);
        let mut retired_paths = self.directory.retire_superseded(&self.list_runs());
        retired_paths.extend(replaced_path);
        drop(files);
        wait_for_readers(&old_runs);
        wait_for_readers(&old_memtables);
        Ok(retired_paths)
    }
}

/// Waits briefly until only this call and its caller refer to `retired`. Freeing a memtable or a
/// removed file takes tens of milliseconds, which must not fall to a thread that serves reads.
fn wait_for_readers<T>(retired: &[Arc<T>]) {
    for _ in 0..100 {
        if retired.iter().all(|layer| Arc::strong_count(layer) <= 2) {
            return;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}
