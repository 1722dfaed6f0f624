//! Measures how long a burst of TLS connections stalls the open connections of a client port.
//!
//! Usage: `reconnect_burst ADDRESS CREDENTIALS_DIRECTORY CONNECTION_COUNT TIMEOUT_MS`. A client of the
//! burst closes its connection after `TIMEOUT_MS`. See `journal/design/tls-handshakes.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use porthold_client::resp::Connection;
use porthold_net::Credentials;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

const OPEN_CONNECTION_COUNT: usize = 16;
static IS_FINISHED: AtomicBool = AtomicBool::new(false);

async fn measure_max_latency(mut connection: Connection) -> Duration {
    let mut max_latency = Duration::ZERO;
    while !IS_FINISHED.load(Relaxed) {
        let sent_at = Instant::now();
        connection.call(&["ECHO", "x"]).await.expect("the connection stays open");
        max_latency = max_latency.max(sent_at.elapsed());
        sleep(Duration::from_millis(1)).await;
    }
    max_latency
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, address, directory, count, timeout_ms] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected ADDRESS CREDENTIALS_DIRECTORY CONNECTION_COUNT TIMEOUT_MS".into());
    };
    let client_timeout = Duration::from_millis(timeout_ms.parse()?);
    let load_credentials = || Credentials::load_from_directory(directory.as_ref());
    // Each client has its own credentials, so that none resumes a session.
    let clients: Vec<_> =
        (0..count.parse()?).map(|_: u32| load_credentials()).collect::<Result<_, _>>()?;
    let (credentials, runtime) =
        (load_credentials()?, Builder::new_current_thread().enable_all().build()?);
    let mut probes = Vec::new();
    for _ in 0..OPEN_CONNECTION_COUNT {
        probes
            .push(measure_max_latency(runtime.block_on(Connection::open(address, &credentials))?));
    }
    let probe_thread = std::thread::spawn(move || runtime.block_on(join_all(probes)));

    let (connected_count, recovery_time) = Runtime::new()?.block_on(async {
        let started_at = Instant::now();
        let attempts = clients.into_iter().map(|client| {
            let address = address.clone();
            tokio::spawn(async move { timeout(client_timeout, client.connect(&address)).await })
        });
        let streams =
            Vec::from_iter(join_all(attempts).await.into_iter().flatten().flatten().flatten());
        while Connection::open(address, &credentials).await.is_err() {}
        (streams.len(), started_at.elapsed())
    });
    IS_FINISHED.store(true, Relaxed);
    let stall = probe_thread.join().expect("no probe fails").into_iter().max().unwrap_or_default();
    let [stall_ms, recovery_ms] = [stall, recovery_time].map(|duration| duration.as_millis());
    println!("stall_ms={stall_ms} recovery_ms={recovery_ms} connected={connected_count}");
    Ok(())
}
