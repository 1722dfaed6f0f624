//! Sorted files of the newest dated ids, which settle a resend that the primary has forgotten.
//!
//! Only such a resend searches them, so full files are never merged, and an entry is written once.
//! A dropped id is refused and does not run again. See `journal/design/dated-ids.md`.

use porthold_core::{CommitIdEntry, IdAge, IdAgeSet, Result};
use porthold_protocol::log_codec::decode_commit_id_entries;
use porthold_protocol::wire::{LogCommitIdFile, LogCommitIdFileKind, LogDatedIds, LogSnapshot};

use super::recorder::collect_forgotten_times;
use crate::shared::Shared;
use crate::storage::{
    Directory, EncodedEntry, Storage, read_commit_id_entries, write_commit_id_file,
};

/// A file with fewer ids is rewritten with the next interval's, which bounds the number of files.
const MIN_FILE_ENTRIES: u64 = 64 << 10;

/// Adds the dated ids that only the recent files of `snapshot` have, and drops the oldest ones.
pub(super) fn update_dated_ids(
    shared: &Shared,
    storage: &Storage,
    snapshot: &mut LogSnapshot,
    free_bytes: u64,
) -> Result<()> {
    if snapshot.commit_id_files.is_empty() {
        return Ok(());
    }
    let mut dated_ids = snapshot.dated_ids.take().unwrap_or_default();
    // No clock expires these files, so they take at most half of the space above the reserve.
    let spare_bytes = (free_bytes + measure_dated_ids(&dated_ids))
        .saturating_sub(shared.options.min_free_disk_bytes);
    let max_count = spare_bytes / 2 / CommitIdEntry::BYTES as u64;
    for recent in &snapshot.commit_id_files {
        if recent.after_lsn > dated_ids.through_lsn {
            // An earlier release, or the source of an import, has forgotten the ids in between.
            dated_ids = start_before_file(storage, snapshot, recent)?;
        }
        if recent.through_lsn > dated_ids.through_lsn {
            add_recent_file(storage, &mut dated_ids, recent)?;
        }
    }
    let min_count = max_count.min(shared.options.searchable_dated_ids as u64);
    drop_oldest_files(storage, &mut dated_ids, min_count)?;
    snapshot.dated_ids = Some(dated_ids);
    Ok(())
}

/// Returns the disk space of `dated_ids`, in bytes.
pub(super) fn measure_dated_ids(dated_ids: &LogDatedIds) -> u64 {
    count_entries(dated_ids) * CommitIdEntry::BYTES as u64
}

fn count_entries(dated_ids: &LogDatedIds) -> u64 {
    dated_ids.files.iter().map(|file| file.entry_count).sum()
}

fn start_before_file(
    storage: &Storage,
    snapshot: &LogSnapshot,
    recent: &LogCommitIdFile,
) -> Result<LogDatedIds> {
    let bounds = collect_forgotten_times(storage, snapshot, recent.after_lsn)?;
    let mut times = IdAgeSet::from_bounds(&bounds);
    times.extend_to_greatest(IdAge(recent.earlier_age));
    Ok(LogDatedIds {
        after_lsn: recent.after_lsn,
        through_lsn: recent.after_lsn,
        files: Vec::new(),
        forgotten_times: times.list_bounds(),
    })
}

fn add_recent_file(
    storage: &Storage,
    dated_ids: &mut LogDatedIds,
    recent: &LogCommitIdFile,
) -> Result<()> {
    let mut file = LogCommitIdFile {
        after_lsn: dated_ids.through_lsn,
        through_lsn: recent.through_lsn,
        kind: LogCommitIdFileKind::Dated.into(),
        ..LogCommitIdFile::default()
    };
    dated_ids.through_lsn = recent.through_lsn;
    let mut entries: Vec<EncodedEntry> =
        decode_commit_id_entries(&read_commit_id_entries(&storage.directory, recent)?)
            .filter(|entry| entry.lsn.0 > file.after_lsn && entry.outcome.age.is_dated())
            .map(CommitIdEntry::encode)
            .collect();
    if entries.is_empty() {
        return Ok(());
    }
    if let Some(last) = dated_ids.files.pop_if(|last| last.entry_count < MIN_FILE_ENTRIES) {
        let earlier_entries = read_commit_id_entries(&storage.directory, &last)?;
        entries.extend_from_slice(earlier_entries.as_chunks().0);
        file.after_lsn = last.after_lsn;
    }
    entries.sort_unstable_by_key(|entry| {
        u128::from_be_bytes(CommitIdEntry::decode(entry).outcome.id.0)
    });
    dated_ids.files.push(write_commit_id_file(&storage.directory, file, &entries)?);
    Ok(())
}

/// Drops each oldest file without which `min_count` entries remain.
fn drop_oldest_files(storage: &Storage, dated_ids: &mut LogDatedIds, min_count: u64) -> Result<()> {
    while let Some(&oldest) = dated_ids.files.first()
        && count_entries(dated_ids) - oldest.entry_count >= min_count
    {
        let mut times = IdAgeSet::from_bounds(&dated_ids.forgotten_times);
        insert_file_times(&storage.directory, &oldest, &mut times)?;
        dated_ids.forgotten_times = times.list_bounds();
        dated_ids.after_lsn = oldest.through_lsn;
        dated_ids.files.remove(0);
    }
    Ok(())
}

/// Returns the times of all ids at or below `dated_ids.through_lsn`. It reads every file.
pub(super) fn collect_dated_times(
    directory: &Directory,
    dated_ids: &LogDatedIds,
) -> Result<IdAgeSet> {
    let mut times = IdAgeSet::from_bounds(&dated_ids.forgotten_times);
    for file in &dated_ids.files {
        insert_file_times(directory, file, &mut times)?;
    }
    Ok(times)
}

fn insert_file_times(
    directory: &Directory,
    file: &LogCommitIdFile,
    times: &mut IdAgeSet,
) -> Result<()> {
    let entries = read_commit_id_entries(directory, file)?;
    let mut ages =
        Vec::from_iter(decode_commit_id_entries(&entries).map(|entry| entry.outcome.age));
    // In another order, the set would close gaps that later ages fill.
    ages.sort_unstable();
    ages.dedup();
    ages.into_iter().for_each(|age| times.insert_age(age));
    Ok(())
}
