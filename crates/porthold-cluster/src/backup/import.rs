//! Commits the contents of a backup or a file of raw pages.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use porthold_client::LogClient;
use porthold_config::Role;
use porthold_core::{
    IdAge, LogService, LogStatus, Lsn, PAGE_SIZE, PageId, PageRange, choose_above_lsn,
};
use porthold_net::Transport;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use tokio::time::{Instant, sleep, sleep_until};

use super::TransferProgress;
use super::format::{BACKUP_FORMAT, BackupReader, MAX_RECORD_PAGES, Manifest, is_backup};
use super::id_expiry::expire_dated_ids;
use super::listing::ShardListing;
use super::restore::{RestorePlan, create_deadline, fence_writer, has_outcomes, restore_backup};
use crate::commit_writer::{CommitPool, Operations};
use crate::error::PathContext;
use crate::retry::{POLL_INTERVAL, STALL_TIMEOUT, retry_until};
use crate::{Cluster, Error, NodeReport, ProcessState, Result};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
const PRIMARY_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps a target shorter than the interval of the log's first commit id file.
const MAX_UNUSED_LOG_LSN: Lsn = Lsn(1 << 20);
/// The lowest LSN that any commit can have: an epoch record of 17 bytes, and a commit of 37.
const MIN_COMMIT_LSN: Lsn = Lsn(54);

/// A checked file to import: a backup, or raw pages.
#[derive(Debug)]
pub struct ImportFile {
    path: PathBuf,
    file: File,
    size_bytes: u64,
    manifest: Option<Manifest>,
    commit_id_count: Option<u64>,
    id_record_count: u32,
    record_bytes: u64,
    above_lsn: Option<Lsn>,
    has_no_open_commits: bool,
}

fn refuse_file(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("cannot import {}: {cause}", path.display()))
}

impl ImportFile {
    /// Opens the backup `path`, and verifies it from end to end.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is damaged or not a backup.
    pub fn open_backup(path: &Path, mut on_progress: impl FnMut(TransferProgress)) -> Result<Self> {
        let input = Self::open_file(path)?;
        let mut magic = [0; 8];
        if input.file.read_exact_at(&mut magic, 0).is_err() || magic != BACKUP_FORMAT.magic {
            return Err(refuse_file(
                path,
                "it is not a backup from `porthold export`; --raw overwrites pages with a file of raw pages",
            ));
        }
        let describe = |error: porthold_core::Error| {
            refuse_file(path, error.to_string().trim_start_matches("ERR "))
        };
        let mut reader = BackupReader::new(BufReader::new(&input.file)).map_err(describe)?;
        let (manifest, mut id_count, mut id_record_count) = (reader.manifest, 0, 0);
        while let Some(record) = reader.read_record().map_err(describe)? {
            let index = record.outcome.digest;
            if let Some(ids) = record.decode_imported_ids() {
                if index != u64::from(id_record_count) || ids.through_lsn > manifest.lsn {
                    return Err(refuse_file(
                        path,
                        format!("the ids of record {index} are out of order"),
                    ));
                }
                (id_count, id_record_count) =
                    (id_count + ids.entries.len() as u64, id_record_count + 1);
            }
            let pages = record.pages().map(|(first, _)| PageRange { first, count: 1 });
            let page_count = manifest.page_count;
            if record
                .discards()
                .chain(pages)
                .any(|range| range.first.0.saturating_add(range.count) > page_count)
            {
                return Err(refuse_file(
                    path,
                    format!("record {index} ends past page_count={page_count}"),
                ));
            }
            on_progress(TransferProgress { done: reader.record_bytes, total: input.size_bytes });
        }
        let (commit_id_count, record_bytes) =
            (reader.has_commit_ids.then_some(id_count), reader.record_bytes);
        Ok(Self {
            manifest: Some(manifest),
            commit_id_count,
            id_record_count,
            record_bytes,
            ..input
        })
    }

    /// Opens `path` as raw pages.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is a backup, or its pages are not whole.
    pub fn open_raw_pages(path: &Path) -> Result<Self> {
        let input = Self::open_file(path)?;
        let size_bytes = input.size_bytes;
        if is_backup(&input.file) {
            return Err(refuse_file(path, "it is a backup; import it without --raw"));
        } else if size_bytes == 0 || size_bytes % PAGE_BYTES != 0 {
            return Err(refuse_file(
                path,
                format!("its size of {size_bytes} bytes is not a positive multiple of {PAGE_SIZE}"),
            ));
        }
        Ok(input)
    }

    fn open_file(path: &Path) -> Result<Self> {
        let metadata = path.metadata().map_err(|error| refuse_file(path, error))?;
        if !metadata.is_file() {
            return Err(refuse_file(path, "it is not a regular file"));
        }
        let file = File::open(path).map_err(|error| refuse_file(path, error))?;
        Ok(Self {
            path: path.to_owned(),
            file,
            size_bytes: metadata.len(),
            manifest: None,
            commit_id_count: None,
            id_record_count: 0,
            record_bytes: 0,
            above_lsn: None,
            has_no_open_commits: false,
        })
    }

    /// Makes a backup's history continue above `above_lsn`, instead of after a large random gap.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for raw pages, and if `above_lsn` is below the backup's LSN or above
    /// [`MAX_ABOVE_LSN`](porthold_core::MAX_ABOVE_LSN).
    pub fn with_above_lsn(self, above_lsn: Lsn) -> Result<Self> {
        let manifest = self.manifest.ok_or_else(|| {
            Error::Invalid(format!("above={above_lsn} does not apply to raw pages"))
        })?;
        Ok(Self { above_lsn: Some(choose_above_lsn(manifest.lsn, Some(above_lsn), 0)?), ..self })
    }

    /// States that no client will resend an undated commit id that it sent to the backup's source.
    #[must_use]
    pub fn with_no_open_commits(self) -> Self {
        Self { has_no_open_commits: true, ..self }
    }

    /// Checks that no commit in the file can run a second time after the import.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] for a backup without commit ids, unless [`Self::with_no_open_commits`]
    /// was called.
    pub fn check_open_commits(&self) -> Result<()> {
        if self.manifest.is_some() && self.commit_id_count.is_none() && !self.has_no_open_commits {
            return Err(refuse_file(
                &self.path,
                "this version 1 backup has no commit ids, so a resend of an undated id would run \
                 again; once no client will resend one, pass --no-open-commits",
            ));
        }
        Ok(())
    }

    /// Returns the number of commit ids, or `None` for raw pages and for a backup of version 1.
    pub fn count_commit_ids(&self) -> Option<u64> {
        self.commit_id_count
    }

    fn read_backup(&self) -> Result<BackupReader<BufReader<&File>>> {
        (&self.file).rewind().describe("read", &self.path)?;
        Ok(BackupReader::new(BufReader::new(&self.file))?)
    }

    /// Returns the manifest of a backup, or `None` for raw pages.
    pub fn manifest(&self) -> Option<Manifest> {
        self.manifest
    }

    /// Returns the number of pages that the file spans.
    pub fn count_pages(&self) -> u64 {
        self.manifest.map_or(self.size_bytes / PAGE_BYTES, |manifest| manifest.page_count)
    }

    /// Returns the first page at or after `page` that is not wholly in a hole of a sparse file.
    fn skip_hole(&self, page: u64) -> u64 {
        match seek(&self.file, SeekFrom::Data(page * PAGE_BYTES)) {
            Err(Errno::NXIO) => self.count_pages(),
            offset => offset.map_or(page, |offset| (offset / PAGE_BYTES).min(self.count_pages())),
        }
    }
}

impl Cluster {
    /// Imports `input`. Raw pages replace the pages from `first_page`, in many commits. A backup
    /// requires an unused database of another identity, which serves nothing until it is whole, and
    /// then continues above the backup's LSNs, with its commit ids.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`], with nothing changed, if `input` does not suit the database. After any
    /// other error, part of it may be written.
    pub async fn import(
        &self,
        input: &ImportFile,
        first_page: u64,
        mut on_progress: impl FnMut(TransferProgress),
    ) -> Result<()> {
        let (span, page_count) = (input.count_pages(), self.config.page_count);
        if first_page.saturating_add(span) > page_count {
            return Err(Error::Invalid(format!(
                "{span} pages from page {first_page} end past page_count={page_count}"
            )));
        } else if input.manifest.is_some() && first_page != 0 {
            return Err(Error::Invalid(format!(
                "first_page={first_page} does not apply to a backup"
            )));
        }
        input.check_open_commits()?;
        self.require_running().await?;
        // A backup goes straight to the log. An application that embeds the primary opens it later.
        let primary =
            if input.manifest.is_none() || self.config.list_nodes(Role::Primary).count() > 0 {
                Some(self.wait_for_primary(Instant::now() + PRIMARY_TIMEOUT).await?)
            } else {
                self.find_primary().await.ok()
            };
        match input.manifest {
            Some(manifest) => {
                let above_lsn = choose_above_lsn(manifest.lsn, input.above_lsn, rand::random())?;
                let (mut log, mut status) = self.prepare_restore(&manifest).await?;
                let forgotten_age = match input.commit_id_count {
                    Some(_) => IdAge::UNDATED,
                    None => expire_dated_ids(self).await?,
                };
                let ImportFile { id_record_count, record_bytes, .. } = *input;
                let log_retention = self.config.settings.log_retention;
                let plan = RestorePlan {
                    above_lsn,
                    id_record_count,
                    record_bytes,
                    forgotten_age,
                    log_retention,
                };
                let report_progress =
                    |done| on_progress(TransferProgress { done, total: record_bytes });
                let reader = input.read_backup()?;
                let writer = loop {
                    match fence_writer(&log, &status).await? {
                        Some(writer) => break writer,
                        None => (log, status) = self.prepare_restore(&manifest).await?,
                    }
                };
                let fence_lsn = writer.start_lsn();
                let end_lsn = restore_backup(&log, writer, reader, plan, report_progress).await?;
                let staleness_deadline = Instant::now() + self.config.settings.max_staleness;
                if let Some(primary) = primary {
                    self.restore_primary(&primary.name).await?;
                }
                if fence_lsn < MIN_COMMIT_LSN {
                    self.wait_for_computes(end_lsn, staleness_deadline).await;
                } else {
                    // A compute that has not replayed the import would answer a token of the backup's
                    // source with an unwritten page. Embedded computes cannot be queried.
                    sleep_until(staleness_deadline).await;
                }
                Ok(())
            }
            None => {
                self.refuse_sqlite("an import of raw pages").await?;
                let transport = Transport::new(self.credentials.clone());
                let (_, lsn) = self.resolve_lsn(&transport, None).await?;
                commit_raw_pages(input, first_page, CommitPool::new(self, lsn), on_progress).await
            }
        }
    }

    /// Promotes `name`, which the import has fenced, unless a candidate takes over first.
    async fn restore_primary(&self, name: &str) -> Result<()> {
        let promotion = retry_until(Instant::now() + STALL_TIMEOUT, || self.promote(name)).await;
        if let Err(error) = promotion
            && self.wait_for_primary(Instant::now() + PRIMARY_TIMEOUT).await.is_err()
        {
            return Err(Error::Failed(format!(
                "the backup is imported, but needs `porthold promote`: {error}"
            )));
        }
        Ok(())
    }

    /// Waits until every compute of the cluster file has replayed the import through `end_lsn` or is
    /// stopped, or until `staleness_deadline`, after which the others refuse `MIN` reads.
    async fn wait_for_computes(&self, end_lsn: Lsn, staleness_deadline: Instant) {
        let computes = self.list_computes();
        let is_current_or_stopped = |report: &NodeReport| {
            report.state == ProcessState::Stopped || report.lsn.is_some_and(|lsn| lsn >= end_lsn)
        };
        while Instant::now() < staleness_deadline {
            if self.query_nodes(&computes).await.iter().all(is_current_or_stopped) {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Checks that this database is new, and returns a client of its log and the status that was checked.
    async fn prepare_restore(&self, manifest: &Manifest) -> Result<(LogClient, LogStatus)> {
        let refuse = |text: String| {
            Err(Error::Invalid(format!(
                "cannot restore into database {}: {text}",
                self.config.database
            )))
        };
        if manifest.database == self.config.database {
            return refuse(
                "it is the backup's source, and a restored database has a new identity; name a new directory with --dir".into(),
            );
        } else if manifest.fill_seed != self.config.fill_seed {
            return refuse(format!(
                "it has fill_seed={:?}, expected {:?}",
                self.config.fill_seed, manifest.fill_seed
            ));
        }
        let transport = Transport::new(self.credentials.clone());
        let (log, _) = self.resolve_lsn(&transport, None).await?;
        let status = log.read_status(create_deadline()).await?;
        status.check_import_finished()?;
        let lsn = status.end_lsn;
        for shard in 0..self.config.shard_count {
            let mut listing = ShardListing::new(self, &transport, &log, shard, lsn)?;
            let written_page = listing.list_pages(0).await?.0.first().copied();
            if let Some(page) =
                written_page.or(listing.list_discards().await?.first().map(|range| range.start))
            {
                return refuse(format!(
                    "its page {page} was already changed; restore into a new database"
                ));
            }
        }
        if lsn > MAX_UNUSED_LOG_LSN
            || !log.get_lineage().gaps().as_slice().is_empty()
            || has_outcomes(&log, lsn).await?
        {
            return refuse(format!(
                "its log was already used, through lsn={lsn}; restore into a new database"
            ));
        }
        Ok((log, status))
    }
}

async fn commit_raw_pages(
    input: &ImportFile,
    first_page: u64,
    mut pool: CommitPool,
    mut on_progress: impl FnMut(TransferProgress),
) -> Result<()> {
    let (mut index, mut buffer) = (0, Vec::new());
    while index < input.count_pages() {
        let mut operations = Operations::default();
        let hole_count = input.skip_hole(index) - index;
        if hole_count > 0 {
            operations
                .push_discard(PageRange { first: PageId(first_page + index), count: hole_count });
            index += hole_count;
        }
        buffer.resize(
            PAGE_SIZE * (input.count_pages() - index).min(MAX_RECORD_PAGES as u64) as usize,
            0,
        );
        input.file.read_exact_at(&mut buffer, index * PAGE_BYTES).describe("read", &input.path)?;
        let is_zero = |image: &[u8; PAGE_SIZE]| *image == [0; PAGE_SIZE];
        for images in buffer.as_chunks().0.chunk_by(|left, right| is_zero(left) && is_zero(right)) {
            let (first, count) = (PageId(first_page + index), images.len() as u64);
            if is_zero(&images[0]) {
                operations.push_discard(PageRange { first, count });
            } else {
                operations.push_write(first, 0, &images[0]);
            }
            index += count;
        }
        pool.submit(operations).await?;
        on_progress(TransferProgress { done: index * PAGE_BYTES, total: input.size_bytes });
    }
    pool.flush().await
}
