//! Divides a cache's memory among the images, their metadata and the undo log.

use super::shared_file::MAX_FRAME_COUNT;
use crate::frames::{BUCKETS_PER_FRAME, MAX_UNDO_BYTES};

/// The undo log takes at most this fraction of the capacity.
const UNDO_DIVISOR: u64 = 16;
/// What a frame takes besides its image: 64 bytes of header, 32 of hash buckets, 4 of usage hint, 24 in
/// the eviction policy, and the rest for the lists of its page that are being saved, sent or searched.
const METADATA_BYTES_PER_FRAME: u64 = 192;
/// This much metadata counts as the process's fixed overhead.
const UNCHARGED_METADATA_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    pub(super) total_bytes: u64,
    /// Zero or a power of two.
    pub(super) undo_bytes: u64,
    pub(crate) frame_count: u32,
}

impl Capacity {
    pub(crate) fn new(total_bytes: u64, page_size: usize) -> Self {
        let undo_budget = (total_bytes / UNDO_DIVISOR).min(MAX_UNDO_BYTES);
        let undo_bytes = undo_budget.checked_ilog2().map_or(0, |exponent| 1 << exponent);
        let (frame_bytes, page_size) = (total_bytes - undo_bytes, page_size as u64);
        let charged_count =
            (frame_bytes + UNCHARGED_METADATA_BYTES) / (page_size + METADATA_BYTES_PER_FRAME);
        let frame_count = charged_count.min(frame_bytes / page_size).min(MAX_FRAME_COUNT) as u32;
        Self { total_bytes, undo_bytes, frame_count }
    }

    pub(crate) fn count_buckets(self) -> usize {
        self.frame_count as usize * BUCKETS_PER_FRAME
    }
}
