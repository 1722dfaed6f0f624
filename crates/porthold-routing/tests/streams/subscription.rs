//! When a subscription leaves its source, and what its trials cost.

use std::time::Duration;

use porthold_core::Error;

use crate::model::{BYTES_PER_MS, MILLISECOND, Node, SECOND, Scenario};

/// The time of a byte on a link that carries half of the log's rate, and its bytes in a scenario.
const HALF_RATE: u64 = 500;
const HALF_LOG_BYTES: u64 = 30_000 * BYTES_PER_MS;

fn create_capped(nanoseconds_per_byte: u64) -> Node {
    Node { nanoseconds_per_byte, ..Node::default() }
}

fn create_distant(latency_ms: u32) -> Node {
    Node { latency_ms, ..Node::default() }
}

fn create_stalled(is_stalled: bool) -> Node {
    Node { is_stalled, ..Node::default() }
}

fn create_refusing(is_refusing: bool) -> Node {
    Node { error: is_refusing.then(|| Error::Unavailable("refused".into())), ..Node::default() }
}

/// For 300 ms of each second, from just after the first handshake.
fn is_in_stall(time_ms: u64) -> bool {
    (10..310).contains(&(time_ms % 1000))
}

#[tokio::test(start_paused = true)]
async fn leaves_one_slow_node_and_stays_away() {
    for scenario in [
        Scenario::new(|index, _| create_capped([HALF_RATE, 0, 0][index])),
        Scenario::new(|index, _| create_distant([100, 0, 0][index])),
    ] {
        let outcome = scenario.run_subscriber().await;
        assert!(outcome.max_age < 5 * MILLISECOND && outcome.open_count < 20, "{outcome:?}");
        assert!(outcome.selected_after < 100 * MILLISECOND, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalls_of_one_node_delay_no_batch_by_100_ms() {
    let scenario = Scenario::new(|index, ms| create_stalled(index == 0 && is_in_stall(ms)));
    let outcome = scenario.run_subscriber().await;
    assert!(outcome.max_age < 100 * MILLISECOND, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn stalled_alternative_does_not_delay_the_next() {
    for scenario in [
        Scenario::new(|index, _| create_stalled(index < 2)),
        Scenario::new(|index, ms| create_stalled(index < 2 && ms > 2000)),
    ] {
        let outcome = scenario.run_subscriber().await;
        assert_eq!(outcome.selected_indexes.last(), Some(&2));
        assert!(outcome.max_age < 150 * MILLISECOND && outcome.open_count < 60, "{outcome:?}");
    }
}

/// Invariant 14.
#[tokio::test(start_paused = true)]
async fn keeps_its_source_and_opens_few_connections_if_every_node_is_slow() {
    for scenario in [
        Scenario::new(|_, _| create_capped(HALF_RATE)),
        Scenario::new(|_, _| create_distant(100)),
        Scenario::new(|_, ms| create_stalled(is_in_stall(ms))),
    ] {
        let outcome = scenario.run_subscriber().await;
        assert!(outcome.open_count < 40 && outcome.selected_indexes == [0], "{outcome:?}");
    }
}

/// Invariant 14.
#[tokio::test(start_paused = true)]
async fn trials_leave_most_of_a_full_link_to_the_source() {
    let scenario = Scenario::new(|_, _| Node::default());
    for (seconds, min_percent) in [(4, 85), (60, 90)] {
        let (duration, ingress_nanoseconds_per_byte) = (seconds * SECOND, HALF_RATE);
        let outcome =
            Scenario { duration, ingress_nanoseconds_per_byte, ..scenario }.run_subscriber().await;
        let capacity_bytes = HALF_LOG_BYTES * u64::from(seconds) / 60;
        assert!(outcome.lsn.0 * 100 > min_percent * capacity_bytes, "{outcome:?}");
        assert_eq!(outcome.selected_indexes, [0]);
    }
}

/// Invariant 14: each node can send half of what its four subscribers need.
#[tokio::test(start_paused = true)]
async fn fleet_keeps_90_percent_of_the_capacity_of_full_nodes() {
    let outcomes = Scenario::new(|_, _| create_capped(HALF_RATE / 4)).run_fleet(12).await;
    let total_bytes: u64 = outcomes.iter().map(|outcome| outcome.lsn.0).sum();
    assert!(total_bytes * 10 > 9 * 12 * HALF_LOG_BYTES, "total_bytes={total_bytes}");
}

/// The other two nodes have a third more capacity than the fleet needs.
#[tokio::test(start_paused = true)]
async fn fleet_keeps_up_on_the_spare_capacity_beside_a_capped_node() {
    let scenario = Scenario::new(|index, _| create_capped([HALF_RATE, 31, 31][index]));
    for outcome in (Scenario { duration: 20 * SECOND, ..scenario }).run_fleet(12).await {
        assert!(outcome.max_age < 500 * MILLISECOND, "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_a_backlog_from_a_node_with_over_twice_the_rate() {
    let scenario = Scenario::new(|index, _| create_capped([HALF_RATE, 125, 125][index]));
    let outcome = Scenario { backlog_bytes: 1_000_000_000, ..scenario }.run_subscriber().await;
    assert!(outcome.selected_indexes == [0, 1] && outcome.selected_after < SECOND, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn moves_to_a_node_that_is_overdue_too_but_has_half_of_the_lag() {
    // The alternatives connect so slowly that the source has sent more than half as much.
    let scenario = Scenario::new(|index, ms| match index {
        0 => create_distant(if ms > 1000 { 200 } else { 0 }),
        _ => Node { handshake_ms: 800, ..create_distant(70) },
    });
    let outcome = scenario.run_subscriber().await;
    assert!(
        outcome.selected_indexes.len() == 2 && outcome.selected_after < 3 * SECOND,
        "{outcome:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn growing_lag_gives_an_alternative_time_for_its_first_bytes() {
    let scenario = Scenario::new(|index, _| match index {
        0 => create_capped(HALF_RATE),
        _ => Node { first_byte_ms: 600, ..Node::default() },
    });
    let outcome = scenario.run_subscriber().await;
    assert!(outcome.max_age < 3 * SECOND, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn stall_of_every_node_does_not_delay_the_next_failover() {
    let scenario = Scenario::new(|index, ms| {
        create_stalled((1000..1200).contains(&ms) || index == 0 && ms > 2000)
    });
    let outcome = scenario.run_subscriber().await;
    assert!(outcome.max_age < 500 * MILLISECOND, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn leaves_a_silent_node_while_the_log_is_idle() {
    let scenario = Scenario::new(|index, ms| create_stalled(index == 0 && ms > 1000));
    let outcome = Scenario { record_bytes: 1 << 40, ..scenario }.run_subscriber().await;
    assert_eq!(outcome.selected_indexes, [0, 1]);
    assert!(outcome.selected_after < 1500 * MILLISECOND, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn replaces_a_lost_connection_to_the_only_node() {
    let scenario = Scenario::new(|index, ms| Node {
        loses_connections: (1000..1100).contains(&ms),
        ..create_refusing(index > 0)
    });
    let outcome = scenario.run_subscriber().await;
    assert!(outcome.selected_indexes == [0, 0] && outcome.max_age < 3 * SECOND, "{outcome:?}");
}

/// Each record of 48 MB takes 3 s of the subscriber's link.
#[tokio::test(start_paused = true)]
async fn receives_a_large_record_once() {
    let (record_bytes, scenario) = (48_000_000, Scenario::new(|_, _| Node::default()));
    let scenario = Scenario { record_bytes, ingress_nanoseconds_per_byte: 62, ..scenario };
    let outcome = scenario.run_subscriber().await;
    assert_eq!(outcome.lsn.0, 4 * record_bytes);
    assert!(outcome.received_bytes * 100 < 101 * outcome.lsn.0, "{outcome:?}");
}

/// Each chunk takes 0.6, 1.3 or 6.4 s of the subscriber's link.
#[tokio::test(start_paused = true)]
async fn receives_a_record_whose_chunks_outlast_the_silence_timeout() {
    let (record_bytes, scenario) = (1_024_000, Scenario::new(|_, _| Node::default()));
    for ingress_nanoseconds_per_byte in [10_000, 20_000, 100_000] {
        let duration = 2 * Duration::from_nanos(record_bytes * ingress_nanoseconds_per_byte);
        let scenario =
            Scenario { duration, record_bytes, ingress_nanoseconds_per_byte, ..scenario };
        assert_eq!(scenario.run_subscriber().await.lsn.0, record_bytes);
    }
}

/// The only node stalls for 2.5 s inside a record of 8 s, and a new connection takes longer than that.
#[tokio::test(start_paused = true)]
async fn continues_a_record_on_a_silent_source_that_resumes_before_its_replacement() {
    let record_bytes = 16_000_000;
    let scenario = Scenario::new(|index, ms| Node {
        is_stalled: (9000..11_500).contains(&ms),
        handshake_ms: if ms < 1000 { 0 } else { 1000 },
        nanoseconds_per_byte: HALF_RATE,
        ..create_refusing(index > 0)
    });
    let scenario = Scenario { duration: 16 * SECOND, record_bytes, ..scenario };
    assert_eq!(scenario.run_subscriber().await.lsn.0, record_bytes);
}

#[tokio::test(start_paused = true)]
async fn replaces_a_silent_source_although_a_handshake_outlasts_the_attempt_timeout() {
    let scenario = Scenario::new(|_, ms| Node {
        loses_connections: (1000..1100).contains(&ms),
        handshake_ms: if ms < 1000 { 0 } else { 3000 },
        ..Node::default()
    });
    assert_eq!(scenario.run_subscriber().await.selected_indexes.len(), 2);
}

/// Node 1 sends 50 kB/s, so a record takes it 20 s.
#[tokio::test(start_paused = true)]
async fn leaves_a_slow_node_inside_a_record_once_a_partition_ends() {
    let scenario = Scenario::new(|index, ms| match index {
        1 => create_capped(20_000),
        _ => Node { loses_connections: (1000..10_000).contains(&ms), ..Node::default() },
    });
    let outcome = Scenario { record_bytes: 1_024_000, ..scenario }.run_subscriber().await;
    assert!(matches!(outcome.selected_indexes[..], [0, 1, .., 0]), "{outcome:?}");
    assert!(outcome.max_age < 18 * SECOND, "{outcome:?}");
}

/// Every node sends 50 kB/s after node 0 went silent, and only node 0 recovers soon.
/// That repeats every 30 s.
#[tokio::test(start_paused = true)]
async fn retries_a_node_that_was_slow_in_its_first_trial() {
    let scenario = Scenario::new(|index, ms| Node {
        loses_connections: index == 0 && (1000..4000).contains(&(ms % 30_000)),
        ..create_capped(if (1000..[12_000, 29_000, 29_000][index]).contains(&(ms % 30_000)) {
            20_000
        } else {
            0
        })
    });
    let outcome = Scenario { duration: 180 * SECOND, record_bytes: 512_000, ..scenario }
        .run_subscriber()
        .await;
    assert!(outcome.max_age < 15 * SECOND && outcome.open_count < 60, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn leaves_a_second_silent_node_as_soon_as_the_first() {
    let scenario = Scenario::new(|index, ms| create_stalled(ms > [1000, 3000, u64::MAX][index]));
    let outcome = Scenario { record_bytes: 1 << 40, ..scenario }.run_subscriber().await;
    assert_eq!(outcome.selected_indexes, [0, 1, 2]);
    assert!(outcome.selected_after < 3600 * MILLISECOND, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn leaves_a_node_that_stalls_inside_a_large_record() {
    let scenario = Scenario::new(|index, ms| Node {
        is_stalled: index == 0 && ms > 13_000,
        ..create_capped(62)
    });
    let outcome = Scenario { record_bytes: 48_000_000, ..scenario }.run_subscriber().await;
    assert!(
        outcome.selected_indexes == [0, 1] && outcome.selected_after < 14 * SECOND,
        "{outcome:?}"
    );
}

/// Each record takes 400 ms, and every check finds the source inside one.
#[tokio::test(start_paused = true)]
async fn leaves_a_slow_node_after_the_first_of_many_large_records() {
    let scenario = Scenario::new(|index, _| create_capped([31, 0, 0][index]));
    let scenario = Scenario {
        record_bytes: 12_800_000,
        backlog_bytes: 128_000_000,
        duration: SECOND,
        ..scenario
    };
    assert_eq!(scenario.run_subscriber().await.selected_indexes, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn asks_a_refusing_preferred_node_about_once_a_second_and_returns_to_it() {
    let scenario =
        Scenario::new(|index, ms| create_refusing(index == 0 && (1000..41_000).contains(&ms)));
    let outcome = scenario.run_subscriber().await;
    assert_eq!(outcome.selected_indexes, [0, 1, 0]);
    assert!(outcome.open_count < 60 && outcome.selected_after < 43 * SECOND, "{outcome:?}");
    assert!(outcome.max_age < 10 * MILLISECOND, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn returns_to_a_node_that_has_lost_a_handshake() {
    let scenario = Scenario::new(|index, ms| Node {
        loses_connections: index == 0 && ms < 1000,
        ..Node::default()
    });
    assert_eq!(scenario.run_subscriber().await.selected_indexes, [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn returns_to_a_node_that_needs_a_second_to_catch_up() {
    let scenario = Scenario::new(|index, _| match index {
        0 => Node { handshake_ms: 600, ..create_capped(150) },
        _ => Node::default(),
    });
    assert_eq!(scenario.run_subscriber().await.selected_indexes, [1, 0]);
}

/// Invariant 12.
#[tokio::test(start_paused = true)]
async fn ends_if_its_source_or_an_alternative_reports_another_history() {
    fn create_diverged(is_diverged: bool) -> Node {
        Node { error: is_diverged.then(|| Error::Diverged("lost".into())), ..create_distant(100) }
    }
    for scenario in [
        Scenario::new(|index, ms| create_diverged(index == 0 && (1000..1100).contains(&ms))),
        Scenario::new(|index, ms| create_diverged(index == 1 && ms > 3000)),
    ] {
        assert_eq!(scenario.run_subscriber().await.error, create_diverged(true).error);
    }
}

/// A known issue: see `journal/bugs/log-service/stalled-subscription-is-kept.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the stalled subscription was kept")]
async fn leaves_a_stalled_subscription_soon_after_new_ones_work() {
    // No subscription that opens in the first 70 s ever sends anything.
    let scenario = Scenario::new(|_, ms| Node {
        first_byte_ms: if ms < 70_000 { 1_000_000 } else { 0 },
        ..Node::default()
    });
    let outcome = Scenario { duration: 120 * SECOND, ..scenario }.run_subscriber().await;
    assert!(outcome.max_age < 80 * SECOND, "the stalled subscription was kept: {outcome:?}");
}
