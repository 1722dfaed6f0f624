//! An id has one final outcome (invariant 13).

use porthold_compute::{Operation, Transaction, create_commit_id};
use porthold_core::{Error, Lsn, SEARCHABLE_DATED_IDS};
use porthold_memory::{LogOptions, MemoryPages};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn repeat_gets_the_original_lsn_across_restart_and_failover() {
    let cluster = Cluster::new();
    cluster.log.set_options(LogOptions { max_batch_records: 2, ..LogOptions::default() });
    let payment = [create_check_min(1, 0), create_add(1, -5)];
    let primary = cluster.start_primary().await;
    let lsn = primary.run_commit("payment", &payment).await.unwrap();
    for index in 0..5 {
        primary.run_commit(&index.to_string(), &[create_add(2, 1)]).await.unwrap();
    }
    assert_eq!(primary.run_commit("payment", &payment).await, Ok(lsn));
    drop(primary);
    cluster.log.truncate(cluster.log.end_lsn());

    let restarted = cluster.start_primary().await;
    assert_eq!(restarted.run_commit("payment", &payment).await, Ok(lsn));
    let replica = cluster.start_replica().await;
    replica.promote(create_deadline()).await.unwrap();
    assert_eq!(replica.run_commit("payment", &payment).await, Ok(lsn));
    let other = replica.run_commit("payment", &[create_check_min(1, 0), create_add(1, -6)]).await;
    assert_error!(other, Error::Invalid(text) if text.contains(&format!("lsn={lsn}")));
    assert_eq!(replica.read_latest(1).await, -5);
}

#[tokio::test(start_paused = true)]
async fn concurrent_attempts_that_wait_for_one_page_commit_once() {
    let primary = Cluster::new().start_primary().await;
    primary.pages.gates().replies.hold_all();
    let first = primary.spawn_commit("a", &[create_add(1, 1)]).await;
    let second = primary.spawn_commit("a", &[create_add(1, 1)]).await;
    primary.pages.gates().replies.open();
    assert_eq!(first.await.unwrap().unwrap(), second.await.unwrap().unwrap());
    assert_eq!((primary.read_latest(1).await, primary.get_metric("overlay_pages")), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn resend_settles_a_commit_whose_acknowledgement_was_lost() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    primary.log.gates().append.replies.hold_all();
    let pending = primary.submit_commit("a", &[create_add(1, 1)]).await;
    let lsn = pending.get_lsn().unwrap();
    cluster.log.wait_for_lsn(lsn).await;
    drop(primary);
    assert_error!(pending.wait().await, Error::Unknown(_));

    let restarted = cluster.start_primary().await;
    assert_eq!(restarted.run_commit("a", &[create_add(1, 1)]).await, Ok(lsn));
    assert_eq!(restarted.read_latest(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn promotion_includes_ids_committed_while_it_loads() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let replica = cluster.start_replica().await;
    let gate = &replica.log.gates().open_writer.requests;
    gate.hold_all();
    let (promotion, lsn) = tokio::join!(replica.promote(create_deadline()), async {
        let _held = gate.wait_for_held().await;
        primary.run_commit("late", &[create_add(1, 1)]).await
    });
    promotion.unwrap();
    assert_eq!(replica.run_commit("late", &[create_add(1, 1)]).await, Ok(lsn.unwrap()));
}

async fn retry_since(node: &Node, id: &str, since: Lsn) -> Result<Lsn, Error> {
    let transaction = create_transaction(id, &[create_add(1, 1)]);
    node.commit(Transaction { since: Some(since), ..transaction }, create_deadline()).await
}

#[tokio::test(start_paused = true)]
async fn since_refuses_a_retry_older_than_the_remembered_ids() {
    for is_log_limited in [false, true] {
        let cluster = Cluster::new();
        let mut primary =
            cluster.start_primary_with(|config| config.remembered_commit_ids = 3).await;
        let mut lsns = vec![cluster.log.end_lsn()];
        for index in 1..=5 {
            lsns.push(retry_since(&primary, &index.to_string(), lsns[index - 1]).await.unwrap());
        }
        if is_log_limited {
            cluster.log.set_options(LogOptions { commit_id_limit: 3, ..LogOptions::default() });
            primary = cluster.start_primary().await;
        }
        assert_eq!(retry_since(&primary, "2", lsns[1]).await, Ok(lsns[2]));
        assert_eq!(retry_since(&primary, "2", lsns[5]).await, Ok(lsns[2]));
        assert_eq!(primary.run_commit("2", &[create_add(1, 1)]).await, Ok(lsns[2]));
        cluster.log.set_id_budget_full(true);
        assert_eq!(retry_since(&primary, "2", lsns[5]).await, Ok(lsns[2]));
        cluster.log.set_id_budget_full(false);
        assert_error!(retry_since(&primary, "new", lsns[1]).await, Error::Expired(_));
        assert_error!(retry_since(&primary, "new", Lsn(lsns[2].0 - 1)).await, Error::Expired(_));
        assert_eq!(retry_since(&primary, "3", Lsn(0)).await, Ok(lsns[3]));
        assert_eq!(primary.read_latest(1).await, 5);
        retry_since(&primary, "new", lsns[2]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn resend_is_answered_while_the_page_service_is_down() {
    let primary = Cluster::new().start_primary().await;
    let lsn = primary.run_commit("a", &[create_add(1, 1)]).await.unwrap();
    primary.cache().clear();
    primary.pages.gates().requests.hold_all();
    assert_eq!(primary.run_commit("a", &[create_add(1, 1)]).await, Ok(lsn));
    assert_error!(primary.run_commit("b", &[create_add(1, 1)]).await, Error::Timeout { .. });
}

#[tokio::test(start_paused = true)]
async fn late_first_attempt_gets_the_conflict_of_its_resend() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let payment = [create_check_min(1, 5), create_add(1, -5), create_add(2, 5)];
    primary.pages.gates().requests.hold_all();
    let first = create_transaction("payment", &payment);
    let mut first = std::pin::pin!(primary.commit(first, create_deadline()));
    assert!(futures::poll!(&mut first).is_pending());
    primary.pages.gates().requests.open();
    let lsn = cluster.log.end_lsn();
    let conflict = primary.run_commit("payment", &payment).await;
    assert_eq!(conflict, Err(Error::Conflict { operation: 0, lsn }));
    primary.run_commit("deposit", &[create_add(1, 5)]).await.unwrap();
    assert_eq!(first.await, conflict);

    let replica = cluster.start_replica().await;
    cluster.log.truncate(cluster.log.end_lsn());
    replica.promote(create_deadline()).await.unwrap();
    assert_eq!(replica.run_commit("payment", &payment).await, conflict);
    assert_error!(replica.run_commit("payment", &payment[1..]).await, Error::Invalid(_));
    assert_eq!((replica.read_latest(1).await, replica.read_latest(2).await), (5, 0));
}

#[tokio::test(start_paused = true)]
async fn conflict_is_unknown_until_it_is_durable() {
    let primary = Cluster::new().start_primary().await;
    primary.log.gates().append.requests.hold_all();
    assert_error!(primary.run_commit("a", &[create_check_min(1, 5)]).await, Error::Unknown(_));
    primary.log.gates().append.requests.open();
    primary.run_commit("deposit", &[create_add(1, 5)]).await.unwrap();
    assert_error!(primary.run_commit("a", &[create_check_min(1, 5)]).await, Error::Conflict { .. });
}

#[tokio::test(start_paused = true)]
async fn conflict_is_unknown_if_the_primary_is_deposed_before_its_acknowledgement() {
    let (cluster, check) = (Cluster::new(), [create_check_min(1, 5)]);
    let (primary, successor) = (cluster.start_primary().await, cluster.start_replica().await);
    primary.log.gates().append.replies.hold_all();
    let first = primary.spawn_commit("a", &check).await;
    successor.promote(create_deadline()).await.unwrap();
    assert_error!(first.await.unwrap(), Error::Unknown(_));
    successor.run_commit("deposit", &[create_add(1, 5)]).await.unwrap();
    assert_error!(successor.run_commit("a", &check).await, Error::Conflict { .. });
}

#[tokio::test(start_paused = true)]
async fn letter_case_distinguishes_ids_unless_they_are_uuids() {
    let (primary, deposit) = (Cluster::new().start_primary().await, [create_add(1, 1)]);
    for (id, is_uuid) in [
        ("017F22E2-79b0-7cc3-98c4-dc0c0c07398f", true),
        ("017F22E2-79b0-4cc3-98c4-dc0c0c07398f", true),
        ("117F22E279b04cc398c4dc0c0c07398f", true),
        ("{217F22E2-79b0-4cc3-98c4-dc0c0c07398f}", true),
        ("urn:uuid:317F22E2-79b0-4cc3-98c4-dc0c0c07398f", true),
        ("x17F22E2-79b0-4cc3-98c4-dc0c0c07398f", false),
        ("Order-1", false),
    ] {
        let lsn = primary.run_commit(id, &deposit).await.unwrap();
        for other in [id.to_lowercase(), id.to_uppercase()] {
            let other_lsn = primary.run_commit(&other, &deposit).await.unwrap();
            assert_eq!(other_lsn == lsn, is_uuid, "{other}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_uuid_is_found_in_either_letter_case() {
    let format_id = |index| format!("017F22E2-79B0-4CC3-98C4-{index:012}");
    let ids = Vec::from_iter((0..10).map(format_id));
    check_after_forgetting(&ids, async |primary, outcomes| {
        for (index, id) in ids.iter().enumerate() {
            let outcome = primary.run_commit(&id.to_lowercase(), &create_operations(index)).await;
            assert_eq!(outcome, outcomes[index]);
        }
    })
    .await;
}

/// As [`check_with_dated_id_limit`], with a log that has forgotten as many dated ids as the primary.
async fn check_after_forgetting(ids: &[String], check: impl AsyncFn(&Node, &[Result<Lsn, Error>])) {
    check_with_dated_id_limit(ids, 4, check).await;
}

/// Runs `check` on a primary that has forgotten all but the last 4 of `ids`, and on its successor.
async fn check_with_dated_id_limit(
    ids: &[String],
    dated_id_limit: usize,
    check: impl AsyncFn(&Node, &[Result<Lsn, Error>]),
) {
    for has_failover in [false, true] {
        let cluster = Cluster::new();
        cluster.log.set_options(LogOptions {
            commit_id_limit: 4,
            dated_id_limit,
            ..LogOptions::default()
        });
        let start_primary =
            || cluster.start_primary_with(|config| config.remembered_commit_ids = 4);
        let (mut primary, mut outcomes) = (start_primary().await, Vec::new());
        for (index, id) in ids.iter().enumerate() {
            outcomes.push(primary.run_commit(id, &create_operations(index)).await);
        }
        if has_failover {
            primary = start_primary().await;
        }
        check(&primary, &outcomes).await;
    }
}

/// The second commit conflicts, although it would not after the third.
fn create_operations(index: usize) -> [Operation; 2] {
    [create_check_min(1, if index == 1 { 2 } else { 0 }), create_add(1, 1)]
}

#[tokio::test(start_paused = true)]
async fn forgotten_undated_id_is_found_in_the_log() {
    let ids = Vec::from_iter((0..10).map(|index| format!("payment-{index}")));
    check_after_forgetting(&ids, async |primary, outcomes| {
        assert_error!(&outcomes[1], Error::Conflict { .. });
        for (index, id) in ids.iter().enumerate() {
            assert_eq!(primary.run_commit(id, &create_operations(index)).await, outcomes[index]);
        }
        assert_eq!(primary.read_latest(1).await, 9);
        // Without an answer from the log, only the remembered ids are answered.
        primary.log.gates().id_search.requests.hold_all();
        assert_error!(
            primary.run_commit(&ids[0], &create_operations(0)).await,
            Error::Timeout { .. }
        );
        assert_eq!(primary.run_commit(&ids[9], &create_operations(9)).await, outcomes[9]);
        let transaction = Transaction::without_resend(vec![create_add(1, 1)]);
        primary.commit(transaction, create_deadline()).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn undated_id_that_is_forgotten_during_its_search_does_not_run_again() {
    let primary =
        Cluster::new().start_primary_with(|config| config.remembered_commit_ids = 4).await;
    let commit_others = async |first: u64| {
        for number in first..first + 4 {
            primary.run_commit(&format!("other-{number}"), &[create_add(2, 1)]).await.unwrap();
        }
    };
    commit_others(0).await;
    let late = create_transaction("payment", &[create_add(1, 1)]);
    let mut late = std::pin::pin!(primary.commit(late, create_deadline()));
    primary.log.gates().id_search.replies.hold_all();
    assert!(futures::poll!(&mut late).is_pending());
    primary.log.gates().id_search.replies.open();
    primary.run_commit("payment", &[create_add(1, 1)]).await.unwrap();
    commit_others(4).await;
    assert_error!(late.await, Error::Overloaded { .. });
    assert_eq!(primary.read_latest(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn deposed_primary_keeps_running_after_a_search_finds_an_outcome_of_its_successor() {
    let (cluster, deposit) = (Cluster::new(), [create_add(1, 1)]);
    let primary = cluster.start_primary_with(|config| config.remembered_commit_ids = 4).await;
    for number in 0..4 {
        primary.run_commit(&format!("other-{number}"), &deposit).await.unwrap();
    }
    let successor = cluster.start_replica().await;
    primary.isolate();
    successor.promote(create_deadline()).await.unwrap();
    let lsn = successor.run_commit("payment", &deposit).await.unwrap();
    assert_error!(primary.run_commit("payment", &deposit).await, Error::Unknown(_));
    primary.heal();
    assert!(!primary.is_stopped());
    assert_eq!(primary.read_latest(1).await, 5);
    assert_eq!(successor.run_commit("payment", &deposit).await, Ok(lsn));
}

#[tokio::test(start_paused = true)]
async fn dated_id_is_refused_once_an_id_as_new_is_forgotten() {
    let seconds = [1000, 1001, 1005, 1002, 1003, 1006, 1004, 1007];
    let ids = Vec::from_iter(seconds.map(|seconds| format_dated_id(seconds, 0)));
    check_after_forgetting(&ids, async |primary, outcomes| {
        for (index, id) in ids.iter().enumerate() {
            let outcome = primary.run_commit(id, &create_operations(index)).await;
            match index {
                ..4 => assert_error!(outcome, Error::Expired(_)),
                _ => assert_eq!(outcome, outcomes[index]),
            }
        }
        let deposit = [create_add(1, 100)];
        assert_error!(
            primary.run_commit(&format_dated_id(1005, 1), &deposit).await,
            Error::Expired(_)
        );
        primary.run_commit(&format_dated_id(1006, 1), &deposit).await.unwrap();
        primary
            .commit(Transaction::new(create_commit_id(), deposit.to_vec()), create_deadline())
            .await
            .unwrap();
        assert_eq!(primary.read_latest(1).await, 207);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn resend_settles_a_forgotten_uuid() {
    let ids = Vec::from_iter((0..8).map(|index| format_dated_id(1000 + index, 0)));
    check_with_dated_id_limit(&ids, SEARCHABLE_DATED_IDS, async |primary, outcomes| {
        assert_error!(&outcomes[1], Error::Conflict { .. });
        for (index, id) in ids.iter().enumerate() {
            let outcome = primary.run_commit(&id.to_uppercase(), &create_operations(index)).await;
            assert_eq!(outcome, outcomes[index]);
        }
        assert_error!(primary.run_commit(&ids[0], &[create_add(1, 9)]).await, Error::Invalid(_));
        // Without an answer from the log, the outcome stays open.
        primary.log.gates().id_search.requests.hold_all();
        let outcome = primary.run_commit(&ids[0], &create_operations(0)).await;
        assert_error!(outcome, Error::Timeout { .. });
        assert_eq!(primary.read_latest(1).await, 7);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn new_uuid_of_a_forgotten_second_runs_unless_the_log_has_forgotten_that_second_too() {
    let ids = Vec::from_iter((0..8).map(|index| format_dated_id(1000 + index, 0)));
    check_with_dated_id_limit(&ids, 6, async |primary, _| {
        let since = primary.cache().visible_lsn();
        let outcome = retry_since(primary, &format_dated_id(1001, 1), since).await;
        assert_error!(outcome, Error::Expired(_));
        retry_since(primary, &format_dated_id(1002, 1), since).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn dated_id_that_is_forgotten_during_its_fetch_does_not_run_again() {
    for id in [format_dated_id(1000, 0), "since-lsn:0:payment".into()] {
        let primary =
            Cluster::new().start_primary_with(|config| config.remembered_commit_ids = 4).await;
        let payment = [create_add(1, 1)];
        primary.pages.gates().requests.hold_all();
        let late = create_transaction(&id, &payment);
        let mut late = std::pin::pin!(primary.commit(late, create_deadline()));
        assert!(futures::poll!(&mut late).is_pending());
        primary.pages.gates().requests.open();
        let lsn = primary.run_commit(&id, &payment).await.unwrap();
        for _ in 0..4 {
            let other = Transaction::without_resend(vec![create_add(2, 1)]);
            primary.commit(other, create_deadline()).await.unwrap();
        }
        assert_error!(late.await, Error::Overloaded { .. });
        assert_eq!(primary.run_commit(&id, &payment).await, Ok(lsn));
        assert_eq!(primary.read_latest(1).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn id_with_an_lsn_gets_its_outcome_or_expires_whatever_its_since() {
    let ids = Vec::from_iter((0..8).map(|index| format!("since-lsn:0:{index}")));
    for has_failover in [false, true] {
        let cluster = Cluster::new();
        let start_primary =
            || cluster.start_primary_with(|config| config.remembered_commit_ids = 4);
        let mut primary = start_primary().await;
        let mut lsns = Vec::new();
        for id in &ids {
            lsns.push(primary.run_commit(id, &[create_add(1, 1)]).await.unwrap());
        }
        cluster.log.set_options(LogOptions { dated_id_limit: 6, ..LogOptions::default() });
        if has_failover {
            primary = start_primary().await;
        }
        for (index, id) in ids.iter().enumerate() {
            let outcome = retry_since(&primary, id, lsns[7]).await;
            match index {
                ..2 => assert_error!(outcome, Error::Expired(_)),
                _ => assert_eq!(outcome, Ok(lsns[index])),
            }
        }
        let commit_new_id = async |lsn: u64| {
            primary.run_commit(&format!("since-lsn:{lsn}:new"), &[create_add(1, 1)]).await
        };
        assert_error!(commit_new_id(lsns[1].0 - 1).await, Error::Expired(_));
        assert_error!(commit_new_id(lsns[7].0 + 1000).await, Error::Invalid(_));
        commit_new_id(lsns[1].0).await.unwrap();
        assert_eq!(primary.read_latest(1).await, 9);
    }
}

#[tokio::test(start_paused = true)]
async fn id_with_an_lsn_that_a_restore_has_dropped_never_runs() {
    let mut cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let deposit = [create_add(1, 1)];
    let kept_lsn = primary.run_commit("since-lsn:0:kept", &deposit).await.unwrap();
    let lost_id = format!("since-lsn:{kept_lsn}:lost");
    let lost_lsn = primary.run_commit(&lost_id, &deposit).await.unwrap();
    let dependent_id = format!("since-lsn:{lost_lsn}:dependent");
    primary.run_commit(&dependent_id, &deposit).await.unwrap();
    drop(primary);

    cluster.log = cluster.log.restore_above(kept_lsn, Lsn(1 << 40));
    cluster.pages = MemoryPages::new(&cluster.log, None);
    let primary = cluster.start_primary().await;
    assert_eq!(primary.run_commit("since-lsn:0:kept", &deposit).await, Ok(kept_lsn));
    assert_error!(primary.run_commit(&dependent_id, &deposit).await, Error::TooOld { .. });
    let lsn = primary.run_commit(&lost_id, &deposit).await.unwrap();
    assert_eq!(primary.run_commit(&lost_id, &deposit).await, Ok(lsn));
    assert_eq!(primary.read_latest(1).await, 2);
}

#[tokio::test(start_paused = true)]
async fn new_id_with_an_lsn_is_not_searched_even_in_a_log_with_undated_ids() {
    let ids = Vec::from_iter((0..8).map(|index| format!("payment-{index}")));
    check_after_forgetting(&ids, async |primary, _| {
        primary.log.gates().id_search.requests.hold_all();
        for _ in 0..8 {
            let id = format!("since-lsn:{}:payment", primary.cache().visible_lsn());
            primary.run_commit(&id, &[create_add(1, 1)]).await.unwrap();
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn full_id_budget_refuses_only_new_undated_ids() {
    let cluster = Cluster::new();
    let (primary, deposit) = (cluster.start_primary().await, [create_add(1, 1)]);
    let lsn = primary.run_commit("a", &deposit).await.unwrap();
    cluster.log.set_id_budget_full(true);
    assert_eq!(primary.run_commit("a", &deposit).await, Ok(lsn));
    let message = primary.run_commit("b", &deposit).await.unwrap_err().to_string();
    assert!(
        message.starts_with("OVERLOADED ") && message.contains("commit_id_budget"),
        "{message}"
    );
    assert_eq!(retry_since(&primary, "b", lsn).await, Err(Error::IdBudgetFull));
    primary.run_commit(&format!("since-lsn:{lsn}:b"), &deposit).await.unwrap();
    primary.run_commit(&format_dated_id(1000, 0), &deposit).await.unwrap();
    primary.commit(Transaction::without_resend(deposit.to_vec()), create_deadline()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn old_uuid_with_since_runs_unless_an_id_of_its_second_is_forgotten() {
    let ids = Vec::from_iter((0..8).map(|index| format_dated_id(1000 + 10 * index, 0)));
    check_after_forgetting(&ids, async |primary, _| {
        let since = primary.cache().visible_lsn();
        assert_error!(retry_since(primary, &ids[0], since).await, Error::Expired(_));
        let id = format_dated_id(1005, 0);
        assert_error!(primary.run_commit(&id, &[create_add(1, 1)]).await, Error::Expired(_));
        retry_since(primary, &id, since).await.unwrap();
    })
    .await;
}
