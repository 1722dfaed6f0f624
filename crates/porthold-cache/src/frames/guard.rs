//! Reads that borrow a frame instead of copying it. They write its header.
#![allow(unsafe_code)]

use std::ops::Deref;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

use porthold_core::{Lsn, PageId};

use super::header::FrameId;
use super::reader::{HeaderRecorder, UsageRecorder};
use super::table::FrameTable;
use crate::sync::fence;

/// Leaked guards must not wrap `guard_count`. Each thread can exceed this by one, for a moment.
pub(super) const MAX_GUARD_COUNT: u32 = u32::MAX / 2;

impl FrameTable {
    /// Borrows the frame of `page` if its newest version is the one at the published `lsn`, and it has
    /// fewer than [`MAX_GUARD_COUNT`] guards.
    #[inline]
    pub(crate) fn acquire_guard(&self, page: PageId, lsn: Lsn) -> Option<PageGuard<'_>> {
        let frame = self.find_frame(page)?;
        let header = self.get_header(frame);
        let sequence = header.sequence.load(Acquire);
        let page_lsn = Lsn(header.page_lsn.get());
        let is_current = header.page.get() == page.0 && header.state.get() == self.get_generation();
        if sequence & 1 == 1 || !is_current || page_lsn > lsn {
            return None;
        }
        fence(Acquire);
        // The writer makes `sequence` odd and then loads `guard_count`, all sequentially consistent.
        // So either it sees this guard, or the load below sees its store.
        let guard_count = header.guard_count.fetch_add(1, SeqCst);
        let guard = PageGuard { table: self, frame, page_lsn };
        if header.sequence.load(SeqCst) != sequence || guard_count >= MAX_GUARD_COUNT {
            return None;
        }
        HeaderRecorder.record_read(self, frame, header);
        Some(guard)
    }
}

/// A zero-copy view of one version of a page.
///
/// The bytes never change. The frame counts against the cache's capacity until the guard is
/// dropped, and replay copies the page instead of waiting for it.
pub struct PageGuard<'a> {
    pub(super) table: &'a FrameTable,
    pub(super) frame: FrameId,
    pub(crate) page_lsn: Lsn,
}

impl PageGuard<'_> {
    /// Returns the LSN of the page's last change at or below the snapshot, or 0.
    pub fn page_lsn(&self) -> Lsn {
        self.page_lsn
    }
}

impl Deref for PageGuard<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        let offset = self.table.get_image_offset(self.frame);
        // SAFETY: `FrameWriter` neither writes nor releases a frame that has a guard.
        unsafe { self.table.images.get_bytes(offset, self.table.page_size) }
    }
}

impl Drop for PageGuard<'_> {
    #[inline]
    fn drop(&mut self) {
        self.table.get_header(self.frame).guard_count.fetch_add(-1, Release);
    }
}

impl std::fmt::Debug for PageGuard<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("PageGuard").field("page_lsn", &self.page_lsn).finish()
    }
}
