//! Reads at one LSN.

use std::future::poll_fn;
use std::sync::Arc;

use porthold_core::{Error, Lsn, PageId, Priority, Result};

use crate::eviction::Placement;
use crate::frames::PageGuard;
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::read::{Miss, PendingRead};
use crate::read_options::{ReadOptions, Slice};
use crate::readahead::Detectors;
use std::time::Duration;

/// Lookups whose memory accesses overlap in a batched read.
const PIPELINE_WIDTH: usize = 16;

/// The database as of one published LSN.
///
/// A snapshot holds no resource and never delays replay. It is readable until the retention
/// horizon passes it, or the cache has [diverged](crate::Cache::get_divergence_latch). Every read returns
/// `page_lsn`: the LSN of the page's last change at or below the snapshot, or 0. Every future is
/// cancel safe.
#[derive(Clone, Copy, Debug)]
pub struct Snapshot<'a> {
    pub(crate) cache: &'a Arc<CacheInner>,
    pub(crate) lsn: Lsn,
}

impl<'a> Snapshot<'a> {
    /// Returns the snapshot's LSN.
    #[inline]
    pub fn lsn(self) -> Lsn {
        self.lsn
    }

    #[inline(always)]
    fn resolve_page_lsn(self, record_lsn: Lsn) -> Lsn {
        self.cache.context.frames.control.resolve_page_lsn(record_lsn, self.lsn)
    }

    #[inline(always)]
    fn is_inside_page(self, offset: usize, length: usize) -> bool {
        offset.checked_add(length).is_some_and(|end| end <= self.cache.context.frames.page_size())
    }

    #[inline(always)]
    fn read_resident(self, page: PageId, offset: usize, output: &mut [u8]) -> Option<Lsn> {
        // Loaded once, because the compiler would load it again after each fence.
        let frames = &*self.cache.context.frames;
        if !self.is_inside_page(offset, output.len())
            || self.cache.context.divergence.get_error().is_some()
        {
            return None;
        }
        self.cache.sample.record_read(page);
        let record_lsn = frames.get_reader().read(page, self.lsn, offset, output)?;
        // After the copy, since replacing the history raises the horizon before any frame changes.
        let is_retained = self.lsn.0 >= frames.control.horizon.get();
        is_retained.then(|| frames.control.resolve_page_lsn(record_lsn, self.lsn))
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
        self.cache.context.metrics.count_hit();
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
        self.cache.context.metrics.add(Counter::Reads, slices.len());
        true
    }

    /// Starts loading the resident ones of `slices` into the processor's cache, for reads that follow
    /// at once. It fetches nothing, and accepts any slice.
    #[inline(always)]
    pub fn prefetch_frames(self, slices: &[Slice]) {
        self.cache.context.frames.prefetch_slices(slices.iter().copied());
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
        self.start_slices(slices, output, page_lsns, options, None, true)
    }

    /// As [`Self::start_read`], for a caller that prefetches for itself.
    ///
    /// # Errors
    ///
    /// As [`Self::read_batch`].
    pub fn start_read_without_readahead(
        self,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
        options: ReadOptions,
    ) -> Result<Option<PendingRead>> {
        self.start_slices(slices, output, page_lsns, options, None, false)
    }

    /// As [`Self::start_read`], but its misses do not ask the [`CopySource`](crate::CopySource) called
    /// `source_name`. A cache that serves that source's requests then never forwards one.
    ///
    /// The cache that asks does its own readahead, so this read starts none. A page that it loads at
    /// [`Priority::Prefetch`] is among the first to be evicted, until it is read again.
    ///
    /// # Errors
    ///
    /// As [`Self::read_batch`].
    pub fn start_read_without(
        self,
        source_name: &str,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
        options: ReadOptions,
    ) -> Result<Option<PendingRead>> {
        self.start_slices(slices, output, page_lsns, options, Some(source_name), false)
    }

    #[inline(always)]
    fn start_slices(
        self,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
        options: ReadOptions,
        excluded_source: Option<&str>,
        reads_ahead: bool,
    ) -> Result<Option<PendingRead>> {
        self.check_batch(slices, output.len(), page_lsns.len())?;
        self.cache.context.check_horizon(self.lsn)?;
        let context = &self.cache.context;
        let mut misses = Vec::new();
        let mut index = 0;
        let mut output_offset = 0;
        for chunk in slices.chunks(PIPELINE_WIDTH) {
            if chunk.len() > 1 {
                self.prefetch_frames(chunk);
            }
            for slice in chunk {
                let bytes = &mut output[output_offset..][..slice.length];
                self.cache.sample.record_read(slice.page);
                if let Some(lsn) =
                    context.frames.get_reader().read(slice.page, self.lsn, slice.offset, bytes)
                {
                    page_lsns[index] = self.resolve_page_lsn(lsn);
                } else {
                    misses.reserve(PIPELINE_WIDTH.min(slices.len() - index));
                    misses.push(Miss::new(*slice, index, output_offset));
                }
                index += 1;
                output_offset += slice.length;
            }
        }
        // As in `read_resident`.
        context.check_horizon(self.lsn)?;
        context.metrics.add(Counter::Reads, slices.len());
        if misses.is_empty() {
            return Ok(None);
        }
        for miss in &mut misses {
            miss.candidates =
                context.copy_sources.find_candidates(miss.slice.page, excluded_source);
            miss.is_for_peer = excluded_source.is_some();
        }
        let pages = misses.iter().map(|miss| miss.slice.page.0);
        let is_scan = match excluded_source {
            Some(_) => options.priority == Priority::Prefetch,
            None if !reads_ahead => self.track_misses(pages, false),
            None => options.priority == Priority::Demand && self.track_misses(pages, true),
        };
        let placement = if is_scan { Placement::Scan } else { Placement::Ordinary };
        PendingRead::start(self.cache, self.lsn, misses, placement, options, output, page_lsns)
            .map(Some)
    }

    /// Reports the `pages` of one read that left the hit path. With `reads_ahead`, it reads ahead
    /// in a scan or a dense extent. It returns whether they continue a scan.
    fn track_misses(self, pages: impl Iterator<Item = u64>, reads_ahead: bool) -> bool {
        let CacheInner { context, state, detectors, .. } = &**self.cache;
        let mut first = u64::MAX;
        let mut last = 0;
        let mut page_count = 0;
        for page in pages {
            first = first.min(page);
            last = last.max(page);
            page_count += 1;
        }
        if last - first >= 2 * page_count {
            return false;
        }
        let frames = &context.frames;
        let capacity = u64::from(frames.get_frame_limit());
        let is_hit = |page| frames.is_hit(page);
        let refresh_page = |page| frames.get_reader().read(page, self.lsn, 0, &mut []).is_some();
        // A page that a peer keeps is loaded by that peer, which finds the same extents dense.
        let is_kept_elsewhere = |page| context.copy_sources.keeps_page(page);
        let is_overloaded = || state.lock().loads.congestion.are_fetches_late(Duration::ZERO);
        let scan_pages;
        let mut extent_pages = Vec::new();
        {
            let Detectors { scans, extents } = &mut *detectors.lock();
            // Pages read ahead must stay resident until the scan reaches them.
            scan_pages = scans.observe_read(first..=last, capacity / 32, is_hit);
            if scan_pages.is_none() && reads_ahead {
                extent_pages = extents.observe_miss(
                    first..=last,
                    capacity,
                    is_overloaded,
                    refresh_page,
                    is_kept_elsewhere,
                );
            }
        }
        let is_scan = scan_pages.is_some();
        if context.config.readahead && reads_ahead {
            self.cache
                .enqueue_prefetches(scan_pages.unwrap_or_default().map(PageId), Placement::Scan);
            self.cache.enqueue_prefetches(extent_pages, Placement::Ordinary);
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
                self.cache.context.frames.page_size()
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
        self.cache.sample.record_read(page);
        let mut guard = self.acquire_guard(page)?;
        guard.page_lsn = self.resolve_page_lsn(guard.page_lsn);
        self.cache.context.metrics.add(Counter::Reads, 1);
        Some(guard)
    }

    /// Checks the horizon last, as [`Self::read_resident`] does.
    #[inline]
    fn acquire_guard(self, page: PageId) -> Option<PageGuard<'a>> {
        let guard = self.cache.context.frames.acquire_guard(page, self.lsn)?;
        self.cache.context.check_horizon(self.lsn).is_ok().then_some(guard)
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
        let mut image = vec![0; self.cache.context.frames.page_size()];
        let page_lsn = self.read(page, 0, &mut image, options).await?;
        let frames = &self.cache.context.frames;
        let mut guard = self.acquire_guard(page);
        if guard.is_none() {
            guard = self.cache.state.lock().pool.copy_into_guard(frames, page_lsn, &image);
        }
        let mut guard = guard.ok_or(Error::Overloaded { retry_after_ms: 1 })?;
        guard.page_lsn = page_lsn;
        Ok(guard)
    }
}
