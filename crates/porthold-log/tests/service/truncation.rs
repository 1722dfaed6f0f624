//! Truncation, and the state that outlives it.

use std::time::Duration;

use futures::StreamExt;
use porthold_client::LogClient;
use porthold_core::{Error, LogIndex, LogService, Lsn, PageId, Retention, Shard};
use porthold_protocol::AdminCommand;
use tokio::time::{Instant, sleep, timeout_at};

use crate::cluster::{
    CLIENT, NODE_COUNT, REFUSAL_PERIOD, TestCluster, create_deadline, wait_until,
};
use crate::history::{History, read_commit_ids};
use crate::page_index::create_request;

async fn start_with_retention(log_retention: Duration) -> (TestCluster, LogClient, History) {
    let cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = log_retention)
            .await;
    let log = cluster.connect("primary");
    let history = History::open(&log).await;
    (cluster, log, history)
}

async fn write_segments(history: &mut History) {
    for _ in 0..20 {
        history.write_commits(50).await;
    }
}

pub fn report_both(log: &LogClient, lsn: Lsn) {
    log.report_durable_lsn("page-0", lsn);
    log.report_durable_lsn("page-1", lsn);
}

pub async fn wait_for_truncation(cluster: &TestCluster, index: usize, above_lsn: Lsn) -> Lsn {
    wait_until("the log is truncated", || cluster.get_metric(index, "log_start_lsn") > above_lsn.0)
        .await;
    Lsn(cluster.get_metric(index, "log_start_lsn"))
}

#[tokio::test]
async fn truncates_only_below_what_every_page_node_has_reported() {
    let (mut cluster, log, mut history) = start_with_retention(Duration::ZERO).await;
    write_segments(&mut history).await;
    // A missing report is not infinity.
    log.report_durable_lsn("page-0", history.get_end_lsn());
    sleep(REFUSAL_PERIOD).await;
    assert_eq!(cluster.get_metric(0, "log_start_lsn"), 0);
    let reported_lsn = history.commits[600].lsn;
    log.report_durable_lsn("page-1", reported_lsn);
    for index in 0..NODE_COUNT {
        assert!(wait_for_truncation(&cluster, index, Lsn(0)).await <= reported_lsn);
    }
    for error in [
        log.subscribe(Lsn(0)).next().await.unwrap().unwrap_err(),
        log.read_page_changes(create_request(PageId(1), Lsn(0), reported_lsn)).await.unwrap_err(),
        log.read_changed_pages(Lsn(0), Lsn(17), create_deadline()).await.unwrap_err(),
    ] {
        assert!(
            matches!(error, Error::TooOld { horizon, .. } if horizon <= reported_lsn),
            "{error}"
        );
    }
    history.check_log(&log, reported_lsn).await;
    // Nor is it zero: a restarted node truncates again once the reports are repeated.
    cluster.stop_all().await;
    cluster.start_all().await;
    write_segments(&mut history).await;
    report_both(&log, history.get_end_lsn());
    wait_until("the files are removed", || cluster.list_files(0, "segment").len() <= 2).await;
}

#[tokio::test]
async fn node_truncates_although_a_page_node_is_cut_off_from_it() {
    let (cluster, _log, mut history) = start_with_retention(Duration::ZERO).await;
    write_segments(&mut history).await;
    let [leader, follower, _] = cluster.list_roles().await;
    [leader, follower].into_iter().for_each(|index| cluster.cut_link(CLIENT, index));
    let log = cluster.connect("page-0");
    report_both(&log, history.get_end_lsn());
    for index in [leader, follower] {
        wait_for_truncation(&cluster, index, Lsn(0)).await;
    }
}

/// `TooOld` is what makes a page node copy its shard from a peer.
#[tokio::test]
async fn wiped_page_node_learns_of_truncation_from_a_single_follower() {
    let (cluster, log, mut history) = start_with_retention(Duration::ZERO).await;
    write_segments(&mut history).await;
    report_both(&log, history.get_end_lsn());
    let [unreachable @ .., follower] = cluster.list_roles().await;
    wait_for_truncation(&cluster, follower, Lsn(0)).await;
    unreachable.into_iter().for_each(|index| cluster.cut_link(CLIENT, index));
    let log = cluster.connect("page-0");
    let mut batches = log.subscribe_shard(Lsn(0), Shard { index: 0, count: 1 });
    let batch = timeout_at(create_deadline(), batches.next()).await.unwrap().unwrap();
    assert!(matches!(batch, Err(Error::TooOld { .. })));
}

#[tokio::test]
async fn keeps_applied_records_for_the_retention_period() {
    let (cluster, log, mut history) = start_with_retention(Duration::from_secs(3600)).await;
    write_segments(&mut history).await;
    report_both(&log, history.get_end_lsn());
    sleep(REFUSAL_PERIOD).await;
    history.check_log(&cluster.connect_to_node(0), Lsn(0)).await;
}

#[tokio::test]
async fn lagging_and_empty_nodes_receive_what_outlives_truncation() {
    let (mut cluster, log, mut history) = start_with_retention(Duration::ZERO).await;
    let [leader, lagging, wiped] = cluster.list_roles().await;
    cluster.get_node(lagging).execute_command(AdminCommand::StopIngest).await.unwrap();
    history.open_next_epoch(&log).await;
    history.add_retention(&Retention { horizon: Lsn(34), pins: Vec::new() });
    write_segments(&mut history).await;
    let (end_lsn, reported_lsn) = (history.get_end_lsn(), history.commits[900].lsn);
    let expected = log.read_status(create_deadline()).await.unwrap();
    report_both(&log, reported_lsn);
    wait_for_truncation(&cluster, leader, Lsn(0)).await;
    wait_for_truncation(&cluster, wiped, Lsn(0)).await;
    cluster.get_node(lagging).execute_command(AdminCommand::HoldLag { bytes: 0 }).await.unwrap();
    history.check_log(&cluster.connect_to_node(lagging), reported_lsn).await;
    // In the end, every disk holds only what it was sent as a snapshot.
    for index in [wiped, leader] {
        cluster.stop_node(index).await;
        cluster.wipe_disk(index);
        cluster.start_node(index).await;
        cluster.wait_until_running().await;
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    let status = log.read_status(create_deadline()).await.unwrap();
    assert_eq!(
        status,
        porthold_core::LogStatus {
            is_writer_active: status.is_writer_active,
            is_writer_assumed: status.is_writer_assumed,
            is_writer_address_unconfirmed: status.is_writer_address_unconfirmed,
            ..expected
        }
    );
    for index in 0..NODE_COUNT {
        let log = cluster.connect_to_node(index);
        assert_eq!(read_commit_ids(&log, Lsn(0), end_lsn).await, history.commits);
        history.check_log(&log, reported_lsn).await;
    }
}

#[tokio::test]
async fn forgets_only_the_ids_beyond_the_remembered_count() {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.options.remembered_commit_ids = 40_000;
        cluster.options.segment_bytes = 4 << 20;
    })
    .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    for _ in 0..10 {
        (0..25_000).for_each(|_| _ = history.add_commit(&[], &[]));
        history.commit_batch().await;
    }
    let first_name = format!("{:020}", 0);
    wait_until("the first file is removed", || {
        let files = cluster.list_files(0, "ids");
        files.first().is_some_and(|path| {
            !path.file_name().unwrap().to_str().unwrap().starts_with(&first_name)
        })
    })
    .await;
    let entries = read_commit_ids(&cluster.connect_to_node(0), Lsn(0), history.get_end_lsn()).await;
    assert!((40_000..250_000).contains(&entries.len()), "{} ids", entries.len());
    assert!(history.commits.ends_with(&entries));
}

/// The log is idle and ends exactly where a segment, a run and the retained log would start.
#[tokio::test]
async fn answers_at_once_at_the_end_of_an_idle_and_fully_truncated_log() {
    let (mut cluster, log, mut history) = start_with_retention(Duration::ZERO).await;
    let pages: Vec<_> =
        (0..20).map(|page| (PageId(page), crate::history::create_patch(0, &[1; 8000]))).collect();
    let end_lsn = history.add_commit(&[], &pages);
    history.commit_batch().await;
    report_both(&log, end_lsn);
    for index in 0..NODE_COUNT {
        assert_eq!(wait_for_truncation(&cluster, index, Lsn(17)).await, end_lsn);
    }
    cluster.stop_all().await;
    cluster.start_all().await;
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, end_lsn);
    assert_eq!(read_commit_ids(&log, Lsn(0), end_lsn).await, history.commits);
    let changes = log.read_page_changes(create_request(PageId(1), end_lsn, end_lsn)).await;
    assert_eq!(changes.unwrap().records, []);
    let mut stream = log.subscribe(end_lsn);
    assert!(tokio::time::timeout(REFUSAL_PERIOD, stream.next()).await.is_err());
    history.write_commits(1).await;
    history.check_stream(&mut stream, end_lsn).await;
}

#[tokio::test]
async fn retention_periods_expire_although_every_node_restarts_or_is_wiped_more_often() {
    const PERIOD: Duration = Duration::from_secs(3);
    let mut cluster = TestCluster::start_with(|cluster| {
        let settings = &mut cluster.config.settings;
        (settings.log_retention, settings.retention) = (PERIOD, PERIOD);
    })
    .await;
    let (log, start) = (cluster.connect("primary"), Instant::now());
    let mut history = History::open(&log).await;
    write_segments(&mut history).await;
    let commit_lsn = history.get_end_lsn();
    history.add_retention(&Retention::default());
    history.commit_batch().await;
    report_both(&log, commit_lsn);
    let (deadline, mut has_expired) = (create_deadline(), [false; 2]);
    for wiped in (0..NODE_COUNT).cycle() {
        sleep(PERIOD / 6).await;
        log.read_status(create_deadline()).await.unwrap();
        let expired_lsn = log.find_expired_lsn(PERIOD);
        has_expired[0] |= cluster.get_metric(wiped, "log_start_lsn") > 0;
        has_expired[1] |= expired_lsn == commit_lsn;
        assert!(has_expired == [false; 2] || start.elapsed() >= PERIOD);
        assert!(expired_lsn <= commit_lsn && log.find_expired_lsn(2 * PERIOD) == Lsn(0));
        if has_expired == [true; 2] {
            return;
        }
        assert!(
            Instant::now() < deadline,
            "has_expired={has_expired:?} expired_lsn={expired_lsn} commit_lsn={commit_lsn}"
        );
        cluster.stop_all().await;
        cluster.wipe_disk(wiped);
        cluster.start_all().await;
        cluster.wait_until_running().await;
    }
}

#[tokio::test]
async fn asks_the_writer_to_stop_while_the_segments_fill_their_share_of_the_descriptors() {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.config.settings.log_retention = Duration::ZERO;
        cluster.budget.data_files = 6;
    })
    .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    assert!(!history.writer.is_overloaded());
    while cluster.get_metric(0, "log_segments") < 6 {
        history.write_commits(50).await;
    }
    wait_until("the writer is overloaded", || history.writer.is_overloaded()).await;
    report_both(&log, history.get_end_lsn());
    wait_until("the writer may resume", || !history.writer.is_overloaded()).await;
}
