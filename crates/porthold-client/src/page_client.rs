//! The client of the bundled page service.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use porthold_config::{ClusterConfig, Role};
use porthold_core::{Error, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, PageService, Result};

use crate::ReadClient;
use crate::log_client::Observation;
use porthold_net::Transport;
use porthold_protocol::page_reads::{ReadReply, ReadRequest};

/// A [`PageService`] that sends each fetch to a copy of its page's shard.
///
/// Its tasks run on the runtime that created it. Fetches may be polled on any runtime.
pub struct PageClient {
    cluster: Arc<ClusterConfig>,
    shards: Vec<ReadClient>,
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
        Self::with_observation(cluster, &transport, client_name, None)
    }

    pub(crate) fn with_observation(
        cluster: Arc<ClusterConfig>,
        transport: &Transport,
        client_name: &str,
        observation: Option<&Arc<Observation>>,
    ) -> Result<Self> {
        let _span = tracing::warn_span!("page_client", client = client_name).entered();
        let shards = (0..cluster.shard_count).map(|shard| {
            let copies = cluster.list_nodes(Role::Page).filter(|node| node.shard == Some(shard));
            ReadClient::with_observation(cluster.database, copies, transport, observation)
        });
        Ok(Self { shards: shards.collect::<Result<_>>()?, cluster })
    }

    /// Adds the client's measurements, summed over shards.
    pub fn collect_metrics(&self, metrics: &mut BTreeMap<String, f64>) {
        let mut totals = BTreeMap::new();
        for shard in &self.shards {
            shard.collect_metrics("page_client", &mut totals);
        }
        metrics.append(&mut totals);
    }

    fn find_shard(&self, page: PageId) -> &ReadClient {
        &self.shards[self.cluster.locate_shard(page) as usize]
    }
}

impl PageService for PageClient {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(async move {
            let PageRequest { page, request_lsn, not_modified_since, priority, deadline } = request;
            if not_modified_since > request_lsn {
                return Err(Error::Invalid(format!(
                    "not_modified_since={not_modified_since} exceeds request_lsn={request_lsn}"
                )));
            }
            let (need_lsn, low_lsn, high_lsn) =
                (not_modified_since, not_modified_since, request_lsn);
            let read = ReadRequest { page, need_lsn, low_lsn, high_lsn, priority, deadline };
            let ReadReply { low_lsn: page_lsn, high_lsn: through_lsn, bytes, .. } =
                self.find_shard(page).read(read).await?;
            let is_in_interval = (low_lsn.max(page_lsn)..=high_lsn).contains(&through_lsn);
            if !is_in_interval || bytes.len() != PAGE_SIZE {
                return Err(Error::Corrupt(format!(
                    "page {page} has {} bytes for LSNs {page_lsn}..={through_lsn}, expected \
                     {PAGE_SIZE} bytes through an LSN in {low_lsn}..={high_lsn}",
                    bytes.len()
                )));
            }
            Ok(PageImage { page, page_lsn, through_lsn, bytes })
        })
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        Some(self.find_shard(page).get_progress()?.applied_lsn)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        // `None` orders first, so one unknown shard makes the result unknown.
        self.shards.iter().map(|shard| Some(shard.get_progress()?.durable_lsn)).min()?
    }
}
