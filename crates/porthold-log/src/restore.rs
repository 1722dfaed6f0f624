//! Deliberate restores of old disks (invariant 15).
//!
//! An operator marks each disk. A mark has a random id, and stays in the manifest. It is pending
//! until the log has a gap that lists that id, so no second write has to agree with the Raft entry.
//!
//! 1. No node finishes recovery while only some of the disks have a pending mark.
//! 2. Each node that recovers remembers the gap that the marks ask for.
//! 3. A leader whose log lacks that gap commits it before it serves anyone.

use std::path::Path;

use porthold_core::{
    DatabaseId, Error, LogStatus, Lsn, MAX_ABOVE_LSN, Record, Result, choose_above_lsn,
};
use porthold_protocol::wire::{
    LogDiskCondition, LogGap, LogManifest, LogRestoreMark, LogSummary, LogWriterClaim,
};

use crate::consensus::View;
use crate::storage::{Directory, ManifestFile, RestartRecord, load_storage, read_manifest};

/// A mark raises the term by this much, so that no disk of the abandoned history has a newer log.
const TERM_INCREMENT: u64 = 1 << 32;

/// The verified files of a stopped log node. The caller keeps the node from starting.
#[derive(Debug)]
pub struct RestoredDisk {
    directory: Directory,
    manifest: LogManifest,
    end_lsn: Lsn,
}

impl RestoredDisk {
    /// Reads every file in `path`, and changes none.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] unless they are a whole log of `database`.
    pub fn open(path: &Path, database: DatabaseId) -> Result<Self> {
        let refuse = |reason| Error::Invalid(format!("{} {reason}", path.display()));
        let directory = Directory { path: path.into(), database };
        let manifest = read_manifest(&directory)?.ok_or_else(|| refuse("holds no log"))?;
        let storage = load_storage(directory.clone(), manifest.clone(), RestartRecord::default())?;
        if storage.manifest.get_contents().condition() != LogDiskCondition::Intact {
            return Err(refuse(
                "is damaged or incomplete: replace it with a copy of another log node's",
            ));
        }
        let mut table = storage.table.write();
        let last_index = table.get_last_index();
        table.commit_through(last_index);
        let end_lsn = Lsn(table.get_end_lsn(last_index));
        // A gap would move the log's end past the horizon that marks an unfinished import.
        if let Some(state) = &table.get_committed().state
            && let Ok((Record::Retention(retention), _)) = Record::decode(&state.retention_record)
            && (LogStatus { end_lsn, retention, ..LogStatus::default() })
                .check_import_finished()
                .is_err()
        {
            return Err(refuse("holds an unfinished import: use a later copy, or import again"));
        }
        Ok(Self { directory, manifest, end_lsn })
    }

    /// Returns the LSN of the disk's last record.
    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    /// Asks, atomically and durably, for a new history above `above_lsn`. It replaces any earlier
    /// mark of this disk.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the write fails.
    pub fn write_mark(self, Lsn(above_lsn): Lsn) -> Result<()> {
        self.store_mark(above_lsn, false)
    }

    /// As [`Self::write_mark`], but the gap gets a random extra length when the log starts. So two
    /// starts from copies of the marked disk continue at different LSNs.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the write fails.
    pub fn write_randomized_mark(self, Lsn(min_above_lsn): Lsn) -> Result<()> {
        self.store_mark(min_above_lsn, true)
    }

    fn store_mark(self, above_lsn: u64, is_randomized: bool) -> Result<()> {
        ManifestFile::new(self.directory, self.manifest).update(|manifest| {
            manifest.restore_mark =
                Some(LogRestoreMark { id: rand::random(), above_lsn, is_randomized });
            (manifest.term, manifest.vote) = (manifest.term + TERM_INCREMENT, 0);
            Ok(())
        })
    }
}

fn has_used_mark(summary: &LogSummary, id: u64) -> bool {
    summary.marked_gaps.iter().any(|gap| gap.mark_ids.contains(&id))
}

/// Returns the gap that the marks of `nodes` ask for, if `best`, the most up-to-date log, lacks it.
/// The gap also covers every LSN that a node has observed.
pub(crate) fn find_pending_gap(
    nodes: &[(&str, &LogSummary)],
    best: &LogSummary,
) -> Result<Option<LogGap>> {
    let (mut gap, mut unmarked_names) = (LogGap::default(), Vec::new());
    let extra_length =
        choose_above_lsn(Lsn(0), None, rand::random())?.0 - choose_above_lsn(Lsn(0), None, 0)?.0;
    for &(name, summary) in nodes {
        let Some(mark) = summary.restore_mark.filter(|mark| !has_used_mark(best, mark.id)) else {
            unmarked_names.push(name);
            continue;
        };
        let above_lsn = mark.above_lsn + if mark.is_randomized { extra_length } else { 0 };
        let lsns = summary.client_lsns.values().copied().chain([summary.observed_lsn, above_lsn]);
        gap.through_lsn = lsns.fold(gap.through_lsn, u64::max).min(MAX_ABOVE_LSN.0);
        gap.mark_ids.push(mark.id);
    }
    if gap.mark_ids.is_empty() {
        return Ok(None);
    } else if !unmarked_names.is_empty() {
        return Err(Error::Unavailable(format!(
            "waiting for `porthold mark-restored` on {}. If another disk was marked by mistake, \
             delete that disk's directory",
            unmarked_names.join(" and ")
        )));
    }
    Ok(Some(gap))
}

/// Fails if the disk of `own` took no part in the last restore of `best`. It may have continued the
/// abandoned history, whose outcomes it would still serve.
pub(crate) fn check_not_abandoned(own: &LogSummary, best: &LogSummary) -> Result<()> {
    let Some(gap) = best.marked_gaps.last() else { return Ok(()) };
    let is_known =
        |id: &u64| has_used_mark(own, *id) || own.restore_mark.is_some_and(|mark| mark.id == *id);
    if own.condition() == LogDiskCondition::Intact && !gap.mark_ids.iter().any(is_known) {
        return Err(Error::Unavailable(format!(
            "this disk is from before the restore at lsn={}: delete its directory, and the node \
             rebuilds it",
            gap.after_lsn
        )));
    }
    Ok(())
}

/// Returns the claim of the epoch that adds `gap`, unless the log of `view` has it.
pub(crate) fn create_restore_claim(gap: &LogGap, view: &View) -> Option<LogWriterClaim> {
    let mut used_ids = view.committed.get_gaps().iter().flat_map(|gap| &gap.mark_ids);
    (!used_ids.any(|id| gap.mark_ids.contains(id))).then(|| LogWriterClaim {
        epoch: view.get_epoch() + 1,
        epoch_id: rand::random_range(1..=u64::MAX),
        gap: Some(gap.clone()),
        // The last writer may still serve the original of this copy at that address.
        address: None,
        // The last writer keeps its name here, so that it becomes the primary again when it starts.
        ..view.get_writer().and_then(|writer| writer.claim.clone()).unwrap_or_default()
    })
}
