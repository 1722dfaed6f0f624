//! The names of a database's history files: `RUN-SHARE.commits` and `RUN-SHARE.queries`.
//!
//! Commit histories are kept, since a later run on the same database needs them for its model.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

/// A log up to this long can consist of epoch and retention records alone.
const EMPTY_LOG_BYTES: u64 = 64 << 10;
/// A history file up to this long can consist of headers alone.
const EMPTY_FILE_BYTES: u64 = 4 << 10;

#[derive(Clone, Debug)]
pub struct HistoryDirectory(PathBuf);

impl HistoryDirectory {
    pub fn create(path: PathBuf) -> Result<Self> {
        std::fs::create_dir_all(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self(path))
    }

    pub fn locate_commits(&self, run_number: u32, share_index: usize) -> PathBuf {
        self.0.join(format!("{run_number}-{share_index}.commits"))
    }

    /// Returns the history of the commits that the coordinator sent for a failed share.
    pub fn locate_taken_over_commits(&self, run_number: u32, share_index: usize) -> PathBuf {
        self.0.join(format!("{run_number}-{share_index}-takeover.commits"))
    }

    pub fn locate_queries(&self, run_number: u32, share_index: usize) -> PathBuf {
        self.0.join(format!("{run_number}-{share_index}.queries"))
    }

    pub fn count_runs(&self) -> u32 {
        (0..).take_while(|&run_number| self.locate_commits(run_number, 0).exists()).count() as u32
    }

    /// Checks that these histories can account for a database whose log ends at `end_lsn`.
    pub fn validate_coverage(&self, end_lsn: u64) -> Result<()> {
        let Some(last_run) = self.count_runs().checked_sub(1) else {
            ensure!(
                end_lsn <= EMPTY_LOG_BYTES,
                "the database already has data (lsn={end_lsn}) that is not recorded in {}; bench \
                 overwrites pages, so it needs a new database",
                self.0.display()
            );
            return Ok(());
        };
        // The check deletes a run's query history, which a streaming check leaves empty until then.
        let path = self.locate_queries(last_run, 0);
        let has_records = [&path, &self.locate_commits(last_run, 0)]
            .iter()
            .any(|path| path.metadata().is_ok_and(|metadata| metadata.len() > EMPTY_FILE_BYTES));
        ensure!(
            !(path.exists() && has_records),
            "{} is from an interrupted run, whose commits are unknown; bench needs a new database",
            path.display()
        );
        Ok(())
    }

    /// Returns the commit histories of every run.
    pub fn list_commit_files(&self) -> Result<Vec<PathBuf>> {
        let mut paths = std::fs::read_dir(&self.0)?
            .map(|entry| Ok(entry?.path()))
            .collect::<Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "commits"));
        Ok(paths)
    }
}
