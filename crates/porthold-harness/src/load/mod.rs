//! The open-loop load generator.
//!
//! Each load thread owns a share of the sessions and of the connections to every compute, and runs
//! its own event loop. Threads share only the atomic values in [`LoadState`].

mod commits;
mod connections;
mod counter;
mod file_table;
mod library;
mod plan;
mod queries;
mod readers;
mod session_pool;
mod settling;
mod takeover;
#[cfg(test)]
mod tests;
mod watermark;
mod worker;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use porthold_client::NodeStatus;
use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_net::Credentials;

pub use plan::{LoadPlan, Share};
pub use readers::{
    ReaderContext, ReaderPlan, ReaderSummary, Readers, find_leaks, run_bench_reader,
};
pub use takeover::Takeover;
pub use watermark::WatermarkGuard;

use self::counter::ShardedCounter;
use crate::clock::Clock;
use crate::history::{CommitRecord, Failure, HistoryWriter, QueryRecord};
use crate::protocol::classify_error;
use crate::scenario::Workload;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const FILE_LIMIT_ERROR: &str =
    "the connections exceed the open-file limit; raise `ulimit -n` or lower `connections`";

/// Returns the computes in the order that compute indexes refer to.
pub fn list_computes(config: &ClusterConfig) -> Vec<NodeConfig> {
    config.list_nodes(Role::Primary).chain(config.list_nodes(Role::Replica)).cloned().collect()
}

/// What the load threads share.
#[derive(Debug)]
pub struct LoadState {
    pub clock: Arc<Clock>,
    pub progress: Progress,
    pub error_examples: ErrorExamples,
    computes: Vec<NodeConfig>,
    credentials: Credentials,
    page_count: u64,
    workload: Workload,
    pub run_number: u32,
    /// An LSN that the log had reached before this run.
    pub start_lsn: u64,
    /// The time of scenario time 0 in commit ids. It is not after the real one.
    pub start_unix_seconds: u64,
    /// The indexes of the replicas to which this share sends queries.
    own_replicas: Vec<usize>,
    /// For each compute, the highest LSN at which it has answered a first step.
    compute_lsns: Vec<AtomicU64>,
    /// The nodes of each load thread's client, once that thread has ended.
    client_nodes: Mutex<Vec<NodeStatus>>,
    /// The highest LSN of an acknowledged commit.
    acknowledged_lsn: CachePadded<AtomicU64>,
    /// The value of each [`WatermarkGuard`].
    watermark_bounds: Mutex<Vec<Weak<AtomicU64>>>,
    /// Makes the threads record what is still open and exit.
    is_aborted: AtomicBool,
}

/// Counters for the progress line and for waiting on the threads.
#[derive(Debug, Default)]
pub struct Progress {
    started_requests: ShardedCounter,
    answered_queries: ShardedCounter,
    failed_queries: ShardedCounter,
    acknowledged_commits: ShardedCounter,
    failed_commits: ShardedCounter,
    /// Threads that have opened all their connections.
    connected_threads: AtomicU64,
}

impl Progress {
    /// Returns the numbers of answered and failed queries, and of acknowledged and failed commits.
    pub fn get_counts(&self) -> [u64; 4] {
        [
            &self.answered_queries,
            &self.failed_queries,
            &self.acknowledged_commits,
            &self.failed_commits,
        ]
        .map(ShardedCounter::sum_shards)
    }
}

impl LoadState {
    pub fn get_acknowledged_lsn(&self) -> u64 {
        self.acknowledged_lsn.load(Relaxed)
    }

    /// Records a commit that the load threads did not send. Later commits name it in `SINCE`: an
    /// older LSN would get `UNKNOWN` once filler has outnumbered the remembered ids.
    pub fn record_acknowledged_lsn(&self, lsn: u64) {
        self.acknowledged_lsn.fetch_max(lsn, Relaxed);
    }

    /// Returns the mean number of requests in a write of the client library to a replica, once the threads have ended.
    pub fn compute_requests_per_write(&self) -> Option<f64> {
        let nodes = self.client_nodes.lock();
        let replicas = nodes.iter().filter(|node| !node.is_primary);
        let request_count: u64 = replicas.clone().map(|node| node.request_count).sum();
        let batch_count: u64 = replicas.map(|node| node.batch_count).sum();
        (batch_count > 0).then(|| request_count as f64 / batch_count as f64)
    }

    /// Returns whether the generator is scheduling commits now.
    pub fn is_scheduling_commits(&self) -> bool {
        let now_us = self.clock.get_scenario_us();
        let phase = self.workload.list_phases().into_iter().find(|&(end_us, _)| now_us < end_us);
        self.workload.trace.is_none() && phase.is_some_and(|(_, rates)| rates.commits > 0)
    }

    /// After the clock has stopped, waits for the requests in flight, up to their timeout.
    pub async fn wait_until_drained(&self) {
        let deadline = tokio::time::Instant::now() + self.workload.timeout;
        loop {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let ended_count: u64 = self.progress.get_counts().iter().sum();
            if ended_count >= self.progress.started_requests.sum_shards()
                || tokio::time::Instant::now() >= deadline
            {
                return;
            }
        }
    }
}

/// The first error reply of each kind, for the report.
#[derive(Debug, Default)]
pub struct ErrorExamples([OnceLock<String>; Failure::Disconnected as usize]);

impl ErrorExamples {
    fn record_error(&self, message: &str) {
        self.0[classify_error(message) as usize].get_or_init(|| message.into());
    }

    pub fn list_messages(&self) -> Vec<String> {
        self.0.iter().filter_map(|message| message.get().cloned()).collect()
    }
}

/// The running load threads. Dropping it stops them.
pub struct Load {
    pub state: Arc<LoadState>,
    threads: Vec<JoinHandle<Result<()>>>,
}

/// The inputs of [`Load::start`] besides the plan.
pub struct LoadContext<'a> {
    pub config: &'a ClusterConfig,
    pub credentials: &'a Credentials,
    pub workload: &'a Workload,
    pub clock: Arc<Clock>,
    pub run_number: u32,
    /// An LSN that the log had reached before this run.
    pub start_lsn: u64,
    /// The time of scenario time 0 in commit ids. It is not after the real one.
    pub start_unix_seconds: u64,
    pub queries: &'a HistoryWriter<QueryRecord>,
    pub commits: &'a HistoryWriter<CommitRecord>,
}

impl Load {
    /// Starts the threads. They send nothing until the clock runs.
    pub fn spawn(plan: LoadPlan, context: LoadContext<'_>) -> Result<Self> {
        let computes = list_computes(context.config);
        let state = Arc::new(LoadState {
            clock: context.clock,
            progress: Progress::default(),
            error_examples: ErrorExamples::default(),
            compute_lsns: computes.iter().map(|_| AtomicU64::new(0)).collect(),
            client_nodes: Mutex::default(),
            computes,
            credentials: context.credentials.clone(),
            page_count: context.config.page_count,
            workload: context.workload.clone(),
            run_number: context.run_number,
            start_lsn: context.start_lsn,
            start_unix_seconds: context.start_unix_seconds,
            own_replicas: plan.own_replicas,
            acknowledged_lsn: AtomicU64::new(context.start_lsn).into(),
            watermark_bounds: Mutex::default(),
            is_aborted: AtomicBool::new(false),
        });
        let mut load = Self { state, threads: Vec::new() };
        for (index, thread_plan) in plan.threads.into_iter().enumerate() {
            let state = load.state.clone();
            let recorders = (context.queries.create_recorder(), context.commits.create_recorder());
            let thread =
                std::thread::Builder::new().name(format!("load-{index}")).spawn(move || {
                    if plan.needs_file_tables {
                        file_table::unshare_file_table().context(FILE_LIMIT_ERROR)?;
                    }
                    worker::run_worker(state, thread_plan, recorders)
                });
            load.threads.push(thread?);
        }
        Ok(load)
    }

    /// As [`Self::spawn`], and waits for the threads' connections.
    pub async fn start(plan: LoadPlan, context: LoadContext<'_>) -> Result<Self> {
        let mut load = Self::spawn(plan, context)?;
        let deadline = tokio::time::Instant::now() + CONNECT_TIMEOUT;
        while load.state.progress.connected_threads.load(Relaxed) < load.threads.len() as u64 {
            if let Some(index) = load.threads.iter().position(JoinHandle::is_finished) {
                load.threads.remove(index).join().expect("a load thread panicked")?;
            }
            ensure!(
                tokio::time::Instant::now() < deadline,
                "cannot open {} connections to each compute within {CONNECT_TIMEOUT:?}",
                load.state.workload.connections
            );
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(load)
    }

    /// Waits until every request has ended. Commits with an open outcome are resent until they are
    /// settled or too old for that, or until none has been for a minute.
    pub async fn finish(mut self) -> Result<()> {
        while !self.threads.iter().all(JoinHandle::is_finished) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        self.threads.drain(..).try_for_each(|thread| thread.join().expect("a load thread panicked"))
    }

    /// Makes the threads exit without sending the remaining requests.
    pub fn abort(&self) {
        self.state.is_aborted.store(true, Relaxed);
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.abort();
        for thread in self.threads.drain(..) {
            // Another error is already being returned.
            let _ = thread.join();
        }
    }
}
