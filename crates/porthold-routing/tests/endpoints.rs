//! The rules of `EndpointSet`, in virtual time.

use std::time::Duration;

use porthold_core::Error;
use porthold_routing::{EndpointSet, Liveness};
use tokio::time::Instant;

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_set() -> (EndpointSet, Instant) {
    (EndpointSet::new(["log-0", "log-1", "log-2"], 0), Instant::now())
}

#[test]
fn ranks_by_failure_then_slowness_then_preference_then_load() {
    let (mut set, now) = create_set();
    set.start_attempt(0);
    assert_eq!(set.rank_endpoints(now), [1, 2, 0]);
    set.set_preference(1, 1);
    assert_eq!(set.rank_endpoints(now), [2, 0, 1]);
    set.record_latency(2, 100 * MILLISECOND, now);
    set.record_latency(1, MILLISECOND, now);
    assert_eq!(set.rank_endpoints(now), [0, 1, 2]);
    set.record_failure(0, &Error::Unavailable("closed".into()), now);
    assert_eq!(set.rank_endpoints(now), [1, 2, 0]);
    assert_eq!(set.choose_endpoint(now, |index| index != 1), Some(2));
    assert_eq!(set.describe_failures().unwrap(), "log-0: LOADING closed");
}

#[test]
fn endpoint_is_slow_only_beside_a_usable_faster_one_and_until_its_latency_expires() {
    let (mut set, now) = create_set();
    set.record_latency(0, 100 * MILLISECOND, now);
    assert!(!set.is_slow(0, now));
    set.record_latency(1, MILLISECOND, now + 4000 * MILLISECOND);
    assert!(set.is_slow(0, now + 4000 * MILLISECOND) && !set.is_slow(0, now + 5000 * MILLISECOND));
    set.record_failure(1, &Error::Unavailable("closed".into()), now + 4000 * MILLISECOND);
    assert!(!set.is_slow(0, now + 4000 * MILLISECOND));
}

#[test]
fn backoff_grows_until_a_success_although_bytes_arrive() {
    let (mut set, now) = create_set();
    for expected_millis in [10, 20, 40, 80, 160, 200, 200] {
        set.record_progress(0, now);
        set.record_failure(0, &Error::Unavailable("closed".into()), now);
        let expected = expected_millis * MILLISECOND;
        assert!((expected / 2..expected * 3 / 2).contains(&set.get_reconnect_delay(0, now)));
    }
    assert_eq!(set.get_silence_timeout(0), 2000 * MILLISECOND);
    set.record_success(0);
    assert_eq!(set.get_reconnect_delay(0, now), Duration::ZERO);
    assert_eq!(set.get_silence_timeout(0), 400 * MILLISECOND);
}

#[test]
fn silence_excludes_idle_time_and_a_pause_of_this_process() {
    let (mut set, mut now) = create_set();
    set.record_progress(0, now);
    let mut run_checks = |count, millis, is_reply_owed| {
        let check_once = |_, _| {
            now += millis * MILLISECOND;
            set.check_silence(0, is_reply_owed, now)
        };
        (0..count).fold(Liveness::Lost, check_once)
    };
    assert_eq!(run_checks(100, 50, false), Liveness::Live);
    assert_eq!(run_checks(1, 10_000, true), Liveness::Live);
    assert_eq!(run_checks(6, 50, true), Liveness::Silent);
    assert_eq!(run_checks(32, 50, true), Liveness::Lost);
}

/// Invariant 14.
#[test]
fn clients_that_fail_together_reconnect_at_different_times() {
    let draw_delay = |seed| EndpointSet::new(["log-0"], seed).draw_backoff(5).as_millis();
    assert!(std::collections::BTreeSet::from_iter((0..100).map(draw_delay)).len() > 50);
}

#[test]
fn distant_endpoint_may_be_silent_for_three_round_trips() {
    let (mut set, now) = create_set();
    set.record_latency(0, 500 * MILLISECOND, now);
    assert_eq!(set.get_silence_timeout(0), 1500 * MILLISECOND);
}
