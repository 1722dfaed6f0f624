//! The final read-back, which shows that acknowledged commits are still stored.
//!
//! It clears the writer's cache and reads one page of every commit, whose counter includes that
//! commit, and all pages of a sample of the commits.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use porthold_client::resp::Connection;
use porthold_cluster::Cluster;
use porthold_config::ClusterConfig;
use porthold_protocol::resp::Reply;
use rustc_hash::FxHashSet;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::check::Checker;
use crate::history::{CommitOutcome, CommitRecord, SliceRecord, read_history};
use crate::layout::{CommitKind, mix_bits};
use crate::protocol::{Position, decode_read, encode_read};

const CONNECTION_COUNT: usize = 16;
const PAGES_PER_READ: usize = 64;
const READ_TIMEOUT_MS: u64 = 5_000;
/// Covers the page service's ingest of a released backlog.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds the time from the first answer, for a page service with a low capacity.
const TIME_BUDGET: Duration = Duration::from_secs(60);
/// One commit in this many has all its pages read. Filler is only sampled.
const SAMPLE_PERIOD: u64 = 1024;
const WHOLE_PAGE_PERIOD: u64 = 16;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ReadBack {
    pub selected_pages: usize,
    pub checked_pages: usize,
    /// Why it stopped early.
    pub error: Option<String>,
}

/// Returns the pages to read for the commits in `paths`, in a random order.
pub fn select_pages(paths: &[PathBuf], config: &ClusterConfig) -> Result<Vec<u64>> {
    let selected = Mutex::new(FxHashSet::default());
    read_history(paths, config.database, |mut records: Vec<CommitRecord>| {
        records.retain(|record| matches!(record.outcome, CommitOutcome::Committed { .. }));
        let mut selected = selected.lock();
        for record in records {
            if mix_bits(record.number.0).is_multiple_of(SAMPLE_PERIOD) {
                selected.extend(record.pages);
            } else if record.number.get_kind() != CommitKind::Filler
                && !record.pages.iter().rev().any(|page| selected.contains(page))
            {
                selected.extend(record.pages.last());
            }
        }
    })?;
    let mut pages = Vec::from_iter(selected.into_inner());
    pages.sort_unstable_by_key(|&page| mix_bits(page));
    Ok(pages)
}

pub async fn read_back_pages(cluster: &Cluster, checker: &Checker, pages: &[u64]) -> ReadBack {
    let reader = Reader {
        cluster,
        checker,
        batches: Mutex::new(pages.chunks(PAGES_PER_READ)),
        progress: Mutex::new(Progress {
            checked_count: 0,
            first_time: None,
            last_time: Instant::now(),
        }),
    };
    let result = async {
        while let Err(error) = reader.clear_cache().await {
            reader.wait_for_retry(error).await?;
        }
        futures::future::try_join_all((0..CONNECTION_COUNT).map(|_| reader.read_batches())).await
    };
    let error = result.await.err().map(|error| format!("{error:#}"));
    let checked_pages = reader.progress.lock().checked_count;
    ReadBack { selected_pages: pages.len(), checked_pages, error }
}

struct Progress {
    checked_count: usize,
    first_time: Option<Instant>,
    last_time: Instant,
}

struct Reader<'a> {
    cluster: &'a Cluster,
    checker: &'a Checker,
    batches: Mutex<std::slice::Chunks<'a, u64>>,
    progress: Mutex<Progress>,
}

impl Reader<'_> {
    async fn connect_to_writer(&self) -> Result<Connection> {
        let writer = self.cluster.find_primary().await?;
        Ok(Connection::open(&writer.address, self.cluster.credentials()).await?)
    }

    async fn clear_cache(&self) -> Result<()> {
        match self.connect_to_writer().await?.call(&["CACHE.CLEAR"]).await? {
            Reply::Error(message) => bail!("CACHE.CLEAR: {message}"),
            _ => Ok(()),
        }
    }

    async fn read_batches(&self) -> Result<()> {
        let mut connection = None;
        while self.progress.lock().first_time.is_none_or(|time| time.elapsed() < TIME_BUDGET) {
            let Some(pages) = self.batches.lock().next() else { break };
            while let Err(error) = self.read_batch(&mut connection, pages).await {
                self.wait_for_retry(error).await?;
            }
        }
        Ok(())
    }

    /// Leaves `slot` empty after a connection error.
    async fn read_batch(&self, slot: &mut Option<Connection>, pages: &[u64]) -> Result<()> {
        let mut connection = match slot.take() {
            Some(connection) => connection,
            None => self.connect_to_writer().await?,
        };
        let mut slices: Vec<_> = (pages.iter())
            .map(|&page| SliceRecord::new(page, mix_bits(page).is_multiple_of(WHOLE_PAGE_PERIOD)))
            .collect();
        let mut command = Vec::new();
        encode_read(&mut command, Position::Latest(0), READ_TIMEOUT_MS, &slices);
        connection.send(&command).await?;
        let result = match connection.receive().await? {
            reply @ Reply::Error(_) => Err(reply.into_error().into()),
            reply => decode_read(reply, &mut slices).context("a reply does not match its slices"),
        };
        *slot = Some(connection);
        self.checker.check_read_back(result?, &slices);
        let mut progress = self.progress.lock();
        progress.checked_count += pages.len();
        progress.last_time = Instant::now();
        progress.first_time.get_or_insert_with(Instant::now);
        Ok(())
    }

    async fn wait_for_retry(&self, error: anyhow::Error) -> Result<()> {
        if self.progress.lock().last_time.elapsed() > STALL_TIMEOUT {
            return Err(error.context(format!("no answer for {STALL_TIMEOUT:?}")));
        }
        sleep(Duration::from_millis(rand::random_range(20..200))).await;
        Ok(())
    }
}
