//! The task that tunes the eviction policy and estimates miss ratios.

use std::sync::Weak;
use std::time::Duration;

use crate::eviction::Tuner;
use crate::inner::CacheInner;

const DRAIN_INTERVAL: Duration = Duration::from_millis(20);
/// A smaller cache has too few sampled frames to compare policies, and stays on LRU.
const MIN_FRAME_COUNT: usize = 1024;
const SMALL_CACHE_INTERVAL: Duration = Duration::from_secs(1);

/// Runs until `cache` is dropped.
pub(crate) async fn run_tuner(cache: Weak<CacheInner>) {
    let mut current: Option<(usize, Tuner)> = None;
    while let Some(cache) = cache.upgrade() {
        let frame_count = cache.context.frames.get_frame_limit() as usize;
        current.take_if(|(tuned_count, _)| *tuned_count != frame_count);
        if frame_count >= MIN_FRAME_COUNT {
            let (_, tuner) = current.get_or_insert_with(|| {
                let copy_filter = cache.context.copy_sources.create_copy_filter();
                (frame_count, Tuner::new(frame_count).with_copy_filter(copy_filter))
            });
            cache.sample.set_interval(tuner.get_sample_interval());
            cache.sample.drain().for_each(|page| tuner.record_read(page));
            let frames = &cache.context.frames;
            if let Some(hints) = frames.find_used_hints() {
                let mask = tuner.get_sample_interval() as u64 - 1;
                // Storing an unchanged mask would still invalidate a cache line that every hit reads.
                if frames.control.sample_mask.get() != mask {
                    frames.control.sample_mask.set(mask);
                }
                hints.reads.sample.drain().for_each(|page| tuner.record_read(page));
            }
            cache.context.metrics.add_estimated_misses(tuner.take_estimated_misses());
            cache.state.lock().pool.set_frequency_weight(tuner.get_weight());
        }
        drop(cache);
        let interval = if current.is_some() { DRAIN_INTERVAL } else { SMALL_CACHE_INTERVAL };
        tokio::time::sleep(interval).await;
    }
}
