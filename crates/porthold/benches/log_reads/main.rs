//! Measures the log's per-page reads after a mass restart under natural lag.
//!
//! `cargo bench --bench log_reads`. It writes the lag as `payments` commits, and keeps committing.
//! After a period without reads, it replays the misses of cold replicas against empty result caches.
//! Every answer is checked.

mod load;
mod model;

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use clap::builder::RangedU64ValueParser;
use futures::stream::{self, StreamExt, TryStreamExt};
use porthold_client::LogClient;
use porthold_cluster::{Cluster, Fault, FaultAction, Filler, StartOptions};
use porthold_config::{ClusterSpec, LOG_NODE_COUNT, Role};
use porthold_core::{LogService, LogWriter, list_process_cpus, set_thread_cpus};
use porthold_net::Transport;
use tokio::task::LocalSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::load::{Results, TICKS_PER_SECOND, run_appends, run_reads};
use self::model::Model;

/// As in a replica.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The time in which the replicas connect.
const START_DELAY: Duration = Duration::from_secs(1);
const SET_UP_TIMEOUT: Duration = Duration::from_secs(120);
const LAG_BATCH_COMMITS: usize = 2000;
const LAG_BATCHES_IN_FLIGHT: usize = 32;
const COUNTER_NAMES: [&str; 4] = [
    "cpu_seconds_total",
    "log_page_reads_frames_total",
    "log_result_cache_misses_total",
    "log_page_reads_blocking_total",
];

fn parse_at_least(minimum: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(minimum..)
}

#[derive(Parser)]
struct Arguments {
    /// The executable of the nodes
    #[arg(long, default_value = env!("CARGO_BIN_EXE_porthold"))]
    executable: PathBuf,
    /// The cores of each log node. One more appends, and the others send the reads
    #[arg(long, default_value_t = 6, value_parser = parse_at_least(1))]
    node_cores: usize,
    /// How many replicas restart
    #[arg(long, default_value_t = 200, value_parser = parse_at_least(1))]
    replicas: usize,
    /// Of all replicas, rounded down to thousands
    #[arg(long, default_value_t = 500_000, value_parser = parse_at_least(1000))]
    reads_per_second: usize,
    /// Rounded down to thousands
    #[arg(long, default_value_t = 30_000, value_parser = parse_at_least(1000))]
    commits_per_second: usize,
    /// How far the page service is behind
    #[arg(long, default_value = "2GiB")]
    lag: ByteSize,
    /// The length of the period without reads, and of the one with them
    #[arg(long, default_value_t = 10, value_parser = parse_at_least(1))]
    seconds: usize,
    /// Seeds the commits and the misses
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

fn run_on_cpu<T>(cpu: usize, task: impl Future<Output = Result<T>>) -> Result<T> {
    set_thread_cpus(&[cpu])?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, task)
}

async fn sum_log_metrics<const COUNT: usize>(
    cluster: &Cluster,
    names: [&str; COUNT],
) -> [f64; COUNT] {
    let mut nodes = cluster.get_status().await;
    nodes.retain(|node| node.role == Role::Log);
    names.map(|name| nodes.iter().filter_map(|node| node.metrics.get(name)).sum())
}

/// Stops the page nodes, writes `lag`, and waits until every log node has indexed it.
async fn write_lag(
    cluster: &Cluster,
    writer: &dyn LogWriter,
    model: &mut Model,
    lag: ByteSize,
) -> Result<()> {
    let (action, nodes) = (FaultAction::Kill, vec!["page-*".into()]);
    let fault = Fault { action, nodes, is_cold: false, is_forced: false, bytes: None };
    cluster.apply_fault(&fault, &mut Filler::new(0, cluster.config().page_count), |_| {}).await?;
    let end_lsn = model.end_lsn.0 + lag.as_u64();
    let batches = std::iter::from_fn(|| {
        (model.end_lsn.0 <= end_lsn).then(|| model.create_batch(LAG_BATCH_COMMITS))
    });
    stream::iter(batches)
        .map(|batch| writer.append(batch))
        .buffered(LAG_BATCHES_IN_FLIGHT)
        .try_collect::<()>()
        .await?;
    let expected_sum = [(model.end_lsn.0 * u64::from(LOG_NODE_COUNT)) as f64];
    let deadline = Instant::now() + SET_UP_TIMEOUT;
    while sum_log_metrics(cluster, ["log_indexed_lsn"]).await != expected_sum {
        ensure!(Instant::now() < deadline, "the log has not indexed lsn={}", model.end_lsn);
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

async fn measure_cluster(cluster: &Cluster, arguments: &Arguments, cpus: &[usize]) -> Result<()> {
    let Arguments { replicas, seconds, commits_per_second, .. } = *arguments;
    let log = LogClient::new(cluster.config(), Transport::default(), "writer")?;
    let deadline = Instant::now() + SET_UP_TIMEOUT;
    let epoch = log.read_status(deadline).await?.epoch;
    let writer = log.open_writer(epoch, Default::default(), deadline).await?;
    let after_lsn = writer.start_lsn();
    let mut model = Model::new(arguments.seed, after_lsn);
    let start = Instant::now();
    write_lag(cluster, &*writer, &mut model, arguments.lag).await?;
    let [entry_count, index_bytes] =
        sum_log_metrics(cluster, ["log_entries_total", "log_index_bytes"])
            .await
            .map(|sum| sum as u64 / u64::from(LOG_NODE_COUNT));
    println!(
        "Wrote the lag in {:.0?}: entry_count={entry_count} index_bytes={index_bytes}",
        start.elapsed()
    );

    let (tick_count, reads_per_tick) =
        (seconds * TICKS_PER_SECOND, arguments.reads_per_second / TICKS_PER_SECOND);
    let generate_load = move || {
        let misses = model.list_misses(replicas, commits_per_second, tick_count * reads_per_tick);
        let page_count = HashSet::<_>::from_iter(misses.iter().map(|miss| miss.page)).len();
        println!("The replicas make {} reads of {page_count} pages", misses.len());
        let create_batch = |_| model.create_batch(commits_per_second / TICKS_PER_SECOND);
        (&*misses.leak(), Vec::from_iter((0..2 * tick_count).map(create_batch)))
    };
    let (misses, batches) = tokio::task::spawn_blocking(generate_load).await?;
    let start = Instant::now() + START_DELAY;
    let read_start = start + Duration::from_secs(seconds as u64);
    let readers = Vec::from_iter(cpus.iter().enumerate().map(|(index, &cpu)| {
        let indexes = replicas * index / cpus.len()..replicas * (index + 1) / cpus.len();
        let (config, ticks) = (cluster.config(), misses.chunks(reads_per_tick));
        std::thread::spawn(move || {
            run_on_cpu(cpu, run_reads(config, indexes, after_lsn, ticks, read_start))
        })
    }));
    let sample_counters = |second| async move {
        sleep_until(start + Duration::from_secs(second as u64)).await;
        if second == seconds {
            println!("The reads start");
        }
        sum_log_metrics(cluster, COUNTER_NAMES).await
    };
    let samples = stream::iter(0..=2 * seconds).then(sample_counters).collect::<Vec<_>>();
    let (appends, samples) = tokio::join!(run_appends(&*writer, batches, start), samples);
    let reads = readers.into_iter().map(|reader| reader.join().expect("a reader panicked"));
    print_report(&appends?, &reads.collect::<Result<Vec<_>>>()?, &samples)
}

/// `reads` has the seconds of each thread, which are the second half of those of `appends`.
fn print_report(appends: &[Results], reads: &[Vec<Results>], samples: &[[f64; 4]]) -> Result<()> {
    let seconds = appends.len() / 2;
    println!("Rates are per second, and latencies in ms");
    println!(
        " seconds verified failed read_p50 read_p99 commit_p50 commit_p99 log_cores  frames uncached blocking"
    );
    let single_seconds = (seconds..2 * seconds).map(|second| second..second + 1);
    for period in single_seconds.chain([0..seconds, seconds..2 * seconds]) {
        let read_period = period.start.saturating_sub(seconds)..period.end - seconds;
        let read = Results::merge(reads.iter().flat_map(|thread| &thread[read_period.clone()]));
        let append = Results::merge(&appends[period.clone()]);
        let [read_p50, read_p99] = [50, 99]
            .map(|rank| if read_period.is_empty() { 0.0 } else { read.get_percentile_ms(rank) });
        let [commit_p50, commit_p99] = [50, 99].map(|rank| append.get_percentile_ms(rank));
        let [cores, frames, uncached, blocking] = std::array::from_fn(|index| {
            (samples[period.end][index] - samples[period.start][index]) / period.len() as f64
        });
        let verified = read.latencies.len() / period.len();
        let failed = read.failed_count.div_ceil(period.len());
        println!(
            "{:>8} {verified:8} {failed:6} {read_p50:8.2} {read_p99:8.2} {commit_p50:10.2} \
             {commit_p99:10.2} {cores:9.2} {frames:7.0} {uncached:8.0} {blocking:8.0}",
            format!("{period:?}")
        );
        ensure!(read.wrong_count == 0, "wrong_count={}", read.wrong_count);
    }
    if let Some(error) =
        reads.iter().flatten().chain(appends).find_map(|results| results.last_error.as_ref())
    {
        println!("One of the failures: {error}");
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (cpus, log_core_count) =
        (list_process_cpus()?, LOG_NODE_COUNT as usize * arguments.node_cores);
    let Some((log_cpus, [main_cpu, read_cpus @ ..])) =
        cpus.split_at_checked(log_core_count).filter(|(_, others)| others.len() >= 2)
    else {
        anyhow::bail!("core_count={} is below {}", cpus.len(), log_core_count + 2);
    };
    let mut spec = ClusterSpec { has_primary: false, replica_count: 0, ..ClusterSpec::default() };
    let sets = log_cpus.chunks(arguments.node_cores).enumerate();
    spec.cpu_sets.extend(sets.map(|(index, set)| (format!("log-{index}"), set.to_vec())));
    spec.cpu_sets.push(("*".into(), read_cpus.to_vec()));
    let directory = tempfile::tempdir()?;
    let cluster = Cluster::create_local(directory.path().join("cluster"), &spec)?;
    run_on_cpu(*main_cpu, async {
        let executable = arguments.executable.clone();
        let running = cluster.start(StartOptions { executable, is_temporary: true }).await?;
        let outcome = measure_cluster(&cluster, &arguments, read_cpus).await;
        running.stop().await?;
        outcome
    })
}
