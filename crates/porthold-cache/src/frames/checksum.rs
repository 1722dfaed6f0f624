//! The checksum of a frame in shared memory: a sum of block hashes, so that a small change updates
//! it in constant time, plus a hash of what the frame claims to hold.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::stamp::get_generation;
use super::table::FrameHeader;

const BLOCK_BYTES: usize = 64;

/// Sums the hashes of the blocks of `image` that overlap `range`.
pub(super) fn hash_blocks(image: &[u8], range: Range<usize>) -> u64 {
    let (blocks, _) = image.as_chunks::<BLOCK_BYTES>();
    (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES))
        .map(|index| xxh3_64_with_seed(&blocks[index], index as u64))
        .fold(0, u64::wrapping_add)
}

/// Sums the hashes of all blocks.
pub(crate) fn hash_image(image: &[u8]) -> u64 {
    hash_blocks(image, 0..image.len())
}

/// Hashes the frame's page, LSN and generation. `seed` identifies the database.
pub(super) fn hash_identity(header: &FrameHeader, seed: u64) -> u64 {
    let fields =
        [header.page.get(), header.page_lsn.get(), get_generation(header.stamp.get()).into()];
    xxh3_64_with_seed(bytemuck::bytes_of(&fields), seed)
}
