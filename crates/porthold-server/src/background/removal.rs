//! Removing a large file without stalling the disk.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

const FREED_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
const STEP_INTERVAL: Duration = Duration::from_millis(4);
/// This much of a file is freed at once.
const FINAL_BYTES: u64 = 2 << 20;
/// How long a removal waits for the file's other descriptors to be closed.
const READER_TIMEOUT: Duration = Duration::from_millis(100);
/// From Linux's `asm-generic/fcntl.h`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Removes `path`, and frees its blocks at 256 MiB/s until `is_urgent` returns true. Freeing
/// hundreds of megabytes at once delays every fdatasync on the disk by tens of milliseconds.
///
/// A file that has another name, or that any process has open, keeps its contents.
///
/// # Errors
///
/// As [`fs::remove_file`].
pub fn remove_file_gradually(path: &Path, is_urgent: impl FnMut() -> bool) -> io::Result<()> {
    let file = File::options().write(true).open(path);
    fs::remove_file(path)?;
    // After an error, closing the last descriptor frees the blocks.
    if let Err(error) = file.and_then(|file| shrink_unlinked_file(&file, is_urgent)) {
        tracing::debug!(%error, path = %path.display(), "cannot free a file gradually");
    }
    Ok(())
}

/// Frees most blocks of `file` as [`remove_file_gradually`] does, if it has no name.
///
/// # Errors
///
/// If `file` is open elsewhere, or cannot be truncated.
pub fn shrink_unlinked_file(file: &File, mut is_urgent: impl FnMut() -> bool) -> io::Result<()> {
    let metadata = file.metadata()?;
    let mut length = metadata.len();
    if metadata.nlink() > 0 || length <= FINAL_BYTES {
        return Ok(());
    }
    let reader_deadline = Instant::now() + READER_TIMEOUT;
    while let Err(error) = check_only_descriptor(file) {
        if error.kind() != io::ErrorKind::WouldBlock || Instant::now() >= reader_deadline {
            return Err(error);
        }
        std::thread::sleep(STEP_INTERVAL);
    }
    let start = Instant::now();
    while length > FINAL_BYTES && !is_urgent() {
        std::thread::sleep(STEP_INTERVAL);
        // A slow disk gets larger steps, so that removal keeps up with writing.
        let freed_bytes = start.elapsed().as_secs_f64() * FREED_BYTES_PER_SECOND;
        length = metadata.len().saturating_sub(freed_bytes as u64);
        file.set_len(length)?;
        // A journaling file system would otherwise discard every step's blocks in one transaction.
        file.sync_data()?;
    }
    Ok(())
}

/// Fails with `WouldBlock` if the file is open elsewhere, in which case Linux grants no write lease.
#[allow(unsafe_code)]
fn check_only_descriptor(file: &File) -> io::Result<()> {
    // An open through /proc during the lease sends a signal. Unlike SIGIO, SIGURG is ignored.
    for (command, argument) in [
        (F_SETSIG, libc::SIGURG),
        (libc::F_SETLEASE, libc::F_WRLCK),
        (libc::F_SETLEASE, libc::F_UNLCK),
    ] {
        // SAFETY: The descriptor is open, and each command takes an integer argument.
        if unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;

    const FILE_BYTES: u64 = 8 * FINAL_BYTES;

    fn create_file() -> (tempfile::TempDir, PathBuf) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        File::create(&path).unwrap().set_len(FILE_BYTES).unwrap();
        (directory, path)
    }

    #[test]
    fn shrinks_an_unlinked_file_unless_the_removal_is_urgent() {
        let (_directory, path) = create_file();
        let file = File::options().write(true).open(&path).unwrap();
        fs::remove_file(&path).unwrap();
        shrink_unlinked_file(&file, || true).unwrap();
        assert_eq!(file.metadata().unwrap().len(), FILE_BYTES);
        shrink_unlinked_file(&file, || false).unwrap();
        assert!(file.metadata().unwrap().len() <= FINAL_BYTES);
    }

    #[test]
    fn keeps_the_contents_for_a_reader() {
        let (_directory, path) = create_file();
        let reader = File::open(&path).unwrap();
        remove_file_gradually(&path, || false).unwrap();
        assert!(!path.exists());
        assert_eq!(reader.metadata().unwrap().len(), FILE_BYTES);
    }

    #[test]
    fn keeps_the_contents_for_another_name() {
        let (directory, path) = create_file();
        let link = directory.path().join("link");
        for create_link in [fs::hard_link, std::os::unix::fs::symlink] {
            create_link(&path, &link).unwrap();
            remove_file_gradually(&link, || false).unwrap();
            assert!(!link.exists());
            assert_eq!(path.metadata().unwrap().len(), FILE_BYTES);
        }
    }
}
