//! The subscriptions of page nodes, which carry one shard's changes.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use porthold_client::ReceivedBatch;
use porthold_core::metrics::Registry;
use porthold_core::{
    Error, LogBatch, LogService, Lsn, PageId, PageRange, Record, Result, Retention, Shard,
    ShardBatch, ShardEntry, locate_shard,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use crate::cluster::{NODE_COUNT, TIMEOUT, TestCluster};
use crate::history::{History, create_patch};

const SHARD_COUNT: u32 = 16;

async fn start_cluster() -> TestCluster {
    TestCluster::start_with(|cluster| cluster.config.shard_count = SHARD_COUNT).await
}

/// Commits records that change four pages, with a few discards and retention records.
async fn write_payments(history: &mut History, commit_count: u64) {
    let mut random = StdRng::seed_from_u64(history.get_end_lsn().0);
    for number in 1..=commit_count {
        let pages = [0, 1, 2, 3].map(|quarter| {
            let page = PageId(quarter * 97_000_000 + random.random_range(0..97_000_000));
            (page, create_patch(8, &[number as u8; 64]))
        });
        let discard = (number % 100 == 0).then_some(PageRange { first: pages[0].0, count: 500 });
        history.add_commit(discard.as_slice(), &pages);
        if number % 250 == 0 {
            history.add_retention(&Retention { horizon: Lsn(number), pins: Vec::new() });
        }
        if number % 50 == 0 || number == commit_count {
            history.commit_batch().await;
        }
    }
}

/// Asserts that `stream` has exactly the entries of shard `index` from `position` to the log's end.
async fn check_shard_stream(
    history: &History,
    stream: &mut BoxStream<'static, Result<ShardBatch>>,
    index: u32,
    mut position: Lsn,
) {
    while position < history.get_end_lsn() {
        let batch = timeout(TIMEOUT, stream.try_next()).await.unwrap().unwrap().unwrap();
        assert_eq!(batch.after_lsn(), position);
        let bytes = history.bytes[position.0 as usize..batch.through_lsn().0 as usize].to_vec();
        let records = LogBatch { start_lsn: position, bytes: bytes.into() };
        let mut expected = Vec::new();
        for (lsn, record) in records.records().map(Result::unwrap) {
            match record {
                Record::Commit(commit) => {
                    let pages = commit.pages();
                    let pages = pages.filter(|(page, _)| locate_shard(*page, SHARD_COUNT) == index);
                    expected
                        .extend(commit.discards().map(|range| (lsn, ShardEntry::Discard(range))));
                    expected
                        .extend(pages.map(|(page, patch)| (lsn, ShardEntry::Page(page, patch))));
                }
                Record::Retention(new) => expected.push((lsn, ShardEntry::Horizon(new.horizon))),
                Record::Epoch(_) => {}
            }
        }
        assert_eq!(Vec::from_iter(batch.entries()), expected, "shard={index} lsn={position}");
        position = batch.through_lsn();
    }
}

#[tokio::test]
async fn each_shard_receives_only_its_changes_from_one_parse_of_the_log() {
    let cluster = start_cluster().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    write_payments(&mut history, 4000).await;
    let log_bytes = history.get_end_lsn().0;
    let node = (cluster.find_leader().await + 1) % NODE_COUNT;
    // The later subscribers start earlier, and inside an entry.
    for (index, commit) in (0..SHARD_COUNT).zip([3020, 1010].into_iter().chain([3; 14])) {
        let (log, start_lsn) = (cluster.connect_to_node(node), history.commits[commit].lsn);
        let mut stream = log.subscribe_shard(start_lsn, Shard { index, count: SHARD_COUNT });
        check_shard_stream(&history, &mut stream, index, start_lsn).await;
        let mut metrics = Registry::new();
        log.collect_metrics(&mut metrics);
        let received_bytes = metrics["log_subscription_bytes_total"] as u64;
        assert!(received_bytes < log_bytes / 14, "received {received_bytes} of {log_bytes} bytes");
    }
    let split_bytes = cluster.get_metric(node, "log_shard_split_bytes_total");
    assert!((log_bytes / 2..=log_bytes).contains(&split_bytes), "split {split_bytes} bytes");
}

#[tokio::test]
async fn shard_stream_continues_across_lost_nodes_and_epochs_with_its_history_proof() {
    let mut cluster = start_cluster().await;
    let primary = cluster.connect("primary");
    let mut history = History::open(&primary).await;
    let log = cluster.connect("page-0");
    let mut stream = log.subscribe_shard(Lsn(0), Shard { index: 5, count: SHARD_COUNT });
    let mut position = Lsn(0);
    for node in 0..NODE_COUNT {
        cluster.stop_node(node).await;
        write_payments(&mut history, 300).await;
        // The epoch record has no entry, and still extends the covered interval.
        history.open_next_epoch(&primary).await;
        check_shard_stream(&history, &mut stream, 5, position).await;
        position = history.get_end_lsn();
        assert_eq!(log.get_lineage(), primary.get_lineage());
        cluster.start_node(node).await;
        cluster.wait_until_running().await;
    }
}

#[tokio::test]
async fn refuses_a_shard_of_another_shard_count() {
    let cluster = start_cluster().await;
    let log = cluster.connect("page-0");
    for shard in [Shard { index: 0, count: 4 }, Shard { index: SHARD_COUNT, count: SHARD_COUNT }] {
        let outcome = timeout(TIMEOUT, log.subscribe_shard(Lsn(0), shard).try_next()).await;
        assert!(matches!(outcome, Ok(Err(Error::Invalid(_)))), "{outcome:?}");
    }
}

#[tokio::test]
async fn large_entry_reaches_each_shard_without_a_copy_in_the_cache() {
    let cluster = start_cluster().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let list_changes = |index, count| {
        let pages = (0..).map(PageId).filter(move |page| locate_shard(*page, SHARD_COUNT) == index);
        pages.take(count).map(|page| (page, create_patch(0, &[page.0 as u8 | 1; 8000])))
    };
    // One entry of three records. Shard 0 gets many parts, shard 1 gets one, and shard 2 no bytes.
    let inner_lsn = history.add_commit(&[], &Vec::from_iter(list_changes(0, 1)));
    history.add_commit(&[], &Vec::from_iter(list_changes(0, 1100)));
    history.add_commit(&[], &Vec::from_iter(list_changes(1, 1)));
    history.commit_batch().await;
    write_payments(&mut history, 100).await;
    let log = cluster.connect_to_node(0);
    for (index, start_lsn) in [(0, Lsn(0)), (0, inner_lsn), (1, Lsn(0)), (2, Lsn(0))] {
        let mut stream = log.subscribe_shard(start_lsn, Shard { index, count: SHARD_COUNT });
        check_shard_stream(&history, &mut stream, index, start_lsn).await;
    }
    let split_bytes = cluster.get_metric(0, "log_shard_split_bytes_total");
    assert!(split_bytes < 1 << 20, "split_bytes={split_bytes}");
}

#[tokio::test]
async fn a_large_batch_arrives_in_a_file_or_in_memory_if_that_fails() {
    let cluster = TestCluster::start().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let start_lsn = history.get_end_lsn();
    let create_change = |page| (PageId(page), create_patch(0, &[page as u8; 8000]));
    history.add_commit(&[], &Vec::from_iter((0..450).map(create_change)));
    history.commit_batch().await;
    let bytes = history.bytes[start_lsn.0 as usize..].to_vec().into();
    let expected = ShardBatch::split_log(&LogBatch { start_lsn, bytes }, 1).unwrap().remove(0);
    for is_writable in [true, false] {
        let create_file = move |_| match is_writable {
            true => tempfile::tempfile().ok(),
            false => std::fs::File::options().write(true).open("/dev/full").ok(),
        };
        let (log, shard) = (cluster.connect("page-0"), Shard { index: 0, count: 1 });
        let mut stream = log.subscribe_shard_with_files(start_lsn, shard, Arc::new(create_file));
        let actual = match timeout(TIMEOUT, stream.try_next()).await.unwrap().unwrap().unwrap() {
            ReceivedBatch::Spilled(batch) => (true, batch.load_batch().unwrap()),
            ReceivedBatch::Memory(batch) => (false, batch),
        };
        assert!(actual == (is_writable, expected.clone()), "is_writable={is_writable}");
    }
}
