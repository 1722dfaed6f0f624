//! The contents of a page that no commit has changed.

use crate::PageId;

const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
/// The words that share one multiplication. It is a power of two.
const GROUP_WORDS: usize = 16;

/// Fills `image` with the initial contents of `page`: zeros, or incompressible bytes if the
/// database has a `fill_seed`.
///
/// With a seed, little-endian word `i` is `x ^ (x >> 32)`, where
/// `x = (seed ^ (page * 1024 + i + 1)) * 0x9E3779B97F4A7C15` in wrapping 64-bit arithmetic.
pub fn fill_initial_page(fill_seed: Option<u64>, page: PageId, image: &mut [u8]) {
    let Some(seed) = fill_seed else {
        return image.fill(0);
    };
    let (words, _) = image.as_chunks_mut();
    // Each group then starts at a counter that is a multiple of its length.
    let (head, rest) = words.split_at_mut(words.len().min(GROUP_WORDS - 1));
    let (groups, tail) = rest.as_chunks_mut::<GROUP_WORDS>();
    let mut counter = page.0.wrapping_mul(1024).wrapping_add(1);
    fill_words(seed, counter, head);
    counter = counter.wrapping_add(head.len() as u64);
    // A product is the sum of those of the high and the low bits. Vectors can add, but not multiply.
    let low_mask = GROUP_WORDS as u64 - 1;
    let low_products: [u64; GROUP_WORDS] =
        std::array::from_fn(|index| ((seed & low_mask) ^ index as u64).wrapping_mul(MULTIPLIER));
    for group in groups {
        let high_product = ((seed & !low_mask) ^ counter).wrapping_mul(MULTIPLIER);
        fill_group(high_product, &low_products, group);
        counter = counter.wrapping_add(GROUP_WORDS as u64);
    }
    fill_words(seed, counter, tail);
}

// Inlined, a page takes 490 ns instead of 340.
#[inline(never)]
fn fill_group(
    high_product: u64,
    low_products: &[u64; GROUP_WORDS],
    group: &mut [[u8; 8]; GROUP_WORDS],
) {
    for (word, low_product) in group.iter_mut().zip(low_products) {
        *word = encode_word(high_product.wrapping_add(*low_product));
    }
}

fn fill_words(seed: u64, first_counter: u64, words: &mut [[u8; 8]]) {
    for (index, word) in words.iter_mut().enumerate() {
        let counter = first_counter.wrapping_add(index as u64);
        *word = encode_word((seed ^ counter).wrapping_mul(MULTIPLIER));
    }
}

fn encode_word(product: u64) -> [u8; 8] {
    (product ^ (product >> 32)).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_follows_the_documented_formula() {
        for (seed, page) in [(0, 0), (0x1234_5678_9ABC_DEF7, 390_000_000), (u64::MAX, u64::MAX)] {
            for length in [0, 8, 120, 128, 256, 8192, 16_384] {
                let mut image = vec![0; length];
                fill_initial_page(Some(seed), PageId(page), &mut image);
                for (index, word) in image.as_chunks().0.iter().enumerate() {
                    let counter = page.wrapping_mul(1024).wrapping_add(index as u64 + 1);
                    let product = (seed ^ counter).wrapping_mul(0x9E37_79B9_7F4A_7C15);
                    assert_eq!(u64::from_le_bytes(*word), product ^ (product >> 32), "{index}");
                }
            }
        }
    }
}
