//! Describes how a read would be served.

use porthold_core::{Deadline, Lsn, PageId, Result};

use crate::read_options::ReadOptions;
use crate::read_source::ReadSource;
use crate::snapshot::Snapshot;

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
        let Self { cache, lsn } = self;
        let context = &cache.context;
        context.check_horizon(lsn)?;
        let first_candidate = context.copy_sources.find_candidates(page, None).pop_first();
        let state = &mut *cache.state.lock();
        let load = state.plan_load(context, page, lsn, ReadOptions::new(Deadline::now()));
        let mut resident_lsn = None;
        if state.pool.prepare_read(page) {
            resident_lsn = context.frames.get_reader().read(page, lsn, 0, &mut []);
        }
        let source = match resident_lsn {
            Some(_) if context.frames.acquire_guard(page, lsn).is_some() => ReadSource::Hit,
            Some(_) => ReadSource::OlderVersion,
            None => match first_candidate {
                Some(index) if !load.has_base() => {
                    ReadSource::CopySource(context.copy_sources.get(index).name)
                }
                _ => load.predict_source(),
            },
        };
        let bound_lsn = resident_lsn.unwrap_or(load.plan.required_lsn);
        Ok(Explanation { lsn, bound_lsn, service_lsn: load.plan.applied_lsn, source })
    }
}
