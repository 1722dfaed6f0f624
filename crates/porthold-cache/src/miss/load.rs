//! The state machine of one load. It does no I/O: it names its next request, and is given the reply.
//!
//! The exact image at an LSN has up to three parts: a base image, the log's records from there to
//! `required_lsn`, and the tail's records above that. A load requests the parts that it lacks.

use std::mem::take;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use porthold_core::{
    Error, ImageRequest, Lsn, PageChanges, PageChangesRequest, PageId, PageImage, PageRecord,
    PageRequest, Priority, Redo, Result,
};
use tokio::time::Instant;

use super::roll_forward::roll_forward;
use crate::cache::{Shared, State};
use crate::eviction::Placement;
use crate::history::History;
use crate::metrics::Counter;
use crate::{CacheServices, ReadOptions, ReadSource};

const INVALID_REPLY_DELAY: Duration = Duration::from_millis(20);

pub(super) enum Request {
    /// With whether the plan expects that the page service has applied `not_modified_since`.
    Image(ImageRequest, bool),
    /// To be sent at this time, because the last reply was invalid.
    DelayedImage(ImageRequest, bool, Instant),
    Records(PageChangesRequest),
    /// The load needs no source, and is completed once the lock is released.
    Completion,
}

pub(super) enum Reply {
    Image(Result<PageImage>),
    Records(Result<PageChanges>),
    Completion,
}

#[derive(Default)]
enum Part<T> {
    #[default]
    Missing,
    /// Holds the request's `not_modified_since` or `after_lsn`.
    Requested(Lsn),
    Invalid,
    Ready(T),
}

/// What the cache knew about a page when a miss began.
#[derive(Clone)]
pub(crate) struct LoadPlan {
    pub(super) page: PageId,
    pub(super) lsn: Lsn,
    /// The page's only changes in `(required_lsn, lsn]` are the tail's.
    pub(crate) required_lsn: Lsn,
    /// The page service's position, if known.
    pub(crate) applied_lsn: Option<Lsn>,
    pub(super) options: ReadOptions,
    /// The bytes to load. Less than the whole page is a fragment, which is neither shared nor cached.
    pub(super) range: Range<usize>,
    pub(super) placement: Placement,
}

impl LoadPlan {
    pub(super) fn is_service_ready(&self) -> bool {
        self.applied_lsn.is_some_and(|applied_lsn| applied_lsn >= self.required_lsn)
    }

    pub(super) fn is_fragment(&self, shared: &Shared) -> bool {
        self.range.len() < shared.frames.page_size()
    }

    fn create_page_request(&self, not_modified_since: Lsn) -> PageRequest {
        let (page, ReadOptions { deadline, priority }) = (self.page, self.options);
        PageRequest { page, request_lsn: self.lsn, not_modified_since, priority, deadline }
    }

    fn create_log_request(&self, after_lsn: Lsn, now: Instant) -> PageChangesRequest {
        let (page, ReadOptions { deadline, priority }) = (self.page, self.options);
        // The last quarter of the time is left for waiting on the page service instead.
        let deadline = deadline - (deadline - now) / 4;
        PageChangesRequest { page, after_lsn, through_lsn: self.required_lsn, priority, deadline }
    }
}

pub(crate) struct Load {
    pub(crate) plan: LoadPlan,
    base: Part<PageImage>,
    /// Counts the load by the source of `base`.
    base_counter: Counter,
    log_records: Part<Box<PageChanges>>,
    may_read_log: bool,
    tail_records: Vec<PageRecord>,
}

impl Load {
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
        let (base_lsn, base) =
            match roll_forward.then(|| state.pool.copy_stale_image(page, lsn)).flatten() {
                Some(image) => (image.through_lsn, Part::Ready(image)),
                None if roll_forward => (applied_lsn.unwrap_or_default(), Part::Missing),
                None => (lsn, Part::Missing),
            };
        let (required_lsn, records) = state.history.split_changes(page, base_lsn, lsn);
        let copy_record =
            |&(lsn, record)| PageRecord { lsn, record: Some(Bytes::copy_from_slice(record)) };
        let (range, placement) = (0..shared.frames.page_size(), Placement::Ordinary);
        Self {
            plan: LoadPlan { page, lsn, required_lsn, applied_lsn, options, range, placement },
            base,
            base_counter: Counter::SurvivingLoads,
            log_records: Part::Missing,
            may_read_log: shared.can_read_log(),
            tail_records: records.iter().map(copy_record).collect(),
        }
    }

    /// Limits the load to `range` and returns true, if it is a commit's and the policy prefers that.
    pub(super) fn choose_fragment(
        &mut self,
        shared: &Shared,
        state: &mut State,
        range: Range<usize>,
        now: Instant,
    ) -> bool {
        let (CacheServices { pages, redo, .. }, page) = (&shared.services, self.plan.page);
        let probe = &mut state.fragments.probe;
        probe.take_if(|(page, _)| state.loads.find_load(*page).is_none());
        let is_late = state.loads.congestion.are_fetches_late(now - probe.map_or(now, |it| it.1));
        let is_congested = || {
            is_late || !shared.sources.find_images(page).estimate_wait(Priority::Demand).is_zero()
        };
        let is_fragment = self.plan.options.priority == Priority::Commit
            && !self.has_base()
            && (1..=shared.frames.page_size() / 4).contains(&range.len())
            && pages.supports_fragments()
            && redo.is_bytewise()
            && state.fragments.choose_fragment(page, is_congested(), now);
        if is_fragment {
            shared.metrics.add(Counter::FragmentLoads, 1);
            self.plan.range = range;
            self.skip_overwritten_base(&state.history, &**redo);
        }
        is_fragment
    }

    /// Completes a fragment that one of the tail's records overwrites: any base gives the same result.
    fn skip_overwritten_base(&mut self, history: &History, redo: &dyn Redo) {
        let LoadPlan { page, required_lsn, ref range, .. } = self.plan;
        let overwrites_fragment = |record: &[u8]| redo.overwrites_range(record, range.clone());
        let is_first_needed = |it: &PageRecord| {
            it.lsn > required_lsn && it.record.as_deref().is_some_and(overwrites_fragment)
        };
        if let Some(index) = self.tail_records.iter().rposition(is_first_needed) {
            self.tail_records.drain(..index);
        } else if let Some(record) = history.find_record(page, required_lsn)
            && overwrites_fragment(record)
        {
            // The plan left it out because the page service has applied it.
            let record = Some(Bytes::copy_from_slice(record));
            self.tail_records.insert(0, PageRecord { lsn: required_lsn, record });
            self.plan.required_lsn = Lsn(required_lsn.0 - 1);
        } else {
            return;
        }
        let (through_lsn, bytes) = (self.plan.required_lsn, vec![0; range.len()].into());
        let base = PageImage { page, page_lsn: Lsn(0), through_lsn, bytes };
        (self.base, self.base_counter) = (Part::Ready(base), Counter::TailLoads);
    }

    /// Returns how a load that has sent nothing proceeds if nothing fails.
    pub(crate) fn predict_source(&self) -> ReadSource {
        match self.base {
            Part::Ready(_) if self.may_read_log || self.is_complete() => ReadSource::SurvivingImage,
            _ if !self.plan.is_service_ready() && self.may_read_log => ReadSource::LogRecords,
            _ if !self.plan.is_service_ready() => ReadSource::Wait,
            _ if self.tail_records.is_empty() => ReadSource::Fetch,
            _ => ReadSource::TailRecords,
        }
    }

    /// Returns the memory of the records that the load copied from the tail.
    pub(super) fn count_record_bytes(&self) -> usize {
        let count_bytes = |record: &PageRecord| {
            size_of_val(record) + record.record.as_ref().map_or(0, Bytes::len)
        };
        self.tail_records.iter().map(count_bytes).sum()
    }

    pub(super) fn has_base(&self) -> bool {
        matches!(self.base, Part::Ready(_))
    }

    pub(super) fn is_fetching(&self) -> bool {
        matches!(self.base, Part::Requested(_))
    }

    /// Returns whether the load has every part that it needs.
    pub(super) fn is_complete(&self) -> bool {
        let Part::Ready(base) = &self.base else { return false };
        match &self.log_records {
            Part::Ready(changes) => base.through_lsn >= changes.after_lsn,
            _ => base.through_lsn >= self.plan.required_lsn,
        }
    }

    /// Returns a request that the load needs now. Call it until it returns `None`.
    pub(super) fn poll_request(&mut self, shared: &Shared, now: Instant) -> Option<Request> {
        let plan = &self.plan;
        let after_lsn = match (&self.base, &self.log_records) {
            (Part::Missing, _) => return Some(self.request_image(shared, None)),
            (Part::Invalid, _) => {
                let send_at = plan.options.deadline.min(now + INVALID_REPLY_DELAY);
                return Some(self.request_image(shared, Some(send_at)));
            }
            (_, Part::Requested(_)) => return None,
            (Part::Ready(_), _) if self.is_complete() => return None,
            (Part::Ready(_), _) if !self.may_read_log => {
                return Some(self.request_image(shared, None));
            }
            (Part::Ready(base), _) => base.through_lsn,
            // The records are read beside the image, unless its position is unknown.
            (&Part::Requested(lsn), Part::Missing)
                if lsn < plan.required_lsn && self.may_read_log && plan.applied_lsn.is_some() =>
            {
                lsn
            }
            _ => return None,
        };
        self.log_records = Part::Requested(after_lsn);
        Some(Request::Records(plan.create_log_request(after_lsn, now)))
    }

    fn request_image(&mut self, shared: &Shared, send_at: Option<Instant>) -> Request {
        let plan = &self.plan;
        let (counter, not_modified_since) = if plan.is_service_ready() {
            (Counter::FetchLoads, plan.required_lsn)
        } else if self.may_read_log {
            // Starting from the slowest copy's position lets any copy supply the base.
            let applied_lsn = plan.applied_lsn.unwrap_or_default();
            let durable_lsn = shared.services.pages.get_durable_lsn().unwrap_or(applied_lsn);
            (Counter::FetchLoads, applied_lsn.min(durable_lsn))
        } else {
            (Counter::WaitLoads, plan.required_lsn)
        };
        (self.base, self.base_counter) = (Part::Requested(not_modified_since), counter);
        let request = plan.create_page_request(not_modified_since);
        let fetch = ImageRequest { request, range: plan.range.clone() };
        match send_at {
            Some(send_at) => Request::DelayedImage(fetch, self.is_fetch_applied(), send_at),
            None => Request::Image(fetch, self.is_fetch_applied()),
        }
    }

    /// Returns whether a fetch is in flight that by the plan waits for no LSN.
    fn is_fetch_applied(&self) -> bool {
        matches!(self.base, Part::Requested(lsn) if self.plan.applied_lsn >= Some(lsn))
    }

    /// Returns whether `reply` returns a fetch because only lagging copies remain.
    pub(super) fn is_plan_outdated(&self, reply: &Reply, now: Instant) -> bool {
        matches!(reply, Reply::Image(Err(Error::Timeout { need_lsn, have_lsn, .. })) if have_lsn < need_lsn)
            && self.is_fetch_applied()
            && now < self.plan.options.deadline
    }

    /// Validates and keeps `reply`, or returns false if it was not awaited. An error ends the load.
    pub(super) fn handle_reply(
        &mut self,
        shared: &Shared,
        reply: Reply,
        now: Instant,
    ) -> Result<bool> {
        match (reply, &self.base, &self.log_records) {
            (Reply::Image(result), &Part::Requested(lsn), _) => {
                let (request, length) = (self.plan.create_page_request(lsn), self.plan.range.len());
                let validate_image = |image| request.validate_image(&image, length).map(|()| image);
                self.base = match result.and_then(validate_image) {
                    // While it waits for records, it must not keep its whole reply frame in memory.
                    Ok(image) if image.through_lsn < self.plan.required_lsn => {
                        Part::Ready(PageImage { bytes: image.bytes.to_vec().into(), ..image })
                    }
                    Ok(image) => Part::Ready(image),
                    Err(error @ Error::Corrupt(_)) => {
                        tracing::warn!(%error, "retrying the fetch");
                        Part::Invalid
                    }
                    Err(error) => return Err(error),
                };
            }
            (Reply::Records(result), _, &Part::Requested(lsn)) => {
                let request = self.plan.create_log_request(lsn, now);
                match result {
                    Ok(changes) if request.validate_changes(&changes).is_ok() => {
                        self.log_records = Part::Ready(Box::new(changes));
                        return Ok(true);
                    }
                    // The log may still have the records above the page service's image.
                    Err(Error::TooOld { .. })
                        if matches!(self.base_counter, Counter::SurvivingLoads) =>
                    {
                        shared.metrics.add(Counter::FailedLogReads, 1);
                        (self.base, self.log_records) = (Part::Missing, Part::Missing);
                        return Ok(true);
                    }
                    Err(Error::Unsupported(_)) => shared.has_page_reads.store(false, Relaxed),
                    // A prefetch does not take a wait for the page service from reads.
                    Err(error) if request.priority == Priority::Prefetch => return Err(error),
                    _ => shared.metrics.add(Counter::FailedLogReads, 1),
                }
                (self.log_records, self.may_read_log) = (Part::Missing, false);
            }
            (reply, ..) => return Ok(matches!(reply, Reply::Completion)),
        }
        Ok(true)
    }

    /// Moves the parts out, so that this load awaits no reply.
    pub(super) fn take_parts(&mut self) -> Self {
        let (base, log_records) = (take(&mut self.base), take(&mut self.log_records));
        let (plan, tail_records) = (self.plan.clone(), take(&mut self.tail_records));
        Self { plan, base, log_records, tail_records, ..*self }
    }

    /// Rolls the base of a complete load forward to the plan's LSN, and counts the load.
    pub(super) fn build_image(self, shared: &Shared) -> Result<PageImage> {
        let Self { plan, base: Part::Ready(mut image), tail_records: records, .. } = self else {
            unreachable!("a complete load has a base")
        };
        let LoadPlan { page, lsn: through_lsn, required_lsn: after_lsn, .. } = plan;
        let tail_records = PageChanges { page, after_lsn, through_lsn, records };
        let intervals: &[&PageChanges] = match &self.log_records {
            Part::Ready(log_records) => &[log_records, &tail_records],
            _ => &[&tail_records],
        };
        let (base_page_lsn, base_through_lsn) = (image.page_lsn, image.through_lsn);
        let (redo, page_size) = (&*shared.services.redo, shared.frames.page_size());
        roll_forward(&mut image, plan.range.start, intervals.iter().copied(), redo, page_size)?;

        let counter = match self.base_counter {
            Counter::FetchLoads if base_through_lsn < plan.required_lsn => Counter::LogLoads,
            Counter::FetchLoads if image.page_lsn != base_page_lsn => Counter::TailLoads,
            counter => counter,
        };
        shared.metrics.add(counter, 1);
        if plan.applied_lsn.is_some_and(|applied_lsn| image.page_lsn <= applied_lsn)
            && !matches!(counter, Counter::SurvivingLoads)
        {
            shared.metrics.add(Counter::UnchangedLoads, 1);
            shared.metrics.add(Counter::NeedlessWaits, usize::from(!plan.is_service_ready()));
        }
        Ok(image)
    }
}

pub(super) fn describe_timeout(shared: &Shared, page: PageId, need_lsn: Lsn) -> Error {
    let have_lsn = shared.services.pages.get_applied_lsn(page).unwrap_or(need_lsn);
    Error::Timeout { waiting_on: "page-service".into(), need_lsn, have_lsn }
}
