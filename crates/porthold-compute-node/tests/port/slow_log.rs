//! `SLOWLOG` and the latency histograms.

use std::time::Duration;

use porthold_core::metrics::Registry;
use tokio::time::sleep;

use crate::fixture::{Client, Server, Value};

const HOLD_TIME: Duration = Duration::from_millis(100);

/// Returns the words of each entry, newest first.
async fn list_entries(client: &mut Client) -> Vec<Vec<String>> {
    let Value::Array(entries) = client.call("SLOWLOG GET -1").await else { panic!("no array") };
    let extract_words = |entry| {
        let Value::Array(fields) = &entry else { panic!("{entry:?} is no array") };
        let [Value::Integer(_), Value::Integer(_), Value::Integer(_), Value::Array(words), _, _] =
            &fields[..]
        else {
            panic!("{entry:?} lacks the fields of Redis")
        };
        words.iter().cloned().map(Value::into_text).collect()
    };
    entries.into_iter().map(extract_words).collect()
}

#[track_caller]
fn assert_long_wait(words: &[String], source: &str) {
    let wait = words.iter().find_map(|word| word.strip_prefix(&format!("{source}=")));
    let wait_ms = wait.and_then(|text| text.strip_suffix("ms")?.parse::<f64>().ok());
    assert!(wait_ms >= Some(HOLD_TIME.as_millis() as f64), "no long {source} wait in {words:?}");
}

#[tokio::test]
async fn lists_the_waits_of_slow_reads_and_commits() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let (fetches, appends) = (&server.pages.gates().requests, &server.log.gates().append.replies);
    fetches.hold_all();
    client.send("PAGE.READ MIN 0 TIMEOUT 60000 7 0 8").await;
    let held = fetches.wait_for_held().await;
    sleep(HOLD_TIME).await;
    fetches.open();
    held.release();
    client.receive().await.into_read();

    appends.hold_all();
    client.send("TXN.COMMIT a TIMEOUT 60000 ADD 9 0 1").await;
    let held = appends.wait_for_held().await;
    sleep(2 * HOLD_TIME).await;
    appends.open();
    held.release();
    let lsn = client.receive().await.into_integer();
    let future_read = format!("PAGE.READ MIN {} TIMEOUT 200 8 0 8", lsn + 1_000_000);
    client.call(&future_read).await.expect_error("TIMEOUT");

    let [failed_read, commit, read] = &list_entries(&mut client).await[..] else {
        panic!("expected three entries")
    };
    assert_eq!(read[..2], ["PAGE.READ", "page=7"]);
    assert_long_wait(read, "page_service");
    assert_eq!(commit[..2], ["TXN.COMMIT", "page=9"]);
    assert_long_wait(commit, "commit");
    assert_eq!(failed_read.last().unwrap(), "failed");

    let histograms = server.compute.gather_metrics().to_histograms();
    for name in ["append_seconds", "wait_seconds{source=\"page_service\"}"] {
        assert!(histograms[name].sum_us >= HOLD_TIME.as_micros() as u64, "{name}");
    }
}

#[tokio::test]
async fn counts_every_read_once_and_bounds_the_entries() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    client.call("CONFIG SET slowlog-log-slower-than 0").await.expect_ok();
    for _ in 0..130 {
        client.call("PAGE.READ MIN 0 1 0 8").await.into_read();
    }
    for read in ["PAGE.READ MIN 0", "PAGE.READ LATEST", "TAG 1 PAGE.READ LATEST"] {
        let reads = Vec::from_iter((0..50).map(|index| format!("{read} {} 0 8", index % 7)));
        client.send(&reads.join("\n")).await;
        client.receive_many(50).await;
    }
    assert_eq!(client.call("SLOWLOG LEN").await.into_integer(), 128);
    let mut metrics = Registry::new();
    server.port.collect_metrics(&mut metrics);
    assert_eq!(metrics.to_histograms()["port_read_seconds"].count_events(), 280);

    client.call("CONFIG SET slowlog-log-slower-than -1").await.expect_ok();
    client.call("SLOWLOG RESET").await.expect_ok();
    client.call("PAGE.READ 1 0 8").await.into_read();
    assert!(list_entries(&mut client).await.is_empty());
    for command in ["SLOWLOG", "SLOWLOG GET x", "SLOWLOG LEN 1", "CONFIG SET save 1"] {
        client.call(command).await.expect_error("ERR ");
    }
}
