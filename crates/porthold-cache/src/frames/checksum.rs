//! The 64-bit checksum of a frame in shared memory: the CRC-64/NVME of its image, plus a hash of what
//! the frame claims to hold. A CRC is linear, so a small change updates it in constant time.
//! See `journal/design/frame-checksum.md`.

use std::ops::Range;

use crc_fast::crc64_nvme;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::header::FrameHeader;
use super::state::get_generation;

/// The smallest page size.
const BLOCK_BYTES: usize = 64;
/// The generator of CRC-64/NVME, without its highest term. As in a CRC, bit 63 is the constant term.
const POLYNOMIAL: u64 = 0x9A6C_9329_AC4B_C9B5;
/// The factor by which `index` further blocks multiply a difference between two CRCs.
const BLOCK_FACTORS: [u64; 128] = {
    let mut factors = [1 << 63; 128];
    let mut index = 1;
    while index < factors.len() {
        factors[index] = factors[index - 1];
        let mut bit_count = 0;
        while bit_count < 8 * BLOCK_BYTES {
            factors[index] = multiply_by_x(factors[index]);
            bit_count += 1;
        }
        index += 1;
    }
    factors
};

const fn multiply_by_x(value: u64) -> u64 {
    value >> 1 ^ POLYNOMIAL & (value & 1).wrapping_neg()
}

/// Multiplies two polynomials modulo the generator. `crc_fast::checksum_combine` takes microseconds.
fn multiply_polynomials(first: u64, mut second: u64) -> u64 {
    let mut product = 0;
    for bit_index in (0..u64::BITS).rev() {
        product ^= second & (first >> bit_index & 1).wrapping_neg();
        second = multiply_by_x(second);
    }
    product
}

/// Computes the CRC of a whole image.
pub(super) fn hash_image(image: &[u8]) -> u64 {
    crc64_nvme(image)
}

/// Follows the [`hash_image`] of an image that is changed one range at a time.
pub(super) struct ImageHash {
    /// Of the image before any write to `open_range`.
    image_crc: u64,
    /// It ends with a block.
    open_range: Range<usize>,
    /// Of `open_range` before any write to it.
    range_crc: u64,
}

impl ImageHash {
    pub(super) fn new(image_crc: u64) -> Self {
        Self { image_crc, open_range: 0..0, range_crc: 0 }
    }

    /// Ends the writes to the open range, and opens `range`.
    pub(super) fn open_range(&mut self, image: &[u8], range: Range<usize>) {
        self.close_range(image);
        self.open_range = range.start..range.end.next_multiple_of(BLOCK_BYTES);
        self.range_crc = crc64_nvme(&image[self.open_range.clone()]);
    }

    /// Ends the writes to the open range, and returns the hash of `image`.
    #[inline]
    pub(super) fn close_range(&mut self, image: &[u8]) -> u64 {
        let range = std::mem::take(&mut self.open_range);
        if range.is_empty() {
            return self.image_crc;
        }
        let mut block_count = (image.len() - range.end) / BLOCK_BYTES;
        let mut difference = self.range_crc ^ crc64_nvme(&image[range]);
        while block_count > 0 {
            let step_count = block_count.min(BLOCK_FACTORS.len() - 1);
            difference = multiply_polynomials(difference, BLOCK_FACTORS[step_count]);
            block_count -= step_count;
        }
        self.image_crc ^= difference;
        self.image_crc
    }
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
        let mut running_hash = ImageHash::new(hash_image(&image));
        let bits = (0..image.len() * 8).map(|bit| (bit / 8..bit / 8 + 1, 1 << (bit % 8)));
        let blocks = (0..image.len() - 64).map(|start| (start..start + 64, 0x80));
        for (range, byte) in bits.chain(blocks) {
            running_hash.open_range(&image, range.clone());
            image[range.clone()].fill(byte);
            let sum = hash_image(&image);
            assert_eq!(sum, running_hash.close_range(&image));
            assert!(sums.insert(sum), "range={range:?} byte={byte}");
            // The next range closes this one.
            running_hash.open_range(&image, range.clone());
            image[range].fill(0);
        }
    }
}
