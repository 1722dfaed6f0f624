//! Passes a sample of the reads from the hit path to the eviction tuner.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use porthold_core::PageId;

use crate::cache::Shared;
use crate::eviction::Tuner;
use crate::hash::{hash_for_sample, hash_page};

const SLOT_COUNT: usize = 8192;
const DRAIN_INTERVAL: Duration = Duration::from_millis(20);
/// A smaller cache has too few sampled frames to compare policies, and stays on LRU.
const MIN_FRAME_COUNT: usize = 1024;
const SMALL_CACHE_INTERVAL: Duration = Duration::from_secs(1);

/// The sampled pages read since the last drain, direct-mapped. Only the first read of a slot writes
/// to it, so a hot page causes no contention. A collision loses a sample.
pub(crate) struct ReadSample {
    mask: AtomicU64,
    /// Each holds the complement of a page number, or 0.
    slots: Box<[AtomicU64; SLOT_COUNT]>,
}

impl ReadSample {
    pub(crate) fn new() -> Self {
        Self { mask: u64::MAX.into(), slots: Box::new([const { AtomicU64::new(0) }; SLOT_COUNT]) }
    }

    #[inline(always)]
    pub(crate) fn record_read(&self, page: PageId) {
        if hash_for_sample(page) & self.mask.load(Relaxed) == 0 {
            let slot = &self.slots[(hash_page(page) >> (64 - SLOT_COUNT.ilog2())) as usize];
            if slot.load(Relaxed) == 0 {
                slot.store(!page.0, Relaxed);
            }
        }
    }

    fn drain(&self) -> impl Iterator<Item = PageId> {
        self.slots
            .iter()
            .filter(|slot| slot.load(Relaxed) != 0)
            .map(|slot| PageId(!slot.swap(0, Relaxed)))
    }
}

/// Tunes the eviction policy and estimates miss ratios until the cache is dropped.
pub(crate) fn spawn_tuner(shared: &Arc<Shared>) {
    shared.runtime.spawn(run_tuner(Arc::downgrade(shared)));
}

async fn run_tuner(shared: Weak<Shared>) {
    let mut current: Option<(usize, Tuner)> = None;
    while let Some(shared) = shared.upgrade() {
        let frame_count = shared.frames.get_frame_limit() as usize;
        current.take_if(|(tuned_count, _)| *tuned_count != frame_count);
        if frame_count >= MIN_FRAME_COUNT {
            let (_, tuner) = current.get_or_insert_with(|| (frame_count, Tuner::new(frame_count)));
            shared.sample.mask.store(tuner.get_sample_interval() as u64 - 1, Relaxed);
            shared.sample.drain().for_each(|page| tuner.record_read(page));
            shared.metrics.add_estimated_misses(tuner.take_estimated_misses());
            shared.state.lock().pool.set_frequency_weight(tuner.get_weight());
        }
        drop(shared);
        tokio::time::sleep(if current.is_some() { DRAIN_INTERVAL } else { SMALL_CACHE_INTERVAL })
            .await;
    }
}
