//! `Diverged` from any call stops the compute, although status requests still succeed, as they can
//! through a relay (invariant 12).

use porthold_cache::ReadOptions;
use porthold_compute::Position;
use porthold_core::{Error, PageId};

use crate::fixture::{Cluster, Node, assert_error, create_add, create_deadline, run_until_idle};

fn create_divergence() -> Error {
    Error::Diverged("injected".into())
}

async fn assert_stopped(node: &Node) {
    run_until_idle().await;
    assert!(node.is_stopped() && !node.get_status().is_primary);
    let lsn = node.cache().visible_lsn();
    for position in [Position::Latest, Position::Min(lsn), Position::At(lsn)] {
        let result = node.read_number(position, 1).await;
        assert_error!(result, Error::Diverged(reason) if reason.contains("injected"));
    }
    assert_error!(node.check_token(lsn), Error::Diverged(_));
    assert_error!(node.confirm_token(lsn, create_deadline()).await, Error::Diverged(_));
    assert_error!(node.run_commit("late", &[create_add(1, 1)]).await, Error::Diverged(_));
    assert_error!(node.promote(create_deadline()).await, Error::Diverged(_));
}

#[tokio::test(start_paused = true)]
async fn confirms_no_token_after_a_shutdown_since_it_would_miss_a_restore() {
    let primary = Cluster::new().start_primary().await;
    let lsn = primary.run_commit("first", &[create_add(1, 1)]).await.unwrap();
    primary.confirm_token(lsn, create_deadline()).await.unwrap();
    primary.shut_down(create_deadline()).await;
    assert_error!(primary.check_token(lsn), Error::Unavailable(_));
    assert_error!(primary.confirm_token(lsn, create_deadline()).await, Error::Unavailable(_));
}

#[tokio::test(start_paused = true)]
async fn stops_after_a_diverged_append() {
    let primary = Cluster::new().start_primary().await;
    primary.log.gates().append.replies.fail_next(create_divergence());
    assert_error!(primary.run_commit("first", &[create_add(1, 1)]).await, Error::Unknown(_));
    assert_stopped(&primary).await;
}

#[tokio::test(start_paused = true)]
async fn stops_after_a_diverged_id_search() {
    let primary =
        Cluster::new().start_primary_with(|config| config.remembered_commit_ids = 4).await;
    for number in 0..10 {
        primary.run_commit(&format!("payment-{number}"), &[create_add(1, 1)]).await.unwrap();
    }
    primary.log.gates().id_search.requests.fail_next(create_divergence());
    primary.run_commit("payment-0", &[create_add(1, 1)]).await.unwrap_err();
    assert_stopped(&primary).await;
}

#[tokio::test(start_paused = true)]
async fn stops_after_a_diverged_promotion() {
    for fails_id_load in [false, true] {
        let cluster = Cluster::new();
        cluster.log.commit_writes(&[(1, 0, &[1])]);
        let replica = cluster.start_replica().await;
        match fails_id_load {
            true => replica.log.gates().commit_ids.requests.fail_next(create_divergence()),
            false => replica.log.gates().open_writer.requests.fail_next(create_divergence()),
        }
        replica.promote(create_deadline()).await.unwrap_err();
        assert_stopped(&replica).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stops_after_a_diverged_read_of_the_log_index() {
    for fails_page_set in [false, true] {
        let cluster = Cluster::new();
        cluster.pages.set_applied_limit(cluster.log.commit_writes(&[(1, 0, &[1])]));
        cluster.log.commit_writes(&[(1, 0, &[2])]);
        let replica = cluster.spawn_node("replica", |_| {});
        let gates = replica.log.gates();
        if fails_page_set {
            gates.changed_pages.requests.fail_next(create_divergence());
        } else {
            gates.page_changes.requests.fail_next(create_divergence());
        }
        if replica.wait_until_ready(create_deadline()).await.is_ok() {
            // The page service can answer in place of the log.
            replica.read_number(Position::Latest, 1).await.ok();
        }
        assert_stopped(&replica).await;
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_snapshot_reads_nothing_after_a_divergence() {
    let primary = Cluster::new().start_primary().await;
    primary.run_commit("lost", &[create_add(1, 1)]).await.unwrap();
    let snapshot = primary.snapshot(Position::Latest, create_deadline()).await.unwrap();
    let (page, options) = (PageId(1), ReadOptions::new(create_deadline()));
    snapshot.read_page(page, options).await.unwrap();
    assert!(snapshot.try_read(page, 0, &mut [0]).is_some());

    primary.log.gates().append.replies.fail_next(create_divergence());
    primary.run_commit("next", &[create_add(2, 1)]).await.unwrap_err();
    assert_eq!(snapshot.try_read(page, 0, &mut [0]), None);
    assert!(snapshot.try_read_page(page).is_none());
    assert_error!(snapshot.read(page, 0, &mut [0], options).await, Error::Diverged(_));
}
