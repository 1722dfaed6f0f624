//! Installs and changes the newest version of a page. Runs under the cache's lock.

use porthold_core::{Lsn, PageId, PageImage, Redo, Result};

use super::allocation::FramePool;
use crate::eviction::Placement;
use crate::frames::state::{CHANGED, UNLINKED, UNREAD, UNVERIFIED, get_generation};
use crate::frames::{FrameId, FrameTable, PageGuard, ReservedFrame, Usage, Version};

impl FramePool {
    /// Makes the contents of `reserved`, brought up to date by `records`, the newest version of a page
    /// that has no frame. Returns its frame, unless the cache has shrunk below that.
    fn insert_version<'a>(
        &mut self,
        reserved: ReservedFrame,
        page: PageId,
        version: Version,
        records: impl IntoIterator<Item = (Lsn, &'a [u8])>,
        redo: &dyn Redo,
    ) -> Result<Option<FrameId>> {
        let frame = reserved.frame;
        let generation = self.table().get_generation();
        if frame.0 >= self.allocated_count() {
            self.cancel_reservation(reserved);
            return Ok(None);
        }
        self.reserved_count -= 1;
        let mut editor = self.writer.edit_reserved(reserved, page, version);
        let result = records
            .into_iter()
            .try_for_each(|(lsn, record)| editor.apply(lsn, |page| redo.apply(record, page)));
        editor.set_state(if result.is_ok() { generation } else { UNLINKED });
        drop(editor);
        if let Err(error) = result {
            self.recycle(frame);
            return Err(error);
        }
        self.link(frame);
        Ok(Some(frame))
    }

    /// Returns whether a linked frame is intact, and removes it if not.
    #[inline(always)]
    pub(super) fn verify_frame(&mut self, frame: FrameId) -> bool {
        self.table().get_header(frame).state.get() & UNVERIFIED == 0 || self.verify_checksum(frame)
    }

    #[cold]
    fn verify_checksum(&mut self, frame: FrameId) -> bool {
        let is_intact = self.writer.is_checksum_valid(frame);
        if is_intact {
            self.writer.update_state(frame, |state| state & !UNVERIFIED);
        } else {
            self.corrupt_count += 1;
            self.remove(frame);
        }
        is_intact
    }

    /// Returns whether a linked frame is current and intact. It may be removed if not.
    fn check_current(&mut self, frame: FrameId) -> bool {
        get_generation(self.table().get_header(frame).state.get()) == self.table().get_generation()
            && self.verify_frame(frame)
    }

    pub(crate) fn find_current_frame(&mut self, page: PageId) -> Option<FrameId> {
        let frame = self.writer.find_frame(page)?;
        self.writer.rehash_frame(frame);
        self.check_current(frame).then_some(frame)
    }

    /// Makes the current frame of `page` visible to the hit path. Returns whether there is one.
    pub(crate) fn prepare_read(&mut self, page: PageId) -> bool {
        let Some(frame) = self.find_current_frame(page) else { return false };
        let header = self.writer.table().get_header(frame);
        if header.state.get() & UNREAD != 0 {
            // Moving to the present tick keeps this first read from raising the frequency.
            header.store_usage(Usage { tick: self.policy.get_tick(), ..header.load_usage() });
            self.writer.update_state(frame, |state| state & !UNREAD);
        }
        true
    }

    /// Makes the eviction policy treat `page`, if it is resident, as read at most once.
    pub(crate) fn demote_page(&mut self, page: PageId) {
        if let Some(frame) = self.writer.find_frame(page) {
            let header = self.writer.table().get_header(frame);
            header.store_usage(self.policy.demote(frame, page, header.load_usage()));
        }
    }

    /// Returns false if `page` is resident. Otherwise removes any stale frame of it, which shows that
    /// it is in use.
    fn prepare_install(&mut self, page: PageId, placement: &mut Placement) -> bool {
        if self.find_current_frame(page).is_some() {
            return false;
        }
        if let Some(stale_frame) = self.writer.find_frame(page) {
            *placement = Placement::Hot;
            self.remove(stale_frame);
        }
        true
    }

    /// Reserves a frame for [`Self::install`], unless `page` is resident or guards hold every frame.
    pub(crate) fn reserve_frame_for(
        &mut self,
        page: PageId,
        placement: &mut Placement,
    ) -> Option<ReservedFrame> {
        let may_evict = *placement != Placement::HotWithoutEviction;
        if !may_evict {
            *placement = Placement::Hot;
        }
        let is_missing = self.prepare_install(page, placement);
        if !is_missing || !(may_evict || self.has_free_frame()) {
            return None;
        }
        self.reserve_frame(may_evict)
    }

    /// Caches a page, unless it is resident. `reserved` holds the bytes of `image`, and `records` are
    /// all the page's later changes, through replay's position (invariant 5).
    pub(crate) fn install<'a>(
        &mut self,
        reserved: ReservedFrame,
        &PageImage { page, page_lsn, .. }: &PageImage,
        records: impl IntoIterator<Item = (Lsn, &'a [u8])>,
        redo: &dyn Redo,
        mut placement: Placement,
    ) -> Result<()> {
        if !self.prepare_install(page, &mut placement) {
            self.cancel_reservation(reserved);
            return Ok(());
        }
        let version = Version { page_lsn, ..Version::default() };
        if let Some(frame) = self.insert_version(reserved, page, version, records, redo)? {
            let usage = self.policy.insert(frame, page, placement);
            self.table().get_header(frame).store_usage(usage);
            // Storing an unchanged tick would still invalidate a cache line that every hit reads.
            if self.table().control.tick.get() != usage.tick {
                self.table().control.tick.set(usage.tick);
            }
            if placement == Placement::Scan {
                self.writer.update_state(frame, |state| state | UNREAD);
            }
        }
        Ok(())
    }

    /// Applies the change at `lsn` to `page`, if it is resident. After an error it is not.
    pub(crate) fn apply(
        &mut self,
        page: PageId,
        lsn: Lsn,
        record: &[u8],
        redo: &dyn Redo,
    ) -> Result<()> {
        let Some(frame) = self.writer.find_frame(page) else { return Ok(()) };
        if self.is_reusable(frame) {
            self.writer.update_state(frame, |state| state | CHANGED);
        }
        if !self.check_current(frame) {
            return Ok(());
        }
        let edit = self
            .writer
            .edit(frame)
            .map(|mut editor| editor.apply(lsn, |page| redo.apply(record, page)));
        if let Some(result) = edit {
            if result.is_err() {
                self.remove(frame);
            }
            return result;
        }
        // A guard holds the frame: continue in a copy.
        let header = self.table().get_header(frame);
        let version = header.load_version();
        let usage = header.load_usage();
        let depth = header.undo_depth.get();
        let image = self.writer.get_image(frame).to_vec();
        self.remove(frame);
        let Some(mut reserved) = self.reserve_frame(true) else { return Ok(()) };
        reserved.fill(self.table(), &image);
        if let Some(copy) = self.insert_version(reserved, page, version, [(lsn, record)], redo)? {
            let header = self.table().get_header(copy);
            header.store_usage(usage);
            header.undo_depth.set(depth.saturating_add(header.undo_depth.get()));
            self.policy.track(copy, usage);
        }
        Ok(())
    }

    /// Copies `image` into a frame that only the returned guard can reach.
    pub(crate) fn copy_into_guard<'a>(
        &mut self,
        table: &'a FrameTable,
        page_lsn: Lsn,
        image: &[u8],
    ) -> Option<PageGuard<'a>> {
        let mut reserved = self.reserve_frame(true)?;
        reserved.fill(table, image);
        self.reserved_count -= 1;
        let frame = self.writer.cancel_reservation(reserved);
        self.retired.push_back(frame);
        Some(self.writer.acquire_unlinked_guard(table, frame, page_lsn))
    }
}
