//! The copy sources through which a cache asks its peers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use porthold_cache::{Cache, CopySource, PageCopy};
use porthold_core::metrics::Registry;
use porthold_core::{LogService, PageId, PageRequest, Sink, Source};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::health::Availability;
use crate::hit_rate::is_sampled;
use crate::link::{Counter, Link, LinkContext, run_link};
use crate::network::{PeerNetwork, WorkerSet};
use crate::read_queue::Read;
use crate::shared_timer::SharedTimer;

/// The name of the source that asks a page's owner, which fetches the page if it misses.
pub const OWNER_SOURCE_NAME: &str = "peer";
/// The name of the source through which a new owner asks the previous one, which never fetches.
pub const PREVIOUS_OWNER_SOURCE_NAME: &str = "previous_owner";

/// A link abandons its reads much sooner, unless the page service is as slow.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads pages from other replicas. It connects to each on first use, and its tasks end when it and its
/// sources are dropped.
pub struct PeerClient {
    pub(crate) context: Arc<LinkContext>,
    lanes: Vec<Lane>,
    get_worker_index: fn() -> usize,
}

/// One worker's links. Aligned so that two workers' lanes share no cache line.
#[repr(align(128))]
struct Lane {
    runtime: Handle,
    /// By the peer's index.
    links: RwLock<Vec<Arc<Link>>>,
    timer: Arc<SharedTimer>,
    tasks: Mutex<JoinSet<()>>,
}

impl Lane {
    fn new(runtime: Handle) -> Self {
        let timer = Arc::<SharedTimer>::default();
        let running_timer = timer.clone();
        let mut tasks = JoinSet::new();
        tasks.spawn_on(async move { match running_timer.run().await {} }, &runtime);
        Self { runtime, links: RwLock::default(), timer, tasks: tasks.into() }
    }
}

impl PeerClient {
    /// Creates the client of a compute that follows `log`. It asks no peer until a
    /// [`PeerServer`](crate::PeerServer) has been created for it.
    pub fn new(
        network: Arc<dyn PeerNetwork>,
        log: Arc<dyn LogService>,
        workers: WorkerSet,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: Arc::new(LinkContext::new(network, log)),
            lanes: workers.runtimes.into_iter().map(Lane::new).collect(),
            get_worker_index: workers.get_current_index,
        })
    }

    /// Returns the sources for the compute's cache, in order.
    pub fn create_sources(self: &Arc<Self>) -> [Arc<dyn CopySource>; 2] {
        [Target::Owner, Target::PreviousOwner]
            .map(|target| Arc::new(PeerSource { client: self.clone(), target }) as _)
    }

    /// Adds the client's measurements.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        self.context.counters.collect_metrics(registry);
        let mut is_bypassed = Vec::new();
        for lane in &self.lanes {
            let links = lane.links.read();
            is_bypassed.resize(is_bypassed.len().max(links.len()), false);
            for (is_bypassed, link) in is_bypassed.iter_mut().zip(links.iter()) {
                *is_bypassed |= link.get_availability() != Availability::AllPages;
            }
        }
        let bypassed_count = is_bypassed.into_iter().filter(|&is_bypassed| is_bypassed).count();
        registry.add_gauge(
            "peer_bypassed_replicas",
            "Replicas that are not asked for all of their pages.",
            bypassed_count,
        );
    }

    pub(crate) fn set_cache(&self, cache: &Arc<Cache>) {
        self.context.cache.get_or_init(|| Arc::downgrade(cache));
    }

    /// Returns the calling worker's link to a peer.
    fn get_link(&self, peer_index: usize) -> MappedRwLockReadGuard<'_, Link> {
        let lane = &self.lanes[(self.get_worker_index)() % self.lanes.len()];
        loop {
            let links = lane.links.read();
            if peer_index < links.len() {
                return RwLockReadGuard::map(links, |links| &*links[peer_index]);
            }
            drop(links);
            let mut links = lane.links.write();
            for index in links.len()..=peer_index {
                let link = Arc::new(Link::new());
                let task = run_link(link.clone(), self.context.clone(), lane.timer.clone(), index);
                lane.tasks.lock().spawn_on(task, &lane.runtime);
                links.push(link);
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    Owner,
    PreviousOwner,
}

struct PeerSource {
    client: Arc<PeerClient>,
    target: Target,
}

impl PeerSource {
    fn find_link(&self, page: PageId) -> Option<MappedRwLockReadGuard<'_, Link>> {
        let context = &self.client.context;
        context.cache.get()?;
        let peer_index = match self.target {
            Target::Owner
                if context.availability_counts.is_only_sampling() && !is_sampled(page) =>
            {
                None
            }
            Target::Owner => context.network.find_owner(page),
            Target::PreviousOwner => context.network.find_previous_owner(page),
        };
        Some(self.client.get_link(peer_index?))
    }
}

impl Source<PageRequest, Option<PageCopy>> for PeerSource {
    fn start_request(&self, request: PageRequest, sink: Arc<dyn Sink<Option<PageCopy>>>, tag: u64) {
        let read = Read::new(request, self.target == Target::Owner, sink, tag);
        let unsent_read = match self.find_link(request.page) {
            Some(link) => link.add_read(read).err(),
            None => Some(read),
        };
        if let Some(Read { sink, .. }) = unsent_read {
            sink.complete_requests(&mut [(tag, Ok(None))].into_iter());
        }
    }
}

impl CopySource for PeerSource {
    fn get_name(&self) -> &'static str {
        match self.target {
            Target::Owner => OWNER_SOURCE_NAME,
            Target::PreviousOwner => PREVIOUS_OWNER_SOURCE_NAME,
        }
    }

    fn get_timeout(&self) -> Duration {
        SOURCE_TIMEOUT
    }

    fn keeps_page(&self, page: PageId) -> bool {
        if self.target != Target::Owner {
            return false;
        }
        // A short interruption must not let a peer's pages displace this replica's own.
        let availability = self.find_link(page).map(|link| link.get_availability());
        !matches!(availability, None | Some(Availability::SampledPages | Availability::Distant))
    }

    fn may_contain(&self, page: PageId) -> bool {
        let context = &self.client.context;
        let counter = match self.find_link(page).map(|link| link.get_availability()) {
            None => return false,
            Some(_)
                if self.target == Target::Owner
                    && context.network.prefers_fetches()
                    && context.network.can_fetch_page(page) =>
            {
                Counter::BackloggedBypasses
            }
            Some(Availability::AllPages) => return true,
            Some(Availability::SampledPages) => return is_sampled(page),
            Some(Availability::Silent) => Counter::SilentBypasses,
            Some(Availability::Failing) => Counter::FailingBypasses,
            Some(Availability::Backlogged) => Counter::BackloggedBypasses,
            Some(Availability::Distant) => Counter::DistantBypasses,
        };
        context.counters.increment(counter);
        false
    }
}
