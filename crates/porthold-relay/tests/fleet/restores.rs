//! Members that predate a restore, next to members that were started after it (invariant 12).

use std::time::Duration;

use porthold_core::{Deadline, Error, LogFeed, LogStatus, Lsn, Result};
use tokio::time::sleep;

use crate::fixture::{Fleet, Member};

const SECOND: Duration = Duration::from_secs(1);

async fn read_status(member: &Member) -> Result<LogStatus> {
    member.relay.read_status(Deadline::now() + SECOND).await
}

#[tokio::test(start_paused = true)]
async fn relays_the_records_on_both_sides_of_a_gap() {
    for gap_length in [10, 1 << 45] {
        let mut fleet = Fleet::new(4);
        let backup_lsn = fleet.log.end_lsn();
        fleet.log = fleet.log.restore_above(backup_lsn, Lsn(backup_lsn.0 + gap_length));
        let end_lsn = fleet.log.commit_writes(&[(1, 0, &[1])]);
        fleet.start_lsn = Some(Lsn(0));
        [0, 3].into_iter().for_each(|index| fleet.start_member(index));
        fleet.verify_members(&[]).await;
        let received_bytes = fleet.get_member(3).get_metric("relay_received_bytes_total");
        assert_eq!(received_bytes, (end_lsn.0 - gap_length) as f64, "gap_length={gap_length}");
        assert_eq!(fleet.get_member(3).get_metric("relay_switches_total"), 1.0);
    }
}

/// The child's position is in both histories, so no position tells them apart.
#[tokio::test(start_paused = true)]
async fn takes_no_status_from_a_relay_that_was_started_after_a_restore() {
    for loses_records in [false, true] {
        let mut fleet = Fleet::start(4).await;
        fleet.verify_members(&[]).await;
        let (child, backup_lsn) = (fleet.get_member(3), fleet.log.end_lsn());
        if loses_records {
            fleet.log.commit_writes(&[(1, 0, &[1])]);
        }
        fleet.log = fleet.log.restore(backup_lsn);
        (0..3).for_each(|index| fleet.start_member(index));
        sleep(SECOND).await;
        let result = read_status(&child).await;
        assert!(result.is_err(), "loses_records={loses_records}: {result:?}");
    }
}

/// A child that cannot reach the log receives records from a new parent, but no status.
#[tokio::test(start_paused = true)]
async fn takes_a_status_from_a_new_parent_only_after_the_log_has_confirmed_its_own_history() {
    let fleet = Fleet::start(4).await;
    let child = fleet.get_member(3);
    let requests = &child.log.gates().status.requests;
    requests.fail_all(Error::Unavailable("unreachable".into()));
    assert_eq!(read_status(&child).await, Ok(fleet.log.get_status()));

    fleet.kill_member(0);
    fleet.write_commits(SECOND).await;
    fleet.verify_members(&[]).await;
    assert!(matches!(read_status(&child).await, Err(Error::Unavailable(_))));

    requests.open();
    assert_eq!(read_status(&child).await, Ok(fleet.log.get_status()));
    requests.fail_all(Error::Unavailable("unreachable".into()));
    assert_eq!(read_status(&child).await, Ok(fleet.log.get_status()));
}

/// The relay asks the log by itself, to accept a child. No caller receives that request's error.
#[tokio::test(start_paused = true)]
async fn relay_fails_its_own_calls_and_drops_its_children_after_one_diverged_reply() {
    let fleet = Fleet::start(28).await;
    let (relay, divergence) = (fleet.get_member(3), Error::Diverged("injected".into()));
    assert!(relay.get_metric("relay_children") > 1.0);
    // Its subscription is not polled, so only the relay itself can close the connections.
    let replay_guard = relay.replay.clone().try_lock_owned().unwrap();
    fleet.log.commit_writes(&[(1, 0, &[1])]);
    fleet.verify_members(&[3]).await;
    relay.log.gates().status.requests.fail_next(divergence.clone());
    fleet.start_member(15);
    sleep(SECOND / 2).await;

    assert_eq!(relay.get_metric("relay_children"), 0.0);
    assert_eq!(read_status(&relay).await, Err(divergence.clone()));
    drop(replay_guard);
    fleet.write_commits(SECOND).await;
    fleet.verify_members(&[3]).await;
    assert_eq!(relay.progress.lock().failure, Some(format!("{:?}", Err::<(), _>(divergence))));
}
