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
    let images = ServiceImages::new(config, services.pages.clone(), sink.clone());
    let records = LogRecords::new(config, log, sink);
    (Box::new(images), Box::new(records))
}

struct ServiceImages {
    pages: Arc<dyn PageService>,
    page_size: usize,
    sink: Arc<dyn FetchSink>,
    adapter: Adapter<Fetch>,
}

impl ServiceImages {
    fn new(config: &CacheConfig, pages: Arc<dyn PageService>, sink: Arc<dyn FetchSink>) -> Self {
        let (page_size, service) = (config.page_size, pages.clone());
        let spawn_call = move |fetch: &Fetch| {
            let (service, request, range) = (service.clone(), fetch.request, fetch.range.clone());
            tokio::spawn(async move {
                match range.len() < page_size {
                    true => service.get_fragment(request, range).await,
                    false => service.get_page(request).await,
                }
            })
        };
        let adapter = Adapter::new("page-service", pages.count_shards(), config.seed, spawn_call);
        Self { pages, page_size, sink, adapter }
    }
}

impl Source<ImageRequest> for ServiceImages {
    fn start_request(&self, ImageRequest { request, range }: ImageRequest, tag: u64) {
        let Self { pages, sink, .. } = self;
        let fragment = (range.len() < self.page_size).then(|| range.clone());
        if !pages.start_fetch(request, fragment, sink, tag) {
            let fetch = Fetch { request, range, completion: Completion::Sink(sink.clone(), tag) };
            let applied_lsn = pages.get_applied_lsn(request.page);
            self.adapter.submit_request(pages.locate_shard(request.page), applied_lsn, fetch);
        }
    }

    fn estimate_wait(&self, page: PageId, priority: Priority) -> Duration {
        let adapter_wait = self.adapter.estimate_wait(|| self.pages.locate_shard(page), priority);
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

impl LogRecords {
    fn new(config: &CacheConfig, log: Arc<dyn LogIndex>, sink: Arc<dyn ChangeSink>) -> Self {
        let service = log.clone();
        let spawn_call = move |read: &ChangeRead| {
            let (service, request) = (service.clone(), read.request);
            tokio::spawn(async move { service.read_page_changes(request).await })
        };
        Self { log, sink, adapter: Adapter::new("log", 1, config.seed, spawn_call) }
    }
}

impl Source<PageChangesRequest> for LogRecords {
    fn start_request(&self, request: PageChangesRequest, tag: u64) {
        let Self { log, sink, adapter } = self;
        if !log.start_page_changes(request, sink, tag) {
            let read = ChangeRead { request, completion: Completion::Sink(sink.clone(), tag) };
            adapter.submit_request(0, None, read);
        }
    }

    fn estimate_wait(&self, page: PageId, priority: Priority) -> Duration {
        let adapter_wait = self.adapter.estimate_wait(|| 0, priority);
        self.log.estimate_read_wait(page, priority).saturating_add(adapter_wait)
    }
}
