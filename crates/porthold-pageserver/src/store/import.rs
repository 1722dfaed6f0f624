//! Replaces a store's runs with those of another copy, one file at a time.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{Error, Lineage, Lsn, Result};
use porthold_protocol::log_codec::decode_epochs;

use super::directory::ListedFile;
use super::memtable::{Memtable, MemtableBuffers};
use super::{Layers, PendingFile, Store};

/// A chain of runs under construction. The store must be opened again afterwards.
pub(crate) struct RunImport<'a> {
    store: &'a Store,
    chain_paths: Vec<PathBuf>,
}

impl<'a> RunImport<'a> {
    /// Continues the runs of the idle `store`, or of an earlier import, that end at or below
    /// `start_lsn`. It empties `store`, whose descriptors would keep removed files on the disk.
    pub fn new(store: &'a Store, start_lsn: Lsn) -> Self {
        let runs = store.list_runs();
        let kept_runs = runs.iter().filter(|run| run.index.end_lsn <= start_lsn);
        let mut imported_chains =
            std::mem::take(&mut *store.directory.imported_chains.lock()).into_iter();
        let chain_paths = match imported_chains.find(|(end, _)| end.lsn == start_lsn) {
            Some((_, paths)) => paths,
            None => kept_runs.map(|run| store.directory.locate_run(&run.index)).collect(),
        };
        let memtables = vec![Arc::new(Memtable::new(Lsn(0), MemtableBuffers::default()))];
        store.has_import.store(true, Relaxed);
        *store.layers.write() =
            Arc::new(Layers { runs: Vec::new(), memtables, lineage: decode_epochs(&[]) });
        Self { store, chain_paths }
    }

    /// Starts the file of the next run. If `size_bytes` fit only without some of the files that the
    /// import is to replace, it removes those first.
    ///
    /// An intact run may be the last copy of its changes. If one has to be removed, this returns `None`
    /// and removes nothing, unless the source has verified every run that it will send.
    pub fn create_file(
        &self,
        size_bytes: u64,
        is_source_verified: bool,
    ) -> Result<Option<PendingFile<'a>>> {
        let directory = &self.store.directory;
        let measure_file = |file: &ListedFile| file.path.metadata().map_or(0, |it| it.len());
        let free_bytes = directory.measure_free_bytes()?;
        let mut missing_bytes = size_bytes.saturating_sub(free_bytes);
        if missing_bytes > self.list_replaced_files().map(|file| measure_file(&file)).sum() {
            return Err(Error::Unavailable(format!(
                "no space for a run of size_bytes={size_bytes}: free_bytes={free_bytes}"
            )));
        }
        let mut removed_files = Vec::new();
        for file in self.list_replaced_files() {
            if missing_bytes > 0 {
                missing_bytes = missing_bytes.saturating_sub(measure_file(&file));
                removed_files.push(file);
            }
        }
        if !is_source_verified && !removed_files.iter().all(ListedFile::is_set_aside) {
            return Ok(None);
        }
        removed_files.iter().try_for_each(|file| self.remove_file(file))?;
        directory.create_file().map(Some)
    }

    /// Verifies a copied run against its checksums and the log's `lineage`, names it, and removes
    /// the files that the chain then covers.
    pub fn add_run(&mut self, mut file: PendingFile<'_>, lineage: &Lineage) -> Result<()> {
        let run = file.load_run()?;
        run.verify_all_blocks()?;
        let end_lsn = run.index.end_lsn;
        if run.index.lineage.locate(end_lsn).is_some_and(|end| lineage.contradicts(end)) {
            return Err(Error::Diverged(format!("a copy has another history at lsn={end_lsn}")));
        }
        self.chain_paths.push(self.store.directory.locate_run(&run.index));
        self.store
            .directory
            .mark_import(self.list_replaced_files().any(|file| file.end_lsn > end_lsn));
        let files = self.store.files_lock.lock();
        file.commit(run.index)?;
        drop(files);
        let mut covered_files = self.list_replaced_files().filter(|file| file.end_lsn <= end_lsn);
        covered_files.try_for_each(|file| self.remove_file(&file))
    }

    fn list_replaced_files(&self) -> impl Iterator<Item = ListedFile> {
        self.store.directory.list_all_files().filter(|file| !self.chain_paths.contains(&file.path))
    }

    fn remove_file(&self, file: &ListedFile) -> Result<()> {
        let (directory, _files) = (&self.store.directory, self.store.files_lock.lock());
        directory.check_open()?;
        fs::remove_file(&file.path).map_err(|error| directory.describe_io_error(error))
    }
}
