//! A primary that is deposed without knowing it.

use std::time::Duration;

use porthold_compute::{Position, StartRole};
use porthold_core::{Error, Lsn};

use crate::compute_fixture::run_in_every_mode;
use crate::fixture::{P, make_deadline, wait_until_idle};

#[tokio::test(start_paused = true)]
async fn deposed_primary_never_shows_its_lost_write() {
    run_in_every_mode(async |cluster| {
        let old = cluster.start_node("old", StartRole::PrimaryIfVacant).await;
        let successor = cluster.start_node("successor", StartRole::Replica).await;
        let base_lsn = old.write(P, b"base").await.unwrap();
        old.read(P, Position::Latest).await.unwrap();
        let gates = old.log.gates();
        gates.append.requests.hold_all();
        let lost_write = tokio::spawn({
            let old = old.clone();
            async move { old.write(P, b"lost").await }
        });
        let append = gates.append.requests.wait_for_held().await;
        assert_eq!(old.read(P, Position::Latest).await, Ok((base_lsn, *b"base")));

        gates.stream.hold_all();
        successor.compute.promote(make_deadline()).await.unwrap();
        let kept_lsn = successor.write(P, b"kept").await.unwrap();
        let lost_lsn = append.message.end_lsn();
        assert!(kept_lsn >= lost_lsn, "the successor reuses the lost write's position");
        append.release();
        gates.append.requests.open();
        gates.stream.open();

        let error = lost_write.await.unwrap().unwrap_err();
        assert!(matches!(error, Error::Fenced { .. } | Error::Unknown(_) | Error::ReadOnly { .. }));
        assert_eq!(old.read(P, Position::Latest).await, Ok((kept_lsn, *b"kept")));
        for lsn in (base_lsn.0..kept_lsn.0).map(Lsn) {
            assert_eq!(old.read(P, Position::At(lsn)).await, Ok((lsn, *b"base")));
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn isolated_primary_serves_no_latest_read() {
    run_in_every_mode(async |cluster| {
        let old = cluster.start_node("old", StartRole::PrimaryIfVacant).await;
        let successor = cluster.start_node("successor", StartRole::Replica).await;
        old.write(P, b"base").await.unwrap();
        old.read(P, Position::Latest).await.unwrap();
        old.log.gates().status.requests.hold_all();
        old.log.gates().stream.hold_all();

        successor.compute.promote(make_deadline()).await.unwrap();
        successor.write(P, b"next").await.unwrap();

        let error = old.read(P, Position::Latest).await.unwrap_err();
        assert!(matches!(error, Error::Timeout { .. }), "{error}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn commit_whose_reply_was_lost_runs_once_across_failover() {
    run_in_every_mode(async |cluster| {
        let old = cluster.start_node("old", StartRole::PrimaryIfVacant).await;
        old.log.gates().append.replies.hold_all();
        let first_attempt = tokio::spawn({
            let old = old.clone();
            async move { old.write(P, b"once").await }
        });
        let reply = old.log.gates().append.replies.wait_for_held().await;
        let commit_lsn = reply.message.end_lsn();
        first_attempt.abort();
        cluster.log.truncate(commit_lsn);

        let successor = cluster.start_node("successor", StartRole::Replica).await;
        successor.compute.promote(make_deadline()).await.unwrap();
        successor.write(P, b"next").await.unwrap();

        assert_eq!(successor.write(P, b"once").await, Ok(commit_lsn));
        assert_eq!(successor.read(P, Position::Latest).await.unwrap().1, *b"next");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn pin_survives_failover_and_then_expires() {
    run_in_every_mode(async |cluster| {
        let old = cluster.start_node("old", StartRole::PrimaryIfVacant).await;
        let successor = cluster.start_node("successor", StartRole::Replica).await;
        let retention = old.compute.config().retention;
        let pinned_lsn = old.write(P, b"base").await.unwrap();
        old.compute.pin(pinned_lsn, retention * 3, make_deadline()).await.unwrap();
        drop(old);
        wait_until_idle().await;
        successor.compute.promote(make_deadline()).await.unwrap();
        successor.write(P, b"next").await.unwrap();

        tokio::time::sleep(retention * 2).await;
        successor.compute.cache().clear();
        assert_eq!(successor.read(P, Position::At(pinned_lsn)).await, Ok((pinned_lsn, *b"base")));

        tokio::time::sleep(retention + Duration::from_secs(30)).await;
        let error = successor.read(P, Position::At(pinned_lsn)).await.unwrap_err();
        assert!(matches!(error, Error::TooOld { lsn, .. } if lsn == pinned_lsn), "{error}");
    })
    .await;
}
