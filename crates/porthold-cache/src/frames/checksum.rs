//! The 64-bit checksum of a frame in shared memory: the sum of its blocks' XXH3 hashes, so that a
//! small change updates it in constant time, plus a hash of what the frame claims to hold.

use std::ops::Range;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::header::FrameHeader;
use super::state::get_generation;

/// The smallest page size.
const BLOCK_BYTES: usize = 64;

/// Sums the hashes of the blocks of `image` that overlap `range`.
#[inline(always)]
pub(super) fn hash_range(image: &[u8], range: Range<usize>) -> u64 {
    let blocks = image.as_chunks::<BLOCK_BYTES>().0;
    let hash_block =
        |index: usize| xxh3_64_with_seed(&blocks[index], xxh3_64(&(index as u64).to_le_bytes()));
    let indexes = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
    indexes.map(hash_block).fold(0, u64::wrapping_add)
}

/// Sums the hashes of all blocks.
pub(super) fn hash_image(image: &[u8]) -> u64 {
    hash_range(image, 0..image.len())
}

/// Hashes the frame's page, LSN and generation. `seed` identifies the database.
pub(super) fn hash_identity(header: &FrameHeader, seed: u64) -> u64 {
    let fields =
        [header.page.get(), header.page_lsn.get(), get_generation(header.state.get()).into()];
    xxh3_64_with_seed(bytemuck::bytes_of(&fields), seed)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn two_flipped_bits_do_not_cancel() {
        // These words zero both factors of a multiplicative hash that is keyed by them.
        let words = (0..1024).map(|index| xxh3_64_with_seed(&[0; 64], index));
        let mut image = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        let intact_sum = hash_image(&image);
        image[7] ^= 0x80;
        image[4007] ^= 0x80;
        assert_ne!(hash_image(&image), intact_sum);
    }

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
