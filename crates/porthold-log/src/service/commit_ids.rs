//! Serves commit ids: the older ones from their files, the newest from the log itself.

use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{CommitId, CommitIdBatch, CommitIdEntry, Error, Lsn, Result};
use porthold_net::{MAX_SMALL_REPLY_BYTES, MemoryCharge};
use porthold_protocol::log_codec::{Packet, PacketReader};
use porthold_protocol::wire::{LogCommitIdFile, LogInterval, LogRequest, LogSnapshot};

use super::replies::Replies;
use super::subscribe::wait_for_lsn;
use crate::commit_ids::{collect_forgotten_times, search_commit_ids};
use crate::shared::Shared;
use crate::storage::{
    EncodedEntry, Storage, describe_unfinished_import, read_commit_id_entries, scan_commit_ids,
};

/// About the ids that are in no file yet: those of half a segment of small commits.
const MAX_UNSAVED_ID_BYTES: usize = 24 << 20;

/// The files that precede a reply's last batch, and the interval and the entries of that batch.
pub(super) type ReplyPlan = (Vec<LogCommitIdFile>, LogInterval, Bytes);

/// Returns an LSN at or below which every archived id has expired.
pub(super) fn get_archive_start_lsn(storage: &Storage) -> u64 {
    let manifest = storage.manifest.get_contents();
    // A writer keeps the highest value, and an earlier release's archive is about to start lower.
    let snapshot = manifest.snapshot.as_ref().filter(|snapshot| snapshot.has_archived_since_ids);
    snapshot.map_or(0, |snapshot| {
        snapshot
            .archive_files
            .iter()
            .map(|file| file.after_lsn)
            .fold(snapshot.archived_lsn, u64::min)
    })
}

/// Answers each request with the entries of the archived ids in its payload.
pub(super) async fn serve_searches(
    shared: Arc<Shared>,
    (mut request, mut ids): Packet<LogRequest>,
    mut requests: PacketReader<LogRequest>,
    replies: Replies,
) -> Result<()> {
    loop {
        let through_lsn = Lsn(request.through_lsn);
        wait_for_lsn(&shared, through_lsn).await?;
        let batch: Vec<_> = ids.as_chunks().0.iter().copied().map(CommitId).collect();
        let is_dated = request.is_dated;
        let search = shared.run_blocking(move |shared, storage| {
            let index = if is_dated { &shared.dated_id_index } else { &shared.archive_index };
            search_commit_ids(shared, storage, index, &batch, through_lsn)
        });
        let (entries, interval) = search.await?;
        let payload = entries.into_iter().flat_map(CommitIdEntry::encode).collect();
        replies.send(interval, payload).await?;
        (request, ids) = requests.wait_for_packet().await?;
    }
}

/// Sends a heartbeat once `through_lsn` is committed, and returns the requested interval.
pub(super) async fn accept_request(
    shared: &Shared,
    after_lsn: Lsn,
    through_lsn: Lsn,
    replies: &Replies,
) -> Result<LogInterval> {
    if after_lsn > through_lsn {
        return Err(Error::Invalid(format!(
            "after_lsn={after_lsn} is above through_lsn={through_lsn}"
        )));
    }
    wait_for_lsn(shared, through_lsn).await?;
    replies.send(LogInterval::default(), Bytes::new()).await?;
    Ok(LogInterval { after_lsn: after_lsn.0, through_lsn: through_lsn.0, ..LogInterval::default() })
}

/// Sends a heartbeat, then the ids of `(after_lsn, through_lsn]`, or at least the remembered ones.
pub(super) async fn serve_commit_ids(
    shared: Arc<Shared>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    replies: Replies,
) -> Result<()> {
    let requested = accept_request(&shared, after_lsn, through_lsn, &replies).await?;
    let plan = build_plan(&shared, &replies, move |shared, storage| {
        let snapshot = storage.manifest.get_contents().snapshot.clone().unwrap_or_default();
        let plan = plan_reply(storage, &snapshot, requested, shared.options.remembered_commit_ids)?;
        let start_lsn = plan.0.first().map_or(plan.1.after_lsn, |file| file.after_lsn);
        let times = (start_lsn > after_lsn.0)
            .then(|| collect_forgotten_times(storage, &snapshot, start_lsn));
        Ok((plan, times.transpose()?.unwrap_or_default()))
    });
    let ((files, last_interval, last_entries), mut forgotten_times, _charge) = plan.await?;
    let mut add_times = |interval| LogInterval {
        forgotten_times: std::mem::take(&mut forgotten_times),
        ..interval
    };
    for file in files {
        let (interval, entries, _charge) =
            read_recent_file(&shared, &replies, file, after_lsn).await?;
        send_batches(&replies, add_times(interval), entries).await?;
    }
    send_batches(&replies, add_times(last_interval), last_entries).await
}

/// Runs `plan` off the worker threads, within the memory of the client of `replies`.
pub(super) async fn build_plan<T: Send + 'static>(
    shared: &Arc<Shared>,
    replies: &Replies,
    plan: impl FnOnce(&Shared, &Storage) -> Result<(ReplyPlan, T)> + Send + 'static,
) -> Result<(ReplyPlan, T, MemoryCharge)> {
    let shared = shared.clone();
    let build = async move {
        let ((files, interval, entries), extra) = shared.run_blocking(plan).await?;
        // A slice would keep its whole file in memory.
        Ok(((files, interval, Bytes::copy_from_slice(&entries)), extra))
    };
    let measure = |((_, _, entries), _): &(ReplyPlan, T)| entries.len();
    let ((plan, extra), mut charge) =
        replies.account.build_reply(MAX_UNSAVED_ID_BYTES, build, measure).await?;
    // Each file waits for a turn, and would wait forever for the one that its own call holds.
    charge.resize(plan.2.len())?;
    Ok((plan, extra, charge))
}

/// Returns the entries of `file` after `transform`, which runs off the worker threads, and their charge.
pub(super) async fn read_file_entries(
    shared: &Arc<Shared>,
    replies: &Replies,
    file: LogCommitIdFile,
    transform: impl FnOnce(Bytes) -> Bytes + Send + 'static,
) -> Result<(Bytes, MemoryCharge)> {
    let (shared, file_bytes) = (shared.clone(), file.entry_count as usize * CommitIdEntry::BYTES);
    let read = move |_: &Shared, storage: &Storage| {
        read_commit_id_entries(&storage.directory, &file).map(transform)
    };
    // Even a short file takes a thread, and so waits for a turn.
    let max_bytes = MAX_SMALL_REPLY_BYTES + file_bytes;
    let build = async move { shared.run_blocking(read).await };
    replies.account.build_reply(max_bytes, build, |_| file_bytes).await
}

/// Returns the part of `file` above `after_lsn`, and its charge.
pub(super) async fn read_recent_file(
    shared: &Arc<Shared>,
    replies: &Replies,
    file: LogCommitIdFile,
    after_lsn: Lsn,
) -> Result<(LogInterval, Bytes, MemoryCharge)> {
    let (entries, charge) = read_file_entries(shared, replies, file, |entries| entries).await?;
    let interval = LogInterval {
        after_lsn: file.after_lsn.max(after_lsn.0),
        through_lsn: file.through_lsn,
        earlier_age: file.earlier_age,
        ..LogInterval::default()
    };
    let entries = select_entries(entries, &interval);
    Ok((interval, entries, charge))
}

/// Returns the files that precede the last batch, and that batch. Together they have all of
/// `requested`, or `min_count` entries, or all that a `snapshot` with fewer entries has.
pub(super) fn plan_reply(
    storage: &Storage,
    snapshot: &LogSnapshot,
    requested: LogInterval,
    min_count: usize,
) -> Result<ReplyPlan> {
    let files = &snapshot.commit_id_files;
    if files.last().is_some_and(|file| file.import_lsn > file.through_lsn) {
        return Err(describe_unfinished_import());
    }
    let (older, newer) =
        files.split_at(files.partition_point(|file| file.through_lsn < requested.through_lsn));
    let (start_lsn, earlier_age, entries) = if let Some(file) = newer.first() {
        (file.after_lsn, file.earlier_age, read_commit_id_entries(&storage.directory, file)?)
    } else {
        let start_lsn = older.last().map_or(0, |file| file.through_lsn).max(requested.after_lsn);
        let mut entries = Vec::new();
        // Truncation has overtaken the manifest that was read, so a retry will find a file.
        scan_commit_ids(storage, Lsn(start_lsn), Lsn(requested.through_lsn), |entry| {
            entries.extend(entry.encode())
        })
        .map_err(|error| match error {
            Error::TooOld { .. } => Error::Unavailable(error.to_string()),
            error => error,
        })?;
        (start_lsn, older.last().map_or(0, |file| file.greatest_age), entries.into())
    };
    let last_interval = LogInterval {
        after_lsn: start_lsn.max(requested.after_lsn),
        earlier_age,
        ..requested.clone()
    };
    let entries = select_entries(entries, &last_interval);
    let mut count = entries.len() / CommitIdEntry::BYTES;
    let (mut first_lsn, mut first_file) = (start_lsn, older.len());
    let stored_count: usize = files.iter().map(|file| file.entry_count as usize).sum();
    while first_lsn > requested.after_lsn && count < min_count {
        if first_file == 0 && stored_count < min_count {
            break;
        }
        let too_old = Error::TooOld { lsn: Lsn(requested.after_lsn), horizon: Lsn(first_lsn) };
        first_file = first_file.checked_sub(1).ok_or(too_old)?;
        first_lsn = older[first_file].after_lsn;
        count += older[first_file].entry_count as usize;
    }
    Ok((older[first_file..].to_vec(), last_interval, entries))
}

fn select_entries(entries: Bytes, interval: &LogInterval) -> Bytes {
    let find_offset = |lsn| {
        let count = entries
            .as_chunks()
            .0
            .partition_point(|entry| CommitIdEntry::decode(entry).lsn.0 <= lsn);
        count * CommitIdEntry::BYTES
    };
    let end = find_offset(interval.through_lsn);
    entries.slice(find_offset(interval.after_lsn).min(end)..end)
}

pub(super) fn get_lsn(entry: &EncodedEntry) -> u64 {
    CommitIdEntry::decode(entry).lsn.0
}

/// Sends `entries`, which are every outcome of `interval`, as adjacent batches of bounded size.
pub(super) async fn send_batches(
    replies: &Replies,
    mut interval: LogInterval,
    mut entries: Bytes,
) -> Result<()> {
    const BATCH_BYTES: usize = CommitIdBatch::MAX_EXPORTED_ENTRIES * CommitIdEntry::BYTES;
    while entries.len() > BATCH_BYTES {
        let batch = entries.split_to(BATCH_BYTES);
        let through_lsn = get_lsn(batch.last_chunk().expect("the batch is not empty"));
        replies.send(LogInterval { through_lsn, ..interval.clone() }, batch).await?;
        interval.after_lsn = through_lsn;
        interval.forgotten_times.clear();
    }
    replies.send(interval, entries).await
}
