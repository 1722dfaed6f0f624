//! The names of a database's history files: `RUN-SHARE.commits` and `RUN-SHARE.queries`.
//!
//! Commit histories are kept, since a later run on the same database needs them for its model.

use std::path::PathBuf;

use anyhow::{Context, Result};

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

    pub fn locate_queries(&self, run_number: u32, share_index: usize) -> PathBuf {
        self.0.join(format!("{run_number}-{share_index}.queries"))
    }

    pub fn count_runs(&self) -> u32 {
        (0..).take_while(|&run_number| self.locate_commits(run_number, 0).exists()).count() as u32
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
