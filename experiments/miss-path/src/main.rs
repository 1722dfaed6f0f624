//! The CPU time and allocations of the cache's miss path, with no network. Each thread runs its own
//! sessions and answers their fetches in frames. See `journal/miss-slab.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use futures::future::BoxFuture;
use mimalloc::MiMalloc;
use porthold_cache::{Cache, CacheConfig, CacheServices, ReadOptions, Slice};
use porthold_core::{
    Deadline, FetchSink, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, PageService, PatchRedo,
    Priority, Result,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

const SLICE_BYTES: usize = 120;
const SESSION_COUNT: usize = 64;
const FRAME_REPLIES: usize = 16;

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
    /// Hides `start_fetch`, so that every miss is a future.
    #[arg(long)]
    futures: bool,
}

enum Completion {
    Future(oneshot::Sender<PageImage>),
    Sink(Arc<dyn FetchSink>, u64),
}

thread_local! {
    static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
    static FETCHES: RefCell<VecDeque<(PageRequest, usize, Completion)>> = RefCell::default();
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

struct QueuedPages(Options);

impl PageService for QueuedPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.get_fragment(request, 0..PAGE_SIZE)
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn get_fragment(
        &self,
        request: PageRequest,
        range: Range<usize>,
    ) -> BoxFuture<'_, Result<PageImage>> {
        let (sender, receiver) = oneshot::channel();
        let fetch = (request, range.len(), Completion::Future(sender));
        FETCHES.with_borrow_mut(|fetches| fetches.push_back(fetch));
        Box::pin(async { Ok(receiver.await.expect("every fetch is answered")) })
    }

    fn start_fetch(
        &self,
        request: PageRequest,
        range: Option<Range<usize>>,
        sink: &Arc<dyn FetchSink>,
        tag: u64,
    ) -> bool {
        let length = range.map_or(PAGE_SIZE, |range| range.len());
        let fetch =
            (!self.0.futures).then(|| (request, length, Completion::Sink(sink.clone(), tag)));
        FETCHES.with_borrow_mut(|fetches| fetches.extend(fetch));
        !self.0.futures
    }

    fn get_applied_lsn(&self, _page: PageId) -> Option<Lsn> {
        Some(Lsn(0))
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        Some(Lsn(0))
    }
}

async fn answer_fetches() {
    let mut results = Vec::new();
    loop {
        let mut frame_sink = None;
        for _ in 0..FRAME_REPLIES {
            let Some((request, length, completion)) = FETCHES.with_borrow_mut(VecDeque::pop_front)
            else {
                break;
            };
            let bytes = PAGE_BYTES.with(|bytes| bytes.slice(..length));
            let image =
                PageImage { page: request.page, page_lsn: Lsn(0), through_lsn: Lsn(0), bytes };
            match completion {
                Completion::Future(sender) => drop(sender.send(image)),
                Completion::Sink(sink, tag) => {
                    results.push((tag, Ok(image)));
                    frame_sink = Some(sink);
                }
            }
        }
        if let Some(sink) = frame_sink {
            sink.complete_fetches(&mut results.drain(..));
        }
        if FETCHES.with_borrow(VecDeque::is_empty) {
            tokio::task::yield_now().await;
        }
    }
}

async fn run_session(cache: Cache, options: Options, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let priority = if options.fragments { Priority::Commit } else { Priority::Demand };
    let mut slices = vec![Slice { page: PageId(0), offset: 0, length: SLICE_BYTES }; options.pages];
    let (mut bytes, mut lsns) = (vec![0; options.pages * SLICE_BYTES], vec![Lsn(0); options.pages]);
    for _ in 0..options.misses / options.pages / SESSION_COUNT {
        slices.iter_mut().for_each(|slice| slice.page = PageId(random.random_range(0..1 << 40)));
        bytes.fill(0);
        let options = ReadOptions { deadline: Deadline::now() + Duration::from_secs(9), priority };
        cache.snapshot().read_batch(&slices, &mut bytes, &mut lsns, options).await.unwrap();
        assert!(bytes.chunks(SLICE_BYTES).all(|slice| slice == [7; SLICE_BYTES]));
    }
}

/// Returns the thread's CPU seconds and allocations.
#[tokio::main(flavor = "current_thread")]
async fn run_thread(cache: &Cache, options: Options, seed: u64) -> (f64, u64) {
    tokio::spawn(answer_fetches());
    let seeds = (0..SESSION_COUNT as u64).map(|index| seed << 32 | index);
    JoinSet::from_iter(seeds.map(|seed| run_session(cache.clone(), options, seed)))
        .join_all()
        .await;
    let time = clock_gettime(ClockId::ThreadCPUTime);
    (time.tv_sec as f64 + time.tv_nsec as f64 / 1e9, ALLOCATION_COUNT.get())
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let options = Options::parse();
    let pages = Arc::new(QueuedPages(options));
    let services = CacheServices { pages, log: None, redo: Arc::new(PatchRedo) };
    let config = CacheConfig { whole_fetches_per_second: 0, ..CacheConfig::default() };
    let (cache, _writer) = &Cache::new(config, Lsn(0), services).expect("the settings are valid");
    let run_round = |round: u64| {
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
