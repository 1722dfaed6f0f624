//! Runs scaled-down shadow caches on the reads of a fixed sample of the pages.

use porthold_core::PageId;

use super::policy::{CopyFilter, WEIGHT_COUNT};
use super::shadow::ShadowCache;

/// Sizes, relative to the cache's, whose misses are estimated.
pub(crate) const SIZE_FACTORS: [f64; 4] = [0.25, 0.5, 2.0, 4.0];
/// A shadow of the cache's own size has about this many frames, within the limits of the sample.
const SHADOW_FRAME_COUNT: usize = 2048;
const MIN_SAMPLE_INTERVAL: usize = 16;
/// The memory of the comparison between weights, in misses for each frame.
const MEMORY_TURNOVERS: f64 = 8.0;
/// A weight must save this share of the misses to be chosen over a lower one.
const MIN_GAIN: f64 = 0.015;
/// The time that a miss of a copy takes, relative to any other.
const COPY_MISS_COST: f64 = 0.125;

pub(crate) struct Tuner {
    sample_interval: usize,
    /// One shadow for each weight, with its decayed count of misses.
    candidates: [(ShadowCache, f64); WEIGHT_COUNT],
    decay: f64,
    weight: usize,
    /// One shadow for each of `SIZE_FACTORS`, with its count of misses.
    resized: [(ShadowCache, u64); SIZE_FACTORS.len()],
}

impl Tuner {
    pub(crate) fn new(frame_count: usize) -> Self {
        let sample_interval =
            (frame_count / SHADOW_FRAME_COUNT).next_power_of_two().max(MIN_SAMPLE_INTERVAL);
        let capacity = (frame_count / sample_interval).max(1);
        Self {
            sample_interval,
            candidates: std::array::from_fn(|weight| (ShadowCache::new(capacity, weight), 0.0)),
            decay: 1.0 - 1.0 / (MEMORY_TURNOVERS * capacity as f64),
            weight: 0,
            resized: SIZE_FACTORS
                .map(|factor| (ShadowCache::new((capacity as f64 * factor) as usize, 0), 0)),
        }
    }

    /// Makes the shadows evict as a cache with `copy_filter` does.
    pub(crate) fn with_copy_filter(mut self, copy_filter: Option<CopyFilter>) -> Self {
        let candidates = self.candidates.iter_mut().map(|(shadow, _)| shadow);
        for shadow in candidates.chain(self.resized.iter_mut().map(|(shadow, _)| shadow)) {
            shadow.policy.copy_filter = copy_filter.clone();
        }
        self
    }

    /// Returns the power of two of which one page is in the sample.
    pub(crate) fn get_sample_interval(&self) -> usize {
        self.sample_interval
    }

    /// Returns the weight of frequency that has recently missed least.
    pub(crate) fn get_weight(&self) -> usize {
        self.weight
    }

    /// Returns the estimated misses at each of `SIZE_FACTORS` since the last call.
    pub(crate) fn take_estimated_misses(&mut self) -> [u64; SIZE_FACTORS.len()] {
        self.resized
            .each_mut()
            .map(|shadow| std::mem::take(&mut shadow.1) * self.sample_interval as u64)
    }

    /// Records a read of a page in the sample.
    pub(crate) fn record_read(&mut self, page: PageId) {
        for (shadow, miss_count) in &mut self.resized {
            shadow.policy.weight = self.weight;
            *miss_count += u64::from(!shadow.read_page(page));
        }
        let is_hit = self.candidates.each_mut().map(|(shadow, _)| shadow.read_page(page));
        if is_hit.contains(&false) {
            let is_copy = self.candidates[0].0.policy.is_copy(page);
            let miss_cost = if is_copy { COPY_MISS_COST } else { 1.0 };
            for ((_, score), is_hit) in self.candidates.iter_mut().zip(is_hit) {
                *score = *score * self.decay + miss_cost * f64::from(!is_hit);
            }
            let get_cost =
                |weight: usize| self.candidates[weight].1 * (1.0 + MIN_GAIN * weight as f64);
            self.weight = (0..WEIGHT_COUNT)
                .min_by(|&left, &right| get_cost(left).total_cmp(&get_cost(right)))
                .unwrap_or(0);
        }
    }
}
