//! The interface through which another tier follows a cache.

use porthold_core::{Change, Lineage, Lsn, PageImage, Priority};

/// Receives the events of one cache, from its creation.
///
/// Events arrive one at a time, under the cache's lock, in the order in which they took effect. So an
/// observer that starts a page from [`CacheEvent::Loaded`], and adds each later [`CacheEvent::Applied`],
/// has its exact image until the next [`CacheEvent::Skipped`].
pub trait CacheObserver: Send + Sync {
    /// Takes `event`. It delays every miss and replay, so it may only enqueue. It must not block, panic or
    /// call the cache.
    fn handle_event(&self, event: CacheEvent<'_>);
}

impl std::fmt::Debug for dyn CacheObserver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("CacheObserver")
    }
}

/// What a [`CacheObserver`] receives.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub enum CacheEvent<'a> {
    /// Replay applied these changes, to resident pages or not. More may follow at the same LSN.
    Applied(&'a [Change<'a>]),
    /// Every change at or below this LSN has been applied. The event precedes any read at that LSN.
    Published(Lsn),
    /// A miss or a prefetch loaded a whole page, and the cache proved it current.
    Loaded(LoadedPage<'a>),
    /// The cache started at `lsn` or skipped to it, without the changes before. It is published too. A
    /// start at LSN 0 has no event.
    Skipped {
        /// Where replay continues.
        lsn: Lsn,
        /// Whether the earlier events were of a history that the log has left.
        is_history_replaced: bool,
    },
    /// The cache was given this [lineage](crate::CacheWriter::set_lineage).
    LineageChanged(&'a Lineage),
    /// The cache was [cleared](crate::Cache::clear), and so should be whatever could refill it.
    Cleared,
}

/// A page as of all the [`CacheEvent::Applied`] events so far: `image`, followed by `later_records`.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct LoadedPage<'a> {
    /// Its bytes may share an allocation with other replies, so copy them to keep them for long.
    pub image: &'a PageImage,
    /// The applied records above `image.through_lsn`, oldest first. The last may be unpublished.
    pub later_records: &'a [(Lsn, &'a [u8])],
    /// What the image was built from.
    pub origin: ImageOrigin,
    /// The priority of the read that started the load.
    pub priority: Priority,
    /// Whether the page is part of a sequential scan.
    pub is_scan: bool,
}

/// What a loaded image was built from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ImageOrigin {
    /// The cache's own copy from before a restart or a skip.
    StaleFrame,
    /// The [`CopySource`](crate::CopySource) of this name.
    CopySource(&'static str),
    /// The page service.
    PageService,
}
