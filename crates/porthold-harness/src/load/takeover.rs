//! The commits of a share that has failed.
//!
//! A share's schedule and commit ids follow from the seed, so the coordinator can generate them
//! again. Sending an id that the share had sent returns its LSN, and any other commits now.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use porthold_core::DatabaseId;
use rustc_hash::FxHashMap;

use crate::history::{CommitRecord, read_history};

/// What is known of a failed share.
#[derive(Debug)]
pub struct Takeover {
    /// The `since_lsn` of each commit in the share's history, by commit number.
    recorded_commits: FxHashMap<u64, u64>,
    /// The scenario time by which the share had stopped.
    lost_us: u64,
    start_lsn: u64,
}

impl Takeover {
    /// Reads the share's history at `path`. `start_lsn` is the log's end before the run.
    pub fn load(path: PathBuf, database: DatabaseId, lost_us: u64, start_lsn: u64) -> Result<Self> {
        let recorded_commits = Mutex::new(FxHashMap::default());
        read_history(&[path], database, |records: Vec<CommitRecord>| {
            let entries = records.iter().map(|record| (record.number.0, record.since_lsn));
            recorded_commits.lock().extend(entries);
        })?;
        Ok(Self { recorded_commits: recorded_commits.into_inner(), lost_us, start_lsn })
    }
}

/// One load thread's progress through the failed share's commits.
pub struct TakeoverCursor {
    takeover: Arc<Takeover>,
    /// The `since_lsn` of the last recorded commit, which precedes every attempt of later ones.
    since_lsn: u64,
}

impl TakeoverCursor {
    pub fn new(takeover: Arc<Takeover>) -> Self {
        Self { since_lsn: takeover.start_lsn, takeover }
    }

    /// Returns the `SINCE` with which to send `record`, or `None` if the share's history has it.
    /// It must be called in scheduled order.
    pub fn choose_since_lsn(&mut self, record: &CommitRecord) -> Option<u64> {
        if let Some(&since_lsn) = self.takeover.recorded_commits.get(&record.number.0) {
            self.since_lsn = since_lsn;
            return None;
        }
        let may_have_been_sent = record.timing.scheduled_us <= self.takeover.lost_us;
        Some(if may_have_been_sent { self.since_lsn } else { record.since_lsn })
    }
}
