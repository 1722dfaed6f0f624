//! The state machine of one load. It does no I/O: it names its next request, and is given the reply.
//!
//! A load requests the [`LoadParts`] that it lacks. Its base is a stale frame, or else the first usable
//! reply of the copy sources, or else the page service's image.

use std::mem::{replace, take};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_core::{
    Error, ImageRequest, Lsn, PageChanges, PageChangesRequest, PageId, PageImage, PageRequest,
    Priority, Redo, Result,
};
use porthold_routing::ErrorClass;
use tokio::time::Instant;

use super::base::{Base, BaseOrigin, detach_bytes};
use super::build::LoadParts;
use super::plan::LoadPlan;
use crate::context::CacheContext;
use crate::history::History;
use crate::metrics::Counter;
use crate::read_options::ReadOptions;
use crate::read_source::ReadSource;
use crate::source::{Candidates, CopyOutcome, PageCopy, SourceIndex};

const INVALID_REPLY_DELAY: Duration = Duration::from_millis(20);
/// The delay after a load's first failed log read, and how many further failures double it.
const LOG_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_LOG_RETRY_DOUBLINGS: u8 = 4;

pub(crate) struct Fetch {
    pub(crate) request: ImageRequest,
    /// Whether the plan expects that the page service has `not_modified_since`.
    pub(crate) is_applied: bool,
    /// Whether the image may have to wait for the log's records.
    pub(crate) needs_records: bool,
}

pub(crate) enum Request {
    Copy {
        source: SourceIndex,
        request: PageRequest,
    },
    Image(Fetch),
    /// As `Image`, but delayed because the last reply was invalid.
    DelayedImage {
        fetch: Fetch,
        send_at: Instant,
    },
    Records(PageChangesRequest),
    /// As `Records`, but delayed because the last log read failed.
    DelayedRecords {
        request: PageChangesRequest,
        send_at: Instant,
    },
    /// The load needs no source, and is completed once the lock is released.
    Completion,
}

pub(crate) enum Reply {
    Copy {
        source: SourceIndex,
        result: Result<Option<Box<PageCopy>>>,
    },
    /// The deadline of a request for a copy may have passed.
    CopyTimeout,
    /// The copy in the load's parts could not be rolled forward.
    CopyBuildFailure,
    Image(Result<PageImage>),
    Records(Result<PageChanges>),
    Completion,
}

impl Reply {
    /// Returns the page of a reply that may complete its load.
    pub(crate) fn get_page(&self) -> Option<PageId> {
        match self {
            Self::Image(Ok(image)) => Some(image.page),
            Self::Copy { result: Ok(Some(copy)), .. } => Some(copy.image.page),
            Self::Records(Ok(changes)) => Some(changes.page),
            _ => None,
        }
    }
}

enum BaseState {
    Missing,
    AwaitingCopy {
        source: SourceIndex,
        deadline: Instant,
    },
    Fetching {
        not_modified_since: Lsn,
        origin: BaseOrigin,
    },
    /// The page service's reply did not answer the request.
    Invalid,
    Ready(Base),
    /// It has been moved to the load's parts.
    Building(BaseOrigin),
}

#[derive(Default)]
enum RecordsState {
    #[default]
    Missing,
    Requested {
        after_lsn: Lsn,
    },
    Ready(Box<PageChanges>),
}

pub(crate) struct Load {
    pub(crate) plan: LoadPlan,
    base: BaseState,
    log_records: RecordsState,
    may_read_log: bool,
    failed_log_read_count: u8,
    candidates: Candidates,
    /// A copy that ends below this is of no use.
    min_copy_lsn: Lsn,
}

impl Load {
    /// Creates a load without the cache's lock. The caller then calls [`Self::read_history`].
    #[inline(always)]
    pub(crate) fn new(
        context: &CacheContext,
        page: PageId,
        lsn: Lsn,
        options: ReadOptions,
    ) -> Self {
        Self {
            plan: LoadPlan::new(context, page, lsn, options),
            base: BaseState::Missing,
            log_records: RecordsState::Missing,
            may_read_log: context.can_read_log(),
            failed_log_read_count: 0,
            candidates: Candidates::default(),
            min_copy_lsn: lsn,
        }
    }

    /// Plans the load, which starts from `stale_image` if there is one.
    #[inline(always)]
    pub(crate) fn read_history(
        &mut self,
        context: &CacheContext,
        history: &History,
        stale_image: Option<PageImage>,
    ) {
        let stale_lsn = stale_image.as_ref().map(|image| image.through_lsn);
        self.plan.read_history(context, history, stale_lsn);
        if let Some(image) = stale_image {
            self.base = BaseState::Ready(Base::from_stale_frame(image));
        }
    }

    /// Limits a load that has sent nothing to the fragment `range`.
    pub(crate) fn limit_to_fragment(
        &mut self,
        range: Range<usize>,
        history: &History,
        redo: &dyn Redo,
    ) {
        self.plan.range = range;
        if self.plan.skip_to_overwrite(history, redo) {
            self.base = BaseState::Ready(Base::from_zeros(&self.plan));
        }
    }

    /// Makes a load that has sent nothing ask `candidates` before the page service.
    pub(crate) fn set_candidates(
        &mut self,
        candidates: Candidates,
        context: &CacheContext,
        history: &History,
    ) {
        self.candidates = candidates;
        self.min_copy_lsn = self.plan.required_lsn;
        if context.config.roll_forward {
            self.min_copy_lsn = self.min_copy_lsn.min(history.get_tail_floor(self.plan.page));
        }
        if let Some(log_start_lsn) = self.get_log_start_lsn() {
            self.min_copy_lsn = self.min_copy_lsn.min(log_start_lsn);
        }
    }

    /// Returns the LSN from which the page service's image could be continued with a log read. That read
    /// costs as much as a fetch, so it is never made for an older copy.
    fn get_log_start_lsn(&self) -> Option<Lsn> {
        self.plan.applied_lsn.filter(|_| self.may_read_log)
    }

    /// Returns when the load stops waiting for a copy, if it is waiting for one.
    pub(super) fn get_copy_deadline(&self) -> Option<Instant> {
        match self.base {
            BaseState::AwaitingCopy { deadline, .. } => Some(deadline),
            _ => None,
        }
    }

    /// Returns how a load that has sent nothing proceeds if it gets no copy and nothing fails.
    pub(crate) fn predict_source(&self) -> ReadSource {
        if self.has_base() && (self.may_read_log || self.is_complete()) {
            ReadSource::SurvivingImage
        } else if !self.plan.is_service_ready() {
            if self.may_read_log { ReadSource::LogRecords } else { ReadSource::Wait }
        } else if self.plan.tail_records.is_empty() {
            ReadSource::Fetch
        } else {
            ReadSource::TailRecords
        }
    }

    pub(crate) fn has_base(&self) -> bool {
        matches!(self.base, BaseState::Ready(_))
    }

    pub(super) fn is_fetching(&self) -> bool {
        matches!(self.base, BaseState::Fetching { .. })
    }

    /// Returns whether the load has every part that it needs.
    pub(crate) fn is_complete(&self) -> bool {
        let BaseState::Ready(base) = &self.base else { return false };
        match &self.log_records {
            RecordsState::Ready(changes) => base.get_through_lsn() >= changes.after_lsn,
            _ => base.get_through_lsn() >= self.plan.required_lsn,
        }
    }

    /// Returns a request that the load needs now. Call it until it returns `None`.
    pub(super) fn poll_request(&mut self, context: &CacheContext, now: Instant) -> Option<Request> {
        let plan = &self.plan;
        let after_lsn = match (&self.base, &self.log_records) {
            (BaseState::Missing, _) => return Some(self.request_base(context, now)),
            (BaseState::Invalid, _) => {
                let send_at = plan.options.deadline.min(now + INVALID_REPLY_DELAY);
                return Some(self.request_image(context, Some(send_at)));
            }
            (_, RecordsState::Requested { .. }) => return None,
            (BaseState::Ready(_), _) if self.is_complete() => return None,
            (BaseState::Ready(_), _) if !self.may_read_log => {
                return Some(self.request_base(context, now));
            }
            (BaseState::Ready(base), _) => base.get_through_lsn(),
            // The records are read beside the image, unless its position is unknown.
            (&BaseState::Fetching { not_modified_since, .. }, RecordsState::Missing)
                if not_modified_since < plan.required_lsn
                    && self.may_read_log
                    && plan.applied_lsn.is_some() =>
            {
                not_modified_since
            }
            _ => return None,
        };
        Some(self.request_records(after_lsn, now))
    }

    fn request_records(&mut self, after_lsn: Lsn, now: Instant) -> Request {
        self.log_records = RecordsState::Requested { after_lsn };
        let Some(doubling_count) = self.failed_log_read_count.checked_sub(1) else {
            return Request::Records(self.plan.create_log_request(after_lsn, now));
        };
        let deadline = self.plan.options.deadline;
        let backoff = LOG_RETRY_DELAY * (1 << doubling_count.min(MAX_LOG_RETRY_DOUBLINGS));
        let delay = backoff.min((deadline - now) / 2).max(LOG_RETRY_DELAY);
        let send_at = deadline.min(now + delay);
        let request = self.plan.create_log_request(after_lsn, send_at);
        Request::DelayedRecords { request, send_at }
    }

    #[inline(always)]
    fn request_base(&mut self, context: &CacheContext, now: Instant) -> Request {
        let Some(source) = self.candidates.pop_first() else {
            return self.request_image(context, None);
        };
        let timeout = context.copy_sources.get(source).timeout;
        let request = self.plan.create_copy_request(self.min_copy_lsn, timeout, now);
        self.base = BaseState::AwaitingCopy { source, deadline: request.deadline };
        Request::Copy { source, request }
    }

    #[inline(always)]
    fn request_image(&mut self, context: &CacheContext, send_at: Option<Instant>) -> Request {
        let plan = &self.plan;
        let mut not_modified_since = plan.required_lsn;
        let mut origin = BaseOrigin::Fetch;
        if !plan.is_service_ready() {
            if self.may_read_log {
                // Starting from the slowest copy's position lets any copy supply the base.
                let applied_lsn = plan.applied_lsn.unwrap_or_default();
                let durable_lsn = context.services.pages.get_durable_lsn().unwrap_or(applied_lsn);
                not_modified_since = applied_lsn.min(durable_lsn);
            } else {
                origin = BaseOrigin::WaitingFetch;
            }
        }
        self.base = BaseState::Fetching { not_modified_since, origin };
        let request = plan.create_page_request(not_modified_since);
        let fetch = Fetch {
            request: ImageRequest { request, range: plan.range.clone() },
            is_applied: self.is_fetch_applied(),
            needs_records: not_modified_since < plan.required_lsn,
        };
        match send_at {
            Some(send_at) => Request::DelayedImage { fetch, send_at },
            None => Request::Image(fetch),
        }
    }

    /// Returns whether a fetch is in flight that by the plan waits for no LSN.
    fn is_fetch_applied(&self) -> bool {
        let BaseState::Fetching { not_modified_since, .. } = self.base else { return false };
        self.plan.applied_lsn >= Some(not_modified_since)
    }

    /// Returns whether `reply` returns a fetch because only lagging copies remain.
    pub(super) fn is_plan_outdated(&self, reply: &Reply, now: Instant) -> bool {
        matches!(reply, Reply::Image(Err(Error::Timeout { need_lsn, have_lsn, .. })) if have_lsn < need_lsn)
            && self.is_fetch_applied()
            && now < self.plan.options.deadline
    }

    /// Validates and keeps `reply`, or returns false if it was not awaited. An error ends the load.
    #[inline(always)]
    pub(super) fn handle_reply(
        &mut self,
        context: &CacheContext,
        history: &History,
        reply: Reply,
        now: Instant,
    ) -> Result<bool> {
        match (reply, &self.base, &self.log_records) {
            (
                Reply::Copy { source, result },
                &BaseState::AwaitingCopy { source: awaited, .. },
                _,
            ) if source == awaited => {
                // The source has met the same queue. Its fetches serve every cache, so they get the slots.
                if let (Err(Error::Overloaded { .. }), Some(time)) =
                    (&result, &mut self.plan.max_queue_time)
                {
                    *time /= 2;
                }
                match self.accept_copy(context, history, source, result) {
                    Ok(base) => self.base = BaseState::Ready(base),
                    Err(outcome) => self.drop_copy(context, source, outcome),
                }
            }
            (Reply::CopyTimeout, &BaseState::AwaitingCopy { source, deadline }, _)
                if now >= deadline =>
            {
                self.drop_copy(context, source, CopyOutcome::Timeout);
            }
            (Reply::CopyBuildFailure, &BaseState::Building(BaseOrigin::CopySource(source)), _) => {
                self.drop_copy(context, source, CopyOutcome::Invalid);
            }
            (Reply::Image(result), &BaseState::Fetching { not_modified_since, origin }, _) => {
                self.handle_image(result, not_modified_since, origin)?;
            }
            (Reply::Records(result), _, &RecordsState::Requested { after_lsn }) => {
                let request = self.plan.create_log_request(after_lsn, now);
                self.handle_records(context, request, result, now)?;
            }
            (Reply::Completion, ..) => {}
            _ => return Ok(false),
        }
        Ok(true)
    }

    #[inline(always)]
    fn handle_image(
        &mut self,
        result: Result<PageImage>,
        not_modified_since: Lsn,
        origin: BaseOrigin,
    ) -> Result<()> {
        let request = self.plan.create_page_request(not_modified_since);
        let error = match result {
            Ok(image) => match request.validate_image(&image, self.plan.range.len()) {
                Ok(()) => {
                    self.base = BaseState::Ready(Base::from_fetch(image, origin));
                    return Ok(());
                }
                Err(error) => error,
            },
            Err(error @ Error::Corrupt(_)) => error,
            Err(error) => return Err(error),
        };
        tracing::warn!(%error, "retrying the fetch");
        self.base = BaseState::Invalid;
        Ok(())
    }

    /// Returns the base that a reply of `source` gives, or why it gives none.
    fn accept_copy(
        &self,
        context: &CacheContext,
        history: &History,
        source: SourceIndex,
        result: Result<Option<Box<PageCopy>>>,
    ) -> Result<Base, CopyOutcome> {
        let copy = match result {
            Ok(Some(copy)) => *copy,
            Ok(None) => return Err(CopyOutcome::Absent),
            Err(Error::Timeout { .. }) => return Err(CopyOutcome::Timeout),
            Err(_) => return Err(CopyOutcome::Failed),
        };
        let mut base = match Base::from_copy(&self.plan, source, copy, context.frames.page_size()) {
            Ok(base) => base,
            Err(error) => {
                let source = context.copy_sources.get(source).name;
                tracing::debug!(source, %error, "ignored an invalid copy");
                return Err(CopyOutcome::Invalid);
            }
        };
        let through_lsn = base.get_through_lsn();
        if through_lsn >= self.plan.required_lsn {
            return Ok(base);
        }
        if context.config.roll_forward
            && let Some(changes) = self.plan.list_earlier_changes(history, through_lsn)
        {
            base.later_changes.push(changes);
            return Ok(base);
        }
        if self.get_log_start_lsn().is_some_and(|lsn| through_lsn >= lsn) {
            base.image.bytes = detach_bytes(&base.image.bytes);
            return Ok(base);
        }
        Err(CopyOutcome::Old)
    }

    /// Ends the request to `source`, so that the next source is asked (invariant 19).
    fn drop_copy(&mut self, context: &CacheContext, source: SourceIndex, outcome: CopyOutcome) {
        context.copy_sources.count_outcome(source, outcome);
        self.base = BaseState::Missing;
    }

    fn handle_records(
        &mut self,
        context: &CacheContext,
        request: PageChangesRequest,
        result: Result<PageChanges>,
        now: Instant,
    ) -> Result<()> {
        let origin = match &self.base {
            BaseState::Ready(base) => Some(base.origin),
            _ => None,
        };
        self.log_records = RecordsState::Missing;
        match result {
            Ok(changes) if request.validate_changes(&changes).is_ok() => {
                self.log_records = RecordsState::Ready(Box::new(changes));
            }
            // The log may still have the records above the page service's image.
            Err(Error::TooOld { .. }) if origin == Some(BaseOrigin::StaleFrame) => {
                context.metrics.add(Counter::FailedLogReads, 1);
                self.base = BaseState::Missing;
            }
            Err(Error::Unsupported(_)) => {
                context.has_page_reads.store(false, Relaxed);
                self.may_read_log = false;
            }
            // A prefetch does not take a wait for the page service from reads. That one log node has
            // truncated the records says nothing about the read's LSN.
            Err(Error::TooOld { .. }) if request.priority == Priority::Prefetch => {
                return Err(Error::Overloaded { retry_after_ms: 100 });
            }
            Err(error) if request.priority == Priority::Prefetch => return Err(error),
            result => {
                context.metrics.add(Counter::FailedLogReads, 1);
                self.handle_log_failure(context, result.err(), now)?;
                if self.may_read_log {
                    return Ok(());
                }
            }
        }
        if let Some(BaseOrigin::CopySource(source)) = origin
            && !self.is_complete()
        {
            self.drop_copy(context, source, CopyOutcome::Old);
        }
        Ok(())
    }

    /// Chooses between another log read and the page service, after `error` or an invalid reply.
    fn handle_log_failure(
        &mut self,
        context: &CacheContext,
        error: Option<Error>,
        now: Instant,
    ) -> Result<()> {
        let plan = &self.plan;
        let applied_lsn = context.services.pages.get_applied_lsn(plan.page).or(plan.applied_lsn);
        let service_lsn = applied_lsn.unwrap_or(plan.required_lsn);
        match error {
            Some(error @ Error::Timeout { .. }) if now >= plan.options.deadline => {
                return Err(error);
            }
            // The source has repeated it as far as its budget allows (invariant 14).
            Some(error @ Error::Overloaded { .. }) if !plan.may_catch_up(service_lsn, now) => {
                return Err(error);
            }
            Some(error) if ErrorClass::from(&error) != ErrorClass::Transient => {
                self.may_read_log = false;
            }
            // A source that validates no reply would give the same one again.
            None if plan.may_catch_up(service_lsn, now) => self.may_read_log = false,
            _ if service_lsn >= plan.required_lsn => self.may_read_log = false,
            _ => self.failed_log_read_count = self.failed_log_read_count.saturating_add(1),
        }
        Ok(())
    }

    /// Moves the parts out if the load is complete. It then awaits only [`Reply::CopyBuildFailure`].
    #[inline(always)]
    pub(super) fn take_parts(&mut self) -> Option<LoadParts> {
        if !self.is_complete() {
            return None;
        }
        let BaseState::Ready(base) = replace(&mut self.base, BaseState::Missing) else {
            unreachable!("a complete load has a base")
        };
        self.base = BaseState::Building(base.origin);
        let log_records = match take(&mut self.log_records) {
            RecordsState::Ready(changes) => Some(changes),
            _ => None,
        };
        let plan = match base.origin {
            // The next source would need the records again.
            BaseOrigin::CopySource(_) => self.plan.clone(),
            _ => self.plan.take_records(),
        };
        Some(LoadParts { plan, base, log_records })
    }
}
