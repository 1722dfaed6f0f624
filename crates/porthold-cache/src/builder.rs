//! Assembles a cache, and starts its tasks.

use std::sync::Arc;

use crossbeam_utils::CachePadded;
use porthold_core::{Lsn, Result};

use crate::cache::Cache;
use crate::config::CacheConfig;
use crate::context::CacheContext;
use crate::inner::CacheInner;
use crate::pool::FramePool;
use crate::read::{create_sinks, spawn_copy_timer, spawn_prefetcher};
use crate::readahead::Detectors;
use crate::replay::CacheWriter;
use crate::sampling::ReadSample;
use crate::source::{CacheObserver, CacheServices, CopySource, CopySourceList};
use crate::state::{CacheState, StateAddresses};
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
        CacheBuilder::new(config, services).build(start_lsn)
    }
}

/// Creates a [`Cache`] that has other tiers.
#[must_use]
pub struct CacheBuilder {
    config: CacheConfig,
    services: CacheServices,
    copy_sources: Vec<Arc<dyn CopySource>>,
    observers: Vec<Arc<dyn CacheObserver>>,
    is_attachable: bool,
}

impl CacheBuilder {
    /// Starts with no copy source and no observer.
    pub fn new(config: CacheConfig, services: CacheServices) -> Self {
        Self {
            config,
            services,
            copy_sources: Vec::new(),
            observers: Vec::new(),
            is_attachable: false,
        }
    }

    /// Adds a source, which a miss asks after those added before, and before the page service. The cache
    /// keeps it, so a source that keeps a [`Cache`] makes a reference cycle.
    pub fn add_copy_source(mut self, source: Arc<dyn CopySource>) -> Self {
        self.copy_sources.push(source);
        self
    }

    /// Adds an observer.
    pub fn add_observer(mut self, observer: Arc<dyn CacheObserver>) -> Self {
        self.observers.push(observer);
        self
    }

    /// Lets other processes map the cache with [`AttachedCache`](crate::AttachedCache). Their reads hit
    /// only if it is in [`CacheConfig::shared_memory`] too. See `journal/design/attached-memory.md`.
    pub fn allow_readers(self) -> Self {
        Self { is_attachable: true, ..self }
    }

    /// Creates the cache and its writer, as [`Cache::new`] does.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`](porthold_core::Error::Invalid) if a setting is out of range, there are over 8 copy
    /// sources, or the name of one is invalid or repeated.
    pub fn build(self, start_lsn: Lsn) -> Result<(Cache, CacheWriter)> {
        let Self { config, services, copy_sources, observers, is_attachable } = self;
        config.validate()?;
        let copy_sources = CopySourceList::new(copy_sources)?;
        let mut pool = FramePool::create(&config, is_attachable)?;
        pool.policy.copy_filter = copy_sources.create_copy_filter();
        let context = CacheContext::new(config, &pool, services, copy_sources, observers);
        let state = CacheState::new(&context, pool);
        let inner = Arc::new_cyclic(|weak_inner| CacheInner {
            sample: ReadSample::new(),
            publication: CachePadded::default(),
            addresses: StateAddresses::new(&state),
            state: CachePadded::new(Mutex::new(state)),
            sinks: create_sinks(weak_inner, &context),
            prefetch_queue: spawn_prefetcher(weak_inner.clone()),
            detectors: CachePadded::new(Mutex::new(Detectors::new())),
            resize_lock: Mutex::default(),
            context,
        });
        tokio::spawn(run_tuner(Arc::downgrade(&inner)));
        spawn_copy_timer(&inner);
        let cache = Cache(inner);
        let mut writer = CacheWriter::new(cache.clone());
        writer.skip_to(start_lsn);
        Ok((cache, writer))
    }
}
