//! The retention horizon and pins (invariant 10).

use std::time::Duration;

use bytes::Bytes;
use porthold_compute::{MAX_PIN_COUNT, Operation, Position};
use porthold_core::{Error, Lsn, PAGE_SIZE, PageId};
use tokio::time::sleep;

use crate::fixture::*;

async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

#[tokio::test(start_paused = true)]
async fn superseded_lsn_expires_after_retention_whatever_is_cached() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    sleep_seconds(100).await;
    let new = primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    sleep_seconds(60).await;
    for node in [&primary, &replica] {
        assert_eq!(node.read_number(Position::At(old), 1).await, Ok((1, old)));
    }
    sleep_seconds(3).await;
    for node in [&primary, &replica, &cluster.start_node("late", |_| {}).await] {
        let expired = node.try_snapshot(Position::At(old));
        assert_error!(expired, Error::TooOld { lsn, horizon } if (lsn, horizon) == (old, new));
        assert_eq!(node.read_number(Position::At(new), 1).await, Ok((2, new)));
    }

    // Retention records do not cause more retention records.
    let end_lsn = cluster.log.end_lsn();
    sleep_seconds(300).await;
    assert_eq!(cluster.log.end_lsn(), end_lsn);
}

#[tokio::test(start_paused = true)]
async fn restart_does_not_shorten_retention_and_promotion_does_not_stall_it() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    let new = primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    let restarted = cluster.start_primary().await;
    sleep_seconds(59).await;
    assert_eq!(restarted.read_number(Position::At(old), 1).await, Ok((1, old)));
    replica.promote(create_deadline()).await.unwrap();
    sleep_seconds(4).await;
    assert_eq!(cluster.log.get_status().retention.horizon, new);
}

#[tokio::test(start_paused = true)]
async fn pin_holds_the_horizon_across_failover_until_it_expires() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    let ttl = Duration::from_secs(100);
    let pin = primary.pin(old, ttl, create_deadline()).await.unwrap();
    sleep_seconds(90).await;

    let replica = cluster.start_replica().await;
    let pins = replica.list_pins(create_deadline()).await.unwrap();
    assert_eq!(pins.iter().map(|pin| (pin.id, pin.lsn)).collect::<Vec<_>>(), [(pin, old)]);
    assert_error!(replica.renew_pin(pin, ttl, create_deadline()).await, Error::ReadOnly { .. });
    replica.promote(create_deadline()).await.unwrap();
    replica.renew_pin(pin, ttl, create_deadline()).await.unwrap();
    sleep_seconds(99).await;
    assert_eq!(replica.read_number(Position::At(old), 1).await, Ok((1, old)));

    sleep_seconds(3).await;
    assert_error!(replica.read_number(Position::At(old), 1).await, Error::TooOld { .. });
    assert_error!(replica.renew_pin(pin, ttl, create_deadline()).await, Error::Invalid(_));
    assert_error!(replica.pin(old, ttl, create_deadline()).await, Error::TooOld { .. });
    assert_eq!(replica.list_pins(create_deadline()).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn unpin_releases_the_horizon() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    let new = primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    let pin = primary.pin(old, Duration::from_secs(1000), create_deadline()).await.unwrap();
    sleep_seconds(100).await;
    assert_eq!(cluster.log.get_status().retention.horizon, old);
    primary.unpin(pin, create_deadline()).await.unwrap();
    sleep_seconds(2).await;
    assert_eq!(cluster.log.get_status().retention.horizon, new);
    assert_error!(primary.unpin(pin, create_deadline()).await, Error::Invalid(_));
}

#[tokio::test(start_paused = true)]
async fn refuses_bad_pins_and_too_many() {
    let primary = Cluster::new().start_primary().await;
    let ttl = Duration::from_secs(100);
    for (lsn, ttl) in [(Lsn(1 << 40), ttl), (Lsn(0), Duration::ZERO), (Lsn(0), Duration::MAX)] {
        assert_error!(primary.pin(lsn, ttl, create_deadline()).await, Error::Invalid(_));
    }
    let mut ids = std::collections::BTreeSet::new();
    for _ in 0..MAX_PIN_COUNT {
        assert!(ids.insert(primary.pin(Lsn(0), ttl, create_deadline()).await.unwrap()));
    }
    assert_error!(primary.pin(Lsn(0), ttl, create_deadline()).await, Error::Invalid(_));
}

#[tokio::test(start_paused = true)]
async fn replica_behind_the_horizon_does_not_answer_from_its_cache() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    assert_eq!(replica.read_number(Position::At(old), 1).await, Ok((1, old)));
    replica.set_replay_paused(true);
    primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    sleep_seconds(100).await;
    assert_error!(replica.read_number(Position::At(old), 1).await, Error::TooOld { .. });
    replica.set_replay_paused(false);
    assert_eq!(replica.read_latest(1).await, 2);
}

#[tokio::test(start_paused = true)]
async fn newest_commit_stays_readable_after_a_restart_until_it_is_superseded() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    let newest = primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    drop((primary, cluster.start_primary().await));
    let restarted = cluster.start_primary().await;
    sleep_seconds(300).await;
    assert_error!(restarted.try_snapshot(Position::At(old)), Error::TooOld { .. });
    restarted.run_commit("c", &[create_write(1, 3)]).await.unwrap();
    sleep_seconds(50).await;
    assert_eq!(restarted.read_number(Position::At(newest), 1).await, Ok((2, newest)));
}

#[tokio::test(start_paused = true)]
async fn full_append_queue_does_not_stop_the_horizon_or_pin_changes() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary_with(|config| config.max_bytes_in_flight = 1).await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    let new = primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    primary.pin(old, Duration::from_secs(5), create_deadline()).await.unwrap();
    let pin = primary.pin(old, Duration::from_secs(1000), create_deadline()).await.unwrap();
    primary.log.gates().append.requests.set_delay(Duration::from_millis(1370));
    let fill_queue = async {
        for index in 0.. {
            if primary.run_commit(&index.to_string(), &[create_write(2, 1)]).await.is_err() {
                run_until_idle().await;
            }
        }
    };
    let check_retention = async {
        sleep_seconds(10).await;
        assert_eq!(cluster.log.get_status().retention.pins.len(), 1);
        primary.unpin(pin, create_deadline()).await.unwrap();
        sleep_seconds(60).await;
        assert!(cluster.log.get_status().retention.horizon >= new);
    };
    tokio::select! {
        biased;
        () = fill_queue => {}
        () = check_retention => {}
    }
}

#[tokio::test(start_paused = true)]
async fn pin_expires_on_time_after_one_large_commit() {
    check_pin_expiry(1).await;
}

/// A known issue: see `journal/bugs/compute/bulk-load-stops-horizon.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the expired pin remains")]
async fn pin_expires_on_time_during_a_bulk_load() {
    check_pin_expiry(40).await;
}

/// Lets a pin expire behind `commit_count` commits of 1 MiB, each of which takes the log 100 ms.
async fn check_pin_expiry(commit_count: u64) {
    let primary = Cluster::new().start_primary().await;
    primary.pin(Lsn(0), Duration::from_millis(500), create_deadline()).await.unwrap();
    primary.log.gates().append.requests.set_delay(Duration::from_millis(100));
    let bytes = Bytes::from(vec![1; PAGE_SIZE]);
    let create_page =
        |page| Operation::Write { page: PageId(page), offset: 0, bytes: bytes.clone() };
    let writes = Vec::from_iter((0..(1 << 20) / PAGE_SIZE as u64).map(create_page));
    let mut commits = Vec::new();
    for index in 0..commit_count {
        commits.push(primary.submit_commit(&index.to_string(), &writes).await);
    }
    sleep_seconds(2).await;
    let pins = primary.list_pins(create_deadline()).await.unwrap();
    assert!(pins.is_empty(), "the expired pin remains behind commit_count={commit_count}");
}

#[tokio::test(start_paused = true)]
async fn stalled_log_bounds_the_retention_records_in_a_full_queue() {
    let primary = Cluster::new().start_primary_with(|config| config.max_bytes_in_flight = 1).await;
    primary.log.gates().append.requests.hold_all();
    let ttl = Duration::from_secs(1000);
    let pins = (0..40).map(|_| primary.pin(Lsn(0), ttl, create_deadline()));
    let results = futures::future::join_all(pins).await;
    let refusals = results.iter().filter(|result| matches!(result, Err(Error::Overloaded { .. })));
    assert_eq!(refusals.count(), 8);
}
