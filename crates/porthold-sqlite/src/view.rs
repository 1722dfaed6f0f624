//! The file as a transaction sees it: a snapshot, under changes that are not durable yet.

use std::collections::VecDeque;
use std::sync::Arc;

use porthold_core::{Lsn, PageId};

use crate::layout::get_block_page;
use crate::write_set::{Sectors, WriteSet};

#[derive(Clone, Default)]
pub(crate) struct View {
    /// The LSN of the snapshot.
    pub lsn: Lsn,
    /// The size of the file with `layers` applied.
    pub file_size: u64,
    /// The writer queue's unacknowledged commits, oldest first. Empty for every other connection
    /// (invariant 7).
    pub layers: VecDeque<Arc<WriteSet>>,
}

impl View {
    /// Fills `output` from `offset` in a block. `newer_layers`, newest first, lie on top of the
    /// view, and `read_snapshot` supplies the bytes that no layer holds.
    pub fn read_block<'a, E>(
        &'a self,
        newer_layers: impl IntoIterator<Item = &'a WriteSet>,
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
        let layers = newer_layers.into_iter().chain(self.layers.iter().rev().map(Arc::as_ref));
        for block in layers.filter_map(|layer| layer.blocks.get(&block_index)) {
            for range in list_ranges(missing.intersect(block.sectors)) {
                output[range.start - offset..range.end - offset]
                    .copy_from_slice(&block.bytes[range]);
            }
            missing = missing.subtract(block.sectors);
            if missing.is_empty() {
                break;
            }
        }
        list_ranges(missing).try_for_each(|range| {
            let output = &mut output[range.start - offset..range.end - offset];
            read_snapshot(get_block_page(block_index), range.start, output)
        })
    }
}
