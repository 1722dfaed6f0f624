//! A restart while another node is down, which succeeds only if the disk is provably current.

use std::fs;

use porthold_core::{Epoch, LogService, Lsn};
use porthold_log::RestoredDisk;
use porthold_protocol::{AdminCommand, NodeState};
use tempfile::TempDir;

use crate::cluster::{
    NODE_COUNT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until,
};
use crate::history::{History, create_identity};
use crate::recovery::{assert_refuses_service, flip_byte};
use crate::restores::{list_gaps, mark_disk};

/// Returns a cluster whose nodes all have 100 commits, and whose files do not change while it is idle.
async fn start_with_history() -> (TestCluster, History) {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.options.maintenance_interval = 10 * TIMEOUT;
        cluster.options.segment_bytes = 64 << 20;
    })
    .await;
    let mut history = History::open(&cluster.connect("primary")).await;
    history.write_commits(100).await;
    let has_log = |index| cluster.get_status(index).lsn == history.get_end_lsn();
    wait_until("every node has the log", || (0..NODE_COUNT).all(has_log)).await;
    (cluster, history)
}

/// A stopped cluster in which nodes 0 and 1 have commits that node 2 and every client know nothing of.
struct OldCopy {
    cluster: TestCluster,
    /// Node 1's files from before those commits.
    disk: TempDir,
    restart_record: Vec<u8>,
    end_lsn: Lsn,
}

impl OldCopy {
    /// Copies the files of node 1 during its last process, or with `restarts_node` before it.
    async fn create(restarts_node: bool) -> Self {
        let (mut cluster, mut history) = start_with_history().await;
        if restarts_node {
            cluster.stop_node(1).await;
        } else {
            // After the election that this may cause, the copy has the last term too.
            cluster.stop_node(2).await;
            history.write_commits(1).await;
        }
        let disk = cluster.save_disk(1);
        let restart_record = fs::read(cluster.locate_restart_record(1)).unwrap();
        if restarts_node {
            cluster.start_node(1).await;
            cluster.wait_until_running().await;
            cluster.stop_node(2).await;
        }
        history.write_commits(100).await;
        let end_lsn = history.get_end_lsn();
        drop(history);
        cluster.stop_all().await;
        Self { cluster, disk, restart_record, end_lsn }
    }

    /// Lets node 1 announce its start to the others, and then fail to replace its manifest.
    async fn interrupt_recovery(&mut self) {
        let cluster = &mut self.cluster;
        let temporary_path = cluster.locate_directory(1).join("temporary");
        fs::create_dir(&temporary_path).unwrap();
        // Node 2 must not learn of the commits.
        cluster.cut_link(0, 2);
        cluster.cut_link(2, 0);
        cluster.cut_link(2, 1);
        cluster.start_all().await;
        wait_until("the node fails", || cluster.get_status(1).state == NodeState::Failed).await;
        cluster.stop_all().await;
        cluster.heal_links();
        fs::remove_dir(temporary_path).unwrap();
    }

    /// Asserts that node 1 waits for node 0, and that the log then has every commit.
    async fn assert_waits_for_every_node(mut self) {
        self.cluster.start_node(1).await;
        self.cluster.start_node(2).await;
        assert_refuses_service(&self.cluster, &[1]).await;
        self.cluster.start_node(0).await;
        self.assert_has_every_commit().await;
    }

    async fn assert_has_every_commit(&self) {
        let status = self.cluster.connect("test").read_status(create_deadline()).await;
        assert_eq!(status.unwrap().end_lsn, self.end_lsn);
    }
}

#[tokio::test]
async fn commits_continue_through_any_restarts_while_one_node_is_down() {
    let (mut cluster, mut history) = start_with_history().await;
    let [dead, first, second] = cluster.list_roles().await;
    cluster.stop_node(dead).await;
    for restarted in [&[first][..], &[second], &[first, second], &[first], &[first]] {
        drop(history.send_commits(100));
        for &index in restarted {
            cluster.stop_node(index).await;
        }
        for &index in restarted {
            cluster.start_node(index).await;
        }
        history.write_commits(10).await;
    }
    // A rebuilt node learns the others' start ids, and so can confirm their records.
    cluster.wipe_disk(dead);
    cluster.start_node(dead).await;
    cluster.wait_until_running().await;
    cluster.stop_node(first).await;
    cluster.stop_node(second).await;
    cluster.start_node(second).await;
    history.write_commits(10).await;
    history.check_log(&cluster.connect_to_node(dead), Lsn(0)).await;
}

#[tokio::test]
async fn a_current_disk_gives_its_commits_to_a_node_that_lacks_them() {
    let mut copy = OldCopy::create(false).await;
    copy.cluster.start_node(1).await;
    copy.cluster.start_node(2).await;
    copy.assert_has_every_commit().await;
}

#[tokio::test]
async fn a_directory_that_is_copied_back_waits_for_every_node() {
    for restarts_node in [false, true] {
        let copy = OldCopy::create(restarts_node).await;
        copy.cluster.restore_disk(1, &copy.disk);
        copy.assert_waits_for_every_node().await;
    }
}

/// As after a reboot, or in a new container.
#[tokio::test]
async fn a_disk_without_a_valid_record_waits_for_every_node() {
    for is_removed in [false, true] {
        let copy = OldCopy::create(false).await;
        let path = copy.cluster.locate_restart_record(1);
        if is_removed {
            fs::remove_file(path).unwrap()
        } else {
            flip_byte(&path, 300)
        }
        copy.assert_waits_for_every_node().await;
    }
}

/// As on a machine from which the node was moved, or one that is reverted to a snapshot of its memory.
#[tokio::test]
async fn an_old_disk_with_its_old_record_waits_for_every_node() {
    let copy = OldCopy::create(true).await;
    copy.cluster.restore_disk(1, &copy.disk);
    fs::write(copy.cluster.locate_restart_record(1), &copy.restart_record).unwrap();
    copy.assert_waits_for_every_node().await;
}

/// As after a revert to a snapshot of a running process.
#[tokio::test]
async fn an_old_record_of_the_last_process_waits_if_the_other_node_heard_of_a_later_commit() {
    let (mut cluster, mut history) = start_with_history().await;
    let [leader, reverted, lagging] = cluster.list_roles().await;
    cluster.get_node(lagging).execute_command(AdminCommand::StopIngest).await.unwrap();
    history.write_commits(1).await;
    let record_path = cluster.locate_restart_record(reverted);
    let (record, disk) = (fs::read(&record_path).unwrap(), cluster.save_disk(reverted));
    history.write_commits(100).await;
    let end_lsn = history.get_end_lsn();
    drop(history);
    let has_heard = || cluster.get_metric(lagging, "log_observed_lsn") == end_lsn.0;
    wait_until("the third node hears of the commits", has_heard).await;
    cluster.stop_node(leader).await;
    cluster.stop_node(reverted).await;
    cluster.restore_disk(reverted, &disk);
    fs::write(record_path, record).unwrap();
    cluster.start_node(reverted).await;
    assert_refuses_service(&cluster, &[reverted]).await;
}

/// A known issue: see `journal/bugs/restores/memory-snapshot-is-trusted.md`.
#[tokio::test]
#[should_panic(expected = "the log serves without its acknowledged commits")]
async fn an_old_record_of_the_last_process_never_loses_commits() {
    let OldCopy { mut cluster, disk, restart_record, end_lsn } = OldCopy::create(false).await;
    cluster.restore_disk(1, &disk);
    fs::write(cluster.locate_restart_record(1), restart_record).unwrap();
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    if let Ok(status) = cluster.connect("test").read_status(create_deadline()).await {
        assert!(status.end_lsn >= end_lsn, "the log serves without its acknowledged commits");
    }
}

#[tokio::test]
async fn an_old_disk_stays_untrusted_after_a_recovery_that_was_interrupted() {
    let mut copy = OldCopy::create(true).await;
    copy.cluster.restore_disk(1, &copy.disk);
    copy.interrupt_recovery().await;
    copy.assert_waits_for_every_node().await;
}

/// The other nodes then know a start id that the interrupted process added to the old record.
#[tokio::test]
async fn an_old_record_stays_untrusted_after_a_recovery_that_was_interrupted() {
    let mut copy = OldCopy::create(true).await;
    copy.cluster.restore_disk(1, &copy.disk);
    fs::write(copy.cluster.locate_restart_record(1), &copy.restart_record).unwrap();
    copy.interrupt_recovery().await;
    copy.assert_waits_for_every_node().await;
}

/// The missing node may be a leader that counts the entries that a copy would replace.
#[tokio::test]
async fn a_node_that_rejoins_by_its_record_copies_nothing_from_a_longer_log() {
    let mut copy = OldCopy::create(false).await;
    let cluster = &mut copy.cluster;
    let read_segments = |cluster: &TestCluster| -> Vec<u8> {
        cluster.list_files(2, "segment").iter().flat_map(|path| fs::read(path).unwrap()).collect()
    };
    let old_bytes = read_segments(cluster);
    // Node 1 answers node 2 but cannot recover, so no leader sends entries.
    cluster.cut_link(1, 2);
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    wait_until("node 2 recovers", || cluster.get_status(2).state == NodeState::Running).await;
    assert!(old_bytes.starts_with(&read_segments(cluster)), "node 2 has new frames");
    cluster.heal_links();
    copy.assert_has_every_commit().await;
}

#[tokio::test]
async fn marked_disks_wait_for_the_third_mark() {
    let (mut cluster, history) = start_with_history().await;
    drop(history);
    cluster.stop_all().await;
    for index in [1, 2] {
        let disk = RestoredDisk::open(&cluster.locate_directory(index), cluster.config.database);
        disk.unwrap().write_mark(cluster.config.get_incarnation(), Lsn(1 << 40)).unwrap();
        cluster.start_node(index).await;
    }
    assert_refuses_service(&cluster, &[1, 2]).await;
}

#[tokio::test]
async fn two_current_disks_continue_their_history_and_a_marked_third_waits() {
    let mut copy = OldCopy::create(false).await;
    let cluster = &mut copy.cluster;
    let disk = RestoredDisk::open(&cluster.locate_directory(0), cluster.config.database);
    disk.unwrap().write_mark(cluster.config.get_incarnation(), Lsn(1 << 40)).unwrap();
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    cluster.wait_until_running().await;
    cluster.start_node(0).await;
    tokio::time::sleep(REFUSAL_PERIOD).await;
    assert_eq!(cluster.get_status(0).state, NodeState::Loading);
    copy.assert_has_every_commit().await;

    // Completing the marks keeps what the two nodes committed after the first mark.
    let cluster = &mut copy.cluster;
    let log = cluster.connect("primary");
    let writer = log.open_writer(Epoch(1), create_identity("second"), create_deadline()).await;
    let end_lsn = writer.unwrap().start_lsn();
    assert!(end_lsn > copy.end_lsn);
    drop(log);
    cluster.stop_all().await;
    [1, 2].into_iter().for_each(|index| mark_disk(cluster, index, 1 << 40));
    cluster.start_all().await;
    assert_eq!(list_gaps(cluster).await, [(end_lsn.0, 1 << 40)]);
}

#[tokio::test]
async fn a_node_serves_without_a_record_and_follows_no_link_to_one() {
    let mut cluster = TestCluster::new();
    let target = tempfile::NamedTempFile::new().unwrap();
    fs::write(&target, "unrelated").unwrap();
    for index in 0..NODE_COUNT {
        std::os::unix::fs::symlink(&target, cluster.locate_restart_record(index)).unwrap();
        cluster.try_start_node(index, true).await.unwrap();
    }
    History::open(&cluster.connect("primary")).await.write_commits(10).await;
    assert_eq!(fs::read_to_string(&target).unwrap(), "unrelated");
}

/// As after a revert of two machines to snapshots of their memory.
#[tokio::test]
async fn a_reverted_leader_stops_once_a_follower_knows_of_a_later_commit() {
    let mut cluster = TestCluster::start_with(|cluster| {
        // Only node 0 campaigns in time, and nothing changes the files of an idle node.
        cluster.options.election_timeout = TIMEOUT;
        cluster.options.maintenance_interval = 10 * TIMEOUT;
        cluster.options.segment_bytes = 64 << 20;
    })
    .await;
    let mut history = History::open(&cluster.connect("primary")).await;
    cluster.get_node(2).execute_command(AdminCommand::StopIngest).await.unwrap();
    history.write_commits(1).await;
    let copies = [0, 1].map(|index| {
        (fs::read(cluster.locate_restart_record(index)).unwrap(), cluster.save_disk(index))
    });
    history.write_commits(100).await;
    let has_heard = || cluster.get_metric(2, "log_observed_lsn") == history.get_end_lsn().0;
    wait_until("the third node hears of the commits", has_heard).await;
    drop(history);
    cluster.stop_all().await;
    for (index, (record, disk)) in copies.iter().enumerate() {
        cluster.restore_disk(index, disk);
        fs::write(cluster.locate_restart_record(index), record).unwrap();
        cluster.start_node(index).await;
    }
    cluster.wait_until_running().await;
    cluster.start_node(2).await;
    let deadline = create_deadline();
    while cluster.get_status(0).state != NodeState::Failed {
        assert!(tokio::time::Instant::now() < deadline, "the leader continues the old history");
        let log = cluster.connect_to_node(0);
        log.read_status(tokio::time::Instant::now() + REFUSAL_PERIOD).await.ok();
        tokio::time::sleep(REFUSAL_PERIOD / 10).await;
    }
}
