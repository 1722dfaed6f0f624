//! One load in progress, with its waiters and its share of the limits.

use std::cell::RefCell;
use std::time::Duration;

use porthold_core::{Error, Result};
use porthold_routing::DeadlineKey;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::congestion::Congestion;
use super::inbox::{Waiter, Waiters};
use super::limits::{LoadCost, LoadLimits, refuse_if};
use super::load::{Load, Request};
use super::plan::LoadPlan;
use super::waits::{WaitSource, WaitTimer};
use crate::context::CacheContext;
use crate::metrics::Counter;
use crate::read_options::ReadOptions;
use crate::read_source::ReadSource;

/// A sequence number in the high half, so that a late or repeated reply matches no later load. The low
/// half locates the entry, and never has [`DETACH_FLAG`].
pub(crate) type Tag = u64;

/// Marks the tag of a fetch whose image is [detached](super::detach_bytes) before the lock is taken.
pub(crate) const DETACH_FLAG: Tag = 1 << 31;

/// Requests to send once the lock is released.
pub(crate) type RequestList = SmallVec<[(Tag, Request); 8]>;

const MAX_SPARE_ENTRIES: usize = 64;

thread_local! {
    /// The entries of this thread's last loads. They are still in the processor's cache, unlike the
    /// blocks that the allocator would return.
    #[expect(clippy::vec_box)]
    static SPARE_ENTRIES: RefCell<Vec<Box<Entry>>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Entry {
    pub(super) tag: Tag,
    pub(crate) load: Load,
    pub(super) started_at: Instant,
    pub(crate) waiters: Waiters,
    pub(super) shard_index: usize,
    /// Set while it waits for a copy.
    pub(super) deadline_key: Option<DeadlineKey>,
    /// What its copy of the tail takes beyond a page.
    record_bytes: usize,
    /// Whether it has had to wait for the page service to catch up.
    pub(super) is_waiting: bool,
    /// When it turned to the page service, or `None` while it asks the copy sources. Their time must not
    /// look like congestion.
    fetch_started_at: Option<Instant>,
    /// Whether the time from `fetch_started_at` to the next image is the latency of one fetch.
    is_latency_sample: bool,
    pub(super) wait_timer: WaitTimer,
}

impl Entry {
    /// Creates the entry of an unplanned `load`, before the cache's lock is taken. It is boxed, so that the
    /// holder moves only a pointer and leaves the entry's cache misses to this call.
    #[inline(always)]
    pub(crate) fn new(
        context: &CacheContext,
        load: Load,
        waiter: Waiter,
        now: Instant,
    ) -> Box<Self> {
        let LoadPlan { page, options, .. } = load.plan;
        let shard_index = context.services.pages.locate_shard(page) as usize;
        let wait = context.sources.find_images(page).estimate_wait(options.priority);
        let entry = Self {
            tag: 0,
            is_latency_sample: wait.is_zero(),
            load,
            started_at: now,
            waiters: Waiters { first: Some(waiter), ..Waiters::default() },
            shard_index,
            deadline_key: None,
            record_bytes: 0,
            is_waiting: false,
            fetch_started_at: Some(now),
            wait_timer: WaitTimer::default(),
        };
        let Some(mut spare) = SPARE_ENTRIES.with_borrow_mut(Vec::pop) else {
            return Box::new(entry);
        };
        *spare = entry;
        spare
    }

    /// Keeps the memory of a finished load for one of this thread's next.
    pub(crate) fn recycle(mut self: Box<Self>) {
        self.waiters = Waiters::default();
        self.load.plan.tail_records = Vec::new();
        SPARE_ENTRIES.with_borrow_mut(|entries| {
            if entries.len() < MAX_SPARE_ENTRIES {
                entries.push(self);
            }
        });
    }

    /// Accounts for the plan of a load that has sent nothing, unless its records exceed `limits`.
    #[inline(always)]
    pub(super) fn admit_plan(&mut self, context: &CacheContext, limits: &LoadLimits) -> Result<()> {
        let record_bytes = self.load.plan.count_record_bytes();
        self.record_bytes = record_bytes.saturating_sub(context.frames.page_size());
        self.shard_index = limits.clamp_shard_index(self.shard_index);
        self.is_latency_sample &= !self.load.has_base();
        limits.admit_records(context, self.shard_index, self.record_bytes)
    }

    #[inline(always)]
    pub(super) fn get_cost(&self) -> LoadCost {
        let joined_count = self.waiters.joined.len();
        LoadCost {
            shard_index: self.shard_index,
            miss_count: 1 + joined_count,
            waiter_count: usize::from(self.waiters.first.is_some()) + joined_count,
            record_bytes: self.record_bytes,
            is_waiting: self.is_waiting,
            is_fetching: self.load.is_fetching(),
        }
    }

    /// Returns how much of `age` the load did not spend on copy sources.
    pub(crate) fn subtract_copy_time(&self, age: Duration) -> Duration {
        match self.fetch_started_at {
            Some(fetch_started_at) => age.saturating_sub(fetch_started_at - self.started_at),
            None => Duration::ZERO,
        }
    }

    /// Adds the requests that the load needs now, or none after an error.
    pub(super) fn collect_requests(
        &mut self,
        context: &CacheContext,
        limits: &mut LoadLimits,
        now: Instant,
        requests: &mut RequestList,
    ) -> Result<()> {
        let initial_count = requests.len();
        while let Some(request) = self.load.poll_request(context, now) {
            if let Err(error) = self.admit_request(context, limits, &request, now) {
                requests.truncate(initial_count);
                return Err(error);
            }
            requests.push((self.tag, request));
        }
        Ok(())
    }

    #[inline(always)]
    fn admit_request(
        &mut self,
        context: &CacheContext,
        limits: &mut LoadLimits,
        request: &Request,
        now: Instant,
    ) -> Result<()> {
        let plan = &self.load.plan;
        if now >= plan.options.deadline || self.waiters.is_empty() {
            return Err(self.describe_timeout(context, now));
        }
        match request {
            Request::Copy { source, .. } => {
                self.fetch_started_at = None;
                self.wait_timer.start_base_wait(WaitSource::from_copy_source(*source), now);
            }
            Request::Image(fetch) | Request::DelayedImage { fetch, .. } => {
                let need_lsn = fetch.request.request.not_modified_since;
                let must_wait = plan.applied_lsn.is_some_and(|lsn| lsn < need_lsn);
                self.admit_fetch(context, limits, must_wait, now)?;
                let source = match must_wait {
                    true => WaitSource::PAGE_SERVICE_LAG,
                    false => WaitSource::PAGE_SERVICE,
                };
                self.wait_timer.start_base_wait(source, now);
            }
            Request::Records(request) => {
                if plan.max_queue_time.is_some() {
                    let options = ReadOptions { deadline: request.deadline, ..plan.options };
                    let records = context.sources.get_records();
                    let wait = limits.estimate_queue_time(records, options, now);
                    self.check_queue_time(context, limits, wait, now)?;
                }
                self.wait_timer.start_records_wait(now);
            }
            Request::DelayedRecords { request, .. } => {
                // Invariant 14: a retry does not join a queue that would outlast it.
                let wait = context.sources.get_records().estimate_wait(request.priority);
                refuse_if(context, wait > request.deadline - now)?;
                self.wait_timer.start_records_wait(now);
            }
            Request::Completion => {}
        }
        Ok(())
    }

    /// Returns the error for a deadline that passes at `now`. It names the source that took the longest.
    #[cold]
    pub(super) fn describe_timeout(&self, context: &CacheContext, now: Instant) -> Error {
        let source = self.wait_timer.find_slowest_source(self.waiters.waits, now);
        let source = source.unwrap_or_else(|| match self.load.predict_source() {
            ReadSource::Wait => WaitSource::PAGE_SERVICE_LAG,
            ReadSource::LogRecords | ReadSource::SurvivingImage => WaitSource::LOG_RECORDS,
            _ => WaitSource::PAGE_SERVICE,
        });
        source.describe_timeout(context, &self.load.plan)
    }

    /// Admits a request to the page service, which `must_wait` for it to catch up or not.
    #[inline(always)]
    fn admit_fetch(
        &mut self,
        context: &CacheContext,
        limits: &mut LoadLimits,
        must_wait: bool,
        now: Instant,
    ) -> Result<()> {
        if self.fetch_started_at.is_none() {
            let plan = &self.load.plan;
            let (images, options) = (context.sources.find_images(plan.page), plan.options);
            let wait = limits.estimate_queue_time(images, options, now);
            self.check_queue_time(context, limits, wait, now)?;
            self.fetch_started_at = Some(now);
            self.is_latency_sample = images.estimate_wait(options.priority).is_zero();
        }
        if must_wait && !self.is_waiting {
            context.metrics.add(Counter::Waits, 1);
            limits.admit_wait(context, self.shard_index, now)?;
            self.is_waiting = true;
        }
        Ok(())
    }

    /// Refuses a load that was admitted only for a copy, if it would now queue for `wait` (invariant 14).
    fn check_queue_time(
        &self,
        context: &CacheContext,
        limits: &mut LoadLimits,
        wait: Duration,
        now: Instant,
    ) -> Result<()> {
        let plan = &self.load.plan;
        let is_refused = plan.max_queue_time.is_some_and(|max_time| wait > max_time);
        if is_refused {
            limits.record_admission(plan.lsn, plan.options.priority, is_refused, now);
        }
        refuse_if(context, is_refused)
    }

    /// Records the time that the page service took to reply.
    pub(super) fn record_fetch(
        &mut self,
        is_success: bool,
        limits: &mut LoadLimits,
        congestion: &mut Congestion,
        now: Instant,
    ) {
        let is_sample = std::mem::take(&mut self.is_latency_sample);
        let Some(started_at) = self.fetch_started_at.filter(|_| is_success) else { return };
        if self.is_waiting {
            limits.record_finished_wait(self.shard_index, started_at, now);
        } else if is_sample {
            congestion.record_latency(started_at, now);
        }
    }
}
