//! The metadata of one frame.
#![allow(unsafe_code)]

use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

use porthold_core::Lsn;

use super::usage::Usage;
use crate::memory::Atomics;
use crate::sync::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, fence};

/// The index of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FrameId(pub(crate) u32);

/// Returns the frame that a link of a hash chain leads to. The fence keeps a reader from seeing what an
/// earlier process left in that frame's header. Rust allows only relaxed loads of read-only memory.
#[inline(always)]
pub(super) fn load_link(link: &AtomicU32) -> Option<FrameId> {
    let value = link.get();
    fence(Acquire);
    value.checked_sub(1).map(FrameId)
}

pub(super) fn store_link(link: &AtomicU32, frame: Option<FrameId>) {
    link.store(frame.map_or(0, |frame| frame.0 + 1), Release);
}

/// A version of a page and the heads of the chains that lead to older ones.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Version {
    pub(crate) page_lsn: Lsn,
    pub(crate) undo_position: u64,
    pub(crate) checkpoint_position: u64,
}

/// One cache line of metadata for a frame.
#[repr(C, align(64))]
pub(crate) struct FrameHeader {
    /// Odd while the writer changes the frame.
    pub(super) sequence: AtomicU64,
    pub(crate) page: AtomicU64,
    pub(crate) page_lsn: AtomicU64,
    pub(super) undo_position: AtomicU64,
    pub(super) checkpoint_position: AtomicU64,
    /// Maintained only in shared memory.
    pub(super) checksum: AtomicU64,
    /// See the `state` module.
    pub(crate) state: AtomicU32,
    pub(super) next_link: AtomicU32,
    /// The `PageGuard`s that borrow the frame.
    pub(super) guard_count: AtomicU32,
    /// With `frequency`, the frame's `Usage`. Readers update them without synchronization.
    pub(super) tick: AtomicU16,
    frequency: AtomicU8,
    /// Undo entries since the last checkpoint.
    pub(crate) undo_depth: AtomicU8,
}

// SAFETY: every field is an atomic integer.
unsafe impl Atomics for FrameHeader {}

impl FrameHeader {
    pub(super) fn has_guard(&self) -> bool {
        self.guard_count.load(SeqCst) != 0
    }

    #[inline(always)]
    pub(crate) fn load_version(&self) -> Version {
        Version {
            page_lsn: Lsn(self.page_lsn.get()),
            undo_position: self.undo_position.get(),
            checkpoint_position: self.checkpoint_position.get(),
        }
    }

    #[inline(always)]
    pub(crate) fn load_usage(&self) -> Usage {
        Usage { frequency: self.frequency.get(), tick: self.tick.get() }
    }

    #[inline(always)]
    pub(crate) fn store_usage(&self, usage: Usage) {
        self.frequency.set(usage.frequency);
        self.tick.set(usage.tick);
    }
}
