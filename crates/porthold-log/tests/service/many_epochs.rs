//! The cost of the lineage when writers come and go.

use std::time::Duration;

use porthold_client::LogClient;
use porthold_core::metrics::Registry;
use porthold_core::{EpochId, FileFormat, LogService, Lsn, WriterIdentity};
use porthold_protocol::wire::LogManifest;
use prost::Message;

use crate::cluster::{NODE_COUNT, TestCluster, create_deadline, wait_until};
use crate::history::History;

const EPOCH_BYTES: usize = 16;

fn count_received_epochs(log: &LogClient) -> usize {
    let mut metrics = Registry::new();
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
    // A message limits the number of its entries and the size of their records, but not these names.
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

#[tokio::test]
async fn opens_and_copies_a_checkpoint_whose_epochs_exceed_a_message() {
    const EPOCH_COUNT: u64 = 300_000;
    let mut cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    history.write_commits(2000).await;
    log.report_durable_lsn("page-0", history.get_end_lsn());
    log.report_durable_lsn("page-1", history.get_end_lsn());
    for index in 0..NODE_COUNT {
        let is_truncated = || cluster.get_metric(index, "log_start_lsn") > EPOCH_COUNT;
        wait_until("the log is truncated", is_truncated).await;
    }
    let end_lsn = history.get_end_lsn();
    drop((history, log));
    cluster.stop_all().await;
    // Opening that many epochs takes minutes, so each of the first LSNs gets one, with itself as its id.
    let epochs = (0..EPOCH_COUNT).flat_map(|lsn| [lsn, lsn + 1]).flat_map(u64::to_le_bytes);
    for index in 1..NODE_COUNT {
        let (path, database) =
            (cluster.locate_directory(index).join("manifest"), cluster.config.database);
        let bytes = std::fs::read(&path).unwrap();
        let version = u32::from_le_bytes(bytes[8..12].try_into().unwrap());
        let format = FileFormat { magic: *b"PHLOGMAN", version };
        let mut manifest =
            LogManifest::decode(format.decode_file(&bytes, database).unwrap()).unwrap();
        let checkpoint = manifest.snapshot.as_mut().unwrap().checkpoint.as_mut().unwrap();
        checkpoint.state.as_mut().unwrap().epochs = epochs.clone().collect();
        std::fs::write(path, format.encode_file(database, &manifest.encode_to_vec())).unwrap();
    }
    cluster.wipe_disk(0);
    cluster.start_all().await;
    cluster.wait_until_running().await;
    cluster.stop_node(1).await;

    let log = cluster.connect("reader");
    assert_eq!(log.read_status(create_deadline()).await.unwrap().end_lsn, end_lsn);
    assert_eq!(log.fetch_epoch_id(Lsn(1), create_deadline()).await, Ok(EpochId(1)));
    assert!(log.get_lineage().list_epochs().iter().map(|epoch| epoch.id.0).eq(1..=EPOCH_COUNT));
}
