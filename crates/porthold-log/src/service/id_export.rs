//! Serves the commit ids of a backup. See `journal/design/backup-ids.md`.

use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{CommitIdBatch, IdAge, IdAgeSet, Lsn, Result};
use porthold_protocol::wire::LogInterval;

use super::commit_ids::{accept_request, get_lsn, plan_reply, read_recent_file, send_batches};
use super::replies::Replies;
use crate::commit_ids::{collect_forgotten_times, find_saved_age};
use crate::shared::Shared;
use crate::storage::read_commit_id_entries;

/// Sends a heartbeat, then every outcome in `(after_lsn, through_lsn]` that this node keeps, by
/// ascending LSN. It holds one file at a time, beside the outcomes that are in no file yet.
pub(super) async fn serve_export(
    shared: Arc<Shared>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    replies: Replies,
) -> Result<()> {
    let requested = accept_request(&shared, after_lsn, through_lsn, &replies).await?;
    let plan = shared.run_blocking(move |_, storage| {
        let snapshot = storage.manifest.pin_snapshot(None);
        let saved_age = find_saved_age(storage, &snapshot, through_lsn)?;
        Ok((plan_reply(storage, &snapshot, requested, usize::MAX)?, saved_age, snapshot))
    });
    let ((files, mut last_interval, last_entries), saved_age, snapshot) = plan.await?;
    // Every recent file may start above `through_lsn`.
    last_interval.after_lsn = last_interval.after_lsn.min(through_lsn.0);
    let stored_age = files.first().map_or(last_interval.earlier_age, |file| file.earlier_age);
    if let Some(IdAge(age)) = saved_age {
        last_interval.earlier_age = last_interval.earlier_age.min(age);
    }
    let (forgotten_lsn, earlier_age) = match files.first() {
        Some(file) => (file.after_lsn, file.earlier_age),
        None => (last_interval.after_lsn, last_interval.earlier_age),
    };
    let mut times = IdAgeSet::default();
    if forgotten_lsn > after_lsn.0 {
        let snapshot = snapshot.clone();
        let bounds = shared.run_blocking(move |_, storage| {
            collect_forgotten_times(storage, &snapshot, forgotten_lsn)
        });
        times = IdAgeSet::from_bounds(&bounds.await?);
        times.extend_to_greatest(IdAge(stored_age));
        times.remove_after(IdAge(earlier_age));
    }
    let add_times = |interval: LogInterval| {
        if interval.after_lsn > forgotten_lsn {
            return interval;
        }
        LogInterval { forgotten_times: times.list_bounds(), ..interval }
    };
    for &file in &snapshot.archive_files {
        let lsns = file.after_lsn.max(after_lsn.0) + 1..=file.through_lsn.min(forgotten_lsn);
        if lsns.is_empty() {
            continue;
        }
        let read = shared.run_blocking(move |_, storage| {
            let mut entries =
                read_commit_id_entries(&storage.directory, &file)?.as_chunks().0.to_vec();
            entries.retain(|entry| lsns.contains(&get_lsn(entry)));
            entries.sort_unstable_by_key(get_lsn);
            Ok(entries)
        });
        for chunk in read.await?.chunks(CommitIdBatch::MAX_EXPORTED_ENTRIES) {
            let lsn = get_lsn(&chunk[chunk.len() - 1]);
            let interval =
                LogInterval { after_lsn: lsn, through_lsn: lsn, earlier_age, ..Default::default() };
            replies.send(add_times(interval), Bytes::copy_from_slice(chunk.as_flattened())).await?;
        }
    }
    for file in files {
        let (interval, entries) = read_recent_file(&shared, file, after_lsn).await?;
        send_batches(&replies, add_times(interval), entries).await?;
    }
    send_batches(&replies, add_times(last_interval), last_entries).await
}
