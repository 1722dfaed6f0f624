//! The sliding minimum of snapshot holds.

use std::time::Duration;

use porthold_core::{Lsn, SnapshotHolds};
use tokio::time::advance;

const RETENTION: Duration = Duration::from_secs(64);

#[tokio::test(start_paused = true)]
async fn each_hold_lasts_for_retention_and_little_more() {
    let mut holds = SnapshotHolds::default();
    let held_lsns: Vec<_> = (0..500).map(|second| Lsn(10 * second + second * 7919 % 400)).collect();
    for (second, &lsn) in held_lsns.iter().enumerate() {
        holds.add_hold(lsn, RETENTION);
        let find_min = |age: usize| held_lsns[second.saturating_sub(age)..=second].iter().min();
        let held_lsn = holds.find_held_lsn();
        assert!((find_min(68)..=find_min(63)).contains(&held_lsn.as_ref()), "second={second}");
        advance(Duration::from_secs(1)).await;
    }
    advance(RETENTION + RETENTION / 16).await;
    assert_eq!(holds.find_held_lsn(), None);
}
