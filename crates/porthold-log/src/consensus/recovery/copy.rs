//! Makes a recovering node's log and commit id files those of the most up-to-date node.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use porthold_core::{Error, Lsn, Result};
use porthold_net::Channel;
use porthold_protocol::log_codec::{PacketReader, encode_database};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::log_summary::TermEnd;
use porthold_protocol::wire::{
    LogDiskCondition, LogEntries, LogEntriesRequest, LogRestore, LogSnapshot, LogSummary,
};

use super::decision::get_last_entry;
use super::marks::{compare_restores, has_joined_restore};
use super::{FRAGMENT_TIMEOUT, call, summarize_log};
use crate::commit_ids::{remove_outcomes_after, remove_outcomes_in_gaps};
use crate::consensus::messages::decode_entries;
use crate::consensus::snapshot::fetch_snapshot;
use crate::maintenance::{SpaceMonitor, truncate_log};
use crate::restore::has_unfinished_import;
use crate::shared::Shared;
use crate::storage::{DiskWriter, Position, Storage, WriteRequest, list_files};

/// Bounds the fetched messages that wait for the disk.
const MAX_QUEUED_WRITES: u64 = 64;

/// Returns the index and term of the last entry that both logs retain.
fn find_last_common_entry(own: &LogSummary, source: &LogSummary) -> Option<(u64, u64)> {
    source.term_ends.iter().rev().find_map(|&TermEnd { term, last_index }| {
        // One leader wrote all the entries of a term, so both logs start it at the same index.
        let own_index = own.term_ends.binary_search_by_key(&term, |end| end.term).ok()?;
        let index = own.term_ends[own_index].last_index.min(last_index);
        (index >= own.checkpoint_index.max(source.checkpoint_index)).then_some((index, term))
    })
}

/// Removes the segments that a snapshot has replaced, or that the source has truncated. This log must
/// match the source's through `checkpoint_index`, which is the source's.
async fn free_truncated_segments(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
    checkpoint_index: u64,
) -> Result<()> {
    let number = disk.submit(WriteRequest::default());
    disk.wait_until_durable(number).await?;
    let free_segments = shared.run_blocking(move |_, storage| {
        storage.table.write().commit_through(checkpoint_index);
        truncate_log(storage, u64::MAX, checkpoint_index)?;
        let start = Position(storage.manifest.get_contents().start_position);
        storage.directory.remove_segments_before(start, || true)?;
        storage.manifest.remove_obsolete_files()
    });
    free_segments.await
}

pub(super) fn ends_inside_import(storage: &Storage) -> bool {
    let manifest = storage.manifest.get_contents();
    has_unfinished_import(&manifest, &storage.table.read())
}

/// Cuts the id files at the log's end while the mark of an intact disk is pending. A snapshot's files
/// are ahead of its checkpoint, and the restore may continue without the disk that has the rest.
/// It cannot continue from inside an import, whose files the recorder could not complete after a cut.
pub(super) async fn remove_outcomes_past_marked_log(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
) -> Result<()> {
    let condition = shared.get_storage()?.manifest.get_contents().condition();
    if condition != LogDiskCondition::Intact || !shared.has_pending_mark() {
        return Ok(());
    }
    let number = disk.submit(WriteRequest::default());
    disk.wait_until_durable(number).await?;
    if ends_inside_import(shared.get_storage()?) {
        return Ok(());
    }
    let update = shared.run_blocking(|_, storage| {
        let end_lsn = {
            let table = storage.table.read();
            Lsn(table.get_end_lsn(table.get_last_index()))
        };
        storage.manifest.update(|manifest| {
            let Some(snapshot) = &mut manifest.snapshot else { return Ok(()) };
            remove_outcomes_after(&storage.directory, snapshot, end_lsn)
        })
    });
    update.await
}

/// Removes the outcomes inside the gaps of marked restores. A restore by 0.3.0 could leave those of
/// commits that it had lost.
pub(super) async fn remove_lost_outcomes(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
) -> Result<()> {
    let gaps = summarize_log(shared)?.marked_gaps;
    if gaps.is_empty() {
        return Ok(());
    }
    let number = disk.submit(WriteRequest::default());
    disk.wait_until_durable(number).await?;
    let update = shared.run_blocking(move |_, storage| {
        storage.manifest.update(|manifest| {
            let Some(snapshot) = &mut manifest.snapshot else { return Ok(()) };
            remove_outcomes_in_gaps(&storage.directory, snapshot, &gaps)
        })
    });
    update.await
}

/// Replaces what this disk has recorded about the entries after `index`, which may be of another
/// history. The node behind `stub` has the same entries through `index`, and `restore` in its summary.
async fn forget_entries_after(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
    index: u64,
    stub: &mut LogPeerClient<Channel>,
    restore: Option<LogRestore>,
) -> Result<()> {
    let number = disk.submit(WriteRequest::default());
    disk.wait_until_durable(number).await?;
    let manifest = shared.get_storage()?.manifest.get_contents();
    let end_lsn = shared.get_storage()?.table.read().get_end_lsn(index);
    let is_intact = manifest.condition() == LogDiskCondition::Intact;
    // An intact disk keeps its entries if the copy fails, so its files must fit both histories. But a
    // file that is cut inside an import would keep its `import_lsn`.
    let needs_source = (manifest.snapshot.iter().flat_map(list_files))
        .any(|file| !is_intact || file.import_lsn > end_lsn);
    let source = if needs_source { Some(fetch_snapshot(shared, stub).await?) } else { None };
    let update = shared.run_blocking(move |_, storage| {
        storage.manifest.update(|manifest| {
            manifest.committed_lsn = manifest.committed_lsn.min(end_lsn);
            manifest.restore = restore;
            let Some(own) = &mut manifest.snapshot else { return Ok(()) };
            let Some(source) = source.as_deref() else {
                return remove_outcomes_after(&storage.directory, own, Lsn(end_lsn));
            };
            let last_file = source.commit_id_files.last();
            let saved_lsn = last_file.map_or(0, |file| file.through_lsn.max(file.import_lsn));
            // The files must reach this disk's checkpoint, since it has no earlier records.
            if own.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.end_lsn > saved_lsn) {
                return remove_outcomes_after(&storage.directory, own, Lsn(end_lsn));
            }
            *own = LogSnapshot { checkpoint: own.checkpoint.take(), ..source.clone() };
            Ok(())
        })
    });
    update.await
}

/// Makes this node's log a copy of the one that `source` describes.
pub(super) async fn copy_log(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
    space: &mut SpaceMonitor,
    mut stub: LogPeerClient<Channel>,
    source: &LogSummary,
) -> Result<()> {
    let (database, storage) = (shared.cluster.database, shared.get_storage()?);
    let own = summarize_log(shared)?;
    let common = find_last_common_entry(&own, source);
    if common.map_or(source.checkpoint_index, |(index, _)| index) < own.commit_index {
        return Err(Error::Unavailable(format!(
            "the most up-to-date log lacks committed entry {}: more than one disk is old",
            own.commit_index
        )));
    }
    let (mut previous_index, previous_term) = match common {
        Some(common @ (index, _)) => {
            // Damage can hide the gap of any history, so the mark of a damaged disk proves nothing.
            let has_restore = |gap| match own.condition() {
                LogDiskCondition::Intact => has_joined_restore(&own, gap),
                _ => own.marked_gaps.contains(gap),
            };
            let hides_restore = own.condition() != LogDiskCondition::Intact
                && compare_restores(&own, source) != Some(true);
            if hides_restore || !source.marked_gaps.iter().all(has_restore) {
                forget_entries_after(shared, disk, index, &mut stub, source.restore.clone())
                    .await?;
            }
            common
        }
        None => {
            let snapshot = fetch_snapshot(shared, &mut stub).await?;
            let checkpoint = snapshot.checkpoint.clone().unwrap_or_default();
            let (index, term) = (checkpoint.index, checkpoint.term);
            if !(source.checkpoint_index..=get_last_entry(source).1).contains(&index) {
                return Err(Error::Unavailable("the source's checkpoint has moved".into()));
            }
            let start = storage.table.write().install_checkpoint(checkpoint);
            let (snapshot, restore) = (Some((snapshot, start)), source.restore.clone());
            disk.submit(WriteRequest { snapshot, restore, ..WriteRequest::default() });
            (index, term)
        }
    };
    let (last_term, through_index) = get_last_entry(source);
    space.check_space(shared, storage)?;
    if shared.is_disk_low.load(Ordering::Relaxed) {
        free_truncated_segments(shared, disk, source.checkpoint_index).await?;
    }
    let mut check_space = |is_complete: bool| {
        space.check_space(shared, storage)?;
        if !is_complete && shared.is_disk_full.load(Ordering::Relaxed) {
            return Err(Error::Unavailable("the disk has no room for the rest of the log".into()));
        }
        Ok(())
    };
    check_space(previous_index >= through_index)?;
    let request = LogEntriesRequest {
        database: encode_database(database),
        incarnation: shared.cluster.get_incarnation().0,
        previous_index,
        previous_term,
        through_index,
    };
    let mut reader =
        PacketReader::<LogEntries>::new(database, call(stub.fetch_entries(request)).await?);
    while previous_index < through_index {
        let (header, payload) = reader.read_packet(FRAGMENT_TIMEOUT).await?;
        let entries = decode_entries(&header, payload)?;
        if header.previous_index != previous_index
            || entries.iter().any(|entry| entry.term > last_term)
        {
            return Err(Error::Unavailable("the source's log has changed".into()));
        }
        previous_index += entries.len() as u64;
        let number = {
            let (mut table, segment_bytes) = (storage.table.write(), shared.options.segment_bytes);
            let frames =
                entries.into_iter().map(|entry| table.append(entry, segment_bytes)).collect();
            disk.submit(WriteRequest { frames, ..WriteRequest::default() })
        };
        disk.wait_until_durable(number.saturating_sub(MAX_QUEUED_WRITES)).await?;
        check_space(previous_index >= through_index)?;
    }
    let mut table = storage.table.write();
    if table.find_term(through_index) != Some(last_term) {
        return Err(Error::Unavailable("the source's log has changed".into()));
    }
    // Knowing the commit index lets this node tell the leader to skip what it has just copied.
    table.commit_through(source.commit_index);
    Ok(())
}
