use super::*;

fn create_set(pages: std::ops::Range<u64>) -> PageSet {
    pages.map(PageId).collect()
}

#[test]
fn bound_is_the_end_of_the_newest_set_above_the_floor() {
    let mut list = PageSetList::new(5000);
    for (lsn, pages) in [(30, 0..1), (20, 0..2), (10, 0..3)] {
        list.try_push(Lsn(lsn), create_set(pages)).unwrap();
    }
    let get_bounds = |floor| [0, 1, 2, 3].map(|page| list.get_bound(PageId(page), Lsn(floor)).0);
    assert_eq!((get_bounds(0), get_bounds(15)), ([30, 20, 10, 0], [30, 20, 15, 15]));
}

#[test]
fn stays_within_its_budget_and_frees_applied_sets() {
    let mut list = PageSetList::new(create_set(0..1000).count_memory_bytes() * 5 / 2);
    list.try_push(Lsn(30), create_set(0..1000)).unwrap();
    list.try_push(Lsn(20), create_set(0..1001)).unwrap();
    list.try_push(Lsn(10), create_set(0..1000)).unwrap_err();
    list.drop_through(Lsn(29));
    assert_eq!([999, 1000].map(|page| list.get_bound(PageId(page), Lsn(0))), [Lsn(30), Lsn(0)]);
    list.try_push(Lsn(10), create_set(0..1000)).unwrap();
}

#[test]
fn pages_above_a_truncated_set_count_as_changed() {
    let mut list = PageSetList::new(5000);
    list.push_lowest_pages(Lsn(20), [2, 4].map(PageId).into_iter().collect());
    let bounds = [1, 2, 3, 4, 5, u64::MAX].map(|page| list.get_bound(PageId(page), Lsn(7)).0);
    assert_eq!(bounds, [7, 20, 7, 20, 20, 20]);
}

#[test]
fn keeps_only_a_few_small_sets() {
    let mut list = PageSetList::new(1 << 16);
    let is_kept = |lsn: &u64| list.try_push(Lsn(*lsn), create_set(0..2)).is_ok();
    assert_eq!((10..100).rev().filter(is_kept).count(), MAX_SMALL_SET_COUNT);
    list.try_push(Lsn(9), create_set(0..10_000)).unwrap();
}
