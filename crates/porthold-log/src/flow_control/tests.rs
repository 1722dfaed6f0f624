//! A leader and a follower with three subscribers, in virtual time.

use porthold_core::Lsn;
use tokio::time::sleep;

use super::*;

const STEP: Duration = Duration::from_millis(50);
const OFFERED_RATE: f64 = 1_000_000.0;
const LEADER_ID: u64 = 1;
const FOLLOWER_ID: u64 = 2;

/// What limits one subscriber, in bytes a second.
#[derive(Clone, Copy)]
enum Bottleneck {
    None,
    Network(f64),
    Replay(f64),
    /// It neither receives nor reports.
    Frozen,
}

struct Conditions {
    bottlenecks: [Bottleneck; 3],
    /// Whether the follower's link delays its heartbeat responses.
    has_queue: bool,
}

const HEALTHY: Conditions = Conditions { bottlenecks: [Bottleneck::None; 3], has_queue: false };

/// Returns the log's rate and the third subscriber's highest lag in bytes, for each of `phases`.
async fn run_phases(phases: &[(u64, Conditions)]) -> Vec<(f64, u64)> {
    let leader = FlowControl::default();
    let follower = FlowControl::default();
    let subscribers = [(); 3].map(|()| follower.subscribers.add_subscriber(Lsn(0), 1.0));
    let mut received_lsns = [0; 3];
    let mut end_lsn = 0;
    let mut results = Vec::new();
    for (seconds, Conditions { bottlenecks, has_queue }) in phases {
        let started_at = Instant::now();
        let start_lsn = end_lsn;
        let mut max_lag_bytes = 0;
        while started_at.elapsed().as_secs() < *seconds {
            let rate = leader.compute_max_rate().unwrap_or(f64::MAX).min(OFFERED_RATE);
            end_lsn += (rate * STEP.as_secs_f64()) as u64;
            for (index, bottleneck) in bottlenecks.iter().enumerate() {
                let (rate, is_waiting) = match *bottleneck {
                    Bottleneck::None => (100.0 * OFFERED_RATE, true),
                    Bottleneck::Network(rate) => (rate, true),
                    Bottleneck::Replay(rate) => (rate, false),
                    Bottleneck::Frozen => continue,
                };
                let lsn = &mut received_lsns[index];
                *lsn = end_lsn.min(*lsn + (rate * STEP.as_secs_f64()) as u64);
                subscribers[index].record_report(Lsn(*lsn), is_waiting, Lsn(end_lsn));
            }
            max_lag_bytes = max_lag_bytes.max(end_lsn - received_lsns[2]);
            let round_trip = if *has_queue { STEP } else { Duration::from_millis(1) };
            exchange_heartbeat(&leader, &follower, round_trip).await;
            sleep(STEP - round_trip).await;
        }
        results.push(((end_lsn - start_lsn) as f64 / *seconds as f64, max_lag_bytes));
    }
    results
}

async fn exchange_heartbeat(leader: &FlowControl, follower: &FlowControl, round_trip: Duration) {
    let create_message = |kind: MessageType, from, to| RaftMessage {
        kind: kind as i32,
        from,
        to,
        ..RaftMessage::default()
    };
    let mut heartbeat = create_message(MessageType::MsgHeartbeat, LEADER_ID, FOLLOWER_ID);
    leader.annotate_message(&mut heartbeat);
    follower.record_message(&heartbeat);
    let mut response = create_message(MessageType::MsgHeartbeatResponse, FOLLOWER_ID, LEADER_ID);
    follower.annotate_message(&mut response);
    sleep(round_trip).await;
    leader.record_message(&response);
}

#[tokio::test(start_paused = true)]
async fn log_follows_the_rate_of_a_full_link_and_recovers_within_two_seconds() {
    const CAPPED: Conditions =
        Conditions { bottlenecks: [Bottleneck::Network(300_000.0); 3], has_queue: true };
    let phases = [(1, HEALTHY), (10, CAPPED), (20, CAPPED), (2, HEALTHY), (1, HEALTHY)];
    let results = run_phases(&phases).await;
    let (rate, max_lag_bytes) = results[2];
    assert!((270_000.0..310_000.0).contains(&rate), "rate={rate}");
    assert!(max_lag_bytes < 2 * 300_000, "max_lag_bytes={max_lag_bytes}");
    assert_eq!(results[4].0, OFFERED_RATE);
}

#[tokio::test(start_paused = true)]
async fn subscribers_that_are_slow_by_themselves_never_limit_the_log() {
    let [network, replay] = [Bottleneck::Network(1000.0), Bottleneck::Replay(1000.0)];
    for (bottlenecks, has_queue) in [
        ([network, Bottleneck::None, Bottleneck::None], true),
        ([Bottleneck::Frozen, Bottleneck::None, Bottleneck::None], true),
        ([network, replay, replay], true),
        ([network; 3], false),
    ] {
        let results =
            run_phases(&[(1, HEALTHY), (20, Conditions { bottlenecks, has_queue })]).await;
        assert_eq!(results[1].0, OFFERED_RATE);
    }
}

#[tokio::test(start_paused = true)]
async fn one_starving_subscriber_counts_only_shortly_after_two_have_starved() {
    let create_conditions = |starving_count| Conditions {
        bottlenecks: std::array::from_fn(|index| {
            if index < starving_count { Bottleneck::Network(100_000.0) } else { Bottleneck::None }
        }),
        has_queue: true,
    };
    let [two, one, still_one, last] = [2, 1, 1, 1].map(create_conditions);
    let results =
        run_phases(&[(1, HEALTHY), (2, two), (14, one), (40, still_one), (1, last)]).await;
    assert!(results[2].0 < 200_000.0, "results={results:?}");
    assert_eq!(results[4].0, OFFERED_RATE);
}

#[tokio::test(start_paused = true)]
async fn subscribers_that_freeze_while_they_starve_stop_limiting_the_log() {
    let capped = Conditions { bottlenecks: [Bottleneck::Network(1000.0); 3], has_queue: true };
    let frozen = || Conditions { bottlenecks: [Bottleneck::Frozen; 3], has_queue: false };
    let results = run_phases(&[(1, HEALTHY), (5, capped), (2, frozen()), (1, frozen())]).await;
    assert!(results[1].0 < OFFERED_RATE / 2.0);
    assert_eq!(results[3].0, OFFERED_RATE);
}

#[tokio::test(start_paused = true)]
async fn append_waits_for_its_own_length_and_at_most_until_the_limit_ends() {
    let leader = FlowControl::default();
    let measure_wait_ms = async |length| {
        let started_at = Instant::now();
        leader.state.lock().delays.insert(FOLLOWER_ID, LinkDelay::new(STEP, started_at));
        leader.state.lock().limits.insert(Link::Leader, RateLimit::new(1e6, started_at));
        leader.wait_for_capacity(length).await;
        started_at.elapsed().as_millis()
    };
    assert_eq!(measure_wait_ms(1).await, 0);
    assert!((9..=11).contains(&measure_wait_ms(10_000).await));
    assert!((2500..3000).contains(&measure_wait_ms(1 << 30).await));
    assert!(measure_wait_ms(1000).await <= 1);
}

#[tokio::test(start_paused = true)]
async fn large_append_waits_until_the_link_has_no_queue() {
    let leader = FlowControl::default();
    leader.record_response(FOLLOWER_ID, Duration::ZERO, None);
    leader.wait_for_capacity(1).await;
    let started_at = Instant::now();
    let answer_heartbeats = async {
        while started_at.elapsed().as_secs() < 4 {
            sleep(STEP).await;
            leader.record_response(FOLLOWER_ID, STEP, Some(100_000.0));
        }
        leader.record_response(FOLLOWER_ID, Duration::ZERO, None);
    };
    let measure_wait = async |length| {
        sleep(Duration::from_secs(2)).await;
        leader.wait_for_capacity(length).await;
        started_at.elapsed().as_secs()
    };
    let ((), small, large) =
        tokio::join!(answer_heartbeats, measure_wait(90_000), measure_wait(110_000));
    assert_eq!([small, large], [2, 4]);
}
