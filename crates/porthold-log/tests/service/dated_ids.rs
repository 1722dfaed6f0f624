//! Searches for the ids that contain a time or an LSN.

use futures::future::join_all;
use porthold_client::LogClient;
use porthold_core::{CommitId, CommitIdEntry, DatedIdSearch, IdAge, LogService, Lsn};

use crate::cluster::{NODE_COUNT, create_deadline, wait_until};
use crate::commit_ids::start_cluster;
use crate::history::History;

const SEARCHABLE_COUNT: usize = 70_000;

async fn write_dated_outcomes(history: &mut History, count: u32) {
    for index in 0..count {
        let age = if index % 2 == 0 { IdAge(1000 + index / 1000) } else { IdAge::LSN };
        history.add_outcome(age, (index % 5 == 0).then_some(index));
        if index % 1000 == 999 {
            history.commit_batch().await;
        }
    }
}

/// Asserts that each of a sample of `entries` is either found or reported as forgotten, and returns
/// the search for an absent id.
pub async fn check_dated_searches(log: &LogClient, entries: &[CommitIdEntry]) -> DatedIdSearch {
    let through_lsn = entries.last().unwrap().lsn;
    let check_entry = async |entry: &CommitIdEntry| {
        let search = log.find_dated_id(entry.outcome.id, through_lsn, create_deadline());
        let search = search.await.unwrap();
        assert!(search.through_lsn >= through_lsn, "{search:?}");
        let age = entry.outcome.age;
        if entry.lsn > search.after_lsn {
            assert_eq!(search.entry, Some(*entry));
        } else {
            assert!(
                !age.has_time() || search.forgotten_times.contains(age),
                "{entry:?} {search:?}"
            );
        }
    };
    let dated = entries.iter().filter(|entry| entry.outcome.age.is_dated());
    join_all(dated.step_by(23).map(check_entry)).await;
    let search = log.find_dated_id(CommitId([0xFF; 16]), through_lsn, create_deadline());
    let search = search.await.unwrap();
    assert_eq!(search.entry, None);
    search
}

#[tokio::test]
async fn every_node_finds_the_newest_dated_ids_and_reports_the_times_of_the_others() {
    let (mut cluster, log, mut history) =
        start_cluster(|cluster| cluster.options.searchable_dated_ids = SEARCHABLE_COUNT).await;
    write_dated_outcomes(&mut history, 200_000).await;
    let end_lsn = history.get_end_lsn();
    log.report_durable_lsn("page-0", end_lsn);
    log.report_durable_lsn("page-1", end_lsn);
    let is_truncated = |index| cluster.get_metric(index, "log_start_lsn") > end_lsn.0 * 3 / 4;
    wait_until("the log is truncated", || (0..NODE_COUNT).all(is_truncated)).await;
    cluster.stop_all().await;
    cluster.wipe_disk(0);
    cluster.start_all().await;
    for index in 0..NODE_COUNT {
        let search = check_dated_searches(&cluster.connect_to_node(index), &history.commits).await;
        let forgotten_count = history.commits.partition_point(|it| it.lsn <= search.after_lsn);
        assert!((1..=200_000 - SEARCHABLE_COUNT).contains(&forgotten_count), "{search:?}");
        let ages = history.commits[..forgotten_count].iter().map(|entry| entry.outcome.age);
        assert_eq!(search.forgotten_times.list_bounds(), [1000, ages.max().unwrap().0]);
        assert_eq!(cluster.get_metric(index, "log_undated_id_bytes"), 0);
    }
}

#[tokio::test]
async fn dated_ids_leave_the_reserve_of_the_disk_free() {
    let (mut cluster, _log, mut history) = start_cluster(|_| {}).await;
    write_dated_outcomes(&mut history, 30_000).await;
    wait_until("the ids are in files", || cluster.get_metric(0, "log_dated_id_bytes") > 0).await;
    let search = check_dated_searches(&cluster.connect_to_node(0), &history.commits).await;
    assert_eq!(search.after_lsn, Lsn(0));
    cluster.stop_node(0).await;
    cluster.options.min_free_disk_bytes = u64::MAX;
    cluster.start_node(0).await;
    let search = check_dated_searches(&cluster.connect_to_node(0), &history.commits).await;
    assert!(search.after_lsn > Lsn(0));
    assert_eq!(cluster.get_metric(0, "log_dated_id_bytes"), 0);
}
