//! What the sessions that serve a compute's peers share.

use std::sync::Arc;

use parking_lot::Mutex;
use porthold_cache::Cache;
use porthold_compute::Compute;
use porthold_core::Result;
use porthold_core::metrics::Registry;
use tokio::sync::Semaphore;

use crate::client::PeerClient;
use crate::hit_rate::HitRate;
use crate::network::PeerConnection;
use crate::session::Session;

/// The fetches for all peers that may be in progress. Each holds a page, and they count against the
/// cache's own limit of 32,768 misses.
const MAX_FETCH_COUNT: usize = 8192;
/// A worker lets its other tasks run each time that it has served this many pages, which take about as
/// long as a time slice of the client port.
const TURN_PAGE_COUNT: usize = 64;
/// The system calls of a frame cost as much as this many pages.
const FRAME_COST_PAGE_COUNT: usize = 4;

/// Answers other replicas' reads from a compute's cache.
pub struct PeerServer {
    pub(crate) compute: Compute,
    pub(crate) client: Arc<PeerClient>,
    pub(crate) cache: Arc<Cache>,
    pub(crate) hit_rate: Mutex<HitRate>,
    pub(crate) fetch_permits: Arc<Semaphore>,
    pub(crate) counters: Counters,
    /// By worker.
    turns: Vec<WorkerTurn>,
}

porthold_core::define_counters! {
    /// Pages served to other replicas from the cache.
    Hits => "peer_served_hits_total",
    /// Pages requested by other replicas that were not cached.
    Misses => "peer_served_misses_total",
    /// Requests of other replicas that were refused.
    Refusals => "peer_served_refusals_total",
}

/// Makes all sessions of a worker share one turn of its run queue. With a turn each, forty peers would
/// leave the worker's own queries a fortieth of its time.
#[derive(Default)]
pub(crate) struct WorkerTurn {
    served_page_count: tokio::sync::Mutex<usize>,
}

impl WorkerTurn {
    /// Waits until a frame of `page_count` pages may be served.
    pub async fn wait_for_turn(&self, page_count: usize) {
        let mut served_page_count = self.served_page_count.lock().await;
        if *served_page_count >= TURN_PAGE_COUNT {
            tokio::task::yield_now().await;
            *served_page_count = 0;
        }
        *served_page_count += FRAME_COST_PAGE_COUNT + page_count;
    }
}

impl PeerServer {
    /// Creates the server of `compute`, whose cache has the sources of `client`, for `worker_count` threads.
    pub fn new(compute: Compute, client: Arc<PeerClient>, worker_count: usize) -> Self {
        let cache = Arc::new(compute.cache().clone());
        client.set_cache(&cache);
        // A page on the SSD is as good as a hit, and most pages in memory are there too.
        let ssd_bytes = compute.config().ssd.as_ref().map_or(0, |ssd| ssd.size_bytes);
        let frame_count =
            compute.config().cache.capacity_bytes.max(ssd_bytes) / cache.page_size() as u64;
        Self {
            compute,
            client,
            cache,
            hit_rate: Mutex::new(HitRate::new(frame_count)),
            fetch_permits: Arc::new(Semaphore::new(MAX_FETCH_COUNT)),
            counters: Counters::default(),
            turns: (0..worker_count).map(|_| WorkerTurn::default()).collect(),
        }
    }

    /// Serves `connection` on the calling thread, the worker of `worker_index`, until it fails or is idle.
    ///
    /// # Errors
    ///
    /// The connection's error, or [`Error::Corrupt`](porthold_core::Error::Corrupt) for a malformed frame.
    pub async fn serve_connection(
        &self,
        connection: Box<dyn PeerConnection>,
        worker_index: usize,
    ) -> Result<()> {
        Session::new(self, &self.turns[worker_index], connection).run().await
    }

    /// Adds the measurements of the server and its client.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        self.counters.collect_metrics(registry);
        self.client.collect_metrics(registry);
    }
}
