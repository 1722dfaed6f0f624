//! The scalars that a reader needs besides the frames.

use porthold_core::Lsn;

use super::state::GENERATION_STEP;
use super::undo::UndoControl;
use crate::sync::{AtomicU16, AtomicU32, AtomicU64, CacheAligned};

/// Only the cache's owner writes these. The block has a fixed layout and no pointer, so that it can be
/// mapped into another process.
///
/// Every hit loads the first cache line, which seldom changes. Each value that replay changes all the
/// time has a line of its own.
#[derive(Default)]
#[repr(C)]
pub(crate) struct ControlBlock {
    pub(crate) bucket_count: AtomicU64,
    /// The lowest readable LSN.
    pub(crate) horizon: AtomicU64,
    /// The end of the lineage's last gap. Only a snapshot at or below it needs the list of gaps.
    pub(crate) gaps_end_lsn: AtomicU64,
    /// [`LsnGaps::get_min_page_lsn`](porthold_core::LsnGaps::get_min_page_lsn) of the lineage.
    pub(crate) min_page_lsn: AtomicU64,
    /// The state of a current frame. Changing it makes every resident frame stale at once.
    pub(crate) generation: AtomicU32,
    /// A copy of the pool's limit.
    pub(crate) frame_limit: AtomicU32,
    /// A copy of the eviction policy's tick.
    pub(crate) tick: AtomicU16,
    /// The newest published LSN.
    pub(crate) visible_lsn: CacheAligned<AtomicU64>,
    pub(super) undo: UndoControl,
}

const _: () = assert!(std::mem::offset_of!(ControlBlock, visible_lsn) == 128);

impl ControlBlock {
    pub(super) fn new() -> Self {
        let control = Self { undo: UndoControl::new(), ..Self::default() };
        control.bucket_count.set(1);
        control.generation.set(GENERATION_STEP);
        control
    }

    /// Returns the `page_lsn` that a read at `read_lsn` reports for a page whose last record is at
    /// `record_lsn`. An import can count as the last change of a page with no record.
    #[inline(always)]
    pub(crate) fn resolve_page_lsn(&self, record_lsn: Lsn, read_lsn: Lsn) -> Lsn {
        if record_lsn > Lsn(0) {
            return record_lsn;
        }
        let min_page_lsn = Lsn(self.min_page_lsn.get());
        if min_page_lsn <= read_lsn { min_page_lsn } else { record_lsn }
    }
}
