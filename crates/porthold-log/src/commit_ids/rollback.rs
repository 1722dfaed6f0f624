//! Removes the outcomes whose records a restored disk lacks.
//!
//! A snapshot's files are ahead of its receiver's log until that has caught up. Up to 0.3.0, a node's
//! own files could be too.

use porthold_core::{CommitIdEntry, IdAge, Lsn, Result};
use porthold_protocol::wire::{LogCommitIdFile, LogCommitIdFileKind, LogGap, LogSnapshot};

use super::dated::collect_dated_times;
use crate::storage::{Directory, read_commit_id_entries, write_commit_id_file};

/// Makes `snapshot` end at `end_lsn`. It writes new files, and changes none that a manifest names.
pub(crate) fn remove_outcomes_after(
    directory: &Directory,
    snapshot: &mut LogSnapshot,
    Lsn(end_lsn): Lsn,
) -> Result<()> {
    let has_later_times =
        snapshot.commit_id_files.first().is_some_and(|file| file.after_lsn > end_lsn);
    truncate_files(directory, &mut snapshot.age_files, end_lsn)?;
    truncate_files(directory, &mut snapshot.commit_id_files, end_lsn)?;
    if let Some(dated_ids) = &mut snapshot.dated_ids {
        let covers_end = (dated_ids.after_lsn..=dated_ids.through_lsn).contains(&end_lsn);
        dated_ids.after_lsn = dated_ids.after_lsn.min(end_lsn);
        dated_ids.through_lsn = dated_ids.through_lsn.min(end_lsn);
        truncate_files(directory, &mut dated_ids.files, end_lsn)?;
        dated_ids.files.retain(|file| file.entry_count > 0);
        if has_later_times && covers_end {
            // A backup would expire the times of the removed ids. One empty recent file is left.
            let times = collect_dated_times(directory, dated_ids)?;
            let file = &mut snapshot.commit_id_files[0];
            file.earlier_age = file.earlier_age.min(times.get_greatest().max(IdAge::LSN).0);
            file.greatest_age = file.earlier_age;
            snapshot.forgotten_times = times.list_bounds();
        }
    }
    truncate_archive(directory, snapshot, end_lsn)
}

/// Removes the outcomes whose LSNs are inside `gaps`. It changes no file that a manifest names.
pub(crate) fn remove_outcomes_in_gaps(
    directory: &Directory,
    snapshot: &mut LogSnapshot,
    gaps: &[LogGap],
) -> Result<()> {
    let is_skipped = |lsn| gaps.iter().any(|gap| gap.after_lsn < lsn && lsn <= gap.through_lsn);
    for file in snapshot.commit_id_files.iter_mut().chain(&mut snapshot.archive_files) {
        let overlaps_file =
            |gap: &LogGap| gap.after_lsn < file.through_lsn && file.after_lsn < gap.through_lsn;
        if !gaps.iter().any(overlaps_file) {
            continue;
        }
        let mut entries = read_commit_id_entries(directory, file)?.as_chunks().0.to_vec();
        entries.retain(|entry| !is_skipped(CommitIdEntry::decode(entry).lsn.0));
        if entries.len() as u64 == file.entry_count {
            continue;
        }
        if file.kind() == LogCommitIdFileKind::RecentShort {
            file.set_kind(LogCommitIdFileKind::Recent);
        }
        *file = write_commit_id_file(directory, *file, &entries)?;
    }
    snapshot.archive_files.retain(|file| file.entry_count > 0);
    Ok(())
}

/// Removes the archived outcomes above `end_lsn`.
pub(super) fn truncate_archive(
    directory: &Directory,
    snapshot: &mut LogSnapshot,
    end_lsn: u64,
) -> Result<()> {
    snapshot.archived_lsn = snapshot.archived_lsn.min(end_lsn);
    truncate_files(directory, &mut snapshot.archive_files, end_lsn)?;
    snapshot.archive_files.retain(|file| file.entry_count > 0);
    Ok(())
}

fn truncate_files(
    directory: &Directory,
    files: &mut Vec<LogCommitIdFile>,
    end_lsn: u64,
) -> Result<()> {
    let kept_count = files.partition_point(|file| file.through_lsn <= end_lsn);
    let Some(mut file) = files.drain(kept_count..).next() else { return Ok(()) };
    let mut entries = read_commit_id_entries(directory, &file)?.as_chunks().0.to_vec();
    entries.retain(|entry| CommitIdEntry::decode(entry).lsn.0 <= end_lsn);
    (file.after_lsn, file.through_lsn) = (file.after_lsn.min(end_lsn), end_lsn);
    if matches!(file.kind(), LogCommitIdFileKind::Recent | LogCommitIdFileKind::RecentShort) {
        let ages = entries.iter().map(|entry| CommitIdEntry::decode(entry).outcome.age.0);
        file.greatest_age = ages.fold(file.earlier_age, u32::max);
        file.set_kind(LogCommitIdFileKind::Recent);
    }
    files.push(write_commit_id_file(directory, file, &entries)?);
    Ok(())
}
