//! An owner that saves no time is bypassed, and is used again once it does.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use crate::fixture::{Conditions, FETCH_DELAY, FRAME_COUNT, Fleet, Replica, TIMER_RESOLUTION};

/// Reads `pages` in groups of eight, and returns how many of them `reader` asked their owner for.
async fn count_peer_reads(reader: &Replica, pages: std::ops::Range<u64>) -> u64 {
    let initial_count = reader.get_metric("peer_reads_total");
    for first_page in pages.step_by(8) {
        join_all((first_page..first_page + 8).map(|page| reader.check_read(page))).await;
    }
    reader.get_metric("peer_reads_total") - initial_count
}

#[tokio::test(start_paused = true)]
async fn owner_that_is_no_nearer_than_the_page_service_is_bypassed() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.set_conditions(Conditions { delay: FETCH_DELAY + TIMER_RESOLUTION, is_stalled: false });
    reader.count_slow_reads(0..200).await;

    assert_eq!(reader.count_slow_reads(200..2000).await, 0);

    owner.set_conditions(Conditions { delay: TIMER_RESOLUTION, is_stalled: false });
    sleep(Duration::from_secs(3)).await;
    assert_eq!(count_peer_reads(&reader, 2000..2080).await, 80);
}

#[tokio::test(start_paused = true)]
async fn owner_that_rarely_hits_gets_only_a_sample_until_the_reads_repeat() {
    const WORKING_SET: std::ops::Range<u64> = 1_000_000..1_000_000 + FRAME_COUNT / 2;
    let fleet = Fleet::new();
    let _owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;

    assert_eq!(count_peer_reads(&reader, 0..FRAME_COUNT / 2).await, FRAME_COUNT / 2);
    count_peer_reads(&reader, FRAME_COUNT / 2..12 * FRAME_COUNT).await;
    let read_count = count_peer_reads(&reader, 12 * FRAME_COUNT..13 * FRAME_COUNT).await;
    assert!((1..FRAME_COUNT / 25).contains(&read_count), "read_count={read_count}");

    let mut read_count = 0;
    for _ in 0..20 {
        reader.compute.cache().clear();
        read_count = count_peer_reads(&reader, WORKING_SET).await;
    }
    assert_eq!(read_count, FRAME_COUNT / 2);
}

#[tokio::test(start_paused = true)]
async fn near_owner_that_often_waits_for_a_cpu_is_not_bypassed() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    join_all((0..500).map(|page| owner.check_read(page))).await;

    for page in 0..500 {
        let delay = if page % 8 == 0 { Duration::ZERO } else { FETCH_DELAY + TIMER_RESOLUTION };
        owner.set_conditions(Conditions { delay, is_stalled: false });
        reader.check_read(page).await;
    }

    assert_eq!(reader.count_fetches(), 0);
}

#[tokio::test(start_paused = true)]
async fn backlog_of_either_replica_sends_misses_to_the_page_service_unless_that_is_congested() {
    for is_owner_backlogged in [true, false] {
        let fleet = Fleet::new();
        let owner = fleet.start_owner(0).await;
        let reader = fleet.start_reader(1).await;
        let backlogged_view = if is_owner_backlogged { &owner.view } else { &reader.view };

        *backlogged_view.is_backlogged.lock() = true;
        assert_eq!(count_peer_reads(&reader, 0..80).await, 8);
        assert_eq!(reader.get_metric("peer_backlogged_bypasses_total"), 72);

        *backlogged_view.is_backlogged.lock() = false;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(count_peer_reads(&reader, 80..160).await, 80);

        *backlogged_view.is_backlogged.lock() = true;
        reader.pages.gates().requests.set_delay(30 * FETCH_DELAY);
        count_peer_reads(&reader, 160..320).await;
        assert_eq!(count_peer_reads(&reader, 320..400).await, 80);
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_owner_costs_no_time_while_fetches_are_preferred_and_is_asked_afterwards() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.set_conditions(Conditions { delay: Duration::ZERO, is_stalled: true });

    *reader.view.prefers_fetches.lock() = true;
    assert_eq!(reader.count_slow_reads(0..80).await, 0);
    assert_eq!(reader.get_metric("peer_backlogged_bypasses_total"), 80);

    owner.set_conditions(Conditions::default());
    *reader.view.prefers_fetches.lock() = false;
    assert_eq!(count_peer_reads(&reader, 80..160).await, 80);
}
