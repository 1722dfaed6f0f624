//! An open-loop load of commits, on pages that the benchmark does not read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use porthold_client::{Client, Commit, PageId, Session};
use rand::Rng;

use crate::PAGE_COUNT;

const PAGES_PER_COMMIT: usize = 4;
const WRITTEN_PAGE_COUNT: u64 = 20_000;

/// Starts `commits_per_second` commits, and counts those that succeed in `success_count`.
pub async fn run_commits(client: Client, commits_per_second: u64, success_count: Arc<AtomicU64>) {
    let client = Arc::new(client);
    let mut ticks = tokio::time::interval(Duration::from_millis(1));
    let mut started_count = 0;
    for tick_count in 1.. {
        ticks.tick().await;
        while started_count < tick_count * commits_per_second / 1000 {
            started_count += 1;
            tokio::spawn(run_commit(client.clone(), success_count.clone()));
        }
    }
}

async fn run_commit(client: Arc<Client>, success_count: Arc<AtomicU64>) {
    let mut commit = Commit::new();
    for _ in 0..PAGES_PER_COMMIT {
        let page = PageId(PAGE_COUNT + rand::rng().random_range(0..WRITTEN_PAGE_COUNT));
        commit = commit.write_bytes(page, 0, &rand::random::<[u8; 64]>());
    }
    if client.commit(&Session::default(), &mut commit).await.is_ok() {
        success_count.fetch_add(1, Ordering::Relaxed);
    }
}
