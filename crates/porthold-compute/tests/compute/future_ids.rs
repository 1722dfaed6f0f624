//! A wrong clock neither expires a correct UUIDv7 nor runs one twice (invariant 16).

use std::time::Duration;

use porthold_core::{Error, Lsn, Result};
use porthold_memory::LogOptions;

use crate::fixture::*;

const REMEMBERED_COUNT: usize = 4;
const SKEW_SECONDS: u64 = 8 * 3600;

fn create_cluster() -> Cluster {
    let cluster = Cluster::new();
    cluster.log.set_options(LogOptions {
        commit_id_limit: REMEMBERED_COUNT,
        dated_id_limit: REMEMBERED_COUNT,
        ..Default::default()
    });
    cluster
}

async fn start_primary_at(cluster: &Cluster, unix_seconds: u64) -> Node {
    let primary = cluster.start_primary_with(|config| {
        config.remembered_commit_ids = REMEMBERED_COUNT;
        config.wall_clock = create_clock(tokio::time::Instant::now(), unix_seconds);
    });
    primary.await
}

async fn commit_deposit(primary: &Node, id_seconds: u64) -> Result<Lsn> {
    primary.run_commit(&format_dated_id(id_seconds, 0), &[create_add(1, 1)]).await
}

/// Commits 10 ids of the first seconds, so that the primary forgets every earlier commit.
async fn commit_correct_ids(primary: &Node) {
    for id_seconds in START_UNIX_SECONDS - 9..=START_UNIX_SECONDS {
        commit_deposit(primary, id_seconds).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn id_from_the_future_is_kept_until_after_its_time_and_expires_no_other() {
    let cluster = create_cluster();
    let primary = start_primary_at(&cluster, START_UNIX_SECONDS).await;
    let mut outcomes = Vec::new();
    for id_seconds in [START_UNIX_SECONDS + 60, 4_000_000_000] {
        outcomes.push((id_seconds, commit_deposit(&primary, id_seconds).await.unwrap()));
    }
    commit_correct_ids(&primary).await;
    let check_resends = async |primary: &Node| {
        for &(id_seconds, lsn) in &outcomes {
            assert_eq!(commit_deposit(primary, id_seconds).await, Ok(lsn));
        }
        assert_error!(commit_deposit(primary, START_UNIX_SECONDS - 9).await, Error::Expired(_));
        assert_eq!(primary.read_latest(1).await, 12);
    };
    check_resends(&primary).await;
    tokio::time::sleep(Duration::from_secs(70)).await;
    check_resends(&primary).await;
    drop(primary);
    let successor = start_primary_at(&cluster, START_UNIX_SECONDS + 70).await;
    check_resends(&successor).await;
    // The first id is then older than a forgotten one.
    for offset in 61..=70 {
        let id = format_dated_id(START_UNIX_SECONDS + offset, 0);
        successor.run_commit(&id, &[create_add(2, 1)]).await.unwrap();
    }
    check_resends(&successor).await;
}

#[tokio::test(start_paused = true)]
async fn primary_whose_clock_is_behind_commits_correct_ids_once() {
    let cluster = create_cluster();
    for unix_seconds in [START_UNIX_SECONDS - SKEW_SECONDS, START_UNIX_SECONDS] {
        let primary = start_primary_at(&cluster, unix_seconds).await;
        commit_correct_ids(&primary).await;
        commit_correct_ids(&primary).await;
        assert_eq!(primary.read_latest(1).await, 10);
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_id_stays_expired_on_a_primary_that_takes_it_for_the_future() {
    let cluster = create_cluster();
    commit_correct_ids(&start_primary_at(&cluster, START_UNIX_SECONDS).await).await;
    let primary = start_primary_at(&cluster, START_UNIX_SECONDS - SKEW_SECONDS).await;
    assert_error!(commit_deposit(&primary, START_UNIX_SECONDS - 9).await, Error::Expired(_));
}

#[tokio::test(start_paused = true)]
async fn id_from_the_wrong_clock_of_the_primary_or_the_log_expires_no_other() {
    let (now, ahead) = (START_UNIX_SECONDS, START_UNIX_SECONDS + SKEW_SECONDS);
    for (primary_seconds, log_seconds) in [(ahead, now), (now, ahead)] {
        let cluster = create_cluster();
        cluster.log.set_unix_seconds(log_seconds);
        let primary = start_primary_at(&cluster, primary_seconds).await;
        let lsn = commit_deposit(&primary, ahead).await.unwrap();
        commit_correct_ids(&primary).await;
        assert_eq!(primary.get_metric("commit_future_ids_total"), 1);
        drop(primary);
        let successor = start_primary_at(&cluster, now).await;
        commit_deposit(&successor, now + 1).await.unwrap();
        assert_eq!(commit_deposit(&successor, ahead).await, Ok(lsn));
    }
}

#[tokio::test(start_paused = true)]
async fn dated_ids_are_not_searched_in_a_log_without_undated_ids() {
    let cluster = create_cluster();
    for first_seconds in [1000, 2000] {
        let primary = start_primary_at(&cluster, START_UNIX_SECONDS).await;
        primary.log.gates().id_search.requests.hold_all();
        for id_seconds in first_seconds..first_seconds + 10 {
            commit_deposit(&primary, id_seconds).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn kept_id_is_not_expired_by_a_search_that_failed() {
    let cluster = create_cluster();
    let primary = start_primary_at(&cluster, START_UNIX_SECONDS).await;
    let id_seconds = START_UNIX_SECONDS + 60;
    let lsn = commit_deposit(&primary, id_seconds).await.unwrap();
    tokio::time::sleep(Duration::from_secs(70)).await;
    for offset in 1..=10 {
        commit_deposit(&primary, id_seconds + offset).await.unwrap();
    }
    primary.log.gates().id_search.requests.hold_all();
    assert_error!(commit_deposit(&primary, id_seconds).await, Error::Timeout { .. });
    primary.log.gates().id_search.requests.open();
    assert_eq!(commit_deposit(&primary, id_seconds).await, Ok(lsn));
}

#[tokio::test(start_paused = true)]
async fn id_from_a_time_when_every_clock_was_ahead_expires_no_other() {
    let (cluster, now, ahead) =
        (create_cluster(), START_UNIX_SECONDS, START_UNIX_SECONDS + SKEW_SECONDS);
    cluster.log.set_unix_seconds(ahead);
    commit_deposit(&start_primary_at(&cluster, ahead).await, ahead).await.unwrap();
    cluster.log.set_unix_seconds(now);
    commit_correct_ids(&start_primary_at(&cluster, now).await).await;
    let successor = start_primary_at(&cluster, now).await;
    commit_deposit(&successor, now + 1).await.unwrap();
    for id_seconds in [now - 9, ahead] {
        assert_error!(commit_deposit(&successor, id_seconds).await, Error::Expired(_));
    }
}
