//! One incarnation of a node: its process, its engine and its links.

use std::sync::Arc;

use parking_lot::Mutex;
use porthold_cache::{CacheBuilder, CacheServices};
use porthold_compute::Compute;
use porthold_core::metrics::Registry;
use porthold_core::{Epoch, LogIndex, LogService, PatchRedo, WallClock};
use porthold_ssd::SsdTier;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;

use crate::context::{Coverage, trace};
use crate::copy_sources::{CacheTiers, start_ssd_tier};
use crate::counting_redo::{COUNTING_PAGE_SIZE, CountingPages, CountingRedo};
use crate::engine::{Endpoint, Engine, replay_slowly};
use crate::network::{Link, LinkConditions};
use crate::parameters::draw_cache_config;
use crate::process::Process;
use crate::remote_log::{RemoteLog, WriterSlot};
use crate::remote_pages::RemotePages;
use crate::remote_peers::PeerPort;
use crate::remote_relays::RelayPort;
use crate::world::{World, format_node_name};

pub(crate) struct Node {
    /// Declared first, so that a crash drops the tasks before anything can wake them.
    pub process: Process,
    pub engine: Arc<Engine>,
    /// The history in which the node started.
    pub world: Arc<World>,
    pub log_link: Arc<Link>,
    pub page_link: Arc<Link>,
    /// Carries peer reads too.
    pub relay_link: Arc<Link>,
    relay_port: Option<Arc<RelayPort>>,
    peer_port: Option<Arc<PeerPort>>,
    ssd: Option<Arc<SsdTier>>,
    pub is_paused: bool,
    writer_slot: WriterSlot,
}

impl Node {
    /// Starts a process and publishes its endpoint. Only shared memory survives from the last one.
    pub fn start(
        world: &Arc<World>,
        node_index: usize,
        services: &Handle,
        conditions: LinkConditions,
    ) -> Self {
        let (context, node_name) = (&world.context, format_node_name(node_index));
        let [log_link, page_link, relay_link] = [(); 3].map(|()| {
            Arc::new(Link {
                context: context.clone(),
                node_name: node_name.clone(),
                services: services.clone(),
                conditions: Mutex::new(conditions),
            })
        });
        let writer_slot = WriterSlot::default();
        let log = RemoteLog {
            status_epoch: Arc::default(),
            link: log_link.clone(),
            log: world.log.clone(),
            writer_slot: writer_slot.clone(),
        };
        let process = Process::new(context.now());
        let runtime = process.handle().clone();
        let _guard = runtime.enter();
        let pages = RemotePages::connect(page_link.clone(), world.page_copies.clone());
        let page_drivers = pages.drivers.iter().map(Arc::downgrade).collect();
        let shared_memory =
            world.shared_memory.as_ref().map(|files| files.prepare_file(context, &node_name));
        let is_compute = node_index < world.parameters.compute_count;
        let crashed = Arc::new(SetOnce::new());
        let relay_port = (is_compute && world.parameters.has_relays).then(|| {
            RelayPort::open(world, node_index, log.clone(), relay_link.clone(), crashed.clone())
        });
        let peer_port = (is_compute && world.parameters.has_peers()).then(|| {
            PeerPort::open(world, node_index, log.clone(), relay_link.clone(), crashed.clone())
        });
        let counts_records = !is_compute && !world.parameters.log_options.folds_page_changes;
        let mut tiers = CacheTiers::draw(world, counts_records);
        let ssd = (world.parameters.has_ssd)
            .then(|| start_ssd_tier(world, node_index, log.clone(), counts_records));
        if let Some(ssd) = &ssd {
            tiers.sources.insert(0, ssd.clone());
            tiers.observers.push(ssd.clone());
        }
        let engine = Arc::new(if is_compute {
            let mut config = world.parameters.draw_compute_config(context, node_index);
            config.copy_sources = tiers.sources;
            if let Some(port) = &peer_port {
                // First, because the other sources answer most misses.
                config.copy_sources.splice(..0, port.create_sources());
            }
            config.cache_observers = tiers.observers;
            trace!(context, "{node_name} starts with {config:?}");
            config.cache.shared_memory = shared_memory;
            let context = context.clone();
            config.wall_clock = WallClock::from_fn(move || context.get_unix_ms(node_index));
            let (log, pages) = (Arc::new(log), Arc::new(pages));
            let compute = match &relay_port {
                Some(port) => Compute::start_with_feed(config, log, port.relay.clone(), pages),
                None => Compute::start(config, log, pages),
            };
            let compute = compute.expect("valid config");
            if let Some(port) = &peer_port {
                port.serve_compute(compute.clone());
            }
            Engine::Compute(compute)
        } else {
            let (mut config, status) = (draw_cache_config(context), world.log.get_status());
            trace!(context, "{node_name} starts at lsn={} with {config:?}", status.end_lsn);
            config.shared_memory = shared_memory;
            let index = context.draw_bool(0.85).then(|| Arc::new(log.clone()) as Arc<dyn LogIndex>);
            // Only idempotent records can be folded.
            let services = if world.parameters.log_options.folds_page_changes {
                CacheServices { pages: Arc::new(pages), log: index, redo: Arc::new(PatchRedo) }
            } else {
                config.page_size = COUNTING_PAGE_SIZE;
                config.capacity_bytes *= 2;
                let pages = Arc::new(CountingPages { pages, log: world.log.clone() });
                CacheServices { pages, log: index, redo: Arc::new(CountingRedo) }
            };
            let mut builder = CacheBuilder::new(config, services);
            for source in tiers.sources {
                builder = builder.add_copy_source(source);
            }
            for observer in tiers.observers {
                builder = builder.add_observer(observer);
            }
            let (cache, mut writer) = builder.build(status.end_lsn).expect("valid config");
            writer.set_lineage(world.log.get_lineage());
            writer.set_horizon(status.retention.horizon);
            tokio::spawn(replay_slowly(writer, log, world.parameters.skip_probability));
            Engine::Cache(cache)
        });
        let endpoint = Endpoint {
            node_index,
            runtime: runtime.clone(),
            engine: Arc::downgrade(&engine),
            page_drivers,
            crashed,
        };
        world.endpoints.lock()[node_index] = Some(endpoint);
        let world = world.clone();
        Self {
            process,
            engine,
            world,
            log_link,
            page_link,
            relay_link,
            relay_port,
            peer_port,
            ssd,
            is_paused: false,
            writer_slot,
        }
    }

    /// Returns whether the log now receives heartbeats from this node's writer of `epoch`.
    pub fn is_heartbeating(&self, epoch: Epoch) -> bool {
        let is_open = self.writer_slot.lock().upgrade().is_some_and(|open| *open == epoch);
        is_open && !self.is_paused && !self.log_link.get_conditions().drops_requests
    }

    /// Adds the engine's counters to `coverage`.
    pub fn collect_coverage(&self, coverage: &mut Coverage) {
        let _guard = self.process.handle().enter();
        let mut metrics = Registry::new();
        self.engine.collect_metrics(&mut metrics);
        self.relay_port.iter().for_each(|port| port.relay.collect_metrics(&mut metrics));
        self.peer_port.iter().for_each(|port| port.get_server().collect_metrics(&mut metrics));
        self.ssd.iter().for_each(|ssd| ssd.collect_metrics(&mut metrics));
        let is_counter = |name: &str| {
            name.ends_with("_total")
                || name.contains("source=\"faulty\"")
                || name.contains("source=\"peer\"")
                    && !name.contains("invalid")
                    && !name.contains("old")
                || name.contains("source=\"previous_owner\",outcome=\"used\"")
                || name.contains("source=\"ssd\",outcome=\"used\"")
                || name.contains("source=\"observed\",outcome=\"used\"")
        };
        for (name, value) in metrics.to_values().into_iter().filter(|(name, _)| is_counter(name)) {
            *coverage.entry(name).or_default() += value as u64;
        }
    }
}
