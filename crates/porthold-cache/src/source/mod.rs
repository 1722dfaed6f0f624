//! Where loads get images and records.
//!
//! A source takes a tagged request, and passes one result to the cache's sink by the deadline. It
//! owns its window, queue and retries. What it returns states its validity interval, and the load
//! checks that, so a wrong or old reply costs time only.

mod adapter;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use porthold_core::{
    ChangeSink, FetchSink, LogIndex, PageChangesRequest, PageId, PageRequest, PageService, Priority,
};
use porthold_routing::{ChangeRead, Completion, Fetch};

use self::adapter::Adapter;
use crate::miss::ReplySink;
use crate::{CacheConfig, CacheServices};

pub(crate) trait Source<Request>: Send + Sync {
    /// Starts `request`. Its result may reach the sink before this returns.
    fn start_request(&self, request: Request, tag: u64);

    /// Returns how long a request for `page` would queue before it is sent. It never blocks.
    fn estimate_wait(&self, page: PageId, priority: Priority) -> Duration;
}

/// Supplies copies of pages.
pub(crate) type ImageSource = dyn Source<ImageRequest>;
/// Supplies the changes to one page in an interval.
pub(crate) type RecordSource = dyn Source<PageChangesRequest>;

/// A request for the bytes in `range` of a page.
pub(crate) struct ImageRequest {
    pub(crate) request: PageRequest,
    pub(crate) range: Range<usize>,
}

/// Returns the sources that `services` provide. Must be called inside the cache's runtime.
pub(crate) fn create_sources(
    config: &CacheConfig,
    services: &CacheServices,
    sink: ReplySink,
) -> (Box<ImageSource>, Box<RecordSource>) {
    let (sink, log) = (Arc::new(sink), services.log.clone().unwrap_or_else(|| Arc::new(NoIndex)));
    let (pages, page_size, index) = (services.pages.clone(), config.page_size, log.clone());
    let fetch_image = move |fetch: &Fetch| {
        let (pages, request, range) = (pages.clone(), fetch.request, fetch.range.clone());
        async move {
            match range.len() < page_size {
                true => pages.get_fragment(request, range).await,
                false => pages.get_page(request).await,
            }
        }
    };
    let read_changes = move |&ChangeRead { request, .. }: &ChangeRead| {
        let index = index.clone();
        async move { index.read_page_changes(request).await }
    };
    let create_adapter = |_| Adapter::new("page-service", config.seed, fetch_image.clone());
    let adapters = (0..services.pages.count_shards().max(1)).map(create_adapter).collect();
    let images =
        ServiceImages { pages: services.pages.clone(), page_size, sink: sink.clone(), adapters };
    let records = LogRecords { log, sink, adapter: Adapter::new("log", config.seed, read_changes) };
    (Box::new(images), Box::new(records))
}

struct ServiceImages {
    pages: Arc<dyn PageService>,
    page_size: usize,
    sink: Arc<dyn FetchSink>,
    /// By shard.
    adapters: Vec<Adapter<Fetch>>,
}

impl ServiceImages {
    fn find_adapter(&self, page: PageId) -> &Adapter<Fetch> {
        &self.adapters[(self.pages.locate_shard(page) as usize).min(self.adapters.len() - 1)]
    }
}

impl Source<ImageRequest> for ServiceImages {
    fn start_request(&self, ImageRequest { request, range }: ImageRequest, tag: u64) {
        let Self { pages, sink, .. } = self;
        let fragment = (range.len() < self.page_size).then(|| range.clone());
        if !pages.start_fetch(request, fragment, sink, tag) {
            let fetch = Fetch { request, range, completion: Completion::Sink(sink.clone(), tag) };
            let applied_lsn = pages.get_applied_lsn(request.page);
            self.find_adapter(request.page).submit_request(applied_lsn, fetch);
        }
    }

    fn estimate_wait(&self, page: PageId, priority: Priority) -> Duration {
        let adapter_wait = self.find_adapter(page).driver.estimate_wait(priority);
        self.pages.estimate_fetch_wait(page, priority).saturating_add(adapter_wait)
    }
}

struct NoIndex;

impl LogIndex for NoIndex {}

struct LogRecords {
    log: Arc<dyn LogIndex>,
    sink: Arc<dyn ChangeSink>,
    adapter: Adapter<ChangeRead>,
}

impl Source<PageChangesRequest> for LogRecords {
    fn start_request(&self, request: PageChangesRequest, tag: u64) {
        let Self { log, sink, adapter } = self;
        if !log.start_page_changes(request, sink, tag) {
            let read = ChangeRead { request, completion: Completion::Sink(sink.clone(), tag) };
            adapter.submit_request(None, read);
        }
    }

    fn estimate_wait(&self, page: PageId, priority: Priority) -> Duration {
        let adapter_wait = self.adapter.driver.estimate_wait(priority);
        self.log.estimate_read_wait(page, priority).saturating_add(adapter_wait)
    }
}
