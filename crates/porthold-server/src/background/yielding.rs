//! Cooperative preemption of long computations.

use std::cell::Cell;
use std::time::{Duration, Instant};

const CALLS_PER_CLOCK_READ: u32 = 128;
const TIME_SLICE: Duration = Duration::from_micros(200);
/// After a yield, a thread runs for at least the time that it waited, divided by this. Unlike a low
/// priority, that cannot starve it on a saturated CPU.
const MAX_WAIT_RATIO: u32 = 4;

thread_local! {
    static CALL_COUNT: Cell<u32> = const { Cell::new(0) };
    /// `None` outside [`run_in_time_slices`].
    static SLICE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Runs `work`, whose calls of [`yield_cpu_if_due`] then yield the CPU every 200 us. Otherwise the
/// kernel lets a thread that wakes up wait several milliseconds behind a computation.
///
/// `work` must make those calls without a lock that requests need.
pub fn run_in_time_slices<T>(work: impl FnOnce() -> T) -> T {
    let outer_slice_end = SLICE_END.replace(Some(Instant::now() + TIME_SLICE));
    let output = work();
    SLICE_END.set(outer_slice_end);
    output
}

/// Marks the end of one item of work, of up to a few microseconds. It does nothing outside
/// [`run_in_time_slices`].
#[inline]
pub fn yield_cpu_if_due() {
    CALL_COUNT.set(CALL_COUNT.get().wrapping_add(1));
    if CALL_COUNT.get().is_multiple_of(CALLS_PER_CLOCK_READ) {
        yield_cpu_at_slice_end();
    }
}

/// As [`yield_cpu_if_due`], after an item of work that is long enough to pay for reading the clock.
#[cold]
pub fn yield_cpu_at_slice_end() {
    if let Some(slice_end) = SLICE_END.get()
        && let now = Instant::now()
        && slice_end <= now
    {
        std::thread::yield_now();
        let wait = now.elapsed();
        SLICE_END.set(Some(now + wait + TIME_SLICE.max(wait / MAX_WAIT_RATIO)));
    }
}
