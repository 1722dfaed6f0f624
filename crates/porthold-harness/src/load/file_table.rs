//! Per-thread file descriptor tables.
//!
//! The open-file limit applies to a descriptor table, not to a process. A thread with a table of
//! its own has the whole limit to itself, and still shares memory with the other threads.

use std::io;

/// Replaces the calling thread's descriptor table with a private copy.
///
/// From then on, the thread must not exchange descriptors with other threads.
#[allow(unsafe_code)]
pub fn unshare_file_table() -> io::Result<()> {
    // Container runtimes commonly refuse `unshare`, and kernels before 5.9 lack `close_range`.
    // SAFETY: neither call takes a pointer, and the range contains no descriptor, so none is
    // closed. Existing descriptors keep their numbers in the copy. A load thread creates, uses and
    // closes its descriptors inside its own single-threaded runtime.
    let is_unshared = unsafe {
        libc::syscall(libc::SYS_close_range, u32::MAX, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
            || libc::unshare(libc::CLONE_FILES) == 0
    };
    if is_unshared { Ok(()) } else { Err(io::Error::last_os_error()) }
}
