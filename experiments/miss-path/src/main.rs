//! The CPU time and allocations of the cache's miss path, with no network. Each thread runs its own
//! sessions and answers their fetches in frames. See `journal/design/miss-path-cost.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use futures::future::BoxFuture;
use mimalloc::MiMalloc;
use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions, SharedMemoryConfig, Slice};
use porthold_core::metrics::Registry;
use porthold_core::{
    DatabaseId, Deadline, ImageRequest, ImageSource, Lsn, PAGE_SIZE, PageId, PageImage,
    PageRequest, PageService, PatchRedo, Priority, Result, Sink, Source,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;

const SLICE_BYTES: usize = 120;
const SESSION_COUNT: usize = 64;
const HOT_PAGE_COUNT: u64 = 8192;

#[derive(Clone, Copy, Parser)]
struct Options {
    #[arg(long, default_value_t = 4)]
    threads: u64,
    /// The pages that each read misses.
    #[arg(long, default_value_t = 5)]
    pages: usize,
    /// The misses of each thread.
    #[arg(long, default_value_t = 400_000)]
    misses: usize,
    /// Reads as commits do, so that they fetch fragments.
    #[arg(long)]
    fragments: bool,
    /// The misses a second of all threads together. They serve hits, which are not timed, in
    /// between. Without it they only miss.
    #[arg(long)]
    rate: Option<f64>,
    /// The most replies that arrive together.
    #[arg(long, default_value_t = 16)]
    frame_replies: usize,
    #[arg(long, default_value_t = 256)]
    cache_mib: u64,
    /// Keeps the frames in `/dev/shm`, with checksums, as a compute node does.
    #[arg(long)]
    shared_memory: bool,
}

/// A request, the length of its reply, and where that goes.
type Fetch = (PageRequest, usize, Arc<dyn Sink<PageImage>>, u64);

thread_local! {
    static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
    static NEXT_READ_AT: Cell<Instant> = Cell::new(Instant::now());
    static HIT_SECONDS: Cell<f64> = const { Cell::new(0.0) };
    static FETCHES: RefCell<VecDeque<Fetch>> = RefCell::default();
    static PAGE_BYTES: Bytes = vec![7; PAGE_SIZE].into();
}

struct CountingAllocator;

// SAFETY: Every call goes to `MiMalloc` unchanged, and counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

struct QueuedPages;

impl Source<ImageRequest, PageImage> for QueuedPages {
    fn start_request(&self, fetch: ImageRequest, sink: Arc<dyn Sink<PageImage>>, tag: u64) {
        let fetch = (fetch.request, fetch.range.len(), sink, tag);
        FETCHES.with_borrow_mut(|fetches| fetches.push_back(fetch));
    }
}

impl PageService for QueuedPages {
    fn get_page(&self, _request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        unreachable!("the cache uses find_source")
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn find_source(&self, _page: PageId) -> Option<&ImageSource> {
        Some(self)
    }

    fn get_applied_lsn(&self, _page: PageId) -> Option<Lsn> {
        Some(Lsn(0))
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        Some(Lsn(0))
    }
}

async fn answer_fetches(frame_replies: usize) {
    let mut results = Vec::new();
    loop {
        let mut frame_sink = None;
        for _ in 0..frame_replies {
            let Some((request, length, sink, tag)) = FETCHES.with_borrow_mut(VecDeque::pop_front)
            else {
                break;
            };
            let bytes = PAGE_BYTES.with(|bytes| bytes.slice(..length));
            let image =
                PageImage { page: request.page, page_lsn: Lsn(0), through_lsn: Lsn(0), bytes };
            results.push((tag, Ok(image)));
            frame_sink = Some(sink);
        }
        if let Some(sink) = frame_sink {
            sink.complete_requests(&mut results.drain(..));
        }
        if FETCHES.with_borrow(VecDeque::is_empty) {
            tokio::task::yield_now().await;
        }
    }
}

/// Reads resident pages until the thread's next read is due, `interval` after the last.
fn serve_hits(cache: &Cache, interval: Duration, random: &mut SmallRng) {
    let (start, mut bytes) = (Instant::now(), [0; SLICE_BYTES]);
    NEXT_READ_AT.set(NEXT_READ_AT.get() + interval);
    while Instant::now() < NEXT_READ_AT.get() {
        let page = PageId(random.random_range(0..HOT_PAGE_COUNT));
        let offset = random.random_range(0..PAGE_SIZE - SLICE_BYTES);
        let is_hit = cache.snapshot().try_read(page, offset, &mut bytes).is_some();
        assert!(!is_hit || bytes == [7; SLICE_BYTES]);
    }
    HIT_SECONDS.set(HIT_SECONDS.get() + start.elapsed().as_secs_f64());
}

async fn load_hot_pages(cache: &Cache) {
    // In ascending order they would be a scan.
    for page in (0..HOT_PAGE_COUNT).rev() {
        let options = ReadOptions::new(Deadline::now() + Duration::from_secs(9));
        cache.snapshot().read(PageId(page), 0, &mut [], options).await.unwrap();
    }
}

async fn run_session(cache: Cache, options: Options, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let priority = if options.fragments { Priority::Commit } else { Priority::Demand };
    let mut slices = vec![Slice { page: PageId(0), offset: 0, length: SLICE_BYTES }; options.pages];
    let (mut bytes, mut lsns) = (vec![0; options.pages * SLICE_BYTES], vec![Lsn(0); options.pages]);
    for _ in 0..options.misses / options.pages / SESSION_COUNT {
        if let Some(rate) = options.rate {
            let mean_seconds = options.threads as f64 * options.pages as f64 / rate;
            let interval = Duration::from_secs_f64(random.random_range(0.0..2.0) * mean_seconds);
            serve_hits(&cache, interval, &mut random);
        }
        slices.iter_mut().for_each(|slice| slice.page = PageId(random.random_range(0..1 << 40)));
        bytes.fill(0);
        let options = ReadOptions { deadline: Deadline::now() + Duration::from_secs(9), priority };
        cache.snapshot().read_batch(&slices, &mut bytes, &mut lsns, options).await.unwrap();
        assert!(bytes.chunks(SLICE_BYTES).all(|slice| slice == [7; SLICE_BYTES]));
    }
}

/// Returns the thread's CPU seconds outside hits, and its allocations.
#[tokio::main(flavor = "current_thread")]
async fn run_thread(cache: &Cache, options: Options, seed: u64) -> (f64, u64) {
    tokio::spawn(answer_fetches(options.frame_replies));
    let start = Instant::now();
    let seeds = (0..SESSION_COUNT as u64).map(|index| seed << 32 | index);
    JoinSet::from_iter(seeds.map(|seed| run_session(cache.clone(), options, seed)))
        .join_all()
        .await;
    if seed == 0 {
        load_hot_pages(cache).await;
    }
    let time = clock_gettime(ClockId::ThreadCPUTime);
    let seconds = match options.rate {
        // The thread never sleeps, and its hits were timed by this clock.
        Some(_) => start.elapsed().as_secs_f64() - HIT_SECONDS.get(),
        None => time.tv_sec as f64 + time.tv_nsec as f64 / 1e9,
    };
    (seconds, ALLOCATION_COUNT.get())
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let options = Options::parse();
    let pages = Arc::new(QueuedPages);
    let services = CacheServices { pages, log: None, redo: Arc::new(PatchRedo) };
    let path = format!("/dev/shm/miss-path-{}", std::process::id());
    let shared_memory = SharedMemoryConfig { path: path.clone().into(), database: DatabaseId(1) };
    let config = CacheConfig {
        capacity_bytes: options.cache_mib << 20,
        whole_fetches_per_second: 0,
        preallocate: true,
        shared_memory: options.shared_memory.then_some(shared_memory),
        ..CacheConfig::default()
    };
    let (cache, _writer) = &Cache::new(config, Lsn(0), services).expect("the settings are valid");
    if options.shared_memory {
        let lock_path = porthold_core::locate_lock_file(path.as_ref());
        std::fs::remove_file(lock_path).expect("the cache created the lock file");
        std::fs::remove_file(path).expect("the cache created the file");
    }
    let mut metrics = Registry::new();
    while metrics.get("cache_uncommitted_bytes") != Some(&0.0) {
        tokio::time::sleep(Duration::from_millis(10)).await;
        metrics = Registry::new();
        cache.collect_metrics(&mut metrics);
    }
    let run_round = |round: u64| {
        let options = Options { rate: options.rate.filter(|_| round > 0), ..options };
        std::thread::scope(|scope| {
            let start_thread =
                |index| scope.spawn(move || run_thread(cache, options, round << 16 | index));
            let threads: Vec<_> = (0..options.threads).map(start_thread).collect();
            let costs = threads.into_iter().map(|thread| thread.join().unwrap());
            costs.fold((0.0, 0), |total, cost| (total.0 + cost.0, total.1 + cost.1))
        })
    };
    // The first round fills the cache.
    run_round(0);
    let (cpu_seconds, allocation_count) = run_round(1);
    let miss_count = options.threads as f64 * options.misses as f64;
    let (nanos, allocations) =
        (cpu_seconds * 1e9 / miss_count, allocation_count as f64 / miss_count);
    println!("{nanos:.0} ns and {allocations:.2} allocations a miss");
}
