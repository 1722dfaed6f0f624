//! No successor commits while a replaced primary of an older release may read without asking the log.

use std::time::Duration;

use porthold_compute::StartRole;
use porthold_core::{Epoch, Error};
use tokio::time::Instant;

use crate::fixture::*;

const EXPECTED_WAIT: Duration = Duration::from_millis(800);

async fn start_embedded_primary(cluster: &Cluster) -> Node {
    cluster.start_primary_with(|config| config.identity.address = None).await
}

/// Retries a commit on `node`, and returns the time from the start of `epoch` to its success.
async fn measure_first_commit(node: &Node, epoch: Epoch) -> Duration {
    while node.log.get_status().epoch < epoch {
        node.log.wait_for_lsn(porthold_core::Lsn(node.log.end_lsn().0 + 1)).await;
    }
    let started_at = Instant::now();
    while node.run_commit("first", &[create_write(1, 1)]).await.is_err() {
        assert!(started_at.elapsed() < TIMEOUT);
        run_until_idle().await;
    }
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn promoted_compute_waits_for_the_lease_even_after_an_interruption() {
    for is_interrupted in [false, true] {
        let cluster = Cluster::new();
        let _primary = start_embedded_primary(&cluster).await;
        let successor = cluster.start_replica().await;
        if is_interrupted {
            successor.log.gates().open_writer.replies.fail_next(Error::Unavailable("reset".into()));
        }
        let (wait, _) = tokio::join!(
            measure_first_commit(&successor, Epoch(2)),
            successor.promote(create_deadline())
        );
        assert!(wait >= EXPECTED_WAIT, "is_interrupted={is_interrupted} wait={wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn second_successor_waits_for_the_lease_that_the_first_was_waiting_for() {
    for stops_first in [false, true] {
        let cluster = Cluster::new();
        let _primary = start_embedded_primary(&cluster).await;
        let first = cluster.start_node("first", |_| {}).await;
        let started_at = Instant::now();
        assert_error!(first.promote(started_at + EXPECTED_WAIT / 8).await, Error::Unknown(_));
        if stops_first {
            first.shut_down(create_deadline()).await;
        }
        let second = cluster.start_node("second", |_| {}).await;
        second.promote(create_deadline()).await.unwrap();
        assert!(started_at.elapsed() >= EXPECTED_WAIT, "stops_first={stops_first}");
    }
}

#[tokio::test(start_paused = true)]
async fn successor_skips_the_long_wait_for_a_writer_that_has_closed_or_has_a_client_port() {
    let cluster = Cluster::new();
    let primary = start_embedded_primary(&cluster).await;
    let (successor, started_at) = (cluster.start_replica().await, Instant::now());
    primary.resign(create_deadline()).await;
    successor.promote(create_deadline()).await.unwrap();
    successor.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    let restarted =
        cluster.start_node("replica", |config| config.start_role = StartRole::PrimaryIfLastWriter);
    assert!(restarted.await.get_status().is_primary);
    assert!(started_at.elapsed() < EXPECTED_WAIT / 8);
}

#[tokio::test(start_paused = true)]
async fn confirmation_fails_once_a_successor_has_the_role() {
    let cluster = Cluster::new();
    let primary = start_embedded_primary(&cluster).await;
    let successor = cluster.start_replica().await;
    assert_eq!(primary.confirm_primary(create_deadline()).await, Ok(true));
    assert_eq!(successor.confirm_primary(create_deadline()).await, Ok(false));
    assert!(!successor.was_promoted());
    successor.promote(create_deadline()).await.unwrap();
    assert_eq!(primary.confirm_primary(create_deadline()).await, Ok(false));
    assert!(primary.was_promoted() && successor.was_promoted());
    primary.resign(create_deadline()).await;
    assert!(!primary.was_promoted());
}

#[tokio::test(start_paused = true)]
async fn successor_waits_for_a_writer_that_reconnected_before_the_claim() {
    let cluster = Cluster::new();
    let primary = start_embedded_primary(&cluster).await;
    let successor = cluster.start_replica().await;
    cluster.log.set_writer_active(false);
    let claims = &successor.log.gates().open_writer.requests;
    claims.hold_all();
    let (promotion, claimed_at) = tokio::join!(successor.promote(create_deadline()), async {
        let claim = claims.wait_for_held().await;
        cluster.log.set_writer_active(true);
        assert!(primary.confirm_primary(create_deadline()).await.unwrap());
        primary.isolate();
        claim.release();
        Instant::now()
    });
    promotion.unwrap();
    successor.run_commit("first", &[create_write(1, 1)]).await.unwrap();
    assert!(claimed_at.elapsed() >= EXPECTED_WAIT);
}

#[tokio::test(start_paused = true)]
async fn successor_waits_for_the_lease_of_a_running_node() {
    let cluster = Cluster::new();
    let _primary = cluster.start_primary().await;
    let successor = cluster.start_replica().await;
    let (wait, _) = tokio::join!(
        measure_first_commit(&successor, Epoch(2)),
        successor.promote(create_deadline())
    );
    assert!(wait >= Duration::from_millis(50), "wait={wait:?}");
}
