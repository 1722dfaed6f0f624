//! A slow, paused, lagging or failing server costs only its share.

use std::collections::BTreeSet;
use std::time::Duration;

use porthold_core::Priority::{Commit, Demand};
use porthold_core::{Error, Lsn};
use porthold_routing::{Dispatcher, EndpointSet, RequestOptions};
use tokio::time::Instant;

use crate::model::{Conditions, HEALTHY, History, Load, Read, simulate};

const PAUSED: Conditions = Conditions { is_paused: true, ..HEALTHY };

/// Applies `faulty` to the first server from second 1 to second 3 of 6. No request may fail, and the
/// server must get its share again.
fn simulate_fault(load: Load, faulty: Conditions) -> History {
    let server_count = 2 + usize::from(load.has_affinity);
    let history = simulate(&[load], server_count, 6.0, |server, time| {
        if server == 0 && (1.0..3.0).contains(&time) { faulty.clone() } else { HEALTHY }
    });
    assert_eq!(history.count_failures(0.0), 0);
    let expected_share = if load.prefers_first_server { 1.0 } else { 1.0 / server_count as f64 };
    assert_within!(history.measure_share(0, 5.5..6.0) / expected_share, 0.8..1.2);
    history
}

fn list_loads() -> [Load; 4] {
    let load = Load::new(Demand, 10_000.0);
    [
        load,
        Load { is_distant: true, ..load },
        Load { has_affinity: true, ..load },
        Load { prefers_first_server: true, ..load },
    ]
}

#[test]
fn spreads_requests_evenly_and_hedges_almost_none() {
    let history = simulate_fault(Load::new(Demand, 10_000.0), HEALTHY);
    assert_within!(history.measure_share(0, 0.0..6.0), 0.49..0.51);
    assert_within!(history.counters[0].hedges_total, ..60);
}

#[test]
fn distant_servers_take_long_even_turns() {
    let history = simulate_fault(Load { is_distant: true, ..Load::new(Demand, 10_000.0) }, HEALTHY);
    assert_within!(history.measure_share(0, 0.0..6.0), 0.49..0.51);
    let turn_count = history.attempts.chunk_by(|left, right| left.0 == right.0).count();
    assert_within!(turn_count, ..history.attempts.len() / 50);
}

#[test]
fn every_client_sends_a_key_to_one_server() {
    let load = Load { has_affinity: true, ..Load::new(Demand, 2000.0) };
    let history = simulate(&[load; 4], 3, 2.0, |_, _| HEALTHY);
    let placements = BTreeSet::from_iter(
        history.attempts.iter().map(|(server, read)| (read.options.affinity, server)),
    );
    assert_within!(placements.len(), 1000..1050);
    (0..3).for_each(|server| assert_within!(history.measure_share(server, 0.0..2.0), 0.28..0.38));
}

#[test]
fn hedges_around_a_paused_server() {
    for load in list_loads() {
        let history = simulate_fault(load, PAUSED);
        assert_within!(history.measure_latency(1.0, |_| true), ..0.012);
        assert_within!(
            history.counters[0].hedges_total,
            ..history.counters[0].requests_total / 200
        );
    }
}

#[test]
fn moves_requests_off_a_silent_server_without_a_budget() {
    simulate_fault(Load::new(porthold_core::Priority::Prefetch, 1000.0), PAUSED);
}

#[test]
fn avoids_a_slow_server_until_it_recovers() {
    for load in list_loads() {
        let delays = [0.01, 0.1, 1.5].map(|delay_seconds| Conditions { delay_seconds, ..HEALTHY });
        for faulty in
            delays.into_iter().chain([Conditions { link_replies_per_second: 50.0, ..HEALTHY }])
        {
            let history = simulate_fault(load, faulty);
            assert_within!(history.measure_latency(0.995, |_| true), ..0.005_001);
        }
    }
}

#[test]
fn hides_and_avoids_a_server_that_refuses_or_sends_invalid_replies() {
    let errors = [Error::Overloaded { retry_after_ms: 20 }, Error::Corrupt("block".into())];
    for reply in errors.map(Err).into_iter().chain([Ok(false)]) {
        let history = simulate_fault(Load::new(Demand, 10_000.0), Conditions { reply, ..HEALTHY });
        assert_within!(history.measure_share(0, 1.0..3.0), ..0.02);
    }
}

/// The first server's copy is damaged, and the second is down until `reconnect_seconds`.
fn simulate_corruption_during_outage(reconnect_seconds: f64) -> History {
    simulate(&[Load::new(Demand, 2000.0)], 2, 1.0, |server, time| match server {
        0 => Conditions { reply: Err(Error::Corrupt("block".into())), ..HEALTHY },
        _ => Conditions { is_down: time < reconnect_seconds, ..HEALTHY },
    })
}

#[test]
fn read_of_a_damaged_copy_waits_for_the_other_to_reconnect() {
    let history = simulate_corruption_during_outage(0.5);
    assert_eq!(history.count_failures(0.0), 0);
    assert!(
        history.outcomes.iter().all(|it| it.end_seconds < it.read.start_seconds.max(0.5) + 0.2)
    );
}

#[test]
fn read_of_a_damaged_copy_reports_the_damage_if_the_other_stays_down() {
    let history = simulate_corruption_during_outage(f64::INFINITY);
    assert!(history.outcomes.iter().all(|it| matches!(it.result, Err(Error::Corrupt(_)))));
    assert_within!(history.attempts.len() as f64 / history.outcomes.len() as f64, ..12.0);
}

#[test]
fn resumed_server_delays_no_request_while_it_catches_up() {
    for need_age_seconds in [[0.01; 2], [0.01, 100.0]] {
        let load = Load { need_age_seconds, ..Load::new(Demand, 20_000.0) };
        let history = simulate(&[load], 2, 5.0, |server, time| match (server, time) {
            (0, 1.0..2.0) => PAUSED,
            (0, 2.0..4.0) => Conditions { lag_seconds: (4.0 - time) / 2.0, ..HEALTHY },
            _ => HEALTHY,
        });
        assert_within!(history.measure_latency(1.0, |it| it.read.start_seconds > 2.0), ..0.006);
    }
}

#[test]
fn stall_of_every_server_fails_nothing() {
    for rate in [100.0, 5000.0, 60_000.0] {
        for start_seconds in [0.5, 0.507, 0.514] {
            let history =
                simulate(&[Load::new(Demand, rate), Load::new(Commit, rate)], 2, 2.0, |_, time| {
                    Conditions {
                        is_paused: (start_seconds..start_seconds + 0.3).contains(&time),
                        ..HEALTHY
                    }
                });
            assert_eq!(history.count_failures(0.0), 0, "rate={rate}");
            assert_within!(history.measure_latency(1.0, |it| it.read.start_seconds > 1.5), ..0.01);
        }
    }
}

#[test]
fn outage_shorter_than_the_timeout_fails_nothing() {
    let history = simulate(&[Load::new(Demand, 20_000.0)], 2, 2.0, |_, time| Conditions {
        is_paused: (0.5..1.35).contains(&time),
        ..HEALTHY
    });
    assert_eq!(history.count_failures(0.0), 0);
}

#[test]
fn hedges_under_five_percent_when_every_server_is_erratic() {
    let history = simulate(&[Load::new(Demand, 10_000.0)], 2, 2.0, |_, time| Conditions {
        delay_seconds: 0.2 * f64::from(((time * 5000.0).round() as u64).is_multiple_of(4)),
        ..HEALTHY
    });
    assert_eq!(history.count_failures(0.0), 0);
    assert_within!(history.counters[0].hedges_total, 500..1000);
}

#[test]
fn queue_forgets_the_requests_that_expire_behind_a_long_timeout() {
    let mut now = Instant::now();
    let mut dispatcher = Dispatcher::new(EndpointSet::new(["unreachable"], 0), now);
    for timeout_millis in [3_600_000].into_iter().chain([10; 1000]) {
        let deadline = now + Duration::from_millis(timeout_millis);
        let options =
            RequestOptions { priority: Demand, deadline, need_lsn: Lsn(0), affinity: None };
        dispatcher.submit(Read { options, start_seconds: 0.0 }, now);
        now += Duration::from_millis(1);
        dispatcher.handle_timeout(now);
    }
    assert_within!(dispatcher.get_counters().queued, 10..25);
}

#[test]
fn broken_connections_free_their_slots() {
    let history = simulate(&[Load::new(Demand, 10_000.0)], 1, 2.0, |_, time| match time {
        0.5..0.7 => PAUSED,
        0.7..0.8 => Conditions { is_down: true, ..HEALTHY },
        _ => HEALTHY,
    });
    assert_eq!(history.count_failures(0.0), 0);
}

#[test]
fn requests_that_wait_for_an_lsn_delay_no_other_and_move_to_the_server_that_catches_up() {
    let load = Load { need_age_seconds: [0.0, 100.0], ..Load::new(Demand, 40_000.0) };
    let history = simulate(&[load], 2, 2.0, |server, time| {
        let is_stopped = time > 0.5 && (server == 0 || time < 1.0);
        Conditions { lag_seconds: (time - 0.5) * f64::from(is_stopped), ..HEALTHY }
    });
    // More requests wait than the servers may hold, so some are refused.
    assert_eq!(history.counters[0].timeouts_total, 0);
    assert_within!(history.measure_goodput(Demand, 0.8..1.0) / 20_000.0, 0.98..);
}

#[test]
fn server_that_is_slightly_behind_gets_only_the_requests_that_it_can_answer() {
    let load = Load { need_age_seconds: [0.02, 100.0], ..Load::new(Demand, 10_000.0) };
    let history = simulate(&[load], 2, 2.0, |server, _| Conditions {
        lag_seconds: 0.05 * server as f64,
        ..HEALTHY
    });
    assert_within!(history.measure_latency(1.0, |_| true), ..0.006);
}

/// A CPU quota stalls a client while its replies arrive.
#[test]
fn stalls_of_a_client_are_not_taken_for_a_queue() {
    for max_stall_seconds in [0.1, 0.2] {
        let load = Load { max_stall_seconds, ..Load::new(Demand, 2000.0) };
        let history = simulate(&[load], 2, 10.0, |_, _| HEALTHY);
        assert_eq!(history.count_failures(0.0), 0, "max_stall_seconds={max_stall_seconds}");
        assert_within!(history.measure_latency(0.99, |_| true) / max_stall_seconds, ..2.1);
    }
}

/// A server whose disk hangs still sends heartbeats, so it is never silent.
#[test]
fn moves_stalled_requests_to_a_fast_server_without_a_budget() {
    let mut now = Instant::now();
    let mut dispatcher = Dispatcher::new(EndpointSet::new(["stalled", "healthy"], 0), now);
    let deadline = now + Duration::from_secs(1);
    let options = RequestOptions { priority: Demand, deadline, need_lsn: Lsn(0), affinity: None };
    (0..2).for_each(|server| dispatcher.handle_progress(server, Some(Lsn(0)), now));
    (0..512).for_each(|_| dispatcher.submit(Read { options, start_seconds: 0.0 }, now));
    while dispatcher.completions.len() < 512 {
        while dispatcher.poll_transmit(0, now).is_some() {}
        now += Duration::from_millis(1);
        while let Some((id, _)) = dispatcher.poll_transmit(1, now) {
            dispatcher.handle_reply(1, id, Ok(true), now);
        }
        (0..2).for_each(|server| dispatcher.handle_progress(server, Some(Lsn(0)), now));
        dispatcher.handle_timeout(now);
    }
    assert_eq!(dispatcher.completions.iter().filter(|(_, result)| result.is_err()).count(), 0);
}

#[test]
fn moves_few_stalled_requests_when_every_server_is_slow() {
    let history = simulate(&[Load::new(Demand, 2000.0)], 2, 4.0, |_, time| Conditions {
        delay_seconds: 0.7 * f64::from(time > 1.0),
        ..HEALTHY
    });
    assert_within!(history.counters[0].retries_total, ..history.counters[0].requests_total / 100);
}
