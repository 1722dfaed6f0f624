//! Background work that keeps the disk level: saving commit ids, truncation, and the space check.

use std::sync::atomic::Ordering;
use std::time::Duration;

use porthold_core::{Lsn, Result};
use porthold_server::run_in_time_slices;

use crate::commit_ids::Recorder;
use crate::shared::Shared;
use crate::storage::{Position, Storage};

/// A page copy that has not reported for this long counts as down.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);
/// [`save_progress`] runs once in this many steps.
const STEPS_PER_MANIFEST_SYNC: u64 = 8;
/// A node whose disk is low takes this many more segments. That covers the appends in flight when
/// commits are refused, and the records of elections and epochs after that.
const RESERVED_SEGMENT_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct Maintenance {
    step_count: u64,
    recorder: Recorder,
    space: SpaceMonitor,
}

impl Maintenance {
    pub fn run_step(&mut self, shared: &Shared, storage: &Storage) -> Result<()> {
        self.step_count += 1;
        self.space.check_space(shared, storage)?;
        let evicted = storage.table.write().evict_large_payload(shared.options.tail_bytes);
        drop(evicted);
        let commit_lsn = storage.table.read().find_recent_commit_lsn().unwrap_or_default();
        shared.retention_clocks.lock().held.advance(commit_lsn);
        let Lsn(expired_lsn) = shared.retention_clocks.lock().committed.advance(commit_lsn);
        shared.expired_commit_lsn.store(expired_lsn, Ordering::Relaxed);
        let previous = storage.manifest.get_contents();
        let retained_lsn = find_truncation_lsn(shared, storage);
        truncate_log(storage, retained_lsn.0, find_truncation_index(shared))?;
        run_in_time_slices(|| self.recorder.record_outcomes(shared, storage))?;
        if self.step_count.is_multiple_of(STEPS_PER_MANIFEST_SYNC) {
            save_progress(shared, storage)?;
        }
        if *storage.manifest.get_contents() != *previous {
            storage.manifest.remove_obsolete_files()?;
        }
        Ok(())
    }
}

/// Limits the growth of the log on a low disk.
#[derive(Default)]
pub(crate) struct SpaceMonitor {
    /// While the disk is low, the most segments and bytes that the log may have.
    limits: Option<(usize, u64)>,
}

impl SpaceMonitor {
    /// Updates `is_disk_low` and `is_disk_full`.
    pub fn check_space(&mut self, shared: &Shared, storage: &Storage) -> Result<()> {
        let free_bytes = storage.directory.measure_free_bytes()?;
        let log_bytes = storage.table.read().estimate_disk_bytes(shared.options.segment_bytes);
        // Each segment stays open, so the open-file limit bounds the log as the disk's size does.
        let segment_count = storage.table.read().count_planned_segments();
        let max_segments = shared.transport.descriptor_budget().data_files;
        let is_low =
            free_bytes < shared.options.min_free_disk_bytes || segment_count >= max_segments;
        // Each process gets new limits. As a share of what is left, they never use up the disk.
        let limits = (segment_count + RESERVED_SEGMENT_COUNT, log_bytes + free_bytes / 3);
        self.limits = is_low.then(|| self.limits.unwrap_or(limits));
        let is_full =
            self.limits.is_some_and(|(count, bytes)| segment_count > count || log_bytes > bytes);
        for (flag, is_set, effect) in [
            (&shared.is_disk_low, is_low, "commits need every other log node"),
            (&shared.is_disk_full, is_full, "this node takes no more entries"),
        ] {
            if !flag.swap(is_set, Ordering::Relaxed) && is_set {
                tracing::warn!(
                    free_bytes,
                    segment_count,
                    max_segments,
                    "the disk or the open-file limit has no room for more log, so {effect}"
                );
            }
        }
        Ok(())
    }
}

/// The durable LSN of a page copy, if it has reported one, and whether the copy is up.
type CopyReport = (Option<Lsn>, bool);

/// Returns the LSN that two of a shard's `copies` hold, or its only one, and so does each that is
/// up. A copy that rebuilds would otherwise never reach the start of the log.
fn find_shard_lsn(mut copies: Vec<CopyReport>) -> Option<Lsn> {
    // `None` is less than every report.
    copies.sort_unstable_by(|left, right| right.cmp(left));
    let counted = copies.into_iter().enumerate().filter(|(rank, (_, is_up))| *rank < 2 || *is_up);
    counted.map(|(_, (lsn, _))| lsn).min().flatten()
}

/// Returns the LSN that every shard has held durably for `log_retention`. A copy of another history
/// holds nothing.
fn find_truncation_lsn(shared: &Shared, storage: &Storage) -> Lsn {
    let mut reports = shared.durable_reports.lock().clone();
    let (lineage, end_lsn) = shared.get_committed_lineage();
    for (name, position) in shared.list_reports() {
        // A report without an epoch id names no history.
        if position.epoch_id.0 != 0 && position.lsn.0 <= end_lsn && lineage.contradicts(position) {
            reports.insert(name, Lsn(0));
        }
    }
    let shard_lsns = (0..shared.cluster.shard_count).map(|shard| {
        let copies = shared.page_copies.list_copies(shard).into_iter().map(|name| {
            let is_up = shared.observations.measure_silence(&name) < COPY_TIMEOUT;
            (reports.get(&name).copied(), is_up)
        });
        find_shard_lsn(copies.collect())
    });
    let Some(lowest) = shard_lsns.min().flatten() else {
        return Lsn(0);
    };
    let lowest = lowest.min(Lsn(storage.table.read().get_committed().end_lsn));
    // A copy that is rebuilding reports less than it once did.
    shared.retention_clocks.lock().applied.advance(lowest).min(lowest)
}

/// Returns the last entry that neither Raft nor a recovering node needs. A low disk ignores the latter.
fn find_truncation_index(shared: &Shared) -> u64 {
    let applied_index = shared.applied_index.load(Ordering::Relaxed);
    let is_disk_low = shared.is_disk_low.load(Ordering::Relaxed);
    let held_index = shared.copy_holds.find_held_index().filter(|_| !is_disk_low);
    held_index.map_or(applied_index, |index| index.min(applied_index))
}

/// Records how much of the log is durable here, and how much is committed. Both outlive a power
/// loss, so that the next start can tell if either was lost. It also saves the retention clocks
/// and the last restore. Call it only after recovery.
pub(crate) fn save_progress(shared: &Shared, storage: &Storage) -> Result<()> {
    let (synced, committed_lsn) = {
        let table = storage.table.read();
        let lsn = table.find_synced_commit_lsn();
        // Until an installed checkpoint is durable, the disk has the entries that it replaces.
        (table.get_synced().0, if lsn > table.get_checkpoint().end_lsn { lsn } else { 0 })
    };
    let observed_lsn = shared.observations.replicated_lsn.load(Ordering::SeqCst);
    let samples = Some(shared.retention_clocks.lock().encode());
    let saved = storage.manifest.get_contents();
    let restore = shared.get_restore();
    if synced > saved.synced_position
        || restore != saved.restore
        || committed_lsn > saved.committed_lsn
        || observed_lsn > saved.observed_lsn
        || samples != saved.retention_samples
    {
        storage.manifest.update(|manifest| {
            manifest.synced_position = manifest.synced_position.max(synced);
            manifest.committed_lsn = manifest.committed_lsn.max(committed_lsn);
            (manifest.observed_lsn, manifest.retention_samples) = (observed_lsn, samples);
            manifest.restore = restore;
            Ok(())
        })?;
    }
    Ok(())
}

/// Truncates through `lsn` and `applied_index`, but keeps the records whose ids are not yet in files.
pub(crate) fn truncate_log(storage: &Storage, lsn: u64, applied_index: u64) -> Result<()> {
    let manifest = storage.manifest.get_contents();
    let lsn = lsn.min(manifest.snapshot.as_ref().map_or(0, |snapshot| snapshot.archived_lsn));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_copy_only_if_it_is_down_and_two_others_are_ahead() {
        let [low, middle, high] = [1, 2, 3].map(|lsn| Some(Lsn(lsn)));
        for (copies, expected) in [
            (vec![(low, false)], low),
            (vec![(low, false), (high, true)], low),
            (vec![(None, false), (high, true)], None),
            (vec![(low, false), (middle, true), (high, true)], middle),
            (vec![(None, false), (middle, true), (high, true)], middle),
            (vec![(low, true), (middle, true), (high, true)], low),
            (vec![(low, false), (middle, false), (high, true)], middle),
        ] {
            assert_eq!(find_shard_lsn(copies.clone()), expected, "copies={copies:?}");
        }
    }
}
