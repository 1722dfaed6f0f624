//! Keeps a process's reads from moving backwards when it opens one database through several computes.
//!
//! Each store's snapshots cover that store's earlier reads and commits. A snapshot that is below those
//! of another store is replaced by one at the log's end. It does not wait for the other store's LSN,
//! which may be of an unmarked copy of the database, with the same identity (invariant 12).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use porthold_core::{DatabaseIdentity, Lsn};

use crate::ffi::ForkSafeMutex;

/// An entry outlives its stores, since a later store must not read behind them.
static HIGHEST_LSNS: ForkSafeMutex<Vec<(DatabaseIdentity, Arc<AtomicU64>)>> =
    ForkSafeMutex::new(Vec::new());

/// One store's view of the highest LSN that the process has read or committed. The default is
/// shared with no other store.
#[derive(Default)]
pub(crate) struct ProcessToken {
    highest_lsn: Arc<AtomicU64>,
    /// The value of `highest_lsn` before this store's last snapshot at the log's end.
    covered_lsn: AtomicU64,
}

impl ProcessToken {
    pub fn new(identity: DatabaseIdentity) -> Self {
        let highest_lsn = HIGHEST_LSNS.with_lock(|entries| {
            if let Some((_, highest_lsn)) = entries.iter().find(|(other, _)| *other == identity) {
                return highest_lsn.clone();
            }
            let highest_lsn = Arc::<AtomicU64>::default();
            entries.push((identity, highest_lsn.clone()));
            highest_lsn
        });
        Self { highest_lsn, covered_lsn: AtomicU64::new(0) }
    }

    /// Records a snapshot or a durable commit.
    #[inline]
    pub fn advance_to(&self, lsn: Lsn) {
        if lsn.0 > self.highest_lsn.load(Ordering::Acquire) {
            self.highest_lsn.fetch_max(lsn.0, Ordering::AcqRel);
        }
    }

    /// Returns the LSN below which a snapshot that is taken after this call needs the log's end.
    #[inline]
    pub fn get_required_lsn(&self) -> Lsn {
        let highest_lsn = self.highest_lsn.load(Ordering::Acquire);
        Lsn(if highest_lsn > self.covered_lsn.load(Ordering::Acquire) { highest_lsn } else { 0 })
    }

    /// Records a snapshot at the log's end that was taken after `required_lsn` was returned.
    pub fn record_latest_snapshot(&self, required_lsn: Lsn) {
        if required_lsn.0 > self.covered_lsn.load(Ordering::Acquire) {
            self.covered_lsn.fetch_max(required_lsn.0, Ordering::AcqRel);
        }
    }
}
