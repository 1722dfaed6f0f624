//! What the cache knew of a page's changes when its miss began.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Lsn, PageChanges, PageChangesRequest, PageId, PageRecord, PageRequest, Redo};
use tokio::time::Instant;

use crate::context::CacheContext;
use crate::eviction::Placement;
use crate::history::History;
use crate::read_options::ReadOptions;

/// How fast a lagging page service is expected to apply the log at most.
const CATCH_UP_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

#[derive(Clone)]
pub(crate) struct LoadPlan {
    pub(crate) page: PageId,
    pub(crate) lsn: Lsn,
    /// The page's only changes in `(required_lsn, lsn]` are `tail_records`.
    pub(crate) required_lsn: Lsn,
    pub(super) tail_records: Vec<PageRecord>,
    /// The page service's position, if known.
    pub(crate) applied_lsn: Option<Lsn>,
    pub(crate) options: ReadOptions,
    /// The bytes to load. Less than the whole page is a fragment, which is neither shared nor cached.
    pub(super) range: Range<usize>,
    pub(crate) placement: Placement,
    /// Set if a copy source may have the page, and a service had a queue. The miss is then refused
    /// instead of queueing at a service for longer than this.
    pub(crate) max_queue_time: Option<Duration>,
}

fn copy_record(lsn: Lsn, record: &[u8]) -> PageRecord {
    PageRecord { lsn, record: Some(Bytes::copy_from_slice(record)) }
}

impl LoadPlan {
    /// Creates a plan that knows no changes, and so requires `lsn` itself. It needs no lock.
    #[inline(always)]
    pub(super) fn new(
        context: &CacheContext,
        page: PageId,
        lsn: Lsn,
        options: ReadOptions,
    ) -> Self {
        Self {
            page,
            lsn,
            required_lsn: lsn,
            tail_records: Vec::new(),
            applied_lsn: context.services.pages.get_applied_lsn(page),
            options,
            range: 0..context.frames.page_size(),
            placement: Placement::Ordinary,
            max_queue_time: None,
        }
    }

    /// Plans for a base that is exact through `stale_lsn`, or else for the page service's.
    #[inline(always)]
    pub(super) fn read_history(
        &mut self,
        context: &CacheContext,
        history: &History,
        stale_lsn: Option<Lsn>,
    ) {
        let base_lsn = if context.config.roll_forward {
            stale_lsn.or(self.applied_lsn).unwrap_or_default()
        } else {
            self.lsn
        };
        let (required_lsn, records) = history.split_changes(self.page, base_lsn, self.lsn);
        self.required_lsn = required_lsn;
        if !records.is_empty() {
            self.tail_records =
                records.iter().map(|&(lsn, record)| copy_record(lsn, record)).collect();
        }
    }

    pub(super) fn is_service_ready(&self) -> bool {
        self.applied_lsn.is_some_and(|applied_lsn| applied_lsn >= self.required_lsn)
    }

    /// Returns whether a page service at `service_lsn` could reach `required_lsn` by the deadline.
    pub(super) fn may_catch_up(&self, service_lsn: Lsn, now: Instant) -> bool {
        let lag_bytes = self.required_lsn.0.saturating_sub(service_lsn.0);
        lag_bytes as f64 <= (self.options.deadline - now).as_secs_f64() * CATCH_UP_BYTES_PER_SECOND
    }

    pub(crate) fn is_fragment(&self, context: &CacheContext) -> bool {
        self.range.len() < context.frames.page_size()
    }

    /// Returns the memory of the records that were copied from the tail.
    pub(super) fn count_record_bytes(&self) -> usize {
        let count_bytes = |record: &PageRecord| {
            size_of_val(record) + record.record.as_ref().map_or(0, Bytes::len)
        };
        self.tail_records.iter().map(count_bytes).sum()
    }

    /// Makes the first of `tail_records` one that overwrites the whole range, if the tail has one. Any
    /// base then gives the same result. Returns whether it did.
    pub(super) fn skip_to_overwrite(&mut self, history: &History, redo: &dyn Redo) -> bool {
        let overwrites_range = |record: &[u8]| redo.overwrites_range(record, self.range.clone());
        let is_first_needed = |record: &PageRecord| {
            record.lsn > self.required_lsn && record.record.as_deref().is_some_and(overwrites_range)
        };
        if let Some(index) = self.tail_records.iter().rposition(is_first_needed) {
            self.tail_records.drain(..index);
            return true;
        }
        if let Some(record) = history.find_record(self.page, self.required_lsn)
            && overwrites_range(record)
        {
            // The plan left it out because the page service has applied it.
            self.tail_records.insert(0, copy_record(self.required_lsn, record));
            self.required_lsn = Lsn(self.required_lsn.0 - 1);
            return true;
        }
        false
    }

    /// Returns the changes from `after_lsn` to `required_lsn`, if the tail has them all. The plan lacks
    /// them because it expected a newer base.
    pub(super) fn list_earlier_changes(
        &self,
        history: &History,
        after_lsn: Lsn,
    ) -> Option<PageChanges> {
        let (bound_lsn, records) = history.split_changes(self.page, after_lsn, self.required_lsn);
        if bound_lsn > after_lsn {
            return None;
        }
        let records = records.iter().map(|&(lsn, record)| copy_record(lsn, record)).collect();
        Some(PageChanges { page: self.page, after_lsn, through_lsn: self.required_lsn, records })
    }

    /// Returns a copy of the plan, and moves the records to it.
    #[inline(always)]
    pub(super) fn take_records(&mut self) -> Self {
        let tail_records = std::mem::take(&mut self.tail_records);
        Self { tail_records, range: self.range.clone(), ..*self }
    }

    pub(super) fn create_page_request(&self, not_modified_since: Lsn) -> PageRequest {
        let ReadOptions { deadline, priority } = self.options;
        PageRequest {
            page: self.page,
            request_lsn: self.lsn,
            not_modified_since,
            priority,
            deadline,
        }
    }

    /// Returns a request for a copy that is exact through `min_lsn` at least, within `timeout`.
    pub(super) fn create_copy_request(
        &self,
        min_lsn: Lsn,
        timeout: Duration,
        now: Instant,
    ) -> PageRequest {
        // Most of the time is left for the page service, unless the source may have to queue there itself.
        let remaining_time = self.options.deadline - now;
        let queue_time = self.max_queue_time.unwrap_or_default().min(remaining_time / 2);
        let deadline = now + timeout.min((remaining_time / 4).max(queue_time * 3 / 2));
        PageRequest { deadline, ..self.create_page_request(min_lsn) }
    }

    pub(super) fn create_log_request(&self, after_lsn: Lsn, now: Instant) -> PageChangesRequest {
        let ReadOptions { mut deadline, priority } = self.options;
        // The last quarter of the time is left for a fetch, if the page service may have caught up then.
        if self.may_catch_up(self.applied_lsn.unwrap_or_default().max(after_lsn), now) {
            deadline -= (deadline - now) / 4;
        }
        PageChangesRequest {
            page: self.page,
            after_lsn,
            through_lsn: self.required_lsn,
            priority,
            deadline,
        }
    }
}
