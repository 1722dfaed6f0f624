//! Restores that are interrupted while a node copies the id files of another.

use std::time::Duration;

use futures::TryStreamExt;
use porthold_client::LogClient;
use porthold_core::{
    CommitId, CommitIdBatch, CommitIdEntry, Epoch, IdAge, LogBatch, LogService, Lsn, Outcome,
    Retention, encode_epoch_after_gap, encode_imported_ids, encode_retention,
};
use porthold_protocol::wire::LogSnapshot;
use tempfile::TempDir;

use super::{
    check_reads, create_commit, edit_manifest, list_gaps, mark_disk, open_next_writer,
    read_manifest, restart_with_marks, restore_disks, save_disks_at, save_rebuilt_disk,
    write_commits,
};
use crate::cluster::{NODE_COUNT, TIMEOUT, TestCluster, create_deadline, wait_until};
use crate::commit_ids::{start_cluster, write_outcomes};
use crate::history::{create_identity, read_commit_ids};
use crate::recovery::assert_refuses_service;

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

#[tokio::test]
async fn export_after_a_restore_expires_no_id_of_a_snapshot_that_was_ahead() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    let kept_ages = [IdAge(900), IdAge(500), IdAge::LSN, IdAge::UNDATED];
    kept_ages.into_iter().for_each(|age| history.add_outcome(age, None));
    history.commit_batch().await;
    let end_lsn = history.get_end_lsn();
    let early = save_disks_at(&mut cluster, end_lsn).await;
    cluster.start_all().await;
    write_outcomes(&mut history, 100_000).await;
    let is_ahead = || {
        let snapshot = read_manifest(&cluster, 0).snapshot.unwrap_or_default();
        snapshot.commit_id_files.first().is_some_and(|file| file.after_lsn > end_lsn.0)
    };
    wait_until("the recent id files start above end_lsn", is_ahead).await;
    drop((log, history));
    cluster.stop_all().await;
    let snapshot = LogSnapshot { checkpoint: None, ..read_manifest(&cluster, 0).snapshot.unwrap() };
    let id_files = Vec::from_iter(
        cluster.list_files(0, "ids").into_iter().map(|path| (std::fs::read(&path).unwrap(), path)),
    );
    for (index, disk) in early.iter().enumerate() {
        cluster.restore_disk(index, disk);
        for (bytes, path) in &id_files {
            let path = cluster.locate_directory(index).join(path.file_name().unwrap());
            std::fs::write(path, bytes).unwrap();
        }
        edit_manifest(&cluster, index, |manifest| manifest.snapshot = Some(snapshot.clone()));
    }
    restart_with_marks(&mut cluster, 1 << 40).await;

    let (_, backup_lsn) = write_commits(&cluster, 1).await[0];
    let log = cluster.connect("reader");
    let batches: Vec<_> = log.export_commit_ids(backup_lsn, TIMEOUT).try_collect().await.unwrap();
    for batch in &batches {
        assert_eq!(batch.forgotten_age, IdAge(900));
    }
    assert_eq!(batches[0].forgotten_times.list_bounds(), [500, 500, 900, 900]);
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
