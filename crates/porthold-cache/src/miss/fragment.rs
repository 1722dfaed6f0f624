//! Decides whether a commit's miss fetches its whole page, to cache it, or only the bytes that it
//! reads. A whole page costs the network as much as about 50 fragments. See `journal/design/partial-fetches.md`.

use porthold_core::PageId;
use tokio::time::Instant;

const MIN_SLOT_COUNT: u64 = 1 << 12;
const MAX_SLOT_COUNT: u64 = 1 << 19;
/// A page with this many recent misses is fetched whole, whatever the budget.
const HOT_MISS_COUNT: u16 = 4;
/// The same while fetches are congested. By then its fragments have cost nearly as much as the page.
const CONGESTED_HOT_MISS_COUNT: u16 = 1 << COUNT_BITS;
const COUNT_BITS: u32 = 5;
/// The budget saves up this much of its rate.
const BURST_SECONDS: f64 = 4.0;

pub(crate) struct FragmentPolicy {
    /// A page's hash and its earlier misses, up to 31. Allocated by the first miss.
    slots: Vec<u16>,
    /// There is about one slot for each frame, so a page is forgotten when the cache would have evicted
    /// it. With more, pages that recur too slowly to stay cached would all be fetched whole.
    slot_bits: u32,
    /// The budget of whole fetches.
    rate: f64,
    tokens: f64,
    refilled_at: Instant,
    /// One page that is being fetched whole, and since when.
    pub(crate) probe: Option<(PageId, Instant)>,
}

impl FragmentPolicy {
    pub(crate) fn new(whole_fetches_per_second: u32, frame_count: u64) -> Self {
        let rate = f64::from(whole_fetches_per_second);
        Self {
            slots: Vec::new(),
            slot_bits: frame_count.clamp(MIN_SLOT_COUNT, MAX_SLOT_COUNT).ilog2(),
            rate,
            tokens: rate * BURST_SECONDS,
            refilled_at: Instant::now(),
            probe: None,
        }
    }

    /// Records a miss on `page`, and returns whether a fragment should serve it. While fetches are
    /// congested, the budget is kept empty.
    pub(crate) fn choose_fragment(
        &mut self,
        page: PageId,
        is_congested: bool,
        now: Instant,
    ) -> bool {
        let max_tokens = self.rate * BURST_SECONDS;
        self.tokens =
            max_tokens.min(self.tokens + (now - self.refilled_at).as_secs_f64() * self.rate);
        self.refilled_at = self.refilled_at.max(now);
        if is_congested {
            self.tokens = 0.0;
        }
        // A first miss leaves half of the budget to pages that have shown reuse.
        let is_whole = match self.count_miss(page) {
            miss_count if is_congested => miss_count >= CONGESTED_HOT_MISS_COUNT,
            1 => self.tokens >= max_tokens / 2.0 + 1.0,
            HOT_MISS_COUNT.. => true,
            _ => self.tokens >= 1.0,
        };
        self.tokens = (self.tokens - f64::from(u8::from(is_whole))).max(0.0);
        self.probe = self.probe.or(is_whole.then_some((page, now)));
        !is_whole
    }

    /// Returns the recent misses on `page`, with this one.
    fn count_miss(&mut self, page: PageId) -> u16 {
        if self.slots.is_empty() {
            self.slots = vec![0; 1 << self.slot_bits];
        }
        let hash = (page.0 ^ page.0 >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let slot = &mut self.slots[(hash >> (64 - self.slot_bits)) as usize];
        let tag = (hash >> 29) as u16 >> COUNT_BITS;
        let miss_count =
            1 + if *slot >> COUNT_BITS == tag { *slot % CONGESTED_HOT_MISS_COUNT } else { 0 };
        // The count wraps, so that a whole fetch that fails is not repeated by each later miss.
        *slot = tag << COUNT_BITS | (miss_count % CONGESTED_HOT_MISS_COUNT);
        miss_count
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn fetches_no_whole_page_that_the_cache_would_evict_before_its_next_use() {
        let mut policy = FragmentPolicy::new(0, 16_384);
        let now = Instant::now();
        let mut count_whole = |pages: std::ops::Range<u64>| {
            pages.filter(|page| !policy.choose_fragment(PageId(24 * page), false, now)).count()
        };
        assert_eq!([(); 6].map(|()| count_whole(0..120_000)), [0; 6]);
        let [.., hot_count] = [(); 4].map(|()| count_whole(0..1000));
        assert!(hot_count > 950, "hot_count={hot_count}");
    }

    #[test]
    fn spends_its_budget_on_any_page_and_more_only_on_hot_ones() {
        let (mut policy, start) = (FragmentPolicy::new(500, 1 << 19), Instant::now());
        let mut count_whole = |pages: std::ops::Range<u64>, second| {
            let now = start + Duration::from_secs(second);
            pages.filter(|page| !policy.choose_fragment(PageId(24 * page), false, now)).count()
        };
        assert_eq!(count_whole(0..1000, 0), 1000);
        assert_eq!(count_whole(1000..11_000, 0), 0);
        assert_eq!(count_whole(1000..11_000, 0), 1000);
        assert_eq!(count_whole(1000..11_000, 1), 500);
        assert!(count_whole(1000..11_000, 1) > 9500);
        assert_eq!(count_whole(20_000..1_000_000, 1), 0);
    }
}
