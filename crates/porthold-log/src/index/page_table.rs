//! A compact, immutable map from each page of a run to the range of its changes.

use std::hint::black_box;
use std::ops::Range;

use porthold_core::PageId;
use prost::encoding::{decode_varint, encode_varint};

const PAGES_PER_BLOCK: usize = 32;
const BLOCKS_PER_GROUP: usize = 16;
/// With 4 bits set for each page, about 1 lookup in 150 of an absent page passes the filter.
const FILTER_BITS_PER_PAGE: usize = 16;

/// Where decoding can start.
#[derive(Debug)]
struct Block {
    /// The page before the block's first, or 0.
    previous_page: u64,
    difference_offset: u32,
    count_offset: u32,
    first_change: u32,
}

#[derive(Debug)]
pub(super) struct PageTable {
    pub page_count: usize,
    /// The varint differences of the ascending pages.
    differences: Box<[u8]>,
    /// The varint number of changes to each page.
    counts: Box<[u8]>,
    blocks: Box<[Block]>,
    /// The `previous_page` of the first block of each group. They fit in the processor's cache.
    groups: Box<[u64]>,
    /// A Bloom filter in which all the bits of a page share one word, and so one cache miss.
    filter: Box<[u64]>,
}

/// Returns the filter word and bits of `page`.
fn locate_in_filter(page: u64, word_count: usize) -> (usize, u64) {
    let product = u128::from(page ^ 0x243F_6A88_85A3_08D3) * 0x9E37_79B9_7F4A_7C15;
    let hash = ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let bits = (0..4).fold(0, |bits, part| bits | 1 << (hash >> (8 + 6 * part) & 63));
    ((((hash >> 32) * word_count as u64) >> 32) as usize, bits)
}

#[inline(always)]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    Some(match **bytes {
        [] => return None,
        // A dense table mixes lengths 1 and 2 at random, so a branch on them mispredicts.
        [first, second, ..] if first & second < 0x80 => {
            let is_long = u64::from(first >> 7);
            *bytes = &bytes[1 + is_long as usize..];
            u64::from(first & 0x7F) | (is_long * (u64::from(second) << 7))
        }
        _ => decode_varint(bytes).expect("the table encoded it"),
    })
}

impl PageTable {
    /// Builds the table from each page, ascending, with its number of changes.
    pub fn new(pages: impl Iterator<Item = (u64, usize)> + Clone) -> Self {
        let page_count = pages.clone().count();
        let mut filter = vec![0; page_count * FILTER_BITS_PER_PAGE / 64 + 1];
        let (mut differences, mut counts, mut blocks) = (Vec::new(), Vec::new(), Vec::new());
        let (mut previous_page, mut first_change) = (0, 0);
        for (index, (page, change_count)) in pages.enumerate() {
            if index % PAGES_PER_BLOCK == 0 {
                let (difference_offset, count_offset) =
                    (differences.len() as u32, counts.len() as u32);
                blocks.push(Block { previous_page, difference_offset, count_offset, first_change });
            }
            encode_varint(page - previous_page, &mut differences);
            encode_varint(change_count as u64, &mut counts);
            let (word, bits) = locate_in_filter(page, filter.len());
            filter[word] |= bits;
            (previous_page, first_change) = (page, first_change + change_count as u32);
        }
        Self {
            page_count,
            differences: differences.into(),
            counts: counts.into(),
            groups: blocks
                .iter()
                .step_by(BLOCKS_PER_GROUP)
                .map(|block| block.previous_page)
                .collect(),
            blocks: blocks.into(),
            filter: filter.into(),
        }
    }

    /// Returns the pages, ascending.
    pub fn list_pages(&self) -> impl Iterator<Item = u64> {
        let (mut bytes, mut page) = (&*self.differences, 0);
        std::iter::from_fn(move || {
            page += take_varint(&mut bytes)?;
            Some(page)
        })
    }

    /// Returns the number of changes to each page, in the order of [`Self::list_pages`].
    pub fn list_change_counts(&self) -> impl Iterator<Item = usize> {
        let mut bytes = &*self.counts;
        std::iter::from_fn(move || Some(take_varint(&mut bytes)? as usize))
    }

    pub fn may_contain(&self, PageId(page): PageId) -> bool {
        let (word, bits) = locate_in_filter(page, self.filter.len());
        self.filter[word] & bits == bits
    }

    pub fn prefetch_filter(&self, PageId(page): PageId) {
        black_box(self.filter[locate_in_filter(page, self.filter.len()).0]);
    }

    /// Returns the group of blocks that holds `page`, if the table does.
    pub fn find_blocks(&self, PageId(page): PageId) -> Range<usize> {
        let group = self.groups.partition_point(|previous| *previous < page).saturating_sub(1);
        group * BLOCKS_PER_GROUP..self.blocks.len().min((group + 1) * BLOCKS_PER_GROUP)
    }

    pub fn prefetch_blocks(&self, blocks: Range<usize>) {
        for block in self.blocks[blocks].iter().skip(1).step_by(2) {
            black_box(block.previous_page);
        }
    }

    /// Returns the one of `blocks` that holds `page`, if any does.
    pub fn find_block(&self, blocks: Range<usize>, PageId(page): PageId) -> usize {
        let count = self.blocks[blocks.clone()].partition_point(|block| block.previous_page < page);
        blocks.start + count.saturating_sub(1)
    }

    pub fn prefetch_pages(&self, block_index: usize) {
        let Some(block) = self.blocks.get(block_index) else { return };
        for distance in [0, PAGES_PER_BLOCK - 1] {
            black_box(
                self.differences.get(block.difference_offset as usize + 2 * distance).copied(),
            );
            black_box(self.counts.get(block.count_offset as usize + distance).copied());
        }
    }

    /// Returns the indexes of the changes to `page`, given the result of [`Self::find_block`].
    pub fn find_changes(&self, block_index: usize, PageId(page): PageId) -> Range<usize> {
        let Some(block) = self.blocks.get(block_index) else { return 0..0 };
        let mut differences = &self.differences[block.difference_offset as usize..];
        let mut counts = &self.counts[block.count_offset as usize..];
        let (mut current, mut end) = (block.previous_page, block.first_change as usize);
        while let Some(difference) = take_varint(&mut differences) {
            let change_count = take_varint(&mut counts).expect("each page has one") as usize;
            (current, end) = (current + difference, end + change_count);
            if current >= page {
                return if current == page { end - change_count..end } else { 0..0 };
            }
        }
        0..0
    }

    pub fn count_memory_bytes(&self) -> usize {
        self.differences.len()
            + self.counts.len()
            + size_of_val(&*self.blocks)
            + size_of_val(&*self.groups)
            + size_of_val(&*self.filter)
    }
}
