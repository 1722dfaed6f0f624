//! Turns a write set into a commit of the bytes that differ.

use std::ops::Range;

use porthold_core::{PAGE_SIZE, PageId, PageRange, PageWrites};

use crate::layout::{BLOCK_BYTES, SUPERBLOCK_PAGE, encode_superblock, get_block_page};
use crate::reader::StoreReader;
use crate::view::View;
use crate::write_set::{Sectors, WriteSet};

/// Bytes are compared in chunks of this size, and a run of differences ends at an equal chunk.
const CHUNK_BYTES: usize = 16;
/// A commit of at most this many blocks has its uncached blocks prefetched.
const MAX_PREFETCHED_BLOCKS: usize = 8;

/// Adds the writes that apply `changes` to `base`, without making them part of the file. It never
/// waits for a page.
pub(crate) fn encode_blocks(
    reader: &mut StoreReader<'_>,
    base: &View,
    changes: &WriteSet,
    writes: &mut PageWrites,
) {
    let mut old_bytes = [0; PAGE_SIZE];
    for (&index, block) in &changes.blocks {
        let page = get_block_page(index);
        let mut add_run = |range: Range<usize>| {
            writes.write_bytes(page, range.start, &block.bytes[range]);
        };
        let existing = Sectors::cover_file(index, base.file_size);
        for range in block.sectors.intersect(existing).list_ranges() {
            let (start, old_bytes) = (range.start, &mut old_bytes[range.clone()]);
            let try_read = |page: PageId, offset: usize, output: &mut [u8]| {
                reader.try_read_under_lock(base.lsn, page, offset, output).map(drop).ok_or(())
            };
            if base.read_block([], index, start, old_bytes, try_read).is_ok() {
                find_differences(old_bytes, &block.bytes[range], |run| {
                    add_run(start + run.start..start + run.end);
                });
            } else {
                add_run(range);
                // SQLite's own cache may hide every read of a block that it keeps writing.
                if changes.blocks.len() <= MAX_PREFETCHED_BLOCKS {
                    reader.prefetch_page(page);
                }
            }
        }
        block.sectors.subtract(existing).list_ranges().for_each(add_run);
    }
}

/// Like [`encode_blocks`], but the writes are a new version of the file.
pub(crate) fn encode_version(
    reader: &mut StoreReader<'_>,
    base: &View,
    changes: &WriteSet,
    writes: &mut PageWrites,
) {
    encode_blocks(reader, base, changes, writes);
    let [old_count, new_count] =
        [base.file_size, changes.file_size].map(|size| size.div_ceil(BLOCK_BYTES));
    if new_count < old_count {
        let count = old_count - new_count;
        writes.discard_pages(PageRange { first: get_block_page(new_count), count });
    }
    let superblock = encode_superblock(reader.store.name(), changes.file_size);
    writes.write_bytes(SUPERBLOCK_PAGE, 0, &superblock);
}

/// Reports disjoint ranges that cover every byte that differs. The lengths are equal, and a
/// multiple of [`CHUNK_BYTES`].
fn find_differences(old_bytes: &[u8], new_bytes: &[u8], mut report: impl FnMut(Range<usize>)) {
    let (old_chunks, new_chunks) =
        (old_bytes.as_chunks::<CHUNK_BYTES>().0, new_bytes.as_chunks::<CHUNK_BYTES>().0);
    let mut run: Option<Range<usize>> = None;
    for (index, (old, new)) in old_chunks.iter().zip(new_chunks).enumerate() {
        if old != new {
            let difference = u128::from_le_bytes(*old) ^ u128::from_le_bytes(*new);
            let start = index * CHUNK_BYTES + difference.trailing_zeros() as usize / 8;
            let end = (index + 1) * CHUNK_BYTES - difference.leading_zeros() as usize / 8;
            run.get_or_insert(start..end).end = end;
        } else if let Some(run) = run.take() {
            report(run);
        }
    }
    run.into_iter().for_each(report);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trims_runs_to_the_changed_bytes() {
        let mut new_bytes = [0; 128];
        for index in [0, 14, 17, 64, 127] {
            new_bytes[index] = 0x81;
        }
        let mut runs = Vec::new();
        find_differences(&[0; 128], &new_bytes, |run| runs.push(run));
        assert_eq!(runs, [0..18, 64..65, 127..128]);
    }
}
