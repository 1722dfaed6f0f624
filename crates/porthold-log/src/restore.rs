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

use crate::commit_ids::remove_outcomes_after;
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
        let mut id_files = manifest.snapshot.iter().flat_map(|snapshot| &snapshot.commit_id_files);
        let unfinished = "holds an unfinished import: use a later copy, or import again";
        if id_files.any(|file| file.import_lsn > end_lsn.0) {
            return Err(refuse(unfinished));
        }
        // A gap would move the log's end past the horizon that marks an unfinished import.
        if let Some(state) = &table.get_committed().state
            && let Ok((Record::Retention(retention), _)) = Record::decode(&state.retention_record)
            && (LogStatus { end_lsn, retention, ..LogStatus::default() })
                .check_import_finished()
                .is_err()
        {
            return Err(refuse(unfinished));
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

    fn store_mark(mut self, above_lsn: u64, is_randomized: bool) -> Result<()> {
        if let Some(snapshot) = &mut self.manifest.snapshot {
            remove_outcomes_after(&self.directory, snapshot, self.end_lsn)?;
        }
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
    let Lsn(default_length) = choose_above_lsn(Lsn(0), None, rand::random())?;
    let extra_length = default_length - choose_above_lsn(Lsn(0), None, 0)?.0;
    for &(name, summary) in nodes {
        let Some(mark) = summary.restore_mark.filter(|mark| !has_used_mark(best, mark.id)) else {
            unmarked_names.push(name);
            continue;
        };
        let observed_lsn =
            summary.client_lsns.values().copied().fold(summary.observed_lsn, u64::max);
        let above_lsn = if mark.is_randomized {
            // The lost history may have continued after any observation.
            let above_lsn = observed_lsn.max(summary.highest_lsn).saturating_add(default_length);
            // Gaps that ended at the limit would repeat LSNs for certain, and random ones only by chance.
            let above_lsn = if above_lsn <= MAX_ABOVE_LSN.0 { above_lsn } else { 0 };
            (mark.above_lsn + extra_length).max(above_lsn)
        } else {
            mark.above_lsn.max(observed_lsn)
        };
        gap.through_lsn = gap.through_lsn.max(above_lsn).min(MAX_ABOVE_LSN.0);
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
        expected_end_lsn: None,
        // The last writer may still serve the original of this copy at that address.
        address: None,
        // The last writer keeps its name here, so that it becomes the primary again when it starts.
        ..view.get_writer().and_then(|writer| writer.claim.clone()).unwrap_or_default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_gap_starts_at_the_copy_if_it_does_not_fit_above_an_observation() {
        let restore_mark = Some(LogRestoreMark { id: 1, above_lsn: 1 << 45, is_randomized: true });
        let summary =
            LogSummary { restore_mark, observed_lsn: MAX_ABOVE_LSN.0 - 1, ..LogSummary::default() };
        let gap = find_pending_gap(&[("log-0", &summary)], &summary).unwrap().unwrap();
        assert!((1 << 45..1 << 46).contains(&gap.through_lsn), "{gap:?}");
    }

    #[test]
    fn default_gap_has_its_full_length_above_an_observation() {
        let restore_mark = Some(LogRestoreMark { id: 1, above_lsn: 1 << 45, is_randomized: true });
        let marked = LogSummary { restore_mark, ..LogSummary::default() };
        for summary in [
            LogSummary { observed_lsn: 1 << 47, ..marked.clone() },
            LogSummary { client_lsns: [(7, 1 << 47)].into(), ..marked.clone() },
        ] {
            let gap = find_pending_gap(&[("log-0", &summary), ("log-1", &marked)], &marked);
            let length = gap.unwrap().unwrap().through_lsn - (1 << 47);
            assert!((1 << 45..1 << 46).contains(&length), "length={length}");
        }
    }
}
