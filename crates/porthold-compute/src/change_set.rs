//! Folded changes to pages: the primary's overlay, and the working set of one commit.

use porthold_core::{PAGE_SIZE, PageId, PageRange, Patch, PatchView};
use rangemap::RangeMap;
use rustc_hash::FxHashMap;

/// Bounds the memory kept for reuse after a large commit.
const MAX_SPARE_ENTRIES: usize = 4096;
/// The capacity that [`ChangeSet::clear`] keeps: that of a hash table with 32 buckets.
const CLEARED_CAPACITY: usize = 28;
/// An overlay's patch of this length is split into regions. A hot page's entry is never retired, so
/// it grows to hundreds of runs, which every read and write would scan.
const MAX_UNSPLIT_BYTES: usize = 512;
/// A working set's patch is split after this many writes, and joined at the end of the commit.
const MAX_UNSPLIT_WRITES: usize = 64;
const REGION_BYTES: usize = 256;

/// Every change to one page since its entry was created.
pub(crate) struct PageEntry {
    patch: Patch,
    /// Empty, or the runs of each `REGION_BYTES` of the page, in which case `patch` has none.
    regions: Box<[Patch]>,
    /// The version of the last change, or 0.
    pub version: u64,
    /// The number of reads of the page by commits that are not sequenced yet.
    reader_count: usize,
    /// The number of writes in a working set.
    write_count: usize,
}

impl PageEntry {
    /// Applies the changes to `slice`, which holds the page's bytes from `offset`.
    pub fn apply_to_slice(&self, offset: usize, slice: &mut [u8]) {
        self.patch.view().apply_to_slice(offset, slice);
        let end_index = (offset + slice.len()).div_ceil(REGION_BYTES);
        for region in self.regions.iter().take(end_index).skip(offset / REGION_BYTES) {
            region.view().apply_to_slice(offset, slice);
        }
    }

    fn fold_patch(&mut self, newer: PatchView<'_>) {
        if newer.is_zeroing() {
            self.zero_page();
        }
        self.split_long_patch();
        if self.regions.is_empty() { self.patch.fold(newer) } else { self.write_regions(newer) }
    }

    fn split_long_patch(&mut self) {
        if self.patch.view().as_bytes().len() >= MAX_UNSPLIT_BYTES {
            self.regions = vec![Patch::default(); PAGE_SIZE / REGION_BYTES].into();
            let older = std::mem::take(&mut self.patch);
            if older.view().is_zeroing() {
                self.patch.zero_page();
            }
            self.write_regions(older.view());
        }
    }

    fn write_regions(&mut self, patch: PatchView<'_>) {
        patch.runs().for_each(|(offset, run)| self.write_region_run(offset, run));
    }

    fn write_region_run(&mut self, mut offset: usize, mut run: &[u8]) {
        while !run.is_empty() {
            let (part, rest) = run.split_at(run.len().min(REGION_BYTES - offset % REGION_BYTES));
            self.regions[offset / REGION_BYTES].write(offset, part);
            (offset, run) = (offset + part.len(), rest);
        }
    }

    fn zero_page(&mut self) {
        self.patch.zero_page();
        self.regions = Box::default();
    }

    fn apply_discards(&mut self, page: PageId, discards: &RangeMap<u64, u64>) {
        if !discards.is_empty()
            && let Some(&version) = discards.get(&page.0)
            && version > self.version
        {
            self.zero_page();
            self.version = version;
        }
    }

    fn is_needed(&self, durable_version: u64) -> bool {
        self.reader_count > 0 || self.version > durable_version
    }
}

/// Page patches and discarded ranges, ordered by increasing, non-zero versions: LSNs in the
/// overlay, and operation numbers in a commit.
///
/// A discard reaches an entry only when that entry is next used, so its cost is independent of
/// both the range's length and the number of entries.
#[derive(Default)]
pub(crate) struct ChangeSet {
    entries: FxHashMap<PageId, PageEntry>,
    discards: RangeMap<u64, u64>,
    spare_patches: Vec<Patch>,
}

impl ChangeSet {
    /// Returns the up-to-date entry of `page`, which is created if necessary.
    pub fn get_entry(&mut self, page: PageId) -> &mut PageEntry {
        let entry = self.entries.entry(page).or_insert_with(|| PageEntry {
            patch: self.spare_patches.pop().unwrap_or_default(),
            regions: Box::default(),
            version: 0,
            reader_count: 0,
            write_count: 0,
        });
        entry.apply_discards(page, &self.discards);
        entry
    }

    /// Adds a write to a working set, which takes no [`Self::take_patches`].
    pub fn add_write(&mut self, page: PageId, offset: usize, bytes: &[u8], version: u64) {
        let entry = self.get_entry(page);
        entry.write_count += 1;
        if entry.write_count > MAX_UNSPLIT_WRITES {
            entry.split_long_patch();
        }
        if entry.regions.is_empty() {
            entry.patch.write(offset, bytes);
        } else {
            entry.write_region_run(offset, bytes);
        }
        entry.version = version;
    }

    /// Moves a working set's patches into an overlay, after [`Self::list_patches`] has joined them.
    /// The patch of a page that has no other change is not copied.
    pub fn take_patches(&mut self, working_set: &mut Self, version: u64) {
        for (&page, PageEntry { patch, .. }) in &mut working_set.entries {
            if patch.view().runs().next().is_none() {
                continue;
            }
            let entry = self.get_entry(page);
            if entry.version == 0 {
                std::mem::swap(&mut entry.patch, patch);
            } else {
                entry.fold_patch(patch.view());
            }
            entry.version = version;
        }
    }

    /// Adds a discard, which precedes the page changes that have the same `version`.
    pub fn add_discard(&mut self, range: PageRange, version: u64) {
        self.discards.insert(range.first.0..range.first.0 + range.count, version);
    }

    /// Applies every discard to every entry and returns the discarded ranges.
    pub fn resolve_discards(&mut self) -> Vec<PageRange> {
        if self.discards.is_empty() {
            return Vec::new();
        }
        for (&page, entry) in &mut self.entries {
            entry.apply_discards(page, &self.discards);
        }
        let ranges = self.discards.iter().map(|(range, _)| range);
        ranges
            .map(|range| PageRange { first: PageId(range.start), count: range.end - range.start })
            .collect()
    }

    /// Returns a working set's patches that write bytes. Call [`Self::resolve_discards`] first.
    pub fn list_patches(&mut self) -> impl Iterator<Item = (PageId, PatchView<'_>)> {
        for PageEntry { patch, regions, .. } in self.entries.values_mut() {
            std::mem::take(regions).iter().for_each(|region| patch.fold(region.view()));
        }
        let patches = self.entries.iter().map(|(&page, entry)| (page, entry.patch.view()));
        patches.filter(|(_, patch)| patch.runs().next().is_some())
    }

    /// Keeps every change to `page` from now until [`Self::remove_reader`].
    pub fn add_reader(&mut self, page: PageId) {
        self.get_entry(page).reader_count += 1;
    }

    pub fn remove_reader(&mut self, page: PageId, durable_version: u64) {
        let entry = self.entries.get_mut(&page).expect("a reader keeps its entry");
        entry.reader_count -= 1;
        if !entry.is_needed(durable_version) {
            self.remove_entry(page);
        }
    }

    /// Removes the entries of `pages` that have no reader and no change above `durable_version`.
    pub fn retire_pages(&mut self, pages: &[PageId], durable_version: u64) {
        for &page in pages {
            if self.entries.get(&page).is_some_and(|entry| !entry.is_needed(durable_version)) {
                self.remove_entry(page);
            }
        }
        // Shrinking after each full batch would rehash the table on every append.
        if self.entries.capacity() > 64 * MAX_SPARE_ENTRIES.max(self.entries.len()) {
            self.entries.shrink_to(MAX_SPARE_ENTRIES);
        }
    }

    /// Removes the discards at or below `durable_version`, and the entries that only they kept.
    pub fn retire_discards(&mut self, durable_version: u64) {
        // A reader's image may predate the discard, so its entry must absorb the discard first.
        self.entries.retain(|&page, entry| {
            entry.apply_discards(page, &self.discards);
            entry.is_needed(durable_version)
        });
        let discards = std::mem::take(&mut self.discards).into_iter();
        self.discards = discards.filter(|&(_, version)| version > durable_version).collect();
    }

    /// Removes every change.
    pub fn clear(&mut self) {
        for (_, entry) in self.entries.drain() {
            recycle_patch(&mut self.spare_patches, entry.patch);
        }
        // Iteration visits every bucket, so one large commit must not slow down the later ones.
        self.entries.shrink_to(CLEARED_CAPACITY);
        self.discards.clear();
    }

    pub fn get_page_count(&self) -> usize {
        self.entries.len()
    }

    fn remove_entry(&mut self, page: PageId) {
        if let Some(entry) = self.entries.remove(&page) {
            recycle_patch(&mut self.spare_patches, entry.patch);
        }
    }
}

fn recycle_patch(spare_patches: &mut Vec<Patch>, mut patch: Patch) {
    if spare_patches.len() < MAX_SPARE_ENTRIES {
        patch.clear();
        spare_patches.push(patch);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_split_working_set_lists_the_same_patch_as_plain_writes() {
        let (page, mut random) = (PageId(3), StdRng::seed_from_u64(1));
        let (mut working_set, mut expected) = (ChangeSet::default(), Patch::default());
        for version in 1..1500 {
            if version == 500 {
                working_set.add_discard(PageRange { first: page, count: 1 }, version);
                expected.zero_page();
                continue;
            }
            let (offset, bytes) = (random.random_range(0..PAGE_SIZE - 8), [version as u8; 8]);
            let bytes = &bytes[..random.random_range(1..=8)];
            working_set.add_write(page, offset, bytes, version);
            expected.write(offset, bytes);
        }
        assert!(!working_set.get_entry(page).regions.is_empty());
        assert_eq!(Vec::from_iter(working_set.list_patches()), [(page, expected.view())]);
    }

    #[test]
    fn a_hot_page_reads_as_its_image_across_splits_and_discards() {
        let (page, base) = (PageId(3), [0xAB; PAGE_SIZE]);
        let (mut overlay, mut expected) = (ChangeSet::default(), base);
        let mut random = StdRng::seed_from_u64(1);
        let mut choose_range = |max_length: usize| {
            let start = random.random_range(0..PAGE_SIZE);
            start..PAGE_SIZE.min(start + random.random_range(0..max_length))
        };
        let mut split_count = 0;
        for version in 1..3000 {
            let mut patch = Patch::default();
            match version % 400 {
                0 => patch.zero_page(),
                200 => overlay.add_discard(PageRange { first: page, count: 1 }, version),
                _ => {}
            }
            if version % 200 == 0 {
                expected.fill(0);
            }
            let written = choose_range(if version % 50 == 0 { 1000 } else { 24 });
            expected[written.clone()].fill(version as u8);
            patch.write(written.start, &expected[written]);
            let mut working_set = ChangeSet::default();
            working_set.get_entry(page).patch = patch;
            // A commit lists no patch that only zeroes its page.
            if working_set.get_entry(page).patch.view().is_zeroing() {
                overlay.add_discard(PageRange { first: page, count: 1 }, version);
            }
            overlay.take_patches(&mut working_set, version);
            for range in [choose_range(600), 0..PAGE_SIZE] {
                let mut actual = base[range.clone()].to_vec();
                overlay.get_entry(page).apply_to_slice(range.start, &mut actual);
                assert!(actual == expected[range.clone()], "version={version} range={range:?}");
            }
            split_count += usize::from(!overlay.get_entry(page).regions.is_empty());
        }
        assert!(split_count > 1000, "split_count={split_count}");
    }
}
