//! Dashboard queries on an empty cache, again on a warm one, and on a local file.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use porthold_cluster::FaultAction;
use porthold_core::metrics::Registry;
use porthold_sqlite::Database;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rusqlite::types::Value;
use rusqlite::{Connection, ffi};

use crate::cluster::BenchmarkCluster;

pub const PAYMENTS_PER_ACCOUNT: i64 = 30;
pub const PAYMENTS_PER_MERCHANT: i64 = 1200;
const PAYMENTS_PER_DAY: i64 = 100_000;
/// Longer than any fetch, so that the unused prefetches of a query are counted as its own.
const SETTLE_TIME: Duration = Duration::from_millis(50);

const SSD_WRITE_TIME: Duration = Duration::from_millis(1200);

const NODE_NAME: &str = "replica-0";
const WARM_RUN_COUNT: usize = 5;
/// A query that takes longer is timed once.
const LONG_QUERY_TIME: Duration = Duration::from_millis(200);
const OPEN_COUNT: u32 = 1000;

/// A name, the number of payments for each value of the parameter, and the SQL.
pub const QUERIES: [(&str, i64, &str); 7] = [
    ("lookup", 1, "SELECT * FROM payments WHERE reference = printf('pay_%012x', ? * 2654435761 % 281474976710597 * 7919 % 281474976710597)"),
    (
        "history",
        PAYMENTS_PER_ACCOUNT,
        "SELECT id, amount, status, created_at FROM payments WHERE account_id = ?
         ORDER BY created_at DESC LIMIT 50",
    ),
    (
        "join",
        PAYMENTS_PER_MERCHANT,
        "SELECT p.id, p.amount, a.name FROM payments p JOIN accounts a ON a.id = p.account_id
         WHERE p.merchant_id = ? ORDER BY p.created_at DESC LIMIT 100",
    ),
    (
        "merchant_total",
        PAYMENTS_PER_MERCHANT,
        "SELECT status, count(*), sum(amount) FROM payments WHERE merchant_id = ?
         GROUP BY status ORDER BY status",
    ),
    (
        "day",
        PAYMENTS_PER_DAY,
        "SELECT status, count(*), sum(amount) FROM payments
         WHERE created_at >= 1790000000 + 86400 * (?1 - 1) AND created_at < 1790000000 + 86400 * ?1
         GROUP BY status ORDER BY status",
    ),
    (
        "top",
        7 * PAYMENTS_PER_DAY,
        "SELECT merchant_id, sum(amount) FROM payments
         WHERE created_at >= 1790000000 + 604800 * (?1 - 1) AND created_at < 1790000000 + 604800 * ?1
         GROUP BY merchant_id ORDER BY 2 DESC, 1 LIMIT 10",
    ),
    (
        "last_three",
        PAYMENTS_PER_MERCHANT,
        "SELECT id, amount FROM payments WHERE merchant_id = ? ORDER BY created_at DESC LIMIT 3",
    ),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Rows of about 180 bytes, with their four indexes.
    #[arg(long, default_value_t = 6_000_000, value_parser = clap::value_parser!(i64).range(7 * PAYMENTS_PER_DAY..100_000_000))]
    payments: i64,
    /// Runs of each query, each with another parameter.
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Separated by commas. The default is all of them.
    #[arg(long, value_delimiter = ',', value_parser = QUERIES.map(|(name, ..)| name))]
    queries: Vec<String>,
    /// Read a compute node's cache instead of an embedded compute's.
    #[arg(long)]
    node: bool,
    /// Give the compute an SSD tier, and time each query on that instead of on a warm cache.
    #[arg(long, conflicts_with = "node")]
    ssd: bool,
}

struct Measurement {
    cold_time: Duration,
    warm_time: Duration,
    local_time: Duration,
    fetch_count: u64,
    needed_count: u64,
}

pub fn run_cold_queries(arguments: &Arguments) -> Result<()> {
    let create_file = |path: &Path| create_payments(path, arguments.payments);
    let ssd_directory = tempfile::tempdir()?;
    let cluster = match arguments.node {
        true => BenchmarkCluster::start_with_computes(create_file)?,
        false if arguments.ssd => {
            BenchmarkCluster::start_with_ssd(ssd_directory.path(), create_file)?
        }
        false => BenchmarkCluster::start(create_file)?,
    };
    let uri = cluster.get_uri(&match arguments.node {
        true => format!("node={NODE_NAME}"),
        false => "role=replica".into(),
    });
    let replica = Replica {
        database: Database::open(&uri)?,
        cluster: &cluster,
        is_node: arguments.node,
        has_ssd: arguments.ssd,
    };
    let mut random = SmallRng::seed_from_u64(1);
    let tier_name = if arguments.ssd { "SSD" } else { "warm" };
    println!(
        "query           cold ms: median, max   {tier_name:>4} ms  local ms   fetches  needed  max ratio"
    );
    for (name, payments_per_value, sql) in QUERIES {
        if !arguments.queries.is_empty() && !arguments.queries.iter().any(|query| query == name) {
            continue;
        }
        let mut measurements = Vec::new();
        for _ in 0..arguments.runs {
            let parameter = random.random_range(1..=arguments.payments / payments_per_value);
            measurements.push(measure_query(&replica, &cluster.source_path, sql, parameter)?);
        }
        let summarize = |get_value: fn(&Measurement) -> f64| {
            let mut values: Vec<_> = measurements.iter().map(get_value).collect();
            values.sort_by(f64::total_cmp);
            (values[values.len() / 2], values[values.len() - 1])
        };
        let (cold_ms, max_cold_ms) = summarize(|it| it.cold_time.as_secs_f64() * 1e3);
        let (warm_ms, _) = summarize(|it| it.warm_time.as_secs_f64() * 1e3);
        let (local_ms, _) = summarize(|it| it.local_time.as_secs_f64() * 1e3);
        let (fetch_count, _) = summarize(|it| it.fetch_count as f64);
        let (needed_count, _) = summarize(|it| it.needed_count as f64);
        let (_, max_ratio) = summarize(|it| it.fetch_count as f64 / it.needed_count as f64);
        println!(
            "{name:15} {cold_ms:14.1} {max_cold_ms:6.1} {warm_ms:9.3} {local_ms:9.3} \
             {fetch_count:9} {needed_count:7} {max_ratio:10.2}"
        );
    }
    println!(
        "open, one lookup and close: {:.0?}, and {:.0?} on the local file",
        time_opens(Path::new(&uri))?,
        time_opens(&cluster.source_path)?
    );
    Ok(())
}

struct Replica<'a> {
    database: Database,
    cluster: &'a BenchmarkCluster,
    is_node: bool,
    has_ssd: bool,
}

impl Replica<'_> {
    fn clear_cache(&self) -> Result<()> {
        if self.is_node {
            return self.cluster.apply_fault(FaultAction::WipeCache, NODE_NAME, None);
        }
        self.database.compute().cache().clear();
        Ok(())
    }

    fn count_fetches(&self) -> Result<u64> {
        if self.is_node {
            return self.cluster.count_fetches(NODE_NAME);
        }
        Ok(count_fetches(&self.database))
    }
}

/// Returns the mean time of a connection that serves one cached query.
fn time_opens(path: &Path) -> Result<Duration> {
    let started_at = Instant::now();
    for _ in 0..OPEN_COUNT {
        time_query(&Connection::open(path)?, "SELECT name FROM accounts WHERE id = ?", 1)?;
    }
    Ok(started_at.elapsed() / OPEN_COUNT)
}

/// Returns the rows and the shortest time of several runs.
fn time_warm_query(
    connection: &Connection,
    sql: &str,
    parameter: i64,
) -> Result<(Vec<Vec<Value>>, Duration)> {
    let (rows, mut shortest_time) = time_query(connection, sql, parameter)?;
    let run_count = if shortest_time > LONG_QUERY_TIME { 1 } else { WARM_RUN_COUNT };
    for _ in 1..run_count {
        shortest_time = shortest_time.min(time_query(connection, sql, parameter)?.1);
    }
    Ok((rows, shortest_time))
}

/// Times a query whose pages are on the SSD, and except for the schema not in memory.
fn time_query_on_ssd(
    database: &Database,
    sql: &str,
    parameter: i64,
) -> Result<(Vec<Vec<Value>>, Duration)> {
    // Until then the tier has some of them in its write buffers.
    std::thread::sleep(SSD_WRITE_TIME);
    let compute = database.compute();
    compute.cache().resize(0)?;
    compute.cache().resize(compute.config().cache.capacity_bytes)?;
    let connection = database.connect()?;
    connection.prepare_cached(sql)?;
    time_query(&connection, sql, parameter)
}

/// Only the schema is cached when the cold query starts.
fn measure_query(
    replica: &Replica<'_>,
    path: &Path,
    sql: &str,
    parameter: i64,
) -> Result<Measurement> {
    let local = Connection::open(path)?;
    local.execute_batch("PRAGMA cache_size=-1000000")?;
    local.prepare_cached(sql)?;
    take_page_read_count(&local);
    let (expected_rows, _) = time_query(&local, sql, parameter)?;
    let needed_count = take_page_read_count(&local);
    let (_, local_time) = time_warm_query(&Connection::open(path)?, sql, parameter)?;

    replica.clear_cache()?;
    let connection = replica.database.connect()?;
    connection.prepare_cached(sql)?;
    let initial_count = replica.count_fetches()?;
    let (cold_rows, cold_time) = time_query(&connection, sql, parameter)?;
    std::thread::sleep(SETTLE_TIME);
    let fetch_count = replica.count_fetches()? - initial_count;
    let (warm_rows, warm_time) = if replica.has_ssd {
        time_query_on_ssd(&replica.database, sql, parameter)?
    } else {
        time_warm_query(&connection, sql, parameter)?
    };
    ensure!(
        cold_rows == expected_rows && warm_rows == expected_rows,
        "the result differs from the local file's for parameter={parameter}: {sql}"
    );
    Ok(Measurement { cold_time, warm_time, local_time, fetch_count, needed_count })
}

fn time_query(
    connection: &Connection,
    sql: &str,
    parameter: i64,
) -> Result<(Vec<Vec<Value>>, Duration)> {
    let mut statement = connection.prepare_cached(sql)?;
    let column_count = statement.column_count();
    let started_at = Instant::now();
    let rows = statement
        .query_map([parameter], |row| (0..column_count).map(|index| row.get(index)).collect())?
        .collect::<rusqlite::Result<_>>()?;
    Ok((rows, started_at.elapsed()))
}

fn count_fetches(database: &Database) -> u64 {
    let mut metrics = Registry::new();
    database.compute().cache().collect_metrics(&mut metrics);
    metrics["cache_fetches_total"] as u64
}

/// Returns the number of pages that `connection` has read from its file since the last call.
#[allow(unsafe_code)]
fn take_page_read_count(connection: &Connection) -> u64 {
    let mut count = 0;
    let operation = ffi::SQLITE_DBSTATUS_CACHE_MISS;
    // SAFETY: the connection is open, and both results are writable.
    unsafe { ffi::sqlite3_db_status(connection.handle(), operation, &raw mut count, &mut 0, 1) };
    count as u64
}

pub fn create_payments(path: &Path, payment_count: i64) -> Result<()> {
    let account_count = payment_count / PAYMENTS_PER_ACCOUNT;
    let merchant_count = payment_count / PAYMENTS_PER_MERCHANT;
    let series = "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series)";
    Ok(Connection::open(path)?.execute_batch(&format!(
        "PRAGMA page_size=8192; PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF;
         PRAGMA cache_size=-1000000; PRAGMA temp_store=MEMORY;
         CREATE TABLE accounts (id INTEGER PRIMARY KEY, name TEXT, email TEXT, balance INTEGER);
         CREATE TABLE payments (
             id INTEGER PRIMARY KEY, reference TEXT, account_id INTEGER, merchant_id INTEGER,
             amount INTEGER, status TEXT, created_at INTEGER, memo TEXT);
         INSERT INTO accounts {series}
         SELECT i, 'customer-' || hex(randomblob(8)), hex(randomblob(12)) || '@example.com', 1000000
         FROM series LIMIT {account_count};
         INSERT INTO payments {series}
         SELECT i, printf('pay_%012x', i * 2654435761 % 281474976710597 * 7919 % 281474976710597),
             1 + abs(random() % {account_count}), 1 + abs(random() % {merchant_count}),
             1 + abs(random() % 20000),
             CASE abs(random() % 20) WHEN 0 THEN 'failed' WHEN 1 THEN 'refunded' ELSE 'settled' END,
             1790000000 + i * 86400 / {PAYMENTS_PER_DAY}, hex(randomblob(28))
         FROM series LIMIT {payment_count};
         CREATE UNIQUE INDEX payments_reference ON payments (reference);
         CREATE INDEX payments_account ON payments (account_id, created_at);
         CREATE INDEX payments_merchant ON payments (merchant_id, created_at);
         CREATE INDEX payments_created ON payments (created_at);
         ANALYZE"
    ))?)
}
