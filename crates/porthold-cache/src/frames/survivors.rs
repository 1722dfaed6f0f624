//! Frames that survive a skip or a restart.
//!
//! They belong to an earlier generation, so no hit uses them. Each is exact through one LSN. Until
//! the log's page sets prove it current, it can only be the base of a roll-forward.

use bytes::Bytes;
use porthold_core::{Lineage, Lsn, PageId, PageImage};
use rangemap::RangeInclusiveSet;

use super::pool::FramePool;
use super::shared_file::{DISCARDED_LSN, Marker};
use super::stamp::{CHANGED, UNVERIFIED, get_generation, get_next_generation};
use super::table::FrameId;
use crate::eviction::FrameUsage;

#[derive(Clone, Copy)]
pub(super) struct Survivors {
    generation: u32,
    /// The frames include every change at or below this LSN.
    lsn: Lsn,
    /// Frames of the shared file from `allocated_count` up to this are not yet linked.
    restore_end: u32,
    /// Whether the unchanged frames have been made current.
    is_promoted: bool,
}

impl FramePool {
    /// Starts a generation. The frames that were current at `old_lsn` become survivors.
    pub(crate) fn begin_generation(&mut self, old_lsn: Lsn) {
        let generation = self.table().stamp.get();
        self.table().stamp.set(get_next_generation(generation));
        if self.survivors.is_none_or(|survivors| survivors.is_promoted) {
            let survivors =
                Survivors { generation, lsn: old_lsn, restore_end: 0, is_promoted: false };
            self.survivors = (self.resident_count() > 0).then_some(survivors);
        }
    }

    /// Returns whether the shared file is still as an earlier process left it.
    pub(crate) fn has_saved_frames(&self) -> bool {
        self.saved_marker.is_some()
    }

    /// Makes survivors of an earlier process's frames, if they belong to the history that `lineage`
    /// describes through `end_lsn` (invariant 12). Returns whether they do. The caller then saves a
    /// marker, whose generation is above theirs, so no later process uses those that were refused.
    pub(crate) fn accept_saved_frames(&mut self, lineage: &Lineage, end_lsn: Lsn) -> bool {
        let Some(Marker { generation, frame_count, position }) = self.saved_marker.take() else {
            return false;
        };
        let is_proved = position.lsn <= end_lsn && lineage.contains(position);
        if is_proved {
            let (lsn, restore_end) = (position.lsn, frame_count);
            self.survivors = Some(Survivors { generation, lsn, restore_end, is_promoted: false });
        } else if position.lsn != DISCARDED_LSN {
            tracing::warn!(?position, %end_lsn, "dropped a saved cache that is not in the log's history");
        }
        is_proved
    }

    pub(crate) fn get_surviving_lsn(&self) -> Option<Lsn> {
        self.survivors.map(|survivors| survivors.lsn)
    }

    /// Returns whether the survivors are frames of an earlier process.
    pub(crate) fn is_restored(&self) -> bool {
        self.survivors.is_some_and(|survivors| survivors.restore_end > 0)
    }

    /// Returns whether the survivors may still be made current or be abandoned.
    pub(crate) fn is_revalidating(&self) -> bool {
        self.survivors.is_some_and(|survivors| !survivors.is_promoted)
    }

    /// Removes the frames of earlier generations among `count` frames from `start`. Returns the next
    /// frame to visit, if any.
    pub(crate) fn remove_stale_frames(&mut self, start: u32, count: usize) -> Option<u32> {
        let end = (start + count as u32).min(self.allocated_count());
        self.remove_frames_if(start..end, |pool, frame| {
            get_generation(pool.table().get_header(frame).stamp.get()) != pool.table().stamp.get()
        });
        (end < self.allocated_count()).then_some(end)
    }

    /// Makes every survivor unusable. The caller removes the frames.
    pub(crate) fn abandon_survivors(&mut self) {
        (self.survivors, self.saved_marker) = (None, None);
    }

    pub(super) fn is_survivor(&self, frame: FrameId) -> bool {
        let header = self.table().get_header(frame);
        // A frame above the survivors' LSN may hold only part of a commit.
        self.survivors.is_some_and(|survivors| {
            get_generation(header.stamp.get()) == survivors.generation
                && header.page_lsn.get() <= survivors.lsn.0
        })
    }

    /// Links up to `count` more frames of the shared file. Returns whether any may remain.
    pub(crate) fn restore_frames(&mut self, count: usize) -> bool {
        for _ in 0..count {
            let is_pending = self
                .survivors
                .is_some_and(|survivors| self.allocated_count() < survivors.restore_end);
            let Some(frame) = is_pending.then(|| self.extend_frames()).flatten() else {
                self.save_marker(self.position);
                return false;
            };
            let (is_survivor, page) = (self.is_survivor(frame), self.table().get_page(frame));
            let saved_stamp = self.writer.adopt(frame);
            match saved_stamp.filter(|_| is_survivor && self.writer.find_frame(page).is_none()) {
                Some(stamp) => self.link_restored(frame, get_generation(stamp) | UNVERIFIED),
                None => self.recycle(frame),
            }
        }
        true
    }

    /// Marks the survivors among `pages` as changed, so that they are not made current.
    pub(crate) fn mark_changed(&mut self, pages: &[PageId]) {
        for chunk in pages.chunks(32) {
            self.table().prefetch_headers(chunk.iter().copied());
            for &page in chunk {
                if let Some(frame) =
                    self.writer.find_frame(page).filter(|&frame| self.is_survivor(frame))
                {
                    self.writer.update_stamp(frame, |stamp| stamp | CHANGED);
                }
            }
        }
    }

    /// Removes the survivors of `discarded` pages among `count` frames from `start`. Returns the
    /// next frame to visit, if any.
    pub(crate) fn discard_survivors(
        &mut self,
        discarded: &RangeInclusiveSet<u64>,
        start: u32,
        count: usize,
    ) -> Option<u32> {
        let end = (start + count as u32).min(self.allocated_count());
        self.discard_visit_count += u64::from(end - start);
        self.remove_frames_if(start..end, |pool, frame| {
            pool.is_survivor(frame) && discarded.contains(&pool.table().get_page(frame).0)
        });
        (end < self.allocated_count()).then_some(end)
    }

    /// Makes current the unchanged survivors among `count` frames from `start`. Every change above
    /// their LSN must have been marked. Returns the next frame to visit, if any.
    pub(crate) fn promote_survivors(&mut self, start: u32, count: usize) -> Option<u32> {
        let generation = self.table().stamp.get();
        let end = (start + count as u32).min(self.allocated_count());
        for frame in (start..end).map(FrameId) {
            if self.is_survivor(frame) && self.table().get_header(frame).stamp.get() & CHANGED == 0
            {
                self.writer.update_stamp(frame, |stamp| generation | stamp & UNVERIFIED);
            }
        }
        self.survivors.as_mut()?.is_promoted = end == self.allocated_count();
        (end < self.allocated_count()).then_some(end)
    }

    /// Returns the surviving copy of `page`, if it has one that is intact and not above `lsn`.
    pub(crate) fn copy_surviving_image(&mut self, page: PageId, lsn: Lsn) -> Option<PageImage> {
        let through_lsn = self.survivors?.lsn.min(lsn);
        let frame = self.writer.find_frame(page).filter(|&frame| self.is_survivor(frame))?;
        let page_lsn = Lsn(self.table().get_header(frame).page_lsn.get());
        (page_lsn <= lsn && self.verify_frame(frame)).then(|| {
            let bytes = Bytes::copy_from_slice(self.writer.get_image(frame));
            PageImage { page, page_lsn, through_lsn, bytes }
        })
    }
}
