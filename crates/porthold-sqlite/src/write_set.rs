//! Changes to the file that are not in the cache yet.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::ops::Range;

use porthold_core::PAGE_SIZE;
use rustc_hash::FxHashMap;

use crate::layout::BLOCK_BYTES;

/// SQLite's smallest page. Every write and file size is a multiple of it.
pub(crate) const SECTOR_BYTES: usize = 512;

/// Enough for the groups that a writer queue retires together.
const MAX_SPARE_BUFFER_COUNT: usize = 256;

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Box<[u8]>>> = const { RefCell::new(Vec::new()) };
}

/// A set of the sectors of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sectors(u16);

impl Sectors {
    /// Returns the sectors that overlap a range of bytes in a block.
    pub fn cover_range(range: Range<usize>) -> Self {
        let (first, end) = (range.start / SECTOR_BYTES, range.end.div_ceil(SECTOR_BYTES));
        Self(((1_u32 << end) - (1 << first)) as u16)
    }

    /// Returns the sectors of a block that lie within the first `file_size` bytes of the file.
    pub fn cover_file(block_index: u64, file_size: u64) -> Self {
        let length = file_size.saturating_sub(block_index * BLOCK_BYTES).min(BLOCK_BYTES);
        Self::cover_range(0..length as usize)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns the byte range of each run of consecutive sectors.
    pub fn list_ranges(mut self) -> impl Iterator<Item = Range<usize>> {
        std::iter::from_fn(move || {
            let first = (!self.is_empty()).then(|| self.0.trailing_zeros() as usize)?;
            let count = (self.0 >> first).trailing_ones() as usize;
            let range = first * SECTOR_BYTES..(first + count) * SECTOR_BYTES;
            self = self.subtract(Self::cover_range(range.clone()));
            Some(range)
        })
    }
}

/// The written sectors of one block.
pub(crate) struct Block {
    pub sectors: Sectors,
    /// Valid only within `sectors`.
    pub bytes: Box<[u8]>,
}

impl Block {
    fn new() -> Self {
        let spare = SPARE_BUFFERS.try_with(|spares| spares.borrow_mut().pop()).ok().flatten();
        Self {
            sectors: Sectors::default(),
            bytes: spare.unwrap_or_else(|| vec![0; PAGE_SIZE].into()),
        }
    }

    fn write_bytes(&mut self, offset: usize, bytes: &[u8]) {
        let range = offset..offset + bytes.len();
        self.bytes[range.clone()].copy_from_slice(bytes);
        self.sectors.0 |= Sectors::cover_range(range).0;
    }

    fn copy_sectors(&mut self, source: &Self, sectors: Sectors) {
        for range in sectors.list_ranges() {
            self.write_bytes(range.start, &source.bytes[range]);
        }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        // A connection may be closed while the thread's locals are destroyed.
        let _ = SPARE_BUFFERS.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if spares.len() < MAX_SPARE_BUFFER_COUNT {
                spares.push(std::mem::take(&mut self.bytes));
            }
        });
    }
}

/// Splits `length` bytes of the file from `offset` at block boundaries. Each item is a block's
/// index, an offset in that block, and a range of the caller's buffer.
pub(crate) fn split_into_blocks(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let position = (start < length).then_some(offset + start as u64)?;
        let block_offset = (position % BLOCK_BYTES) as usize;
        let range = start..length.min(start + PAGE_SIZE - block_offset);
        start = range.end;
        Some((position / BLOCK_BYTES, block_offset, range))
    })
}

/// Written sectors, and the file size that results.
///
/// Invariant: it holds every sector by which it extends the file, so that unspecified bytes past
/// an earlier size are never read.
#[derive(Default)]
pub(crate) struct WriteSet {
    pub file_size: u64,
    pub blocks: FxHashMap<u64, Block>,
}

impl WriteSet {
    pub fn new(file_size: u64) -> Self {
        Self { file_size, blocks: FxHashMap::default() }
    }

    /// Returns whether applying the set to a file of `file_size` bytes would change nothing.
    pub fn is_unchanged(&self, file_size: u64) -> bool {
        self.blocks.is_empty() && self.file_size == file_size
    }

    /// `offset` and the length of `bytes` must be multiples of [`SECTOR_BYTES`].
    pub fn write_bytes(&mut self, offset: u64, bytes: &[u8]) {
        if offset > self.file_size {
            self.set_file_size(offset);
        }
        for (index, block_offset, range) in split_into_blocks(offset, bytes.len()) {
            let block = self.blocks.entry(index).or_insert_with(Block::new);
            block.write_bytes(block_offset, &bytes[range]);
        }
        self.file_size = self.file_size.max(offset + bytes.len() as u64);
    }

    /// Truncates the file or extends it with zeros.
    pub fn set_file_size(&mut self, file_size: u64) {
        while self.file_size < file_size {
            let length = (file_size - self.file_size).min(BLOCK_BYTES) as usize;
            self.write_bytes(self.file_size, &[0; PAGE_SIZE][..length]);
        }
        if file_size < self.file_size {
            self.split_off(file_size);
            self.file_size = file_size;
        }
    }

    /// Removes and returns the sectors at and after `offset`. The file size stays.
    pub fn split_off(&mut self, offset: u64) -> Self {
        let mut tail = Self::new(self.file_size);
        tail.blocks.extend(self.blocks.extract_if(|&index, _| index * BLOCK_BYTES >= offset));
        let index = offset / BLOCK_BYTES;
        if let Some(block) = self.blocks.get_mut(&index) {
            let moved = block.sectors.subtract(Sectors::cover_file(index, offset));
            tail.blocks.entry(index).or_insert_with(Block::new).copy_sectors(block, moved);
            block.sectors = block.sectors.subtract(moved);
        }
        tail
    }

    /// Moves the changes of `newer`, which was written on top of this set, into it.
    pub fn absorb_changes(&mut self, newer: &mut Self) {
        if newer.file_size < self.file_size {
            self.split_off(newer.file_size);
        }
        self.file_size = newer.file_size;
        for (index, block) in newer.blocks.drain() {
            match self.blocks.entry(index) {
                Entry::Occupied(mut older)
                    if !older.get().sectors.subtract(block.sectors).is_empty() =>
                {
                    older.get_mut().copy_sectors(&block, block.sectors);
                }
                entry => drop(entry.insert_entry(block)),
            }
        }
    }
}
