//! Decides which reads from the device enter the kernel's page cache.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// The history holds about this many reads, which are 512 MiB of whole pages.
const SLOT_COUNT: usize = 1 << 16;

/// A direct-mapped table of the hashes of recent reads. A wrong result costs only time.
pub(super) struct MissHistory(Box<[AtomicU32]>);

impl MissHistory {
    pub fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }

    /// Records a read of `key`, and returns whether it repeats a recent one.
    pub fn record_miss(&self, key: u64) -> bool {
        let hash = key.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let index = (hash >> (u64::BITS - SLOT_COUNT.ilog2())) as usize;
        let tag = (hash >> 16) as u32 | 1;
        self.0[index].swap(tag, Relaxed) == tag
    }
}
