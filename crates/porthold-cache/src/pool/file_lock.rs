//! Exclusive ownership of the shared memory file.
//!
//! Any descriptor of a file can lock it, and attached readers have one of the cache's. So the lock that
//! decides is on a second, empty file (invariant 18). The owner locks the cache's file too if it can,
//! which excludes a process of release 0.4.0, and holds if the lock file is deleted.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use porthold_core::{FileFormat, locate_lock_file};
use rustix::fs::OFlags;

use crate::memory::reopen_read_only;

/// Keeps other caches out of a file until it is dropped.
pub(super) struct FileLock {
    _lock_file: File,
    /// A second, unmapped description of the cache's file. A lock on the first would last as long as its
    /// mappings, which the kernel may tear down after a killed process has been reaped.
    _cache_file: File,
}

/// Opens or creates `path`, which no other user may be able to open.
fn open_private_file(path: &Path) -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
        .open(path)?;
    let metadata = file.metadata()?;
    // Shared memory directories are writable by everyone.
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("{} is not private to this user", path.display())));
    }
    Ok(file)
}

fn has_format(file: &File, format: FileFormat) -> bool {
    let mut header = [0; FileFormat::HEADER_BYTES];
    file.read_exact_at(&mut header, 0).is_ok() && format.decode_header(&header).is_ok()
}

/// Opens or creates `path` for this process alone. Every writer of `format` holds the lock file's lock.
pub(super) fn open_locked_file(path: &Path, format: FileFormat) -> io::Result<(File, FileLock)> {
    let lock_path = locate_lock_file(path);
    let had_lock_file = lock_path.exists();
    let lock_file = open_private_file(&lock_path)?;
    lock_file.try_lock()?;
    let mut file = open_private_file(path)?;
    let mut cache_file = reopen_read_only(&file)?;
    match cache_file.try_lock() {
        Ok(()) => {}
        // A writer would hold `lock_file`, so the holder is a reader.
        Err(TryLockError::WouldBlock) if had_lock_file && has_format(&file, format) => {}
        // The holder may be a writer. It keeps its file, which no other process can open afterwards.
        Err(TryLockError::WouldBlock) => {
            std::fs::remove_file(path)?;
            file = open_private_file(path)?;
            cache_file = reopen_read_only(&file)?;
            cache_file.try_lock()?;
        }
        Err(TryLockError::Error(error)) => return Err(error),
    }
    Ok((file, FileLock { _lock_file: lock_file, _cache_file: cache_file }))
}

#[cfg(test)]
mod tests {
    use porthold_core::DatabaseId;

    use super::*;

    const FORMAT: FileFormat = FileFormat { magic: *b"PHCACHE\0", version: 5 };
    const OLD_FORMAT: FileFormat = FileFormat { version: 4, ..FORMAT };

    fn create_file(path: &Path, format: FileFormat) -> (File, FileLock) {
        let (file, lock) = open_locked_file(path, FORMAT).unwrap();
        file.write_all_at(&format.encode_header(DatabaseId(1)), 0).unwrap();
        (file, lock)
    }

    fn get_inode(file: &File) -> u64 {
        file.metadata().unwrap().ino()
    }

    #[test]
    fn a_readers_lock_neither_excludes_an_owner_nor_admits_a_second() {
        for lock_file in [File::lock, File::lock_shared] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("cache");
            let reader_file = reopen_read_only(&create_file(&path, FORMAT).0).unwrap();
            lock_file(&reader_file).unwrap();
            let (file, _lock) = open_locked_file(&path, FORMAT).unwrap();
            assert_eq!(get_inode(&file), get_inode(&reader_file));
            assert!(open_locked_file(&path, FORMAT).is_err());
            drop(reader_file);
            assert!(open_locked_file(&path, FORMAT).is_err());
        }
    }

    #[test]
    fn an_owner_of_an_earlier_release_is_excluded_or_keeps_its_own_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cache");
        let (old_file, lock) = create_file(&path, OLD_FORMAT);
        assert!(old_file.try_lock().is_err());
        drop(lock);
        old_file.lock().unwrap();
        let (file, _lock) = create_file(&path, FORMAT);
        assert_ne!(get_inode(&file), get_inode(&old_file));
        assert!(has_format(&old_file, OLD_FORMAT));
    }

    #[test]
    fn an_owner_whose_lock_file_was_deleted_keeps_its_own_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cache");
        let (first_file, _first_lock) = create_file(&path, FORMAT);
        std::fs::remove_file(locate_lock_file(&path)).unwrap();
        let (file, _lock) = open_locked_file(&path, FORMAT).unwrap();
        assert_ne!(get_inode(&file), get_inode(&first_file));
    }
}
