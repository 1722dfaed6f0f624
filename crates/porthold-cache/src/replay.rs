//! Replay: applying durable changes and publishing LSNs (invariant 3). One task at a time calls
//! these methods. They never wait for a fetch or a reader.

use std::sync::atomic::Ordering::Release;

use porthold_core::{Change, Error, Lsn, Result};

use crate::Cache;
use crate::metrics::Counter;

/// Changes applied for each hold of the lock. Their memory accesses overlap.
const CHUNK_CHANGES: usize = 32;

impl Cache {
    /// Applies durable `changes`, in log order. Readers see none of them until [`Self::publish`].
    ///
    /// The changes of one LSN may be split over several calls.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`], with nothing applied, if a change is out of order or already published.
    /// If [`Redo`](porthold_core::Redo) fails, its page is dropped from the cache, the other changes
    /// are still applied, and the first such error is returned.
    pub fn apply(&self, changes: &[Change<'_>]) -> Result<()> {
        let shared = &*self.0;
        let Some(first) = changes.first() else { return Ok(()) };
        let lowest_lsn = shared.state.lock().replayed_lsn.max(Lsn(self.visible_lsn().0 + 1));
        if first.lsn() < lowest_lsn || !changes.is_sorted_by_key(Change::lsn) {
            return Err(Error::Invalid(format!(
                "changes from lsn={} must ascend and be at or above lsn={lowest_lsn}",
                first.lsn()
            )));
        }
        let mut result = Ok(());
        for chunk in changes.chunks(CHUNK_CHANGES) {
            let pages = chunk.iter().filter_map(|change| match change {
                Change::Page { page, .. } => Some(*page),
                Change::Discard { .. } => None,
            });
            pages.clone().for_each(|page| shared.frames.prefetch_bucket(page));
            pages.clone().for_each(|page| shared.frames.prefetch_frame(page, 0, 0));
            let state = &mut *shared.state.lock();
            pages.for_each(|page| state.history.prefetch(page));
            // The history and the frame change under one hold of the lock. So an install either
            // finds a change in the history, or precedes it and has it applied here.
            for &change in chunk {
                state.history.record_change(change);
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
    pub fn publish(&self, lsn: Lsn) {
        if lsn > self.visible_lsn() {
            self.0.visible_lsn.store(lsn.0, Release);
            self.0.publication.notify_waiters();
        }
    }

    /// Makes the durable `lsn` visible without applying the changes up to it. Replay continues from
    /// there. `lsn` must be at or above every applied change.
    pub fn skip_to(&self, lsn: Lsn) {
        if lsn <= self.visible_lsn() {
            return;
        }
        let mut state = self.0.state.lock();
        assert!(lsn >= state.replayed_lsn, "skip_to lsn={lsn} is below an applied change");
        state.history.skip_to(lsn);
        state.pool.invalidate_all();
        state.replayed_lsn = lsn;
        drop(state);
        self.publish(lsn);
    }

    /// Raises the retention horizon. Reads below it fail whatever is cached (invariant 10).
    pub fn set_horizon(&self, lsn: Lsn) {
        if lsn > self.horizon() {
            self.0.horizon.set(lsn.0);
        }
    }
}
