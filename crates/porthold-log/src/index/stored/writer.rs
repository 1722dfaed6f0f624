//! Writes a stored run, from runs in memory or from other stored runs.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use porthold_core::{BloomFilter, Error, Lsn, PageId, Result};
use porthold_protocol::wire::LogPageSet;
use porthold_server::{TournamentTree, yield_cpu_if_due};

use super::entry::{CHANGE_LEVEL, DISCARD_LEVELS, Entry, split_discard};
use super::file::{FileRange, IndexFile, IndexFileWriter};
use super::tree::{RowScanner, TreeBuilder};
use super::{StoredPageSet, StoredRun};
use crate::index::page_sets::{PageSource, merge_page_sources};
use crate::index::run::Run;
use crate::index::step::{PatchSource, Step};

const ENTRIES_PER_CANCELLATION_CHECK: u64 = 1 << 14;
/// Only files up to this `merge_count` have a filter. With the default options, those take about 45 MB.
const MAX_FILTERED_MERGE_COUNT: u32 = 1;
/// This many pages are added to the filter in one loop, so that their cache misses overlap.
const FILTER_BATCH_PAGES: usize = 64;

pub(in crate::index) struct StoredRunWriter<'a> {
    file: IndexFileWriter,
    tree: TreeBuilder,
    levels: u128,
    entry_count: u64,
    page_count: u64,
    last_page: Option<u64>,
    filter: Option<BloomFilter>,
    /// The pages that are not in `filter` yet.
    new_pages: Vec<u64>,
    page_sets: Vec<(LogPageSet, FileRange)>,
    is_cancelled: &'a dyn Fn() -> bool,
}

/// An entry, and its fold if it has one.
type Change = (Entry, Option<Bytes>);

/// Returns the changes of `run`, by page and LSN.
fn list_changes(run: &Run) -> impl Iterator<Item = Change> {
    run.list_changes().map(|(PageId(page), Step { lsn, span, source })| {
        let mut entry = Entry { level: CHANGE_LEVEL, page, lsn, span, ..Entry::default() };
        match source {
            PatchSource::Log { start, length, checksum } => {
                entry.patch = FileRange { offset: start.0, length: length.into(), checksum };
                (entry, None)
            }
            PatchSource::Memory(fold) => {
                entry.folded_bytes = lsn.0 - run.after_lsn.0;
                (entry, Some(fold))
            }
            PatchSource::IndexFile(..) => unreachable!("the run is in memory"),
        }
    })
}

/// Returns a filter with one byte for each page, which passes about 3% of the others.
fn create_filter(page_count: u64) -> BloomFilter {
    BloomFilter::with_capacity(page_count / 2)
}

impl<'a> StoredRunWriter<'a> {
    /// Creates a file on the file system of `directory`. Writing fails soon after `is_cancelled`.
    pub fn create(directory: &Path, is_cancelled: &'a dyn Fn() -> bool) -> Result<Self> {
        Ok(Self {
            file: IndexFileWriter::create(directory)?,
            tree: TreeBuilder::default(),
            levels: 0,
            entry_count: 0,
            page_count: 0,
            last_page: None,
            filter: None,
            new_pages: Vec::new(),
            page_sets: Vec::new(),
            is_cancelled,
        })
    }

    /// Stores adjacent `runs`, oldest first.
    pub fn store_runs(mut self, runs: &[Arc<Run>]) -> Result<StoredRun> {
        self.filter = Some(create_filter(runs.iter().map(|run| run.pages.page_count as u64).sum()));
        let mut lists = Vec::from_iter(runs.iter().map(|run| list_changes(run).peekable()));
        let get_page = |change: &Change| change.0.page;
        let mut tree = TournamentTree::new(lists.iter_mut().map(|list| list.peek().map(get_page)));
        while let Some((_, index)) = tree.get_minimum() {
            let (entry, fold) = lists[index].next().expect("the tree has its page");
            self.push_entry(entry, fold.as_deref())?;
            tree.set_key(index, lists[index].peek().map(get_page));
        }
        for level in DISCARD_LEVELS {
            let discards = runs.iter().flat_map(|run| run.discards.list_entries());
            let entries = discards.flat_map(|(range, lsn)| split_discard(range, lsn, level));
            for entry in entries.sorted_unstable_by_key(Entry::get_key) {
                self.push_entry(entry, None)?;
            }
        }
        let sources = Vec::from_iter(runs.iter().cloned().map(PageSource::Memory));
        let after_lsn = runs[0].after_lsn;
        let through_lsn = runs[runs.len() - 1].through_lsn;
        let (header, payload) = merge_page_sources(&sources, after_lsn, through_lsn)?;
        self.page_sets.push((header, self.file.append_bytes(&payload)?));
        self.finish(after_lsn, through_lsn, 0)
    }

    /// Merges what adjacent `runs`, oldest first, have above `after_lsn`.
    pub fn merge_runs(mut self, runs: &[Arc<StoredRun>], after_lsn: Lsn) -> Result<StoredRun> {
        let merge_count = runs[0].merge_count + 1;
        self.filter = (merge_count <= MAX_FILTERED_MERGE_COUNT)
            .then(|| create_filter(runs.iter().map(|run| run.page_count).sum()));
        let scanners = runs.iter().map(|run| run.tree.scan_rows(&run.file));
        let mut scanners = scanners.collect::<Result<Vec<_>>>()?;
        while let Some(level) = scanners.iter().filter_map(|it| Some(it.get_row()?[0])).min() {
            let get_page = |scanner: &RowScanner<'_>| {
                scanner.get_row().filter(|row| row[0] == level).map(|row| row[1])
            };
            let mut tree = TournamentTree::new(scanners.iter().map(get_page));
            while let Some((_, index)) = tree.get_minimum() {
                let entry =
                    Entry::decode(*scanners[index].get_row().expect("the tree has its page"));
                if entry.lsn > after_lsn {
                    self.copy_entry(entry, &runs[index].file)?;
                }
                scanners[index].advance()?;
                tree.set_key(index, get_page(&scanners[index]));
            }
        }
        for set in runs.iter().flat_map(|run| &run.page_sets) {
            if set.header.through_lsn > after_lsn.0 {
                let payload = set.file.read_range(set.payload, true)?;
                self.page_sets.push((set.header, self.file.append_bytes(&payload)?));
            }
        }
        self.finish(after_lsn, runs[runs.len() - 1].through_lsn, merge_count)
    }

    /// Adds `entry` of `file`, with its fold if it has one.
    fn copy_entry(&mut self, entry: Entry, file: &IndexFile) -> Result<()> {
        if entry.folded_bytes == 0 {
            return self.push_entry(entry, None);
        }
        self.push_entry(entry, Some(&file.read_range(entry.patch, true)?))
    }

    fn push_entry(&mut self, mut entry: Entry, fold: Option<&[u8]>) -> Result<()> {
        yield_cpu_if_due();
        if self.entry_count.is_multiple_of(ENTRIES_PER_CANCELLATION_CHECK) && (self.is_cancelled)()
        {
            return Err(Error::Unavailable("the index file was cancelled".into()));
        }
        if let Some(fold) = fold {
            entry.patch = self.file.append_bytes(fold)?;
        }
        if entry.level == CHANGE_LEVEL && self.last_page.replace(entry.page) != Some(entry.page) {
            self.page_count += 1;
            self.new_pages.push(entry.page);
        }
        if self.new_pages.len() == FILTER_BATCH_PAGES {
            self.update_filter();
        }
        self.entry_count += 1;
        self.levels |= 1 << entry.level;
        self.tree.push_row(&mut self.file, entry.encode())
    }

    fn update_filter(&mut self) {
        if let Some(filter) = &mut self.filter {
            self.new_pages.iter().for_each(|page| filter.insert(*page));
        }
        self.new_pages.clear();
    }

    fn finish(mut self, after_lsn: Lsn, through_lsn: Lsn, merge_count: u32) -> Result<StoredRun> {
        self.update_filter();
        let tree = self.tree.finish(&mut self.file)?;
        let file = Arc::new(self.file.finish()?);
        let page_sets = (self.page_sets.into_iter())
            .map(|(header, payload)| StoredPageSet { header, file: file.clone(), payload })
            .collect();
        let Self { page_count, filter, levels, .. } = self;
        Ok(StoredRun {
            after_lsn,
            through_lsn,
            merge_count,
            file,
            tree,
            page_count,
            filter,
            levels,
            page_sets,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_COUNT: u64 = 1000;

    fn create_writer() -> StoredRunWriter<'static> {
        StoredRunWriter::create(&std::env::temp_dir(), &|| false).unwrap()
    }

    /// Returns a run that changes pages `lsn`, `lsn + 10` and so on at `lsn`.
    fn write_run(lsn: u64) -> Arc<StoredRun> {
        let mut writer = create_writer();
        for page in (lsn..).step_by(10).take(PAGE_COUNT as usize) {
            writer.push_entry(Entry { page, lsn: Lsn(lsn), ..Entry::default() }, None).unwrap();
        }
        Arc::new(writer.finish(Lsn(lsn - 1), Lsn(lsn), 0).unwrap())
    }

    #[test]
    fn the_filter_of_a_merged_file_answers_for_most_unchanged_pages() {
        let run = create_writer().merge_runs(&[1, 2, 3, 4].map(write_run), Lsn(0)).unwrap();
        let count_changes = |page| {
            let mut steps = Vec::new();
            run.plan_changes(PageId(page), Lsn(0), Lsn(4), true, &mut steps).map(|_| steps.len())
        };
        for page in 0..10 * PAGE_COUNT {
            assert_eq!(count_changes(page), Ok((1..=4).contains(&(page % 10)).into()), "{page}");
        }
        // Each search of the file now fails.
        run.file.file.set_len(0).unwrap();
        let searches = (0..PAGE_COUNT).filter(|index| count_changes(10 * index).is_err());
        let search_count = searches.count();
        assert!(search_count < 60, "search_count={search_count}");
    }
}
