//! The primary's process: clients that pay through one writer queue.
//!
//! Output: `paid ID MICROSECONDS ...` for acknowledged payments, `failed ID ...` for those that
//! certainly did not commit, `unknown ID ...`, and `counters GROUPS RESTARTS BLOCKING LOG_BYTES`.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use porthold_sqlite::{Database, Error, WriterQueue};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Worker, report_start};
use crate::workload::Accounts;

pub const CLIENT_COUNT: u32 = 512;
const REPORT_INTERVAL: Duration = Duration::from_millis(2);
/// A client that is further behind its schedule skips payments.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    uri: String,
    account_count: i64,
    payments_per_second: u32,
}

pub fn spawn_primary(uri: String, account_count: i64, payments_per_second: u32) -> Result<Worker> {
    Worker::spawn(&[
        "primary".into(),
        uri,
        account_count.to_string(),
        payments_per_second.to_string(),
    ])
}

pub fn run_primary(arguments: &Arguments) -> Result<()> {
    let database = Database::open(&arguments.uri)?;
    let queue = Arc::new(WriterQueue::start(database.connect()?)?);
    let accounts = Accounts::new(arguments.account_count);
    let period =
        Duration::from_secs(CLIENT_COUNT.into()).checked_div(arguments.payments_per_second);
    let lines = Arc::new(Mutex::new([const { String::new() }; 3]));
    let start_lsn = database.compute().cache().visible_lsn();
    report_start();
    tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
        for index in 0..CLIENT_COUNT {
            let (queue, lines) = (queue.clone(), lines.clone());
            let mut scheduled_at =
                Instant::now() + period.unwrap_or_default() * index / CLIENT_COUNT;
            tokio::spawn(async move {
                let mut random = SmallRng::from_os_rng();
                loop {
                    match period {
                        Some(period) => {
                            scheduled_at =
                                (scheduled_at + period).max(Instant::now() - MAX_BACKLOG);
                            sleep_until(scheduled_at).await;
                        }
                        None => scheduled_at = Instant::now(),
                    }
                    let payment = accounts.draw_payment(&mut random);
                    let result = queue
                        .execute(move |connection| payment.execute_statements(connection))
                        .await;
                    let (id, latency_us) = (payment.id, scheduled_at.elapsed().as_micros());
                    match &result {
                        Ok(_) => write!(lines.lock()[0], " {id} {latency_us}"),
                        Err(Error::Cluster(porthold_core::Error::Unknown(_))) => {
                            write!(lines.lock()[2], " {id}")
                        }
                        Err(Error::Cluster(_)) => write!(lines.lock()[1], " {id}"),
                        Err(Error::Sql(error)) => {
                            eprintln!("a payment failed in SQLite: {error}");
                            std::process::exit(1);
                        }
                    }
                    .expect("a string accepts every write");
                    if result.is_err() {
                        sleep(Duration::from_millis(100)).await;
                    }
                }
            });
        }
        loop {
            sleep(REPORT_INTERVAL).await;
            let [paid, failed, unknown] = std::mem::take(&mut *lines.lock());
            let counters = queue.get_counters();
            println!(
                "paid{paid}\nfailed{failed}\nunknown{unknown}\ncounters {} {} {} {}",
                counters.group_count,
                counters.restart_count,
                counters.blocking_count,
                database.compute().cache().visible_lsn().0 - start_lsn.0
            );
        }
    })
}
