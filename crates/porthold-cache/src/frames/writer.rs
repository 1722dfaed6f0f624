//! The write side of the frames' sequence locks and hash chains.
//!
//! A table has one `FrameWriter`, so `&mut self` proves that no other write is in progress.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::atomic::fence;

use porthold_core::{Lsn, PageId, PageMut, Result};

use super::table::{FrameHeader, FrameId, FrameTable, PageGuard};
use super::undo::{CHECKPOINT_INTERVAL, UndoWriter, Version};
use crate::sync::AtomicU32;

pub(super) struct FrameWriter {
    table: Arc<FrameTable>,
    undo: UndoWriter,
}

impl FrameWriter {
    pub(super) fn new(page_size: usize, max_frame_count: usize) -> Result<Self> {
        let table = Arc::new(FrameTable::reserve(page_size, max_frame_count)?);
        Ok(Self { table, undo: UndoWriter::new() })
    }

    pub(super) fn table(&self) -> &Arc<FrameTable> {
        &self.table
    }

    /// Returns the frame linked for `page`, current or stale.
    pub(super) fn find_frame(&self, page: PageId) -> Option<FrameId> {
        self.table.walk_chain(page).find(|&frame| self.table.get_header(frame).page.get() == page.0)
    }

    pub(super) fn get_image(&self, frame: FrameId) -> &[u8] {
        // SAFETY: writing needs `&mut self`.
        unsafe {
            self.table.images.get_bytes(self.table.get_image_offset(frame), self.table.page_size)
        }
    }

    /// Opens `frame` for writing, unless it is pinned.
    pub(super) fn edit(&mut self, frame: FrameId) -> Option<FrameEditor<'_>> {
        let section = WriteSection::begin(self.table.get_header(frame));
        if section.is_pinned() {
            return None;
        }
        let offset = self.table.get_image_offset(frame);
        // SAFETY: `&mut self` excludes the writer's other borrows. The frame has no guard, and the
        // odd sequence number stops new ones and invalidates optimistic reads.
        let image = unsafe { self.table.images.get_bytes_mut(offset, self.table.page_size) };
        let version = section.0.load_version();
        Some(FrameEditor {
            table: &self.table,
            undo: &mut self.undo,
            image,
            version,
            lsn: version.page_lsn,
            section,
        })
    }

    /// Adds a frame, whose header names its page, to that page's hash chain.
    pub(super) fn link(&mut self, frame: FrameId) {
        let header = self.table.get_header(frame);
        let bucket = self.table.get_bucket(PageId(header.page.get()));
        header.next_link.set(bucket.get());
        bucket.set(frame.to_link());
    }

    /// Removes a linked frame from its chain. No read or pin of it succeeds afterwards.
    pub(super) fn unlink(&mut self, frame: FrameId) {
        let section = WriteSection::begin(self.table.get_header(frame));
        section.0.stamp.set(0);
        let mut link = self.table.get_bucket(PageId(section.0.page.get()));
        while link.get() != frame.to_link() {
            let next = FrameId::from_link(link.get()).expect("a linked frame is in its chain");
            link = &self.table.get_header(next).next_link;
        }
        link.set(section.0.next_link.get());
    }

    pub(super) fn is_pinned(&self, frame: FrameId) -> bool {
        self.table.get_header(frame).pin_count.load(SeqCst) != 0
    }

    /// Pins an unlinked frame that the caller has filled. `table` is this writer's table.
    pub(super) fn pin_unlinked<'a>(
        &mut self,
        table: &'a FrameTable,
        frame: FrameId,
        page_lsn: Lsn,
    ) -> PageGuard<'a> {
        assert!(std::ptr::eq(table, &*self.table));
        table.get_header(frame).pin_count.add(1);
        PageGuard { table, frame, page_lsn }
    }

    /// Rebuilds the chains of the frames below `frame_count` over `bucket_count` buckets.
    pub(super) fn rehash(&mut self, bucket_count: usize, frame_count: u32) {
        let buckets = self.table.buckets.as_atomics::<AtomicU32>();
        for bucket in &buckets[..self.table.bucket_count.get() as usize] {
            bucket.set(0);
        }
        self.table.bucket_count.set(bucket_count as u64);
        for frame in (0..frame_count).map(FrameId) {
            if self.table.get_header(frame).stamp.get() != 0 {
                self.link(frame);
            }
        }
    }

    pub(super) fn resize_undo(&mut self, capacity_bytes: u64) {
        self.undo.resize(&self.table.undo, capacity_bytes);
    }

    /// Returns the memory of the unpinned frames in `frames`, all unlinked, to the kernel.
    pub(super) fn release_images(&mut self, frames: Range<u32>) {
        let mut start = frames.start;
        for index in frames.start..=frames.end {
            if index == frames.end || self.is_pinned(FrameId(index)) {
                let [from, to] =
                    [start, index].map(|index| self.table.get_image_offset(FrameId(index)));
                // SAFETY: `&mut self` excludes the writer's borrows, and no frame in the range has
                // a guard or can get one.
                unsafe { self.table.images.release(from..to) };
                start = index + 1;
            }
        }
    }
}

/// Keeps a frame's sequence number odd.
struct WriteSection<'a>(&'a FrameHeader);

impl<'a> WriteSection<'a> {
    fn begin(header: &'a FrameHeader) -> Self {
        header.sequence.store(header.sequence.get() + 1, SeqCst);
        fence(Release);
        Self(header)
    }

    fn is_pinned(&self) -> bool {
        self.0.pin_count.load(SeqCst) != 0
    }
}

impl Drop for WriteSection<'_> {
    fn drop(&mut self) {
        // A frame that a panic left half written must never be read or pinned again.
        if std::thread::panicking() {
            self.0.stamp.set(u32::MAX);
        }
        self.0.sequence.store(self.0.sequence.get() + 1, Release);
    }
}

/// An unpinned frame, open for writing. Readers retry until it is dropped.
pub(super) struct FrameEditor<'a> {
    table: &'a FrameTable,
    undo: &'a mut UndoWriter,
    image: &'a mut [u8],
    version: Version,
    /// The LSN of the record being applied.
    lsn: Lsn,
    section: WriteSection<'a>,
}

impl FrameEditor<'_> {
    /// Replaces the frame's contents, leaving it unreadable until [`Self::set_stamp`].
    pub(super) fn fill(&mut self, page: PageId, version: Version, image: &[u8]) {
        self.image.copy_from_slice(image);
        self.version = version;
        self.section.0.page.set(page.0);
        self.section.0.undo_depth.set(0);
        self.store_version();
    }

    pub(super) fn set_stamp(&mut self, stamp: u32) {
        self.section.0.stamp.set(stamp);
    }

    /// Runs `redo` on the image as the change at `lsn`, and saves what it overwrites. After an
    /// error the frame is stale.
    pub(super) fn apply(
        &mut self,
        lsn: Lsn,
        redo: impl FnOnce(&mut dyn PageMut) -> Result<()>,
    ) -> Result<()> {
        self.lsn = lsn;
        redo(self).inspect_err(|_| self.set_stamp(u32::MAX))?;
        if self.version.page_lsn != lsn {
            self.modify(0..0);
        }
        if self.section.0.undo_depth.get() >= CHECKPOINT_INTERVAL {
            self.section.0.undo_depth.set(0);
            self.undo.save_checkpoint(&self.table.undo, &mut self.version, self.image);
        }
        self.store_version();
        Ok(())
    }

    fn store_version(&self) {
        let header = self.section.0;
        header.page_lsn.set(self.version.page_lsn.0);
        header.undo_position.set(self.version.undo_position);
        header.checkpoint_position.set(self.version.checkpoint_position);
    }
}

impl PageMut for FrameEditor<'_> {
    fn as_bytes(&self) -> &[u8] {
        self.image
    }

    fn modify(&mut self, range: Range<usize>) -> &mut [u8] {
        let old_bytes = &self.image[range.clone()];
        self.undo.save_bytes(&self.table.undo, &mut self.version, self.lsn, range.start, old_bytes);
        let depth = &self.section.0.undo_depth;
        depth.set(depth.get().saturating_add(1));
        &mut self.image[range]
    }
}
