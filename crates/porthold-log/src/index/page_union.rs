//! The union of the pages of many runs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use porthold_core::{PageId, PageSet, PageSetBuilder};
use porthold_server::yield_cpu_if_due;

/// Pages are merged in a bitmap of this many, which stays in the first-level cache.
const WINDOW_PAGES: u64 = 1 << 16;
const WORD_COUNT: usize = (WINDOW_PAGES / 64) as usize;

/// Returns the pages of `lists`, each of which ascends. A list is visited once for each window in
/// which it has pages, so dense lists cost no comparisons and sparse ones no scan of empty words.
pub(super) fn merge_pages(mut lists: Vec<impl Iterator<Item = u64>>) -> PageSet {
    let mut heads: BinaryHeap<_> = (lists.iter_mut().enumerate())
        .filter_map(|(index, list)| Some(Reverse((list.next()?, index))))
        .collect();
    let (mut words, mut used_words) = ([0u64; WORD_COUNT], [0u64; WORD_COUNT / 64]);
    let mut builder = PageSetBuilder::default();
    while let Some(&Reverse((lowest_page, _))) = heads.peek() {
        let window = lowest_page / WINDOW_PAGES;
        while let Some(&Reverse((first_page, index))) = heads.peek()
            && first_page / WINDOW_PAGES == window
        {
            heads.pop();
            let (list, mut next_page) = (&mut lists[index], Some(first_page));
            while let Some(page) = next_page.filter(|page| page / WINDOW_PAGES == window) {
                let word = (page % WINDOW_PAGES / 64) as usize;
                words[word] |= 1 << (page % 64);
                used_words[word / 64] |= 1 << (word % 64);
                next_page = list.next();
            }
            heads.extend(next_page.map(|page| Reverse((page, index))));
        }
        for (group, used) in used_words.iter_mut().enumerate() {
            for word in take_bits(used).map(|bit| group * 64 + bit) {
                yield_cpu_if_due();
                for bit in take_bits(&mut words[word]) {
                    builder.push_page(PageId(window * WINDOW_PAGES + (word * 64 + bit) as u64));
                }
            }
        }
    }
    builder.finish()
}

/// Clears `word`, and returns the indexes of the bits that were set, ascending.
fn take_bits(word: &mut u64) -> impl Iterator<Item = usize> + use<> {
    let mut word = std::mem::take(word);
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::page_table::PageTable;
    use super::*;

    #[test]
    fn merges_dense_sparse_and_empty_tables() {
        let random = &mut StdRng::seed_from_u64(1);
        for last_page in [100, 300_000, 390_000_000, u64::MAX] {
            let sets = [0, 1, 40, 3000, 3000].map(|count| -> PageSet {
                let pages = (0..count).map(|_| random.random_range(0..=last_page));
                pages.chain((count == 40).then_some(last_page)).map(PageId).collect()
            });
            let tables = sets.each_ref().map(|set| {
                PageTable::new(Vec::from_iter(set.iter().map(|page| (page.0, 1))).into_iter())
            });
            let merged = merge_pages(tables.iter().map(PageTable::list_pages).collect());
            assert_eq!(merged, sets.iter().flat_map(PageSet::iter).collect());
        }
    }
}
