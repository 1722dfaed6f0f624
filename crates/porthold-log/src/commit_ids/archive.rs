//! The archive: sorted files of the undated ids, each from one interval of the log.
//!
//! New ids merge with the newest files while those are no more than twice as large, so an entry is
//! rewritten about five times. A file is removed whole, once its newest entry has expired.

use porthold_core::{Lsn, Result};
use porthold_protocol::log_codec::decode_commit_id_entries;
use porthold_protocol::wire::{LogCommitIdFile, LogCommitIdFileKind, LogSnapshot};

use super::rollback::truncate_archive;
use crate::shared::Shared;
use crate::storage::{EncodedEntry, Storage, read_commit_id_entries, write_commit_id_file};

/// A file takes entries for this fraction of the retention period, which it then outlives them by.
pub(super) const FILES_PER_RETENTION: u32 = 24;
/// Bounds the memory of a merge: 80 MB for the file, and as much again for its inputs.
const MAX_MERGED_ENTRIES: u64 = 2 << 20;

/// Adds the archived kinds of id that only the recent files of `snapshot` have.
pub(super) fn archive_recent_files(
    shared: &Shared,
    storage: &Storage,
    snapshot: &mut LogSnapshot,
) -> Result<()> {
    if !snapshot.has_archived_since_ids {
        // The recent files still have the ids that an earlier release skipped, so archive them again.
        let start_lsn = snapshot.commit_id_files.first().map_or(u64::MAX, |file| file.after_lsn);
        let expired_lsn = advance_archive_clock(shared, &snapshot.archive_files);
        truncate_archive(&storage.directory, snapshot, start_lsn.max(expired_lsn))?;
    }
    let LogSnapshot { commit_id_files, archive_files, archived_lsn, .. } = snapshot;
    for recent in commit_id_files {
        if recent.through_lsn <= *archived_lsn {
            continue;
        }
        let after_lsn = std::mem::replace(archived_lsn, recent.through_lsn);
        let entries: Vec<_> =
            decode_commit_id_entries(&read_commit_id_entries(&storage.directory, recent)?)
                .filter(|entry| entry.lsn.0 > after_lsn && entry.outcome.age.is_archived())
                .map(|entry| entry.encode())
                .collect();
        if !entries.is_empty() {
            let file = LogCommitIdFile {
                after_lsn,
                through_lsn: recent.through_lsn,
                ..Default::default()
            };
            add_file(shared, storage, archive_files, file, entries)?;
        }
    }
    snapshot.has_archived_since_ids = snapshot.archived_lsn > 0;
    Ok(())
}

/// Returns the first LSN of the span that `through_lsn` is in, counting spans back from now.
fn find_span_start(shared: &Shared, through_lsn: u64) -> u64 {
    let max_span = shared.options.undated_id_retention / FILES_PER_RETENTION;
    let clock = &shared.retention_clocks.lock().archived;
    let mut starts =
        (1..=FILES_PER_RETENTION).map(|count| clock.find_lsn_older_than(max_span * count).0);
    starts.find(|&lsn| lsn < through_lsn).unwrap_or(through_lsn)
}

fn add_file(
    shared: &Shared,
    storage: &Storage,
    files: &mut Vec<LogCommitIdFile>,
    mut file: LogCommitIdFile,
    mut entries: Vec<EncodedEntry>,
) -> Result<()> {
    let span_start_lsn = find_span_start(shared, file.through_lsn);
    file.set_kind(LogCommitIdFileKind::Archive);
    while let Some(last) = files.pop_if(|last| {
        let entry_count = entries.len() as u64;
        last.entry_count <= 2 * entry_count
            && last.entry_count + entry_count <= MAX_MERGED_ENTRIES
            && last.after_lsn >= span_start_lsn
    }) {
        entries.extend(
            read_commit_id_entries(&storage.directory, &last)?
                .as_chunks::<{ size_of::<EncodedEntry>() }>()
                .0,
        );
        file.after_lsn = last.after_lsn;
    }
    // The stable sort merges the sorted inputs.
    entries.sort();
    files.push(write_commit_id_file(&storage.directory, file, &entries)?);
    Ok(())
}

/// Records the end of `files`, and returns an LSN at or below which every id has expired.
fn advance_archive_clock(shared: &Shared, files: &[LogCommitIdFile]) -> u64 {
    let archived_lsn = Lsn(files.last().map_or(0, |file| file.through_lsn));
    shared.retention_clocks.lock().archived.advance(archived_lsn).0
}

pub(super) fn remove_expired_files(shared: &Shared, files: &mut Vec<LogCommitIdFile>) {
    let expired_lsn = advance_archive_clock(shared, files);
    files.retain(|file| file.through_lsn > expired_lsn);
}
