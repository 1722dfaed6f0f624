//! Locking for critical sections that last microseconds.

use parking_lot::{Mutex, MutexGuard};

/// About 50 microseconds.
const SPIN_COUNT: usize = 2048;

/// Locks `mutex`, spinning for longer than its own `lock` does before parking.
///
/// Parking costs more than a short hold, most of all on a virtual machine, and parked threads then
/// queue behind each other's wake-ups.
#[inline]
pub fn lock_spinning<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    for _ in 0..SPIN_COUNT {
        if let Some(guard) = mutex.try_lock() {
            return guard;
        }
        std::hint::spin_loop();
    }
    mutex.lock()
}
