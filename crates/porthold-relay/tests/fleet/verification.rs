//! Relays that send what the log does not hold, or that must not serve a child.

use std::time::Duration;

use porthold_core::{Deadline, EpochId, LogFeed, Lsn};
use porthold_protocol::relay::RelayMessage;
use porthold_relay::TreePosition;
use tokio::time::sleep;

use crate::fixture::Fleet;

const SECOND: Duration = Duration::from_secs(1);

/// Asserts that the children of a root reject its messages after `filter`, and lose no record.
async fn check_rejected(filter: impl Fn(RelayMessage) -> Option<RelayMessage> + Send + 'static) {
    let fleet = Fleet::start(15).await;
    *fleet.get_member(0).interface.filter.lock() = Some(Box::new(filter));
    fleet.write_commits(SECOND / 2).await;
    fleet.verify_members(&[]).await;
    assert!(fleet.sum_metric("relay_rejected_messages_total") >= 4.0);
}

#[tokio::test(start_paused = true)]
async fn rejects_a_corrupt_record() {
    check_rejected(|mut message| {
        if let RelayMessage::Records { chunk, .. } = &mut message {
            *chunk = [&chunk[..chunk.len() - 1], &[0]].concat().into();
        }
        Some(message)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn rejects_a_gap() {
    check_rejected(|message| match message {
        RelayMessage::Records { start_lsn, .. } if start_lsn.0 / 1000 % 2 == 0 => None,
        message => Some(message),
    })
    .await;
}

fn change_epoch_id(mut message: RelayMessage) -> Option<RelayMessage> {
    if let RelayMessage::Records { end, .. } = &mut message {
        end.epoch_id = EpochId(!end.epoch_id.0);
    }
    Some(message)
}

#[tokio::test(start_paused = true)]
async fn rejects_records_of_another_history() {
    check_rejected(change_epoch_id).await;
}

#[tokio::test(start_paused = true)]
async fn does_not_alternate_between_relays_whose_records_it_rejects() {
    for faulty_count in [2, 3] {
        let fleet = Fleet::start(15).await;
        for index in 0..faulty_count {
            *fleet.get_member(index).interface.filter.lock() = Some(Box::new(change_epoch_id));
        }
        fleet.write_commits(SECOND).await;
        assert!(fleet.verify_members(&[]).await < Duration::from_millis(300));
    }
}

/// The lost records are of the epoch that is the newest after the restore too.
#[tokio::test(start_paused = true)]
async fn takes_no_lost_record_from_a_relay_that_predates_a_restore() {
    let mut fleet = Fleet::start(4).await;
    let backup_lsn = fleet.log.end_lsn();
    fleet.write_commits(SECOND / 10).await;
    fleet.verify_members(&[]).await;
    // These relays do not notice the restore.
    let pause_replay = |index| fleet.get_member(index).replay.clone().try_lock_owned().unwrap();
    let _guards = [0, 1, 2].map(pause_replay);
    fleet.write_commits(SECOND / 10).await;
    fleet.log = fleet.log.restore(backup_lsn);
    fleet.start_member(3);
    sleep(SECOND).await;
    fleet.verify_members(&[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn asks_the_log_if_a_relayed_status_is_behind_or_of_another_history() {
    let fleet = Fleet::start(4).await;
    let child = fleet.get_member(3);
    for (lost_bytes, id_mask) in [(0, 0), (1, 0), (0, 1)] {
        *fleet.get_member(0).interface.filter.lock() = Some(Box::new(move |mut message| {
            if let RelayMessage::Status(Some((status, epoch_id))) = &mut message {
                status.end_lsn = Lsn(status.end_lsn.0 - lost_bytes);
                epoch_id.0 ^= id_mask;
            }
            Some(message)
        }));
        fleet.verify_members(&[]).await;
        let initial_count = child.get_metric("relay_direct_status_reads_total");
        let status = child.relay.read_status(Deadline::now() + SECOND).await;
        assert_eq!(status, Ok(fleet.log.get_status()));
        let has_asked_log = child.get_metric("relay_direct_status_reads_total") > initial_count;
        assert_eq!(has_asked_log, (lost_bytes, id_mask) != (0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn members_whose_cluster_files_differ_form_no_cycle() {
    for size in 2..=5 {
        let fleet = Fleet::new(size);
        for index in 0..size {
            let (name, parent) =
                (format!("replica-{index}"), format!("replica-{}", (index + 1) % size));
            let tree = TreePosition { name, level: 1, parents: vec![parent] };
            fleet.start_member_at(index, tree);
        }
        // On an idle log, a parent that would close the cycle keeps up as well as any source.
        for _ in 0..4 {
            fleet.write_commits(SECOND).await;
            let max_age = fleet.verify_members(&[]).await;
            assert!(max_age < Duration::from_millis(100), "size={size} max_age={max_age:?}");
            sleep(6 * SECOND).await;
            assert_eq!(fleet.count_log_subscribers(), 1, "size={size}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn relays_for_a_replica_that_was_added_later() {
    let mut fleet = Fleet::start(3).await;
    fleet.size = 4;
    fleet.start_member(3);
    fleet.write_commits(SECOND).await;
    fleet.verify_members(&[]).await;
    assert_eq!(fleet.get_member(3).get_metric("relay_parent"), 0.0);
}
