//! Divides a replica's hot pages among the replicas that may take them over. No I/O.

use std::collections::BTreeMap;

use porthold_core::PageId;
use porthold_routing::ownership::EXTENT_PAGE_COUNT;

use crate::peers::membership::{Member, View};

/// Each page is listed for this many successors. If a third of a large fleet dies, 96% of its pages
/// still have one.
const SUCCESSOR_COUNT: usize = 3;

/// Returns a list for each other owner in `view`, by index. Each keeps the order of `pages`, and has
/// those that this replica owns or is handing over, and for which that owner is a successor.
pub(super) fn partition_pages(view: &View, pages: &[PageId]) -> BTreeMap<usize, Vec<PageId>> {
    let mut lists = BTreeMap::from_iter(view.list_other_owners().map(|it| (it.index, Vec::new())));
    let is_local = |owner: Option<&Member>| owner.is_some_and(|member| member.is_local);
    let mut successor_indexes = Vec::new();
    let is_same_extent =
        |a: &PageId, b: &PageId| a.0 / EXTENT_PAGE_COUNT == b.0 / EXTENT_PAGE_COUNT;
    for run in pages.chunk_by(is_same_extent) {
        let page = run[0];
        if !is_local(view.find_owner(page)) && !is_local(view.previous.find_owner(page)) {
            continue;
        }
        successor_indexes.clear();
        while successor_indexes.len() < SUCCESSOR_COUNT.min(lists.len()) {
            let is_eligible = |it: &Member| !it.is_local && !successor_indexes.contains(&it.index);
            let successor = view.current.find_first(page, is_eligible).expect("an owner is left");
            successor_indexes.push(successor.index);
            lists.entry(successor.index).or_default().extend(run);
        }
    }
    lists
}

/// Returns the pages of `lists` that `is_selected`, the first of each list first. So the hottest come
/// first, and the reads are spread over the previous owners.
pub(super) fn interleave_lists(
    lists: Vec<Vec<PageId>>,
    is_selected: impl Fn(&PageId) -> bool,
) -> Vec<PageId> {
    /// A batch of this many pages goes to one previous owner.
    const RUN_LENGTH: usize = 16;
    let mut lists =
        Vec::from_iter(lists.into_iter().map(|list| list.into_iter().filter(&is_selected)));
    let mut pages = Vec::new();
    while !lists.is_empty() {
        lists.retain_mut(|list| {
            let start = pages.len();
            pages.extend(list.take(RUN_LENGTH));
            pages.len() == start + RUN_LENGTH
        });
    }
    pages
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::membership::MemberState::{self, Absent, Draining, Ready, Warming};
    use crate::peers::membership::create_view;

    /// Returns the pages that `replica-0` owns in `old_states`, and loses in `new_states` to an owner
    /// that its lists in `listing_states` do not give them to. Also returns the count of those lost.
    fn find_unlisted_pages(
        old_states: &[MemberState],
        listing_states: &[MemberState],
        new_states: &[MemberState],
    ) -> (Vec<PageId>, usize) {
        let pages = Vec::from_iter((0..4000).map(|number| PageId(number * 40)));
        let lists = partition_pages(&create_view(listing_states), &pages);
        let old_view = create_view(old_states);
        let new_view = create_view(new_states);
        let is_old_page = |page: &PageId| old_view.find_owner(*page).unwrap().is_local;
        assert!(lists.values().all(|list| list.is_sorted() && list.iter().all(is_old_page)));
        let mut lost_pages = Vec::from_iter(pages.into_iter().filter(is_old_page));
        lost_pages.retain(|&page| !new_view.find_owner(page).unwrap().is_local);
        let lost_count = lost_pages.len();
        lost_pages
            .retain(|&page| !lists[&new_view.find_owner(page).unwrap().index].contains(&page));
        (lost_pages, lost_count)
    }

    #[test]
    fn lists_each_owned_page_for_its_next_owner_and_lists_no_other_page() {
        let ready = [Ready; 6];
        let draining = [Draining, Ready, Draining, Ready, Ready, Ready];
        let three_dead = [Absent, Ready, Absent, Ready, Absent, Ready];
        let two_new = [Ready, Ready, Ready, Ready, Ready, Ready, Warming, Warming];
        let cases: [(&[_], &[_]); 3] =
            [(&draining, &draining), (&ready, &three_dead), (&two_new, &two_new)];
        for (listing_states, new_states) in cases {
            let (unlisted_pages, lost_count) =
                find_unlisted_pages(&ready, listing_states, new_states);
            assert_eq!(unlisted_pages, [], "{new_states:?}");
            assert!(lost_count > 100, "lost_count={lost_count} in {new_states:?}");
        }
    }

    #[test]
    fn interleaves_the_selected_pages_of_lists_of_different_lengths() {
        let lists = [0..80, 100..104, 200..232].map(|range| range.map(PageId).collect());
        let pages = interleave_lists(lists.into(), |page| page.0 % 2 == 0);
        let expected = (0..32).chain(100..104).chain(200..232).chain(32..80).step_by(2);
        assert_eq!(pages, Vec::from_iter(expected.map(PageId)));
    }
}
