//! The clock by which a cache's owner tells attached readers how long its LSN is recent.
//!
//! `CLOCK_BOOTTIME` runs during a suspend, but each time namespace has its own origin for it, and a process
//! can change its namespace at a fork or with `setns`. No namespace shifts the wall clock. So two processes
//! share the clock if they find its origin at the same wall-clock time. A step of the wall clock makes them
//! disagree until the owner's next measurement, which costs only time (invariant 16).

use rustix::time::{ClockId, clock_gettime};

/// Two origins that differ by at most this much belong to one clock.
const ORIGIN_TOLERANCE_NS: u64 = 1_000_000;
/// A measurement is repeated if the thread was preempted between its readings.
const MAX_MEASUREMENT_COUNT: usize = 16;

#[inline]
fn read_clock_ns(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    (time.tv_sec as u64).wrapping_mul(1_000_000_000).wrapping_add(time.tv_nsec as u64)
}

/// Returns the nanoseconds of this process's `CLOCK_BOOTTIME`.
#[inline]
pub(crate) fn read_boot_clock() -> u64 {
    read_clock_ns(ClockId::Boottime)
}

/// Returns the wall-clock time at which the boot clock was 0, if it has just read `boot_ns`.
#[inline]
fn compute_origin_ns(boot_ns: u64) -> u64 {
    read_clock_ns(ClockId::Realtime).wrapping_sub(boot_ns)
}

/// Returns the wall-clock time at which this process's boot clock was 0.
#[cold]
pub(crate) fn measure_clock_origin() -> u64 {
    let mut origin_ns = 0;
    for _ in 0..MAX_MEASUREMENT_COUNT {
        let boot_ns = read_boot_clock();
        origin_ns = compute_origin_ns(boot_ns);
        if read_boot_clock() - boot_ns < ORIGIN_TOLERANCE_NS / 4 {
            break;
        }
    }
    origin_ns
}

/// Returns whether this process has the boot clock that started at `origin_ns`, and it is below `expiry_ns`.
#[inline]
pub(crate) fn is_before_expiry(expiry_ns: u64, origin_ns: u64) -> bool {
    let is_same_origin = |own_ns: u64| own_ns.abs_diff(origin_ns) <= ORIGIN_TOLERANCE_NS;
    let boot_ns = read_boot_clock();
    boot_ns < expiry_ns
        && (is_same_origin(compute_origin_ns(boot_ns)) || is_same_origin(measure_clock_origin()))
}

#[test]
fn expiry_of_another_clock_has_passed() {
    let origin_ns = measure_clock_origin();
    assert!(is_before_expiry(u64::MAX, origin_ns));
    assert!(!is_before_expiry(read_boot_clock(), origin_ns));
    for other_ns in [0, origin_ns - 10 * ORIGIN_TOLERANCE_NS, origin_ns + 10 * ORIGIN_TOLERANCE_NS]
    {
        assert!(!is_before_expiry(u64::MAX, other_ns), "origin_ns={origin_ns} other_ns={other_ns}");
    }
}
