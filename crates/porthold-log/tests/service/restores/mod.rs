//! Marked restores, and the gaps that they leave (invariant 15).
//!
//! Unless a test creates an incarnation, its marks are within one, as on marked disks that are copied.

mod copies;
mod damaged_disks;
mod interrupted;

use std::path::Path;
use std::time::Duration;

use futures::TryStreamExt;
use porthold_client::LogClient;
use porthold_core::{
    CommitId, Epoch, Error, FileFormat, LogBatch, LogIndex, LogService, LogWriter, Lsn,
    MAX_ABOVE_LSN, PageId, Record, Shard, encode_commit,
};
use porthold_log::RestoredDisk;
use porthold_protocol::NodeState;
use porthold_protocol::wire::LogManifest;
use prost::Message;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::cluster::{
    NODE_COUNT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until,
};
use crate::commit_ids::{check_searches, start_cluster, write_outcomes};
use crate::history::{create_identity, create_patch, read_commit_ids};
use crate::page_index::create_request;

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
