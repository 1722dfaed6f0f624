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
async fn owner_that_pauses_during_its_fetch_costs_one_hedge_delay_more_than_a_slow_fetch() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    let pause_owner = async {
        sleep(TIMER_RESOLUTION).await;
        owner.set_conditions(STALLED);
    };

    let (duration, ()) = tokio::join!(reader.check_read(7), pause_owner);

    assert_eq!(duration, 2 * HEDGE_DELAY + FETCH_DELAY);
}

#[tokio::test(start_paused = true)]
async fn fetches_are_not_repeated_while_the_page_service_is_slow_for_every_replica() {
    const SLOW_FETCH_DELAY: Duration = Duration::from_millis(150);
    let fleet = Fleet::new();
    let replicas = fleet.start_replicas(2).await;
    replicas[0].check_read(0).await;
    for replica in &replicas {
        replica.pages.gates().requests.set_delay(SLOW_FETCH_DELAY);
    }

    let durations = join_all((1..100).map(|index| replicas[0].check_read(index * 7919))).await;

    assert_eq!(durations, [SLOW_FETCH_DELAY; 99]);
    assert_eq!(replicas[0].count_fetches() + replicas[1].count_fetches(), 100);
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

#[tokio::test(start_paused = true)]
async fn owner_that_has_not_yet_detected_a_partition_delays_only_one_read() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.check_read(1000).await;
    owner.pages.gates().requests.hold_all();

    assert_eq!(reader.check_read(7).await, 2 * HEDGE_DELAY + FETCH_DELAY);
    assert_eq!(reader.count_slow_reads((1..100).map(|index| index * 7919)).await, 0);
    assert_eq!(reader.check_read(1000).await, Duration::ZERO);

    owner.pages.gates().requests.open();
    sleep(2 * FETCH_DELAY).await;
    let fetch_count = reader.count_fetches();
    reader.check_read(2000).await;
    assert_eq!(reader.count_fetches(), fetch_count);
}

/// Reads 3,000 pages through replica 0 of three. At every tenth, `slow_indexes` answer 8 ms late.
/// Returns how many reads were abandoned, and then what a paused owner costs a read.
async fn read_from_intermittently_slow_owners(slow_indexes: &[usize]) -> (u64, Duration) {
    let replicas = Fleet::new().start_replicas(3).await;
    for index in 0..3000 {
        let delay = Duration::from_millis(if index % 10 == 0 { 8 } else { 0 });
        for &slow_index in slow_indexes {
            replicas[slow_index].set_conditions(Conditions { delay, is_stalled: false });
        }
        replicas[0].check_read(index * 7919).await;
    }
    let abandoned_count = replicas[0].count_outcome("timeout");
    replicas[1].set_conditions(STALLED);
    (abandoned_count, replicas[0].check_read(1).await - FETCH_DELAY)
}

#[tokio::test(start_paused = true)]
async fn hedge_delay_grows_if_several_owners_are_often_late_but_not_for_one() {
    let (abandoned_count, hedge_delay) = read_from_intermittently_slow_owners(&[1, 2]).await;
    assert!(abandoned_count <= 40, "abandoned_count={abandoned_count}");
    assert!(hedge_delay <= 3 * HEDGE_DELAY, "hedge_delay={hedge_delay:?}");

    assert_eq!(read_from_intermittently_slow_owners(&[1]).await, (100, HEDGE_DELAY));
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_whole_machine_abandons_no_read() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    reader.check_read(0).await;
    owner.set_conditions(STALLED);
    let pause_machine = async {
        sleep(TIMER_RESOLUTION).await;
        tokio::time::advance(Duration::from_millis(100)).await;
        sleep(TIMER_RESOLUTION).await;
        owner.set_conditions(Conditions::default());
    };

    tokio::join!(reader.check_read(7), pause_machine);

    assert_eq!(reader.count_fetches(), 0);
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
