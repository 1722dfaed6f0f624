//! What the handles of one cache, its reads and its tasks share.

use std::sync::Arc;

use crossbeam_utils::CachePadded;
use porthold_core::{PageChanges, PageId, PageImage, Sink};
use tokio::sync::{Notify, mpsc};

use crate::context::CacheContext;
use crate::eviction::Placement;
use crate::readahead::Detectors;
use crate::sampling::ReadSample;
use crate::source::PageCopy;
use crate::state::{CacheState, StateAddresses};
use crate::sync::Mutex;

pub(crate) struct CacheInner {
    pub(crate) context: CacheContext,
    pub(crate) sample: ReadSample,
    /// Notified when the visible LSN rises.
    pub(crate) publication: CachePadded<Notify>,
    pub(crate) state: CachePadded<Mutex<CacheState>>,
    pub(crate) addresses: StateAddresses,
    pub(crate) sinks: ReplySinks,
    /// The pages to prefetch or read ahead.
    pub(crate) prefetch_queue: mpsc::Sender<(PageId, Placement)>,
    pub(crate) detectors: CachePadded<Mutex<Detectors>>,
    /// Held for a whole resize. Taken before `state`.
    pub(crate) resize_lock: Mutex<()>,
}

/// Where the sources send their replies.
pub(crate) struct ReplySinks {
    /// For the fetches that by their plans wait for no LSN.
    pub(crate) applied_fetches: Arc<dyn Sink<PageImage>>,
    pub(crate) other_fetches: Arc<dyn Sink<PageImage>>,
    pub(crate) records: Arc<dyn Sink<PageChanges>>,
    /// One for each copy source.
    pub(crate) copies: Vec<Arc<dyn Sink<Option<PageCopy>>>>,
}

impl CacheInner {
    /// Queues the `pages` that fit, to be loaded in the background.
    pub(crate) fn enqueue_prefetches(
        &self,
        pages: impl IntoIterator<Item = PageId>,
        placement: Placement,
    ) {
        for page in pages {
            if self.prefetch_queue.try_send((page, placement)).is_err() {
                return;
            }
        }
    }
}

impl std::fmt::Debug for CacheInner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let visible_lsn = self.context.get_visible_lsn();
        formatter.debug_struct("Cache").field("visible_lsn", &visible_lsn).finish()
    }
}
