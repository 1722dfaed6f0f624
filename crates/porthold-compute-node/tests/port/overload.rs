//! Workers that stall, or have too little processor time (invariant 14).

use std::sync::mpsc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use crate::fixture::{Client, Server, Value, encode_commands, wait_until};

/// Sends `lines` while every worker is blocked, and resumes the workers after `duration`.
async fn send_during_stall(server: &Server, client: &mut Client, lines: &str, duration: Duration) {
    let mut senders = Vec::new();
    for runtime in server.workers.list_runtimes() {
        let (sender, receiver) = mpsc::sync_channel(0);
        runtime.spawn(async move { receiver.iter().count() });
        sender.send(()).unwrap();
        senders.push(sender);
    }
    client.send(lines).await;
    tokio::time::sleep(duration).await;
}

/// Makes every worker lose `delay` between two time slices of its event loop.
fn slow_workers(server: &Server, delay: Duration) {
    for runtime in server.workers.list_runtimes() {
        runtime.spawn(async move {
            loop {
                std::thread::sleep(delay);
                tokio::task::yield_now().await;
            }
        });
    }
}

/// Pipelines `count` copies of `line`, and returns how many were refused.
async fn count_refusals(server: &Server, line: &str, count: usize) -> usize {
    let (reader, mut writer) = tokio::io::split(server.connect().await.0);
    let requests = [encode_commands(line).repeat(count), encode_commands("QUIT")].concat();
    let read_replies = async {
        let (mut lines, mut refusal_count) = (BufReader::new(reader).lines(), 0);
        while let Some(line) = lines.next_line().await.unwrap() {
            assert_eq!(line.starts_with('-'), line.starts_with("-OVERLOADED"), "{line}");
            refusal_count += usize::from(line.starts_with('-'));
        }
        refusal_count
    };
    let (result, refusal_count) = tokio::join!(writer.write_all(&requests), read_replies);
    result.unwrap();
    refusal_count
}

#[tokio::test]
async fn counts_a_timeout_from_the_arrival_in_the_socket() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    client.call("TXN.COMMIT first TIMEOUT 60000 WRITE 1 0 a").await.into_integer();
    let commits =
        "TXN.COMMIT late TIMEOUT 200 WRITE 1 0 b\nTXN.COMMIT timely TIMEOUT 60000 WRITE 1 1 c";
    send_during_stall(&server, &mut client, commits, Duration::from_millis(400)).await;
    let reply = client.receive().await;
    assert!(matches!(&reply, Value::Error(text) if !text.starts_with("UNKNOWN")), "{reply:?}");
    client.receive().await.into_integer();
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 1 0 2").await.into_slice(), "ac");
}

#[tokio::test]
async fn sheds_first_steps_that_wait_for_other_connections_but_no_later_step() {
    const READ_COUNT: usize = 6000;
    let server = Server::start_primary().await;
    let (lsn, _) = server.connect().await.call("PAGE.READ TIMEOUT 60000 1 0 0").await.into_read();
    slow_workers(&server, Duration::from_millis(2));
    let first_step = "PAGE.READ MIN 0 TIMEOUT 250 1 0 0";
    let later_step = format!("TAG 1 PAGE.READ AT {lsn} TIMEOUT 250 1 0 0");
    let pipelines = (0..64).map(|_| count_refusals(&server, &later_step, READ_COUNT));
    assert_eq!(futures::future::join_all(pipelines).await.into_iter().sum::<usize>(), 0);
    let pipelines = (0..64).map(|_| count_refusals(&server, first_step, READ_COUNT));
    let refusal_count: usize = futures::future::join_all(pipelines).await.into_iter().sum();
    assert!(refusal_count > 0);
    assert_eq!(server.get_metric("port_shed_commands_total"), refusal_count as u64);
}

#[tokio::test]
async fn sheds_the_backlog_of_one_connection_only_if_it_is_tagged() {
    let server = Server::start_primary().await;
    slow_workers(&server, Duration::from_millis(20));
    assert_eq!(count_refusals(&server, "PAGE.READ MIN 0 TIMEOUT 1000 1 0 0", 60_000).await, 0);
    assert!(count_refusals(&server, "TAG 1 PAGE.READ MIN 0 TIMEOUT 1000 1 0 0", 60_000).await > 0);
}

/// The rounds stay short, so only the time in the backlogs shows the overload.
/// A known issue: see `journal/bugs/compute/untagged-overload-collapses.md`.
#[tokio::test]
#[should_panic(expected = "no read was refused")]
async fn sheds_untagged_reads_whose_backlogs_compete_for_a_worker() {
    let server = Server::start_primary().await;
    let requests = &b"PAGE.READ MIN 0 TIMEOUT 4000 FORMAT LSN\r\n".repeat(10_000);
    let read_until_refused = async || {
        let (mut reader, mut writer) = tokio::io::split(server.connect().await.0);
        let mut buffer = vec![0; 1 << 20];
        tokio::select! {
            () = async { while writer.write_all(requests).await.is_ok() {} } => panic!("the write failed"),
            () = async {
                loop {
                    let length = reader.read(&mut buffer).await.unwrap();
                    assert!(length > 0, "the connection ended");
                    if buffer[..length].contains(&b'-') {
                        break;
                    }
                }
            } => {}
        }
    };
    let pipelines = futures::future::select_all((0..32).map(|_| Box::pin(read_until_refused())));
    tokio::time::timeout(Duration::from_secs(5), pipelines).await.expect("no read was refused");
    assert!(server.get_metric("port_shed_commands_total") > 0);
}

#[tokio::test]
async fn sheds_commits_that_spend_half_of_their_timeout_behind_their_own_connection() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    let appends = &server.log.gates().append.requests;
    appends.hold_all();
    let running = (0..1024).map(|index| format!("TXN.COMMIT a{index} TIMEOUT 60000 WRITE 1 0 a\n"));
    let waiting = "TXN.COMMIT late TIMEOUT 1000 WRITE 1 1 b\nTXN.COMMIT default WRITE 1 2 c\n\
                   TXN.COMMIT timely TIMEOUT 60000 WRITE 1 3 d";
    client.send(&(String::from_iter(running) + waiting)).await;
    wait_until(|| server.get_metric("port_commits_total") == 1024).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    appends.open();
    assert!(client.receive_many(1024).await.into_iter().map(Value::into_integer).is_sorted());
    client.receive().await.expect_error("OVERLOADED");
    client.receive().await.expect_error("OVERLOADED");
    client.receive().await.into_integer();
    assert_eq!(client.call("PAGE.READ TIMEOUT 60000 1 0 4").await.into_slice(), "a\0\0d");
}

#[tokio::test]
async fn pipeline_of_commits_waits_for_a_log_that_cannot_feed_its_subscribers() {
    let server = Server::start_primary().await;
    let mut client = server.connect().await;
    client.call("TXN.COMMIT first TIMEOUT 60000 WRITE 1 0 a").await.into_integer();
    server.log.set_subscriber_behind(true);
    let appends = &server.log.gates().append.requests;
    appends.hold_all();
    let release_slowly = async {
        let mut other_client = server.connect().await;
        for index in 0.. {
            let append = appends.wait_for_held().await;
            if server.get_metric("port_overloaded_errors_total") < 2 {
                other_client
                    .send(&format!("TAG 1 TXN.COMMIT b{index} TIMEOUT 1000 WRITE 2 0 b"))
                    .await;
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            append.release();
        }
    };
    let commit_all = async {
        let lines =
            (0..8000).map(|index| format!("TXN.COMMIT a{index} TIMEOUT 60000 WRITE 1 0 a\n"));
        client.send(&String::from_iter(lines)).await;
        client.receive_many(8000).await.into_iter().map(Value::into_integer).is_sorted()
    };
    tokio::select! {
        () = release_slowly => unreachable!(),
        is_sorted = commit_all => assert!(is_sorted),
    }
    assert!(server.get_metric("port_overloaded_errors_total") > 0, "the other client is refused");
}
