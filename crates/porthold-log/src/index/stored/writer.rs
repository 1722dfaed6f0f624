//! Writes a stored run, from runs in memory or from other stored runs.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use porthold_core::{Error, Lsn, PageId, Result};
use porthold_protocol::wire::LogPageSet;
use porthold_server::yield_cpu_if_due;

use super::entry::{CHANGE_LEVEL, DISCARD_LEVELS, Entry, split_discard};
use super::file::{FileRange, IndexFileWriter};
use super::tree::TreeBuilder;
use super::{StoredPageSet, StoredRun};
use crate::index::page_sets::{PageSource, merge_page_sources};
use crate::index::run::Run;
use crate::index::step::{PatchSource, Step};

const ENTRIES_PER_CANCELLATION_CHECK: u64 = 1 << 14;

pub(in crate::index) struct StoredRunWriter<'a> {
    file: IndexFileWriter,
    tree: TreeBuilder,
    levels: u128,
    entry_count: u64,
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

impl<'a> StoredRunWriter<'a> {
    /// Creates a file on the file system of `directory`. Writing fails soon after `is_cancelled`.
    pub fn create(directory: &Path, is_cancelled: &'a dyn Fn() -> bool) -> Result<Self> {
        Ok(Self {
            file: IndexFileWriter::create(directory)?,
            tree: TreeBuilder::default(),
            levels: 0,
            entry_count: 0,
            page_sets: Vec::new(),
            is_cancelled,
        })
    }

    /// Stores adjacent `runs`, oldest first.
    pub fn store_runs(mut self, runs: &[Arc<Run>]) -> Result<StoredRun> {
        let changes = runs.iter().map(|run| list_changes(run));
        let is_before = |left: &Change, right: &Change| left.0.get_key() < right.0.get_key();
        for (entry, fold) in changes.kmerge_by(is_before) {
            self.push_entry(entry, fold.as_deref())?;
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
        let lists = runs.iter().map(|run| {
            run.tree.list_rows(&run.file).map_ok(|row| (Entry::decode(row), &*run.file))
        });
        // An error has no key, and so goes first.
        let get_key = |item: &Result<(Entry, _)>| item.as_ref().ok().map(|it| it.0.get_key());
        for item in lists.kmerge_by(|left, right| get_key(left) < get_key(right)) {
            let (entry, file) = item?;
            if entry.lsn <= after_lsn {
                continue;
            } else if entry.folded_bytes > 0 {
                self.push_entry(entry, Some(&file.read_range(entry.patch, true)?))?;
            } else {
                self.push_entry(entry, None)?;
            }
        }
        for set in runs.iter().flat_map(|run| &run.page_sets) {
            if set.header.through_lsn > after_lsn.0 {
                let payload = set.file.read_range(set.payload, true)?;
                self.page_sets.push((set.header, self.file.append_bytes(&payload)?));
            }
        }
        self.finish(after_lsn, runs[runs.len() - 1].through_lsn, runs[0].merge_count + 1)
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
        self.entry_count += 1;
        self.levels |= 1 << entry.level;
        self.tree.push_row(&mut self.file, entry.encode())
    }

    fn finish(mut self, after_lsn: Lsn, through_lsn: Lsn, merge_count: u32) -> Result<StoredRun> {
        let tree = self.tree.finish(&mut self.file)?;
        let file = Arc::new(self.file.finish()?);
        let page_sets = (self.page_sets.into_iter())
            .map(|(header, payload)| StoredPageSet { header, file: file.clone(), payload })
            .collect();
        let levels = self.levels;
        Ok(StoredRun { after_lsn, through_lsn, merge_count, file, tree, levels, page_sets })
    }
}
