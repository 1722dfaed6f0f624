//! Reads ahead of a scan that goes backwards, as `ORDER BY ... DESC` and `PRAGMA integrity_check`
//! do. The cache itself detects only forward scans.

use std::ops::Range;

/// Misses in descending order after which a scan is assumed.
const MIN_MISS_COUNT: u32 = 3;
/// A miss this far below the requested pages still continues the scan.
const MAX_GAP_PAGES: u64 = 4;
/// Consecutive misses elsewhere that a scan survives, such as on the B-tree's interior pages.
const MAX_UNRELATED_COUNT: u32 = 4;
const MAX_WINDOW_PAGES: u64 = 256;

#[derive(Clone, Copy, Default)]
pub(crate) struct BackwardScan {
    last_page: u64,
    /// The lowest page that was read or requested.
    requested_start: u64,
    miss_count: u32,
    unrelated_count: u32,
}

impl BackwardScan {
    /// Records a miss, and returns the pages to prefetch: at most `window_limit` below it.
    pub fn observe_miss(&mut self, page: u64, window_limit: u64) -> Range<u64> {
        let expected = self.requested_start.saturating_sub(MAX_GAP_PAGES)..self.last_page;
        if !expected.contains(&page) {
            self.unrelated_count += 1;
            if self.miss_count < MIN_MISS_COUNT || self.unrelated_count > MAX_UNRELATED_COUNT {
                *self = Self {
                    last_page: page,
                    requested_start: page,
                    miss_count: 1,
                    unrelated_count: 0,
                };
            }
            return 0..0;
        }
        (self.last_page, self.unrelated_count) = (page, 0);
        self.miss_count = self.miss_count.saturating_add(1);
        let window = match self.miss_count {
            ..MIN_MISS_COUNT => 0,
            count => 2_u64.saturating_pow(count).min(MAX_WINDOW_PAGES).min(window_limit),
        };
        let end = self.requested_start.min(page);
        self.requested_start = end.min(page.saturating_sub(window));
        self.requested_start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_each_page_of_a_scan_once_and_nothing_else() {
        let mut scan = BackwardScan::default();
        let mut observe = |pages: &[u64]| -> Vec<u64> {
            pages.iter().flat_map(|&page| scan.observe_miss(page, 10).rev()).collect()
        };
        assert_eq!(observe(&[7, 900, 8, 9, 10, 500, 100, 99]), [0_u64; 0]);
        assert_eq!(
            observe(&[98, 97, 5_000, 86]),
            [97, 96, 95, 94, 93, 92, 91, 90, 89, 88, 87, 85, 84, 83, 82, 81, 80, 79, 78, 77, 76]
        );
    }
}
