//! The files of a store. There is no manifest: a run's name states its interval of the log, and
//! any chain of adjacent runs from LSN 0 is a correct store.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use porthold_core::{Error, LogPosition, Lsn, Result};
use porthold_server::BackgroundWriter;
use tempfile::NamedTempFile;

use super::ShardIdentity;
use super::run::Run;
use super::run_index::RunIndex;
use crate::disk::ImmutableFile;

const RUN_EXTENSION: &str = "run";
const DAMAGED_EXTENSION: &str = "damaged";
const PARTIAL_EXTENSION: &str = "partial";
/// An empty file that exists while an import's runs end before the files that it is to replace.
const IMPORT_MARKER_NAME: &str = "importing";

#[derive(Debug)]
pub(super) struct Directory {
    path: PathBuf,
    pub identity: ShardIdentity,
    /// Once set, every write fails.
    pub is_closed: AtomicBool,
    pub written_bytes: AtomicU64,
    /// The end and the files of each chain of an interrupted import that the loaded chain covers.
    pub imported_chains: Mutex<Vec<(LogPosition, Vec<PathBuf>)>>,
    /// The size of a simulated disk.
    #[cfg(test)]
    pub capacity_bytes: Mutex<Option<u64>>,
}

/// A file whose name is `START-END.run` or `START-END.damaged`, in hexadecimal.
pub(super) struct ListedFile {
    pub path: PathBuf,
    start_lsn: Lsn,
    pub end_lsn: Lsn,
}

impl ListedFile {
    pub fn is_set_aside(&self) -> bool {
        self.path.extension().is_some_and(|extension| extension == DAMAGED_EXTENSION)
    }
}

impl Directory {
    pub fn new(path: &Path, identity: ShardIdentity) -> Self {
        Self {
            path: path.into(),
            identity,
            is_closed: false.into(),
            written_bytes: 0.into(),
            imported_chains: Mutex::default(),
            #[cfg(test)]
            capacity_bytes: Mutex::default(),
        }
    }

    /// Returns the longest intact chain of runs, oldest first, and sets damaged runs aside. Also
    /// returns the last position that an intact run has or requires, if the chain does not reach it.
    ///
    /// Fails with `Invalid`, and changes nothing, if any run is of another database or shard.
    pub fn load_chain(&self) -> Result<(Vec<Arc<Run>>, Option<LogPosition>)> {
        // Maps each reachable LSN to the shortest chain that ends there.
        let mut chains = BTreeMap::from([(Lsn(0), Vec::new())]);
        let (mut damaged_paths, mut run_ends) = (Vec::new(), Vec::new());
        for listed in self.list_files(RUN_EXTENSION)? {
            let file = File::open(&listed.path).map_err(|error| self.describe_io_error(error))?;
            let run = match self.load_run(file, &listed) {
                Ok(run) => Arc::new(run),
                // A bad sector needs a rebuild. `restore_runs` undoes this after a transient error.
                Err(error @ (Error::Corrupt(_) | Error::Unavailable(_))) => {
                    tracing::error!(path = %listed.path.display(), %error, "damaged run");
                    damaged_paths.push(listed.path);
                    continue;
                }
                Err(Error::Invalid(text)) => {
                    return Err(Error::Invalid(format!("{}: {text}", listed.path.display())));
                }
                Err(error) => return Err(error),
            };
            run_ends.extend(run.index.lineage.locate(listed.end_lsn));
            run_ends.extend(run.index.required_end);
            if let Some(prefix) = chains.get(&listed.start_lsn)
                && chains.get(&listed.end_lsn).is_none_or(|known| known.len() > prefix.len() + 1)
            {
                chains.insert(listed.end_lsn, [&prefix[..], &[run]].concat());
            }
        }
        for path in damaged_paths {
            self.set_aside(&path)?;
        }
        // A process killed between a rename and its sync left a name that is not yet durable.
        self.sync_names()?;
        let (chain_end_lsn, chain) = chains.pop_last().unwrap_or_default();
        let last_end = run_ends.into_iter().max_by_key(|end| end.lsn);
        if self.path.join(IMPORT_MARKER_NAME).exists() {
            let imported_chains = chains.values().filter_map(|runs| {
                let last =
                    runs.last().filter(|last| !chain.iter().any(|run| Arc::ptr_eq(run, last)))?;
                let paths = runs.iter().map(|run| self.locate_run(&run.index)).collect();
                Some((last.index.lineage.locate(last.index.end_lsn)?, paths))
            });
            *self.imported_chains.lock() = imported_chains.collect();
        } else {
            self.retire_superseded(&chain);
        }
        for path in self.list_paths(PARTIAL_EXTENSION)? {
            fs::remove_file(path).ok();
        }
        Ok((chain, last_end.filter(|end| end.lsn > chain_end_lsn)))
    }

    /// Sets whether [`Self::load_chain`] keeps the runs that its chain covers. A failure costs only
    /// the progress of an import.
    pub fn mark_import(&self, is_importing: bool) {
        let path = self.path.join(IMPORT_MARKER_NAME);
        _ = if is_importing { fs::write(path, []) } else { fs::remove_file(path) };
    }

    /// Renames a damaged run, so that the next chain ends before it.
    pub fn set_run_aside(&self, run: &Run) -> Result<()> {
        self.set_aside(&self.locate_run(&run.index))
    }

    /// Gives each run that was set aside its name back if all of it verifies, and returns whether
    /// any did. Skips `corrupt_paths`, and adds the files that prove to be corrupt.
    pub fn restore_runs(&self, corrupt_paths: &mut BTreeSet<PathBuf>) -> Result<bool> {
        let mut has_restored = false;
        for listed in self.list_files(DAMAGED_EXTENSION)? {
            if corrupt_paths.contains(&listed.path) {
                continue;
            }
            match self.restore_run(&listed) {
                Ok(()) => has_restored = true,
                Err(Error::Unavailable(_)) => {}
                Err(_) => drop(corrupt_paths.insert(listed.path)),
            }
        }
        Ok(has_restored)
    }

    fn restore_run(&self, listed: &ListedFile) -> Result<()> {
        let file = File::open(&listed.path).map_err(|error| self.describe_io_error(error))?;
        let run = self.load_run(file, listed)?;
        run.verify_all_blocks()?;
        run.reload_all_blocks()?;
        self.check_open()?;
        tracing::warn!(path = %listed.path.display(), "a run that was set aside is intact");
        fs::rename(&listed.path, listed.path.with_extension(RUN_EXTENSION))
            .map_err(|error| self.describe_io_error(error))
    }

    /// Returns the runs that were set aside, and then the others.
    pub fn list_all_files(&self) -> impl Iterator<Item = ListedFile> {
        let listings = [DAMAGED_EXTENSION, RUN_EXTENSION].map(|kind| self.list_files(kind));
        listings.into_iter().flatten().flatten()
    }

    pub fn measure_free_bytes(&self) -> Result<u64> {
        #[cfg(test)]
        if let Some(capacity_bytes) = *self.capacity_bytes.lock() {
            return Ok(capacity_bytes.saturating_sub(super::tests::measure_directory(&self.path)));
        }
        porthold_server::measure_free_bytes(&self.path)
            .map_err(|error| self.describe_io_error(error))
    }

    /// Gives temporary names to the files outside `chain` whose interval it covers, and returns
    /// those for removal. A file that ends later is kept: it may hold the last copy of some changes.
    pub fn retire_superseded(&self, chain: &[Arc<Run>]) -> Vec<PathBuf> {
        let durable_lsn = chain.last().map_or(Lsn(0), |run| run.index.end_lsn);
        let live_paths: Vec<_> = chain.iter().map(|run| self.locate_run(&run.index)).collect();
        let mut retired_paths = Vec::new();
        self.mark_import(false);
        self.imported_chains.lock().clear();
        for ListedFile { path, end_lsn, .. } in self.list_all_files() {
            if end_lsn <= durable_lsn && !live_paths.contains(&path) {
                let retired_path = path.with_added_extension(PARTIAL_EXTENSION);
                // A full disk can refuse a new name, but not a removal.
                if fs::rename(&path, &retired_path).is_ok() {
                    retired_paths.push(retired_path);
                } else if let Err(error) = fs::remove_file(&path) {
                    tracing::warn!(path = %path.display(), %error, "cannot remove a file");
                }
            }
        }
        retired_paths
    }

    /// Gives the file that a run with `index` is about to replace a second name, and returns that.
    /// Otherwise closing the replaced run would free all of its blocks at once.
    pub fn link_replaced_file(&self, index: &RunIndex) -> Option<PathBuf> {
        let path = self.locate_run(index);
        let retired_path = path.with_extension(PARTIAL_EXTENSION);
        fs::hard_link(path, &retired_path).ok().map(|()| retired_path)
    }

    pub fn create_file(&self) -> Result<PendingFile<'_>> {
        let suffix = format!(".{PARTIAL_EXTENSION}");
        let file = NamedTempFile::with_suffix_in(suffix, &self.path);
        let file = file.map_err(|error| self.describe_io_error(error))?;
        let writer = BackgroundWriter::new(file);
        Ok(PendingFile { directory: self, writer, size_bytes: 0, synced_bytes: 0 })
    }

    pub fn create_unnamed_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.path)
    }

    fn load_run(&self, file: File, listed: &ListedFile) -> Result<Run> {
        let run = Run::load(file, self.identity)?;
        if self.locate_run(&run.index) != listed.path.with_extension(RUN_EXTENSION) {
            return Err(Error::Corrupt("the file's name differs from its interval".into()));
        }
        Ok(run)
    }

    pub fn locate_run(&self, index: &RunIndex) -> PathBuf {
        let (start_lsn, end_lsn) = (index.start_lsn.0, index.end_lsn.0);
        self.path.join(format!("{start_lsn:016x}-{end_lsn:016x}.{RUN_EXTENSION}"))
    }

    fn set_aside(&self, path: &Path) -> Result<()> {
        match fs::rename(path, path.with_extension(DAMAGED_EXTENSION)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(self.describe_io_error(error))
            }
            _ => Ok(()),
        }
    }

    fn list_paths(&self, extension: &str) -> Result<Vec<PathBuf>> {
        let list = || fs::read_dir(&self.path)?.map(|entry| Ok(entry?.path())).collect();
        let mut paths: Vec<_> = io::Result::map_err(list(), |error| self.describe_io_error(error))?;
        paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
        paths.sort();
        Ok(paths)
    }

    /// Returns the files with `extension`, ordered by their start.
    fn list_files(&self, extension: &str) -> Result<Vec<ListedFile>> {
        let parse_lsn = |text| u64::from_str_radix(text, 16).ok().map(Lsn);
        let paths = self.list_paths(extension)?;
        let files = paths.iter().filter_map(|path| {
            let (start, end) = path.file_stem()?.to_str()?.split_once('-')?;
            let (start_lsn, end_lsn) = (parse_lsn(start)?, parse_lsn(end)?);
            Some(ListedFile { path: path.clone(), start_lsn, end_lsn })
        });
        Ok(files.collect())
    }

    fn sync_names(&self) -> Result<()> {
        let outcome = File::open(&self.path).and_then(|directory| directory.sync_all());
        outcome.map_err(|error| self.describe_io_error(error))
    }

    pub fn check_open(&self) -> Result<()> {
        match self.is_closed.load(Relaxed) {
            true => Err(Error::Unavailable("the store is closed".into())),
            false => Ok(()),
        }
    }

    pub fn describe_io_error(&self, error: io::Error) -> Error {
        Error::Unavailable(format!("{}: {error}", self.path.display()))
    }
}

/// A run being written under a temporary name. Dropping it removes the file.
///
/// After an error the caller must drop it: a second fsync can succeed although data was lost.
pub(crate) struct PendingFile<'a> {
    directory: &'a Directory,
    writer: BackgroundWriter<NamedTempFile>,
    size_bytes: u64,
    synced_bytes: u64,
}

impl PendingFile<'_> {
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.directory.check_open()?;
        self.writer.write_all(bytes).map_err(|error| self.directory.describe_io_error(error))?;
        self.size_bytes += bytes.len() as u64;
        self.directory.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }

    /// Makes the contents durable.
    pub(super) fn sync(&mut self) -> Result<()> {
        if self.synced_bytes < self.size_bytes {
            let outcome =
                self.writer.flush().and_then(|()| self.writer.get_ref().as_file().sync_data());
            outcome.map_err(|error| self.directory.describe_io_error(error))?;
            #[cfg(test)]
            if self.directory.measure_free_bytes() == Ok(0) {
                return Err(self.directory.describe_io_error(io::ErrorKind::StorageFull.into()));
            }
            self.synced_bytes = self.size_bytes;
        }
        Ok(())
    }

    /// Reads the file back as a run.
    pub(super) fn load_run(&mut self) -> Result<Run> {
        self.sync()?;
        let file = self.writer.get_ref().reopen();
        Run::load(
            file.map_err(|error| self.directory.describe_io_error(error))?,
            self.directory.identity,
        )
    }

    /// Durably gives the file the name of the run that `index` describes.
    pub(super) fn commit(mut self, index: RunIndex) -> Result<Run> {
        let directory = self.directory;
        self.sync()?;
        directory.check_open()?;
        let file = self.writer.into_inner().persist(directory.locate_run(&index));
        let file = file.map_err(|error| directory.describe_io_error(error.error))?;
        directory.sync_names()?;
        Ok(Run::new(ImmutableFile::new(file, self.size_bytes), index, self.size_bytes))
    }
}
