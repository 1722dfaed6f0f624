//! What failures cost the other members and the log. Durations are virtual, and so exact.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_core::{Deadline, LogFeed};
use porthold_protocol::relay::RelayMessage;
use porthold_relay::TreePosition;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};

use crate::fixture::{Fleet, Member};

const MAX_AGE: Duration = Duration::from_millis(300);
const SECOND: Duration = Duration::from_secs(1);

/// Applies `fault` to a relay of each level, at several phases of its children's checks.
async fn check_fault(name: &str, size: usize, fault: impl Fn(&Fleet, usize, &Member)) {
    let mut max_age = Duration::ZERO;
    for (index, phase_ms) in [(0, 0), (0, 30), (0, 60), (4, 10), (4, 50), (20, 20), (20, 70)] {
        let fleet = Fleet::start(size).await;
        fleet.write_commits(Duration::from_millis(phase_ms)).await;
        assert!(fleet.get_member(index).get_metric("relay_children") > 0.0);
        fleet.verify_members(&[]).await;
        fault(&fleet, index, &fleet.get_member(index));
        for _ in 0..40 {
            fleet.write_commits(SECOND / 20).await;
            assert!(fleet.count_log_subscribers() <= 4, "{name} of replica-{index}");
        }
        max_age = max_age.max(fleet.verify_members(&[index]).await);
    }
    println!("{name}: max_age={max_age:?}");
    assert!(max_age < MAX_AGE, "{name}: max_age={max_age:?}");
}

#[tokio::test(start_paused = true)]
async fn killed_relay_delays_no_record_by_300_ms() {
    check_fault("kill", 70, |fleet, index, _| fleet.kill_member(index)).await;
}

#[tokio::test(start_paused = true)]
async fn cut_off_relay_delays_no_record_by_300_ms() {
    check_fault("cut", 70, |_, _, member| member.interface.is_cut_off.store(true, Relaxed)).await;
}

#[tokio::test(start_paused = true)]
async fn relay_whose_replay_stalls_delays_no_record_by_300_ms() {
    let guards = parking_lot::Mutex::new(Vec::new());
    check_fault("stall", 70, |_, _, member| {
        guards.lock().push(member.replay.clone().try_lock_owned().unwrap());
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn relay_on_a_capped_link_delays_no_record_by_300_ms() {
    // One child takes the whole link at 20,000 ns a byte.
    for nanoseconds in [6_000, 25_000, 200_000] {
        check_fault(&format!("{nanoseconds} ns a byte"), 70, |_, _, member| {
            member.interface.nanoseconds_per_byte.store(nanoseconds, Relaxed);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn relay_that_answers_but_receives_nothing_delays_no_record_by_300_ms() {
    let fleet = Fleet::start(100).await;
    fleet.get_member(0).log.gates().stream.hold_all();
    fleet.write_commits(2 * SECOND).await;
    let max_age = fleet.verify_members(&[0]).await;
    assert!(max_age < MAX_AGE, "max_age={max_age:?}");
    assert_eq!(fleet.count_log_subscribers(), 3);
}

#[tokio::test(start_paused = true)]
async fn children_return_to_a_restarted_relay() {
    let fleet = Fleet::start(40).await;
    fleet.kill_member(0);
    fleet.write_commits(SECOND).await;
    fleet.start_member(0);
    fleet.write_commits(2 * SECOND).await;
    assert!(fleet.verify_members(&[]).await < MAX_AGE);
    assert_eq!(fleet.sum_metric("relay_is_on_fallback"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn fleet_leaves_the_log_after_starting_from_the_leaves() {
    let fleet = Fleet::new(100);
    for index in (0..fleet.size).rev() {
        fleet.start_member(index);
        fleet.write_commits(Duration::from_millis(4)).await;
    }
    fleet.write_commits(SECOND).await;
    assert_eq!(fleet.count_log_subscribers(), 3);
    assert!(fleet.verify_members(&[]).await < MAX_AGE);
}

/// A relay asks the log before it accepts a child, which is slow in a mass restart.
#[tokio::test(start_paused = true)]
async fn fleet_leaves_the_log_after_slow_handshakes_at_its_start() {
    let fleet = Fleet::new(40);
    (0..fleet.size).for_each(|index| fleet.start_member(index));
    for (delay, duration) in [(SECOND / 2, SECOND), (SECOND / 1000, 2 * SECOND)] {
        fleet.list_members().iter().for_each(|it| it.log.gates().status.replies.set_delay(delay));
        fleet.write_commits(duration).await;
    }
    assert_eq!(fleet.count_log_subscribers(), 3);
    fleet.verify_members(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_next_level_reads_the_log_when_no_root_receives_it() {
    let fleet = Fleet::start(100).await;
    (0..3).for_each(|index| fleet.get_member(index).log.gates().stream.hold_all());
    fleet.write_commits(3 * SECOND).await;
    assert!(fleet.verify_members(&[0, 1, 2]).await < SECOND);
    assert_eq!(fleet.count_log_subscribers(), 3 + 12);
}

/// Invariant 14: a new connection gets its own share of a full link, so it would win its trial.
#[tokio::test(start_paused = true)]
async fn children_try_the_log_only_once_it_is_no_longer_congested() {
    let fleet = Fleet::start(15).await;
    (0..3).for_each(|index| fleet.get_member(index).log.gates().stream.hold_all());
    for (is_congested, expected_count) in [(true, 3), (false, 15)] {
        fleet.log.set_congested(is_congested);
        fleet.write_commits(3 * SECOND).await;
        assert_eq!(fleet.count_log_subscribers(), expected_count);
    }
    fleet.verify_members(&[0, 1, 2]).await;
}

/// Invariant 14: their own subscriptions may be what congests it.
#[tokio::test(start_paused = true)]
async fn children_leave_a_congested_log_for_relays_that_lag() {
    let fleet = Fleet::start(15).await;
    (0..3).for_each(|index| fleet.get_member(index).log.gates().stream.set_delay(SECOND));
    for (is_congested, expected_count) in [(false, 15), (true, 3)] {
        fleet.log.set_congested(is_congested);
        fleet.write_commits(8 * SECOND).await;
        assert_eq!(fleet.count_log_subscribers(), expected_count);
    }
    sleep(3 * SECOND).await;
    fleet.verify_members(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn child_with_no_relay_advances_on_a_congested_log_whose_batches_take_seconds() {
    let fleet = Fleet::start(4).await;
    fleet.log.set_congested(true);
    fleet.get_member(3).log.gates().stream.set_delay(2 * SECOND);
    (0..3).for_each(|index| fleet.kill_member(index));
    fleet.write_commits(SECOND).await;
    sleep(10 * SECOND).await;
    fleet.verify_members(&[]).await;
}

/// Invariant 14: more subscribers would keep a congested log congested.
#[tokio::test(start_paused = true)]
async fn fleet_stays_off_a_log_that_is_slow_for_everyone() {
    let fleet = Fleet::start(100).await;
    let delay = Duration::from_millis(400);
    fleet.list_members().iter().for_each(|member| member.log.gates().stream.set_delay(delay));
    let mut total_count = 0;
    for _ in 0..100 {
        fleet.write_commits(SECOND / 10).await;
        total_count += fleet.count_log_subscribers();
    }
    println!("mean_subscriber_count={}", total_count / 100);
    assert!(total_count / 100 <= 10, "mean_subscriber_count={}", total_count / 100);
    sleep(SECOND).await;
    fleet.verify_members(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn relays_a_record_that_takes_a_second_on_every_link() {
    let fleet = Fleet::start(15).await;
    for member in fleet.list_members() {
        member.interface.nanoseconds_per_byte.store(250, Relaxed);
    }
    let writes: Vec<_> = (0..128).map(|page| (page, 0, &[9; 8000][..])).collect();
    fleet.log.commit_writes(&writes);
    sleep(5 * SECOND).await;
    fleet.verify_members(&[]).await;
}

/// Each root needs `root_delay` to receive the record, and 1.6 s to send it to four children.
#[tokio::test(start_paused = true)]
async fn children_receive_a_48_mebibyte_commit_once_on_gigabit_links() {
    for root_delay_ms in [[400, 400, 400], [400, 800, 800]] {
        let fleet = Fleet::start(16).await;
        for (index, member) in fleet.list_members().iter().enumerate() {
            member.interface.nanoseconds_per_byte.store(8, Relaxed);
            let delay_ms = root_delay_ms.get(index).unwrap_or(&1600);
            member.log.gates().stream.set_delay(Duration::from_millis(*delay_ms));
        }
        let writes: Vec<_> = (0..6290).map(|page| (page, 0, &[9; 8000][..])).collect();
        let (end_lsn, started_at) = (fleet.log.commit_writes(&writes), Instant::now());
        while fleet.list_members().iter().any(|member| member.progress.lock().lsn < end_lsn) {
            sleep(SECOND / 50).await;
            assert_eq!(fleet.count_log_subscribers(), 3, "after {:?}", started_at.elapsed());
            assert!(started_at.elapsed() < 5 * SECOND);
        }
        let copy_count = fleet.sum_metric("relay_received_bytes_total") / end_lsn.0 as f64 / 13.0;
        println!("{root_delay_ms:?}: elapsed={:?} copy_count={copy_count}", started_at.elapsed());
        assert!(copy_count < 1.25, "copy_count={copy_count}");
        fleet
            .list_members()
            .iter()
            .for_each(|member| member.log.gates().stream.set_delay(Duration::ZERO));
        fleet.write_commits(6 * SECOND).await;
        assert_eq!(fleet.sum_metric("relay_is_on_fallback"), 0.0);
        fleet.verify_members(&[]).await;
    }
}

/// Running members keep the cluster file that they started with.
#[tokio::test(start_paused = true)]
async fn three_members_read_the_log_while_the_oldest_are_replaced() {
    for size in [12, 40] {
        let mut fleet = Fleet::start(size).await;
        while fleet.first_index < size {
            (fleet.first_index..).take(3).for_each(|index| fleet.kill_member(index));
            (fleet.first_index, fleet.size) = (fleet.first_index + 3, fleet.size + 3);
            (fleet.size - 3..fleet.size).for_each(|index| fleet.start_member(index));
            fleet.write_commits(4 * SECOND).await;
            assert_eq!(
                fleet.count_log_subscribers(),
                3,
                "members={}..{}",
                fleet.first_index,
                fleet.size
            );
            assert!(fleet.verify_members(&[]).await < MAX_AGE);
        }
    }
}

/// Every member reads the status in a loop, as one that serves `LATEST` does.
async fn check_status_load(size: usize) {
    let fleet = Fleet::start(size).await;
    let count_log_reads = || fleet.sum_metric("relay_direct_status_reads_total");
    let (initial_count, end) = (count_log_reads(), Instant::now() + SECOND / 4);
    let read_statuses = fleet.list_members().into_iter().map(|member| async move {
        let mut read_count = 0;
        while Instant::now() < end {
            let acknowledged_lsn = member.log.end_lsn();
            let status = member.relay.read_status(Deadline::now() + SECOND).await.unwrap();
            assert!(status.end_lsn >= acknowledged_lsn, "invariant 9");
            read_count += 1;
        }
        read_count
    });
    let (read_counts, ()) =
        tokio::join!(futures::future::join_all(read_statuses), fleet.write_commits(SECOND / 4));
    let log_read_count = count_log_reads() - initial_count;
    println!(
        "size={size} reads={} slowest_member_reads={:?} log_reads={log_read_count} max_age={:?}",
        read_counts.iter().sum::<usize>(),
        read_counts.iter().min(),
        fleet.verify_members(&[]).await
    );
    // Each root has its own reads, and at most one a millisecond from each of four children.
    assert!(log_read_count <= 3.0 * 5.0 * 260.0, "log_read_count={log_read_count}");
    assert_eq!(fleet.count_log_subscribers(), 3);
}

#[tokio::test(start_paused = true)]
async fn log_serves_only_the_roots_of_200_members() {
    check_status_load(200).await;
}

#[tokio::test(start_paused = true)]
async fn log_serves_only_the_roots_of_1000_members() {
    check_status_load(1000).await;
}

#[tokio::test(start_paused = true)]
async fn slow_tree_does_not_pass_its_status_reads_to_the_log() {
    let fleet = Fleet::start(4).await;
    fleet.get_member(0).log.gates().status.replies.set_delay(Duration::from_millis(50));
    fleet.write_commits(SECOND).await;
    let child = fleet.get_member(3);
    let initial_count = child.get_metric("relay_direct_status_reads_total");
    let read_statuses = (0..10).map(|_| async {
        for _ in 0..10 {
            child.relay.read_status(Deadline::now() + SECOND).await.unwrap();
        }
    });
    futures::future::join_all(read_statuses).await;
    // Only the periodic checks of the parent ask the log.
    assert!(child.get_metric("relay_direct_status_reads_total") - initial_count <= 10.0);
}

#[tokio::test(start_paused = true)]
async fn child_with_no_fallback_leaves_a_stalled_relay_for_the_log_within_300_ms() {
    let fleet = Fleet::start(4).await;
    (1..3).for_each(|index| fleet.kill_member(index));
    fleet.get_member(0).log.gates().stream.hold_all();
    fleet.write_commits(SECOND).await;
    let max_age = fleet.verify_members(&[0]).await;
    assert!(max_age < MAX_AGE, "max_age={max_age:?}");
}

#[tokio::test(start_paused = true)]
async fn fallback_children_leave_slots_for_a_relays_own() {
    let fleet = Fleet::start(1).await;
    for index in 1..=16 {
        let parents = ["replica-99", "replica-0"][usize::from(index > 12)..].iter();
        let (name, parents) = (format!("replica-{index}"), parents.map(|&it| it.into()).collect());
        fleet.start_member_at(index, TreePosition { name, level: 1, parents });
        fleet.write_commits(SECOND / 10).await;
    }
    assert!((13..=16).all(|index| fleet.get_member(index).get_metric("relay_parent") == 0.0));
    assert_eq!(fleet.get_member(0).get_metric("relay_children"), 12.0);
}

#[tokio::test(start_paused = true)]
async fn connection_carries_one_batch_and_one_status_request_a_millisecond() {
    let fleet = Fleet::start(4).await;
    let count_messages = || {
        ["relay_sent_messages_total", "relay_direct_status_reads_total"]
            .map(|name| fleet.get_member(0).get_metric(name))
    };
    let (initial_counts, mut reads) = (count_messages(), JoinSet::new());
    for _ in 0..100 {
        for _ in 0..10 {
            fleet.log.commit_writes(&[(1, 0, &[7])]);
            let relay = fleet.get_member(3).relay.clone();
            reads.spawn(async move { relay.read_status(Deadline::now() + SECOND).await.unwrap() });
            yield_now().await;
        }
        sleep(SECOND / 1000).await;
    }
    reads.join_all().await;
    for (count, initial_count) in count_messages().into_iter().zip(initial_counts) {
        assert!(count - initial_count <= 110.0, "count={count} initial_count={initial_count}");
    }
    fleet.verify_members(&[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_relay_passes_on_the_demand_of_its_children_at_a_limited_rate() {
    let fleet = Fleet::start(63).await;
    let signal_count = Arc::new(AtomicUsize::new(0));
    let counter = signal_count.clone();
    *fleet.get_member(3).interface.filter.lock() = Some(Box::new(move |message| {
        counter.fetch_add(usize::from(message == RelayMessage::Demand), Relaxed);
        Some(message)
    }));
    for _ in 0..100 {
        (15..63).for_each(|index| fleet.get_member(index).relay.signal_demand());
        sleep(SECOND / 1000).await;
    }
    // One in each half of `DEMAND_DURATION`.
    assert!((45..=51).contains(&signal_count.load(Relaxed)), "{signal_count:?}");
}
