//! Random pipelines, cut into random chunks, against a model that runs one command at a time.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{Server, Value, encode_commands, wait_until};

const CONNECTION_COUNT: u64 = 24;
const BATCH_COUNT: usize = 30;

#[derive(Debug)]
enum Expected {
    Commit,
    /// The counter's value, in each of the slices.
    Read {
        counter: u8,
        slice_count: usize,
    },
    Echo(String),
    Error(&'static str),
}

/// Returns a command on the connection's own `page`, whose first byte is `counter`.
fn generate_command(
    random: &mut SmallRng,
    kind: u8,
    page: u64,
    counter: &mut u8,
) -> (String, Expected) {
    let commit = format!("TXN.COMMIT {} TIMEOUT 60000", random.random::<u128>());
    match kind {
        0..=2 => {
            // The read of a random page makes commits ready out of order.
            let other_page = random.random_range(1000..5000);
            let next = (*counter + 1) % 100;
            let delta = i64::from(next) - i64::from(*counter);
            let operations =
                format!("CHECKLSN {other_page} 0 CHECKMIN {page} 0 {counter} ADD {page} 0 {delta}");
            *counter = next;
            (format!("{commit} {operations}"), Expected::Commit)
        }
        3 => (
            format!("{commit} ADD {page} 0 1 CHECKMIN {page} 0 200"),
            Expected::Error("CONFLICT operation=1"),
        ),
        4..=7 => {
            let position = if random.random() { "LATEST" } else { "MIN 0" };
            let slice_count = if random.random_ratio(1, 20) { 50 } else { 1 };
            let slices = format!(" {page} 0 {}", random.random_range(1..=8192)).repeat(slice_count);
            (
                format!("PAGE.READ {position} TIMEOUT 60000{slices}"),
                Expected::Read { counter: *counter, slice_count },
            )
        }
        8 => {
            let message = "x".repeat(1 << random.random_range(0..18));
            (format!("ECHO {message}"), Expected::Echo(message))
        }
        _ => (format!("PAGE.READ {page} 0 9000"), Expected::Error("ERR ")),
    }
}

async fn run_connection(server: &Server, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut client = server.connect().await;
    let (mut counter, mut session_lsn, mut kind) = (0, 0, 0);
    for _ in 0..BATCH_COUNT {
        let (mut bytes, mut expectations) = (Vec::new(), Vec::new());
        for _ in 0..random.random_range(1..60) {
            if random.random_ratio(1, 3) {
                kind = random.random_range(0..10);
            }
            let (command, expected) = generate_command(&mut random, kind, seed, &mut counter);
            bytes.extend(encode_commands(&command));
            expectations.push(expected);
        }
        for chunk in bytes.chunks(bytes.len().div_ceil(random.random_range(1..20))) {
            client.send_bytes(chunk).await;
            tokio::task::yield_now().await;
        }
        for expected in expectations {
            let reply = client.receive().await;
            let lsn = match expected {
                Expected::Commit => reply.into_integer(),
                Expected::Read { counter, slice_count } => {
                    let (lsn, slices) = reply.into_read();
                    let counters: Vec<_> =
                        slices.iter().map(|(_, text)| text.as_bytes()[0]).collect();
                    assert_eq!(counters, vec![counter; slice_count], "seed={seed}");
                    lsn
                }
                Expected::Echo(message) => {
                    assert!(reply == Value::from_text(&message), "seed={seed}");
                    continue;
                }
                Expected::Error(prefix) => {
                    reply.expect_error(prefix);
                    continue;
                }
            };
            assert!(lsn >= session_lsn, "seed={seed} lsn={lsn} session_lsn={session_lsn}");
            session_lsn = lsn;
        }
        if random.random_ratio(1, 10) {
            client.call("CACHE.CLEAR").await.expect_ok();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn pipelines_match_serial_execution() {
    let server = Server::start_primary().await;
    server.pages.gates().replies.set_delay(Duration::from_millis(1));
    futures::future::join_all((0..CONNECTION_COUNT).map(|seed| run_connection(&server, seed)))
        .await;
    assert!(server.get_metric("port_repeated_reads_total") > 0);
    wait_until(|| server.get_metric("port_connections") == 0).await;
    assert_eq!(server.get_metric("port_shared_buffer_bytes"), 0);
}
