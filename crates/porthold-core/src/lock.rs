//! Locking for critical sections that last microseconds, and the path of a lock file.

use std::path::{Path, PathBuf};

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

/// Returns the file whose lock the owner of the shared memory file `path` holds. Attached readers get a
/// descriptor of `path` and could lock that, but never get one of this file.
pub fn locate_lock_file(path: &Path) -> PathBuf {
    let mut lock_path = path.as_os_str().to_owned();
    lock_path.push(".lock");
    lock_path.into()
}
