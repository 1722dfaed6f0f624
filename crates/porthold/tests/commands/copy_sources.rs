//! Copy sources and observers of an embedded compute and of a compute node, against a real cluster.

use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use porthold_cache::Cache;
use porthold_config::{NodeConfig, Role};
use porthold_core::metrics::Registry;
use porthold_core::{PageRequest, Sink, Source};
use porthold_embed::{
    CacheEvent, CacheObserver, ClusterHandle, ComputeConfig, CopySource, Deadline, ImageOrigin,
    OpenMode, Operation, PageCopy, PageId, Position, ReadOptions, Transaction,
};
use porthold_net::{Credentials, Transport};
use porthold_server::NodeContext;

use crate::fixture::{Workspace, call, parse_slice, retry_until_ok};

const PAGE: PageId = PageId(7);
const TIMEOUT: Duration = Duration::from_secs(90);

/// Takes its copies from another cache, and records the origin of each page that its own cache loads.
struct PeerTier {
    peer: Cache,
    origins: Mutex<Vec<ImageOrigin>>,
}

impl PeerTier {
    fn new(peer: &Cache) -> Arc<Self> {
        Arc::new(Self { peer: peer.clone(), origins: Mutex::default() })
    }

    fn attach(self: &Arc<Self>, config: &mut ComputeConfig) {
        config.copy_sources.push(self.clone());
        config.cache_observers.push(self.clone());
    }

    fn assert_served_one_miss(&self, metrics: &Registry) {
        assert_eq!(*self.origins.lock().unwrap(), [ImageOrigin::CopySource("other_cache")]);
        assert_eq!(metrics[r#"cache_copy_reads_total{source="other_cache",outcome="used"}"#], 1.0);
        assert_eq!(metrics["cache_fetches_total"], 0.0);
    }
}

impl Source<PageRequest, Option<PageCopy>> for PeerTier {
    fn start_request(&self, request: PageRequest, sink: Arc<dyn Sink<Option<PageCopy>>>, tag: u64) {
        let image = self.peer.peek_page(request.page, request.request_lsn);
        let copy = image.map(|image| PageCopy { image, later_changes: None });
        sink.complete_requests(&mut [(tag, Ok(copy))].into_iter());
    }
}

impl CopySource for PeerTier {
    fn get_name(&self) -> &'static str {
        "other_cache"
    }

    fn get_timeout(&self) -> Duration {
        TIMEOUT
    }

    fn may_contain(&self, _page: PageId) -> bool {
        true
    }
}

impl CacheObserver for PeerTier {
    fn handle_event(&self, event: CacheEvent<'_>) {
        if let CacheEvent::Loaded(page) = event {
            self.origins.lock().unwrap().push(page.origin);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn embedded_compute_and_compute_node_take_a_page_from_another_cache() {
    let workspace = Workspace::new();
    workspace.run("up --detach --cache-size 8MiB --replicas 0 --no-primary");
    let load_cluster = || {
        let mut cluster = ClusterHandle::load(workspace.locate("porthold-data")).unwrap();
        cluster.timeout = TIMEOUT;
        cluster
    };
    let deadline = Deadline::now() + TIMEOUT;
    let options = ReadOptions::new(deadline);
    let primary = load_cluster().open(OpenMode::Primary).await.unwrap();
    let deposit = Operation::Add { page: PAGE, offset: 0, delta: 25 };
    let lsn = primary.commit(Transaction::new("deposit", vec![deposit]), deadline).await.unwrap();
    primary.cache().snapshot().read_page(PAGE, options).await.unwrap();

    let tier = PeerTier::new(primary.cache());
    let mut cluster = load_cluster();
    tier.attach(&mut cluster.config);
    let replica = cluster.open(OpenMode::Replica).await.unwrap();
    let snapshot = replica.snapshot(Position::Min(lsn), deadline).await.unwrap();
    assert_eq!(snapshot.read_page(PAGE, options).await.unwrap()[..8], 25_i64.to_le_bytes());
    let mut metrics = Registry::new();
    replica.collect_metrics(&mut metrics);
    tier.assert_served_one_miss(&metrics);

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut config = load_cluster().cluster().clone();
    config.settings.prewarm = false;
    let node = NodeConfig {
        name: "replica".into(),
        role: Role::Replica,
        address: address.clone(),
        ..config.nodes[0].clone()
    };
    let context = NodeContext {
        cluster: Arc::new(config),
        node,
        data_directory: workspace.locate(""),
        shared_memory_path: None,
        create: false,
        transport: Transport::default(),
        listener,
    };
    let tier = PeerTier::new(primary.cache());
    let node = porthold_compute_node::start_node_with(context, |config| tier.attach(config))
        .await
        .unwrap();
    let read_page = || call(&address, &Credentials::default(), "PAGE.READ FORMAT I64 7 0 8");
    let reply = tokio::task::block_in_place(|| retry_until_ok(read_page));
    assert_eq!(parse_slice(&reply), 25);
    tier.assert_served_one_miss(&node.gather_metrics());
}
