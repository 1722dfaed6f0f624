//! A commit accepts only the LSNs that the log has issued (invariant 15).

use porthold_cache::ReadOptions;
use porthold_compute::{Operation, Position, Transaction};
use porthold_core::{Error, Lsn, PageId};
use porthold_memory::{LogOptions, MemoryPages};

use crate::fixture::*;

/// Returns two deposits on page 1: one with `lsn` as its `since`, and one that checks `lsn`.
fn create_deposits(id: &str, lsn: Lsn) -> [Transaction; 2] {
    let (deposit, check) = (create_add(1, 1), Operation::CheckLsn { page: PageId(2), lsn });
    let checked = create_transaction(&format!("{id}-check"), &[check, deposit.clone()]);
    [Transaction { since: Some(lsn), ..create_transaction(id, &[deposit]) }, checked]
}

#[tokio::test(start_paused = true)]
async fn lsn_past_the_end_is_refused_and_does_not_use_up_the_id() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let end_lsn = primary.run_commit("first", &[create_add(2, 1)]).await.unwrap();
    for lsn in [end_lsn.0 + 1, 1_800_000_000, u64::MAX] {
        let expected = format!("={lsn} is past the log's end_lsn={end_lsn}");
        for deposit in create_deposits("a", Lsn(lsn)) {
            let result = primary.commit(deposit.clone(), create_deadline()).await;
            assert_error!(result, Error::Invalid(text) if text.contains(&expected));
            let pending = primary.submit(deposit.clone(), create_deadline()).await.unwrap();
            assert_error!(pending.wait().await, Error::Invalid(text) if text.contains(&expected));
            let result = primary.begin_chain().unwrap().submit(deposit, create_deadline()).await;
            assert_error!(result, Error::Invalid(text) if text.contains(&expected));
        }
    }
    assert_eq!(cluster.log.end_lsn(), end_lsn);
    for deposit in create_deposits("a", end_lsn) {
        primary.commit(deposit, create_deadline()).await.unwrap();
    }
    assert_eq!(primary.read_latest(1).await, 2);
}

#[tokio::test(start_paused = true)]
async fn id_with_an_outcome_returns_it_despite_a_since_past_the_end() {
    let primary = Cluster::new().start_primary().await;
    let [[first, _], [resend, _]] = [0, u64::MAX].map(|lsn| create_deposits("a", Lsn(lsn)));
    let lsn = primary.commit(first, create_deadline()).await.unwrap();
    assert_eq!(primary.commit(resend, create_deadline()).await, Ok(lsn));
}

#[tokio::test(start_paused = true)]
async fn lsn_that_the_log_has_not_acknowledged_to_the_primary_is_accepted() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    primary.log.gates().append.replies.hold_all();
    let lsn = primary.submit_commit("first", &[create_add(2, 1)]).await.get_lsn().unwrap();
    let mut pending = Vec::new();
    for deposit in create_deposits("a", lsn) {
        pending.push(primary.submit(deposit, create_deadline()).await.unwrap().wait());
    }
    primary.log.gates().append.replies.open();
    futures::future::try_join_all(pending).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn deposed_primary_does_not_call_the_lsn_of_its_successor_invalid() {
    let cluster = Cluster::new();
    let (primary, successor) = (cluster.start_primary().await, cluster.start_replica().await);
    primary.isolate();
    successor.promote(create_deadline()).await.unwrap();
    let lsn = successor.run_commit("first", &[create_add(2, 1)]).await.unwrap();
    let mut pending = Vec::new();
    for deposit in create_deposits("a", lsn) {
        let result = primary.commit(deposit.clone(), create_deadline()).await;
        assert_error!(result, Error::Timeout { .. });
    }
    for deposit in create_deposits("a", lsn) {
        pending.push(primary.submit(deposit, create_deadline()).await.unwrap());
    }
    primary.heal();
    for pending in pending {
        assert_error!(pending.wait().await, Error::ReadOnly { .. });
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_without_resend_neither_expires_nor_searches_the_log() {
    let primary =
        Cluster::new().start_primary_with(|config| config.remembered_commit_ids = 2).await;
    primary.run_commit("undated", &[create_add(1, 1)]).await.unwrap();
    primary.log.gates().id_search.requests.hold_all();
    for transaction in [(); 8].map(|()| Transaction::without_resend(vec![create_add(1, 1)])) {
        assert_eq!(transaction.since, None);
        primary.commit(transaction, create_deadline()).await.unwrap();
    }
    assert_eq!(primary.read_latest(1).await, 9);
}

#[tokio::test(start_paused = true)]
async fn lsn_in_the_gap_of_a_restore_is_too_old_unless_the_id_has_an_outcome() {
    let (mut cluster, above_lsn) = (Cluster::new(), Lsn(1 << 40));
    let primary = cluster.start_primary().await;
    let kept_lsn = primary.run_commit("kept", &[create_add(1, 1)]).await.unwrap();
    let lost_lsn = primary.run_commit("lost", &[create_add(2, 1)]).await.unwrap();
    drop(primary);
    cluster.log = cluster.log.restore_above(kept_lsn, above_lsn);
    cluster.pages = MemoryPages::new(&cluster.log, None);
    let primary = cluster.start_primary().await;
    for lsn in [Lsn(kept_lsn.0 + 1), lost_lsn, above_lsn] {
        for deposit in create_deposits("a", lsn) {
            let result = primary.commit(deposit, create_deadline()).await;
            assert_eq!(result, Err(Error::TooOld { lsn, horizon: Lsn(above_lsn.0 + 1) }));
        }
        let [resend, _] = create_deposits("kept", lsn);
        assert_eq!(primary.commit(resend, create_deadline()).await, Ok(kept_lsn));
    }
    for (id, lsn) in [("a", kept_lsn), ("b", cluster.log.end_lsn())] {
        for deposit in create_deposits(id, lsn) {
            primary.commit(deposit, create_deadline()).await.unwrap();
        }
    }
    assert_eq!(primary.read_latest(1).await, 5);
}

#[tokio::test(start_paused = true)]
async fn session_token_in_the_gap_of_a_restore_is_too_old() {
    let (mut cluster, above_lsn) = (Cluster::new(), Lsn(1 << 40));
    let kept_lsn = cluster.log.commit_writes(&[(1, 0, &[1])]);
    let lost_lsn = cluster.log.commit_writes(&[(1, 0, &[2])]);
    cluster.log = cluster.log.restore_above(kept_lsn, above_lsn);
    cluster.pages = MemoryPages::new(&cluster.log, None);
    // With no staleness allowed, every read asks the log.
    for max_staleness in [TIMEOUT, Default::default()] {
        let replica =
            cluster.start_node("replica", |config| config.max_staleness = max_staleness).await;
        for lsn in [Lsn(kept_lsn.0 + 1), lost_lsn, above_lsn] {
            let result = replica.read_number(Position::Min(lsn), 1).await;
            assert_eq!(result, Err(Error::TooOld { lsn, horizon: Lsn(above_lsn.0 + 1) }));
        }
        for lsn in [Lsn(0), kept_lsn, cluster.log.end_lsn()] {
            assert_eq!(replica.read_number(Position::Min(lsn), 1).await, Ok((1, kept_lsn)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_id_is_expired_whatever_lsn_it_checks() {
    let mut cluster = Cluster::new();
    cluster.log = cluster.log.restore_above(Lsn(0), Lsn(1000));
    cluster.pages = MemoryPages::new(&cluster.log, None);
    cluster.log.set_options(LogOptions { dated_id_limit: 2, ..cluster.log.get_options() });
    let primary = cluster.start_primary_with(|config| config.remembered_commit_ids = 2).await;
    for seconds in 1000..1005 {
        primary.run_commit(&format_dated_id(seconds, 0), &[create_add(1, 1)]).await.unwrap();
    }
    for lsn in [Lsn(500), Lsn(u64::MAX)] {
        let check = [Operation::CheckLsn { page: PageId(2), lsn }];
        assert_error!(
            primary.run_commit(&format_dated_id(1000, 0), &check).await,
            Error::Expired(_)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_tail_of_a_restore_keeps_its_changes_but_not_its_lsns() {
    let (mut cluster, above_lsn) = (Cluster::new(), Lsn(1 << 40));
    let primary = cluster.start_primary().await;
    let confirmed_lsn = primary.run_commit("confirmed", &[create_add(1, 1)]).await.unwrap();
    let tail_lsn = primary.run_commit("tail", &[create_add(2, 7)]).await.unwrap();
    drop(primary);
    cluster.log = cluster.log.restore_unconfirmed(confirmed_lsn, tail_lsn, above_lsn);
    cluster.pages = MemoryPages::new(&cluster.log, None);
    let primary = cluster.start_primary().await;
    for position in [Position::Min(tail_lsn), Position::At(tail_lsn)] {
        assert_error!(primary.try_snapshot(position).map(drop), Error::TooOld { .. });
    }
    let read_page_lsn = async |page| {
        let (snapshot, options) = (primary.cache().snapshot(), ReadOptions::new(create_deadline()));
        snapshot.read(PageId(page), 0, &mut [0], options).await.unwrap()
    };
    let [_, deposit] = create_deposits("a", read_page_lsn(2).await);
    assert_error!(primary.commit(deposit, create_deadline()).await, Error::TooOld { .. });
    assert_eq!(read_page_lsn(1).await, confirmed_lsn);
    let [_, deposit] = create_deposits("b", read_page_lsn(2).await);
    primary.commit(deposit, create_deadline()).await.unwrap();
    assert_eq!([primary.read_latest(1).await, primary.read_latest(2).await], [2, 7]);
}
