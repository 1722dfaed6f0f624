//! Moves the outcomes of committed records into files.

use std::sync::atomic::Ordering;
use std::time::Instant;

use porthold_core::{CommitIdBatch, CommitIdEntry, IdAge, IdAgeSet, Lsn, Outcome, Record, Result};
use porthold_protocol::log_codec::decode_commit_id_entries;
use porthold_protocol::wire::{
    LogCommitIdFile, LogCommitIdFileKind, LogDatedIds, LogInterval, LogSnapshot,
};
use porthold_server::yield_cpu_if_due;

use super::archive::{FILES_PER_RETENTION, archive_recent_files, remove_expired_files};
use super::budget::BudgetMonitor;
use super::dated::{measure_dated_ids, update_dated_ids};
use crate::shared::Shared;
use crate::storage::{
    EncodedEntry, Storage, read_commit_id_entries, scan_until_import, write_commit_id_file,
};

/// A file with fewer ids is rewritten with the next interval's, which bounds the number of files.
const MIN_FILE_ENTRIES: u64 = 32 << 10;
/// The same for a file of ages: over an hour of seconds, in 160 KiB.
const MIN_FILE_AGES: u64 = 4096;

#[derive(Default)]
pub(crate) struct Recorder {
    pending: PendingOutcomes,
    budget: BudgetMonitor,
}

/// The outcomes in `(after_lsn, through_lsn]`, which follow the last file's.
#[derive(Default)]
struct PendingOutcomes {
    after_lsn: u64,
    through_lsn: u64,
    entries: Vec<EncodedEntry>,
    greatest_age: IdAge,
    /// The imported ids that ended the collection, and the LSN of their record.
    import: Option<(Lsn, CommitIdBatch)>,
    undated_count: u64,
    /// When the first undated id was collected.
    first_undated_at: Option<Instant>,
}

impl Recorder {
    /// Brings the files, their index and the budget's flag up to date with the committed log.
    pub fn record_outcomes(&mut self, shared: &Shared, storage: &Storage) -> Result<()> {
        // A copy of this disk must have no outcome without its record.
        let committed_lsn = storage.table.read().find_synced_commit_lsn();
        let free_bytes = storage.directory.measure_free_bytes()?;
        loop {
            let saved = storage.manifest.get_contents().snapshot.clone().unwrap_or_default();
            let mut snapshot = saved.clone();
            if self.pending.collect_entries(shared, storage, &snapshot, committed_lsn)? {
                self.pending.write_file(storage, &mut snapshot)?;
            }
            archive_recent_files(shared, storage, &mut snapshot)?;
            remove_expired_files(shared, &mut snapshot.archive_files);
            update_dated_ids(shared, storage, &mut snapshot, free_bytes)?;
            drop_oldest_files(storage, &mut snapshot, shared.options.remembered_commit_ids as u64)?;
            if snapshot != saved {
                storage.manifest.update(|manifest| {
                    // A snapshot from the leader may have replaced the files.
                    let current = manifest.snapshot.get_or_insert_default();
                    if *current == saved {
                        *current = snapshot;
                    }
                    Ok(())
                })?;
            }
            if self.pending.through_lsn >= committed_lsn || shared.stop.is_cancelled() {
                break;
            }
        }
        let snapshot = storage.manifest.pin_snapshot(None);
        let pending_count = self.pending.undated_count;
        self.budget.check_budget(shared, &snapshot.archive_files, pending_count, free_bytes);
        let interval = LogInterval { through_lsn: snapshot.archived_lsn, ..LogInterval::default() };
        shared.archive_index.load_files(&storage.directory, &snapshot.archive_files, interval)?;
        let dated_ids = snapshot.dated_ids.clone().unwrap_or_default();
        shared.dated_id_bytes.store(measure_dated_ids(&dated_ids), Ordering::Relaxed);
        let LogDatedIds { after_lsn, through_lsn, files, forgotten_times } = dated_ids;
        let interval =
            LogInterval { after_lsn, through_lsn, forgotten_times, ..LogInterval::default() };
        shared.dated_id_index.load_files(&storage.directory, &files, interval)
    }
}

impl PendingOutcomes {
    /// Collects up to half a segment of log. Returns whether it is time to write a file.
    fn collect_entries(
        &mut self,
        shared: &Shared,
        storage: &Storage,
        snapshot: &LogSnapshot,
        committed_lsn: u64,
    ) -> Result<bool> {
        let last_file = snapshot.commit_id_files.last();
        let saved_lsn = last_file.map_or(0, |file| file.through_lsn.max(file.import_lsn));
        if self.after_lsn != saved_lsn {
            *self = Self { after_lsn: saved_lsn, through_lsn: saved_lsn, ..Self::default() };
        }
        let mut full_lsn = saved_lsn + u64::from(shared.options.segment_bytes / 2);
        // A gap must not end a file, since the ids of an import that follows it belong inside it.
        for gap in storage.table.read().get_committed().get_gaps() {
            if (saved_lsn..full_lsn).contains(&gap.after_lsn) {
                full_lsn += gap.through_lsn - gap.after_lsn;
            }
        }
        if self.through_lsn < committed_lsn.min(full_lsn) {
            let through_lsn = {
                let table = storage.table.read();
                let index = table.find_committed_index(Lsn(committed_lsn.min(full_lsn) - 1))?;
                table.get_end_lsn(index.expect("the byte is committed"))
            };
            // An error leaves this empty, so that no entry is collected twice.
            let mut next = std::mem::take(self);
            let import =
                scan_until_import(storage, Lsn(next.through_lsn), Lsn(through_lsn), |entry| {
                    yield_cpu_if_due();
                    next.entries.push(entry.encode());
                    next.greatest_age = next.greatest_age.max(entry.outcome.age);
                    next.undated_count += u64::from(entry.outcome.age.is_archived());
                })?;
            if import.is_some() {
                // No outcome precedes an import, so `next` has none.
                self.import = import;
                return Ok(true);
            }
            *self = Self { through_lsn, ..next };
        }
        // An id expires only from a file, so on an idle log it must not wait for a full interval.
        let max_wait = shared.options.undated_id_retention / FILES_PER_RETENTION;
        let is_due = self.undated_count > 0
            && self.first_undated_at.get_or_insert_with(Instant::now).elapsed() >= max_wait;
        Ok(is_due || self.through_lsn >= full_lsn)
    }

    fn write_file(&mut self, storage: &Storage, snapshot: &mut LogSnapshot) -> Result<()> {
        if let Some((import_lsn, batch)) = self.import.take() {
            return add_imported_file(storage, snapshot, import_lsn, batch);
        }
        let (after_lsn, through_lsn) = (self.after_lsn, self.through_lsn);
        let next = Self { after_lsn: through_lsn, through_lsn, ..Self::default() };
        let Self { entries, greatest_age, .. } = std::mem::replace(self, next);
        let IdAge(greatest_age) = greatest_age;
        let file = LogCommitIdFile { after_lsn, through_lsn, greatest_age, ..Default::default() };
        add_recent_file(storage, &mut snapshot.commit_id_files, file, entries)
    }
}

/// Adds `batch` with the interval that it had in the backup's source.
fn add_imported_file(
    storage: &Storage,
    snapshot: &mut LogSnapshot,
    Lsn(import_lsn): Lsn,
    batch: CommitIdBatch,
) -> Result<()> {
    let CommitIdBatch { after_lsn, through_lsn, entries, forgotten_age, forgotten_times } = batch;
    let files = &mut snapshot.commit_id_files;
    if files.last().is_none_or(|last| last.through_lsn != after_lsn.0) {
        // The source had forgotten the outcomes in between. The archive keeps some of them.
        files.clear();
        snapshot.forgotten_times = forgotten_times.list_bounds();
    }
    let ages = entries.iter().map(|entry| entry.outcome.age);
    let file = LogCommitIdFile {
        after_lsn: after_lsn.0,
        through_lsn: through_lsn.0,
        import_lsn,
        earlier_age: forgotten_age.0,
        greatest_age: ages.max().unwrap_or_default().0,
        ..LogCommitIdFile::default()
    };
    add_recent_file(storage, files, file, entries.into_iter().map(CommitIdEntry::encode).collect())
}

/// Writes `entries` as the last of `files`. The ages of `file` are raised to those before it.
fn add_recent_file(
    storage: &Storage,
    files: &mut Vec<LogCommitIdFile>,
    mut file: LogCommitIdFile,
    mut entries: Vec<EncodedEntry>,
) -> Result<()> {
    file.set_kind(LogCommitIdFileKind::Recent);
    file.earlier_age = file.earlier_age.max(files.last().map_or(0, |last| last.greatest_age));
    file.greatest_age = file.greatest_age.max(file.earlier_age);
    if let Some(last) = files.pop_if(|last| last.entry_count < MIN_FILE_ENTRIES) {
        let earlier = read_commit_id_entries(&storage.directory, &last)?;
        entries.splice(..0, earlier.as_chunks().0.iter().copied());
        (file.after_lsn, file.earlier_age) = (last.after_lsn, last.earlier_age);
    }
    files.push(write_commit_id_file(&storage.directory, file, &entries)?);
    Ok(())
}

/// Keeps a quarter more than `remembered_count`, for a reader whose `through_lsn` is not the end.
fn drop_oldest_files(
    storage: &Storage,
    snapshot: &mut LogSnapshot,
    remembered_count: u64,
) -> Result<()> {
    let files = &snapshot.commit_id_files;
    let mut count: u64 = files.iter().map(|file| file.entry_count).sum();
    let is_dropped = |file: &&LogCommitIdFile| {
        count -= file.entry_count;
        count >= remembered_count + remembered_count / 4
    };
    let dropped_count =
        files[..files.len().saturating_sub(1)].iter().take_while(is_dropped).count();
    if let Some(last) = files[..dropped_count].last() {
        snapshot.forgotten_times = collect_forgotten_times(storage, snapshot, last.through_lsn)?;
        save_ages(storage, snapshot, dropped_count)?;
        snapshot.commit_id_files.drain(..dropped_count);
    }
    Ok(())
}

/// Saves the greatest age just before each increase, from the horizon to the end of the first
/// `dropped_count` files. A backup there needs it, since a greater one would expire the ids that
/// follow the backup.
fn save_ages(storage: &Storage, snapshot: &mut LogSnapshot, dropped_count: usize) -> Result<()> {
    let state = storage.table.read().get_committed().state.clone().unwrap_or_default();
    let horizon = match Record::decode(&state.retention_record) {
        Ok((Record::Retention(retention), _)) => retention.horizon,
        _ => Lsn(0),
    };
    let (directory, mut ages) = (&storage.directory, Vec::new());
    for file in &snapshot.commit_id_files[..dropped_count] {
        if file.through_lsn <= horizon.0 || file.greatest_age == file.earlier_age {
            continue;
        }
        let mut age = IdAge(file.earlier_age);
        for entry in decode_commit_id_entries(&read_commit_id_entries(directory, file)?) {
            if entry.outcome.age > age {
                let outcome = Outcome { age, ..Outcome::default() };
                ages.push(CommitIdEntry { outcome, lsn: Lsn(entry.lsn.0.saturating_sub(1)) });
                age = entry.outcome.age;
            }
        }
    }
    let files = &mut snapshot.age_files;
    files.retain(|file| file.through_lsn >= horizon.0);
    if let Some(last) = files.pop_if(|last| !ages.is_empty() && last.entry_count < MIN_FILE_AGES) {
        ages.splice(..0, decode_commit_id_entries(&read_commit_id_entries(directory, &last)?));
    }
    ages.retain(|entry| entry.lsn >= horizon);
    if let (Some(first), Some(last)) = (ages.first(), ages.last()) {
        let (after_lsn, through_lsn) = (first.lsn.0.saturating_sub(1), last.lsn.0);
        let kind = LogCommitIdFileKind::Ages.into();
        let file = LogCommitIdFile { after_lsn, through_lsn, kind, ..Default::default() };
        let entries = Vec::from_iter(ages.into_iter().map(CommitIdEntry::encode));
        files.push(write_commit_id_file(directory, file, &entries)?);
    }
    Ok(())
}

/// Returns the greatest age at or below the retained `lsn`, if a dropped file had a greater one.
pub(crate) fn find_saved_age(
    storage: &Storage,
    snapshot: &LogSnapshot,
    lsn: Lsn,
) -> Result<Option<IdAge>> {
    let Some(file) = snapshot.age_files.iter().find(|file| file.through_lsn >= lsn.0) else {
        return Ok(None);
    };
    let entries = read_commit_id_entries(&storage.directory, file)?;
    Ok(decode_commit_id_entries(&entries)
        .find(|entry| entry.lsn >= lsn)
        .map(|entry| entry.outcome.age))
}

/// Returns the bounds of the times of the ids at or below the file boundary `through_lsn`.
pub(crate) fn collect_forgotten_times(
    storage: &Storage,
    snapshot: &LogSnapshot,
    through_lsn: u64,
) -> Result<Vec<u32>> {
    let mut times = IdAgeSet::from_bounds(&snapshot.forgotten_times);
    for file in snapshot.commit_id_files.iter().take_while(|file| file.through_lsn <= through_lsn) {
        times.extend_to_greatest(IdAge(file.earlier_age));
        for entry in decode_commit_id_entries(&read_commit_id_entries(&storage.directory, file)?) {
            times.insert_age(entry.outcome.age);
        }
        times.extend_to_greatest(IdAge(file.greatest_age));
    }
    Ok(times.list_bounds())
}
