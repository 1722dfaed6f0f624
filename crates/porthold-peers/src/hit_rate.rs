//! Decides whether a server hits often enough to be worth asking.
//!
//! Its real hit rate cannot decide alone: a bypassed server gets no reads, so it would never learn the pages
//! that its peers need. They keep sending the reads of a fixed sample of the pages, and a table of page
//! numbers, scaled to that sample, predicts the hit rate that all reads would have.

use porthold_core::PageId;

/// One of this many groups of pages is in the sample.
const SAMPLE_INTERVAL: u64 = 64;
/// Adjacent pages are read together, so they are sampled together.
const GROUP_PAGE_COUNT: u64 = 8;
/// A peer read takes about an eighth of the time of a fetch, and adds a third to a miss's CPU time.
const MIN_HIT_RATE: f64 = 0.2;
/// A bypassed server is asked again once it predicts this hit rate.
const RESUME_HIT_RATE: f64 = 0.25;
/// The weight of one read in the moving averages.
const READ_WEIGHT: f64 = 1.0 / 1024.0;
/// A frame counts as at most this many reads, so that a report's wide reads do not outweigh many small queries.
const MAX_FRAME_READS: u32 = 8;

/// Multiplies by the 64-bit golden ratio, which spreads consecutive and evenly spaced values.
fn hash_to_index(value: u64, length: u64) -> u64 {
    let hash = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = (hash ^ (hash >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((u128::from(hash) * u128::from(length)) >> 64) as u64
}

/// Returns whether `page` is read from its owner even if that rarely hits.
pub(crate) fn is_sampled(page: PageId) -> bool {
    hash_to_index(!(page.0 / GROUP_PAGE_COUNT), SAMPLE_INTERVAL) == 0
}

/// The moving average of a hit rate.
struct FrameAverage(f64);

impl FrameAverage {
    fn add_frame(&mut self, hits: impl Iterator<Item = bool>) {
        let mut read_count = 0;
        let mut hit_count = 0;
        for is_hit in hits {
            read_count += 1;
            hit_count += u32::from(is_hit);
        }
        if read_count > 0 {
            let weight = READ_WEIGHT * f64::from(read_count.min(MAX_FRAME_READS));
            self.0 += weight * (f64::from(hit_count) / f64::from(read_count) - self.0);
        }
    }
}

/// A frame of the simulated cache.
#[derive(Clone, Copy, Default)]
struct Slot {
    page: Option<PageId>,
    /// Set by a hit. The page then survives one miss, such as that of a page that is read only once.
    is_referenced: bool,
}

impl Slot {
    /// Returns whether a read of `page` is a hit.
    fn read_page(&mut self, page: PageId) -> bool {
        let is_hit = self.page == Some(page);
        if !self.is_referenced {
            self.page = Some(page);
        }
        self.is_referenced = is_hit;
        is_hit
    }
}

pub(crate) struct HitRate {
    /// The simulated cache, which is direct-mapped.
    slots: Vec<Slot>,
    miss_count: usize,
    predicted: FrameAverage,
    actual: FrameAverage,
    rarely_hits: bool,
}

impl HitRate {
    /// Creates the estimate for a cache of `frame_count` pages.
    pub fn new(frame_count: u64) -> Self {
        Self {
            slots: vec![Slot::default(); frame_count.div_ceil(SAMPLE_INTERVAL).max(1) as usize],
            miss_count: 0,
            predicted: FrameAverage(RESUME_HIT_RATE),
            actual: FrameAverage(RESUME_HIT_RATE),
            rarely_hits: false,
        }
    }

    pub fn rarely_hits(&self) -> bool {
        self.rarely_hits
    }

    /// Records the `reads` of one frame, each with whether it was a hit.
    pub fn record_frame(&mut self, reads: &[(PageId, bool)]) {
        self.actual.add_frame(reads.iter().map(|&(_, is_hit)| is_hit));
        let length = self.slots.len();
        let sampled_reads = reads.iter().filter(|&&(page, _)| is_sampled(page));
        self.predicted.add_frame(sampled_reads.map(|&(page, _)| {
            let index = hash_to_index(page.0, length as u64) as usize;
            let is_hit = self.slots[index].read_page(page);
            self.miss_count += usize::from(!is_hit);
            is_hit
        }));
        if self.rarely_hits {
            self.rarely_hits = self.predicted.0 < RESUME_HIT_RATE;
        } else {
            // Every cache misses until it has been filled once, and beside reports it then still improves.
            let min_hit_rate = match self.miss_count / length {
                0 => 0.0,
                1 => MIN_HIT_RATE / 2.0,
                _ => MIN_HIT_RATE,
            };
            self.rarely_hits = self.predicted.0.max(self.actual.0) < min_hit_rate;
        }
    }
}
