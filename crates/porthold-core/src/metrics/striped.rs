//! A histogram that any thread may write on a hot path.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Histogram, Registry, Series, report_wait};

const STRIPE_COUNT: usize = 16;

/// Returns a number that no other thread of the process has.
#[inline(always)]
pub fn get_thread_index() -> usize {
    static NEXT_INDEX: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static INDEX: usize = NEXT_INDEX.fetch_add(1, Relaxed);
    }
    INDEX.with(|index| *index)
}

/// The waits for one source, which are one series of `wait_seconds`.
#[derive(Debug)]
pub struct WaitHistogram {
    source: &'static str,
    stripes: Box<[Histogram; STRIPE_COUNT]>,
}

impl WaitHistogram {
    /// Creates the series with the label `source`.
    pub fn new(source: &'static str) -> Self {
        Self { source, stripes: Box::default() }
    }

    /// Returns the label.
    pub fn get_source(&self) -> &'static str {
        self.source
    }

    /// Counts a wait that any number of requests share.
    #[inline]
    pub fn record_shared_wait(&self, duration: Duration) {
        self.stripes[get_thread_index() % STRIPE_COUNT].record_duration(duration);
    }

    /// Counts a wait of the request that is being polled, and [reports](report_wait) it.
    #[inline]
    pub fn record_request_wait(&self, duration: Duration) {
        self.record_shared_wait(duration);
        report_wait(self.source, duration);
    }

    /// Adds the series to `registry`.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        let series = Series::new("wait_seconds").with_label("source", self.source);
        let help = "The time that loads and requests waited for each source.";
        registry.add_histogram(series, help, self.stripes.iter());
    }
}
