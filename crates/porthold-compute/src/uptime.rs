//! A clock that continues while the machine is suspended, for every bound on a read's staleness.
//!
//! Linux stops `CLOCK_MONOTONIC` during a suspend, and with it the clocks of `std` and Tokio.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

#[cfg(target_os = "linux")]
const BOOT_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const BOOT_CLOCK: ClockId = ClockId::Monotonic;
/// A smaller difference between the clocks is noise, which would make a simulation irreproducible.
const RESOLUTION_NS: u64 = 1_000_000;

/// Tokio's clock, plus the time for which the machine was suspended.
pub(crate) struct UptimeClock {
    started_at: Instant,
}

impl UptimeClock {
    pub fn start() -> Self {
        Self { started_at: Instant::now() }
    }

    /// Returns the time since an arbitrary origin.
    #[inline]
    pub fn read(&self) -> Duration {
        measure_suspended_time() + self.started_at.elapsed()
    }

    /// Returns the time since [`Self::read`] returned `reading`.
    pub fn measure_age(&self, reading: Duration) -> Duration {
        self.read().saturating_sub(reading)
    }
}

/// The reading of an [`UptimeClock`] until which something holds. It never decreases.
#[derive(Default)]
pub(crate) struct Expiry(AtomicU64);

impl Expiry {
    pub fn extend_to(&self, reading: Duration) {
        self.0.fetch_max(reading.as_nanos().try_into().unwrap_or(u64::MAX), Ordering::Release);
    }

    #[inline]
    pub fn get_remaining_time(&self, clock: &UptimeClock) -> Duration {
        Duration::from_nanos(self.0.load(Ordering::Acquire)).saturating_sub(clock.read())
    }
}

/// Returns how long the machine has been suspended since the first call.
///
/// A delay between the two clock readings lowers the result by that delay, which the caller's later
/// reading of the monotonic clock includes.
fn measure_suspended_time() -> Duration {
    fn read_clocks() -> (Duration, std::time::Instant) {
        (clock_gettime(BOOT_CLOCK).try_into().unwrap_or_default(), std::time::Instant::now())
    }
    static ORIGIN: LazyLock<(Duration, std::time::Instant)> = LazyLock::new(read_clocks);
    static SUSPENDED_NS: AtomicU64 = AtomicU64::new(0);
    let (boot_origin, monotonic_origin) = *ORIGIN;
    let (boot_time, now) = read_clocks();
    let measured_ns =
        boot_time.saturating_sub(boot_origin + (now - monotonic_origin)).as_nanos() as u64;
    if measured_ns > SUSPENDED_NS.load(Ordering::Relaxed) + RESOLUTION_NS {
        SUSPENDED_NS.fetch_max(measured_ns, Ordering::Relaxed);
    }
    Duration::from_nanos(SUSPENDED_NS.load(Ordering::Relaxed))
}
