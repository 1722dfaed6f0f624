//! Point reads and durable commits through the VFS and on a local file, timed alternately.

use std::path::PathBuf;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use porthold_sqlite::{Database, WriterQueue};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rusqlite::Connection;

use crate::cluster::BenchmarkCluster;
use crate::primary::{CLIENT_COUNT, spawn_primary};
use crate::workload::{Accounts, SCATTER_PRIME, audit_ledger, create_accounts, query_value};

const ROUND_COUNT: usize = 3;
const ROUND_DURATION: Duration = Duration::from_secs(1);
const BACKGROUND_PAYMENTS_PER_SECOND: u32 = 30_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Rows of about 150 bytes. They must fit a cache of 1 GiB.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(i64).range(2..5_000_000))]
    accounts: i64,
    /// Times only the commits.
    #[arg(long)]
    skip_reads: bool,
    /// The loadable extension of another VFS to time.
    #[arg(long, requires = "peer_uri")]
    peer_extension: Option<PathBuf>,
    /// An empty database on that VFS.
    #[arg(long, requires = "peer_extension")]
    peer_uri: Option<String>,
}

/// A name, and a function that runs one round and returns operations a second.
type Variant<'a> = (&'a str, Box<dyn Fn() -> Result<f64> + 'a>);

pub fn run_comparison(arguments: &Arguments) -> Result<()> {
    let (cluster, accounts) = (
        BenchmarkCluster::start(|path| create_accounts(path, arguments.accounts))?,
        Accounts::new(arguments.accounts),
    );
    let open_file = || {
        let connection = Connection::open(&cluster.source_path)?;
        connection.execute_batch(
            "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; PRAGMA mmap_size=2000000000",
        )?;
        Ok(connection)
    };
    if let Some((extension, uri)) =
        arguments.peer_extension.as_ref().zip(arguments.peer_uri.as_ref())
    {
        // SAFETY: the user vouches for the library.
        #[allow(unsafe_code)]
        unsafe {
            let loader = Connection::open_in_memory()?;
            loader.load_extension_enable()?;
            loader.load_extension(extension, None::<&str>)?;
        }
        Connection::open(&cluster.source_path)?.execute("VACUUM INTO ?", [uri])?;
    }
    let open_peer = || {
        let connection = Connection::open(arguments.peer_uri.as_ref().expect("a peer was given"))?;
        connection.execute_batch("PRAGMA journal_mode=MEMORY")?;
        Ok(connection)
    };
    let variant_count = |count: usize| count - usize::from(arguments.peer_uri.is_none());

    let primary_uri = cluster.get_uri("role=primary&cache_size=1GiB");
    let writer =
        spawn_primary(primary_uri.clone(), accounts.count, BACKGROUND_PAYMENTS_PER_SECOND)?;
    let replica = Database::open(&cluster.get_uri("role=replica&cache_size=1GiB"))?;
    let open_replica = || Ok(replica.connect()?);
    let count_payments = || {
        query_value::<Option<i64>>(&replica.connect()?, "SELECT max(position) FROM ledger")
            .map_err(anyhow::Error::from)
    };
    query_value::<i64>(&open_replica()?, "SELECT sum(balance) FROM accounts")?;
    let (started_at, first_count) = (Instant::now(), count_payments()?.unwrap_or(0));
    let read_rounds = [(1, true), (1, false), (4, true), (4, false)];
    for (thread_count, is_uniform) in read_rounds.into_iter().filter(|_| !arguments.skip_reads) {
        let keys = if is_uniform { "uniform" } else { "Zipf" };
        println!("point reads a second, {thread_count} thread(s), {keys} keys:");
        let time = |open: &dyn Fn() -> Result<Connection>| {
            time_reads(open, thread_count, accounts, is_uniform)
        };
        let variants: [Variant<'_>; 3] = [
            ("Porthold replica, writer running", Box::new(|| time(&open_replica))),
            ("local file, WAL, mmap, idle", Box::new(|| time(&open_file))),
            ("peer, idle", Box::new(|| time(&open_peer))),
        ];
        print_rounds(&variants[..variant_count(3)])?;
    }
    let payment_count = count_payments()?.unwrap_or(0) - first_count;
    println!(
        "the writer ran {:.0} payments/s",
        payment_count as f64 / started_at.elapsed().as_secs_f64()
    );
    writer.kill()?;
    drop(replica);

    println!("durable payments a second, {CLIENT_COUNT} threads:");
    let primary = Database::open(&primary_uri)?;
    query_value::<i64>(&primary.connect()?, "SELECT sum(balance) FROM accounts")?;
    let queue = WriterQueue::start(primary.connect()?)?;
    let pay_in_queue = |random: &mut SmallRng| {
        let payment = accounts.draw_payment(random);
        queue.execute_blocking(move |connection| payment.execute_statements(connection))?;
        Ok(())
    };
    let create_script_client = |_| {
        let connection = primary.connect()?;
        Ok(move |random: &mut SmallRng| {
            Ok(accounts.draw_payment(random).execute_script(&connection)?)
        })
    };
    let create_plain_client = |_| {
        let connection = primary.connect()?;
        Ok(move |random: &mut SmallRng| commit_payments(&connection, accounts, 1, random))
    };
    let variants: [Variant<'_>; 6] = [
        (
            "Porthold writer queue",
            Box::new(|| time_threads((0..CLIENT_COUNT).map(|_| pay_in_queue).collect())),
        ),
        (
            "Porthold, porthold_execute",
            Box::new(|| {
                time_threads((0..CLIENT_COUNT).map(create_script_client).collect::<Result<_>>()?)
            }),
        ),
        (
            "Porthold, BEGIN and COMMIT",
            Box::new(|| {
                time_threads((0..CLIENT_COUNT).map(create_plain_client).collect::<Result<_>>()?)
            }),
        ),
        ("local file, WAL, synchronous=FULL", Box::new(|| time_commits(open_file()?, accounts, 1))),
        ("the same, 512 payments a commit", Box::new(|| time_commits(open_file()?, accounts, 512))),
        ("peer", Box::new(|| time_commits(open_peer()?, accounts, 1))),
    ];
    print_rounds(&variants[..variant_count(6)])?;
    println!(
        "{} payments match the balances",
        audit_ledger(&primary.connect()?, accounts.count)?.len()
    );
    Ok(())
}

fn print_rounds(variants: &[Variant<'_>]) -> Result<()> {
    let mut rates = vec![Vec::new(); variants.len()];
    for _ in 0..ROUND_COUNT {
        for ((_, run_round), rates) in variants.iter().zip(&mut rates) {
            rates.push(run_round()? as u64);
        }
    }
    variants.iter().zip(rates).for_each(|((name, _), rates)| println!("  {name:36} {rates:?}"));
    Ok(())
}

/// Repeats each operation on a thread of its own, and returns operations a second.
fn time_threads(operations: Vec<impl FnMut(&mut SmallRng) -> Result<()> + Send>) -> Result<f64> {
    let barrier = &Barrier::new(operations.len() + 1);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (operations.into_iter())
            .map(|mut operation| {
                scope.spawn(move || {
                    let (mut random, mut count) = (SmallRng::from_os_rng(), 0);
                    barrier.wait();
                    let started_at = Instant::now();
                    while started_at.elapsed() < ROUND_DURATION {
                        operation(&mut random)?;
                        count += 1;
                    }
                    Ok::<u64, anyhow::Error>(count)
                })
            })
            .collect();
        let started_at = Instant::now();
        barrier.wait();
        let counts = threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
        Ok(counts.sum::<Result<u64>>()? as f64 / started_at.elapsed().as_secs_f64())
    })
}

/// Each read is a transaction of its own.
fn time_reads(
    open: &dyn Fn() -> Result<Connection>,
    thread_count: usize,
    accounts: Accounts,
    is_uniform: bool,
) -> Result<f64> {
    let create_reader = |_| {
        let connection = open()?;
        // A new mapping would otherwise take its page faults while it is timed.
        query_value::<i64>(&connection, "SELECT count(*) FROM accounts")?;
        Ok(move |random: &mut SmallRng| {
            let id = if is_uniform {
                random.random_range(0..accounts.count)
            } else {
                accounts.draw_popular(random)
            };
            let mut select =
                connection.prepare_cached("SELECT balance, code FROM accounts WHERE id = ?")?;
            let code: i64 = select.query_row([id], |row| row.get(1))?;
            ensure!(code == id * SCATTER_PRIME, "wrong code={code} for id={id}");
            Ok(())
        })
    };
    time_threads((0..thread_count).map(create_reader).collect::<Result<_>>()?)
}

/// The threads share one connection, which is faster than SQLite's polling for the write lock.
fn time_commits(connection: Connection, accounts: Accounts, batch_size: u32) -> Result<f64> {
    let connection = Mutex::new(connection);
    let commit =
        |random: &mut SmallRng| commit_payments(&connection.lock(), accounts, batch_size, random);
    Ok(time_threads((0..CLIENT_COUNT / batch_size).map(|_| commit).collect())?
        * f64::from(batch_size))
}

fn commit_payments(
    connection: &Connection,
    accounts: Accounts,
    payment_count: u32,
    random: &mut SmallRng,
) -> Result<()> {
    connection.prepare_cached("BEGIN IMMEDIATE")?.execute([])?;
    for _ in 0..payment_count {
        accounts.draw_payment(random).execute_statements(connection)?;
    }
    connection.prepare_cached("COMMIT")?.execute([])?;
    Ok(())
}
