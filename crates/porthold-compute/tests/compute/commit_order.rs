//! Ordered commits and chains.

use porthold_compute::CommitOrder;
use porthold_core::{Deadline, Error, PageId};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn keeps_the_order_past_failed_and_dropped_commits_while_fetches_overlap() {
    let primary = Cluster::new().start_primary().await;
    primary.pages.gates().replies.hold_if(|request| request.page == PageId(1));
    let mut order = CommitOrder::default();
    let mut enqueue = |id, operations: &[_], deadline| {
        primary.commit_after(&mut order, create_transaction(id, operations), deadline)
    };
    let first =
        tokio::spawn(enqueue("a", &[create_add(1, 1), create_add(2, 1)], create_deadline()));
    let invalid = enqueue("b", &[], create_deadline());
    for _ in 0..100_000 {
        drop(enqueue("c", &[create_write(2, 8)], create_deadline()));
    }
    let expiring = enqueue("d", &[create_write(2, 9)], Deadline::now() + TIMEOUT / 10);
    let last =
        tokio::spawn(enqueue("e", &[create_add(3, 1), create_write(2, 5)], create_deadline()));

    assert_error!(invalid.await, Error::Invalid(_));
    assert_error!(expiring.await, Error::Timeout { .. });
    assert_eq!(primary.pages.gates().requests.get_count(), 3);
    assert!(!last.is_finished());
    primary.pages.gates().replies.open();
    assert!(first.await.unwrap().unwrap() < last.await.unwrap().unwrap());
    assert_eq!(primary.read_latest(2).await, 5);
}

#[tokio::test(start_paused = true)]
async fn chain_submits_without_the_log_and_waits_for_capacity() {
    let primary =
        Cluster::new().start_primary_with(|config| config.max_bytes_in_flight = 500).await;
    primary.log.gates().append.requests.set_delay(TIMEOUT / 1000);
    let (mut chain, started_at) = (primary.begin_chain().unwrap(), Deadline::now());
    let mut pending = Vec::new();
    for index in 0..100 {
        let transaction = create_transaction(&index.to_string(), &[create_write(1, index)]);
        pending.push(chain.submit(transaction, create_deadline()).await.unwrap());
        assert!(index > 5 || Deadline::now() == started_at);
        assert!(primary.get_metric("commit_bytes_in_flight") < 600);
    }
    assert!(pending.is_sorted_by_key(|commit| commit.get_lsn().unwrap()));
    pending.pop().unwrap().wait().await.unwrap();
    assert_eq!(primary.read_visible(1).await, 99);
}

#[tokio::test(start_paused = true)]
async fn chain_ends_at_a_conflict() {
    let primary = Cluster::new().start_primary().await;
    let mut chain = primary.begin_chain().unwrap();
    let mut submit = async |id, operation| {
        chain.submit(create_transaction(id, &[operation]), create_deadline()).await
    };
    let first = submit("a", create_write(1, 1)).await.unwrap();
    assert_error!(submit("b", create_check_min(1, 2)).await, Error::Conflict { .. });
    assert_error!(submit("c", create_write(1, 3)).await, Error::Invalid(_));
    first.wait().await.unwrap();
    assert!(!chain.is_open());
    assert_eq!(primary.read_latest(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn chain_does_not_continue_in_a_later_epoch() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let mut chain = primary.begin_chain().unwrap();
    primary.isolate();
    let lost = create_transaction("lost", &[create_write(1, 1)]);
    let lost = chain.submit(lost, create_deadline()).await.unwrap();
    cluster.start_replica().await.promote(create_deadline()).await.unwrap();
    primary.heal();
    assert_error!(lost.wait().await, Error::Unknown(_));
    primary.promote(create_deadline()).await.unwrap();

    assert!(!chain.is_open());
    let dependent = create_transaction("dependent", &[create_write(2, 1)]);
    assert_error!(chain.submit(dependent, create_deadline()).await, Error::ReadOnly { .. });
    assert_eq!((primary.read_latest(1).await, primary.read_latest(2).await), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn resend_in_a_chain_waits_for_the_earlier_commits() {
    let primary = Cluster::new().start_primary().await;
    let resend = create_transaction("resend", &[create_write(1, 1)]);
    let original_lsn = primary.commit(resend.clone(), create_deadline()).await.unwrap();
    primary.log.gates().append.requests.hold_all();
    let mut chain = primary.begin_chain().unwrap();
    let deposit = create_transaction("deposit", &[create_write(2, 25)]);
    drop(chain.submit(deposit, create_deadline()).await.unwrap());
    let pending = chain.submit(resend.clone(), create_deadline()).await.unwrap();
    assert_error!(pending.wait().await, Error::Unknown(_));

    let pending = chain.submit(resend, create_deadline()).await.unwrap();
    assert_eq!(pending.get_lsn(), Some(original_lsn));
    primary.log.gates().append.requests.open();
    assert_eq!(pending.wait().await, Ok(original_lsn));
    assert_eq!(primary.read_visible(2).await, 25);
}
