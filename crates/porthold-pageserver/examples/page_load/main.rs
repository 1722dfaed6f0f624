//! Measures the page service alone: catch-up, fetches under steady ingest, and restart.
//!
//! Each node and the client has a runtime of its own in this process. Load is open loop, and each
//! image's LSN and written bytes are checked. CPU time is read from `/proc`.

mod log;

use std::fs;
use std::mem::replace;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use clap::Parser;
use futures::stream::{FuturesUnordered, StreamExt};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use porthold_client::PageClient;
use porthold_config::{ClusterConfig, ClusterSpec, DelayRange, Role};
use porthold_core::metrics::Registry;
use porthold_core::{DatabaseId, Lsn, PageRequest, PageService, Priority};
use porthold_net::Transport;
use porthold_pageserver::start_node_with_log;
use porthold_protocol::NodeState;
use porthold_server::{Node, NodeContext};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::{Builder, Runtime};

use crate::log::{FILL_SEED, GeneratedLog, HOT_PAGE, RECORD_BYTES, check_image, locate_change};

const COMMITS_PER_SECOND: u64 = 30_000;
/// Fetches start in bursts, as they do from one pass of a compute's event loop.
const MEAN_BURST_INTERVAL: Duration = Duration::from_micros(100);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    shards: u32,
    /// The log that the nodes ingest at full speed first.
    #[arg(long, default_value_t = 256)]
    backlog_mib: u64,
    /// Fetches a second. Each value is one phase.
    #[arg(long, value_delimiter = ',', default_value = "50000")]
    rates: Vec<u64>,
    #[arg(long, default_value_t = 5)]
    phase_seconds: u64,
    #[arg(long, num_args = 2, default_values_t = [1000, 5000])]
    delay_micros: Vec<u64>,
    #[arg(long, default_value_t = 1)]
    client_threads: usize,
    /// The capacity of the whole service, in fetches a second.
    #[arg(long)]
    rate_limit: Option<u64>,
    /// Stalls the connections of page-0 for the second half of each phase.
    #[arg(long)]
    isolate: bool,
}

struct Process {
    node: Arc<dyn Node>,
    transport: Transport,
    _runtime: Runtime,
}

fn build_runtime(name: &str, thread_count: usize) -> Runtime {
    Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .enable_all()
        .build()
        .unwrap()
}

fn start_process(
    cluster: &Arc<ClusterConfig>,
    index: usize,
    directory: &Path,
    log: &Arc<GeneratedLog>,
) -> Process {
    let node = cluster.list_nodes(Role::Page).nth(index).unwrap().clone();
    let (runtime, transport) = (build_runtime("node", 2), Transport::default());
    let listener = TcpListener::bind(&node.address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let data_directory = directory.join(&node.name);
    fs::create_dir_all(&data_directory).unwrap();
    let context = NodeContext {
        shared_memory_path: None,
        cluster: cluster.clone(),
        node,
        data_directory,
        create: false,
        transport: transport.clone(),
        listener,
    };
    let node = runtime.block_on(start_node_with_log(context, log.clone())).unwrap();
    while node.get_status().state != NodeState::Running {
        sleep(Duration::from_millis(1));
    }
    Process { node, transport, _runtime: runtime }
}

/// Returns the CPU seconds used by the live threads called `name`.
fn read_cpu_seconds(name: &str) -> f64 {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let nanos = threads.filter_map(|thread| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|actual| actual.trim() == name)?;
        read("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    });
    nanos.sum::<f64>() / 1e9
}

struct Load {
    runtime: Runtime,
    client: Arc<PageClient>,
    log: Arc<GeneratedLog>,
}

impl Load {
    /// Sends `rate` fetches a second at the nodes' applied LSN while `advance` returns true.
    fn run_phase(&self, rate: u64, mut advance: impl FnMut(Duration) -> bool) {
        let histograms = Arc::new(Mutex::new([(); 2].map(|()| Histogram::<u64>::new(3).unwrap())));
        let mut random = SmallRng::seed_from_u64(rate);
        let cpu_before = ["client", "node"].map(read_cpu_seconds);
        let (start, mut offset, mut sent_count) = (Instant::now(), Duration::ZERO, 0);
        while advance(offset) {
            offset += random.random_range(Duration::ZERO..2 * MEAN_BURST_INTERVAL);
            let (sent_at, request_lsn) = (start + offset, self.log.get_end_lsn());
            let fetches = FuturesUnordered::new();
            while (sent_count as f64) < rate as f64 * offset.as_secs_f64() {
                sent_count += 1;
                // Half of the pages are written, and one fetch in 100 is of the hot page.
                let change_index = random.random_range(0..=6 * request_lsn.0 / RECORD_BYTES);
                let page =
                    if sent_count % 100 == 0 { HOT_PAGE } else { locate_change(change_index) };
                let (priority, deadline) =
                    (Priority::Demand, (sent_at + Duration::from_secs(1)).into());
                let request = PageRequest {
                    page,
                    request_lsn,
                    not_modified_since: Lsn(0),
                    priority,
                    deadline,
                };
                let (client, histograms) = (self.client.clone(), histograms.clone());
                fetches.push(async move {
                    let outcome = client.get_page(request).await;
                    let micros = sent_at.elapsed().as_micros() as u64;
                    histograms.lock()[usize::from(outcome.is_err())].record(micros).unwrap();
                    outcome.inspect(|image| check_image(image, change_index)).ok();
                });
            }
            while Instant::now() < sent_at {}
            if !fetches.is_empty() {
                self.runtime.spawn(fetches.count());
            }
        }
        while Arc::strong_count(&histograms) > 1 {
            sleep(Duration::from_millis(1));
        }
        let [served, failed] = &*histograms.lock();
        let seconds = offset.as_secs_f64();
        let client_seconds = read_cpu_seconds("client") - cpu_before[0];
        println!(
            "  {seconds:.1} s, served {:.0}/s: p50/p99/p99.9/max {:?} us; failed {}: max {} us; \
             client CPU {:.1} us a fetch; nodes {:.2} cores",
            served.len() as f64 / seconds,
            [0.5, 0.99, 0.999, 1.0].map(|quantile| served.value_at_quantile(quantile)),
            failed.len(),
            failed.max(),
            1e6 * client_seconds / (served.len() + failed.len()) as f64,
            (read_cpu_seconds("node") - cpu_before[1]) / seconds,
        );
    }
}

fn main() {
    let arguments = Arguments::parse();
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(1)
    }));
    let mut spec =
        ClusterSpec { shard_count: arguments.shards, fill_seed: FILL_SEED, ..Default::default() };
    let delay = |index: usize| Duration::from_micros(arguments.delay_micros[index]);
    spec.injection.fetch_delay = DelayRange(delay(0), delay(1));
    spec.injection.fetch_rate_limit = arguments.rate_limit;
    let mut listeners = Vec::new();
    let mut assign_address = || {
        let listener = listeners.push_mut(TcpListener::bind("127.0.0.1:0").unwrap());
        listener.local_addr().unwrap().to_string()
    };
    let cluster = spec.build_config(DatabaseId(1), |_, _| Ok([assign_address(), assign_address()]));
    let cluster = Arc::new(cluster.unwrap());
    drop(listeners);

    let backlog_count = (arguments.backlog_mib << 20) / RECORD_BYTES;
    let phase_count = COMMITS_PER_SECOND * arguments.phase_seconds;
    let log = GeneratedLog::new(backlog_count + phase_count * arguments.rates.len() as u64);
    let directory = tempfile::tempdir().unwrap();
    let start_node = |index| start_process(&cluster, index, directory.path(), &log);
    let mut processes: Vec<_> = (0..2 * arguments.shards as usize).map(start_node).collect();
    let runtime = build_runtime("client", arguments.client_threads);
    let client =
        runtime.block_on(async { PageClient::new(cluster.clone(), Transport::default(), "load") });
    let load = Load { runtime, client: Arc::new(client.unwrap()), log: log.clone() };
    while load.client.get_durable_lsn().is_none() {
        sleep(Duration::from_millis(1));
    }

    println!("catching up on {} changes, with 20000 fetches/s", 4 * backlog_count);
    log.commit_count.send_replace(backlog_count);
    load.run_phase(20_000, |_| load.client.get_applied_lsn(HOT_PAGE) < Some(log.get_end_lsn()));
    for &rate in &arguments.rates {
        println!("{COMMITS_PER_SECOND} commits/s, with {rate} fetches/s");
        let first_count = *log.commit_count.borrow();
        load.run_phase(rate, |elapsed| {
            let count = phase_count.min((elapsed.as_secs_f64() * COMMITS_PER_SECOND as f64) as u64);
            // The log delivers a batch each millisecond.
            let count = count - count % (COMMITS_PER_SECOND / 1000);
            log.commit_count.send_if_modified(|old| replace(old, first_count + count) != *old);
            let is_isolated = arguments.isolate && (phase_count / 2..phase_count).contains(&count);
            if processes[0].transport.is_isolated() != is_isolated {
                processes[0].transport.set_isolated(is_isolated);
            }
            count < phase_count
        });
    }
    let mut client_metrics = Registry::new();
    load.client.collect_metrics(&mut client_metrics);
    let client_metrics = client_metrics.to_values();
    println!(
        "client: {client_metrics:?}\npage-0: {:?}",
        processes[0].node.gather_metrics().to_values()
    );

    drop(processes.remove(0));
    let start = Instant::now();
    processes.push(start_node(0));
    println!("page-0 restarted after a crash and caught up in {:.0?}", start.elapsed());
}
