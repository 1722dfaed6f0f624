//! A Bloom filter that costs one memory access for each probe.
//!
//! It is stored in page nodes' run files, so its hash is part of their format.

/// With five bits set for each key, this gives about 0.4% false positives.
const KEYS_PER_WORD: u64 = 4;

/// A set of 64-bit keys, with false positives.
#[derive(Debug)]
pub struct BloomFilter {
    /// Never empty.
    pub words: Vec<u64>,
}

impl BloomFilter {
    /// Creates an empty filter with 2 bytes for each of `key_count` keys.
    pub fn with_capacity(key_count: u64) -> Self {
        Self { words: vec![0; (key_count / KEYS_PER_WORD + 1) as usize] }
    }

    /// Adds `key`.
    #[inline]
    pub fn insert(&mut self, key: u64) {
        let (index, mask) = self.locate_bits(key);
        self.words[index] |= mask;
    }

    /// Returns false only if `key` was never added.
    #[inline]
    pub fn may_contain(&self, key: u64) -> bool {
        let (index, mask) = self.locate_bits(key);
        self.words[index] & mask == mask
    }

    #[inline]
    fn locate_bits(&self, key: u64) -> (usize, u64) {
        // The SplitMix64 finalizer. Its high bits choose the word and its low bits the mask.
        let hash = (key ^ key >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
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
        let mut filter = BloomFilter::with_capacity(100_000);
        let keys = |offset: u64| (0..100_000_u64).map(move |index| 24 * index + offset);
        keys(0).for_each(|key| filter.insert(key));
        assert!(keys(0).all(|key| filter.may_contain(key)));
        let false_count = keys(1).filter(|key| filter.may_contain(*key)).count();
        assert!(false_count < 1000, "false_count={false_count}");
    }
}
