//! Predicts the overflow pages of long rows.

use super::cursors::{Cursor, CursorSet};
use super::page::OverflowChain;
use super::reader::{OnMiss, PageReader};
use super::tree::{Direction, Position, list_rows};

/// A chain is prefetched once this many of its pages have each followed the last in the file.
const MIN_CONSECUTIVE_COUNT: u64 = 2;
/// Consecutive pages skip a pointer map page with `auto_vacuum`.
const MAX_CHAIN_STRIDE: u32 = 2;

/// The overflow chains that one cursor has read.
#[derive(Clone, Copy, Default)]
pub(super) struct OverflowReads {
    /// The leaf and the cell of the last chain.
    leaf_page: u32,
    cell_index: usize,
    /// The length and the direction of the run of chains that were read in key order.
    run_length: usize,
    direction: Direction,
    /// The most pages that were read of one chain. A query may need only a row's first columns.
    max_page_count: u64,
}

impl Cursor {
    /// Returns whether the cursor has read an overflow page in its current leaf or the one before.
    pub(super) fn is_reading_overflow(&self) -> bool {
        self.leaves.iter().take(2).any(|leaf| leaf.page == self.overflow_reads.leaf_page)
    }

    fn record_chain_start(&mut self, cell_index: usize) {
        let leaf_page = self.get_leaf().page;
        let reads = &mut self.overflow_reads;
        if reads.leaf_page != leaf_page {
            reads.run_length = if self.scan.leaf_count > 1 { reads.run_length + 1 } else { 1 };
            reads.direction = self.scan.direction;
        } else if reads.cell_index != cell_index {
            reads.run_length += 1;
            let is_ascending = cell_index > reads.cell_index;
            reads.direction =
                if is_ascending { Direction::Ascending } else { Direction::Descending };
        }
        reads.leaf_page = leaf_page;
        reads.cell_index = cell_index;
    }

    /// Prefetches the chains of the rows that follow in a scan.
    pub(super) fn prefetch_scanned_chains(&self, reader: &mut PageReader<'_>) {
        let OverflowReads { leaf_page, cell_index, run_length, direction, .. } =
            self.overflow_reads;
        let Some(leaf) = self.leaves.iter().take(2).find(|leaf| leaf.page == leaf_page) else {
            return;
        };
        if run_length > 1 {
            let row_count = (run_length + 1).min(reader.get_max_window());
            let rows = list_rows(reader, leaf, cell_index, direction, row_count, |_| true);
            self.prefetch_chains(reader, rows.iter());
        }
    }

    /// Prefetches the first missing page in the chain of each of `rows`.
    pub(super) fn prefetch_chains<'a>(
        &self,
        reader: &mut PageReader<'_>,
        rows: impl Iterator<Item = &'a Position>,
    ) {
        let mut remaining_count = reader.get_max_window() as u64;
        for chain in rows.filter_map(|row| row.get_cell()?.overflow) {
            let page_count =
                chain.page_count.min(self.overflow_reads.max_page_count).min(remaining_count);
            remaining_count -= page_count;
            let mut page = chain.first_page;
            for _ in 0..page_count {
                match reader.read_next_overflow_page(page, OnMiss::Prefetch) {
                    Some(next_page) => page = next_page,
                    None => break,
                }
            }
        }
    }
}

/// The chain that SQLite is reading.
pub(super) struct ChainRead {
    pub root_page: u32,
    chain: OverflowChain,
    last_page: u32,
    pub read_count: u64,
    /// How many of the last pages each followed its predecessor in the file.
    consecutive_count: u64,
}

impl ChainRead {
    /// Returns the state after a read of `page`, if that continues `previous` or starts a chain.
    pub fn record_read(
        previous: Option<Self>,
        page: u32,
        cursors: &mut CursorSet,
        reader: &mut PageReader<'_>,
    ) -> Option<Self> {
        let continued = previous.and_then(|previous| previous.try_continue(page, reader));
        let read = continued.or_else(|| Self::try_start(page, cursors, reader))?;
        let cursor =
            cursors.cursors.iter_mut().find(|cursor| cursor.root_page == read.root_page)?;
        let max_page_count = &mut cursor.overflow_reads.max_page_count;
        *max_page_count = read.read_count.max(*max_page_count);
        Some(read)
    }

    fn try_continue(mut self, page: u32, reader: &mut PageReader<'_>) -> Option<Self> {
        if page == self.last_page {
            return Some(self);
        }
        if reader.read_next_overflow_page(self.last_page, OnMiss::Ignore)? != page {
            return None;
        }
        let is_consecutive = page.wrapping_sub(self.last_page) <= MAX_CHAIN_STRIDE;
        self.consecutive_count = if is_consecutive { self.consecutive_count + 1 } else { 0 };
        self.last_page = page;
        self.read_count += 1;
        Some(self)
    }

    fn try_start(page: u32, cursors: &mut CursorSet, reader: &mut PageReader<'_>) -> Option<Self> {
        for cursor in &mut cursors.cursors {
            let Some(leaf) = reader.read_node(cursor.get_leaf().page, OnMiss::Ignore) else {
                continue;
            };
            for cell_index in 0..leaf.count_cells() {
                if let Some(chain) = leaf.get_cell(cell_index).and_then(|cell| cell.overflow)
                    && chain.first_page == page
                {
                    cursor.record_chain_start(cell_index);
                    return Some(Self {
                        root_page: cursor.root_page,
                        chain,
                        last_page: page,
                        read_count: 1,
                        consecutive_count: 0,
                    });
                }
            }
        }
        None
    }

    /// Only a page names its successor, so this assumes that consecutive pages stay consecutive.
    pub fn prefetch_remainder(&self, reader: &mut PageReader<'_>) {
        if self.consecutive_count < MIN_CONSECUTIVE_COUNT {
            return;
        }
        let has_had_gap = self.consecutive_count + 1 < self.read_count;
        let window = if has_had_gap { self.consecutive_count / 2 } else { 2 * self.read_count };
        let remaining_count = self.chain.page_count.saturating_sub(self.read_count);
        let page_count = window.min(remaining_count).min(reader.get_max_window() as u64);
        for distance in 1..=page_count as u32 {
            reader.prefetch_page(self.last_page.saturating_add(distance));
        }
    }
}
