//! The index beyond its memory bound: reads stay exact, and its files can only cost time.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use porthold_core::{Error, LogIndex, Lsn, PageId, PageRange};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::cluster::{NODE_COUNT, TestCluster, create_deadline, wait_until};
use crate::history::{History, create_patch};
use crate::page_index::{
    Change, check_page_read, check_page_reads, check_page_sets, create_request,
    write_random_commits,
};
use crate::truncation::{report_both, wait_for_truncation};

const MAX_INDEX_BYTES: u64 = 40_000;

/// A cluster whose log has an index of about ten times `MAX_INDEX_BYTES`.
struct LaggingCluster {
    cluster: TestCluster,
    history: History,
    changes: Vec<Change>,
    random: StdRng,
}

async fn start_with_small_index() -> TestCluster {
    TestCluster::start_with(|cluster| {
        cluster.options.max_index_bytes = MAX_INDEX_BYTES as usize;
        cluster.options.index_run_bytes = 16 << 10;
        // So that every read searches the index.
        cluster.options.result_cache_bytes = 0;
        cluster.config.settings.log_retention = Duration::ZERO;
    })
    .await
}

fn count_memory_bytes(cluster: &TestCluster, node: usize) -> u64 {
    let metrics = cluster.gather_metrics(node);
    (metrics["log_index_bytes"] - metrics["log_index_file_bytes"]) as u64
}

/// Waits until `node` has indexed through `lsn`, within its bound, and has merged its files.
async fn wait_for_index(cluster: &TestCluster, node: usize, lsn: Lsn) {
    wait_until("the log is indexed within the bound", || {
        cluster.get_metric(node, "log_indexed_lsn") == lsn.0
            && count_memory_bytes(cluster, node) <= MAX_INDEX_BYTES
            && cluster.get_metric(node, "log_index_files") <= 12
    })
    .await;
}

/// Opens the files without a name that `node` has in its directory.
fn open_index_files(cluster: &TestCluster, node: usize) -> Vec<File> {
    let prefix = format!("{}/#", cluster.locate_directory(node).display());
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    descriptors
        .filter(|path| {
            fs::read_link(path).is_ok_and(|it| it.to_string_lossy().starts_with(&prefix))
        })
        .filter_map(|path| File::options().write(true).open(path).ok())
        .collect()
}

impl LaggingCluster {
    async fn start(seed: u64) -> Self {
        let cluster = start_with_small_index().await;
        let log = cluster.connect("primary");
        let mut history = History::open(&log).await;
        let mut changes = Vec::new();
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..40 {
            write_random_commits(&mut history, &mut changes, &mut random).await;
            check_page_reads(&log, &changes, &mut random, 20).await;
        }
        for node in 0..NODE_COUNT {
            wait_for_index(&cluster, node, history.get_end_lsn()).await;
            assert!(cluster.get_metric(node, "log_index_file_bytes") > 4 * MAX_INDEX_BYTES);
        }
        Self { cluster, history, changes, random }
    }

    async fn check_reads(&mut self, log: &dyn LogIndex) {
        check_page_reads(log, &self.changes, &mut self.random, 500).await;
        check_page_sets(log, &self.changes).await;
    }
}

#[tokio::test]
async fn reads_beyond_the_memory_bound_are_exact_before_and_after_a_restart() {
    let mut lagging = LaggingCluster::start(1).await;
    lagging.check_reads(&lagging.cluster.connect("replica-0")).await;
    lagging.cluster.stop_all().await;
    lagging.cluster.start_all().await;
    lagging.check_reads(&lagging.cluster.connect("replica-0")).await;
    wait_for_index(&lagging.cluster, 0, lagging.history.get_end_lsn()).await;
}

#[tokio::test]
async fn damaged_files_are_replaced_and_give_no_wrong_answer() {
    let mut lagging = LaggingCluster::start(2).await;
    let overwrite_bytes = |file: &File| {
        for offset in (0..file.metadata().unwrap().len()).step_by(997) {
            file.write_all_at(&[0x55], offset).unwrap();
        }
    };
    let truncate_file = |file: &File| file.set_len(100).unwrap();
    for damage_file in [overwrite_bytes, truncate_file] {
        let files = open_index_files(&lagging.cluster, 0);
        assert!(!files.is_empty());
        files.iter().for_each(damage_file);
        lagging.check_reads(&lagging.cluster.connect("replica-0")).await;

        // The test's own descriptor is the last one of a replaced file.
        let get_inode = |file: &File| file.metadata().unwrap().ino();
        let damaged_inodes = Vec::from_iter(files.iter().map(get_inode));
        let count_damaged_descriptors = |cluster: &TestCluster| {
            let inodes = Vec::from_iter(open_index_files(cluster, 0).iter().map(get_inode));
            inodes.iter().filter(|inode| damaged_inodes.contains(inode)).count()
        };
        let log = lagging.cluster.connect_to_node(0);
        let end_lsn = lagging.history.get_end_lsn();
        let deadline = create_deadline();
        while count_damaged_descriptors(&lagging.cluster) > files.len() {
            assert!(Instant::now() < deadline, "a damaged file is still in use");
            let page = PageId(lagging.random.random_range(0..8192));
            let reply = log.read_page_changes(create_request(page, Lsn(0), end_lsn)).await;
            assert!(matches!(reply, Ok(_) | Err(Error::Unavailable(_))), "{reply:?}");
        }
        drop(files);
        wait_for_index(&lagging.cluster, 0, end_lsn).await;
        lagging.check_reads(&log).await;
    }
}

#[tokio::test]
async fn truncation_frees_the_files_and_keeps_later_reads_exact() {
    let LaggingCluster { cluster, mut history, changes, .. } = LaggingCluster::start(3).await;
    let log = cluster.connect_to_node(0);
    let end_lsn = history.get_end_lsn();
    report_both(&log, Lsn(end_lsn.0 / 3));
    let start_lsn = wait_for_truncation(&cluster, 0, Lsn(0)).await;
    for page in (0..100).map(PageId) {
        let lsns = [Lsn(end_lsn.0 / 3), Lsn(end_lsn.0 / 2), end_lsn];
        check_page_read(&log, &changes, page, lsns).await;
    }
    let request = create_request(PageId(1), Lsn(start_lsn.0 - 1), end_lsn);
    let is_refused = |reply| matches!(reply, Err(Error::TooOld { .. }));
    while !is_refused(log.read_page_changes(request).await) {}

    history.write_commits(1000).await;
    report_both(&log, history.get_end_lsn());
    wait_until("the files are closed", || open_index_files(&cluster, 0).is_empty()).await;
}

#[tokio::test]
async fn node_with_a_low_disk_writes_no_file_and_leaves_the_reads_to_the_others() {
    let mut lagging = LaggingCluster::start(4).await;
    let cluster = &mut lagging.cluster;
    cluster.stop_node(0).await;
    cluster.options.min_free_disk_bytes = u64::MAX;
    cluster.start_node(0).await;
    let limit_bytes = MAX_INDEX_BYTES + 4 * cluster.options.index_run_bytes;
    wait_until("the index is full", || count_memory_bytes(cluster, 0) > limit_bytes).await;
    lagging.check_reads(&lagging.cluster.connect("replica-0")).await;
    let LaggingCluster { cluster, history, .. } = lagging;
    assert_eq!(cluster.get_metric(0, "log_index_file_bytes"), 0);
    assert!(count_memory_bytes(&cluster, 0) < limit_bytes + MAX_INDEX_BYTES);

    let log = cluster.connect("page-0");
    report_both(&log, history.get_end_lsn());
    let is_indexed = || cluster.get_metric(0, "log_indexed_lsn") == history.get_end_lsn().0;
    wait_until("the index has continued after the truncation", is_indexed).await;
}

/// Folds and discards take more memory than other changes, and go to the files too.
#[tokio::test]
async fn hot_pages_and_wide_discards_stay_within_the_memory_bound() {
    let cluster = start_with_small_index().await;
    let log = cluster.connect("primary");
    let mut history = History::open(&log).await;
    let mut changes = Vec::new();
    for number in 0..5000 {
        let page = PageId(number % 10);
        let offset = number as usize / 80 * 100;
        let bytes = vec![number as u8; 100];
        let discard = PageRange { first: PageId(1000 + number), count: u64::MAX - 9000 };
        let lsn = history.add_commit(&[discard], &[(page, create_patch(offset, &bytes))]);
        changes.push((lsn, page, Some((offset, bytes))));
        for page in [PageId(1500), PageId(1 << 60)] {
            changes.extend(discard.contains(page).then_some((lsn, page, None)));
        }
        if number % 100 == 99 {
            history.commit_batch().await;
        }
    }
    let end_lsn = history.get_end_lsn();
    wait_for_index(&cluster, 0, end_lsn).await;
    let log = cluster.connect_to_node(0);
    for page in [0, 9, 999, 1500, 1 << 60, u64::MAX].map(PageId) {
        for through_lsn in [history.commits[300].lsn, history.commits[2500].lsn, end_lsn] {
            check_page_read(&log, &changes, page, [Lsn(0), Lsn(1000), through_lsn]).await;
        }
    }
}

/// Checks the sizing rule of `docs/internals/log-storage.md`, in memory and in files.
#[tokio::test]
async fn index_of_hot_pages_takes_at_most_90_bytes_for_each_change() {
    const CHANGE_COUNT: u64 = 5120;
    // Folds are largest if changes spread over the page, and most frequent if they overlap.
    let workloads = [(10, 100, 64), (10, 100, 5), (1, 32, 256), (1, 500, 1), (1700, 32, 3)];
    for (page_count, patch_bytes, offset_count) in workloads {
        for max_index_bytes in [usize::MAX, 0] {
            let cluster = TestCluster::start_with(|cluster| {
                cluster.options.index_run_bytes = 1 << 20;
                cluster.options.max_index_bytes = max_index_bytes;
            })
            .await;
            let mut history = History::open(&cluster.connect("primary")).await;
            for number in 0..CHANGE_COUNT {
                let offset = (number / page_count % offset_count) as usize * patch_bytes;
                let patch = create_patch(offset, &vec![number as u8; patch_bytes]);
                history.add_commit(&[], &[(PageId(number % page_count), patch)]);
            }
            history.commit_batch().await;
            wait_until("the log is indexed", || {
                cluster.get_metric(0, "log_indexed_lsn") == history.get_end_lsn().0
                    && (max_index_bytes > 0 || cluster.get_metric(0, "log_index_files") > 0)
            })
            .await;
            let bytes_per_change = cluster.get_metric(0, "log_index_bytes") / CHANGE_COUNT;
            assert!(bytes_per_change <= 90, "bytes_per_change={bytes_per_change}");
        }
    }
}
