//! Marked restores, and the gaps that they leave (invariant 15).
//!
//! Unless a test creates an incarnation, its marks are of incarnation 0, as those of 0.4.0 were.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use porthold_client::LogClient;
use porthold_core::{
    CommitId, CommitIdBatch, CommitIdEntry, Deadline, Epoch, Error, FileFormat, LogBatch, LogIndex,
    LogService, LogWriter, Lsn, MAX_ABOVE_LSN, Outcome, PageId, Record, Retention, Shard,
    encode_commit, encode_epoch_after_gap, encode_imported_ids, encode_retention,
};
use porthold_log::RestoredDisk;
use porthold_net::Transport;
use porthold_protocol::NodeState;
use porthold_protocol::log_codec::{PacketReader, split_packets};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::{LogDiskCondition, LogManifest, LogRestore, RaftMessage};
use prost::Message;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::cluster::{
    CLIENT, NODE_COUNT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until,
};
use crate::commit_ids::{check_searches, start_cluster, write_outcomes};
use crate::history::{create_identity, create_patch, read_commit_ids};
use crate::incarnations::create_incarnation;
use crate::page_index::create_request;
use crate::recovery::assert_refuses_service;

pub fn mark_disk(cluster: &TestCluster, index: usize, above_lsn: u64) {
    let disk = RestoredDisk::open(&cluster.locate_directory(index), cluster.config.database);
    disk.unwrap().write_mark(cluster.config.get_incarnation(), Lsn(above_lsn)).unwrap();
}

pub async fn restart_with_marks(cluster: &mut TestCluster, above_lsn: u64) {
    cluster.stop_all().await;
    (0..NODE_COUNT).for_each(|index| mark_disk(cluster, index, above_lsn));
    cluster.start_all().await;
}

const MANIFEST_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGMAN", version: 6 };

fn read_manifest(cluster: &TestCluster, index: usize) -> LogManifest {
    let bytes = std::fs::read(cluster.locate_directory(index).join("manifest")).unwrap();
    LogManifest::decode(MANIFEST_FORMAT.decode_file(&bytes, cluster.config.database).unwrap())
        .unwrap()
}

fn edit_manifest(cluster: &TestCluster, index: usize, change: impl FnOnce(&mut LogManifest)) {
    let mut manifest = read_manifest(cluster, index);
    change(&mut manifest);
    let bytes = MANIFEST_FORMAT.encode_file(cluster.config.database, &manifest.encode_to_vec());
    std::fs::write(cluster.locate_directory(index).join("manifest"), bytes).unwrap();
}

/// Returns the bounds of each gap, as a new client learns them.
pub async fn list_gaps(cluster: &TestCluster) -> Vec<(u64, u64)> {
    let log = cluster.connect("reader");
    log.read_status(create_deadline()).await.unwrap();
    let lineage = log.get_lineage();
    lineage.gaps().as_slice().iter().map(|gap| (gap.after_lsn.0, gap.through_lsn.0)).collect()
}

pub async fn open_next_writer(log: &LogClient) -> Box<dyn LogWriter> {
    let epoch = log.read_status(create_deadline()).await.unwrap().epoch;
    log.open_writer(epoch, create_identity("writer"), create_deadline()).await.unwrap()
}

/// Returns a commit whose page and id are both the number `start_lsn`.
fn create_commit(start_lsn: Lsn) -> LogBatch {
    let (id, patch) =
        (CommitId(u128::from(start_lsn.0).to_le_bytes()), create_patch(0, &[7; 4000]));
    let mut bytes = Vec::new();
    encode_commit(&mut bytes, id, 0, &[], [(PageId(start_lsn.0), patch.view())]);
    LogBatch { start_lsn, bytes: bytes.into() }
}

/// Writes `count` commits in a new epoch, and returns the page and the LSN of each.
pub async fn write_commits(cluster: &TestCluster, count: usize) -> Vec<(PageId, Lsn)> {
    let log = cluster.connect("writer");
    let writer = open_next_writer(&log).await;
    let (mut commits, mut end_lsn) = (Vec::new(), writer.start_lsn());
    for _ in 0..count {
        let batch = create_commit(end_lsn);
        end_lsn = batch.end_lsn();
        commits.push((PageId(batch.start_lsn.0), end_lsn));
        timeout(TIMEOUT, writer.append(batch)).await.unwrap().unwrap();
    }
    commits
}

/// Asserts that every kind of read of the whole log returns exactly `commits`.
pub async fn check_reads(log: &LogClient, commits: &[(PageId, Lsn)]) {
    let (pages, lsns): (Vec<_>, Vec<_>) = commits.iter().copied().unzip();
    let end_lsn = lsns[lsns.len() - 1];
    let (mut batches, mut position, mut streamed) = (log.subscribe(Lsn(0)), Lsn(0), Vec::new());
    while position < end_lsn {
        let batch = timeout(TIMEOUT, batches.try_next()).await.unwrap().unwrap().unwrap();
        assert_eq!(batch.start_lsn, std::mem::replace(&mut position, batch.end_lsn()));
        let records = batch.records().map(Result::unwrap);
        streamed.extend(
            records.filter(|(_, record)| matches!(record, Record::Commit(_))).map(|(lsn, _)| lsn),
        );
    }
    assert_eq!(std::mem::take(&mut streamed), lsns);
    let mut batches = log.subscribe_shard(Lsn(0), Shard { index: 0, count: 1 });
    while streamed.len() < lsns.len() {
        let batch = timeout(TIMEOUT, batches.try_next()).await.unwrap().unwrap().unwrap();
        streamed.extend(batch.entries().map(|(lsn, _)| lsn));
    }
    assert_eq!(streamed, lsns);
    let entries = read_commit_ids(log, Lsn(0), end_lsn).await;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.lsn)), lsns);
    assert_eq!(
        log.read_changed_pages(Lsn(0), end_lsn, create_deadline()).await.unwrap().pages,
        pages
    );
    for &(page, lsn) in commits {
        let changes = log.read_page_changes(create_request(page, Lsn(0), end_lsn)).await.unwrap();
        assert_eq!(Vec::from_iter(changes.records.iter().map(|record| record.lsn)), [lsn]);
    }
}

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

/// Gives the client and every node one cluster file from before 0.5.0.
fn remove_incarnation(cluster: &mut TestCluster) {
    cluster.config.incarnation = None;
    cluster.share_addresses();
}

/// Returns a stopped cluster with one commit, and its unmarked copy. The copy has a new incarnation,
/// or else both have a cluster file from before 0.5.0.
async fn create_original_and_copy(has_incarnation: bool) -> (TestCluster, TestCluster) {
    let mut original = TestCluster::start().await;
    write_commits(&original, 1).await;
    let mut copy = copy_cluster(&mut original).await;
    if has_incarnation {
        create_incarnation(&mut copy);
    } else {
        remove_incarnation(&mut original);
        remove_incarnation(&mut copy);
    }
    (original, copy)
}

#[tokio::test]
async fn marked_copy_at_the_address_of_a_stopped_node_counts_as_down() {
    for has_incarnation in [true, false] {
        check_copy_counts_as_down(has_incarnation).await;
    }
}

async fn check_copy_counts_as_down(has_incarnation: bool) {
    let (mut original, mut copy) = create_original_and_copy(has_incarnation).await;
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
    let heartbeat = RaftMessage { kind, from: 2, to: 1, term: 1 << 32, ..RaftMessage::default() };
    let restore = Some(LogRestore { mark_ids: vec![1, 2, 3], epoch_id: 0 });
    for (message, expected) in [
        (RaftMessage { restore, ..heartbeat.clone() }, "took no part in the restore"),
        (RaftMessage { incarnation: 1 << 48, ..heartbeat }, "it has incarnation=0"),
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
    for has_incarnation in [true, false] {
        check_client_of_stopped_copy(has_incarnation).await;
    }
}

async fn check_client_of_stopped_copy(has_incarnation: bool) {
    let (mut original, mut copy) = create_original_and_copy(has_incarnation).await;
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
    if copy.config.incarnation.is_some() && copy.config.incarnation == original.config.incarnation {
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
    for has_incarnation in [true, false] {
        let mut original = TestCluster::start().await;
        write_commits(&original, 1).await;
        original.stop_all().await;
        (0..NODE_COUNT).for_each(|index| mark_disk(&original, index, 1 << 45));
        let mut copy = copy_cluster(&mut original).await;
        if !has_incarnation {
            remove_incarnation(&mut original);
            remove_incarnation(&mut copy);
        }
        check_clusters_stay_apart(original, copy).await;
    }
}

#[tokio::test]
async fn reads_cross_small_and_large_gaps_which_outlive_truncation_and_lost_disks() {
    let mut cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let (mut commits, mut expected_gaps) = (write_commits(&cluster, 20).await, Vec::new());
    for gap_length in [100, 1 << 45, 0] {
        let Lsn(end_lsn) = commits[commits.len() - 1].1;
        restart_with_marks(&mut cluster, end_lsn + gap_length).await;
        expected_gaps.push((end_lsn, end_lsn + gap_length));
        commits.extend(write_commits(&cluster, 20).await);
        assert_eq!(list_gaps(&cluster).await, expected_gaps);
        check_reads(&cluster.connect("reader"), &commits).await;
    }

    let (log, (_, end_lsn)) = (cluster.connect("reader"), commits[commits.len() - 1]);
    log.report_durable_lsn("page-0", end_lsn);
    log.report_durable_lsn("page-1", end_lsn);
    let is_truncated = |index| cluster.get_metric(index, "log_start_lsn") > expected_gaps[2].1;
    wait_until("the gaps are truncated", || (0..NODE_COUNT).all(is_truncated)).await;
    for index in 0..NODE_COUNT {
        cluster.stop_all().await;
        cluster.wipe_disk(index);
        cluster.start_all().await;
        cluster.wait_until_running().await;
        assert_eq!(list_gaps(&cluster).await, expected_gaps);
    }
}

#[tokio::test]
async fn no_node_serves_until_every_disk_is_marked_and_the_highest_mark_counts() {
    let mut cluster = TestCluster::start().await;
    let Lsn(end_lsn) = write_commits(&cluster, 1).await[0].1;
    cluster.stop_all().await;
    // As in a restore, the disks are older than their restart records.
    let disks: [TempDir; NODE_COUNT] = std::array::from_fn(|index| cluster.save_disk(index));
    cluster.start_all().await;
    cluster.wait_until_running().await;
    cluster.stop_all().await;
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &disks[index]));
    for (index, above_lsn) in [(0, 10_000), (1, 30_000)] {
        cluster.stop_node(index).await;
        mark_disk(&cluster, index, above_lsn);
        cluster.start_all().await;
        sleep(REFUSAL_PERIOD).await;
        assert!((0..NODE_COUNT).all(|index| cluster.get_status(index).state == NodeState::Loading));
    }
    cluster.stop_node(2).await;
    mark_disk(&cluster, 2, 20_000);
    cluster.start_all().await;
    assert_eq!(list_gaps(&cluster).await, [(end_lsn, 30_000)]);
}

#[tokio::test]
async fn restore_starts_once_whichever_disks_have_its_entry_after_a_crash() {
    let mut cluster = TestCluster::start().await;
    let Lsn(end_lsn) = write_commits(&cluster, 1).await[0].1;
    let save_disks = |cluster: &TestCluster| -> [TempDir; NODE_COUNT] {
        std::array::from_fn(|index| cluster.save_disk(index))
    };
    cluster.stop_all().await;
    (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 40));
    let without_entry = save_disks(&cluster);
    cluster.start_all().await;
    let has_entry = |index| cluster.get_status(index).lsn > Lsn(1 << 40);
    wait_until("every node has the gap", || (0..NODE_COUNT).all(has_entry)).await;
    cluster.stop_all().await;
    let with_entry = save_disks(&cluster);
    for mask in 0..1 << NODE_COUNT {
        for index in 0..NODE_COUNT {
            let disks = if mask >> index & 1 == 1 { &with_entry } else { &without_entry };
            cluster.restore_disk(index, &disks[index]);
        }
        cluster.start_all().await;
        assert_eq!(list_gaps(&cluster).await, [(end_lsn, 1 << 40)], "mask={mask}");
        cluster.wait_until_running().await;
        cluster.stop_all().await;
    }
}

#[tokio::test]
async fn restore_fences_the_writer_and_excludes_a_disk_of_the_abandoned_history() {
    let mut cluster = TestCluster::start().await;
    let mut commits = write_commits(&cluster, 1).await;
    cluster.stop_all().await;
    let copies = [0, 1, 2].map(|index| cluster.save_disk(index));
    // The abandoned history reaches a higher term than the restored one would by itself.
    for _ in 0..4 {
        cluster.start_all().await;
        write_commits(&cluster, 1).await;
        cluster.wait_until_running().await;
        cluster.stop_all().await;
    }
    let abandoned = cluster.save_disk(0);
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &copies[index]));
    restart_with_marks(&mut cluster, 1 << 40).await;
    let log = cluster.connect("writer");
    let writer = open_next_writer(&log).await;
    restart_with_marks(&mut cluster, 1 << 41).await;
    let result = timeout(TIMEOUT, writer.append(create_commit(writer.start_lsn()))).await.unwrap();
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
    commits.extend(write_commits(&cluster, 1).await);

    cluster.stop_all().await;
    cluster.restore_disk(0, &abandoned);
    cluster.start_all().await;
    check_reads(&cluster.connect("reader"), &commits).await;
    sleep(REFUSAL_PERIOD).await;
    assert_eq!(cluster.get_status(0).state, NodeState::Loading);
}

#[tokio::test]
async fn disk_of_an_earlier_restore_counts_as_lost_despite_a_higher_term() {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    let mut commits = write_commits(&cluster, 1).await;
    cluster.stop_all().await;
    let copies = [0, 1, 2].map(|index| cluster.save_disk(index));
    (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 41));
    restart_with_marks(&mut cluster, 1 << 41).await;
    wait_until("the node has the gap", || cluster.get_status(2).lsn > Lsn(1 << 41)).await;
    cluster.stop_all().await;
    let abandoned = cluster.save_disk(2);
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &copies[index]));
    restart_with_marks(&mut cluster, 1 << 40).await;
    commits.extend(write_commits(&cluster, 1).await);
    cluster.wait_until_running().await;

    cluster.stop_node(2).await;
    cluster.restore_disk(2, &abandoned);
    cluster.start_node(2).await;
    let is_loaded = || cluster.get_metric(2, "log_segments") > 0;
    wait_until("the abandoned disk is loaded", is_loaded).await;
    for stopped in [&[1][..], &[0, 1]] {
        for &index in stopped {
            cluster.stop_node(index).await;
            std::fs::remove_file(cluster.locate_restart_record(index)).unwrap();
        }
        cluster.start_all().await;
        commits.extend(write_commits(&cluster, 1).await);
        check_reads(&cluster.connect("reader"), &commits).await;
        assert_eq!(cluster.get_status(2).state, NodeState::Loading);
    }
}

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

/// Stops the cluster once every disk has `lsn`, and returns copies of the disks.
pub async fn save_disks_at(cluster: &mut TestCluster, lsn: Lsn) -> [TempDir; NODE_COUNT] {
    cluster.wait_until_running().await;
    let has_lsn = |index| read_manifest(cluster, index).committed_lsn >= lsn.0;
    wait_until("every disk has the lsn", || (0..NODE_COUNT).all(has_lsn)).await;
    cluster.stop_all().await;
    std::array::from_fn(|index| cluster.save_disk(index))
}

pub fn restore_disks(cluster: &TestCluster, disks: &[TempDir; NODE_COUNT]) {
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &disks[index]));
}

#[tokio::test]
async fn restore_excludes_a_marked_disk_of_another_restore() {
    for shares_marks in [false, true] {
        let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
        let mut commits = write_commits(&cluster, 1).await;
        let mut copies = save_disks_at(&mut cluster, commits[0].1).await;
        (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 40));
        if shares_marks {
            copies = std::array::from_fn(|index| cluster.save_disk(index));
        }
        cluster.start_all().await;
        let (_, lost_lsn) = write_commits(&cluster, 10).await[9];
        let abandoned = save_disks_at(&mut cluster, lost_lsn).await;
        restore_disks(&cluster, &copies);
        if !shares_marks {
            (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 41));
        }
        cluster.start_all().await;
        commits.extend(write_commits(&cluster, 1).await);
        save_disks_at(&mut cluster, commits[1].1).await;

        cluster.restore_disk(2, &abandoned[2]);
        restart_with_marks(&mut cluster, 1 << 42).await;
        for _ in 0..2 {
            cluster.start_all().await;
            commits.extend(write_commits(&cluster, 1).await);
            check_reads(&cluster.connect("reader"), &commits).await;
            assert_eq!(cluster.get_status(2).state, NodeState::Loading);
            cluster.stop_all().await;
        }
    }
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

/// Runs a restore of the stopped `cluster`, and returns a disk that was rebuilt in it and has id files.
pub async fn save_rebuilt_disk(cluster: &mut TestCluster, above_lsn: u64) -> TempDir {
    restart_with_marks(cluster, above_lsn).await;
    save_disks_at(cluster, Lsn(above_lsn)).await;
    cluster.wipe_disk(0);
    cluster.start_all().await;
    cluster.wait_until_running().await;
    let (_, lsn) = write_commits(cluster, 20).await[19];
    let has_ids =
        || read_manifest(cluster, 0).snapshot.is_some_and(|it| it.archived_lsn > above_lsn);
    wait_until("the ids are in a file", has_ids).await;
    let [disk, ..] = save_disks_at(cluster, lsn).await;
    disk
}

/// Gives the stopped node 0 `disk`, without its first file with `extension`.
pub fn restore_damaged_disk(cluster: &TestCluster, disk: &TempDir, extension: &str) {
    cluster.restore_disk(0, disk);
    std::fs::remove_file(&cluster.list_files(0, extension)[0]).unwrap();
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

/// Starts every node. Node 0 serves its id files, and fails on the first entry that another asks for.
async fn start_with_unreadable_entries(cluster: &mut TestCluster) {
    cluster.start_node(0).await;
    wait_until("the disk is loaded", || cluster.get_metric(0, "log_segments") > 0).await;
    for path in cluster.list_files(0, "segment") {
        let length = path.metadata().unwrap().len() as usize;
        std::fs::write(path, vec![0; length]).unwrap();
    }
    cluster.start_all().await;
}

#[tokio::test]
async fn marked_disk_drops_the_ids_of_a_snapshot_whose_source_is_lost() {
    let mut cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let mut commits = write_commits(&cluster, 1).await;
    let early = save_disks_at(&mut cluster, commits[0].1).await;
    cluster.start_all().await;
    commits.extend(write_commits(&cluster, 80).await);
    let log = cluster.connect("reader");
    ["page-0", "page-1"].into_iter().for_each(|name| log.report_durable_lsn(name, commits[40].1));
    let is_ready = || {
        let snapshot = read_manifest(&cluster, 0).snapshot.unwrap_or_default();
        snapshot.checkpoint.is_some() && snapshot.archived_lsn > commits[60].1.0
    };
    wait_until("the ids are ahead of the checkpoint", is_ready).await;
    drop(log);
    cluster.stop_all().await;
    (1..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &early[index]));
    (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 40));

    start_with_unreadable_entries(&mut cluster).await;
    let has_snapshot = |index| read_manifest(&cluster, index).snapshot.is_some();
    wait_until("a node has the snapshot", || has_snapshot(1) || has_snapshot(2)).await;
    cluster.stop_all().await;
    cluster.restore_disk(0, &early[0]);
    mark_disk(&cluster, 0, 1 << 40);
    cluster.start_all().await;
    let (_, end_lsn) = write_commits(&cluster, 1).await[0];
    let (after_lsn, _) = list_gaps(&cluster).await[0];
    commits.retain(|(_, lsn)| lsn.0 <= after_lsn);
    let expected = Vec::from_iter(commits.iter().map(|(_, lsn)| *lsn).chain([end_lsn]));
    for index in 0..NODE_COUNT {
        let entries = read_commit_ids(&cluster.connect_to_node(index), Lsn(0), end_lsn).await;
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.lsn)), expected);
    }
}

/// Imports 100 ids and 80 records of pages as `porthold import` does. Returns the ids and the LSN of
/// each record of pages.
async fn write_import(log: &LogClient) -> (Vec<CommitIdEntry>, Vec<Lsn>) {
    let (backup_lsn, above_lsn) = (Lsn(1 << 20), Lsn(1 << 30));
    let create_entry = |number: u64| {
        let id = CommitId(u128::from(number).to_le_bytes());
        CommitIdEntry { outcome: Outcome { id, ..Outcome::default() }, lsn: Lsn(number * 1000) }
    };
    let entries = Vec::from_iter((1..=100).map(create_entry));
    let encode_ids = |end_lsn| {
        let first = CommitIdBatch {
            through_lsn: backup_lsn,
            entries: entries.clone(),
            ..Default::default()
        };
        let last =
            CommitIdBatch { after_lsn: backup_lsn, through_lsn: end_lsn, ..Default::default() };
        let mut bytes = Vec::new();
        encode_imported_ids(&mut bytes, 0, &first);
        encode_imported_ids(&mut bytes, 0, &last);
        bytes
    };
    let added_bytes = encode_epoch_after_gap(&mut Vec::new(), Epoch(0), 1)
        + encode_ids(Lsn(0)).len()
        + 80 * create_commit(above_lsn).bytes.len();
    let horizon = Lsn(above_lsn.0 + added_bytes as u64);

    let (writer, mut bytes) = (open_next_writer(log).await, Vec::new());
    encode_retention(&mut bytes, &Retention { horizon, pins: Vec::new() });
    writer.append(LogBatch { start_lsn: writer.start_lsn(), bytes: bytes.into() }).await.unwrap();
    let (epoch, identity) = (writer.epoch(), create_identity("import"));
    let writer = log.open_writer_above(epoch, identity, backup_lsn, above_lsn, create_deadline());
    let writer = writer.await.unwrap();
    let mut batch = LogBatch { start_lsn: writer.start_lsn(), bytes: encode_ids(horizon).into() };
    let mut lsns = Vec::new();
    for _ in 0..=80 {
        let end_lsn = batch.end_lsn();
        writer.append(std::mem::replace(&mut batch, create_commit(end_lsn))).await.unwrap();
        lsns.push(end_lsn);
    }
    assert_eq!(lsns[80], horizon);
    (entries, lsns.split_off(1))
}

/// A stopped, marked cluster in which node 1 or 2 has only a snapshot from inside an import.
struct InterruptedRestore {
    cluster: TestCluster,
    /// Node 0's unmarked disks from before and after the import.
    early_disk: TempDir,
    late_disk: TempDir,
    imported_ids: Vec<CommitIdEntry>,
}

impl InterruptedRestore {
    async fn create() -> Self {
        let mut cluster = TestCluster::start_with(|cluster| {
            cluster.config.settings.log_retention = Duration::ZERO
        })
        .await;
        let start_lsn = open_next_writer(&cluster.connect("writer")).await.start_lsn();
        let early = save_disks_at(&mut cluster, start_lsn).await;
        cluster.start_all().await;
        let log = cluster.connect("writer");
        let (imported_ids, lsns) = write_import(&log).await;
        ["page-0", "page-1"].into_iter().for_each(|name| log.report_durable_lsn(name, lsns[40]));
        let is_truncated = || {
            let checkpoint = read_manifest(&cluster, 0).snapshot.and_then(|it| it.checkpoint);
            checkpoint.is_some_and(|checkpoint| checkpoint.end_lsn > lsns[0].0)
        };
        wait_until("the log is truncated inside the import", is_truncated).await;
        drop(log);
        let [late_disk, ..] = save_disks_at(&mut cluster, lsns[79]).await;
        (1..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &early[index]));
        (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 40));

        start_with_unreadable_entries(&mut cluster).await;
        let has_snapshot = |index| read_manifest(&cluster, index).snapshot.is_some();
        wait_until("a node has the snapshot", || has_snapshot(1) || has_snapshot(2)).await;
        cluster.stop_all().await;
        let [early_disk, ..] = early;
        Self { cluster, early_disk, late_disk, imported_ids }
    }

    /// Completes the restore with `late_disk`, and asserts that every node has exactly the committed ids.
    async fn check_completion(mut self) {
        self.cluster.restore_disk(0, &self.late_disk);
        mark_disk(&self.cluster, 0, 1 << 40);
        self.cluster.start_all().await;
        let (_, end_lsn) = write_commits(&self.cluster, 1).await[0];
        let expected = Vec::from_iter(self.imported_ids.iter().map(|it| it.lsn).chain([end_lsn]));
        for index in 0..NODE_COUNT {
            let log = self.cluster.connect_to_node(index);
            let entries = read_commit_ids(&log, Lsn(0), end_lsn).await;
            assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.lsn)), expected);
        }
    }
}

#[tokio::test]
async fn interrupted_restore_keeps_the_id_files_of_an_import() {
    InterruptedRestore::create().await.check_completion().await;
}

#[tokio::test]
async fn interrupted_restore_waits_for_a_disk_with_the_end_of_an_import() {
    let mut restore = InterruptedRestore::create().await;
    restore.cluster.restore_disk(0, &restore.early_disk);
    mark_disk(&restore.cluster, 0, 1 << 40);
    restore.cluster.start_all().await;
    assert_refuses_service(&restore.cluster, &[0, 1, 2]).await;
    restore.cluster.stop_all().await;
    restore.check_completion().await;
}

#[tokio::test]
async fn marked_disk_keeps_its_ids_if_the_copy_from_a_disk_of_a_later_restore_fails() {
    let mut cluster = TestCluster::start_with(TestCluster::share_addresses).await;
    let mut commits = write_commits(&cluster, 1).await;
    let early = save_disks_at(&mut cluster, commits[0].1).await;
    cluster.start_all().await;
    commits.extend(write_commits(&cluster, 20).await);
    let has_ids = |index| read_manifest(&cluster, index).snapshot.is_some();
    wait_until("the ids are in a file", || (0..NODE_COUNT).all(has_ids)).await;
    let late = save_disks_at(&mut cluster, commits[20].1).await;
    restore_disks(&cluster, &early);
    let restored = save_rebuilt_disk(&mut cluster, 1 << 40).await;
    restore_disks(&cluster, &late);
    cluster.restore_disk(0, &restored);
    (0..NODE_COUNT).for_each(|index| mark_disk(&cluster, index, 1 << 41));
    let snapshots = [0, 1, 2].map(|index| read_manifest(&cluster, index).snapshot);

    start_with_unreadable_entries(&mut cluster).await;
    let has_changed = |index: usize| read_manifest(&cluster, index).snapshot != snapshots[index];
    wait_until("a node has changed its id files", || has_changed(1) || has_changed(2)).await;
    cluster.stop_all().await;

    cluster.restore_disk(0, &late[0]);
    restart_with_marks(&mut cluster, 1 << 42).await;
    commits.extend(write_commits(&cluster, 1).await);
    for index in [1, 2] {
        check_reads(&cluster.connect_to_node(index), &commits).await;
    }
}

#[tokio::test]
async fn rebuilt_disk_is_intact_only_with_its_committed_lsn() {
    let mut cluster = TestCluster::start().await;
    let (_, lsn) = write_commits(&cluster, 1).await[0];
    let has_commit = |index| cluster.get_status(index).lsn == lsn;
    wait_until("every node has the commit", || (0..NODE_COUNT).all(has_commit)).await;
    cluster.stop_node(0).await;
    cluster.wipe_disk(0);
    cluster.options.maintenance_interval = TIMEOUT;
    cluster.start_node(0).await;
    cluster.wait_until_running().await;
    assert_eq!(read_manifest(&cluster, 0).committed_lsn, lsn.0);
}

#[tokio::test]
async fn writer_opens_above_a_gap_only_below_the_limit() {
    let cluster = TestCluster::start().await;
    let log = cluster.connect("import");
    let open_above = |above_lsn| {
        log.open_writer_above(
            Epoch(0),
            create_identity("import"),
            Lsn(500),
            above_lsn,
            create_deadline(),
        )
    };
    assert!(matches!(open_above(Lsn(MAX_ABOVE_LSN.0 + 1)).await, Err(Error::Invalid(_))));
    assert!(open_above(MAX_ABOVE_LSN).await.unwrap().start_lsn() > MAX_ABOVE_LSN);
    let gaps = log.get_lineage().gaps().clone();
    assert!(gaps.check_readable(Lsn(500)).is_err());
    assert_eq!([500, 501].map(|lsn| gaps.check_restored(Lsn(lsn)).is_ok()), [true, false]);
}

#[tokio::test]
async fn restore_drops_the_ids_that_a_disk_has_past_its_log() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    let [leader, _, lagging] = cluster.list_roles().await;
    write_outcomes(&mut history, 2000).await;
    let (end_lsn, kept) = (history.get_end_lsn(), history.commits.clone());
    wait_until("the node has the log", || cluster.get_status(lagging).lsn == end_lsn).await;
    cluster.stop_node(lagging).await;
    write_outcomes(&mut history, 20_000).await;
    let database = cluster.config.database;
    let [source, target] = [leader, lagging].map(|index| cluster.locate_directory(index));
    let format = FileFormat { magic: *b"PHLOGMAN", version: 6 };
    let read_manifest = |directory: &Path| {
        let bytes = std::fs::read(directory.join("manifest")).unwrap();
        LogManifest::decode(format.decode_file(&bytes, database).unwrap()).unwrap()
    };
    wait_until("the ids are in files", || read_manifest(&source).snapshot.is_some()).await;
    let lost = history.commits[2001];
    drop((log, history));
    cluster.stop_all().await;

    // As after the installation of the leader's snapshot, and before the entries that follow it.
    let manifest =
        LogManifest { snapshot: read_manifest(&source).snapshot, ..read_manifest(&target) };
    let bytes = format.encode_file(database, &manifest.encode_to_vec());
    std::fs::write(target.join("manifest"), bytes).unwrap();
    for path in cluster.list_files(leader, "ids") {
        std::fs::copy(&path, target.join(path.file_name().unwrap())).unwrap();
    }
    let copy = cluster.save_disk(lagging);
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &copy));
    restart_with_marks(&mut cluster, 1 << 45).await;

    let log = cluster.connect("reader");
    let end_lsn = log.read_status(create_deadline()).await.unwrap().end_lsn;
    let search = log.find_commit_id(lost.outcome.id, end_lsn, create_deadline()).await;
    assert_eq!(search.unwrap().entry, None);
    assert!(read_commit_ids(&log, Lsn(0), end_lsn).await == kept);
    check_searches(&log, &kept).await;
}

/// 0.3.0 marked a disk without cutting its id files, so a restore left ids inside its gap.
#[tokio::test]
async fn start_drops_the_ids_inside_the_gap_of_a_completed_restore() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    write_outcomes(&mut history, 2000).await;
    let end_lsn = history.get_end_lsn();
    let kept = history.commits.clone();
    let copies = save_disks_at(&mut cluster, end_lsn).await;
    cluster.start_all().await;
    write_outcomes(&mut history, 20_000).await;
    let lost = history.commits[2001];
    let has_id =
        || read_manifest(&cluster, 0).snapshot.is_some_and(|it| it.archived_lsn > lost.lsn.0);
    wait_until("the id is in a file", has_id).await;
    drop((log, history));
    cluster.stop_all().await;
    let lost_snapshot = read_manifest(&cluster, 0).snapshot;
    let read_file = |path: std::path::PathBuf| (std::fs::read(&path).unwrap(), path);
    let lost_files = Vec::from_iter(cluster.list_files(0, "ids").into_iter().map(read_file));
    restore_disks(&cluster, &copies);
    restart_with_marks(&mut cluster, 1 << 45).await;
    save_disks_at(&mut cluster, Lsn(1 << 45)).await;
    lost_files.into_iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    edit_manifest(&cluster, 0, |manifest| manifest.snapshot = lost_snapshot);
    cluster.start_all().await;

    let end_lsn = cluster.connect("reader").read_status(create_deadline()).await.unwrap().end_lsn;
    let log = cluster.connect_to_node(0);
    let search = log.find_commit_id(lost.outcome.id, end_lsn, create_deadline()).await;
    assert_eq!(search.unwrap().entry, None);
    assert!(read_commit_ids(&log, Lsn(0), end_lsn).await == kept);
}

#[tokio::test]
async fn repeated_restore_continues_above_what_the_restart_records_have_seen() {
    let mut cluster = TestCluster::start().await;
    let (_, mut lost_lsn) = write_commits(&cluster, 1).await[0];
    cluster.stop_all().await;
    let copies = [0, 1, 2].map(|index| cluster.save_disk(index));
    for _ in 0..3 {
        for (index, copy) in copies.iter().enumerate() {
            cluster.restore_disk(index, copy);
            let disk =
                RestoredDisk::open(&cluster.locate_directory(index), cluster.config.database);
            disk.unwrap()
                .write_randomized_mark(cluster.config.get_incarnation(), Lsn(1 << 45))
                .unwrap();
        }
        cluster.start_all().await;
        let (_, lsn) = write_commits(&cluster, 1).await[0];
        assert!(lsn.0 > lost_lsn.0 + (1 << 45), "lsn={lsn} lost_lsn={lost_lsn}");
        lost_lsn = lsn;
        cluster.stop_all().await;
    }
}

#[tokio::test]
async fn restore_keeps_a_tail_that_one_disk_has_but_refuses_its_lsns() {
    let mut cluster = TestCluster::start().await;
    let mut commits = write_commits(&cluster, 1).await;
    let [leader, first, second] = cluster.list_roles().await;
    let has_commit = |index| cluster.get_status(index).lsn == commits[0].1;
    wait_until("every node has the commit", || (0..NODE_COUNT).all(has_commit)).await;
    cluster.stop_all().await;
    let copies = [first, second].map(|index| (index, cluster.save_disk(index)));
    cluster.start_all().await;
    commits.extend(write_commits(&cluster, 1).await);
    wait_until("the node has the tail", || cluster.get_status(leader).lsn == commits[1].1).await;
    cluster.stop_all().await;

    // As if no other node had received the tail.
    copies.iter().for_each(|(index, copy)| cluster.restore_disk(*index, copy));
    edit_manifest(&cluster, leader, |manifest| {
        (manifest.observed_lsn, manifest.committed_lsn) = (0, 0)
    });

    restart_with_marks(&mut cluster, 1 << 40).await;
    commits.extend(write_commits(&cluster, 1).await);
    let log = cluster.connect("reader");
    check_reads(&log, &commits).await;
    let gaps = log.get_lineage().gaps().clone();
    for (&(_, lsn), expected) in commits.iter().zip([true, false, true]) {
        let results = [gaps.check_readable(lsn), gaps.check_restored(lsn)];
        assert_eq!(results.map(|result| result.is_ok()), [expected; 2], "lsn={lsn} {gaps:?}");
    }
}

/// Restores one disk with two commits to every node, after `change` has edited its manifest.
/// `change` also gets the first commit's LSN. Returns whether each commit's LSN is readable.
async fn restore_edited_disk(change: impl FnOnce(&mut LogManifest, Lsn)) -> [bool; 2] {
    let mut cluster = TestCluster::start().await;
    let commits = write_commits(&cluster, 2).await;
    // The restart makes the entries durable on this disk, which their commit does not imply.
    for _ in 0..2 {
        cluster.start_all().await;
        cluster.wait_until_running().await;
        wait_until("the node has the commits", || cluster.get_status(0).lsn == commits[1].1).await;
        cluster.stop_all().await;
    }
    edit_manifest(&cluster, 0, |manifest| change(manifest, commits[0].1));
    let copy = cluster.save_disk(0);
    (0..NODE_COUNT).for_each(|index| cluster.restore_disk(index, &copy));
    restart_with_marks(&mut cluster, 1 << 40).await;
    let log = cluster.connect("reader");
    log.read_status(create_deadline()).await.unwrap();
    [0, 1].map(|index| log.get_lineage().gaps().check_readable(commits[index].1).is_ok())
}

#[tokio::test]
async fn restore_keeps_the_committed_lsns_of_a_disk_that_has_voted_since() {
    assert_eq!(restore_edited_disk(|manifest, _| manifest.term += 1).await, [true, true]);
}

#[tokio::test]
async fn restore_refuses_lsns_that_a_disk_has_only_observed() {
    let results = restore_edited_disk(|manifest, Lsn(lsn)| manifest.committed_lsn = lsn).await;
    assert_eq!(results, [true, false]);
    let results = restore_edited_disk(|manifest, _| {
        (manifest.committed_lsn, manifest.term) = (0, manifest.term + 1);
    });
    assert_eq!(results.await, [false, false]);
}
