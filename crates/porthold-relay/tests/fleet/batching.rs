//! How many messages carry the records, in virtual time.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_core::{DEMAND_DURATION, LogFeed};

use crate::fixture::Fleet;

const CHILD_INDEX: usize = 3;

/// Returns the messages of records during 400 commits.
async fn count_messages(fleet: &Fleet) -> f64 {
    let initial_count = fleet.sum_metric("relay_sent_messages_total");
    fleet.write_commits(Duration::from_millis(800)).await;
    fleet.sum_metric("relay_sent_messages_total") - initial_count
}

#[tokio::test(start_paused = true)]
async fn relay_that_waits_for_a_cpu_sends_fewer_messages_unless_a_read_waits() {
    let fleet = Fleet::start(CHILD_INDEX + 1).await;
    let prompt_count = count_messages(&fleet).await;

    for member in fleet.list_members() {
        member.interface.is_cpu_contended.store(true, Relaxed);
    }
    fleet.verify_members(&[]).await;
    let contended_count = count_messages(&fleet).await;
    let max_age = fleet.verify_members(&[]).await;
    assert!(contended_count < prompt_count / 3.0, "{contended_count} of {prompt_count}");
    assert!(max_age <= Duration::from_millis(12), "max_age={max_age:?}");

    let signal_demand = async {
        loop {
            fleet.get_member(CHILD_INDEX).relay.signal_demand();
            tokio::time::sleep(DEMAND_DURATION / 8).await;
        }
    };
    let demand_count = tokio::select! {
        count = count_messages(&fleet) => count,
        () = signal_demand => unreachable!("the loop does not end"),
    };
    assert!(demand_count > 0.95 * prompt_count, "{demand_count} of {prompt_count}");
    assert_eq!(fleet.sum_metric("relay_is_on_fallback"), 0.0);
}
