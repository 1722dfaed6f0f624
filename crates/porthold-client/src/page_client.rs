//! The client of the bundled page service.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::metrics::Registry;
use porthold_core::{
    Error, ImageRequest, ImageSource, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, PageService,
    Result,
};
use porthold_net::Transport;
use porthold_routing::Driver;

use crate::page_reads::{HistoryCheck, ReadClient};

/// A [`PageService`] that sends each fetch to a copy of its page's shard.
///
/// Its tasks run on the runtime that created it. Fetches may be polled on any runtime.
pub struct PageClient {
    cluster: Arc<ClusterConfig>,
    shards: Vec<ReadClient<ImageRequest>>,
}

impl PageClient {
    /// Starts connecting to every page node. `client_name` labels this client's log messages.
    ///
    /// It takes images of any history. To read at the LSNs of a log, use
    /// [`LogClient::connect_pages`](crate::LogClient::connect_pages).
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a shard has no copy or an address is malformed.
    pub fn new(
        cluster: Arc<ClusterConfig>,
        transport: Transport,
        client_name: &str,
    ) -> Result<Self> {
        Self::with_history_check(cluster, &transport, client_name, Arc::new(|_| Ok(true)))
    }

    pub(crate) fn with_history_check(
        cluster: Arc<ClusterConfig>,
        transport: &Transport,
        client_name: &str,
        check_history: HistoryCheck,
    ) -> Result<Self> {
        let _span = tracing::warn_span!("page_client", client = client_name).entered();
        let shards = (0..cluster.shard_count).map(|shard| {
            let copies = cluster.list_nodes(Role::Page).filter(|node| node.shard == Some(shard));
            ReadClient::new(&cluster, copies, transport, check_history.clone())
        });
        Ok(Self { shards: shards.collect::<Result<_>>()?, cluster })
    }

    /// Starts using the page nodes among `nodes` that this client lacks. It logs those that it cannot use.
    pub fn add_copies(&self, nodes: &[NodeConfig]) {
        for node in nodes.iter().filter(|node| node.role == Role::Page) {
            let shard = node.shard.and_then(|shard| self.shards.get(shard as usize));
            if let Some(Err(error)) = shard.map(|shard| shard.add_node(node)) {
                tracing::warn!(node = node.name, %error, "cannot use an added page copy");
            }
        }
    }

    /// Adds the client's measurements, summed over shards.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        for shard in &self.shards {
            shard.collect_metrics("page_client", registry);
        }
        registry.add_gauge(
            "unreachable_shards",
            "Shards of which this compute reaches no serving copy.",
            self.list_unreachable_shards().len(),
        );
    }

    /// Returns the shards of which this client reaches no serving copy.
    pub fn list_unreachable_shards(&self) -> Vec<u32> {
        let is_unreachable = |shard: &u32| self.shards[*shard as usize].get_progress().is_none();
        (0..self.cluster.shard_count).filter(is_unreachable).collect()
    }

    fn find_driver(&self, page: PageId) -> &Driver<ImageRequest> {
        self.shards[self.cluster.locate_shard(page) as usize].get_driver()
    }
}

/// Returns a request for `range`, or for the whole page if that is empty.
fn check_request(request: PageRequest, range: Range<usize>) -> Result<ImageRequest> {
    let PageRequest { request_lsn, not_modified_since, .. } = request;
    if not_modified_since > request_lsn {
        return Err(Error::Invalid(format!(
            "not_modified_since={not_modified_since} exceeds request_lsn={request_lsn}"
        )));
    } else if range.end > PAGE_SIZE {
        return Err(Error::Invalid(format!("range={range:?} ends past page_size={PAGE_SIZE}")));
    }
    Ok(ImageRequest { request, range: if range.is_empty() { 0..PAGE_SIZE } else { range } })
}

impl PageService for PageClient {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.get_fragment(request, 0..0)
    }

    fn get_fragment(
        &self,
        request: PageRequest,
        range: Range<usize>,
    ) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(async move {
            self.find_driver(request.page).call(check_request(request, range)?).await
        })
    }

    fn find_source(&self, page: PageId) -> Option<&ImageSource> {
        Some(self.find_driver(page))
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn count_shards(&self) -> u32 {
        self.cluster.shard_count
    }

    fn locate_shard(&self, page: PageId) -> u32 {
        self.cluster.locate_shard(page)
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        Some(self.shards[self.locate_shard(page) as usize].get_progress()?.applied_lsn)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        // `None` orders first, so one unknown shard makes the result unknown.
        self.shards.iter().map(|shard| Some(shard.get_progress()?.durable_lsn)).min()?
    }
}
