//! Outcomes that outlive both their records and the remembered ids.

use std::time::Duration;

use bytesize::ByteSize;
use futures::TryStreamExt;
use futures::future::join_all;
use porthold_client::LogClient;
use porthold_core::{
    CommitId, CommitIdBatch, CommitIdEntry, FileFormat, IdAge, LogService, Lsn, compute_checksum,
};
use porthold_protocol::wire::{LogCommitIdFile, LogManifest};
use porthold_protocol::{AdminCommand, NodeState};
use prost::Message;
use tokio::time::Instant;

use crate::cluster::{NODE_COUNT, TestCluster, create_deadline, wait_until};
use crate::history::History;
use crate::recovery::flip_byte;

pub async fn start_cluster(
    configure: impl FnOnce(&mut TestCluster),
) -> (TestCluster, LogClient, History) {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.options.remembered_commit_ids = 1000;
        cluster.options.segment_bytes = 1 << 20;
        cluster.config.settings.log_retention = Duration::ZERO;
        configure(cluster);
    })
    .await;
    let log = cluster.connect("primary");
    let history = History::open(&log).await;
    (cluster, log, history)
}

/// Writes outcomes of which two thirds are undated and a fifth are conflicts.
pub async fn write_outcomes(history: &mut History, count: u32) {
    for index in 0..count {
        let age = if index % 3 == 0 { IdAge(1000 + index) } else { IdAge::UNDATED };
        history.add_outcome(age, (index % 5 == 0).then_some(index));
        if index % 1000 == 999 {
            history.commit_batch().await;
        }
    }
}

/// Asserts that `log` finds exactly the undated ones among a sample of `entries`.
pub async fn check_searches(log: &LogClient, entries: &[CommitIdEntry]) {
    let through_lsn = entries.last().unwrap().lsn;
    let check_entry = async |entry: &CommitIdEntry| {
        let search = log.find_commit_id(entry.outcome.id, through_lsn, create_deadline());
        let absent_id = CommitId(entry.outcome.id.0.map(|byte| byte ^ 1));
        let absent = log.find_commit_id(absent_id, through_lsn, create_deadline());
        let (search, absent) = tokio::try_join!(search, absent).unwrap();
        assert!(search.through_lsn >= through_lsn && absent.entry.is_none());
        assert!(
            search.entry == Some(*entry)
                || (search.entry.is_none() && !entry.outcome.age.is_archived()),
            "{entry:?} gave {search:?}"
        );
    };
    join_all(entries.iter().step_by(7).map(check_entry)).await;
}

fn list_archive_files(cluster: &TestCluster, index: usize) -> Vec<std::path::PathBuf> {
    let mut paths = cluster.list_files(index, "ids");
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with("archive"));
    paths
}

#[tokio::test]
async fn finds_forgotten_undated_ids_on_lagging_wiped_and_damaged_nodes() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    let [leader, lagging, wiped] = cluster.list_roles().await;
    cluster.get_node(lagging).execute_command(AdminCommand::StopIngest).await.unwrap();
    write_outcomes(&mut history, 150_000).await;
    let end_lsn = history.get_end_lsn();
    log.report_durable_lsn("page-0", end_lsn);
    log.report_durable_lsn("page-1", end_lsn);
    for index in [leader, wiped] {
        let is_truncated = || cluster.get_metric(index, "log_start_lsn") > end_lsn.0 * 3 / 4;
        wait_until("the log is truncated", is_truncated).await;
    }
    cluster.get_node(lagging).execute_command(AdminCommand::HoldLag { bytes: 0 }).await.unwrap();
    wait_until("the node has the log", || cluster.get_status(lagging).lsn == end_lsn).await;
    // In the end, every disk holds only what it was sent as a snapshot.
    for index in [wiped, leader] {
        cluster.stop_node(index).await;
        if index == wiped {
            cluster.wipe_disk(index);
        } else {
            flip_byte(&list_archive_files(&cluster, index)[0], 5000);
        }
        cluster.start_node(index).await;
        cluster.wait_until_running().await;
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    for index in 0..NODE_COUNT {
        let log = cluster.connect_to_node(index);
        check_searches(&log, &history.commits[..75_000]).await;
        check_searches(&log, &history.commits[140_000..]).await;
        let mut batches = log.read_commit_ids(Lsn(0), end_lsn, create_deadline());
        let first = batches.try_next().await.unwrap().unwrap();
        let forgotten = history.commits.iter().filter(|entry| entry.lsn <= first.after_lsn);
        assert!(forgotten.clone().count() > 75_000);
        assert_eq!(Some(first.forgotten_age), forgotten.map(|entry| entry.outcome.age).max());
    }
}

#[tokio::test]
async fn a_node_whose_archive_is_damaged_fails_instead_of_missing_an_id() {
    let (cluster, _log, mut history) = start_cluster(|_| {}).await;
    write_outcomes(&mut history, 15_000).await;
    check_searches(&cluster.connect_to_node(0), &history.commits[..5000]).await;
    let (entry, log) = (history.commits[1], cluster.connect_to_node(0));
    let search = async || log.find_commit_id(entry.outcome.id, entry.lsn, create_deadline()).await;
    // Until the ids are archived, a search reads the log to its end.
    while search().await.unwrap().through_lsn == history.get_end_lsn() {}
    let path = &list_archive_files(&cluster, 0)[0];
    let bytes = std::fs::read(path).unwrap();
    flip_byte(path, bytes.windows(16).position(|window| window == entry.outcome.id.0).unwrap());
    tokio::select! {
        search = search() => panic!("{search:?}"),
        () = wait_until("the node fails", || cluster.get_status(0).state == NodeState::Failed) => {}
    }
}

#[tokio::test]
async fn only_undated_ids_fill_the_budget_and_they_free_it_when_they_expire() {
    const RETENTION: Duration = Duration::from_secs(4);
    let (cluster, _log, mut history) = start_cluster(|cluster| {
        cluster.options.undated_id_retention = RETENTION;
        cluster.config.settings.commit_id_budget =
            Some(ByteSize(2000 * CommitIdEntry::BYTES as u64));
    })
    .await;
    let start = Instant::now();
    for age in [IdAge::LSN, IdAge(1000)] {
        (0..10_000).for_each(|_| history.add_outcome(age, None));
    }
    (0..1000).for_each(|_| history.add_outcome(IdAge::SINCE, None));
    (0..999).for_each(|_| history.add_outcome(IdAge::UNDATED, None));
    history.commit_batch().await;
    let count_ids =
        |index| cluster.get_metric(index, "log_undated_id_bytes") / CommitIdEntry::BYTES as u64;
    wait_until("the ids are counted", || (0..NODE_COUNT).all(|index| count_ids(index) == 1999))
        .await;
    history.add_retention(&Default::default());
    history.commit_batch().await;
    assert!(!history.writer.is_id_budget_full());
    assert_eq!(cluster.get_metric(0, "log_id_budget_bytes"), 2000 * CommitIdEntry::BYTES as u64);
    history.add_outcome(IdAge::UNDATED, None);
    history.commit_batch().await;
    wait_until("the budget is full", || history.writer.is_id_budget_full()).await;
    wait_until("the budget is free", || !history.writer.is_id_budget_full()).await;
    assert!(start.elapsed() >= RETENTION);
    wait_until("the files are removed", || list_archive_files(&cluster, 0).is_empty()).await;
}

#[tokio::test]
async fn writer_learns_the_time_and_the_start_of_the_archive() {
    let get_unix_seconds = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let start_seconds = get_unix_seconds();
    let (cluster, _log, mut history) = start_cluster(|_| {}).await;
    let log_seconds = history.writer.get_unix_seconds().unwrap();
    assert!((start_seconds..=get_unix_seconds()).contains(&log_seconds));
    (0..20_000).for_each(|_| history.add_outcome(IdAge::WITHOUT_RESEND, None));
    history.commit_batch().await;
    let dated_lsn = history.get_end_lsn();
    wait_until("the archive is empty", || history.writer.get_archive_start_lsn() == dated_lsn)
        .await;
    for age in [IdAge::UNDATED, IdAge::WITHOUT_RESEND] {
        (0..20_000).for_each(|_| history.add_outcome(age, None));
        history.commit_batch().await;
    }
    let has_archive = |index| !list_archive_files(&cluster, index).is_empty();
    wait_until("the ids are archived", || (0..NODE_COUNT).all(has_archive)).await;
    history.add_outcome(IdAge::WITHOUT_RESEND, None);
    history.commit_batch().await;
    assert_eq!(history.writer.get_archive_start_lsn(), dated_lsn);
}

#[tokio::test]
async fn archive_that_exceeds_its_budget_evicts_no_id() {
    let (mut cluster, _log, mut history) = start_cluster(|cluster| {
        cluster.config.settings.commit_id_budget =
            Some(ByteSize(100_000 * CommitIdEntry::BYTES as u64));
    })
    .await;
    for index in 0..180_000 {
        history.add_outcome(if index % 4 == 0 { IdAge::UNDATED } else { IdAge::SINCE }, None);
        if index % 1000 == 999 {
            history.commit_batch().await;
        }
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    let log = cluster.connect_to_node(0);
    wait_until("the ids are counted", || {
        cluster.get_metric(0, "log_undated_id_bytes") == 180_000 * CommitIdEntry::BYTES as u64
    })
    .await;
    check_searches(&log, &history.commits).await;
    assert_eq!(cluster.get_metric(0, "log_id_budget_remaining_seconds"), 0);
}

#[tokio::test]
async fn node_predicts_when_its_default_budget_fills() {
    let (cluster, _log, mut history) = start_cluster(|cluster| {
        // The first ids then fill any disk within the retention period.
        cluster.options.undated_id_retention = Duration::from_secs(1 << 30);
    })
    .await;
    let get_budget_bytes = || cluster.get_metric(0, "log_id_budget_bytes");
    let get_remaining_seconds = || cluster.get_metric(0, "log_id_budget_remaining_seconds");
    wait_until("the budget is measured", || get_budget_bytes() > 0).await;
    assert_eq!(get_remaining_seconds(), 1 << 30);
    write_outcomes(&mut history, 15_000).await;
    wait_until("the budget is predicted to fill", || get_remaining_seconds() < 1 << 30).await;
    assert!(get_remaining_seconds() > 0 && !history.writer.is_id_budget_full());
}

/// Rewrites the archive's `file` as a release before 0.4.0 wrote it.
fn remove_since_ids(directory: &std::path::Path, file: &mut LogCommitIdFile) {
    let locate_file = |LogCommitIdFile { after_lsn, through_lsn, checksum, .. }| {
        directory.join(format!("archive-{after_lsn:020}-{through_lsn:020}-{checksum:08x}.ids"))
    };
    let bytes = std::fs::read(locate_file(*file)).unwrap();
    let (header, entries) = bytes.split_at(FileFormat::HEADER_BYTES);
    let mut entries = entries.as_chunks().0.to_vec();
    entries.retain(|entry| CommitIdEntry::decode(entry).outcome.age == IdAge::UNDATED);
    file.entry_count = entries.len() as u64;
    file.checksum = compute_checksum(entries.as_flattened());
    std::fs::write(locate_file(*file), [header, entries.as_flattened()].concat()).unwrap();
}

#[tokio::test]
async fn upgrade_archives_the_since_ids_of_the_recent_files() {
    let (mut cluster, log, mut history) = start_cluster(|cluster| {
        cluster.options.remembered_commit_ids = 40_000;
    })
    .await;
    for index in 0..100_000 {
        history.add_outcome(if index % 4 == 0 { IdAge::UNDATED } else { IdAge::SINCE }, None);
        if index % 1000 == 999 {
            history.commit_batch().await;
        }
    }
    let count_ids = |cluster: &TestCluster| {
        let get_bytes = |index| cluster.get_metric(index, "log_undated_id_bytes");
        Vec::from_iter((0..NODE_COUNT).map(|index| get_bytes(index) / CommitIdEntry::BYTES as u64))
    };
    wait_until("the ids are counted", || count_ids(&cluster) == [100_000; NODE_COUNT]).await;
    let commits = std::mem::take(&mut history.commits);
    drop((log, history));
    cluster.stop_all().await;
    let mut kept_counts = Vec::new();
    for index in 0..NODE_COUNT {
        let (path, database) =
            (cluster.locate_directory(index).join("manifest"), cluster.config.database);
        let bytes = std::fs::read(&path).unwrap();
        let format = FileFormat { magic: *b"PHLOGMAN", version: 6 };
        let mut manifest =
            LogManifest::decode(format.decode_file(&bytes, database).unwrap()).unwrap();
        let snapshot = manifest.snapshot.as_mut().unwrap();
        assert!(snapshot.commit_id_files[0].after_lsn > 0, "no recent file was dropped");
        snapshot.has_archived_since_ids = false;
        for file in &mut snapshot.archive_files {
            remove_since_ids(&cluster.locate_directory(index), file);
        }
        let start_lsn = Lsn(snapshot.commit_id_files[0].after_lsn);
        let is_kept =
            |entry: &&CommitIdEntry| entry.lsn > start_lsn || entry.outcome.age == IdAge::UNDATED;
        kept_counts.push(commits.iter().filter(is_kept).count() as u64);
        let old_format = FileFormat { version: 3, ..format };
        std::fs::write(path, old_format.encode_file(database, &manifest.encode_to_vec())).unwrap();
    }
    cluster.wipe_disk(0);
    cluster.start_all().await;
    // The wiped node reads every id from the log, which was not truncated.
    kept_counts[0] = 100_000;
    wait_until("each id is counted once", || count_ids(&cluster) == kept_counts).await;
    for index in 0..NODE_COUNT {
        let log = cluster.connect_to_node(index);
        let undated = Vec::from_iter(commits[..80_000].iter().copied().step_by(4));
        check_searches(&log, &undated).await;
        for entry in [commits[50_001], commits[80_001]] {
            let search = log.find_commit_id(entry.outcome.id, entry.lsn, create_deadline()).await;
            assert_eq!(search.unwrap().entry, Some(entry), "index={index}");
        }
    }
}

#[tokio::test]
async fn ids_are_sent_in_small_batches_after_the_times_of_the_forgotten_ones() {
    let (cluster, log, mut history) = start_cluster(|cluster| {
        cluster.options.remembered_commit_ids = 80_000;
        cluster.options.segment_bytes = 4 << 20;
    })
    .await;
    history.add_outcome(IdAge(90_000), None);
    for index in 0..250_000 {
        history.add_outcome(IdAge(1000 + index / 1000), None);
        if index % 1000 == 999 {
            history.commit_batch().await;
        }
    }
    let end_lsn = history.get_end_lsn();
    log.report_durable_lsn("page-0", end_lsn);
    log.report_durable_lsn("page-1", end_lsn);
    wait_until("the log is truncated", || {
        cluster.get_metric(0, "log_start_lsn") > end_lsn.0 * 2 / 3
    })
    .await;
    let log = cluster.connect_to_node(0);
    let batches = log.read_commit_ids(Lsn(0), end_lsn, create_deadline());
    let batches: Vec<_> = batches.try_collect().await.unwrap();
    assert!(batches.iter().all(|batch| batch.entries.len() <= CommitIdBatch::MAX_EXPORTED_ENTRIES));
    let last_forgotten = history.commits.iter().rfind(|entry| entry.lsn <= batches[0].after_lsn);
    let IdAge(last_seconds) = last_forgotten.unwrap().outcome.age;
    assert_eq!(batches[0].forgotten_times.list_bounds(), [1000, last_seconds, 90_000, 90_000]);
}
