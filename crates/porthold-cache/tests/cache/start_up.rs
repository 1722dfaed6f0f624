//! Misses while the page sets of the lag window are loading (invariant 14).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use porthold_cache::{Cache, CacheServices, ReadOptions};
use porthold_core::{
    Lsn, PageId, PageImage, PageRequest, PageService, PatchRedo, Priority, Result,
};
use porthold_memory::MemoryPages;
use tokio::time::timeout;

use crate::fixture::{Fixture, create_config, create_options, wait_until_idle};

/// Returns a cold cache whose page sets are held, and the LSN of a change to page 7 that the page
/// service lacks.
fn start_with_held_page_sets() -> (Fixture, Lsn) {
    let old = Fixture::new(create_config(64));
    old.pages.set_applied_limit(old.write_value(7, 1));
    let lsn = old.write_value(7, 2);
    old.log.gates().changed_pages.requests.hold_all();
    let config = create_config(1024);
    (Fixture::attach(config, &old.log, &old.pages), lsn)
}

/// Returns pages that are not adjacent, which would start a readahead.
fn list_unchanged_pages() -> impl Iterator<Item = u64> {
    (1..=200).map(|index| index * 100)
}

#[tokio::test(start_paused = true)]
async fn misses_queue_for_the_log_and_commits_overtake_them() {
    let (fixture, lsn) = start_with_held_page_sets();
    let log_requests = &fixture.log.gates().page_changes.requests;
    log_requests.hold_if(|request| request.priority != Priority::Commit);
    let pages = (1..=5000).map(|index| index * 100);
    let mut reads = pin!(join_all(pages.map(|page| fixture.read_value(page, lsn))));
    timeout(Duration::from_millis(550), &mut reads).await.unwrap_err();
    assert_eq!(fixture.get_log_read_count(), 512);

    let options = ReadOptions { priority: Priority::Commit, ..create_options() };
    let commit_read = fixture.cache.snapshot().read(PageId(7), 0, &mut [], options);
    assert_eq!(timeout(Duration::from_millis(1), commit_read).await, Ok(Ok(lsn)));

    // Over half of their time is gone, and the page sets never arrive.
    log_requests.open();
    assert!(reads.await.iter().all(|result| *result == Ok((0, Lsn(0)))));
}

/// A page service with a shard that is down, so that its durable position is unknown.
struct PartlyKnownPages(MemoryPages);

impl PageService for PartlyKnownPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.0.get_page(request)
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.0.get_applied_lsn(page)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        None
    }
}

#[tokio::test(start_paused = true)]
async fn page_sets_reach_the_shards_that_are_known_while_another_is_not() {
    let old = Fixture::new(create_config(64));
    old.pages.set_applied_limit(old.write_value(7, 1));
    let lsn = old.write_value(7, 2);
    let services = CacheServices {
        pages: Arc::new(PartlyKnownPages(old.pages.clone())),
        log: Some(Arc::new(old.log.clone())),
        redo: Arc::new(PatchRedo),
    };
    let (cache, writer) = Cache::new(create_config(1024), lsn, services).unwrap();
    let fixture = Fixture { cache, writer: writer.into(), ..old };
    for _ in 0..3 {
        wait_until_idle().await;
    }
    assert_eq!(fixture.read_value(8, lsn).await, Ok((0, Lsn(0))));
    wait_until_idle().await;
    for page in list_unchanged_pages() {
        assert_eq!(fixture.read_value(page, lsn).await, Ok((0, Lsn(0))));
    }
    assert_eq!(fixture.get_log_read_count(), 1);
    assert_eq!(fixture.read_value(7, lsn).await, Ok((2, lsn)));
}
