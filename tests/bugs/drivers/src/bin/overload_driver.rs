//! Sends commits at a fixed rate through the public API of `porthold-client`. It calls `commit` once for each, and never resends.
//!
//! usage: overload_driver CLUSTER_FILE CLIENT_COUNT WRITE_BYTES PAGE_COUNT RATE:SECONDS...
//! Each output line has: second, calls started, calls that succeeded, calls that failed, last error.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use porthold_client::{Client, ClientOptions, Commit, Error, PageId, Session};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let arguments: Vec<String> = std::env::args().collect();
    let parse_number = |text: &str| text.parse::<u64>().expect("a number");
    let mut clients = Vec::new();
    for _ in 0..parse_number(&arguments[2]) {
        let client = Client::open(&arguments[1], ClientOptions::default()).await?;
        client.wait_until_connected().await?;
        clients.push(client);
    }
    let (payload, page_count) =
        (vec![1; parse_number(&arguments[3]) as usize], parse_number(&arguments[4]));
    tokio::time::sleep(Duration::from_millis(300)).await;
    println!("connected");
    let counts = Arc::new(Mutex::new((0, 0, String::new())));
    let (mut second, mut call_count) = (0, 0u64);
    for phase in &arguments[5..] {
        let (rate, seconds) = phase.split_once(':').expect("RATE:SECONDS");
        for _ in 0..parse_number(seconds) {
            let (start, mut started_count) = (Instant::now(), 0);
            while start.elapsed() < Duration::from_secs(1) {
                tokio::time::sleep(Duration::from_millis(1)).await;
                while started_count
                    < parse_number(rate) * start.elapsed().as_millis().min(1000) as u64 / 1000
                {
                    (started_count, call_count) = (started_count + 1, call_count + 1);
                    let (client, counts) =
                        (clients[call_count as usize % clients.len()].clone(), counts.clone());
                    let page =
                        PageId((call_count.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 20) % page_count);
                    let mut commit =
                        Commit::new().add_i64(page, 0, 1).write_bytes(page, 8, &payload);
                    tokio::spawn(async move {
                        let result = client.commit(&Session::default(), &mut commit).await;
                        let mut counts = counts.lock().expect("no task panics");
                        match result {
                            Ok(_) => counts.0 += 1,
                            Err(error) => (counts.1, counts.2) = (counts.1 + 1, error.to_string()),
                        }
                    });
                }
            }
            let (success_count, failure_count, error) =
                std::mem::take(&mut *counts.lock().expect("no task panics"));
            second += 1;
            println!("{second} {started_count} {success_count} {failure_count} {error:.150}");
        }
    }
    Ok(())
}
