//! What an owner that is absent, dead, paused or failing costs a read.

use std::time::Duration;

use futures::future::join_all;
use porthold_core::Error;
use tokio::time::sleep;

use crate::fixture::{Conditions, FETCH_DELAY, Fleet, TIMER_RESOLUTION};

const STALLED: Conditions = Conditions { delay: Duration::ZERO, is_stalled: true };
const HEDGE_DELAY: Duration = Duration::from_millis(5);

#[tokio::test(start_paused = true)]
async fn absent_owner_costs_no_time_and_is_used_once_it_starts() {
    let fleet = Fleet::new();
    let reader = fleet.start_reader(1).await;

    assert_eq!(reader.count_slow_reads(0..1000).await, 0);
    assert!(reader.get_metric("peer_connection_failures_total") <= 10);

    let _owner = fleet.start_owner(0).await;
    sleep(Duration::from_secs(1)).await;
    reader.check_read(1000).await;
    assert_eq!(reader.count_outcome("used"), 1);
}

#[tokio::test(start_paused = true)]
async fn read_turns_to_the_page_service_as_soon_as_its_owner_dies() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    let kill_owner = async {
        sleep(TIMER_RESOLUTION).await;
        drop(owner);
    };

    let (duration, ()) = tokio::join!(reader.check_read(7), kill_owner);

    assert_eq!(duration, TIMER_RESOLUTION + FETCH_DELAY);
}

#[tokio::test(start_paused = true)]
async fn paused_owner_costs_one_read_one_hedge_delay_and_is_used_once_it_resumes() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    reader.check_read(0).await;
    owner.set_conditions(STALLED);

    assert_eq!(reader.check_read(1).await, HEDGE_DELAY + FETCH_DELAY);
    assert_eq!(reader.count_slow_reads(2..300).await, 0);
    assert_eq!(reader.get_metric("peer_bypassed_replicas"), 1);

    owner.set_conditions(Conditions::default());
    sleep(TIMER_RESOLUTION).await;
    reader.check_read(300).await;
    assert_eq!(reader.count_outcome("used"), 2);
}

#[tokio::test(start_paused = true)]
async fn owner_that_pauses_during_its_fetch_is_abandoned_after_one_unanswered_probe() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    let pause_owner = async {
        sleep(TIMER_RESOLUTION).await;
        owner.set_conditions(STALLED);
    };

    let (duration, ()) = tokio::join!(reader.check_read(7), pause_owner);

    assert_eq!(duration, 3 * HEDGE_DELAY + FETCH_DELAY);
}

#[tokio::test(start_paused = true)]
async fn slow_fetch_of_a_responsive_owner_is_not_repeated_but_an_endless_one_is() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;

    owner.pages.gates().requests.set_delay(20 * FETCH_DELAY);
    assert_eq!(reader.check_read(7).await, 20 * FETCH_DELAY);
    assert_eq!(reader.count_fetches(), 0);

    owner.pages.gates().requests.hold_all();
    assert_eq!(reader.check_read(8).await, 20 * HEDGE_DELAY + FETCH_DELAY);
}

#[tokio::test(start_paused = true)]
async fn owner_that_is_cut_off_from_the_page_service_answers_from_memory() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.check_read(7).await;
    owner.pages.gates().requests.hold_all();
    *owner.view.is_cut_off.lock() = true;

    assert_eq!(reader.check_read(7).await, Duration::ZERO);
    assert_eq!(reader.check_read(8).await, FETCH_DELAY);
}

/// A known issue: see `journal/leads/tester-fleet.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reader keeps waiting for the owner")]
async fn owner_that_has_not_yet_detected_a_partition_delays_only_one_read() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.pages.gates().requests.hold_all();

    let slow_count = reader.count_slow_reads(0..5).await;

    assert!(slow_count <= 1, "the reader keeps waiting for the owner: slow_count={slow_count}");
}

#[tokio::test(start_paused = true)]
async fn overloaded_owner_is_mostly_bypassed_until_it_recovers() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.pages.gates().requests.fail_all(Error::Overloaded { retry_after_ms: 5 });

    reader.count_slow_reads(0..2000).await;
    let read_count = reader.get_metric("peer_reads_total");
    assert!(read_count < 200, "read_count={read_count}");

    owner.pages.gates().requests.open();
    sleep(Duration::from_secs(2)).await;
    join_all((2000..2100).map(|page| reader.check_read(page))).await;
    assert_eq!(reader.count_outcome("used"), 100);
}

#[tokio::test(start_paused = true)]
async fn idle_connection_is_closed_and_opened_again_with_no_failure() {
    let fleet = Fleet::new();
    let _owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    reader.check_read(1).await;

    sleep(Duration::from_secs(200)).await;
    reader.check_read(2).await;

    assert_eq!(reader.count_outcome("used"), 2);
    assert_eq!(reader.get_metric("peer_connection_failures_total"), 0);
}
