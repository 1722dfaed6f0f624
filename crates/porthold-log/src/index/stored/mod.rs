//! The index of an older interval of the log, in a file. See `journal/design/log-index-on-disk.md`.

mod block;
mod entry;
mod file;
mod tree;
mod writer;

use std::ops::ControlFlow;
use std::sync::Arc;

use porthold_core::{BloomFilter, CompactChangedPages, Lsn, PageId, Result};
use porthold_protocol::log_codec::decode_page_set;
use porthold_protocol::wire::LogPageSet;

use self::entry::{CHANGE_LEVEL, DISCARD_LEVELS, Entry, align_page};
pub(super) use self::file::{FileRange, IndexFile};
use self::tree::{Cursor, Tree};
pub(super) use self::writer::StoredRunWriter;
use super::step::{PatchSource, Step};
use crate::storage::Position;

#[derive(Debug)]
pub(super) struct StoredRun {
    pub after_lsn: Lsn,
    pub through_lsn: Lsn,
    /// How often its entries were merged from other files.
    pub merge_count: u32,
    pub file: Arc<IndexFile>,
    tree: Tree,
    /// How many pages have a change.
    page_count: u64,
    /// Those pages. The few large files have no filter, so that memory does not grow with the lag.
    filter: Option<BloomFilter>,
    /// Bit `level` is set if an entry has that level.
    levels: u128,
    /// They cover the run, oldest first. A merge keeps them apart, so that each fits in memory.
    pub page_sets: Vec<StoredPageSet>,
}

/// The pages and the discards of one part of a stored run.
#[derive(Clone, Debug)]
pub(super) struct StoredPageSet {
    pub header: LogPageSet,
    file: Arc<IndexFile>,
    payload: FileRange,
}

impl StoredPageSet {
    /// It may block.
    pub fn read_pages(&self) -> Result<CompactChangedPages> {
        decode_page_set((self.header, self.file.read_range(self.payload, true)?.into()))
    }
}

/// Returns the last entry for `page` on `level`, if it is in `(after_lsn, through_lsn]`.
fn find_last_entry(
    cursor: &mut Cursor<'_>,
    level: u64,
    page: u64,
    after_lsn: Lsn,
    through_lsn: Lsn,
) -> Result<Option<Entry>> {
    if after_lsn >= through_lsn {
        return Ok(None);
    }
    let entry = cursor.find_last([level, page, through_lsn.0])?.map(Entry::decode);
    Ok(entry.filter(|entry| entry.get_key() > [level, page, after_lsn.0]))
}

impl StoredRun {
    /// As [`plan_changes`](super::run::plan_changes). Unless `may_block`, it fails if that needs the
    /// disk or many reads.
    pub fn plan_changes(
        &self,
        page: PageId,
        after_lsn: Lsn,
        through_lsn: Lsn,
        may_block: bool,
        steps: &mut Vec<Step>,
    ) -> Result<ControlFlow<()>> {
        let cursor = &mut self.tree.create_cursor(&self.file, may_block);
        let mut discard_lsn = None;
        for level in DISCARD_LEVELS.filter(|level| self.levels & 1 << level != 0) {
            let number = align_page(page, level);
            let discard = find_last_entry(cursor, level, number, after_lsn, through_lsn)?;
            discard_lsn = discard_lsn.max(discard.map(|entry| entry.lsn));
        }
        // The patch of the commit that discards the page applies after the discard.
        let after_lsn = discard_lsn.map_or(after_lsn, |lsn| Lsn(lsn.0 - 1));
        let may_change = self.filter.as_ref().is_none_or(|filter| filter.may_contain(page.0));
        let mut end_lsn = if may_change { through_lsn } else { after_lsn };
        while let Some(entry) = find_last_entry(cursor, CHANGE_LEVEL, page.0, after_lsn, end_lsn)? {
            let source = self.locate_patch(&entry);
            steps.push(Step { lsn: entry.lsn, span: entry.span, source });
            end_lsn = Lsn(entry.lsn.0 - entry.folded_bytes.max(1));
        }
        let Some(lsn) = discard_lsn else { return Ok(ControlFlow::Continue(())) };
        steps.push(Step::from_discard(lsn));
        Ok(ControlFlow::Break(()))
    }

    fn locate_patch(&self, entry: &Entry) -> PatchSource {
        if entry.folded_bytes > 0 {
            return PatchSource::IndexFile(self.file.clone(), entry.patch);
        }
        let FileRange { offset, length, checksum } = entry.patch;
        PatchSource::Log { start: Position(offset), length: length as u16, checksum }
    }
}
