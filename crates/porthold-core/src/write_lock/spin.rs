//! Polling for the lock instead of sleeping, but only while cores are idle.
//!
//! Waking a thread takes as long as a short hold. But if other threads want the core, one that polls
//! waits for whole time slices, while one that wakes runs at once. See `journal/design/write-lock.md`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// The longest that a thread polls for one event: about three holds of a SQL payment.
const SPIN_DURATION: Duration = Duration::from_micros(600);
/// A longer yield has given the core to a thread that is not part of a short hold.
const SLOW_YIELD_DURATION: Duration = Duration::from_micros(500);
/// A slow yield adds this many times its duration to the process's penalty, which time pays off.
const PENALTY_FACTOR: u32 = 50;
/// With a greater penalty the process does not poll. A rare slow yield does not reach it.
const TOLERATED_PENALTY: Duration = Duration::from_millis(100);
const MAX_PENALTY: Duration = Duration::from_secs(1);

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
/// When the penalty reaches zero, in microseconds since `ORIGIN`.
static PENALTY_END_US: AtomicU64 = AtomicU64::new(0);

fn count_microseconds(instant: Instant) -> u64 {
    instant.saturating_duration_since(*ORIGIN).as_micros() as u64
}

/// One period of polling.
#[derive(Clone, Copy, Debug)]
pub struct Spin {
    end: Instant,
}

impl Spin {
    /// Starts a period, unless this process has recently found the cores busy.
    pub fn start() -> Option<Self> {
        let now = Instant::now();
        let is_allowed =
            count_microseconds(now + TOLERATED_PENALTY) >= PENALTY_END_US.load(Ordering::Relaxed);
        is_allowed.then(|| Self { end: now + SPIN_DURATION })
    }

    /// Offers the core to other threads, one of which may be the holder. Returns whether the caller
    /// should poll again rather than sleep.
    pub fn yield_core(self) -> bool {
        let start = Instant::now();
        if start >= self.end {
            return false;
        }
        std::thread::yield_now();
        let delay = start.elapsed();
        if delay >= SLOW_YIELD_DURATION {
            let old_end_us = PENALTY_END_US.load(Ordering::Relaxed).max(count_microseconds(start));
            let end_us = old_end_us + (delay * PENALTY_FACTOR).as_micros() as u64;
            // Losing a concurrent update only shortens the penalty.
            PENALTY_END_US
                .store(end_us.min(count_microseconds(start + MAX_PENALTY)), Ordering::Relaxed);
        }
        true
    }
}
