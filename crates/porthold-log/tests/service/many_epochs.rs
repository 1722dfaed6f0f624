//! The cost of the lineage when writers come and go.

use std::collections::BTreeMap;

use porthold_client::LogClient;
use porthold_core::{LogService, Lsn, WriterIdentity};

use crate::cluster::{TestCluster, create_deadline};
use crate::history::History;

const EPOCH_BYTES: usize = 16;

fn count_received_epochs(log: &LogClient) -> usize {
    let mut metrics = BTreeMap::new();
    log.collect_metrics(&mut metrics);
    metrics["log_lineage_bytes_total"] as usize / EPOCH_BYTES
}

#[tokio::test]
async fn clients_receive_only_the_epochs_that_they_lack_and_need() {
    const EPOCH_COUNT: usize = 1200;
    let cluster = TestCluster::start_with_stable_leader().await;
    let [primary, subscriber, idle, late] =
        ["primary", "subscriber", "idle", "late"].map(|name| cluster.connect(name));
    let mut history = History::open(&primary).await;
    idle.read_status(create_deadline()).await.unwrap();
    let mut batches = subscriber.subscribe(history.get_end_lsn());
    for _ in 1..EPOCH_COUNT {
        let lsn = history.get_end_lsn();
        history.open_next_epoch(&primary).await;
        history.check_stream(&mut batches, lsn).await;
    }
    idle.read_status(create_deadline()).await.unwrap();
    late.read_status(create_deadline()).await.unwrap();
    assert_eq!(count_received_epochs(&late), 1024);
    history.check_log(&late, Lsn(0)).await;

    let expected = primary.get_lineage().list_epochs();
    assert_eq!(expected.len(), EPOCH_COUNT);
    for log in [&primary, &subscriber, &idle, &late] {
        assert_eq!(log.get_lineage().list_epochs(), expected);
        let received_count = count_received_epochs(log);
        assert!(received_count < 3 * EPOCH_COUNT, "received_count={received_count}");
    }
}

#[tokio::test]
async fn rebuilds_a_node_from_entries_whose_effects_exceed_a_message() {
    let mut cluster = TestCluster::start().await;
    let log = cluster.connect("primary");
    let mut writer = History::open(&log).await.writer;
    // As many bytes of effects as 60,000 epochs with short names have.
    let identity = WriterIdentity { name: "w".repeat(60_000), address: None };
    for _ in 0..100 {
        writer =
            log.open_writer(writer.epoch(), identity.clone(), create_deadline()).await.unwrap();
    }
    cluster.stop_node(0).await;
    cluster.wipe_disk(0);
    cluster.start_node(0).await;
    cluster.wait_until_running().await;
    assert_eq!(cluster.get_status(0).lsn, writer.start_lsn());
}
