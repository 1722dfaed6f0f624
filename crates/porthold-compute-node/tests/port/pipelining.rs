//! What pipelined commands may assume of each other, and which of their waits overlap.

use porthold_core::PageId;
use porthold_core::metrics::Registry;

use crate::fixture::{Server, Value, get_deadline, wait_until};

#[tokio::test]
async fn overlaps_misses_and_replies_in_request_order() {
    let server = Server::start_replica().await;
    server.log.commit_writes(&[(1, 0, b"a"), (2, 0, b"b"), (3, 0, b"c")]);
    let (mut client, mut other) = (server.connect().await, server.connect().await);
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 3 0 1").await.into_slice(), "c");

    let requests = &server.pages.gates().requests;
    requests.hold_all();
    client.send("PAGE.READ TIMEOUT 60000 1 0 1\nPAGE.READ x\nPAGE.READ MIN 0 3 0 1\nPAGE.READ TIMEOUT 60000 2 0 1\nECHO end").await;
    let (first, second) = (requests.wait_for_held().await, requests.wait_for_held().await);
    assert_eq!(other.call("PAGE.READ MIN 0 3 0 1").await.into_slice(), "c");
    second.release();
    first.release();
    assert_eq!(client.receive().await.into_slice(), "a");
    client.receive().await.expect_error("ERR page='x'");
    assert_eq!(client.receive().await.into_slice(), "c");
    assert_eq!(client.receive().await.into_slice(), "b");
    assert_eq!(client.receive().await.into_text(), "end");
}

#[tokio::test]
async fn repeats_a_read_that_overtook_an_earlier_one() {
    let server = Server::start_replica().await;
    let old_lsn = server.log.commit_writes(&[(1, 0, b"old")]).0;
    let mut client = server.connect().await;
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 1 0 3").await.into_slice(), "old");

    let token = old_lsn + 1;
    client.send(&format!("PAGE.READ MIN {token} TIMEOUT 60000 1 0 3\nPAGE.READ MIN 0 1 0 3\nPAGE.READ AT {old_lsn} 1 0 3")).await;
    wait_until(|| server.get_metric("port_deferred_reads_total") == 4).await;
    let new_lsn = server.log.commit_writes(&[(1, 0, b"new")]).0;
    for (lsn, contents) in [(new_lsn, "new"), (new_lsn, "new"), (old_lsn, "old")] {
        assert_eq!(client.receive().await.into_read(), (lsn, vec![(lsn, contents.into())]));
    }
    assert_eq!(server.get_metric("port_repeated_reads_total"), 1);
}

#[tokio::test]
async fn orders_reads_and_commits_as_if_run_one_at_a_time() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let mut pipeline = String::new();
    for index in 0..200 {
        let position = ["LATEST", "MIN 0"][index % 2];
        pipeline += &format!("TXN.COMMIT {index} TIMEOUT 60000 ADD 1 0 1\n");
        pipeline += &format!("PAGE.READ {position} TIMEOUT 60000 FORMAT I64 1 0 8\n");
    }
    client.send(&pipeline).await;
    for count in 1..=200 {
        let lsn = client.receive().await.into_integer();
        assert_eq!(client.receive().await.into_read().1, [(lsn, count.to_string())]);
    }
}

#[tokio::test]
async fn keeps_commits_in_order_while_their_waits_overlap() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let (requests, appends) = (&server.pages.gates().requests, &server.log.gates().append.replies);
    let replies = &server.pages.gates().replies;
    requests.hold_if(|request| request.page == PageId(1));
    replies.hold_if(|request| request.page == PageId(3));
    appends.hold_all();
    // The second depends on the first, whose other page arrives last.
    client.send("TXN.COMMIT deposit TIMEOUT 60000 ADD 1 0 1 ADD 2 0 10\nTXN.COMMIT withdraw TIMEOUT 60000 CHECKMIN 2 0 10 ADD 2 0 -10 ADD 3 0 10").await;
    let held = requests.wait_for_held().await;
    let has_changed =
        |page| server.pages.compute_image(PageId(page), server.log.end_lsn()).bytes[0] != 0;
    // Page 3 may never be cached: once the held fetch is late, a commit fetches only its bytes.
    replies.wait_for_held().await.release();
    wait_until(|| {
        let mut metrics = Registry::new();
        server.compute.cache().collect_metrics(&mut metrics);
        metrics["cache_loads_in_progress"] == 1.0
    })
    .await;
    assert!(!has_changed(3));
    held.release();
    // Both reach the log before the first is acknowledged.
    wait_until(|| has_changed(3)).await;
    appends.open();
    assert!(client.receive().await.into_integer() < client.receive().await.into_integer());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn commits_deep_pipelines_from_many_connections_exactly_once() {
    let server = Server::start_primary().await;
    let run_client = async |index: u64| {
        let mut client = server.connect().await;
        let commit = |step| {
            format!(
                "TXN.COMMIT {index}-{step} TIMEOUT 60000 CHECKMIN {index} 0 {step} ADD {index} 0 1 ADD 0 0 1\n"
            )
        };
        client.send(&(0..1500).map(commit).collect::<String>()).await;
        assert!(client.receive_many(1500).await.into_iter().map(Value::into_integer).is_sorted());
    };
    futures::future::join_all((1..=16).map(run_client)).await;
    let reply = server.connect().await.call("PAGE.READ TIMEOUT 60000 FORMAT I64 0 0 8").await;
    assert_eq!(reply.into_slice(), "24000");
}

#[tokio::test]
async fn answers_running_commands_before_shutting_down() {
    let server = Server::start_primary().await;
    let (mut client, mut idle) = (server.connect().await, server.connect().await);
    idle.call("PING").await;
    let appends = &server.log.gates().append.replies;
    appends.hold_all();
    client.send("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 x\nPING").await;
    wait_until(|| server.get_metric("port_commits_total") == 1).await;
    tokio::join!(server.port.shut_down(get_deadline()), async {
        idle.expect_end().await;
        appends.open();
        client.receive().await.into_integer();
        client.expect_end().await;
    });
}

#[tokio::test]
async fn shares_a_confirmation_only_among_reads_received_before_it() {
    let server = Server::start_replica().await;
    let mut client = server.connect().await;
    let format_reads =
        |timeout_ms| format!("PAGE.READ LATEST TIMEOUT {timeout_ms} 1 0 3\n").repeat(8);
    let old_lsn = server.log.commit_writes(&[(1, 0, b"old")]);
    client.send(&format_reads(60_000)).await;
    for reply in client.receive_many(8).await {
        assert_eq!(reply.into_read().1, [(old_lsn.0, "old".into())]);
    }

    server.compute.set_replay_paused(true);
    let new_lsn = server.log.commit_writes(&[(1, 0, b"new")]);
    client.send(&format_reads(200)).await;
    client.receive_many(8).await.into_iter().for_each(|reply| reply.expect_error("TIMEOUT"));

    server.compute.set_replay_paused(false);
    let hit_count = server.get_metric("port_immediate_reads_total");
    client.send(&format_reads(60_000)).await;
    for reply in client.receive_many(8).await {
        assert_eq!(reply.into_read().1, [(new_lsn.0, "new".into())]);
    }
    assert_eq!(server.get_metric("port_immediate_reads_total"), hit_count + 8);
}
