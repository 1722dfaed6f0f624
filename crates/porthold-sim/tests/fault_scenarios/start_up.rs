//! Learning the log's end, at start-up and for `LATEST` (invariant 9).

use std::time::Duration;

use porthold_compute::{Position, StartRole};
use porthold_core::Lsn;
use porthold_memory::LogOptions;
use tokio::time::Instant;

use crate::compute_fixture::run_in_every_mode;
use crate::fixture::{P, Q, wait_until_idle};

#[tokio::test(start_paused = true)]
async fn restarted_replica_starts_at_the_session_lsn_despite_page_service_lag() {
    run_in_every_mode(async |cluster| {
        cluster.pages.set_applied_limit(cluster.log.commit_writes(&[(P, 0, b"base")]));
        for page in 1000..2000 {
            cluster.log.commit_writes(&[(page, 0, b"fill")]);
        }
        let session_lsn = cluster.log.commit_writes(&[(P, 0, b"seen")]);

        let replica = cluster.spawn_node("replica", StartRole::Replica);
        replica.log.gates().status.replies.hold_all();
        wait_until_idle().await;
        let early_snapshot = replica.compute.try_snapshot(Position::Min(Lsn(0)));
        assert!(!matches!(early_snapshot, Ok(Some(_))), "served before it knew the log's end");
        replica.log.gates().status.replies.open();
        wait_until_idle().await;

        let snapshot = replica.compute.try_snapshot(Position::Min(Lsn(0))).unwrap().unwrap();
        assert_eq!(snapshot.lsn(), session_lsn);
        assert_eq!(replica.log.gates().stream.get_count(), 0, "the backlog was replayed");
        let (result, ()) = tokio::join!(replica.read(P, Position::Min(Lsn(0))), async {
            wait_until_idle().await;
            cluster.pages.clear_applied_limit();
        });
        assert_eq!(result, Ok((session_lsn, *b"seen")));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reader_of_an_idle_log_that_ends_on_a_segment_boundary_is_answered_at_once() {
    run_in_every_mode(async |cluster| {
        let end_lsn = cluster.log.commit_writes(&[(P, 0, b"base")]);
        cluster.log.set_options(LogOptions { segment_bytes: end_lsn.0, ..LogOptions::default() });

        let start = Instant::now();
        let replica = cluster.start_node("replica", StartRole::Replica).await;
        assert_eq!(replica.read(P, Position::Latest).await, Ok((end_lsn, *b"base")));
        assert_eq!(replica.read(Q, Position::Latest).await.unwrap().0, end_lsn);
        assert!(start.elapsed() < Duration::from_millis(10), "took {:?}", start.elapsed());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn latest_read_does_not_share_a_status_request_sent_before_it() {
    run_in_every_mode(async |cluster| {
        cluster.log.commit_writes(&[(P, 0, b"base")]);
        let replica = cluster.start_node("replica", StartRole::Replica).await;
        let gates = replica.log.gates();
        let spawn_read = |replica: crate::compute_fixture::Node| {
            tokio::spawn(async move { replica.read(P, Position::Latest).await })
        };
        gates.stream.hold_all();
        gates.status.replies.hold_all();
        let early_read = spawn_read(replica.clone());
        let old_status = gates.status.replies.wait_for_held().await;

        let new_lsn = cluster.log.commit_writes(&[(P, 0, b"next")]);
        let late_read = spawn_read(replica.clone());
        wait_until_idle().await;
        old_status.release();
        gates.status.replies.open();
        wait_until_idle().await;
        gates.stream.open();

        early_read.await.unwrap().unwrap();
        assert_eq!(late_read.await.unwrap(), Ok((new_lsn, *b"next")));
    })
    .await;
}
