//! Payments on a database much larger than the caches, with dashboards, faults and a final audit.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use hdrhistogram::Histogram;
use porthold_cluster::FaultAction;
use rusqlite::Connection;

use crate::cluster::{BenchmarkCluster, Report};
use crate::primary::spawn_primary;
use crate::replica::spawn_replica;
use crate::workload::{audit_ledger, create_accounts, query_value};

const WARMUP_SECONDS: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// Rows of about 150 bytes.
    #[arg(long, default_value_t = 4_600_000, value_parser = clap::value_parser!(i64).range(2..1 << 31))]
    accounts: i64,
    /// The cache of each process.
    #[arg(long, default_value = "64MiB", value_parser = porthold_config::parse_size)]
    cache_size: ByteSize,
    /// Scheduled payments a second. With 0, each client pays again as soon as it has a reply.
    #[arg(long, default_value_t = 0)]
    rate: u32,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    replicas: u32,
    /// The length of the run, with 5 s of warm-up.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(10..))]
    seconds: u64,
    /// Kills, replaces and delays nodes during the run.
    #[arg(long)]
    faults: bool,
}

pub fn run_payments(arguments: &Arguments) -> Result<()> {
    let cluster = BenchmarkCluster::start(|path| create_accounts(path, arguments.accounts))?;
    let cache_bytes = arguments.cache_size.as_u64();
    println!(
        "database/cache: {:.1}",
        cluster.source_path.metadata()?.len() as f64 / cache_bytes as f64
    );
    let get_uri = |role: &str| cluster.get_uri(&format!("cache_size={cache_bytes}&role={role}"));
    let start_primary = |role| spawn_primary(get_uri(role), arguments.accounts, arguments.rate);
    let start_replica = || spawn_replica(get_uri("replica&allow_export=1"), arguments.accounts);
    let mut replicas: Vec<_> =
        (0..arguments.replicas).map(|_| start_replica()).collect::<Result<_>>()?;
    let mut primaries = vec![start_primary("primary")?];
    let (started_at, mut reports) = (Instant::now(), Vec::new());
    let wait_for_percent = |percent: u32, event: &str| {
        let time = started_at + Duration::from_secs(arguments.seconds) * percent / 100;
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
        println!("{:5.1} s: {event}", started_at.elapsed().as_secs_f64());
    };

    if arguments.faults {
        wait_for_percent(15, "kill page-0 and a replica");
        cluster.apply_fault(FaultAction::Kill, "page-0", None)?;
        reports.extend(replicas.remove(0).kill()?);
        replicas.push(start_replica()?);
        wait_for_percent(20, "start page-0");
        cluster.apply_fault(FaultAction::Start, "page-0", None)?;
        for (percent, node) in [(25, "log-0"), (35, "log-1"), (45, "log-2")] {
            wait_for_percent(percent, &format!("restart {node}"));
            cluster.apply_fault(FaultAction::Restart, node, None)?;
        }
        wait_for_percent(55, "kill the primary and start another");
        reports.extend(primaries.remove(0).kill()?);
        primaries.push(start_primary("primary")?);
        wait_for_percent(65, "stop the page service's ingest");
        cluster.apply_fault(FaultAction::Lag, "page-*", None)?;
        wait_for_percent(75, "take over from the running primary");
        primaries.push(start_primary("primary&takeover=1")?);
        wait_for_percent(85, "resume ingest");
        cluster.apply_fault(FaultAction::Lag, "page-*", Some(0))?;
    }
    wait_for_percent(100, "kill every primary and replica");
    for worker in primaries.into_iter().chain(replicas) {
        reports.extend(worker.kill()?);
    }
    print_figures(arguments, &reports, started_at)?;
    audit_database(&cluster, &get_uri("replica&allow_export=1"), arguments.accounts, &reports)
}

fn select_reports<'a>(reports: &'a [Report], kind: &'a str) -> impl Iterator<Item = &'a Report> {
    reports.iter().filter(move |report| report.kind == kind)
}

fn print_figures(arguments: &Arguments, reports: &[Report], started_at: Instant) -> Result<()> {
    for (kind, name, stride) in [("paid", "payments", 2), ("queries", "dashboard queries", 1)] {
        let mut timeline = vec![0; arguments.seconds as usize];
        let mut latencies = Histogram::<u64>::new(3)?;
        for report in select_reports(reports, kind) {
            let second =
                report.received_at.saturating_duration_since(started_at).as_secs() as usize;
            let Some(count) = timeline.get_mut(second) else { continue };
            *count += report.numbers.len() / stride;
            for entry in report.numbers.chunks(stride).filter(|_| second >= WARMUP_SECONDS) {
                latencies.record(entry[stride - 1] as u64)?;
            }
        }
        let [p50_ms, p99_ms] =
            [0.5, 0.99].map(|quantile| latencies.value_at_quantile(quantile) as f64 / 1e3);
        let rate = latencies.len() / (timeline.len() - WARMUP_SECONDS) as u64;
        println!(
            "{name}: {rate}/s, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms\n  by second: {timeline:?}"
        );
    }
    let count_numbers =
        |kind| select_reports(reports, kind).map(|report| report.numbers.len()).sum::<usize>();
    let (paid, failed, unknown) =
        (count_numbers("paid") / 2, count_numbers("failed"), count_numbers("unknown"));
    println!("acknowledged={paid} failed={failed} unknown={unknown}");
    if let (false, Some(report)) = (arguments.faults, select_reports(reports, "counters").last()) {
        let [groups, restarts, blocking, log_bytes] =
            [0, 1, 2, 3].map(|index| report.numbers[index] as f64);
        println!(
            "{:.1} payments a commit; {:.2} restarts and {:.0} log bytes a payment; {blocking} fetched under the lock",
            paid as f64 / groups,
            restarts / paid as f64,
            log_bytes / paid as f64,
        );
    }
    let [sums, errors] = ["sum", "error"].map(|kind| select_reports(reports, kind).count());
    println!("correct sums of all balances during the run: {sums}; failed queries: {errors}");
    Ok(())
}

fn audit_database(
    cluster: &BenchmarkCluster,
    uri: &str,
    account_count: i64,
    reports: &[Report],
) -> Result<()> {
    let (connection, started_at) = (Connection::open(uri)?, Instant::now());
    let path = cluster.directory().join("export.db");
    connection.query_row("SELECT porthold_export(?)", [path.to_str()], |_| Ok(()))?;
    println!("exported {} MB in {:.1?}", path.metadata()?.len() / 1_000_000, started_at.elapsed());
    let ids = audit_ledger(&Connection::open(path)?, account_count)?;
    for id in select_reports(reports, "paid").flat_map(|report| report.numbers.iter().step_by(2)) {
        ensure!(ids.binary_search(id).is_ok(), "the acknowledged payment {id} is missing");
    }
    for id in select_reports(reports, "failed").flat_map(|report| &report.numbers) {
        ensure!(ids.binary_search(id).is_err(), "the failed payment {id} was committed");
    }
    println!("{} payments match the balances, and include every acknowledged one", ids.len());
    let started_at = Instant::now();
    let result: String = query_value(&connection, "PRAGMA integrity_check")?;
    println!("integrity_check through the VFS: {result}, in {:.1?}", started_at.elapsed());
    ensure!(result == "ok", "the database is corrupt");
    Ok(())
}
