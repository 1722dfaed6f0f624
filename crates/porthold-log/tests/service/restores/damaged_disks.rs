//! Damaged disks from before, during and after a restore.

use std::time::Duration;

use porthold_core::{Deadline, FileFormat, LogService, Lsn};
use porthold_protocol::NodeState;
use porthold_protocol::wire::{LogDiskCondition, LogManifest};
use prost::Message;
use tokio::time::sleep;

use super::{
    MANIFEST_FORMAT, check_reads, edit_manifest, mark_disk, read_manifest, restart_with_marks,
    restore_damaged_disk, restore_disks, save_disks_at, save_rebuilt_disk, write_commits,
};
use crate::cluster::{NODE_COUNT, REFUSAL_PERIOD, TestCluster, create_deadline, wait_until};
use crate::commit_ids::{start_cluster, write_outcomes};
use crate::history::read_commit_ids;
use crate::incarnations::create_incarnation;
use crate::recovery::assert_refuses_service;

#[tokio::test]
async fn damaged_disk_from_before_a_restore_drops_the_ids_of_the_lost_history() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    write_outcomes(&mut history, 2000).await;
    let (end_lsn, kept) = (history.get_end_lsn(), history.commits.clone());
    wait_until("the node has the log", || cluster.get_status(0).lsn == end_lsn).await;
    cluster.stop_all().await;
    let copies = [0, 1, 2].map(|index| cluster.save_disk(index));
    cluster.start_all().await;
    write_outcomes(&mut history, 20_000).await;
    let lost = history.commits[2001];
    let has_id =
        || read_manifest(&cluster, 0).snapshot.is_some_and(|it| it.archived_lsn > lost.lsn.0);
    wait_until("the id is in a file", has_id).await;
    drop((log, history));
    cluster.stop_all().await;
    edit_manifest(&cluster, 0, |manifest| manifest.set_condition(LogDiskCondition::Rebuilding));
    let damaged = cluster.save_disk(0);
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &copies[index]));
    restart_with_marks(&mut cluster, 1 << 45).await;
    let end_lsn = cluster.connect("reader").read_status(create_deadline()).await.unwrap().end_lsn;
    cluster.wait_until_running().await;
    cluster.stop_node(0).await;
    cluster.restore_disk(0, &damaged);
    cluster.start_node(0).await;

    let log = cluster.connect_to_node(0);
    let search = log.find_commit_id(lost.outcome.id, end_lsn, create_deadline()).await;
    assert_eq!(search.unwrap().entry, None);
    assert!(read_commit_ids(&log, Lsn(0), end_lsn).await == kept);
}

#[tokio::test]
async fn mark_of_a_damaged_disk_of_an_earlier_restore_is_not_pending() {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    let mut commits = write_commits(&cluster, 1).await;
    let copies = save_disks_at(&mut cluster, commits[0].1).await;
    restart_with_marks(&mut cluster, 1 << 41).await;
    let abandoned = save_disks_at(&mut cluster, Lsn(1 << 41)).await;
    restore_disks(&cluster, &copies);
    restart_with_marks(&mut cluster, 1 << 40).await;
    save_disks_at(&mut cluster, Lsn(1 << 40)).await;

    cluster.restore_disk(2, &abandoned[2]);
    std::fs::remove_file(&cluster.list_files(2, "segment")[0]).unwrap();
    cluster.start_all().await;
    commits.extend(write_commits(&cluster, 1).await);
    check_reads(&cluster.connect("reader"), &commits).await;
}

#[tokio::test]
async fn damaged_disk_of_an_earlier_restore_gets_the_ids_of_a_later_copy() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    let early = save_disks_at(&mut cluster, history.get_end_lsn()).await;
    cluster.start_all().await;
    write_outcomes(&mut history, 2000).await;
    let (end_lsn, expected) = (history.get_end_lsn(), history.commits.clone());
    drop((log, history));
    let late = save_disks_at(&mut cluster, end_lsn).await;
    restore_disks(&cluster, &early);
    restart_with_marks(&mut cluster, 1 << 40).await;
    write_commits(&cluster, 140).await;
    wait_until("the ids are in a file", || read_manifest(&cluster, 0).snapshot.is_some()).await;
    cluster.stop_all().await;
    // As on a disk that was rebuilt after the restore.
    edit_manifest(&cluster, 0, |manifest| manifest.restore_mark = None);
    std::fs::remove_file(&cluster.list_files(0, "segment")[0]).unwrap();
    let damaged = cluster.save_disk(0);
    restore_disks(&cluster, &late);
    restart_with_marks(&mut cluster, 1 << 41).await;
    save_disks_at(&mut cluster, Lsn(1 << 41)).await;

    cluster.restore_disk(0, &damaged);
    cluster.start_all().await;
    cluster.wait_until_running().await;
    assert!(read_commit_ids(&cluster.connect_to_node(0), Lsn(0), end_lsn).await == expected);
}

#[tokio::test]
async fn damaged_disk_of_a_marked_copy_gets_the_ids_of_the_original() {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    let mut commits = write_commits(&cluster, 1).await;
    let originals = save_disks_at(&mut cluster, commits[0].1).await;
    let rebuilt = save_rebuilt_disk(&mut cluster, commits[0].1.0 + 100).await;
    restore_disks(&cluster, &originals);
    cluster.start_all().await;
    commits.extend(write_commits(&cluster, 40).await);
    cluster.wait_until_running().await;

    cluster.stop_node(0).await;
    restore_damaged_disk(&cluster, &rebuilt, "segment");
    cluster.start_node(0).await;
    cluster.wait_until_running().await;
    check_reads(&cluster.connect_to_node(0), &commits).await;
}

#[tokio::test]
async fn damaged_disk_of_another_history_with_higher_lsns_stays_out_of_the_running_log() {
    for (is_restored, extension) in [(false, "segment"), (true, "segment"), (false, "ids")] {
        let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
        let mut commits = write_commits(&cluster, 1).await;
        let originals = save_disks_at(&mut cluster, commits[0].1).await;
        let rebuilt = save_rebuilt_disk(&mut cluster, 1 << 41).await;
        restore_disks(&cluster, &originals);
        if is_restored {
            (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 40));
        }
        cluster.start_all().await;
        commits.extend(write_commits(&cluster, 1).await);
        cluster.wait_until_running().await;

        cluster.stop_node(0).await;
        restore_damaged_disk(&cluster, &rebuilt, extension);
        cluster.start_node(0).await;
        sleep(REFUSAL_PERIOD).await;
        assert_eq!(cluster.get_status(0).state, NodeState::Loading, "{is_restored} {extension}");
        cluster.stop_node(1).await;
        cluster.start_node(1).await;
        commits.extend(write_commits(&cluster, 1).await);

        cluster.stop_node(0).await;
        cluster.wipe_disk(0);
        cluster.start_node(0).await;
        cluster.wait_until_running().await;
        check_reads(&cluster.connect_to_node(0), &commits).await;
    }
}

#[tokio::test]
async fn damaged_disk_with_a_version_4_manifest_stays_out_of_a_later_incarnation() {
    check_damaged_version_4_disk(true).await;
}

/// A known issue: see `journal/bugs/restores/old-damaged-disk-fails-log.md`.
#[tokio::test]
#[should_panic(expected = "a current node has state=Failed")]
async fn damaged_disk_with_a_version_4_manifest_stays_out_of_the_running_log() {
    check_damaged_version_4_disk(false).await;
}

/// Gives a running restored log a damaged disk of an abandoned restore with higher LSNs.
async fn check_damaged_version_4_disk(has_incarnation: bool) {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    let (_, lsn) = write_commits(&cluster, 1).await[0];
    let originals = save_disks_at(&mut cluster, lsn).await;
    let rebuilt = save_rebuilt_disk(&mut cluster, 1 << 41).await;
    restore_disks(&cluster, &originals);
    if has_incarnation {
        create_incarnation(&mut cluster);
    }
    restart_with_marks(&mut cluster, 1 << 40).await;
    write_commits(&cluster, 1).await;
    cluster.wait_until_running().await;

    cluster.stop_node(0).await;
    restore_damaged_disk(&cluster, &rebuilt, "segment");
    let manifest = LogManifest { restore: None, ..read_manifest(&cluster, 0) };
    let format = FileFormat { version: 4, ..MANIFEST_FORMAT };
    let bytes = format.encode_file(cluster.config.database, &manifest.encode_to_vec());
    std::fs::write(cluster.locate_directory(0).join("manifest"), bytes).unwrap();
    cluster.start_node(0).await;
    let (log, mut deadline) = (cluster.connect("reader"), create_deadline());
    while Deadline::now() < deadline {
        if cluster.get_status(0).state == NodeState::Running {
            deadline = deadline.min(Deadline::now() + REFUSAL_PERIOD);
        }
        log.read_status(Deadline::now() + Duration::from_millis(100)).await.ok();
        let has_failed = |index| cluster.get_status(index).state == NodeState::Failed;
        assert!(!(1..NODE_COUNT).any(has_failed), "a current node has state=Failed");
    }
}

#[tokio::test]
async fn damaged_disk_of_a_restore_keeps_two_disks_from_before_it_loading() {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    let (_, lsn) = write_commits(&cluster, 1).await[0];
    let old_disks = save_disks_at(&mut cluster, lsn).await;
    let rebuilt = save_rebuilt_disk(&mut cluster, 1 << 40).await;
    restore_disks(&cluster, &old_disks);
    restore_damaged_disk(&cluster, &rebuilt, "segment");
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
}

#[tokio::test]
async fn damaged_marked_disk_keeps_two_disks_from_before_its_restore_loading() {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    let (_, mut lsn) = write_commits(&cluster, 1).await[0];
    // In the second round, the old disks have a restore too, whose gap the damage also hides.
    for above_lsn in [1 << 40, 1 << 41] {
        let old_disks = save_disks_at(&mut cluster, lsn).await;
        restart_with_marks(&mut cluster, above_lsn).await;
        (_, lsn) = write_commits(&cluster, 1).await[0];
        let current_disks = save_disks_at(&mut cluster, lsn).await;
        restore_disks(&cluster, &old_disks);
        restore_damaged_disk(&cluster, &current_disks[0], "segment");
        cluster.start_all().await;
        assert_refuses_service(&cluster, &[0, 1, 2]).await;

        cluster.stop_all().await;
        restore_disks(&cluster, &current_disks);
        cluster.start_all().await;
    }
}

#[tokio::test]
async fn damaged_disk_of_the_same_restore_stops_a_running_log_that_has_lost_commits() {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    restart_with_marks(&mut cluster, 1 << 40).await;
    let old_disks = save_disks_at(&mut cluster, Lsn(1 << 40)).await;
    cluster.start_all().await;
    let (_, lost_lsn) = write_commits(&cluster, 5).await[4];
    let has_heard = || read_manifest(&cluster, 0).observed_lsn >= lost_lsn.0;
    wait_until("the disk has the observation", has_heard).await;
    let [current, ..] = save_disks_at(&mut cluster, lost_lsn).await;
    restore_disks(&cluster, &old_disks);
    cluster.start_all().await;
    cluster.wait_until_running().await;

    cluster.stop_node(0).await;
    restore_damaged_disk(&cluster, &current, "segment");
    cluster.start_node(0).await;
    let log = cluster.connect("reader");
    let deadline = create_deadline();
    while (0..NODE_COUNT).all(|index| cluster.get_status(index).state != NodeState::Failed) {
        assert!(Deadline::now() < deadline, "no node has failed for lost_lsn={lost_lsn}");
        log.read_status(Deadline::now() + Duration::from_millis(100)).await.ok();
    }
}
