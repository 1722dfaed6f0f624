//! Commits that wait before the sequencer, for the write lock or for the log.

use std::time::Duration;

use bytes::Bytes;
use porthold_compute::{CommitOrder, LockSession, Operation, RecordCursor};
use porthold_core::{Deadline, Error, LOCK_RESERVATION_TIMEOUT, PAGE_SIZE, PageId};

use crate::fixture::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(1);

fn try_acquire(session: &mut LockSession) -> bool {
    session.try_acquire(&mut RecordCursor::default()).unwrap().is_some()
}

fn hold_lock(primary: &Node) -> LockSession {
    let mut session = primary.open_lock_session().unwrap();
    assert!(try_acquire(&mut session));
    session
}

/// Returns writes of `mebibytes`, which share one buffer.
fn create_page_writes(mebibytes: u64) -> Vec<Operation> {
    let bytes = Bytes::from(vec![1; PAGE_SIZE]);
    let create = |page| Operation::Write { page: PageId(page), offset: 0, bytes: bytes.clone() };
    (100..100 + 128 * mebibytes).map(create).collect()
}

#[tokio::test(start_paused = true)]
async fn a_hold_delays_no_resend_and_a_commit_that_times_out_behind_it_never_runs() {
    let primary = Cluster::new().start_primary().await;
    let lsn = primary.run_commit("old", &[create_add(1, 1)]).await.unwrap();
    let holder = hold_lock(&primary);
    assert_eq!(primary.run_commit("old", &[create_add(1, 1)]).await, Ok(lsn));
    let result = primary.run_commit("new", &[create_add(1, 10)]).await;
    assert!(
        matches!(&result, Err(Error::Timeout { waiting_on, .. }) if waiting_on == "write-lock"),
        "{result:?}"
    );
    drop(holder);
    run_until_idle().await;
    assert_eq!((primary.read_latest(1).await, primary.get_metric("overlay_pages")), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn bounds_the_bytes_of_waiting_commits_and_frees_those_whose_caller_has_left() {
    let primary = Cluster::new().start_primary().await;
    let lsn = primary.run_commit("old", &[create_write(1, 1)]).await.unwrap();
    let (_holder, writes) = (hold_lock(&primary), create_page_writes(64));
    let mut commits = Vec::new();
    for index in 0..3 {
        commits.push(primary.spawn_commit(&index.to_string(), &writes).await);
    }
    assert_error!(primary.run_commit("a", &[create_write(1, 1)]).await, Error::Overloaded { .. });
    assert_eq!(primary.run_commit("old", &[create_write(1, 1)]).await, Ok(lsn));
    let payment = create_transaction("payment", &[create_write(1, 1)]);
    let result = primary.commit(payment, Deadline::now() + SHORT_TIMEOUT).await;
    assert_error!(result, Error::Timeout { .. });
    commits[1].abort();
    run_until_idle().await;
    assert_error!(primary.run_commit("a", &[create_write(1, 1)]).await, Error::Timeout { .. });
}

#[tokio::test(start_paused = true)]
async fn large_commits_and_waiters_for_the_lock_alternate() {
    let primary = Cluster::new().start_primary().await;
    primary.log.gates().append.replies.set_delay(Duration::from_millis(10));
    let writes = create_page_writes(5);
    let first = primary.spawn_commit("first", &writes).await;
    let [mut waiter, mut next_waiter] = [(); 2].map(|()| primary.open_lock_session().unwrap());
    assert!(!try_acquire(&mut waiter) && !try_acquire(&mut next_waiter));
    let second = primary.spawn_commit("second", &writes).await;
    first.await.unwrap().unwrap();
    run_until_idle().await;
    assert!(try_acquire(&mut waiter));
    waiter.release();
    assert!(!try_acquire(&mut next_waiter));
    second.await.unwrap().unwrap();
    assert!(try_acquire(&mut next_waiter));
}

#[tokio::test(start_paused = true)]
async fn a_waiter_that_has_left_silently_delays_commits_only_until_its_offer_expires() {
    let primary = Cluster::new().start_primary().await;
    let (holder, mut absent) = (hold_lock(&primary), primary.open_lock_session().unwrap());
    assert!(!try_acquire(&mut absent));
    drop(holder);
    let started_at = Deadline::now();
    primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();
    assert!(started_at.elapsed() <= 2 * LOCK_RESERVATION_TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn a_short_timeout_overtakes_a_long_one_unless_it_is_ordered_after_it() {
    let primary = Cluster::new().start_primary().await;
    primary.log.gates().append.replies.set_delay(Duration::from_millis(10));
    let _in_flight = primary.spawn_commit("large", &create_page_writes(1)).await;
    let (mut order, short_deadline) = (CommitOrder::default(), Deadline::now() + SHORT_TIMEOUT);
    let create = |id, value| create_transaction(id, &[create_write(1, value)]);
    let (long, ordered, independent) = tokio::join!(
        primary.commit_after(&mut order, create("long", 1), create_deadline()),
        primary.commit_after(&mut order, create("ordered", 2), short_deadline),
        primary.commit(create("independent", 3), short_deadline),
    );
    assert!([independent, long, ordered].map(Result::unwrap).is_sorted());
    assert_eq!(primary.read_latest(1).await, 2);
}
