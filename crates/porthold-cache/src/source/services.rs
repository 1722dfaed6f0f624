//! The page service and the log, as sources of images and records.
//!
//! A service that has only futures gets an adapter for each shard: the window, queue and retries of the
//! bundled clients, with one endpoint.

use std::sync::Arc;

use futures::FutureExt;
use porthold_core::{
    Error, ImageRequest, ImageSource, LogIndex, Lsn, PageChangesRequest, PageId, PageService,
    RecordSource, Redo, Result,
};
use porthold_routing::{Driver, EndpointSet, Request};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::config::CacheConfig;

/// What a cache talks to.
#[derive(Clone)]
pub struct CacheServices {
    /// Serves misses.
    pub pages: Arc<dyn PageService>,
    /// The log's page index, if it has one.
    pub log: Option<Arc<dyn LogIndex>>,
    /// Applies page records.
    pub redo: Arc<dyn Redo>,
}

pub(crate) struct ServiceSources {
    pages: Arc<dyn PageService>,
    log: Arc<dyn LogIndex>,
    shard_adapters: Vec<Arc<Driver<ImageRequest>>>,
    log_adapter: Arc<Driver<PageChangesRequest>>,
    _tasks: JoinSet<()>,
}

struct NoIndex;

impl LogIndex for NoIndex {}

impl ServiceSources {
    /// Must be called inside the cache's runtime.
    pub(crate) fn new(config: &CacheConfig, services: &CacheServices) -> Self {
        let page_size = config.page_size;
        let fetch_image = move |pages: Arc<dyn PageService>, ImageRequest { request, range }| async move {
            if range.len() < page_size {
                pages.get_fragment(request, range).await
            } else {
                pages.get_page(request).await
            }
        };
        let read_changes =
            async |log: Arc<dyn LogIndex>, request| log.read_page_changes(request).await;
        let pages = services.pages.clone();
        let log = services.log.clone().unwrap_or(Arc::new(NoIndex));
        let mut tasks = JoinSet::new();
        let shard_adapters = (0..pages.count_shards().max(1))
            .map(|_| start_adapter(&mut tasks, "page-service", config.seed, &pages, fetch_image))
            .collect();
        let log_adapter = start_adapter(&mut tasks, "log", config.seed, &log, read_changes);
        Self { pages, log, shard_adapters, log_adapter, _tasks: tasks }
    }

    fn find_adapter(&self, page: PageId) -> &Driver<ImageRequest> {
        &self.shard_adapters[self.pages.locate_shard(page) as usize % self.shard_adapters.len()]
    }

    pub(crate) fn find_images(&self, page: PageId) -> &ImageSource {
        self.pages.find_source(page).unwrap_or_else(|| self.find_adapter(page))
    }

    pub(crate) fn get_records(&self) -> &RecordSource {
        self.log.get_source().unwrap_or(&*self.log_adapter)
    }

    /// As [`Self::find_images`], for a caller that is about to request `page`.
    pub(crate) fn prepare_images(&self, page: PageId) -> &ImageSource {
        if let Some(source) = self.pages.find_source(page) {
            return source;
        }
        // A request that needs more than this takes no slot of the window.
        let applied_lsn = self.pages.get_applied_lsn(page).or(Some(Lsn(u64::MAX)));
        let adapter = self.find_adapter(page);
        adapter.update(|it, now| it.handle_progress(0, applied_lsn, now));
        adapter
    }
}

/// Runs each future of `call_service` as a task, so that a slow or panicking one stops no other.
fn start_adapter<Service: Clone + Send + 'static, R: Request + Clone, Call>(
    tasks: &mut JoinSet<()>,
    name: &'static str,
    seed: u64,
    service: &Service,
    call_service: impl Fn(Service, R) -> Call + Send + 'static,
) -> Arc<Driver<R>>
where
    Call: Future<Output = Result<R::Reply>> + Send + 'static,
{
    let adapter = Arc::new(Driver::new(EndpointSet::new([name], seed)));
    adapter.update(|dispatcher, now| dispatcher.handle_progress(0, Some(Lsn(u64::MAX)), now));
    let driver = adapter.clone();
    let service = service.clone();
    let execute_request = move |request: &R| {
        let task =
            AbortOnDropHandle::new(tokio::spawn(call_service(service.clone(), request.clone())));
        task.map(move |result| {
            result.map_err(|error| Error::Invalid(format!("{name} failed: {error}")))?
        })
    };
    tasks.spawn(async move {
        futures::join!(driver.serve_endpoint(0, execute_request), driver.run_timers());
    });
    adapter
}
