//! Writes the database, as of one LSN, to a backup file.

use std::fs::File;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use porthold_client::LogClient;
use porthold_core::{LogService, Lsn, PageId, PageRange};
use porthold_net::Transport;
use rustix::fs::{Advice, fadvise};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::TransferProgress;
use super::difference::DifferenceReader;
use super::format::{BackupWriter, MAX_RECORD_PAGES, Manifest};
use super::listing::ShardListing;
use super::pin::run_pinned;
use crate::error::PathContext;
use crate::files::sync_parent;
use crate::parameters::check_running_parameters;
use crate::retry::STALL_TIMEOUT;
use crate::{Cluster, Error, Result};

const CLIENT_NAME: &str = "export";
const LOG_TIMEOUT: Duration = Duration::from_secs(10);
/// Each is a task with up to [`MAX_RECORD_PAGES`] fetches.
const MAX_RECORDS_IN_FLIGHT: usize = 8;
/// At most 32 MiB.
const WRITEBACK_INTERVAL_RECORDS: usize = 32;

/// What an export wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportSummary {
    /// The LSN of the backup.
    pub lsn: Lsn,
    /// The number of written pages.
    pub page_count: u64,
    /// The number of commit ids, each with its outcome.
    pub commit_id_count: u64,
}

impl Cluster {
    /// Writes a backup at `lsn`, by default the log's end, to the new file `path`.
    ///
    /// It reads the page service at the lowest priority and leaves every cache alone. The LSN is
    /// pinned once a primary accepts that. The file appears only once it is whole and durable.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `path` exists or has no directory, or if `lsn` is not retained.
    pub async fn export(
        &self,
        path: &Path,
        lsn: Option<Lsn>,
        on_progress: impl FnMut(TransferProgress),
    ) -> Result<ExportSummary> {
        if path.exists() {
            return Err(Error::Invalid(format!("{} exists", path.display())));
        } else if !path.with_file_name(".").is_dir() {
            return Err(Error::Invalid(format!(
                "the directory of {} does not exist",
                path.display()
            )));
        }
        let transport = Transport::new(self.credentials.clone());
        let (log, lsn) = self.resolve_lsn(&transport, lsn).await?;
        let file =
            tempfile::NamedTempFile::new_in(path.with_file_name(".")).describe("create", path)?;
        let write = self.write_backup(file.as_file(), path, &transport, &log, lsn, on_progress);
        let summary = run_pinned(self, &log, lsn, write).await?;
        file.as_file().sync_all().describe("write", path)?;
        file.persist_noclobber(path).describe("create", path)?;
        sync_parent(path)?;
        Ok(summary)
    }

    /// Returns a client of the log, and `lsn` if it is retained or the log's end if it is `None`.
    pub(super) async fn resolve_lsn(
        &self,
        transport: &Transport,
        lsn: Option<Lsn>,
    ) -> Result<(LogClient, Lsn)> {
        self.require_running().await?;
        let log = LogClient::new(self.config(), transport.clone(), CLIENT_NAME)?;
        let status = log.read_status(Instant::now() + LOG_TIMEOUT).await.map_err(|error| match error {
            porthold_core::Error::Timeout { waiting_on, .. } => Error::Unavailable(format!(
                "the log service did not answer in {LOG_TIMEOUT:?} (waiting_on={waiting_on}); `porthold status` shows its nodes"
            )),
            error => error.into(),
        })?;
        let (lsn, horizon, end_lsn) =
            (lsn.unwrap_or(status.end_lsn), status.retention.horizon, status.end_lsn);
        status.check_import_finished()?;
        check_running_parameters(&self.config, &self.credentials, LOG_TIMEOUT).await?;
        if !(horizon..=end_lsn).contains(&lsn) {
            return Err(Error::Invalid(format!(
                "lsn={lsn} is outside the retained range {horizon}..={end_lsn}"
            )));
        } else if log.get_lineage().gaps().check_readable(lsn).is_err() {
            return Err(Error::Invalid(format!("lsn={lsn} was skipped by a restore")));
        }
        log.fetch_epoch_id(lsn, Instant::now() + LOG_TIMEOUT).await?;
        Ok((log, lsn))
    }

    async fn write_backup(
        &self,
        file: &File,
        path: &Path,
        transport: &Transport,
        log: &LogClient,
        lsn: Lsn,
        mut on_progress: impl FnMut(TransferProgress),
    ) -> Result<ExportSummary> {
        let config = &self.config;
        let (database, page_count, fill_seed) =
            (config.database, config.page_count, config.fill_seed);
        let manifest = Manifest { database, lsn, page_count, fill_seed };
        let mut writer =
            BackupWriter::new(file, &manifest, log.get_lineage().gaps()).describe("write", path)?;
        // No pin keeps the commit ids, so they are read first.
        let mut batches = pin!(log.export_commit_ids(lsn, STALL_TIMEOUT));
        let mut commit_id_count = 0;
        while let Some(batch) = batches.try_next().await? {
            writer.write_commit_ids(&batch).describe("write", path)?;
            commit_id_count += batch.entries.len() as u64;
        }
        // Even without a fill seed, `CHECKLSN` tells a discarded page from an unwritten one.
        let discards = ShardListing::new(self, transport, log, 0, lsn)?.list_discards().await?;
        let ranges =
            Vec::from_iter(discards.iter().map(|range| PageRange {
                first: PageId(range.start),
                count: range.end - range.start,
            }));
        for ranges in ranges.chunks(MAX_RECORD_PAGES) {
            writer.write_record(ranges, &[]).describe("write", path)?;
        }
        let client = log.connect_pages()?;
        let reader = Arc::new(DifferenceReader { client, manifest, discards });
        let spawn_read = |pages: &[u64]| {
            let (reader, pages) = (reader.clone(), pages.to_vec());
            AbortOnDropHandle::new(tokio::spawn(
                async move { reader.read_differences(&pages).await },
            ))
        };
        let mut written_count = 0;
        for shard in 0..config.shard_count {
            let mut listing = ShardListing::new(self, transport, log, shard, lsn)?;
            let (mut first_page, mut listed_count) = (0, 0);
            while let (pages, remaining_count) = listing.list_pages(first_page).await?
                && let Some(&last_page) = pages.last()
            {
                let shard_total = listed_count + pages.len() as u64 + remaining_count;
                let mut records = stream::iter(pages.chunks(MAX_RECORD_PAGES))
                    .map(spawn_read)
                    .buffered(MAX_RECORDS_IN_FLIGHT)
                    .enumerate();
                while let Some((index, record)) = records.next().await {
                    let record = record.expect("a read task does not panic")?;
                    if !record.is_empty() {
                        writer.write_record(&[], &record).describe("write", path)?;
                    }
                    if index % WRITEBACK_INTERVAL_RECORDS == 0 {
                        // Starts the write-back, so that the final fsync is short, and keeps the
                        // backup from filling the kernel's page cache.
                        let _ = fadvise(file, 0, None, Advice::DontNeed);
                    }
                    written_count += record.len() as u64;
                    // Hashing gives every shard about the same number of pages.
                    let read_count = pages.len().min((index + 1) * MAX_RECORD_PAGES) as u64;
                    on_progress(TransferProgress {
                        done: u64::from(shard) * shard_total + listed_count + read_count,
                        total: u64::from(config.shard_count) * shard_total,
                    });
                }
                (first_page, listed_count) = (last_page + 1, listed_count + pages.len() as u64);
            }
        }
        writer.finish().describe("write", path)?;
        Ok(ExportSummary { lsn, page_count: written_count, commit_id_count })
    }
}
