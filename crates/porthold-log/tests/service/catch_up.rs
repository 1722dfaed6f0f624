//! A follower that is far behind: snapshots, slow links and low disks.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_core::{LogService, Lsn, PageId};
use porthold_net::{TrafficClass, Transport};
use porthold_protocol::log_codec::{PacketReader, encode_database};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::{LogEntries, LogEntriesRequest, LogRequest};
use porthold_protocol::{AdminCommand, NodeState};
use rustix::fs::{CWD, FileType, Mode, mknodat};
use tokio::time::{Instant, sleep};

use crate::cluster::{CLIENT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until};
use crate::history::{History, create_patch};
use crate::truncation::{report_both, wait_for_truncation};

/// Writes one entry that is larger than a segment.
async fn write_large_commit(history: &mut History) {
    let pages = Vec::from_iter((0..20).map(|page| (PageId(page), create_patch(0, &[1; 8000]))));
    history.add_commit(&[], &pages);
    history.commit_batch().await;
}

/// Returns a cluster and its roles. The first follower held several segments, has installed a snapshot
/// after which the log has no entry, and is cut off. The second takes no more entries.
/// With `stalls_disk`, the snapshot never becomes durable.
async fn install_snapshot(stalls_disk: bool) -> (TestCluster, [usize; 3]) {
    let deadline = create_deadline();
    loop {
        let (cluster, roles @ [_, follower, _]) = catch_up_after_truncation(stalls_disk).await;
        if cluster.get_metric(follower, "log_start_lsn") > 0 {
            return (cluster, roles);
        }
        assert!(Instant::now() < deadline, "the follower never needs a snapshot");
    }
}

/// As [`install_snapshot`], but an append that was in flight can make the snapshot unnecessary.
async fn catch_up_after_truncation(stalls_disk: bool) -> (TestCluster, [usize; 3]) {
    let cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let mut history = History::open(&cluster.connect("primary")).await;
    for _ in 0..5 {
        write_large_commit(&mut history).await;
    }
    let [leader, follower, other] = cluster.list_roles().await;
    let has_log = |lsn| cluster.get_status(follower).lsn == lsn;
    wait_until("the follower has the log", || has_log(history.get_end_lsn())).await;
    cluster.get_node(follower).execute_command(AdminCommand::StopIngest).await.unwrap();
    write_large_commit(&mut history).await;
    // The follower gets no report, and so truncates nothing itself.
    let logs = [leader, other].map(|index| cluster.connect_to_node(index));
    for (index, log) in [leader, other].into_iter().zip(&logs) {
        report_both(log, history.get_end_lsn());
        wait_for_truncation(&cluster, index, Lsn(history.get_end_lsn().0 - 1)).await;
    }
    cluster.get_node(other).execute_command(AdminCommand::StopIngest).await.unwrap();
    if stalls_disk {
        // Opening a FIFO blocks the next write of the manifest.
        let path = cluster.locate_directory(follower).join("temporary");
        let create_fifo = || mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).is_ok();
        wait_until("the FIFO is created", create_fifo).await;
    }
    cluster.get_node(follower).execute_command(AdminCommand::HoldLag { bytes: 0 }).await.unwrap();
    wait_until("the follower has caught up", || has_log(history.get_end_lsn())).await;
    let count_entries = |index| cluster.get_metric(index, "log_entries_total");
    wait_until("the followers are level", || count_entries(follower) >= count_entries(other)).await;
    cluster.partition_node(follower);
    (cluster, [leader, follower, other])
}

#[tokio::test]
async fn follower_campaigns_directly_after_a_snapshot() {
    let (mut cluster, [leader, follower, voter]) = install_snapshot(false).await;
    sleep(REFUSAL_PERIOD).await;
    assert_eq!(cluster.get_status(follower).state, NodeState::Running);
    // Only `follower` can win, since its one peer stands for no election.
    cluster.stop_node(leader).await;
    let term = cluster.get_metric(voter, "log_term");
    cluster.heal_links();
    wait_until("the follower campaigns", || cluster.get_metric(voter, "log_term") > term).await;
}

#[tokio::test]
async fn follower_survives_an_election_timeout_before_its_snapshot_is_durable() {
    let (cluster, [_, follower, _]) = install_snapshot(true).await;
    sleep(REFUSAL_PERIOD).await;
    assert_eq!(cluster.get_status(follower).state, NodeState::Running);
}

#[tokio::test]
async fn follower_closes_the_segments_that_a_snapshot_replaces() {
    let (cluster, [_, follower, _]) = install_snapshot(false).await;
    wait_until("the segments are closed", || cluster.get_metric(follower, "log_segments") <= 1)
        .await;
}

#[tokio::test]
async fn status_calls_make_the_leader_repeat_no_entries_on_a_slow_link() {
    check_slow_link(false).await;
}

#[tokio::test]
async fn leader_repeats_no_probe_that_is_still_on_a_slow_link() {
    check_slow_link(true).await;
}

/// With `drops_entries`, the follower misses the first entries, so that the leader probes it.
async fn check_slow_link(drops_entries: bool) {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.options.election_timeout = crate::cluster::TIMEOUT;
        cluster.options.segment_bytes = 64 << 20;
    })
    .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let [_, follower, _] = cluster.list_roles().await;
    let node = cluster.get_node(follower);
    if drops_entries {
        node.execute_command(AdminCommand::StopIngest).await.unwrap();
    } else {
        cluster.peer_link.nanoseconds_per_byte[follower].store(1000, Relaxed);
    }
    for _ in 0..60 {
        write_large_commit(&mut history).await;
    }
    if drops_entries {
        sleep(REFUSAL_PERIOD).await;
        cluster.peer_link.nanoseconds_per_byte[follower].store(1000, Relaxed);
        cluster.peer_link.byte_counts[follower].store(0, Relaxed);
        node.execute_command(AdminCommand::HoldLag { bytes: 0 }).await.unwrap();
    }
    // More rounds than the link's queue has messages.
    for _ in 0..1500 {
        history.write_commits(1).await;
        log.read_status(create_deadline()).await.unwrap();
    }
    let (end_lsn, deadline) = (history.get_end_lsn(), create_deadline());
    while cluster.get_status(follower).lsn < end_lsn {
        assert!(Instant::now() < deadline, "the follower does not reach end_lsn={end_lsn}");
        log.read_status(create_deadline()).await.unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    let sent_bytes = cluster.peer_link.byte_counts[follower].load(Relaxed);
    assert!(sent_bytes < end_lsn.0 * 3 / 2, "sent_bytes={sent_bytes} for end_lsn={end_lsn}");
}

#[tokio::test]
async fn recovery_stops_on_a_full_disk_and_resumes_once_the_others_truncate() {
    // The others truncate either a part of the full node's log, or beyond its end.
    for needs_snapshot in [false, true] {
        let mut cluster = TestCluster::start_with(|cluster| {
            cluster.config.settings.log_retention = Duration::ZERO;
        })
        .await;
        let log = cluster.connect("primary");
        let mut history = History::open(&log).await;
        for _ in 0..40 {
            write_large_commit(&mut history).await;
        }
        let stopped_lsn = history.get_end_lsn();
        wait_until("node 2 has the log", || cluster.get_status(2).lsn == stopped_lsn).await;
        let suffix = format!("-{:020}-", stopped_lsn.0);
        let has_ids = |path: &std::path::PathBuf| path.to_string_lossy().contains(&suffix);
        wait_until("ids are saved", || cluster.list_files(2, "ids").iter().any(has_ids)).await;
        cluster.stop_node(2).await;
        for _ in 0..100 {
            write_large_commit(&mut history).await;
        }
        cluster.options.min_free_disk_bytes = u64::MAX;
        cluster.start_node(2).await;
        let is_loading = || cluster.get_status(2).state == NodeState::Loading;
        let is_full = || cluster.get_metric(2, "log_is_disk_full") == 1;
        wait_until("recovery stops or ends", || is_full() || !is_loading()).await;
        sleep(REFUSAL_PERIOD).await;
        let (is_loading, segment_count) = (is_loading(), cluster.list_files(2, "segment").len());
        // 41 before, 4 reserved, and one message of at most 7.
        assert!(
            is_loading && segment_count <= 52,
            "is_loading={is_loading} segment_count={segment_count}"
        );

        let reported_lsn = if needs_snapshot { history.get_end_lsn() } else { stopped_lsn };
        let first_path = &cluster.list_files(2, "segment")[0];
        report_both(&log, reported_lsn);
        wait_until("the oldest segment is removed", || !first_path.exists()).await;
        report_both(&log, history.get_end_lsn());
        cluster.wait_until_running().await;
        history.write_commits(1).await;
        history.check_log(&cluster.connect_to_node(2), history.commits[139].lsn).await;
    }
}

#[tokio::test]
async fn source_truncates_no_entry_that_a_running_copy_needs() {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.options.election_timeout = TIMEOUT;
        cluster.config.settings.log_retention = Duration::ZERO;
    })
    .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    // More than the connection's window and the handler's buffers.
    for _ in 0..100 {
        write_large_commit(&mut history).await;
    }
    let [source, other, _] = cluster.list_roles().await;
    let config = cluster.create_config(CLIENT);
    let address = &config.nodes[source].address;
    let channel = Transport::default().connect_as(TrafficClass::Background, address).unwrap();
    let mut stub = LogPeerClient::new(channel);
    let database = encode_database(config.database);
    let request = LogRequest { database: database.clone(), ..LogRequest::default() };
    let through_index = stub.get_summary(request).await.unwrap().into_inner().commit_index;
    let incarnation = config.get_incarnation().0;
    let request = LogEntriesRequest { database, incarnation, through_index, ..Default::default() };
    let stream = stub.fetch_entries(request).await.unwrap().into_inner();
    let mut reader = PacketReader::<LogEntries>::new(config.database, stream);
    let mut read_entries =
        async || reader.read_packet(TIMEOUT).await.unwrap().0.entries.len() as u64;
    let mut copied_index = read_entries().await;

    report_both(&log, history.get_end_lsn());
    sleep(REFUSAL_PERIOD).await;
    while copied_index < through_index {
        copied_index += read_entries().await;
    }
    for index in [source, other] {
        wait_for_truncation(&cluster, index, history.commits[90].lsn).await;
    }
}
