//! Replay: applying durable changes and publishing LSNs (invariant 3).

use futures::FutureExt;
use porthold_core::{Change, Error, Lineage, LogPosition, Lsn, Result};
use smallvec::SmallVec;

use crate::cache::Cache;
use crate::catch_up::CatchUp;
use crate::discard::{Discarder, YieldCounter};
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::source::CacheEvent;
use crate::state::CacheState;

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
pub struct CacheWriter {
    cache: Cache,
    discarder: Discarder,
    lineage: Option<Lineage>,
    /// Whether a lineage has omitted the visible position since the last skip.
    has_diverged: bool,
}

impl CacheWriter {
    pub(crate) fn new(cache: Cache) -> Self {
        Self { cache, discarder: Discarder::new(), lineage: None, has_diverged: false }
    }

    /// Returns the readers' handle to the cache.
    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    /// Names the history that the LSNs belong to (invariant 12). Call it before
    /// [`Self::skip_to`], and before publishing an LSN of a new epoch, with a lineage that the log
    /// reported no earlier than that LSN.
    ///
    /// Pages in [shared memory](crate::CacheConfig::shared_memory) are saved with their position in
    /// this history. Those of an earlier process are used only if the first lineage contains theirs,
    /// and is set before any read or publication.
    ///
    /// If `lineage` does not contain the position that is visible now, the log may have been
    /// replaced. Continue with [`Self::skip_to`], which then keeps no page.
    pub fn set_lineage(&mut self, lineage: Lineage) {
        if self.lineage.as_ref() == Some(&lineage) {
            return;
        }
        let lsn = self.cache.visible_lsn();
        self.has_diverged |= self.locate(lsn).is_some_and(|position| !lineage.contains(position));
        // Invariant 15. Publishing an LSN past a gap releases these stores.
        *self.cache.0.context.gaps.lock() = lineage.gaps().clone();
        self.cache.0.context.frames.control.gaps_end_lsn.set(lineage.gaps().get_end_lsn().0);
        self.cache.0.context.frames.control.min_page_lsn.set(lineage.gaps().get_min_page_lsn().0);
        if self.cache.0.context.has_observers() {
            let _state = self.cache.0.state.lock();
            self.cache.0.context.notify_observers(CacheEvent::LineageChanged(&lineage));
        }
        self.lineage = Some(lineage);
        // At LSN 0 the log's end is not known yet, so the first skip decides on the saved frames.
        if lsn > Lsn(0) {
            let state = &mut *self.cache.0.state.lock();
            if self.claim_shared_file(state, lsn) {
                self.start_catch_up(state);
            }
            self.set_visible_lsn(lsn);
        }
    }

    /// Returns the position of `lsn`, if it identifies the contents of the frames. LSN 0 does not:
    /// every history has it, whatever its initial pages.
    fn locate(&self, lsn: Lsn) -> Option<LogPosition> {
        self.lineage.as_ref().filter(|_| lsn > Lsn(0) && !self.has_diverged)?.locate(lsn)
    }

    /// Marks the shared file as being at `lsn`. Returns whether an earlier process's frames in it
    /// were kept. Such frames are left as they are until there is a lineage.
    fn claim_shared_file(&self, state: &mut CacheState, lsn: Lsn) -> bool {
        let is_accepted = match &self.lineage {
            Some(lineage) => state.pool.accept_saved_frames(lineage, lsn),
            None if state.pool.has_saved_frames() => return false,
            None => false,
        };
        state.pool.save_marker(self.locate(lsn));
        is_accepted
    }

    /// Starts the background work that follows a skip, and ends any earlier such work.
    fn start_catch_up(&self, state: &mut CacheState) {
        state.skip_count += 1;
        CatchUp::spawn(&self.cache.0, state.skip_count);
    }

    /// Applies durable `changes`, in log order. Readers see none of them until [`Self::publish`].
    ///
    /// The changes of one LSN may be split over several calls.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`], with nothing applied, if a change is out of order or already published.
    /// If [`Redo`](porthold_core::Redo) fails or panics, its page is dropped from the cache, the
    /// other changes are still applied, and the first such error is returned.
    pub fn apply(&mut self, changes: &[Change<'_>]) -> Result<()> {
        let apply = self.apply_changes(changes, YieldCounter::new(false));
        apply.now_or_never().expect("it does not yield")
    }

    /// As [`Self::apply`], and yields to the Tokio runtime during a long discard, whose time grows with the
    /// cache. After a cancellation, continue with [`Self::skip_to`].
    ///
    /// # Errors
    ///
    /// As [`Self::apply`].
    pub async fn apply_with_yields(&mut self, changes: &[Change<'_>]) -> Result<()> {
        self.apply_changes(changes, YieldCounter::new(true)).await
    }

    async fn apply_changes(
        &mut self,
        changes: &[Change<'_>],
        mut yields: YieldCounter,
    ) -> Result<()> {
        let cache = &*self.cache.0;
        let Some(first) = changes.first() else { return Ok(()) };
        let (replayed_lsn, stale_index) = {
            let state = cache.state.lock();
            (state.replayed_lsn, self.discarder.count_changes(&state.pool, changes.len()))
        };
        self.discarder.free_index(stale_index);
        let visible_lsn = self.cache.visible_lsn();
        if first.lsn() <= visible_lsn
            || first.lsn() < replayed_lsn
            || !changes.is_sorted_by_key(Change::lsn)
        {
            return Err(Error::Invalid(format!(
                "changes from lsn={} must ascend, and be above visible_lsn={visible_lsn} and at or \
                 above replayed_lsn={replayed_lsn}",
                first.lsn()
            )));
        }
        let mut result = Ok(());
        let durable_lsn = cache.context.services.pages.get_durable_lsn();
        for run in changes.chunk_by(are_page_changes) {
            for chunk in run.chunks(CHUNK_CHANGES) {
                result = result.and(apply_chunk(cache, chunk, durable_lsn));
            }
            if let [Change::Discard { range, .. }] = *run {
                self.discarder.remove_range(cache, range, &mut yields).await;
            }
        }
        cache.context.metrics.add(Counter::ReplayedChanges, changes.len());
        result
    }

    /// Makes `lsn` visible. Every change at or below it must have been applied. A lower LSN than
    /// the visible one is ignored.
    pub fn publish(&mut self, lsn: Lsn) {
        if lsn <= self.cache.visible_lsn() {
            return;
        }
        let context = &self.cache.0.context;
        let has_shared_memory = context.config.shared_memory.is_some();
        if has_shared_memory || context.has_observers() {
            let mut state = self.cache.0.state.lock();
            if has_shared_memory {
                state.pool.save_marker(self.locate(lsn));
            }
            context.notify_observers(CacheEvent::Published(lsn));
        }
        self.set_visible_lsn(lsn);
    }

    fn set_visible_lsn(&self, lsn: Lsn) {
        let epoch_id = self.locate(lsn).map(|position| position.epoch_id);
        self.cache.0.context.frames.control.publish_position(lsn, epoch_id);
        self.cache.0.publication.notify_waiters();
    }

    /// Makes the durable `lsn` visible without applying the changes up to it. Replay continues from
    /// there. `lsn` must be at or above every applied change.
    ///
    /// Cached pages are kept if the log's page sets prove them unchanged, or else rolled forward.
    /// After a [lineage](Self::set_lineage) that omitted the visible LSN, reads at or below that LSN
    /// fail with [`Error::TooOld`]. It never decreases: if a restored log ends below it, replay
    /// continues from the visible LSN.
    ///
    /// # Panics
    ///
    /// With nothing changed, if it would skip to an LSN below an applied change, or after 2^28 skips.
    pub fn skip_to(&mut self, lsn: Lsn) {
        if lsn <= self.cache.visible_lsn() && !self.has_diverged {
            return;
        }
        let visible_lsn = self.cache.visible_lsn();
        let lsn = lsn.max(visible_lsn);
        let mut state = self.cache.0.state.lock();
        assert!(lsn >= state.replayed_lsn, "skip_to lsn={lsn} is below an applied change");
        if self.has_diverged {
            // Open snapshots have read the lost history, and `visible_lsn` may be inside a
            // transaction of the new one.
            state.history_start_lsn = Lsn(visible_lsn.0 + 1);
            let horizon = self.cache.horizon().max(state.history_start_lsn);
            self.cache.0.context.frames.control.horizon.set(horizon.0);
        }
        state.pool.begin_generation(self.cache.visible_lsn());
        let old_history = state.history.skip_to(lsn);
        let mut abandoned_waiters = Vec::new();
        let is_history_replaced = std::mem::take(&mut self.has_diverged);
        if is_history_replaced {
            state.pool.abandon_stale_frames();
            abandoned_waiters = state.loads.remove_all_loads();
        }
        self.claim_shared_file(&mut state, lsn);
        state.replayed_lsn = lsn;
        self.start_catch_up(&mut state);
        self.cache.0.context.notify_observers(CacheEvent::Skipped { lsn, is_history_replaced });
        drop(state);
        drop(old_history);
        self.set_visible_lsn(lsn);
        for waiters in abandoned_waiters {
            let message = "the log's history was replaced during the read";
            waiters.deliver_result(Err(&Error::Unavailable(message.into())));
        }
    }

    /// Raises the retention horizon. Reads below it fail whatever is cached (invariant 10).
    ///
    /// After the first call, a miss that only the page service finds too old waits for this horizon.
    pub fn set_horizon(&mut self, lsn: Lsn) {
        self.cache.0.context.has_horizon.store(true, std::sync::atomic::Ordering::Relaxed);
        if lsn > self.cache.horizon() {
            self.cache.0.context.frames.control.horizon.set(lsn.0);
        }
    }
}

fn are_page_changes(left: &Change<'_>, right: &Change<'_>) -> bool {
    left.page().and(right.page()).is_some()
}

/// Records `chunk` in the history, and applies its page records to the resident pages.
fn apply_chunk(cache: &CacheInner, chunk: &[Change<'_>], durable_lsn: Option<Lsn>) -> Result<()> {
    let redo = &*cache.context.services.redo;
    chunk
        .iter()
        .filter_map(Change::page)
        .for_each(|page| cache.context.frames.prefetch_bucket(page));
    // Without calls between them, more of the prefetches overlap.
    let mut targets = SmallVec::<[_; CHUNK_CHANGES]>::new();
    for change in chunk {
        if let Change::Page { page, record, .. } = *change {
            targets.push((page, redo.predict_range(record)));
        }
    }
    for (page, range) in &targets {
        cache.context.frames.prefetch_frame(*page, range.start, range.len());
    }
    // The history and the frame change under one hold of the lock. So an install either finds a
    // change in the history, or precedes it and has it applied here.
    let state = &mut *cache.state.lock();
    state.history.record_changes(chunk, durable_lsn);
    let mut result = Ok(());
    for &change in chunk {
        state.replayed_lsn = change.lsn();
        if let Change::Page { lsn, page, record } = change {
            result = result.and(state.pool.apply(page, lsn, record, redo));
        }
    }
    cache.context.notify_observers(CacheEvent::Applied(chunk));
    result
}

impl std::fmt::Debug for CacheWriter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CacheWriter").field("cache", &self.cache).finish()
    }
}
