//! The runs of the index: the older ones in files, and the newer ones in memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use porthold_core::{Error, Lsn, Result};

use super::page_sets::PageSource;
use super::run::Run;
use super::stored::{IndexFile, StoredRun};

/// A run is merged with those after it once they cover this many times as much log. A higher
/// ratio indexes each change fewer times, and leaves more filters to probe.
const MERGE_RATIO: u64 = 24;

/// Runs that cover `(start_lsn, end_lsn]` without gaps, oldest first.
#[derive(Default)]
pub(super) struct Runs {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// They precede `list`. A read clones them, and searches them without the lock.
    pub stored: Arc<Vec<Arc<StoredRun>>>,
    pub list: VecDeque<Arc<Run>>,
    /// The files that have left `stored`, until they are freed.
    pub dropped_files: Vec<Arc<IndexFile>>,
}

impl Runs {
    pub fn check_start(&self, lsn: Lsn) -> Result<()> {
        if lsn < self.start_lsn {
            return Err(Error::TooOld { lsn, horizon: self.start_lsn });
        }
        Ok(())
    }

    pub fn check_end(&self, lsn: Lsn) -> Result<()> {
        if lsn > self.end_lsn {
            return Err(Error::Unavailable(format!(
                "the index ends at {}, below {lsn}",
                self.end_lsn
            )));
        }
        Ok(())
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.list.iter().map(|run| run.count_memory_bytes()).sum()
    }

    /// Returns the indexes of the runs in memory that overlap `(after_lsn, through_lsn]`, which is
    /// not empty.
    pub fn find_runs(&self, after_lsn: Lsn, through_lsn: Lsn) -> Range<usize> {
        let start = self.list.partition_point(|run| run.through_lsn <= after_lsn);
        start..self.list.partition_point(|run| run.after_lsn < through_lsn)
    }

    /// Returns the sources of the pages of `(after_lsn, through_lsn]`, oldest first.
    pub fn list_page_sources(&self, after_lsn: Lsn, through_lsn: Lsn) -> Vec<PageSource> {
        let after_lsn = after_lsn.max(self.start_lsn);
        let stored = (self.stored.iter().flat_map(|run| &run.page_sets))
            .filter(|set| set.header.through_lsn > after_lsn.0)
            .filter(|set| set.header.after_lsn < through_lsn.0);
        let in_memory = self.list.range(self.find_runs(after_lsn, through_lsn));
        let stored = stored.cloned().map(PageSource::Stored);
        stored.chain(in_memory.cloned().map(PageSource::Memory)).collect()
    }

    pub fn push_run(&mut self, run: Arc<Run>) {
        self.end_lsn = run.through_lsn;
        self.list.push_back(run);
    }

    /// Returns the runs in memory to merge next, and whether the result is complete.
    pub fn choose_merge(&self, run_bytes: u64, phase_bytes: u64) -> Option<(Range<usize>, bool)> {
        let count_bytes = |run: &Run| run.through_lsn.0 - run.after_lsn.0;
        let find_complete_lsn = |run: &Run| {
            Lsn(run.after_lsn.0 + run_bytes - (run.after_lsn.0 + phase_bytes) % run_bytes)
        };
        // An incomplete run can precede a complete one that was built directly from a backlog.
        let first = self.list.iter().position(|run| run.through_lsn < find_complete_lsn(run))?;
        let complete_lsn = find_complete_lsn(&self.list[first]);
        if complete_lsn <= self.end_lsn {
            let last = self.list.partition_point(|run| run.through_lsn < complete_lsn);
            return Some((first..last + 1, true));
        }
        let is_outgrown =
            |run: &Run| self.end_lsn.0 - run.through_lsn.0 >= MERGE_RATIO * count_bytes(run);
        let offset = self.list.range(first..).position(|run| is_outgrown(run))?;
        Some((first + offset..self.list.len(), false))
    }

    /// Drops the runs that end at or below `lsn`. Returns those in memory, to be freed outside the lock.
    pub fn drop_through(&mut self, lsn: Lsn) -> Vec<Arc<Run>> {
        self.start_lsn = self.start_lsn.max(lsn);
        self.end_lsn = self.end_lsn.max(lsn);
        self.drop_stored_runs(0..self.stored.partition_point(|run| run.through_lsn <= lsn));
        let run_count = self.list.partition_point(|run| run.through_lsn <= lsn);
        self.list.drain(..run_count).collect()
    }

    /// Drops the first damaged run and all later ones. Returns those in memory, as above.
    pub fn drop_from_damaged_run(&mut self) -> VecDeque<Arc<Run>> {
        let Some(index) = self.stored.iter().position(|run| run.file.is_damaged()) else {
            return VecDeque::new();
        };
        self.end_lsn = self.stored[index].after_lsn.max(self.start_lsn);
        self.drop_stored_runs(index..self.stored.len());
        std::mem::take(&mut self.list)
    }

    /// Replaces the oldest runs in memory by `stored`, unless they were truncated meanwhile.
    pub fn push_stored_run(&mut self, stored: Arc<StoredRun>) {
        let run_count = self.list.partition_point(|run| run.through_lsn <= stored.through_lsn);
        if run_count == 0 {
            self.dropped_files.push(stored.file.clone());
            return;
        }
        self.list.drain(..run_count);
        Arc::make_mut(&mut self.stored).push(stored);
    }

    /// Replaces `inputs` by `merged`. Truncation may have dropped the first of them meanwhile. If the
    /// last is gone, so is the need for `merged`.
    pub fn replace_stored_runs(&mut self, inputs: &[Arc<StoredRun>], merged: Arc<StoredRun>) {
        let last_input = &inputs[inputs.len() - 1];
        let Some(last) = self.stored.iter().position(|run| Arc::ptr_eq(run, last_input)) else {
            self.dropped_files.push(merged.file.clone());
            return;
        };
        let first = (last + 1).saturating_sub(inputs.len());
        self.drop_stored_runs(first..last + 1);
        Arc::make_mut(&mut self.stored).insert(first, merged);
    }

    fn drop_stored_runs(&mut self, indexes: Range<usize>) {
        if !indexes.is_empty() {
            let dropped = Arc::make_mut(&mut self.stored).drain(indexes);
            self.dropped_files.extend(dropped.map(|run| run.file.clone()));
        }
    }
}
