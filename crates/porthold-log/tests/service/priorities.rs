//! Subscribers leave the leader to the appends, and readers add no load to a congested link.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join;
use porthold_client::LogClient;
use porthold_core::{Error, LogIndex, LogService, Lsn, PageChangesRequest, PageId, Priority};
use porthold_net::Transport;
use porthold_protocol::log_codec::split_packets;
use porthold_protocol::wire::log_client::LogClient as LogStub;
use porthold_protocol::wire::{LogMethod, LogRequest};
use tokio::time::Instant;

use crate::cluster::{CLIENT, TestCluster, create_deadline, wait_until};
use crate::history::{History, create_patch};

#[tokio::test]
async fn subscribers_leave_the_leader_and_return_only_without_a_follower() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let [leader, followers @ ..] = cluster.list_roles().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    history.write_commits(10).await;
    for number in 0..6 {
        let mut stream = cluster.connect(&format!("replica-{number}")).subscribe(Lsn(0));
        tokio::spawn(async move { while stream.try_next().await.unwrap().is_some() {} });
    }
    let count_subscribers = |node| cluster.get_metric(node, "log_subscribers");
    wait_until("the followers share the subscribers", || {
        count_subscribers(leader) == 0 && followers.map(count_subscribers) == [3, 3]
    })
    .await;
    followers.iter().for_each(|follower| cluster.cut_link(CLIENT, *follower));
    wait_until("the leader serves the subscribers", || count_subscribers(leader) == 6).await;
}

#[tokio::test]
async fn per_page_reads_are_routed_by_page_over_every_node() {
    const READ_COUNT: u64 = 600;
    let cluster = TestCluster::start_with_stable_leader().await;
    let [_, followers @ ..] = cluster.list_roles().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    history.write_commits(10).await;
    let log = cluster.connect("replica-0");
    let through_lsn = log.read_status(create_deadline()).await.unwrap().end_lsn;
    let read_changes = async |page| {
        let (page, after_lsn, priority) = (PageId(page), Lsn(0), Priority::Demand);
        let deadline = create_deadline();
        let request = PageChangesRequest { page, after_lsn, through_lsn, priority, deadline };
        log.read_page_changes(request).await.unwrap().records.len()
    };
    let count_reads = |node| cluster.get_metric(node, "log_page_reads_served_total");
    let mut pages = 0..READ_COUNT * 100;
    while [0, 1, 2].map(count_reads).iter().any(|count| *count < READ_COUNT / 3) {
        read_changes(pages.next().expect("a node gets no share of the pages")).await;
    }
    let earlier_counts = [0, 1, 2].map(count_reads);
    for _ in 0..READ_COUNT {
        assert_eq!(read_changes(3).await, 1);
    }
    // An even spread would give each a third. A late reply is repeated on the page's second node.
    let counts = [0, 1, 2].map(|node| count_reads(node) - earlier_counts[node]);
    assert!(
        counts.iter().any(|count| *count < READ_COUNT / 6),
        "one page was read {counts:?} times"
    );
    followers.iter().for_each(|follower| cluster.cut_link(CLIENT, *follower));
    assert_eq!(read_changes(3).await, 1);
}

/// Invariant 14: each new connection would send its handshakes through the same queue.
#[tokio::test]
async fn status_reads_keep_their_connection_on_a_slow_link() {
    const READ_COUNT: u64 = 6;
    let cluster = TestCluster::start_with_stable_leader().await;
    cluster.client_link.delay_ms.store(200, Ordering::Relaxed);
    let log = cluster.connect("page-0");
    // The caller gives up before the connection is established.
    log.read_status(Instant::now() + Duration::from_millis(250)).await.unwrap_err();
    log.read_status(create_deadline()).await.unwrap();
    let count_connections = || cluster.client_link.connection_count.load(Ordering::Relaxed);
    let earlier_count = count_connections();
    for _ in 0..READ_COUNT {
        log.read_status(create_deadline()).await.unwrap();
    }
    // One reconnection opens up to two connections to each of the three nodes.
    let connection_count = count_connections() - earlier_count;
    assert!(connection_count < 3 * READ_COUNT, "opened {connection_count} connections");
}

#[tokio::test]
async fn writer_learns_of_a_subscriber_that_is_behind_until_it_catches_up_or_leaves() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let log = cluster.connect("replica-0");
    let wait_for_flag = async |history: &History, is_behind: bool| {
        let deadline = create_deadline();
        while history.writer.is_subscriber_behind() != is_behind {
            assert!(Instant::now() < deadline, "is_subscriber_behind is not {is_behind}");
            log.read_status(deadline).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let mut stream = log.subscribe(Lsn(0));
    stream.try_next().await.unwrap();
    history.write_commits(10).await;
    wait_for_flag(&history, true).await;
    let end_lsn = log.read_status(create_deadline()).await.unwrap().end_lsn;
    while stream.try_next().await.unwrap().unwrap().end_lsn() < end_lsn {}
    wait_for_flag(&history, false).await;
    history.write_commits(10).await;
    wait_for_flag(&history, true).await;
    drop(stream);
    wait_for_flag(&history, false).await;
}

#[tokio::test]
async fn read_only_client_neither_reports_a_lag_to_the_writer_nor_reads_commit_ids() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let transport = Transport::default().clone_as_read_only();
    let log = LogClient::new(Arc::new(cluster.create_config(CLIENT)), transport, "reader").unwrap();
    let mut stream = log.subscribe(Lsn(0));
    stream.try_next().await.unwrap();
    // Over four times the lag at which a subscriber with the read-write token counts as behind.
    for _ in 0..75 {
        history.write_commits(1).await;
        log.read_status(create_deadline()).await.unwrap();
        assert!(!history.writer.is_subscriber_behind());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let end_lsn = log.read_status(create_deadline()).await.unwrap().end_lsn;
    let outcome = log.read_commit_ids(Lsn(0), end_lsn, create_deadline()).try_next().await;
    assert!(matches!(outcome, Err(Error::Unauthorized(_))), "{outcome:?}");
}

/// The `h2` crate closes a connection with about 150 unread small frames in this transport's window.
#[tokio::test]
async fn unread_subscription_resumes_without_a_gap_and_fails_no_other_call() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let transport = Transport::default().clone_as_read_only();
    let log = LogClient::new(Arc::new(cluster.create_config(CLIENT)), transport, "reader").unwrap();
    let mut stream = log.subscribe(Lsn(0));
    let mut position = stream.try_next().await.unwrap().unwrap().end_lsn();
    let count_subscribers = |node| cluster.get_metric(node, "log_subscribers");
    while [0, 1, 2].map(count_subscribers) != [0; 3] {
        history.add_commit(&[], &[(PageId(1), create_patch(0, b"x"))]);
        history.commit_batch().await;
        log.read_status(create_deadline()).await.unwrap();
    }
    while position < history.get_end_lsn() {
        let batch = stream.try_next().await.unwrap().unwrap();
        assert_eq!(batch.start_lsn, position);
        position = batch.end_lsn();
    }
}

/// Subscribes on node `index`, and reports every 20 ms that nothing has arrived, until the stream ends.
async fn report_starvation(cluster: &TestCluster, index: usize, transport: &Transport) {
    let config = cluster.create_config(CLIENT);
    let (method, incarnation) = (LogMethod::Subscribe.into(), config.incarnation.map(|it| it.0));
    let (sender, receiver) = tokio::sync::mpsc::channel(1);
    sender
        .try_send((LogRequest { method, incarnation, ..Default::default() }, Bytes::new()))
        .unwrap();
    let mut stub = LogStub::new(transport.connect(&config.nodes[index].address).unwrap());
    let mut replies =
        stub.call(split_packets(config.database, receiver)).await.unwrap().into_inner();
    replies.message().await.unwrap().unwrap();
    let report = LogRequest { is_waiting: true, ..Default::default() };
    let send_reports = async {
        loop {
            sender.send((report.clone(), Bytes::new())).await.ok();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = send_reports => {}
        Err(status) = replies.try_for_each(async |_| Ok(())) => {
            // A leader says that after 300 ms without a message from a follower.
            assert!(status.message().contains("is behind the leader"), "{status}");
        }
    }
}

/// Runs `future` beside two starving subscribers of node `index`. As clients do, they subscribe again
/// if the node sends them away.
async fn run_with_starving_subscribers(
    cluster: &TestCluster,
    index: usize,
    transport: Transport,
    future: impl Future<Output = ()>,
) {
    let run_subscriber = async || {
        loop {
            report_starvation(cluster, index, &transport).await;
        }
    };
    tokio::select! {
        () = future => {}
        _ = join(run_subscriber(), run_subscriber()) => {}
    }
}

/// Waits until the leader has measured a round trip of under `limit` to each follower.
async fn wait_for_round_trips(cluster: &TestCluster, limit: Duration) {
    let [leader, followers @ ..] = cluster.list_roles().await;
    let (log, deadline) = (cluster.connect_to_node(leader), create_deadline());
    for follower in followers {
        // Each status then needs the other follower's response to a new heartbeat.
        cluster.cut_link(leader, follower);
        let mut round_trip = limit;
        while round_trip >= limit {
            let started_at = Instant::now();
            log.read_status(deadline).await.unwrap();
            round_trip = started_at.elapsed();
        }
        cluster.heal_links();
    }
}

#[tokio::test]
async fn only_subscribers_with_the_read_write_token_start_flow_control() {
    const DELAY_MS: u64 = 100;
    let cluster = TestCluster::start_with_stable_leader().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    history.write_commits(10).await;
    let leader = cluster.find_leader().await;
    let is_limited = || cluster.get_metric(leader, "log_max_bytes_per_second") > 0;
    // The leader takes round trips above the shortest so far for a queue on its link.
    wait_for_round_trips(&cluster, Duration::from_millis(DELAY_MS)).await;
    for delay_ms in &cluster.peer_link.node_delay_ms {
        delay_ms.store(DELAY_MS, Ordering::Relaxed);
    }
    let check_limit = async {
        wait_until("both subscribe", || cluster.get_metric(leader, "log_subscribers") == 2).await;
        // Over twice the time after which subscribers starve.
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(!is_limited());

        let limit = wait_until("flow control limits the log", is_limited);
        run_with_starving_subscribers(&cluster, leader, Transport::default(), limit).await;
    };
    let transport = Transport::default().clone_as_read_only();
    run_with_starving_subscribers(&cluster, leader, transport, check_limit).await;
}

#[tokio::test]
async fn read_only_subscriber_receives_large_entries_from_disk_and_from_inside_one() {
    let cluster = TestCluster::start_with(|it| it.options.tail_bytes = 32 << 10).await;
    let mut history = History::open(&cluster.connect("primary")).await;
    for _ in 0..3 {
        for page in 0..20 {
            history.add_commit(&[], &[(PageId(page), create_patch(0, &[page as u8; 8000]))]);
        }
        history.commit_batch().await;
    }
    let transport = Transport::default().clone_as_read_only();
    let log = LogClient::new(Arc::new(cluster.create_config(CLIENT)), transport, "reader").unwrap();
    history.check_log(&log, Lsn(0)).await;
    history.check_log(&log, history.commits[5].lsn).await;
}
