//! Detects a process that has closed its inherited descriptors since its first runtime, as a daemon does.
//!
//! Tokio opens one socket for the whole process, and every later runtime reads from its number. That number
//! may now be a connection of the application. Tokio does not expose it, so a marker beside it is checked.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;

/// The marker, and its device and inode. It is never closed.
static MARKER: OnceLock<(File, (u64, u64))> = OnceLock::new();

/// Opens the marker at the first call. A later call fails if it has been closed.
pub(crate) fn check_marker() -> io::Result<()> {
    let Some((marker, inode)) = MARKER.get() else {
        let marker = File::from(OwnedFd::from(io::pipe()?.0));
        let inode = read_inode(&marker)?;
        MARKER.get_or_init(|| (marker, inode));
        return Ok(());
    };
    if read_inode(marker).ok() == Some(*inode) {
        return Ok(());
    }
    Err(io::Error::other(
        "this process has closed the descriptors of an earlier embedded compute; \
         daemonize before the first open, or attach to a node",
    ))
}

fn read_inode(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}
