//! A holder's copy of the log's tail, indexed by page.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::{Error, Lsn, PAGE_SIZE, PageId, PageRange, PatchRedo, PatchView, Record, Redo, Result};

/// The memory that is kept for reuse after a large commit.
const MAX_SPARE_BYTES: usize = 128 << 10;

/// Consecutive records of one primary, of which the last may not be durable.
///
/// Each query takes `after_lsn`, the LSN of the snapshot that the caller reads, and ignores the
/// changes through it. It must be at least [`Self::get_start_lsn`].
#[derive(Clone, Debug, Default)]
pub struct PendingChanges {
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// Each page's last entry in `patches`.
    last_indexes: FxHashMap<PageId, usize>,
    /// In the order of their LSNs.
    patches: Vec<PagePatch>,
    /// The encodings of `patches`, in order.
    patch_bytes: Vec<u8>,
    discards: Vec<(Lsn, PageRange)>,
}

#[derive(Clone, Debug)]
struct PagePatch {
    lsn: Lsn,
    page: PageId,
    /// The same page's previous entry.
    previous_index: Option<usize>,
    /// Its part of `patch_bytes`.
    range: Range<usize>,
}

impl PendingChanges {
    /// Returns the LSN after which every change is known.
    pub fn get_start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    /// Returns the end of the last record.
    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    /// Adds the whole `records` from `start_lsn`. They replace the others unless they follow them.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if a record is truncated or damaged. Those before it have been added.
    pub fn add_records(&mut self, start_lsn: Lsn, records: &[u8]) -> Result<()> {
        if start_lsn != self.end_lsn {
            self.last_indexes.clear();
            self.patches.clear();
            self.patch_bytes.clear();
            self.patch_bytes.shrink_to(MAX_SPARE_BYTES);
            self.discards.clear();
            self.start_lsn = start_lsn;
            self.end_lsn = start_lsn;
        }
        let mut rest = records;
        while !rest.is_empty() {
            let (record, length) = Record::decode(rest)?;
            rest = &rest[length..];
            let end_lsn = self.end_lsn.0.checked_add(length as u64);
            let lsn = Lsn(end_lsn.ok_or_else(|| Error::Corrupt("an LSN overflows".into()))?);
            self.end_lsn = lsn;
            let Record::Commit(commit) = record else { continue };
            self.discards.extend(commit.discards().map(|range| (lsn, range)));
            for (page, patch) in commit.pages() {
                let start = self.patch_bytes.len();
                self.patch_bytes.extend_from_slice(patch);
                self.push_patch(lsn, page, start..self.patch_bytes.len());
            }
        }
        Ok(())
    }

    fn push_patch(&mut self, lsn: Lsn, page: PageId, range: Range<usize>) {
        let previous_index = self.last_indexes.insert(page, self.patches.len());
        self.patches.push(PagePatch { lsn, page, previous_index, range });
    }

    /// Allows the changes through `lsn` to be freed, which happens once they are the majority.
    pub fn retire_records(&mut self, lsn: Lsn) {
        self.start_lsn = self.start_lsn.max(lsn.min(self.end_lsn));
        self.discards.retain(|&(discard_lsn, _)| discard_lsn > lsn);
        let retired_count = self.patches.partition_point(|patch| patch.lsn <= lsn);
        if 2 * retired_count <= self.patches.len() {
            return;
        }
        let kept_patches = self.patches.split_off(retired_count);
        self.patches.clear();
        self.last_indexes.clear();
        let freed_bytes = kept_patches.first().map_or(self.patch_bytes.len(), |it| it.range.start);
        self.patch_bytes.drain(..freed_bytes);
        for PagePatch { lsn, page, range, .. } in kept_patches {
            self.push_patch(lsn, page, range.start - freed_bytes..range.end - freed_bytes);
        }
    }

    /// Returns the patches of `page` above `after_lsn`, newest first.
    fn list_patches(&self, after_lsn: Lsn, page: PageId) -> impl Iterator<Item = &PagePatch> {
        assert!(after_lsn >= self.start_lsn, "after_lsn={after_lsn} is below {}", self.start_lsn);
        let last_patch = self.last_indexes.get(&page).map(|&index| &self.patches[index]);
        std::iter::successors(last_patch, |patch| Some(&self.patches[patch.previous_index?]))
            .take_while(move |patch| patch.lsn > after_lsn)
    }

    fn find_last_discard(&self, after_lsn: Lsn, page: PageId) -> Option<Lsn> {
        let &(lsn, _) = self.discards.iter().rfind(|(_, range)| range.contains(page))?;
        (lsn > after_lsn).then_some(lsn)
    }

    /// Returns the LSN of the last change of `page` above `after_lsn`.
    pub fn find_last_change(&self, after_lsn: Lsn, page: PageId) -> Option<Lsn> {
        let patch_lsn = self.list_patches(after_lsn, page).next().map(|patch| patch.lsn);
        patch_lsn.max(self.find_last_discard(after_lsn, page))
    }

    /// Returns the parts of `range` in `page` that each change above `after_lsn` writes.
    pub fn list_changed_ranges(
        &self,
        after_lsn: Lsn,
        page: PageId,
        range: Range<usize>,
    ) -> impl Iterator<Item = Range<usize>> {
        let discarded = self.find_last_discard(after_lsn, page).map(|_| 0..PAGE_SIZE);
        let written = self.list_patches(after_lsn, page).flat_map(|patch| {
            let patch = PatchView::from_validated(&self.patch_bytes[patch.range.clone()]);
            let runs = patch.runs().map(|(offset, run)| offset..offset + run.len());
            runs.chain(patch.is_zeroing().then_some(0..PAGE_SIZE))
        });
        (written.chain(discarded))
            .map(move |run| run.start.max(range.start)..run.end.min(range.end))
            .filter(|run| !run.is_empty())
    }

    /// Returns true if one change above `after_lsn` replaces all of `range` in `page`, so that
    /// [`Self::apply_to_slice`] needs no snapshot for it.
    pub fn overwrites_range(&self, after_lsn: Lsn, page: PageId, range: Range<usize>) -> bool {
        let is_overwriting = |patch: &PagePatch| {
            PatchRedo.overwrites_range(&self.patch_bytes[patch.range.clone()], range.clone())
        };
        self.list_patches(after_lsn, page).any(is_overwriting)
            || self.find_last_discard(after_lsn, page).is_some()
    }

    /// Applies the changes above `after_lsn` to `slice`, which holds the bytes of `page` from
    /// `offset` as of that LSN. Returns [`Self::find_last_change`].
    pub fn apply_to_slice(
        &self,
        after_lsn: Lsn,
        page: PageId,
        offset: usize,
        slice: &mut [u8],
    ) -> Option<Lsn> {
        let discard_lsn = self.find_last_discard(after_lsn, page);
        if discard_lsn.is_some() {
            slice.fill(0);
        }
        // A record's discards precede its patches.
        let is_after_discard = |patch: &&PagePatch| Some(patch.lsn) >= discard_lsn;
        let patches: smallvec::SmallVec<[_; 64]> =
            self.list_patches(after_lsn, page).take_while(is_after_discard).collect();
        for patch in patches.iter().rev() {
            PatchView::from_validated(&self.patch_bytes[patch.range.clone()])
                .apply_to_slice(offset, slice);
        }
        patches.first().map(|patch| patch.lsn).or(discard_lsn)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::{CommitId, Patch, encode_commit};

    const PAGE_COUNT: usize = 4;
    type Pages = [[u8; PAGE_SIZE]; PAGE_COUNT];

    /// Changes `pages` at random, and returns the record and the pages that it changes.
    fn create_record(pages: &mut Pages, random: &mut StdRng) -> (Vec<u8>, Vec<usize>) {
        let (discarded, written) =
            (random.random_range(0..8 * PAGE_COUNT), random.random_range(0..PAGE_COUNT));
        let (mut discards, mut changed) = (Vec::new(), vec![written]);
        if discarded < PAGE_COUNT {
            discards.push(PageRange { first: PageId(discarded as u64), count: 1 });
            pages[discarded].fill(0);
            changed.push(discarded);
        }
        let (offset, bytes) = (random.random_range(0..64), random.random::<[u8; 24]>());
        pages[written][offset..][..bytes.len()].copy_from_slice(&bytes);
        let (mut patch, mut record) = (Patch::default(), Vec::new());
        patch.write(offset, &bytes);
        let patches = [(PageId(written as u64), patch.view())];
        encode_commit(&mut record, CommitId::default(), 0, &discards, patches);
        (record, changed)
    }

    #[test]
    fn rolls_every_retained_snapshot_forward_to_the_end() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut changes, mut pages) = (PendingChanges::default(), [[7; PAGE_SIZE]; PAGE_COUNT]);
        let (mut snapshots, mut page_lsns) = (vec![(Lsn(500), pages)], [Lsn(0); PAGE_COUNT]);
        for _ in 0..400 {
            let start_lsn = snapshots.last().unwrap().0;
            let (record, changed) = create_record(&mut pages, &mut random);
            changes.add_records(start_lsn, &record).unwrap();
            changed.into_iter().for_each(|index| page_lsns[index] = changes.get_end_lsn());
            snapshots.push((changes.get_end_lsn(), pages));
            if random.random_ratio(1, 6) {
                snapshots.drain(..random.random_range(0..snapshots.len()));
                changes.retire_records(snapshots[0].0);
            }
            for (lsn, old_pages) in &snapshots {
                let index = random.random_range(0..PAGE_COUNT);
                let (page, range) = (PageId(index as u64), 30..random.random_range(31..100));
                let mut slice = old_pages[index][range.clone()].to_vec();
                for run in changes.list_changed_ranges(*lsn, page, range.clone()) {
                    slice[run.start - range.start..run.end - range.start].fill(0xEE);
                }
                let is_listed = |(byte, expected): (&u8, &u8)| byte == expected || *byte == 0xEE;
                assert!(slice.iter().zip(&pages[index][range.clone()]).all(is_listed));
                if changes.overwrites_range(*lsn, page, range.clone()) {
                    slice.fill(0xEE);
                }
                let expected_lsn = Some(page_lsns[index]).filter(|page_lsn| page_lsn > lsn);
                assert_eq!(changes.apply_to_slice(*lsn, page, 30, &mut slice), expected_lsn);
                assert_eq!(changes.find_last_change(*lsn, page), expected_lsn);
                assert_eq!(slice, pages[index][range]);
            }
        }
    }
}
