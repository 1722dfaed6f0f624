//! A radix sort, for the hundreds of thousands of page numbers in a run.

use super::yielding::yield_cpu_if_due;

const DIGIT_BITS: u32 = 10;
/// A shorter list is sorted by comparisons, which needs no table of counts.
const MIN_RADIX_LENGTH: usize = 512;

/// Sorts `items` by `get_key`, and keeps the order of equal keys. It takes one pass for each 10 bits
/// in which the keys differ, and a second buffer of the same length.
pub fn sort_by_integer_key<T: Copy>(items: &mut Vec<T>, get_key: impl Fn(&T) -> u64) {
    if items.len() < MIN_RADIX_LENGTH {
        return items.sort_by_key(get_key);
    }
    let first_key = get_key(&items[0]);
    let mut unsorted_bits = items.iter().fold(0, |bits, item| bits | (get_key(item) ^ first_key));
    let mut output = items.clone();
    while unsorted_bits != 0 {
        let shift = unsorted_bits.trailing_zeros();
        let digit_mask = (1 << DIGIT_BITS) - 1;
        distribute_items(items, &mut output, |item| (get_key(item) >> shift & digit_mask) as usize);
        std::mem::swap(items, &mut output);
        unsorted_bits &= !(digit_mask << shift);
    }
}

/// Copies `items` to `output` in order of `get_digit`, and otherwise in their own order.
fn distribute_items<T: Copy>(items: &[T], output: &mut [T], get_digit: impl Fn(&T) -> usize) {
    let mut next_indexes = [0; 1 << DIGIT_BITS];
    for item in items {
        next_indexes[get_digit(item)] += 1;
    }
    let mut start = 0;
    for count in &mut next_indexes {
        start += std::mem::replace(count, start);
    }
    for chunk in items.chunks(16) {
        yield_cpu_if_due();
        for item in chunk {
            let index = &mut next_indexes[get_digit(item)];
            output[*index] = *item;
            *index += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sorts_keys_of_any_width_and_keeps_the_order_of_equal_ones() {
        for length in [0, 1, MIN_RADIX_LENGTH - 1, MIN_RADIX_LENGTH, 5000] {
            for key_mask in [0, 0xFF, 0x1FFF_FFFF, 0xC000_0000_0010_0001, u64::MAX] {
                let create_item =
                    |index: u64| (index.wrapping_mul(0x9E37_79B9_7F4A_7C15) & key_mask, index);
                let mut items = Vec::from_iter((0..length as u64).map(create_item));
                let mut expected = items.clone();
                expected.sort_unstable();
                sort_by_integer_key(&mut items, |item| item.0);
                assert!(items == expected, "length={length} key_mask={key_mask:#x}");
            }
        }
    }
}
