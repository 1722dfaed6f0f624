//! Detects sequential scans among the reads that leave the hit path.
//!
//! A page that was read ahead leaves the hit path once, on its first read, so a scan stays visible
//! here at no cost to hits.

use std::ops::{Range, RangeInclusive};

use porthold_core::PageId;

use crate::hash::hash_to_index;

const SLOT_COUNT: usize = 2048;
/// Consecutive reads after which a scan is suspected, and after which it is certain.
const SUSPECTED_READ_COUNT: u32 = 3;
const CERTAIN_READ_COUNT: u32 = 16;
const MIN_WINDOW_PAGES: u64 = 8;
const MAX_WINDOW_PAGES: u64 = 256;
/// Resident pages that a scan may pass over without being lost.
const MAX_SKIPPED_PAGES: u64 = 64;
/// Acting on a suspicion costs this many observed reads, refunded if the scan becomes certain. So
/// wrong guesses add about 1% to the fetches.
const SUSPICION_COST: u32 = 1600;
const MAX_CREDIT: u32 = 4 * SUSPICION_COST;

#[derive(Clone, Copy, Default)]
struct Scan {
    /// The page at which the scan's next read is expected to leave the hit path.
    next_page: u64,
    read_count: u32,
    page_count: u64,
    /// The end of what has been read ahead, or 0.
    requested_end: u64,
}

/// Scans, direct-mapped by their next page.
pub(crate) struct ScanDetector {
    scans: Vec<Scan>,
    credit: u32,
}

impl ScanDetector {
    pub(crate) fn new() -> Self {
        Self { scans: vec![Scan::default(); SLOT_COUNT], credit: MAX_CREDIT }
    }

    /// Records one read of consecutive `pages`, and, if it continues a scan, returns the pages to read
    /// ahead: at most `window_limit` beyond it.
    pub(crate) fn observe_read(
        &mut self,
        pages: RangeInclusive<u64>,
        window_limit: u64,
        is_hit: impl Fn(PageId) -> bool,
    ) -> Option<Range<u64>> {
        let slot = &mut self.scans[hash_to_index(PageId(*pages.start()), SLOT_COUNT)];
        let mut scan =
            if slot.next_page == *pages.start() { std::mem::take(slot) } else { Scan::default() };
        let end = pages.end().saturating_add(1);
        scan.read_count = scan.read_count.saturating_add(1);
        scan.page_count += end - pages.start();
        scan.next_page = end;
        if scan.read_count > 1 {
            let following = end..end.saturating_add(MAX_SKIPPED_PAGES);
            scan.next_page += following.take_while(|&page| is_hit(PageId(page))).count() as u64;
        }

        let is_confirmed = scan.read_count == CERTAIN_READ_COUNT && scan.requested_end != 0;
        self.credit = (self.credit + if is_confirmed { SUSPICION_COST } else { 1 }).min(MAX_CREDIT);
        let mut is_active = scan.requested_end != 0 || scan.read_count >= CERTAIN_READ_COUNT;
        if !is_active && scan.read_count >= SUSPECTED_READ_COUNT && self.credit >= SUSPICION_COST {
            self.credit -= SUSPICION_COST;
            is_active = true;
        }
        let mut requested = None;
        if is_active {
            let window =
                scan.page_count.clamp(MIN_WINDOW_PAGES, MAX_WINDOW_PAGES).min(window_limit);
            let start = scan.requested_end.max(scan.next_page);
            scan.requested_end = start.max(scan.next_page.saturating_add(window));
            requested = Some(start..scan.requested_end);
        }
        // A second read of a scan's last page looks like a new scan, and must not replace it.
        let slot = &mut self.scans[hash_to_index(PageId(scan.next_page), SLOT_COUNT)];
        if scan.read_count > 1 || slot.next_page != scan.next_page {
            *slot = scan;
        }
        requested
    }
}
