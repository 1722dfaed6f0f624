//! Invariant 14, by goodput: the scarce resource does useful work, by priority, and overload ends
//! with its cause.

use porthold_core::Error;
use porthold_core::Priority::{Commit, Demand, Prefetch};

use crate::model::{Conditions, HEALTHY, History, Load, set_seed, simulate};

/// Applies `limited` to both of two servers from second 1 to second 6 of 9.
fn simulate_limit(loads: &[Load], limited: Conditions) -> History {
    let history =
        simulate(
            loads,
            2,
            9.0,
            |_, time| if (1.0..6.0).contains(&time) { limited.clone() } else { HEALTHY },
        );
    assert_eq!(history.count_failures(7.0), 0);
    assert_within!(history.measure_latency(0.99, |it| it.read.start_seconds > 8.0), ..0.01);
    history
}

fn limit_links(total_rate: f64) -> Conditions {
    Conditions { link_replies_per_second: total_rate / 2.0, ..HEALTHY }
}

/// Returns a primary, and replicas that share `query_rate`.
fn create_fleet(commit_rate: f64, replica_count: usize, query_rate: f64) -> Vec<Load> {
    let mut loads = vec![Load::new(Demand, query_rate / replica_count as f64); replica_count + 1];
    loads[0] = Load::new(Commit, commit_rate);
    loads
}

#[test]
fn queries_of_other_clients_yield_a_link_to_commits() {
    for (replica_count, capacity) in [(1, 8000.0), (4, 4000.0), (40, 6000.0), (4, 19_000.0)] {
        let history =
            simulate_limit(&create_fleet(2000.0, replica_count, 18_000.0), limit_links(capacity));
        assert_within!(history.measure_goodput(Commit, 2.0..6.0) / 2000.0, 0.97..);
        assert_within!(history.measure_goodput(Demand, 2.0..6.0) / (capacity - 2000.0), 0.9..);
        assert_within!(history.measure_latency(0.9, |it| it.client == 0), ..0.15);
        let failures = history.outcomes.iter().filter(|it| it.client == 0 && it.result.is_err());
        assert_within!(failures.map(|it| it.read.start_seconds).fold(0.0, f64::max), ..2.0);
        assert_within!(
            history.measure_latency(1.0, |it| it.client == 0 && it.end_seconds > 3.0),
            ..0.15
        );
    }
}

#[test]
fn commits_that_fill_a_link_by_themselves_keep_it() {
    for replica_count in [1, 4, 16] {
        let history =
            simulate_limit(&create_fleet(8000.0, replica_count, 8000.0), limit_links(4000.0));
        assert_within!(history.measure_goodput(Commit, 2.0..6.0) / 4000.0, 0.8..);
    }
}

#[test]
fn prefetches_yield_to_queries_of_any_client() {
    let separate = [Load::new(Demand, 4000.0), Load::new(Prefetch, 10_000.0)];
    let history = simulate_limit(&separate, limit_links(6000.0));
    assert_within!(history.measure_goodput(Demand, 2.0..6.0) / 4000.0, 0.97..);
    let combined = Load { rates: [0.0, 8000.0, 8000.0], ..separate[0] };
    let history = simulate_limit(&[combined], limit_links(2000.0));
    assert_within!(history.measure_goodput(Demand, 2.0..6.0) / 2000.0, 0.95..);
}

#[test]
fn prefetches_that_wait_for_spare_capacity_do_not_unbalance_queries() {
    let [alone, beside_prefetches] = [0.0, 500.0].map(|prefetch_rate| {
        let loads = [Load { rates: [0.0, 900.0, prefetch_rate], ..Load::new(Demand, 0.0) }; 10];
        let history =
            simulate(&loads, 2, 5.0, |_, _| Conditions { reads_per_second: 5000.0, ..HEALTHY });
        history.measure_latency(0.5, |it| it.read.options.priority == Demand)
    });
    assert_within!(beside_prefetches / alone, ..1.4);
}

#[test]
fn clients_share_a_link() {
    let history = simulate_limit(
        &[20_000.0, 4000.0, 4000.0, 4000.0].map(|rate| Load::new(Demand, rate)),
        limit_links(6000.0),
    );
    for client in 0..4 {
        let outcomes =
            history.outcomes.iter().filter(|it| it.client == client && it.result.is_ok());
        let success_count = outcomes.filter(|it| (3.0..6.0).contains(&it.end_seconds)).count();
        assert_within!(success_count as f64 / 18_000.0, 0.125..0.5);
    }
}

#[test]
fn saturated_processor_does_useful_work_with_a_long_or_a_short_queue() {
    for queue_limit in [8, 8192] {
        let limited = Conditions { reads_per_second: 3000.0, queue_limit, ..HEALTHY };
        let history = simulate_limit(&create_fleet(2000.0, 4, 18_000.0), limited);
        assert_within!(history.measure_goodput(Commit, 2.0..6.0) / 2000.0, 0.97..);
        assert_within!(history.measure_goodput(Demand, 2.0..6.0) / 4000.0, 0.85..);
        let attempts =
            history.attempts.iter().filter(|it| (2.0..5.0).contains(&it.1.start_seconds));
        assert_within!(attempts.count() as f64 / 18_000.0, ..2.0);
    }
}

#[test]
fn excess_load_is_refused_at_once() {
    let history = simulate_limit(&[Load::new(Demand, 12_000.0)], limit_links(4000.0));
    assert_within!(history.measure_latency(0.95, |it| it.result.is_err()), ..0.001);
}

#[test]
fn goodput_holds_for_a_caller_without_admission() {
    let load = Load { has_admission: false, ..Load::new(Demand, 12_000.0) };
    let history = simulate_limit(&[load], limit_links(4000.0));
    assert_within!(history.measure_goodput(Demand, 3.0..6.0) / 4000.0, 0.9..);
}

#[test]
fn expired_requests_keep_their_slots() {
    let timeout = std::time::Duration::from_millis(20);
    let expiring = Load { timeout, ..Load::new(Demand, 18_000.0) };
    let history = simulate_limit(&[Load::new(Commit, 2000.0), expiring], limit_links(6000.0));
    assert_within!(history.measure_goodput(Commit, 2.0..6.0) / 2000.0, 0.97..);
}

#[test]
fn fleet_that_starts_into_overload_leaves_the_link_to_commits() {
    for replica_count in [32, 40, 48, 56] {
        let history = simulate(&create_fleet(1000.0, replica_count, 40_000.0), 2, 10.0, |_, _| {
            limit_links(4000.0)
        });
        assert_within!(history.measure_goodput(Commit, 2.0..10.0) / 1000.0, 0.95..);
        assert_within!(history.measure_goodput(Demand, 2.0..10.0) / 3000.0, 0.9..);
    }
}

#[test]
fn slow_or_distant_servers_are_not_taken_for_a_queue() {
    for (delay_seconds, jitter_seconds) in
        [(0.04, 0.0), (0.1, 0.0), (0.22, 0.0), (0.02, 0.08), (0.05, 0.2), (0.2, 0.05)]
    {
        for (start_seconds, rate) in [(0.0, 5000.0), (1.0, 5000.0), (1.0, 1000.0), (1.0, 200.0)] {
            let slow = Conditions { delay_seconds, jitter_seconds, ..HEALTHY };
            let history = simulate(&[Load::new(Demand, rate)], 2, 5.0, |_, time| {
                if time >= start_seconds { slow.clone() } else { HEALTHY }
            });
            assert_eq!(history.count_failures(0.0), 0, "delay_seconds={delay_seconds} rate={rate}");
            let latency = history.measure_latency(0.99, |it| it.read.start_seconds > 4.0);
            assert_within!(latency - delay_seconds - jitter_seconds, ..0.01);
        }
    }
}

/// Returns the failures of a client with `rate` requests a second, over several sudden delays with jitter.
fn count_failures_under_jitter(seed: u64, rate: f64) -> usize {
    set_seed(seed);
    let count_failures = |(delay_seconds, jitter_seconds)| {
        let slow = Conditions { delay_seconds, jitter_seconds, ..HEALTHY };
        let get_conditions = |_, time| if time >= 1.0 { slow.clone() } else { HEALTHY };
        simulate(&[Load::new(Demand, rate)], 2, 5.0, get_conditions).count_failures(0.0)
    };
    [(0.02, 0.08), (0.05, 0.2), (0.2, 0.05)].map(count_failures).iter().sum()
}

#[test]
fn jitter_is_not_taken_for_a_queue_with_other_seeds() {
    for seed in 1..=24 {
        assert_eq!(count_failures_under_jitter(seed, 200.0), 0, "seed={seed}");
    }
    let failing_seeds = (1..=24).filter(|&seed| count_failures_under_jitter(seed, 50.0) > 0);
    assert_within!(failing_seeds.count(), ..=2);
}

#[test]
fn jitter_never_fails_a_light_client() {
    for seed in (1..=200).chain([668, 926, 1144]) {
        assert_eq!(count_failures_under_jitter(seed, 50.0), 0, "a light client's requests failed");
    }
}

/// A known issue: see `journal/bugs/clients/light-client-under-jitter.md`.
#[test]
#[should_panic(expected = "a light client's requests failed")]
fn jitter_never_fails_a_light_client_with_other_seeds() {
    assert_eq!(count_failures_under_jitter(5311, 50.0), 0, "a light client's requests failed");
}

#[test]
fn fleet_of_light_clients_yields_a_link_to_commits() {
    let history = simulate(&create_fleet(1000.0, 100, 5000.0), 2, 8.0, |_, time| {
        if time < 1.0 { HEALTHY } else { limit_links(3000.0) }
    });
    assert_within!(history.measure_goodput(Commit, 2.0..8.0) / 1000.0, 0.95..);
}

/// A known issue: see `journal/bugs/clients/light-client-under-jitter.md`.
#[test]
#[should_panic(expected = "it.client == 0")]
fn commits_keep_their_latency_on_a_full_link_with_other_seeds() {
    for seed in 7..=100 {
        set_seed(seed);
        queries_of_other_clients_yield_a_link_to_commits();
    }
}

#[test]
fn other_fleets_of_light_clients_yield_a_link_to_commits() {
    for (replica_count, capacity) in [(70, 3000.0), (100, 2000.0), (200, 3000.0)] {
        let history = simulate(&create_fleet(1000.0, replica_count, 5000.0), 2, 8.0, |_, time| {
            if time < 1.0 { HEALTHY } else { limit_links(capacity) }
        });
        assert_within!(history.measure_goodput(Commit, 4.0..8.0) / 1000.0, 0.95..);
    }
}

#[test]
fn reordering_of_many_replies_is_not_taken_for_a_step() {
    set_seed(34);
    replies_with_a_heavy_tail_do_not_hide_a_queue();
    set_seed(37);
    throttled_processor_serves_commits_first();
}

#[test]
fn prefetches_do_not_unbalance_queries_with_other_seeds() {
    for seed in 2..=8 {
        set_seed(seed);
        prefetches_that_wait_for_spare_capacity_do_not_unbalance_queries();
    }
}

#[test]
fn retries_are_bounded_when_every_server_fails() {
    for (error, max_ratio) in
        [(Error::Corrupt("block".into()), 2.2), (Error::Overloaded { retry_after_ms: 20 }, 1.2)]
    {
        let conditions = Conditions { reply: Err(error), ..HEALTHY };
        let history = simulate(&[Load::new(Demand, 5000.0)], 2, 2.0, |_, _| conditions.clone());
        assert!(history.outcomes.iter().all(|it| it.result == conditions.reply));
        assert_within!(history.attempts.len() as f64 / history.outcomes.len() as f64, ..max_ratio);
    }
}

/// A CPU quota runs a process briefly in each period, so its replies come in late bursts.
#[test]
fn throttled_processor_serves_commits_first() {
    for (period_seconds, commit_rate) in
        [(0.1, 3000.0), (0.1, 8000.0), (0.2, 3000.0), (0.2, 8000.0)]
    {
        let history =
            simulate(&create_fleet(commit_rate, 4, 8000.0), 2, 8.0, |server, time| Conditions {
                reads_per_second: 20_000.0,
                is_paused: time > 1.0
                    && (time / period_seconds + 0.3 * server as f64).fract() >= 0.1,
                ..HEALTHY
            });
        let commit_goodput = history.measure_goodput(Commit, 3.0..8.0);
        assert_within!(commit_goodput / commit_rate.min(4000.0), 0.8..);
        assert_within!(
            (commit_goodput + history.measure_goodput(Demand, 3.0..8.0)) / 4000.0,
            0.75..
        );
    }
}

#[test]
fn servers_that_became_slow_gradually_get_the_full_rate_and_are_protected_afterwards() {
    let history = simulate(&create_fleet(2000.0, 2, 10_000.0), 2, 9.0, |_, time| match time {
        ..5.0 => Conditions { delay_seconds: (time - 0.5).clamp(0.0, 0.2), ..HEALTHY },
        5.0..6.0 => HEALTHY,
        _ => limit_links(6000.0),
    });
    assert_within!(history.measure_goodput(Demand, 4.0..5.0) / 10_000.0, 0.97..);
    assert_within!(
        history.measure_latency(0.9, |it| it.client == 0 && it.end_seconds > 7.0),
        ..0.1
    );
}

#[test]
fn slow_server_takes_the_excess_load_only_if_it_answers_in_time() {
    for (delay_seconds, expected_rate, max_share) in [(0.15, 8000.0, 1.0), (2.0, 4000.0, 0.01)] {
        let history = simulate(&[Load::new(Demand, 8000.0)], 2, 8.0, |server, _| match server {
            0 => Conditions { delay_seconds, ..HEALTHY },
            _ => Conditions { link_replies_per_second: 4000.0, ..HEALTHY },
        });
        assert_within!(history.measure_goodput(Demand, 3.0..8.0) / expected_rate, 0.95..);
        assert_within!(history.measure_share(0, 3.0..8.0), ..max_share);
    }
}

#[test]
fn link_to_distant_servers_carries_commits_first() {
    for (delay_seconds, replica_count) in [(0.02, 1), (0.02, 8), (0.1, 1), (0.1, 8)] {
        let history =
            simulate(&create_fleet(1000.0, replica_count, 12_000.0), 2, 10.0, |_, time| {
                Conditions {
                    delay_seconds,
                    ..if time < 1.0 { HEALTHY } else { limit_links(6000.0) }
                }
            });
        assert_within!(history.measure_goodput(Commit, 3.0..10.0) / 1000.0, 0.95..);
        assert_within!(history.measure_goodput(Demand, 3.0..10.0) / 5000.0, 0.7..);
    }
}

#[test]
fn replies_with_a_heavy_tail_do_not_hide_a_queue() {
    for replica_count in [1, 4, 6, 8] {
        let history =
            simulate(&create_fleet(2000.0, replica_count, 12_000.0), 2, 8.0, |_, time| {
                Conditions {
                    delay_seconds: 0.1
                        * f64::from(((time * 5000.0).round() as u64).is_multiple_of(20)),
                    ..limit_links(6000.0)
                }
            });
        assert_within!(history.measure_goodput(Commit, 2.0..8.0) / 2000.0, 0.8..);
        assert_within!(history.measure_goodput(Demand, 2.0..8.0) / 4000.0, 0.8..);
        assert_within!(
            history.measure_latency(0.9, |it| it.client == 0 && it.end_seconds > 2.0),
            ..0.15
        );
    }
}
