//! The index of one interval of the log, sorted by page.
//!
//! A change is stored as the location of its patch in the log. A page with many changes also has
//! folds: patches that sum up its changes from the start of the run. A read takes the last fold at
//! or below its LSN and the changes after that, so its work does not grow with the page's traffic.

use std::hint::black_box;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use porthold_core::{
    LogBatch, Lsn, PAGE_SIZE, PageId, PageRange, Patch, PatchView, Record, Result, compute_checksum,
};
use porthold_server::{sort_by_integer_key, yield_cpu_if_due};

use super::discards::Discards;
use super::page_table::PageTable;
use super::step::{PatchSource, Span, Step};
use crate::storage::{Position, Storage};

/// A page with fewer changes in a run has no fold.
const MIN_FOLDED_CHANGES: usize = 3;
/// Between two folds there are at least this many changes, and at most `MAX_UNFOLDED_CHANGES`.
const MIN_UNFOLDED_CHANGES: usize = 16;
const MAX_UNFOLDED_CHANGES: usize = 256;
/// Within those limits, a fold is kept if it replaces this many times its length in patches.
const MIN_FOLD_GAIN: usize = 3;
/// It must also have at most this many bytes for each change, so that the index's size follows the
/// number of changes and not their length. One in `MAX_UNFOLDED_CHANGES` costs about as much.
const MAX_FOLD_BYTES_PER_CHANGE: usize = PAGE_SIZE / MAX_UNFOLDED_CHANGES;
const PREFETCHED_CHANGES: usize = 16;
/// The most bytes between two payloads of one extent.
const MAX_SKIPPED_BYTES: u64 = 256;

/// A change, with its own patch in the log, or else with the fold that ends in it.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(2))]
struct Change {
    /// From the start of the run.
    lsn_offset: u32,
    /// The offset in the run's extents or, from the end of those, in `fold_bytes`.
    patch_offset: u32,
    patch_bytes: u16,
    /// The patch's CRC-32C: a read of a patch cannot verify its whole frame.
    checksum: u32,
    span: Span,
}

/// A range of a segment file that holds patches of the run. It ends at the next one's `offset`.
#[derive(Clone, Copy, Debug)]
struct Extent {
    offset: u32,
    start: Position,
}

#[derive(Debug)]
pub(super) struct Run {
    pub after_lsn: Lsn,
    pub through_lsn: Lsn,
    pub pages: PageTable,
    /// Sorted by page, then by LSN.
    changes: Box<[Change]>,
    extents: Box<[Extent]>,
    extent_bytes: u32,
    fold_bytes: Bytes,
    pub discards: Discards,
}

fn to_offset(offset: impl TryInto<u32, Error: std::fmt::Debug>) -> u32 {
    offset.try_into().expect("a run is under 4 GiB")
}

pub(super) struct RunBuilder {
    after_lsn: Lsn,
    end_lsn: Lsn,
    /// The offset and the bytes of each batch that has a change.
    batches: Vec<(u32, Bytes)>,
    extents: Vec<Extent>,
    extent_bytes: u32,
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
            extents: Vec::new(),
            extent_bytes: 0,
            changes: Vec::new(),
            discards: Vec::new(),
        }
    }

    /// Adds the committed records of the next entry. Offsets stay under 4 GiB, since a run ends within
    /// one entry of its limit.
    pub fn add_batch(&mut self, storage: &Storage, batch: LogBatch) -> Result<()> {
        assert_eq!(batch.start_lsn, self.end_lsn, "a run has no gap");
        let batch_index = self.batches.len();
        for record in batch.records() {
            let (lsn, Record::Commit(commit)) = record? else { continue };
            self.discards.extend(commit.discards().map(|range| (range, lsn)));
            for (PageId(page), patch) in commit.pages() {
                yield_cpu_if_due();
                if self.batches.len() == batch_index {
                    self.add_to_extents(storage.locate_byte(batch.start_lsn)?, batch.bytes.clone());
                }
                let offset_in_batch = patch.as_ptr().addr() - batch.bytes.as_ptr().addr();
                let change = Change {
                    lsn_offset: to_offset(lsn.0 - self.after_lsn.0),
                    patch_offset: self.batches[batch_index].0 + offset_in_batch as u32,
                    patch_bytes: patch.len() as u16,
                    checksum: compute_checksum(patch),
                    span: Span::new(PatchView::parse(patch)?),
                };
                self.changes.push((page, change, batch_index as u32));
            }
        }
        self.end_lsn = batch.end_lsn();
        Ok(())
    }

    /// Adds the payload at `start`. It joins the last extent if only a frame's header precedes it.
    fn add_to_extents(&mut self, start: Position, payload: Bytes) {
        let joined_offset = (self.extents.last())
            .and_then(|extent| {
                Some(start.0.checked_sub(extent.start.0)? + u64::from(extent.offset))
            })
            .filter(|offset| *offset <= u64::from(self.extent_bytes) + MAX_SKIPPED_BYTES);
        let offset = joined_offset.map_or(self.extent_bytes, to_offset);
        self.extents.extend(joined_offset.is_none().then_some(Extent { offset, start }));
        self.extent_bytes = to_offset(offset as usize + payload.len());
        self.batches.push((offset, payload));
    }

    pub fn finish(mut self) -> Result<Run> {
        sort_by_integer_key(&mut self.changes, |(page, ..)| *page);
        let discards = Discards::new(std::mem::take(&mut self.discards));
        let groups = self.changes.chunk_by(|left, right| left.0 == right.0);
        let groups = groups.inspect(|_| yield_cpu_if_due());
        let changes = self.changes.iter().map(|(_, change, _)| *change);
        let mut changes: Box<[_]> = changes.inspect(|_| yield_cpu_if_due()).collect();
        let (mut fold_bytes, mut first_change) = (Vec::new(), 0);
        for group in groups.clone() {
            if group.len() >= MIN_FOLDED_CHANGES {
                self.fold_page(group, &discards, |index, fold| {
                    let change = &mut changes[first_change + index];
                    change.patch_offset = to_offset(self.extent_bytes as usize + fold_bytes.len());
                    (change.patch_bytes, change.span) =
                        (fold.as_bytes().len() as u16, Span::new(fold));
                    fold_bytes.extend_from_slice(fold.as_bytes());
                })?;
            }
            first_change += group.len();
        }
        Ok(Run {
            after_lsn: self.after_lsn,
            through_lsn: self.end_lsn,
            pages: PageTable::new(groups.map(|group| (group[0].0, group.len()))),
            changes,
            extents: self.extents.into(),
            extent_bytes: self.extent_bytes,
            fold_bytes: fold_bytes.into_boxed_slice().into(),
            discards,
        })
    }

    fn get_patch(&self, change: &Change, batch_index: u32) -> &[u8] {
        let (batch_offset, payload) = &self.batches[batch_index as usize];
        &payload[(change.patch_offset - batch_offset) as usize..][..change.patch_bytes.into()]
    }

    /// Calls `keep_fold` with each fold worth keeping, and the index of its last change in `group`.
    fn fold_page(
        &self,
        group: &[(u64, Change, u32)],
        discards: &Discards,
        mut keep_fold: impl FnMut(usize, PatchView<'_>),
    ) -> Result<()> {
        let page = PageId(group[0].0);
        let last_discard_lsn = discards.find_last(page, self.end_lsn);
        let mut previous_lsn = Some(self.after_lsn);
        let mut patch = Patch::default();
        let (mut unfolded_count, mut unfolded_bytes) = (0, 0);
        for (index, (_, change, batch_index)) in group.iter().enumerate() {
            yield_cpu_if_due();
            let lsn = Lsn(self.after_lsn.0 + u64::from(change.lsn_offset));
            if last_discard_lsn > previous_lsn && discards.find_last(page, lsn) > previous_lsn {
                patch.zero_page();
            }
            previous_lsn = Some(lsn);
            if index % PREFETCHED_CHANGES == 0 {
                // The patches are scattered over the run's log. One loop overlaps their cache misses.
                let next = group[index..].iter().take(PREFETCHED_CHANGES);
                black_box(
                    next.fold(0, |sum, (_, change, batch)| sum ^ self.get_patch(change, *batch)[0]),
                );
            }
            patch.fold(PatchView::parse(self.get_patch(change, *batch_index))?);
            unfolded_count += 1;
            unfolded_bytes += usize::from(change.patch_bytes);
            let bytes = patch.view().as_bytes();
            let has_gain = unfolded_bytes >= MIN_FOLD_GAIN * bytes.len();
            let min_change_count = bytes.len().div_ceil(MAX_FOLD_BYTES_PER_CHANGE);
            let is_kept = if index + 1 == group.len() {
                (has_gain || unfolded_count < group.len()) && group.len() >= min_change_count
            } else {
                has_gain && unfolded_count >= MIN_UNFOLDED_CHANGES.max(min_change_count)
            };
            if is_kept || unfolded_count == MAX_UNFOLDED_CHANGES {
                keep_fold(index, patch.view());
                (unfolded_count, unfolded_bytes) = (0, 0);
            }
        }
        Ok(())
    }
}

/// As [`Run::plan_changes`], for `runs`, which are newest first.
///
/// A search takes four dependent cache misses in each run. Every stage here first loads what the next
/// one reads in all runs, without branching on it, so that the processor overlaps those misses.
pub(super) fn plan_changes<'a>(
    runs: impl Iterator<Item = &'a Run> + Clone,
    page: PageId,
    after_lsn: Lsn,
    through_lsn: Lsn,
    steps: &mut Vec<Step>,
) -> ControlFlow<()> {
    runs.clone().for_each(|run| run.pages.prefetch_filter(page));
    let candidates = runs.filter(|run| run.may_change(page));
    let mut searches = Vec::from_iter(candidates.map(|run| (run, run.pages.find_blocks(page))));
    searches.iter().for_each(|(run, blocks)| run.pages.prefetch_blocks(blocks.clone()));
    for (run, blocks) in &mut searches {
        blocks.start = run.pages.find_block(blocks.clone(), page);
    }
    searches.iter().for_each(|(run, blocks)| run.pages.prefetch_pages(blocks.start));
    let find_changes =
        |(run, blocks): (&'a Run, Range<usize>)| (run, run.pages.find_changes(blocks.start, page));
    let searches = Vec::from_iter(searches.into_iter().map(find_changes));
    for (run, changes) in &searches {
        let ends = [changes.start, changes.end.saturating_sub(1)];
        black_box(ends.map(|index| run.changes.get(index).map(|change| change.lsn_offset)));
    }
    (searches.into_iter())
        .try_for_each(|(run, all)| run.plan_changes(page, all, after_lsn, through_lsn, steps))
}

impl Run {
    /// Returns false only if the run does not change `page`.
    fn may_change(&self, page: PageId) -> bool {
        self.pages.may_contain(page) || self.discards.find_last(page, self.through_lsn).is_some()
    }

    /// Adds the changes to `page` in `(after_lsn, through_lsn]` to `steps`, newest first. Breaks if
    /// they include a discard, which makes older runs irrelevant. `all` is the page's range of `changes`.
    ///
    /// A fold may include changes at or below `after_lsn`. Patches are idempotent, so the result is
    /// the same on every image at or above `after_lsn`.
    fn plan_changes(
        &self,
        page: PageId,
        all: Range<usize>,
        after_lsn: Lsn,
        through_lsn: Lsn,
        steps: &mut Vec<Step>,
    ) -> ControlFlow<()> {
        let discard_lsn = self.discards.find_last(page, through_lsn).filter(|lsn| after_lsn < *lsn);
        // The patch of the commit that discards the page applies after the discard.
        let after_lsn = discard_lsn.map_or(after_lsn, |lsn| Lsn(lsn.0 - 1));
        let mut changes = &self.changes[all];
        if through_lsn < self.through_lsn {
            changes =
                &changes[..changes.partition_point(|change| self.get_lsn(change) <= through_lsn)];
        }
        for change in changes.iter().rev().take_while(|change| self.get_lsn(change) > after_lsn) {
            let step = self.create_step(change);
            let is_fold = matches!(step.source, PatchSource::Memory(_));
            steps.push(step);
            if is_fold {
                break;
            }
        }
        let Some(lsn) = discard_lsn else { return ControlFlow::Continue(()) };
        steps.push(Step::from_discard(lsn));
        ControlFlow::Break(())
    }

    /// Returns every change, by page and then by LSN.
    pub fn list_changes(&self) -> impl Iterator<Item = (PageId, Step)> {
        let pages = self.pages.list_pages().zip(self.pages.list_change_counts());
        let pages = pages.flat_map(|(page, count)| std::iter::repeat_n(PageId(page), count));
        pages.zip(self.changes.iter().map(|change| self.create_step(change)))
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.pages.count_memory_bytes()
            + size_of_val(&*self.changes)
            + size_of_val(&*self.extents)
            + self.fold_bytes.len()
            + self.discards.count_memory_bytes()
    }

    fn get_lsn(&self, change: &Change) -> Lsn {
        Lsn(self.after_lsn.0 + u64::from(change.lsn_offset))
    }

    fn create_step(&self, change: &Change) -> Step {
        Step { lsn: self.get_lsn(change), span: change.span, source: self.locate_patch(change) }
    }

    fn locate_patch(&self, change: &Change) -> PatchSource {
        let &Change { patch_offset, patch_bytes: length, checksum, .. } = change;
        if let Some(start) = (patch_offset as usize).checked_sub(self.extent_bytes as usize) {
            return PatchSource::Memory(self.fold_bytes.slice(start..start + usize::from(length)));
        }
        let extent =
            self.extents[self.extents.partition_point(|extent| extent.offset <= patch_offset) - 1];
        let start = Position(extent.start.0 + u64::from(patch_offset - extent.offset));
        PatchSource::Log { start, length, checksum }
    }
}
