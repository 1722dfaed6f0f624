//! Passes a sample of the reads from the hit path to the eviction tuner.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::PageId;

use crate::hash::{hash_for_sample, hash_page};

const SLOT_COUNT: usize = 8192;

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

    /// Samples one page in `interval`, a power of two.
    pub(crate) fn set_interval(&self, interval: usize) {
        self.mask.store(interval as u64 - 1, Relaxed);
    }

    pub(crate) fn drain(&self) -> impl Iterator<Item = PageId> {
        self.slots
            .iter()
            .filter(|slot| slot.load(Relaxed) != 0)
            .map(|slot| PageId(!slot.swap(0, Relaxed)))
    }
}
