//! Predicts the pages that SQLite reads next, from the B-tree pages that it has read. It does no I/O.
//!
//! A hit only appends its offset to a list. A miss replays that list to reconstruct SQLite's cursors,
//! and prefetches for the pattern that caused it: a scan, a loop of lookups, an overflow chain or a
//! read in file order. A single lookup matches none. See `journal/design/btree-prefetch.md`.
//!
//! Nothing here supplies a page to SQLite, so a wrong prediction or a damaged page costs only
//! fetches. Every loop and collection has a constant limit.

mod cursors;
mod lookups;
mod overflow;
mod page;
mod reader;
mod record;
mod sequential;
mod tree;

use std::ops::Range;

use bytes::Bytes;

use self::cursors::CursorSet;
use self::lookups::prefetch_lookups;
use self::overflow::ChainRead;
use self::page::FILE_HEADER_BYTES;
pub use self::page::{Cell, FileFormat, Node, OverflowChain};
use self::reader::{Budget, PageReader};
pub use self::record::Value;
use self::sequential::SequentialRun;

/// The most that one prediction is ahead of the reads.
pub const MAX_WINDOW_BYTES: u64 = 4 << 20;
/// The reads that are kept between two misses. The older half is dropped at this length.
const MAX_HISTORY_LENGTH: usize = 4096;
/// The first reads are kept even then. A scan reads its root only once, at its start.
const RETAINED_PREFIX_LENGTH: usize = 64;

/// The cache of one database file, at the transaction's snapshot. A range may lie outside the file.
pub trait PageSource {
    /// Returns the bytes at the file offsets `range`, if they are available without waiting.
    fn read_cached(&mut self, range: Range<u64>) -> Option<Bytes>;

    /// Starts loading `range` without waiting. Returns false if that started no fetch.
    fn start_prefetch(&mut self, range: Range<u64>) -> bool;
}

/// The predictions for one connection.
#[derive(Default)]
pub struct Prefetcher {
    /// The file offsets that were read since the last miss, oldest first.
    history: Vec<u64>,
    is_history_truncated: bool,
    /// `None` until the transaction's first miss.
    transaction: Option<Box<TransactionState>>,
    cursors: CursorSet,
}

struct TransactionState {
    format: FileFormat,
    budget: Budget,
    chain: Option<ChainRead>,
    run: SequentialRun,
}

impl Prefetcher {
    /// Records a read at the file offset `offset`, whether it hits or not.
    #[inline]
    pub fn record_read(&mut self, offset: u64) {
        if self.history.len() == MAX_HISTORY_LENGTH {
            self.truncate_history();
        }
        self.history.push(offset);
    }

    #[cold]
    fn truncate_history(&mut self) {
        self.history.drain(RETAINED_PREFIX_LENGTH..MAX_HISTORY_LENGTH / 2);
        self.is_history_truncated = true;
    }

    #[inline]
    pub fn end_transaction(&mut self) {
        self.history.clear();
        self.is_history_truncated = false;
        if self.transaction.take().is_some() {
            self.cursors.end_transaction();
        }
    }

    /// Starts the prefetches that follow from the last recorded read, which has missed.
    pub fn handle_miss(&mut self, source: &mut dyn PageSource) {
        if self.transaction.is_none() {
            self.transaction = TransactionState::new(source).map(Box::new);
        }
        let Some(transaction) = &mut self.transaction else { return };
        let TransactionState { format, budget, chain, run } = &mut **transaction;
        let cursors = &mut self.cursors;
        if std::mem::take(&mut self.is_history_truncated) {
            budget.assume_all_used();
            cursors.record_gap();
        }
        let to_page = |offset: &u64| u32::try_from(offset / format.page_size + 1).ok();
        let mut pages: Vec<_> = self.history.iter().filter_map(to_page).collect();
        pages.dedup();
        let Some(missed_page) = pages.pop() else { return };
        // The next miss replays the missed page, whose content is known by then.
        self.history.drain(..self.history.len() - 1);

        // A large page has several blocks, of which only one has missed so far.
        if let Some(range) = format.locate_page(missed_page) {
            source.start_prefetch(range);
        }

        let reader = &mut PageReader::new(*format, source, budget);
        for page in pages {
            reader.budget.record_read(page, false);
            run.record_read(page, format.page_size);
            let previous_chain = chain.take();
            if !cursors.record_read(page, reader) {
                *chain = ChainRead::record_read(previous_chain, page, cursors, reader);
            }
        }
        reader.budget.record_read(missed_page, true);
        run.record_read(missed_page, format.page_size);
        let explained_count = prefetch_in_tree(missed_page, cursors, chain, reader);
        run.prefetch_pages(reader, explained_count);
    }
}

impl TransactionState {
    fn new(source: &mut dyn PageSource) -> Option<Self> {
        let format = FileFormat::parse(&source.read_cached(0..FILE_HEADER_BYTES as u64)?)?;
        Some(Self { format, budget: Budget::default(), chain: None, run: SequentialRun::default() })
    }
}

/// Prefetches for the tree that `missed_page` belongs to. Returns the number of pages in the scan and
/// the overflow chain that led to it.
fn prefetch_in_tree(
    missed_page: u32,
    cursors: &mut CursorSet,
    chain: &mut Option<ChainRead>,
    reader: &mut PageReader<'_>,
) -> u64 {
    let path = cursors.find_path(missed_page);
    let mut root_page = path.get_root_page();
    let mut missed_interior = None;
    let mut chain_length = 0;
    if path.ancestors.is_empty() {
        *chain = ChainRead::record_read(chain.take(), missed_page, cursors, reader);
        let Some(chain) = chain else { return 0 };
        chain.prefetch_remainder(reader);
        root_page = chain.root_page;
        chain_length = chain.read_count;
    } else if cursors.is_known_leaf(&path) {
        cursors.record_leaf(path);
    } else {
        missed_interior = Some(path);
    }
    let Some(cursor) = cursors.find_cursor(root_page) else { return 0 };
    if !prefetch_lookups(reader, cursors, root_page, missed_interior.as_ref()) {
        cursor.prefetch_scanned_chains(reader);
    }
    if missed_interior.is_none() {
        cursor.scan.prefetch_leaves(reader);
    }
    chain_length + cursor.scan.leaf_count as u64
}
