//! The checksum of a frame in shared memory: a sum of word hashes, so that a small change updates
//! it in constant time, plus a hash of what the frame claims to hold.
//!
//! A word's hash is UMAC's NH step, which compiles to vector multiplications, plus the word. A change
//! within 4 aligned bytes is always detected, and any other escapes about once in 2^32 or less.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::stamp::get_generation;
use super::table::FrameHeader;

const WORD_BYTES: usize = 8;
const KEY_COUNT: usize = 1024;

/// A key for each word of 8 KiB. No key may be a multiple of another, as some of SplitMix64's are.
static KEYS: LazyLock<[u64; KEY_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| xxh3_64_with_seed(&[0; 64], index as u64)));

/// Sums the hashes of the words of `image` that overlap `range`.
#[inline(always)]
pub(super) fn hash_range(image: &[u8], range: Range<usize>) -> u64 {
    let words = &image.as_chunks::<WORD_BYTES>().0[..range.end.div_ceil(WORD_BYTES)];
    let (mut index, mut sum) = (range.start / WORD_BYTES, 0_u64);
    while index < words.len() {
        let hashes = words[index..].iter().zip(&KEYS[index % KEY_COUNT..]).map(|(word, key)| {
            let value = u64::from_le_bytes(*word) ^ key;
            value.wrapping_add((value & 0xFFFF_FFFF) * (value >> 32))
        });
        // Each 8 KiB of a larger page has its own odd factor.
        let factor = KEYS[index / KEY_COUNT] | 1;
        sum = sum.wrapping_add(hashes.fold(0, u64::wrapping_add).wrapping_mul(factor));
        index = (index + 1).next_multiple_of(KEY_COUNT);
    }
    sum
}

/// Sums the hashes of all words.
pub(super) fn hash_image(image: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn hash_with_avx2(image: &[u8]) -> u64 {
            hash_range(image, 0..image.len())
        }
        // SAFETY: the processor has AVX2.
        return unsafe { hash_with_avx2(image) };
    }
    hash_range(image, 0..image.len())
}

/// Hashes the frame's page, LSN and generation. `seed` identifies the database.
pub(super) fn hash_identity(header: &FrameHeader, seed: u64) -> u64 {
    let fields =
        [header.page.get(), header.page_lsn.get(), get_generation(header.stamp.get()).into()];
    xxh3_64_with_seed(bytemuck::bytes_of(&fields), seed)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn each_bit_and_each_position_of_a_block_has_its_own_sum() {
        let mut image = vec![0; 16_384];
        let mut sums = HashSet::from([hash_image(&image)]);
        let bits = (0..image.len() * 8).map(|bit| (bit / 8..bit / 8 + 1, 1 << (bit % 8)));
        let blocks = (0..image.len() - 64).map(|start| (start..start + 64, 0x80));
        for (range, byte) in bits.chain(blocks) {
            let other_sum = hash_image(&image).wrapping_sub(hash_range(&image, range.clone()));
            image[range.clone()].fill(byte);
            let sum = hash_image(&image);
            assert_eq!(sum, other_sum.wrapping_add(hash_range(&image, range.clone())));
            assert!(sums.insert(sum), "range={range:?} byte={byte}");
            image[range].fill(0);
        }
    }
}
