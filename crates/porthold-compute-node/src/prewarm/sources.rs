//! Where a compute gets a hot list: its own file, or another compute's admin port.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use porthold_client::admin::fetch_hot_list;
use porthold_config::NodeConfig;
use porthold_core::PageId;
use porthold_net::run_blocking;
use porthold_protocol::HotListRequest;
use rand::seq::IteratorRandom;

use super::Counter;
use super::Prewarmer;
use super::list::decode_list;

/// Bounds the requests of a fleet that restarts together.
const MAX_ASKED_REPLICAS: usize = 3;
/// If other replicas are cold too, the page service has little to spare, and each takes only this
/// share of its capacity from the primary's list. See `journal/design/prewarm.md`.
const COLD_FLEET_DIVISOR: usize = 64;
/// With peer reads, pages that other replicas own fill at most this share of the capacity.
const COPY_DIVISOR: usize = 8;
/// Covers listing and sending the pages of a 48 GB cache.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);

impl Prewarmer {
    /// Returns the first list of: the compute's own, a warm replica's, the primary's.
    pub(super) async fn find_list(&self) -> Option<Vec<PageId>> {
        let capacity_pages = self.compute.cache().get_status().capacity_pages;
        if let Some(pages) = self.read_own_list().await {
            return self.apply_ownership(pages, capacity_pages / COPY_DIVISOR).await;
        }
        let primary = self.find_primary();
        let is_replica = |node: &&NodeConfig| {
            node.role.is_compute() && node.name != self.name && Some(*node) != primary.as_ref()
        };
        let nodes = self.membership.list_computes();
        let replicas = nodes.iter().filter(is_replica);
        let replicas = replicas.choose_multiple(&mut rand::rng(), MAX_ASKED_REPLICAS);
        // The other role has other traffic, so the pages that it read once predict nothing.
        let is_reused_only = self.compute.get_status().is_primary;
        for replica in &replicas {
            let request = HotListRequest { limit: capacity_pages, is_reused_only };
            if let Some(pages) = self.fetch_list(replica, request).await {
                return self.apply_ownership(pages, capacity_pages / COPY_DIVISOR).await;
            }
        }
        let limit =
            if replicas.is_empty() { capacity_pages } else { capacity_pages / COLD_FLEET_DIVISOR };
        let request = HotListRequest { limit, is_reused_only: true };
        self.apply_ownership(self.fetch_list(&primary?, request).await?, 0).await
    }

    /// If this replica shares the fleet's cache, returns its own `pages` first, and then up to
    /// `max_copy_count` others, which their owners will serve.
    async fn apply_ownership(
        &self,
        pages: Vec<PageId>,
        max_copy_count: usize,
    ) -> Option<Vec<PageId>> {
        let view = Arc::clone(&self.membership.get_view());
        if !self.cluster.settings.peer_reads || !view.get_local_state().is_current() {
            return Some(pages);
        }
        let order_pages = move || {
            let (mut owned_pages, copies): (Vec<_>, Vec<_>) =
                pages.into_iter().partition(|&page| view.is_local_page(page));
            owned_pages.extend(copies.into_iter().take(max_copy_count));
            Ok(owned_pages)
        };
        run_blocking(order_pages).await.ok()
    }

    /// Returns the log's writer, if it is another known compute.
    pub(super) fn find_primary(&self) -> Option<NodeConfig> {
        let writer = self.compute.get_status().log.writer?;
        let mut computes = self.membership.list_computes().into_iter();
        computes.find(|node| node.name == writer.name && node.name != self.name)
    }

    async fn read_own_list(&self) -> Option<Vec<PageId>> {
        match tokio::fs::read(&self.path).await {
            Ok(bytes) => return self.accept_list(self.path.display().to_string(), bytes).await,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(path = ?self.path, %error, "cannot read the hot list"),
        }
        None
    }

    /// Returns `None` if `peer` is cold, does not answer in time or has no pages.
    pub(super) async fn fetch_list(
        &self,
        peer: &NodeConfig,
        request: HotListRequest,
    ) -> Option<Vec<PageId>> {
        let credentials = self.transport.credentials();
        let reply =
            fetch_hot_list(self.cluster.get_identity(), peer, credentials, request, PEER_TIMEOUT);
        let bytes = reply.await.inspect_err(|error| tracing::debug!(%error, "no hot list")).ok()?;
        self.accept_list(peer.name.clone(), bytes.into()).await
    }

    async fn accept_list(&self, source: String, bytes: Vec<u8>) -> Option<Vec<PageId>> {
        let cluster = self.cluster.clone();
        match run_blocking(move || decode_list(&cluster, &bytes)).await {
            Ok(pages) => {
                tracing::debug!(source, page_count = pages.len(), "received a hot list");
                Some(pages).filter(|pages| !pages.is_empty())
            }
            Err(error) => {
                tracing::warn!(source, %error, "ignoring a hot list");
                self.counters.increment(Counter::InvalidLists);
                None
            }
        }
    }
}
