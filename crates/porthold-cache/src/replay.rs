//! Replay: applying durable changes and publishing LSNs (invariant 3).

use std::sync::atomic::Ordering::Release;

use porthold_core::{Change, Error, Lsn, Result};

use crate::Cache;
use crate::catch_up::CatchUp;
use crate::history::History;
use crate::metrics::Counter;

/// Changes applied for each hold of the lock. Their memory accesses overlap.
const CHUNK_CHANGES: usize = 32;

/// The only handle that changes what a [`Cache`] serves. Its methods never wait for a fetch or a
/// reader. Once it is dropped, the cache stays at its visible LSN.
///
/// A cache has one, so a reader cannot apply or publish:
///
/// ```compile_fail,E0599
/// fn publish(cache: &porthold_cache::Cache) {
///     cache.publish(porthold_core::Lsn(1));
/// }
/// ```
///
/// ```compile_fail,E0308
/// fn duplicate(writer: &porthold_cache::CacheWriter) -> porthold_cache::CacheWriter {
///     writer.clone()
/// }
/// ```
#[derive(Debug)]
pub struct CacheWriter {
    pub(crate) cache: Cache,
}

impl CacheWriter {
    /// Returns the readers' handle to the cache.
    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    /// Applies durable `changes`, in log order. Readers see none of them until [`Self::publish`].
    ///
    /// The changes of one LSN may be split over several calls.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`], with nothing applied, if a change is out of order or already published.
    /// If [`Redo`](porthold_core::Redo) fails, its page is dropped from the cache, the other changes
    /// are still applied, and the first such error is returned.
    pub fn apply(&mut self, changes: &[Change<'_>]) -> Result<()> {
        let shared = &*self.cache.0;
        let Some(first) = changes.first() else { return Ok(()) };
        let lowest_lsn = shared.state.lock().replayed_lsn.max(Lsn(self.cache.visible_lsn().0 + 1));
        if first.lsn() < lowest_lsn || !changes.is_sorted_by_key(Change::lsn) {
            return Err(Error::Invalid(format!(
                "changes from lsn={} must ascend and be at or above lsn={lowest_lsn}",
                first.lsn()
            )));
        }
        let mut result = Ok(());
        let durable_lsn = shared.services.pages.get_durable_lsn();
        for chunk in changes.chunks(CHUNK_CHANGES) {
            chunk
                .iter()
                .filter_map(Change::page)
                .for_each(|page| shared.frames.prefetch_bucket(page));
            for change in chunk {
                if let Change::Page { page, record, .. } = *change {
                    let range = shared.services.redo.predict_range(record);
                    shared.frames.prefetch_frame(page, range.start, range.len());
                }
            }
            // The history and the frame change under one hold of the lock. So an install either
            // finds a change in the history, or precedes it and has it applied here.
            let state = &mut *shared.state.lock();
            state.history.record_changes(chunk, durable_lsn);
            for &change in chunk {
                state.replayed_lsn = change.lsn();
                match change {
                    Change::Page { lsn, page, record } => {
                        result =
                            result.and(state.pool.apply(page, lsn, record, &*shared.services.redo));
                    }
                    Change::Discard { range, .. } => state.pool.remove_range(range),
                }
            }
        }
        shared.metrics.add(Counter::ReplayedChanges, changes.len());
        result
    }

    /// Makes `lsn` visible. Every change at or below it must have been applied. A lower LSN than
    /// the visible one is ignored.
    pub fn publish(&mut self, lsn: Lsn) {
        if lsn > self.cache.visible_lsn() {
            if self.cache.0.config.shared_memory.is_some() {
                self.cache.0.state.lock().pool.save_marker(lsn);
            }
            self.cache.0.visible_lsn.store(lsn.0, Release);
            self.cache.0.publication.notify_waiters();
        }
    }

    /// Makes the durable `lsn` visible without applying the changes up to it. Replay continues from
    /// there. `lsn` must be at or above every applied change.
    ///
    /// Cached pages are kept if the log's page sets prove them unchanged, or else rolled forward.
    pub fn skip_to(&mut self, lsn: Lsn) {
        if lsn <= self.cache.visible_lsn() {
            return;
        }
        let config = &self.cache.0.config;
        let history = History::new(config.last_written, config.log_memory_bytes as usize, lsn);
        let mut state = self.cache.0.state.lock();
        assert!(lsn >= state.replayed_lsn, "skip_to lsn={lsn} is below an applied change");
        let old_history = std::mem::replace(&mut state.history, history);
        state.pool.begin_generation(self.cache.visible_lsn(), lsn);
        state.replayed_lsn = lsn;
        state.skip_count += 1;
        CatchUp::spawn(&self.cache.0, state.skip_count);
        drop((state, old_history));
        self.publish(lsn);
    }

    /// Raises the retention horizon. Reads below it fail whatever is cached (invariant 10).
    pub fn set_horizon(&mut self, lsn: Lsn) {
        if lsn > self.cache.horizon() {
            self.cache.0.horizon.set(lsn.0);
        }
    }
}
