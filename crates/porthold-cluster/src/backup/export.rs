//! Writes the database, as of one LSN, to a backup file.

use std::convert::Infallible;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use futures::{StreamExt, stream};
use porthold_core::{
    LogService, Lsn, PAGE_SIZE, PageId, PageRange, PageRequest, PageService, Patch, Priority,
    fill_initial_page,
};
use porthold_rpc::{LogClient, PageClient, Transport};
use tokio::time::{Instant, sleep};

use super::TransferProgress;
use super::format::{BackupWriter, MAX_RECORD_PAGES, Manifest, compute_difference};
use super::listing::{SHARD_TIMEOUT, ShardListing};
use crate::error::PathContext;
use crate::files::sync_parent;
use crate::resp::{Connection, Reply};
use crate::retry::retry_until;
use crate::{Cluster, Error, Result};

const CLIENT_NAME: &str = "export";
const LOG_TIMEOUT: Duration = Duration::from_secs(10);
/// An export that is killed holds the horizon for this long.
const PIN_TTL_MS: &str = "60000";
const PIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_FETCHES_IN_FLIGHT: usize = 512;

/// What an export wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportSummary {
    /// The LSN of the backup.
    pub lsn: Lsn,
    /// The number of pages that differ from unwritten ones.
    pub page_count: u64,
}

impl Cluster {
    /// Writes a backup at `lsn`, by default the log's end, to the new file `path`.
    ///
    /// It reads the page service at the lowest priority and leaves every cache alone. If a node is
    /// the primary, the LSN is pinned meanwhile. The file appears only once it is whole and durable.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `path` exists or `lsn` is outside the retained log.
    pub async fn export(
        &self,
        path: &Path,
        lsn: Option<Lsn>,
        on_progress: impl FnMut(TransferProgress),
    ) -> Result<ExportSummary> {
        if path.exists() {
            return Err(Error::Invalid(format!("{} exists", path.display())));
        }
        let transport = Transport::new(self.credentials.clone());
        let lsn = self.resolve_lsn(&transport, lsn).await?;
        let file =
            tempfile::NamedTempFile::new_in(path.with_file_name(".")).describe("create", path)?;
        let pin = match self.find_primary().await {
            Ok(_) => {
                Some(self.call_primary(&["SNAPSHOT.PIN", &lsn.to_string(), PIN_TTL_MS]).await?)
            }
            // The horizon moves only while there is a writer. If it passes, the export fails.
            Err(_) => None,
        };
        let result = tokio::select! {
            result = self.write_backup(BufWriter::new(file.as_file()), path, &transport, lsn, on_progress) => result,
            never = self.renew_pin(pin.as_deref()) => match never {},
        };
        if let Some(pin) = pin {
            // A pin that cannot be removed expires.
            let _ = self.call_primary(&["SNAPSHOT.UNPIN", &pin]).await;
        }
        let page_count = result?;
        file.as_file().sync_all().describe("write", path)?;
        file.persist_noclobber(path).describe("create", path)?;
        sync_parent(path)?;
        Ok(ExportSummary { lsn, page_count })
    }

    /// Returns `lsn` if it is retained, or the log's end if it is `None`.
    pub(super) async fn resolve_lsn(&self, transport: &Transport, lsn: Option<Lsn>) -> Result<Lsn> {
        self.require_supervisor().await?;
        let log = LogClient::new(self.config(), transport.clone(), CLIENT_NAME)?;
        let status = log.read_status(Instant::now() + LOG_TIMEOUT).await?;
        let (lsn, horizon, end_lsn) =
            (lsn.unwrap_or(status.end_lsn), status.retention.horizon, status.end_lsn);
        if !(horizon..=end_lsn).contains(&lsn) {
            return Err(Error::Invalid(format!(
                "lsn={lsn} is outside the retained range {horizon}..={end_lsn}"
            )));
        }
        Ok(lsn)
    }

    /// Sends one command to the primary, and returns its reply if that is an integer, or else "".
    async fn call_primary(&self, arguments: &[&str]) -> Result<String> {
        let mut connection =
            Connection::open(&self.find_primary().await?.address, &self.credentials).await?;
        match connection.call(arguments).await? {
            Reply::Integer(number) => Ok(number.to_string()),
            reply @ Reply::Error(_) => Err(reply.into_error()),
            _ => Ok(String::new()),
        }
    }

    async fn renew_pin(&self, pin: Option<&str>) -> Infallible {
        loop {
            sleep(PIN_RENEWAL_INTERVAL).await;
            if let Some(pin) = pin {
                // A failure, as during a failover, is retried. A lost pin shows up as `TOOOLD`.
                let _ = self.call_primary(&["SNAPSHOT.RENEW", pin, PIN_TTL_MS]).await;
            }
        }
    }

    /// Returns the number of pages written.
    async fn write_backup(
        &self,
        output: impl Write,
        path: &Path,
        transport: &Transport,
        lsn: Lsn,
        mut on_progress: impl FnMut(TransferProgress),
    ) -> Result<u64> {
        let config = &self.config;
        let (database, page_count, fill_seed) =
            (config.database, config.page_count, config.fill_seed);
        let manifest = Manifest { database, lsn, page_count, fill_seed };
        let mut writer = BackupWriter::new(output, &manifest).describe("write", path)?;
        // Without a fill seed, a discarded page equals an unwritten one.
        let discards = match fill_seed {
            Some(_) => ShardListing::new(self, transport, 0, lsn)?.list_discards().await?,
            None => Vec::new(),
        };
        for ranges in discards.chunks(MAX_RECORD_PAGES) {
            writer.write_record(ranges, &[]).describe("write", path)?;
        }
        let client = PageClient::new(self.config(), transport.clone(), CLIENT_NAME)?;
        let mut written_count = 0;
        for shard in 0..config.shard_count {
            let mut listing = ShardListing::new(self, transport, shard, lsn)?;
            let mut pages = listing.list_pages(0).await?;
            while let Some(&last_page) = pages.last() {
                let mut records = stream::iter(pages)
                    .map(|page| read_difference(&client, &manifest, &discards, PageId(page)))
                    .buffered(MAX_FETCHES_IN_FLIGHT)
                    .chunks(MAX_RECORD_PAGES);
                while let Some(record) = records.next().await {
                    let mut record = record.into_iter().collect::<Result<Vec<_>>>()?;
                    let done = u64::from(shard) * page_count + record[record.len() - 1].0.0;
                    record.retain(|(_, patch)| *patch != Patch::default());
                    if !record.is_empty() {
                        writer.write_record(&[], &record).describe("write", path)?;
                    }
                    written_count += record.len() as u64;
                    on_progress(TransferProgress {
                        done,
                        total: u64::from(config.shard_count) * page_count,
                    });
                }
                pages = listing.list_pages(last_page + 1).await?;
            }
        }
        writer.finish().describe("write", path)?;
        Ok(written_count)
    }
}

/// Returns how `page` differs from its contents in a restored database that has only `discards`.
async fn read_difference(
    client: &PageClient,
    manifest: &Manifest,
    discards: &[PageRange],
    page: PageId,
) -> Result<(PageId, Patch)> {
    let (lsn, deadline) = (manifest.lsn, Instant::now() + SHARD_TIMEOUT);
    let request = PageRequest {
        page,
        request_lsn: lsn,
        not_modified_since: lsn,
        priority: Priority::Prefetch,
        deadline,
    };
    let image = retry_until(deadline, || async { Ok(client.get_page(request).await?) }).await?;
    let preceding = &discards[..discards.partition_point(|range| range.first <= page)];
    let is_discarded = preceding.last().is_some_and(|range| range.contains(page));
    let mut base = [0; PAGE_SIZE];
    fill_initial_page(manifest.fill_seed.filter(|_| !is_discarded), page, &mut base);
    Ok((page, compute_difference(&base, &image.bytes)))
}
