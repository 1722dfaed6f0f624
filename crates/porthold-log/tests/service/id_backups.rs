//! Outcomes that move to another log through a backup.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use porthold_client::LogClient;
use porthold_core::{
    CommitId, CommitIdBatch, CommitIdEntry, FileFormat, IdAge, LogBatch, LogService, LogWriter,
    Lsn, Pin, Retention, encode_commit, encode_imported_ids,
};
use porthold_protocol::wire::LogManifest;
use prost::Message;
use tokio::time::Instant;

use crate::cluster::{NODE_COUNT, TIMEOUT, create_deadline, wait_until};
use crate::commit_ids::{check_searches, start_cluster, write_outcomes};
use crate::dated_ids::check_dated_searches;
use crate::history::create_identity;

/// A time after those of `write_outcomes`.
const UNUSED_AGE: IdAge = IdAge(1_000_000);
/// The time of an id from when every clock was ahead.
const FUTURE_AGE: IdAge = IdAge(2_000_000);

async fn export_batches(log: &LogClient, lsn: Lsn) -> Vec<CommitIdBatch> {
    log.export_commit_ids(lsn, TIMEOUT).try_collect().await.unwrap()
}

/// Asserts that `batches` have all of `outcomes`, but for dated ones that their watermarks cover.
fn assert_export(batches: &[CommitIdBatch], outcomes: &[CommitIdEntry]) {
    let index = batches.windows(2).rposition(|pair| pair[0].through_lsn != pair[1].after_lsn);
    let CommitIdBatch { after_lsn, forgotten_age, .. } =
        batches[index.map_or(0, |index| index + 1)];
    // A resumed export may have sent a whole interval before the log forgot the next one.
    let is_undated = |entry: &CommitIdEntry| entry.outcome.age == IdAge::UNDATED;
    let expected = outcomes.iter().filter(|entry| {
        is_undated(entry)
            || entry.lsn > after_lsn
            || batches
                .iter()
                .any(|batch| batch.after_lsn < entry.lsn && entry.lsn <= batch.through_lsn)
    });
    let forgotten = Vec::from_iter(
        outcomes.iter().filter(|entry| entry.lsn <= after_lsn && !is_undated(entry)),
    );
    assert!(batches.iter().flat_map(|batch| &batch.entries).eq(expected));
    assert!(forgotten.iter().map(|entry| entry.outcome.age).max().unwrap() <= forgotten_age);
    let times = &batches[index.map_or(0, |index| index + 1)].forgotten_times;
    assert!(forgotten.iter().all(|entry| times.contains(entry.outcome.age)));
    assert!(!times.contains(UNUSED_AGE), "{times:?}");
    assert!(batches.iter().all(|batch| batch.entries.len() <= CommitIdBatch::MAX_EXPORTED_ENTRIES));
}

async fn append_batch(writer: &dyn LogWriter, start_lsn: Lsn, ids: &CommitIdBatch) -> Lsn {
    let mut bytes = Vec::new();
    let end_lsn = Lsn(start_lsn.0 + encode_imported_ids(&mut bytes, 0, ids) as u64);
    writer.append(LogBatch { start_lsn, bytes: bytes.into() }).await.unwrap();
    end_lsn
}

async fn assert_refuses_ids(log: &LogClient, end_lsn: Lsn) {
    let deadline = Instant::now() + Duration::from_secs(2);
    assert!(log.read_commit_ids(Lsn(0), end_lsn, deadline).try_next().await.is_err());
}

#[tokio::test]
async fn an_export_has_every_kept_outcome_through_its_lsn_despite_restarts() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    write_outcomes(&mut history, 200_000).await;
    let end_lsn = history.get_end_lsn();
    while export_batches(&log, end_lsn).await[0].after_lsn == Lsn(0) {}
    let mut stream = pin!(log.export_commit_ids(end_lsn, TIMEOUT));
    let mut batches = vec![stream.try_next().await.unwrap().unwrap()];
    cluster.stop_all().await;
    cluster.start_all().await;
    batches.extend(stream.try_collect::<Vec<_>>().await.unwrap());
    assert_export(&batches, &history.commits);
    // These end in the archive, in a recent file, and in the log itself.
    for count in [60_000, 190_000, 199_990] {
        let outcomes = &history.commits[..count];
        assert_export(&export_batches(&log, outcomes[count - 1].lsn).await, outcomes);
    }
}

#[tokio::test]
async fn an_export_resumes_after_its_next_recent_file_is_forgotten() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    write_outcomes(&mut history, 200_000).await;
    for rate in &cluster.client_link.nanoseconds_per_byte {
        rate.store(300, std::sync::atomic::Ordering::Relaxed);
    }
    let end_lsn = history.get_end_lsn();
    let mut stream = pin!(log.export_commit_ids(end_lsn, TIMEOUT));
    let mut batches: Vec<CommitIdBatch> = Vec::new();
    while batches.last().is_none_or(|batch| batch.after_lsn == batch.through_lsn) {
        batches.push(stream.try_next().await.unwrap().unwrap());
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    write_outcomes(&mut history, 200_000).await;
    batches.extend(stream.try_collect::<Vec<_>>().await.unwrap());
    assert_export(&batches, &history.commits[..200_000]);
}

#[tokio::test]
async fn an_export_at_an_old_pin_expires_no_later_id() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    history.add_outcome(IdAge(500), None);
    let lsn = history.get_end_lsn();
    let pin = Pin { id: 1, lsn, expires_unix_ms: u64::MAX, remaining_ms: 1 << 40 };
    history.add_retention(&Retention { horizon: lsn, pins: vec![pin] });
    write_outcomes(&mut history, 200_000).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    loop {
        let batches = export_batches(&log, lsn).await;
        if batches.iter().all(|batch| batch.entries.is_empty()) {
            assert_eq!(batches.last().unwrap().forgotten_age, IdAge(500));
            assert_eq!(batches.last().unwrap().forgotten_times.list_bounds(), [500, 500]);
            break;
        }
    }
}

#[tokio::test]
#[should_panic(expected = "the backup expires ids from after the pin")]
async fn an_export_at_a_pin_from_before_the_upgrade_expires_no_later_id() {
    let (mut cluster, log, mut history) = start_cluster(|_| {}).await;
    history.add_outcome(IdAge(500), None);
    let lsn = history.get_end_lsn();
    let pin = Pin { id: 1, lsn, expires_unix_ms: u64::MAX, remaining_ms: 1 << 40 };
    history.add_retention(&Retention { horizon: lsn, pins: vec![pin] });
    write_outcomes(&mut history, 200_000).await;
    let (format, database) =
        (FileFormat { magic: *b"PHLOGMAN", version: 6 }, cluster.config.database);
    let paths = Vec::from_iter(
        (0..NODE_COUNT).map(|index| cluster.locate_directory(index).join("manifest")),
    );
    let read_manifest = |path| {
        let bytes = std::fs::read(path).unwrap();
        LogManifest::decode(format.decode_file(&bytes, database).unwrap()).unwrap()
    };
    let has_ages = |path| read_manifest(path).snapshot.is_some_and(|it| !it.age_files.is_empty());
    wait_until("the pin's id file is dropped", || paths.iter().all(has_ages)).await;
    cluster.stop_all().await;
    // Earlier releases dropped id files without saving their ages.
    for path in &paths {
        let mut manifest = read_manifest(path);
        manifest.snapshot.as_mut().unwrap().age_files.clear();
        std::fs::write(path, format.encode_file(database, &manifest.encode_to_vec())).unwrap();
    }
    cluster.start_all().await;
    let age = export_batches(&log, lsn).await.last().unwrap().forgotten_age;
    assert!(age >= IdAge(500), "age={age:?} would let a forgotten id run again");
    assert_eq!(age, IdAge(500), "the backup expires ids from after the pin");
}

#[tokio::test]
async fn an_export_at_an_old_retained_lsn_expires_no_later_id() {
    assert_exact_forgotten_ages(100).await;
}

#[tokio::test]
async fn an_export_expires_no_later_id_with_hours_of_retained_history() {
    assert_exact_forgotten_ages(10).await;
}

async fn assert_exact_forgotten_ages(ids_per_second: u32) {
    let (_cluster, log, mut history) = start_cluster(|_| {}).await;
    for index in 0..200_000 {
        history.add_outcome(IdAge(1000 + index / ids_per_second), None);
        if index % 1000 == 999 {
            history.commit_batch().await;
        }
    }
    for entry in [50_000, 0, 99, 100].map(|index| history.commits[index]) {
        let batch = loop {
            let batches = export_batches(&log, entry.lsn).await;
            if batches.iter().all(|batch| batch.entries.is_empty()) {
                break batches.last().unwrap().clone();
            }
        };
        assert_eq!(batch.forgotten_age, entry.outcome.age);
        assert_eq!(batch.forgotten_times.list_bounds(), [1000, entry.outcome.age.0]);
    }
}

#[tokio::test]
async fn imported_outcomes_are_served_whole_by_every_node_or_not_at_all() {
    let (_source_cluster, source, mut history) = start_cluster(|_| {}).await;
    history.add_outcome(FUTURE_AGE, None);
    write_outcomes(&mut history, 150_000).await;
    let (backup_lsn, outcomes) = (history.get_end_lsn(), history.commits);
    let mut batches = Vec::<CommitIdBatch>::new();
    while batches.first().is_none_or(|batch| batch.after_lsn == Lsn(0)) {
        batches = export_batches(&source, backup_lsn).await;
    }

    let (mut cluster, log, history) = start_cluster(|_| {}).await;
    let (epoch, identity) = (history.writer.epoch(), create_identity("import"));
    let writer =
        log.open_writer_above(epoch, identity, backup_lsn, Lsn(1 << 45), create_deadline());
    let writer = writer.await.unwrap();
    let mut end_lsn = writer.start_lsn();
    for batch in &batches {
        end_lsn = append_batch(&*writer, end_lsn, batch).await;
    }
    assert_refuses_ids(&log, end_lsn).await;
    // The last batch reaches past a record of pages, which is not an outcome.
    let mut pages = Vec::new();
    encode_commit(&mut pages, CommitId::default(), 0, &[], []);
    let mut last = CommitIdBatch { after_lsn: backup_lsn, ..CommitIdBatch::default() };
    let remaining_bytes = encode_imported_ids(&mut Vec::new(), 0, &last) + pages.len();
    last.through_lsn = Lsn(end_lsn.0 + remaining_bytes as u64);
    end_lsn = append_batch(&*writer, end_lsn, &last).await;
    writer.append(LogBatch { start_lsn: end_lsn, bytes: pages.into() }).await.unwrap();
    end_lsn = last.through_lsn;

    cluster.stop_node(0).await;
    cluster.wipe_disk(0);
    cluster.start_node(0).await;
    cluster.wait_until_running().await;
    for index in 0..NODE_COUNT {
        let log = cluster.connect_to_node(index);
        let recent = log.read_commit_ids(Lsn(0), end_lsn, create_deadline());
        let recent: Vec<_> = recent.try_collect().await.unwrap();
        let (forgotten, remembered) =
            outcomes.split_at(outcomes.partition_point(|entry| entry.lsn <= recent[0].after_lsn));
        assert!(remembered.len() >= 1000);
        assert!(recent.iter().flat_map(|batch| &batch.entries).eq(remembered));
        let forgotten_age = forgotten.iter().map(|entry| entry.outcome.age).max();
        assert_eq!(Some(recent[0].forgotten_age), forgotten_age);
        let (times, ages) = (&recent[0].forgotten_times, forgotten.iter().map(|it| it.outcome.age));
        assert!(ages.filter(|age| age.has_time()).all(|age| times.contains(age)));
        assert!(!times.contains(UNUSED_AGE), "{times:?}");
        check_searches(&log, &outcomes).await;
        let search = check_dated_searches(&log, &outcomes).await;
        assert!(search.after_lsn <= recent[0].after_lsn, "{search:?}");
        assert!(!search.forgotten_times.contains(UNUSED_AGE), "{search:?}");
        assert_export(&export_batches(&log, end_lsn).await, &outcomes);
    }
}
