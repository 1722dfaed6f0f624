//! The manifest: the Raft term and vote, the checkpoint, and which files are live.
//!
//! Format: a file header, the `u32` checksum of the rest, and an encoded `LogManifest`.

use std::fs::Metadata;
use std::sync::{Arc, Weak};
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use porthold_core::{DatabaseId, Error, FileFormat, Result};
use porthold_protocol::wire::{LogManifest, LogSnapshot};
use prost::Message;
use rustix::io::Errno;

use super::directory::describe_io;
use super::{Directory, list_files};

/// Version 4 added `is_randomized` and `tail` to the restore mark, which an earlier release would ignore.
/// It also added `committed_lsn`. Version 5 added `restore`, and version 6 `incarnation`.
const MANIFEST_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGMAN", version: 6 };

pub(super) fn parse_manifest(bytes: &[u8], database: DatabaseId) -> Result<LogManifest> {
    LogManifest::decode(MANIFEST_FORMAT.select_version(bytes).decode_file(bytes, database)?)
        .map_err(|error| Error::Corrupt(format!("manifest: {error}")))
}

/// Returns what stands for a damaged manifest. That may have recorded an election, even if no record
/// has reached the disk, so its term keeps `--create` on the other nodes from starting a new history.
pub(crate) fn create_damaged_manifest() -> LogManifest {
    LogManifest { term: 1, ..LogManifest::default() }
}

/// Returns the manifest, or `None` if there is none. A damaged one reads as that of a lost disk.
///
/// Fails if the directory belongs to another database or format version.
pub(crate) fn read_manifest(directory: &Directory) -> Result<Option<LogManifest>> {
    let path = directory.locate_manifest();
    let is_device_error = |error: &std::io::Error| Errno::from_io_error(error) == Some(Errno::IO);
    let mut outcome = std::fs::read(&path);
    if outcome.as_ref().is_err_and(is_device_error) {
        // The file is damaged only if it stays unreadable on a disk that works.
        directory.check_writable()?;
        outcome = std::fs::read(&path);
    }
    let parsed = match outcome {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        Err(error) if is_device_error(&error) => Err(describe_io("read", &path)(error)),
        outcome => {
            parse_manifest(&outcome.map_err(describe_io("read", &path))?, directory.database)
        }
    };
    match parsed {
        Ok(manifest) => Ok(Some(manifest)),
        Err(Error::Invalid(reason)) => Err(Error::Invalid(format!("{}: {reason}", path.display()))),
        Err(error) => {
            tracing::warn!(%error, "the manifest is damaged, so the disk counts as lost");
            Ok(Some(create_damaged_manifest()))
        }
    }
}

/// Returns the file's creation time, or 0 if its file system has none. It is only an identity.
fn get_created_ns(metadata: &Metadata) -> u64 {
    let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    time.map_or(0, |time| time.as_nanos() as u64)
}

/// Returns whether the file that `manifest` was read from is a copy of the one that it was written to.
pub(crate) fn is_manifest_copied(directory: &Directory, manifest: &LogManifest) -> bool {
    let metadata = directory.locate_manifest().metadata();
    manifest.file_created_ns != 0
        && !metadata.is_ok_and(|metadata| get_created_ns(&metadata) == manifest.file_created_ns)
}

/// A snapshot whose files are not removed while it exists.
pub(crate) type PinnedSnapshot = Arc<LogSnapshot>;

pub(crate) struct ManifestFile {
    directory: Directory,
    /// Held across each update, with its I/O.
    update_lock: Mutex<()>,
    current: Mutex<Arc<LogManifest>>,
    /// Held while files are removed.
    pins: Mutex<Vec<Weak<LogSnapshot>>>,
}

impl ManifestFile {
    pub fn new(directory: Directory, manifest: LogManifest) -> Self {
        let current = Mutex::new(Arc::new(manifest));
        Self { directory, update_lock: Mutex::new(()), current, pins: Mutex::default() }
    }

    /// Returns the contents without waiting for an update.
    pub fn get_contents(&self) -> Arc<LogManifest> {
        self.current.lock().clone()
    }

    /// Replaces the contents in memory with a later reading of the file.
    pub(super) fn set_contents(&self, manifest: Arc<LogManifest>) {
        *self.current.lock() = manifest;
    }

    /// Applies `change` durably.
    pub fn update(&self, change: impl FnOnce(&mut LogManifest) -> Result<()>) -> Result<()> {
        let _update = self.update_lock.lock();
        let mut manifest = LogManifest::clone(&self.get_contents());
        change(&mut manifest)?;
        manifest.file_created_ns = get_created_ns(&self.directory.create_replacement()?);
        let bytes = MANIFEST_FORMAT.encode_file(self.directory.database, &manifest.encode_to_vec());
        self.directory.replace_file(&self.directory.locate_manifest(), &[&bytes])?;
        *self.current.lock() = Arc::new(manifest);
        Ok(())
    }

    /// Pins `snapshot`, or else the manifest's. It may block.
    pub fn pin_snapshot(&self, snapshot: Option<LogSnapshot>) -> PinnedSnapshot {
        let mut pins = self.pins.lock();
        let pinned =
            Arc::new(snapshot.or_else(|| self.get_contents().snapshot.clone()).unwrap_or_default());
        pins.retain(|pin| pin.strong_count() > 0);
        pins.push(Arc::downgrade(&pinned));
        pinned
    }

    /// Removes the commit id files that neither the manifest nor a pinned snapshot names.
    pub fn remove_obsolete_files(&self) -> Result<()> {
        let pins = self.pins.lock();
        // In this order, since an installed snapshot is unpinned once the manifest has it.
        let pinned: Vec<_> = pins.iter().filter_map(Weak::upgrade).collect();
        let manifest = self.get_contents();
        let snapshots = pinned.iter().map(|snapshot| &**snapshot).chain(&manifest.snapshot);
        let paths = self.directory.list_obsolete_files(snapshots.flat_map(list_files))?;
        paths.iter().try_for_each(|path| self.directory.remove_file(path))
    }
}

#[cfg(test)]
mod tests {
    use porthold_protocol::wire::LogRestoreMark;

    use super::*;

    #[test]
    fn reads_a_version_3_mark_and_keeps_a_randomized_one_from_version_3() {
        let (database, old_format) = (DatabaseId(1), FileFormat { version: 3, ..MANIFEST_FORMAT });
        let create_manifest = |is_randomized| LogManifest {
            restore_mark: Some(LogRestoreMark { id: 1, above_lsn: 2, is_randomized, tail: None }),
            ..LogManifest::default()
        };
        let old_bytes = old_format.encode_file(database, &create_manifest(false).encode_to_vec());
        assert_eq!(parse_manifest(&old_bytes, database), Ok(create_manifest(false)));
        let bytes = MANIFEST_FORMAT.encode_file(database, &create_manifest(true).encode_to_vec());
        let outcome = old_format.select_version(&bytes).decode_file(&bytes, database);
        assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
    }
}
