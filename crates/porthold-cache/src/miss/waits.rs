//! The time that one load waits for each source.

use std::time::Duration;

use porthold_core::Error;
use tokio::time::Instant;

use super::plan::LoadPlan;
use crate::context::CacheContext;
use crate::source::{MAX_SOURCE_COUNT, SourceIndex};

/// The labels of the sources that every cache has. The copy sources follow them.
pub(crate) const SERVICE_NAMES: [&str; 3] = ["page_service", "page_service_lag", "log_records"];

/// An index into [`SERVICE_NAMES`] and then the copy sources.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct WaitSource(usize);

impl WaitSource {
    pub(super) const PAGE_SERVICE: Self = Self(0);
    /// A fetch that the page service must catch up for.
    pub(super) const PAGE_SERVICE_LAG: Self = Self(1);
    pub(super) const LOG_RECORDS: Self = Self(2);

    pub(super) fn from_copy_source(index: SourceIndex) -> Self {
        Self(SERVICE_NAMES.len() + usize::from(index))
    }

    /// Returns the error of a load with `plan` that has spent its time on this source.
    pub(super) fn describe_timeout(self, context: &CacheContext, plan: &LoadPlan) -> Error {
        let need_lsn = plan.required_lsn;
        let (name, applied_lsn) = match self {
            Self::PAGE_SERVICE => ("page-service", None),
            Self::PAGE_SERVICE_LAG => {
                ("page-service", context.services.pages.get_applied_lsn(plan.page))
            }
            Self::LOG_RECORDS => ("log", None),
            _ => {
                let mut indexes = context.copy_sources.list_indexes();
                let index = indexes.find(|&index| Self::from_copy_source(index) == self);
                (context.copy_sources.get(index.expect("the source is listed")).name, None)
            }
        };
        let have_lsn = applied_lsn.unwrap_or(need_lsn);
        Error::Timeout { waiting_on: name.into(), need_lsn, have_lsn }
    }
}

/// Microseconds by source index, or 0 for a source that was not asked.
#[derive(Clone, Copy, Default)]
pub(crate) struct SourceWaits([u32; SERVICE_NAMES.len() + MAX_SOURCE_COUNT]);

impl SourceWaits {
    fn add_wait(&mut self, source: WaitSource, duration: Duration) {
        let duration_us = u32::try_from(duration.as_micros()).unwrap_or(u32::MAX);
        self.0[source.0] = self.0[source.0].saturating_add(duration_us.max(1));
    }

    /// Keeps the longer wait for each source, since a read's loads run concurrently.
    #[inline]
    pub(super) fn merge_waits(&mut self, other: &Self) {
        self.0 = std::array::from_fn(|index| self.0[index].max(other.0[index]));
    }

    /// Returns the index of each source that was asked, and the wait for it.
    #[inline]
    pub(crate) fn list_waits(&self) -> impl Iterator<Item = (usize, Duration)> {
        let waits = self.0.iter().enumerate().filter(|(_, duration_us)| **duration_us > 0);
        waits.map(|(index, &duration_us)| (index, Duration::from_micros(duration_us.into())))
    }
}

/// Times a load's request for its base, and the one for records that may run beside it.
#[derive(Clone, Copy, Default)]
pub(super) struct WaitTimer {
    base_request: Option<(WaitSource, Instant)>,
    records_requested_at: Option<Instant>,
}

impl WaitTimer {
    pub(super) fn start_base_wait(&mut self, source: WaitSource, now: Instant) {
        self.base_request = Some((source, now));
    }

    pub(super) fn start_records_wait(&mut self, now: Instant) {
        self.records_requested_at = Some(now);
    }

    /// Returns the source with the longest wait, of the finished `waits` and the unanswered requests.
    pub(super) fn find_slowest_source(
        mut self,
        mut waits: SourceWaits,
        now: Instant,
    ) -> Option<WaitSource> {
        self.finish_wait(false, now, &mut waits);
        self.finish_wait(true, now, &mut waits);
        waits.list_waits().max_by_key(|&(_, duration)| duration).map(|(index, _)| WaitSource(index))
    }

    #[inline]
    pub(super) fn finish_wait(&mut self, is_records: bool, now: Instant, waits: &mut SourceWaits) {
        let request = match is_records {
            true => self.records_requested_at.take().map(|time| (WaitSource::LOG_RECORDS, time)),
            false => self.base_request.take(),
        };
        if let Some((source, requested_at)) = request {
            waits.add_wait(source, now - requested_at);
        }
    }
}
