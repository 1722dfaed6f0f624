//! Counters, and the waits for each source.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::metrics::{Registry, Series, WaitHistogram, get_thread_index, report_wait};

use crate::eviction::SIZE_FACTORS;
use crate::miss::{SERVICE_NAMES, SourceWaits};

const STRIPE_COUNT: usize = 256;
/// Single hits are counted this many at a time. It is prime, so that the caches which a thread reads
/// in turn each get their share.
const HIT_STEP: u32 = 251;

porthold_core::define_counters! {
    /// Slices read, the hits of attached readers included.
    Reads => "cache_reads_total",
    /// Slices that were not resident at their LSN, those of refused reads included.
    Misses => "cache_misses_total",
    /// Misses that waited for another read's fetch.
    SharedMisses => "cache_shared_misses_total",
    /// Shared misses that left a late or failed fetch of lower priority or shorter timeout.
    AbandonedSharedMisses => "cache_abandoned_shared_misses_total",
    /// Requests sent to the page service.
    Fetches => "cache_fetches_total",
    /// Misses of commits that fetched only their bytes.
    FragmentLoads => "cache_fragment_loads_total",
    /// Fetches sent with an LSN that the page service was not known to have applied.
    Waits => "cache_waits_total",
    /// Per-page reads sent to the log service.
    LogReads => "cache_log_reads_total",
    /// Per-page reads that failed, after which the miss waited for the page service.
    FailedLogReads => "cache_failed_log_reads_total",
    /// Loads served by one fetch, with no wait and no records.
    FetchLoads => "cache_fetch_loads_total",
    /// Loads served by a fetch and records from the local tail.
    TailLoads => "cache_tail_loads_total",
    /// Loads served by a fetch and a per-page log read.
    LogLoads => "cache_log_loads_total",
    /// Loads served by a copy from before a restart or a skip.
    StaleFrameLoads => "cache_surviving_loads_total",
    /// Loads served by waiting for the page service.
    WaitLoads => "cache_wait_loads_total",
    /// Loads of a page that had not changed since the page service's LSN.
    UnchangedLoads => "cache_unchanged_loads_total",
    /// Loads of an unchanged page that waited or read the log.
    NeedlessWaits => "cache_needless_waits_total",
    /// Loads started by `Cache::prefetch`.
    PrefetchLoads => "cache_prefetch_loads_total",
    /// Loads started by readahead.
    ReadaheadLoads => "cache_readahead_loads_total",
    /// Loads started by `Cache::prewarm`.
    PrewarmLoads => "cache_prewarm_loads_total",
    /// Page sets read from the log service.
    PageSets => "cache_page_sets_total",
    /// Reads refused by admission control.
    Refusals => "cache_refusals_total",
    /// Fetched images that could not be proved current, and so were not cached.
    UninstalledImages => "cache_uninstalled_images_total",
    /// Changes given to replay.
    ReplayedChanges => "cache_replayed_changes_total",
}

pub(crate) struct Metrics {
    /// Each thread counts in its own cache lines, without an atomic read-modify-write. Counts can be
    /// lost only when two running threads share a stripe.
    stripes: Box<[Counters; STRIPE_COUNT]>,
    estimated_misses: [AtomicU64; SIZE_FACTORS.len()],
    /// By the source indexes of [`SourceWaits`].
    waits: Vec<WaitHistogram>,
}

#[inline(always)]
pub(crate) fn get_stripe_index() -> usize {
    get_thread_index() % STRIPE_COUNT
}

impl Metrics {
    pub(crate) fn new(copy_source_names: impl Iterator<Item = &'static str>) -> Self {
        Self {
            stripes: Box::new(std::array::from_fn(|_| Counters::default())),
            estimated_misses: Default::default(),
            waits: SERVICE_NAMES
                .into_iter()
                .chain(copy_source_names)
                .map(WaitHistogram::new)
                .collect(),
        }
    }

    #[inline(always)]
    pub(crate) fn add(&self, counter: Counter, count: usize) {
        self.stripes[get_stripe_index()].add_exclusive(counter, count as u64);
    }

    /// Counts one hit, at a third of the cost of [`Self::add`]. See `journal/design/metrics-cost.md`.
    #[inline(always)]
    pub(crate) fn count_hit(&self) {
        thread_local! {
            static HITS_UNTIL_STEP: Cell<u32> = const { Cell::new(HIT_STEP) };
        }
        HITS_UNTIL_STEP.set(HITS_UNTIL_STEP.get() - 1);
        if HITS_UNTIL_STEP.get() == 0 {
            HITS_UNTIL_STEP.set(HIT_STEP);
            self.add_hit_step();
        }
    }

    #[cold]
    fn add_hit_step(&self) {
        self.add(Counter::Reads, HIT_STEP as usize);
    }

    /// Counts the waits of a load that has ended.
    #[inline]
    pub(crate) fn record_load_waits(&self, waits: &SourceWaits) {
        for (index, duration) in waits.list_waits() {
            self.waits[index].record_shared_wait(duration);
        }
    }

    /// Adds the waits of a read that has ended to those of its request.
    #[inline]
    pub(crate) fn report_read_waits(&self, waits: &SourceWaits) {
        for (index, duration) in waits.list_waits() {
            report_wait(self.waits[index].get_source(), duration);
        }
    }

    pub(crate) fn add_estimated_misses(&self, counts: [u64; SIZE_FACTORS.len()]) {
        for (total, count) in self.estimated_misses.iter().zip(counts) {
            total.fetch_add(count, Relaxed);
        }
    }

    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        for (factor, total) in SIZE_FACTORS.iter().zip(&self.estimated_misses) {
            registry.add_counter(
                Series::new("cache_estimated_misses_total").with_label("size_factor", factor),
                "Misses of a cache that is size_factor times as large, estimated from a sample.",
                total,
            );
        }
        self.waits.iter().for_each(|waits| waits.collect_metrics(registry));
        Counters::sum_sets(self.stripes.iter()).collect_metrics(registry);
    }
}
