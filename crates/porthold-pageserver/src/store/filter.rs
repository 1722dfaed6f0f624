//! A Bloom filter of page numbers that costs one memory access for each probe.
//!
//! It is stored in run files, so its hash is part of their format.

use porthold_core::PageId;

/// With five bits set for each page, this gives about 0.4% false positives.
const PAGES_PER_WORD: u64 = 4;

#[derive(Debug)]
pub(super) struct PageFilter {
    /// Never empty.
    pub words: Vec<u64>,
}

impl PageFilter {
    pub fn with_capacity(page_count: u64) -> Self {
        Self { words: vec![0; (page_count / PAGES_PER_WORD + 1) as usize] }
    }

    pub fn insert(&mut self, page: PageId) {
        let (index, mask) = self.locate_bits(page);
        self.words[index] |= mask;
    }

    pub fn may_contain(&self, page: PageId) -> bool {
        let (index, mask) = self.locate_bits(page);
        self.words[index] & mask == mask
    }

    fn locate_bits(&self, page: PageId) -> (usize, u64) {
        // The SplitMix64 finalizer. Its high bits choose the word and its low bits the mask.
        let hash = (page.0 ^ page.0 >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let hash = (hash ^ hash >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
        let hash = hash ^ hash >> 31;
        let index = (u128::from(hash) * self.words.len() as u128) >> 64;
        (index as usize, (0..5).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_no_false_negatives_and_under_one_percent_false_positives() {
        let mut filter = PageFilter::with_capacity(100_000);
        let pages = |offset: u64| (0..100_000_u64).map(move |index| PageId(24 * index + offset));
        pages(0).for_each(|page| filter.insert(page));
        assert!(pages(0).all(|page| filter.may_contain(page)));
        let false_count = pages(1).filter(|page| filter.may_contain(*page)).count();
        assert!(false_count < 1000, "false_count={false_count}");
    }
}
