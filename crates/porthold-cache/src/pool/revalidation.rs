//! Makes the frames of a [`StaleGeneration`] current again, or removes them.

use bytes::Bytes;
use porthold_core::{Lineage, Lsn, PageId, PageImage};
use rangemap::RangeInclusiveSet;

use super::allocation::FramePool;
use super::shared_file::{DISCARDED_LSN, Marker};
use super::stale_generation::StaleGeneration;
use crate::eviction::FrameUsage;
use crate::frames::FrameId;
use crate::frames::state::{CHANGED, UNVERIFIED, get_generation, get_next_generation};

impl FramePool {
    /// Starts a generation. The frames that were current at `old_lsn` become stale.
    pub(crate) fn begin_generation(&mut self, old_lsn: Lsn) {
        let generation = self.table().get_generation();
        self.table().control.generation.set(get_next_generation(generation));
        if !self.is_revalidating() {
            let stale = StaleGeneration::new(generation, old_lsn, 0);
            self.stale_generation = (self.resident_count() > 0).then_some(stale);
        }
    }

    /// Returns whether the shared file is still as an earlier process left it.
    pub(crate) fn has_saved_frames(&self) -> bool {
        self.saved_marker.is_some()
    }

    /// Keeps an earlier process's frames as stale ones, if they belong to the history that `lineage`
    /// describes through `end_lsn` (invariant 12). Returns whether they do. The caller then saves a
    /// marker, whose generation is above theirs, so no later process uses those that were refused.
    pub(crate) fn accept_saved_frames(&mut self, lineage: &Lineage, end_lsn: Lsn) -> bool {
        let Some(Marker { generation, frame_count, position }) = self.saved_marker.take() else {
            return false;
        };
        let is_proved = position.lsn <= end_lsn && lineage.contains(position);
        if is_proved {
            self.stale_generation =
                Some(StaleGeneration::new(generation, position.lsn, frame_count));
        } else if position.lsn != DISCARDED_LSN {
            tracing::warn!(?position, %end_lsn, "dropped a saved cache that is not in the log's history");
        }
        is_proved
    }

    /// Returns the LSN through which the stale generation is exact, if there is one.
    pub(crate) fn get_stale_lsn(&self) -> Option<Lsn> {
        self.stale_generation.map(|stale| stale.lsn)
    }

    /// Returns whether the stale generation is that of an earlier process.
    pub(crate) fn has_inherited_frames(&self) -> bool {
        self.count_inherited_frames() > 0
    }

    /// Returns how many frames an earlier process left, or 0 once they are abandoned.
    pub(crate) fn count_inherited_frames(&self) -> u32 {
        self.stale_generation.map_or(0, |stale| stale.inherited_count)
    }

    /// Returns whether the stale generation may still be made current or be abandoned.
    pub(crate) fn is_revalidating(&self) -> bool {
        self.stale_generation.is_some_and(|stale| !stale.is_revalidated)
    }

    /// Removes the frames of earlier generations among `count` frames from `start`. Returns the next
    /// frame to visit, if any.
    pub(crate) fn remove_stale_frames(&mut self, start: u32, count: usize) -> Option<u32> {
        let end = (start + count as u32).min(self.allocated_count());
        self.remove_frames_if(start..end, |pool, frame| {
            get_generation(pool.table().get_header(frame).state.get())
                != pool.table().get_generation()
        });
        (end < self.allocated_count()).then_some(end)
    }

    /// Makes every stale frame unusable. The caller removes the frames.
    pub(crate) fn abandon_stale_frames(&mut self) {
        self.stale_generation = None;
        self.saved_marker = None;
    }

    /// Links up to `count` more frames of the shared file. Returns whether any may remain.
    pub(crate) fn link_inherited_frames(&mut self, count: usize) -> bool {
        let inherited_count = self.count_inherited_frames();
        let mut reusable_frames = Vec::with_capacity(count);
        let mut visit_count = 0;
        while visit_count < count
            && self.allocated_count() < inherited_count
            && let Some(frame) = self.extend_frames()
        {
            visit_count += 1;
            let is_reusable = self.is_reusable(frame);
            match self.adopt_frame(frame) {
                Some(state) if is_reusable => reusable_frames.push((frame, state)),
                _ => self.recycle(frame),
            }
        }
        let table = self.table().clone();
        table.prefetch_headers(reusable_frames.iter().map(|&(frame, _)| table.get_page(frame)));
        for (frame, state) in reusable_frames {
            if self.writer.find_frame(table.get_page(frame)).is_none() {
                self.link_inherited(frame, get_generation(state) | UNVERIFIED);
            } else {
                self.recycle(frame);
            }
        }
        if visit_count < count {
            self.save_marker(self.position);
        }
        visit_count == count
    }

    /// Flags the stale frames of `pages` as changed, so that they are not made current.
    pub(crate) fn flag_changed_pages(&mut self, pages: &[PageId]) {
        for chunk in pages.chunks(32) {
            self.table().prefetch_headers(chunk.iter().copied());
            for &page in chunk {
                if let Some(frame) = self.find_reusable_frame(page) {
                    self.writer.update_state(frame, |state| state | CHANGED);
                }
            }
        }
    }

    fn find_reusable_frame(&self, page: PageId) -> Option<FrameId> {
        self.writer.find_frame(page).filter(|&frame| self.is_reusable(frame))
    }

    /// Removes the stale frames of `discarded` pages among `count` frames from `start`. Returns the
    /// next frame to visit, if any.
    pub(crate) fn discard_stale_frames(
        &mut self,
        discarded: &RangeInclusiveSet<u64>,
        start: u32,
        count: usize,
    ) -> Option<u32> {
        let end = (start + count as u32).min(self.allocated_count());
        self.discard_visit_count += (start..end).len() as u64;
        self.remove_frames_if(start..end, |pool, frame| {
            pool.is_reusable(frame) && discarded.contains(&pool.table().get_page(frame).0)
        });
        (end < self.allocated_count()).then_some(end)
    }

    /// Makes current the unchanged stale frames among `count` frames from `start`. Every change above
    /// their LSN must have been flagged. Returns the next frame to visit, if any.
    pub(crate) fn revalidate_frames(&mut self, start: u32, count: usize) -> Option<u32> {
        let generation = self.table().get_generation();
        let end = (start + count as u32).min(self.allocated_count());
        for frame in (start..end).map(FrameId) {
            if self.is_reusable(frame) && self.table().get_header(frame).state.get() & CHANGED == 0
            {
                self.writer.update_state(frame, |state| generation | state & UNVERIFIED);
            }
        }
        let is_finished = end == self.allocated_count();
        self.stale_generation.as_mut()?.is_revalidated = is_finished;
        (!is_finished).then_some(end)
    }

    /// Copies the stale frame of `page`, if it has one that is intact and not above `lsn`.
    pub(crate) fn copy_stale_image(&mut self, page: PageId, lsn: Lsn) -> Option<PageImage> {
        let through_lsn = self.stale_generation?.lsn.min(lsn);
        let frame = self.find_reusable_frame(page)?;
        let page_lsn = Lsn(self.table().get_header(frame).page_lsn.get());
        if page_lsn > lsn || !self.verify_frame(frame) {
            return None;
        }
        let bytes = Bytes::copy_from_slice(self.writer.get_image(frame));
        Some(PageImage { page, page_lsn, through_lsn, bytes })
    }
}
