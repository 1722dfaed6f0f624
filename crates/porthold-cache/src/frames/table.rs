//! The frames, and the hash table over them.
//!
//! A frame whose `state` equals the table's generation holds its page as of replay's position, which is
//! at or above every snapshot. So its `page_lsn` is the page's last-written LSN, and one lookup decides a
//! read (invariant 2). The hash chains are only a hint to readers, who validate the frame itself.

use porthold_core::PageId;

use super::control::ControlBlock;
use super::header::{FrameHeader, FrameId, load_link};
use super::state::UNLINKED;
use super::undo::{RING_BYTES, UndoLog};
use crate::hash::hash_to_index;
use crate::memory::{Region, prefetch_line};
use crate::sync::AtomicU32;

pub(crate) const BUCKETS_PER_FRAME: usize = 8;
/// Bounds a reader's walk of a chain that is being relinked.
const MAX_CHAIN_STEPS: usize = 64;

/// The memory that readers share with the writer.
pub(crate) struct FrameTable {
    pub(crate) control: ControlBlock,
    pub(super) page_size: usize,
    pub(crate) headers: Region,
    pub(crate) images: Region,
    pub(crate) buckets: Region,
    pub(super) undo_ring: Region,
}

impl FrameTable {
    /// Reserves private address space for `max_frame_count` frames.
    pub(crate) fn reserve(page_size: usize, max_frame_count: usize) -> std::io::Result<Self> {
        let headers = Region::reserve(max_frame_count * size_of::<FrameHeader>())?;
        let images = Region::reserve(max_frame_count * page_size)?;
        Self::from_regions(page_size, max_frame_count, headers, images)
    }

    /// Creates a table over the `headers` and `images` of `max_frame_count` frames.
    pub(crate) fn from_regions(
        page_size: usize,
        max_frame_count: usize,
        headers: Region,
        images: Region,
    ) -> std::io::Result<Self> {
        Ok(Self {
            control: ControlBlock::new(),
            page_size,
            headers,
            images,
            buckets: Region::reserve(max_frame_count * BUCKETS_PER_FRAME * size_of::<u32>())?,
            undo_ring: Region::reserve(RING_BYTES)?,
        })
    }

    #[inline(always)]
    pub(crate) fn get_generation(&self) -> u32 {
        self.control.generation.get()
    }

    #[inline(always)]
    pub(super) fn get_undo_log(&self) -> UndoLog<'_> {
        UndoLog { ring: &self.undo_ring, control: &self.control.undo }
    }

    #[inline(always)]
    pub(crate) fn page_size(&self) -> usize {
        self.page_size
    }

    pub(crate) fn get_frame_limit(&self) -> u32 {
        self.control.frame_limit.get()
    }

    #[inline(always)]
    pub(crate) fn get_header(&self, frame: FrameId) -> &FrameHeader {
        &self.headers.as_atomics()[frame.0 as usize]
    }

    #[inline(always)]
    pub(super) fn get_bucket(&self, page: PageId) -> &AtomicU32 {
        &self.buckets.as_atomics()[hash_to_index(page, self.control.bucket_count.get() as usize)]
    }

    #[inline(always)]
    pub(crate) fn get_image_offset(&self, frame: FrameId) -> usize {
        frame.0 as usize * self.page_size
    }

    /// Returns the frames of the hash chain of `page`.
    #[inline(always)]
    pub(super) fn walk_chain(&self, page: PageId) -> impl Iterator<Item = FrameId> {
        let mut link = self.get_bucket(page);
        std::iter::from_fn(move || {
            let frame = load_link(link)?;
            link = &self.get_header(frame).next_link;
            Some(frame)
        })
    }

    #[inline(always)]
    pub(crate) fn find_frame(&self, page: PageId) -> Option<FrameId> {
        let mut chain = self.walk_chain(page).take(MAX_CHAIN_STEPS);
        chain.find(|&frame| self.get_header(frame).page.get() == page.0)
    }

    /// Returns the frequency and page of each linked frame below `frame_count`. A frame that changes
    /// meanwhile may be left out, or give its previous page.
    pub(crate) fn list_pages(&self, frame_count: u32) -> impl Iterator<Item = (u8, PageId)> {
        let headers = (0..frame_count).map(|index| self.get_header(FrameId(index)));
        headers
            .filter(|header| header.state.get() != UNLINKED)
            .map(|header| (header.load_usage().frequency, PageId(header.page.get())))
    }

    /// Returns whether a read of the newest version of `page` would probably hit.
    pub(crate) fn is_hit(&self, page: PageId) -> bool {
        self.find_frame(page)
            .is_some_and(|frame| self.get_header(frame).state.get() == self.get_generation())
    }

    /// Starts loading the headers of `pages`, with their memory accesses overlapped.
    pub(crate) fn prefetch_headers(&self, pages: impl Iterator<Item = PageId> + Clone) {
        pages.clone().for_each(|page| self.prefetch_bucket(page));
        for frame in pages.filter_map(|page| load_link(self.get_bucket(page))) {
            prefetch_line(self.get_header(frame));
        }
    }

    /// The first stage of a batched lookup: starts loading the bucket of `page`.
    #[inline(always)]
    pub(crate) fn prefetch_bucket(&self, page: PageId) {
        prefetch_line(self.get_bucket(page));
    }

    /// The second stage: starts loading the likely frame's header and the ends of a slice of it.
    #[inline(always)]
    pub(crate) fn prefetch_frame(&self, page: PageId, offset: usize, length: usize) {
        self.prefetch_link(self.get_bucket(page), offset, length);
    }

    /// The third stage: does the same for the chain's second frame, if the first holds another page.
    #[inline(always)]
    pub(crate) fn prefetch_collision(&self, page: PageId, offset: usize, length: usize) {
        let first = load_link(self.get_bucket(page));
        let header = first.map(|frame| self.get_header(frame));
        if let Some(header) = header.filter(|header| header.page.get() != page.0) {
            self.prefetch_link(&header.next_link, offset, length);
        }
    }

    #[inline(always)]
    fn prefetch_link(&self, link: &AtomicU32, offset: usize, length: usize) {
        if let Some(frame) = load_link(link) {
            prefetch_line(self.get_header(frame));
            let start = self.get_image_offset(frame).wrapping_add(offset);
            self.images.prefetch(start);
            self.images.prefetch(start.wrapping_add(length).wrapping_sub(1));
        }
    }
}
