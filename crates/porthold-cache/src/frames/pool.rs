//! Frame allocation, eviction, and changes to resident pages. Runs under the cache's lock.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use porthold_core::{Lsn, PageId, PageRange, Redo, Result};

use super::prefault::Prefaulter;
use super::table::{BUCKETS_PER_FRAME, FrameId, FrameTable, PageGuard};
use super::undo::{MAX_UNDO_BYTES, Version};
use super::writer::{FrameEditor, FrameWriter};
use crate::config::get_physical_memory_bytes;
use crate::eviction::{EvictionPolicy, FrameUsage};

/// The undo log takes at most this fraction of the capacity.
const UNDO_DIVISOR: u64 = 16;
const MAX_FRAME_COUNT: u64 = 1 << 30;

/// Every frame below `allocated_count` is in exactly one of: the hash table (and the eviction
/// policy), `free`, `retired`, or, at or above `frame_limit`, none.
pub(crate) struct FramePool {
    writer: FrameWriter,
    policy: EvictionPolicy,
    free: Vec<FrameId>,
    /// Unlinked frames that a guard may still pin.
    retired: VecDeque<FrameId>,
    allocated_count: u32,
    frame_limit: u32,
    resident_count: u64,
    eviction_count: u64,
    prefaulter: Prefaulter,
}

impl FrameUsage for FrameTable {
    fn get_page(&self, frame: FrameId) -> PageId {
        PageId(self.get_header(frame).page.get())
    }

    fn get_usage(&self, frame: FrameId) -> u8 {
        self.get_header(frame).usage.get()
    }

    fn set_usage(&self, frame: FrameId, usage: u8) {
        self.get_header(frame).usage.set(usage);
    }
}

impl FramePool {
    pub(crate) fn new(page_size: usize, capacity_bytes: u64) -> Result<Self> {
        let max_frame_count = (get_physical_memory_bytes() / page_size as u64).min(MAX_FRAME_COUNT);
        let mut pool = Self {
            writer: FrameWriter::new(page_size, max_frame_count as usize)?,
            policy: EvictionPolicy::default(),
            free: Vec::new(),
            retired: VecDeque::new(),
            allocated_count: 0,
            frame_limit: 0,
            resident_count: 0,
            eviction_count: 0,
            prefaulter: Prefaulter::default(),
        };
        pool.set_capacity(capacity_bytes);
        Ok(pool)
    }

    pub(crate) fn table(&self) -> &Arc<FrameTable> {
        self.writer.table()
    }

    pub(crate) fn resident_count(&self) -> u64 {
        self.resident_count
    }

    pub(crate) fn eviction_count(&self) -> u64 {
        self.eviction_count
    }

    pub(crate) fn frame_limit(&self) -> u32 {
        self.frame_limit
    }

    pub(crate) fn allocated_count(&self) -> u32 {
        self.allocated_count
    }

    /// Sets the capacity. After shrinking, the caller passes the frames above the new limit to
    /// [`Self::release_frames`] before it sets the capacity again.
    pub(crate) fn set_capacity(&mut self, capacity_bytes: u64) {
        let undo_budget = (capacity_bytes / UNDO_DIVISOR).min(MAX_UNDO_BYTES);
        let undo_bytes = undo_budget.checked_ilog2().map_or(0, |exponent| 1 << exponent);
        let frame_count = (capacity_bytes - undo_bytes) / self.table().page_size as u64;
        let frame_limit = frame_count.min(MAX_FRAME_COUNT) as u32;
        self.writer.resize_undo(undo_bytes);
        self.free.retain(|frame| frame.0 < frame_limit);
        self.retired.make_contiguous().sort_unstable();
        let restored = (self.frame_limit..frame_limit.min(self.allocated_count)).map(FrameId);
        self.free.extend(restored.filter(|frame| self.retired.binary_search(frame).is_err()));
        self.frame_limit = frame_limit;
        self.policy.set_capacity(frame_limit as usize);
        self.prefaulter.advance(self.writer.table(), self.allocated_count, frame_limit);
        let bucket_count = frame_limit as usize * BUCKETS_PER_FRAME;
        if bucket_count as u64 > self.table().bucket_count.get() {
            self.writer.rehash(bucket_count, self.allocated_count);
        }
    }

    /// Removes the pages in `frames` for which `predicate` holds.
    pub(crate) fn remove_pages(&mut self, frames: Range<u32>, predicate: impl Fn(PageId) -> bool) {
        for frame in frames.map(FrameId) {
            let header = self.table().get_header(frame);
            if header.stamp.get() != 0 && predicate(PageId(header.page.get())) {
                self.remove(frame);
            }
        }
    }

    /// Empties `frames`, which are at or above the limit, and frees their memory.
    pub(crate) fn release_frames(&mut self, frames: Range<u32>) {
        assert!(frames.start >= self.frame_limit);
        self.remove_pages(frames.clone(), |_| true);
        self.writer.release_images(frames);
    }

    /// Removes the pages of `range`, in time bounded by the number of frames.
    pub(crate) fn remove_range(&mut self, range: PageRange) {
        if range.count > u64::from(self.allocated_count / 8) {
            return self.remove_pages(0..self.allocated_count, |page| range.contains(page));
        }
        for page in (0..range.count).map_while(|index| range.first.0.checked_add(index)) {
            if let Some(frame) = self.writer.find_frame(PageId(page)) {
                self.remove(frame);
            }
        }
    }

    /// Makes every resident page stale, in constant time.
    pub(crate) fn invalidate_all(&mut self) {
        self.table().stamp.set(self.table().stamp.get() + 1);
    }

    fn remove(&mut self, frame: FrameId) {
        self.policy.remove(frame);
        self.unlink(frame);
    }

    fn unlink(&mut self, frame: FrameId) {
        self.writer.unlink(frame);
        self.resident_count -= 1;
        self.recycle(frame);
    }

    fn recycle(&mut self, frame: FrameId) {
        if self.writer.is_pinned(frame) {
            self.retired.push_back(frame);
        } else if frame.0 < self.frame_limit {
            self.free.push(frame);
        }
    }

    fn recycle_retired(&mut self, limit: usize) {
        for _ in 0..self.retired.len().min(limit) {
            let frame = self.retired.pop_front().expect("the loop is bounded by the length");
            self.recycle(frame);
        }
    }

    /// Returns an unlinked frame, or `None` if guards pin them all.
    fn allocate(&mut self) -> Option<FrameId> {
        self.recycle_retired(2);
        loop {
            if let Some(frame) = self.free.pop() {
                return Some(frame);
            }
            if self.allocated_count < self.frame_limit {
                self.allocated_count += 1;
                self.prefaulter.advance(
                    self.writer.table(),
                    self.allocated_count,
                    self.frame_limit,
                );
                return Some(FrameId(self.allocated_count - 1));
            }
            let Some(victim) = self.policy.evict(&**self.writer.table()) else {
                self.recycle_retired(usize::MAX);
                return self.free.pop();
            };
            self.eviction_count += 1;
            self.unlink(victim);
        }
    }

    /// Allocates a frame and runs `initialize` on it.
    fn allocate_with<T>(
        &mut self,
        initialize: impl FnOnce(&mut FrameEditor<'_>) -> T,
    ) -> Option<(FrameId, T)> {
        loop {
            let frame = self.allocate()?;
            // A reader that lost a race can hold a free frame's pin for a moment.
            if let Some(mut editor) = self.writer.edit(frame) {
                return Some((frame, initialize(&mut editor)));
            }
            self.retired.push_back(frame);
        }
    }

    /// Makes `image`, brought up to date by `records`, the newest version of a page that has no
    /// frame. Returns its frame, if one is available.
    fn insert_version<'a>(
        &mut self,
        page: PageId,
        version: Version,
        image: &[u8],
        records: impl IntoIterator<Item = (Lsn, &'a [u8])>,
        redo: &dyn Redo,
    ) -> Result<Option<FrameId>> {
        let stamp = self.table().stamp.get();
        let allocation = self.allocate_with(|editor| {
            editor.fill(page, version, image);
            let result = records
                .into_iter()
                .try_for_each(|(lsn, record)| editor.apply(lsn, |page| redo.apply(record, page)));
            editor.set_stamp(if result.is_ok() { stamp } else { 0 });
            result
        });
        let Some((frame, result)) = allocation else { return Ok(None) };
        result.inspect_err(|_| self.recycle(frame))?;
        self.writer.link(frame);
        self.resident_count += 1;
        Ok(Some(frame))
    }

    /// Returns the frame of `page` if it is current. Removes a stale one.
    fn find_current_frame(&mut self, page: PageId) -> Option<FrameId> {
        let frame = self.writer.find_frame(page)?;
        if self.table().get_header(frame).stamp.get() == self.table().stamp.get() {
            return Some(frame);
        }
        self.remove(frame);
        None
    }

    /// Caches `page`, unless it is resident. `records` are all its changes after `image`, through
    /// replay's position (invariant 5).
    pub(crate) fn install<'a>(
        &mut self,
        page: PageId,
        page_lsn: Lsn,
        image: &[u8],
        records: impl IntoIterator<Item = (Lsn, &'a [u8])>,
        redo: &dyn Redo,
    ) -> Result<()> {
        if self.find_current_frame(page).is_none() {
            let version = Version { page_lsn, ..Version::default() };
            if let Some(frame) = self.insert_version(page, version, image, records, redo)? {
                self.table().set_usage(frame, 0);
                self.policy.insert(frame, page);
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
        let Some(frame) = self.find_current_frame(page) else { return Ok(()) };
        let edit = self
            .writer
            .edit(frame)
            .map(|mut editor| editor.apply(lsn, |page| redo.apply(record, page)));
        if let Some(result) = edit {
            return result.inspect_err(|_| self.remove(frame));
        }
        // A guard pins the frame: continue in a copy.
        let header = self.table().get_header(frame);
        let (version, usage, depth) =
            (header.load_version(), header.usage.get(), header.undo_depth.get());
        let image = self.writer.get_image(frame).to_vec();
        self.remove(frame);
        if let Some(copy) = self.insert_version(page, version, &image, [(lsn, record)], redo)? {
            let header = self.table().get_header(copy);
            header.usage.set(usage);
            header.undo_depth.set(depth.saturating_add(header.undo_depth.get()));
            self.policy.insert_protected(copy);
        }
        Ok(())
    }

    /// Copies `image` into a frame that only the returned guard can reach.
    pub(crate) fn pin_copy<'a>(
        &mut self,
        table: &'a FrameTable,
        page: PageId,
        page_lsn: Lsn,
        image: &[u8],
    ) -> Option<PageGuard<'a>> {
        let (frame, ()) =
            self.allocate_with(|editor| editor.fill(page, Version::default(), image))?;
        self.retired.push_back(frame);
        Some(self.writer.pin_unlinked(table, frame, page_lsn))
    }
}
