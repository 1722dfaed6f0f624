//! Keeps runs readable for a copy that rebuilds, for as long as the disk has space for them.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use porthold_core::{Error, Result};

use super::{MEMTABLE_BYTES, Run, Store};

/// The runs of one transfer, oldest first. An open file keeps its space when a merge removes it.
pub(crate) struct RunExport(Mutex<Vec<Option<Arc<Run>>>>);

impl RunExport {
    /// Returns the run at `index`, and releases those before it.
    pub fn advance_to(&self, index: usize) -> Result<Arc<Run>> {
        let sent_runs = Vec::from_iter(self.0.lock()[..index].iter_mut().filter_map(Option::take));
        // Closing a removed file is slow, so it follows the release of the lock.
        drop(sent_runs);
        self.get_run(index)
    }

    /// Returns the run at `index`, unless it was released.
    pub fn get_run(&self, index: usize) -> Result<Arc<Run>> {
        self.0.lock()[index].clone().ok_or_else(|| {
            Error::Unavailable("a copy has no space to keep a run that it has merged".into())
        })
    }
}

impl Store {
    pub fn start_export(&self, runs: Vec<Arc<Run>>) -> Arc<RunExport> {
        let export = Arc::new(RunExport(Mutex::new(runs.into_iter().map(Some).collect())));
        let mut exports = self.exports.lock();
        exports.retain(|export| export.strong_count() > 0);
        exports.push(Arc::downgrade(&export));
        export
    }

    /// Takes merged runs from the exports, newest first, until a collection and a flush would fit.
    /// This may be the only intact copy, so its disk comes before the progress of a rebuild.
    pub(super) fn release_exported_runs(&self, free_bytes: u64) {
        let runs = self.list_runs();
        let data_bytes = runs.iter().map(|run| run.index.folded_bytes).max().unwrap_or(0);
        let mut missing_bytes = (2 * data_bytes + MEMTABLE_BYTES as u64).saturating_sub(free_bytes);
        let is_merged = |run: &Arc<Run>| !runs.iter().any(|live| Arc::ptr_eq(live, run));
        let mut released_runs = Vec::new();
        for export in self.exports.lock().iter().filter_map(Weak::upgrade) {
            for slot in export.0.lock().iter_mut().rev() {
                if let Some(run) = slot.take_if(|run| missing_bytes > 0 && is_merged(run)) {
                    missing_bytes = missing_bytes.saturating_sub(run.size_bytes);
                    released_runs.push(run);
                }
            }
        }
    }
}
