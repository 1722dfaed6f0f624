//! The undo log: a ring of the bytes that replay overwrote, from which readers rebuild older versions.
//!
//! A page's entries are chained from newest to oldest. Every [`CHECKPOINT_INTERVAL`] entries the
//! whole image is appended too. Checkpoints carry skew-binary jump pointers, so a read costs a
//! logarithmic search and at most that many entries, however hot the page.
//!
//! Positions increase forever. The ring overwrites its oldest entries without regard for readers,
//! who check `live_position` after copying.
#![allow(unsafe_code)]

use std::sync::atomic::Ordering::{Acquire, Release};

use bytemuck::{Pod, Zeroable};
use porthold_core::Lsn;

use super::header::Version;
use crate::memory::{HUGE_PAGE_BYTES, Region};
use crate::sync::{AtomicU64, CacheAligned, fence};

pub(crate) const MAX_UNDO_BYTES: u64 = 256 << 20;
/// The second half keeps a read in bounds when it races with a change of the capacity.
pub(crate) const RING_BYTES: usize = 2 * MAX_UNDO_BYTES as usize;
pub(super) const CHECKPOINT_INTERVAL: u8 = 64;
/// A position that is never live.
const NO_POSITION: u64 = 0;

/// Followed by the `length` bytes that were at `offset`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct UndoEntry {
    previous_position: u64,
    /// The page's LSN once this entry is undone.
    previous_lsn: u64,
    offset: u32,
    length: u32,
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct CheckpointLink {
    position: u64,
    page_lsn: u64,
}

/// Followed by the image.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Checkpoint {
    page_lsn: u64,
    undo_position: u64,
    previous: CheckpointLink,
    jump: CheckpointLink,
    /// The number of checkpoints that `jump` goes back.
    jump_distance: u64,
}

/// The undo log's part of the control block.
#[repr(C)]
pub(super) struct UndoControl {
    /// Zero or a power of two.
    capacity: AtomicU64,
    /// Entries below this position may have been overwritten.
    live_position: CacheAligned<AtomicU64>,
}

impl UndoControl {
    pub(super) fn get_capacity(&self) -> u64 {
        self.capacity.get()
    }

    pub(super) fn initialize(&self) {
        self.live_position.set(NO_POSITION + 1);
    }
}

/// A view of the shared side of the undo log.
#[derive(Clone, Copy)]
pub(super) struct UndoLog<'a> {
    pub(super) ring: &'a Region,
    pub(super) control: &'a UndoControl,
}

impl UndoLog<'_> {
    fn get_offset(&self, position: u64) -> usize {
        (position & self.control.capacity.get().saturating_sub(1)) as usize
    }

    /// Returns whether everything copied so far from `position` or above was intact.
    fn is_live(&self, position: u64) -> bool {
        fence(Acquire);
        position >= self.control.live_position.get()
    }

    /// Returns `None` if the ring has grown since an attached reader mapped it.
    fn copy_bytes(&self, offset: usize, output: &mut [u8]) -> Option<()> {
        (offset + output.len() <= self.ring.length())
            .then(|| self.ring.copy_optimistically(offset, output))
    }

    fn read_header<T: Pod>(&self, position: u64) -> Option<T> {
        if position == NO_POSITION {
            return None;
        }
        let mut header = T::zeroed();
        self.copy_bytes(self.get_offset(position), bytemuck::bytes_of_mut(&mut header))?;
        self.is_live(position).then_some(header)
    }

    /// Returns the position of the oldest checkpoint above `lsn`, starting from one above it at
    /// `position`. Returns `None` if it is gone.
    fn find_checkpoint(&self, mut position: u64, lsn: Lsn) -> Option<u64> {
        loop {
            let checkpoint: Checkpoint = self.read_header(position)?;
            match [checkpoint.jump, checkpoint.previous].iter().find(|link| link.page_lsn > lsn.0) {
                Some(link) => position = link.position,
                None => return Some(position),
            }
        }
    }

    /// Turns `slice`, the bytes of `version` from `offset`, into the bytes at the older `lsn`.
    /// Returns that version's `page_lsn`, or `None` if its entries are gone.
    #[inline(never)]
    pub(super) fn rewind(
        &self,
        version: Version,
        lsn: Lsn,
        offset: usize,
        slice: &mut [u8],
    ) -> Option<Lsn> {
        let mut position = version.undo_position;
        let newest = self.read_header::<Checkpoint>(version.checkpoint_position);
        if newest.is_some_and(|checkpoint| checkpoint.page_lsn > lsn.0) {
            let start = self.find_checkpoint(version.checkpoint_position, lsn)?;
            let image_offset = self.get_offset(start) + size_of::<Checkpoint>();
            self.copy_bytes(image_offset + offset, slice)?;
            position = self.read_header::<Checkpoint>(start)?.undo_position;
        }
        loop {
            let entry: UndoEntry = self.read_header(position)?;
            let entry_offset = entry.offset as usize;
            let start = entry_offset.max(offset);
            let end = (entry_offset + entry.length as usize).min(offset + slice.len());
            if start < end {
                let source =
                    self.get_offset(position) + size_of::<UndoEntry>() + start - entry_offset;
                self.copy_bytes(source, &mut slice[start - offset..end - offset])?;
            }
            if entry.previous_lsn <= lsn.0 {
                return self.is_live(position).then_some(Lsn(entry.previous_lsn));
            }
            position = entry.previous_position;
        }
    }
}

/// The write side of an undo log. `FrameWriter` owns the only one.
pub(super) struct UndoWriter {
    pub(super) end_position: u64,
    /// The ring's bytes from the capacity to here may have memory.
    release_end: u64,
}

impl UndoWriter {
    pub(super) fn new() -> Self {
        Self { end_position: 8, release_end: 0 }
    }

    /// Drops every entry and sets the ring's size to `capacity`: zero or a power of two.
    pub(super) fn resize(&mut self, log: UndoLog<'_>, capacity: u64) {
        if capacity != log.control.capacity.get() {
            log.control.live_position.set(self.end_position);
            fence(Release);
            log.control.capacity.set(capacity);
            self.release_end = self.release_end.max(capacity);
        }
    }

    /// Frees a part of the memory above the capacity. Returns whether more remains.
    pub(super) fn release_chunk(&mut self, log: UndoLog<'_>) -> bool {
        let capacity = log.control.capacity.get();
        let start = self.release_end.saturating_sub(HUGE_PAGE_BYTES as u64).max(capacity);
        // SAFETY: nothing borrows the ring.
        unsafe { log.ring.release(start as usize..self.release_end as usize) };
        self.release_end = start;
        start > capacity
    }

    /// Returns the entry's position, or `NO_POSITION` if it is too large for the ring.
    #[inline(always)]
    fn append(&mut self, log: UndoLog<'_>, header: &[u8], body: &[u8]) -> u64 {
        let capacity = log.control.capacity.get();
        let length = (header.len() + body.len()).next_multiple_of(8) as u64;
        if length > capacity / 2 {
            return NO_POSITION;
        }
        let mut position = self.end_position;
        if log.get_offset(position) as u64 + length > capacity {
            position = position.next_multiple_of(capacity);
        }
        self.end_position = position + length;
        if self.end_position > log.control.live_position.get() + capacity {
            // Advancing in large steps keeps this cache line shared among readers.
            log.control.live_position.set(self.end_position - capacity + capacity / 64);
            fence(Release);
        }
        let offset = log.get_offset(position);
        // SAFETY: this is the ring's only writer, and nothing borrows the ring.
        unsafe {
            log.ring.store(offset, header);
            log.ring.store(offset + header.len(), body);
        }
        position
    }

    /// Saves `old_bytes`, which are at `offset` in `version`, and advances `version` to `lsn`.
    #[inline(always)]
    pub(super) fn save_bytes(
        &mut self,
        log: UndoLog<'_>,
        version: &mut Version,
        lsn: Lsn,
        offset: usize,
        old_bytes: &[u8],
    ) {
        let entry = UndoEntry {
            previous_position: version.undo_position,
            previous_lsn: version.page_lsn.0,
            offset: offset as u32,
            length: old_bytes.len() as u32,
        };
        version.undo_position = self.append(log, bytemuck::bytes_of(&entry), old_bytes);
        version.page_lsn = lsn;
    }

    /// Saves `image`, the whole of `version`, as its newest checkpoint.
    pub(super) fn save_checkpoint(
        &mut self,
        log: UndoLog<'_>,
        version: &mut Version,
        image: &[u8],
    ) {
        let mut checkpoint = Checkpoint {
            page_lsn: version.page_lsn.0,
            undo_position: version.undo_position,
            ..Checkpoint::zeroed()
        };
        if let Some(previous) = log.read_header::<Checkpoint>(version.checkpoint_position) {
            checkpoint.previous = CheckpointLink {
                position: version.checkpoint_position,
                page_lsn: previous.page_lsn,
            };
            let target = log.read_header::<Checkpoint>(previous.jump.position);
            if let Some(target) = target
                && target.jump_distance == previous.jump_distance
            {
                checkpoint.jump = target.jump;
                checkpoint.jump_distance = 2 * target.jump_distance + 1;
            } else {
                checkpoint.jump = checkpoint.previous;
                checkpoint.jump_distance = 1;
            }
        }
        version.checkpoint_position = self.append(log, bytemuck::bytes_of(&checkpoint), image);
    }
}
