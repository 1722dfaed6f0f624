//! Group commit, overload, deadlines, and the isolation of undurable changes (invariant 7).

use porthold_compute::{Operation, Position};
use porthold_core::{Deadline, Error, PageId};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn undurable_change_is_visible_only_to_later_commits() {
    let primary = Cluster::new().start_primary().await;
    assert_eq!(primary.read_latest(1).await, 0);
    primary.log.gates().append.requests.hold_all();
    let deposit = primary.spawn_commit("a", &[create_add(1, 10)]).await;
    let withdrawal = primary.spawn_commit("b", &[create_check_min(1, 10), create_add(1, -7)]).await;
    let overdraft = primary.spawn_commit("c", &[create_check_min(1, 4)]).await;
    let duplicate = primary.spawn_commit("a", &[create_add(1, 10)]).await;
    let reused_id = primary.spawn_commit("a", &[create_add(1, 11)]).await;

    assert_eq!(primary.read_latest(1).await, 0);
    for task in [&deposit, &withdrawal, &overdraft, &duplicate, &reused_id] {
        assert!(!task.is_finished(), "a reply preceded the durability of what it saw");
    }
    primary.log.gates().append.requests.open();
    let deposit_lsn = deposit.await.unwrap().unwrap();
    let lsn = withdrawal.await.unwrap().unwrap();
    assert_eq!(overdraft.await.unwrap(), Err(Error::Conflict { operation: 0, lsn }));
    assert_eq!(duplicate.await.unwrap(), Ok(deposit_lsn));
    assert_error!(reused_id.await.unwrap(), Error::Invalid(_));
    assert_eq!(primary.read_visible(1).await, 3);
    assert_eq!(primary.get_metric("overlay_pages"), 0);
}

#[tokio::test(start_paused = true)]
async fn hot_page_does_not_wait_for_the_log_and_shares_appends() {
    let primary =
        Cluster::new().start_primary_with(|config| config.max_appends_in_flight = 2).await;
    primary.log.gates().append.replies.hold_all();
    let mut pending = Vec::new();
    for index in 0..100 {
        pending.push(primary.submit_commit(&index.to_string(), &[create_add(1, 1)]).await);
        run_until_idle().await;
    }
    assert_eq!(primary.get_metric("appends_total"), 2);
    primary.log.gates().append.replies.open();
    for commit in pending {
        commit.wait().await.unwrap();
    }
    assert_eq!((primary.read_visible(1).await, primary.get_metric("appends_total")), (100, 3));
}

#[tokio::test(start_paused = true)]
async fn records_stream_to_the_log_in_small_appends_while_none_is_acknowledged() {
    let primary = Cluster::new().start_primary().await;
    primary.log.gates().append.replies.hold_all();
    let write = [Operation::Write { page: PageId(1), offset: 0, bytes: vec![7; 4096].into() }];
    for index in 0..104 {
        let _ = primary.submit_commit(&index.to_string(), &write).await;
        run_until_idle().await;
    }
    assert_eq!(primary.get_metric("appends_total"), 4 + 100 / 4);
}

#[tokio::test(start_paused = true)]
async fn slow_fetch_delays_no_other_commit_and_misses_no_change() {
    let write_then_discard = [vec![create_write(1, 50)], vec![create_discard(0, 9)]];
    let discard_then_write = [vec![create_discard(0, 9)], vec![create_write(1, 50)]];
    let only_discard = [vec![create_discard(0, 9)], vec![create_add(20, 1)]];
    for (commits, expected) in
        [(write_then_discard, 1), (discard_then_write, 51), (only_discard, 1)]
    {
        let primary = Cluster::new().start_primary().await;
        primary.run_commit("setup", &[create_write(1, 7)]).await.unwrap();
        primary.pages.gates().replies.hold_if(|request| request.page == PageId(1));
        let slow = primary.spawn_commit("slow", &[create_add(1, 1)]).await;
        // These become durable and leave the overlay while the image with 7 is still in flight.
        for (index, operations) in commits.iter().enumerate() {
            primary.run_commit(&index.to_string(), operations).await.unwrap();
        }
        assert!(!slow.is_finished());
        primary.pages.gates().replies.open();
        slow.await.unwrap().unwrap();
        assert_eq!(primary.read_latest(1).await, expected);
        assert_eq!(primary.get_metric("overlay_pages"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn later_commit_sees_an_undurable_discard() {
    let primary = Cluster::new().start_primary().await;
    let lsn = primary.run_commit("a", &[create_write(1, 7)]).await.unwrap();
    primary.log.gates().append.requests.hold_all();
    let _discard = primary.submit_commit("b", &[create_discard(0, 9)]).await;
    let check = primary.submit_commit("c", &[Operation::CheckLsn { page: PageId(1), lsn }]).await;
    let add = primary.submit_commit("d", &[create_add(1, 1)]).await;
    primary.log.gates().append.requests.open();
    assert_error!(check.wait().await, Error::Conflict { .. });
    add.wait().await.unwrap();
    assert_eq!(primary.read_latest(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn commit_reads_more_pages_than_the_cache_holds() {
    let primary = Cluster::new().start_primary_with(|config| config.cache.capacity_bytes = 0).await;
    let operations: Vec<_> = (0..200).map(|page| create_add(page, 3)).collect();
    primary.run_commit("a", &operations).await.unwrap();
    primary.run_commit("b", &operations).await.unwrap();
    assert_eq!((primary.read_latest(0).await, primary.read_latest(199).await), (6, 6));
}

#[tokio::test(start_paused = true)]
async fn deadline_gives_timeout_before_sequencing_and_unknown_after() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    let end_lsn = cluster.log.end_lsn();
    let expired = primary.commit(create_transaction("a", &[create_write(1, 1)]), Deadline::now());
    assert_error!(expired.await, Error::Timeout { .. });
    primary.pages.gates().requests.hold_all();
    assert_error!(primary.run_commit("a", &[create_add(1, 1)]).await, Error::Timeout { .. });
    wait_until(|| primary.get_metric("overlay_pages") == 0).await;
    assert_eq!(cluster.log.end_lsn(), end_lsn);

    primary.pages.gates().requests.open();
    primary.log.gates().append.requests.hold_all();
    assert_error!(primary.run_commit("a", &[create_add(1, 1)]).await, Error::Unknown(_));
    assert_error!(primary.run_commit("a", &[create_add(1, 1)]).await, Error::Unknown(_));
    assert_error!(primary.run_commit("b", &[create_check_min(1, 2)]).await, Error::Unknown(_));
    primary.log.gates().append.requests.open();
    primary.run_commit("a", &[create_add(1, 1)]).await.unwrap();
    assert_eq!(primary.read_latest(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn dropped_commit_releases_its_pages_or_still_commits() {
    let primary = Cluster::new().start_primary().await;
    primary.pages.gates().requests.hold_all();
    let reading = primary.spawn_commit("a", &[create_add(1, 1)]).await;
    wait_until(|| primary.get_metric("overlay_pages") == 1).await;
    reading.abort();
    wait_until(|| primary.get_metric("overlay_pages") == 0).await;
    primary.pages.gates().requests.open();

    drop(primary.submit_commit("b", &[create_write(2, 9)]).await);
    run_until_idle().await;
    assert_eq!((primary.read_latest(1).await, primary.read_latest(2).await), (0, 9));
}

#[tokio::test(start_paused = true)]
async fn refuses_new_commits_under_overload_but_answers_duplicates() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary_with(|config| config.max_bytes_in_flight = 100).await;
    let lsn = primary.run_commit("a", &[create_write(1, 1)]).await.unwrap();

    cluster.log.set_overloaded(true);
    assert_error!(primary.run_commit("b", &[create_add(1, 1)]).await, Error::Overloaded { .. });
    assert_eq!(primary.run_commit("a", &[create_write(1, 1)]).await, Ok(lsn));
    cluster.log.set_overloaded(false);

    primary.log.gates().append.requests.hold_all();
    let _first = primary.submit_commit("b", &[create_write(1, 2)]).await;
    let second = primary.submit_commit("c", &[create_write(1, 3)]).await;
    let transaction = create_transaction("d", &[create_write(1, 4)]);
    let deadline = create_deadline() - TIMEOUT / 2;
    assert_error!(primary.submit(transaction.clone(), deadline).await, Error::Overloaded { .. });
    assert_error!(primary.commit(transaction, deadline).await, Error::Timeout { .. });
    primary.log.gates().append.requests.open();
    second.wait().await.unwrap();
    assert_eq!(primary.read_latest(1).await, 3);
    primary.run_commit("d", &[create_write(1, 4)]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn shutdown_drains_commits_and_closes_the_writer() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary().await;
    primary.log.gates().append.requests.set_delay(TIMEOUT / 4);
    let pending = primary.submit_commit("a", &[create_write(1, 1)]).await;
    primary.shut_down(create_deadline()).await;
    assert_eq!(pending.wait().await, Ok(cluster.log.end_lsn()));
    assert_error!(primary.run_commit("b", &[create_write(1, 2)]).await, Error::Unavailable(_));
    assert_error!(primary.read_number(Position::Latest, 1).await, Error::Unavailable(_));
    assert!(!cluster.log.get_status().is_writer_active);
}

#[tokio::test(start_paused = true)]
async fn stalled_log_does_not_delay_a_refusal() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary_with(|config| config.max_appends_in_flight = 1).await;
    primary.isolate();
    let _stalled = primary.spawn_commit("a", &[create_write(1, 1)]).await;
    cluster.log.set_overloaded(true);
    let started_at = Deadline::now();
    assert_error!(primary.run_commit("b", &[create_write(1, 2)]).await, Error::Overloaded { .. });
    assert!(started_at.elapsed().as_millis() <= 20);
}

#[tokio::test(start_paused = true)]
async fn driver_lets_other_tasks_run_between_large_commits() {
    let primary = Cluster::new().start_primary().await;
    primary.log.gates().append.requests.hold_all();
    let operations = vec![create_write(1, 1); 1 << 16];
    let mut commits = Vec::from_iter((0..8).map(|index| {
        Box::pin(
            primary.commit(create_transaction(&index.to_string(), &operations), create_deadline()),
        )
    }));
    for commit in &mut commits {
        assert!(futures::poll!(commit).is_pending());
    }
    // The driver sends what it has evaluated, so one drain of the inbox gives one append.
    run_until_idle().await;
    assert!(primary.get_metric("appends_total") > 1);
    primary.log.gates().append.requests.open();
    let lsns = futures::future::try_join_all(commits).await.unwrap();
    assert!(lsns.is_sorted());
}
