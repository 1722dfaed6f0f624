//! The dispatcher against two simulated nodes, in virtual time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::task::{Poll, Waker};
use std::time::Duration;

use porthold_core::{Error, Lsn, PageId, Priority, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::dispatcher::{Completion, Counters, Dispatcher};
use super::routing::Router;
use porthold_protocol::page_reads::{Progress, ReadReply, ReadRequest, ReplyMessage};

const STEP: Duration = Duration::from_micros(100);
const REQUEST_COUNT: usize = 20_000;

struct Outcome {
    counters: Counters,
    /// Sorted.
    latencies: Vec<Duration>,
    errors: Vec<Error>,
    attempt_counts: [usize; 2],
}

/// Submits one request at each step. `respond` gets the node and the step, and returns the delay to
/// add to the usual 1 to 5 ms, or the error to reply with.
fn simulate(respond: impl Fn(usize, usize) -> Result<Duration>) -> Outcome {
    simulate_at_distance(false, respond)
}

fn simulate_at_distance(
    is_distant: bool,
    respond: impl Fn(usize, usize) -> Result<Duration>,
) -> Outcome {
    let (mut now, mut random) = (Instant::now(), SmallRng::seed_from_u64(1));
    let router = Router::new(["page-0".into(), "page-1".into()].into_iter(), now);
    let mut dispatcher = Dispatcher::new(router, now);
    (0..2).for_each(|node| dispatcher.handle_progress(node, Some(Progress::default()), now));
    dispatcher.router.nodes.iter_mut().for_each(|node| node.is_distant = is_distant);
    let (mut replies, mut in_flight) = (BTreeMap::new(), Vec::new());
    let (mut latencies, mut errors, mut attempt_counts) = (Vec::new(), Vec::new(), [0; 2]);
    for step in 0.. {
        if step < REQUEST_COUNT {
            let (page, lsn, deadline) = (PageId(step as u64), Lsn(0), now + Duration::from_secs(1));
            let priority = Priority::Demand;
            let request = ReadRequest {
                page,
                need_lsn: lsn,
                low_lsn: lsn,
                high_lsn: lsn,
                offset: 0,
                length: 0,
                priority,
                deadline,
            };
            in_flight.push((dispatcher.submit(request, Completion::Poll(None), now).unwrap(), now));
        } else if in_flight.is_empty() {
            break;
        }
        for (node, outbox) in dispatcher.outboxes.iter_mut().enumerate() {
            for (id, ReadRequest { page, .. }) in outbox.requests.drain(..) {
                attempt_counts[node] += 1;
                let response = respond(node, step);
                let delay =
                    random.random_range(10..=50) * STEP + response.clone().unwrap_or_default();
                let outcome = response.map(|_| ReadReply::default());
                replies.insert((now + delay, node, id), ReplyMessage { id, page, outcome });
            }
        }
        now += STEP;
        while let Some(entry) = replies.first_entry().filter(|entry| entry.key().0 <= now) {
            dispatcher.handle_reply(entry.key().1, entry.remove(), now);
        }
        dispatcher.run_checks(now);
        dispatcher.wakers.clear();
        in_flight.retain(|&(id, submitted_at)| {
            let Poll::Ready(outcome) = dispatcher.poll_outcome(id, Waker::noop()) else {
                return true;
            };
            latencies.push(now - submitted_at);
            errors.extend(outcome.err());
            false
        });
    }
    latencies.sort();
    Outcome { counters: dispatcher.counters, latencies, errors, attempt_counts }
}

/// Delays node 0 by `delay` during the second quarter of the run.
fn simulate_slow_node(delay: Duration) -> Outcome {
    let slow_steps = REQUEST_COUNT / 4..REQUEST_COUNT / 2;
    simulate(|node, step| Ok(delay * u32::from(node == 0 && slow_steps.contains(&step))))
}

#[test]
fn spreads_requests_evenly_and_hedges_almost_none() {
    let outcome = simulate(|_, _| Ok(Duration::ZERO));
    assert!(outcome.attempt_counts[0].abs_diff(outcome.attempt_counts[1]) < REQUEST_COUNT / 50);
    assert!(outcome.counters.hedges < 20, "{:?}", outcome.counters);
}

#[test]
fn hedges_around_a_paused_node() {
    let outcome = simulate_slow_node(Duration::from_secs(60));
    assert_eq!(outcome.errors, []);
    assert!(outcome.latencies[REQUEST_COUNT - 1] < Duration::from_millis(12));
    assert!(outcome.counters.hedges < 100, "{:?}", outcome.counters);
}

#[test]
fn distant_nodes_take_long_even_turns_and_a_paused_one_loses_its_turn() {
    let (last_node, switch_count) = (Cell::new(0), Cell::new(0));
    let outcome = simulate_at_distance(true, |node, _| {
        switch_count.set(switch_count.get() + usize::from(last_node.replace(node) != node));
        Ok(Duration::ZERO)
    });
    assert!(switch_count.get() < REQUEST_COUNT / 50, "switch_count={switch_count:?}");
    assert!(outcome.attempt_counts[0].abs_diff(outcome.attempt_counts[1]) < REQUEST_COUNT / 50);

    let outcome = simulate_at_distance(true, |node, step| {
        Ok(Duration::from_secs(60) * u32::from(node == 0 && step > REQUEST_COUNT / 4))
    });
    assert_eq!(outcome.errors, []);
    assert!(outcome.latencies[REQUEST_COUNT - 1] < Duration::from_millis(12));
}

#[test]
fn avoids_a_slow_node_until_it_recovers() {
    let outcome = simulate_slow_node(Duration::from_millis(10));
    assert!(outcome.latencies[REQUEST_COUNT * 995 / 1000] <= Duration::from_millis(5));
    assert!(outcome.attempt_counts[0] > REQUEST_COUNT / 3, "{:?}", outcome.attempt_counts);
}

#[test]
fn hedges_under_five_percent_when_both_nodes_are_erratic() {
    let outcome = simulate(|_, step| Ok(Duration::from_millis(200) * u32::from(step % 4 == 0)));
    assert!(
        (500..REQUEST_COUNT as u64 / 20).contains(&outcome.counters.hedges),
        "{:?}",
        outcome.counters
    );
}

#[test]
fn hides_the_errors_of_one_node() {
    let outcome = simulate(|node, _| match node {
        0 => Err(Error::Corrupt("block".into())),
        _ => Ok(Duration::ZERO),
    });
    assert_eq!(outcome.errors, []);
}

#[test]
fn bounds_retries_when_both_nodes_fail() {
    let outcome = simulate(|_, _| Err(Error::Corrupt("block".into())));
    assert_eq!(outcome.errors, vec![Error::Corrupt("block".into()); REQUEST_COUNT]);
    let attempt_count: usize = outcome.attempt_counts.iter().sum();
    assert!(attempt_count < REQUEST_COUNT * 22 / 10, "attempt_count={attempt_count}");
}

#[test]
fn returns_overloaded_without_retrying() {
    let outcome = simulate(|_, _| Err(Error::Overloaded { retry_after_ms: 20 }));
    assert_eq!(
        (outcome.errors.len(), outcome.attempt_counts.iter().sum()),
        (REQUEST_COUNT, REQUEST_COUNT)
    );
}
