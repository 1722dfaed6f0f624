//! A compressed set of pages, searched in the form in which it is sent.
//!
//! The gaps between the ascending pages are Rice-coded in blocks of [`BLOCK_LENGTH`]. A block is one
//! byte for its parameter `k`, the low `k` bits of each gap, and the rest of each gap in unary, as
//! zeros ended by a one. Both parts are padded to a byte. See `journal/design/page-sets.md`.

use bytes::Bytes;

use crate::{Error, PageId, Result};

const BLOCK_LENGTH: usize = 128;
/// The widest field that one 8-byte load holds at any bit offset.
const MAX_LOW_BITS: u32 = 56;

/// An immutable set of pages. Uniformly drawn pages take within 0.2 bits each of their entropy.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PageSet {
    bytes: Bytes,
    page_count: usize,
    blocks: Vec<Block>,
    /// Entry `page >> directory_shift` is the first block that can hold `page`.
    directory: Vec<u32>,
    directory_shift: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, packed(4))]
struct Block {
    last_page: u64,
    /// Where the block starts in `bytes`.
    offset: u32,
}

impl PageSet {
    /// Verifies and indexes the result of [`Self::as_bytes`], without copying it.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] unless `bytes` encodes exactly `page_count` ascending pages.
    pub fn decode(bytes: Bytes, page_count: usize) -> Result<Self> {
        let corrupt = || Error::Corrupt(format!("malformed page set with page_count={page_count}"));
        let mut set = Self { bytes, page_count, ..Self::default() };
        let mut offset = 0;
        for index in 0..page_count.div_ceil(BLOCK_LENGTH) {
            let block = set.read_block(index, offset);
            let (span, block_bytes) = block.and_then(BlockReader::measure).ok_or_else(corrupt)?;
            let start = set.blocks.last().map_or(0, |block| u128::from(block.last_page) + 1);
            let last_page = u64::try_from(start + span - 1).map_err(|_| corrupt())?;
            let block_offset = u32::try_from(offset).map_err(|_| corrupt())?;
            set.blocks.push(Block { last_page, offset: block_offset });
            offset += block_bytes;
        }
        if offset == set.bytes.len() { Ok(set.build_directory()) } else { Err(corrupt()) }
    }

    /// Gives the directory an entry for every 2 to 4 blocks, whose `Block`s share a cache line.
    fn build_directory(mut self) -> Self {
        let Some(&Block { last_page, .. }) = self.blocks.last() else { return self };
        let entry_limit = (self.blocks.len() as u64 / 2).max(2);
        self.directory_shift = (last_page / entry_limit).max(1).ilog2() + 1;
        for (index, block) in (0..).zip(&self.blocks) {
            self.directory.resize((block.last_page >> self.directory_shift) as usize + 1, index);
        }
        self.directory.push(self.blocks.len() as u32 - 1);
        self.directory.shrink_to_fit();
        self.blocks.shrink_to_fit();
        self
    }

    /// Returns the encoded pages.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the number of pages.
    pub fn len(&self) -> usize {
        self.page_count
    }

    /// Returns whether there is no page.
    pub fn is_empty(&self) -> bool {
        self.page_count == 0
    }

    /// Returns whether `page` is in the set. It decodes part of one block.
    pub fn contains(&self, PageId(page): PageId) -> bool {
        let entry = (page >> self.directory_shift) as usize;
        let Some(&[first, last, ..]) = self.directory.get(entry..) else { return false };
        let (first, last) = (first as usize, last as usize);
        let index =
            first + self.blocks[first..last].partition_point(|block| block.last_page < page);
        self.list_block(index).find(|&member| member >= page) == Some(page)
    }

    /// Returns the pages, ascending.
    pub fn iter(&self) -> impl Iterator<Item = PageId> + Send {
        (0..self.blocks.len()).flat_map(|index| self.list_block(index)).map(PageId)
    }

    /// Returns the memory of the encoded pages and their index.
    pub fn count_memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.blocks) + size_of_val(&*self.directory)
    }

    /// Returns the highest page.
    pub fn get_last_page(&self) -> Option<PageId> {
        self.blocks.last().map(|block| PageId(block.last_page))
    }

    /// Returns a copy of the lowest pages, about as many as fit in `max_memory_bytes`.
    #[must_use]
    pub fn copy_lowest_pages(&self, max_memory_bytes: usize) -> Self {
        // The directory has at most one entry for each block, and two more.
        let count_bytes = |block_count: usize| {
            let index_bytes =
                block_count * size_of::<Block>() + (block_count + 2) * size_of::<u32>();
            self.find_end_offset(block_count) + index_bytes
        };
        let fits = |block_count: &usize| count_bytes(*block_count) <= max_memory_bytes;
        let block_count = (1..=self.blocks.len()).take_while(fits).count();
        let set = Self {
            bytes: Bytes::copy_from_slice(&self.bytes[..self.find_end_offset(block_count)]),
            page_count: self.page_count.min(block_count * BLOCK_LENGTH),
            blocks: self.blocks[..block_count].to_vec(),
            ..Self::default()
        };
        set.build_directory()
    }

    /// Returns the length of the first `block_count` blocks.
    fn find_end_offset(&self, block_count: usize) -> usize {
        self.blocks.get(block_count).map_or(self.bytes.len(), |block| block.offset as usize)
    }

    fn list_block(&self, index: usize) -> BlockReader<'_> {
        self.read_block(index, self.blocks[index].offset as usize).expect("the block was verified")
    }

    /// Returns `None` if the parameter of block `index`, at `offset`, is missing or out of range.
    fn read_block(&self, index: usize, offset: usize) -> Option<BlockReader<'_>> {
        let bytes = &self.bytes[offset..];
        let low_bits =
            bytes.first().map(|&bits| bits.into()).filter(|&bits| bits <= MAX_LOW_BITS)?;
        let remaining_count = BLOCK_LENGTH.min(self.page_count - index * BLOCK_LENGTH);
        let unary_offset = 1 + (remaining_count * low_bits as usize).div_ceil(8);
        Some(BlockReader {
            bytes,
            remaining_count,
            previous_page: self.blocks[..index].last().map_or(u64::MAX, |block| block.last_page),
            low_bits,
            low_bit: 8,
            unary_bit: unary_offset * 8,
            word: load_word(bytes, unary_offset),
            word_offset: unary_offset,
        })
    }
}

impl FromIterator<PageId> for PageSet {
    /// Collects pages in any order, with or without duplicates.
    fn from_iter<Pages: IntoIterator<Item = PageId>>(pages: Pages) -> Self {
        let mut pages = Vec::from_iter(pages);
        pages.sort_unstable();
        pages.dedup();
        let mut builder = PageSetBuilder::default();
        pages.into_iter().for_each(|page| builder.push_page(page));
        builder.finish()
    }
}

impl std::fmt::Debug for PageSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

/// Returns the 8 bytes at `offset`, with zeros beyond the end of `bytes`.
#[inline]
fn load_word(bytes: &[u8], offset: usize) -> u64 {
    match bytes.get(offset..offset + 8) {
        Some(word) => u64::from_le_bytes(word.try_into().expect("the range has 8 bytes")),
        None => bytes.iter().skip(offset).rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Returns the sum of the first `count` fields of `width` bits in `bytes`.
fn sum_fields(bytes: &[u8], count: usize, width: usize) -> u64 {
    let create_mask = |bit_count: usize| (1u64 << bit_count) - 1;
    let (mut sum, mut first) = (0, 0);
    // Eight narrow fields are whole bytes of one word, in which they are added in pairs, and then in fours.
    if 8 * width <= MAX_LOW_BITS as usize {
        let four_mask = create_mask(4 * width);
        let pair_mask = create_mask(2 * width) * (1 | 1 << (4 * width));
        let field_mask = create_mask(width) * (1 | 1 << (2 * width)) * (1 | 1 << (4 * width));
        for group in 0..count / 8 {
            let fields = load_word(bytes, group * width);
            let pairs = (fields & field_mask) + (fields >> width & field_mask);
            let fours = (pairs & pair_mask) + (pairs >> (2 * width) & pair_mask);
            sum += (fours & four_mask) + (fours >> (4 * width));
        }
        first = count / 8 * 8;
    }
    for bit in (first..count).map(|index| index * width) {
        sum += load_word(bytes, bit / 8) >> (bit % 8) & create_mask(width);
    }
    sum
}

/// The pages of one block.
struct BlockReader<'a> {
    /// From the start of the block. The offsets below are relative to it.
    bytes: &'a [u8],
    remaining_count: usize,
    previous_page: u64,
    low_bits: u32,
    /// The bit offsets of the next gap's two parts.
    low_bit: usize,
    unary_bit: usize,
    /// The unary bits at `word_offset`, without the ones that were read.
    word: u64,
    word_offset: usize,
}

impl BlockReader<'_> {
    /// Returns how many page numbers an unread block spans, and its length in bytes, or `None` if it
    /// is truncated. It sums the two parts of the gaps separately, which is faster than decoding them.
    fn measure(mut self) -> Option<(u128, usize)> {
        let (page_count, low_bits) = (self.remaining_count, self.low_bits as usize);
        while (self.word.count_ones() as usize) < self.remaining_count {
            self.remaining_count -= self.word.count_ones() as usize;
            self.load_next_word()?;
        }
        (1..self.remaining_count).for_each(|_| self.word &= self.word - 1);
        let end_bit = self.word_offset * 8 + self.word.trailing_zeros() as usize + 1;
        let high_sum = (end_bit - self.unary_bit - page_count) as u128;

        let low_sum = sum_fields(&self.bytes[1..], page_count, low_bits);
        let span = (high_sum << low_bits) + u128::from(low_sum) + page_count as u128;
        Some((span, end_bit.div_ceil(8)))
    }

    #[inline]
    fn load_next_word(&mut self) -> Option<()> {
        self.word_offset += 8;
        (self.word_offset < self.bytes.len())
            .then(|| self.word = load_word(self.bytes, self.word_offset))
    }
}

impl Iterator for BlockReader<'_> {
    type Item = u64;

    #[inline]
    fn next(&mut self) -> Option<u64> {
        let remaining_count = self.remaining_count.checked_sub(1)?;
        while self.word == 0 {
            self.load_next_word()?;
        }
        let end_bit = self.word_offset * 8 + self.word.trailing_zeros() as usize;
        let high = (end_bit - self.unary_bit) as u64;
        let low = load_word(self.bytes, self.low_bit / 8) >> (self.low_bit % 8);
        let gap = high << self.low_bits | low & ((1 << self.low_bits) - 1);
        self.word &= self.word - 1;
        self.low_bit += self.low_bits as usize;
        (self.unary_bit, self.remaining_count) = (end_bit + 1, remaining_count);
        self.previous_page = self.previous_page.wrapping_add(gap.wrapping_add(1));
        Some(self.previous_page)
    }
}

/// Builds a [`PageSet`] from ascending pages, without holding them uncompressed.
#[derive(Debug, Default)]
pub struct PageSetBuilder {
    /// Its `bytes` stays empty until the end.
    set: PageSet,
    bytes: Vec<u8>,
    /// The gaps of the block that is not yet encoded.
    gaps: Vec<u64>,
    last_page: Option<u64>,
}

impl PageSetBuilder {
    /// Adds `page`.
    ///
    /// # Panics
    ///
    /// Unless `page` is above every earlier one.
    #[inline]
    pub fn push_page(&mut self, PageId(page): PageId) {
        assert!(self.last_page < Some(page), "page={page} does not ascend");
        self.gaps.push(page - self.last_page.replace(page).map_or(0, |last_page| last_page + 1));
        if self.gaps.len() == BLOCK_LENGTH {
            self.encode_block();
        }
    }

    /// Returns the set of the added pages.
    pub fn finish(mut self) -> PageSet {
        if !self.gaps.is_empty() {
            self.encode_block();
        }
        PageSet { bytes: self.bytes.into_boxed_slice().into(), ..self.set }.build_directory()
    }

    fn encode_block(&mut self) {
        let mean_gap = self.gaps.iter().sum::<u64>() / self.gaps.len() as u64;
        let low_bits = mean_gap.max(1).ilog2().min(MAX_LOW_BITS);
        let offset = u32::try_from(self.bytes.len()).expect("a page set is under 4 GiB");
        self.set.blocks.extend(self.last_page.map(|last_page| Block { last_page, offset }));
        self.set.page_count += self.gaps.len();
        self.bytes.push(low_bits as u8);

        let mut low = BitWriter::new(&mut self.bytes);
        self.gaps.iter().for_each(|gap| low.write_bits(gap & ((1 << low_bits) - 1), low_bits));
        low.finish();

        let mut unary = BitWriter::new(&mut self.bytes);
        for gap in self.gaps.drain(..) {
            let mut zero_count = (gap >> low_bits) as u32;
            while zero_count >= MAX_LOW_BITS {
                unary.write_bits(0, MAX_LOW_BITS);
                zero_count -= MAX_LOW_BITS;
            }
            unary.write_bits(1 << zero_count, zero_count + 1);
        }
        unary.finish();
    }
}

/// Appends fields to `bytes`, lowest bit first.
struct BitWriter<'a> {
    bytes: &'a mut Vec<u8>,
    word: u64,
    bit_count: u32,
}

impl<'a> BitWriter<'a> {
    fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, word: 0, bit_count: 0 }
    }

    /// Appends `value`, which fits in `width` bits, at most [`MAX_LOW_BITS`].
    #[inline]
    fn write_bits(&mut self, value: u64, width: u32) {
        self.word |= value << self.bit_count;
        self.bit_count += width;
        if self.bit_count >= u64::BITS {
            self.bytes.extend_from_slice(&self.word.to_le_bytes());
            self.bit_count -= u64::BITS;
            self.word = value >> (width - self.bit_count);
        }
    }

    fn finish(self) {
        let byte_count = self.bit_count.div_ceil(8) as usize;
        self.bytes.extend_from_slice(&self.word.to_le_bytes()[..byte_count]);
    }
}

#[cfg(test)]
#[path = "page_set_tests.rs"]
mod tests;
