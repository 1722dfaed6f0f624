//! The log's end without a status, which must never be stale (invariant 9).

use std::sync::Arc;

use futures::{FutureExt, SinkExt, StreamExt};
use porthold_client::{LogClient, RoundClient};
use porthold_core::{DatabaseId, DatabaseIdentity, Incarnation, LogService, Lsn};
use porthold_net::{FramedConnection, FramedService, FramedServiceId, Transport};
use porthold_protocol::log_end::LogEndRequest;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};
use tonic::service::Routes;

use crate::cluster::{CLIENT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until};
use crate::history::History;

/// Repeats the request, since a busy machine can make a connection time out.
async fn read_end(log: &LogClient) -> Lsn {
    let deadline = create_deadline();
    loop {
        if let Some(end_lsn) = log.try_read_end().await {
            return end_lsn;
        }
        assert!(Instant::now() < deadline, "the leader confirms no end");
        yield_now().await;
    }
}

/// Asserts that no request succeeds, for long enough that every connection is opened again.
async fn check_refused(log: &LogClient) {
    let result = timeout(REFUSAL_PERIOD, read_end(log)).await;
    assert!(result.is_err(), "{result:?}");
}

/// Returns a client that has read the end of `history`.
async fn connect_reader(cluster: &TestCluster, history: &History) -> LogClient {
    let log = cluster.connect("replica-0");
    log.read_status(create_deadline()).await.unwrap();
    assert_eq!(read_end(&log).await, history.get_end_lsn());
    log
}

#[tokio::test]
async fn includes_every_acknowledged_commit_with_either_follower_cut_off() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let [_, followers @ ..] = cluster.list_roles().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let log = connect_reader(&cluster, &history).await;
    for follower in followers {
        cluster.heal_links();
        cluster.isolate_node(follower);
        for _ in 0..20 {
            history.write_commits(1).await;
            assert_eq!(read_end(&log).await, history.get_end_lsn());
        }
    }
}

#[tokio::test]
async fn requires_a_status_of_each_epoch_and_each_leadership() {
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let primary = cluster.connect("primary");
    let mut history = History::open(&primary).await;
    assert_eq!(cluster.connect("replica-1").try_read_end().await, None);
    let log = connect_reader(&cluster, &history).await;

    history.open_next_epoch(&primary).await;
    check_refused(&log).await;
    log.read_status(create_deadline()).await.unwrap();
    assert_eq!(read_end(&log).await, history.get_end_lsn());

    // The same node leads again, but its disk could now have another history.
    let leader = cluster.find_leader().await;
    cluster.stop_all().await;
    cluster.start_all().await;
    cluster.wait_until_running().await;
    assert_eq!(cluster.find_leader().await, leader);
    check_refused(&log).await;
    log.read_status(create_deadline()).await.unwrap();
    assert_eq!(read_end(&log).await, history.get_end_lsn());
}

#[tokio::test]
async fn a_partitioned_leader_confirms_no_end() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let leader = cluster.find_leader().await;
    let history = History::open(&cluster.connect("primary")).await;
    let log = connect_reader(&cluster, &history).await;
    cluster.partition_node(leader);
    check_refused(&log).await;
    cluster.heal_links();
    assert_eq!(read_end(&log).await, history.get_end_lsn());
}

#[tokio::test]
async fn a_deposed_leader_that_reaches_its_followers_confirms_no_end() {
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let [leader, followers @ ..] = cluster.list_roles().await;
    for follower in followers {
        cluster.restart_with_short_election_timeout(follower).await;
    }
    let mut history = History::open(&cluster.connect("primary")).await;
    let log = connect_reader(&cluster, &history).await;
    cluster.isolate_node(leader);
    history.write_commits(10).await;

    // Raft's responses use the followers' own connections, so the leader never learns the new term.
    cluster.heal_links_except(&followers.map(|follower| (follower, leader)));
    check_refused(&log).await;
    assert_eq!(cluster.get_metric(leader, "log_is_leader"), 1);
}

#[tokio::test]
async fn a_follower_that_is_recovering_confirms_no_term() {
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let [leader, first, second] = cluster.list_roles().await;
    let history = History::open(&cluster.connect("primary")).await;
    let log = connect_reader(&cluster, &history).await;
    let leader_term = cluster.get_metric(leader, "log_term");
    wait_until("it has the term", || cluster.get_metric(first, "log_term") == leader_term).await;
    cluster.stop_node(first).await;
    cluster.stop_node(second).await;
    // Without its record, the node cannot tell that its disk is not an old copy.
    std::fs::remove_file(cluster.locate_restart_record(first)).unwrap();
    cluster.start_node(first).await;
    cluster.cut_link(CLIENT, first);
    check_refused(&log).await;
}

/// Returns a client of a server that hands its connections to the test.
async fn start_mock() -> (RoundClient, mpsc::UnboundedReceiver<FramedConnection>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let identity = DatabaseIdentity { database: DatabaseId(1), incarnation: Incarnation(0) };
    let (sender, connections) = mpsc::unbounded_channel();
    let handler = move |connection| {
        sender.send(connection).ok();
        async {}.boxed()
    };
    let service =
        FramedService { id: FramedServiceId::LogEnd, identity, handler: Arc::new(handler) };
    tokio::spawn(async move {
        Transport::default().serve(listener, Routes::default(), [service]).await
    });
    let request = LogEndRequest::ReadEnd;
    (RoundClient::new(&Transport::default(), &address, identity, request, 1), connections)
}

#[tokio::test]
async fn a_caller_never_takes_the_reply_to_an_earlier_request() {
    let (client, mut connections) = start_mock().await;
    let first = client.join_round();
    let mut connection = connections.recv().await.unwrap();
    connection.next().await.unwrap().unwrap();
    let second = client.join_round();
    connection.send(b"1").await.unwrap();
    connection.next().await.unwrap().unwrap();
    connection.send(b"2").await.unwrap();
    assert_eq!(first.await.unwrap()[..], *b"1");
    assert_eq!(second.await.unwrap()[..], *b"2");
}

#[tokio::test]
async fn a_late_reply_answers_no_round_of_the_next_connection() {
    let (client, mut connections) = start_mock().await;
    let first = client.join_round();
    let mut old_connection = connections.recv().await.unwrap();
    old_connection.next().await.unwrap().unwrap();
    assert_eq!(timeout(TIMEOUT, first).await, Ok(None));
    old_connection.send(b"late").await.ok();

    tokio::spawn(async move {
        let mut connection = connections.recv().await.unwrap();
        while let Some(Ok(_)) = connection.next().await {
            connection.send(b"new").await.unwrap();
        }
    });
    let read_reply = async {
        loop {
            if let Some(reply) = client.join_round().await {
                return reply;
            }
        }
    };
    assert_eq!(timeout(TIMEOUT, read_reply).await.unwrap()[..], *b"new");
}
