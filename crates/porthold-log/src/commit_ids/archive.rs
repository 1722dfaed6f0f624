//! The archive: sorted files of the undated ids, each from one interval of the log.
//!
//! New ids merge with the newest files while those are no more than twice as large, so an entry is
//! rewritten about five times. A file is removed whole, once its newest entry has expired.

use porthold_core::{IdAge, Lsn, Result};
use porthold_protocol::log_codec::decode_commit_id_entries;
use porthold_protocol::wire::{LogCommitIdFile, LogCommitIdFileKind, LogSnapshot};

use crate::shared::Shared;
use crate::storage::{EncodedEntry, Storage, read_commit_id_entries, write_commit_id_file};

/// A file takes entries for this fraction of the retention period, which it then outlives them by.
pub(super) const FILES_PER_RETENTION: u32 = 24;
/// Bounds the memory of a merge: 80 MB for the file, and as much again for its inputs.
const MAX_MERGED_ENTRIES: u64 = 2 << 20;

/// Adds the undated ids that only the recent files of `snapshot` have.
pub(super) fn archive_recent_files(
    shared: &Shared,
    storage: &Storage,
    snapshot: &mut LogSnapshot,
) -> Result<()> {
    let LogSnapshot { commit_id_files, archive_files, archived_lsn, .. } = snapshot;
    for recent in commit_id_files {
        if recent.through_lsn <= *archived_lsn {
            continue;
        }
        let after_lsn = std::mem::replace(archived_lsn, recent.through_lsn);
        let entries: Vec<_> =
            decode_commit_id_entries(&read_commit_id_entries(&storage.directory, recent)?)
                .filter(|entry| entry.lsn.0 > after_lsn && entry.outcome.age == IdAge::UNDATED)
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
    Ok(())
}

fn add_file(
    shared: &Shared,
    storage: &Storage,
    files: &mut Vec<LogCommitIdFile>,
    mut file: LogCommitIdFile,
    mut entries: Vec<EncodedEntry>,
) -> Result<()> {
    let max_span = shared.options.undated_id_retention / FILES_PER_RETENTION;
    let Lsn(span_start_lsn) = shared.retention_clocks.lock().archived.find_lsn_older_than(max_span);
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

pub(super) fn remove_expired_files(shared: &Shared, files: &mut Vec<LogCommitIdFile>) {
    let archived_lsn = Lsn(files.last().map_or(0, |file| file.through_lsn));
    let Lsn(expired_lsn) = shared.retention_clocks.lock().archived.advance(archived_lsn);
    files.retain(|file| file.through_lsn > expired_lsn);
}
