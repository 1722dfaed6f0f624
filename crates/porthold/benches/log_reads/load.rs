//! Open-loop appends and reads. Both are sent once a millisecond, and timed from that tick.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use porthold_client::LogClient;
use porthold_config::ClusterConfig;
use porthold_core::{LogBatch, LogIndex, LogWriter, Lsn, PageChangesRequest, PageId, Priority};
use porthold_net::{LazyTimer, Transport};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::model::Miss;

pub const TICK: Duration = Duration::from_millis(1);
pub const TICKS_PER_SECOND: usize = 1000;
/// The share of a query's 1 s that a replica gives to the log.
const TIMEOUT: Duration = Duration::from_millis(500);

/// The results of the requests that were scheduled in one period.
#[derive(Clone, Default)]
pub struct Results {
    /// Of each success.
    pub latencies: Vec<Duration>,
    pub failed_count: usize,
    pub wrong_count: usize,
    pub last_error: Option<porthold_core::Error>,
}

impl Results {
    pub fn merge<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut total = Self::default();
        for part in parts {
            total.latencies.extend(&part.latencies);
            total.failed_count += part.failed_count;
            total.wrong_count += part.wrong_count;
        }
        total.latencies.sort_unstable();
        total
    }

    /// For a result of [`Self::merge`]. A failure counts as infinitely slow.
    pub fn get_percentile_ms(&self, percentile: usize) -> f64 {
        let index = (self.latencies.len() + self.failed_count) * percentile / 100;
        self.latencies.get(index).map_or(f64::INFINITY, |latency| latency.as_secs_f64() * 1e3)
    }
}

/// Starts the requests of each tick, which resolve to whether their answers are right. Returns the
/// results of each second.
async fn run_ticks<F: Future<Output = porthold_core::Result<bool>> + 'static>(
    start: Instant,
    ticks: impl ExactSizeIterator<Item = impl Iterator<Item = F>>,
) -> Result<Vec<Results>> {
    let seconds = vec![Results::default(); ticks.len().div_ceil(TICKS_PER_SECOND)];
    let (seconds, mut timer, mut tasks) =
        (Rc::new(RefCell::new(seconds)), LazyTimer::default(), JoinSet::new());
    for (index, requests) in ticks.enumerate() {
        let due = start + TICK * index as u32;
        std::future::poll_fn(|context| timer.poll_until(context, due.into_std())).await?;
        for request in requests {
            let seconds = seconds.clone();
            tasks.spawn_local(async move {
                let outcome = request.await;
                let results = &mut seconds.borrow_mut()[index / TICKS_PER_SECOND];
                match outcome {
                    // The request's own deadline excludes the time by which this thread was late.
                    Ok(true) if due.elapsed() > TIMEOUT => results.failed_count += 1,
                    Ok(true) => results.latencies.push(due.elapsed()),
                    Ok(false) => results.wrong_count += 1,
                    Err(error) => {
                        results.failed_count += 1;
                        results.last_error = Some(error);
                    }
                }
            });
        }
        while let Some(outcome) = tasks.try_join_next() {
            outcome?;
        }
    }
    tasks.join_all().await;
    Ok(seconds.take())
}

/// Appends one of `batches` in each tick from `start`.
pub async fn run_appends(
    writer: &dyn LogWriter,
    batches: Vec<LogBatch>,
    start: Instant,
) -> Result<Vec<Results>> {
    let append_batch = |batch| {
        let append = writer.append(batch);
        async { append.await.map(|()| true) }
    };
    run_ticks(start, batches.into_iter().map(|batch| [batch].into_iter().map(append_batch))).await
}

/// Sends the misses of `replica_indexes`, each on its own connections.
pub async fn run_reads(
    config: Arc<ClusterConfig>,
    replica_indexes: std::ops::Range<usize>,
    after_lsn: Lsn,
    ticks: std::slice::Chunks<'_, Miss>,
    start: Instant,
) -> Result<Vec<Results>> {
    let create_request = move |page, through_lsn, deadline| PageChangesRequest {
        page,
        after_lsn,
        through_lsn,
        priority: Priority::Demand,
        deadline,
    };
    let mut clients = Vec::new();
    for index in replica_indexes.clone() {
        let log = LogClient::new(config.clone(), Transport::default(), &format!("load-{index}"))?;
        // This opens the connections. An empty result is not cached.
        log.read_page_changes(create_request(PageId(0), after_lsn, start)).await?;
        clients.push(Rc::new(log));
    }
    let send_miss = |&miss: &Miss| {
        let log = clients.get(miss.replica_index.checked_sub(replica_indexes.start)?)?.clone();
        let request = create_request(miss.page, miss.through_lsn, Instant::now() + TIMEOUT);
        Some(async move { Ok(miss.is_answered_by(&log.read_page_changes(request).await?)) })
    };
    run_ticks(start, ticks.map(|misses| misses.iter().filter_map(send_miss))).await
}
