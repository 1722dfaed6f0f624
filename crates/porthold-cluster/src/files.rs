//! File operations whose errors name the path: durable writes, removal and locks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use porthold_core::locate_lock_file;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate, open};

use crate::Result;
use crate::error::PathContext;

/// Returns the names in `directory`, or none if it cannot be read.
pub(crate) fn list_entries(directory: &Path) -> impl Iterator<Item = String> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name().to_string_lossy().into_owned())
}

/// Removes the file `path`, if it exists.
pub(crate) fn remove_file(path: &Path) -> Result<()> {
    ignore_missing(fs::remove_file(path)).describe("remove", path)
}

/// Removes the shared memory file `path` and its lock file, if they exist, and frees its memory unless
/// either is locked. An idle attached reader still maps the file, and would otherwise keep all of it allocated.
pub(crate) fn remove_shared_memory(path: &Path) -> Result<()> {
    let lock_path = locate_lock_file(path);
    let open_locked_file = |path: &Path| -> io::Result<File> {
        let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(open(path, flags, Mode::empty())?);
        file.try_lock()?;
        Ok(file)
    };
    let free_memory = || -> io::Result<()> {
        let _lock_file = match open_locked_file(&lock_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let file = open_locked_file(path)?;
        // Truncation would raise `SIGBUS` in a reader that was stopped inside a copy.
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(&file, flags, 0, file.metadata()?.len())?)
    };
    // After a failure, the memory is freed with the file's last mapping.
    let _ = free_memory();
    remove_file(path)?;
    remove_file(&lock_path)
}

/// Removes `path` recursively, if it exists.
pub(crate) fn remove_directory(path: &Path) -> Result<()> {
    ignore_missing(fs::remove_dir_all(path)).describe("remove", path)
}

fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Makes the entries of the directory that contains `path` durable.
pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    let parent = path.with_file_name(".");
    File::open(&parent).and_then(|directory| directory.sync_all()).describe("sync", &parent)
}

/// Creates the directory `path` and its missing ancestors, durably.
///
/// # Errors
///
/// [`Error::Failed`](crate::Error::Failed) if one cannot be created or synced.
pub fn create_directory(path: &Path) -> Result<()> {
    let path = std::path::absolute(path).describe("resolve", path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|ancestor| !ancestor.exists()));
    fs::create_dir_all(&path).describe("create", &path)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// Makes `path` durable, with every regular file and directory below it.
pub(crate) fn sync_tree(path: &Path) -> Result<()> {
    if path.is_dir() {
        for entry in fs::read_dir(path).describe("list", path)? {
            sync_tree(&entry.describe("list", path)?.path())?;
        }
    } else if !path.is_file() {
        return Ok(());
    }
    match File::open(path) {
        // The role treats such a file as damaged.
        Err(error) if is_device_error(&error) && !path.is_dir() => Ok(()),
        file => file.and_then(|file| file.sync_all()).describe("sync", path),
    }
}

/// Returns whether `error` is `EIO`, as from a bad sector.
pub(crate) fn is_device_error(error: &std::io::Error) -> bool {
    rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}

/// Whether a write must survive a loss of power.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Durability {
    Synced,
    /// After a loss of power the file may be old, damaged or missing.
    Unsynced,
}

/// Writes a private file atomically and durably.
///
/// # Errors
///
/// [`Error::Failed`](crate::Error::Failed) if a write fails, or if `path` exists and not `may_replace`.
pub fn write_file(path: &Path, bytes: &[u8], may_replace: bool) -> Result<()> {
    write_file_with(path, bytes, may_replace, Durability::Synced)
}

/// As [`write_file`], with the given `durability`.
pub(crate) fn write_file_with(
    path: &Path,
    bytes: &[u8],
    may_replace: bool,
    durability: Durability,
) -> Result<()> {
    let mut file =
        tempfile::NamedTempFile::new_in(path.with_file_name(".")).describe("create", path)?;
    file.write_all(bytes).describe("write", path)?;
    if durability == Durability::Synced {
        file.as_file().sync_all().describe("write", path)?;
    }
    if may_replace { file.persist(path) } else { file.persist_noclobber(path) }
        .describe("create", path)?;
    match durability {
        Durability::Synced => sync_parent(path),
        Durability::Unsynced => Ok(()),
    }
}

/// Takes the exclusive lock of `directory`, which lasts until the file is closed. Returns `None`
/// if another process holds it.
pub(crate) fn try_lock_directory(directory: &Path) -> Result<Option<File>> {
    let file = File::open(directory).describe("open", directory)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(fs::TryLockError::WouldBlock) => Ok(None),
        Err(fs::TryLockError::Error(error)) => Err(error).describe("lock", directory),
    }
}
