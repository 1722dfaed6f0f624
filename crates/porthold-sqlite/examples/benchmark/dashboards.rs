//! Warm queries from many processes beside payments, through a compute node and on a local file.
//!
//! Payments go to even accounts and merchants, and queries read odd ones. So the two share pages,
//! and every result must equal that of the unchanged file.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::cluster::BenchmarkCluster;
use crate::cold::{PAYMENTS_PER_ACCOUNT, PAYMENTS_PER_MERCHANT, QUERIES, create_payments};
use crate::process_group::{ProcessGroup, open_connection, serve_requests};
use crate::workload::query_value;

/// The name of a query in [`QUERIES`], and the number of its parameter's values.
const WORKLOAD: [(&str, usize); 4] =
    [("lookup", 10_000), ("history", 2000), ("join", 400), ("merchant_total", 100)];
const WRITER_COUNT: u32 = 8;
const INSERT_STATEMENT: &str = "INSERT INTO payments VALUES (NULL,
    'new_' || hex(randomblob(6)), ?, ?, 25, 'settled', unixepoch(), hex(randomblob(28)))";

#[derive(clap::Args)]
pub struct Arguments {
    /// Rows of about 180 bytes, with their four indexes.
    #[arg(long, default_value_t = 6_000_000, value_parser = clap::value_parser!(i64).range(100_000..10_000_000))]
    payments: i64,
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    processes: u32,
    /// The duration of each query in each round.
    #[arg(long, default_value_t = 2)]
    seconds: u32,
    /// Each round starts new processes.
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// The compute whose cache the queries read. Payments go through `primary`.
    #[arg(long, default_value = "replica-0", value_parser = ["primary", "replica-0"])]
    node: String,
    #[arg(long, default_value_t = 1000)]
    payments_per_second: u32,
}

#[derive(clap::Args)]
pub struct WorkerArguments {
    location: String,
    payment_count: i64,
}

struct Query {
    sql: &'static str,
    parameters: Vec<i64>,
}

pub fn run_dashboards(arguments: &Arguments) -> Result<()> {
    let cluster =
        BenchmarkCluster::start_with_computes(|path| create_payments(path, arguments.payments))?;
    let local = open_connection(&cluster.get_location(None, "replica"))?;
    let expected = hash_all_results(&local, &list_queries(arguments.payments))?.concat();
    load_written_pages(&open_connection(&cluster.get_location(Some("primary"), "replica"))?)?;

    let initial_count = cluster.count_fetches(&arguments.node)?;
    let location = cluster.get_location(Some(&arguments.node), "replica");
    drop(start_readers(&location, arguments, &expected)?);
    let cold_count = cluster.count_fetches(&arguments.node)?;
    drop(start_readers(&location, arguments, &expected)?);
    let restart_count = cluster.count_fetches(&arguments.node)? - cold_count;
    println!("fetches: {} cold, {restart_count} after a restart", cold_count - initial_count);

    let names = WORKLOAD.map(|(name, _)| format!("{name:>15}")).concat();
    println!("a second  {names}  payments  fetches");
    for _ in 0..arguments.rounds {
        for node in [Some(arguments.node.as_str()), None] {
            time_round(&cluster, node, arguments, &expected)?;
        }
    }
    println!("every result equals the local file's");
    Ok(())
}

fn load_written_pages(connection: &Connection) -> Result<()> {
    query_value::<i64>(connection, "SELECT sum(balance) FROM accounts")?;
    for (index, column) in [("account", "account_id"), ("merchant", "merchant_id")] {
        let sql = format!("SELECT sum({column}) FROM payments INDEXED BY payments_{index}");
        query_value::<i64>(connection, &sql)?;
    }
    Ok(())
}

/// Each new process runs every query with every parameter.
fn start_readers(location: &str, arguments: &Arguments, expected: &[i64]) -> Result<ProcessGroup> {
    let worker_arguments = ["query-worker", location, &arguments.payments.to_string()];
    let mut readers = ProcessGroup::spawn(&worker_arguments, arguments.processes)?;
    let is_equal = readers.call(&[])?.iter().all(|hashes| hashes == expected);
    ensure!(is_equal, "a result of location={location} differs from the unchanged file's");
    Ok(readers)
}

/// Prints one row. `node` is `None` for the local file.
fn time_round(
    cluster: &BenchmarkCluster,
    node: Option<&str>,
    arguments: &Arguments,
    expected: &[i64],
) -> Result<()> {
    let initial_fetch_count = cluster.count_fetches(&arguments.node)?;
    let mut readers = start_readers(&cluster.get_location(node, "replica"), arguments, expected)?;
    let location = cluster.get_location(node.and(Some("primary")), "primary");
    let writer_count = WRITER_COUNT.min(arguments.payments_per_second);
    let writer_arguments = ["payment-worker", &location, &arguments.payments.to_string()];
    let mut writers = ProcessGroup::spawn(&writer_arguments, writer_count)?;
    let writer_rate = arguments.payments_per_second / writer_count.max(1);

    let (mut row, mut payment_count) = (format!("{:10}", node.unwrap_or("local file")), 0);
    for query_index in 0..WORKLOAD.len() as i64 {
        writers.send_request(&[arguments.seconds.into(), writer_rate.into()])?;
        let started_at = Instant::now();
        let counts = readers.call(&[arguments.seconds.into(), query_index])?.concat();
        let rate = counts.iter().sum::<i64>() as f64 / started_at.elapsed().as_secs_f64();
        row += &format!("{rate:15.0}");
        payment_count += writers.receive_replies()?.concat().iter().sum::<i64>();
    }
    let payment_rate = payment_count as f64 / f64::from(arguments.seconds) / WORKLOAD.len() as f64;
    let fetch_count = cluster.count_fetches(&arguments.node)? - initial_fetch_count;
    println!("{row} {payment_rate:9.0} {fetch_count:8}");
    Ok(())
}

/// An empty request returns the hash of every result. One with a duration in seconds and a query's
/// index repeats that query, checks each result, and returns their number.
pub fn run_query_worker(arguments: &WorkerArguments) -> Result<()> {
    let connection = open_connection(&arguments.location)?;
    let queries = list_queries(arguments.payment_count);
    let (mut hashes, mut random) = (Vec::new(), SmallRng::from_os_rng());
    serve_requests(|request| {
        let &[seconds, query_index] = request else {
            hashes = hash_all_results(&connection, &queries)?;
            return Ok(hashes.concat());
        };
        let Query { sql, parameters } = &queries[query_index as usize];
        let deadline = Instant::now() + Duration::from_secs(seconds.try_into()?);
        let mut query_count = 0;
        while Instant::now() < deadline {
            let index = random.random_range(0..parameters.len());
            let hash = hash_result(&connection, sql, parameters[index])?;
            ensure!(
                hash == hashes[query_index as usize][index],
                "the result changed for parameter={}: {sql}",
                parameters[index]
            );
            query_count += 1;
        }
        Ok(vec![query_count])
    })
}

/// A request is a duration in seconds and a rate. Its reply is the number of payments.
pub fn run_payment_worker(arguments: &WorkerArguments) -> Result<()> {
    let connection = open_connection(&arguments.location)?;
    let mut random = SmallRng::from_os_rng();
    serve_requests(|request| {
        let deadline = Instant::now() + Duration::from_secs(request[0].try_into()?);
        let period = Duration::from_secs(1) / u32::try_from(request[1])?;
        let mut scheduled_at = Instant::now() + period.mul_f64(random.random());
        let mut payment_count = 0;
        while scheduled_at.max(Instant::now()) < deadline {
            std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
            let [account, merchant] = [PAYMENTS_PER_ACCOUNT, PAYMENTS_PER_MERCHANT]
                .map(|divisor| 2 * random.random_range(1..=arguments.payment_count / divisor / 2));
            connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
            let update = "UPDATE accounts SET balance = balance - 25 WHERE id = ?";
            connection.prepare_cached(update)?.execute([account])?;
            connection.prepare_cached(INSERT_STATEMENT)?.execute([account, merchant])?;
            connection.prepare_cached("COMMIT")?.execute([])?;
            scheduled_at += period;
            payment_count += 1;
        }
        Ok(vec![payment_count])
    })
}

/// Every process gets the same odd parameters.
fn list_queries(payment_count: i64) -> [Query; WORKLOAD.len()] {
    let mut random = SmallRng::seed_from_u64(1);
    WORKLOAD.map(|(name, value_count)| {
        let (_, payments_per_value, sql) =
            QUERIES.into_iter().find(|query| query.0 == name).expect("the query exists");
        let pair_count = payment_count / payments_per_value / 2;
        let parameters = (0..value_count).map(|_| 2 * random.random_range(0..pair_count) + 1);
        Query { sql, parameters: parameters.collect() }
    })
}

fn hash_all_results(connection: &Connection, queries: &[Query]) -> Result<Vec<Vec<i64>>> {
    let hash_query_results = |Query { sql, parameters }: &Query| {
        // In one order, all processes of a cold pass would wait for the same fetch.
        let mut indices = Vec::from_iter(0..parameters.len());
        indices.shuffle(&mut rand::rng());
        let mut hashes = vec![0; parameters.len()];
        for index in indices {
            hashes[index] = hash_result(connection, sql, parameters[index])?;
        }
        Ok(hashes)
    };
    queries.iter().map(hash_query_results).collect()
}

fn hash_result(connection: &Connection, sql: &str, parameter: i64) -> Result<i64> {
    let mut statement = connection.prepare_cached(sql)?;
    let column_count = statement.column_count();
    let (mut rows, mut hasher) = (statement.query([parameter])?, DefaultHasher::new());
    while let Some(row) = rows.next()? {
        for index in 0..column_count {
            match row.get_ref(index)? {
                ValueRef::Integer(number) => number.hash(&mut hasher),
                value => value.as_bytes()?.hash(&mut hasher),
            }
        }
    }
    Ok(hasher.finish() as i64)
}
