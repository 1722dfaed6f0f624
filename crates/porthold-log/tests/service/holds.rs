//! The holds of long reads, across changes of the leader.

use std::time::Duration;

use porthold_core::{LogService, Lsn};

use crate::cluster::{TIMEOUT, TestCluster, create_deadline};
use crate::history::History;

const HELD_LSN: Lsn = Lsn(17);

/// Returns what a client that knows no earlier leader learns.
async fn read_held_lsn(cluster: &TestCluster) -> Option<Lsn> {
    let log = cluster.connect("primary");
    log.read_status(create_deadline()).await.unwrap();
    log.find_held_lsn()
}

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with(|cluster| {
        cluster.config.settings.retention = Duration::from_secs(600);
    })
    .await;
    let log = cluster.connect("primary");
    History::open(&log).await.write_commits(10).await;
    assert_eq!(read_held_lsn(&cluster).await, None);
    cluster
}

/// Returns once a majority has the hold, since the last status takes a round of heartbeats.
async fn add_hold(cluster: &TestCluster) {
    let log = cluster.connect("replica-0");
    let renew_hold = async {
        while read_held_lsn(cluster).await.is_none() || read_held_lsn(cluster).await.is_none() {
            log.hold_snapshot(HELD_LSN);
        }
    };
    tokio::time::timeout(TIMEOUT, renew_hold).await.unwrap();
}

#[tokio::test]
async fn the_next_leader_continues_the_holds() {
    let mut cluster = start_cluster().await;
    // Each follower is part of the majority in turn.
    let [_, followers @ ..] = cluster.list_roles().await;
    for index in followers {
        cluster.partition_node(index);
        add_hold(&cluster).await;
        cluster.heal_links();
    }
    let leader = cluster.find_leader().await;
    cluster.stop_node(leader).await;
    assert_eq!(read_held_lsn(&cluster).await, Some(HELD_LSN));
}

#[tokio::test]
async fn holds_outlive_a_restart_of_every_node() {
    let mut cluster = start_cluster().await;
    add_hold(&cluster).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    assert_eq!(read_held_lsn(&cluster).await, Some(HELD_LSN));
}
