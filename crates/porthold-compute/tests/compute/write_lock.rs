//! The write lock: its order, its limits, and what happens to commits that are not durable.

use porthold_compute::{LockEvent, LockSession, MAX_LOCK_WAITER_COUNT, RecordCursor};
use porthold_core::{
    AfterCommit, Error, HoldStart, LOCK_RESERVATION_TIMEOUT, PAGE_SIZE, PageId, PageWrites,
    PendingChanges,
};

use crate::fixture::*;

fn open_sessions<const N: usize>(node: &Node) -> [LockSession; N] {
    [(); N].map(|()| node.open_lock_session().unwrap())
}

fn try_acquire(session: &mut LockSession) -> Option<HoldStart> {
    session.try_acquire(&mut RecordCursor::default()).unwrap()
}

fn encode_write(page: u64, value: i64) -> Vec<u8> {
    let mut writes = PageWrites::default();
    writes.write_bytes(PageId(page), 0, &value.to_le_bytes());
    writes.as_bytes().into()
}

/// Takes the lock, and returns the value that changes which are not durable give `page`.
fn acquire_and_read_pending(session: &mut LockSession, page: u64) -> Option<i64> {
    let (mut cursor, mut changes) = (RecordCursor::default(), PendingChanges::default());
    let start = session.try_acquire(&mut cursor).unwrap().unwrap();
    changes.add_records(cursor.get_start_lsn(), &cursor.records).unwrap();
    let mut bytes = [0; 8];
    changes.apply_to_slice(start.durable_lsn, PageId(page), 0, &mut bytes)?;
    Some(i64::from_le_bytes(bytes))
}

#[tokio::test(start_paused = true)]
async fn a_failover_keeps_a_prefix_of_dependent_commits_and_settles_each() {
    let cluster = Cluster::new();
    let (primary, replica) = (cluster.start_primary().await, cluster.start_replica().await);
    let mut sessions = open_sessions::<4>(&primary);
    let (mut ids, mut records) = (Vec::new(), Vec::new());
    for (session, value) in sessions.iter_mut().zip(1..=3) {
        assert_eq!(acquire_and_read_pending(session, 7), (value == 3).then_some(2));
        ids.push(session.get_next_commit_id().unwrap());
        records.push(session.submit(&encode_write(7, value), AfterCommit::Release, true).unwrap());
        run_until_idle().await;
        primary.isolate();
    }
    assert_eq!(acquire_and_read_pending(&mut sessions[3], 7), Some(3));
    assert_eq!(primary.read_visible(7).await, 1);

    replica.promote(create_deadline()).await.unwrap();
    let [mut successor] = open_sessions(&replica);
    let lsns = ids.iter().map(|&id| Some(successor.resolve_commit(id).unwrap()?.get_lsn()));
    assert_eq!(Vec::from_iter(lsns), [Some(records[0].get_lsn()), None, None]);
    assert!(try_acquire(&mut successor).unwrap().generation > ids[2].generation);
    primary.heal();
    assert!(!records[1].wait_until_durable().await && !records[2].wait_until_durable().await);

    // The same compute's next epoch does not honor the hold.
    primary.promote(create_deadline()).await.unwrap();
    let result = sessions[3].submit(&encode_write(7, 4), AfterCommit::Release, true);
    assert_error!(result, Error::ReadOnly { .. });
    assert_eq!(primary.read_latest(7).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_was_settled_as_lost_cannot_arrive_later() {
    let primary = Cluster::new().start_primary().await;
    let [mut old, mut new] = open_sessions(&primary);
    try_acquire(&mut old).unwrap();
    assert!(new.resolve_commit(old.get_next_commit_id().unwrap()).unwrap().is_none());
    try_acquire(&mut new).unwrap();
    let result = old.submit(&encode_write(7, 1), AfterCommit::Release, true);
    assert_error!(result, Error::Unavailable(_));
    new.submit(&encode_write(8, 1), AfterCommit::Release, true).unwrap();
    run_until_idle().await;
    assert_eq!((primary.read_latest(7).await, primary.read_latest(8).await), (0, 1));
}

#[tokio::test(start_paused = true)]
async fn never_reports_a_forgotten_commit_as_lost() {
    let primary = Cluster::new().start_primary_with(|it| it.remembered_commit_ids = 2).await;
    let [mut session] = open_sessions(&primary);
    try_acquire(&mut session).unwrap();
    let id = session.get_next_commit_id().unwrap();
    for value in 1..=3 {
        session.submit(&encode_write(7, value), AfterCommit::Keep, true).unwrap();
    }
    assert_error!(session.resolve_commit(id), Error::Expired(_));
}

#[tokio::test(start_paused = true)]
async fn runs_other_commits_only_between_holds() {
    let primary = Cluster::new().start_primary().await;
    let [mut first, mut second] = open_sessions(&primary);
    try_acquire(&mut first).unwrap();
    assert_eq!(try_acquire(&mut second), None);
    let addition = primary.spawn_commit("add", &[create_add(7, 1)]).await;
    assert!(!addition.is_finished());
    let transaction = create_transaction("submit", &[create_add(7, 100)]);
    assert_error!(primary.submit(transaction, create_deadline()).await, Error::Overloaded { .. });

    first.submit(&encode_write(7, 10), AfterCommit::Release, true).unwrap();
    assert_eq!(acquire_and_read_pending(&mut second, 7), Some(11));
    addition.await.unwrap().unwrap();
    let refused = primary.spawn_commit("refused", &[create_add(7, 1)]).await;
    primary.resign(create_deadline()).await;
    assert_error!(refused.await.unwrap(), Error::ReadOnly { .. });
    assert_eq!(primary.read_latest(7).await, 11);
}

#[tokio::test(start_paused = true)]
async fn grants_in_order_and_passes_over_a_waiter_that_does_not_take_its_offer() {
    let primary = Cluster::new().start_primary().await;
    let [mut holder, mut absent, mut second, mut third] = open_sessions(&primary);
    try_acquire(&mut holder).unwrap();
    for session in [&mut absent, &mut second, &mut third] {
        assert_eq!(try_acquire(session), None);
    }
    holder.release();
    assert_eq!(absent.take_event(), Some(LockEvent::Offer));
    assert_eq!((try_acquire(&mut holder), try_acquire(&mut second)), (None, None));
    tokio::time::sleep(LOCK_RESERVATION_TIMEOUT).await;
    assert_eq!(try_acquire(&mut third), None);
    assert!(try_acquire(&mut second).is_some());
    // It has kept its position.
    assert_eq!(try_acquire(&mut absent), None);
    drop(second);
    assert_eq!(try_acquire(&mut third), None);
    assert!(try_acquire(&mut absent).is_some());
}

#[tokio::test(start_paused = true)]
async fn bounds_the_waiters_and_the_changes_that_a_grant_carries() {
    let primary = Cluster::new().start_primary().await;
    let [mut holder, mut refused] = open_sessions(&primary);
    try_acquire(&mut holder).unwrap();
    let mut waiters = Vec::new();
    for _ in 0..MAX_LOCK_WAITER_COUNT {
        let [mut waiter] = open_sessions(&primary);
        assert_eq!(try_acquire(&mut waiter), None);
        waiters.push(waiter);
    }
    assert_error!(refused.try_acquire(&mut RecordCursor::default()), Error::Overloaded { .. });

    let mut writes = PageWrites::default();
    (0..600).for_each(|page| writes.write_bytes(PageId(page), 0, &[1; PAGE_SIZE]));
    let record = holder.submit(writes.as_bytes(), AfterCommit::Release, true).unwrap();
    assert_eq!(try_acquire(&mut waiters[0]), None);
    assert!(record.wait_until_durable().await);
    assert_eq!(waiters[0].take_event(), Some(LockEvent::Offer));
    assert_eq!(acquire_and_read_pending(&mut waiters[0], 7), None);
}
