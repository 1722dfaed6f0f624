//! The write side of the frames' sequence locks and hash chains.
//!
//! A table has one `FrameWriter`, so `&mut self` proves that no other write is in progress, but to a
//! [`ReservedFrame`].
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Release, SeqCst};

use porthold_core::{Lsn, PageId, PageMut, Result};

use super::checksum::{hash_identity, hash_image, hash_range};
use super::prefaulted_array::SequentialPrefaulter;
use super::reservation::ReservedFrame;
use super::shared_file::SharedFile;
use super::stamp::{POISONED, UNLINKED};
use super::table::{FrameHeader, FrameId, FrameTable, PageGuard, load_link, store_link};
use super::undo::{CHECKPOINT_INTERVAL, UndoWriter, Version};
use crate::sync::{AtomicU32, fence};

pub(super) struct FrameWriter {
    table: Arc<FrameTable>,
    undo: UndoWriter,
    undo_prefaulter: SequentialPrefaulter,
    /// One page, in which a `Redo` makes its changes.
    staging: Box<[u8]>,
    /// Present if the frames are in shared memory, and so carry checksums.
    checksum_seed: Option<u64>,
}

impl FrameWriter {
    pub(super) fn new(
        page_size: usize,
        max_frame_count: usize,
        file: Option<&SharedFile>,
    ) -> std::io::Result<Self> {
        let table = Arc::new(FrameTable::reserve(page_size, max_frame_count, file)?);
        let staging = vec![0; page_size].into();
        Ok(Self {
            table,
            undo: UndoWriter::new(),
            undo_prefaulter: SequentialPrefaulter::new(0),
            staging,
            checksum_seed: file.map(|file| file.seed),
        })
    }

    pub(super) fn table(&self) -> &Arc<FrameTable> {
        &self.table
    }

    /// Returns the frame linked for `page`, current or stale.
    pub(super) fn find_frame(&self, page: PageId) -> Option<FrameId> {
        self.table.walk_chain(page).find(|&frame| self.table.get_header(frame).page.get() == page.0)
    }

    pub(super) fn get_image(&self, frame: FrameId) -> &[u8] {
        assert_ne!(self.table.get_header(frame).stamp.get(), UNLINKED);
        // SAFETY: writing a linked frame needs `&mut self`.
        unsafe {
            self.table.images.get_bytes(self.table.get_image_offset(frame), self.table.page_size)
        }
    }

    /// Opens `frame` for writing, unless it is pinned.
    #[inline(always)]
    pub(super) fn edit(&mut self, frame: FrameId) -> Option<FrameEditor<'_>> {
        self.open_frame(frame).then(|| self.create_editor(frame, None))
    }

    /// Hands an unlinked `frame` to the caller, unless it is pinned.
    pub(super) fn reserve(&mut self, frame: FrameId) -> Option<ReservedFrame> {
        self.open_frame(frame).then(|| ReservedFrame {
            frame,
            word_sum: self.checksum_seed.map(|_| 0),
            is_filled: false,
            table_address: Arc::as_ptr(&self.table).addr(),
        })
    }

    /// Takes back a filled frame as `version` of `page`. It is unreadable until
    /// [`FrameEditor::set_stamp`].
    pub(super) fn edit_reserved(
        &mut self,
        ReservedFrame { frame, word_sum, is_filled, .. }: ReservedFrame,
        page: PageId,
        version: Version,
    ) -> FrameEditor<'_> {
        assert!(is_filled);
        let mut editor = self.create_editor(frame, word_sum);
        (editor.version, editor.lsn) = (version, version.page_lsn);
        editor.section.0.page.set(page.0);
        editor.section.0.undo_depth.set(0);
        editor.store_version();
        editor
    }

    /// Takes back a frame, which stays unlinked.
    pub(super) fn cancel_reservation(&mut self, reserved: ReservedFrame) -> FrameId {
        drop(WriteSection(self.table.get_header(reserved.frame)));
        reserved.frame
    }

    /// Returns whether a frame that this process has adopted is reserved.
    pub(super) fn is_reserved(&self, frame: FrameId) -> bool {
        self.table.get_header(frame).sequence.get() & 1 == 1
    }

    /// Leaves the sequence number of `frame` odd and returns true, unless it is pinned. It must not be
    /// reserved.
    #[inline(always)]
    fn open_frame(&mut self, frame: FrameId) -> bool {
        let section = WriteSection::begin(self.table.get_header(frame));
        (!section.0.is_pinned()).then(|| std::mem::forget(section)).is_some()
    }

    /// Edits an open frame. `word_sum` is that of its contents, if they were replaced.
    #[inline(always)]
    fn create_editor(&mut self, frame: FrameId, word_sum: Option<u64>) -> FrameEditor<'_> {
        let undo_bytes = self.undo.end_position as usize;
        self.undo_prefaulter.advance(undo_bytes, &self.table, |table| &table.undo.ring);
        let section = WriteSection(self.table.get_header(frame));
        let version = section.0.load_version();
        let checksum = self.checksum_seed.map(|seed| RunningChecksum {
            seed,
            word_sum: word_sum.unwrap_or_else(|| {
                section.0.checksum.get().wrapping_sub(hash_identity(section.0, seed))
            }),
            open_range: 0..0,
        });
        let image = OpenImage {
            table: &self.table,
            frame,
            staging: &mut self.staging,
            staged_range: Cell::default(),
        };
        let undo = &mut self.undo;
        FrameEditor { undo, image, version, lsn: version.page_lsn, checksum, section }
    }

    /// Takes over a frame that this process has never used, and leaves it unlinked. Returns the
    /// stamp that an earlier process left on it, unless it was killed while writing the frame.
    pub(super) fn adopt(&mut self, frame: FrameId) -> Option<u32> {
        let header = self.table.get_header(frame);
        let saved_stamp = (header.sequence.get() & 1 == 0).then(|| header.stamp.get());
        header.stamp.set(UNLINKED);
        header.sequence.set(0);
        header.pin_count.set(0);
        header.undo_position.set(0);
        header.checkpoint_position.set(0);
        saved_stamp
    }

    /// Changes the stamp of a linked frame whose contents stay the same.
    pub(super) fn update_stamp(&mut self, frame: FrameId, update: impl FnOnce(u32) -> u32) {
        let header = self.table.get_header(frame);
        let hash = || self.checksum_seed.map_or(0, |seed| hash_identity(header, seed));
        let word_sum = header.checksum.get().wrapping_sub(hash());
        header.stamp.store(update(header.stamp.get()), Release);
        header.checksum.set(word_sum.wrapping_add(hash()));
    }

    pub(super) fn is_checksum_valid(&self, frame: FrameId) -> bool {
        let (header, image) = (self.table.get_header(frame), self.get_image(frame));
        self.checksum_seed.is_some_and(|seed| {
            header.checksum.get() == hash_image(image).wrapping_add(hash_identity(header, seed))
        })
    }

    /// Adds a frame, whose header names its page, to that page's hash chain.
    pub(super) fn link(&mut self, frame: FrameId) {
        let header = self.table.get_header(frame);
        let bucket = self.table.get_bucket(PageId(header.page.get()));
        store_link(&header.next_link, load_link(bucket));
        store_link(bucket, Some(frame));
    }

    /// Removes a linked frame from its chain. No read or pin of it succeeds afterwards.
    pub(super) fn unlink(&mut self, frame: FrameId) {
        let section = WriteSection::begin(self.table.get_header(frame));
        section.0.stamp.set(UNLINKED);
        section.0.checksum.set(0);
        let mut link = self.table.get_bucket(PageId(section.0.page.get()));
        while load_link(link) != Some(frame) {
            let next = load_link(link).expect("a linked frame is in its chain");
            link = &self.table.get_header(next).next_link;
        }
        store_link(link, load_link(&section.0.next_link));
    }

    pub(super) fn is_pinned(&self, frame: FrameId) -> bool {
        self.table.get_header(frame).is_pinned()
    }

    /// Pins an unlinked frame that the caller has filled. `table` is this writer's table.
    pub(super) fn pin_unlinked<'a>(
        &mut self,
        table: &'a FrameTable,
        frame: FrameId,
        page_lsn: Lsn,
    ) -> PageGuard<'a> {
        assert!(std::ptr::eq(table, &*self.table));
        table.get_header(frame).pin_count.fetch_add(1, SeqCst);
        PageGuard { table, frame, page_lsn }
    }

    /// Rebuilds the chains of the frames below `frame_count` over `bucket_count` buckets.
    pub(super) fn rehash(&mut self, bucket_count: usize, frame_count: u32) {
        let buckets = self.table.buckets.as_atomics::<AtomicU32>();
        for bucket in &buckets[..self.table.bucket_count.get() as usize] {
            store_link(bucket, None);
        }
        self.table.bucket_count.set(bucket_count as u64);
        for frame in (0..frame_count).map(FrameId) {
            if self.table.get_header(frame).stamp.get() != UNLINKED {
                self.link(frame);
            }
        }
    }

    pub(super) fn resize_undo(&mut self, capacity_bytes: u64) {
        self.undo.resize(&self.table.undo, capacity_bytes);
        self.undo_prefaulter = SequentialPrefaulter::new(capacity_bytes as usize);
    }

    /// Frees what an earlier process left in the frames from `start`, which this one has never used.
    pub(super) fn release_unused_images(&mut self, start: u32) {
        // SAFETY: no frame in the range has been linked or pinned, and `&mut self` excludes the
        // writer's borrows.
        unsafe {
            self.table.images.release(self.table.get_image_offset(FrameId(start))..usize::MAX)
        };
    }

    /// Returns the memory of the unused frames in `frames`, all unlinked, to the kernel. They need
    /// [`Self::restore_images`] before their next use.
    pub(super) fn release_images(&mut self, frames: Range<u32>) {
        let mut start = frames.start;
        for index in frames.start..=frames.end {
            if index == frames.end
                || self.is_pinned(FrameId(index))
                || self.is_reserved(FrameId(index))
            {
                let [from, to] =
                    [start, index].map(|index| self.table.get_image_offset(FrameId(index)));
                // SAFETY: `&mut self` excludes the writer's borrows, and no frame in the range is
                // reserved, has a guard or can get one.
                unsafe { self.table.images.release_under_readers(from..to) };
                start = index + 1;
            }
        }
    }

    /// Maps the shared file over `frames` again, which must have space in it.
    pub(super) fn restore_images(
        &mut self,
        frames: Range<u32>,
        uses_huge_pages: bool,
    ) -> std::io::Result<()> {
        let [from, to] =
            [frames.start, frames.end].map(|index| self.table.get_image_offset(FrameId(index)));
        // SAFETY: the private bytes are of frames that were released, and that have been unused since.
        unsafe { self.table.images.map_file_range(from..to) }?;
        if uses_huge_pages {
            self.table.images.request_huge_pages();
        }
        Ok(())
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
}

impl Drop for WriteSection<'_> {
    fn drop(&mut self) {
        self.0.sequence.store(self.0.sequence.get() + 1, Release);
    }
}

/// The bytes of a frame that has no guard and an odd sequence number, which stops new guards.
///
/// Readers may be copying them, so no `&mut` ever covers them. A change is made in `staging`, and is
/// stored before the next access.
struct OpenImage<'a> {
    table: &'a FrameTable,
    frame: FrameId,
    /// Borrowing it excludes the writer's other accesses to the frame.
    staging: &'a mut [u8],
    /// Where the first bytes of `staging` belong. Only `&mut self` makes it non-empty.
    staged_range: Cell<Range<usize>>,
}

impl OpenImage<'_> {
    /// Stores any staged bytes, and returns the image.
    #[inline(always)]
    fn flush(&self) -> &[u8] {
        let (offset, range) = (self.table.get_image_offset(self.frame), self.staged_range.take());
        // SAFETY: the frame has no guard. Bytes are staged only if nothing has been returned from here
        // since `&mut self` was last borrowed, and no store follows until it is borrowed again.
        unsafe {
            if !range.is_empty() {
                self.table.images.store(offset + range.start, &self.staging[..range.len()]);
            }
            self.table.images.get_bytes(offset, self.table.page_size)
        }
    }

    /// Returns a copy of `range`, whose changes the next flush stores.
    #[inline(always)]
    fn stage(&mut self, range: Range<usize>) -> &mut [u8] {
        assert!(range.start <= range.end && range.end <= self.flush().len());
        let bytes = &mut self.staging[..range.len()];
        // This thread is the only writer, so the copy is exact.
        let offset = self.table.get_image_offset(self.frame) + range.start;
        self.table.images.copy_optimistically(offset, bytes);
        self.staged_range.set(range);
        bytes
    }

    #[inline(always)]
    fn write(&mut self, offset: usize, bytes: &[u8]) {
        assert!(bytes.len() <= self.flush()[offset..].len());
        // SAFETY: the frame has no guard, and `&mut self` excludes the references from `flush`.
        unsafe { self.table.images.store(self.table.get_image_offset(self.frame) + offset, bytes) };
    }
}

/// An unpinned frame, open for writing. Readers retry until it is dropped.
pub(super) struct FrameEditor<'a> {
    undo: &'a mut UndoWriter,
    image: OpenImage<'a>,
    version: Version,
    /// The LSN of the record being applied.
    lsn: Lsn,
    checksum: Option<RunningChecksum>,
    section: WriteSection<'a>,
}

struct RunningChecksum {
    seed: u64,
    /// The sum of the hashes of the blocks outside `open_range`.
    word_sum: u64,
    open_range: Range<usize>,
}

impl RunningChecksum {
    /// Ends the writes to the open range, and opens `range`.
    fn open(&mut self, image: &[u8], range: Range<usize>) {
        let closed_range = std::mem::replace(&mut self.open_range, range.clone());
        self.word_sum = self
            .word_sum
            .wrapping_add(hash_range(image, closed_range))
            .wrapping_sub(hash_range(image, range));
    }
}

impl Drop for FrameEditor<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        let image = self.image.flush();
        if let Some(checksum) = &mut self.checksum {
            checksum.open(image, 0..0);
            let header = self.section.0;
            header
                .checksum
                .set(checksum.word_sum.wrapping_add(hash_identity(header, checksum.seed)));
        }
    }
}

impl FrameEditor<'_> {
    pub(super) fn set_stamp(&mut self, stamp: u32) {
        self.section.0.stamp.set(stamp);
    }

    /// Runs `redo` on the image as the change at `lsn`, and saves what it overwrites. After an
    /// error the frame is stale.
    #[inline(always)]
    pub(super) fn apply(
        &mut self,
        lsn: Lsn,
        redo: impl FnOnce(&mut dyn PageMut) -> Result<()>,
    ) -> Result<()> {
        self.lsn = lsn;
        // A frame that an error or a panic leaves half written must never be read or pinned again.
        let stamp = self.section.0.stamp.get();
        self.set_stamp(POISONED);
        redo(self)?;
        self.set_stamp(stamp);
        if self.version.page_lsn != lsn {
            self.begin_change(0..0);
        }
        if self.section.0.undo_depth.get() >= CHECKPOINT_INTERVAL {
            self.section.0.undo_depth.set(0);
            self.undo.save_checkpoint(
                &self.image.table.undo,
                &mut self.version,
                self.image.flush(),
            );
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
        self.image.flush()
    }

    fn modify(&mut self, range: Range<usize>) -> &mut [u8] {
        self.begin_change(range.clone());
        self.image.stage(range)
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.begin_change(offset..offset + bytes.len());
        self.image.write(offset, bytes);
    }
}

impl FrameEditor<'_> {
    /// Saves what is in `range`. Panics, with nothing changed, if it is out of bounds.
    #[inline(always)]
    fn begin_change(&mut self, range: Range<usize>) {
        let (image, log) = (self.image.flush(), &self.image.table.undo);
        self.undo.save_bytes(log, &mut self.version, self.lsn, range.start, &image[range.clone()]);
        let depth = &self.section.0.undo_depth;
        depth.set(depth.get().saturating_add(1));
        if let Some(checksum) = &mut self.checksum {
            checksum.open(image, range);
        }
    }
}
