//! The time that one load waits for each source.

use std::time::Duration;

use tokio::time::Instant;

use crate::source::{MAX_SOURCE_COUNT, SourceIndex};

/// The labels of the sources that every cache has. The copy sources follow them.
pub(crate) const SERVICE_NAMES: [&str; 3] = ["page_service", "page_service_lag", "log_records"];

/// An index into [`SERVICE_NAMES`] and then the copy sources.
#[derive(Clone, Copy)]
pub(super) struct WaitSource(usize);

impl WaitSource {
    pub(super) const PAGE_SERVICE: Self = Self(0);
    /// A fetch that the page service must catch up for.
    pub(super) const PAGE_SERVICE_LAG: Self = Self(1);
    const LOG_RECORDS: Self = Self(2);

    pub(super) fn from_copy_source(index: SourceIndex) -> Self {
        Self(SERVICE_NAMES.len() + usize::from(index))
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
#[derive(Default)]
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
