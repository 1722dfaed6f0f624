//! Frame headers, the hash table over them, and lock-free reads.
//!
//! A frame whose `stamp` equals the table's holds its page as of replay's position, which is at or
//! above every snapshot. So its `page_lsn` is the page's last-written LSN, and one lookup decides a
//! read (invariant 2). The hash chains are only a hint to readers, who validate the frame itself.
#![allow(unsafe_code)]

use std::ops::Deref;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

use porthold_core::{Lsn, PageId};

use super::region::{Atomics, Region, prefetch_line};
use super::shared_file::SharedFile;
use super::stamp::{GENERATION_STEP, UNLINKED};
use super::undo::{UndoLog, Version};
use crate::eviction::{FrameUsage, Usage};
use crate::hash::hash_to_index;
use crate::sync::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, fence};

pub(super) const BUCKETS_PER_FRAME: usize = 8;
/// Bounds a reader's walk of a chain that is being relinked.
const MAX_CHAIN_STEPS: usize = 64;
/// Bounds a reader's retries against a descheduled writer. It then takes the lock instead.
/// Unit tests retry less, because a model checker bounds the length of an execution.
const MAX_READ_ATTEMPTS: usize = if cfg!(test) { 2 } else { 128 };
/// Leaked guards must not wrap `pin_count`. Each thread can exceed this by one, for a moment.
const MAX_PIN_COUNT: u32 = u32::MAX / 2;

/// The index of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FrameId(pub(crate) u32);

/// Returns the frame that a link of a hash chain leads to. The acquire load keeps a reader from
/// seeing what an earlier process left in that frame's header.
#[inline(always)]
pub(super) fn load_link(link: &AtomicU32) -> Option<FrameId> {
    link.load(Acquire).checked_sub(1).map(FrameId)
}

pub(super) fn store_link(link: &AtomicU32, frame: Option<FrameId>) {
    link.store(frame.map_or(0, |frame| frame.0 + 1), Release);
}

/// One cache line of metadata for a frame.
#[repr(C, align(64))]
pub(super) struct FrameHeader {
    /// Odd while the writer changes the frame.
    pub(super) sequence: AtomicU64,
    pub(super) page: AtomicU64,
    pub(super) page_lsn: AtomicU64,
    pub(super) undo_position: AtomicU64,
    pub(super) checkpoint_position: AtomicU64,
    /// Maintained only in shared memory.
    pub(super) checksum: AtomicU64,
    /// See the `stamp` module.
    pub(super) stamp: AtomicU32,
    pub(super) next_link: AtomicU32,
    pub(super) pin_count: AtomicU32,
    /// With `frequency`, the frame's `Usage`. Readers update them without synchronization.
    tick: AtomicU16,
    frequency: AtomicU8,
    /// Undo entries since the last checkpoint.
    pub(super) undo_depth: AtomicU8,
}

// SAFETY: every field is an atomic integer.
unsafe impl Atomics for FrameHeader {}

impl FrameHeader {
    pub(super) fn is_pinned(&self) -> bool {
        self.pin_count.load(SeqCst) != 0
    }

    #[inline(always)]
    pub(super) fn load_version(&self) -> Version {
        Version {
            page_lsn: Lsn(self.page_lsn.get()),
            undo_position: self.undo_position.get(),
            checkpoint_position: self.checkpoint_position.get(),
        }
    }

    #[inline(always)]
    pub(super) fn load_usage(&self) -> Usage {
        Usage { frequency: self.frequency.get(), tick: self.tick.get() }
    }

    #[inline(always)]
    pub(super) fn store_usage(&self, usage: Usage) {
        self.frequency.set(usage.frequency);
        self.tick.set(usage.tick);
    }
}

/// The shared side of the frames.
pub(crate) struct FrameTable {
    pub(super) page_size: usize,
    pub(super) headers: Region,
    pub(super) images: Region,
    pub(super) buckets: Region,
    pub(super) bucket_count: AtomicU64,
    /// A copy of the pool's limit.
    pub(super) frame_limit: AtomicU32,
    /// A copy of the eviction policy's tick.
    pub(super) tick: AtomicU16,
    /// The current generation. Changing it makes every resident frame stale at once.
    pub(super) stamp: AtomicU32,
    pub(super) undo: UndoLog,
}

impl FrameTable {
    /// Reserves address space for `max_frame_count` frames, in `file` if there is one.
    pub(super) fn reserve(
        page_size: usize,
        max_frame_count: usize,
        file: Option<&SharedFile>,
    ) -> std::io::Result<Self> {
        let (headers, images) = match file {
            Some(file) => file.map_frames()?,
            None => (
                Region::reserve(max_frame_count * size_of::<FrameHeader>())?,
                Region::reserve(max_frame_count * page_size)?,
            ),
        };
        let table = Self {
            page_size,
            headers,
            images,
            buckets: Region::reserve(max_frame_count * BUCKETS_PER_FRAME * size_of::<u32>())?,
            bucket_count: AtomicU64::default(),
            frame_limit: AtomicU32::default(),
            tick: AtomicU16::default(),
            stamp: AtomicU32::default(),
            undo: UndoLog::reserve()?,
        };
        table.bucket_count.set(1);
        table.stamp.set(GENERATION_STEP);
        Ok(table)
    }

    #[inline(always)]
    pub(crate) fn page_size(&self) -> usize {
        self.page_size
    }

    pub(crate) fn get_frame_limit(&self) -> u32 {
        self.frame_limit.get()
    }

    #[inline(always)]
    pub(super) fn get_header(&self, frame: FrameId) -> &FrameHeader {
        &self.headers.as_atomics()[frame.0 as usize]
    }

    #[inline(always)]
    pub(super) fn get_bucket(&self, page: PageId) -> &AtomicU32 {
        &self.buckets.as_atomics()[hash_to_index(page, self.bucket_count.get() as usize)]
    }

    #[inline(always)]
    pub(super) fn get_image_offset(&self, frame: FrameId) -> usize {
        frame.0 as usize * self.page_size
    }

    #[inline(always)]
    fn record_read(&self, header: &FrameHeader) {
        let tick = self.tick.get();
        if header.tick.get() != tick {
            header.store_usage(header.load_usage().add_read(tick));
        }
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
    fn find_frame(&self, page: PageId) -> Option<FrameId> {
        let mut chain = self.walk_chain(page).take(MAX_CHAIN_STEPS);
        chain.find(|&frame| self.get_header(frame).page.get() == page.0)
    }

    /// Returns the frequency and page of each linked frame below `frame_count`. A frame that changes
    /// meanwhile may be left out, or give its previous page.
    pub(crate) fn list_pages(&self, frame_count: u32) -> impl Iterator<Item = (u8, PageId)> {
        let headers = (0..frame_count).map(|index| self.get_header(FrameId(index)));
        headers
            .filter(|header| header.stamp.get() != UNLINKED)
            .map(|header| (header.load_usage().frequency, PageId(header.page.get())))
    }

    /// Returns whether a read of the newest version of `page` would probably hit.
    pub(crate) fn is_hit(&self, page: PageId) -> bool {
        self.find_frame(page)
            .is_some_and(|frame| self.get_header(frame).stamp.get() == self.stamp.get())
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

    /// Copies the bytes of `page` at `lsn`, from `offset`, and returns the version's `page_lsn`.
    /// Returns `None`, with `output` unspecified, if that version is not resident.
    ///
    /// `lsn` must be published, and the slice must be inside the page.
    #[inline(always)]
    pub(crate) fn read(
        &self,
        page: PageId,
        lsn: Lsn,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        // The common case is kept short and free of loops, so that the processor overlaps the memory
        // accesses of consecutive reads: the newest version, in the first frame of its chain.
        let frame = load_link(self.get_bucket(page))?;
        let header = self.get_header(frame);
        match self.copy_newest((frame, header), page, offset, output) {
            Some((true, version)) if version.page_lsn <= lsn => {
                self.record_read(header);
                Some(version.page_lsn)
            }
            _ => self.read_any_version(page, lsn, offset, output),
        }
    }

    /// Copies a slice of `frame`. Returns whether it is current and holds `page`, and its version,
    /// or `None` if a write interfered.
    #[inline(always)]
    fn copy_newest(
        &self,
        (frame, header): (FrameId, &FrameHeader),
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<(bool, Version)> {
        let sequence = header.sequence.load(Acquire);
        self.images.copy_optimistically(self.get_image_offset(frame) + offset, output);
        let is_current = (header.page.get() == page.0) & (header.stamp.get() == self.stamp.get());
        let version = header.load_version();
        fence(Acquire);
        let is_intact = header.sequence.get() == sequence & !1;
        #[cfg(test)]
        if !is_intact {
            crate::model_checking::skip_retries();
        }
        is_intact.then_some((is_current, version))
    }

    #[inline(never)]
    fn read_any_version(
        &self,
        page: PageId,
        lsn: Lsn,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        let frame = self.find_frame(page)?;
        let header = self.get_header(frame);
        for _ in 0..MAX_READ_ATTEMPTS {
            let Some((is_current, version)) =
                self.copy_newest((frame, header), page, offset, output)
            else {
                std::hint::spin_loop();
                continue;
            };
            is_current.then(|| self.record_read(header))?;
            if version.page_lsn <= lsn {
                return Some(version.page_lsn);
            }
            return self.undo.rewind(version, lsn, offset, output);
        }
        None
    }

    /// Pins the frame of `page` if its newest version is the one at the published `lsn`, and it has
    /// fewer than [`MAX_PIN_COUNT`] guards.
    #[inline]
    pub(crate) fn pin(&self, page: PageId, lsn: Lsn) -> Option<PageGuard<'_>> {
        let frame = self.find_frame(page)?;
        let header = self.get_header(frame);
        let sequence = header.sequence.load(Acquire);
        let page_lsn = Lsn(header.page_lsn.get());
        let is_current = header.page.get() == page.0 && header.stamp.get() == self.stamp.get();
        if sequence & 1 == 1 || !is_current || page_lsn > lsn {
            return None;
        }
        fence(Acquire);
        // The writer makes `sequence` odd and then loads `pin_count`, all sequentially consistent.
        // So either it sees this pin, or the load below sees its store.
        let pin_count = header.pin_count.fetch_add(1, SeqCst);
        let guard = PageGuard { table: self, frame, page_lsn };
        (header.sequence.load(SeqCst) == sequence && pin_count < MAX_PIN_COUNT).then(|| {
            self.record_read(header);
            guard
        })
    }
}

impl FrameUsage for FrameTable {
    fn get_page(&self, frame: FrameId) -> PageId {
        PageId(self.get_header(frame).page.get())
    }

    fn get_usage(&self, frame: FrameId) -> Usage {
        self.get_header(frame).load_usage()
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
        // SAFETY: the frame is pinned, and `FrameWriter` neither writes nor releases a pinned frame.
        unsafe { self.table.images.get_bytes(offset, self.table.page_size) }
    }
}

impl Drop for PageGuard<'_> {
    #[inline]
    fn drop(&mut self) {
        self.table.get_header(self.frame).pin_count.fetch_add(-1, Release);
    }
}

impl std::fmt::Debug for PageGuard<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("PageGuard").field("page_lsn", &self.page_lsn).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::super::FramePool;
    use super::super::test_pages::{FillRedo, PAGE_SIZE, compute_byte, install_page};
    use super::*;
    use crate::CacheConfig;

    #[test]
    fn leaked_guards_cannot_wrap_the_pin_count() {
        let config =
            CacheConfig { page_size: PAGE_SIZE, capacity_bytes: 1 << 10, ..CacheConfig::default() };
        let mut pool = FramePool::new(&config).unwrap();
        install_page(&mut pool, 0, 1);
        let table = pool.table().clone();
        let guard = table.pin(PageId(0), Lsn(1)).unwrap();
        let pin_count = &table.get_header(guard.frame).pin_count;
        // Each stands for that many leaked guards.
        for (initial_count, expected_count) in
            [(MAX_PIN_COUNT - 2, MAX_PIN_COUNT), (u32::MAX - 2, u32::MAX - 2)]
        {
            pin_count.set(initial_count);
            (0..3).for_each(|_| std::mem::forget(table.pin(PageId(0), Lsn(1))));
            assert_eq!(pin_count.get(), expected_count);
        }
        pool.apply(PageId(0), Lsn(2), &[compute_byte(0, 2)], &FillRedo).unwrap();
        assert_eq!(*guard, [compute_byte(0, 1); PAGE_SIZE]);
        assert_eq!(*table.pin(PageId(0), Lsn(2)).unwrap(), [compute_byte(0, 2); PAGE_SIZE]);
    }
}
