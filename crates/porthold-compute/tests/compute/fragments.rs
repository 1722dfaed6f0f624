//! Commits that fetch only the bytes that they read.

use bytes::Bytes;
use porthold_compute::{Operation, Position};
use porthold_core::{Error, Lsn, PageId};

use crate::fixture::*;

async fn start_primary(cluster: &Cluster) -> Node {
    cluster.start_primary_with(|config| config.cache.whole_fetches_per_second = 0).await
}

#[tokio::test(start_paused = true)]
async fn page_is_cached_only_once_commits_reuse_it_or_a_query_reads_it() {
    let primary = start_primary(&Cluster::new()).await;
    for (index, expected) in [(1, 0), (2, 0), (3, 0), (3, 1), (3, 1)].into_iter().enumerate() {
        primary.run_commit(&index.to_string(), &[create_add(1, 1)]).await.unwrap();
        let metrics = ["cache_fragment_loads_total", "cache_resident_pages"];
        assert_eq!(metrics.map(|name| primary.get_metric(name)), <[u64; 2]>::from(expected));
    }
    assert_eq!((primary.read_latest(1).await, primary.read_latest(2).await), (5, 0));
    assert_eq!(primary.get_metric("cache_resident_pages"), 2);
}

#[tokio::test(start_paused = true)]
async fn fragment_takes_the_changes_of_the_log_the_tail_and_the_commits_during_its_fetch() {
    let cluster = Cluster::new();
    let write = |offset, text| Operation::Write {
        page: PageId(1),
        offset,
        bytes: Bytes::from_static(text),
    };
    let check =
        |text| Operation::Check { page: PageId(1), offset: 100, bytes: Bytes::from_static(text) };
    cluster.pages.set_applied_limit(cluster.log.commit_writes(&[(1, 98, b"..page....")]));
    cluster.log.commit_writes(&[(1, 96, b"....log")]);
    let primary = start_primary(&cluster).await;
    let tail_lsn = primary.run_commit("tail", &[write(105, b"tail")]).await.unwrap();

    let check_lsn = |lsn| Operation::CheckLsn { page: PageId(1), lsn };
    let stale = primary.run_commit("stale", &[check_lsn(Lsn(tail_lsn.0 - 1))]).await;
    assert_error!(stale, Error::Conflict { .. });
    primary.pages.gates().replies.hold_all();
    let slow = primary.spawn_commit("slow", &[check(b"Loge.tai")]).await;
    let lsn = primary.run_commit("meanwhile", &[write(100, b"L")]).await.unwrap();
    primary.pages.gates().replies.open();
    slow.await.unwrap().unwrap();
    primary.run_commit("discard", &[create_discard(0, 2), write(101, b"!")]).await.unwrap();
    primary.run_commit("after", &[check(b"\0!\0")]).await.unwrap();
    let metrics = ["cache_fragment_loads_total", "cache_log_loads_total", "cache_resident_pages"];
    assert_eq!(metrics.map(|name| primary.get_metric(name)), [3, 2, 0]);
    // The last fragment needs only the tail's record, which zeroes the page.
    assert_eq!(primary.get_metric("cache_tail_loads_total"), 1);
    assert_eq!(primary.read_number(Position::At(lsn), 1).await, Ok((0, lsn)));
}
