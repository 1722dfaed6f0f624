use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

fn draw_pages(random: &mut SmallRng, count: usize, last_page: u64) -> Vec<PageId> {
    let mut pages = Vec::from_iter((0..count).map(|_| PageId(random.random_range(0..=last_page))));
    pages.sort_unstable();
    pages.dedup();
    pages
}

#[test]
fn bound_is_never_too_low_and_is_exact_for_dense_page_numbers() {
    let random = &mut SmallRng::seed_from_u64(1);
    for last_page in [0, 40, 100_000, 390_000_000, 1 << 40, u64::MAX] {
        for count in [1, 50, 20_000] {
            let sets = [30, 20, 10].map(|lsn| (Lsn(lsn), draw_pages(random, count, last_page)));
            let mut list = PageSetList::new(0);
            list.free_bytes = usize::MAX;
            for (lsn, pages) in &sets {
                assert!(list.try_push(*lsn, PageSet::new(pages).unwrap()));
            }
            let members = sets.iter().flat_map(|(_, pages)| pages);
            for page in members.flat_map(|page| [0, 1, 1 << 16].map(|bit| PageId(page.0 ^ bit))) {
                let newest = sets.iter().find(|(_, pages)| pages.binary_search(&page).is_ok());
                let expected = newest.map_or(Lsn(0), |(lsn, _)| *lsn).max(Lsn(15));
                let bound = list.get_bound(page, Lsn(15));
                assert!(bound == expected || (bound > expected && last_page >= 1 << 29), "{page}");
            }
        }
    }
}

#[test]
fn refuses_unsorted_pages() {
    assert!(PageSet::new(&[PageId(9), PageId(2), PageId(10)]).is_none());
}

#[test]
fn stays_within_its_budget_and_frees_applied_sets() {
    let create_set = |count| PageSet::new(&Vec::from_iter((0..count).map(PageId))).unwrap();
    let mut list = PageSetList::new(5000);
    assert!(!list.try_push(Lsn(40), create_set(2)));
    assert!(list.try_push(Lsn(30), create_set(1000)) && list.try_push(Lsn(20), create_set(1001)));
    assert!(!list.try_push(Lsn(10), create_set(1000)));
    list.drop_through(Lsn(29));
    assert_eq!([999, 1000].map(|page| list.get_bound(PageId(page), Lsn(0))), [Lsn(30), Lsn(0)]);
    assert!(list.try_push(Lsn(10), create_set(1000)));
}
