//! The free space of a node's disk.

use std::io;
use std::path::Path;

/// Returns the space left in the file system of `path`, or `u64::MAX` if it has no size, like ramfs.
///
/// # Errors
///
/// Those of `statvfs`.
pub fn measure_free_bytes(path: &Path) -> io::Result<u64> {
    let usage = rustix::fs::statvfs(path)?;
    Ok(if usage.f_blocks == 0 { u64::MAX } else { usage.f_bavail.saturating_mul(usage.f_frsize) })
}
