//! Removes many pages from the store, and yields between chunks so that reads continue.
//!
//! A store without some of its pages is still right at its position, so a removal may precede the
//! change that causes it.

use porthold_core::{Change, LogPosition, PageId, PageRange};
use tokio::task::yield_now;

use super::Context;
use crate::store::Candidate;

/// The pages that are looked up between two yields.
const CHUNK_PAGE_COUNT: usize = 1024;
/// A lookup costs about as much as scanning this many slots.
const SLOTS_PER_LOOKUP: usize = 32;

/// The union of some ranges.
struct RangeSet {
    /// The first page of each range in ascending order, and the highest page of it or an earlier range.
    bounds: Vec<(u64, u64)>,
}

impl RangeSet {
    fn new(ranges: &[PageRange]) -> Self {
        let get_bounds = |range: &PageRange| {
            Some((range.first.0, range.first.0.saturating_add(range.count.checked_sub(1)?)))
        };
        let mut bounds = Vec::from_iter(ranges.iter().filter_map(get_bounds));
        bounds.sort_unstable();
        for index in 1..bounds.len() {
            bounds[index].1 = bounds[index].1.max(bounds[index - 1].1);
        }
        Self { bounds }
    }

    fn contains(&self, page: PageId) -> bool {
        let count = self.bounds.partition_point(|&(first, _)| first <= page.0);
        self.bounds[..count].last().is_some_and(|&(_, last)| page.0 <= last)
    }
}

/// As [`Store::advance_position`](crate::store::Store::advance_position), and applies the discards too.
pub(super) async fn advance_store(
    context: &Context,
    mut candidates: Vec<Candidate>,
    changes: &[Change<'_>],
    position: LogPosition,
) {
    let store_lsn = context.lock_store().get_position().lsn;
    let ranges = Vec::from_iter(changes.iter().filter_map(|change| match *change {
        Change::Discard { lsn, range } if lsn > store_lsn => Some(range),
        _ => None,
    }));
    let discarded = RangeSet::new(&ranges);
    candidates.retain(|candidate| !discarded.contains(candidate.image.page));
    remove_ranges(context, &ranges).await;
    context.lock_store().advance_position(candidates, changes, position);
}

pub(super) async fn remove_pages(context: &Context, pages: impl Iterator<Item = PageId>) {
    let mut pages = pages.peekable();
    while pages.peek().is_some() {
        let chunk = Vec::from_iter(pages.by_ref().take(CHUNK_PAGE_COUNT));
        context.lock_store().remove_pages(&chunk);
        if pages.peek().is_some() {
            yield_to_other_tasks(context).await;
        }
    }
}

/// Looks up each page of `ranges`, or scans the slots once if that is cheaper.
pub(super) async fn remove_ranges(context: &Context, ranges: &[PageRange]) {
    let layout = &context.shared.layout;
    let page_count = ranges.iter().map(|range| range.count).fold(0, u64::saturating_add);
    if page_count <= (layout.count_slots() / SLOTS_PER_LOOKUP) as u64 {
        let mut numbers = Vec::new();
        for range in ranges {
            numbers.push(range.first.0..range.first.0.saturating_add(range.count));
        }
        return remove_pages(context, numbers.into_iter().flatten().map(PageId)).await;
    }
    let ranges = RangeSet::new(ranges);
    let mut cost = 0;
    for segment_index in 0..layout.segment_count {
        if cost >= CHUNK_PAGE_COUNT * SLOTS_PER_LOOKUP {
            cost = 0;
            yield_to_other_tasks(context).await;
        }
        let removed_count =
            context.lock_store().remove_pages_if(segment_index, |page| ranges.contains(page));
        cost += layout.segment_slot_count + removed_count * SLOTS_PER_LOOKUP;
    }
}

async fn yield_to_other_tasks(context: &Context) {
    context.lock_store().seal_full_block();
    context.report_change();
    yield_now().await;
}
