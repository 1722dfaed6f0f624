//! The contents of a page that no commit has changed.

use crate::PageId;

/// Fills `image` with the initial contents of `page`: zeros, or incompressible bytes if the
/// database has a `fill_seed`.
///
/// With a seed, little-endian word `i` is `x ^ (x >> 32)`, where
/// `x = (seed ^ (page * 1024 + i + 1)) * 0x9E3779B97F4A7C15` in wrapping 64-bit arithmetic.
pub fn fill_initial_page(fill_seed: Option<u64>, page: PageId, image: &mut [u8]) {
    let Some(seed) = fill_seed else {
        return image.fill(0);
    };
    let first_word = page.0.wrapping_mul(1024).wrapping_add(1);
    for (index, word) in image.chunks_exact_mut(8).enumerate() {
        let mixed =
            (seed ^ first_word.wrapping_add(index as u64)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        word.copy_from_slice(&(mixed ^ (mixed >> 32)).to_le_bytes());
    }
}
