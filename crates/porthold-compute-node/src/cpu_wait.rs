//! Measures how long the first worker waits for a CPU, so that a process that is short of CPU time chooses
//! the cheaper way to do its work. See `journal/design/restart-cpu.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_cache::Cache;
use porthold_core::{PageId, Priority};
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The time constant of the moving averages.
const AVERAGED_TIME: Duration = Duration::from_millis(100);
/// The greatest weight of one sample, so that one stall is no shortage.
const MAX_SAMPLE_WEIGHT: f64 = 0.35;
/// A thread that runs for less than this share of the time has too little work to save any.
const MIN_RUN_SHARE: f64 = 0.08;
/// The shares of the elapsed time in a run queue above which relays batch, and misses bypass their owners.
const CONTENDED_WAIT_SHARE: f64 = 0.15;
const SATURATED_WAIT_SHARE: f64 = 0.4;
/// A fetch that takes longer, besides the worker's own delays, shows that fetches are scarcer than CPU time.
const MAX_FETCH_SECONDS: f64 = 0.1;
/// The slowest of the unanswered fetches may take this many times as long.
const PENDING_TIME_DIVISOR: u32 = 4;

static IS_CONTENDED: AtomicBool = AtomicBool::new(false);
static PREFERS_FETCHES: AtomicBool = AtomicBool::new(false);

/// Returns whether the process often waits for a CPU.
pub(crate) fn is_cpu_contended() -> bool {
    IS_CONTENDED.load(Relaxed)
}

/// Returns whether the process is shorter of CPU time than of fetches.
pub(crate) fn prefers_fetches() -> bool {
    PREFERS_FETCHES.load(Relaxed)
}

/// A thread's time on a CPU and in a run queue.
#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    run: Duration,
    wait: Duration,
}

/// Moving averages over time.
#[derive(Default)]
struct WaitAverages {
    /// The shares of the elapsed time that the thread spent on a CPU and in a run queue.
    run_share: f64,
    wait_share: f64,
    /// How late the thread ran a task that was due.
    delay_seconds: f64,
}

impl WaitAverages {
    /// Records that a sleep of [`SAMPLE_INTERVAL`] took `elapsed`, which included `times`.
    fn record_sample(&mut self, elapsed: Duration, times: ThreadTimes) {
        let weight = elapsed.div_duration_f64(AVERAGED_TIME).min(MAX_SAMPLE_WEIGHT);
        let delay = elapsed.saturating_sub(SAMPLE_INTERVAL);
        self.run_share += weight * (times.run.div_duration_f64(elapsed) - self.run_share);
        self.wait_share += weight * (times.wait.div_duration_f64(elapsed) - self.wait_share);
        self.delay_seconds += weight * (delay.as_secs_f64() - self.delay_seconds);
    }

    /// `estimate_fetch` returns the time of a fetch, whose request and reply each wait for this thread.
    fn prefers_fetches(&self, estimate_fetch: impl FnOnce() -> Duration) -> bool {
        self.wait_share > SATURATED_WAIT_SHARE
            && self.run_share > MIN_RUN_SHARE
            && estimate_fetch().as_secs_f64() <= MAX_FETCH_SECONDS + 2.0 * self.delay_seconds
    }
}

/// Returns the total times of the thread that opened `schedstat`.
fn read_thread_times(schedstat: &File) -> Option<ThreadTimes> {
    let mut bytes = [0; 64];
    let length = schedstat.read_at(&mut bytes, 0).ok()?;
    let mut fields = str::from_utf8(&bytes[..length]).ok()?.split(' ');
    let mut parse_field = || fields.next()?.parse().ok().map(Duration::from_nanos);
    Some(ThreadTimes { run: parse_field()?, wait: parse_field()? })
}

/// Samples the calling thread until it is cancelled. Without the kernel's statistics, no wait is reported.
pub(crate) async fn watch_cpu_wait(cache: Cache, page_count: u64) {
    let Ok(schedstat) = File::open("/proc/thread-self/schedstat") else { return };
    let Some(mut totals) = read_thread_times(&schedstat) else { return };
    let (mut averages, mut sampled_at) = (WaitAverages::default(), Instant::now());
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let now = Instant::now();
        let new_totals = read_thread_times(&schedstat).unwrap_or(totals);
        let run = new_totals.run.saturating_sub(totals.run);
        let wait = new_totals.wait.saturating_sub(totals.wait);
        averages.record_sample(now - sampled_at, ThreadTimes { run, wait });
        (sampled_at, totals) = (now, new_totals);
        // A random page samples every shard.
        let estimate_fetch = || {
            let page = PageId(rand::random_range(0..page_count));
            let estimate = cache.estimate_fetch(page, Priority::Demand);
            // The expected time comes from replies, so it does not rise while there are none.
            estimate.expected_time.max(estimate.pending_time / PENDING_TIME_DIVISOR)
        };
        IS_CONTENDED.store(averages.wait_share > CONTENDED_WAIT_SHARE, Relaxed);
        PREFERS_FETCHES.store(averages.prefers_fetches(estimate_fetch), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_fetches_only_while_the_cpu_is_the_scarcer_resource() {
        // The length of a sample, its times on a CPU and in a run queue, and the time of a fetch.
        let cases = [
            ([20, 18, 0, 3], false),
            ([20, 6, 6, 3], false),
            ([20, 6, 12, 3], true),
            ([20, 1, 12, 3], false),
            ([20, 6, 12, 150], false),
            ([70, 20, 50, 150], true),
            ([70, 70, 0, 3], false),
        ];
        let mut averages = WaitAverages::default();
        for (times_ms, expected) in cases {
            let [elapsed, run, wait, fetch_time] = times_ms.map(Duration::from_millis);
            (0..50).for_each(|_| averages.record_sample(elapsed, ThreadTimes { run, wait }));
            assert_eq!(averages.prefers_fetches(|| fetch_time), expected, "times_ms={times_ms:?}");
        }
    }

    #[test]
    fn one_stall_is_no_shortage() {
        let mut averages = WaitAverages { run_share: 0.5, ..WaitAverages::default() };
        let stall = Duration::from_secs(1);
        averages.record_sample(stall, ThreadTimes { run: Duration::ZERO, wait: stall });
        assert!(!averages.prefers_fetches(|| Duration::ZERO));
    }
}
