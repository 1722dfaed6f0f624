//! A marked copy and its original stay apart, also at each other's addresses.

use std::sync::Arc;

use porthold_client::LogClient;
use porthold_core::{Deadline, Error, LogService};
use porthold_net::Transport;
use porthold_protocol::log_codec::{PacketReader, split_packets};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::{LogRestore, RaftMessage};
use tokio::time::timeout;

use super::{list_gaps, mark_disk, restart_with_marks, write_commits};
use crate::cluster::{
    CLIENT, NODE_COUNT, REFUSAL_PERIOD, TestCluster, create_deadline, wait_until,
};
use crate::incarnations::create_incarnation;

/// Stops `original`, and returns a stopped cluster with copies of its disks.
async fn copy_cluster(original: &mut TestCluster) -> TestCluster {
    let mut copy = TestCluster::new();
    original.stop_all().await;
    copy.config.database = original.config.database;
    for index in 0..NODE_COUNT {
        std::fs::create_dir(copy.locate_directory(index)).unwrap();
        copy.restore_disk(index, &original.save_disk(index));
    }
    copy
}

/// Returns a stopped cluster with one commit, and its unmarked copy. The copy has a new incarnation
/// if `has_incarnation` is set, and otherwise that of its original.
async fn create_original_and_copy(has_incarnation: bool) -> (TestCluster, TestCluster) {
    let mut original = TestCluster::start().await;
    write_commits(&original, 1).await;
    let mut copy = copy_cluster(&mut original).await;
    if has_incarnation {
        create_incarnation(&mut copy);
    }
    (original, copy)
}

#[tokio::test]
async fn marked_copy_at_the_address_of_a_stopped_node_counts_as_down() {
    let (mut original, mut copy) = create_original_and_copy(true).await;
    restart_with_marks(&mut copy, 1 << 45).await;
    assert_eq!(list_gaps(&copy).await.len(), 1);
    original.start_all().await;
    original.wait_until_running().await;
    let (_, end_lsn) = write_commits(&original, 1).await[0];
    let [reused, restarted, third] = copy.list_roles().await;
    original.stop_node(reused).await;
    original.reassign_address(reused, &copy);

    original.cut_link(CLIENT, restarted);
    original.cut_link(CLIENT, third);
    let log = original.connect("reader");
    let status = timeout(REFUSAL_PERIOD, log.read_status(create_deadline())).await;
    assert!(status.is_err(), "{status:?}");
    original.heal_links();
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, end_lsn);

    original.stop_node(restarted).await;
    original.start_node(restarted).await;
    original.wait_until_running().await;
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, end_lsn);
}

#[tokio::test]
async fn node_at_the_address_of_a_marked_copy_refuses_its_raft_messages() {
    let cluster = TestCluster::start().await;
    let (database, address) = (cluster.config.database, &cluster.create_config(1).nodes[0].address);
    let mut stub = LogPeerClient::new(Transport::default().connect(address).unwrap());
    let kind = raft::eraftpb::MessageType::MsgHeartbeat as i32;
    let incarnation = cluster.config.get_incarnation().0;
    let heartbeat =
        RaftMessage { kind, incarnation, from: 2, to: 1, term: 1 << 32, ..RaftMessage::default() };
    let restore = Some(LogRestore { mark_ids: vec![1, 2, 3], epoch_id: 0 });
    for (message, expected) in [
        (RaftMessage { restore, ..heartbeat.clone() }, "took no part in the restore"),
        (RaftMessage { incarnation: 2 << 48, ..heartbeat }, "it has incarnation=1-"),
    ] {
        let (sender, receiver) = tokio::sync::mpsc::channel(1);
        sender.try_send((message, bytes::Bytes::new())).unwrap();
        let response = stub.replicate(split_packets(database, receiver)).await.unwrap();
        let mut replies = PacketReader::<()>::new(database, response.into_inner());
        let error = loop {
            assert!(cluster.get_metric(0, "log_term") < 1 << 32);
            if let Err(error) = replies.wait_for_packet().await {
                break error;
            }
        };
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn client_of_a_stopped_copy_neither_uses_nor_fails_the_original_at_one_of_its_addresses() {
    let (mut original, mut copy) = create_original_and_copy(true).await;
    restart_with_marks(&mut copy, 1 << 45).await;
    let (config, transport) = (Arc::new(copy.create_config(CLIENT)), Transport::default());
    let connect = || LogClient::new(config.clone(), transport.clone(), "reader").unwrap();
    let warm = connect();
    warm.read_status(create_deadline()).await.unwrap();
    copy.stop_all().await;
    original.start_all().await;
    original.wait_until_running().await;
    let leader = original.find_leader().await;
    let addresses = [copy.create_config(CLIENT), original.create_config(leader)]
        .map(|config| config.nodes[leader].address.clone());
    transport.set_redirects([addresses.into()].into());

    let (cold, deadline) = (connect(), Deadline::now() + REFUSAL_PERIOD);
    let statuses = tokio::join!(cold.read_status(deadline), warm.read_status(deadline));
    assert!(
        matches!(statuses, (Err(Error::Timeout { .. }), Err(Error::Timeout { .. }))),
        "{statuses:?}"
    );
    assert!(original.get_metric(leader, "log_observed_lsn") < 1 << 45);
}

#[tokio::test]
async fn old_cluster_file_reaches_the_log_through_the_only_node_that_has_not_moved() {
    let mut cluster = TestCluster::start().await;
    let (_, end_lsn) = write_commits(&cluster, 1).await[0];
    let config = cluster.create_config(0);
    cluster.stop_all().await;
    // Node 0 now names its peers differently, and their old addresses no longer answer.
    for index in [1, 2] {
        cluster.move_address(0, index);
    }
    cluster.start_all().await;
    let log = LogClient::new(Arc::new(config), Transport::default(), "reader").unwrap();
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, end_lsn);
}

/// Starts both clusters, and then restarts two nodes of `copy` with node 0 of `original` as their third.
async fn check_clusters_stay_apart(mut original: TestCluster, mut copy: TestCluster) {
    for cluster in [&mut original, &mut copy] {
        cluster.start_all().await;
        let (_, end_lsn) = write_commits(cluster, 1).await[0];
        let has_commit = |index| cluster.get_status(index).lsn == end_lsn;
        wait_until("every node has the commit", || (0..NODE_COUNT).all(has_commit)).await;
        cluster.wait_until_running().await;
    }
    let end_lsn = original.get_status(0).lsn;
    copy.stop_all().await;
    copy.reassign_address(0, &original);
    if copy.config.incarnation == original.config.incarnation {
        // Only log nodes distinguish a copy that has skipped `new-incarnation`.
        copy.misdirect_link(CLIENT, 0, 0);
    }
    copy.start_node(1).await;
    copy.start_node(2).await;
    copy.wait_until_running().await;
    write_commits(&copy, 20).await;
    assert_eq!(original.get_metric(0, "log_observed_lsn"), end_lsn.0);

    // The start of the copy's node 1 must not have replaced the start id of the original's.
    original.stop_node(2).await;
    original.stop_node(1).await;
    original.start_node(1).await;
    let status = original.connect("reader").read_status(create_deadline()).await;
    assert_eq!(status.unwrap().end_lsn, end_lsn);
}

#[tokio::test]
async fn running_copy_leaves_a_node_of_its_restored_original_unchanged() {
    for has_incarnations in [true, false] {
        let (mut original, copy) = create_original_and_copy(has_incarnations).await;
        if has_incarnations {
            create_incarnation(&mut original);
        }
        for index in 0..NODE_COUNT {
            mark_disk(&original, index, 1 << 40);
            mark_disk(&copy, index, 1 << 45);
        }
        check_clusters_stay_apart(original, copy).await;
    }
}

#[tokio::test]
async fn recovering_copy_ignores_a_node_of_its_original() {
    for has_incarnation in [true, false] {
        let (original, copy) = create_original_and_copy(has_incarnation).await;
        (0..NODE_COUNT).for_each(|index| mark_disk(&copy, index, 1 << 45));
        check_clusters_stay_apart(original, copy).await;
    }
}

#[tokio::test]
async fn two_copies_of_marked_disks_stay_apart() {
    let mut original = TestCluster::start().await;
    write_commits(&original, 1).await;
    original.stop_all().await;
    (0..NODE_COUNT).for_each(|index| mark_disk(&original, index, 1 << 45));
    let copy = copy_cluster(&mut original).await;
    check_clusters_stay_apart(original, copy).await;
}
