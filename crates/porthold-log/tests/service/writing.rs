//! Appends, epochs, status and subscriptions with every node healthy.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use porthold_client::LogClient;
use porthold_config::DelayRange;
use porthold_core::{
    CommitId, DatabaseId, Epoch, Error, LogBatch, LogService, LogStatus, Lsn, PAGE_SIZE, PageId,
    Pin, Retention, encode_commit, encode_epoch,
};
use porthold_net::Transport;
use porthold_protocol::log_codec::{PacketReader, encode_database, split_packet};
use porthold_protocol::wire::log_client::LogClient as LogStub;
use porthold_protocol::wire::{LogAcknowledgement, LogMethod, LogRequest, LogWriterClaim};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{
    CLIENT, NODE_COUNT, REFUSAL_PERIOD, TIMEOUT, TestCluster, create_deadline, wait_until,
};
use crate::history::{History, create_identity, create_patch, read_commit_ids};

pub fn create_empty_commit(start_lsn: Lsn) -> LogBatch {
    let mut bytes = Vec::new();
    encode_commit(&mut bytes, CommitId([0xEE; 16]), 0, &[], []);
    LogBatch { start_lsn, bytes: bytes.into() }
}

#[tokio::test]
async fn every_node_serves_the_appended_records_and_their_ids() {
    let cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    assert_eq!(log.read_status(create_deadline()).await, Ok(LogStatus::default()));
    assert_eq!(read_commit_ids(&log, Lsn(0), Lsn(0)).await, []);
    let mut history = History::open(&log).await;
    let pins = vec![Pin { id: 3, lsn: Lsn(17), expires_unix_ms: 9, remaining_ms: 4 }];
    let retention = Retention { horizon: Lsn(17), pins };
    history.add_retention(&retention);
    history.write_commits(2000).await;
    let (end_lsn, writer) = (history.get_end_lsn(), Some(create_identity("first")));
    let expected = LogStatus {
        is_writer_address_unconfirmed: false,
        end_lsn,
        epoch: Epoch(1),
        writer,
        is_writer_active: true,
        is_writer_silent: false,
        is_writer_assumed: false,
        retention,
    };
    assert_eq!(log.read_status(create_deadline()).await, Ok(expected));
    for index in 0..NODE_COUNT {
        let log = cluster.connect_to_node(index);
        history.check_log(&log, Lsn(0)).await;
        history.check_log(&log, history.commits[1234].lsn).await;
        assert_eq!(read_commit_ids(&log, Lsn(0), end_lsn).await, history.commits);
        let (after_lsn, through_lsn) = (history.commits[9].lsn, history.commits[1504].lsn);
        assert_eq!(read_commit_ids(&log, after_lsn, through_lsn).await, history.commits[10..1505]);
    }
}

#[tokio::test]
async fn one_claim_wins_each_epoch_and_fences_the_previous_writer() {
    let cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    history.write_commits(20).await;
    let old_end_lsn = history.get_end_lsn();
    let old_writer = history.open_next_epoch(&log).await;
    history.write_commits(20).await;
    // The new writer's records are durable at the very LSNs that this append names.
    let fenced = Err(Error::Fenced { epoch: Epoch(2) });
    assert_eq!(old_writer.append(create_empty_commit(old_end_lsn)).await, fenced);
    history.check_log(&log, Lsn(0)).await;
    for epoch in [0, 1, 7] {
        let writer =
            log.open_writer(Epoch(epoch), create_identity("late"), create_deadline()).await;
        assert_eq!(writer.map(drop), fenced);
    }
    let claims =
        (0..8).map(|_| log.open_writer(Epoch(2), create_identity("rival"), create_deadline()));
    let errors: Vec<_> = join_all(claims).await.into_iter().filter_map(Result::err).collect();
    assert_eq!(errors, vec![Error::Fenced { epoch: Epoch(3) }; 7]);
}

/// Invariant 8, for a writer whose old stream delivers its records after it has opened a new one.
#[tokio::test]
async fn two_streams_of_one_writer_append_each_record_once() {
    let cluster = TestCluster::start_with_stable_leader().await;
    let address = &cluster.create_config(CLIENT).nodes[cluster.find_leader().await].address;
    let database = cluster.config.database;
    let encode_packet = |claim, start_lsn, bytes| {
        split_packet(
            encode_database(database),
            (
                LogRequest {
                    method: LogMethod::Write.into(),
                    incarnation: Some(cluster.config.get_incarnation().0),
                    claim,
                    after_lsn: start_lsn,
                    ..LogRequest::default()
                },
                bytes,
            ),
        )
        .next()
        .unwrap()
    };
    let mut streams = Vec::new();
    for _ in 0..2 {
        let (sender, fragments) = futures::channel::mpsc::unbounded();
        let claim = LogWriterClaim { epoch: 1, ..LogWriterClaim::default() };
        sender.unbounded_send(encode_packet(Some(claim), 0, Bytes::new())).unwrap();
        let mut stub = LogStub::new(Transport::default().connect(address).unwrap());
        let replies = stub.call(fragments).await.unwrap().into_inner();
        let mut replies = PacketReader::<LogAcknowledgement>::new(database, replies);
        assert_eq!(replies.read_packet(TIMEOUT).await.unwrap().0.durable_lsn, 17);
        streams.push((sender, replies));
    }
    // The second stream skips a record, then each repeats one of the other's.
    for (stream, start_lsn, end_lsn) in
        [(0, 17, 54), (1, 54, 91), (0, 54, 91), (1, 17, 91), (0, 91, 128)]
    {
        let (sender, replies) = &mut streams[stream];
        let bytes = create_empty_commit(Lsn(start_lsn)).bytes;
        sender.unbounded_send(encode_packet(None, start_lsn, bytes)).unwrap();
        while replies.read_packet(TIMEOUT).await.unwrap().0.durable_lsn < end_lsn {}
    }
    let status = cluster.connect("test").read_status(create_deadline()).await;
    assert_eq!(status.unwrap().end_lsn, Lsn(128));
}

#[tokio::test]
async fn refuses_bad_appends_positions_and_databases() {
    let cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let gap = history.writer.append(create_empty_commit(Lsn(18))).await;
    assert_eq!(gap, Err(Error::Invalid("append has start_lsn=18, expected 17".into())));
    let garbage =
        history.writer.append(LogBatch { start_lsn: Lsn(17), bytes: "garbage".into() }).await;
    assert!(matches!(garbage, Err(Error::Corrupt(_))), "{garbage:?}");
    history.write_commits(5).await;
    let inside = log.subscribe(Lsn(20)).next().await;
    assert_eq!(inside, Some(Err(Error::Invalid("start_lsn=20 is inside a record".into()))));

    let mut bytes = Vec::new();
    encode_epoch(&mut bytes, Epoch(9));
    let forged =
        history.writer.append(LogBatch { start_lsn: history.get_end_lsn(), bytes: bytes.into() });
    assert!(forged.await.unwrap_err().to_string().contains("epoch record"));
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, history.get_end_lsn());

    let mut config = cluster.create_config(CLIENT);
    config.database = DatabaseId(7);
    let other = LogClient::new(Arc::new(config), Transport::default(), "other").unwrap();
    for error in [
        other.read_status(create_deadline()).await.unwrap_err(),
        other.subscribe(Lsn(0)).next().await.unwrap().unwrap_err(),
        other
            .open_writer(Epoch(1), create_identity("other"), create_deadline())
            .await
            .err()
            .unwrap(),
    ] {
        assert!(matches!(&error, Error::Invalid(text) if text.contains("database")), "{error}");
    }
}

#[tokio::test]
async fn reports_a_closed_or_silent_writer_as_inactive() {
    let cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let wait_for_activity = async |expected: bool| {
        let poll = async {
            while log.read_status(create_deadline()).await.unwrap().is_writer_active != expected {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(TIMEOUT, poll).await.unwrap();
    };
    let transport = Transport::default();
    let writer_log =
        LogClient::new(Arc::new(cluster.create_config(CLIENT)), transport.clone(), "writer");
    let history = History::open(&writer_log.unwrap()).await;
    sleep(REFUSAL_PERIOD).await;
    wait_for_activity(true).await;
    transport.set_isolated(true);
    wait_for_activity(false).await;
    assert!(log.read_status(create_deadline()).await.unwrap().is_writer_silent);
    transport.set_isolated(false);
    wait_for_activity(true).await;
    drop(history);
    wait_for_activity(false).await;
    assert!(!log.read_status(create_deadline()).await.unwrap().is_writer_silent);
}

#[tokio::test]
async fn replicates_a_record_larger_than_any_message_limit() {
    let mut cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let mut stream = log.subscribe(Lsn(17));
    let pages = (0..3000).map(|page| (PageId(page), create_patch(0, &[page as u8; PAGE_SIZE])));
    let end_lsn = history.add_commit(&[], &Vec::from_iter(pages));
    history.commit_batch().await;
    assert_eq!(stream.next().await.unwrap().unwrap().end_lsn(), end_lsn);
    history.write_commits(300).await;
    cluster.stop_node(0).await;
    cluster.wipe_disk(0);
    cluster.start_node(0).await;
    history.check_log(&cluster.connect_to_node(0), Lsn(0)).await;
}

#[tokio::test]
async fn delays_appends_and_batches_as_configured() {
    let delay = Duration::from_millis(100);
    let cluster = TestCluster::start_with(|cluster| {
        cluster.config.injection.log_append_delay = DelayRange(delay, delay);
        cluster.config.injection.log_stream_delay = DelayRange(delay, delay);
    })
    .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let start = Instant::now();
    history.write_commits(1).await;
    assert!(start.elapsed() >= delay);
    history.check_log(&log, Lsn(0)).await;
    assert!(start.elapsed() >= 2 * delay);
}

/// Restarts node `index`, with a disk that is low or not.
async fn set_disk_low(cluster: &mut TestCluster, index: usize, is_low: bool) {
    cluster.stop_node(index).await;
    cluster.options.min_free_disk_bytes = if is_low { u64::MAX } else { 0 };
    cluster.start_node(index).await;
    cluster.wait_until_running().await;
    let is_reported = || cluster.get_metric(index, "log_is_disk_low") == u64::from(is_low);
    wait_until("the node has checked its disk", is_reported).await;
}

#[tokio::test]
async fn asks_the_writer_to_stop_unless_a_majority_is_reachable_and_has_disk_space() {
    let mut cluster = TestCluster::start().await;
    let history = History::open(&cluster.connect("primary")).await;
    assert!(!history.writer.is_overloaded());
    let [_, follower, other] = cluster.list_roles().await;
    set_disk_low(&mut cluster, follower, true).await;
    for is_stopped in [true, false] {
        if is_stopped {
            cluster.stop_node(other).await;
        } else {
            set_disk_low(&mut cluster, other, true).await;
        }
        wait_until("the writer is overloaded", || history.writer.is_overloaded()).await;
        set_disk_low(&mut cluster, other, false).await;
        wait_until("the writer may resume", || !history.writer.is_overloaded()).await;
    }
}

#[tokio::test]
async fn a_node_that_is_short_of_disk_stops_growing_while_the_others_commit() {
    // Node 0 is the first leader of a cluster, and node 1 a follower.
    for low_index in [0, 1] {
        let mut cluster = TestCluster::new();
        for index in (0..NODE_COUNT).rev() {
            cluster.options.min_free_disk_bytes = if index == low_index { u64::MAX } else { 0 };
            cluster.try_start_node(index, true).await.unwrap();
        }
        cluster.wait_until_running().await;
        let mut history = History::open(&cluster.connect("primary")).await;
        let deadline = create_deadline();
        while cluster.get_metric(low_index, "log_is_disk_full") == 0
            || cluster.get_metric(low_index, "log_is_leader") == 1
        {
            assert!(Instant::now() < deadline, "node {low_index} still takes entries");
            history.write_commits(50).await;
        }
        history.write_commits(1).await;
        // Node 2 has written every entry that the low node has accepted and may still be writing.
        let segment_count = cluster.get_metric(2, "log_segments");
        while cluster.get_metric(2, "log_segments") < segment_count + 20 {
            history.write_commits(100).await;
        }
        wait_until("the writer may continue", || !history.writer.is_overloaded()).await;
        let low_count = cluster.get_metric(low_index, "log_segments");
        assert!(
            low_count < segment_count + 5,
            "low_count={low_count} segment_count={segment_count}"
        );
        set_disk_low(&mut cluster, low_index, false).await;
        history.check_log(&cluster.connect_to_node(low_index), Lsn(0)).await;
    }
}
