//! Changes the capacity in steps, each of which holds the cache's lock for a bounded time.
//!
//! A shrink lowers the limit step by step, so that every eviction meanwhile frees a usable frame. The
//! frames that a later growth regains are allocated like new ones, as the cache fills. Their headers are
//! never freed, since a stalled reader relies on the sequence number and the guard count.

use std::io;

use porthold_core::{Error, Result};

use super::allocation::{FILE_CHUNK_FRAMES, FramePool};
use super::capacity::Capacity;
use super::shared_file::MAX_FRAME_COUNT;
use crate::memory::HUGE_PAGE_BYTES;

/// Frames visited for each hold of the lock by an operation that removes or relinks all of them. They take
/// about 35 us, so a thread that waits for the lock seldom has to park.
pub(crate) const SWEEP_CHUNK_FRAMES: u32 = 128;

/// The work that remains of a change of the capacity.
#[must_use]
pub(crate) struct Resize {
    frame_limit: u32,
    /// The frames from `frame_limit` to here may have memory.
    release_end: u32,
    /// The frames below this are in the chains of the new buckets.
    rehashed_count: u32,
}

impl FramePool {
    /// Starts a change to `capacity`. The caller completes it with [`Self::advance_resize`] before it
    /// starts another, and resizes the eviction policy.
    pub(crate) fn begin_resize(&mut self, capacity: Capacity) -> Result<Resize> {
        let Capacity { total_bytes, undo_bytes, frame_count: frame_limit } = capacity;
        self.remap_regained_frames(frame_limit).map_err(|error| {
            Error::Invalid(format!(
                "cache_size={total_bytes} does not fit in shared memory: {error}"
            ))
        })?;
        let is_shrinking = frame_limit < self.frame_limit;
        self.backed_count = self.allocated_count;
        self.frame_limit = frame_limit.max(self.allocated_count);
        self.table().control.frame_limit.set(frame_limit);
        self.writer.resize_undo(undo_bytes);
        if capacity.count_buckets() as u64 > self.table().control.bucket_count.get() {
            self.writer.begin_rehash(capacity.count_buckets());
        }
        self.prefaulter.advance(self.writer.table(), self.allocated_count, frame_limit);
        let committed_count = self.retract_committed_frames(frame_limit);
        let release_end = if is_shrinking { committed_count } else { 0 };
        Ok(Resize { frame_limit, release_end, rehashed_count: 0 })
    }

    /// Takes one step of `resize`. Returns whether more may remain.
    pub(crate) fn advance_resize(&mut self, resize: &mut Resize) -> bool {
        if resize.release_end > resize.frame_limit {
            // One huge page, or fewer frames than that if they are tiny.
            let chunk_length = (HUGE_PAGE_BYTES / self.table().page_size()).min(1024) as u32;
            let start = (resize.release_end - 1) / chunk_length * chunk_length;
            let start = start.max(resize.frame_limit);
            self.release_frames(start, resize.release_end);
            resize.release_end = start;
            return true;
        }
        if self.writer.is_rehashing() && resize.rehashed_count < self.allocated_count {
            let end = (resize.rehashed_count + SWEEP_CHUNK_FRAMES).min(self.allocated_count);
            self.writer.rehash_frames(resize.rehashed_count..end);
            resize.rehashed_count = end;
            return true;
        }
        self.writer.end_rehash();
        self.writer.release_undo_chunk()
    }

    /// Changes the capacity with no bound on the time. Only for a pool that no other thread waits for.
    pub(crate) fn set_capacity(&mut self, capacity_bytes: u64) -> Result<()> {
        let capacity = Capacity::new(capacity_bytes, self.table().page_size());
        let mut resize = self.begin_resize(capacity)?;
        self.policy.set_capacity(capacity.frame_count as usize);
        while self.advance_resize(&mut resize) {}
        Ok(())
    }

    /// Maps the shared file over the frames below `frame_limit` that a shrink has released.
    fn remap_regained_frames(&mut self, frame_limit: u32) -> io::Result<()> {
        let regained = self.frame_limit..frame_limit.min(self.adopted_count);
        let Some(file) = self.file.as_ref().filter(|_| !regained.is_empty()) else { return Ok(()) };
        file.check_free_space(regained.len())?;
        self.writer.remap_images(regained, self.prefaulter.has_threads())
    }

    /// Stops committing memory above `frame_limit`, and returns the end of the frames that may have some.
    fn retract_committed_frames(&mut self, frame_limit: u32) -> u32 {
        let page_size = self.table().page_size();
        let committed_bytes = self.prefaulter.retract(frame_limit as usize * page_size);
        let committed_count = (committed_bytes / page_size).min(MAX_FRAME_COUNT as usize) as u32;
        committed_count.max(self.allocated_count + FILE_CHUNK_FRAMES)
    }

    /// Lowers the limit to `start`, and frees the memory of the frames from there. None at or above
    /// `end` is allocated.
    fn release_frames(&mut self, start: u32, end: u32) {
        let allocated_frames = start..self.allocated_count;
        self.frame_limit = self.frame_limit.min(start);
        self.allocated_count = self.allocated_count.min(start);
        self.backed_count = self.backed_count.min(start);
        // A later growth must not link inherited frames whose images are released.
        if let Some(marker) = &mut self.saved_marker {
            marker.frame_count = marker.frame_count.min(start);
        }
        if let Some(stale) = &mut self.stale_generation {
            stale.inherited_count = stale.inherited_count.min(start);
        }
        self.free.truncate(start);
        self.retired.retain(|frame| frame.0 < start);
        self.remove_pages(allocated_frames);
        let adopted_count = self.adopted_count;
        if end > adopted_count {
            self.writer.release_unused_images(start.max(adopted_count));
        }
        if start < adopted_count {
            self.writer.release_images(start..end.min(adopted_count));
        }
    }
}
