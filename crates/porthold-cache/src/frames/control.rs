//! The scalars that a reader needs besides the frames.
#![allow(unsafe_code)]

use std::sync::atomic::Ordering::{Acquire, Release};

use porthold_core::{EpochId, LogPosition, Lsn};

use super::state::GENERATION_STEP;
use super::undo::UndoControl;
use crate::memory::Atomics;
use crate::sync::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, CacheAligned, fence};

/// The value of `epoch_id` while it changes, and without a lineage.
const UNKNOWN_EPOCH: u64 = u64::MAX;

/// What an attached reader needs to map the rest. It is written once.
#[repr(C, align(64))]
pub(crate) struct ControlHeader {
    /// No version may move it.
    pub(crate) layout_version: AtomicU64,
    pub(crate) page_size: AtomicU64,
    pub(crate) max_frame_count: AtomicU64,
    /// Random, and different for each cache.
    pub(crate) cache_id: AtomicU64,
    /// The list by which the kernel finds [`ControlBlock::owner_futex`]. No reader uses it.
    pub(crate) robust_list: RobustList,
}

/// The kernel's `struct robust_list_head`, and its one entry. The list is circular.
#[repr(C)]
pub(crate) struct RobustList {
    pub(crate) first_entry: AtomicU64,
    /// From an entry to its futex.
    pub(crate) futex_offset: AtomicU64,
    pub(crate) pending_entry: AtomicU64,
    pub(crate) entry: AtomicU64,
}

/// For how long `visible_lsn` counts as recent.
#[repr(C)]
pub(crate) struct Freshness {
    /// A reading of the owner's `CLOCK_BOOTTIME`.
    pub(crate) until_ns: AtomicU64,
    /// The wall-clock time at which that clock was 0, by which a reader recognizes it.
    pub(crate) clock_origin_ns: AtomicU64,
    /// See [`Cache::publish_revocations`](crate::Cache::publish_revocations).
    pub(crate) revocation_count: AtomicU64,
}

/// Only the cache's owner writes these. The block has a fixed layout and no pointer, so that it can be
/// mapped into another process.
///
/// Every hit loads the cache line after the header, which seldom changes. Each value that replay changes all the
/// time has a line of its own.
#[repr(C)]
pub(crate) struct ControlBlock {
    pub(crate) header: ControlHeader,
    pub(crate) bucket_count: AtomicU64,
    /// The lowest readable LSN.
    pub(crate) horizon: AtomicU64,
    /// The end of the lineage's last gap. Only a snapshot at or below it needs the list of gaps.
    pub(crate) gaps_end_lsn: AtomicU64,
    /// [`LsnGaps::get_min_page_lsn`](porthold_core::LsnGaps::get_min_page_lsn) of the lineage.
    pub(crate) min_page_lsn: AtomicU64,
    /// The epoch of `visible_lsn`.
    epoch_id: AtomicU64,
    /// A copy of the mask of the owner's sample of reads.
    pub(crate) sample_mask: AtomicU64,
    /// The state of a current frame. Changing it makes every resident frame stale at once.
    pub(crate) generation: AtomicU32,
    /// A robust futex, which gets [`Self::FUTEX_OWNER_DIED`] when the owner exits.
    pub(crate) owner_futex: AtomicU32,
    /// A copy of the pool's limit.
    pub(crate) frame_limit: AtomicU32,
    /// A copy of the eviction policy's tick.
    pub(crate) tick: AtomicU16,
    /// Flags for attached readers. See [`Cache::stop_readers`](crate::Cache::stop_readers).
    pub(crate) is_stopped: AtomicU8,
    pub(crate) has_diverged: AtomicU8,
    /// The newest published LSN.
    pub(crate) visible_lsn: CacheAligned<AtomicU64>,
    pub(crate) freshness: CacheAligned<Freshness>,
    /// The 256 bytes after it must stay zero in this layout version: a reader of 0.5.0 finds a lease there.
    pub(super) undo: UndoControl,
}

// SAFETY: every field consists of atomic integers, and nothing reads the padding.
unsafe impl Atomics for ControlBlock {}

const _: () = assert!(std::mem::offset_of!(ControlBlock, visible_lsn) == 128);

/// The part of each array that the cache uses at its present capacity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct UsedExtent {
    pub(crate) frame_count: usize,
    pub(crate) bucket_count: usize,
    pub(crate) undo_bytes: usize,
}

impl ControlBlock {
    /// The bit that the kernel sets in a robust futex whose holder has died.
    pub(crate) const FUTEX_OWNER_DIED: u32 = 1 << 30;

    /// Initializes a block of zeros.
    pub(super) fn initialize(&self) {
        self.undo.initialize();
        self.bucket_count.set(1);
        self.epoch_id.set(UNKNOWN_EPOCH);
        self.sample_mask.set(u64::MAX);
        self.generation.set(GENERATION_STEP);
    }

    pub(crate) fn get_used_extent(&self) -> UsedExtent {
        UsedExtent {
            frame_count: self.frame_limit.get() as usize,
            bucket_count: self.bucket_count.get() as usize,
            undo_bytes: self.undo.get_capacity() as usize,
        }
    }

    /// Makes `lsn` visible. Only one thread may call it. An epoch's id never returns, so it serves as
    /// the sequence number of the pair.
    pub(crate) fn publish_position(&self, lsn: Lsn, epoch_id: Option<EpochId>) {
        let epoch_id = epoch_id.map_or(UNKNOWN_EPOCH, |id| id.0);
        let is_new_epoch = epoch_id != self.epoch_id.get();
        if is_new_epoch {
            self.epoch_id.set(UNKNOWN_EPOCH);
        }
        self.visible_lsn.store(lsn.0, Release);
        if is_new_epoch {
            self.epoch_id.store(epoch_id, Release);
        }
    }

    /// Returns the last position that was published, unless its epoch is unknown or changing.
    #[inline]
    pub(crate) fn load_position(&self) -> Option<LogPosition> {
        let epoch_id = self.epoch_id.get();
        fence(Acquire);
        let lsn = Lsn(self.visible_lsn.get());
        fence(Acquire);
        // Every history starts with the empty log, so LSN 0 needs no epoch.
        if lsn == Lsn(0) {
            return Some(LogPosition::default());
        }
        let is_known = epoch_id != UNKNOWN_EPOCH && epoch_id == self.epoch_id.get();
        is_known.then_some(LogPosition { epoch_id: EpochId(epoch_id), lsn })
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
