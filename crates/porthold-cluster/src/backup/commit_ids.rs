//! Continues a new log above a backup's LSNs, with its commit ids. See `journal/backup-ids.md`.

use std::io::Read;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
use porthold_client::LogClient;
use porthold_core::{
    CommitIdBatch, CommitView, Epoch, IdAge, LogBatch, LogService, LogWriter, Lsn, Retention,
    WriterIdentity, encode_imported_ids, encode_retention,
};
use tokio::time::{Instant, sleep, timeout};

use super::format::BackupReader;
use crate::retry::STALL_TIMEOUT;
use crate::{Error, Result};

const WRITER_NAME: &str = "import";
/// The log nodes move each batch into files after they have acknowledged it.
const RECORDING_TIMEOUT_PER_BATCH: Duration = Duration::from_secs(1);

struct ImportWriter {
    writer: Box<dyn LogWriter>,
    end_lsn: Lsn,
}

impl ImportWriter {
    async fn open(
        log: &LogClient,
        epoch: Epoch,
        restored_lsn: Lsn,
        above_lsn: Lsn,
    ) -> Result<Self> {
        let identity = WriterIdentity { name: WRITER_NAME.into(), address: None };
        let deadline = Instant::now() + STALL_TIMEOUT;
        let writer =
            log.open_writer_above(epoch, identity, restored_lsn, above_lsn, deadline).await?;
        Ok(Self { end_lsn: writer.start_lsn(), writer })
    }

    async fn append_record(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> usize) -> Result<()> {
        let (start_lsn, mut bytes) = (self.end_lsn, Vec::new());
        self.end_lsn.0 += encode(&mut bytes) as u64;
        let append = self.writer.append(LogBatch { start_lsn, bytes: bytes.into() });
        Ok(timeout(STALL_TIMEOUT, append).await.map_err(|_| {
            Error::Unavailable(format!("the log acknowledged no append in {STALL_TIMEOUT:?}"))
        })??)
    }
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

/// Fences the writer of `epoch`, skips the LSNs up to `above_lsn`, and appends the commit ids, at
/// which `reader` must be. Returns the log's end once a primary can load them.
pub(super) async fn restore_commit_ids(
    log: &LogClient,
    mut epoch: Epoch,
    mut reader: BackupReader<impl Read>,
    above_lsn: Lsn,
) -> Result<Lsn> {
    let backup_lsn = reader.manifest.lsn;
    for gap in &reader.gaps {
        let earlier = ImportWriter::open(log, epoch, gap.restored_lsn, gap.through_lsn).await?;
        epoch = earlier.writer.epoch();
    }
    let mut writer = ImportWriter::open(log, epoch, backup_lsn, above_lsn).await?;
    if has_outcomes(log, writer.end_lsn).await? {
        return Err(Error::Failed(
            "a client committed during the import; restore into a new database".into(),
        ));
    }
    // The few LSNs outside the gaps are the source's too, and must not show unwritten pages.
    let retention = Retention { horizon: writer.end_lsn, pins: Vec::new() };
    writer.append_record(|output| encode_retention(output, &retention)).await?;
    let mut recording_timeout = STALL_TIMEOUT;
    while let Some(batch) = reader.read_record()?.and_then(CommitView::decode_imported_ids) {
        writer.append_record(|output| encode_imported_ids(output, 0, &batch)).await?;
        recording_timeout += RECORDING_TIMEOUT_PER_BATCH;
    }

    // A batch that reaches its own record ends the import. No primary can start before that.
    let forgotten_age = if reader.has_commit_ids { IdAge::UNDATED } else { expire_ids().await? };
    let mut last = CommitIdBatch { after_lsn: backup_lsn, forgotten_age, ..Default::default() };
    let end_lsn = Lsn(writer.end_lsn.0 + encode_imported_ids(&mut Vec::new(), 0, &last) as u64);
    last.through_lsn = end_lsn;
    writer.append_record(|output| encode_imported_ids(output, 0, &last)).await?;
    log.read_commit_ids(backup_lsn, end_lsn, Instant::now() + recording_timeout).try_next().await?;
    Ok(end_lsn)
}

/// Returns the age of the ids that are dated now, once a new id would have a greater one.
async fn expire_ids() -> Result<IdAge> {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    sleep(Duration::from_secs(1)).await;
    IdAge::from_unix_seconds(seconds).ok_or_else(|| {
        Error::Failed(format!("this machine's clock is out of range: unix_seconds={seconds}"))
    })
}
