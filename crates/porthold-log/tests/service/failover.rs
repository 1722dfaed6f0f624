//! The loss of a leader or a follower while clients keep working.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use porthold_client::LogClient;
use porthold_core::{Epoch, Error, LogService, Lsn};
use porthold_net::Transport;
use porthold_protocol::log_codec::{encode_database, split_packet};
use porthold_protocol::wire::RaftMessage;
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::{AdminCommand, NodeState};
use raft::eraftpb::MessageType;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{
    CLIENT, NODE_COUNT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until,
};
use crate::history::History;
use crate::writing::create_empty_commit;

/// Applies `fault` to the leader with appends in flight, and one subscriber on each node.
async fn check_leader_fault(fault: impl AsyncFnOnce(&mut TestCluster, [usize; NODE_COUNT])) {
    let mut cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let mut streams =
        [0, 1, 2].map(|index| cluster.connect(&format!("replica-{index}")).subscribe(Lsn(0)));
    history.write_commits(50).await;
    for stream in &mut streams {
        history.check_stream(stream, Lsn(0)).await;
    }
    let (position, roles) = (history.get_end_lsn(), cluster.list_roles().await);
    let in_flight = history.send_commits(500);
    fault(&mut cluster, roles).await;
    history.write_commits(500).await;
    assert_eq!(in_flight.now_or_never(), Some(Ok(())));
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, history.get_end_lsn());
    for stream in &mut streams {
        history.check_stream(stream, position).await;
    }
    cluster.heal_links();
    cluster.start_all().await;
    history.check_log(&cluster.connect_to_node(roles[0]), Lsn(0)).await;
}

#[tokio::test]
async fn continues_after_the_leader_exits() {
    check_leader_fault(async |cluster, [leader, ..]| cluster.stop_node(leader).await).await;
}

#[tokio::test]
async fn continues_after_the_leader_goes_silent() {
    check_leader_fault(async |cluster, [leader, ..]| cluster.isolate_node(leader)).await;
}

#[tokio::test]
async fn continues_after_the_leader_loses_only_its_peers() {
    check_leader_fault(async |cluster, [leader, ..]| cluster.partition_node(leader)).await;
}

#[tokio::test]
async fn continues_after_the_leader_can_only_send() {
    check_leader_fault(async |cluster, [leader, followers @ ..]| {
        followers.into_iter().for_each(|follower| cluster.cut_link(follower, leader));
    })
    .await;
}

#[tokio::test]
async fn continues_after_the_leader_can_only_receive() {
    check_leader_fault(async |cluster, [leader, followers @ ..]| {
        followers.into_iter().for_each(|follower| cluster.cut_link(leader, follower));
    })
    .await;
}

#[tokio::test]
async fn a_node_that_stops_ingest_gives_up_leading_and_later_catches_up() {
    let cluster = TestCluster::start().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let stopped = cluster.find_leader().await;
    wait_until("it has the epoch record", || cluster.get_status(stopped).lsn == Lsn(17)).await;
    cluster.get_node(stopped).execute_command(AdminCommand::StopIngest).await.unwrap();
    wait_until("it steps down", || cluster.get_metric(stopped, "log_is_leader") == 0).await;
    history.write_commits(1000).await;
    for index in 0..NODE_COUNT {
        history.check_log(&cluster.connect(&format!("replica-{index}")), Lsn(0)).await;
    }
    assert_eq!(cluster.get_status(stopped).lsn, Lsn(17));
    cluster.get_node(stopped).execute_command(AdminCommand::HoldLag { bytes: 0 }).await.unwrap();
    history.check_log(&cluster.connect_to_node(stopped), Lsn(0)).await;
}

/// Invariant 9.
#[tokio::test]
async fn a_leader_without_a_majority_answers_no_status() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let leader = cluster.find_leader().await;
    let log = cluster.connect_to_node(leader);
    log.read_status(create_deadline()).await.unwrap();
    cluster.partition_node(leader);
    let status = log.read_status(Instant::now() + REFUSAL_PERIOD).await;
    assert!(matches!(status, Err(Error::Timeout { .. })), "{status:?}");
}

/// Invariant 9: after a full restart, no node knows what is committed until the new term commits.
#[tokio::test]
async fn a_new_leader_answers_no_status_before_it_commits_in_its_term() {
    let mut cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    history.write_commits(50).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    // These nodes vote and answer heartbeats, but store no entry.
    for index in 1..NODE_COUNT {
        cluster.get_node(index).execute_command(AdminCommand::StopIngest).await.unwrap();
    }
    match log.read_status(Instant::now() + REFUSAL_PERIOD).await {
        Ok(status) => assert_eq!(status.end_lsn, history.get_end_lsn()),
        Err(error) => assert!(matches!(error, Error::Timeout { .. }), "{error}"),
    }
    cluster.get_node(1).execute_command(AdminCommand::HoldLag { bytes: 0 }).await.unwrap();
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, history.get_end_lsn());
}

/// Invariant 8: two writers append different records at one LSN, on either side of a partition.
#[tokio::test]
async fn a_deposed_leader_neither_acknowledges_nor_shows_its_last_append() {
    let cluster = TestCluster::start().await;
    let [leader, followers @ ..] = cluster.list_roles().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let mut stream = cluster.connect_to_node(leader).subscribe(Lsn(0));
    cluster.partition_node(leader);
    followers.into_iter().for_each(|follower| cluster.cut_link(CLIENT, follower));
    let lost = history.writer.append(create_empty_commit(history.get_end_lsn()));
    let config = Arc::new(cluster.create_config(followers[0]));
    let log = LogClient::new(config, Transport::default(), "replica-0").unwrap();
    let _old_writer = history.open_next_epoch(&log).await;
    history.write_commits(50).await;
    cluster.heal_links();
    history.check_stream(&mut stream, Lsn(0)).await;
    assert_eq!(timeout(TIMEOUT, lost).await.unwrap(), Err(Error::Fenced { epoch: Epoch(2) }));
}

#[tokio::test]
async fn acknowledges_nothing_while_two_disks_have_failed() {
    let mut cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    history.write_commits(10).await;
    let [leader, followers @ ..] = cluster.list_roles().await;
    let end_lsn = history.get_end_lsn();
    wait_until("the leader has every commit", || cluster.get_status(leader).lsn == end_lsn).await;
    // With its directory moved away, every file operation of a node fails.
    let moved = followers.map(|index| cluster.locate_directory(index).with_extension("moved"));
    for (index, moved) in followers.into_iter().zip(&moved) {
        std::fs::rename(cluster.locate_directory(index), moved).unwrap();
        wait_until("the node fails", || cluster.get_status(index).state == NodeState::Failed).await;
    }
    let mut append = history.send_commits(10);
    sleep(REFUSAL_PERIOD).await;
    assert_eq!((&mut append).now_or_never(), None);
    assert_eq!(cluster.get_status(leader).lsn, end_lsn);
    for (index, moved) in followers.into_iter().zip(&moved) {
        cluster.stop_node(index).await;
        std::fs::rename(moved, cluster.locate_directory(index)).unwrap();
    }
    cluster.start_all().await;
    timeout(TIMEOUT, append).await.unwrap().unwrap();
    history.check_log(&log, Lsn(0)).await;
}

#[tokio::test]
async fn continues_through_a_follower_while_only_the_link_to_the_leader_is_cut() {
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let (log, [leader, first, second]) = (cluster.connect("primary"), cluster.list_roles().await);
    let mut history = History::open(&log).await;
    let (reader, mut stream) = (cluster.connect("replica-0"), log.subscribe(Lsn(0)));
    reader.read_status(create_deadline()).await.unwrap();
    let in_flight = history.send_commits(500);
    cluster.cut_link(CLIENT, leader);
    let mut check_progress = async || {
        for _ in 0..5 {
            history.write_commits(20).await;
            let status = reader.read_status(create_deadline()).await.unwrap();
            assert_eq!((status.end_lsn, status.epoch), (history.get_end_lsn(), Epoch(1)));
        }
    };
    check_progress().await;
    assert_eq!(in_flight.now_or_never(), Some(Ok(())));
    // Each follower is lost in turn, so one of them was forwarding.
    cluster.stop_node(first).await;
    check_progress().await;
    cluster.start_node(first).await;
    cluster.wait_until_running().await;
    cluster.cut_link(CLIENT, second);
    check_progress().await;

    cluster.heal_links();
    let count_forwarded_streams =
        || [first, second].map(|index| cluster.get_metric(index, "log_forwarded_streams"));
    let deadline = create_deadline();
    while count_forwarded_streams() != [0, 0] {
        assert!(Instant::now() < deadline, "the streams have not returned to the leader");
        check_progress().await;
    }
    history.check_stream(&mut stream, Lsn(0)).await;
}

/// Packet loss shows as stalls that are shorter than the election timeout.
#[tokio::test]
async fn leader_resigns_if_its_links_to_both_followers_keep_stalling() {
    const ELECTION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
    let cluster =
        TestCluster::start_with(|cluster| cluster.options.election_timeout = ELECTION_TIMEOUT)
            .await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let (leader, deadline) = (cluster.find_leader().await, create_deadline());
    while cluster.get_metric(leader, "log_is_leader") == 1 {
        assert!(tokio::time::Instant::now() < deadline, "the leader has not resigned");
        cluster.partition_node(leader);
        tokio::time::sleep(ELECTION_TIMEOUT * 3 / 4).await;
        cluster.heal_links();
        tokio::time::sleep(ELECTION_TIMEOUT / 20).await;
    }
    history.write_commits(10).await;
    history.check_log(&cluster.connect_to_node(leader), Lsn(0)).await;
}

#[tokio::test]
async fn follower_votes_early_although_appends_were_queued_when_the_leader_exited() {
    let mut cluster = TestCluster::start_with_stable_leader().await;
    let [leader, successor, voter] = cluster.list_roles().await;
    cluster.restart_with_short_election_timeout(successor).await;
    cluster.cut_link(successor, voter);
    let term = cluster.get_metric(leader, "log_term");
    cluster.stop_node(leader).await;

    // The leader's last stream: a burst of empty appends, directly followed by its end.
    let config = cluster.create_config(leader);
    let [from, to] = [leader, voter].map(|index| index as u64 + 1);
    let kind = MessageType::MsgAppend as i32;
    let packet = (RaftMessage { kind, from, to, term, ..RaftMessage::default() }, Bytes::new());
    let fragment = split_packet(encode_database(config.database), packet).next().unwrap();
    let channel = Transport::default().connect(&config.nodes[voter].address).unwrap();
    let response = LogPeerClient::new(channel).replicate(stream::iter(vec![fragment; 200])).await;
    response.unwrap().into_inner().count().await;

    cluster.heal_links();
    // A renewed lease would keep the voter from voting or standing for `TIMEOUT`.
    timeout(TIMEOUT / 2, cluster.find_leader()).await.expect("the voter has ended its lease");
}
