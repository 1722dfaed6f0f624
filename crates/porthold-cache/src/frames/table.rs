//! The frames, and the hash table over them.
//!
//! A frame whose `state` equals the table's generation holds its page as of replay's position, which is
//! at or above every snapshot. So its `page_lsn` is the page's last-written LSN, and one lookup decides a
//! read (invariant 2). The hash chains are only a hint to readers, who validate the frame itself.

use std::ops::Range;

use porthold_core::PageId;

use super::control::ControlBlock;
use super::header::{FrameHeader, FrameId, load_link};
use super::hints::UsageHints;
use super::state::{UNLINKED, get_generation};
use super::undo::{RING_BYTES, UndoLog};
use super::usage::Usage;
use crate::hash::hash_to_index;
use crate::memory::{HUGE_PAGE_BYTES, MappedValue, Region, prefetch_line};
use crate::read_options::Slice;
use crate::sync::AtomicU32;

pub(crate) const BUCKETS_PER_FRAME: usize = 8;
/// Bounds a reader's walk of a chain that is being relinked.
const MAX_CHAIN_STEPS: usize = 64;

/// The memory that readers share with the writer.
pub(crate) struct FrameTable {
    pub(crate) control: MappedValue<ControlBlock>,
    pub(super) page_size: usize,
    pub(crate) headers: Region,
    pub(crate) images: Region,
    pub(crate) buckets: Region,
    pub(super) undo_ring: Region,
    /// Present if other processes can read the frames.
    pub(crate) hints: Option<UsageHints>,
}

/// The memory of a [`FrameTable`].
pub(crate) struct FrameRegions {
    pub(crate) control: Region,
    pub(crate) headers: Region,
    pub(crate) images: Region,
    pub(crate) buckets: Region,
    pub(crate) undo_ring: Region,
    pub(crate) hints: Option<UsageHints>,
}

impl FrameRegions {
    /// Reserves private address space for `max_frame_count` frames.
    pub(crate) fn reserve(page_size: usize, max_frame_count: usize) -> std::io::Result<Self> {
        Ok(Self {
            control: Region::reserve(size_of::<ControlBlock>())?,
            headers: Region::reserve(max_frame_count * size_of::<FrameHeader>())?,
            images: Region::reserve(max_frame_count * page_size)?,
            buckets: Region::reserve(max_frame_count * BUCKETS_PER_FRAME * size_of::<u32>())?,
            undo_ring: Region::reserve(RING_BYTES)?,
            hints: None,
        })
    }
}

impl FrameTable {
    /// Creates an empty table. Of `regions`, only the headers and the images may have been used.
    pub(crate) fn create(page_size: usize, regions: FrameRegions) -> Self {
        let table = Self::from_regions(page_size, regions);
        table.control.initialize();
        table
    }

    /// Returns the table that is in `regions`.
    pub(crate) fn from_regions(page_size: usize, regions: FrameRegions) -> Self {
        let FrameRegions { control, headers, images, buckets, undo_ring, hints } = regions;
        let control = MappedValue::new(control);
        Self { control, page_size, headers, images, buckets, undo_ring, hints }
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

    /// Returns the frame that `link` leads to. Under an attached reader, another owner may have written
    /// anything to a header's link, and the cache may have grown past the mapping.
    #[inline(always)]
    pub(super) fn follow_link(&self, link: &AtomicU32) -> Option<(FrameId, &FrameHeader)> {
        let frame = load_link(link)?;
        let header = self.headers.as_atomics().get(frame.0 as usize);
        #[cfg(test)]
        assert!(header.is_some(), "a reader has seen the link of an earlier process");
        Some((frame, header?))
    }

    #[inline(always)]
    pub(super) fn get_bucket(&self, page: PageId) -> &AtomicU32 {
        self.get_bucket_among(page, self.control.bucket_count.get() as usize)
    }

    #[inline(always)]
    pub(super) fn get_bucket_among(&self, page: PageId, bucket_count: usize) -> &AtomicU32 {
        &self.buckets.as_atomics()[hash_to_index(page, bucket_count)]
    }

    /// Commits the buckets that a growth to `bucket_count` adds. It blocks, and needs no lock.
    pub(crate) fn commit_buckets(&self, bucket_count: usize) {
        let count_huge_pages = |count: usize| count * size_of::<u32>() / HUGE_PAGE_BYTES;
        let old_count = self.control.bucket_count.get() as usize;
        for index in count_huge_pages(old_count)..count_huge_pages(bucket_count) {
            self.buckets.populate(index * HUGE_PAGE_BYTES, true);
        }
    }

    /// Returns `None` if the cache has grown since an attached reader mapped it.
    #[inline(always)]
    pub(super) fn find_bucket(&self, page: PageId) -> Option<&AtomicU32> {
        self.buckets.as_atomics().get(hash_to_index(page, self.control.bucket_count.get() as usize))
    }

    #[inline(always)]
    pub(crate) fn get_image_offset(&self, frame: FrameId) -> usize {
        frame.0 as usize * self.page_size
    }

    /// Returns the frames of the hash chain that starts at `link`.
    #[inline(always)]
    pub(super) fn walk_chain<'a>(
        &'a self,
        mut link: &'a AtomicU32,
    ) -> impl Iterator<Item = FrameId> {
        std::iter::from_fn(move || {
            let (frame, header) = self.follow_link(link)?;
            link = &header.next_link;
            Some(frame)
        })
    }

    #[inline(always)]
    pub(crate) fn find_frame(&self, page: PageId) -> Option<FrameId> {
        let mut chain = self.walk_chain(self.find_bucket(page)?).take(MAX_CHAIN_STEPS);
        chain.find(|&frame| self.get_header(frame).page.get() == page.0)
    }

    /// Returns the frequency and page of each linked frame among `frames`. A frame that changes
    /// meanwhile may be left out, or give its previous page.
    pub(crate) fn list_pages(&self, frames: Range<u32>) -> impl Iterator<Item = (u8, PageId)> {
        let frames = frames.map(FrameId);
        frames.filter(|&frame| self.get_header(frame).state.get() != UNLINKED).map(|frame| {
            let header = self.get_header(frame);
            let mut usage = header.load_usage();
            if let Some(hints) = self.find_used_hints() {
                usage = hints.add_hint(frame, usage, self.control.tick.get());
            }
            (usage.frequency, PageId(header.page.get()))
        })
    }

    /// Returns the hints, if a reader may have written any.
    pub(crate) fn find_used_hints(&self) -> Option<&UsageHints> {
        self.hints.as_ref().filter(|hints| hints.has_readers())
    }

    /// Records an attached reader's read of `frame`, which has `header`.
    #[inline(always)]
    pub(crate) fn record_hint(&self, frame: FrameId, header: &FrameHeader) {
        let tick = self.control.tick.get();
        if let Some(hints) = self.hints.as_ref().filter(|_| header.tick.get() != tick) {
            hints.record_read(frame, tick);
        }
    }

    /// Returns the usage of `frame`, after moving its hint into its header.
    pub(crate) fn collect_usage(&self, frame: FrameId) -> Usage {
        let header = self.get_header(frame);
        let old_usage = header.load_usage();
        let Some(hints) = self.find_used_hints() else { return old_usage };
        let usage = hints.take_hint(frame, old_usage, self.control.tick.get());
        if usage != old_usage {
            header.store_usage(usage);
        }
        usage
    }

    /// Starts loading what [`Self::collect_usage`] reads.
    pub(crate) fn prefetch_usage(&self, frame: FrameId) {
        prefetch_line(self.get_header(frame));
        if let Some(hints) = self.find_used_hints() {
            hints.prefetch_hint(frame);
        }
    }

    /// Returns whether `page` probably has a current frame, even one that the hit path does not use yet.
    pub(crate) fn has_current_frame(&self, page: PageId) -> bool {
        let state = self.find_frame(page).map(|frame| self.get_header(frame).state.get());
        state.map(get_generation) == Some(self.get_generation())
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

    /// Runs the three stages of a batched lookup.
    #[inline(always)]
    pub(crate) fn prefetch_slices(&self, slices: impl Iterator<Item = Slice> + Clone) {
        for slice in slices.clone() {
            self.prefetch_bucket(slice.page);
        }
        for slice in slices.clone() {
            self.prefetch_frame(slice.page, slice.offset, slice.length);
        }
        for slice in slices {
            self.prefetch_collision(slice.page, slice.offset, slice.length);
        }
    }

    /// The first stage of a batched lookup: starts loading the bucket of `page`.
    #[inline(always)]
    pub(crate) fn prefetch_bucket(&self, page: PageId) {
        if let Some(bucket) = self.find_bucket(page) {
            prefetch_line(bucket);
        }
    }

    /// The second stage: starts loading the likely frame's header and the ends of a slice of it.
    #[inline(always)]
    pub(crate) fn prefetch_frame(&self, page: PageId, offset: usize, length: usize) {
        if let Some(bucket) = self.find_bucket(page) {
            self.prefetch_link(bucket, offset, length);
        }
    }

    /// The third stage: does the same for the chain's second frame, if the first holds another page.
    #[inline(always)]
    pub(crate) fn prefetch_collision(&self, page: PageId, offset: usize, length: usize) {
        let first = self.find_bucket(page).and_then(|bucket| self.follow_link(bucket));
        let header = first.map(|(_, header)| header);
        if let Some(header) = header.filter(|header| header.page.get() != page.0) {
            self.prefetch_link(&header.next_link, offset, length);
        }
    }

    #[inline(always)]
    fn prefetch_link(&self, link: &AtomicU32, offset: usize, length: usize) {
        if let Some((frame, header)) = self.follow_link(link) {
            prefetch_line(header);
            let start = self.get_image_offset(frame).wrapping_add(offset);
            self.images.prefetch(start);
            self.images.prefetch(start.wrapping_add(length).wrapping_sub(1));
        }
    }
}
