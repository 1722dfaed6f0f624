//! File names, and durable changes to the data directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use porthold_core::{DatabaseId, Error, Result};
use porthold_net::retry_open;
use porthold_protocol::wire::{LogCommitIdFile, LogCommitIdFileKind};
use porthold_server::{BackgroundWriter, remove_file_gradually};

use super::{Position, SpaceWait};

const SEGMENT_SUFFIX: &str = ".segment";
const COMMIT_ID_SUFFIX: &str = ".ids";

#[derive(Clone, Debug)]
pub(crate) struct Directory {
    pub path: PathBuf,
    pub database: DatabaseId,
    pub space_wait: SpaceWait,
}

/// Returns a function that adds the action and the path to an I/O error.
pub(crate) fn describe_io<'a>(action: &'a str, path: &'a Path) -> impl Fn(io::Error) -> Error + 'a {
    move |error| Error::Unavailable(format!("cannot {action} {}: {error}", path.display()))
}

/// Returns the error of removing `path`, unless it was missing.
fn check_removal(outcome: io::Result<()>, path: &Path) -> Result<()> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.map_err(describe_io("remove", path)),
    }
}

/// Returns the name of `file` without its suffix. From version 2, one name has one content.
fn format_stem(file: &LogCommitIdFile) -> String {
    let LogCommitIdFile { after_lsn, through_lsn, checksum, .. } = file;
    let interval = format!("{after_lsn:020}-{through_lsn:020}");
    match file.kind() {
        LogCommitIdFileKind::RecentShort => interval,
        LogCommitIdFileKind::Recent => format!("{interval}-{checksum:08x}"),
        LogCommitIdFileKind::Archive => format!("archive-{interval}-{checksum:08x}"),
        LogCommitIdFileKind::Dated => format!("dated-{interval}-{checksum:08x}"),
        LogCommitIdFileKind::Ages => format!("ages-{interval}-{checksum:08x}"),
    }
}

impl Directory {
    /// Returns one whose writes fail on a full disk.
    pub fn new(path: PathBuf, database: DatabaseId) -> Self {
        Self { path, database, space_wait: SpaceWait::default() }
    }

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
        self.path.join(format_stem(file) + COMMIT_ID_SUFFIX)
    }

    /// Durably writes the concatenation of `parts` as `file`. Calls may run concurrently.
    pub fn write_commit_ids(&self, file: &LogCommitIdFile, parts: &[&[u8]]) -> Result<()> {
        static WRITE_COUNT: AtomicU64 = AtomicU64::new(0);
        let (stem, number) = (format_stem(file), WRITE_COUNT.fetch_add(1, Ordering::Relaxed));
        let temporary_path = self.path.join(format!("{stem}.{number}{COMMIT_ID_SUFFIX}"));
        self.write_and_rename(&temporary_path, &self.locate_commit_ids(file), parts)
    }

    /// Returns the numbers of the segment files, in no order.
    pub fn list_segments(&self) -> Result<Vec<u32>> {
        let stems = self.list_stems(SEGMENT_SUFFIX)?;
        Ok(stems.iter().filter_map(|stem| stem.parse().ok()).collect())
    }

    /// Makes every create, rename and removal so far durable.
    pub fn sync(&self) -> Result<()> {
        let directory = retry_open(|| File::open(&self.path));
        directory.and_then(|file| file.sync_all()).map_err(describe_io("fsync", &self.path))
    }

    /// Replaces `path` with the concatenation of `parts`, atomically and durably.
    pub fn replace_file(&self, path: &Path, parts: &[&[u8]]) -> Result<()> {
        self.write_and_rename(&self.locate_replacement(), path, parts)
    }

    /// Creates the file that the next [`Self::replace_file`] fills, and returns its metadata.
    pub fn create_replacement(&self) -> Result<fs::Metadata> {
        let path = self.locate_replacement();
        let file = self.space_wait.retry_write(|| retry_open(|| File::create(&path)));
        file.and_then(|file| file.metadata()).map_err(describe_io("create", &path))
    }

    /// Fails unless the disk completes a durable write. It changes no live file.
    pub fn check_writable(&self) -> Result<()> {
        self.replace_file(&self.locate_replacement(), &[&[0]])
    }

    fn locate_replacement(&self) -> PathBuf {
        self.path.join(porthold_server::TEMPORARY_FILE_NAME)
    }

    fn write_and_rename(&self, temporary_path: &Path, path: &Path, parts: &[&[u8]]) -> Result<()> {
        let write_file = || {
            let mut file = BackgroundWriter::new(retry_open(|| File::create(temporary_path))?);
            let written = parts.iter().try_for_each(|part| file.write_all(part));
            let synced =
                written.and_then(|()| file.flush()).and_then(|()| file.get_ref().sync_data());
            if synced.is_err() {
                // Smaller writes can use the space meanwhile.
                file.get_ref().set_len(0).ok();
            }
            synced.and_then(|()| fs::rename(temporary_path, path))
        };
        self.space_wait.retry_write(write_file).map_err(describe_io("write", path))?;
        self.sync()
    }

    /// Lists the commit id files, whole or partly written, that are not among `live_files`.
    pub fn list_obsolete_files<'a>(
        &self,
        live_files: impl Iterator<Item = &'a LogCommitIdFile>,
    ) -> Result<Vec<PathBuf>> {
        let live_stems: Vec<_> = live_files.map(format_stem).collect();
        let mut stems = self.list_stems(COMMIT_ID_SUFFIX)?;
        stems.retain(|stem| !live_stems.iter().any(|live| stem.split('.').next() == Some(live)));
        Ok(stems.into_iter().map(|stem| self.path.join(stem + COMMIT_ID_SUFFIX)).collect())
    }

    /// Removes the segments before `start`, gradually until `is_urgent` returns true.
    pub fn remove_segments_before(
        &self,
        start: Position,
        is_urgent: impl Fn() -> bool,
    ) -> Result<()> {
        for segment in self.list_segments()? {
            let path = self.locate_segment(segment);
            if segment < start.get_segment() {
                check_removal(remove_file_gradually(&path, &is_urgent), &path)?;
            }
        }
        Ok(())
    }

    /// Durably renames the directory to a new sibling, and creates an empty one. Returns the sibling.
    pub fn set_aside(&self) -> Result<PathBuf> {
        let suffix = format!("set-aside-{:08x}", rand::random::<u32>());
        let destination = self.path.with_extension(suffix);
        fs::rename(&self.path, &destination).map_err(describe_io("rename", &self.path))?;
        fs::create_dir(&self.path).map_err(describe_io("create", &self.path))?;
        let parent = Self::new(self.path.with_file_name("."), self.database);
        parent.sync()?;
        Ok(destination)
    }

    /// Removes `path`, if it exists.
    pub fn remove_file(&self, path: &Path) -> Result<()> {
        check_removal(fs::remove_file(path), path)
    }

    pub fn measure_free_bytes(&self) -> Result<u64> {
        porthold_server::measure_free_bytes(&self.path).map_err(describe_io("measure", &self.path))
    }

    fn list_stems(&self, suffix: &str) -> Result<Vec<String>> {
        let list_names = || -> io::Result<Vec<_>> {
            retry_open(|| fs::read_dir(&self.path))?.map(|entry| Ok(entry?.file_name())).collect()
        };
        let names = list_names().map_err(describe_io("list", &self.path))?;
        Ok(names
            .iter()
            .filter_map(|name| Some(name.to_str()?.strip_suffix(suffix)?.into()))
            .collect())
    }
}
