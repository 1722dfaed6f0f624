//! How page sets are shared among computes, and how they reach one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use porthold_client::LogClient;
use porthold_core::{CommitId, LogIndex, LogService, Lsn, PageId};
use porthold_net::Transport;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{CLIENT, TestCluster, create_deadline};
use crate::history::{History, create_patch};

/// Connects a client whose every connection is closed after `byte_limit(index)` bytes from the node,
/// where `index` counts the client's connections. Returns that count too.
async fn connect_with_limit(
    cluster: &TestCluster,
    byte_limit: fn(usize) -> u64,
) -> (LogClient, Arc<AtomicUsize>) {
    let (mut config, connection_count) =
        (cluster.create_config(CLIENT), Arc::new(AtomicUsize::new(0)));
    for node in &mut config.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_address = listener.local_addr().unwrap().to_string();
        let address = std::mem::replace(&mut node.address, proxy_address);
        let connection_count = connection_count.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let limit = byte_limit(connection_count.fetch_add(1, Ordering::Relaxed));
                let (mut requests, mut to_client) = client.into_split();
                let (replies, mut to_node) =
                    TcpStream::connect(&address).await.unwrap().into_split();
                tokio::spawn(async move { copy(&mut requests, &mut to_node).await });
                tokio::spawn(async move { copy(&mut replies.take(limit), &mut to_client).await });
            }
        });
    }
    let log = LogClient::new(Arc::new(config), Transport::default(), "test").unwrap();
    // The first call behind proxies opens further connections, to confirm the log's restore.
    log.find_commit_id(CommitId([0; 16]), Lsn(0), create_deadline()).await.unwrap();
    connection_count.store(0, Ordering::Relaxed);
    (log, connection_count)
}

#[tokio::test]
async fn asks_again_if_a_connection_fails_in_the_middle_of_a_set() {
    let cluster = TestCluster::start().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    // About 4 bytes each in a set.
    let pages = Vec::from_iter((0..4000).map(|index| PageId(index << 30)));
    for page in &pages {
        history.add_commit(&[], &[(*page, create_patch(0, &[1]))]);
    }
    history.commit_batch().await;
    let (log, connection_count) =
        connect_with_limit(&cluster, |index| if index < 4 { 8000 } else { u64::MAX }).await;
    let set = log.read_changed_pages(Lsn(0), history.get_end_lsn(), create_deadline()).await;
    assert_eq!(set.unwrap().pages, pages);
    assert!(connection_count.load(Ordering::Relaxed) > 4);
}

#[tokio::test]
async fn reads_consecutive_sets_on_one_connection() {
    let cluster = TestCluster::start().await;
    let mut history = History::open(&cluster.connect("primary")).await;
    history.write_commits(40).await;
    let (log, connection_count) = connect_with_limit(&cluster, |_| u64::MAX).await;
    for commit in &history.commits {
        log.read_changed_pages(Lsn(0), commit.lsn, create_deadline()).await.unwrap();
    }
    // A stall of the machine may add a hedged attempt.
    let connection_count = connection_count.load(Ordering::Relaxed);
    assert!(connection_count < 10, "connection_count={connection_count}");
}

#[tokio::test]
async fn merges_a_window_once_for_computes_that_start_one_after_another() {
    let cluster =
        TestCluster::start_with(|cluster| cluster.options.index_run_bytes = 4 << 10).await;
    let mut history = History::open(&cluster.connect("primary")).await;
    for _ in 0..60 {
        history.write_commits(50).await;
    }
    let log = cluster.connect_to_node(0);
    for index in 0..20 {
        history.write_commits(3).await;
        let (after_lsn, mut through_lsn) =
            (history.commits[100 + index].lsn, history.get_end_lsn());
        let mut set_count = 0;
        while through_lsn > after_lsn {
            let set = log.read_changed_pages(after_lsn, through_lsn, create_deadline()).await;
            let set = set.unwrap();
            assert!(set.after_lsn < through_lsn && set.through_lsn == through_lsn);
            for (page, commit) in (0..).map(PageId).zip(&history.commits) {
                let is_inside = set.after_lsn < commit.lsn && commit.lsn <= through_lsn;
                assert!(!is_inside || set.pages.binary_search(&page).is_ok(), "page={page}");
            }
            (through_lsn, set_count) = (set.after_lsn, set_count + 1);
        }
        assert!(set_count <= 6, "set_count={set_count}");
    }
    // Each merge for itself would make 20 times the window.
    let merged_count = cluster.get_metric(0, "log_merged_pages_total");
    assert!((2900..3 * 3000).contains(&merged_count), "merged_count={merged_count}");

    // A short interval, as after a warm restart, does not get the window's set.
    let (after_lsn, through_lsn) = (history.commits[2500].lsn, history.commits[2900].lsn);
    let set = log.read_changed_pages(after_lsn, through_lsn, create_deadline()).await.unwrap();
    assert!(set.after_lsn <= after_lsn && set.pages.len() < 800, "{}", set.pages.len());
}
