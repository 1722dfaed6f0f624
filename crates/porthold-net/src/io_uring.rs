//! Decides whether a process may call `io_uring_setup`.
#![expect(unsafe_code)]

use std::io;

/// Call this before creating a ring. `is_enabled` is the setting `io_uring`.
///
/// # Errors
///
/// If the setting is off, or the process has a seccomp filter. A filter cannot be inspected, and
/// may end the process instead of failing the call.
pub fn check_io_uring_permission(is_enabled: bool) -> io::Result<()> {
    if !is_enabled {
        return Err(io::Error::other("the cluster file has io_uring=false"));
    }
    // SAFETY: This request takes no pointer.
    if unsafe { libc::prctl(libc::PR_GET_SECCOMP) } > 0 {
        return Err(io::Error::other("a seccomp filter may end the process on io_uring_setup"));
    }
    Ok(())
}
