//! Losses past the failure budget that leave every file valid. Each must end in a refusal.

use std::time::Duration;

use futures::StreamExt;
use porthold_client::LogClient;
use porthold_core::{Epoch, Error, LogService, Lsn, Result};
use porthold_protocol::{AdminCommand, NodeState};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::cluster::{
    NODE_COUNT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until,
};
use crate::history::{History, create_identity};
use crate::recovery::{assert_refuses_service, flip_byte};

/// Three nodes that have the same 100 commits, and a copy of each one's disk.
struct Fixture {
    cluster: TestCluster,
    history: History,
    backups: [TempDir; NODE_COUNT],
    backup_lsn: Lsn,
}

impl Fixture {
    async fn start() -> Self {
        // With no maintenance step, no file changes while the log is idle.
        let mut cluster = TestCluster::start_with(|cluster| {
            cluster.options.maintenance_interval = 10 * TIMEOUT;
            cluster.options.segment_bytes = 64 << 20;
        })
        .await;
        let mut history = History::open(&cluster.connect("writer")).await;
        history.write_commits(100).await;
        let backup_lsn = history.get_end_lsn();
        for index in 0..NODE_COUNT {
            wait_until("the node has the log", || cluster.get_status(index).lsn == backup_lsn)
                .await;
        }
        cluster.stop_all().await;
        let backups = [0, 1, 2].map(|index| cluster.save_disk(index));
        cluster.start_all().await;
        cluster.wait_until_running().await;
        Self { cluster, history, backups, backup_lsn }
    }

    /// Closes the writer, stops every node and restores the old disks. Returns the current disks.
    async fn restore_old_disks(self) -> (TestCluster, [TempDir; NODE_COUNT]) {
        let Self { mut cluster, history, backups, .. } = self;
        drop(history);
        cluster.stop_all().await;
        let current_disks = [0, 1, 2].map(|index| cluster.save_disk(index));
        (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &backups[index]));
        (cluster, current_disks)
    }

    /// Commits on only two nodes, and returns them and the third.
    async fn commit_without_follower(&mut self) -> [usize; NODE_COUNT] {
        let roles = self.cluster.list_roles().await;
        self.cluster.get_node(roles[2]).execute_command(AdminCommand::StopIngest).await.unwrap();
        self.history.write_commits(100).await;
        roles
    }
}

async fn wait_until_majority_fails(cluster: &TestCluster) {
    let has_failed = |index: &usize| cluster.get_status(*index).state == NodeState::Failed;
    wait_until("a majority fails", || (0..NODE_COUNT).filter(has_failed).count() >= 2).await;
    assert_refuses_service(cluster, &[]).await;
}

#[track_caller]
fn assert_diverged<T>(result: Result<T>) {
    let result = result.map(drop);
    assert!(matches!(result, Err(Error::Diverged(_))), "{result:?}");
}

/// Writes other commits on a log that has only the first 100, until it is longer than before.
async fn write_new_history(cluster: &TestCluster) {
    let log = cluster.connect("new-writer");
    let writer = log.open_writer(Epoch(1), create_identity("next"), create_deadline()).await;
    let mut history = History::resume(writer.unwrap());
    history.write_commits(300).await;
}

#[tokio::test]
async fn damage_to_the_last_acknowledged_frame_counts_as_a_lost_disk_after_a_kill() {
    let mut fixture = Fixture::start().await;
    let [leader, follower, lagging] = fixture.commit_without_follower().await;
    let Fixture { mut cluster, history, backups, .. } = fixture;
    let History { writer, bytes, .. } = history;
    drop(writer);
    // No process remembers the commits, so only the two disks can show the loss.
    for index in [lagging, leader, follower] {
        cluster.kill_node(index).await;
    }
    cluster.restore_disk(lagging, &backups[lagging]);
    let intact_disk = cluster.save_disk(follower);
    for index in [leader, follower] {
        let path = cluster.list_files(index, "segment").pop().unwrap();
        let segment = std::fs::read(&path).unwrap();
        let last_bytes = &bytes[bytes.len() - 300..];
        flip_byte(&path, segment.windows(300).rposition(|window| window == last_bytes).unwrap());
    }
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;

    cluster.stop_node(follower).await;
    cluster.restore_disk(follower, &intact_disk);
    cluster.start_node(follower).await;
    let status = cluster.connect("test").read_status(create_deadline()).await.unwrap();
    assert_eq!(status.end_lsn, Lsn(bytes.len() as u64));
}

#[tokio::test]
async fn opens_directories_with_a_missing_or_damaged_synced_marker() {
    let Fixture { mut cluster, mut history, .. } = Fixture::start().await;
    cluster.stop_all().await;
    for index in [0, 1] {
        std::fs::remove_file(cluster.locate_directory(index).join("synced")).unwrap();
    }
    flip_byte(&cluster.locate_directory(2).join("synced"), 42);
    cluster.start_all().await;
    history.write_commits(10).await;
    history.check_log(&cluster.connect("test"), Lsn(0)).await;
}

#[tokio::test]
async fn an_old_disk_and_a_lost_disk_are_refused_if_the_third_node_heard_of_a_later_commit() {
    let mut fixture = Fixture::start().await;
    let [leader, follower, lagging] = fixture.commit_without_follower().await;
    let Fixture { mut cluster, history, backups, .. } = fixture;
    let end_lsn = history.get_end_lsn();
    drop(history);
    let has_heard = || cluster.get_metric(lagging, "log_observed_lsn") == end_lsn.0;
    wait_until("the third node hears of the commits", has_heard).await;
    cluster.stop_node(leader).await;
    cluster.stop_node(follower).await;
    let current_disk = cluster.save_disk(follower);
    cluster.wipe_disk(leader);
    cluster.restore_disk(follower, &backups[follower]);
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[leader, follower]).await;

    // The third node's manifest keeps the observation.
    cluster.stop_all().await;
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;

    cluster.stop_node(follower).await;
    cluster.restore_disk(follower, &current_disk);
    cluster.start_node(follower).await;
    let status = cluster.connect("test").read_status(create_deadline()).await.unwrap();
    assert_eq!(status.end_lsn, end_lsn);
}

#[tokio::test]
async fn old_disks_are_refused_if_the_writer_has_a_later_acknowledgement() {
    let Fixture { mut cluster, mut history, backups, .. } = Fixture::start().await;
    history.write_commits(100).await;
    cluster.stop_all().await;
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &backups[index]));
    // The configured nodes never report, so the writer has this long to reconnect.
    cluster.options.observation_timeout = REFUSAL_PERIOD;
    cluster.start_all().await;
    for index in 0..NODE_COUNT {
        let get_observed_lsn = || cluster.get_metric(index, "log_observed_lsn");
        wait_until("the writer reports", || get_observed_lsn() == history.get_end_lsn().0).await;
    }
    assert!(timeout(2 * REFUSAL_PERIOD, history.send_commits(1)).await.is_err());
    assert_refuses_service(&cluster, &[]).await;
}

#[tokio::test]
async fn recovery_of_a_majority_waits_for_every_page_node_and_refuses_if_one_is_ahead() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let (end_lsn, backup_lsn) = (fixture.history.get_end_lsn(), fixture.backup_lsn);
    let (mut cluster, current_disks) = fixture.restore_old_disks().await;
    cluster.config.nodes.retain(|node| !node.role.is_compute());
    cluster.options.observation_timeout = 10 * TIMEOUT;
    cluster.start_all().await;
    let page_nodes = ["page-0", "page-1"].map(|name| cluster.connect(name));
    page_nodes[0].report_durable_lsn("page-0", backup_lsn);
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
    page_nodes[1].report_durable_lsn("page-1", end_lsn);
    assert_refuses_service(&cluster, &[0, 1, 2]).await;

    // With two current disks the log has the commits, and the wait ends long before its timeout.
    for index in [0, 1] {
        cluster.stop_node(index).await;
        cluster.restore_disk(index, &current_disks[index]);
    }
    cluster.start_all().await;
    let status = cluster.connect("test").read_status(create_deadline()).await.unwrap();
    assert_eq!(status.end_lsn, end_lsn);
}

#[tokio::test]
async fn a_compute_that_reports_a_later_lsn_after_recovery_stops_the_log() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let [compute, late_compute] =
        ["replica-0", "replica-1"].map(|name| fixture.cluster.connect(name));
    compute.read_status(create_deadline()).await.unwrap();
    late_compute.read_status(create_deadline()).await.unwrap();
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.start_all().await;
    cluster.wait_until_running().await;
    assert_diverged(compute.read_status(create_deadline()).await);
    wait_until_majority_fails(&cluster).await;
    // The failed nodes still refuse a compute that comes later.
    assert_diverged(late_compute.read_status(create_deadline()).await);
}

#[tokio::test]
async fn a_compute_is_refused_by_nodes_that_cannot_recover_what_it_has_seen() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let compute = fixture.cluster.connect("replica-0");
    compute.read_status(create_deadline()).await.unwrap();
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.options.observation_timeout = 10 * TIMEOUT;
    cluster.start_all().await;
    assert_diverged(compute.read_status(create_deadline()).await);
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
}

#[tokio::test]
async fn a_compute_is_refused_once_the_nodes_have_another_database() {
    let mut cluster = TestCluster::start().await;
    let compute = cluster.connect("replica-0");
    compute.read_status(create_deadline()).await.unwrap();
    cluster.stop_all().await;
    cluster.config.database.0 ^= 1;
    for index in 0..NODE_COUNT {
        cluster.wipe_disk(index);
        cluster.try_start_node(index, true).await.unwrap();
    }
    assert_diverged(compute.read_status(create_deadline()).await);
}

/// Opens epoch 2 after a gap that is shorter than the lost history.
async fn open_after_short_gap(cluster: &TestCluster, backup_lsn: Lsn) -> History {
    let (log, above_lsn) = (cluster.connect("restore"), Lsn(backup_lsn.0 + 100));
    let identity = create_identity("restore");
    let writer =
        log.open_writer_above(Epoch(1), identity, backup_lsn, above_lsn, create_deadline());
    History::resume(writer.await.unwrap())
}

#[tokio::test]
async fn observers_from_before_a_deliberate_restore_never_stop_the_log() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let (lost_lsn, backup_lsn) = (fixture.history.get_end_lsn(), fixture.backup_lsn);
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("last-record");
    let running = fixture.cluster.connect("replica-0").with_observation_file(directory.path());
    running.read_status(create_deadline()).await.unwrap();
    let lost_position = running.get_lineage().locate(lost_lsn).unwrap();
    let read_file = || std::fs::read(&path).unwrap_or_default();
    wait_until("the position is saved", || !read_file().is_empty()).await;
    let saved_bytes = read_file();
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.start_all().await;
    let mut history = open_after_short_gap(&cluster, backup_lsn).await;
    let page_node = cluster.connect("page-0");
    page_node.report_durable_position("page-0", lost_position);

    // The new history ends below `lost_lsn`, and then above it.
    for commit_count in [1, 300] {
        history.write_commits(commit_count).await;
        assert_diverged(running.read_status(create_deadline()).await);
        cluster.stop_all().await;
        cluster.options.observation_timeout = REFUSAL_PERIOD;
        cluster.start_all().await;
        std::fs::write(&path, &saved_bytes).unwrap();
        let restarted = cluster.connect("primary").with_observation_file(directory.path());
        let end_lsn = restarted.read_status(create_deadline()).await.unwrap().end_lsn;
        assert_eq!(end_lsn, history.get_end_lsn());
        assert!(restarted.get_lineage().contradicts(lost_position));
        history.write_commits(1).await;
        history.check_log(&restarted, end_lsn).await;
        cluster.wait_until_running().await;
    }
}

#[tokio::test]
async fn page_copies_of_a_later_restore_do_not_let_the_disks_of_an_earlier_one_recover() {
    let Fixture { mut cluster, history, backup_lsn, .. } = Fixture::start().await;
    drop((history, open_after_short_gap(&cluster, backup_lsn).await));
    cluster.stop_all().await;
    let backups = [0, 1, 2].map(|index| cluster.save_disk(index));
    cluster.start_all().await;
    let (log, identity) = (cluster.connect("restore"), create_identity("restore"));
    let writer = log.open_writer_above(Epoch(2), identity, Lsn(0), Lsn(1 << 30), create_deadline());
    let history = History::resume(writer.await.unwrap());
    let [kept, lost] =
        [backup_lsn, history.get_end_lsn()].map(|lsn| log.get_lineage().locate(lsn).unwrap());
    let (mut cluster, _) =
        Fixture { cluster, history, backups, backup_lsn }.restore_old_disks().await;
    cluster.options.waits_for_shards = true;
    cluster.start_all().await;
    let report_position = |name, position| {
        let page_node = cluster.connect(name);
        page_node.report_durable_position(name, position);
        page_node
    };
    let [first, _second] = ["page-0", "page-1"].map(|name| report_position(name, lost));
    assert_refuses_service(&cluster, &[0, 1, 2]).await;

    drop(first);
    let _first = report_position("page-0", kept);
    cluster.wait_until_running().await;
}

#[tokio::test]
async fn old_disks_from_after_a_deliberate_restore_are_refused() {
    let Fixture { mut cluster, history, backup_lsn, .. } = Fixture::start().await;
    drop(history);
    let mut history = open_after_short_gap(&cluster, backup_lsn).await;
    cluster.stop_all().await;
    let backups = [0, 1, 2].map(|index| cluster.save_disk(index));
    cluster.start_all().await;
    let compute = cluster.connect("replica-0");
    history.open_next_epoch(&compute).await;
    let (mut cluster, _) =
        Fixture { cluster, history, backups, backup_lsn }.restore_old_disks().await;
    cluster.start_all().await;
    cluster.wait_until_running().await;
    assert_diverged(compute.read_status(create_deadline()).await);
    wait_until_majority_fails(&cluster).await;
}

#[tokio::test]
async fn a_subscriber_of_the_lost_history_gets_no_record_of_a_longer_new_one() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let compute = fixture.cluster.connect("replica-0");
    let mut batches = compute.subscribe(Lsn(0));
    fixture.history.check_stream(&mut batches, Lsn(0)).await;
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.start_all().await;
    write_new_history(&cluster).await;
    assert_diverged(timeout(TIMEOUT, batches.next()).await.unwrap().unwrap());
    wait_until_majority_fails(&cluster).await;
}

#[tokio::test]
async fn a_page_node_that_was_down_during_a_new_history_stops_the_log_when_it_returns() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("last-record");
    let connect = |cluster: &TestCluster| -> LogClient {
        cluster.connect("page-0").with_observation_file(directory.path())
    };
    let (page_node, start_lsn) = (connect(&fixture.cluster), fixture.history.commits[150].lsn);
    fixture.history.check_log(&page_node, start_lsn).await;
    let is_saved = || std::fs::metadata(&path).is_ok_and(|metadata| metadata.len() > 0);
    wait_until("the last record is saved", is_saved).await;
    drop(page_node);
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.start_all().await;
    write_new_history(&cluster).await;
    let page_node = connect(&cluster);
    page_node.report_durable_lsn("page-0", Lsn(0));
    wait_until_majority_fails(&cluster).await;
}

#[tokio::test]
async fn recovery_of_a_majority_waits_without_a_timeout_for_a_copy_of_every_shard() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let (end_lsn, backup_lsn) = (fixture.history.get_end_lsn(), fixture.backup_lsn);
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.options.waits_for_shards = true;
    cluster.start_all().await;
    // A copy with an empty disk says nothing about the shard.
    let page_nodes = ["page-0", "page-1"].map(|name| cluster.connect(name));
    page_nodes[0].report_durable_lsn("page-0", Lsn(0));
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
    page_nodes[1].report_durable_lsn("page-1", end_lsn);
    assert_refuses_service(&cluster, &[0, 1, 2]).await;

    // The operator gives up both copies.
    drop(page_nodes);
    cluster.stop_all().await;
    cluster.start_all().await;
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
    for index in 0..NODE_COUNT {
        cluster.get_node(index).execute_command(AdminCommand::SkipPageNodes).await.unwrap();
    }
    let status = cluster.connect("test").read_status(create_deadline()).await.unwrap();
    assert_eq!(status.end_lsn, backup_lsn);

    // One copy is enough.
    cluster.stop_all().await;
    cluster.start_all().await;
    let page_node = cluster.connect("page-1");
    page_node.report_durable_lsn("page-1", backup_lsn);
    cluster.wait_until_running().await;
}

#[tokio::test]
async fn a_request_that_precedes_the_durable_report_of_a_page_node_does_not_end_the_wait() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.options.waits_for_shards = true;
    cluster.start_all().await;
    // Without a `last-record` file, the first requests of a page node have `committed_lsn=0`.
    let page_nodes = ["page-0", "page-1"].map(|name| cluster.connect(name));
    let statuses = page_nodes.iter().map(|page_node| page_node.read_status(create_deadline()));
    tokio::select! {
        statuses = futures::future::join_all(statuses) => panic!("{statuses:?}"),
        () = assert_refuses_service(&cluster, &[0, 1, 2]) => {}
    }
}

#[tokio::test]
async fn the_lineage_outlives_truncation_restarts_and_lost_disks() {
    let mut cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let mut positions = Vec::new();
    for _ in 0..4 {
        history.write_commits(300).await;
        positions.push(log.get_lineage().locate(history.get_end_lsn()).unwrap());
        history.open_next_epoch(&log).await;
    }
    log.report_durable_lsn("page-0", history.get_end_lsn());
    log.report_durable_lsn("page-1", history.get_end_lsn());
    for index in 0..NODE_COUNT {
        let is_truncated = || cluster.get_metric(index, "log_start_lsn") > positions[1].lsn.0;
        wait_until("the log is truncated", is_truncated).await;
    }
    for index in 0..NODE_COUNT {
        cluster.stop_all().await;
        cluster.wipe_disk(index);
        cluster.start_all().await;
        cluster.wait_until_running().await;
    }
    let reader = cluster.connect("reader");
    reader.read_status(create_deadline()).await.unwrap();
    assert!(positions.iter().all(|position| reader.get_lineage().contains(*position)));
    assert!(positions.windows(2).all(|pair| pair[0].epoch_id != pair[1].epoch_id));
}

#[tokio::test]
async fn recovery_of_copied_disks_waits_for_every_page_copy() {
    let mut fixture = Fixture::start().await;
    fixture.history.write_commits(100).await;
    let backup_lsn = fixture.backup_lsn;
    let (mut cluster, _) = fixture.restore_old_disks().await;
    cluster.wipe_disk(0);
    cluster.options.waits_for_shards = true;
    cluster.start_all().await;
    let page_nodes = ["page-0", "page-1"].map(|name| cluster.connect(name));
    page_nodes[1].report_durable_lsn("page-1", backup_lsn);
    assert_refuses_service(&cluster, &[0, 1, 2]).await;
    page_nodes[0].report_durable_lsn("page-0", backup_lsn);
    cluster.wait_until_running().await;

    // One copied disk is within the failure budget.
    drop(page_nodes);
    cluster.stop_all().await;
    cluster.restore_disk(0, &cluster.save_disk(0));
    cluster.start_all().await;
    let page_node = cluster.connect("page-1");
    page_node.report_durable_lsn("page-1", backup_lsn);
    cluster.wait_until_running().await;
}
