//! Appends a backup to a new log, above the backup's LSNs. See `journal/design/backup-ids.md`.
//!
//! The first record sets the horizon to the LSN of the last. Until that exists, every read fails and
//! no primary starts. The epoch before it, which fences the primary, has the same effect.

use std::io::Read;
use std::pin::pin;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, TryStreamExt};
use porthold_client::LogClient;
use porthold_core::{
    CommitIdBatch, Epoch, IdAge, LogBatch, LogService, LogStatus, LogWriter, Lsn, MAX_ABOVE_LSN,
    Retention, WriterIdentity, encode_epoch_after_gap, encode_imported_ids, encode_retention,
};
use porthold_protocol::wire::LogGap;
use tokio::time::{Instant, timeout};

use super::format::BackupReader;
use crate::retry::{STALL_TIMEOUT, compute_capacity_timeout, retry_until};
use crate::{Error, Result};

const MAX_APPENDS_IN_FLIGHT: usize = 16;
/// The log nodes move each batch of ids into files after they have acknowledged it.
const RECORDING_TIMEOUT_PER_BATCH: Duration = Duration::from_secs(1);

/// What a restore needs beside the backup's records.
pub(super) struct RestorePlan {
    /// The LSN above which the history continues.
    pub(super) above_lsn: Lsn,
    /// The number of records of commit ids, which come first.
    pub(super) id_record_count: u32,
    /// The length of all records.
    pub(super) record_bytes: u64,
    /// For a backup without commit ids: an age that none of them exceeds.
    pub(super) forgotten_age: IdAge,
    /// The target's setting.
    pub(super) log_retention: Duration,
}

struct ImportWriter {
    writer: Box<dyn LogWriter>,
    end_lsn: Lsn,
    appends: FuturesOrdered<BoxFuture<'static, porthold_core::Result<()>>>,
    log_retention: Duration,
}

impl ImportWriter {
    fn new(writer: Box<dyn LogWriter>, log_retention: Duration) -> Self {
        Self { end_lsn: writer.start_lsn(), writer, appends: FuturesOrdered::new(), log_retention }
    }

    /// Opens the next epoch, after a gap.
    async fn skip_lsns(
        &mut self,
        log: &LogClient,
        Lsn(restored_lsn): Lsn,
        Lsn(through_lsn): Lsn,
        changes_all_pages: bool,
    ) -> Result<()> {
        self.wait_for_appends(0).await?;
        let (epoch, identity) = (self.writer.epoch(), create_identity());
        // Without it, the log raises `restored_lsn` to its own end.
        let confirmed_lsn = (restored_lsn < self.end_lsn.0).then_some(restored_lsn);
        let gap = LogGap {
            restored_lsn,
            through_lsn,
            changes_all_pages,
            confirmed_lsn,
            ..LogGap::default()
        };
        let open = log.open_writer_after_gap(epoch, identity, gap, create_deadline());
        *self = Self::new(open.await?, self.log_retention);
        Ok(())
    }

    /// Queues `record` once the log has capacity for it.
    async fn append_record(&mut self, record: Vec<u8>) -> Result<()> {
        self.wait_for_appends(MAX_APPENDS_IN_FLIGHT - 1).await?;
        let (writer, capacity_timeout) =
            (&self.writer, compute_capacity_timeout(self.log_retention));
        let check_capacity = || async {
            if writer.is_overloaded() {
                return Err(Error::Unavailable(format!(
                    "the log has had no room for records for {capacity_timeout:?}"
                )));
            }
            Ok(())
        };
        retry_until(Instant::now() + capacity_timeout, check_capacity).await?;
        let batch = LogBatch { start_lsn: self.end_lsn, bytes: record.into() };
        self.end_lsn = batch.end_lsn();
        self.appends.push_back(writer.append(batch));
        Ok(())
    }

    async fn wait_for_appends(&mut self, max_pending_count: usize) -> Result<()> {
        while self.appends.len() > max_pending_count {
            timeout(STALL_TIMEOUT, self.appends.try_next()).await.map_err(|_| {
                Error::Unavailable(format!("the log acknowledged no append in {STALL_TIMEOUT:?}"))
            })??;
        }
        Ok(())
    }
}

fn create_identity() -> WriterIdentity {
    WriterIdentity { name: "import".into(), address: None }
}

pub(super) fn create_deadline() -> Instant {
    Instant::now() + STALL_TIMEOUT
}

fn build_record(encode: impl FnOnce(&mut Vec<u8>) -> usize) -> Vec<u8> {
    let mut record = Vec::new();
    encode(&mut record);
    record
}

/// Returns whether any commit or conflict is at or below `lsn`.
pub(super) async fn has_outcomes(log: &LogClient, lsn: Lsn) -> Result<bool> {
    let mut batches = pin!(log.export_commit_ids(lsn, STALL_TIMEOUT));
    while let Some(batch) = batches.try_next().await? {
        if !batch.entries.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Opens an import's first epoch, or returns `None` if the log has changed since `status`.
pub(super) async fn fence_writer(
    log: &LogClient,
    status: &LogStatus,
) -> Result<Option<Box<dyn LogWriter>>> {
    let identity = WriterIdentity { name: WriterIdentity::IMPORT_START_NAME.into(), address: None };
    match log.open_writer_at(status.epoch, identity, status.end_lsn, create_deadline()).await {
        Err(porthold_core::Error::Fenced { .. }) => Ok(None),
        writer => Ok(Some(writer?)),
    }
}

/// Appends the records of `reader` to the `writer` of [`fence_writer`]. Returns the LSN of the last
/// once a primary can start. `on_progress` gets the length of the records that were sent.
pub(super) async fn restore_backup(
    log: &LogClient,
    writer: Box<dyn LogWriter>,
    mut reader: BackupReader<impl Read>,
    plan: RestorePlan,
    mut on_progress: impl FnMut(u64),
) -> Result<Lsn> {
    let RestorePlan { above_lsn, id_record_count, record_bytes, forgotten_age, log_retention } =
        plan;
    let mut writer = ImportWriter::new(writer, log_retention);
    let build_horizon = |horizon| {
        build_record(|output| encode_retention(output, &Retention { horizon, pins: Vec::new() }))
    };
    let backup_lsn = reader.manifest.lsn;
    // It also keeps the records of pages from counting as outcomes.
    let build_last_ids = |through_lsn| {
        let (after_lsn, entries) = (backup_lsn, Vec::new());
        let batch =
            CommitIdBatch { after_lsn, through_lsn, entries, forgotten_age, ..Default::default() };
        build_record(|output| encode_imported_ids(output, 0, &batch))
    };
    let epoch_bytes = encode_epoch_after_gap(&mut Vec::new(), Epoch(0), 1) as u64;
    let horizon_record_lsn = writer.end_lsn.0 + build_horizon(Lsn(0)).len() as u64;
    let max_gap_start_lsn = (reader.gaps.iter())
        .fold(horizon_record_lsn, |lsn, gap| lsn.max(gap.through_lsn.0) + epoch_bytes);
    // An import's gap has a `restored_lsn` above its start. If the backup is the shorter log, one gap
    // covers the lost LSNs, and the import's gap follows with a single LSN.
    let lost_lsn = (backup_lsn.0 <= max_gap_start_lsn)
        .then(|| Lsn(above_lsn.0.min(MAX_ABOVE_LSN.0 - epoch_bytes - 1).max(max_gap_start_lsn)));
    let restored_lsn = lost_lsn.map_or(backup_lsn, |Lsn(lsn)| Lsn(lsn + epoch_bytes + 1));
    let above_lsn = above_lsn.max(restored_lsn);
    let added_bytes = build_last_ids(Lsn(0)).len();
    let end_lsn = Lsn(above_lsn.0 + epoch_bytes + record_bytes + added_bytes as u64);

    writer.append_record(build_horizon(end_lsn)).await?;
    for gap in &reader.gaps {
        writer.skip_lsns(log, gap.restored_lsn, gap.through_lsn, false).await?;
    }
    if let Some(lost_lsn) = lost_lsn {
        writer.skip_lsns(log, backup_lsn, lost_lsn, false).await?;
    }
    // An omitted page would have `page_lsn` 0, so that `CHECKLSN page 0` would pass.
    writer.skip_lsns(log, restored_lsn, above_lsn, !reader.has_all_changed_pages).await?;
    for index in 0_u64.. {
        if index == u64::from(id_record_count) {
            writer.append_record(build_last_ids(end_lsn)).await?;
        }
        if reader.read_record()?.is_none() {
            break;
        }
        writer.append_record(reader.take_record()).await?;
        on_progress(reader.record_bytes);
    }
    writer.wait_for_appends(0).await?;
    if writer.end_lsn != end_lsn {
        return Err(Error::Failed(format!(
            "the backup changed during the import, which ends at lsn={}, expected {end_lsn}",
            writer.end_lsn
        )));
    }
    let deadline = create_deadline() + RECORDING_TIMEOUT_PER_BATCH * id_record_count;
    log.read_commit_ids(backup_lsn, end_lsn, deadline).try_next().await?;
    Ok(end_lsn)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG_RETENTION: Duration = Duration::from_secs(120);

    /// The writer of a log that is full until the instant.
    struct FullLogWriter(Instant);

    impl LogWriter for FullLogWriter {
        fn epoch(&self) -> Epoch {
            Epoch(1)
        }

        fn start_lsn(&self) -> Lsn {
            Lsn(0)
        }

        fn append(&self, _: LogBatch) -> BoxFuture<'static, porthold_core::Result<()>> {
            Box::pin(async { Ok(()) })
        }

        fn is_overloaded(&self) -> bool {
            Instant::now() < self.0
        }
    }

    #[tokio::test(start_paused = true)]
    async fn append_waits_for_a_full_log_beyond_log_retention() {
        for (full_seconds, expected_end_lsn) in [(125, Lsn(8)), (185, Lsn(0))] {
            let log_writer = FullLogWriter(Instant::now() + Duration::from_secs(full_seconds));
            let mut writer = ImportWriter::new(Box::new(log_writer), LOG_RETENTION);
            let result = writer.append_record(vec![0; 8]).await;
            assert_eq!(writer.end_lsn, expected_end_lsn, "{result:?}");
        }
    }
}
