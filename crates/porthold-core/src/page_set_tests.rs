use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

fn draw_pages(random: &mut SmallRng, count: usize, last_page: u64) -> BTreeSet<PageId> {
    (0..count).map(|_| PageId(random.random_range(0..=last_page))).collect()
}

#[test]
fn holds_exactly_its_pages_at_every_density() {
    let random = &mut SmallRng::seed_from_u64(1);
    for last_page in [0, 300, 100_000, 390_000_000, 1 << 40, u64::MAX] {
        for count in [0, 1, 127, 128, 129, 3000] {
            for outliers in [&[][..], &[0, 1 << 50, u64::MAX - 1, u64::MAX]] {
                let mut expected = draw_pages(random, count, last_page);
                expected.extend(outliers.iter().copied().map(PageId));
                let set = PageSet::from_iter(expected.iter().rev().chain(&expected).copied());
                assert!(set.iter().eq(expected.iter().copied()) && set.len() == expected.len());
                assert_eq!(PageSet::decode(set.as_bytes().clone(), set.len()), Ok(set.clone()));
                for member in expected.iter().chain([&PageId(0)]) {
                    for page in [-1, 0, 1].map(|step| PageId(member.0.wrapping_add_signed(step))) {
                        assert_eq!(set.contains(page), expected.contains(&page), "page={page}");
                    }
                }
            }
        }
    }
}

#[test]
fn sums_fields_of_every_width() {
    let random = &mut SmallRng::seed_from_u64(5);
    for bytes in [[u8::MAX; 1024], std::array::from_fn(|_| random.random())] {
        for width in 0..=MAX_LOW_BITS as usize {
            let read_bit = |bit: usize| u64::from(bytes[bit / 8] >> (bit % 8) & 1) << (bit % width);
            for count in [0, 1, 7, 8, 9, 127, BLOCK_LENGTH] {
                let expected: u64 = (0..count * width).map(read_bit).sum();
                assert_eq!(sum_fields(&bytes, count, width), expected, "{count} of width={width}");
            }
        }
    }
}

#[test]
fn copies_the_lowest_pages_that_fit() {
    for last_page in [4000, 390_000_000, u64::MAX] {
        let set = PageSet::from_iter(draw_pages(&mut SmallRng::seed_from_u64(4), 3000, last_page));
        let total_bytes = set.count_memory_bytes();
        for max_bytes in (0..total_bytes).step_by(total_bytes / 50) {
            let copy = set.copy_lowest_pages(max_bytes);
            assert!(copy.count_memory_bytes() <= max_bytes, "max_bytes={max_bytes}");
            assert!(
                copy.count_memory_bytes() + total_bytes / 6 > max_bytes,
                "max_bytes={max_bytes}"
            );
            assert_eq!(copy, set.iter().take(copy.len()).collect());
            assert_eq!(copy.get_last_page(), copy.iter().last());
        }
        assert_eq!(set.copy_lowest_pages(usize::MAX), set);
    }
}

#[test]
fn takes_little_more_than_the_entropy_of_uniformly_drawn_pages() {
    let random = &mut SmallRng::seed_from_u64(2);
    for universe in [500_000, 820_000, 1_200_000, 26_000_000] {
        let set = PageSet::from_iter(draw_pages(random, 50_000, universe - 1));
        let density = set.len() as f64 / universe as f64;
        let entropy_bits = -density.log2() - (1.0 / density - 1.0) * (1.0 - density).log2();
        let actual_bits = 8.0 * set.as_bytes().len() as f64 / set.len() as f64;
        assert!(actual_bits < entropy_bits + 0.2, "{actual_bits} bits against {entropy_bits}");
    }
}

#[test]
fn refuses_truncated_extended_and_overflowing_encodings() {
    let set = PageSet::from_iter(draw_pages(&mut SmallRng::seed_from_u64(3), 300, 100_000));
    let is_refused = |bytes: &[u8], page_count| {
        matches!(PageSet::decode(bytes.to_vec().into(), page_count), Err(Error::Corrupt(_)))
    };
    let bytes = set.as_bytes();
    assert!((0..bytes.len()).all(|length| is_refused(&bytes[..length], set.len())));
    assert!(is_refused(&[bytes, &[1][..]].concat(), set.len()));
    assert!(is_refused(bytes, usize::MAX) && is_refused(&[57; 20], 1));
    // A full block that ends at the highest page, followed by one more page.
    let highest = PageSet::from_iter((0..BLOCK_LENGTH as u64).map(|index| PageId(!index)));
    assert!(is_refused(&[highest.as_bytes(), &[0, 1][..]].concat(), BLOCK_LENGTH + 1));
}
