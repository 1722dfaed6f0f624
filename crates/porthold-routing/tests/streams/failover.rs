//! When a call is hedged, retried and given up.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::time::Duration;

use futures::future::join_all;
use porthold_core::{Error, Lsn, Result};
use porthold_routing::{EndpointSet, Failover};
use tokio::time::{Instant, sleep, timeout};

use crate::model::{MILLISECOND, Resource, SECOND};

const HEDGE_DELAY: Duration = Duration::from_millis(50);
const TOO_OLD: Error = Error::TooOld { lsn: Lsn(1), horizon: Lsn(2) };

fn create_failover(seed: u64) -> Failover {
    Failover::new(EndpointSet::new(["a", "b", "c"], seed), 2)
}

/// Runs clients that call in a loop for 20 s, each first on the server that answered it last.
/// Returns the number of answered calls.
async fn count_answers(client_count: u64, service_ms: [u32; 3]) -> u32 {
    let (servers, answer_count) = (<[Resource; 3]>::default(), Cell::new(0));
    let serve_call = async |index: usize| {
        servers[index].occupy_for(service_ms[index] * MILLISECOND).await;
        Ok(index)
    };
    let run_client = async |seed| {
        let (failover, mut index) = (create_failover(seed), None);
        loop {
            index = failover.race_endpoints(index, HEDGE_DELAY, &serve_call).await.ok();
            answer_count.set(answer_count.get() + 1);
        }
    };
    timeout(20 * SECOND, join_all((0..client_count).map(&run_client))).await.unwrap_err();
    println!("answer_count={}", answer_count.get());
    answer_count.get()
}

/// Makes one call, for at most 10 s. `get_reply` takes a server's index and the milliseconds since
/// the start, and returns `None` for silence. Also returns those two values for each attempt.
async fn run_call(
    get_reply: impl Fn(usize, u128) -> Option<Result<()>>,
) -> (Option<Result<()>>, Vec<(usize, u128)>) {
    let (failover, started_at, attempts) =
        (create_failover(0), Instant::now(), RefCell::new(Vec::new()));
    let attempt = async |index| {
        let time_ms = started_at.elapsed().as_millis();
        attempts.borrow_mut().push((index, time_ms));
        sleep(MILLISECOND).await;
        let Some(reply) = get_reply(index, time_ms) else { return pending().await };
        reply
    };
    let result = timeout(10 * SECOND, failover.race_endpoints(None, HEDGE_DELAY, &attempt)).await;
    (result.ok(), attempts.take())
}

/// Invariant 14: every call queues for four times the hedge delay. The capacity is 6,000 calls.
#[tokio::test(start_paused = true)]
async fn hedges_leave_85_percent_of_the_capacity_of_full_servers() {
    assert!(count_answers(60, [10; 3]).await > 5100);
}

#[tokio::test(start_paused = true)]
async fn slow_server_costs_only_its_share() {
    assert!(count_answers(9, [1000, 10, 10]).await > 3900);
}

#[tokio::test(start_paused = true)]
async fn starts_on_the_open_connection() {
    let failover = create_failover(0);
    assert_eq!(failover.race_endpoints(Some(2), HEDGE_DELAY, async |index| Ok(index)).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn hedges_after_silence_and_moves_at_once_after_a_failure() {
    let outcome = run_call(|index, _| (index == 2).then_some(Ok(()))).await;
    assert_eq!(outcome, (Some(Ok(())), vec![(0, 0), (1, 50), (2, 200)]));
    let refusal = Err(Error::Unavailable("refused".into()));
    let outcome =
        run_call(|index, _| Some(if index == 2 { Ok(()) } else { refusal.clone() })).await;
    assert_eq!(outcome, (Some(Ok(())), vec![(0, 0), (1, 1), (2, 2)]));
}

#[tokio::test(start_paused = true)]
async fn replaces_attempts_that_are_never_answered() {
    let (result, attempts) = run_call(|_, time_ms| (time_ms > 1000).then_some(Ok(()))).await;
    assert_eq!((result, attempts.len()), (Some(Ok(())), 4));
}

/// Invariant 14.
#[tokio::test(start_paused = true)]
async fn asks_each_refusing_server_about_five_times_a_second() {
    let refusal = Err(Error::Overloaded { retry_after_ms: 0 });
    let (result, attempts) =
        run_call(|_, time_ms| Some(if time_ms > 8000 { Ok(()) } else { refusal.clone() })).await;
    assert!(result == Some(Ok(())) && attempts.len() < 3 * 8 * 6, "{attempts:?}");
}

#[tokio::test(start_paused = true)]
async fn ends_on_a_final_error_or_the_rejection_of_a_quorum() {
    let [rejected, diverged, refused, too_old] = [
        Error::Invalid("rejected".into()),
        Error::Diverged("lost".into()),
        Error::Unavailable("refused".into()),
        TOO_OLD,
    ]
    .map(|error| Some(Err(error)));
    let (served, silent) = (Some(Ok(())), None);
    for (replies, expected) in [
        ([&rejected, &silent, &served], &served),
        ([&rejected, &refused, &refused], &silent),
        ([&rejected, &silent, &rejected], &rejected),
        ([&diverged, &served, &served], &diverged),
        ([&too_old, &refused, &served], &served),
        ([&too_old, &silent, &refused], &too_old),
    ] {
        assert_eq!(&run_call(|index, _| replies[index].clone()).await.0, expected, "{replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_transfer_moves_and_its_timeout_grows_until_a_chunk_arrives() {
    let (failover, mut timeouts) = (create_failover(0), Vec::new());
    let read_chunk = async || {
        sleep(20 * SECOND).await;
        Ok(())
    };
    for _ in 0..3 {
        let started_at = Instant::now();
        let result = failover.receive_chunk(0, read_chunk()).await;
        timeouts.extend(result.is_err().then(|| started_at.elapsed().as_secs()));
        // By the time of the success, the last failure is forgotten.
        let expected = if result.is_ok() { [0, 1, 2] } else { [1, 2, 0] };
        assert_eq!(failover.lock_endpoints().rank_endpoints(Instant::now()), expected);
    }
    assert_eq!(timeouts, [3, 9]);
}
