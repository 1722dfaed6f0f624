//! The process's allocator. See `journal/design/allocator.md`.
#![allow(unsafe_code)]

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Far above the interval, so that no other thread finds a purge due.
const PURGE_DELAY_MS: std::ffi::c_long = 3_600_000;
const PURGE_INTERVAL: Duration = Duration::from_secs(2);

/// Returns freed memory to the kernel on a thread of its own. By default, whichever thread happens
/// to allocate does it, which stalls a worker for up to 20 ms. Call it before starting any thread.
pub fn start_purge_thread() -> std::io::Result<()> {
    // SAFETY: the option exists, and no other thread reads it yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
    let purge = || {
        loop {
            std::thread::sleep(PURGE_INTERVAL);
            // The main thread may have moved to the node's CPUs since this one started.
            porthold_core::unpin_thread();
            // SAFETY: it is thread-safe, and frees no memory that is in use.
            unsafe { mi_collect(true) };
        }
    };
    porthold_core::spawn_thread("purge", purge).map(drop)
}

#[cfg(test)]
mod tests {
    #[test]
    fn option_index_names_the_purge_delay() {
        // SAFETY: nothing in this test process sets an option.
        let default_ms = unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) };
        assert_eq!(default_ms, 1000);
    }
}
