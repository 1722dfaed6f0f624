//! The parts of a cache that its lock protects.

use std::sync::Arc;

use porthold_core::{Lsn, PageId};

use crate::context::CacheContext;
use crate::history::{History, HistoryAddresses};
use crate::miss::{FragmentPolicy, Load, LoadAddresses, LoadTable};
use crate::pool::FramePool;
use crate::read_options::ReadOptions;

/// Everything that replay, misses and eviction change.
// Threads that spin on the lock would otherwise take its first fields from the holder.
#[repr(align(128))]
pub(crate) struct CacheState {
    pub(crate) pool: FramePool,
    pub(crate) history: History,
    pub(crate) loads: LoadTable,
    pub(crate) fragments: FragmentPolicy,
    /// The LSN of the last change that replay applied, or of the last skip if that is higher.
    pub(crate) replayed_lsn: Lsn,
    /// The lowest LSN of the current history. A snapshot below it has read one that was replaced.
    pub(crate) history_start_lsn: Lsn,
    /// Identifies the catch-up work that belongs to the latest skip.
    pub(crate) skip_count: u64,
}

/// The parts of a [`CacheState`] that a miss prefetches before it takes the lock. Otherwise the holder
/// would spend most of its time waiting for memory.
pub(crate) struct StateAddresses {
    pub(crate) history: HistoryAddresses,
    pub(crate) loads: Arc<LoadAddresses>,
}

impl StateAddresses {
    pub(crate) fn new(state: &CacheState) -> Self {
        Self {
            history: HistoryAddresses::new(&state.history),
            loads: state.loads.addresses.clone(),
        }
    }

    /// Starts loading what starting or ending a load of `page` touches.
    #[inline]
    pub(crate) fn prefetch_page(&self, page: PageId) {
        self.history.prefetch_page(page);
        self.loads.prefetch_bucket(page);
    }
}

impl CacheState {
    pub(crate) fn new(context: &CacheContext, pool: FramePool) -> Self {
        let config = &context.config;
        let mut history = History::new(config.last_written, config.log_memory_bytes as usize);
        history.use_shared_memory(&pool);
        if config.preallocate {
            history.preallocate();
        }
        Self {
            pool,
            history,
            loads: LoadTable::new(context.services.pages.count_shards()),
            fragments: FragmentPolicy::new(
                config.whole_fetches_per_second,
                config.capacity_bytes / config.page_size as u64,
            ),
            replayed_lsn: Lsn(0),
            history_start_lsn: Lsn(0),
            skip_count: 0,
        }
    }

    /// Plans `load`, whose LSN was fixed before this reads the page's bound (invariant 4).
    #[inline(always)]
    pub(crate) fn read_history(&mut self, context: &CacheContext, load: &mut Load) {
        let mut stale_image = None;
        if context.config.roll_forward {
            stale_image = self.pool.copy_stale_image(load.plan.page, load.plan.lsn);
        }
        load.read_history(context, &self.history, stale_image);
    }

    /// Creates a load at `lsn`, and plans it.
    pub(crate) fn plan_load(
        &mut self,
        context: &CacheContext,
        page: PageId,
        lsn: Lsn,
        options: ReadOptions,
    ) -> Load {
        let mut load = Load::new(context, page, lsn, options);
        self.read_history(context, &mut load);
        load
    }
}
