//! Deliberate restores of old disks (invariant 15).
//!
//! An operator marks each disk with a new incarnation (invariant 17). A mark has a random id, and stays
//! in the manifest. It is pending until the log has a gap that lists that id, so no second write has to
//! agree with the Raft entry.
//!
//! 1. No node finishes recovery while only some of the disks have a pending mark.
//! 2. Each node that recovers remembers the gap that the marks ask for.
//! 3. A leader whose log lacks that gap commits it before it serves anyone.

use std::path::Path;

use porthold_core::{DatabaseId, Error, Incarnation, Lineage, LogStatus, Lsn, Result};
use porthold_protocol::log_codec::encode_epochs;
use porthold_protocol::wire::{
    LogDiskCondition, LogGap, LogManifest, LogMarkedTail, LogRestoreMark, LogWriterClaim,
};

use crate::commit_ids::remove_outcomes_after;
use crate::consensus::View;
use crate::storage::{
    Directory, EntryTable, ManifestFile, Position, load_storage, raise_synced_marker, read_manifest,
};

/// A mark raises the term by this much, so that no disk of the abandoned history has a newer log.
pub(crate) const TERM_INCREMENT: u64 = 1 << 32;
/// A mark lists this many terms. Two logs that share none of them confirm nothing for each other.
const MAX_MARKED_TERMS: usize = 64;

/// The verified files of a stopped log node. The caller keeps the node from starting.
#[derive(Debug)]
pub struct RestoredDisk {
    directory: Directory,
    manifest: LogManifest,
    end_lsn: Lsn,
    has_pending_mark: bool,
    has_marked_gap: bool,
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
        let directory = Directory::new(path.into(), database);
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
        let has_pending_mark = has_pending_mark(&manifest, &table);
        let has_marked_gap = table.list_gaps().any(|gap| !gap.mark_ids.is_empty());
        Ok(Self { directory, manifest, end_lsn, has_pending_mark, has_marked_gap, tail })
    }

    /// Returns the LSN of the disk's last record.
    pub fn get_end_lsn(&self) -> Lsn {
        self.end_lsn
    }

    /// Returns the incarnation that the disk belongs to.
    pub fn get_incarnation(&self) -> Incarnation {
        Incarnation(self.manifest.incarnation)
    }

    /// Returns whether the disk is marked, and its log has no gap for that mark yet.
    pub fn has_pending_mark(&self) -> bool {
        self.has_pending_mark
    }

    /// Returns whether the disk is part of a marked restore, finished or not.
    pub fn is_restored(&self) -> bool {
        self.has_pending_mark || self.has_marked_gap
    }

    /// Gives the disk to `incarnation`, atomically and durably, and asks for a new history above
    /// `above_lsn`. It replaces any earlier mark of this disk.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the write fails.
    pub fn write_mark(self, incarnation: Incarnation, Lsn(above_lsn): Lsn) -> Result<()> {
        self.store_mark(incarnation, above_lsn, false)
    }

    /// As [`Self::write_mark`], but the gap gets a random extra length when the log starts. So two
    /// starts from copies of the marked disk continue at different LSNs.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the write fails.
    pub fn write_randomized_mark(
        self,
        incarnation: Incarnation,
        Lsn(min_above_lsn): Lsn,
    ) -> Result<()> {
        self.store_mark(incarnation, min_above_lsn, true)
    }

    fn store_mark(
        mut self,
        incarnation: Incarnation,
        above_lsn: u64,
        is_randomized: bool,
    ) -> Result<()> {
        if let Some(snapshot) = &mut self.manifest.snapshot {
            remove_outcomes_after(&self.directory, snapshot, self.end_lsn)?;
        }
        // Otherwise a later copy of this disk would look unfinished.
        raise_synced_marker(&self.directory, Position(self.manifest.synced_position))?;
        ManifestFile::new(self.directory, self.manifest).update(|manifest| {
            let (id, tail) = (rand::random(), Some(self.tail));
            manifest.restore_mark = Some(LogRestoreMark { id, above_lsn, is_randomized, tail });
            (manifest.term, manifest.vote) = (manifest.term + TERM_INCREMENT, 0);
            manifest.incarnation = incarnation.0;
            Ok(())
        })
    }
}

/// Returns whether `manifest` has a mark, and `table` no gap for it.
pub(crate) fn has_pending_mark(manifest: &LogManifest, table: &EntryTable) -> bool {
    let has_gap = |id| table.list_gaps().any(|gap| gap.mark_ids.contains(&id));
    manifest.restore_mark.as_ref().is_some_and(|mark| !has_gap(mark.id))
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
    if let Some(LogRestoreMark { tail: Some(tail), .. }) = &manifest.restore_mark
        && has_pending_mark(manifest, table)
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

/// Returns the claim of the epoch that adds `gap`, unless the log of `view` has it.
pub(crate) fn create_restore_claim(
    gap: &LogGap,
    view: &View,
    lineage: &Lineage,
) -> Option<LogWriterClaim> {
    /// Every client receives each gap. A disk's unconfirmed records are those of its last seconds.
    const MAX_UNCONFIRMED_EPOCHS: usize = 16;
    let unconfirmed_lsn = gap.confirmed_lsn.filter(|lsn| *lsn < view.committed.end_lsn);
    let epochs = unconfirmed_lsn.map(|lsn| lineage.keep_from(Lsn(lsn + 1)));
    let unconfirmed_epochs =
        encode_epochs(&epochs.unwrap_or_default().keep_last(MAX_UNCONFIRMED_EPOCHS));
    let mut used_ids = view.committed.get_gaps().iter().flat_map(|gap| &gap.mark_ids);
    (!used_ids.any(|id| gap.mark_ids.contains(id))).then(|| LogWriterClaim {
        epoch: view.get_epoch() + 1,
        epoch_id: rand::random_range(1..=u64::MAX),
        gap: Some(LogGap { unconfirmed_epochs, ..gap.clone() }),
        expected_end_lsn: None,
        // The last writer may still serve the original of this copy at that address.
        address: None,
        // The last writer keeps its name here, so that it becomes the primary again when it starts.
        ..view.get_writer().and_then(|writer| writer.claim.clone()).unwrap_or_default()
    })
}
