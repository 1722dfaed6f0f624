//! File names, and durable changes to the data directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use porthold_core::{DatabaseId, Error, Result};
use porthold_rpc::wire::{LogCommitIdFile, LogManifest};

use super::Position;

const SEGMENT_SUFFIX: &str = ".segment";
const COMMIT_ID_SUFFIX: &str = ".ids";

#[derive(Clone, Debug)]
pub(crate) struct Directory {
    pub path: PathBuf,
    pub database: DatabaseId,
}

/// Returns a function that adds the action and the path to an I/O error.
pub(super) fn describe_io<'a>(action: &'a str, path: &'a Path) -> impl Fn(io::Error) -> Error + 'a {
    move |error| Error::Unavailable(format!("cannot {action} {}: {error}", path.display()))
}

impl Directory {
    pub fn locate_manifest(&self) -> PathBuf {
        self.path.join("manifest")
    }

    pub fn locate_synced_marker(&self) -> PathBuf {
        self.path.join("synced")
    }

    pub fn locate_spare_segment(&self) -> PathBuf {
        self.path.join("spare")
    }

    pub fn locate_segment(&self, segment: u32) -> PathBuf {
        self.path.join(format!("{segment:010}{SEGMENT_SUFFIX}"))
    }

    pub fn locate_commit_ids(&self, file: &LogCommitIdFile) -> PathBuf {
        self.path.join(format!("{:020}-{:020}{COMMIT_ID_SUFFIX}", file.after_lsn, file.through_lsn))
    }

    /// Returns the numbers of the segment files, in no order.
    pub fn list_segments(&self) -> Result<Vec<u32>> {
        let stems = self.list_stems(SEGMENT_SUFFIX)?;
        Ok(stems.iter().filter_map(|stem| stem.parse().ok()).collect())
    }

    /// Makes every create, rename and removal so far durable.
    pub fn sync(&self) -> Result<()> {
        let directory = File::open(&self.path);
        directory.and_then(|file| file.sync_all()).map_err(describe_io("fsync", &self.path))
    }

    /// Replaces `path` with the concatenation of `parts`, atomically and durably.
    pub fn replace_file(&self, path: &Path, parts: &[&[u8]]) -> Result<()> {
        let temporary_path = self.path.join("temporary");
        let write_file = || {
            let mut file = File::create(&temporary_path)?;
            parts.iter().try_for_each(|part| file.write_all(part))?;
            file.sync_data()?;
            fs::rename(&temporary_path, path)
        };
        write_file().map_err(describe_io("write", path))?;
        self.sync()
    }

    /// Lists the segments before the start of `manifest`, and the commit id files not in it.
    pub fn list_obsolete_files(&self, manifest: &LogManifest) -> Result<Vec<PathBuf>> {
        let first_segment = Position(manifest.start_position).get_segment();
        let files = manifest.snapshot.iter().flat_map(|snapshot| &snapshot.commit_id_files);
        let live_paths: Vec<_> = files.map(|file| self.locate_commit_ids(file)).collect();
        let stems = self.list_stems(COMMIT_ID_SUFFIX)?;
        let paths = stems.iter().map(|stem| self.path.join(format!("{stem}{COMMIT_ID_SUFFIX}")));
        let segments = self.list_segments()?.into_iter().filter(|number| *number < first_segment);
        let segments = segments.map(|number| self.locate_segment(number));
        Ok(paths.filter(|path| !live_paths.contains(path)).chain(segments).collect())
    }

    /// Removes `path`, if it exists.
    pub fn remove_file(&self, path: &Path) -> Result<()> {
        match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(describe_io("remove", path)),
        }
    }

    pub fn measure_free_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::statvfs(&self.path).map_err(io::Error::from);
        let statistics = statistics.map_err(describe_io("measure", &self.path))?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn list_stems(&self, suffix: &str) -> Result<Vec<String>> {
        let list_names = || -> io::Result<Vec<_>> {
            fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name())).collect()
        };
        let names = list_names().map_err(describe_io("list", &self.path))?;
        Ok(names
            .iter()
            .filter_map(|name| Some(name.to_str()?.strip_suffix(suffix)?.into()))
            .collect())
    }
}
