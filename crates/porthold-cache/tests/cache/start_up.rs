//! Misses while the page sets of the lag window are loading (invariant 14).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions, Slice};
use porthold_core::{
    Error, LogIndex, Lsn, PageChanges, PageChangesRequest, PageId, PageImage, PageRequest,
    PageService, PatchRedo, Priority, RecordSource, Result, Sink, Source,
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
    let pages = (1..=5000).map(|index| index * 100).chain([7]);
    let mut reads = pin!(join_all(pages.map(|page| fixture.read_value(page, lsn))));
    timeout(Duration::from_millis(550), &mut reads).await.unwrap_err();
    assert_eq!(fixture.get_log_read_count(), 512);

    let options = ReadOptions { priority: Priority::Commit, ..create_options() };
    let mut bytes = [0];
    let commit_read = fixture.cache.snapshot().read(PageId(7), 0, &mut bytes, options);
    assert_eq!(timeout(Duration::from_millis(1), commit_read).await, Ok(Ok(lsn)));
    assert_eq!(bytes, [2]);

    // Over half of their time is gone, and the page sets never arrive.
    log_requests.open();
    let mut results = reads.await;
    assert_eq!(results.pop(), Some(Ok((2, lsn))));
    assert!(results.iter().all(|result| *result == Ok((0, Lsn(0)))));
}

/// A log whose queue is longer than half of a read's timeout.
struct CongestedLog;

impl Source<PageChangesRequest, PageChanges> for CongestedLog {
    fn start_request(&self, _: PageChangesRequest, sink: Arc<dyn Sink<PageChanges>>, tag: u64) {
        sink.complete_requests(
            &mut [(tag, Err(Error::Unsupported("per-page log reads")))].into_iter(),
        );
    }

    fn estimate_wait(&self, _priority: Priority) -> Duration {
        Duration::from_millis(501)
    }
}

impl LogIndex for CongestedLog {
    fn get_source(&self) -> Option<&RecordSource> {
        Some(self)
    }
}

#[tokio::test(start_paused = true)]
async fn long_queue_at_the_log_refuses_only_the_reads_that_need_it() {
    let old = Fixture::new(create_config(64));
    let services = CacheServices {
        pages: Arc::new(old.pages.clone()),
        log: Some(Arc::new(CongestedLog)),
        redo: Arc::new(PatchRedo),
    };
    let config = CacheConfig { log_memory_bytes: 64 << 10, ..create_config(64) };
    let (cache, writer) = Cache::new(config, Lsn(0), services).unwrap();
    let fixture = Fixture { cache, writer: writer.into(), ..old };
    fixture.pages.set_applied_limit(Lsn(0));
    // The first of these changes leave the tail.
    let lsn = (1000..3000).map(|page| fixture.write_value(page, 9)).max().unwrap();

    let slices = [8, 1000].map(|page| Slice { page: PageId(page), offset: 0, length: 0 });
    let (snapshot, mut lsns) = (fixture.cache.snapshot(), [Lsn(0); 2]);
    let result = snapshot.read_batch(&slices, &mut [], &mut lsns, create_options()).await;
    assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");
    assert_eq!(fixture.get_fetch_count(), 0);
    assert_eq!(fixture.read_value(8, lsn).await, Ok((0, Lsn(0))));
    assert_eq!(fixture.read_value(2999, lsn).await, Ok((9, lsn)));
}

#[tokio::test(start_paused = true)]
async fn prewarm_repeats_a_refused_log_read_and_never_waits_for_the_page_service() {
    let (fixture, lsn) = start_with_held_page_sets();
    fixture.log.gates().page_changes.requests.fail_next(Error::Overloaded { retry_after_ms: 20 });
    fixture.cache.prewarm([7, 100].map(PageId), 2).await;
    let page_lsns =
        [7, 100].map(|page| fixture.cache.snapshot().try_read(PageId(page), 0, &mut []));
    assert_eq!(page_lsns, [Some(lsn), Some(Lsn(0))]);
    assert_eq!((fixture.get_log_read_count(), fixture.get_metric("cache_waits_total")), (3, 0));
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
