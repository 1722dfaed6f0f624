//! Snapshot holds, which travel up the tree with status requests.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, LogFeed, Lsn};
use porthold_protocol::relay::RelayMessage;

use crate::fixture::Fleet;

#[tokio::test(start_paused = true)]
async fn each_level_passes_on_the_lowest_hold_once() {
    let fleet = Fleet::start(16).await;
    let sent_lsns = Arc::new(Mutex::new(Vec::new()));
    for member in fleet.list_members() {
        let sent_lsns = sent_lsns.clone();
        *member.interface.filter.lock() = Some(Box::new(move |message| {
            if let RelayMessage::StatusRequest { held_lsn } = message {
                sent_lsns.lock().extend(held_lsn);
            }
            Some(message)
        }));
    }
    let leaf = fleet.get_member(15);
    for lsn in [9, 7, 8] {
        leaf.relay.hold_snapshot(Lsn(lsn));
    }
    // The first status of each connection comes from the log.
    for _ in 0..4 {
        leaf.relay.read_status(Deadline::now() + Duration::from_secs(1)).await.unwrap();
    }
    assert_eq!(*sent_lsns.lock(), [Lsn(7); 2]);
}
