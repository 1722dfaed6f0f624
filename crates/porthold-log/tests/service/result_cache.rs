//! Repeated per-page reads, which the nodes answer from cached results, compared with a model.

use std::time::Duration;

use futures::stream::{self, StreamExt};
use porthold_core::{CommitId, Error, LogBatch, LogIndex, Lsn, PageId, PageRange, encode_commit};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use crate::cluster::{NODE_COUNT, TIMEOUT, TestCluster};
use crate::history::{History, create_patch};
use crate::page_index::{Change, check_page_read, create_request};
use crate::restores::{open_next_writer, restart_with_marks};
use crate::truncation::{report_both, wait_for_truncation};

struct Model {
    random: StdRng,
    changes: Vec<Change>,
    /// The lowest `after_lsn` that every node serves.
    start_lsn: Lsn,
}

impl Model {
    /// Page 0 is in a quarter of the commits, and the highest pages in one of a thousand.
    fn draw_page(&mut self) -> PageId {
        let limit = 1 << self.random.random_range(0..8);
        PageId(self.random.random_range(0..limit))
    }

    fn create_batch(&mut self, start_lsn: Lsn) -> LogBatch {
        let mut bytes = Vec::new();
        for _ in 0..self.random.random_range(1..300) {
            let (page, first) = (self.draw_page(), self.draw_page());
            let random = &mut self.random;
            let range = random.random_ratio(1, 100).then_some(PageRange { first, count: 3 });
            let offset = random.random_range(0..1024);
            let data = Vec::from_iter((0..random.random_range(1..64)).map(|_| random.random()));
            let (id, patch) = (CommitId(random.random()), create_patch(offset, &data));
            encode_commit(&mut bytes, id, 0, range.as_slice(), [(page, patch.view())]);
            let lsn = Lsn(start_lsn.0 + bytes.len() as u64);
            let discarded = range.iter().flat_map(|range| first.0..first.0 + range.count);
            self.changes.extend(discarded.map(|page| (lsn, PageId(page), None)));
            self.changes.push((lsn, page, Some((offset, data))));
        }
        LogBatch { start_lsn, bytes: bytes.into() }
    }

    /// Draws an end of the log, or an LSN within 1 of a change, usually to `page`.
    fn draw_lsn(&mut self, page: PageId) -> Lsn {
        let end_lsn = self.changes.last().unwrap().0;
        let kind = self.random.random_range(0..6);
        let changes = self.changes.iter().filter(|change| change.0 > self.start_lsn);
        let changes = Vec::from_iter(changes.filter(|change| change.1 == page || kind == 2));
        match (kind, changes.choose(&mut self.random)) {
            (0, _) | (_, None) => self.start_lsn,
            (1, _) => end_lsn,
            (_, Some((lsn, ..))) => Lsn(lsn.0 - 1 + self.random.random_range(0..3)).min(end_lsn),
        }
    }

    /// Writes in a new epoch, and checks reads after each batch.
    async fn run_epoch(&mut self, cluster: &TestCluster) {
        let log = cluster.connect("primary");
        let writer = open_next_writer(&log).await;
        let mut end_lsn = writer.start_lsn();
        for _ in 0..20 {
            let batch = self.create_batch(end_lsn);
            end_lsn = batch.end_lsn();
            timeout(TIMEOUT, writer.append(batch)).await.unwrap().unwrap();
            let requests = Vec::from_iter((0..200).map(|_| {
                let page = self.draw_page();
                let mut lsns = [(); 3].map(|()| self.draw_lsn(page));
                lsns.sort();
                (page, lsns)
            }));
            let check_request = |(page, lsns)| check_page_read(&log, &self.changes, page, lsns);
            stream::iter(requests).for_each_concurrent(32, check_request).await;
        }
    }
}

#[tokio::test]
async fn cached_results_are_exact_across_discards_truncation_and_a_restore() {
    let seed = std::env::var("PORTHOLD_SEED").map_or(1, |seed| seed.parse().unwrap());
    println!("PORTHOLD_SEED={seed}");
    let mut cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let mut model =
        Model { random: StdRng::seed_from_u64(seed), changes: Vec::new(), start_lsn: Lsn(0) };
    model.run_epoch(&cluster).await;

    // Entries now start below the log's start.
    model.start_lsn = model.changes[model.changes.len() / 2].0;
    let log = cluster.connect("reporter");
    report_both(&log, model.start_lsn);
    for index in 0..NODE_COUNT {
        wait_for_truncation(&cluster, index, Lsn(0)).await;
    }
    drop(log);
    model.run_epoch(&cluster).await;

    cluster.stop_all().await;
    let disks = Vec::from_iter((0..NODE_COUNT).map(|index| cluster.save_disk(index)));
    let saved_changes = model.changes.clone();
    cluster.start_all().await;
    model.run_epoch(&cluster).await;

    // The last epoch's changes are lost, and intervals span a gap.
    cluster.stop_all().await;
    disks.iter().enumerate().for_each(|(index, disk)| cluster.restore_disk(index, disk));
    restart_with_marks(&mut cluster, 1 << 40).await;
    model.changes = saved_changes;
    model.run_epoch(&cluster).await;
    assert!(model.changes.last().unwrap().0 > Lsn(1 << 40));
}

#[tokio::test]
async fn one_entry_serves_computes_that_start_at_different_lsns() {
    let cluster = TestCluster::start().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    let page = PageId(1);
    let lsns = [1, 2, 3, 4, 5]
        .map(|byte| history.add_commit(&[], &[(page, create_patch(byte.into(), &[byte]))]));
    history.commit_batch().await;
    let log = cluster.connect_to_node(0);
    // Only the first read, and the first below the entry's last change, start from nothing.
    for (after, through, miss_count) in
        [(1, 3, 1), (1, 4, 1), (1, 3, 1), (1, 2, 2), (1, 4, 2), (1, 2, 2), (0, 2, 2)]
    {
        let reply = log.read_page_changes(create_request(page, lsns[after], lsns[through])).await;
        assert_eq!(reply.unwrap().records[0].lsn, lsns[through]);
        assert_eq!(cluster.get_metric(0, "log_result_cache_misses_total"), miss_count);
    }
}

#[tokio::test]
async fn cache_stays_within_its_bound() {
    const CAPACITY_BYTES: u64 = 64 << 10;
    let cluster =
        TestCluster::start_with(|cluster| cluster.options.result_cache_bytes = CAPACITY_BYTES)
            .await;
    let mut history = History::open(&cluster.connect("primary")).await;
    history.write_commits(1000).await;
    let (log, end_lsn) = (cluster.connect_to_node(0), history.get_end_lsn());
    let check_page = async |page: usize| {
        let request = create_request(PageId(page as u64), Lsn(0), end_lsn);
        let reply = log.read_page_changes(request).await.unwrap();
        assert_eq!(reply.records[0].lsn, history.commits[page].lsn);
    };
    stream::iter((0..1000).chain(0..1000)).for_each_concurrent(32, check_page).await;
    let used_bytes = cluster.get_metric(0, "log_result_cache_bytes");
    assert!((CAPACITY_BYTES / 2..=CAPACITY_BYTES).contains(&used_bytes), "{used_bytes}");
}

#[tokio::test]
async fn cached_interval_is_refused_once_it_is_truncated() {
    let cluster =
        TestCluster::start_with(|cluster| cluster.config.settings.log_retention = Duration::ZERO)
            .await;
    let primary = cluster.connect("primary");
    let mut history = History::open(&primary).await;
    for _ in 0..20 {
        history.write_commits(50).await;
    }
    let (log, end_lsn) = (cluster.connect_to_node(0), history.get_end_lsn());
    let read_page = || log.read_page_changes(create_request(PageId(1), Lsn(0), end_lsn));
    read_page().await.unwrap();
    report_both(&primary, end_lsn);
    let wait_for_error = async {
        loop {
            if let Err(error) = read_page().await {
                return error;
            }
        }
    };
    let error = timeout(TIMEOUT, wait_for_error).await.unwrap();
    assert!(matches!(error, Error::TooOld { .. }), "{error:?}");
}
