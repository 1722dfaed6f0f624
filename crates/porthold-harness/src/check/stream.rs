//! Checks a long run while it is in progress, so that its queries are never stored.
//!
//! The checker receives the blocks of both histories, and watermarks. At each watermark it moves the
//! model's window up to that LSN and checks the queries below it. A query that it cannot take, since
//! it is below the window or the backlog is full, is **deferred**: written to the query history,
//! which is checked after the run. See `journal/design/streaming-checker.md`.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::time::ClockId;
use serde::Serialize;
use tokio::sync::oneshot;

use super::model::{Model, find_lsn};
use super::{Checker, Statistics};
use crate::history::{
    CommitRecord, HistoryFile, HistoryWriter, QueryRecord, decode_block, encode_block,
};
use crate::metrics::read_clock_seconds;

/// Bounds the encoded queries that wait in memory: about 4 million.
const MAX_BACKLOG_BYTES: usize = 512 << 20;

/// Says that every commit at or below `lsn` was in an earlier block.
pub struct Watermark {
    pub lsn: u64,
    pub real_us: u64,
    /// The keys of [`Statistics::first_fresh_us`] so far.
    pub replica_starts: Vec<(u16, u64)>,
}

enum Input {
    Commits(Vec<u8>),
    Queries(Vec<u8>),
    Watermark(Watermark),
}

/// What the checker did while the load ran.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct StreamingSummary {
    pub cpu_seconds: f64,
    /// The size of the queries that were deferred until after the run.
    pub deferred_bytes: usize,
}

/// The queries that are not checked yet.
struct Backlog {
    max_bytes: usize,
    memory_bytes: AtomicUsize,
    deferred_bytes: AtomicUsize,
    file: Mutex<HistoryFile>,
}

impl Backlog {
    fn defer_block(&self, block: &[u8]) -> Result<()> {
        self.deferred_bytes.fetch_add(block.len(), Relaxed);
        self.file.lock().append_block(block)
    }
}

/// The inputs of [`StreamingCheck::start`].
pub struct StreamingOptions {
    /// How long a watermark waits before it is used, for the queries that are still below it.
    pub delay_us: u64,
    pub max_backlog_bytes: usize,
}

impl StreamingOptions {
    pub fn with_delay(delay_us: u64) -> Self {
        Self { delay_us, max_backlog_bytes: MAX_BACKLOG_BYTES }
    }
}

/// A checker on a thread of its own, which runs only on CPUs that are otherwise idle.
pub struct StreamingCheck {
    inputs: mpsc::Sender<Input>,
    backlog: Arc<Backlog>,
    outcome: oneshot::Receiver<Result<(Stream, f64)>>,
}

impl StreamingCheck {
    /// `checker` has the commits of the earlier runs. Deferred queries go to `query_file`.
    pub fn start(
        checker: Checker,
        statistics: Statistics,
        query_file: HistoryFile,
        options: StreamingOptions,
    ) -> Result<Self> {
        let backlog = Arc::new(Backlog {
            max_bytes: options.max_backlog_bytes,
            memory_bytes: 0.into(),
            deferred_bytes: 0.into(),
            file: query_file.into(),
        });
        let mut stream = Stream {
            checker,
            statistics: statistics.into(),
            backlog: backlog.clone(),
            delay_us: options.delay_us,
            watermarks: VecDeque::new(),
            window_end_lsn: 0,
            commits: Vec::new(),
            query_blocks: Vec::new(),
        };
        let ((inputs, receiver), (outcome_sender, outcome)) = (mpsc::channel(), oneshot::channel());
        // In a pool of one thread, the model's parallel steps use no other thread.
        let pool = (rayon::ThreadPoolBuilder::new().num_threads(1))
            .thread_name(|_| "checker".into())
            .start_handler(|_| set_idle_priority())
            .build()?;
        pool.spawn(move || {
            let result = receiver.into_iter().try_for_each(|input| stream.handle_input(input));
            let cpu_seconds = read_clock_seconds(ClockId::ThreadCPUTime);
            // Without a receiver, the run has failed for another reason.
            let _ = outcome_sender.send(result.map(|()| (stream, cpu_seconds)));
        });
        Ok(Self { inputs, backlog, outcome })
    }

    /// Returns a writer of `file` that also passes each block to the checker.
    pub fn create_commit_writer(&self, mut file: HistoryFile) -> HistoryWriter<CommitRecord> {
        let inputs = self.inputs.clone();
        HistoryWriter::forward_blocks(move |block| {
            file.append_block(&block)?;
            send_input(&inputs, Input::Commits(block));
            Ok(())
        })
    }

    /// Returns a writer that passes each block to the checker, or defers it if the backlog is full.
    pub fn create_query_writer(&self) -> HistoryWriter<QueryRecord> {
        let (inputs, backlog) = (self.inputs.clone(), self.backlog.clone());
        HistoryWriter::forward_blocks(move |block| {
            if backlog.memory_bytes.load(Relaxed) >= backlog.max_bytes {
                return backlog.defer_block(&block);
            }
            backlog.memory_bytes.fetch_add(block.len(), Relaxed);
            send_input(&inputs, Input::Queries(block));
            Ok(())
        })
    }

    /// Passes `watermark` to the checker after the blocks that are queued in `commits`.
    pub fn send_watermark(&self, commits: &HistoryWriter<CommitRecord>, watermark: Watermark) {
        let inputs = self.inputs.clone();
        commits.try_queue_callback(move || send_input(&inputs, Input::Watermark(watermark)));
    }

    /// Checks the remaining records, and returns a checker for the deferred queries and the
    /// read-back. `commit_paths` are the histories of every run. Both writers must have finished.
    pub async fn finish(
        self,
        commit_paths: Vec<PathBuf>,
    ) -> Result<(Checker, Statistics, StreamingSummary)> {
        drop(self.inputs);
        let (mut stream, cpu_seconds) = self.outcome.await.context("the checker has exited")??;
        tokio::task::spawn_blocking(move || {
            stream.advance_window(None)?;
            let Stream { mut checker, statistics, backlog, .. } = stream;
            let deferred_bytes = backlog.deferred_bytes.load(Relaxed);
            if deferred_bytes > 0 {
                drop(checker.model);
                checker.model = Model::load(&commit_paths, &checker.config)?;
            }
            Ok((checker, statistics.into_inner(), StreamingSummary { cpu_seconds, deferred_bytes }))
        })
        .await?
    }
}

fn send_input(inputs: &mpsc::Sender<Input>, input: Input) {
    // It fails only after an error of the checker, which `StreamingCheck::finish` reports.
    let _ = inputs.send(input);
}

/// Lets every other thread preempt the calling one at once. If the kernel refuses, the thread keeps
/// its priority.
#[allow(unsafe_code)]
fn set_idle_priority() {
    // SAFETY: Zero is valid for every field of `sched_param`, which outlives the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
}

/// Encoded queries, which take a third of the memory of decoded ones.
struct QueryBlock {
    min_lsn: u64,
    bytes: Vec<u8>,
}

impl QueryBlock {
    /// `bytes` is the encoding of `records`.
    fn new(records: &[QueryRecord], bytes: Vec<u8>) -> Self {
        // A query with no answer has no LSN, and can be checked in any window.
        Self {
            min_lsn: records.iter().map(|record| record.lsn).min().flatten().unwrap_or(0),
            bytes,
        }
    }
}

struct Stream {
    checker: Checker,
    statistics: Mutex<Statistics>,
    backlog: Arc<Backlog>,
    delay_us: u64,
    /// The real time and the LSN of each watermark that is not used yet.
    watermarks: VecDeque<(u64, u64)>,
    window_end_lsn: u64,
    /// The commits that are not in the model yet.
    commits: Vec<CommitRecord>,
    query_blocks: Vec<QueryBlock>,
}

impl Stream {
    fn handle_input(&mut self, input: Input) -> Result<()> {
        match input {
            Input::Commits(block) => {
                let records = decode_block(&block)?;
                self.checker.check_commit_block(&records, &self.statistics);
                self.commits.extend(records);
            }
            Input::Queries(block) => {
                self.query_blocks.push(QueryBlock::new(&decode_block(&block)?, block));
            }
            Input::Watermark(Watermark { lsn, real_us, replica_starts }) => {
                self.statistics.get_mut().add_replica_starts(replica_starts);
                self.watermarks.push_back((real_us, lsn));
                let due_count = self
                    .watermarks
                    .partition_point(|(time_us, _)| time_us + self.delay_us <= real_us);
                let due_lsn = self.watermarks.drain(..due_count).map(|(_, lsn)| lsn).max();
                if let Some(end_lsn) = due_lsn.filter(|&lsn| lsn > self.window_end_lsn) {
                    self.window_end_lsn = end_lsn;
                    self.advance_window(Some(end_lsn))?;
                }
            }
        }
        Ok(())
    }

    /// Adds the commits through `end_lsn` to the model, and checks the queries below it. With
    /// `None`, it does so for all of them.
    ///
    /// A query at `end_lsn` waits, since its snapshot age depends on a commit that may not have
    /// arrived.
    fn advance_window(&mut self, end_lsn: Option<u64>) -> Result<()> {
        let is_in_window =
            |record: &mut CommitRecord| end_lsn.is_none() || find_lsn(record) <= end_lsn;
        let window = Vec::from_iter(self.commits.extract_if(.., is_in_window));
        self.checker.model.advance_window(&window, &self.commits)?;
        self.checker.check_unique_lsns();
        let folded_lsn = self.checker.model.get_folded_lsn();
        let is_due = |lsn| end_lsn.is_none_or(|end_lsn| lsn < end_lsn);
        let due_blocks = self.query_blocks.extract_if(.., |block| is_due(block.min_lsn));
        for block in Vec::from_iter(due_blocks) {
            let mut records: Vec<QueryRecord> = decode_block(&block.bytes)?;
            let mut extract_queries = |is_selected: &dyn Fn(u64) -> bool| {
                Vec::from_iter(records.extract_if(.., |record| record.lsn.is_some_and(is_selected)))
            };
            let earlier = extract_queries(&|lsn| lsn < folded_lsn);
            let later = extract_queries(&|lsn| !is_due(lsn));
            self.checker.check_query_block(&records, &self.statistics);
            if !earlier.is_empty() {
                self.backlog.defer_block(&encode_block(&earlier))?;
            }
            let later_bytes = encode_block(&later);
            self.backlog.memory_bytes.fetch_sub(block.bytes.len() - later_bytes.len(), Relaxed);
            if !later.is_empty() {
                self.query_blocks.push(QueryBlock::new(&later, later_bytes));
            }
        }
        Ok(())
    }
}
