//! Passes a sample of the reads from the hit path to the eviction tuner.
#![allow(unsafe_code)]

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::PageId;

use crate::hash::{hash_for_sample, hash_page};
use crate::memory::Atomics;

const SLOT_COUNT: usize = 8192;

/// The sampled pages read since the last drain, direct-mapped. Only the first read of a slot writes
/// to it, so a hot page causes no contention. A collision loses a sample.
///
/// Each slot holds the complement of a page number, or 0.
#[repr(transparent)]
pub(crate) struct SampleSlots([AtomicU64; SLOT_COUNT]);

// SAFETY: it is an array of atomic integers.
unsafe impl Atomics for SampleSlots {}

impl SampleSlots {
    /// Records a read of `page`, if its hash has none of the bits of `mask`.
    #[inline(always)]
    pub(crate) fn record_read(&self, page: PageId, mask: u64) {
        if hash_for_sample(page) & mask == 0 {
            let slot = &self.0[(hash_page(page) >> (64 - SLOT_COUNT.ilog2())) as usize];
            if slot.load(Relaxed) == 0 {
                slot.store(!page.0, Relaxed);
            }
        }
    }

    pub(crate) fn drain(&self) -> impl Iterator<Item = PageId> {
        let used_slots = self.0.iter().filter(|slot| slot.load(Relaxed) != 0);
        used_slots.map(|slot| PageId(!slot.swap(0, Relaxed)))
    }
}

/// What attached readers report of their hits.
#[repr(C)]
pub(crate) struct AttachedReads {
    pub(crate) sample: SampleSlots,
    /// The hits that the owner has yet to count.
    pub(crate) hit_count: AtomicU64,
}

// SAFETY: it consists of atomic integers.
unsafe impl Atomics for AttachedReads {}

/// The sample of this process's own reads.
pub(crate) struct ReadSample {
    mask: AtomicU64,
    slots: Box<SampleSlots>,
}

impl ReadSample {
    pub(crate) fn new() -> Self {
        let slots = Box::new(SampleSlots([const { AtomicU64::new(0) }; SLOT_COUNT]));
        Self { mask: u64::MAX.into(), slots }
    }

    #[inline(always)]
    pub(crate) fn record_read(&self, page: PageId) {
        self.slots.record_read(page, self.mask.load(Relaxed));
    }

    /// Samples one page in `interval`, a power of two.
    pub(crate) fn set_interval(&self, interval: usize) {
        self.mask.store(interval as u64 - 1, Relaxed);
    }

    pub(crate) fn drain(&self) -> impl Iterator<Item = PageId> {
        self.slots.drain()
    }
}
