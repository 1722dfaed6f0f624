//! Start-up, positions, staleness and replay errors (invariant 9, promise P3).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use porthold_compute::{Compute, ComputeConfig, Position};
use porthold_core::{Error, Lsn};
use porthold_memory::LogOptions;
use tokio::time::sleep;

use crate::fixture::*;

fn commit_number(cluster: &Cluster, page: u64, value: i64) -> Lsn {
    cluster.log.commit_writes(&[(page, 0, &value.to_le_bytes())])
}

fn try_get_lsn(node: &Node, position: Position) -> Option<Lsn> {
    node.try_snapshot(position).unwrap().map(|snapshot| snapshot.lsn())
}

#[tokio::test(start_paused = true)]
async fn starts_at_the_end_of_the_log_however_far_the_page_service_lags() {
    let cluster = Cluster::new();
    cluster.pages.set_applied_limit(commit_number(&cluster, 1, 1));
    let seen_lsn = (2..=100).map(|value| commit_number(&cluster, 1, value)).max().unwrap();
    let replica = cluster.spawn_node("replica", |_| {});
    replica.log.gates().status.requests.hold_all();
    sleep(Duration::from_secs(3)).await;
    assert_error!(replica.try_snapshot(Position::Min(Lsn(0))), Error::Unavailable(_));
    assert_error!(replica.try_snapshot(Position::At(Lsn(0))), Error::Unavailable(_));

    replica.log.gates().status.requests.open();
    replica.wait_until_ready(create_deadline()).await.unwrap();
    assert_eq!(try_get_lsn(&replica, Position::Min(Lsn(0))), Some(seen_lsn));
    assert_eq!(replica.log.gates().stream.get_count(), 0);
    let (read, ()) = tokio::join!(replica.read_number(Position::Min(Lsn(0)), 1), async {
        sleep(Duration::from_secs(1)).await;
        cluster.pages.clear_applied_limit();
    });
    assert_eq!(read, Ok((100, seen_lsn)));
}

#[tokio::test(start_paused = true)]
async fn positions_above_the_visible_lsn_wait_for_replay() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica().await;
    replica.set_replay_paused(true);
    let first = commit_number(&cluster, 1, 1);
    let second = commit_number(&cluster, 1, 2);
    for position in [Position::Latest, Position::Min(second), Position::At(second)] {
        assert_eq!(try_get_lsn(&replica, position), None);
        let expected =
            Error::Timeout { waiting_on: "replay".into(), need_lsn: second, have_lsn: Lsn(0) };
        assert_eq!(replica.read_number(position, 1).await, Err(expected));
    }
    replica.set_replay_paused(false);
    assert_eq!(replica.read_number(Position::At(first), 1).await, Ok((1, first)));
    assert_eq!(replica.read_number(Position::Min(first), 1).await, Ok((2, second)));
}

#[tokio::test(start_paused = true)]
async fn latest_reads_share_a_round_trip_sent_after_they_arrived() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica().await;
    let gates = replica.log.gates();
    gates.status.replies.hold_all();
    let earlier_reply = gates.status.replies.wait_for_held().await;
    gates.status.replies.open();
    gates.stream.set_delay(Duration::from_millis(50));
    commit_number(&cluster, 1, 7);

    let request_count = gates.status.requests.get_count();
    let reads = join_all((0..100).map(|_| replica.read_latest(1)));
    let (values, ()) = tokio::join!(reads, async {
        run_until_idle().await;
        earlier_reply.release();
    });
    assert_eq!(values, [7; 100]);
    assert_eq!(gates.status.requests.get_count(), request_count + 1);
}

#[tokio::test(start_paused = true)]
async fn min_fails_once_the_log_is_unconfirmed_but_at_does_not() {
    let cluster = Cluster::new();
    let lsn = commit_number(&cluster, 1, 7);
    let replica = cluster.start_replica().await;
    replica.isolate();
    sleep(Duration::from_millis(4900)).await;
    assert_eq!(try_get_lsn(&replica, Position::Min(lsn)), Some(lsn));
    sleep(Duration::from_millis(200)).await;
    let stale = replica.read_number(Position::Min(lsn), 1).await;
    assert_error!(stale, Error::Timeout { waiting_on, .. } if waiting_on == "log");
    assert_eq!(replica.read_number(Position::At(lsn), 1).await, Ok((7, lsn)));
    replica.heal();
    assert_eq!(replica.read_number(Position::Min(lsn), 1).await, Ok((7, lsn)));
}

#[tokio::test(start_paused = true)]
async fn confirmation_counts_only_once_replay_reaches_it() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica().await;
    replica.log.gates().stream.hold_all();
    let lsn = commit_number(&cluster, 1, 7);
    sleep(Duration::from_millis(5100)).await;
    assert_eq!(try_get_lsn(&replica, Position::Min(Lsn(0))), None);
    replica.log.gates().stream.open();
    wait_until(|| try_get_lsn(&replica, Position::Min(Lsn(0))) == Some(lsn)).await;
}

#[tokio::test(start_paused = true)]
async fn confirmation_counts_as_soon_as_replay_reaches_it_although_the_next_is_late() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica().await;
    replica.log.gates().stream.hold_all();
    let lsn = commit_number(&cluster, 1, 7);
    sleep(Duration::from_millis(5100)).await;
    replica.log.gates().status.replies.hold_all();
    let resume_replay = async {
        sleep(Duration::from_millis(100)).await;
        replica.log.gates().stream.open();
    };
    let (read, ()) = tokio::join!(replica.read_number(Position::Min(Lsn(0)), 1), resume_replay);
    assert_eq!(read, Ok((7, lsn)));
}

#[tokio::test(start_paused = true)]
async fn confirmation_counts_from_when_it_was_requested() {
    let cluster = Cluster::new();
    let max_staleness = Duration::from_millis(300);
    let replica =
        cluster.start_node("replica", |config| config.max_staleness = max_staleness).await;
    let gate = &replica.log.gates().status.replies;
    gate.hold_all();
    let reply = gate.wait_for_held().await;
    sleep(max_staleness).await;
    reply.release();
    run_until_idle().await;
    assert_eq!(try_get_lsn(&replica, Position::Min(Lsn(0))), None);
}

#[tokio::test(start_paused = true)]
async fn replica_with_constant_lag_stays_fresh() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica().await;
    replica.log.gates().stream.set_delay(Duration::from_secs(1));
    for value in 0..200 {
        commit_number(&cluster, 1, value);
        sleep(Duration::from_millis(100)).await;
        assert!(try_get_lsn(&replica, Position::Min(Lsn(0))).unwrap() < cluster.log.end_lsn());
    }
}

#[tokio::test(start_paused = true)]
async fn skips_ahead_when_truncated_or_far_behind_and_drops_changed_pages() {
    for is_truncated in [true, false] {
        let cluster = Cluster::new();
        cluster.log.set_options(LogOptions { max_batch_records: 1, ..LogOptions::default() });
        let max_lag_bytes = if is_truncated { u64::MAX } else { 1000 };
        let replica = cluster
            .start_node("replica", |config| config.max_replay_lag_bytes = max_lag_bytes)
            .await;
        assert_eq!(replica.read_latest(1).await, 0);
        replica.set_replay_paused(true);
        let lsn = (1..=100).map(|value| commit_number(&cluster, 1, value)).max().unwrap();
        if is_truncated {
            cluster.log.truncate(lsn);
        }
        sleep(Duration::from_secs(1)).await;
        assert_eq!(replica.get_status().visible_lsn, Lsn(0));
        replica.set_replay_paused(false);
        assert_eq!(replica.read_latest(1).await, 100);
        assert_eq!(replica.get_metric("replay_skips_total"), 1);
        assert_eq!(replica.get_metric("applied_commits_total"), 0);
        commit_number(&cluster, 1, 101);
        assert_eq!(replica.read_latest(1).await, 101);
    }
}

#[tokio::test(start_paused = true)]
async fn resubscribes_after_a_stream_error_and_skips_if_it_persists() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica().await;
    assert_eq!(replica.read_latest(1).await, 0);
    replica.log.gates().stream.fail_next(Error::Corrupt("checksum".into()));
    commit_number(&cluster, 1, 1);
    assert_eq!((replica.read_latest(1).await, replica.get_metric("replay_skips_total")), (1, 0));
    replica.log.gates().stream.fail_all(Error::Corrupt("checksum".into()));
    commit_number(&cluster, 1, 2);
    assert_eq!((replica.read_latest(1).await, replica.get_metric("replay_skips_total")), (2, 1));
}

#[tokio::test(start_paused = true)]
async fn refuses_a_bad_configuration_by_name() {
    let cluster = Cluster::new();
    let config = ComputeConfig { max_appends_in_flight: 0, ..ComputeConfig::new("replica", 10) };
    let result = Compute::start(config, Arc::new(cluster.log), Arc::new(cluster.pages));
    assert_error!(result.map(drop), Error::Invalid(text) if text.contains("max_appends_in_flight=0"));
}

#[tokio::test(start_paused = true)]
async fn reports_refused_credentials_without_waiting_for_the_deadline() {
    let replica = Cluster::new().spawn_node("replica", |_| {});
    let error = Error::Unauthorized("wrong token".into());
    replica.log.gates().status.requests.fail_all(error.clone());
    assert_eq!(replica.wait_until_ready(create_deadline()).await, Err(error));
}

#[tokio::test(start_paused = true)]
async fn reports_that_replay_is_behind_before_min_reads_fail() {
    let cluster = Cluster::new();
    let replica = cluster.start_replica().await;
    replica.log.gates().stream.hold_all();
    sleep(Duration::from_secs(10)).await;
    assert!(!replica.is_replay_behind(), "an idle log has nothing to replay");
    commit_number(&cluster, 1, 1);
    sleep(Duration::from_secs(1)).await;
    assert!(!replica.is_replay_behind());
    sleep(Duration::from_secs(1)).await;
    assert!(replica.is_replay_behind());
    assert_eq!(try_get_lsn(&replica, Position::Min(Lsn(0))), Some(Lsn(0)));
    sleep(Duration::from_secs(60)).await;
    assert!(replica.is_replay_behind());
    replica.log.gates().stream.open();
    run_until_idle().await;
    assert!(!replica.is_replay_behind());
}
