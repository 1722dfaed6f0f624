//! Misses in the slab, against a page service whose results the test delivers.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, poll};
use parking_lot::Mutex;
use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions, Slice};
use porthold_core::{
    Error, FetchSink, Lsn, PageId, PageImage, PageRequest, PageService, PatchRedo, Priority, Result,
};
use porthold_memory::{MemoryLog, MemoryPages};

use crate::fixture::{Fixture, create_config, create_options};

struct StartedFetch {
    request: PageRequest,
    range: Option<Range<usize>>,
    sink: Arc<dyn FetchSink>,
    tag: u64,
}

impl StartedFetch {
    fn deliver_result(&self, result: Result<PageImage>) {
        self.sink.complete_fetches(&mut [(self.tag, result)].into_iter());
    }
}

/// Keeps each `start_fetch` for the test. Only its futures reach `pages`, and so count as fetches.
struct ManualPages {
    pages: MemoryPages,
    has_start_fetch: bool,
    started: Mutex<Vec<StartedFetch>>,
}

impl ManualPages {
    fn take_started<const COUNT: usize>(&self) -> [StartedFetch; COUNT] {
        let started = std::mem::take(&mut *self.started.lock());
        assert_eq!(started.len(), COUNT);
        started.try_into().ok().unwrap()
    }

    fn compute_reply(&self, fetch: &StartedFetch) -> PageImage {
        let image = self.pages.compute_image(fetch.request.page, fetch.request.request_lsn);
        let bytes = image.bytes.slice(fetch.range.clone().unwrap_or(0..image.bytes.len()));
        PageImage { bytes, ..image }
    }

    fn deliver_replies(&self, fetches: &[StartedFetch]) {
        let mut results = fetches.iter().map(|fetch| (fetch.tag, Ok(self.compute_reply(fetch))));
        fetches[0].sink.complete_fetches(&mut results);
    }
}

impl PageService for ManualPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.pages.get_page(request)
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn start_fetch(
        &self,
        request: PageRequest,
        range: Option<Range<usize>>,
        sink: &Arc<dyn FetchSink>,
        tag: u64,
    ) -> bool {
        let fetch = StartedFetch { request, range, sink: sink.clone(), tag };
        self.started.lock().extend(self.has_start_fetch.then_some(fetch));
        self.has_start_fetch
    }

    fn count_shards(&self) -> u32 {
        4
    }

    fn locate_shard(&self, page: PageId) -> u32 {
        (page.0 % 4) as u32
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.pages.get_applied_lsn(page)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        self.pages.get_durable_lsn()
    }
}

/// Returns a cache whose commits fetch fragments. Pages 0 to 19 begin with their number and 100 more.
fn create_fixture(has_start_fetch: bool) -> (Fixture, Arc<ManualPages>) {
    let log = MemoryLog::default();
    for page in 0..20 {
        log.commit_writes(&[(page.into(), 0, &[page, 100 + page])]);
    }
    let pages = MemoryPages::new(&log, None);
    let service =
        Arc::new(ManualPages { pages: pages.clone(), has_start_fetch, started: Mutex::default() });
    let services = CacheServices { pages: service.clone(), log: None, redo: Arc::new(PatchRedo) };
    let config = CacheConfig { whole_fetches_per_second: 0, readahead: false, ..create_config(64) };
    let (cache, writer) = Cache::new(config, log.end_lsn(), services).unwrap();
    (Fixture { log, pages, cache, writer: Mutex::new(writer) }, service)
}

/// Returns the byte at `offset` of each of `pages`.
async fn read_bytes(
    fixture: &Fixture,
    pages: impl IntoIterator<Item = u64>,
    offset: usize,
    priority: Priority,
) -> Result<Vec<u8>> {
    let create_slice = |page| Slice { page: PageId(page), offset, length: 1 };
    let slices: Vec<_> = pages.into_iter().map(create_slice).collect();
    let (mut bytes, mut page_lsns) = (vec![0; slices.len()], vec![Lsn(0); slices.len()]);
    let options = ReadOptions { priority, ..create_options() };
    fixture.cache.snapshot().read_batch(&slices, &mut bytes, &mut page_lsns, options).await?;
    Ok(bytes)
}

fn is_resident(fixture: &Fixture, page: u64) -> bool {
    fixture.cache.snapshot().try_read(PageId(page), 0, &mut [0]).is_some()
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Relaxed);
    }
}

#[tokio::test(start_paused = true)]
async fn read_is_woken_once_for_all_of_its_misses_and_creates_no_fetch_future() {
    let (fixture, service) = create_fixture(true);
    let counter = Arc::new(WakeCounter::default());
    let waker = Waker::from(counter.clone());
    let mut read = pin!(read_bytes(&fixture, 0..20, 0, Priority::Demand));
    assert!(read.poll_unpin(&mut Context::from_waker(&waker)).is_pending());
    let mut fetches = service.take_started::<20>();
    fetches.reverse();
    service.deliver_replies(&fetches[..19]);
    assert_eq!(counter.0.load(Relaxed), 0);
    assert!((1..20).all(|page| is_resident(&fixture, page)));
    service.deliver_replies(&fetches[19..]);
    assert_eq!(counter.0.load(Relaxed), 1);
    assert_eq!(read.now_or_never(), Some(Ok((0..20).collect())));
    assert_eq!(fixture.get_fetch_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn failure_of_one_miss_ends_the_read_while_others_are_pending() {
    let (fixture, service) = create_fixture(true);
    let error = Error::Unavailable("the shard is down".into());
    let read = read_bytes(&fixture, [3, 9], 0, Priority::Demand);
    let (result, ()) = tokio::join!(biased; read, async {
        service.take_started::<2>()[1].deliver_result(Err(error.clone()));
    });
    assert_eq!(result, Err(error));
    // The failed load is not joined.
    assert!(read_bytes(&fixture, [9], 0, Priority::Demand).now_or_never().is_none());
    service.take_started::<1>();
}

#[tokio::test(start_paused = true)]
async fn waiting_read_does_not_keep_a_reply_frame_in_memory() {
    let (fixture, service) = create_fixture(true);
    let mut read = pin!(read_bytes(&fixture, [3, 9], 0, Priority::Demand));
    assert!(poll!(&mut read).is_pending());
    let [first, second] = service.take_started();
    let image = service.compute_reply(&first);
    let frame = Bytes::copy_from_slice(&image.bytes);
    first.deliver_result(Ok(PageImage { bytes: frame.clone(), ..image }));
    assert!(frame.is_unique());
    service.deliver_replies(&[second]);
    assert_eq!(read.await, Ok(vec![3, 9]));
}

#[tokio::test(start_paused = true)]
async fn fragment_is_neither_shared_nor_cached() {
    let (fixture, service) = create_fixture(true);
    let mut commits =
        pin!(join_all([0, 1].map(|offset| read_bytes(&fixture, [7], offset, Priority::Commit))));
    let mut read = pin!(read_bytes(&fixture, [7], 1, Priority::Demand));
    assert!(poll!(&mut commits).is_pending() && poll!(&mut read).is_pending());
    let fetches = service.take_started::<3>();
    assert_eq!(fetches.each_ref().map(|fetch| fetch.range.clone()), [Some(0..1), Some(1..2), None]);
    service.deliver_replies(&fetches[..2]);
    assert_eq!(commits.await, [Ok(vec![7]), Ok(vec![107])]);
    assert!(!is_resident(&fixture, 7) && poll!(&mut read).is_pending());
    service.deliver_replies(&fetches[2..]);
    assert_eq!(read.await, Ok(vec![107]));
}

#[tokio::test(start_paused = true)]
async fn repeated_result_does_not_answer_the_next_fetch_at_its_slab_index() {
    let (fixture, service) = create_fixture(true);
    let mut earlier_fetch = None::<StartedFetch>;
    for (offset, expected) in [(0, 7), (1, 107)] {
        let mut commit = pin!(read_bytes(&fixture, [7], offset, Priority::Commit));
        assert!(poll!(&mut commit).is_pending());
        let [fetch] = service.take_started();
        for fetch in earlier_fetch.iter().chain([&fetch]) {
            fetch.deliver_result(Ok(service.compute_reply(fetch)));
        }
        assert_eq!(commit.await, Ok(vec![expected]));
        earlier_fetch = Some(fetch);
    }
    assert_eq!(fixture.get_metric("cache_fetches_in_flight"), 0);
}

#[tokio::test(start_paused = true)]
async fn invalid_reply_is_retried_once_for_earlier_and_later_waiters() {
    let (fixture, service) = create_fixture(true);
    let read_page = || read_bytes(&fixture, [7], 0, Priority::Demand).boxed();
    let mut reads = vec![read_page(), read_page()];
    assert!(poll!(&mut reads[0]).is_pending() && poll!(&mut reads[1]).is_pending());
    let [fetch] = service.take_started();
    fetch.deliver_result(Ok(fixture.pages.compute_image(PageId(8), fetch.request.request_lsn)));
    assert!(!is_resident(&fixture, 7) && !is_resident(&fixture, 8));
    // The retry outlives the read that started the load.
    reads[0] = read_page();
    assert_eq!(join_all(reads).await, [Ok(vec![7]), Ok(vec![7])]);
    assert_eq!(fixture.get_fetch_count(), 1);
    service.take_started::<0>();
}

#[tokio::test(start_paused = true)]
async fn fetch_of_a_cancelled_read_is_installed_but_not_retried() {
    let (fixture, service) = create_fixture(true);
    assert!(read_bytes(&fixture, [3, 9], 0, Priority::Demand).now_or_never().is_none());
    assert_eq!(fixture.get_metric("cache_waiting_misses"), 0);
    let [first, second] = service.take_started();
    service.deliver_replies(&[first]);
    second.deliver_result(Err(Error::Overloaded { retry_after_ms: 1 }));
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(is_resident(&fixture, 3) && !is_resident(&fixture, 9));
    assert_eq!((fixture.get_fetch_count(), fixture.get_metric("cache_fetches_in_flight")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn waiters_of_a_replaced_load_still_get_its_result() {
    let (fixture, service) = create_fixture(true);
    let mut reads =
        pin!(join_all([0, 1].map(|offset| read_bytes(&fixture, [7], offset, Priority::Demand))));
    assert!(poll!(&mut reads).is_pending());
    // The commit reads too much for a fragment. It leaves the late load, and starts its own.
    fixture.pages.gates().requests.hold_all();
    let options = ReadOptions { priority: Priority::Commit, ..create_options() };
    let commit = fixture.cache.snapshot().read_page(PageId(7), options);
    tokio::select! {
        _ = commit => panic!("the commit's fetch is held"),
        _request = fixture.pages.gates().requests.wait_for_held() => {}
    }
    service.deliver_replies(&service.take_started::<1>());
    assert_eq!(reads.now_or_never(), Some(vec![Ok(vec![7]), Ok(vec![107])]));
}

#[tokio::test(start_paused = true)]
async fn service_without_start_fetch_is_read_through_its_futures() {
    let (fixture, _) = create_fixture(false);
    assert_eq!(read_bytes(&fixture, [1, 5, 1], 0, Priority::Demand).await, Ok(vec![1, 5, 1]));
    assert_eq!(read_bytes(&fixture, [9], 1, Priority::Commit).await, Ok(vec![109]));
    assert_eq!((fixture.get_fetch_count(), fixture.get_metric("cache_fetches_total")), (3, 3));
    assert_eq!(fixture.get_metric("cache_fetches_in_flight"), 0);
}

#[tokio::test(start_paused = true)]
async fn fetches_stuck_on_one_shard_delay_no_read_of_another() {
    let (fixture, _) = &create_fixture(false);
    let gates = fixture.pages.gates();
    gates.requests.hold_if(|request| request.page.0 % 4 == 0);
    gates.replies.set_delay(Duration::from_millis(2));
    let read_page = |page| read_bytes(fixture, [page], 0, Priority::Demand);
    // These exceed the highest limit, so some always queue.
    let stuck_reads = join_all((0..10_000).map(|index| read_page(4 * index)));
    let (stuck_results, ()) = tokio::join!(stuck_reads, async {
        tokio::time::sleep(Duration::from_millis(1)).await;
        // The first round fits in its shard's share of 256 slots, and the second queues for it.
        for (shard, read_count, expected_ms) in [(1, 250, 2), (2, 500, 4)] {
            let start = tokio::time::Instant::now();
            let reads = (100..100 + read_count).map(|index| read_page(4 * index + shard));
            assert_eq!(join_all(reads).await, vec![Ok(vec![0]); read_count as usize]);
            assert_eq!(start.elapsed(), Duration::from_millis(expected_ms));
        }
        assert!(fixture.get_metric("cache_fetches_queued") > 0);
        gates.requests.open();
    });
    assert!(stuck_results.iter().all(Result::is_ok));
    assert_eq!(fixture.get_metric("cache_fetches_in_flight"), 0);
}
