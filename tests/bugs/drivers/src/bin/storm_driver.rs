//! Offers payments from many clients at random times, and then checks every answer against the database.
//!
//! usage: storm_driver CLUSTER_FILE library|resp CLIENT_COUNT ACCOUNT_COUNT RATE:SECONDS...
//!
//! A payment with an open outcome is resent until it is settled. The driver prints `connected`, waits
//! for a line of input, and at the end prints one line for each second in which payments started.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use porthold_client::resp::Connection;
use porthold_client::{Client, ClientOptions, Commit, Credentials, Error, PageId, Session, Slice};
use porthold_protocol::CallResult;
use porthold_protocol::resp::Reply;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const TIMEOUT: Duration = Duration::from_secs(1);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The socket timeout of `examples/safe_payment.py`.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// Each payment adds 1 to a counter of its own, in the pages from this one on.
const FIRST_COUNTER_PAGE: u64 = 0;
const COUNTERS_PER_PAGE: u64 = 1024;
const FIRST_ACCOUNT_PAGE: u64 = 10_000;

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Committed,
    Refused,
    Open,
}

struct Payment {
    index: u64,
    payer: PageId,
    payee: PageId,
}

/// A stock Redis client whose pool has one connection.
struct RespClient {
    address: String,
    credentials: Credentials,
    connection: tokio::sync::Mutex<Option<Connection>>,
}

#[derive(Clone)]
enum PaymentClient {
    Library(Client),
    Resp(Arc<RespClient>),
}

struct Record {
    index: u64,
    start: Duration,
    latency: Duration,
    outcome: Outcome,
}

/// Returns a number that looks random, and is the same in every run (SplitMix64).
fn hash_index(index: u64, stream: u64) -> u64 {
    let mut value = (4 * index + stream + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

fn locate_counter(index: u64) -> (PageId, usize) {
    let page = PageId(FIRST_COUNTER_PAGE + index / COUNTERS_PER_PAGE);
    (page, 8 * (index % COUNTERS_PER_PAGE) as usize)
}

/// Does what the table in `docs/guide/client.md` says.
async fn pay_with_library(client: &Client, payment: &Payment) -> Outcome {
    let (page, offset) = locate_counter(payment.index);
    let mut commit = Commit::new()
        .check_minimum(payment.payer, 0, -1_000_000)
        .add_i64(payment.payer, 0, -30)
        .add_i64(payment.payee, 0, 30)
        .add_i64(page, offset, 1);
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    while Instant::now() < deadline {
        match client.commit(&Session::default(), &mut commit).await {
            Ok(_) => return Outcome::Committed,
            Err(Error::Unknown(_)) => tokio::task::yield_now().await,
            Err(Error::Overloaded { .. } | Error::Unavailable(_) | Error::Timeout { .. }) => {
                return Outcome::Refused;
            }
            Err(Error::ReadOnly { .. }) => return Outcome::Refused,
            Err(error) => panic!("index={}: {error}", payment.index),
        }
    }
    Outcome::Open
}

/// Returns whether the reply is an LSN.
async fn send_resp_commit(
    client: &RespClient,
    pooled: &mut Option<Connection>,
    words: &[&str],
) -> CallResult<bool> {
    let mut connection = match pooled.take() {
        Some(connection) => connection,
        None => Connection::open(&client.address, &client.credentials).await?,
    };
    let is_committed = matches!(connection.call(words).await?, Reply::Integer(_));
    *pooled = Some(connection);
    Ok(is_committed)
}

/// Waits for the pool for half of `TIMEOUT`, and then retries with the backoff of `examples/safe_payment.py`.
async fn pay_with_resp(client: &RespClient, payment: &Payment) -> Outcome {
    let Ok(mut pooled) = timeout(TIMEOUT / 2, client.connection.lock()).await else {
        return Outcome::Refused;
    };
    let Payment { index, payer: PageId(payer), payee: PageId(payee) } = *payment;
    let (PageId(page), offset) = locate_counter(index);
    let id = String::from_utf8_lossy(Commit::new().id()).into_owned();
    let command = format!(
        "TXN.COMMIT {id} CHECKMIN {payer} 0 -1000000 ADD {payer} 0 -30 ADD {payee} 0 30 \
         ADD {page} {offset} 1"
    );
    let words = Vec::from_iter(command.split(' '));
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    let mut backoff = Duration::from_millis(50);
    let mut seed = index;
    while Instant::now() < deadline {
        let attempt = send_resp_commit(client, &mut pooled, &words);
        if let Ok(Ok(true)) = timeout(ATTEMPT_TIMEOUT, attempt).await {
            return Outcome::Committed;
        }
        seed = hash_index(seed, 3);
        sleep(backoff.mul_f64(0.5 + (seed % 1000) as f64 / 2000.0)).await;
        backoff = (2 * backoff).min(Duration::from_secs(1));
    }
    Outcome::Open
}

async fn connect_client(
    cluster_file: &str,
    interface: &str,
    checker: &Client,
) -> Result<PaymentClient, Error> {
    if interface == "library" {
        let client = Client::open(cluster_file, ClientOptions::default()).await?;
        wait_until_ready(&client).await;
        return Ok(PaymentClient::Library(client));
    }
    let primary_index = checker.get_primary_index().expect("a primary is known");
    let address = checker.list_nodes().remove(primary_index).node.address;
    let directory = Path::new(cluster_file).with_file_name("credentials");
    let credentials = Credentials::load_from_directory(&directory)?;
    let connection = Connection::open(&address, &credentials).await.expect("the primary is up");
    let connection = Some(connection).into();
    Ok(PaymentClient::Resp(Arc::new(RespClient { address, credentials, connection })))
}

async fn wait_until_ready(client: &Client) {
    while !client.list_nodes().iter().all(|node| node.is_ready) {
        sleep(Duration::from_millis(1)).await;
    }
}

async fn count_wrong_answers(client: &Client, records: &[Record]) -> Result<usize, Error> {
    let session = Session::default();
    let mut counters = Vec::new();
    while counters.len() < records.len() {
        let (page, _) = locate_counter(counters.len() as u64);
        let mut query = client.start_query(&session).at_latest();
        query.set_deadline(Instant::now() + SETTLE_TIMEOUT);
        let pages = query.read(&[Slice::from_page(page)]).await?;
        let (values, _) = pages.get_slice(0).bytes.as_chunks();
        counters.extend(values.iter().copied().map(i64::from_le_bytes));
    }
    let is_wrong = |record: &&Record| {
        let counter = counters[record.index as usize];
        match record.outcome {
            Outcome::Committed => counter != 1,
            Outcome::Refused => counter != 0,
            Outcome::Open => counter > 1,
        }
    };
    Ok(records.iter().filter(is_wrong).count())
}

fn print_seconds(records: &mut [Record]) {
    records.sort_by_key(|record| (record.start.as_secs(), record.latency));
    for group in records.chunk_by(|left, right| left.start.as_secs() == right.start.as_secs()) {
        let committed = Vec::from_iter(group.iter().filter(|it| it.outcome == Outcome::Committed));
        let get_latency_ms = |percent: usize| {
            committed.get(committed.len() * percent / 100).map_or(0, |it| it.latency.as_millis())
        };
        println!(
            "second={} offered={} timely={} committed={} open={} p50_ms={} p99_ms={}",
            group[0].start.as_secs(),
            group.len(),
            committed.partition_point(|record| record.latency <= TIMEOUT),
            committed.len(),
            group.iter().filter(|record| record.outcome == Outcome::Open).count(),
            get_latency_ms(50),
            get_latency_ms(99),
        );
    }
}

#[tokio::main(flavor = "multi_thread", worker_threads = 4)]
async fn main() -> Result<(), Error> {
    let arguments = Vec::from_iter(std::env::args());
    let parse_number = |text: &str| text.parse::<u64>().expect("a number");
    let client_count = parse_number(&arguments[3]);
    let account_count = parse_number(&arguments[4]);
    let checker = Client::open(&arguments[1], ClientOptions::default()).await?;
    wait_until_ready(&checker).await;
    let mut clients = Vec::new();
    for _ in 0..client_count {
        clients.push(connect_client(&arguments[1], &arguments[2], &checker).await?);
    }
    println!("connected");
    std::io::stdin().read_line(&mut String::new()).expect("standard input is readable");

    let records = Arc::new(Mutex::new(Vec::new()));
    let mut tasks = JoinSet::new();
    let origin = Instant::now();
    let mut phase_start = Duration::ZERO;
    let mut index = 0;
    for phase in &arguments[5..] {
        let (rate, seconds) = phase.split_once(':').expect("RATE:SECONDS");
        let rate = parse_number(rate);
        for position in 0..rate * parse_number(seconds) {
            let start = phase_start + Duration::from_nanos(position * 1_000_000_000 / rate);
            if origin + start > Instant::now() {
                sleep_until(origin + start).await;
            }
            let client = clients[(hash_index(index, 0) % client_count) as usize].clone();
            let payment = Payment {
                index,
                payer: PageId(FIRST_ACCOUNT_PAGE + hash_index(index, 1) % account_count),
                payee: PageId(FIRST_ACCOUNT_PAGE + hash_index(index, 2) % account_count),
            };
            let records = records.clone();
            tasks.spawn(async move {
                let outcome = match &client {
                    PaymentClient::Library(client) => pay_with_library(client, &payment).await,
                    PaymentClient::Resp(client) => pay_with_resp(client, &payment).await,
                };
                let latency = origin.elapsed() - start;
                let record = Record { index: payment.index, start, latency, outcome };
                records.lock().expect("no task panics").push(record);
            });
            index += 1;
        }
        phase_start += Duration::from_secs(parse_number(seconds));
    }
    tasks.join_all().await;
    let mut records = std::mem::take(&mut *records.lock().expect("no task panics"));
    print_seconds(&mut records);
    println!("wrong_count={}", count_wrong_answers(&checker, &records).await?);
    Ok(())
}
