//! The manifest: the Raft term and vote, the checkpoint, and which files are live.
//!
//! Format: a file header, the `u32` checksum of the rest, and an encoded `LogManifest`.

use std::sync::Arc;

use parking_lot::Mutex;
use porthold_core::{DatabaseId, Error, FileFormat, Result};
use porthold_rpc::wire::LogManifest;
use prost::Message;

use super::Directory;
use super::directory::describe_io;

const MANIFEST_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGMAN", version: 1 };

pub(super) fn parse_manifest(bytes: &[u8], database: DatabaseId) -> Result<LogManifest> {
    LogManifest::decode(MANIFEST_FORMAT.decode_file(bytes, database)?)
        .map_err(|error| Error::Corrupt(format!("manifest: {error}")))
}

/// Returns the manifest, or `None` if there is none. A damaged one reads as that of a lost disk.
///
/// Fails if the directory belongs to another database or format version.
pub(crate) fn read_manifest(directory: &Directory) -> Result<Option<LogManifest>> {
    let path = directory.locate_manifest();
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        outcome => outcome.map_err(describe_io("read", &path))?,
    };
    match parse_manifest(&bytes, directory.database) {
        Ok(manifest) => Ok(Some(manifest)),
        Err(Error::Invalid(reason)) => Err(Error::Invalid(format!("{}: {reason}", path.display()))),
        Err(error) => {
            tracing::warn!(%error, "the manifest is damaged, so the disk counts as lost");
            Ok(Some(LogManifest::default()))
        }
    }
}

pub(crate) struct ManifestFile {
    directory: Directory,
    /// Held across each update, with its I/O. It also guards the creation of commit id files.
    update_lock: Mutex<()>,
    current: Mutex<Arc<LogManifest>>,
}

impl ManifestFile {
    pub fn new(directory: Directory, manifest: LogManifest) -> Self {
        Self { directory, update_lock: Mutex::new(()), current: Mutex::new(Arc::new(manifest)) }
    }

    /// Returns the contents without waiting for an update.
    pub fn get_contents(&self) -> Arc<LogManifest> {
        self.current.lock().clone()
    }

    /// Applies `change` durably.
    pub fn update(&self, change: impl FnOnce(&mut LogManifest) -> Result<()>) -> Result<()> {
        let _update = self.update_lock.lock();
        let mut manifest = LogManifest::clone(&self.get_contents());
        change(&mut manifest)?;
        let bytes = MANIFEST_FORMAT.encode_file(self.directory.database, &manifest.encode_to_vec());
        self.directory.replace_file(&self.directory.locate_manifest(), &[&bytes])?;
        *self.current.lock() = Arc::new(manifest);
        Ok(())
    }

    /// Removes the files that the manifest no longer names.
    pub fn remove_obsolete_files(&self) -> Result<()> {
        let paths = {
            let _update = self.update_lock.lock();
            self.directory.list_obsolete_files(&self.get_contents())?
        };
        paths.iter().try_for_each(|path| self.directory.remove_file(path))
    }
}
