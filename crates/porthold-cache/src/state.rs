//! The parts of a cache that its lock protects.

use porthold_core::{Lsn, PageId};

use crate::context::CacheContext;
use crate::history::History;
use crate::miss::{FragmentPolicy, Load, LoadTable};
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
    /// Identifies the catch-up work that belongs to the latest skip.
    pub(crate) skip_count: u64,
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
            skip_count: 0,
        }
    }

    /// Plans a load at `lsn`, which was fixed before this reads the page's bound (invariant 4).
    #[inline(always)]
    pub(crate) fn plan_load(
        &mut self,
        context: &CacheContext,
        page: PageId,
        lsn: Lsn,
        options: ReadOptions,
    ) -> Load {
        let stale_image =
            if context.config.roll_forward { self.pool.copy_stale_image(page, lsn) } else { None };
        Load::new(context, &self.history, page, lsn, options, stale_image)
    }
}
