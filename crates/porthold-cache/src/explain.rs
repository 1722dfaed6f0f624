//! Describes how a read would be served.

use porthold_core::{Deadline, Lsn, PageId, Result};

use crate::miss::Load;
use crate::{ReadOptions, Snapshot};

/// Where a read gets its page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadSource {
    /// The newest version of a resident page.
    Hit,
    /// A resident page and the undo log.
    OlderVersion,
    /// One fetch, with no wait.
    Fetch,
    /// A fetch of an older image, and records from the local log tail.
    TailRecords,
    /// A fetch of an older image, and records from the log service.
    LogRecords,
    /// A copy from before a restart or a skip, and the page's later records.
    SurvivingImage,
    /// A fetch that waits for the page service to reach the bound.
    Wait,
}

impl std::fmt::Display for ReadSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Hit => "hit: the page is resident and has not changed since the read's LSN",
            Self::OlderVersion => "older version: rebuilt from the resident page and the undo log",
            Self::Fetch => "fetch: the page service has applied the bound",
            Self::TailRecords => "roll-forward: a fetch, then records from the local log tail",
            Self::LogRecords => "roll-forward: the page service is below the bound, so the log service supplies records",
            Self::SurvivingImage => "roll-forward: a copy that survived a restart or skip, then later records",
            Self::Wait => "wait: the page service is below the bound and no records are available",
        })
    }
}

/// How a read of one page would be served now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Explanation {
    /// The read's LSN.
    pub lsn: Lsn,
    /// The LSN that the base image must include: the page's own LSN on a hit, and otherwise a bound
    /// on its changes that are not taken from the local log tail.
    pub bound_lsn: Lsn,
    /// The page service's position for this page, if known.
    pub service_lsn: Option<Lsn>,
    /// Where the page comes from.
    pub source: ReadSource,
}

impl Snapshot<'_> {
    /// Describes how a read of `page` would be served now, without fetching it.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`](porthold_core::Error::TooOld) below the horizon.
    pub fn explain(self, page: PageId) -> Result<Explanation> {
        self.check_horizon()?;
        let (shared, lsn) = (&self.cache.0, self.lsn);
        let state = &mut *shared.state.lock();
        let load = Load::new(shared, state, page, lsn, ReadOptions::new(Deadline::now()));
        let resident_lsn = state
            .pool
            .prepare_read(page)
            .then(|| shared.frames.get_reader().read(page, lsn, 0, &mut []))
            .flatten();
        let source = match resident_lsn {
            Some(_) if shared.frames.acquire_guard(page, lsn).is_some() => ReadSource::Hit,
            Some(_) => ReadSource::OlderVersion,
            None => load.predict_source(),
        };
        let bound_lsn = resident_lsn.unwrap_or(load.plan.required_lsn);
        Ok(Explanation { lsn, bound_lsn, service_lsn: load.plan.applied_lsn, source })
    }
}
