//! The life of the index's files: writing the oldest runs, merging files, replacing a damaged one,
//! and freeing them. No failure here stops the node, since the log can be indexed again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use porthold_core::{Lsn, Result};
use porthold_server::{run_in_time_slices, shrink_unlinked_file};

use super::PageIndex;
use super::run::Run;
use super::stored::{StoredRun, StoredRunWriter};
use crate::shared::Shared;
use crate::storage::Storage;

/// Each new file frees this fraction of `max_index_bytes`.
const STORED_SHARE_DIVISOR: usize = 8;
/// This many files of equal `merge_count` are merged into one. A higher number writes each change
/// fewer times, and leaves more files to search.
const MERGED_FILE_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Delays the next write of a file after one has failed.
#[derive(Default)]
pub(super) struct WriteBackoff {
    failed_at: Option<Instant>,
}

impl WriteBackoff {
    /// Returns the result of `write`, or `None` if it fails or must wait. The space of a low disk
    /// is left to the log.
    fn write_run(
        &mut self,
        shared: &Shared,
        storage: &Storage,
        through_lsn: Lsn,
        write: impl FnOnce(StoredRunWriter<'_>) -> Result<StoredRun>,
    ) -> Option<StoredRun> {
        let is_cancelled = || {
            shared.stop.is_cancelled()
                || shared.is_disk_low.load(Relaxed)
                || shared.index.runs.read().start_lsn >= through_lsn
        };
        if is_cancelled() || self.failed_at.is_some_and(|time| time.elapsed() < RETRY_DELAY) {
            return None;
        }
        let writer = StoredRunWriter::create(&storage.directory.path, &is_cancelled);
        let outcome = run_in_time_slices(|| write(writer?));
        if let Err(error) = &outcome
            && !is_cancelled()
        {
            tracing::warn!(%error, "cannot store the index yet");
            self.failed_at = Some(Instant::now());
        }
        outcome.ok()
    }
}

impl PageIndex {
    /// Moves the oldest runs to a file if the memory exceeds its bound, and returns whether it has.
    /// Call it on the thread that merges the runs in memory.
    pub(super) fn store_oldest_runs(
        &self,
        shared: &Shared,
        storage: &Storage,
        backoff: &mut WriteBackoff,
    ) -> bool {
        let oldest = self.choose_runs_to_store();
        let Some(through_lsn) = oldest.last().map(|run| run.through_lsn) else { return false };
        let store = |writer: StoredRunWriter<'_>| writer.store_runs(&oldest);
        let Some(stored) = backoff.write_run(shared, storage, through_lsn, store) else {
            return false;
        };
        self.runs.write().push_stored_run(Arc::new(stored));
        true
    }

    fn choose_runs_to_store(&self) -> Vec<Arc<Run>> {
        let runs = self.runs.read();
        let mut oldest = Vec::new();
        if runs.count_memory_bytes() > self.max_memory_bytes {
            let mut freed_bytes = 0;
            for run in &runs.list {
                oldest.push(run.clone());
                freed_bytes += run.count_memory_bytes();
                if freed_bytes >= self.max_memory_bytes / STORED_SHARE_DIVISOR {
                    break;
                }
            }
        }
        oldest
    }

    /// Replaces some adjacent files by one, and returns whether it has.
    pub(super) fn merge_files(
        &self,
        shared: &Shared,
        storage: &Storage,
        backoff: &mut WriteBackoff,
    ) -> bool {
        let (inputs, after_lsn) = {
            let runs = self.runs.read();
            let mut windows = runs.stored.windows(MERGED_FILE_COUNT);
            let Some(inputs) = windows
                .find(|inputs| inputs.iter().all(|it| it.merge_count == inputs[0].merge_count))
            else {
                return false;
            };
            (inputs.to_vec(), runs.start_lsn.max(inputs[0].after_lsn))
        };
        // The inputs and the result exist together, which must not make the disk low.
        let input_bytes: u64 = inputs.iter().map(|run| run.file.length).sum();
        let required_bytes = shared.options.min_free_disk_bytes.saturating_add(2 * input_bytes);
        if storage.directory.measure_free_bytes().unwrap_or(0) < required_bytes {
            return false;
        }
        let through_lsn = inputs[MERGED_FILE_COUNT - 1].through_lsn;
        let merge = |writer: StoredRunWriter<'_>| writer.merge_runs(&inputs, after_lsn);
        let Some(merged) = backoff.write_run(shared, storage, through_lsn, merge) else {
            return false;
        };
        self.runs.write().replace_stored_runs(&inputs, Arc::new(merged));
        true
    }

    /// Drops the index from the start of a damaged file on, as if the node had not reached it yet.
    /// Call it on the thread that merges the runs in memory.
    pub(super) fn drop_damaged_runs(&self) {
        let find_damage = || self.runs.read().stored.iter().any(|run| run.file.is_damaged());
        if find_damage() {
            let _extending = self.extend_lock.lock();
            let dropped = self.runs.write().drop_from_damaged_run();
            drop(dropped);
        }
    }

    /// Closes the files that the index has dropped and that no read uses. Freeing a large one at
    /// once would delay the log's syncs.
    pub(super) fn free_dropped_files(&self, shared: &Shared) {
        let unused_files = Vec::from_iter(
            self.runs.write().dropped_files.extract_if(.., |file| Arc::strong_count(file) == 1),
        );
        let is_urgent = || shared.stop.is_cancelled() || shared.is_disk_low.load(Relaxed);
        for file in unused_files {
            // After an error, closing the file frees its blocks.
            shrink_unlinked_file(&file.file, is_urgent).ok();
        }
    }
}
