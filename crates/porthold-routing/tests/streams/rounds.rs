//! Which callers share a round trip.

use std::future::pending;

use futures::FutureExt;
use futures::future::join_all;
use porthold_routing::Rounds;
use tokio::time::{Instant, timeout};

use crate::model::SECOND;

/// Invariant 9.
#[tokio::test]
async fn caller_never_gets_the_reply_to_an_earlier_request() {
    let rounds = Rounds::default();
    let early_replies = [rounds.join_round(1), rounds.join_round(2)];
    let round = rounds.wait_for_round().await;
    let mut late_reply = rounds.join_round(3).boxed();
    assert_eq!(round.requests, [1, 2]);
    round.send_reply("first");
    assert!(join_all(early_replies).await.iter().all(|reply| reply.as_deref() == Some(&"first")));
    assert_eq!((&mut late_reply).now_or_never(), None);
    drop(rounds.wait_for_round().await);
    assert_eq!(late_reply.await, None);
}

/// Invariant 11.
#[tokio::test]
async fn full_round_answers_only_the_requests_that_it_holds() {
    let rounds = Rounds::default();
    let replies = Vec::from_iter((0..200).map(|_| rounds.join_round([0_u8; 1024])));
    let round = rounds.wait_for_round().await;
    assert_eq!(round.requests.len(), 128);
    round.send_reply(());
    assert_eq!(join_all(replies).await.iter().flatten().count(), 128);
}

#[tokio::test(start_paused = true)]
async fn caller_of_a_query_that_never_ends_joins_the_next_round() {
    let (rounds, started_at) = (Rounds::default(), Instant::now());
    let run_queries = async {
        rounds.wait_for_round().await.run_query(pending()).await;
        rounds.wait_for_round().await.run_query(async { "second" }).await;
    };
    let call = async { tokio::join!(rounds.fetch_reply(()), run_queries).0 };
    assert_eq!(*timeout(60 * SECOND, call).await.unwrap(), "second");
    assert_eq!(started_at.elapsed(), 6 * SECOND);
}
