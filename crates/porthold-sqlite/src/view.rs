//! The file as a transaction sees it: a snapshot, under changes that are not durable yet.

use std::ops::Range;
use std::sync::Arc;

use porthold_core::{Lsn, PAGE_SIZE, PageId, PendingChanges};

use crate::layout::get_block_page;
use crate::write_set::{Sectors, WriteSet};

/// The fields of SQLite's header that any commit may change, and that only pragmas return: the
/// change counter, the page count, the freelist, and the last writer's counter and version.
const HEADER_COUNTERS: [Range<usize>; 2] = [24..40, 92..100];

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
    ///
    /// Returns whether `pending_changes` may have made the bytes differ from the snapshot's, other
    /// than in [`HEADER_COUNTERS`].
    pub fn read_block<'a, E>(
        &self,
        layers: impl IntoIterator<Item = &'a WriteSet>,
        block_index: u64,
        offset: usize,
        output: &mut [u8],
        mut read_snapshot: impl FnMut(PageId, usize, &mut [u8]) -> Result<(), E>,
    ) -> Result<bool, E> {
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
        let mut is_changed = false;
        for range in list_ranges(missing) {
            let output = &mut output[range.start - offset..range.end - offset];
            is_changed |= self.read_range(block_index, range, output, &mut read_snapshot)?;
        }
        Ok(is_changed)
    }

    /// Like [`Self::read_block`], with no layers.
    fn read_range<E>(
        &self,
        block_index: u64,
        range: Range<usize>,
        output: &mut [u8],
        mut read_snapshot: impl FnMut(PageId, usize, &mut [u8]) -> Result<(), E>,
    ) -> Result<bool, E> {
        let page = get_block_page(block_index);
        let changes = self.pending_changes.as_deref();
        let changes = changes.filter(|changes| changes.find_last_change(self.lsn, page).is_some());
        let Some(changes) = changes else {
            return read_snapshot(page, range.start, output).map(|()| false);
        };
        // A page that was appended is not cached until it is durable.
        if changes.overwrites_range(self.lsn, page, range.clone()) {
            changes.apply_to_slice(self.lsn, page, range.start, output);
            return Ok(true);
        }
        let mut durable_block = [0; PAGE_SIZE];
        read_snapshot(page, range.start, &mut durable_block[range.clone()])?;
        output.copy_from_slice(&durable_block[range.clone()]);
        changes.apply_to_slice(self.lsn, page, range.start, output);
        if block_index == 0 {
            for field in HEADER_COUNTERS {
                for index in field.start.max(range.start)..field.end.min(range.end) {
                    durable_block[index] = output[index - range.start];
                }
            }
        }
        Ok(*output != durable_block[range])
    }
}
