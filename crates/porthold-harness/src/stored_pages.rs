//! `stored_pages`: writes every page that the generator's queries read, before the load starts.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use porthold_client::{Client, ClientOptions, NodeAddress, Session};
use porthold_config::Role;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::history::{CommitOutcome, CommitRecord, HistoryWriter, Timing};
use crate::layout::{CommitKind, CommitNumber};
use crate::load::list_computes;
use crate::payments::Accounts;
use crate::protocol::build_commit;
use crate::run::{Bench, read_end_lsn};

/// Bounds the list of pages in memory. That many take 137 GB on each copy and each log node.
pub const MAX_STORED_PAGE_COUNT: u64 = 1 << 24;
const PAGES_PER_COMMIT: usize = 64;
const CONCURRENT_COMMITS: usize = 16;
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// How long a commit is resent, and how long after the retention a page node may make no progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// Longer than the pause between two merges.
const IDLE_INTERVAL: Duration = Duration::from_secs(3);
/// Page nodes that together write less than this in [`IDLE_INTERVAL`] are not merging.
const IDLE_WRITTEN_BYTES: f64 = 1e6;

/// Writes the queried pages in a random order, as a run of its own in the history, and waits until
/// the page nodes have merged them.
pub async fn store_queried_pages(bench: &Bench, seed: u64) -> Result<()> {
    let config = bench.cluster.config();
    let mut pages = Vec::from_iter(Accounts::new(config.page_count, seed).list_queried_pages());
    pages.shuffle(&mut SmallRng::seed_from_u64(seed));

    let run_number = bench.history.count_runs();
    // While this file exists, the history counts as interrupted.
    let marker_path = bench.history.locate_queries(run_number, 0);
    std::fs::File::create_new(&marker_path)?;
    let path = bench.history.locate_commits(run_number, 0);
    let history = HistoryWriter::create(&path, config.database)?;
    let mut recorder = history.create_recorder();

    let nodes = list_computes(&config)
        .into_iter()
        .map(|node| NodeAddress { name: node.name, address: node.address });
    let credentials = bench.cluster.credentials().clone();
    let client = Client::with_nodes(nodes, ClientOptions { credentials, ..Default::default() });
    let session = Session::from_token(porthold_core::Lsn(read_end_lsn(&bench.cluster).await?));
    let mut commits = stream::iter((0..).zip(pages.chunks(PAGES_PER_COMMIT)))
        .map(|(sequence, pages)| {
            let number = CommitNumber::new(CommitKind::Image, run_number, sequence);
            commit_images(&client, &session, number, pages, config.page_count)
        })
        .buffer_unordered(CONCURRENT_COMMITS);
    bench.progress.show_stage(format_args!("writing {} pages", pages.len()));
    while let Some(record) = commits.try_next().await? {
        recorder.append_record(&record);
    }
    drop(recorder);
    history.finish()?;
    std::fs::remove_file(marker_path)?;

    bench.progress.show_stage("waiting for the page nodes to merge the written pages");
    wait_until_merged(bench, session.get_token().0).await
}

async fn commit_images(
    client: &Client,
    session: &Session,
    number: CommitNumber,
    pages: &[u64],
    page_count: u64,
) -> Result<CommitRecord> {
    let mut record = CommitRecord {
        timing: Timing::default(),
        number,
        outcome: CommitOutcome::Rejected,
        since_lsn: session.get_token().0,
        discarded_lsn: None,
        pages: pages.into(),
    };
    record.pages.sort_unstable();
    let mut commit = build_commit(&record, UNIX_EPOCH.elapsed()?.as_secs(), page_count);
    let started_at = Instant::now();
    loop {
        match client.commit(session, &mut commit).await {
            Ok(lsn) => {
                record.outcome = CommitOutcome::Committed { lsn: lsn.0 };
                return Ok(record);
            }
            Err(_) if started_at.elapsed() < STALL_TIMEOUT => sleep(RETRY_DELAY).await,
            Err(error) => return Err(error).context("cannot write the stored pages"),
        }
    }
}

/// Waits until `end_lsn` has expired on every page node, which starts their last merge of the
/// written pages, and until they are idle. Otherwise a run would measure the end of an import.
async fn wait_until_merged(bench: &Bench, end_lsn: u64) -> Result<()> {
    let settings = &bench.cluster.config().settings;
    let timeout = settings.retention + 2 * settings.max_staleness + STALL_TIMEOUT;
    let mut last_written_bytes = 0.0;
    let mut last_write_at = Instant::now();
    let mut was_expired = false;
    loop {
        sleep(IDLE_INTERVAL).await;
        let mut nodes = bench.cluster.get_status().await;
        nodes.retain(|node| node.role == Role::Page);
        let list_values =
            |name| nodes.iter().map(move |node| node.metrics.get(name).copied().unwrap_or(0.0));
        let written_bytes: f64 = list_values("disk_written_bytes_total").sum();
        if written_bytes - last_written_bytes >= IDLE_WRITTEN_BYTES {
            last_write_at = Instant::now();
        } else if was_expired {
            return Ok(());
        }
        last_written_bytes = written_bytes;
        let horizon_lsn = list_values("horizon_lsn").fold(f64::INFINITY, f64::min);
        was_expired = horizon_lsn >= end_lsn as f64;
        ensure!(
            last_write_at.elapsed() < timeout,
            "a page node has horizon_lsn={horizon_lsn}, below the stored pages' end_lsn={end_lsn}, \
             after timeout={timeout:?}"
        );
    }
}
