//! Pins under wall clocks that are wrong or are corrected (invariant 16).

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use porthold_compute::Position;
use porthold_core::{
    Epoch, IdAge, LogBatch, Lsn, Outcome, Pin, Retention, WallClock, encode_outcome,
};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const START_UNIX_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;
const SECOND: Duration = Duration::from_secs(1);
const TTL: Duration = Duration::from_secs(300);

/// Returns a clock and its adjustable offset from the true time.
fn create_clock(offset_ms: i64) -> (WallClock, Arc<AtomicI64>) {
    let (created_at, offset_ms) = (Instant::now(), Arc::new(AtomicI64::new(offset_ms)));
    let clock_offset_ms = offset_ms.clone();
    let clock = WallClock::from_fn(move || {
        let true_unix_ms = START_UNIX_MS + created_at.elapsed().as_millis() as u64;
        true_unix_ms.saturating_add_signed(clock_offset_ms.load(Ordering::Relaxed))
    });
    (clock, offset_ms)
}

async fn start_primary(cluster: &Cluster, clock: &WallClock) -> Node {
    cluster.start_primary_with(|config| config.wall_clock = clock.clone()).await
}

async fn count_pins(node: &Node) -> usize {
    node.list_pins(create_deadline()).await.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn promoted_compute_whose_clock_is_ahead_keeps_a_pin_for_its_ttl() {
    let cluster = Cluster::new();
    let primary = start_primary(&cluster, &create_clock(0).0).await;
    let (clock, _) = create_clock(8 * HOUR_MS);
    let replica = cluster.start_node("replica", |config| config.wall_clock = clock).await;
    let old = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    primary.run_commit("b", &[create_write(1, 2)]).await.unwrap();
    primary.pin(old, TTL, create_deadline()).await.unwrap();
    assert_eq!(count_pins(&replica).await, 1);
    sleep(TTL / 2).await;
    replica.promote(create_deadline()).await.unwrap();
    sleep(TTL / 2 - SECOND).await;
    assert_eq!(replica.read_number(Position::At(old), 1).await, Ok((1, old)));
    // The failover loses at most 10 s of running time.
    sleep(13 * SECOND).await;
    assert_eq!(count_pins(&replica).await, 0);
}

/// Adds a pin of format 1 or 2, which has only an expiry time.
fn add_old_pin(cluster: &Cluster, ttl: Duration) {
    let expires_unix_ms = START_UNIX_MS + ttl.as_millis() as u64;
    let pin = Pin { id: cluster.log.end_lsn().0, lsn: Lsn(0), expires_unix_ms, remaining_ms: 0 };
    cluster.log.commit_retention(&Retention { horizon: Lsn(0), pins: vec![pin] });
}

/// Adds the commit of a UUIDv7 from `unix_ms`.
fn add_dated_commit(cluster: &Cluster, unix_ms: u64) {
    let age = IdAge::from_unix_seconds(unix_ms / 1000).unwrap();
    let mut bytes = Vec::new();
    encode_outcome(&mut bytes, Outcome { age, ..Outcome::default() }, &[], []);
    let batch = LogBatch { start_lsn: cluster.log.end_lsn(), bytes: bytes.into() };
    cluster.log.append_batch(Epoch(0), &batch).unwrap();
}

/// Returns the running time that a primary gives the only pin, with every clock `offset_ms` ahead.
async fn read_assigned_time(cluster: &Cluster, offset_ms: i64) -> Duration {
    cluster.log.set_unix_seconds(START_UNIX_MS.strict_add_signed(offset_ms) / 1000);
    let primary = start_primary(cluster, &create_clock(offset_ms).0).await;
    sleep(2 * SECOND).await;
    Duration::from_millis(primary.list_pins(create_deadline()).await.unwrap()[0].remaining_ms)
}

#[tokio::test(start_paused = true)]
async fn old_pin_without_a_later_recorded_time_gets_24_hours_or_what_the_clocks_leave_it() {
    let day = 24 * 3600 * SECOND;
    for (ttl, offset_ms, expected) in
        [(TTL, 8 * HOUR_MS, day), (3 * day, 100 * HOUR_MS, day), (3 * day, 0, 3 * day)]
    {
        let cluster = Cluster::new();
        add_dated_commit(&cluster, START_UNIX_MS - 1000 * HOUR_MS as u64);
        add_old_pin(&cluster, ttl);
        let remaining = read_assigned_time(&cluster, offset_ms).await;
        assert!((expected - 3 * SECOND..=expected).contains(&remaining), "{remaining:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn old_pin_gets_the_running_time_that_remained_at_the_last_recorded_time() {
    let cluster = Cluster::new();
    add_old_pin(&cluster, TTL);
    add_dated_commit(&cluster, START_UNIX_MS);
    read_assigned_time(&cluster, 8 * HOUR_MS).await;
    let successor = start_primary(&cluster, &create_clock(8 * HOUR_MS).0).await;
    // The recorded time may have been 10 s ahead.
    sleep(TTL + 7 * SECOND).await;
    assert_eq!(count_pins(&successor).await, 1);
    sleep(6 * SECOND).await;
    assert_eq!(count_pins(&successor).await, 0);
}

#[tokio::test(start_paused = true)]
async fn pin_whose_running_time_has_passed_gets_no_more_from_a_slow_clock() {
    let (cluster, (clock, offset_ms)) = (Cluster::new(), create_clock(0));
    let first = start_primary(&cluster, &clock).await;
    first.pin(Lsn(0), TTL, create_deadline()).await.unwrap();
    offset_ms.store(-8 * HOUR_MS, Ordering::Relaxed);
    sleep(2 * TTL).await;
    let other = first.pin(Lsn(0), TTL, create_deadline()).await.unwrap();
    first.unpin(other, create_deadline()).await.unwrap();
    let primary = start_primary(&cluster, &clock).await;
    sleep(2 * SECOND).await;
    assert_eq!(count_pins(&primary).await, 1);
    offset_ms.store(0, Ordering::Relaxed);
    sleep(2 * SECOND).await;
    assert_eq!(count_pins(&primary).await, 0);
}

#[tokio::test(start_paused = true)]
async fn pin_that_was_renewed_on_a_slow_clock_survives_the_correction() {
    let (clock, offset_ms) = create_clock(-8 * HOUR_MS);
    let primary = start_primary(&Cluster::new(), &clock).await;
    let pin = primary.pin(Lsn(0), TTL, create_deadline()).await.unwrap();
    sleep(TTL / 2).await;
    primary.renew_pin(pin, TTL, create_deadline()).await.unwrap();
    offset_ms.store(0, Ordering::Relaxed);
    sleep(TTL).await;
    assert_eq!(count_pins(&primary).await, 1);
    sleep(2 * SECOND).await;
    assert_eq!(count_pins(&primary).await, 0);
}

#[tokio::test(start_paused = true)]
async fn stated_expiry_follows_a_corrected_clock_and_is_the_earliest() {
    let (clock, offset_ms) = create_clock(8 * HOUR_MS);
    let primary = start_primary(&Cluster::new(), &clock).await;
    offset_ms.store(0, Ordering::Relaxed);
    let expected = clock.get_unix_ms() + TTL.as_millis() as u64;
    primary.pin(Lsn(0), TTL, create_deadline()).await.unwrap();
    assert_eq!(primary.list_pins(create_deadline()).await.unwrap()[0].expires_unix_ms, expected);
    offset_ms.store(-100_000, Ordering::Relaxed);
    sleep(TTL + 99 * SECOND).await;
    assert_eq!(count_pins(&primary).await, 1);
    sleep(3 * SECOND).await;
    assert_eq!(count_pins(&primary).await, 0);
}

#[tokio::test(start_paused = true)]
async fn running_time_of_a_pin_accumulates_across_short_lived_primaries() {
    let (cluster, (clock, offset_ms)) = (Cluster::new(), create_clock(0));
    let mut primary = start_primary(&cluster, &clock).await;
    let pinned_at = Instant::now();
    primary.pin(Lsn(0), TTL, create_deadline()).await.unwrap();
    offset_ms.store(25 * HOUR_MS, Ordering::Relaxed);
    while count_pins(&primary).await == 1 {
        assert!(pinned_at.elapsed() < 2 * TTL);
        primary = start_primary(&cluster, &clock).await;
        sleep(3 * SECOND).await;
    }
    assert!(pinned_at.elapsed() >= TTL);
}

#[tokio::test(start_paused = true)]
async fn slow_log_clock_does_not_keep_a_pin_that_has_running_time() {
    let cluster = Cluster::new();
    cluster.log.set_unix_seconds(START_UNIX_MS / 1000 - 3600);
    let primary = start_primary(&cluster, &create_clock(0).0).await;
    primary.pin(Lsn(0), TTL, create_deadline()).await.unwrap();
    sleep(TTL + 2 * SECOND).await;
    assert_eq!(count_pins(&primary).await, 0);
}
