//! Serves the commit ids of a backup. See `journal/design/backup-ids.md`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{CommitIdBatch, CommitIdEntry, IdAge, IdAgeSet, Lsn, Result};
use porthold_protocol::wire::LogInterval;

use super::commit_ids::{
    accept_request, build_plan, get_lsn, plan_reply, read_file_entries, read_recent_file,
    send_batches,
};
use super::replies::Replies;
use crate::commit_ids::{collect_forgotten_times, find_saved_age};
use crate::shared::Shared;

/// Sends a heartbeat, then every outcome in `(after_lsn, through_lsn]` that this node keeps, by
/// ascending LSN. It holds one file at a time, beside the outcomes that are in no file yet.
pub(super) async fn serve_export(
    shared: Arc<Shared>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    replies: Replies,
) -> Result<()> {
    let requested = accept_request(&shared, after_lsn, through_lsn, &replies).await?;
    let plan = build_plan(&shared, &replies, move |_, storage| {
        let snapshot = storage.manifest.pin_snapshot(None);
        let saved_age = find_saved_age(storage, &snapshot, through_lsn)?;
        Ok((plan_reply(storage, &snapshot, requested, usize::MAX)?, (saved_age, snapshot)))
    });
    let ((files, mut last_interval, last_entries), (saved_age, snapshot), _charge) = plan.await?;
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
        let bounds = shared
            .run_bulk(move |_, storage| collect_forgotten_times(storage, &snapshot, forgotten_lsn));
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
        let select = move |entries| sort_entries(entries, &lsns);
        let (entries, _charge) = read_file_entries(&shared, &replies, file, select).await?;
        for chunk in entries.chunks(CommitIdBatch::MAX_EXPORTED_ENTRIES * CommitIdEntry::BYTES) {
            let lsn = get_lsn(chunk.last_chunk().expect("a chunk has whole entries"));
            let interval =
                LogInterval { after_lsn: lsn, through_lsn: lsn, earlier_age, ..Default::default() };
            replies.send(add_times(interval), entries.slice_ref(chunk)).await?;
        }
    }
    for file in files {
        let (interval, entries, _charge) =
            read_recent_file(&shared, &replies, file, after_lsn).await?;
        send_batches(&replies, add_times(interval), entries).await?;
    }
    send_batches(&replies, add_times(last_interval), last_entries).await
}

/// Returns the `entries` within `lsns` by ascending LSN, in the same buffer.
fn sort_entries(entries: Bytes, lsns: &RangeInclusive<u64>) -> Bytes {
    let mut bytes = Vec::from(entries);
    let entries = bytes.as_chunks_mut().0;
    entries.sort_unstable_by_key(get_lsn);
    let start = entries.partition_point(|entry| get_lsn(entry) < *lsns.start());
    let end = entries.partition_point(|entry| get_lsn(entry) <= *lsns.end());
    Bytes::from(bytes).slice(start * CommitIdEntry::BYTES..end * CommitIdEntry::BYTES)
}
