//! Promotion, fencing and restarts (invariants 7 to 9).

use std::time::Duration;

use porthold_compute::{Position, StartRole};
use porthold_core::{Deadline, Epoch, Error};
use tokio::time::sleep;

use crate::fixture::*;

fn create_read_only(name: &str) -> Error {
    Error::ReadOnly { primary: Some(format!("{name}:1")) }
}

#[tokio::test(start_paused = true)]
async fn promotion_keeps_the_cache_and_demotes_an_idle_primary() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    primary.run_commit("a", &[create_write(1, 5)]).await.unwrap();
    assert_eq!(replica.read_latest(1).await, 5);
    assert_eq!(
        replica.run_commit("b", &[create_add(1, 1)]).await,
        Err(create_read_only("primary"))
    );

    replica.pages.gates().requests.hold_all();
    replica.promote(create_deadline()).await.unwrap();
    replica.promote(create_deadline()).await.unwrap();
    assert_eq!(cluster.log.get_status().epoch, Epoch(2));
    replica.run_commit("b", &[create_add(1, 1)]).await.unwrap();

    wait_until(|| !primary.get_status().is_primary).await;
    assert_eq!(
        primary.run_commit("c", &[create_add(1, 1)]).await,
        Err(create_read_only("replica"))
    );
    assert_eq!(primary.read_latest(1).await, 6);
}

/// A worker thread runs the task that it woke last first, so the request reaches the fenced
/// primary's driver together with the new epoch.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn promotes_a_primary_that_has_not_noticed_its_fencing() {
    let swap_roles = async {
        let cluster = Cluster::new();
        let computes = [cluster.start_primary().await, cluster.start_replica().await];
        for epoch in 2..20 {
            let compute = &computes[(epoch + 1) % 2];
            compute.promote(Deadline::now() + Duration::from_secs(60)).await.unwrap();
            assert_eq!(cluster.log.get_status().epoch, Epoch(epoch as u64));
        }
    };
    tokio::spawn(swap_roles).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn new_primary_replays_to_its_epoch_before_it_writes() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    assert_eq!(replica.read_latest(1).await, 0);
    replica.log.gates().stream.hold_all();
    primary.run_commit("a", &[create_write(1, 5)]).await.unwrap();
    let (promotion, ()) = tokio::join!(replica.promote(create_deadline()), async {
        wait_until(|| cluster.log.get_status().epoch == Epoch(2)).await;
        assert_error!(replica.run_commit("b", &[create_add(1, 1)]).await, Error::Unavailable(_));
        replica.log.gates().stream.open();
    });
    promotion.unwrap();
    replica.run_commit("b", &[create_add(1, 1)]).await.unwrap();
    assert_eq!(replica.read_latest(1).await, 6);
}

#[tokio::test(start_paused = true)]
async fn write_lost_by_a_deposed_primary_is_never_seen() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    assert_eq!(primary.read_latest(1).await, 0);
    primary.isolate();
    let lost = primary.submit_commit("lost", &[create_add(1, 666)]).await;
    let dependent = primary.submit_commit("dependent", &[create_check_min(1, 667)]).await;

    replica.promote(create_deadline()).await.unwrap();
    let mut lsn = replica.run_commit("kept", &[create_add(1, 1)]).await.unwrap();
    lsn = lsn.max(replica.run_commit("padding", &[create_add(2, 1)]).await.unwrap());
    let lost_lsn = lost.get_lsn().unwrap();
    assert!(lsn > lost_lsn, "the successor has written over the lost record's position");
    assert_eq!(primary.read_visible(1).await, 0);

    primary.heal();
    assert_eq!(primary.read_number(Position::Min(lsn), 1).await.unwrap().0, 1);
    assert_eq!(primary.read_number(Position::At(lost_lsn), 1).await.unwrap().0, 0);
    assert_error!(lost.wait().await, Error::Unknown(_));
    assert_error!(dependent.wait().await, Error::Unknown(_));

    // Neither the overlay nor the id of the lost commit survives into a later epoch.
    primary.promote(create_deadline()).await.unwrap();
    primary.run_commit("lost", &[create_add(1, 666)]).await.unwrap();
    assert_eq!(primary.read_latest(1).await, 667);
}

#[tokio::test(start_paused = true)]
async fn deposed_primary_gives_no_conflict_or_latest_read_from_stale_state() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    assert_eq!(primary.read_latest(1).await, 0);
    primary.isolate();
    replica.promote(create_deadline()).await.unwrap();
    let payment = [create_check_min(1, 5), create_add(1, -4)];
    replica.run_commit("deposit", &[create_add(1, 5)]).await.unwrap();
    replica.run_commit("payment", &payment).await.unwrap();

    assert!(primary.get_status().is_primary);
    assert_error!(primary.run_commit("payment", &payment).await, Error::Unknown(_));
    assert_error!(primary.read_number(Position::Latest, 1).await, Error::Timeout { .. });
    let resend = primary.spawn_commit("payment", &payment).await;
    primary.heal();
    assert_error!(resend.await.unwrap(), Error::Unknown(_));
    assert_eq!(primary.run_commit("payment", &payment).await, Err(create_read_only("replica")));
}

#[tokio::test(start_paused = true)]
async fn commit_that_read_in_an_earlier_epoch_is_not_sequenced() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    primary.pages.gates().replies.hold_all();
    let slow = primary.spawn_commit("slow", &[create_add(1, 1)]).await;
    replica.promote(create_deadline()).await.unwrap();
    replica.run_commit("a", &[create_write(1, 40)]).await.unwrap();
    primary.promote(create_deadline()).await.unwrap();
    primary.pages.gates().replies.open();
    assert_error!(slow.await.unwrap(), Error::ReadOnly { .. });
    assert_eq!(primary.read_latest(1).await, 40);
}

#[tokio::test(start_paused = true)]
async fn exactly_one_candidate_takes_over_and_only_from_an_inactive_writer() {
    let cluster = Cluster::new();
    let first = cluster.start_node("first", |config| config.is_candidate = true).await;
    let second = cluster.start_node("second", |config| config.is_candidate = true).await;
    sleep(Duration::from_secs(1)).await;
    let primary = cluster.start_primary().await;
    let lsn = primary.run_commit("a", &[create_add(1, 1)]).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.log.get_status().epoch, Epoch(1));

    // Both candidates see the vacancy before either opens a writer.
    let gates = [&first, &second].map(|node| &node.log.gates().open_writer.requests);
    gates.iter().for_each(|gate| gate.hold_all());
    let lost_at = Deadline::now();
    drop(primary);
    let held = [gates[0].wait_for_held().await, gates[1].wait_for_held().await];
    assert!(lost_at.elapsed() < Duration::from_secs(1));
    drop(held);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.log.get_status().epoch, Epoch(2));
    assert!(first.get_status().is_primary && !second.get_status().is_primary);
    assert_eq!(first.run_commit("a", &[create_add(1, 1)]).await, Ok(lsn));
}

#[tokio::test(start_paused = true)]
async fn restarted_node_takes_the_log_back_only_if_it_is_entitled() {
    let cluster = Cluster::new();
    let start_replica = async |name| {
        cluster.start_node(name, |config| config.start_role = StartRole::PrimaryIfLastWriter).await
    };
    drop(cluster.start_primary().await);
    run_until_idle().await;
    // The log has not noticed the crash yet.
    cluster.log.set_writer_active(true);
    assert!(cluster.start_primary().await.get_status().is_primary);

    let replica = start_replica("replica").await;
    assert!(!replica.get_status().is_primary);
    replica.promote(create_deadline()).await.unwrap();
    assert!(!cluster.start_primary().await.get_status().is_primary);
    drop(replica);
    assert!(start_replica("replica").await.get_status().is_primary);
    run_until_idle().await;
    assert!(cluster.start_primary().await.get_status().is_primary);
}

#[tokio::test(start_paused = true)]
async fn promotion_if_vacant_never_fences_an_active_writer() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    assert_eq!(
        replica.promote_if_vacant(create_deadline()).await,
        Err(create_read_only("primary"))
    );
    primary.run_commit("a", &[create_add(1, 1)]).await.unwrap();
    let (promotion, ()) = tokio::join!(replica.promote_if_vacant(create_deadline()), async {
        sleep(Duration::from_secs(1)).await;
        drop(primary);
    });
    assert_eq!((promotion, replica.get_status().is_primary), (Ok(()), true));
}

#[tokio::test(start_paused = true)]
async fn refused_promotion_names_no_unconfirmed_address() {
    let cluster = Cluster::new();
    let _primary = cluster.start_primary().await;
    cluster.log.set_writer_address_unconfirmed(true);
    let replica = cluster.start_replica().await;
    let result = replica.promote_if_vacant(create_deadline()).await;
    assert_eq!(result, Err(Error::ReadOnly { primary: None }));
}

#[tokio::test(start_paused = true)]
async fn promotion_whose_reply_is_lost_is_completed_later() {
    let cluster = Cluster::new();
    let _primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    replica.log.gates().open_writer.replies.fail_next(Error::Unavailable("reset".into()));
    assert_error!(replica.promote(create_deadline()).await, Error::Unknown(_));
    wait_until(|| replica.get_status().is_primary).await;
    replica.run_commit("a", &[create_add(1, 1)]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn primary_reopens_its_writer_after_an_append_error() {
    let primary = Cluster::new().start_primary().await;
    primary.log.gates().append.replies.fail_next(Error::Corrupt("reply".into()));
    assert_error!(primary.run_commit("a", &[create_add(1, 1)]).await, Error::Unknown(_));
    wait_until(|| primary.get_status().is_primary).await;
    primary.run_commit("a", &[create_add(1, 1)]).await.unwrap();
    assert_eq!(primary.read_latest(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn resigning_primary_finishes_its_commits_and_stays_a_warm_replica() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    primary.log.gates().append.requests.set_delay(Duration::from_secs(2));
    let in_flight = primary.spawn_commit("a", &[create_add(1, 1)]).await;
    tokio::join!(primary.resign(create_deadline()), async {
        run_until_idle().await;
        assert_error!(primary.run_commit("b", &[create_add(1, 1)]).await, Error::ReadOnly { .. });
    });
    assert_eq!(in_flight.await.unwrap(), Ok(cluster.log.end_lsn()));
    sleep(Duration::from_secs(5)).await;
    assert!(!cluster.log.get_status().is_writer_active && !primary.get_status().is_primary);

    let successor = cluster.start_replica().await;
    successor.promote_if_vacant(create_deadline()).await.unwrap();
    successor.run_commit("b", &[create_add(1, 1)]).await.unwrap();
    primary.pages.gates().requests.hold_all();
    assert_eq!(primary.read_latest(1).await, 2);
}

#[tokio::test(start_paused = true)]
async fn resignation_ends_at_its_deadline_when_the_log_is_silent() {
    let primary = Cluster::new().start_primary().await;
    primary.isolate();
    let in_flight = primary.spawn_commit("a", &[create_write(1, 1)]).await;
    primary.resign(Deadline::now() + Duration::from_secs(1)).await;
    run_until_idle().await;
    assert!(in_flight.is_finished() && !primary.get_status().is_primary);
    assert_error!(in_flight.await.unwrap(), Error::Unknown(_));
}

#[tokio::test(start_paused = true)]
async fn slow_load_of_ids_outlasts_a_candidates_polls_and_does_not_delay_them() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let candidate = cluster.start_node("candidate", |config| config.is_candidate = true).await;
    let gate = &candidate.log.gates().commit_ids.requests;
    gate.hold_all();
    primary.run_commit("a", &[create_add(1, 1)]).await.unwrap();
    let _held = gate.wait_for_held().await;
    assert!(tokio::time::timeout(Duration::from_secs(5), gate.wait_for_held()).await.is_err());
    gate.open();
    let lost_at = Deadline::now();
    drop(primary);
    wait_until(|| candidate.get_status().is_primary).await;
    assert!(lost_at.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn candidate_whose_takeover_is_deferred_goes_last() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let first = cluster.start_node("first", |config| config.is_candidate = true).await;
    let second = cluster.start_node("second", |config| config.is_candidate = true).await;
    first.set_takeover_deferred(true);
    sleep(Duration::from_secs(1)).await;
    drop(primary);
    wait_until(|| second.get_status().is_primary).await;
    drop(second);
    wait_until(|| first.get_status().is_primary).await;
}

#[tokio::test(start_paused = true)]
async fn promotion_finishes_after_a_long_partition_that_lost_the_reply_to_its_claim() {
    let cluster = Cluster::new();
    let _primary = cluster.start_primary().await;
    let successor = cluster.start_replica().await;
    let replies = &successor.log.gates().open_writer.replies;
    replies.hold_all();
    let (promotion, ()) = tokio::join!(successor.promote(create_deadline()), async {
        let reply = replies.wait_for_held().await;
        successor.isolate();
        reply.fail(Error::Unavailable("reset".into()));
        replies.open();
        sleep(Duration::from_secs(30)).await;
        successor.heal();
    });
    assert_error!(promotion, Error::Unknown(_));
    wait_until(|| successor.get_status().is_primary).await;
}

#[tokio::test(start_paused = true)]
async fn promotion_finishes_if_its_claim_arrives_after_the_timeout() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let mut identity = None;
    let successor = cluster.start_node("next", |config| identity = Some(config.identity.clone()));
    let successor = successor.await;
    successor.log.gates().open_writer.requests.fail_next(Error::Unavailable("no reply".into()));
    assert_error!(successor.promote(create_deadline()).await, Error::Unknown(_));
    sleep(Duration::from_secs(30)).await;
    primary.run_commit("first", &[create_write(1, 1)]).await.unwrap();
    cluster.log.open_epoch(Epoch(1), identity.unwrap()).unwrap();
    wait_until(|| successor.get_status().is_primary).await;
}

#[tokio::test(start_paused = true)]
async fn starting_primary_waits_for_the_expiry_of_an_embedded_writer() {
    for has_exited in [false, true] {
        let cluster = Cluster::new();
        let _embedded = cluster.start_primary_with(|config| config.identity.address = None).await;
        let start = cluster.start_node("next", |config| {
            config.start_role = porthold_compute::StartRole::PrimaryIfVacant;
        });
        let (next, ()) = tokio::join!(start, async {
            sleep(Duration::from_secs(1)).await;
            cluster.log.set_writer_active(!has_exited);
        });
        assert_eq!(next.get_status().is_primary, has_exited);
    }
}

#[tokio::test(start_paused = true)]
async fn starting_primary_waits_for_the_expiry_of_a_node_unless_that_appends() {
    for (has_exited, appends) in [(true, false), (false, false), (false, true)] {
        let cluster = Cluster::new();
        let writer = cluster.start_primary().await;
        let next = cluster.spawn_node("next", |config| {
            config.start_role = porthold_compute::StartRole::PrimaryIfVacant;
        });
        sleep(Duration::from_millis(100)).await;
        if appends {
            writer.run_commit("first", &[create_write(1, 1)]).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            assert!(next.get_status().is_ready);
        }
        cluster.log.set_writer_active(!has_exited);
        next.wait_until_ready(create_deadline()).await.unwrap();
        assert_eq!(next.get_status().is_primary, has_exited);
    }
}

#[tokio::test(start_paused = true)]
async fn starting_primary_waits_for_as_long_as_the_log_only_assumes_a_writer() {
    for has_exited in [true, false] {
        let cluster = Cluster::new();
        let _writer = cluster.start_primary().await;
        cluster.log.set_writer_assumed(true);
        let next = cluster.spawn_node("next", |config| {
            config.start_role = porthold_compute::StartRole::PrimaryIfVacant;
        });
        sleep(Duration::from_secs(5)).await;
        cluster.log.set_writer_assumed(false);
        cluster.log.set_writer_active(!has_exited);
        next.wait_until_ready(create_deadline()).await.unwrap();
        assert_eq!(next.get_status().is_primary, has_exited);
    }
}
