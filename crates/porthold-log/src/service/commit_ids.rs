//! Streams commit ids: the older ones from their files, the newest from the log itself.

use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{Error, Lsn, Result};
use porthold_rpc::log_codec::{COMMIT_ID_ENTRY_BYTES, decode_commit_id_entry};
use porthold_rpc::wire::{LogCommitIdFile, LogInterval};

use super::replies::Replies;
use super::subscribe::wait_for_lsn;
use crate::shared::Shared;
use crate::storage::{Storage, collect_commit_ids, read_commit_id_file};

/// Sends a heartbeat, then the ids of `(after_lsn, through_lsn]`, or at least the remembered ones.
pub(super) async fn serve_commit_ids(
    shared: Arc<Shared>,
    after_lsn: Lsn,
    through_lsn: Lsn,
    replies: Replies,
) -> Result<()> {
    if after_lsn > through_lsn {
        return Err(Error::Invalid(format!(
            "after_lsn={after_lsn} is above through_lsn={through_lsn}"
        )));
    }
    wait_for_lsn(&shared, through_lsn).await?;
    replies.send(LogInterval::default(), Bytes::new()).await?;
    let requested = LogInterval { after_lsn: after_lsn.0, through_lsn: through_lsn.0 };
    let plan = shared.run_blocking(move |shared, storage| plan_reply(shared, storage, requested));
    let (files, last_interval, last_entries) = plan.await?;
    for file in files {
        let read =
            shared.run_blocking(move |_, storage| read_commit_id_file(&storage.directory, &file));
        let after_lsn = file.after_lsn.max(after_lsn.0);
        let interval = LogInterval { after_lsn, through_lsn: file.through_lsn };
        replies.send(interval, select_entries(read.await?, interval)).await?;
    }
    replies.send(last_interval, last_entries).await
}

/// Returns the files that precede the last batch, and that batch.
fn plan_reply(
    shared: &Shared,
    storage: &Storage,
    requested: LogInterval,
) -> Result<(Vec<LogCommitIdFile>, LogInterval, Bytes)> {
    let manifest = storage.manifest.get_contents();
    let files = manifest.snapshot.as_ref().map_or(&[][..], |snapshot| &snapshot.commit_id_files);
    let (older, newer) =
        files.split_at(files.partition_point(|file| file.through_lsn < requested.through_lsn));
    let (start_lsn, entries) = if let Some(file) = newer.first() {
        (file.after_lsn, read_commit_id_file(&storage.directory, file)?)
    } else {
        let start_lsn = older.last().map_or(0, |file| file.through_lsn).max(requested.after_lsn);
        let mut entries = Vec::new();
        // Truncation has overtaken the manifest that was read, so a retry will find a file.
        collect_commit_ids(storage, Lsn(start_lsn), Lsn(requested.through_lsn), &mut entries)
            .map_err(|error| match error {
                Error::TooOld { .. } => Error::Unavailable(error.to_string()),
                error => error,
            })?;
        (start_lsn, entries.into())
    };
    let last_interval = LogInterval { after_lsn: start_lsn.max(requested.after_lsn), ..requested };
    let entries = select_entries(entries, last_interval);
    let mut count = entries.len() / COMMIT_ID_ENTRY_BYTES;
    let (mut first_lsn, mut first_file) = (start_lsn, older.len());
    while first_lsn > requested.after_lsn && count < shared.options.remembered_commit_ids {
        let too_old = Error::TooOld { lsn: Lsn(requested.after_lsn), horizon: Lsn(first_lsn) };
        first_file = first_file.checked_sub(1).ok_or(too_old)?;
        first_lsn = older[first_file].after_lsn;
        count += older[first_file].entry_count as usize;
    }
    Ok((older[first_file..].to_vec(), last_interval, entries))
}

fn select_entries(entries: Bytes, interval: LogInterval) -> Bytes {
    let find_offset = |lsn| {
        let count = entries
            .as_chunks()
            .0
            .partition_point(|entry| decode_commit_id_entry(entry).lsn.0 <= lsn);
        count * COMMIT_ID_ENTRY_BYTES
    };
    let end = find_offset(interval.through_lsn);
    entries.slice(find_offset(interval.after_lsn).min(end)..end)
}
