//! Replay: applying durable changes and publishing LSNs (invariant 3). One task at a time calls
//! these methods. They never wait for a fetch or a reader.

use std::sync::atomic::Ordering::Release;

use porthold_core::{Change, Error, Lsn, Result};

use crate::Cache;
use crate::catch_up::CatchUp;
use crate::history::History;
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
    pub fn publish(&self, lsn: Lsn) {
        if lsn > self.visible_lsn() {
            if self.0.config.shared_memory.is_some() {
                self.0.state.lock().pool.save_marker(lsn);
            }
            self.0.visible_lsn.store(lsn.0, Release);
            self.0.publication.notify_waiters();
        }
    }

    /// Makes the durable `lsn` visible without applying the changes up to it. Replay continues from
    /// there. `lsn` must be at or above every applied change.
    ///
    /// Cached pages are kept if the log's page sets prove them unchanged, or else rolled forward.
    pub fn skip_to(&self, lsn: Lsn) {
        if lsn <= self.visible_lsn() {
            return;
        }
        let config = &self.0.config;
        let history = History::new(config.last_written, config.log_memory_bytes as usize, lsn);
        let mut state = self.0.state.lock();
        assert!(lsn >= state.replayed_lsn, "skip_to lsn={lsn} is below an applied change");
        let old_history = std::mem::replace(&mut state.history, history);
        state.pool.begin_generation(self.visible_lsn(), lsn);
        state.replayed_lsn = lsn;
        state.skip_count += 1;
        CatchUp::spawn(&self.0, state.skip_count);
        drop((state, old_history));
        self.publish(lsn);
    }

    /// Raises the retention horizon. Reads below it fail whatever is cached (invariant 10).
    pub fn set_horizon(&self, lsn: Lsn) {
        if lsn > self.horizon() {
            self.0.horizon.set(lsn.0);
        }
    }
}
