//! Reads at one LSN.

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{Deadline, Error, Lsn, PageId, Priority, Result};

use crate::eviction::Placement;
use crate::metrics::Counter;
use crate::miss::Miss;
use crate::{Cache, PageGuard, PendingRead};

/// Lookups whose memory accesses overlap in a batched read.
const PIPELINE_WIDTH: usize = 16;

/// A range of bytes in a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The page.
    pub page: PageId,
    /// The offset of the first byte.
    pub offset: usize,
    /// The number of bytes.
    pub length: usize,
}

/// How a read treats misses.
#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    /// When the read fails.
    pub deadline: Deadline,
    /// The priority of its fetches.
    pub priority: Priority,
}

impl ReadOptions {
    /// Returns the options of an ordinary read.
    pub fn new(deadline: Deadline) -> Self {
        Self { deadline, priority: Priority::Demand }
    }
}

/// The database as of one published LSN.
///
/// A snapshot holds no resource and never delays replay. It is readable until the retention
/// horizon passes it, or the cache has [diverged](Cache::get_divergence_latch). Every read returns
/// `page_lsn`: the LSN of the page's last change at or below the snapshot, or 0. Every future is
/// cancel safe.
#[derive(Clone, Copy, Debug)]
pub struct Snapshot<'a> {
    pub(crate) cache: &'a Cache,
    pub(crate) lsn: Lsn,
}

impl<'a> Snapshot<'a> {
    /// Returns the snapshot's LSN.
    #[inline]
    pub fn lsn(self) -> Lsn {
        self.lsn
    }

    /// Fails below the horizon, and at every LSN once the log has left this cache's history.
    #[inline]
    pub(crate) fn check_horizon(self) -> Result<()> {
        if let Some(error) = self.cache.0.divergence.get_error() {
            return Err(error.clone());
        }
        let horizon = self.cache.horizon();
        if self.lsn < horizon { Err(Error::TooOld { lsn: self.lsn, horizon }) } else { Ok(()) }
    }

    /// Returns the `page_lsn` that a read reports for a page whose last record is at `record_lsn`.
    /// An import can count as the last change of a page with no record.
    #[inline(always)]
    pub(crate) fn resolve_page_lsn(self, record_lsn: Lsn) -> Lsn {
        if record_lsn > Lsn(0) {
            return record_lsn;
        }
        let min_page_lsn = Lsn(self.cache.0.frames.control.min_page_lsn.load(Relaxed));
        if min_page_lsn <= self.lsn { min_page_lsn } else { record_lsn }
    }

    #[inline(always)]
    fn is_inside_page(self, offset: usize, length: usize) -> bool {
        offset.checked_add(length).is_some_and(|end| end <= self.cache.page_size())
    }

    #[inline(always)]
    fn read_resident(self, page: PageId, offset: usize, output: &mut [u8]) -> Option<Lsn> {
        if self.lsn < self.cache.horizon()
            || self.cache.0.divergence.get_error().is_some()
            || !self.is_inside_page(offset, output.len())
        {
            return None;
        }
        self.cache.0.sample.record_read(page);
        Some(self.resolve_page_lsn(
            self.cache.0.frames.get_reader().read(page, self.lsn, offset, output)?,
        ))
    }

    /// Fills `output` with the bytes of `page` from `offset`, without locking, allocating or waiting.
    ///
    /// Returns `None`, with `output` unspecified, where [`Self::read`] would fetch or fail, and
    /// for the first read of a page that was read ahead or survived a restart.
    ///
    /// Each thread adds these hits to `cache_reads_total` a few hundred at a time.
    // Out of line, the copy loses its constant length. See `journal/design/metrics-cost.md`.
    #[inline(always)]
    pub fn try_read(self, page: PageId, offset: usize, output: &mut [u8]) -> Option<Lsn> {
        let page_lsn = self.read_resident(page, offset, output)?;
        self.cache.0.metrics.count_hit();
        Some(page_lsn)
    }

    /// Does [`Self::try_read`] for each slice, with their memory accesses overlapped. The bytes are
    /// packed in order into `output`. Returns whether every slice was read.
    #[inline]
    pub fn try_read_batch(
        self,
        slices: &[Slice],
        mut output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> bool {
        if slices.len() != page_lsns.len() {
            return false;
        }
        for (slices, page_lsns) in
            slices.chunks(PIPELINE_WIDTH).zip(page_lsns.chunks_mut(PIPELINE_WIDTH))
        {
            self.prefetch_frames(slices);
            for (slice, page_lsn) in slices.iter().zip(page_lsns) {
                let bytes = output.split_off_mut(..slice.length);
                match bytes.and_then(|bytes| self.read_resident(slice.page, slice.offset, bytes)) {
                    Some(lsn) => *page_lsn = lsn,
                    None => return false,
                }
            }
        }
        self.cache.0.metrics.add(Counter::Reads, slices.len());
        true
    }

    #[inline(always)]
    fn prefetch_frames(self, slices: &[Slice]) {
        let frames = &self.cache.0.frames;
        slices.iter().for_each(|slice| frames.prefetch_bucket(slice.page));
        slices
            .iter()
            .for_each(|slice| frames.prefetch_frame(slice.page, slice.offset, slice.length));
        for slice in slices {
            frames.prefetch_collision(slice.page, slice.offset, slice.length);
        }
    }

    /// Fills `output` with the bytes of `page` from `offset`, fetching the page if needed.
    ///
    /// # Errors
    ///
    /// As [`Self::read_batch`].
    pub async fn read(
        self,
        page: PageId,
        offset: usize,
        output: &mut [u8],
        options: ReadOptions,
    ) -> Result<Lsn> {
        let mut page_lsn = [Lsn(0)];
        let slice = Slice { page, offset, length: output.len() };
        self.read_batch(&[slice], output, &mut page_lsn, options).await?;
        Ok(page_lsn[0])
    }

    /// Reads `slices`, packed in order into `output`, and fetches their misses in parallel, up to
    /// 1,024 at a time.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for a slice past its page or buffers of the wrong size, [`Error::TooOld`]
    /// below the horizon, and otherwise the failure of a fetch: usually [`Error::Timeout`] or
    /// [`Error::Overloaded`]. A read never falls back to another version (promise P4).
    pub async fn read_batch(
        self,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
        options: ReadOptions,
    ) -> Result<()> {
        match &mut self.start_read(slices, output, page_lsns, options)? {
            Some(read) => poll_fn(|context| read.poll_result(context, output, page_lsns)).await,
            None => Ok(()),
        }
    }

    /// Begins [`Self::read_batch`] without a future: reads the slices that are resident, and starts
    /// loading the others. Returns `None` if every slice was resident, which takes no lock and no
    /// allocation. Otherwise the caller polls the result, which completes the same buffers.
    ///
    /// # Errors
    ///
    /// As [`Self::read_batch`].
    #[inline]
    pub fn start_read(
        self,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
        options: ReadOptions,
    ) -> Result<Option<PendingRead>> {
        self.check_batch(slices, output.len(), page_lsns.len())?;
        self.check_horizon()?;
        let shared = &self.cache.0;
        let (mut misses, mut index, mut output_offset) = (Vec::new(), 0, 0);
        for chunk in slices.chunks(PIPELINE_WIDTH) {
            if chunk.len() > 1 {
                self.prefetch_frames(chunk);
            }
            for slice in chunk {
                let bytes = &mut output[output_offset..][..slice.length];
                shared.sample.record_read(slice.page);
                if let Some(lsn) =
                    shared.frames.get_reader().read(slice.page, self.lsn, slice.offset, bytes)
                {
                    page_lsns[index] = self.resolve_page_lsn(lsn);
                } else {
                    misses.reserve(PIPELINE_WIDTH.min(slices.len() - index));
                    misses.push(Miss::new(*slice, index, output_offset));
                }
                (index, output_offset) = (index + 1, output_offset + slice.length);
            }
        }
        shared.metrics.add(Counter::Reads, slices.len());
        if misses.is_empty() {
            return Ok(None);
        }
        let pages = misses.iter().map(|miss| miss.slice.page.0);
        let is_scan = options.priority == Priority::Demand && self.track_misses(pages);
        let placement = if is_scan { Placement::Scan } else { Placement::Ordinary };
        PendingRead::start(self, misses, placement, options, (output, page_lsns)).map(Some)
    }

    /// Reports the `pages` of one read that left the hit path. It reads ahead in a scan or a dense
    /// extent, and returns whether they continue a scan.
    fn track_misses(self, pages: impl Iterator<Item = u64> + Clone) -> bool {
        let shared = &self.cache.0;
        let (first, last) = pages
            .clone()
            .fold((u64::MAX, 0), |(first, last), page| (first.min(page), last.max(page)));
        if last - first >= 2 * pages.count() as u64 {
            return false;
        }
        let capacity = u64::from(shared.frames.get_frame_limit());
        let is_hit = |page| shared.frames.is_hit(page);
        let refresh_page =
            |page| shared.frames.get_reader().read(page, self.lsn, 0, &mut []).is_some();
        let is_overloaded = || self.cache.get_status().is_overloaded;
        let (scan_pages, extent_pages) = {
            let ((scans, extents), pages) = (&mut *shared.detectors.lock(), first..=last);
            // Pages read ahead must stay resident until the scan reaches them.
            match scans.observe_read(pages.clone(), capacity / 32, is_hit) {
                None => (None, extents.observe_miss(pages, capacity, is_overloaded, refresh_page)),
                scan_pages => (scan_pages, Vec::new()),
            }
        };
        let is_scan = scan_pages.is_some();
        if shared.config.readahead {
            shared.prefetcher.enqueue(scan_pages.unwrap_or_default().map(PageId), Placement::Scan);
            shared.prefetcher.enqueue(extent_pages, Placement::Ordinary);
        }
        is_scan
    }

    fn check_batch(self, slices: &[Slice], output_length: usize, lsn_count: usize) -> Result<()> {
        if let Some(slice) =
            slices.iter().find(|slice| !self.is_inside_page(slice.offset, slice.length))
        {
            return Err(Error::Invalid(format!(
                "offset={} length={} is past the page size of {}",
                slice.offset,
                slice.length,
                self.cache.page_size()
            )));
        }
        let total_length: usize = slices.iter().map(|slice| slice.length).sum();
        if total_length > output_length || slices.len() != lsn_count {
            return Err(Error::Invalid(format!(
                "{} slices of {total_length} bytes do not fit {lsn_count} LSNs and {output_length} bytes",
                slices.len()
            )));
        }
        Ok(())
    }

    /// Returns a zero-copy view of `page` if the snapshot's version is the newest and is resident.
    #[inline]
    pub fn try_read_page(self, page: PageId) -> Option<PageGuard<'a>> {
        self.check_horizon().ok()?;
        self.cache.0.sample.record_read(page);
        let mut guard = self.cache.0.frames.acquire_guard(page, self.lsn)?;
        guard.page_lsn = self.resolve_page_lsn(guard.page_lsn);
        self.cache.0.metrics.add(Counter::Reads, 1);
        Some(guard)
    }

    /// Returns a view of `page`. An older version than the newest takes a frame of its own.
    ///
    /// # Errors
    ///
    /// As [`Self::read_batch`], and [`Error::Overloaded`] if guards hold every frame.
    pub async fn read_page(self, page: PageId, options: ReadOptions) -> Result<PageGuard<'a>> {
        if let Some(guard) = self.try_read_page(page) {
            return Ok(guard);
        }
        let mut image = vec![0; self.cache.page_size()];
        let page_lsn = self.read(page, 0, &mut image, options).await?;
        let shared = &self.cache.0;
        let mut guard = (shared.frames.acquire_guard(page, self.lsn))
            .or_else(|| shared.state.lock().pool.copy_into_guard(&shared.frames, page_lsn, &image))
            .ok_or(Error::Overloaded { retry_after_ms: 1 })?;
        guard.page_lsn = page_lsn;
        Ok(guard)
    }
}
