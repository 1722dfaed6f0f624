//! The write side of the frames' sequence locks and hash chains.
//!
//! A table has one `FrameWriter`, so `&mut self` proves that no other write is in progress, but to a
//! [`ReservedFrame`].
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Release, SeqCst};

use porthold_core::{Lsn, PageId, PageMut, Result, prefetch_line};

use super::checksum::{ImageHash, hash_identity, hash_image};
use super::guard::PageGuard;
use super::header::{FrameHeader, FrameId, Version, load_link, store_link};
use super::reservation::ReservedFrame;
use super::state::{POISONED, UNLINKED};
use super::table::FrameTable;
use super::undo::{CHECKPOINT_INTERVAL, UndoWriter};
use crate::memory::{HUGE_PAGE_BYTES, SequentialPrefaulter};
use crate::sync::{AtomicU32, fence};

pub(crate) struct FrameWriter {
    table: Arc<FrameTable>,
    undo: UndoWriter,
    undo_prefaulter: SequentialPrefaulter,
    /// One page, in which a `Redo` makes its changes.
    staging: Box<[u8]>,
    /// Present if the frames are in shared memory, and so carry checksums.
    checksum_seed: Option<u64>,
    /// During a rehash, the number of buckets for which a frame may still be linked.
    previous_bucket_count: Option<usize>,
}

impl FrameWriter {
    /// `checksum_seed` is present if the frames of `table` outlive the process.
    pub(crate) fn new(table: FrameTable, checksum_seed: Option<u64>) -> Self {
        Self {
            staging: vec![0; table.page_size].into(),
            table: Arc::new(table),
            undo: UndoWriter::new(),
            undo_prefaulter: SequentialPrefaulter::new(0),
            checksum_seed,
            previous_bucket_count: None,
        }
    }

    pub(crate) fn table(&self) -> &Arc<FrameTable> {
        &self.table
    }

    /// Returns the frame linked for `page`, current or stale.
    pub(crate) fn find_frame(&self, page: PageId) -> Option<FrameId> {
        let has_page = |&frame: &FrameId| self.table.get_header(frame).page.get() == page.0;
        let search_chain = |bucket| self.table.walk_chain(bucket).find(has_page);
        search_chain(self.table.get_bucket(page))
            .or_else(|| search_chain(self.get_previous_bucket(page)?))
    }

    fn get_previous_bucket(&self, page: PageId) -> Option<&AtomicU32> {
        Some(self.table.get_bucket_among(page, self.previous_bucket_count?))
    }

    /// Returns the link to `frame` in the chain that starts at `link`.
    fn find_link<'a>(&'a self, mut link: &'a AtomicU32, frame: FrameId) -> Option<&'a AtomicU32> {
        loop {
            let next = load_link(link)?;
            if next == frame {
                return Some(link);
            }
            link = &self.table.get_header(next).next_link;
        }
    }

    pub(crate) fn get_image(&self, frame: FrameId) -> &[u8] {
        assert_ne!(self.table.get_header(frame).state.get(), UNLINKED);
        // SAFETY: writing a linked frame needs `&mut self`.
        unsafe {
            self.table.images.get_bytes(self.table.get_image_offset(frame), self.table.page_size)
        }
    }

    /// Opens `frame` for writing, unless it has a guard.
    #[inline(always)]
    pub(crate) fn edit(&mut self, frame: FrameId) -> Option<FrameEditor<'_>> {
        if !self.open_frame(frame) {
            return None;
        }
        Some(self.create_editor(frame, None))
    }

    /// Hands an unlinked `frame` to the caller, unless it has a guard.
    pub(crate) fn reserve(&mut self, frame: FrameId) -> Option<ReservedFrame> {
        if !self.open_frame(frame) {
            return None;
        }
        Some(ReservedFrame {
            frame,
            image_crc: self.checksum_seed.map(|_| 0),
            is_filled: false,
            table_address: Arc::as_ptr(&self.table).addr(),
        })
    }

    /// Takes back a filled frame as `version` of `page`. It is unreadable until
    /// [`FrameEditor::set_state`].
    pub(crate) fn edit_reserved(
        &mut self,
        ReservedFrame { frame, image_crc, is_filled, .. }: ReservedFrame,
        page: PageId,
        version: Version,
    ) -> FrameEditor<'_> {
        assert!(is_filled);
        let mut editor = self.create_editor(frame, image_crc);
        editor.version = version;
        editor.lsn = version.page_lsn;
        editor.section.0.page.set(page.0);
        editor.section.0.undo_depth.set(0);
        editor.store_version();
        editor
    }

    /// Takes back a frame, which stays unlinked.
    pub(crate) fn cancel_reservation(&mut self, reserved: ReservedFrame) -> FrameId {
        drop(WriteSection(self.table.get_header(reserved.frame)));
        reserved.frame
    }

    /// Returns whether a frame that this process has adopted is reserved.
    pub(crate) fn is_reserved(&self, frame: FrameId) -> bool {
        self.table.get_header(frame).sequence.get() & 1 == 1
    }

    /// Leaves the sequence number of `frame` odd and returns true, unless it has a guard. It must not be
    /// reserved.
    #[inline(always)]
    fn open_frame(&mut self, frame: FrameId) -> bool {
        let section = WriteSection::begin(self.table.get_header(frame));
        if section.0.has_guard() {
            return false;
        }
        std::mem::forget(section);
        true
    }

    /// Edits an open frame. `image_crc` is that of its contents, if they were replaced.
    #[inline(always)]
    fn create_editor(&mut self, frame: FrameId, image_crc: Option<u64>) -> FrameEditor<'_> {
        let undo_bytes = self.undo.end_position as usize;
        self.undo_prefaulter.advance(undo_bytes, &self.table, |table| &table.undo_ring);
        let section = WriteSection(self.table.get_header(frame));
        let version = section.0.load_version();
        let checksum = self.checksum_seed.map(|seed| RunningChecksum {
            seed,
            image_hash: ImageHash::new(image_crc.unwrap_or_else(|| {
                section.0.checksum.get().wrapping_sub(hash_identity(section.0, seed))
            })),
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
    /// state that an earlier process left on it, unless it was killed while writing the frame.
    pub(crate) fn adopt(&mut self, frame: FrameId) -> Option<u32> {
        let header = self.table.get_header(frame);
        let saved_state = (header.sequence.get() & 1 == 0).then(|| header.state.get());
        header.state.set(UNLINKED);
        // Not 0, which every header has once the `SIGBUS` handler has replaced the mapping.
        header.sequence.set(2);
        header.guard_count.set(0);
        header.undo_position.set(0);
        header.checkpoint_position.set(0);
        saved_state
    }

    /// Changes the state of a linked frame whose contents stay the same.
    pub(crate) fn update_state(&mut self, frame: FrameId, update: impl FnOnce(u32) -> u32) {
        let header = self.table.get_header(frame);
        let hash = || self.checksum_seed.map_or(0, |seed| hash_identity(header, seed));
        let image_crc = header.checksum.get().wrapping_sub(hash());
        header.state.store(update(header.state.get()), Release);
        header.checksum.set(image_crc.wrapping_add(hash()));
    }

    pub(crate) fn is_checksum_valid(&self, frame: FrameId) -> bool {
        let header = self.table.get_header(frame);
        let image = self.get_image(frame);
        self.checksum_seed.is_some_and(|seed| {
            header.checksum.get() == hash_image(image).wrapping_add(hash_identity(header, seed))
        })
    }

    /// Adds a frame, whose header names its page, to that page's hash chain.
    pub(crate) fn link(&mut self, frame: FrameId) {
        let header = self.table.get_header(frame);
        let bucket = self.table.get_bucket(PageId(header.page.get()));
        store_link(&header.next_link, load_link(bucket));
        store_link(bucket, Some(frame));
    }

    /// Removes a linked frame from its chain. No read or guard of it succeeds afterwards.
    pub(crate) fn unlink(&mut self, frame: FrameId) {
        let section = WriteSection::begin(self.table.get_header(frame));
        section.0.state.set(UNLINKED);
        section.0.checksum.set(0);
        self.remove_from_chain(frame);
    }

    fn remove_from_chain(&self, frame: FrameId) {
        let header = self.table.get_header(frame);
        let page = PageId(header.page.get());
        let link = self.find_link(self.table.get_bucket(page), frame);
        let link = link.or_else(|| self.find_link(self.get_previous_bucket(page)?, frame));
        store_link(link.expect("a linked frame is in its chain"), load_link(&header.next_link));
    }

    pub(crate) fn has_guard(&self, frame: FrameId) -> bool {
        self.table.get_header(frame).has_guard()
    }

    /// Borrows an unlinked frame that the caller has filled. `table` is this writer's table.
    pub(crate) fn acquire_unlinked_guard<'a>(
        &mut self,
        table: &'a FrameTable,
        frame: FrameId,
        page_lsn: Lsn,
    ) -> PageGuard<'a> {
        assert!(std::ptr::eq(table, &*self.table));
        table.get_header(frame).guard_count.fetch_add(1, SeqCst);
        PageGuard { table, frame, page_lsn }
    }

    /// Starts using `bucket_count` buckets. Until a frame has been rehashed, only the writer finds it.
    pub(crate) fn begin_rehash(&mut self, bucket_count: usize) {
        assert!(!self.is_rehashing());
        self.previous_bucket_count = Some(self.table.control.bucket_count.get() as usize);
        self.table.control.bucket_count.set(bucket_count as u64);
    }

    pub(crate) fn is_rehashing(&self) -> bool {
        self.previous_bucket_count.is_some()
    }

    /// Moves a linked frame to the chain in which readers look for it, if it is in another.
    #[inline]
    pub(crate) fn rehash_frame(&mut self, frame: FrameId) {
        let page = PageId(self.table.get_header(frame).page.get());
        if self.is_rehashing() && self.find_link(self.table.get_bucket(page), frame).is_none() {
            self.remove_from_chain(frame);
            self.link(frame);
        }
    }

    /// Rehashes the linked frames among `frames`.
    pub(crate) fn rehash_frames(&mut self, frames: Range<u32>) {
        let is_linked = |&frame: &FrameId| self.table.get_header(frame).state.get() != UNLINKED;
        let frames = Vec::from_iter(frames.map(FrameId).filter(is_linked));
        for &frame in &frames {
            let page = PageId(self.table.get_header(frame).page.get());
            self.table.prefetch_bucket(page);
            self.get_previous_bucket(page).inspect(|&bucket| prefetch_line(bucket));
        }
        frames.into_iter().for_each(|frame| self.rehash_frame(frame));
    }

    /// Every linked frame must have been rehashed.
    pub(crate) fn end_rehash(&mut self) {
        self.previous_bucket_count = None;
    }

    /// After a shrink, the caller frees the memory with [`Self::release_undo_chunk`].
    pub(crate) fn resize_undo(&mut self, capacity_bytes: u64) {
        self.undo.resize(self.table.get_undo_log(), capacity_bytes);
        self.undo_prefaulter = SequentialPrefaulter::new(capacity_bytes as usize);
    }

    /// Frees a part of the undo log's memory above its capacity. Returns whether more remains.
    pub(crate) fn release_undo_chunk(&mut self) -> bool {
        self.undo.release_chunk(self.table.get_undo_log())
    }

    /// Frees the headers that an earlier process left from about `start`, which this one has never used.
    pub(crate) fn release_unused_headers(&mut self, start: u32) {
        let offset = (start as usize * size_of::<FrameHeader>()).next_multiple_of(HUGE_PAGE_BYTES);
        // SAFETY: headers are accessed only as atomics.
        unsafe { self.table.headers.release(offset..usize::MAX) };
    }

    /// Frees what an earlier process left in the frames from `start`, which this one has never used.
    pub(crate) fn release_unused_images(&mut self, start: u32) {
        // SAFETY: no frame in the range has been linked or borrowed, and `&mut self` excludes the
        // writer's borrows.
        unsafe {
            self.table.images.release(self.table.get_image_offset(FrameId(start))..usize::MAX)
        };
    }

    /// Returns the memory of the unused frames in `frames`, all unlinked, to the kernel. They need
    /// [`Self::remap_images`] before their next use.
    pub(crate) fn release_images(&mut self, frames: Range<u32>) {
        let mut start = frames.start;
        for index in frames.start..=frames.end {
            if index == frames.end
                || self.has_guard(FrameId(index))
                || self.is_reserved(FrameId(index))
            {
                let from = self.table.get_image_offset(FrameId(start));
                let to = self.table.get_image_offset(FrameId(index));
                // SAFETY: `&mut self` excludes the writer's borrows, and no frame in the range is
                // reserved, has a guard or can get one.
                unsafe { self.table.images.release_under_readers(from..to) };
                start = index + 1;
            }
        }
    }

    /// Maps the shared file over `frames` again. Each needs space in it before its next use.
    pub(crate) fn remap_images(
        &mut self,
        frames: Range<u32>,
        uses_huge_pages: bool,
    ) -> std::io::Result<()> {
        let from = self.table.get_image_offset(FrameId(frames.start));
        let to = self.table.get_image_offset(FrameId(frames.end));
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
        let offset = self.table.get_image_offset(self.frame);
        let range = self.staged_range.take();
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

/// A frame with no guard, open for writing. Readers retry until it is dropped.
pub(crate) struct FrameEditor<'a> {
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
    image_hash: ImageHash,
}

impl Drop for FrameEditor<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        let image = self.image.flush();
        if let Some(checksum) = &mut self.checksum {
            let image_crc = checksum.image_hash.close_range(image);
            let header = self.section.0;
            header.checksum.set(image_crc.wrapping_add(hash_identity(header, checksum.seed)));
        }
    }
}

impl FrameEditor<'_> {
    pub(crate) fn set_state(&mut self, state: u32) {
        self.section.0.state.set(state);
    }

    /// Runs `redo` on the image as the change at `lsn`, and saves what it overwrites. After an
    /// error the frame is stale.
    #[inline(always)]
    pub(crate) fn apply(
        &mut self,
        lsn: Lsn,
        redo: impl FnOnce(&mut dyn PageMut) -> Result<()>,
    ) -> Result<()> {
        self.lsn = lsn;
        // A frame that an error or a panic leaves half written must never be read or borrowed again.
        let state = self.section.0.state.get();
        self.set_state(POISONED);
        redo(self)?;
        self.set_state(state);
        if self.version.page_lsn != lsn {
            self.begin_change(0..0);
        }
        if self.section.0.undo_depth.get() >= CHECKPOINT_INTERVAL {
            self.section.0.undo_depth.set(0);
            self.undo.save_checkpoint(
                self.image.table.get_undo_log(),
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
        let image = self.image.flush();
        let log = self.image.table.get_undo_log();
        self.undo.save_bytes(log, &mut self.version, self.lsn, range.start, &image[range.clone()]);
        let depth = &self.section.0.undo_depth;
        depth.set(depth.get().saturating_add(1));
        if let Some(checksum) = &mut self.checksum {
            checksum.image_hash.open_range(image, range);
        }
    }
}
