//! Limits, and clients that do not keep up.

use std::time::Duration;

use porthold_compute_node::Limits;
use tokio::io::AsyncWriteExt;

use crate::fixture::{Server, TEST_TIMEOUT, Value, encode_commands, wait_until};

const SHARED_BYTES_METRIC: &str = "port_shared_buffer_bytes";

#[tokio::test]
async fn answers_earlier_commands_then_closes_after_a_protocol_error() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let mut bytes = encode_commands("TXN.COMMIT a TIMEOUT 60000 ADD 1 0 1");
    bytes.extend_from_slice(b"*1\r\n?\r\n");
    bytes.extend(encode_commands("TXN.COMMIT b ADD 1 0 1"));
    client.send_bytes(&bytes).await;
    client.receive().await.into_integer();
    client.receive().await.expect_error("ERR Protocol error");
    client.expect_end().await;
    let reply = server.connect().await.call("PAGE.READ TIMEOUT 60000 FORMAT I64 1 0 8").await;
    assert_eq!(reply.into_slice(), "1");
}

#[tokio::test]
async fn delivers_the_refusal_of_an_oversized_request_to_a_client_that_sends_all_of_it() {
    let server =
        Server::start_with_limits(Limits { max_request_bytes: 1 << 20, ..Limits::default() }).await;
    let mut client = server.connect().await;
    let reply = client.call(&format!("ECHO {}", "x".repeat(20_000_000))).await;
    reply.expect_error(
        "ERR Protocol error: request_bytes=20000027 exceeds max_request_bytes=1048576",
    );
    client.expect_end().await;
}

#[tokio::test]
async fn serves_the_largest_read_and_a_large_commit() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let page = "x".repeat(8192);
    let writes: String = (0..1024).map(|index| format!(" WRITE {index} 0 {page}")).collect();
    let lsn = client.call(&format!("TXN.COMMIT a TIMEOUT 60000{writes}")).await.into_integer();
    let slices: String = (0..4096).map(|index| format!(" {} 0 8192", index % 16)).collect();
    let (_, slices) = client.call(&format!("PAGE.READ TIMEOUT 60000{slices}")).await.into_read();
    assert!(slices == vec![(lsn, page); 4096]);
    wait_until(|| server.get_metric(SHARED_BYTES_METRIC) == 0).await;
}

#[tokio::test]
async fn refuses_connections_past_the_limit_until_one_closes() {
    let server =
        Server::start_with_limits(Limits { max_connections: 2, ..Limits::default() }).await;
    let (_silent, mut first, mut second) =
        (server.connect().await, server.connect().await, server.connect().await);
    for client in [&mut first, &mut second] {
        assert_eq!(client.call("ECHO x").await, Value::from_text("x"));
    }
    let mut refused = server.connect().await;
    let reply = refused.call("TXN.COMMIT a ADD 1 0 1\nTXN.COMMIT b ADD 1 0 1").await;
    reply.expect_error("OVERLOADED retry_after_ms=1000 max_connections=2");
    refused.expect_end().await;
    assert_eq!(server.get_metric("port_commits_total"), 0);
    drop(first);
    wait_until(|| server.get_metric("port_client_connections") == 1).await;
    assert_eq!(server.connect().await.call("ECHO x").await, Value::from_text("x"));
}

/// Both directions exceed the kernel's socket buffers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn completes_a_pipeline_that_is_written_before_any_reply_is_read() {
    let server = Server::start_replica().await;
    let mut client = server.connect().await;
    let padding = "x".repeat(4000);
    client
        .send(&(0..10_000).map(|index| format!("ECHO {index}{padding}\n")).collect::<String>())
        .await;
    for index in 0..10_000 {
        assert!(client.receive().await.into_text() == format!("{index}{padding}"));
    }
    wait_until(|| server.get_metric(SHARED_BYTES_METRIC) == 0).await;
}

#[tokio::test]
async fn stops_executing_for_a_client_that_does_not_read() {
    let server = Server::start_replica().await;
    let (mut slow, mut other) = (server.connect().await, server.connect().await);
    slow.call("PAGE.READ TIMEOUT 60000 1 0 1").await.into_read();
    // The replies total 1.6 GB.
    slow.send(&"PAGE.READ MIN 0 1 0 8192\n".repeat(200_000)).await;
    // Each round trip gives the other connection a turn, in which it could produce 256 KiB.
    for _ in 0..2000 {
        assert_eq!(other.call("ECHO x").await, Value::from_text("x"));
    }
    assert!(server.get_metric("port_immediate_reads_total") < 10_000);
    assert!(server.get_metric(SHARED_BYTES_METRIC) < 16 << 20);
    drop(slow);
    wait_until(|| server.get_metric(SHARED_BYTES_METRIC) == 0).await;
}

#[tokio::test]
async fn refuses_only_large_work_while_half_sent_requests_hold_the_budget() {
    let server =
        Server::start_with_limits(Limits { shared_buffer_bytes: 1 << 20, ..Limits::default() })
            .await;
    let half_request = [b"*2\r\n$4\r\nECHO\r\n$900000\r\n".as_slice(), &[b'x'; 600_000]].concat();
    let mut holders = [server.connect().await, server.connect().await];
    for holder in &mut holders {
        holder.send_bytes(&half_request).await;
    }
    wait_until(|| server.get_metric(SHARED_BYTES_METRIC) > 930_000).await;

    let mut client = server.connect().await;
    let large_read = format!("PAGE.READ TIMEOUT 60000{}", " 1 0 8192".repeat(50));
    client.call(&large_read).await.expect_error("OVERLOADED retry_after_ms=");
    client.send(&"PAGE.READ TIMEOUT 60000 1 0 8192\n".repeat(100)).await;
    assert!(
        client.receive_many(100).await.into_iter().all(|reply| reply.into_slice().len() == 8192)
    );
    let mut refused = server.connect().await;
    refused.send_bytes(&half_request).await;
    refused.receive().await.expect_error("OVERLOADED retry_after_ms=");
    refused.expect_end().await;

    drop(holders);
    wait_until(|| server.get_metric(SHARED_BYTES_METRIC) == 0).await;
    assert_eq!(client.call(&large_read).await.into_read().1.len(), 50);
}

#[tokio::test]
async fn defers_a_pipeline_behind_a_waiting_read_when_the_waiting_budget_is_full() {
    for (command, is_valid) in [("PAGE.READ TIMEOUT 60000 1 0 8\n", true), ("PAGE.READ 1\n", false)]
    {
        let limits = Limits { shared_buffer_bytes: 0, ..Limits::default() };
        let server = Server::start_with_limits(limits).await;
        let requests = &server.pages.gates().requests;
        requests.hold_all();
        let mut client = server.connect().await;
        client.send(&format!("PAGE.READ MIN 0 TIMEOUT 60000 1 0 8\n{}", command.repeat(100))).await;
        wait_until(|| requests.get_held_count() == 1).await;
        // As many as fit in the connection's own 16 KiB. The fetch starts before any is counted.
        wait_until(|| server.get_metric("port_commands_total") >= 7).await;
        assert_eq!(server.get_metric("port_commands_total"), 7);
        requests.open();
        client.receive().await.into_read();
        for reply in client.receive_many(100).await {
            if is_valid { drop(reply.into_read()) } else { reply.expect_error("ERR") }
        }
    }
}

#[tokio::test]
async fn closes_stalled_and_departed_clients_but_not_idle_ones() {
    let stall_timeout = Duration::from_millis(500);
    let server = Server::start_with_limits(Limits { stall_timeout, ..Limits::default() }).await;
    let (mut idle, mut stalled, mut departed) =
        (server.connect().await, server.connect().await, server.connect().await);
    idle.send_bytes(b"*2\r\n$4\r\nECHO\r\n").await;
    stalled.send_bytes(&[b"*1\r\n$900000\r\n".as_slice(), &[b'x'; 600_000]].concat()).await;
    departed.send("PAGE.READ MIN 999999999 TIMEOUT 3600000 1 0 1").await;
    drop(departed);
    wait_until(|| server.get_metric("port_stalled_connections_total") == 2).await;
    assert_eq!(server.get_metric(SHARED_BYTES_METRIC), 0);
    idle.send_bytes(b"$1\r\nx\r\n").await;
    assert_eq!(idle.receive().await, Value::from_text("x"));
}

#[tokio::test]
async fn client_that_has_closed_keeps_no_slot_while_its_command_waits() {
    let limits =
        Limits { max_connections: 1, stall_timeout: 10 * TEST_TIMEOUT, ..Limits::default() };
    let server = Server::start_with_limits(limits).await;
    let mut closed = server.connect().await;
    let (lsn, _) = closed.call("PAGE.READ TIMEOUT 60000 1 0 1").await.into_read();
    closed.send(&format!("PAGE.READ MIN {} TIMEOUT 600000 1 0 1", lsn + 1)).await;
    closed.0.shutdown().await.unwrap();
    wait_until(|| server.get_metric("port_client_connections") == 0).await;
    server.connect().await.call("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 x").await.into_integer();
    assert_eq!(closed.receive().await.into_slice(), "x");
}
