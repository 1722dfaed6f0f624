//! One per-page read: a cached fold, if there is one, and the index's changes around it.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use porthold_core::{Lsn, PageId, Result};

use super::fold_cache::{CachedFold, FoldedChanges};
use super::step::{Step, fold_steps};
use super::{PageIndex, Runs, run};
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

impl Runs {
    /// As [`run::plan_changes`], for an interval that is indexed, or empty.
    fn plan_changes(
        &self,
        page: PageId,
        after_lsn: Lsn,
        through_lsn: Lsn,
        steps: &mut Vec<Step>,
    ) -> ControlFlow<()> {
        if after_lsn >= through_lsn {
            return ControlFlow::Continue(());
        }
        let first = self.list.partition_point(|run| run.through_lsn <= after_lsn);
        let last = self.list.partition_point(|run| run.through_lsn < through_lsn);
        let runs = self.list.range(first..=last).rev().map(|run| &**run);
        run::plan_changes(runs, page, after_lsn, through_lsn, steps)
    }
}

impl PageIndex {
    /// Finds the changes to `page` in `(after_lsn, through_lsn]`, without I/O.
    pub fn plan_changes(
        &self,
        page: PageId,
        after_lsn: Lsn,
        through_lsn: Lsn,
    ) -> Result<ChangePlan<'_>> {
        let cached = self.folds.find_fold(page, after_lsn, through_lsn);
        let runs = self.runs.read();
        // A cached fold is no exception, so that the cache cannot change an outcome.
        if after_lsn < through_lsn {
            runs.check_start(after_lsn)?;
            runs.check_end(through_lsn)?;
        }
        let mut steps = Vec::new();
        let (older_end_lsn, newer_start_lsn) = (cached.as_ref())
            .map_or((after_lsn, after_lsn), |fold| (fold.after_lsn, fold.through_lsn));
        let flow = runs.plan_changes(page, newer_start_lsn, through_lsn, &mut steps);
        let newer_count = steps.len();
        if flow.is_continue() {
            _ = runs.plan_changes(page, after_lsn, older_end_lsn, &mut steps);
        }
        Ok(ChangePlan { index: self, page, after_lsn, through_lsn, cached, steps, newer_count })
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
