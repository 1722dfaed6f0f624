//! P5: whatever an owner has, a read returns the same page.

use std::time::Duration;

use porthold_compute::Position;

use crate::fixture::{FETCH_DELAY, Fleet};

const PAGE: u64 = 7;

#[tokio::test(start_paused = true)]
async fn wiped_owner_fetches_the_page_again() {
    let fleet = Fleet::new();
    let lsn = fleet.log.commit_writes(&[(PAGE, 0, b"one")]);
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    reader.check_read_at(PAGE, Position::Min(lsn)).await;
    let lsn = fleet.log.commit_writes(&[(PAGE, 1, b"two")]);
    owner.wait_for_lsn(lsn).await;

    owner.compute.cache().clear();
    reader.compute.cache().clear();

    assert_eq!(reader.check_read_at(PAGE, Position::Min(lsn)).await, FETCH_DELAY);
    assert_eq!([owner.count_fetches(), reader.count_fetches()], [2, 0]);
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_lagging_owner_is_rolled_forward_with_no_wait() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.check_read(PAGE).await;
    owner.pause_replay().await;
    fleet.log.commit_writes(&[(PAGE, 0, b"one")]);
    let lsn = fleet.log.commit_writes(&[(PAGE, 2, b"two")]);

    assert_eq!(reader.check_read_at(PAGE, Position::Min(lsn)).await, Duration::ZERO);

    assert!(owner.compute.cache().visible_lsn() < lsn);
    assert_eq!(reader.count_outcome("used"), 1);
}

#[tokio::test(start_paused = true)]
async fn owner_that_lags_past_the_readers_log_tail_refuses_at_once() {
    let fleet = Fleet::new();
    let owner = fleet.start_owner(0).await;
    owner.check_read(PAGE).await;
    owner.pause_replay().await;
    fleet.log.commit_writes(&[(PAGE, 0, b"one")]);
    let reader = fleet.start_reader(1).await;

    assert_eq!(reader.check_read(PAGE).await, FETCH_DELAY);

    assert_eq!(owner.get_metric("peer_served_refusals_total"), 1);
    assert_eq!(reader.count_fetches(), 1);
}

#[tokio::test(start_paused = true)]
async fn owner_that_is_ahead_returns_the_version_of_the_reads_lsn() {
    let fleet = Fleet::new();
    let old_lsn = fleet.log.commit_writes(&[(PAGE, 0, b"old"), (PAGE + 1, 0, b"old")]);
    let owner = fleet.start_owner(0).await;
    let reader = fleet.start_reader(1).await;
    owner.check_read(PAGE).await;
    reader.pause_replay().await;
    let new_lsn = fleet.log.commit_writes(&[(PAGE, 0, b"new"), (PAGE + 1, 0, b"new")]);
    // The first page has its old version in the undo log, and the second does not.
    owner.check_read_at(PAGE + 1, Position::Min(new_lsn)).await;

    assert_eq!(reader.check_read_at(PAGE, Position::At(old_lsn)).await, Duration::ZERO);
    assert_eq!(reader.check_read_at(PAGE + 1, Position::At(old_lsn)).await, FETCH_DELAY);
    reader.compute.set_replay_paused(false);
    assert_eq!(reader.check_read_at(PAGE, Position::Min(new_lsn)).await, Duration::ZERO);

    assert_eq!(reader.count_fetches(), 0);
}

#[tokio::test(start_paused = true)]
async fn image_of_another_history_at_the_same_lsn_is_not_used() {
    let fleet = Fleet::new();
    let lsn = fleet.log.commit_writes(&[(PAGE, 0, b"kept")]);
    let other_fleet = fleet.create_other_history();
    assert_eq!(other_fleet.log.commit_writes(&[(PAGE, 0, b"lost")]), lsn);
    let owner = other_fleet.start_owner(0).await;
    owner.check_read(PAGE).await;
    let reader = fleet.start_reader(1).await;

    reader.check_read_at(PAGE, Position::Min(lsn)).await;

    assert_eq!(reader.get_metric("peer_unproved_images_total"), 1);
    assert_eq!(reader.count_fetches(), 1);
}
