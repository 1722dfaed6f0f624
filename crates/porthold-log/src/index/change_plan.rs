//! One per-page read: a cached fold, if there is one, and the index's changes around it.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use porthold_core::{Lsn, PageId, Result};

use super::fold_cache::{CachedFold, FoldedChanges};
use super::step::{Step, fold_steps};
use super::{PageIndex, run};
use crate::storage::Storage;

/// How to compute the changes to `page` in `(after_lsn, through_lsn]`.
pub(crate) struct ChangePlan<'a> {
    index: &'a PageIndex,
    page: PageId,
    after_lsn: Lsn,
    through_lsn: Lsn,
    cached: Option<CachedFold>,
    /// The changes that `cached` lacks, newest first.
    steps: Vec<Step>,
    /// How many of `steps` are newer than `cached`.
    newer_count: usize,
}

impl PageIndex {
    /// Finds the changes to `page` in `(after_lsn, through_lsn]`. Unless `may_block`, it fails if that
    /// needs the disk or many reads.
    pub fn plan_changes(
        &self,
        page: PageId,
        after_lsn: Lsn,
        through_lsn: Lsn,
        may_block: bool,
    ) -> Result<ChangePlan<'_>> {
        // A cached fold is no exception, so that the cache cannot change an outcome.
        if after_lsn < through_lsn {
            let runs = self.runs.read();
            runs.check_start(after_lsn)?;
            runs.check_end(through_lsn)?;
        }
        let cached = self.folds.find_fold(page, after_lsn, through_lsn);
        let mut steps = Vec::new();
        let (older_end_lsn, newer_start_lsn) = (cached.as_ref())
            .map_or((after_lsn, after_lsn), |fold| (fold.after_lsn, fold.through_lsn));
        let flow = self.find_steps(page, newer_start_lsn, through_lsn, may_block, &mut steps)?;
        let newer_count = steps.len();
        if flow.is_continue() {
            _ = self.find_steps(page, after_lsn, older_end_lsn, may_block, &mut steps)?;
        }
        Ok(ChangePlan { index: self, page, after_lsn, through_lsn, cached, steps, newer_count })
    }

    /// As [`run::plan_changes`], over the runs in memory and then those in files.
    fn find_steps(
        &self,
        page: PageId,
        after_lsn: Lsn,
        through_lsn: Lsn,
        may_block: bool,
        steps: &mut Vec<Step>,
    ) -> Result<ControlFlow<()>> {
        if after_lsn >= through_lsn {
            return Ok(ControlFlow::Continue(()));
        }
        let runs = self.runs.read();
        runs.check_start(after_lsn)?;
        runs.check_end(through_lsn)?;
        let in_memory = runs.list.range(runs.find_runs(after_lsn, through_lsn));
        let in_memory = in_memory.rev().map(|run| &**run);
        let flow = run::plan_changes(in_memory, page, after_lsn, through_lsn, steps);
        if flow.is_break() || runs.stored.last().is_none_or(|run| run.through_lsn <= after_lsn) {
            return Ok(flow);
        }
        let stored = runs.stored.clone();
        drop(runs);
        for run in stored.iter().rev() {
            if run.after_lsn < through_lsn
                && after_lsn < run.through_lsn
                && run.plan_changes(page, after_lsn, through_lsn, may_block, steps)?.is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl ChangePlan<'_> {
    /// Returns the `u64` LSN of the last change and the fold of all of them, or no bytes if there is
    /// none. Unless `may_block`, it fails if that needs the disk or many patches.
    pub fn fold(self, storage: &Storage, may_block: bool) -> Result<Bytes> {
        let changes = match &self.cached {
            None if self.steps.is_empty() => return Ok(Bytes::new()),
            Some(fold) if self.steps.is_empty() => fold.changes.clone(),
            _ => self.apply_steps(storage, may_block)?,
        };
        if let Some((after_lsn, through_lsn)) = self.choose_cached_interval() {
            let fold = CachedFold { after_lsn, through_lsn, changes: changes.clone() };
            self.index.folds.insert_fold(self.page, fold);
        }
        if self.cached.is_none() {
            self.index.fold_miss_count.fetch_add(1, Relaxed);
        }
        Ok(changes.0)
    }

    fn apply_steps(&self, storage: &Storage, may_block: bool) -> Result<FoldedChanges> {
        let (newer, older) = self.steps.split_at(self.newer_count);
        let cached = self.cached.as_ref().map(|CachedFold { changes, .. }| {
            Step::from_fold(changes.get_last_change_lsn(), changes.get_patch())
        });
        let mut steps = newer.iter().chain(&cached).chain(older).peekable();
        let last_change_lsn = steps.peek().expect("the caller checked").lsn;
        Ok(FoldedChanges::new(last_change_lsn, &fold_steps(steps, storage, may_block)?))
    }

    /// Returns the interval that the result covers, if it should replace the page's entry.
    ///
    /// Computes that start together read at slightly different LSNs, and an older fold serves them
    /// all. So an entry takes newer changes only once it is a complete run behind.
    fn choose_cached_interval(&self) -> Option<(Lsn, Lsn)> {
        let Some(fold) = &self.cached else { return Some((self.after_lsn, self.through_lsn)) };
        let interval = (fold.after_lsn.min(self.after_lsn), fold.through_lsn.max(self.through_lsn));
        let is_recent = interval.1.0 - fold.through_lsn.0 < self.index.run_bytes;
        let is_kept = interval.0 == fold.after_lsn
            && (interval.1 == fold.through_lsn || (self.newer_count > 0 && is_recent));
        (!is_kept).then_some(interval)
    }
}
