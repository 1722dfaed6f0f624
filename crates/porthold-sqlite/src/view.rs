//! The file as a transaction sees it: a snapshot, under changes that are not durable yet.

use std::ops::Range;
use std::sync::Arc;

use porthold_core::{Lsn, PageId, PendingChanges};

use crate::layout::get_block_page;
use crate::write_set::{Sectors, WriteSet};

#[derive(Clone, Default)]
pub(crate) struct View {
    /// The LSN of the snapshot.
    pub lsn: Lsn,
    /// The size of the file with `pending_changes` applied.
    pub file_size: u64,
    /// The commits after the snapshot. Only a transaction that has had the write lock has any
    /// (invariant 7).
    pub pending_changes: Option<Arc<PendingChanges>>,
}

impl View {
    /// Fills `output` from `offset` in a block. `layers`, newest first, lie on top of the view, and
    /// `read_snapshot` supplies the bytes that no layer holds.
    pub fn read_block<'a, E>(
        &self,
        layers: impl IntoIterator<Item = &'a WriteSet>,
        block_index: u64,
        offset: usize,
        output: &mut [u8],
        mut read_snapshot: impl FnMut(PageId, usize, &mut [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let end = offset + output.len();
        let list_ranges = |sectors: Sectors| {
            sectors.list_ranges().map(move |range| range.start.max(offset)..range.end.min(end))
        };
        let mut missing = Sectors::cover_range(offset..end);
        for block in layers.into_iter().filter_map(|layer| layer.blocks.get(&block_index)) {
            for range in list_ranges(missing.intersect(block.sectors)) {
                output[range.start - offset..range.end - offset]
                    .copy_from_slice(&block.bytes[range]);
            }
            missing = missing.subtract(block.sectors);
        }
        for range in list_ranges(missing) {
            let output = &mut output[range.start - offset..range.end - offset];
            self.read_range(block_index, range, output, &mut read_snapshot)?;
        }
        Ok(())
    }

    /// Like [`Self::read_block`], with no layers.
    fn read_range<E>(
        &self,
        block_index: u64,
        range: Range<usize>,
        output: &mut [u8],
        mut read_snapshot: impl FnMut(PageId, usize, &mut [u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let page = get_block_page(block_index);
        let Some(changes) = &self.pending_changes else {
            return read_snapshot(page, range.start, output);
        };
        // A page that was appended is not cached until it is durable.
        if !changes.overwrites_range(self.lsn, page, range.clone()) {
            read_snapshot(page, range.start, output)?;
        }
        changes.apply_to_slice(self.lsn, page, range.start, output);
        Ok(())
    }
}
