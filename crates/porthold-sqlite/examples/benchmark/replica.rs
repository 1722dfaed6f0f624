//! A replica's process: dashboard queries, and one thread that sums every balance. A wrong answer
//! ends the process.
//!
//! Output: `queries MICROSECONDS ...`, `sum`, and `error` for each query or sum that failed.

use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use porthold_sqlite::Database;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rusqlite::{Connection, ErrorCode, OptionalExtension};

use crate::cluster::{Worker, report_start};
use crate::workload::{Accounts, INITIAL_BALANCE, SCATTER_PRIME, query_value};

pub const DASHBOARD_COUNT: usize = 16;

/// A popular account, and the newest payment with both its accounts. In a consistent snapshot,
/// their balances are those that the payment recorded.
const DASHBOARD_QUERY: &str = "SELECT ledger.position, viewed.code,
        payer.balance = payer_balance AND payee.balance = payee_balance
    FROM (SELECT * FROM ledger ORDER BY position DESC LIMIT 1) AS ledger
    JOIN accounts AS payer ON payer.id = ledger.payer
    JOIN accounts AS payee ON payee.id = ledger.payee
    JOIN accounts AS viewed ON viewed.id = ?";

#[derive(clap::Args)]
pub struct Arguments {
    uri: String,
    account_count: i64,
}

pub fn spawn_replica(uri: String, account_count: i64) -> Result<Worker> {
    Worker::spawn(&["replica".into(), uri, account_count.to_string()])
}

pub fn run_replica(arguments: &Arguments) -> Result<()> {
    let database = Database::open(&arguments.uri)?;
    let accounts = Accounts::new(arguments.account_count);
    let (sender, failures) = std::sync::mpsc::channel();
    report_start();
    for index in 0..=DASHBOARD_COUNT {
        let (connection, sender) = (database.connect()?, sender.clone());
        let run = if index == 0 { run_sums } else { run_dashboard };
        std::thread::spawn(move || sender.send(run(&connection, accounts)));
    }
    failures.recv()?
}

/// Reports an I/O error, which faults may cause, and passes on any other.
fn tolerate_io_error<T>(result: rusqlite::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::SystemIoFailure) => {
            eprintln!("a query failed: {}", porthold_sqlite::get_last_error().unwrap_or_default());
            println!("error");
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

fn run_sums(connection: &Connection, accounts: Accounts) -> Result<()> {
    loop {
        let result = query_value::<i64>(connection, "SELECT sum(balance) FROM accounts");
        if let Some(total) = tolerate_io_error(result)? {
            ensure!(total == accounts.count * INITIAL_BALANCE, "wrong total={total}");
            println!("sum");
        }
    }
}

fn run_dashboard(connection: &Connection, accounts: Accounts) -> Result<()> {
    let (mut random, mut last_position) = (SmallRng::from_os_rng(), 0);
    loop {
        let mut line = String::from("queries");
        for _ in 0..16 {
            let (id, started_at) = (accounts.draw_popular(&mut random), Instant::now());
            let result = connection.prepare_cached(DASHBOARD_QUERY).and_then(|mut query| {
                query.query_row([id], |row| <(i64, i64, bool)>::try_from(row)).optional()
            });
            if let Some(Some((position, code, is_consistent))) = tolerate_io_error(result)? {
                ensure!(code == id * SCATTER_PRIME, "wrong code={code} for id={id}");
                ensure!(is_consistent, "the balances do not match the payment at {position}");
                ensure!(position >= last_position, "position={position} follows {last_position}");
                last_position = position;
                write!(line, " {}", started_at.elapsed().as_micros())?;
            }
            // Without a pause, a dashboard would repeat cached queries until the next commit.
            std::thread::sleep(Duration::from_millis(1));
        }
        println!("{line}");
    }
}
