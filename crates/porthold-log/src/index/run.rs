//! The index of one interval of the log, sorted by page.
//!
//! A change is stored as the location of its patch in the log. A page with many changes also has
//! folds: patches that sum up its changes from the start of the run. A read takes the last fold at
//! or below its LSN and the changes after that, so its work does not grow with the page's traffic.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use porthold_core::{
    Error, LogBatch, Lsn, PageId, PageRange, Patch, PatchView, Record, Result, compute_checksum,
};

use super::discards::Discards;
use super::page_table::PageTable;
use crate::storage::Storage;

/// A page with fewer changes in a run has no fold.
const MIN_FOLDED_CHANGES: usize = 3;
/// Between two folds there are at least this many changes, and at most `MAX_UNFOLDED_CHANGES`.
const MIN_UNFOLDED_CHANGES: usize = 16;
const MAX_UNFOLDED_CHANGES: usize = 256;
/// Within those limits, a fold is kept if it replaces this many times its length in patches.
const MIN_FOLD_GAIN: usize = 3;

/// A change. Offsets are from the start of the run.
#[derive(Clone, Copy, Debug)]
struct Change {
    lsn_offset: u32,
    patch_offset: u32,
    patch_bytes: u16,
    /// The low half of the patch's CRC-32C: a read of a patch cannot verify its whole frame.
    checksum: u16,
}

/// The fold of a page's changes through `last_change`. Its bytes start where the previous one's end.
#[derive(Clone, Copy, Debug)]
struct Fold {
    last_change: u32,
    end_offset: u32,
}

#[derive(Debug)]
pub(super) struct Run {
    pub after_lsn: Lsn,
    pub through_lsn: Lsn,
    pub pages: PageTable,
    /// Sorted by page, then by LSN.
    changes: Box<[Change]>,
    folds: Box<[Fold]>,
    fold_bytes: Bytes,
    pub discards: Discards,
}

/// One change to a page, or the fold of several.
#[derive(Debug)]
pub(super) struct Step {
    pub lsn: Lsn,
    action: Action,
}

#[derive(Debug)]
enum Action {
    Discard,
    Fold(Bytes),
    Read { offset: Lsn, length: u16, checksum: u16 },
}

impl Step {
    /// Creates the step for the folded `patch`, whose last change is at `lsn`.
    pub fn from_fold(lsn: Lsn, patch: Bytes) -> Self {
        Self { lsn, action: Action::Fold(patch) }
    }

    pub fn apply(&self, storage: &Storage, patch: &mut Patch, may_block: bool) -> Result<()> {
        match self.action {
            Action::Discard => patch.zero_page(),
            Action::Fold(ref bytes) => patch.fold(PatchView::parse(bytes)?),
            Action::Read { offset, length, checksum } => {
                let bytes = storage.read_slice(offset, length.into(), may_block)?;
                if compute_checksum(&bytes) as u16 != checksum {
                    return Err(Error::Corrupt(format!(
                        "patch checksum mismatch at lsn={}",
                        self.lsn
                    )));
                }
                patch.fold(PatchView::parse(&bytes)?);
            }
        }
        Ok(())
    }
}

pub(super) struct RunBuilder {
    after_lsn: Lsn,
    end_lsn: Lsn,
    batches: Vec<LogBatch>,
    /// In log order: each change's page, the change, and the index of its batch.
    changes: Vec<(u64, Change, u32)>,
    discards: Vec<(PageRange, Lsn)>,
}

impl RunBuilder {
    pub fn new(after_lsn: Lsn) -> Self {
        Self {
            after_lsn,
            end_lsn: after_lsn,
            batches: Vec::new(),
            changes: Vec::new(),
            discards: Vec::new(),
        }
    }

    /// Adds the next records. A run stays under 4 GiB, since it ends within one entry of its limit.
    pub fn add_batch(&mut self, batch: LogBatch) -> Result<()> {
        assert_eq!(batch.start_lsn, self.end_lsn, "a run has no gap");
        let batch_offset = (batch.start_lsn.0 - self.after_lsn.0) as usize;
        for record in batch.records() {
            let (lsn, Record::Commit(commit)) = record? else { continue };
            self.discards.extend(commit.discards().map(|range| (range, lsn)));
            for (PageId(page), patch) in commit.pages() {
                let offset_in_batch = patch.as_ptr().addr() - batch.bytes.as_ptr().addr();
                let change = Change {
                    lsn_offset: u32::try_from(lsn.0 - self.after_lsn.0)
                        .expect("a run is under 4 GiB"),
                    patch_offset: (batch_offset + offset_in_batch) as u32,
                    patch_bytes: patch.len() as u16,
                    checksum: compute_checksum(patch) as u16,
                };
                self.changes.push((page, change, self.batches.len() as u32));
            }
        }
        self.end_lsn = batch.end_lsn();
        self.batches.push(batch);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Run> {
        self.changes.sort_unstable_by_key(|(page, change, _)| {
            u128::from(*page) << 32 | u128::from(change.patch_offset)
        });
        let discards = Discards::new(std::mem::take(&mut self.discards));
        let groups = self.changes.chunk_by(|left, right| left.0 == right.0);
        let (mut folds, mut fold_bytes) = (Vec::new(), Vec::new());
        let mut first_change = 0;
        for group in groups.clone() {
            if group.len() >= MIN_FOLDED_CHANGES {
                self.fold_page(group, &discards, |index, bytes| {
                    fold_bytes.extend_from_slice(bytes);
                    let last_change = (first_change + index) as u32;
                    folds.push(Fold { last_change, end_offset: fold_bytes.len() as u32 });
                })?;
            }
            first_change += group.len();
        }
        Ok(Run {
            after_lsn: self.after_lsn,
            through_lsn: self.end_lsn,
            pages: PageTable::new(groups.map(|group| (group[0].0, group.len()))),
            changes: self.changes.iter().map(|(_, change, _)| *change).collect(),
            folds: folds.into(),
            fold_bytes: fold_bytes.into_boxed_slice().into(),
            discards,
        })
    }

    /// Calls `keep_fold` with the index in `group` and the bytes of each fold worth keeping.
    fn fold_page(
        &self,
        group: &[(u64, Change, u32)],
        discards: &Discards,
        mut keep_fold: impl FnMut(usize, &[u8]),
    ) -> Result<()> {
        let page = PageId(group[0].0);
        let last_discard_lsn = discards.find_last(page, self.end_lsn);
        let mut previous_lsn = Some(self.after_lsn);
        let mut patch = Patch::default();
        let (mut unfolded_count, mut unfolded_bytes) = (0, 0);
        for (index, (_, change, batch_index)) in group.iter().enumerate() {
            let lsn = Lsn(self.after_lsn.0 + u64::from(change.lsn_offset));
            if last_discard_lsn > previous_lsn && discards.find_last(page, lsn) > previous_lsn {
                patch.zero_page();
            }
            previous_lsn = Some(lsn);
            let batch = &self.batches[*batch_index as usize];
            let start =
                (self.after_lsn.0 + u64::from(change.patch_offset) - batch.start_lsn.0) as usize;
            patch.fold(PatchView::parse(
                &batch.bytes[start..start + usize::from(change.patch_bytes)],
            )?);
            unfolded_count += 1;
            unfolded_bytes += usize::from(change.patch_bytes);
            let bytes = patch.view().as_bytes();
            let has_gain = unfolded_bytes >= MIN_FOLD_GAIN * bytes.len();
            let is_kept = if index + 1 == group.len() {
                has_gain || unfolded_count < group.len()
            } else {
                has_gain && unfolded_count >= MIN_UNFOLDED_CHANGES
            };
            if is_kept || unfolded_count == MAX_UNFOLDED_CHANGES {
                keep_fold(index, bytes);
                (unfolded_count, unfolded_bytes) = (0, 0);
            }
        }
        Ok(())
    }
}

impl Run {
    /// Returns false only if the run does not change `page`.
    pub fn may_change(&self, page: PageId) -> bool {
        self.pages.may_contain(page) || self.discards.find_last(page, self.through_lsn).is_some()
    }

    /// Adds the changes to `page` in `(after_lsn, through_lsn]` to `steps`, newest first. Breaks if
    /// they include a discard, which makes older runs irrelevant.
    ///
    /// A fold may include changes at or below `after_lsn`. Patches are idempotent, so the result is
    /// the same on every image at or above `after_lsn`.
    pub fn plan_changes(
        &self,
        page: PageId,
        after_lsn: Lsn,
        through_lsn: Lsn,
        steps: &mut Vec<Step>,
    ) -> ControlFlow<()> {
        let discard_lsn = self.discards.find_last(page, through_lsn).filter(|lsn| after_lsn < *lsn);
        // The patch of the commit that discards the page applies after the discard.
        let after_lsn = discard_lsn.map_or(after_lsn, |lsn| Lsn(lsn.0 - 1));
        let all = self.pages.find_changes(page).unwrap_or_default();
        let count_through =
            |lsn| self.changes[all.clone()].partition_point(|change| self.get_lsn(change) <= lsn);
        let selected = all.start + count_through(after_lsn)..all.start + count_through(through_lsn);
        let fold = self.find_last_fold(&selected);
        let first_unfolded = fold.as_ref().map_or(selected.start, |(index, _)| index + 1);
        steps.extend(self.changes[first_unfolded..selected.end].iter().rev().map(|change| {
            let offset = Lsn(self.after_lsn.0 + u64::from(change.patch_offset));
            let action =
                Action::Read { offset, length: change.patch_bytes, checksum: change.checksum };
            Step { lsn: self.get_lsn(change), action }
        }));
        steps.extend(fold.map(|(index, bytes)| Step {
            lsn: self.get_lsn(&self.changes[index]),
            action: Action::Fold(bytes),
        }));
        let Some(lsn) = discard_lsn else { return ControlFlow::Continue(()) };
        steps.push(Step { lsn, action: Action::Discard });
        ControlFlow::Break(())
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.pages.count_memory_bytes()
            + size_of_val(&*self.changes)
            + size_of_val(&*self.folds)
            + self.fold_bytes.len()
            + self.discards.count_memory_bytes()
    }

    fn get_lsn(&self, change: &Change) -> Lsn {
        Lsn(self.after_lsn.0 + u64::from(change.lsn_offset))
    }

    /// Returns the index of the last change and the bytes of the last fold that ends in `changes`.
    fn find_last_fold(&self, changes: &Range<usize>) -> Option<(usize, Bytes)> {
        let count = self.folds.partition_point(|fold| (fold.last_change as usize) < changes.end);
        let (fold, earlier) = self.folds[..count].split_last()?;
        let bytes = earlier.last().map_or(0, |previous| previous.end_offset as usize)
            ..fold.end_offset as usize;
        (fold.last_change as usize >= changes.start)
            .then(|| (fold.last_change as usize, self.fold_bytes.slice(bytes)))
    }
}
