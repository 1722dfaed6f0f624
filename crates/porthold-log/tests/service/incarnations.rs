//! A restored copy is another database (invariant 17).

use std::path::PathBuf;

use porthold_core::{Error, Incarnation, LogService, Lsn};
use porthold_net::Transport;
use porthold_protocol::log_codec::{PacketReader, split_packets};
use porthold_protocol::wire::log_client::LogClient as LogStub;
use porthold_protocol::wire::{LogMethod, LogRequest, LogStatusReply};
use tokio::time::sleep;

use crate::cluster::{
    INITIAL_INCARNATION, NODE_COUNT, REFUSAL_PERIOD, TestCluster, create_deadline,
};
use crate::recovery::assert_refuses_service;
use crate::restores::{
    check_reads, list_gaps, mark_disk, restart_with_marks, restore_damaged_disk, restore_disks,
    save_disks_at, save_rebuilt_disk, write_commits,
};

/// Changes the cluster file as `porthold new-incarnation` does.
pub fn create_incarnation(cluster: &mut TestCluster) {
    let previous = cluster.config.get_incarnation();
    cluster.config.incarnation = Some(previous.create_successor(previous, rand::random()).unwrap());
}

/// Returns the manifests that nodes have set aside.
fn list_foreign_manifests(cluster: &TestCluster) -> Vec<Vec<u8>> {
    let entries = std::fs::read_dir(cluster.locate_directory(0).with_file_name(".")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let is_set_aside = |path: &PathBuf| path.to_str().unwrap().contains(".set-aside-");
    paths.filter(is_set_aside).map(|path| std::fs::read(path.join("manifest")).unwrap()).collect()
}

fn read_manifest_bytes(cluster: &TestCluster, index: usize) -> Vec<u8> {
    std::fs::read(cluster.locate_directory(index).join("manifest")).unwrap()
}

#[tokio::test]
async fn foreign_disk_is_set_aside_and_rebuilt_only_while_both_peers_run() {
    for is_damaged in [false, true] {
        let mut cluster = TestCluster::start().await;
        let mut commits = write_commits(&cluster, 1).await;
        let originals = save_disks_at(&mut cluster, commits[0].1).await;
        create_incarnation(&mut cluster);
        let foreign = save_rebuilt_disk(&mut cluster, 1 << 41).await;
        // That copy has run on other machines.
        for index in 0..NODE_COUNT {
            std::fs::remove_file(cluster.locate_restart_record(index)).unwrap();
        }
        cluster.config.incarnation = Some(INITIAL_INCARNATION);
        restore_disks(&cluster, &originals);
        cluster.start_all().await;
        commits.extend(write_commits(&cluster, 1).await);
        save_disks_at(&mut cluster, commits[1].1).await;

        if is_damaged {
            restore_damaged_disk(&cluster, &foreign, "segment");
        } else {
            cluster.restore_disk(0, &foreign);
        }
        let manifest = read_manifest_bytes(&cluster, 0);
        cluster.start_node(0).await;
        cluster.start_node(1).await;
        assert_refuses_service(&cluster, &[0, 1]).await;
        assert_eq!(read_manifest_bytes(&cluster, 0), manifest);

        cluster.start_node(2).await;
        cluster.wait_until_running().await;
        commits.extend(write_commits(&cluster, 1).await);
        check_reads(&cluster.connect_to_node(0), &commits).await;
        assert_eq!(list_foreign_manifests(&cluster), [manifest]);
    }
}

#[tokio::test]
async fn stale_cluster_file_changes_no_disk() {
    let mut cluster = TestCluster::start().await;
    create_incarnation(&mut cluster);
    restart_with_marks(&mut cluster, 1 << 40).await;
    let commits = write_commits(&cluster, 1).await;
    save_disks_at(&mut cluster, commits[0].1).await;
    let current = cluster.config.get_incarnation();
    for stale_count in 1..=NODE_COUNT {
        let stale_indexes = Vec::from_iter(0..stale_count);
        let read_manifests = |cluster: &TestCluster| {
            Vec::from_iter(stale_indexes.iter().map(|&index| read_manifest_bytes(cluster, index)))
        };
        let expected = read_manifests(&cluster);
        cluster.config.incarnation = Some(INITIAL_INCARNATION);
        for &index in &stale_indexes {
            cluster.start_node(index).await;
        }
        cluster.config.incarnation = Some(current);
        cluster.start_all().await;
        sleep(REFUSAL_PERIOD).await;
        cluster.stop_all().await;
        assert_eq!(read_manifests(&cluster), expected, "stale_count={stale_count}");
    }
    cluster.start_all().await;
    check_reads(&cluster.connect("reader"), &commits).await;
}

#[tokio::test]
async fn restore_waits_for_the_mark_of_a_disk_of_the_earlier_incarnation() {
    let mut cluster = TestCluster::start().await;
    let (_, end_lsn) = write_commits(&cluster, 1).await[0];
    save_disks_at(&mut cluster, end_lsn).await;
    create_incarnation(&mut cluster);
    for index in 0..NODE_COUNT {
        cluster.start_all().await;
        assert_refuses_service(&cluster, &[0, 1, 2]).await;
        cluster.stop_node(index).await;
        mark_disk(&cluster, index, 1 << 40);
    }
    cluster.start_all().await;
    assert_eq!(list_gaps(&cluster).await, [(end_lsn.0, 1 << 40)]);
    assert!(list_foreign_manifests(&cluster).is_empty());
}

#[tokio::test]
async fn restore_without_an_incarnation_waits_until_it_is_converted() {
    let mut cluster =
        TestCluster::start_with(|it| it.config.incarnation = Some(Incarnation::default())).await;
    let commits = write_commits(&cluster, 1).await;
    save_disks_at(&mut cluster, commits[0].1).await;
    (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 40));
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;

    create_incarnation(&mut cluster);
    restart_with_marks(&mut cluster, 1 << 41).await;
    check_reads(&cluster.connect("reader"), &commits).await;
}

#[tokio::test]
async fn marked_disks_whose_markers_were_old_start_after_another_copy() {
    let mut cluster = TestCluster::start().await;
    let mut commits = write_commits(&cluster, 1).await;
    save_disks_at(&mut cluster, commits[0].1).await;
    let paths =
        Vec::from_iter((0..NODE_COUNT).map(|it| cluster.locate_directory(it).join("synced")));
    let old_markers = Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap()));
    cluster.start_all().await;
    commits.extend(write_commits(&cluster, 1).await);
    save_disks_at(&mut cluster, commits[1].1).await;

    create_incarnation(&mut cluster);
    for index in 0..NODE_COUNT {
        std::fs::write(&paths[index], &old_markers[index]).unwrap();
        mark_disk(&cluster, index, 1 << 40);
        cluster.restore_disk(index, &cluster.save_disk(index));
    }
    cluster.start_all().await;
    check_reads(&cluster.connect("reader"), &commits).await;
}

#[tokio::test]
async fn refuses_a_released_client_whose_file_has_no_incarnation() {
    let cluster =
        TestCluster::start_with(|it| it.config.incarnation = Some(Incarnation::default())).await;
    write_commits(&cluster, 1).await;
    let leader = cluster.find_leader().await;
    let (database, config) = (cluster.config.database, cluster.create_config(leader));
    for old_file in [None, Some(Default::default())] {
        let is_old = old_file.is_some();
        let method = LogMethod::ReadStatus.into();
        let request = LogRequest { method, old_file, ..LogRequest::default() };
        let (sender, receiver) = tokio::sync::mpsc::channel(1);
        sender.try_send((request, bytes::Bytes::new())).unwrap();
        let channel = Transport::default().connect(&config.nodes[leader].address).unwrap();
        let response = LogStub::new(channel).call(split_packets(database, receiver)).await.unwrap();
        let mut replies = PacketReader::<LogStatusReply>::new(database, response.into_inner());
        let error = replies.wait_for_packet().await.err();
        assert_eq!(
            error.map(|it| it.to_string().contains("no incarnation")),
            is_old.then_some(true)
        );
    }
}

#[tokio::test]
async fn client_of_the_earlier_incarnation_stops_although_it_saw_no_lost_commit() {
    let mut cluster = TestCluster::start().await;
    let warm = cluster.connect("reader");
    let cold = cluster.connect("reader");
    warm.read_status(create_deadline()).await.unwrap();
    create_incarnation(&mut cluster);
    restart_with_marks(&mut cluster, 1 << 40).await;
    assert!(write_commits(&cluster, 1).await[0].1 > Lsn(1 << 40));
    cluster.wait_until_running().await;

    let status = cold.read_status(create_deadline()).await;
    assert!(matches!(&status, Err(Error::Invalid(it)) if it.contains("incarnation")), "{status:?}");
    let status = warm.read_status(create_deadline()).await;
    assert!(matches!(status, Err(Error::Diverged(_))), "{status:?}");
}
