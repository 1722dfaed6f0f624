//! The owner function's published values, balance and stability.

use porthold_core::PageId;
use porthold_routing::ownership::{EXTENT_PAGE_COUNT, Ownership};

const SPECIFICATION: &str = include_str!("../../../../docs/reference/owner-function.md");

pub fn list_names(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("replica-{index}")).collect()
}

pub fn get_first_page(extent: u64) -> PageId {
    PageId(extent * EXTENT_PAGE_COUNT)
}

/// `tests/clients/test_page_owner.py` checks the same table against `examples/page_owner.py`.
#[test]
fn ranks_match_the_published_test_vectors() {
    let (_, section) = SPECIFICATION.split_once("## Test vectors").unwrap();
    let rows = Vec::from_iter(section.lines().filter(|line| line.starts_with('|')).skip(2));
    assert_eq!(rows.len(), 9);
    for row in rows {
        let cells = Vec::from_iter(row.split('|').map(|cell| cell.trim().trim_matches('`')));
        let page = PageId(cells[1].parse().unwrap());
        let prefix = cells[2];
        let names = (0..cells[3].parse().unwrap()).map(|index: usize| format!("{prefix}{index}"));
        let expected_indexes = Vec::from_iter(cells[4].split(", ").map(|it| it.parse().unwrap()));

        let ranking = Ownership::new(names).rank_members(page, |_| true);

        assert_eq!(ranking[..5], expected_indexes as Vec<usize>, "{row}");
    }
}

#[test]
fn owner_is_the_first_eligible_member_in_rank_in_any_order_of_names() {
    let names = list_names(12);
    let ownership = Ownership::new(&names);
    let reversed = Ownership::new(names.iter().rev());
    for extent in 0..4096 {
        let page = PageId(extent * EXTENT_PAGE_COUNT + extent % EXTENT_PAGE_COUNT);
        let is_eligible = |index: usize| extent >> index & 1 == 1;
        let mut ranking = ownership.rank_members(get_first_page(extent), |_| true);
        ranking.retain(|&index| is_eligible(index));
        assert_eq!(ownership.rank_members(page, is_eligible), ranking);
        assert_eq!(ownership.find_owner(page, is_eligible), ranking.first().copied());
        let reversed_index = reversed.find_owner(page, |index| is_eligible(11 - index));
        assert_eq!(reversed_index.map(|index| 11 - index), ranking.first().copied());
    }
}

#[test]
fn extents_and_those_of_a_lost_member_are_divided_evenly() {
    for (member_count, mean_count) in [(2, 4000), (8, 8000), (200, 500)] {
        let ownership = Ownership::new(list_names(member_count));
        let mut owned_counts = vec![0; member_count];
        let mut inherited_counts = vec![0; member_count];
        for page in (0..mean_count * member_count as u64).map(get_first_page) {
            let owner_index = ownership.find_owner(page, |_| true).unwrap();
            owned_counts[owner_index] += 1;
            if owner_index == 0 {
                inherited_counts[ownership.find_owner(page, |index| index != 0).unwrap()] += 1;
            }
        }
        for counts in [&owned_counts[..], &inherited_counts[1..]] {
            let mean = counts.iter().sum::<u32>() as f64 / counts.len() as f64;
            let is_near_mean = |&count: &u32| (f64::from(count) - mean).abs() < 5.0 * mean.sqrt();
            assert!(counts.iter().all(is_near_mean), "{counts:?}");
        }
    }
}
