//! Assembles a cache, and starts its tasks.

use std::sync::Arc;

use crossbeam_utils::CachePadded;
use porthold_core::{Lsn, Result};

use crate::cache::Cache;
use crate::config::CacheConfig;
use crate::context::CacheContext;
use crate::inner::CacheInner;
use crate::pool::FramePool;
use crate::read::{create_sinks, spawn_prefetcher};
use crate::readahead::Detectors;
use crate::replay::CacheWriter;
use crate::sampling::ReadSample;
use crate::source::CacheServices;
use crate::state::CacheState;
use crate::sync::Mutex;
use crate::tuning::run_tuner;

impl Cache {
    /// Creates a cache whose visible LSN is the durable `start_lsn`, and its only writer. Replay
    /// continues from there. If the log's end is not known yet, pass 0 and call
    /// [`CacheWriter::skip_to`] before anything else.
    ///
    /// With [`CacheConfig::shared_memory`], call [`CacheWriter::set_lineage`] next, before any read
    /// or publication. Otherwise the pages of an earlier process are dropped.
    ///
    /// Must be called inside a Tokio runtime, which supplies the clock and runs background tasks.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`](porthold_core::Error::Invalid) if a setting is out of range.
    pub fn new(
        config: CacheConfig,
        start_lsn: Lsn,
        services: CacheServices,
    ) -> Result<(Self, CacheWriter)> {
        config.validate()?;
        let pool = FramePool::new(&config)?;
        let context = CacheContext::new(config, pool.table().clone(), services);
        let state = CacheState::new(&context, pool);
        let inner = Arc::new_cyclic(|weak_inner| CacheInner {
            sample: ReadSample::new(),
            publication: CachePadded::default(),
            state: CachePadded::new(Mutex::new(state)),
            sinks: create_sinks(weak_inner),
            prefetch_queue: spawn_prefetcher(weak_inner.clone()),
            detectors: CachePadded::new(Mutex::new(Detectors::new())),
            resize_lock: Mutex::default(),
            context,
        });
        tokio::spawn(run_tuner(Arc::downgrade(&inner)));
        let cache = Cache(inner);
        let mut writer = CacheWriter::new(cache.clone());
        writer.skip_to(start_lsn);
        Ok((cache, writer))
    }
}
