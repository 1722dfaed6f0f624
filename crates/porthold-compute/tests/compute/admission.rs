//! A log that is slower than the demand (invariant 14).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use porthold_compute::{Compute, Operation, Transaction};
use porthold_core::{Deadline, Error, PageId};
use tokio::time::{interval, sleep};

use crate::fixture::*;

const COMMITS_PER_SECOND: u64 = 1000;
/// The size of each commit's record.
const RECORD_BYTES: u64 = 1063;

/// Makes the log take `commits_per_second` of the primary's commits, one append at a time.
fn limit_log_rate(primary: &Node, commits_per_second: Arc<AtomicU64>) {
    let log = primary.log.clone();
    log.gates().append.requests.hold_all();
    tokio::spawn(async move {
        // What an append leaves of a tick's bytes goes to the next one, unless the log is stalled.
        let mut credit_bytes = 0;
        loop {
            let append = log.gates().append.requests.wait_for_held().await;
            let length = append.message.bytes.len() as u64;
            if commits_per_second.load(Ordering::Relaxed) == 0 {
                credit_bytes = 0;
            }
            while credit_bytes < length {
                sleep(Duration::from_millis(10)).await;
                credit_bytes += commits_per_second.load(Ordering::Relaxed) * RECORD_BYTES / 100;
            }
            credit_bytes -= length;
            append.release();
        }
    });
}

/// Starts commits for `duration`, and returns the percentages that succeed and that are refused.
async fn offer_commits(primary: &Node, duration: Duration, timeout: Duration) -> (usize, usize) {
    let (mut ticks, mut commits) =
        (interval(Duration::from_secs(1) / COMMITS_PER_SECOND as u32), Vec::new());
    for _ in 0..duration.as_millis() as u64 * COMMITS_PER_SECOND / 1000 {
        ticks.tick().await;
        let write = Operation::Write { page: PageId(1), offset: 0, bytes: vec![7; 1004].into() };
        let (compute, transaction) =
            (primary.compute.clone(), Transaction::without_resend(vec![write]));
        commits.push(tokio::spawn(async move {
            compute.commit(transaction, Deadline::now() + timeout).await
        }));
    }
    let results = futures::future::try_join_all(commits).await.unwrap();
    let success_count = results.iter().filter(|result| result.is_ok()).count();
    let refusal_count =
        results.iter().filter(|result| matches!(result, Err(Error::Overloaded { .. }))).count();
    (100 * success_count / results.len(), 100 * refusal_count / results.len())
}

#[tokio::test(start_paused = true)]
async fn slow_log_commits_at_its_capacity_and_recovers_at_once() {
    const TIMEOUT: Duration = Duration::from_secs(1);
    for (capacity_percent, min_successes) in [(90, 85), (50, 45), (10, 8)] {
        let primary = Cluster::new().start_primary().await;
        let rate = Arc::new(AtomicU64::new(2 * COMMITS_PER_SECOND));
        limit_log_rate(&primary, rate.clone());
        assert_eq!(offer_commits(&primary, 2 * TIMEOUT, TIMEOUT).await, (100, 0));
        rate.store(COMMITS_PER_SECOND * capacity_percent / 100, Ordering::Relaxed);
        let (successes, refusals) = offer_commits(&primary, 30 * TIMEOUT, TIMEOUT).await;
        assert!(
            successes >= min_successes && successes + refusals >= 96,
            "capacity={capacity_percent}%: successes={successes}% refusals={refusals}%"
        );
        rate.store(2 * COMMITS_PER_SECOND, Ordering::Relaxed);
        assert_eq!(offer_commits(&primary, 2 * TIMEOUT, TIMEOUT).await, (100, 0));
    }
}

/// The clock advances while the driver yields, so the sequencer has a limited rate in virtual time.
/// A known issue: see `journal/bugs/compute/untagged-overload-collapses.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "UNKNOWN the deadline passed")]
async fn saturated_sequencer_refuses_the_excess_and_recovers_at_once() {
    let primary = Cluster::new().start_primary().await;
    let operations = Vec::from_iter((0..1024).map(|value| create_write(1, value)));
    let run_commit = async |compute: Compute, operations| {
        let start = Deadline::now();
        let deadline = start + Duration::from_secs(1);
        compute.commit(Transaction::without_resend(operations), deadline).await?;
        Ok::<_, Error>(start.elapsed())
    };
    let offer_load = async |commits_per_turn| {
        let mut commits = Vec::new();
        for _ in 0..300 {
            for _ in 0..commits_per_turn {
                commits.push(tokio::spawn(run_commit(primary.compute.clone(), operations.clone())));
            }
            tokio::time::advance(Duration::from_millis(10)).await;
        }
        futures::future::try_join_all(commits).await.unwrap()
    };
    let results = offer_load(50).await;
    let mut latencies = Vec::new();
    for result in &results[results.len() / 2..] {
        match result {
            Ok(latency) => latencies.push(*latency),
            Err(error) => assert!(matches!(error, Error::Overloaded { .. }), "{error}"),
        }
    }
    let (success_count, max_latency) = (latencies.len(), latencies.iter().max().unwrap());
    assert!(success_count >= 300, "success_count={success_count}");
    assert!(*max_latency < Duration::from_millis(250), "max_latency={max_latency:?}");
    assert!(offer_load(1).await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn commits_with_a_long_timeout_leave_room_for_those_with_a_short_one() {
    let primary = Cluster::new().start_primary().await;
    limit_log_rate(&primary, Arc::new(COMMITS_PER_SECOND.into()));
    let duration = Duration::from_secs(20);
    let (_, (successes, refusals)) = tokio::join!(
        offer_commits(&primary, duration, Duration::from_secs(60)),
        offer_commits(&primary, duration, Duration::from_secs(1)),
    );
    assert!(
        successes >= 20 && successes + refusals >= 98,
        "successes={successes}% refusals={refusals}%"
    );
}

#[tokio::test(start_paused = true)]
async fn commits_with_a_short_timeout_are_admitted_after_an_import() {
    let primary = Cluster::new().start_primary().await;
    limit_log_rate(&primary, Arc::new((COMMITS_PER_SECOND / 2).into()));
    let (import_duration, timeout) = (Duration::from_secs(20), Duration::from_secs(1));
    let payments = async {
        sleep(import_duration + timeout).await;
        offer_commits(&primary, timeout / 100, timeout).await
    };
    let import = offer_commits(&primary, import_duration, Duration::from_secs(60));
    let (_, (successes, refusals)) = tokio::join!(import, payments);
    assert!(refusals < 100, "every payment was refused");
    assert_eq!(successes, 100);
}

#[tokio::test(start_paused = true)]
async fn commits_with_a_short_timeout_are_admitted_after_an_import_through_a_chain() {
    let primary = Cluster::new().start_primary().await;
    limit_log_rate(&primary, Arc::new((COMMITS_PER_SECOND / 2).into()));
    let (mut chain, started_at) = (primary.begin_chain().unwrap(), Deadline::now());
    for _ in 0..10 * COMMITS_PER_SECOND {
        let write = Operation::Write { page: PageId(1), offset: 0, bytes: vec![7; 1004].into() };
        let submit = chain.submit(Transaction::without_resend(vec![write]), create_deadline());
        drop(submit.await.unwrap());
    }
    assert!(started_at.elapsed() < Duration::from_secs(21), "{:?}", started_at.elapsed());
    let timeout = Duration::from_secs(1);
    assert_eq!(offer_commits(&primary, timeout / 100, timeout).await, (100, 0));
}

#[tokio::test(start_paused = true)]
async fn overload_of_commits_with_a_short_timeout_leaves_a_share_to_the_others() {
    let primary = Cluster::new().start_primary().await;
    limit_log_rate(&primary, Arc::new((COMMITS_PER_SECOND / 2).into()));
    let duration = Duration::from_secs(30);
    let ((long_successes, _), (short_successes, _)) = tokio::join!(
        offer_commits(&primary, duration, Duration::from_secs(4)),
        offer_commits(&primary, duration, Duration::from_secs(1)),
    );
    assert!(long_successes >= 10 && short_successes >= 25, "{long_successes}% {short_successes}%");
}

#[tokio::test(start_paused = true)]
async fn overload_of_commits_with_a_long_timeout_is_refused_early() {
    let primary = Cluster::new().start_primary().await;
    limit_log_rate(&primary, Arc::new((COMMITS_PER_SECOND / 2).into()));
    let (successes, refusals) =
        offer_commits(&primary, Duration::from_secs(30), Duration::from_secs(4)).await;
    assert!(successes >= 48 && successes + refusals >= 98, "{successes}% {refusals}%");
}

#[tokio::test(start_paused = true)]
async fn import_keeps_its_rate_after_the_latency_of_the_log_has_risen() {
    let primary = Cluster::new().start_primary().await;
    let timeout = Duration::from_secs(60);
    assert_eq!(offer_commits(&primary, Duration::from_secs(1), timeout).await, (100, 0));
    primary.log.gates().append.replies.set_delay(Duration::from_millis(700));
    let (started_at, duration) = (Deadline::now(), Duration::from_secs(20));
    assert_eq!(offer_commits(&primary, duration, timeout).await, (100, 0));
    assert!(started_at.elapsed() < duration + Duration::from_secs(2), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn short_stall_of_the_log_refuses_nothing() {
    let primary = Cluster::new().start_primary().await;
    let rate = Arc::new(AtomicU64::new(10 * COMMITS_PER_SECOND));
    limit_log_rate(&primary, rate.clone());
    let stall = async {
        sleep(Duration::from_secs(1)).await;
        rate.store(0, Ordering::Relaxed);
        sleep(Duration::from_millis(300)).await;
        rate.store(10 * COMMITS_PER_SECOND, Ordering::Relaxed);
    };
    let timeout = Duration::from_secs(1);
    assert_eq!(tokio::join!(offer_commits(&primary, 3 * timeout, timeout), stall).0, (100, 0));
}

#[tokio::test(start_paused = true)]
async fn stall_of_seconds_refuses_nothing_if_every_timeout_is_long() {
    let primary = Cluster::new().start_primary().await;
    let rate = Arc::new(AtomicU64::new(0));
    limit_log_rate(&primary, rate.clone());
    let stall = async {
        sleep(Duration::from_secs(2)).await;
        rate.store(10 * COMMITS_PER_SECOND, Ordering::Relaxed);
    };
    let commits = offer_commits(&primary, Duration::from_secs(4), Duration::from_secs(60));
    assert_eq!(tokio::join!(commits, stall).0, (100, 0));
}

#[tokio::test(start_paused = true)]
async fn refused_commit_fetches_no_page() {
    let primary = Cluster::new().start_primary().await;
    limit_log_rate(&primary, Arc::new((COMMITS_PER_SECOND / 10).into()));
    let timeout = Duration::from_secs(1);
    let probe = async {
        sleep(5 * timeout).await;
        primary.pages.gates().requests.hold_all();
        let add = Operation::Add { page: PageId(2), offset: 0, delta: 1 };
        let (transaction, start) = (Transaction::without_resend(vec![add]), Deadline::now());
        let result = primary.compute.commit(transaction, start + timeout / 2).await;
        assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");
        assert!(start.elapsed() < timeout / 10, "elapsed={:?}", start.elapsed());
    };
    tokio::join!(offer_commits(&primary, 6 * timeout, timeout), probe);
}

#[tokio::test(start_paused = true)]
async fn commits_slow_down_only_while_a_subscriber_lags_and_appends_are_slow() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let (log, delay_ms) = (primary.log.clone(), Arc::new(AtomicU64::new(1)));
    log.gates().append.replies.hold_all();
    let append_delay_ms = delay_ms.clone();
    tokio::spawn(async move {
        loop {
            let append = log.gates().append.replies.wait_for_held().await;
            let delay = Duration::from_millis(append_delay_ms.load(Ordering::Relaxed));
            tokio::spawn(async move {
                sleep(delay).await;
                append.release();
            });
        }
    });
    let timeout = Duration::from_secs(1);
    let phases = [
        (true, 1, 100..=100),
        (true, 40, 100..=100),
        (false, 200, 100..=100),
        (true, 200, 5..=50),
        (true, 1, 95..=100),
    ];
    for (is_behind, append_ms, expected) in phases {
        primary.log.set_subscriber_behind(is_behind);
        delay_ms.store(append_ms, Ordering::Relaxed);
        let (successes, _) = offer_commits(&primary, 5 * timeout, timeout).await;
        assert!(
            expected.contains(&successes),
            "is_behind={is_behind} append_ms={append_ms}: successes={successes}%"
        );
    }
}
