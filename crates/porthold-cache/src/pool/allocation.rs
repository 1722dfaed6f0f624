//! Frame allocation and eviction. Runs under the cache's lock.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use porthold_core::{Error, LogPosition, PageId, Result, prefetch_line_for_write};
use smallvec::SmallVec;

use super::free_frames::FreeFrames;
use super::liveness::LivenessGuard;
use super::prefault::Prefaulter;
use super::reader_files::ReaderFiles;
use super::shared_file::{FrameLayout, Marker, SharedFile, count_max_frames};
use super::stale_generation::StaleGeneration;
use crate::config::CacheConfig;
use crate::eviction::{BlockQueue, EvictionPolicy, FrameUsage};
use crate::frames::state::{UNLINKED, get_next_generation};
use crate::frames::{
    FrameHeader, FrameId, FrameRegions, FrameTable, FrameWriter, ReservedFrame, Usage,
};
use crate::memory::SharedTable;

/// Frames for which space is reserved in the shared file at a time.
pub(super) const FILE_CHUNK_FRAMES: u32 = 256;
/// A pass visits and sorts this many frames in the time that indexing one logged link takes.
const FRAMES_PER_LOGGED_LINK: u32 = 4;

/// Frames are evicted together, so that their memory accesses overlap: one for this many frames of
/// capacity, up to a limit.
const FRAMES_PER_VICTIM: u32 = 1024;
const MAX_VICTIM_COUNT: u32 = 16;

/// Every frame below `allocated_count` is in exactly one of: the hash table (and the eviction
/// policy), `free`, `retired`, or a [`ReservedFrame`]. Of the others, only one that was reserved before a
/// shrink is in any.
pub(crate) struct FramePool {
    pub(crate) writer: FrameWriter,
    pub(crate) policy: EvictionPolicy,
    pub(super) free: FreeFrames,
    /// Unlinked frames that a guard may still borrow.
    pub(super) retired: VecDeque<FrameId>,
    /// At most `frame_limit`.
    pub(super) allocated_count: u32,
    pub(super) frame_limit: u32,
    /// This process has taken over the headers below this. A shrink does not lower it.
    pub(super) adopted_count: u32,
    /// The last frame that was evicted without the policy.
    fallback_victim: FrameId,
    resident_count: u64,
    pub(super) reserved_count: u64,
    /// See [`Self::drain_link_log`].
    link_log: Option<BlockQueue<PageId>>,
    /// The links that may be logged before the log is dropped.
    link_log_budget: u32,
    /// The pages and frames examined for discards.
    pub(crate) discard_visit_count: u64,
    eviction_count: u64,
    pub(super) prefaulter: Prefaulter,
    pub(super) corrupt_count: u64,
    /// Declared before `file`, so that it is dropped before the lock on that is released.
    _liveness: Option<LivenessGuard>,
    pub(super) file: Option<SharedFile>,
    pub(crate) reader_files: Option<Arc<ReaderFiles>>,
    /// The frames below this have space in `file`.
    pub(super) backed_count: u32,
    /// What an earlier process left in `file`, until its history is checked or the file changes.
    pub(super) saved_marker: Option<Marker>,
    /// The position of the published LSN, if it is proved.
    pub(super) position: Option<LogPosition>,
    pub(super) stale_generation: Option<StaleGeneration>,
}

impl FrameUsage for FrameTable {
    fn get_page(&self, frame: FrameId) -> PageId {
        PageId(self.get_header(frame).page.get())
    }

    fn get_usage(&self, frame: FrameId) -> Usage {
        self.collect_usage(frame)
    }
}

fn map_table(
    is_attachable: bool,
    layout: FrameLayout,
    file: Option<&SharedFile>,
) -> std::io::Result<(FrameTable, Option<Arc<ReaderFiles>>)> {
    if is_attachable {
        let (files, table) = ReaderFiles::create(layout, file)?;
        return Ok((table, Some(Arc::new(files))));
    }
    let mut regions = FrameRegions::reserve(layout.page_size, layout.max_frame_count)?;
    if let Some(file) = file {
        file.map_frames(&mut regions)?;
    }
    Ok((FrameTable::create(layout.page_size, regions), None))
}

impl FramePool {
    #[cfg(test)]
    pub(crate) fn new(config: &CacheConfig) -> Result<Self> {
        Self::create(config, false)
    }

    pub(crate) fn create(config: &CacheConfig, is_attachable: bool) -> Result<Self> {
        let &CacheConfig { page_size, capacity_bytes, .. } = config;
        let max_frame_count = count_max_frames(page_size);
        let mut file = None;
        let mut saved_marker = None;
        if let Some(shared_memory) = &config.shared_memory {
            match SharedFile::open(shared_memory, page_size, max_frame_count, capacity_bytes) {
                Ok((opened_file, marker)) => {
                    file = Some(opened_file);
                    saved_marker = marker;
                }
                Err(error) => {
                    let path = &shared_memory.path;
                    tracing::warn!(?path, %error, "the cache will not survive a restart");
                }
            }
        }
        let layout = FrameLayout { page_size, max_frame_count };
        let (table, reader_files) =
            map_table(is_attachable, layout, file.as_ref()).map_err(|error| {
                Error::Invalid(format!("cannot map {max_frame_count} frames: {error}"))
            })?;
        let writer = FrameWriter::new(table, file.as_ref().map(|file| file.seed));
        let liveness = reader_files.as_ref().map(|_| LivenessGuard::start(writer.table().clone()));
        let liveness = liveness.transpose().map_err(|error| {
            Error::Unavailable(format!("cannot start the thread that readers watch: {error}"))
        })?;
        let inherited_count = saved_marker.map_or(0, |marker| marker.frame_count);
        let mut pool = Self {
            writer,
            policy: EvictionPolicy::new(max_frame_count, config.preallocate),
            free: FreeFrames::default(),
            retired: VecDeque::new(),
            allocated_count: 0,
            frame_limit: 0,
            adopted_count: 0,
            fallback_victim: FrameId(0),
            resident_count: 0,
            reserved_count: 0,
            link_log: None,
            link_log_budget: 0,
            discard_visit_count: 0,
            eviction_count: 0,
            prefaulter: Prefaulter::new(inherited_count as usize * page_size, config.preallocate),
            corrupt_count: 0,
            _liveness: liveness,
            file,
            reader_files,
            backed_count: 0,
            saved_marker,
            position: None,
            stale_generation: None,
        };
        pool.set_capacity(capacity_bytes)?;
        if let Some(marker) = pool.saved_marker {
            pool.table().control.generation.set(get_next_generation(marker.generation));
            pool.writer.release_unused_images(pool.frame_limit);
            pool.writer.release_unused_headers(pool.frame_limit);
        }
        Ok(pool)
    }

    pub(crate) fn table(&self) -> &Arc<FrameTable> {
        self.writer.table()
    }

    /// Returns shared memory for a table of each of `lengths`, or for none. Call it at most once.
    pub(crate) fn map_tables(&self, lengths: &[usize]) -> Vec<SharedTable> {
        let frame_bytes = self.table().page_size() + size_of::<FrameHeader>();
        let total_bytes = u64::from(self.frame_limit) * frame_bytes as u64;
        self.file
            .as_ref()
            .and_then(|file| file.map_tables(lengths, total_bytes).ok())
            .unwrap_or_default()
    }

    pub(crate) fn resident_count(&self) -> u64 {
        self.resident_count
    }

    pub(crate) fn eviction_count(&self) -> u64 {
        self.eviction_count
    }

    pub(crate) fn corrupt_count(&self) -> u64 {
        self.corrupt_count
    }

    pub(crate) fn get_frequency_weight(&self) -> usize {
        self.policy.weight
    }

    pub(crate) fn set_frequency_weight(&mut self, weight: usize) {
        self.policy.weight = weight;
    }

    pub(crate) fn is_memory_pending(&self) -> bool {
        self.prefaulter.is_pending(self.table().get_image_offset(FrameId(self.allocated_count)))
    }

    pub(crate) fn count_uncommitted_bytes(&self) -> usize {
        self.prefaulter.count_pending_bytes()
    }

    /// Returns the address that installing `page` reads, to prefetch.
    pub(crate) fn locate_ghost(&self, page: PageId) -> *const u8 {
        self.policy.locate_ghost(page)
    }

    /// Starts loading what the next `count` reservations write. Another core has often freed those frames.
    #[inline]
    pub(crate) fn prefetch_free_frames(&self, count: usize) {
        for frame in self.free.predict_frames().take(count) {
            prefetch_line_for_write(self.table().get_header(frame));
        }
    }

    pub(crate) fn has_free_frame(&self) -> bool {
        self.resident_count + self.reserved_count + (self.retired.len() as u64)
            < self.count_usable_frames().into()
    }

    /// Returns how many pages a full cache holds right after an eviction and its install.
    pub(crate) fn count_usable_frames(&self) -> u32 {
        self.frame_limit - (self.count_victims() - 1)
    }

    /// Records in the shared file that every current frame includes the changes up to `position`.
    /// Without one, no later process uses the frames.
    pub(crate) fn save_marker(&mut self, position: Option<LogPosition>) {
        self.position = position;
        self.saved_marker = None;
        if let Some(file) = &self.file {
            file.write_marker(position.map(|position| Marker {
                generation: self.table().get_generation(),
                frame_count: self.allocated_count,
                position,
            }));
        }
    }

    pub(crate) fn frame_limit(&self) -> u32 {
        self.frame_limit
    }

    pub(crate) fn allocated_count(&self) -> u32 {
        self.allocated_count
    }

    /// Returns whether a linked frame belongs to the stale generation that may still be used.
    pub(super) fn is_reusable(&self, frame: FrameId) -> bool {
        self.stale_generation.is_some_and(|stale| stale.contains(self.table().get_header(frame)))
    }

    /// Removes the pages in `frames`.
    pub(crate) fn remove_pages(&mut self, frames: Range<u32>) {
        self.remove_frames_if(frames, |_, _| true);
    }

    pub(super) fn remove_frames_if(
        &mut self,
        frames: Range<u32>,
        predicate: impl Fn(&Self, FrameId) -> bool,
    ) {
        let is_selected = |&frame: &FrameId| self.is_linked(frame) && predicate(self, frame);
        let frames = Vec::from_iter(frames.map(FrameId).filter(is_selected));
        for &frame in &frames {
            self.table().prefetch_bucket(self.table().get_page(frame));
        }
        frames.into_iter().for_each(|frame| self.remove(frame));
    }

    fn is_linked(&self, frame: FrameId) -> bool {
        self.table().get_header(frame).state.get() != UNLINKED
    }

    /// Removes `page` if it is resident.
    pub(crate) fn discard_page(&mut self, page: PageId) {
        self.discard_visit_count += 1;
        if let Some(frame) = self.writer.find_frame(page) {
            self.remove(frame);
        }
    }

    /// Returns the pages linked since the last call, or begins a log and returns `None`. A log ends
    /// once its links have cost as much as a pass over the frames.
    pub(crate) fn drain_link_log(&mut self) -> Option<BlockQueue<PageId>> {
        if self.link_log.is_none() {
            self.link_log_budget = self.allocated_count / FRAMES_PER_LOGGED_LINK;
        }
        self.link_log.replace(BlockQueue::default())
    }

    pub(crate) fn is_logging_links(&self) -> bool {
        self.link_log.is_some()
    }

    /// Makes resident a frame whose header names its page.
    pub(super) fn link(&mut self, frame: FrameId) {
        self.writer.link(frame);
        self.resident_count += 1;
        match &mut self.link_log {
            Some(pages) if self.link_log_budget > 0 => {
                self.link_log_budget -= 1;
                pages.push_back(self.writer.table().get_page(frame));
            }
            link_log => *link_log = None,
        }
    }

    pub(super) fn remove(&mut self, frame: FrameId) {
        self.policy.remove(frame);
        self.unlink(frame);
    }

    fn unlink(&mut self, frame: FrameId) {
        self.writer.unlink(frame);
        self.resident_count -= 1;
        self.recycle(frame);
    }

    pub(super) fn recycle(&mut self, frame: FrameId) {
        if frame.0 >= self.allocated_count {
            return;
        }
        if self.writer.has_guard(frame) {
            self.retired.push_back(frame);
        } else {
            self.free.push(frame);
        }
    }

    fn recycle_retired(&mut self, limit: usize) {
        for _ in 0..self.retired.len().min(limit) {
            let frame = self.retired.pop_front().expect("the loop is bounded by the length");
            self.recycle(frame);
        }
    }

    /// Allocates the next frame above the allocated ones. The caller must adopt it.
    pub(super) fn extend_frames(&mut self) -> Option<FrameId> {
        loop {
            let frame = self.raise_allocated_count()?;
            // A frame that was reserved before a shrink returns through its holder.
            if frame.0 >= self.adopted_count || !self.writer.is_reserved(frame) {
                return Some(frame);
            }
        }
    }

    fn raise_allocated_count(&mut self) -> Option<FrameId> {
        let index = self.allocated_count;
        if index >= self.frame_limit {
            return None;
        }
        if let Some(file) = self.file.as_ref().filter(|_| index == self.backed_count) {
            // With the file system full, the cache stays at its present size.
            let end = (index + FILE_CHUNK_FRAMES).min(self.frame_limit);
            file.allocate_frames(index..end).ok()?;
            self.backed_count = end;
        }
        self.allocated_count += 1;
        self.prefaulter.advance(self.writer.table(), self.allocated_count, self.frame_limit);
        Some(FrameId(index))
    }

    /// Takes over the result of [`Self::extend_frames`]. Returns the state that an earlier process left on it.
    pub(super) fn adopt_frame(&mut self, frame: FrameId) -> Option<u32> {
        // Resetting a header that this process has used could validate the copy of a stalled reader.
        if frame.0 < self.adopted_count {
            return None;
        }
        self.adopted_count = frame.0 + 1;
        self.writer.adopt(frame)
    }

    /// Links an adopted frame under the `state` that its checksum covers.
    pub(super) fn link_inherited(&mut self, frame: FrameId, state: u32) {
        let header = self.writer.table().get_header(frame);
        header.state.set(state);
        let usage = Usage { tick: self.policy.get_tick(), ..header.load_usage() };
        header.store_usage(usage);
        self.link(frame);
        self.policy.track(frame, usage);
    }

    /// Returns an unlinked frame, or `None` if guards hold them all, or without `may_evict` if none is free.
    fn allocate(&mut self, may_evict: bool) -> Option<FrameId> {
        self.recycle_retired(2);
        loop {
            if let Some(frame) = self.free.pop() {
                return Some(frame);
            }
            // Until more memory is committed, the cache counts as full.
            let may_grow = self.resident_count == 0 || !may_evict || !self.is_memory_pending();
            if may_grow && let Some(frame) = self.extend_frames() {
                self.adopt_frame(frame);
                self.save_marker(self.position);
                return Some(frame);
            }
            if !(may_evict && self.evict_frames()) {
                self.recycle_retired(usize::MAX);
                return self.free.pop();
            }
        }
    }

    fn count_victims(&self) -> u32 {
        (self.allocated_count / FRAMES_PER_VICTIM).clamp(1, MAX_VICTIM_COUNT)
    }

    /// Returns whether any frame was evicted.
    fn evict_frames(&mut self) -> bool {
        let table = &**self.writer.table();
        let victim_count = self.count_victims() as usize;
        // Some have been read again, and are only refiled.
        let candidates: SmallVec<[_; 2 * MAX_VICTIM_COUNT as usize]> =
            self.policy.predict_victims().take(2 * victim_count).collect();
        candidates.iter().for_each(|&frame| table.prefetch_usage(frame));
        for &frame in candidates.iter().take(victim_count) {
            let page = table.get_page(frame);
            table.prefetch_bucket(page);
            prefetch_line_for_write(self.policy.locate_ghost(page));
        }
        let victims: SmallVec<[_; MAX_VICTIM_COUNT as usize]> =
            (0..victim_count).map_while(|_| self.policy.evict(table)).collect();
        table.prefetch_headers(victims.iter().map(|&frame| table.get_page(frame)));
        self.eviction_count += victims.len() as u64;
        victims.iter().for_each(|&frame| self.unlink(frame));
        !victims.is_empty() || self.evict_next_frame()
    }

    /// Evicts any frame, for when the policy has found none in time. None is free, so the search skips
    /// only those that are reserved or retired. Returns whether any is resident.
    #[cold]
    fn evict_next_frame(&mut self) -> bool {
        let start = (self.fallback_victim.0 + 1).min(self.allocated_count);
        let mut frames = (start..self.allocated_count).chain(0..start).map(FrameId);
        let Some(frame) = frames.find(|&frame| self.is_linked(frame)) else { return false };
        self.fallback_victim = frame;
        self.eviction_count += 1;
        self.remove(frame);
        true
    }

    /// Allocates a frame, which the caller fills and then installs or cancels.
    pub(super) fn reserve_frame(&mut self, may_evict: bool) -> Option<ReservedFrame> {
        loop {
            let frame = self.allocate(may_evict)?;
            self.policy.prefetch_removal_count(frame);
            // A reader that lost a race can hold a guard of a free frame for a moment.
            if let Some(reserved) = self.writer.reserve(frame) {
                self.reserved_count += 1;
                return Some(reserved);
            }
            self.retired.push_back(frame);
        }
    }

    pub(crate) fn cancel_reservation(&mut self, reserved: ReservedFrame) {
        self.reserved_count -= 1;
        let frame = self.writer.cancel_reservation(reserved);
        self.recycle(frame);
        if frame.0 >= self.frame_limit {
            self.writer.release_images(frame.0..frame.0 + 1);
        }
    }
}
