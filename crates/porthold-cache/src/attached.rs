//! Reading a cache from another process (invariant 18).
//!
//! An attached reader copies frames as the owner's threads do, from mappings that it cannot write. It
//! takes no lock and holds no pin, so the owner never waits for it and keeps no state for it. Before and
//! after each copy it checks that the owner is alive, since anything may then happen to the frames.

use std::fs::File;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use porthold_core::{LogPosition, Lsn, PageId};

use crate::boot_clock::{is_before_expiry, measure_clock_origin, read_boot_clock};
use crate::cache::Cache;
use crate::frames::state::UNREAD;
use crate::frames::{
    ControlBlock, FrameHeader, FrameId, FrameReader, FrameTable, UsageRecorder, UsedExtent,
};
use crate::memory::{FaultGuard, prepare_first_read, prepare_for_faults};
use crate::pool::map_reader_files;
use crate::read_options::Slice;

const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Cache {
    /// Returns the descriptors for [`AttachedCache::map`], or none unless the cache
    /// [allows readers](crate::CacheBuilder::allow_readers). Their holder can read every cached page.
    pub fn share_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        let context = &self.0.context;
        if let Some(hints) = &context.frames.hints {
            hints.expect_readers();
        }
        context.reader_files.as_ref().map(|files| files.list_descriptors()).unwrap_or_default()
    }

    /// Tells attached readers for how long the visible LSN counts as recent. `get_remaining_time` is
    /// called after the clock is read, so a pause can only shorten that time.
    pub fn publish_freshness(&self, get_remaining_time: impl FnOnce() -> Duration) {
        let freshness = &self.0.context.frames.control.freshness;
        freshness.clock_origin_ns.set(measure_clock_origin());
        let now_ns = read_boot_clock();
        let remaining_ns = u64::try_from(get_remaining_time().as_nanos()).unwrap_or(u64::MAX);
        freshness.until_ns.store(now_ns.saturating_add(remaining_ns), Release);
    }

    /// Tells attached readers how often the owner has revoked tokens. After a change, each must present
    /// its own again before it takes a snapshot.
    pub fn publish_revocations(&self, revocation_count: u64) {
        self.0.context.frames.control.freshness.revocation_count.set(revocation_count);
    }

    /// Tells attached readers that no LSN will be recent again. Once the cache has
    /// [diverged](Self::get_divergence_latch), it ends all of their reads too.
    pub fn stop_readers(&self) {
        let context = &self.0.context;
        context.frames.control.is_stopped.set(1);
        if context.divergence.get_error().is_some() {
            context.frames.control.has_diverged.set(1);
        }
    }
}

/// Another process's cache. No read waits or panics, whatever that process does meanwhile, and only a
/// thread's first makes a system call.
///
/// A forked child may use its parent's, and clones share one mapping.
#[derive(Clone)]
pub struct AttachedCache {
    /// Declared before `table`, which must outlive it.
    fault_guard: Arc<FaultGuard>,
    table: Arc<FrameTable>,
    /// What `table` maps, if the owner shares its frames.
    extent: Option<UsedExtent>,
}

/// Records reads as hints, since the frames' headers are read-only.
#[derive(Clone, Copy)]
struct HintRecorder<const IGNORED_FLAGS: u32>;

impl<const IGNORED_FLAGS: u32> UsageRecorder for HintRecorder<IGNORED_FLAGS> {
    const IGNORED_FLAGS: u32 = IGNORED_FLAGS;

    #[inline(always)]
    fn record_read(self, table: &FrameTable, frame: FrameId, header: &FrameHeader) {
        table.record_hint(frame, header);
    }

    #[inline(always)]
    fn is_owner_unchanged(self, table: &FrameTable) -> bool {
        !has_owner_exited(&table.control)
    }
}

#[inline(always)]
fn has_owner_exited(control: &ControlBlock) -> bool {
    control.owner_futex.get() & ControlBlock::FUTEX_OWNER_DIED != 0
}

impl AttachedCache {
    /// Maps the result of [`Cache::share_descriptors`]. It calls [`Self::prepare_for_faults`].
    ///
    /// # Errors
    ///
    /// If the cache is of a build with another layout, or the address space is exhausted.
    pub fn map(descriptors: Vec<OwnedFd>) -> io::Result<Self> {
        let files = Vec::from_iter(descriptors.into_iter().map(File::from));
        let (table, extent) = map_reader_files(&files)?;
        Ok(Self { extent, ..Self::from_table(Arc::new(table)) })
    }

    #[allow(unsafe_code)]
    pub(crate) fn from_table(table: Arc<FrameTable>) -> Self {
        // The headers become zeros first, so a copy of a zeroed image fails its sequence check.
        // SAFETY: each clone drops the guard before the table, whose frames it only copies.
        let fault_guard = Arc::new(unsafe { FaultGuard::new([&table.headers, &table.images]) });
        Self { fault_guard, table, extent: None }
    }

    /// Unblocks `SIGBUS` on the calling thread, and installs a handler unless that is the present one. The
    /// handler turns a fault in a cache into a miss, and passes any other signal to the previous action.
    ///
    /// Each thread's first read calls it. Call it again wherever two system calls cost little, since the
    /// application may undo either step.
    pub fn prepare_for_faults() {
        prepare_for_faults();
    }

    /// Starts a thread that unmaps the frames once their owner has exited. Without it, an idle reader keeps a
    /// file allocated that no later owner can reach. A forked child has no such thread, so it starts with an
    /// [outdated](Self::is_mapping_outdated) mapping that has no frames.
    ///
    /// # Errors
    ///
    /// The operating system's error if it refuses a thread.
    pub fn release_after_owner_exit(&self) -> io::Result<()> {
        self.fault_guard.release_regions_in_children();
        let (fault_guard, table) = (Arc::downgrade(&self.fault_guard), Arc::downgrade(&self.table));
        let watch_owner = move || loop {
            std::thread::sleep(OWNER_POLL_INTERVAL);
            let Some(table) = table.upgrade() else { return };
            let Some(fault_guard) = fault_guard.upgrade() else { return };
            if has_owner_exited(&table.control) {
                return fault_guard.release_regions();
            }
        };
        porthold_core::spawn_thread("porthold-watch", watch_owner).map(drop)
    }

    /// Returns whether reads may miss until the caller maps the cache again. That follows a change of its
    /// capacity, and a read that the kernel has refused, as of a freed frame while the file system is full.
    pub fn is_mapping_outdated(&self) -> bool {
        self.fault_guard.has_faulted()
            || self.extent.is_some_and(|extent| extent != self.table.control.get_used_extent())
    }

    /// Returns whether both map one cache.
    pub fn is_same_cache(&self, other: &Self) -> bool {
        self.table.control.header.cache_id.get() == other.table.control.header.cache_id.get()
    }

    /// Returns whether the owner has died, or dropped its cache. Every read then misses.
    #[inline(always)]
    pub fn has_owner_exited(&self) -> bool {
        has_owner_exited(&self.table.control)
    }

    /// Returns the visible LSN and its epoch. Returns `None` while the epoch changes, or if the owner
    /// has no [lineage](crate::CacheWriter::set_lineage). A dead owner's position stays readable.
    #[inline]
    pub fn get_position(&self) -> Option<LogPosition> {
        self.table.control.load_position()
    }

    /// Returns whether a later [`Self::get_position`] is recent, by [`Cache::publish_freshness`].
    /// In another time namespace than the owner's, it never is.
    #[inline]
    pub fn is_fresh(&self) -> bool {
        let control = &self.table.control;
        // The first fence in `get_position` orders this load before that of the LSN.
        let fresh_until_ns = control.freshness.until_ns.get();
        control.is_stopped.get() == 0
            && !self.has_owner_exited()
            && is_before_expiry(fresh_until_ns, control.freshness.clock_origin_ns.get())
    }

    /// Returns the last value of [`Cache::publish_revocations`].
    #[inline]
    pub fn count_revocations(&self) -> u64 {
        self.table.control.freshness.revocation_count.get()
    }

    /// Returns whether no restore up to the last position that was read has dropped `token`.
    #[inline]
    pub fn is_token_valid(&self, token: Lsn) -> bool {
        token == Lsn(0) || token.0 > self.table.control.gaps_end_lsn.get()
    }

    /// Returns whether the published `lsn` is known to be readable. Otherwise only the owner can tell.
    #[inline(always)]
    pub fn is_readable(&self, lsn: Lsn) -> bool {
        let control = &self.table.control;
        lsn.0 >= control.horizon.get()
            && lsn.0 > control.gaps_end_lsn.get()
            && control.has_diverged.get() == 0
    }

    /// Fills `output` with the bytes of `page` from `offset`, and returns its `page_lsn`. Returns `None`,
    /// with `output` unspecified, if only the owner can answer.
    ///
    /// `lsn` must be at or below an earlier result of [`Self::get_position`].
    #[inline(always)]
    pub fn try_read(
        &self,
        lsn: Lsn,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        self.read_frame::<0>(lsn, page, offset, output)
    }

    /// As [`Self::try_read`], and also of a page that a scan has loaded and nobody has read since. That
    /// read normally goes to the owner, so that eviction does not count it as a second use.
    pub fn try_read_scanned(
        &self,
        lsn: Lsn,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        self.read_frame::<UNREAD>(lsn, page, offset, output)
    }

    #[inline(always)]
    fn read_frame<const IGNORED_FLAGS: u32>(
        &self,
        lsn: Lsn,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        let table = &*self.table;
        let is_inside_page =
            offset.checked_add(output.len()).is_some_and(|end| end <= table.page_size());
        // Touching the file of a dead owner could allocate its holes.
        if !is_inside_page || !self.is_readable(lsn) || self.has_owner_exited() {
            return None;
        }
        prepare_first_read();
        let record_lsn = FrameReader::new(table, HintRecorder::<IGNORED_FLAGS>)
            .read(page, lsn, offset, output)?;
        // The owner samples the misses itself.
        if let Some(hints) = &table.hints {
            hints.reads.sample.record_read(page, table.control.sample_mask.get());
        }
        Some(table.control.resolve_page_lsn(record_lsn, lsn))
    }

    /// Adds `hit_count` to the owner's `cache_reads_total`. All readers write one cache line for it, so
    /// report hundreds at a time.
    pub fn report_hits(&self, hit_count: u64) {
        if let Some(hints) = &self.table.hints {
            hints.reads.hit_count.fetch_add(hit_count, Relaxed);
        }
    }

    /// Starts loading what reads of up to about 16 `slices` need, so that their memory accesses overlap.
    #[inline(always)]
    pub fn prefetch_slices(&self, slices: impl Iterator<Item = Slice> + Clone) {
        if !self.has_owner_exited() {
            prepare_first_read();
            self.table.prefetch_slices(slices);
        }
    }

    /// Returns whether the newest version of `page` is probably cached. It does not count as a read.
    pub fn contains_page(&self, page: PageId) -> bool {
        prepare_first_read();
        !self.has_owner_exited() && self.table.has_current_frame(page)
    }
}

impl std::fmt::Debug for AttachedCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("AttachedCache").field("position", &self.get_position()).finish()
    }
}
