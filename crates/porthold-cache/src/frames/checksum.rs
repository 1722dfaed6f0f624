//! The 64-bit checksum of a frame in shared memory: the CRC-64/NVME of its image, plus a hash of what
//! the frame claims to hold. A CRC is linear, so a small change updates it in constant time.
//! See `journal/design/frame-checksum.md`.

use std::ops::Range;

use crc_fast::crc64_nvme;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::header::FrameHeader;
use super::state::get_generation;
use crate::memory::Region;

/// The smallest page size.
const BLOCK_BYTES: usize = 64;
/// What one step of [`hash_range`] reads.
const LANE_BYTES: usize = 16;
/// The generator of CRC-64/NVME, without its highest term. As in a CRC, bit 63 is the constant term.
const POLYNOMIAL: u64 = 0x9A6C_9329_AC4B_C9B5;
const ONE: u64 = 1 << 63;
/// The factor by which `index` further blocks multiply a difference between two CRCs.
const BLOCK_FACTORS: [u64; 128] = {
    let mut factors = [ONE; 128];
    let mut index = 1;
    while index < factors.len() {
        factors[index] = multiply_by_power(factors[index - 1], 8 * BLOCK_BYTES);
        index += 1;
    }
    factors
};

const fn multiply_by_x(value: u64) -> u64 {
    value >> 1 ^ POLYNOMIAL & (value & 1).wrapping_neg()
}

const fn multiply_by_power(mut value: u64, mut exponent: usize) -> u64 {
    while exponent > 0 {
        value = multiply_by_x(value);
        exponent -= 1;
    }
    value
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

/// Returns the product of `first` and `second` modulo the generator.
#[inline]
fn compute_product(first: u64, second: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(product) = clmul::try_multiply(first, second) {
        return product;
    }
    multiply_polynomials(first, second)
}

/// Returns the CRC of `bytes`, which are whole lanes, plus a term that depends only on their length.
#[inline]
fn hash_range(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(crc) = clmul::try_hash_lanes(bytes) {
        return crc;
    }
    crc64_nvme(bytes)
}

/// Computes the CRC of a whole image.
pub(super) fn hash_image(image: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if !is_x86_feature_detected!("avx512vl")
        && let Some(crc) = avx2::try_hash_image(image)
    {
        return crc;
    }
    crc64_nvme(image)
}

/// Stores `image` at `offset` of `images`, and returns its [`hash_image`].
///
/// # Safety
///
/// As [`Region::store_bypassing_cache`].
#[allow(unsafe_code)]
pub(super) unsafe fn store_and_hash_image(images: &Region, offset: usize, image: &[u8]) -> u64 {
    // SAFETY: the range is in bounds, and the caller excludes other writers and references.
    unsafe {
        // The model checkers of unit tests see only the stores of `Region`.
        #[cfg(all(not(test), target_arch = "x86_64"))]
        if let Some(crc) = avx2::try_store_and_hash(images.get_pointer(offset, image.len()), image)
        {
            return crc;
        }
        images.store_bypassing_cache(offset, image);
    }
    hash_image(image)
}

/// `crc-fast` multiplies 128 or 512 bits at a time. Zen 3 has only 256, at twice the rate of 128.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod avx2 {
    use std::arch::x86_64::{
        __m256i, _mm256_clmulepi64_epi128, _mm256_set_epi64x, _mm256_xor_si256,
    };

    use super::{ONE, crc64_nvme, multiply_by_power};
    use crate::memory::store_vectors_bypassing_cache;

    const CHUNK_BYTES: usize = size_of::<[__m256i; 4]>();
    /// They move the halves of a 128-bit lane forward by one chunk. The instruction adds a factor x.
    const LOW_FACTOR: i64 = multiply_by_power(ONE, 8 * CHUNK_BYTES + 63) as i64;
    const HIGH_FACTOR: i64 = multiply_by_power(ONE, 8 * CHUNK_BYTES - 1) as i64;

    type Chunk = [u8; CHUNK_BYTES];

    /// Returns `None` if the processor lacks the instructions, or `image` is not whole chunks.
    fn split_chunks(image: &[u8]) -> Option<(&Chunk, &[Chunk])> {
        let ([first, rest @ ..], []) = image.as_chunks() else { return None };
        let is_supported =
            is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vpclmulqdq");
        is_supported.then_some((first, rest))
    }

    pub(super) fn try_hash_image(image: &[u8]) -> Option<u64> {
        let (first, rest) = split_chunks(image)?;
        // SAFETY: the processor has both features, and nothing is stored.
        let remainder = unsafe { fold_chunks(first, rest, None) };
        Some(crc64_nvme(bytemuck::bytes_of(&remainder)))
    }

    /// Copies `image` to `target` and hashes it in one pass, so that the multiplications run while the
    /// stores wait for memory. With `None` it has stored nothing.
    ///
    /// # Safety
    ///
    /// As [`Region::store_bypassing_cache`](super::Region::store_bypassing_cache).
    pub(super) unsafe fn try_store_and_hash(target: *mut u8, image: &[u8]) -> Option<u64> {
        let target = Some(target.cast::<[__m256i; 4]>()).filter(|target| target.is_aligned())?;
        let (first, rest) = split_chunks(image)?;
        // SAFETY: the processor has both features, and `target` is aligned and has room for `image`.
        let remainder = unsafe { fold_chunks(first, rest, Some(target)) };
        Some(crc64_nvme(bytemuck::bytes_of(&remainder)))
    }

    /// Returns one chunk with the same CRC as all of them, and copies them to any `target`.
    #[target_feature(enable = "avx2,vpclmulqdq")]
    unsafe fn fold_chunks(
        first: &Chunk,
        rest: &[Chunk],
        target: Option<*mut [__m256i; 4]>,
    ) -> [__m256i; 4] {
        let load_chunk = |index: usize, chunk: &Chunk| {
            let values: [__m256i; 4] = bytemuck::pod_read_unaligned(chunk);
            if let Some(target) = target {
                // SAFETY: the caller guarantees that `target` is aligned and has room for every chunk.
                unsafe { store_vectors_bypassing_cache(target.add(index), values) };
            }
            values
        };
        let factors = _mm256_set_epi64x(HIGH_FACTOR, LOW_FACTOR, HIGH_FACTOR, LOW_FACTOR);
        // The CRC inverts the first 64 bits of its input.
        let inversion = _mm256_set_epi64x(0, 0, 0, -1);
        let mut sums = load_chunk(0, first);
        sums[0] = _mm256_xor_si256(sums[0], inversion);
        for (chunk, index) in rest.iter().zip(1..) {
            for (sum, value) in sums.iter_mut().zip(load_chunk(index, chunk)) {
                let low = _mm256_clmulepi64_epi128::<0x00>(*sum, factors);
                let high = _mm256_clmulepi64_epi128::<0x11>(*sum, factors);
                *sum = _mm256_xor_si256(_mm256_xor_si256(low, high), value);
            }
        }
        sums[0] = _mm256_xor_si256(sums[0], inversion);
        sums
    }
}

/// Replay hashes about 100 bytes twice for each change, for which `crc-fast` spends longer on its set-up.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod clmul {
    use std::arch::x86_64::{_mm_clmulepi64_si128, _mm_cvtsi64_si128};

    use super::{LANE_BYTES, ONE, POLYNOMIAL, multiply_by_power, multiply_by_x};

    /// Above this length `crc-fast` is faster.
    const MAX_BYTES: usize = 512;
    /// x^128 divided by the generator, without its highest term.
    const BARRETT_FACTOR: u64 = {
        let (mut quotient, mut remainder, mut bit_index) = (0, POLYNOMIAL, 0);
        while bit_index < u64::BITS {
            quotient |= (remainder & 1) << bit_index;
            remainder = multiply_by_x(remainder);
            bit_index += 1;
        }
        quotient
    };
    /// Factors for [`multiply_with_x`] that multiply by x^192 and x^128.
    const FACTOR_192: u64 = multiply_by_power(ONE, 191);
    const FACTOR_128: u64 = multiply_by_power(ONE, 127);

    #[inline]
    pub(super) fn try_multiply(first: u64, second: u64) -> Option<u64> {
        // SAFETY: the processor has the feature.
        is_x86_feature_detected!("pclmulqdq").then(|| unsafe { multiply_modulo(first, second) })
    }

    #[inline]
    pub(super) fn try_hash_lanes(bytes: &[u8]) -> Option<u64> {
        let is_supported = bytes.len() <= MAX_BYTES && is_x86_feature_detected!("pclmulqdq");
        // SAFETY: the processor has the feature.
        is_supported.then(|| unsafe { hash_lanes(bytes.as_chunks().0) })
    }

    /// Returns `first` times `second` times x. Bit 127 is the constant term.
    #[target_feature(enable = "pclmulqdq")]
    #[inline]
    fn multiply_with_x(first: u64, second: u64) -> u128 {
        let (first, second) = (_mm_cvtsi64_si128(first as i64), _mm_cvtsi64_si128(second as i64));
        bytemuck::cast(_mm_clmulepi64_si128::<0>(first, second))
    }

    /// Returns `value` modulo the generator.
    #[target_feature(enable = "pclmulqdq")]
    #[inline]
    fn reduce_polynomial(value: u128) -> u64 {
        let high_terms = value as u64;
        let quotient = high_terms ^ (multiply_with_x(high_terms, BARRETT_FACTOR) << 1) as u64;
        ((value ^ multiply_with_x(quotient, POLYNOMIAL) << 1) >> 64) as u64
    }

    #[target_feature(enable = "pclmulqdq")]
    fn multiply_modulo(first: u64, second: u64) -> u64 {
        reduce_polynomial(multiply_with_x(first, second) << 1)
    }

    /// Returns the CRC of `lanes` without its initial and final inversions.
    #[target_feature(enable = "pclmulqdq")]
    fn hash_lanes(lanes: &[[u8; LANE_BYTES]]) -> u64 {
        let mut sum = 0;
        for lane in lanes {
            sum = multiply_with_x(sum as u64, FACTOR_192)
                ^ multiply_with_x((sum >> 64) as u64, FACTOR_128)
                ^ u128::from_le_bytes(*lane);
        }
        reduce_polynomial(multiply_with_x(sum as u64, FACTOR_128) ^ sum >> 64)
    }
}

/// Follows the [`hash_image`] of an image that is changed one range at a time.
pub(super) struct ImageHash {
    /// Of the image before any write to `open_range`.
    image_crc: u64,
    /// It starts with a lane and ends with a block.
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
        let start = range.start - range.start % LANE_BYTES;
        self.open_range = start..range.end.next_multiple_of(BLOCK_BYTES);
        self.range_crc = hash_range(&image[self.open_range.clone()]);
    }

    /// Ends the writes to the open range, and returns the hash of `image`.
    #[inline]
    pub(super) fn close_range(&mut self, image: &[u8]) -> u64 {
        let range = std::mem::take(&mut self.open_range);
        if range.is_empty() {
            return self.image_crc;
        }
        let mut block_count = (image.len() - range.end) / BLOCK_BYTES;
        let mut difference = self.range_crc ^ hash_range(&image[range]);
        while block_count > 0 {
            let step_count = block_count.min(BLOCK_FACTORS.len() - 1);
            difference = compute_product(difference, BLOCK_FACTORS[step_count]);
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

    #[cfg(target_arch = "x86_64")]
    #[test]
    #[allow(unsafe_code)]
    fn folding_with_avx2_gives_the_crc_of_the_library() {
        let words = (0..2048).map(|index| xxh3_64_with_seed(&[], index));
        let bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        let is_supported =
            is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vpclmulqdq");
        for length in [64, 128, 192, 256, 8192] {
            let image = &bytes[1..][..length];
            let expected = (is_supported && length % 128 == 0).then(|| crc64_nvme(image));
            assert_eq!(avx2::try_hash_image(image), expected, "length={length}");

            let region = Region::reserve(length + 1).unwrap();
            // SAFETY: nothing else uses the region.
            let crc = unsafe { avx2::try_store_and_hash(region.get_pointer(0, length), image) };
            crate::memory::fence_bypassing_stores();
            let mut stored = vec![0; length + 1];
            region.copy_optimistically(0, &mut stored);
            assert_eq!(crc, expected, "length={length}");
            assert!(crc.is_none() || stored == [image, &[0]].concat(), "length={length}");
        }
    }

    #[test]
    fn short_ranges_and_products_agree_with_the_portable_functions() {
        let words = Vec::from_iter((0..256).map(|index| xxh3_64_with_seed(&[], index)));
        for pair in words.windows(2) {
            assert_eq!(compute_product(pair[0], pair[1]), multiply_polynomials(pair[0], pair[1]));
        }
        let bytes: &[u8] = bytemuck::cast_slice(&words);
        for length in (0..=1024).step_by(LANE_BYTES) {
            let (old, new) = (&bytes[1..][..length], &bytes[1000..][..length]);
            let expected = crc64_nvme(old) ^ crc64_nvme(new);
            assert_eq!(hash_range(old) ^ hash_range(new), expected, "length={length}");
        }
    }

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
