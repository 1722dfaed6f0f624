//! Misses ask the copy sources first, which can only save time (invariant 19).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::poll;
use parking_lot::Mutex;
use porthold_cache::{
    CacheBuilder, CacheConfig, CacheServices, CopySource, PageCopy, ReadOptions, ReadSource, Slice,
};
use porthold_core::{
    Deadline, Error, ImageRequest, ImageSource, Lsn, PageChanges, PageId, PageImage, PageRecord,
    PageRequest, PageService, PatchRedo, Priority, Result, Sink, Source,
};
use porthold_memory::{MemoryLog, MemoryPages};
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, create_config, create_options, wait_until_idle};

const TIMEOUT: Duration = Duration::from_millis(100);
const PAGE: PageId = PageId(7);
/// No source may contain this page.
const UNLISTED_PAGE: u64 = 9;

type CopyReply = Result<Option<PageCopy>>;

struct StartedRequest {
    request: PageRequest,
    sink: Arc<dyn Sink<Option<PageCopy>>>,
    tag: u64,
}

impl StartedRequest {
    fn send_reply(&self, reply: CopyReply) {
        self.sink.complete_requests(&mut [(self.tag, reply)].into_iter());
    }
}

/// Replies at once with `reply`, if it has one, and otherwise keeps the request for the test.
struct ManualCopies {
    name: &'static str,
    reply: Mutex<Option<CopyReply>>,
    started: Mutex<Vec<StartedRequest>>,
}

impl ManualCopies {
    fn new(name: &'static str) -> Arc<Self> {
        Arc::new(Self { name, reply: Mutex::new(Some(Ok(None))), started: Mutex::default() })
    }

    fn set_copy(&self, image: PageImage) {
        *self.reply.lock() = Some(Ok(Some(PageCopy { image, later_changes: None })));
    }
}

impl Source<PageRequest, Option<PageCopy>> for ManualCopies {
    fn start_request(&self, request: PageRequest, sink: Arc<dyn Sink<Option<PageCopy>>>, tag: u64) {
        let started = StartedRequest { request, sink, tag };
        let reply = self.reply.lock().clone();
        match reply {
            Some(reply) => started.send_reply(reply),
            None => self.started.lock().push(started),
        }
    }
}

impl CopySource for ManualCopies {
    fn get_name(&self) -> &'static str {
        self.name
    }

    fn get_timeout(&self) -> Duration {
        TIMEOUT
    }

    fn may_contain(&self, page: PageId) -> bool {
        page.0 != UNLISTED_PAGE
    }
}

/// A page service that reports `expected_wait` as its queueing time.
struct QueuedPages {
    pages: MemoryPages,
    expected_wait: Mutex<Duration>,
}

impl Source<ImageRequest, PageImage> for QueuedPages {
    fn start_request(&self, fetch: ImageRequest, sink: Arc<dyn Sink<PageImage>>, tag: u64) {
        self.pages.start_request(fetch, sink, tag);
    }

    fn estimate_wait(&self, _priority: Priority) -> Duration {
        *self.expected_wait.lock()
    }
}

impl PageService for QueuedPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.pages.get_page(request)
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn find_source(&self, _page: PageId) -> Option<&ImageSource> {
        Some(self)
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.pages.get_applied_lsn(page)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        self.pages.get_durable_lsn()
    }
}

/// A cache that asks `disk` and then `peer`. `PAGE` got the values 1 to 4 at `lsns`, and the cache has
/// replayed only the last two.
struct Tiers {
    fixture: Fixture,
    service: Arc<QueuedPages>,
    disk: Arc<ManualCopies>,
    peer: Arc<ManualCopies>,
    lsns: [Lsn; 4],
}

impl Tiers {
    fn new() -> Self {
        let log = MemoryLog::default();
        let pages = MemoryPages::new(&log, None);
        // Each change also sets a byte of its own, so that none can be skipped.
        let commit = |value: u8| {
            log.commit_writes(&[(PAGE.0, 0, &[value]), (PAGE.0, 8 + usize::from(value), &[1])])
        };
        let lsns = [1, 2, 3, 4].map(commit);
        let service =
            Arc::new(QueuedPages { pages: pages.clone(), expected_wait: Mutex::default() });
        let services = CacheServices {
            pages: service.clone(),
            log: Some(Arc::new(log.clone())),
            redo: Arc::new(PatchRedo),
        };
        let config =
            CacheConfig { whole_fetches_per_second: 0, readahead: false, ..create_config(64) };
        let disk = ManualCopies::new("disk");
        let peer = ManualCopies::new("peer");
        let builder = CacheBuilder::new(config, services)
            .add_copy_source(disk.clone())
            .add_copy_source(peer.clone());
        let (cache, writer) = builder.build(lsns[1]).unwrap();
        let fixture = Fixture { log, pages, cache, writer: Mutex::new(writer) };
        fixture.replay();
        Self { fixture, service, disk, peer, lsns }
    }

    fn compute_image(&self, lsn: Lsn) -> PageImage {
        self.fixture.pages.compute_image(PAGE, lsn)
    }

    /// Returns the image at `lsns[0]`, with the changes in `(lsns[after_index], lsns[through_index]]`.
    fn compute_copy(&self, after_index: usize, through_index: usize) -> PageCopy {
        let after_lsn = self.lsns[after_index];
        let through_lsn = self.lsns[through_index];
        let mut records = self.fixture.log.list_page_changes(PAGE, through_lsn);
        records.retain(|record| record.lsn > after_lsn);
        let changes = PageChanges { page: PAGE, after_lsn, through_lsn, records };
        PageCopy { image: self.compute_image(self.lsns[0]), later_changes: Some(changes) }
    }

    async fn check_read(&self, lsn: Lsn) {
        let snapshot = self.fixture.cache.snapshot_at(lsn).unwrap();
        let page = snapshot.read_page(PAGE, create_options()).await.unwrap();
        let expected = self.compute_image(lsn);
        assert_eq!(page.page_lsn(), expected.page_lsn);
        assert!(*page == *expected.bytes, "wrong bytes at lsn={lsn}: {:?}", &page[..16]);
    }

    fn count_replies(&self, source: &str, outcome: &str) -> u64 {
        self.fixture.get_metric(&format!(
            "cache_copy_reads_total{{source=\"{source}\",outcome=\"{outcome}\"}}"
        ))
    }

    fn count_service_requests(&self) -> [u64; 2] {
        [self.fixture.get_fetch_count(), self.fixture.get_log_read_count()]
    }
}

#[tokio::test(start_paused = true)]
async fn copy_is_joined_with_its_own_records_and_the_tail_and_is_cached() {
    for (image_index, records_index) in
        [(3, None), (2, None), (1, None), (0, Some(1)), (0, Some(3))]
    {
        let tiers = Tiers::new();
        match records_index {
            Some(index) => *tiers.disk.reply.lock() = Some(Ok(Some(tiers.compute_copy(0, index)))),
            None => tiers.disk.set_copy(tiers.compute_image(tiers.lsns[image_index])),
        }
        let source = tiers.fixture.cache.snapshot().explain(PAGE).unwrap().source;
        assert_eq!(source, ReadSource::CopySource("disk"));
        tiers.check_read(tiers.lsns[3]).await;
        tiers.check_read(tiers.lsns[3]).await;
        assert_eq!(tiers.count_replies("disk", "used"), 1);
        assert_eq!(tiers.count_replies("peer", "absent"), 0);
        assert_eq!(tiers.count_service_requests(), [0, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn unusable_reply_selects_the_next_source_and_then_the_page_service() {
    fn wrap_image(image: PageImage) -> CopyReply {
        Ok(Some(PageCopy { image, later_changes: None }))
    }
    type CreateReply = fn(&Tiers) -> CopyReply;
    // The read is at `lsns[2]`.
    let cases: [(&str, CreateReply); 10] = [
        ("absent", |_| Ok(None)),
        ("failed", |_| Err(Error::Corrupt("wrong checksum".into()))),
        ("failed", |_| Err(Error::Diverged("another history".into()))),
        ("old", |tiers| wrap_image(tiers.compute_image(tiers.lsns[0]))),
        ("invalid", |tiers| wrap_image(tiers.compute_image(tiers.lsns[3]))),
        ("invalid", |tiers| {
            wrap_image(tiers.fixture.pages.compute_image(PageId(8), tiers.lsns[2]))
        }),
        ("invalid", |tiers| {
            wrap_image(PageImage { bytes: Bytes::new(), ..tiers.compute_image(tiers.lsns[2]) })
        }),
        ("invalid", |tiers| Ok(Some(tiers.compute_copy(1, 2)))),
        ("invalid", |tiers| Ok(Some(tiers.compute_copy(0, 3)))),
        ("invalid", |tiers| {
            let mut copy = tiers.compute_copy(0, 1);
            let record = Some(Bytes::from_static(b"not a patch"));
            copy.later_changes.as_mut().unwrap().records =
                vec![PageRecord { lsn: tiers.lsns[1], record }];
            Ok(Some(copy))
        }),
    ];
    for (index, (outcome, create_reply)) in cases.into_iter().enumerate() {
        for has_peer_copy in [true, false] {
            let tiers = Tiers::new();
            // The plan then has a record from the tail, which the next source needs too.
            tiers.fixture.pages.set_applied_limit(tiers.lsns[1]);
            *tiers.disk.reply.lock() = Some(create_reply(&tiers));
            if has_peer_copy {
                tiers.peer.set_copy(tiers.compute_image(tiers.lsns[1]));
            }
            let start = Instant::now();
            tiers.check_read(tiers.lsns[2]).await;
            assert_eq!(start.elapsed(), Duration::ZERO, "case {index}");
            assert_eq!(tiers.count_replies("disk", outcome), 1, "case {index}");
            assert_eq!(tiers.count_replies("disk", "used"), 0, "case {index}");
            assert_eq!(
                tiers.count_replies("peer", "used"),
                u64::from(has_peer_copy),
                "case {index}"
            );
            assert_eq!(
                tiers.count_service_requests(),
                [u64::from(!has_peer_copy), 0],
                "case {index}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn log_is_read_for_a_copy_that_is_no_older_than_a_lagging_page_service() {
    let tiers = Tiers::new();
    tiers.fixture.pages.set_applied_limit(tiers.lsns[0]);
    tiers.disk.set_copy(tiers.compute_image(tiers.lsns[0]));
    tiers.check_read(tiers.lsns[3]).await;
    assert_eq!(tiers.count_replies("disk", "used"), 1);
    assert_eq!(tiers.count_service_requests(), [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn silent_source_costs_its_timeout_and_its_late_reply_is_ignored() {
    let tiers = Tiers::new();
    *tiers.disk.reply.lock() = None;
    *tiers.peer.reply.lock() = None;
    let start = Instant::now();
    let mut read = pin!(tiers.check_read(tiers.lsns[3]));
    assert!(poll!(&mut read).is_pending());
    sleep(TIMEOUT + TIMEOUT / 2).await;
    let late = tiers.disk.started.lock().pop().unwrap();
    assert_eq!(late.request.deadline, start + TIMEOUT);
    assert_eq!(late.request.not_modified_since, tiers.lsns[1]);
    late.send_reply(Ok(None));
    read.await;
    assert_eq!(start.elapsed(), 2 * TIMEOUT);
    assert_eq!(
        [tiers.count_replies("disk", "timeout"), tiers.count_replies("peer", "timeout")],
        [1, 1]
    );
    assert_eq!(tiers.count_service_requests(), [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn silent_source_takes_a_quarter_of_a_short_read_although_a_longer_one_began_first() {
    let tiers = Tiers::new();
    *tiers.disk.reply.lock() = None;
    let mut long_read = pin!(tiers.check_read(tiers.lsns[3]));
    assert!(poll!(&mut long_read).is_pending());
    sleep(Duration::from_millis(1)).await;
    let start = Instant::now();
    let options = ReadOptions::new(start + Duration::from_millis(40));
    tiers.fixture.cache.snapshot().read(PageId(20), 0, &mut [0], options).await.unwrap();
    assert_eq!(start.elapsed(), Duration::from_millis(10));
}

#[tokio::test(start_paused = true)]
async fn cancelled_read_of_a_silent_source_ends_its_load_and_fetches_nothing() {
    let tiers = Tiers::new();
    *tiers.disk.reply.lock() = None;
    assert!(poll!(Box::pin(tiers.check_read(tiers.lsns[3]))).is_pending());
    wait_until_idle().await;
    assert_eq!(tiers.fixture.get_metric("cache_loads_in_progress"), 0);
    assert_eq!(tiers.count_service_requests(), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn copy_that_arrives_after_a_change_is_not_cached_over_it() {
    let tiers = Tiers::new();
    *tiers.disk.reply.lock() = None;
    let mut read = pin!(tiers.check_read(tiers.lsns[3]));
    assert!(poll!(&mut read).is_pending());
    let lsn = tiers.fixture.write_value(PAGE.0, 5);
    let copy = PageCopy { image: tiers.compute_image(tiers.lsns[1]), later_changes: None };
    tiers.disk.started.lock().pop().unwrap().send_reply(Ok(Some(copy)));
    read.await;
    tiers.check_read(lsn).await;
    assert_eq!(tiers.fixture.get_metric("cache_misses_total"), 1);
}

#[tokio::test(start_paused = true)]
async fn time_at_a_copy_source_is_not_congestion() {
    let tiers = Tiers::new();
    *tiers.disk.reply.lock() = None;
    tiers.fixture.pages.gates().requests.set_delay(Duration::from_millis(3));
    let lsn = tiers.lsns[3];
    tiers.fixture.read_value(UNLISTED_PAGE, lsn).await.unwrap();
    assert!(tiers.disk.started.lock().is_empty());
    for page in 100..140 {
        tiers.fixture.read_value(page, lsn).await.unwrap();
    }
    let status = tiers.fixture.cache.get_status();
    assert!(!status.is_overloaded && status.fetch_latency < Duration::from_millis(4), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn overloaded_page_service_refuses_only_the_reads_that_get_no_copy() {
    let tiers = Tiers::new();
    *tiers.service.expected_wait.lock() = Duration::from_secs(10);
    for page in [UNLISTED_PAGE, PAGE.0] {
        let result = tiers.fixture.read_value(page, tiers.lsns[3]).await;
        assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");
    }
    tiers.peer.set_copy(tiers.compute_image(tiers.lsns[3]));
    tiers.check_read(tiers.lsns[3]).await;
    assert_eq!(tiers.count_service_requests(), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn fragments_and_prefetches_use_copies() {
    let tiers = Tiers::new();
    tiers.disk.set_copy(tiers.compute_image(tiers.lsns[1]));
    let options = ReadOptions { priority: Priority::Commit, ..create_options() };
    let mut bytes = [0; 6];
    tiers.fixture.cache.snapshot().read(PAGE, 8, &mut bytes, options).await.unwrap();
    assert_eq!(bytes, [0, 1, 1, 1, 1, 0]);
    assert_eq!(tiers.fixture.get_metric("cache_fragment_loads_total"), 1);
    tiers.fixture.cache.prewarm([PAGE], 1).await;
    assert_eq!(tiers.count_replies("disk", "used"), 2);
    assert_eq!(tiers.count_service_requests(), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn read_without_a_source_asks_only_the_others() {
    let tiers = Tiers::new();
    let slices = [Slice { page: PAGE, offset: 0, length: 1 }];
    let options = ReadOptions::new(Deadline::now() + TIMEOUT);
    let snapshot = tiers.fixture.cache.snapshot();
    let read = snapshot.start_read_without("peer", &slices, &mut [0], &mut [Lsn(0)], options);
    assert!(read.unwrap().is_some());
    assert_eq!(
        [tiers.count_replies("disk", "absent"), tiers.count_replies("peer", "absent")],
        [1, 0]
    );
}

#[tokio::test(start_paused = true)]
async fn dropped_cache_releases_its_sources_and_ends_its_tasks() {
    let Tiers { fixture, disk, .. } = Tiers::new();
    wait_until_idle().await;
    drop(fixture);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(Arc::strong_count(&disk), 1);
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
}

#[tokio::test]
async fn invalid_repeated_or_too_many_names_are_refused() {
    let too_many = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
    for names in [&[""][..], &["a\"b"], &["disk", "disk"], &too_many] {
        let pages = Arc::new(MemoryPages::new(&MemoryLog::default(), None));
        let services = CacheServices { pages, log: None, redo: Arc::new(PatchRedo) };
        let mut builder = CacheBuilder::new(create_config(4), services);
        for name in names {
            builder = builder.add_copy_source(ManualCopies::new(name));
        }
        assert!(matches!(builder.build(Lsn(0)), Err(Error::Invalid(_))), "{names:?}");
    }
}

/// Reads the first byte of `page` with `timeout`.
async fn read_with_timeout(tiers: &Tiers, page: u64, timeout: Duration) -> Result<Lsn> {
    let options = ReadOptions::new(Deadline::now() + timeout);
    tiers.fixture.cache.snapshot().read(PageId(page), 0, &mut [0], options).await
}

#[tokio::test(start_paused = true)]
async fn source_gets_the_time_to_queue_at_an_overloaded_page_service() {
    for (wait_ms, expected_ms) in [(0, 25), (10, 75)] {
        let tiers = Tiers::new();
        *tiers.service.expected_wait.lock() = Duration::from_millis(wait_ms);
        *tiers.peer.reply.lock() = None;
        let started_at = Instant::now();
        read_with_timeout(&tiers, PAGE.0, TIMEOUT).await.unwrap();
        assert_eq!(started_at.elapsed(), Duration::from_millis(expected_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn miss_that_an_overloaded_source_refuses_leaves_a_long_queue_to_that_source() {
    let tiers = Tiers::new();
    *tiers.service.expected_wait.lock() = TIMEOUT * 2 / 5;
    read_with_timeout(&tiers, 100, TIMEOUT).await.unwrap();

    *tiers.peer.reply.lock() = Some(Err(Error::Overloaded { retry_after_ms: 0 }));
    let result = read_with_timeout(&tiers, 200, TIMEOUT).await;
    assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");

    *tiers.service.expected_wait.lock() = TIMEOUT / 5;
    read_with_timeout(&tiers, 300, TIMEOUT).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn standing_overload_does_not_take_a_read_for_a_peer_for_new_work() {
    let tiers = Tiers::new();
    *tiers.service.expected_wait.lock() = 10 * TIMEOUT;
    for _ in 0..30 {
        read_with_timeout(&tiers, UNLISTED_PAGE, TIMEOUT).await.unwrap_err();
        sleep(TIMEOUT).await;
    }
    *tiers.service.expected_wait.lock() = TIMEOUT / 4;
    read_with_timeout(&tiers, UNLISTED_PAGE, TIMEOUT).await.unwrap_err();

    let slices = [Slice { page: PageId(UNLISTED_PAGE), offset: 0, length: 1 }];
    let options = ReadOptions::new(Deadline::now() + TIMEOUT);
    let snapshot = tiers.fixture.cache.snapshot();
    let read = snapshot.start_read_without("peer", &slices, &mut [0], &mut [Lsn(0)], options);
    assert!(read.unwrap().is_some());
}
