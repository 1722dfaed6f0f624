//! Measures the log service of a running cluster that has no primary. It writes random commits.
//!
//! ```text
//! log_load CLUSTER_FILE steady SECONDS COMMITS_PER_SECOND SUBSCRIBERS STATUS_READERS
//! log_load CLUSTER_FILE fill MEBIBYTES
//! log_load CLUSTER_FILE read PAGE_READS_PER_SECOND
//! ```

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, FuturesOrdered, StreamExt, TryStreamExt};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use porthold_client::LogClient;
use porthold_config::ClusterConfig;
use porthold_core::metrics::Registry;
use porthold_core::{
    CommitId, Deadline, LogBatch, LogIndex, LogService, LogWriter, Lsn, PageChangesRequest, PageId,
    Patch, Priority, Result, encode_commit,
};
use porthold_net::Transport;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

const PAGE_COUNT: u64 = 390_000_000;
/// Every commit changes this page, so it has millions of changes.
const HOT_PAGE: PageId = PageId(PAGE_COUNT - 1);
const WARMUP: Duration = Duration::from_secs(1);

type Cluster = Arc<ClusterConfig>;

#[derive(Clone)]
struct Latencies(Arc<Mutex<Histogram<u64>>>, Instant);

impl Latencies {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Histogram::new(2).unwrap())), Instant::now() + WARMUP)
    }

    fn record_since(&self, start: Instant) {
        if start >= self.1 {
            *self.0.lock() += start.elapsed().as_micros() as u64;
        }
    }

    fn print_summary(&self, name: &str) {
        let histogram = self.0.lock();
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|q| histogram.value_at_quantile(q));
        println!("{name}: count={} p50={p50} p99={p99} p999={p999} max={max} us", histogram.len());
    }
}

fn create_deadline() -> Deadline {
    Instant::now() + Duration::from_secs(60)
}

fn connect(cluster: &Cluster, index: u64) -> Result<LogClient> {
    LogClient::new(cluster.clone(), Transport::default(), &format!("load-{index}"))
}

async fn open_writer(log: &LogClient) -> Result<Box<dyn LogWriter>> {
    let epoch = log.read_status(create_deadline()).await?.epoch;
    log.open_writer(epoch, Default::default(), create_deadline()).await
}

/// Encodes `count` commits of 353 bytes at `end_lsn`, and advances it.
fn create_batch(random: &mut SmallRng, end_lsn: &mut Lsn, count: u64) -> LogBatch {
    let (mut patch, mut bytes) = (Patch::default(), Vec::with_capacity(count as usize * 360));
    patch.write(8128, &random.random::<[u8; 64]>());
    for _ in 0..count {
        let pages = [(); 3].map(|()| PageId(random.random_range(0..HOT_PAGE.0)));
        let pages = pages.into_iter().chain([HOT_PAGE]).map(|page| (page, patch.view()));
        encode_commit(&mut bytes, CommitId(random.random()), 0, &[], pages);
    }
    let batch = LogBatch { start_lsn: *end_lsn, bytes: bytes.into() };
    *end_lsn = batch.end_lsn();
    batch
}

/// Calls `step` about every 100 us for `seconds`, with the number of operations that are due.
async fn run_open_loop(seconds: u64, rate: u64, mut step: impl FnMut(u64) + Send + 'static) {
    let run = move || {
        let (start, mut done_count) = (Instant::now(), 0);
        while done_count < seconds * rate {
            std::thread::sleep(Duration::from_micros(50));
            let due_count = (start.elapsed().as_secs_f64() * rate as f64) as u64;
            if due_count > done_count {
                step(due_count - std::mem::replace(&mut done_count, due_count));
            }
        }
    };
    tokio::task::spawn_blocking(run).await.unwrap();
}

async fn measure_steady(
    cluster: &Cluster,
    [seconds, rate, subscribers, readers]: [u64; 4],
) -> Result<()> {
    let writer: Arc<dyn LogWriter> = open_writer(&connect(cluster, 0)?).await?.into();
    let [appends, deliveries, statuses] = [(); 3].map(|()| Latencies::new());
    let send_times = Arc::new(Mutex::new(Vec::<(Lsn, Instant)>::new()));
    for index in 0..subscribers {
        let mut batches = connect(cluster, index)?.subscribe(writer.start_lsn());
        let (deliveries, send_times) = (deliveries.clone(), send_times.clone());
        tokio::spawn(async move {
            while let Some(Ok(batch)) = batches.next().await {
                let times = send_times.lock();
                deliveries
                    .record_since(times[times.partition_point(|time| time.0 < batch.start_lsn)].1);
            }
        });
    }
    for index in 0..readers {
        let (log, statuses) = (connect(cluster, index)?, statuses.clone());
        tokio::spawn(async move {
            while let (start, Ok(_)) = (Instant::now(), log.read_status(create_deadline()).await) {
                statuses.record_since(start);
            }
        });
    }
    let (mut random, mut end_lsn) = (SmallRng::from_os_rng(), writer.start_lsn());
    let (latencies, step_writer) = (appends.clone(), writer.clone());
    run_open_loop(seconds, rate, move |count| {
        let (batch, start) = (create_batch(&mut random, &mut end_lsn, count), Instant::now());
        send_times.lock().push((batch.start_lsn, start));
        let (append, latencies) = (step_writer.append(batch), latencies.clone());
        tokio::spawn(async move { append.await.map(|()| latencies.record_since(start)) });
    })
    .await;
    appends.print_summary("append");
    deliveries.print_summary("append to subscriber");
    statuses.print_summary("status");
    Ok(())
}

async fn measure_fill(cluster: &Cluster, mebibytes: u64) -> Result<()> {
    let writer = open_writer(&connect(cluster, 0)?).await?;
    let (mut random, mut end_lsn) = (SmallRng::from_os_rng(), writer.start_lsn());
    let (mut appends, start) = (FuturesOrdered::new(), Instant::now());
    while end_lsn.0 - writer.start_lsn().0 < mebibytes << 20 {
        appends.push_back(writer.append(create_batch(&mut random, &mut end_lsn, 2000)));
        if appends.len() > 32 {
            appends.try_next().await?;
        }
    }
    appends.try_collect::<()>().await?;
    println!("fill: {:.0} MiB/s", mebibytes as f64 / start.elapsed().as_secs_f64());
    Ok(())
}

/// Makes each read of a starting compute over the whole log, which must not be truncated.
async fn measure_reads(cluster: &Cluster, rate: u64) -> Result<()> {
    let log = Arc::new(connect(cluster, 0)?);
    let end_lsn = log.read_status(create_deadline()).await?.end_lsn;
    let (start, ids) = (Instant::now(), log.read_commit_ids(Lsn(0), end_lsn, create_deadline()));
    let count = ids.try_fold(0, async |count, batch| Ok(count + batch.entries.len())).await?;
    println!("commit ids: {count} in {:?}", start.elapsed());

    let (start, mut through_lsn, mut count) = (Instant::now(), end_lsn, 0);
    while through_lsn > Lsn(0) {
        let set = log.read_compact_changed_pages(Lsn(0), through_lsn, create_deadline()).await?;
        (through_lsn, count) = (set.after_lsn, count + set.pages.len());
    }
    let mut metrics = Registry::new();
    log.collect_metrics(&mut metrics);
    let bytes = metrics["log_page_set_bytes_total"];
    println!("page sets: {count} pages, {bytes} bytes in {:?}", start.elapsed());

    let (start, mut batches, mut count) = (Instant::now(), log.subscribe(Lsn(0)), 0);
    while let Some(batch) = batches.try_next().await?.filter(|batch| batch.end_lsn() < end_lsn) {
        count += batch.records().count();
    }
    println!("catch-up: {:.0} commits/s", count as f64 / start.elapsed().as_secs_f64());

    let create_request = move |page, through_lsn| {
        let (after_lsn, priority, deadline) = (Lsn(0), Priority::Demand, create_deadline());
        PageChangesRequest { page, after_lsn, through_lsn, priority, deadline }
    };
    let (start, mut random) = (Instant::now(), SmallRng::from_os_rng());
    let hot_reads = stream::iter(0..1000).then(|_| {
        log.read_page_changes(create_request(HOT_PAGE, Lsn(random.random_range(0..end_lsn.0))))
    });
    hot_reads.try_for_each(async |_| Ok(())).await?;
    println!("hot page: {:?} a read", start.elapsed() / 1000);

    let latencies = Latencies::new();
    let step_latencies = latencies.clone();
    run_open_loop(6, rate, move |count| {
        for _ in 0..count {
            let request = create_request(PageId(random.random_range(0..HOT_PAGE.0)), end_lsn);
            let (log, latencies, start) = (log.clone(), step_latencies.clone(), Instant::now());
            tokio::spawn(async move {
                log.read_page_changes(request).await.map(|_| latencies.record_since(start))
            });
        }
    })
    .await;
    latencies.print_summary("page read");
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let usage = "usage: log_load CLUSTER_FILE (steady N N N N | fill N | read N)";
    let [cluster_file, mode, numbers @ ..] = &arguments[..] else { return Err(usage.into()) };
    let cluster = Arc::new(ClusterConfig::load(cluster_file.as_ref())?);
    let numbers = numbers.iter().map(|text| text.parse()).collect::<Result<Vec<u64>, _>>()?;
    match (mode.as_str(), &numbers[..]) {
        ("steady", &[a, b, c, d]) => Ok(measure_steady(&cluster, [a, b, c, d]).await?),
        ("fill", &[mebibytes]) => Ok(measure_fill(&cluster, mebibytes).await?),
        ("read", &[rate]) => Ok(measure_reads(&cluster, rate).await?),
        _ => Err(usage.into()),
    }
}
