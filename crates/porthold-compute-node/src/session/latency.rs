//! Measures each read and commit, from its arrival to its reply.
//!
//! The reads that a turn answers without waiting are counted together, at the time that the event loop
//! reads after each turn. So a hit reads no clock.

use std::time::{Duration, Instant};

use porthold_core::metrics::{MIN_LISTED_WAIT, WaitList};
use porthold_core::{Deadline, PageId};

use super::Session;
use crate::metrics::RequestKind;
use crate::read::ReadRequest;
use crate::slow_log::FinishedRequest;

/// The start of a read or a commit.
#[derive(Clone, Copy)]
pub(super) struct RequestStart {
    kind: RequestKind,
    page: Option<PageId>,
    started_at: Instant,
    /// The arrival of the turn that ran it. A read that shares a wait for the log's end starts earlier.
    resumed_at: Instant,
}

/// Reads with one start that are answered and not counted yet.
#[derive(Clone, Copy)]
pub(super) struct ImmediateReads {
    first: RequestStart,
    count: u64,
}

impl Session<'_> {
    #[inline]
    pub(super) fn describe_start(
        &self,
        kind: RequestKind,
        page: Option<PageId>,
        started_at: Deadline,
    ) -> RequestStart {
        let resumed_at = self.get_arrival_time().into_std();
        RequestStart { kind, page, started_at: started_at.into_std(), resumed_at }
    }

    #[inline]
    pub(super) fn describe_read(
        &self,
        request: &ReadRequest,
        started_at: Deadline,
    ) -> RequestStart {
        self.describe_start(RequestKind::Read, request.get_first_page(), started_at)
    }

    #[inline]
    pub(super) fn count_immediate_read(&mut self, request: &ReadRequest, started_at: Deadline) {
        match &mut self.immediate_reads {
            Some(reads) if reads.first.started_at == started_at.into_std() => reads.count += 1,
            reads => {
                if reads.is_some() {
                    self.record_immediate_reads(Instant::now());
                }
                let first = self.describe_read(request, started_at);
                self.immediate_reads = Some(ImmediateReads { first, count: 1 });
            }
        }
    }

    /// Records that the reads which needed no wait were answered at `now`.
    #[inline]
    pub(crate) fn record_immediate_reads(&mut self, now: Instant) {
        if let Some(ImmediateReads { first, count }) = self.immediate_reads.take() {
            self.record_replies(first, count, WaitList::new(), false, now);
        }
    }

    /// Records `count` replies at `now`. If they are slow, they share one entry of the slow log.
    #[inline]
    pub(super) fn record_replies(
        &self,
        start: RequestStart,
        count: u64,
        mut waits: WaitList,
        has_failed: bool,
        now: Instant,
    ) {
        let RequestStart { kind, page, started_at, resumed_at } = start;
        let duration: Duration = now - started_at;
        self.counters.record_requests(kind, duration, count);
        if self.port.slow_log.is_slow(duration) {
            let shared_wait = resumed_at - started_at;
            waits.extend((shared_wait >= MIN_LISTED_WAIT).then_some(("log_end", shared_wait)));
            let request = FinishedRequest { kind, page, duration, waits, has_failed };
            self.port.slow_log.add_request(request);
        }
    }
}
