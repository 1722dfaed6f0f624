//! Deliberate restores of old disks (invariant 15).
//!
//! An operator marks each disk. A mark has a random id, and stays in the manifest. It is pending
//! until the log has a gap that lists that id, so no second write has to agree with the Raft entry.
//!
//! 1. No node finishes recovery while only some of the disks have a pending mark.
//! 2. Each node that recovers remembers the gap that the marks ask for.
//! 3. A leader whose log lacks that gap commits it before it serves anyone.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::path::Path;

use porthold_core::{DatabaseId, Error, LogStatus, Lsn, MAX_ABOVE_LSN, Result, choose_above_lsn};
use porthold_protocol::wire::{
    LogDiskCondition, LogGap, LogManifest, LogMarkedTail, LogRestoreMark, LogSummary,
    LogWriterClaim,
};

use crate::commit_ids::remove_outcomes_after;
use crate::consensus::View;
use crate::storage::{Directory, EntryTable, ManifestFile, load_storage, read_manifest};

/// A mark raises the term by this much, so that no disk of the abandoned history has a newer log.
const TERM_INCREMENT: u64 = 1 << 32;
/// A shorter gap might not cover one record that only a node without its restart record has written.
const MIN_DEFAULT_GAP_LENGTH: u64 = porthold_core::MAX_RECORD_BYTES as u64;
/// A mark lists this many terms. Two logs that share none of them confirm nothing for each other.
const MAX_MARKED_TERMS: usize = 64;

/// The verified files of a stopped log node. The caller keeps the node from starting.
#[derive(Debug)]
pub struct RestoredDisk {
    directory: Directory,
    manifest: LogManifest,
    end_lsn: Lsn,
    tail: LogMarkedTail,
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
        let storage = load_storage(directory.clone(), manifest.clone())?;
        if storage.manifest.get_contents().condition() != LogDiskCondition::Intact {
            return Err(refuse(
                "is damaged or incomplete: replace it with a copy of another log node's",
            ));
        }
        let mut table = storage.table.write();
        let last_index = table.get_last_index();
        table.commit_through(last_index);
        let end_lsn = Lsn(table.get_end_lsn(last_index));
        if has_unfinished_import(&manifest, &table) {
            return Err(refuse("holds an unfinished import: use a later copy, or import again"));
        }
        let tail = describe_tail(&manifest, &table);
        Ok(Self { directory, manifest, end_lsn, tail })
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
            let (id, tail) = (rand::random(), Some(self.tail));
            manifest.restore_mark = Some(LogRestoreMark { id, above_lsn, is_randomized, tail });
            (manifest.term, manifest.vote) = (manifest.term + TERM_INCREMENT, 0);
            manifest.known_addresses.clear();
            Ok(())
        })
    }
}

/// Returns whether the log of `table` lacks the end of an import. A gap must not follow such a log,
/// since it would move the log's end past the horizon that marks the import as unfinished.
pub(crate) fn has_unfinished_import(manifest: &LogManifest, table: &EntryTable) -> bool {
    let end_lsn = Lsn(table.get_end_lsn(table.get_last_index()));
    let retention = table.find_last_retention().unwrap_or_default();
    let status = LogStatus { end_lsn, retention, ..LogStatus::default() };
    let mut id_files = manifest.snapshot.iter().flat_map(|snapshot| &snapshot.commit_id_files);
    id_files.any(|file| file.import_lsn > end_lsn.0) || status.check_import_finished().is_err()
}

fn describe_tail(manifest: &LogManifest, table: &EntryTable) -> LogMarkedTail {
    // Since a mark that is still pending, recovery may have added another disk's entries.
    if let Some(LogRestoreMark { id, tail: Some(tail), .. }) = &manifest.restore_mark
        && !table.list_gaps().any(|gap| gap.mark_ids.contains(id))
    {
        return tail.clone();
    }
    let last_index = table.get_last_index();
    // A manifest from before version 4 has only `observed_lsn`. In a later term, that may be of
    // commits that replace the node's own entries.
    let is_term_current = table.find_term(last_index) == Some(manifest.term);
    let committed_lsn = match manifest.committed_lsn {
        0 if is_term_current => manifest.observed_lsn,
        lsn => lsn,
    };
    let term_ends = table.list_term_ends().into_iter().rev().take(MAX_MARKED_TERMS);
    LogMarkedTail {
        start_id: manifest.start_id,
        term_end_lsns: term_ends.map(|end| (end.term, table.get_end_lsn(end.last_index))).collect(),
        committed_lsn: committed_lsn
            .clamp(table.get_checkpoint().end_lsn, table.get_end_lsn(last_index)),
    }
}

/// Returns the LSN through which two logs are equal, or 0 if they list no common term.
fn find_common_lsn(left: &LogMarkedTail, right: &LogMarkedTail) -> u64 {
    let lsns = (left.term_end_lsns.iter())
        .filter_map(|(term, lsn)| Some(*right.term_end_lsns.get(term)?.min(lsn)));
    lsns.max().unwrap_or(0)
}

/// Returns the LSN through which no leader of the lost history can have replaced the most up-to-date
/// of `tails`, which has one for each node. Only the most up-to-date majority could win an election.
fn find_confirmed_lsn(mut tails: Vec<&LogMarkedTail>) -> u64 {
    let (majority_count, mut start_ids) = (raft::majority(tails.len()), HashSet::new());
    tails.sort_by_key(|&tail| Reverse(tail.term_end_lsns.iter().max()));
    // Copies of one disk count once. A disk from before version 0.3.0 has no start id.
    tails.retain(|tail| tail.start_id == 0 || start_ids.insert(tail.start_id));
    let common_lsns = Vec::from_iter(tails.iter().map(|tail| find_common_lsn(tails[0], tail)));
    let majority_lsn = common_lsns.get(..majority_count).and_then(|lsns| lsns.iter().min());
    let committed_lsns =
        tails.iter().zip(&common_lsns).map(|(tail, &lsn)| tail.committed_lsn.min(lsn));
    committed_lsns.chain(majority_lsn.copied()).max().unwrap_or(0)
}

/// Returns how many marks have raised the term of `summary`.
pub(crate) fn count_marks(summary: &LogSummary) -> u64 {
    summary.term / TERM_INCREMENT
}

pub(crate) fn has_used_mark(summary: &LogSummary, id: u64) -> bool {
    summary.marked_gaps.iter().any(|gap| gap.mark_ids.contains(&id))
}

/// Returns whether the disk of `summary` has a mark, and no gap for it.
pub(crate) fn has_unused_mark(summary: &LogSummary) -> bool {
    summary.restore_mark.as_ref().is_some_and(|mark| !has_used_mark(summary, mark.id))
}

/// Returns the gap that the marks of `nodes` ask for, if `best`, the most up-to-date log, lacks it.
/// The gap also covers every LSN that a node has observed.
pub(crate) fn find_pending_gap(
    nodes: &[(&str, &LogSummary)],
    best: &LogSummary,
) -> Result<Option<LogGap>> {
    let (mut marks, mut unmarked_names) = (Vec::new(), Vec::new());
    let (mut observed_lsn, mut highest_lsn) = (0, 0);
    for &(name, summary) in nodes {
        match summary.restore_mark.as_ref().filter(|mark| !has_used_mark(best, mark.id)) {
            Some(mark) => marks.push(mark),
            None => unmarked_names.push(name),
        }
        let lsns = summary.client_lsns.values().copied().chain([summary.observed_lsn]);
        observed_lsn = lsns.fold(observed_lsn, u64::max);
        highest_lsn = highest_lsn.max(summary.highest_lsn).max(observed_lsn);
    }
    if marks.is_empty() {
        return Ok(None);
    } else if !unmarked_names.is_empty() {
        return Err(Error::Unavailable(format!(
            "waiting for `porthold mark-restored` on {}. If another disk was marked by mistake, \
             delete that disk's directory",
            unmarked_names.join(" and ")
        )));
    }
    let Lsn(default_length) = choose_above_lsn(Lsn(0), None, rand::random())?;
    let extra_length = default_length - choose_above_lsn(Lsn(0), None, 0)?.0;
    // Gaps that ended at the limit would repeat LSNs for certain, so an LSN that no gap can cover is
    // ignored.
    let above_lsns = marks.iter().flat_map(|mark| {
        if mark.is_randomized {
            [Some(mark.above_lsn + extra_length), fit_default_gap(highest_lsn, default_length)]
        } else {
            [Some(mark.above_lsn), Some(observed_lsn).filter(|lsn| *lsn <= MAX_ABOVE_LSN.0)]
        }
    });
    let tails: Option<Vec<_>> = marks.iter().map(|mark| mark.tail.as_ref()).collect();
    Ok(Some(LogGap {
        through_lsn: above_lsns.flatten().fold(0, u64::max).min(MAX_ABOVE_LSN.0),
        mark_ids: marks.iter().map(|mark| mark.id).collect(),
        confirmed_lsn: tails.map(find_confirmed_lsn),
        ..LogGap::default()
    }))
}

/// Returns the end of a gap above `highest_lsn`, after which the lost history may have continued. If
/// `default_length` does not fit, the gap takes an eighth to a quarter of the remaining LSNs.
fn fit_default_gap(highest_lsn: u64, default_length: u64) -> Option<u64> {
    let free_count = MAX_ABOVE_LSN.0.saturating_sub(highest_lsn);
    if default_length <= free_count {
        return Some(highest_lsn + default_length);
    }
    (free_count / 8 >= MIN_DEFAULT_GAP_LENGTH)
        .then(|| highest_lsn + rand::random_range(free_count / 8..free_count / 4))
}

/// Returns whether the disk of `summary` has `gap`, or one of its marks.
pub(crate) fn has_joined_restore(summary: &LogSummary, gap: &LogGap) -> bool {
    let has_mark = |id| summary.restore_mark.as_ref().is_some_and(|mark| mark.id == id);
    gap.mark_ids.iter().any(|&id| has_used_mark(summary, id) || has_mark(id))
}

/// Fails if the disk of `own` took no part in the last restore of `best`. It may have continued the
/// abandoned history, whose outcomes it would still serve.
pub(crate) fn check_not_abandoned(own: &LogSummary, best: &LogSummary) -> Result<()> {
    let Some(gap) = best.marked_gaps.last() else { return Ok(()) };
    if own.condition() == LogDiskCondition::Intact && !has_joined_restore(own, gap) {
        return Err(Error::Unavailable(format!(
            "this disk is from before the restore at lsn={}, which another log node has. If that is \
             a restore of this cluster, delete its directory, and the node rebuilds it. If it is of a \
             copy of this cluster, keep this disk and delete the copy's",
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

    fn create_mark(is_randomized: bool) -> Option<LogRestoreMark> {
        Some(LogRestoreMark { id: 1, above_lsn: 1 << 45, is_randomized, tail: None })
    }

    #[test]
    fn confirms_only_what_every_possible_leader_had() {
        let create_tail = |start_id, ends: &[(u64, u64)], committed_lsn| LogMarkedTail {
            start_id,
            term_end_lsns: ends.iter().copied().collect(),
            committed_lsn,
        };
        let [short, middle, long] = [10, 20, 30].map(|lsn| create_tail(lsn, &[(1, lsn)], 5));
        let committed = create_tail(1, &[(1, 30)], 25);
        let rival = create_tail(2, &[(1, 15), (2, 18)], 5);
        let without_id = create_tail(0, &[(1, 30)], 5);
        for (tails, expected_lsn) in [
            ([&short, &long, &middle], 20),
            ([&short, &middle, &committed], 25),
            ([&long, &long, &short], 10),
            ([&long, &long, &long], 5),
            ([&long, &middle, &rival], 15),
            ([&without_id, &without_id, &short], 30),
        ] {
            assert_eq!(find_confirmed_lsn(tails.into()), expected_lsn, "{tails:?}");
        }
    }

    #[test]
    fn default_gap_shrinks_to_fit_above_a_restart_record() {
        for highest_lsn in [44, 40, 33].map(|bits| MAX_ABOVE_LSN.0 - (1 << bits)) {
            let summary =
                LogSummary { restore_mark: create_mark(true), highest_lsn, ..Default::default() };
            let gap = find_pending_gap(&[("log-0", &summary)], &summary).unwrap().unwrap();
            assert!(
                (highest_lsn + (1 << 30)..MAX_ABOVE_LSN.0).contains(&gap.through_lsn),
                "{gap:?}"
            );
        }
    }

    #[test]
    fn requested_gap_does_not_end_just_below_an_observation_past_the_limit() {
        let (restore_mark, observed_lsn) = (create_mark(false), MAX_ABOVE_LSN.0 + 100);
        let summary = LogSummary { restore_mark, observed_lsn, ..LogSummary::default() };
        let gap = find_pending_gap(&[("log-0", &summary)], &summary).unwrap().unwrap();
        assert_eq!(gap.through_lsn, 1 << 45);
    }

    #[test]
    fn default_gap_starts_at_the_copy_if_it_does_not_fit_above_an_observation() {
        let restore_mark = create_mark(true);
        let summary =
            LogSummary { restore_mark, observed_lsn: MAX_ABOVE_LSN.0 - 1, ..LogSummary::default() };
        let gap = find_pending_gap(&[("log-0", &summary)], &summary).unwrap().unwrap();
        assert!((1 << 45..1 << 46).contains(&gap.through_lsn), "{gap:?}");
    }

    #[test]
    fn default_gap_has_its_full_length_above_an_observation() {
        let restore_mark = create_mark(true);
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
