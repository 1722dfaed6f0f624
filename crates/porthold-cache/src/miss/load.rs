//! Gets the exact image of a page at an LSN: a base image, rolled forward by the log's records and
//! then the tail's. Each part states the interval that it covers, and they must join (invariant 6).

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::{Either, select};
use porthold_core::{
    Error, Lsn, PageChangesRequest, PageId, PageImage, PageRecord, Priority, Result,
};
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::budget::Reservation;
use super::fetch::fetch_image;
use crate::cache::{Shared, State};
use crate::metrics::Counter;
use crate::{CacheServices, ReadOptions, ReadSource};

/// The least that all loads together may copy from the tail, however small `log_memory` is.
const MIN_COPIED_RECORD_LIMIT_BYTES: usize = 4 << 20;

/// What the cache knew about a page when a miss began.
pub(crate) struct LoadPlan {
    pub(super) page: PageId,
    pub(super) lsn: Lsn,
    /// The page's only changes in `(required_lsn, lsn]` are `tail_records`.
    pub(crate) required_lsn: Lsn,
    tail_records: Vec<PageRecord>,
    /// A copy from before a restart or a skip.
    surviving_image: Option<PageImage>,
    /// The page service's position, if known.
    pub(crate) applied_lsn: Option<Lsn>,
    may_read_log: bool,
    pub(super) options: ReadOptions,
    /// The only bytes that the load fetches and returns, unless it is of the whole page.
    pub(super) fragment: Option<Range<usize>>,
}

impl LoadPlan {
    /// Plans a load at `lsn`, which was fixed before this reads the page's bound (invariant 4).
    pub(crate) fn new(
        shared: &Shared,
        state: &mut State,
        page: PageId,
        lsn: Lsn,
        options: ReadOptions,
    ) -> Self {
        let applied_lsn = shared.services.pages.get_applied_lsn(page);
        let roll_forward = shared.config.roll_forward;
        let surviving_image =
            roll_forward.then(|| state.pool.copy_surviving_image(page, lsn)).flatten();
        let base_lsn = match &surviving_image {
            Some(image) => image.through_lsn,
            None if roll_forward => applied_lsn.unwrap_or_default(),
            None => lsn,
        };
        let (required_lsn, records) = state.history.split_changes(page, base_lsn, lsn);
        let copy_record =
            |&(lsn, record)| PageRecord { lsn, record: Some(Bytes::copy_from_slice(record)) };
        Self {
            page,
            lsn,
            required_lsn,
            tail_records: records.iter().map(copy_record).collect(),
            surviving_image,
            applied_lsn,
            may_read_log: shared.can_read_log(),
            options,
            fragment: None,
        }
    }

    /// Limits the load to `range` and returns true, if it is a commit's and the policy prefers that.
    /// The result must then not be cached or shared.
    pub(super) fn choose_fragment(
        &mut self,
        shared: &Shared,
        state: &mut State,
        range: Range<usize>,
        now: Instant,
    ) -> bool {
        let CacheServices { pages, redo, .. } = &shared.services;
        let is_fragment = self.options.priority == Priority::Commit
            && self.surviving_image.is_none()
            && (1..=shared.frames.page_size() / 4).contains(&range.len())
            && pages.supports_fragments()
            && redo.is_bytewise()
            && state.fragments.choose_fragment(self.page, now);
        self.fragment = is_fragment.then_some(range);
        is_fragment
    }

    fn is_service_ready(&self) -> bool {
        self.applied_lsn.is_some_and(|applied_lsn| applied_lsn >= self.required_lsn)
    }

    /// Returns whether the load waits for a page service that is known to be behind.
    pub(super) fn is_waiting(&self) -> bool {
        self.applied_lsn.is_some() && self.predict_source() == ReadSource::Wait
    }

    /// Returns how the load proceeds if nothing fails.
    pub(crate) fn predict_source(&self) -> ReadSource {
        match &self.surviving_image {
            Some(image) if self.may_read_log || image.through_lsn >= self.required_lsn => {
                ReadSource::SurvivingImage
            }
            _ if !self.is_service_ready() && self.may_read_log => ReadSource::LogRecords,
            _ if !self.is_service_ready() => ReadSource::Wait,
            _ if self.tail_records.is_empty() => ReadSource::Fetch,
            _ => ReadSource::TailRecords,
        }
    }

    /// Returns whether the load takes one fetch with no wait, and holds too little to account for.
    pub(super) fn is_single_fetch(&self, shared: &Shared) -> bool {
        self.surviving_image.is_none()
            && self.is_service_ready()
            && self.count_accounted_bytes(shared).is_none()
    }

    /// Returns the size of `tail_records` if they exceed a page.
    fn count_accounted_bytes(&self, shared: &Shared) -> Option<usize> {
        let count_bytes = |record: &PageRecord| {
            size_of_val(record) + record.record.as_ref().map_or(0, Bytes::len)
        };
        let record_bytes = self.tail_records.iter().map(count_bytes).sum();
        (record_bytes > shared.frames.page_size()).then_some(record_bytes)
    }

    /// Accounts for `tail_records`. Loads of different pages copy at most the whole tail, but each
    /// load of one page at another LSN copies that page's records again.
    fn reserve_records<'a>(&self, shared: &'a Shared) -> Result<Option<Reservation<'a>>> {
        let Some(record_bytes) = self.count_accounted_bytes(shared) else { return Ok(None) };
        let limit_bytes =
            (shared.config.log_memory_bytes as usize / 2).max(MIN_COPIED_RECORD_LIMIT_BYTES);
        let reservation = shared.admission.admit_records(record_bytes, limit_bytes);
        reservation.map(Some).inspect_err(|_| shared.metrics.add(Counter::Refusals, 1))
    }

    /// Returns whether the load asks the log for records, if nothing fails.
    fn needs_log(&self) -> bool {
        self.may_read_log
            && match &self.surviving_image {
                Some(image) => image.through_lsn < self.required_lsn,
                None => !self.is_service_ready(),
            }
    }

    /// Waits at the gate, and then lowers `required_lsn` as far as the page sets now allow.
    async fn wait_for_page_sets<'a>(
        &mut self,
        shared: &'a Shared,
    ) -> Result<Option<SemaphorePermit<'a>>> {
        let slot = shared.page_set_gate.admit_load(self.options).await;
        let slot = slot.inspect_err(|_| shared.metrics.add(Counter::Refusals, 1))?;
        self.applied_lsn = shared.services.pages.get_applied_lsn(self.page);
        // With `base_lsn` at the end no record is listed, so the page is unchanged above the bound.
        let lsn = self.required_lsn;
        self.required_lsn = shared.state.lock().history.split_changes(self.page, lsn, lsn).0;
        Ok(slot)
    }

    /// Returns an image whose `through_lsn` is the plan's LSN.
    pub(super) async fn load(&mut self, shared: &Shared) -> Result<PageImage> {
        let _reservation = self.reserve_records(shared)?;
        let gate = &shared.page_set_gate;
        if let Some(applied_lsn) = self.applied_lsn.filter(|_| !self.is_service_ready()) {
            gate.record_applied_lsn(applied_lsn);
        }
        let is_gated =
            self.needs_log() && self.options.priority != Priority::Commit && gate.is_closed();
        let _slot = if is_gated { Box::pin(self.wait_for_page_sets(shared)).await? } else { None };
        let surviving_image = self.surviving_image.take();
        let is_surviving = surviving_image.is_some();
        // Boxing the rare paths keeps the future of an ordinary miss small.
        let rolled = match surviving_image {
            Some(base) => Box::pin(self.complete_base(shared, base)).await,
            None if self.may_read_log && !self.is_service_ready() => {
                Box::pin(self.fetch_with_records(shared)).await?
            }
            None => None,
        };
        let (source, base, log_records) = match rolled {
            Some((base, records)) if is_surviving => (Counter::SurvivingLoads, base, records),
            Some((base, records)) if base.through_lsn < self.required_lsn => {
                (Counter::LogLoads, base, records)
            }
            Some((base, records)) => (Counter::FetchLoads, base, records),
            None => {
                let source =
                    if self.is_service_ready() { Counter::FetchLoads } else { Counter::WaitLoads };
                (source, fetch_image(shared, self, self.required_lsn).await?, Vec::new())
            }
        };
        self.finish_load(shared, source, base, &log_records)
    }

    /// Does the rest of [`Self::load`], given the valid `base` that the single fetch returned.
    pub(super) fn finish_fetch(&self, shared: &Shared, base: PageImage) -> Result<PageImage> {
        self.finish_load(shared, Counter::FetchLoads, base, &[])
    }

    /// Rolls `base` forward, and counts the load.
    fn finish_load(
        &self,
        shared: &Shared,
        mut source: Counter,
        base: PageImage,
        log_records: &[PageRecord],
    ) -> Result<PageImage> {
        let base_page_lsn = base.page_lsn;
        let image = self.roll_forward(shared, base, log_records)?;
        if matches!(source, Counter::FetchLoads) && image.page_lsn != base_page_lsn {
            source = Counter::TailLoads;
        }
        shared.metrics.add(source, 1);
        if self.applied_lsn.is_some_and(|applied_lsn| image.page_lsn <= applied_lsn)
            && !matches!(source, Counter::SurvivingLoads)
        {
            shared.metrics.add(Counter::UnchangedLoads, 1);
            shared.metrics.add(Counter::NeedlessWaits, usize::from(!self.is_service_ready()));
        }
        Ok(image)
    }

    /// Fetches the image that the page service has and, in parallel, the page's later records.
    /// Returns `None` if the log cannot supply them.
    async fn fetch_with_records(
        &self,
        shared: &Shared,
    ) -> Result<Option<(PageImage, Vec<PageRecord>)>> {
        let Some(applied_lsn) = self.applied_lsn else {
            let base = fetch_image(shared, self, Lsn(0)).await?;
            return Ok(self.complete_base(shared, base).await);
        };
        // Starting from the slowest copy's position lets any copy supply the base.
        let after_lsn =
            shared.services.pages.get_durable_lsn().map_or(applied_lsn, |lsn| lsn.min(applied_lsn));
        let base = pin!(fetch_image(shared, self, after_lsn));
        let records = pin!(self.read_log_records(shared, after_lsn));
        let (base, records) = match select(base, records).await {
            Either::Left((Ok(base), records)) if base.through_lsn < self.required_lsn => {
                (base, records.await)
            }
            Either::Left((base, _)) => (base?, None),
            Either::Right((records, base)) => (base.await?, records),
        };
        let is_base_enough = base.through_lsn >= self.required_lsn;
        Ok(records.or(is_base_enough.then(Vec::new)).map(|records| (base, records)))
    }

    /// Pairs `base` with the records that take it to `required_lsn`, if the log can supply them.
    async fn complete_base(
        &self,
        shared: &Shared,
        base: PageImage,
    ) -> Option<(PageImage, Vec<PageRecord>)> {
        let records = if base.through_lsn < self.required_lsn {
            self.read_log_records(shared, base.through_lsn).await?
        } else {
            Vec::new()
        };
        Some((base, records))
    }

    /// Returns the page's changes in `(after_lsn, required_lsn]`.
    async fn read_log_records(&self, shared: &Shared, after_lsn: Lsn) -> Option<Vec<PageRecord>> {
        let log = shared.services.log.as_ref().filter(|_| self.may_read_log)?;
        let (page, through_lsn, now) = (self.page, self.required_lsn, Instant::now());
        // The other half of the time is left for waiting on the page service instead.
        let deadline = now + self.options.deadline.saturating_duration_since(now) / 2;
        let request = PageChangesRequest {
            page,
            after_lsn,
            through_lsn,
            priority: self.options.priority,
            deadline,
        };
        let result = loop {
            shared.metrics.add(Counter::LogReads, 1);
            let result = log.read_page_changes(request).await;
            // The alternative is a page service that may be minutes behind.
            if matches!(result, Err(Error::Overloaded { .. }))
                && request.priority != Priority::Prefetch
                && let Some(delay) = shared.admission.admit_retry(deadline)
            {
                tokio::time::sleep(delay).await;
            } else {
                break result;
            }
        };
        match result {
            Ok(changes)
                if (changes.page, changes.through_lsn) == (page, through_lsn)
                    && changes.after_lsn <= after_lsn
                    && changes.records.is_sorted_by_key(|record| record.lsn)
                    && changes.records.last().is_none_or(|record| record.lsn <= through_lsn) =>
            {
                return Some(changes.records);
            }
            Err(Error::Unsupported(_)) => shared.has_page_reads.store(false, Relaxed),
            _ => shared.metrics.add(Counter::FailedLogReads, 1),
        }
        None
    }

    /// Applies the records that `base` does not include.
    fn roll_forward(
        &self,
        shared: &Shared,
        base: PageImage,
        log_records: &[PageRecord],
    ) -> Result<PageImage> {
        let tail_records = self.tail_records.iter().filter(|record| record.lsn > self.required_lsn);
        let mut records = log_records
            .iter()
            .chain(tail_records)
            .filter(|record| record.lsn > base.through_lsn)
            .peekable();
        if records.peek().is_none() {
            return Ok(PageImage { through_lsn: self.lsn, ..base });
        }
        // Records apply to a whole page. Around a fragment it holds zeros, which are dropped again.
        let (page_size, mut page_lsn) = (shared.frames.page_size(), base.page_lsn);
        let range = self.fragment.clone().unwrap_or(0..page_size);
        let mut bytes = Vec::with_capacity(page_size);
        bytes.resize(range.start, 0);
        bytes.extend_from_slice(&base.bytes);
        bytes.resize(page_size, 0);
        for record in records {
            match &record.record {
                Some(record) => shared.services.redo.apply(record, &mut &mut bytes[..])?,
                None => bytes.fill(0),
            }
            page_lsn = record.lsn;
        }
        Ok(PageImage {
            page: self.page,
            page_lsn,
            through_lsn: self.lsn,
            bytes: Bytes::from(bytes).slice(range),
        })
    }
}
