//! Background work that keeps the disk level: saving commit ids, truncation, and the space check.

use std::sync::atomic::Ordering;

use porthold_config::Role;
use porthold_core::{Lsn, Result};
use porthold_rpc::wire::{LogCommitIdFile, LogManifest};

use crate::shared::Shared;
use crate::storage::{
    Position, Storage, collect_commit_ids, read_commit_id_file, write_commit_id_file,
};

/// A file with fewer ids is rewritten with the next interval's, which bounds the number of files.
const MIN_FILE_ENTRIES: u64 = 32 << 10;
/// [`save_progress`] runs once in this many steps.
const STEPS_PER_MANIFEST_SYNC: u64 = 8;

#[derive(Default)]
pub(crate) struct Maintenance {
    step_count: u64,
}

fn get_commit_id_end(manifest: &LogManifest) -> u64 {
    let files = manifest.snapshot.iter().flat_map(|snapshot| &snapshot.commit_id_files);
    files.last().map_or(0, |file| file.through_lsn)
}

impl Maintenance {
    pub fn run_step(&mut self, shared: &Shared, storage: &Storage) -> Result<()> {
        self.step_count += 1;
        let free_bytes = storage.directory.measure_free_bytes()?;
        shared
            .is_disk_low
            .store(free_bytes < shared.options.min_free_disk_bytes, Ordering::Relaxed);
        let commit_lsn = storage.table.read().find_recent_commit_lsn().unwrap_or_default();
        let Lsn(expired_lsn) = shared.retention_clocks.lock().committed.advance(commit_lsn);
        shared.expired_commit_lsn.store(expired_lsn, Ordering::Relaxed);
        let previous = storage.manifest.get_contents();
        let retained_lsn = find_truncation_lsn(shared, storage);
        truncate_log(shared, storage, retained_lsn.0.min(get_commit_id_end(&previous)))?;
        save_commit_ids(shared, storage)?;
        if self.step_count.is_multiple_of(STEPS_PER_MANIFEST_SYNC) {
            save_progress(shared, storage)?;
        }
        if *storage.manifest.get_contents() != *previous {
            storage.manifest.remove_obsolete_files()?;
        }
        Ok(())
    }
}

/// Returns the LSN that every page node has held durably for `log_retention`. A node that has not
/// reported blocks truncation.
fn find_truncation_lsn(shared: &Shared, storage: &Storage) -> Lsn {
    let reports = shared.durable_reports.lock().clone();
    let nodes = shared.cluster.list_nodes(Role::Page);
    // `None` is less than every report.
    let Some(lowest) = nodes.map(|node| reports.get(&node.name).copied()).min().flatten() else {
        return Lsn(0);
    };
    let lowest = lowest.min(Lsn(storage.table.read().get_committed().end_lsn));
    // A copy that is rebuilding reports less than it once did.
    shared.retention_clocks.lock().applied.advance(lowest).min(lowest)
}

/// Records how much of the log is durable here, and how much is committed. Both outlive a power
/// loss, so that the next start can tell if either was lost. It also saves the retention clocks.
/// Call it only after recovery.
pub(crate) fn save_progress(shared: &Shared, storage: &Storage) -> Result<()> {
    let synced = storage.table.read().get_synced().0;
    let observed_lsn = shared.observations.replicated_lsn.load(Ordering::SeqCst);
    let samples = Some(shared.retention_clocks.lock().encode());
    let saved = storage.manifest.get_contents();
    if synced > saved.synced_position
        || observed_lsn > saved.observed_lsn
        || samples != saved.retention_samples
    {
        storage.manifest.update(|manifest| {
            manifest.synced_position = manifest.synced_position.max(synced);
            (manifest.observed_lsn, manifest.retention_samples) = (observed_lsn, samples);
            Ok(())
        })?;
    }
    Ok(())
}

fn truncate_log(shared: &Shared, storage: &Storage, lsn: u64) -> Result<()> {
    let applied_index = shared.applied_index.load(Ordering::Relaxed);
    let Some((checkpoint, start)) = storage.table.read().plan_truncation(lsn, applied_index) else {
        return Ok(());
    };
    storage.manifest.update(|manifest| {
        let current = &mut manifest.snapshot.get_or_insert_default().checkpoint;
        // A snapshot from the leader may have overtaken the plan.
        if checkpoint.index > current.as_ref().map_or(0, |current| current.index) {
            *current = Some(checkpoint.clone());
            manifest.start_position = start.0;
        }
        Ok(())
    })?;
    let start = start.min(Position(storage.manifest.get_contents().start_position));
    let closed_files = storage.table.write().truncate(checkpoint, start);
    drop(closed_files);
    Ok(())
}

/// Moves the ids of the committed records into files, half a segment of log at a time.
fn save_commit_ids(shared: &Shared, storage: &Storage) -> Result<()> {
    let interval_bytes = u64::from(shared.options.segment_bytes / 2);
    let committed_lsn = storage.table.read().get_committed().end_lsn;
    loop {
        let manifest = storage.manifest.get_contents();
        let start_lsn = get_commit_id_end(&manifest);
        if committed_lsn < start_lsn + interval_bytes || shared.stop.is_cancelled() {
            return Ok(());
        }
        let through_lsn = {
            let table = storage.table.read();
            let index = table.find_committed_index(Lsn(start_lsn + interval_bytes - 1))?;
            table.get_end_lsn(index.expect("the byte is committed"))
        };
        let last_file =
            manifest.snapshot.as_ref().and_then(|snapshot| snapshot.commit_id_files.last());
        let (after_lsn, mut entries) = match last_file
            .filter(|file| file.entry_count < MIN_FILE_ENTRIES)
        {
            Some(file) => (file.after_lsn, read_commit_id_file(&storage.directory, file)?.into()),
            None => (start_lsn, Vec::new()),
        };
        collect_commit_ids(storage, Lsn(start_lsn), Lsn(through_lsn), &mut entries)?;
        storage.manifest.update(|current| {
            // A snapshot from the leader may have replaced the files.
            if current.snapshot == manifest.snapshot {
                let file =
                    write_commit_id_file(&storage.directory, after_lsn, through_lsn, &entries)?;
                let files = &mut current.snapshot.get_or_insert_default().commit_id_files;
                files.retain(|older| older.through_lsn <= after_lsn);
                files.push(file);
                drop_oldest_files(files, shared.options.remembered_commit_ids as u64);
            }
            Ok(())
        })?;
    }
}

/// Keeps a quarter more than `remembered_count`, for a reader whose `through_lsn` is not the end.
fn drop_oldest_files(files: &mut Vec<LogCommitIdFile>, remembered_count: u64) {
    let mut count: u64 = files.iter().map(|file| file.entry_count).sum();
    while files.len() > 1 && count - files[0].entry_count >= remembered_count + remembered_count / 4
    {
        count -= files.remove(0).entry_count;
    }
}
