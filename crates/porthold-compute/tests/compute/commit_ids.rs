//! An id commits at most once.

use porthold_compute::Transaction;
use porthold_core::{Error, Lsn};
use porthold_memory::LogOptions;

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
        assert_error!(retry_since(&primary, "2", lsns[1]).await, Error::Unknown(_));
        assert_error!(retry_since(&primary, "2", Lsn(lsns[2].0 - 1)).await, Error::Unknown(_));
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
