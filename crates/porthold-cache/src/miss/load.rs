//! The state machine of one load. It does no I/O: it names its next request, and is given the reply.
//!
//! A load requests the [`LoadParts`] that it lacks.

use std::mem::take;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_core::{
    Error, ImageRequest, Lsn, PageChanges, PageChangesRequest, PageId, PageImage, Priority, Redo,
    Result,
};
use tokio::time::Instant;

use super::base::{Base, BaseOrigin};
use super::build::LoadParts;
use super::plan::LoadPlan;
use crate::context::CacheContext;
use crate::history::History;
use crate::metrics::Counter;
use crate::read_options::ReadOptions;
use crate::read_source::ReadSource;

const INVALID_REPLY_DELAY: Duration = Duration::from_millis(20);

pub(crate) enum Request {
    /// `is_applied` says whether the plan expects that the page service has `not_modified_since`.
    Image {
        fetch: ImageRequest,
        is_applied: bool,
    },
    /// As `Image`, but delayed because the last reply was invalid.
    DelayedImage {
        fetch: ImageRequest,
        is_applied: bool,
        send_at: Instant,
    },
    Records(PageChangesRequest),
    /// The load needs no source, and is completed once the lock is released.
    Completion,
}

pub(crate) enum Reply {
    Image(Result<PageImage>),
    Records(Result<PageChanges>),
    Completion,
}

#[derive(Default)]
enum BaseState {
    #[default]
    Missing,
    Fetching {
        not_modified_since: Lsn,
        origin: BaseOrigin,
    },
    /// The page service's reply did not answer the request.
    Invalid,
    Ready(Base),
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
}

impl Load {
    /// Plans a load, which starts from `stale_image` if there is one.
    pub(crate) fn new(
        context: &CacheContext,
        history: &History,
        page: PageId,
        lsn: Lsn,
        options: ReadOptions,
        stale_image: Option<PageImage>,
    ) -> Self {
        let stale_lsn = stale_image.as_ref().map(|image| image.through_lsn);
        Self {
            plan: LoadPlan::new(context, history, page, lsn, options, stale_lsn),
            base: stale_image
                .map(Base::from_stale_frame)
                .map_or(BaseState::Missing, BaseState::Ready),
            log_records: RecordsState::Missing,
            may_read_log: context.can_read_log(),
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

    /// Returns how a load that has sent nothing proceeds if nothing fails.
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
            (BaseState::Missing, _) => return Some(self.request_image(context, None)),
            (BaseState::Invalid, _) => {
                let send_at = plan.options.deadline.min(now + INVALID_REPLY_DELAY);
                return Some(self.request_image(context, Some(send_at)));
            }
            (_, RecordsState::Requested { .. }) => return None,
            (BaseState::Ready(_), _) if self.is_complete() => return None,
            (BaseState::Ready(_), _) if !self.may_read_log => {
                return Some(self.request_image(context, None));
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
        self.log_records = RecordsState::Requested { after_lsn };
        Some(Request::Records(plan.create_log_request(after_lsn, now)))
    }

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
        let fetch = ImageRequest { request, range: plan.range.clone() };
        let is_applied = self.is_fetch_applied();
        match send_at {
            Some(send_at) => Request::DelayedImage { fetch, is_applied, send_at },
            None => Request::Image { fetch, is_applied },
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
    pub(super) fn handle_reply(
        &mut self,
        context: &CacheContext,
        reply: Reply,
        now: Instant,
    ) -> Result<bool> {
        match (reply, &self.base, &self.log_records) {
            (Reply::Image(result), &BaseState::Fetching { not_modified_since, origin }, _) => {
                let create_base =
                    |image| Base::from_fetch(&self.plan, not_modified_since, image, origin);
                self.base = match result.and_then(create_base) {
                    Ok(base) => BaseState::Ready(base),
                    Err(error @ Error::Corrupt(_)) => {
                        tracing::warn!(%error, "retrying the fetch");
                        BaseState::Invalid
                    }
                    Err(error) => return Err(error),
                };
            }
            (Reply::Records(result), _, &RecordsState::Requested { after_lsn }) => {
                let request = self.plan.create_log_request(after_lsn, now);
                self.handle_records(context, request, result)?;
            }
            (Reply::Completion, ..) => {}
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn handle_records(
        &mut self,
        context: &CacheContext,
        request: PageChangesRequest,
        result: Result<PageChanges>,
    ) -> Result<()> {
        let is_base_stale =
            matches!(&self.base, BaseState::Ready(base) if base.origin == BaseOrigin::StaleFrame);
        self.log_records = RecordsState::Missing;
        match result {
            Ok(changes) if request.validate_changes(&changes).is_ok() => {
                self.log_records = RecordsState::Ready(Box::new(changes));
            }
            // The log may still have the records above the page service's image.
            Err(Error::TooOld { .. }) if is_base_stale => {
                context.metrics.add(Counter::FailedLogReads, 1);
                self.base = BaseState::Missing;
            }
            Err(Error::Unsupported(_)) => {
                context.has_page_reads.store(false, Relaxed);
                self.may_read_log = false;
            }
            // A prefetch does not take a wait for the page service from reads.
            Err(error) if request.priority == Priority::Prefetch => return Err(error),
            _ => {
                context.metrics.add(Counter::FailedLogReads, 1);
                self.may_read_log = false;
            }
        }
        Ok(())
    }

    /// Moves the parts out if the load is complete. It then awaits no reply.
    pub(super) fn take_parts(&mut self) -> Option<LoadParts> {
        if !self.is_complete() {
            return None;
        }
        let BaseState::Ready(base) = take(&mut self.base) else {
            unreachable!("a complete load has a base")
        };
        let log_records = match take(&mut self.log_records) {
            RecordsState::Ready(changes) => Some(changes),
            _ => None,
        };
        Some(LoadParts { plan: self.plan.take_records(), base, log_records })
    }
}
