//! Payments from many processes through a compute node, and on a local file.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use hdrhistogram::Histogram;
use porthold_cluster::FaultAction;
use porthold_sqlite::WriterQueue;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rusqlite::Connection;

use crate::cluster::BenchmarkCluster;
use crate::process_group::{ProcessGroup, open_connection, serve_requests};
use crate::workload::{Accounts, Payment, audit_ledger, create_accounts, query_value};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Variant {
    /// `BEGIN IMMEDIATE`, three writes and `COMMIT`, on the primary's cached pages.
    Cached,
    /// The same, through `porthold_execute`.
    Execute,
    /// The same, through a `WriterQueue` in each process.
    Queue,
    /// Like `cached`, with a `SELECT` of the payer's balance in each transaction.
    Select,
    /// Like `cached`, through a replica's node.
    Replica,
    /// Like `cached`, starting from an empty cache.
    Cold,
    /// Like `execute`, starting from an empty cache.
    ColdExecute,
    /// Like `cached`, on a local file.
    Local,
    /// Like `select`, on a local file.
    LocalSelect,
}

impl Variant {
    fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().into()
    }

    /// Returns `None` for the local file.
    fn get_node(self) -> Option<&'static str> {
        match self {
            Self::Local | Self::LocalSelect => None,
            Self::Replica => Some("replica-0"),
            _ => Some("primary"),
        }
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Rows of about 150 bytes.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(i64).range(2..10_000_000))]
    accounts: i64,
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    processes: u32,
    /// The duration of each variant in each round.
    #[arg(long, default_value_t = 3)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Separated by commas. The default is all of them.
    #[arg(long, value_delimiter = ',')]
    variants: Vec<Variant>,
}

#[derive(clap::Args)]
pub struct WorkerArguments {
    location: String,
    variant: Variant,
    account_count: i64,
}

pub fn run_commits(arguments: &Arguments) -> Result<()> {
    let cluster =
        BenchmarkCluster::start_with_computes(|path| create_accounts(path, arguments.accounts))?;
    let variants = match arguments.variants.as_slice() {
        [] => Variant::value_variants(),
        variants => variants,
    };
    let (mut cluster_ids, mut local_ids) = (Vec::new(), Vec::new());
    println!("variant       commits/s   p50 ms   p99 ms   fetches");
    for _ in 0..arguments.rounds {
        for &variant in variants {
            let ids = if variant.get_node().is_some() { &mut cluster_ids } else { &mut local_ids };
            ids.extend(time_variant(&cluster, variant, arguments)?);
        }
    }
    for (node, mut ids) in [(Some("replica-0"), cluster_ids), (None, local_ids)] {
        let connection = open_connection(&cluster.get_location(node, "replica"))?;
        ids.sort_unstable();
        let stored_ids = audit_ledger(&connection, arguments.accounts)?;
        ensure!(stored_ids == ids, "the ledger differs from the acknowledged payments");
        println!("{}: {} payments match the balances", node.unwrap_or("local file"), ids.len());
    }
    Ok(())
}

/// Prints the variant's row, and returns the ids of its payments.
fn time_variant(
    cluster: &BenchmarkCluster,
    variant: Variant,
    arguments: &Arguments,
) -> Result<Vec<i64>> {
    let location = cluster.get_location(variant.get_node(), "primary");
    // A page that one scan has loaded is not a hit in shared memory until its second read.
    for _ in 0..2 {
        query_value::<i64>(&open_connection(&location)?, "SELECT sum(balance) FROM accounts")?;
    }
    if variant == Variant::Replica {
        let primary = open_connection(&cluster.get_location(Some("primary"), "replica"))?;
        query_value::<i64>(&primary, "SELECT sum(balance) FROM accounts")?;
    }
    let (name, account_count) = (variant.get_name(), arguments.accounts.to_string());
    let worker_arguments = ["commit-worker", &location, &name, &account_count];
    let mut workers = ProcessGroup::spawn(&worker_arguments, arguments.processes)?;
    if matches!(variant, Variant::Cold | Variant::ColdExecute) {
        cluster.apply_fault(FaultAction::WipeCache, "primary", None)?;
    }

    let initial_fetch_count = cluster.count_fetches("primary")?;
    let started_at = Instant::now();
    let replies = workers.call(&[arguments.seconds.into()])?;
    let duration = started_at.elapsed();
    let fetch_count = cluster.count_fetches("primary")? - initial_fetch_count;

    let (mut ids, mut latencies_us) = (Vec::new(), Histogram::<u64>::new(3)?);
    for pair in replies.concat().chunks_exact(2) {
        ids.push(pair[0]);
        latencies_us.record(pair[1] as u64)?;
    }
    let rate = ids.len() as f64 / duration.as_secs_f64();
    let [p50_ms, p99_ms] = [0.5, 0.99].map(|it| latencies_us.value_at_quantile(it) as f64 / 1e3);
    println!("{name:12} {rate:10.0} {p50_ms:8.2} {p99_ms:8.2} {fetch_count:9}");
    Ok(ids)
}

/// A request is a duration in seconds. Its reply has each payment's id and latency in microseconds.
pub fn run_commit_worker(arguments: &WorkerArguments) -> Result<()> {
    let connection = open_connection(&arguments.location)?;
    query_value::<i64>(&connection, "SELECT count(*) FROM sqlite_schema")?;
    let queue = match arguments.variant {
        Variant::Queue => Some(WriterQueue::start(open_connection(&arguments.location)?)?),
        _ => None,
    };
    let accounts = Accounts::new(arguments.account_count);
    let mut random = SmallRng::from_os_rng();
    serve_requests(|request| {
        let deadline = Instant::now() + Duration::from_secs(request[0].try_into()?);
        let mut reply = Vec::new();
        while Instant::now() < deadline {
            let (payment, started_at) = (accounts.draw_payment(&mut random), Instant::now());
            match &queue {
                Some(queue) => {
                    queue.execute_blocking(move |queued| payment.execute_statements(queued))?;
                }
                None => commit_payment(&connection, payment, arguments.variant)?,
            }
            reply.extend([payment.id, started_at.elapsed().as_micros() as i64]);
        }
        Ok(reply)
    })
}

fn commit_payment(connection: &Connection, payment: Payment, variant: Variant) -> Result<()> {
    if matches!(variant, Variant::Execute | Variant::ColdExecute) {
        return Ok(payment.execute_script(connection)?);
    }
    connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
    if matches!(variant, Variant::Select | Variant::LocalSelect) {
        ensure!(payment.is_covered(connection)?, "the payer's balance is too low");
    }
    payment.execute_statements(connection)?;
    connection.prepare_cached("COMMIT")?.execute([])?;
    Ok(())
}
