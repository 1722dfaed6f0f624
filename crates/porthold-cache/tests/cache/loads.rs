//! Loads, against a page service whose results the test delivers.

use std::future::poll_fn;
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
    Error, ImageRequest, ImageSource, Lsn, PAGE_SIZE, PageId, PageImage, PageMut, PageRequest,
    PageService, PatchRedo, Priority, Redo, Result, Sink, Source,
};
use porthold_memory::{MemoryLog, MemoryPages};

use crate::fixture::{Fixture, create_config, create_options};

struct StartedFetch {
    request: PageRequest,
    range: Option<Range<usize>>,
    sink: Arc<dyn Sink<PageImage>>,
    tag: u64,
}

impl StartedFetch {
    fn deliver_result(&self, result: Result<PageImage>) {
        self.sink.complete_requests(&mut [(self.tag, result)].into_iter());
    }
}

struct ManualSource {
    started: Arc<Mutex<Vec<StartedFetch>>>,
    /// How long the fetches of reads would queue.
    expected_wait: Mutex<Duration>,
}

impl Source<ImageRequest, PageImage> for ManualSource {
    fn start_request(&self, fetch: ImageRequest, sink: Arc<dyn Sink<PageImage>>, tag: u64) {
        let range = Some(fetch.range).filter(|range| range.len() < PAGE_SIZE);
        self.started.lock().push(StartedFetch { request: fetch.request, range, sink, tag });
    }

    fn estimate_wait(&self, priority: Priority) -> Duration {
        *self.expected_wait.lock() * u32::from(priority != Priority::Commit)
    }
}

/// Keeps each request to its sources for the test. Only its futures reach `pages`, and so count as fetches.
struct ManualPages {
    pages: MemoryPages,
    has_sources: bool,
    /// By shard.
    sources: [ManualSource; 4],
    started: Arc<Mutex<Vec<StartedFetch>>>,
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
        fetches[0].sink.complete_requests(&mut results);
    }
}

impl PageService for ManualPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.pages.get_page(request)
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn find_source(&self, page: PageId) -> Option<&ImageSource> {
        self.has_sources.then_some(&self.sources[self.locate_shard(page) as usize])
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
fn create_fixture(has_sources: bool) -> (Fixture, Arc<ManualPages>) {
    let config = CacheConfig { whole_fetches_per_second: 0, readahead: false, ..create_config(64) };
    create_fixture_with(config, has_sources)
}

fn create_fixture_with(config: CacheConfig, has_sources: bool) -> (Fixture, Arc<ManualPages>) {
    let log = MemoryLog::default();
    for page in 0..20 {
        log.commit_writes(&[(page.into(), 0, &[page, 100 + page])]);
    }
    let pages = MemoryPages::new(&log, None);
    let started = Arc::default();
    let create_source =
        |_| ManualSource { started: Arc::clone(&started), expected_wait: Mutex::default() };
    let service = Arc::new(ManualPages {
        pages: pages.clone(),
        has_sources,
        sources: std::array::from_fn(create_source),
        started,
    });
    let services = CacheServices { pages: service.clone(), log: None, redo: Arc::new(PatchRedo) };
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
    assert!(poll!(&mut reads[0]).is_pending());
    tokio::time::sleep(Duration::from_millis(100)).await;
    service.deliver_replies(&service.take_started::<1>());
    assert_eq!(join_all(reads).await, [Ok(vec![7]), Ok(vec![7])]);
    service.take_started::<0>();
}

#[tokio::test(start_paused = true)]
async fn fetch_of_a_cancelled_read_is_installed_but_not_retried() {
    let (fixture, service) = create_fixture(true);
    assert!(read_bytes(&fixture, [3, 9], 0, Priority::Demand).now_or_never().is_none());
    assert_eq!(fixture.get_metric("cache_waiting_misses"), 0);
    let [first, second] = service.take_started();
    service.deliver_replies(&[first]);
    second.deliver_result(Err(Error::Corrupt("wrong checksum".into())));
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(is_resident(&fixture, 3) && !is_resident(&fixture, 9));
    service.take_started::<0>();
    assert_eq!(fixture.get_metric("cache_loads_in_progress"), 0);
}

#[tokio::test(start_paused = true)]
async fn waiters_of_a_replaced_load_still_get_its_result() {
    let (fixture, service) = create_fixture(true);
    let mut reads =
        pin!(join_all([0, 1].map(|offset| read_bytes(&fixture, [7], offset, Priority::Demand))));
    assert!(poll!(&mut reads).is_pending());
    // The commit reads too much for a fragment. It leaves the late load, and starts its own.
    let options = ReadOptions { priority: Priority::Commit, ..create_options() };
    let commit = fixture.cache.snapshot().read_page(PageId(7), options);
    tokio::time::timeout(Duration::from_millis(100), commit).await.unwrap_err();
    let [first, second] = service.take_started();
    assert_eq!(second.request.priority, Priority::Commit);
    service.deliver_replies(&[first]);
    assert_eq!(reads.now_or_never(), Some(vec![Ok(vec![7]), Ok(vec![107])]));
}

#[tokio::test(start_paused = true)]
async fn service_without_a_source_is_read_through_its_futures() {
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
        // Each shard has its own window.
        for (shard, read_count, expected_ms) in [(1, 250, 2), (2, 500, 2)] {
            let start = tokio::time::Instant::now();
            let reads = (100..100 + read_count).map(|index| read_page(4 * index + shard));
            assert_eq!(join_all(reads).await, vec![Ok(vec![0]); read_count as usize]);
            assert_eq!(start.elapsed(), Duration::from_millis(expected_ms));
        }
        assert!(gates.requests.get_held_count() < 10_000);
        gates.requests.open();
    });
    assert!(stuck_results.iter().all(Result::is_ok));
    assert_eq!(fixture.get_metric("cache_fetches_in_flight"), 0);
}

#[tokio::test(start_paused = true)]
async fn reads_waiting_on_a_paused_shard_get_no_read_of_another_refused() {
    let (fixture, service) = &create_fixture(true);
    let read_shard = |shard: u64, index: u64| {
        let pages = (0..4).map(move |step| 100 + 4 * (4 * index + step) + shard);
        read_bytes(fixture, pages, 0, Priority::Demand).boxed()
    };
    let mut stuck_reads = Vec::from_iter((0..20_000).map(|index| read_shard(0, index)));
    stuck_reads.retain_mut(|read| read.now_or_never().is_none());
    assert_eq!(fixture.get_metric("cache_waiting_misses"), 49_152);
    service.started.lock().clear();

    let mut reads = Vec::from_iter((0..3000).map(|index| read_shard(1, index)));
    assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
    let fetches = std::mem::take(&mut *service.started.lock());
    service.deliver_replies(&fetches);
    assert_eq!(join_all(reads).await, vec![Ok(vec![0; 4]); 3000]);
}

#[tokio::test(start_paused = true)]
async fn overload_is_standing_early_only_if_most_reads_are_refused() {
    for (admissions_per_refusal, expected) in [(2, false), (0, true)] {
        let (fixture, service) = &create_fixture(true);
        let mut pages = (1..).map(|index| 4 * index);
        let mut is_refused = |wait_ms| {
            *service.sources[0].expected_wait.lock() = Duration::from_millis(wait_ms);
            let result = read_bytes(fixture, pages.next(), 0, Priority::Demand).now_or_never();
            matches!(result, Some(Err(Error::Overloaded { .. })))
        };
        assert!(!is_refused(0));
        for _ in 0..30 {
            assert!(is_refused(501));
            assert!((0..admissions_per_refusal).all(|_| !is_refused(500)));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // These reads have the LSN of an admitted one, so they count as later steps.
        assert_eq!([is_refused(251), is_refused(250)], [expected, false]);
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert!(!is_refused(500));
    }
}

/// A known issue: see `journal/bugs/compute/standing-overload-refuses-early.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a wait of a quarter of the timeout was refused")]
async fn standing_overload_admits_a_read_that_would_queue_for_under_half_its_timeout() {
    let (fixture, service) = &create_fixture(true);
    fixture.write_value(1, 1);
    let is_refused = |page, wait_ms| {
        *service.sources[0].expected_wait.lock() = Duration::from_millis(wait_ms);
        let result = read_bytes(fixture, [page], 0, Priority::Demand).now_or_never();
        matches!(result, Some(Err(Error::Overloaded { .. })))
    };
    for _ in 0..21 {
        assert!(is_refused(4, 501));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(!is_refused(8, 250), "a wait of a quarter of the timeout was refused");
}

#[tokio::test(start_paused = true)]
async fn read_is_refused_whole_only_for_a_queue_that_it_would_join() {
    let (fixture, service) = &create_fixture(true);
    let start_read =
        |pages: &[u64], priority| read_bytes(fixture, pages.to_vec(), 0, priority).now_or_never();
    *service.sources[0].expected_wait.lock() = Duration::from_millis(500);
    assert_eq!(start_read(&[8], Priority::Demand), None);
    service.take_started::<1>();

    *service.sources[0].expected_wait.lock() = Duration::from_millis(501);
    let result = start_read(&[1, 2, 4], Priority::Demand);
    assert!(matches!(result, Some(Err(Error::Overloaded { .. }))));
    service.take_started::<0>();
    // Page 8 is being loaded, page 1 is in another shard, and commits have their own queue.
    assert_eq!(start_read(&[1, 8], Priority::Demand), None);
    assert_eq!(start_read(&[4], Priority::Commit), None);
    service.take_started::<2>();
}

#[tokio::test(start_paused = true)]
async fn commit_fetches_only_hot_pages_whole_while_fetches_queue() {
    let (fixture, service) = &create_fixture_with(create_config(64), true);
    let is_fetched_whole = |page| {
        assert_eq!(read_bytes(fixture, [page], 0, Priority::Commit).now_or_never(), None);
        let [fetch] = service.take_started();
        fetch.deliver_result(Err(Error::Unavailable("the link is congested".into())));
        fetch.range.is_none()
    };
    assert!(is_fetched_whole(4));
    *service.sources[0].expected_wait.lock() = Duration::from_millis(1);
    assert_eq!((1..100).find(|_| is_fetched_whole(8)), Some(32));
    // That fetch failed, and the next one costs as many fragments again.
    assert_eq!((1..100).find(|_| is_fetched_whole(8)), Some(32));
}

#[tokio::test(start_paused = true)]
async fn commit_fetches_fragments_while_fetches_are_late_but_not_from_a_slow_service() {
    for (initial_delay_ms, expected) in [(2, false), (50, true)] {
        let fixture = &Fixture::new(create_config(64));
        for page in 0..=100 {
            let delay_ms = if page < 10 { initial_delay_ms } else { 60 };
            fixture.pages.gates().replies.set_delay(Duration::from_millis(delay_ms));
            assert_eq!(read_bytes(fixture, [page], 0, Priority::Commit).await, Ok(vec![0]));
        }
        assert_eq!(is_resident(fixture, 100), expected, "initial_delay_ms={initial_delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn started_read_keeps_its_hits_and_completes_moved_buffers() {
    let (fixture, service) = &create_fixture(true);
    assert_eq!(read_bytes(fixture, [5], 0, Priority::Demand).now_or_never(), None);
    service.deliver_replies(&service.take_started::<1>());
    let slices = [3, 5, 9].map(|page| Slice { page: PageId(page), offset: 0, length: 2 });
    let (snapshot, mut bytes, mut lsns) = (fixture.cache.snapshot(), [0; 6], [Lsn(0); 3]);
    let read = snapshot.start_read(&slices, &mut bytes, &mut lsns, create_options());
    let mut read = read.unwrap().unwrap();
    fixture.cache.clear();
    service.deliver_replies(&service.take_started::<2>());

    let (mut bytes, mut lsns) = (bytes.to_vec(), lsns.to_vec());
    poll_fn(|context| read.poll_result(context, &mut bytes, &mut lsns)).await.unwrap();
    assert_eq!(bytes, [3, 103, 5, 105, 9, 109]);
    assert_eq!(
        lsns,
        slices.map(|it| fixture.pages.compute_image(it.page, snapshot.lsn()).page_lsn)
    );
}

/// Runs an action inside the next roll-forward, which is between the two holds of the cache's lock.
#[derive(Default)]
struct HookedRedo(Mutex<Option<Box<dyn FnOnce() + Send>>>);

impl Redo for HookedRedo {
    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
        let action = self.0.lock().take();
        action.into_iter().for_each(|action| action());
        PatchRedo.apply(record, page)
    }
}

#[tokio::test(start_paused = true)]
async fn changes_to_the_cache_while_a_frame_is_reserved_lose_no_write_and_no_frame() {
    let actions: [fn(&Fixture); 6] = [
        |fixture| _ = fixture.write_value(7, 2),
        |fixture| _ = (fixture.log.commit_discard(0, 8), fixture.replay()),
        |fixture| fixture.writer.lock().skip_to(fixture.log.commit_writes(&[(7, 0, &[2])])),
        |fixture| fixture.cache.clear(),
        |fixture| fixture.cache.resize(0).unwrap(),
        |fixture| [0, 64 << 13].into_iter().for_each(|size| fixture.cache.resize(size).unwrap()),
    ];
    for (index, action) in actions.into_iter().enumerate() {
        let (log, redo) = (MemoryLog::default(), Arc::new(HookedRedo::default()));
        let pages = MemoryPages::new(&log, Some(1));
        let services =
            CacheServices { pages: Arc::new(pages.clone()), log: None, redo: redo.clone() };
        let config = CacheConfig { readahead: false, ..create_config(64) };
        let (cache, writer) = Cache::new(config, Lsn(0), services).unwrap();
        let fixture = Arc::new(Fixture { log, pages, cache, writer: writer.into() });
        let assert_exact = async |page| {
            let snapshot = fixture.cache.snapshot();
            let (expected, mut bytes) =
                (fixture.pages.compute_image(PageId(page), snapshot.lsn()), [0; 8192]);
            let page_lsn = snapshot.read(PageId(page), 0, &mut bytes, create_options()).await;
            assert!(
                page_lsn == Ok(expected.page_lsn) && bytes == *expected.bytes,
                "action {index}"
            );
        };
        fixture.pages.set_applied_limit(Lsn(0));
        fixture.write_value(7, 1);
        let target = fixture.clone();
        *redo.0.lock() = Some(Box::new(move || action(&target)));
        assert_exact(7).await;
        assert!(redo.0.lock().is_none());

        fixture.pages.clear_applied_limit();
        fixture.cache.resize(64 << 13).unwrap();
        let frame_count = fixture.get_metric("cache_capacity_pages");
        for page in (7..7 + frame_count).chain(7..7 + frame_count) {
            assert_exact(page).await;
        }
        assert_eq!(fixture.get_metric("cache_resident_pages"), frame_count, "action {index}");
        assert_eq!(fixture.get_metric("cache_evictions_total"), 0, "action {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn panic_in_a_future_of_the_service_fails_only_its_read() {
    let (fixture, _) = &create_fixture(false);
    fixture.pages.gates().requests.hold_if(|request| {
        assert_ne!(request.page, PageId(4), "deliberate panic");
        false
    });
    assert!(matches!(read_bytes(fixture, [4], 0, Priority::Demand).await, Err(Error::Invalid(_))));
    assert_eq!(read_bytes(fixture, [8], 0, Priority::Demand).await, Ok(vec![8]));
}

#[tokio::test(start_paused = true)]
async fn fragment_is_fetched_only_if_no_record_in_the_tail_overwrites_it() {
    for is_lagging in [false, true] {
        let (fixture, service) = &create_fixture(true);
        let before_lsn = fixture.cache.visible_lsn();
        if is_lagging {
            fixture.pages.set_applied_limit(before_lsn);
        }
        let [first_lsn, _, last_lsn] =
            [(1, &[50, 51][..]), (2, &[60]), (9, &[1])].map(|(offset, bytes)| {
                fixture.log.commit_writes(&[0, 1, 2, 3, 4].map(|page| (page, offset, bytes)))
            });
        fixture.replay();
        let cases = [
            // Of the records that the page service has applied, only the last is considered.
            (last_lsn, 1, [50, 60], !is_lagging),
            (last_lsn, 0, [1, 50], true),
            (last_lsn, 2, [60, 0], true),
            (before_lsn, 1, [103, 0], true),
            (first_lsn, 1, [50, 51], false),
        ];
        for (page, (lsn, offset, expected, is_fetched)) in (0..).map(PageId).zip(cases) {
            let options = ReadOptions { priority: Priority::Commit, ..create_options() };
            let (snapshot, mut bytes) = (fixture.cache.snapshot_at(lsn).unwrap(), [0; 2]);
            let (page_lsn, ()) =
                futures::join!(snapshot.read(page, offset, &mut bytes, options), async {
                    let fetches = std::mem::take(&mut *service.started.lock());
                    assert_eq!(fetches.len(), usize::from(is_fetched), "page={page}");
                    fetches
                        .iter()
                        .for_each(|fetch| fetch.deliver_result(Ok(service.compute_reply(fetch))));
                });
            assert_eq!(
                (page_lsn, bytes),
                (Ok(fixture.pages.compute_image(page, lsn).page_lsn), expected)
            );
        }
    }
}
